//! Which translations a program gets. The decisions depend only on step counts.

use std::sync::Arc;

use gerdt_fuzz::riscv::encode_csr;
use gerdt_vm::MachineConfig;
use gerdt_vm::assembler::*;

use super::activation::TranslationSet;
use super::tiering::Tier;
use crate::{Cancellation, Engine, Execution, JobDefinition, LoadedProgram, SnapshotCache};

/// Compares `step_count` steps of `code` with the interpreter's, and returns the final translations.
fn run_code(code: &[u32], step_count: u64) -> Arc<TranslationSet> {
    let elf = build_extended_elf(code, &[]);
    let programs = [Engine::Translator, Engine::Interpreter]
        .map(|engine| LoadedProgram::load(&elf, engine).unwrap());
    let [actual, expected] = programs.clone().map(|program| {
        let config = MachineConfig {
            step_limit: step_count,
            memory_bytes: 1 << 20,
            ..MachineConfig::default()
        };
        let job = JobDefinition { program, config, data: None, stride: 1_000_003, dataset: None };
        Execution::new(job, SnapshotCache::new(0).into())
            .unwrap()
            .compute_trace(&Cancellation::default())
            .unwrap()
    });
    assert_eq!((&actual, actual.cpu.step_count), (&expected, step_count));
    assert_eq!(programs[0].get_rejection_count(), 0);
    programs[0].translator.as_ref().unwrap().tiering.lock().translations.clone()
}

/// Returns a loop of about `step_count` steps, which calls the function at the program's second instruction.
fn create_phase(first_index: usize, step_count: u64, body: &[u32]) -> Vec<u32> {
    let mut code = [&load_immediate(S0, step_count / (body.len() as u64 + 5))[..], body].concat();
    code.push(jal(RA, 4 - 4 * (first_index + code.len()) as i32));
    code.extend([addi(S0, S0, -1), bne(S0, ZERO, -4 * (body.len() as i32 + 2))]);
    code
}

fn create_prologue() -> Vec<u32> {
    vec![jal(ZERO, 12), xor(A1, A1, A0), jalr(ZERO, RA, 0)]
}

#[test]
fn each_phase_gets_a_patch_of_only_its_own_loop() {
    let mut code = create_prologue();
    for phase in 0..20 {
        code.extend(create_phase(code.len(), 400_000, &[addi(A0, A0, phase); 100]));
    }
    code.push(jal(ZERO, 0));
    let translations = run_code(&code, 8_000_000);
    let patches =
        translations.list_translations().iter().filter(|code| code.tier == Tier::Baseline);
    let entry_counts = Vec::from_iter(patches.map(|patch| patch.entry_points.len()));
    assert!(
        entry_counts.len() > 3 && entry_counts.iter().all(|&count| count < 16),
        "{entry_counts:?}"
    );
}

#[test]
fn phases_that_repeat_end_in_one_optimized_translation() {
    let mut code = create_prologue();
    for phase in 0..3 {
        code.extend(create_phase(code.len(), 300_000, &[addi(A0, A0, phase)]));
    }
    code.push(jal(ZERO, 12 - 4 * code.len() as i32));
    let tiers = Vec::from_iter(
        run_code(&code, 40_000_000).list_translations().iter().map(|code| code.tier),
    );
    assert_eq!(tiers, [Tier::Optimized]);
}

/// Each iteration writes the rounding mode, which stays, or changes in every 64th or in each.
#[test]
fn a_loop_that_writes_the_rounding_mode_is_translated() {
    for shift in [40, 6, 0] {
        let write = [srli(T0, S0, shift), andi(T0, T0, 3), encode_csr(1, ZERO, 2, T0)];
        let read = [encode_csr(2, T1, 2, ZERO), mul(A0, A0, S0), add(A0, A0, T1)];
        let code = [create_prologue(), create_phase(3, 1 << 30, &[write, read].concat())].concat();
        assert!(!run_code(&code, 2_000_000).list_translations().is_empty(), "{shift}");
    }
}
