//! What result storage assumes of `reed-solomon-simd`.

use gerdt_client::{compute_shard_commitment, encode_result};
use gerdt_types::MAX_VALIDATOR_COUNT;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use reed_solomon_simd::engine::{Engine, Naive, NoSimd};
use reed_solomon_simd::rate::{DefaultRateEncoder, RateEncoder};

fn compute_recovery_shards(
    engine: impl Engine,
    originals: &[Vec<u8>],
    recovery_count: usize,
) -> Vec<Vec<u8>> {
    let mut encoder =
        DefaultRateEncoder::new(originals.len(), recovery_count, originals[0].len(), engine, None)
            .unwrap();
    originals.iter().for_each(|shard| encoder.add_original_shard(shard).unwrap());
    encoder.encode().unwrap().recovery_iter().map(Vec::from).collect()
}

/// The library selects its engine by processor, and its algorithm by the shard counts. A disperser
/// must compute the shards that a worker on another processor committed to (R1).
#[test]
fn every_validator_count_encodes_like_the_portable_engines_and_decodes_from_recovery_shards() {
    let (mut rng, mut result) = (StdRng::seed_from_u64(1), vec![0; 9000]);
    rng.fill_bytes(&mut result);
    for shard_count in 2..=MAX_VALIDATOR_COUNT as u16 {
        let commitment = compute_shard_commitment(&result, shard_count);
        let shards = encode_result(&result, commitment).unwrap();
        let shards = Vec::from_iter(shards.into_iter().map(|shard| shard.bytes));
        let (originals, recovery) = shards.split_at(commitment.get_required_count());
        for expected in [
            compute_recovery_shards(Naive::new(), originals, recovery.len()),
            compute_recovery_shards(NoSimd::new(), originals, recovery.len()),
        ] {
            assert!(recovery == expected, "the engines differ on {shard_count} shards");
        }
        let mut subset = Vec::from_iter(recovery.iter().enumerate());
        subset.shuffle(&mut rng);
        subset.truncate(originals.len());
        let no_originals = Vec::<(usize, Vec<u8>)>::new();
        let restored =
            reed_solomon_simd::decode(originals.len(), recovery.len(), no_originals, subset);
        assert!(restored.unwrap().values().eq(originals), "{shard_count} shards do not decode");
    }
}
