//! Both engines against the reference on the frames that trap in machine version 3.

use gerdt_vm::assembler::*;
use gerdt_vm::layout::v2::{RESULT_BASE, STACK_BASE};
use gerdt_vm::{Status, Trap};

use crate::differential::{compute_output, create_jobs};
use crate::generator::RAM_BASE;
use crate::support::create_reference;

#[test]
fn frames_of_every_size_agree_after_translation() {
    for (stack_pointer, frame_bytes, is_overflow) in [
        (RESULT_BASE, RESULT_BASE - STACK_BASE, false),
        (RESULT_BASE, RESULT_BASE - STACK_BASE + 1, true),
        (RESULT_BASE, RESULT_BASE - RAM_BASE, true),
        (RESULT_BASE, 1 << 32, true),
        // A coroutine's stack is in RAM.
        (RAM_BASE + 8192, 4096, false),
    ] {
        for allocation in [
            vec![addi(T1, T0, 0), sub(SP, SP, T1), addi(ZERO, ZERO, 0)],
            vec![sub(T1, ZERO, T0), add(SP, SP, T1), addi(ZERO, ZERO, 0)],
            vec![addi(T1, T0, 0), sub(T1, SP, T1), addi(SP, T1, 0)],
            vec![sub(T1, ZERO, T0), add(A1, T1, SP), add(SP, ZERO, A1)],
            vec![addi(A1, SP, 0), sub(A1, A1, T0), addi(SP, A1, 0)],
            vec![addi(A1, SP, 0), sub(T1, ZERO, T0), add(T1, T1, A1), addi(SP, T1, 0)],
            vec![sub(T1, SP, T0), andi(A1, T1, -64), addi(T1, ZERO, 0), addi(SP, A1, 0)],
            vec![sub(A1, SP, T0), jal(ZERO, 8), addi(A1, ZERO, 0), addi(SP, A1, 0)],
        ] {
            // The loop allocates 0 bytes 2^16 times, and then `frame_bytes`. It accesses no frame.
            let code = [
                load_immediate(SP, stack_pointer),
                load_immediate(A0, frame_bytes),
                vec![addi(A2, A2, 1), srli(T0, A2, 16), sltu(T0, ZERO, T0), mul(T0, T0, A0)],
                allocation.clone(),
                vec![add(SP, SP, T0), jal(ZERO, -20 - 4 * allocation.len() as i32)],
            ];
            let elf = build_extended_elf(&code.concat(), &[]);
            let jobs = create_jobs(&elf, 700_000);
            let mut reference = create_reference(&elf, &jobs[0]);
            reference.run_until(u64::MAX);
            let expected =
                if is_overflow { Status::Trapped(Trap::StackOverflow) } else { Status::StepLimit };
            assert_eq!(reference.get_cpu().status, expected, "{frame_bytes}");
            for job in jobs {
                let actual = Some(compute_output(job).trace.terminal_state);
                assert_eq!(actual, reference.get_terminal_state(), "{frame_bytes}");
            }
        }
    }
}
