//! Plants miscompilations by flipping one bit of a translation, just before its proof.
//!
//! Code that the proof accepts then runs, so this also compares the proof's model of x86-64 with the processor.

#[path = "../../tests/engine/generator/mod.rs"]
#[expect(dead_code, reason = "the integration tests use more of it")]
mod generator;

use std::cell::RefCell;

use gerdt_vm::MachineConfig;
use gerdt_vm::assembler::build_elf;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::emitter::MachineCode;
use super::equivalence::Hint;
use crate::{
    Cancellation, Engine, Execution, JobDefinition, JobOutput, LoadedProgram, SnapshotCache,
};

const PROLOGUE_BYTES: usize = 160;
const EPILOGUE_BYTES: usize = 40;

thread_local! {
    /// Chooses the bits to flip in this thread's translations.
    static CORRUPTION_RNG: RefCell<Option<ChaCha8Rng>> = const { RefCell::new(None) };
}

/// Flips a bit of `bytes`, except in the prologue and the epilogues, which the proof trusts.
pub fn corrupt_image(MachineCode { image, trampoline, .. }: &MachineCode, bytes: &mut [u8]) {
    let exits = image.hints.iter().filter(|(_, hint)| matches!(hint, Hint::Exit));
    let mut trusted_ranges = (exits.map(|&(offset, _)| (offset, EPILOGUE_BYTES)))
        .chain([(image.get_offset(trampoline.fault_exit), EPILOGUE_BYTES)])
        .chain([(image.get_offset(trampoline.entry), PROLOGUE_BYTES)])
        .map(|(start, length)| start..start + length);
    CORRUPTION_RNG.with_borrow_mut(|rng| {
        // Each rejection causes another translation, which must not be corrupted for ever.
        rng.take_if(|rng| rng.random_ratio(1, 3));
        let Some(rng) = rng else { return };
        // Most of an image is tables, whose entries differ little.
        let end = if rng.random_ratio(1, 10) { bytes.len() } else { image.code.len() };
        let offset = rng.random_range(0..end);
        if !trusted_ranges.any(|range| range.contains(&offset)) {
            bytes[offset] ^= 1 << rng.random_range(0..8);
        }
    });
}

/// Returns the output and the number of rejected translations.
fn run_program(elf: &[u8], engine: Engine) -> (JobOutput, u64) {
    let program = LoadedProgram::load(elf, engine).unwrap();
    program.skip_drafts();
    let config = MachineConfig {
        step_limit: 600_000,
        memory_bytes: generator::MEMORY_BYTES,
        input: Vec::new(),
        data: None,
    };
    let job = JobDefinition { program: program.clone(), config, data: None, stride: 200_000 };
    let execution = Execution::new(job, SnapshotCache::new(0).into()).unwrap();
    (execution.compute_trace(&Cancellation::default()).unwrap(), program.get_rejection_count())
}

/// `GERDT_FUZZ_SCALE` multiplies the number of programs.
#[test]
fn corrupted_translations_change_no_result() {
    let scale = std::env::var("GERDT_FUZZ_SCALE").map_or(1, |scale| scale.parse().unwrap());
    let mut rejection_count = 0;
    for seed in 0..100 * scale {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let elf = build_elf(&generator::generate_code(&mut rng, false), &[7; 20_000]);
        CORRUPTION_RNG.set(Some(rng));
        let (output, count) = run_program(&elf, Engine::default());
        assert_eq!(output, run_program(&elf, Engine::Interpreter).0, "seed {seed}");
        rejection_count += count;
    }
    assert!(
        rejection_count > 50 * scale || Engine::default() == Engine::Interpreter,
        "{rejection_count}"
    );
}
