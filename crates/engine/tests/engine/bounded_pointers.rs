//! Both engines against the reference on the pointers that `mmap` returns for a file.

use gerdt_engine::JobDefinition;
use gerdt_fuzz::riscv::{convert_to_float_access, list_atomic_words};
use gerdt_vm::assembler::*;
use gerdt_vm::{Status, Violation, create_bounded_pointer};
use rand::RngExt;

use crate::differential::{
    compare_at_random_steps, compare_bisection, compute_output, create_jobs, for_each_seed,
};
use crate::generator::valid::remove_violations;
use crate::generator::{RAM_BASE, generate_drifting_code};
use crate::support::create_reference;

#[test]
fn random_programs_agree() {
    for_each_seed(100, |rng| {
        let address = RAM_BASE + 0x4000;
        let pointer = create_bounded_pointer(address, address + rng.random_range(4000..9000));
        let drift = rng.random_range(0..8);
        let code = generate_drifting_code(rng, pointer, drift);
        let data = Vec::from_iter(rng.random_iter().take(40_000));
        let elf = remove_violations(build_extended_elf(&code, &data));
        compare_at_random_steps(&elf, rng);
        compare_bisection(&elf, &create_jobs(&elf, 30_000)[0], rng);
    });
}

/// The loop is translated for an ordinary pointer, continues with a bounded one, and then reaches its bound.
#[test]
fn every_access_agrees_up_to_the_exact_bound() {
    let loads = [lb, lh, lw, ld, lbu, lhu, lwu].map(|load| load(A0, A4, -3));
    let stores = [sb, sh, sw, sd].map(|store| store(A2, A4, 5));
    let floats = [loads[2], loads[3], stores[2], stores[3]].map(convert_to_float_access);
    let atomics = list_atomic_words().into_iter().step_by(7);
    for access in [&loads[..], &stores, &floats].concat().into_iter().chain(atomics) {
        let address = get_data_address(1) + 8;
        let bound = create_bounded_pointer(0, address + 70_001);
        let code = [
            load_immediate(S0, address),
            load_immediate(S1, bound),
            vec![addi(A2, A2, 1), srli(T0, A2, 15), sltu(T0, ZERO, T0), mul(T0, T0, S1)],
            vec![add(T0, T0, S0), add(A4, T0, A2), access, add(S2, S2, A0), jal(ZERO, -32)],
        ];
        let elf = build_extended_elf(&code.concat(), &[7; 80_000]);
        let jobs = create_jobs(&elf, 1_000_000);
        let mut reference = create_reference(&elf, &jobs[0]);
        reference.run_until(u64::MAX);
        assert_eq!(reference.get_cpu().status, Status::Trapped(Violation::EndOfMapping.to_trap()));
        // The second job of a program finds the translation that the first has corrected.
        for (job, stride) in jobs.iter().flat_map(|job| [(job, 200_000), (job, 1_000_000)]) {
            let actual = compute_output(JobDefinition { stride, ..job.clone() }).trace;
            assert_eq!(Some(actual.terminal_state), reference.get_terminal_state(), "{access:#x}");
        }
    }
}
