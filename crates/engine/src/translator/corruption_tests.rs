//! Plants miscompilations by flipping one bit of a translation, just before its proof.
//!
//! Code that the proof accepts then runs, so this also compares the proof's model of x86-64 with the processor.

#[path = "../../tests/engine/generator/mod.rs"]
mod generator;

use std::cell::RefCell;

use gerdt_vm::MachineConfig;
use gerdt_vm::assembler::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::emitter::MachineCode;
use super::equivalence::Hint;
use crate::{
    Cancellation, Engine, Execution, JobDefinition, JobOutput, LoadedProgram, SnapshotCache,
};

const EPILOGUE_BYTES: usize = 40;

type Corruption = Box<dyn FnMut(&MachineCode, &mut [u8]) -> bool>;

thread_local! {
    /// Alters this thread's translations until it returns false. Each rejection causes another translation.
    static CORRUPTION: RefCell<Option<Corruption>> = const { RefCell::new(None) };
}

pub fn corrupt_image(machine_code: &MachineCode, bytes: &mut [u8]) {
    CORRUPTION
        .with_borrow_mut(|corruption| corruption.take_if(|corrupt| !corrupt(machine_code, bytes)));
}

/// Flips a bit of `bytes`, except in the prologue and the epilogues, which the proof trusts.
fn flip_random_bit(
    MachineCode { image, trampoline, .. }: &MachineCode,
    bytes: &mut [u8],
    rng: &mut ChaCha8Rng,
) {
    let exits = image.hints.iter().filter(|(_, hint)| matches!(hint, Hint::Exit));
    let mut trusted_ranges = (exits.map(|&(offset, _)| (offset, EPILOGUE_BYTES)))
        .chain([(image.get_offset(trampoline.fault_exit), EPILOGUE_BYTES)])
        .map(|(start, length)| start..start + length)
        .chain(std::iter::once(
            image.get_offset(trampoline.entry)..image.get_offset(trampoline.stack_bottom),
        ));
    // Most of an image is tables, whose entries differ little.
    let end = if rng.random_ratio(1, 10) { bytes.len() } else { image.code.len() };
    let offset = rng.random_range(0..end);
    if !trusted_ranges.any(|range| range.contains(&offset)) {
        bytes[offset] ^= 1 << rng.random_range(0..8);
    }
}

/// Returns the output and the number of rejected translations.
pub fn run_program(elf: &[u8], engine: Engine, skips_baseline_tier: bool) -> (JobOutput, u64) {
    let program = LoadedProgram::load(elf, engine).unwrap();
    program.translate_eagerly(skips_baseline_tier);
    let config = MachineConfig {
        step_limit: 600_000,
        memory_bytes: generator::MEMORY_BYTES,
        input: Vec::new(),
        data: None,
        arguments: Vec::new(),
        dataset: None,
    };
    let job = JobDefinition {
        program: program.clone(),
        config,
        data: None,
        stride: 200_000,
        dataset: None,
    };
    let execution = Execution::new(job, SnapshotCache::new(0).into()).unwrap();
    (execution.compute_trace(&Cancellation::default()).unwrap(), program.get_rejection_count())
}

#[test]
fn corrupted_translations_change_no_result() {
    corrupt_programs(|rng| build_elf(&generator::generate_code(rng, false), &[7; 20_000]));
}

#[test]
fn corrupted_floating_point_translations_change_no_result() {
    corrupt_programs(generator::floats::generate_float_program);
}

#[test]
fn corrupted_translations_of_checked_arithmetic_change_no_result() {
    corrupt_programs(generator::valid::generate_valid_program);
}

/// `GERDT_SEEDS=START..END` replaces the seeds.
fn corrupt_programs(generate_program: fn(&mut ChaCha8Rng) -> Vec<u8>) {
    let range = std::env::var("GERDT_SEEDS").unwrap_or("0..150".into());
    let (start, end) = range.split_once("..").expect("GERDT_SEEDS is START..END");
    let [start, end]: [u64; 2] = [start, end].map(|seed| seed.parse().unwrap());
    let mut rejection_count = 0;
    for seed in start..end {
        println!("seed {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let elf = generate_program(&mut rng);
        CORRUPTION.set(Some(Box::new(move |machine_code, bytes| {
            flip_random_bit(machine_code, bytes, &mut rng);
            rng.random_ratio(2, 3)
        })));
        let (output, count) = run_program(&elf, Engine::default(), seed % 2 == 0);
        assert_eq!(output, run_program(&elf, Engine::Interpreter, false).0, "seed {seed}");
        rejection_count += count;
    }
    assert!(
        3 * rejection_count > 2 * (end - start) || Engine::default() == Engine::Interpreter,
        "{rejection_count}"
    );
}

/// The proof matches these instructions as a pattern, so it must check every field of each.
#[test]
fn no_bit_of_a_table_lookup_changes_the_result() {
    const LOOKUP_BITS: usize = 8 * 32;
    let mut code = vec![lui(S0, 16), andi(A1, A0, 24), add(A1, A1, S0), jalr(ZERO, A1, 16)];
    code.extend(
        (0..4).flat_map(|index| [addi(A0, A0, 8 + 32 * index), jal(ZERO, -16 - 8 * index)]),
    );
    let elf = build_elf(&code, &[]);
    let (expected, _) = run_program(&elf, Engine::Interpreter, false);
    for index in 0..2 * LOOKUP_BITS {
        CORRUPTION.set(Some(Box::new(move |MachineCode { image, .. }, bytes| {
            let mut lookups = image
                .hints
                .iter()
                .filter(|(_, hint)| matches!(hint, Hint::TableLookup | Hint::TableCall(_)));
            let (offset, _) = lookups.nth(index / LOOKUP_BITS).unwrap();
            bytes[offset + index % LOOKUP_BITS / 8] ^= 1 << (index % 8);
            false
        })));
        assert_eq!(run_program(&elf, Engine::default(), false).0, expected, "bit {index}");
    }
}
