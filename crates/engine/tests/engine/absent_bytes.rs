//! Both engines against the reference on the loads that trap from machine version 3 on.

use std::sync::Arc;

use gerdt_fuzz::riscv::{convert_to_float_access, list_atomic_words};
use gerdt_vm::assembler::*;
use gerdt_vm::layout::v2::{OUTPUT_END, STACK_BASE};
use gerdt_vm::layout::{DATA_BASE, INPUT_BASE, MAX_INPUT_BYTES, PAGE_BYTES, PARAMETERS_BASE};
use gerdt_vm::{AbsentBytes, Declarations, SharedData, Status};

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

/// The loop is translated for an address on the stack, continues in the data file, and walks to its end.
#[test]
fn every_load_agrees_up_to_the_exact_end_of_the_data_file() {
    const DATA_BYTES: u64 = 70_001;
    let loads = [lb, lh, lw, ld, lbu, lhu, lwu].map(|load| load(A0, A4, -3));
    let floats = [loads[2], loads[3]].map(convert_to_float_access);
    let reservations = list_atomic_words().into_iter().filter(|word| word >> 27 == 0b00010);
    for access in [&loads[..], &floats].concat().into_iter().chain(reservations) {
        let code = [
            load_immediate(A2, 0),
            load_immediate(S0, STACK_BASE + 8),
            load_immediate(S1, DATA_BASE.wrapping_sub(STACK_BASE + 8)),
            vec![addi(A2, A2, 1), srli(T0, A2, 15), sltu(T0, ZERO, T0), mul(T0, T0, S1)],
            vec![add(T0, T0, S0), add(A4, T0, A2), access, add(S2, S2, A0), jal(ZERO, -32)],
        ];
        let elf = build_extended_elf(&code.concat(), &[]);
        for (pattern, is_declared) in [("other", false), ("d*a", true)] {
            let read_to_end_paths = [pattern.into()].into();
            let model =
                Declarations { read_to_end_paths, ..Declarations::default() }.encode_model(&elf);
            let jobs = create_jobs(&model, 1_000_000);
            // The later jobs of a program find the translation that the first has corrected.
            for data_bytes in [DATA_BYTES, 16 * PAGE_BYTES, DATA_BYTES + 2] {
                let bytes = (0..data_bytes).map(|index| (index % 251) as u8).collect();
                let data = Arc::new(SharedData::new(bytes).unwrap());
                let jobs = jobs.clone().map(|mut job| {
                    (job.config.data, job.data) = (Some(data.get_commitment()), Some(data.clone()));
                    job
                });
                let mut reference = create_reference(&model, &jobs[0]);
                reference.run_until(u64::MAX);
                let Status::Trapped(trap) = reference.get_cpu().status else {
                    panic!("{access:#x}")
                };
                let Some(AbsentBytes::Data { offset }) = AbsentBytes::from_trap(trap) else {
                    panic!("{trap}")
                };
                let end = data_bytes.next_multiple_of(if is_declared { PAGE_BYTES } else { 1 });
                assert!((end - 7..=end).contains(&offset.into()), "{access:#x} {offset} {end}");
                for job in jobs {
                    let actual = Some(compute_output(job).trace.terminal_state);
                    assert_eq!(actual, reference.get_terminal_state(), "{access:#x} {pattern}");
                }
            }
        }
    }
}
