//! Systematic Reed-Solomon shards of a result, and the Merkle tree that commits to them (R1).

use gerdt_types::storage::{
    EncodingSubject, ResultEncoding, Shard, ShardCommitment, create_stored_bytes_hasher,
    hash_stored_bytes,
};
use gerdt_types::{Hash, MAX_VALIDATOR_COUNT, hash_value};
use reed_solomon_simd::ReedSolomonEncoder;
use std::{borrow::Cow, collections::BTreeMap};

/// The coder's block size. Its output is stable across versions only for multiples of this.
const SHARD_ALIGNMENT_BYTES: usize = 64;
/// Covers a shard's padding, index, length fields and Merkle path.
const SHARD_OVERHEAD_BYTES: usize = 320;
/// The part of every shard that is coded at a time. It bounds the coder's work area, and fills
/// BLAKE3's 16 SIMD lanes.
const STRIPE_BYTES: usize = 16 << 10;
const VALID_GEOMETRY: &str = "the coder supports up to 32,768 equal, aligned, non-empty shards";

fn compute_shard_bytes(result_bytes: usize, required_count: usize) -> usize {
    result_bytes.div_ceil(required_count).max(1).next_multiple_of(SHARD_ALIGNMENT_BYTES)
}

/// Returns an upper bound on the encoded size of all shards of a result of `result_bytes`.
pub(super) fn compute_max_encoded_bytes(result_bytes: usize) -> usize {
    3 * result_bytes + MAX_VALIDATOR_COUNT * SHARD_OVERHEAD_BYTES
}

/// Returns an upper bound on the encoded size of the shards of one of `holder_count` holders (R6).
pub fn compute_max_holder_bytes(encoding: &ResultEncoding, holder_count: usize) -> usize {
    let shard_bytes =
        compute_shard_bytes(encoding.result_bytes as usize, encoding.shards.get_required_count());
    usize::from(encoding.shards.shard_count).div_ceil(holder_count)
        * (shard_bytes + SHARD_OVERHEAD_BYTES)
}

/// Returns the `byte_count` bytes of `result` at `offset`, padded with zeros.
fn get_padded_bytes(result: &[u8], offset: usize, byte_count: usize) -> Cow<'_, [u8]> {
    let [start, end] = [offset, offset + byte_count].map(|offset| offset.min(result.len()));
    let mut bytes = Cow::Borrowed(&result[start..end]);
    if bytes.len() < byte_count {
        bytes.to_mut().resize(byte_count, 0);
    }
    bytes
}

/// Returns the hashes of the `shard_count` shards of `result`. `append_bytes` receives each shard's
/// index and bytes, in consecutive parts.
fn hash_shards(
    result: &[u8],
    shard_count: u16,
    mut append_bytes: impl FnMut(usize, &[u8]),
) -> Vec<Hash> {
    let required_count = ShardCommitment::compute_required_count(shard_count);
    let recovery_count = usize::from(shard_count) - required_count;
    let shard_bytes = compute_shard_bytes(result.len(), required_count);
    let mut hashers = vec![create_stored_bytes_hasher(); shard_count.into()];
    let mut emit_part = |index: usize, bytes: &[u8]| {
        hashers[index].update(bytes);
        append_bytes(index, bytes);
    };
    let mut encoder = (recovery_count > 0).then(|| {
        ReedSolomonEncoder::new(required_count, recovery_count, STRIPE_BYTES.min(shard_bytes))
            .expect(VALID_GEOMETRY)
    });
    for offset in (0..shard_bytes).step_by(STRIPE_BYTES) {
        let part_bytes = STRIPE_BYTES.min(shard_bytes - offset);
        let originals = (0..required_count).map(|index| {
            (index, get_padded_bytes(result, index * shard_bytes + offset, part_bytes))
        });
        let Some(encoder) = &mut encoder else {
            originals.for_each(|(index, part)| emit_part(index, &part));
            continue;
        };
        encoder.reset(required_count, recovery_count, part_bytes).expect(VALID_GEOMETRY);
        for (index, part) in originals {
            encoder.add_original_shard(&part).expect(VALID_GEOMETRY);
            emit_part(index, &part);
        }
        let output = encoder.encode().expect(VALID_GEOMETRY);
        (required_count..)
            .zip(output.recovery_iter())
            .for_each(|(index, part)| emit_part(index, part));
    }
    hashers.iter().map(|hasher| hasher.finalize().into()).collect()
}

fn hash_children(left: Hash, right: Hash) -> Hash {
    hash_value("shard node", &(left, right))
}

/// The last node of an odd level is its own sibling. The commitment fixes the number of leaves, so
/// this admits no second tree.
fn get_sibling(level: &[Hash], index: usize) -> Hash {
    *level.get(index ^ 1).unwrap_or(&level[index])
}

/// Returns the root, and the levels below it from the leaves up.
fn build_tree(mut level: Vec<Hash>) -> (Hash, Vec<Vec<Hash>>) {
    let mut levels = Vec::new();
    while level.len() > 1 {
        let left_indexes = (0..level.len()).step_by(2);
        let parents = left_indexes
            .map(|index| hash_children(level[index], get_sibling(&level, index)))
            .collect();
        levels.push(std::mem::replace(&mut level, parents));
    }
    (level[0], levels)
}

/// Computes the commitment that a claim carries. `shard_count` must be at least 1.
pub fn compute_shard_commitment(result: &[u8], shard_count: u16) -> ShardCommitment {
    let (root, _) = build_tree(hash_shards(result, shard_count, |_, _| {}));
    ShardCommitment { shard_count, root }
}

/// Returns the shards of `result` in order, or `None` if they do not match `commitment`.
pub fn encode_result(result: &[u8], commitment: ShardCommitment) -> Option<Vec<Shard>> {
    let shard_bytes = compute_shard_bytes(result.len(), commitment.get_required_count());
    let mut shards =
        Vec::from_iter((0..commitment.shard_count).map(|_| Vec::with_capacity(shard_bytes)));
    let leaves = hash_shards(result, commitment.shard_count, |index, bytes| {
        shards[index].extend_from_slice(bytes)
    });
    let (root, levels) = build_tree(leaves);
    let create_shard = |(index, bytes): (u16, _)| {
        let path = levels.iter().enumerate();
        let siblings =
            path.map(|(depth, level)| get_sibling(level, usize::from(index) >> depth)).collect();
        Shard { index, siblings, bytes }
    };
    (root == commitment.root).then(|| (0..).zip(shards).map(create_shard).collect())
}

/// Returns whether `shard` has the size that `encoding` implies and is committed at its index.
pub fn verify_shard(encoding: &ResultEncoding, shard: &Shard) -> bool {
    let ShardCommitment { shard_count, root } = encoding.shards;
    let required_count = encoding.shards.get_required_count();
    let compute_parent = |node, (depth, &sibling): (usize, _)| match shard.index >> depth & 1 {
        0 => hash_children(node, sibling),
        _ => hash_children(sibling, node),
    };
    shard.index < shard_count
        && shard.bytes.len() == compute_shard_bytes(encoding.result_bytes as usize, required_count)
        && shard.siblings.len() == shard_count.next_power_of_two().ilog2() as usize
        && shard.siblings.iter().enumerate().fold(hash_stored_bytes(&shard.bytes), compute_parent)
            == root
}

/// Decodes at least f+1 verified `shards`, by index. Returns `None` unless the bytes match
/// `result_root`.
pub fn decode_result(
    encoding: &ResultEncoding,
    mut shards: BTreeMap<usize, Vec<u8>>,
) -> Option<Vec<u8>> {
    let required_count = encoding.shards.get_required_count();
    let recovery_shards = shards.split_off(&required_count);
    if shards.len() < required_count {
        let restored = reed_solomon_simd::decode(
            required_count,
            usize::from(encoding.shards.shard_count) - required_count,
            shards.iter().map(|(&index, bytes)| (index, bytes)),
            recovery_shards.iter().map(|(index, bytes)| (index - required_count, bytes)),
        );
        shards.extend(restored.ok()?);
    }
    let mut result = Vec::from_iter(shards.into_values()).concat();
    result.truncate(encoding.result_bytes as usize);
    let is_valid = match encoding.subject {
        EncodingSubject::Pack => {
            gerdt_dataset::decode_pack(&result, &encoding.result_root).is_some()
        }
        _ => gerdt_vm::compute_result_root(&result) == encoding.result_root,
    };
    is_valid.then_some(result)
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{JobId, limits::MAX_RESULT_BYTES};
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

    fn create_encoding(
        result_bytes: u64,
        shard_count: u16,
    ) -> (Vec<u8>, ResultEncoding, Vec<Shard>) {
        let mut result = vec![0; result_bytes as usize];
        StdRng::seed_from_u64(result_bytes).fill_bytes(&mut result);
        let encoding = ResultEncoding {
            subject: EncodingSubject::Result(JobId { batch: 0, index: 0 }),
            result_root: gerdt_vm::compute_result_root(&result),
            result_bytes,
            shards: compute_shard_commitment(&result, shard_count),
            created_height: 0,
            uploaders: Vec::new(),
            is_overdue: false,
            dispersed_height: None,
            validated_height: None,
        };
        let shards = encode_result(&result, encoding.shards).unwrap();
        (result, encoding, shards)
    }

    fn decode_shards(encoding: &ResultEncoding, shards: &[Shard]) -> Option<Vec<u8>> {
        decode_result(
            encoding,
            shards.iter().map(|shard| (shard.index.into(), shard.bytes.clone())).collect(),
        )
    }

    #[test]
    fn any_f_plus_one_shards_reconstruct_the_result() {
        let mut generator = StdRng::seed_from_u64(1);
        for shard_count in [1, 2, 3, 4, 5, 7, 31, 100, 128] {
            for result_bytes in [1, 63, 64, 65, 4096, 100_001, MAX_RESULT_BYTES] {
                let (result, encoding, mut shards) = create_encoding(result_bytes, shard_count);
                assert_eq!(shards.len(), usize::from(shard_count));
                assert!(shards.iter().all(|shard| verify_shard(&encoding, shard)));
                for holder_count in [1, 2, shards.len()] {
                    let reply = Vec::from_iter(shards.iter().step_by(holder_count));
                    let max_bytes = compute_max_holder_bytes(&encoding, holder_count);
                    assert!(gerdt_types::get_encoded_length(&reply) <= max_bytes);
                }
                let faulty_count = (shards.len() - 1) / 3;
                for _ in 0..3 {
                    assert!(
                        decode_shards(&encoding, &shards[..=faulty_count]).as_ref()
                            == Some(&result)
                    );
                    assert!(decode_shards(&encoding, &shards[..faulty_count]).is_none());
                    shards.shuffle(&mut generator);
                }
            }
        }
    }

    #[test]
    fn every_altered_field_of_a_shard_is_rejected() {
        let (_, encoding, shards) = create_encoding(5000, 7);
        let alterations: [fn(&mut Shard); 7] = [
            |shard| shard.index ^= 1,
            |shard| shard.index += 8,
            |shard| shard.bytes[0] ^= 1,
            |shard| shard.bytes.push(0),
            |shard| shard.siblings[2].0[0] ^= 1,
            |shard| shard.siblings.clear(),
            |shard| shard.siblings.resize(100, Hash([0; 32])),
        ];
        for alter_shard in alterations {
            for mut shard in shards.clone() {
                alter_shard(&mut shard);
                assert!(!verify_shard(&encoding, &shard));
            }
        }
    }

    #[test]
    fn shards_that_are_no_codeword_never_decode_to_wrong_bytes() {
        let (mut result, encoding, mut shards) = create_encoding(5000, 7);
        shards[6].bytes[0] ^= 1;
        assert_eq!(decode_shards(&encoding, &shards[4..]), None);
        result[0] ^= 1;
        assert_eq!(encode_result(&result, encoding.shards), None);
    }

    /// Workers and validators must derive identical shards, whatever their coder version or CPU.
    #[test]
    fn commitment_format_is_pinned() {
        let result = Vec::from_iter((0..10_000u32).map(|index| (index % 251) as u8));
        assert_eq!(
            compute_shard_commitment(&result, 100).root.to_string(),
            "9591e404486a9e13d27ce4e9a83a8e612b27c8da6c1502aab3035b6f5a7ab14d"
        );
    }

    #[test]
    fn fuzzed_shards_are_rejected() {
        for shard_count in [1, 4, 7, 100] {
            let (_, encoding, shards) = create_encoding(64 * 34 * 3, shard_count);
            let samples = Vec::from_iter(shards.iter().map(gerdt_types::encode));
            gerdt_fuzz::fuzz_decoder(3000, &samples, |bytes| {
                let Ok(shard) = gerdt_types::decode(bytes) else { return false };
                assert!(!verify_shard(&encoding, &shard));
                true
            });
        }
    }
}
