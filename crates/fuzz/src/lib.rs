//! Seeded mutation fuzzing for the other crates' tests.
//!
//! `GERDT_FUZZ_SCALE=50 cargo test --workspace fuzzed` runs 50 times as many seeds.

pub mod riscv;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Runs `run_case` on the seeds below `seed_count` x `GERDT_FUZZ_SCALE`, and names a seed that panics.
pub fn run_seeds(seed_count: u64, mut run_case: impl FnMut(&mut ChaCha8Rng)) {
    let scale = std::env::var("GERDT_FUZZ_SCALE")
        .map_or(1, |text| text.parse().expect("GERDT_FUZZ_SCALE must be an integer"));
    for seed in 0..seed_count * scale {
        let case = AssertUnwindSafe(|| run_case(&mut ChaCha8Rng::seed_from_u64(seed)));
        assert!(
            catch_unwind(case).is_ok(),
            "seed {seed} failed: GERDT_FUZZ_SCALE={scale} cargo test --workspace {}",
            std::thread::current().name().unwrap_or_default()
        );
    }
}

/// Passes `seed_count` mutations of `samples` to `check_input`, which asserts its properties and
/// returns whether the input decoded. Both answers must occur, or the test covers only one path.
pub fn fuzz_decoder(
    seed_count: u64,
    samples: &[impl AsRef<[u8]>],
    mut check_input: impl FnMut(&[u8]) -> bool,
) {
    let mut counts = [0; 2];
    run_seeds(seed_count, |rng| {
        let sample = samples.choose(rng).expect("samples must not be empty");
        counts[usize::from(check_input(&mutate_bytes(rng, sample.as_ref())))] += 1;
    });
    assert!(!counts.contains(&0), "{} inputs were refused and {} decoded", counts[0], counts[1]);
}

/// Returns a copy of `original` that differs from it, usually by one or two edits.
pub fn mutate_bytes(rng: &mut ChaCha8Rng, original: &[u8]) -> Vec<u8> {
    let mut bytes = original.to_vec();
    while bytes == original || rng.random_ratio(1, 3) {
        apply_random_edit(rng, &mut bytes);
    }
    bytes
}

fn apply_random_edit(rng: &mut ChaCha8Rng, bytes: &mut Vec<u8>) {
    if bytes.is_empty() {
        return bytes.push(rng.random());
    }
    // Tags and lengths surround a bulk payload, so edits favour both ends.
    let edge_offset = rng.random_range(0..bytes.len().min(128));
    let offsets = [edge_offset, bytes.len() - 1 - edge_offset, rng.random_range(0..bytes.len())];
    let start = offsets[rng.random_range(0..3)];
    let field = start..bytes.len().min(start + (1 << rng.random_range(0..4)));
    match rng.random_range(0..10) {
        0..=2 => bytes[start] ^= 1 << rng.random_range(0..8),
        3 => bytes[start] = rng.random(),
        // In text, this yields the format's own delimiters and digits.
        4 => bytes[start] = bytes[rng.random_range(0..bytes.len())],
        5 => bytes[field].fill(0),
        6 => bytes[field].fill(u8::MAX),
        7 => drop(bytes.drain(field)),
        8 => drop(bytes.splice(start..start, bytes[field].to_vec())),
        _ => bytes.truncate(start),
    }
}
