//! Exhausts the budget of one pass in every translation.

use std::cell::Cell;

use gerdt_vm::assembler::*;

use super::budget::Pass;
use super::corruption_tests::run_program;
use crate::Engine;

thread_local! {
    static EXHAUSTED_PASS: Cell<Option<Pass>> = const { Cell::new(None) };
}

pub fn reduce_budget(pass: Pass, work_per_element: usize) -> usize {
    if EXHAUSTED_PASS.get() == Some(pass) { 0 } else { work_per_element }
}

#[test]
fn code_that_exceeds_a_budget_is_interpreted() {
    let elf = build_elf(&[addi(A0, A0, 1), xor(A1, A1, A0), jal(ZERO, -8)], &[]);
    let (expected, _) = run_program(&elf, Engine::Interpreter, false);
    for pass in [None, Some(Pass::Lowering), Some(Pass::Liveness), Some(Pass::Proof)] {
        EXHAUSTED_PASS.set(pass);
        for skips_baseline_tier in [false, true] {
            let (actual, rejection_count) =
                run_program(&elf, Engine::default(), skips_baseline_tier);
            assert_eq!(actual, expected, "{pass:?}");
            let is_rejected = pass.is_some() && Engine::default() == Engine::Translator;
            assert_eq!(rejection_count > 0, is_rejected, "{pass:?}");
            assert!(rejection_count < 20, "{pass:?}: {rejection_count}");
        }
    }
}
