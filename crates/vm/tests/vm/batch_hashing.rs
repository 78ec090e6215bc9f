//! What the Merkle tree assumes of BLAKE3's hidden batch interface. Machines with different
//! processors select different back ends, and must still compute equal state hashes.

use blake3::{IncrementCounter, platform, platform::Platform};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CHUNK_START: u8 = 1;
const CHUNK_END_AND_ROOT: u8 = 2 | 8;
const KEYED_HASH: u8 = 16;
/// Covers every remainder of two batches of the widest back end.
const MAX_INPUT_COUNT: usize = 48;

fn compare_back_ends<const N: usize>() {
    let mut rng = ChaCha8Rng::seed_from_u64(N as u64);
    let key: [u8; 32] = rng.random();
    let bytes = Vec::from_iter((0..=N * MAX_INPUT_COUNT).map(|_| rng.random::<u8>()));
    // The offset of one byte leaves the inputs unaligned.
    let inputs = Vec::from_iter(bytes[1..].as_chunks::<N>().0);
    let expected = inputs.iter().map(|input| *blake3::keyed_hash(&key, *input).as_bytes());
    let back_ends = [
        Some(Platform::detect()),
        Some(Platform::portable()),
        #[cfg(target_arch = "x86_64")]
        Platform::sse2(),
        #[cfg(target_arch = "x86_64")]
        Platform::sse41(),
        #[cfg(target_arch = "x86_64")]
        Platform::avx2(),
    ];
    for back_end in back_ends.into_iter().flatten() {
        for input_count in 0..=MAX_INPUT_COUNT {
            let mut hashes = vec![[0; 32]; input_count];
            back_end.hash_many(
                &inputs[..input_count],
                &platform::words_from_le_bytes_32(&key),
                0,
                IncrementCounter::No,
                KEYED_HASH,
                CHUNK_START,
                CHUNK_END_AND_ROOT,
                hashes.as_flattened_mut(),
            );
            let is_equal = expected.clone().take(input_count).eq(hashes);
            assert!(is_equal, "{back_end:?} differs on {input_count} inputs of {N} bytes");
        }
    }
}

/// BLAKE3 itself batches only inputs of 64 and 1,024 bytes, so it never exercises a leaf's size.
#[test]
fn every_back_end_batches_nodes_and_leaves_like_keyed_hash() {
    compare_back_ends::<64>();
    compare_back_ends::<256>();
}
