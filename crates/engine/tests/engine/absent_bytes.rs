//! Both engines against the reference on the loads that trap in machine version 3.

use std::sync::Arc;

use gerdt_vm::assembler::*;
use gerdt_vm::layout::v2::{OUTPUT_END, STACK_BASE};
use gerdt_vm::layout::{DATA_BASE, INPUT_BASE, MAX_INPUT_BYTES, PAGE_BYTES, PARAMETERS_BASE};
use gerdt_vm::{SharedData, Status};

use crate::differential::{compute_output, create_jobs};
use crate::generator::{MEMORY_BYTES, RAM_BASE};
use crate::support::create_reference;

#[test]
fn loads_at_every_boundary_agree_after_translation() {
    let boundaries = [
        get_data_address(1) + MEMORY_BYTES,
        RAM_BASE,
        INPUT_BASE,
        INPUT_BASE + PAGE_BYTES,
        PARAMETERS_BASE,
        PARAMETERS_BASE + PAGE_BYTES,
        DATA_BASE,
        DATA_BASE + PAGE_BYTES,
        STACK_BASE,
        OUTPUT_END,
    ];
    let mut trap_count = 0;
    for address in boundaries.into_iter().flat_map(|address| [address - 8, address - 3, address]) {
        // The loop loads from the stack 2^16 times, and then from `address`. One result is dead.
        let code = [
            load_immediate(A0, address.wrapping_sub(STACK_BASE) & 0xffff_ffff),
            load_immediate(A1, STACK_BASE),
            vec![addi(A2, A2, 1), srli(T0, A2, 16), sltu(T0, ZERO, T0), mul(T0, T0, A0)],
            vec![add(T0, T0, A1), ld(T1, T0, 0), addi(T1, A2, 5), jal(ZERO, -28)],
        ];
        let elf = build_extended_elf(&code.concat(), &[]);
        let jobs = create_jobs(&elf, 700_000);
        // One loaded program serves jobs whose readable ranges differ.
        for (input_bytes, data_bytes) in [(MAX_INPUT_BYTES, 5000), (1, 4096), (0, 0)] {
            let data = Arc::new(SharedData::new(vec![7; data_bytes]).unwrap());
            let jobs = jobs.clone().map(|mut job| {
                job.config.input = vec![9; input_bytes as usize];
                (job.config.data, job.data) = (Some(data.get_commitment()), Some(data.clone()));
                job
            });
            let mut reference = create_reference(&elf, &jobs[0]);
            reference.run_until(u64::MAX);
            trap_count += usize::from(reference.get_cpu().status != Status::StepLimit);
            for job in jobs {
                let actual = Some(compute_output(job).trace.terminal_state);
                assert_eq!(actual, reference.get_terminal_state(), "{address:#x} {input_bytes}");
            }
        }
    }
    assert!((40..70).contains(&trap_count), "{trap_count}");
}
