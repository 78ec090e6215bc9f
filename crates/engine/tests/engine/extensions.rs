//! Both engines against the reference on the instructions of machine version 2.

use gerdt_fuzz::riscv::{
    convert_to_float_access, encode_csr, generate_operands, list_atomic_words, list_csr_words,
    list_float_words,
};
use gerdt_vm::Status;
use gerdt_vm::assembler::*;
use rand::RngExt;

use crate::differential::{
    compare_at_random_steps, compare_bisection, compute_output, create_jobs, for_each_seed,
};
use crate::generator::floats::{TABLE_BYTES, advance_cursor, build_loop, generate_float_program};

/// Folds every result and the flags of each execution into `s2`, and so into the state hash.
#[test]
fn every_instruction_agrees_on_edge_operands() {
    for_each_seed(1, |rng| {
        for word in [list_float_words(), list_atomic_words(), list_csr_words()].concat() {
            // The flags are the same in most records, so that translated code caches them.
            let usual_flags = [0, 1, 0x11][rng.random_range(0..3)];
            let table = std::iter::repeat_with(|| {
                let [left, right, addend] = generate_operands(rng, word);
                let flags =
                    if rng.random_ratio(1, 200) { rng.random_range(0..32) } else { usual_flags };
                [left, right, addend, flags]
            });
            // The interpreter runs each change of `frm`, so that happens only once per pass over the table.
            let change_rounding = vec![
                bne(A4, S0, 20),
                srli(T0, S1, TABLE_BYTES.ilog2() as i32),
                addi(T1, ZERO, 5),
                remu(T0, T0, T1),
                encode_csr(1, ZERO, 2, T0),
            ];
            let loads = [ld(A1, A4, 0), ld(A2, A4, 8), ld(A3, A4, 16)];
            let fold = |register| {
                vec![add(S2, S2, register), slli(T1, S2, 7), srli(S2, S2, 3), xor(S2, S2, T1)]
            };
            let body = [
                advance_cursor(32),
                change_rounding,
                [loads, loads.map(convert_to_float_access)].concat(),
                vec![ld(T0, A4, 24), encode_csr(1, ZERO, 1, T0), word, encode_csr(2, T0, 3, ZERO)],
                vec![convert_to_float_access(sd(A0, SP, -8)), ld(T2, SP, -8)],
                [A0, T0, T2].map(fold).concat(),
            ];
            let elf = build_loop(body.concat(), table.flatten());
            let [job, interpreted_job] = create_jobs(&elf, 400_000);
            let mut reference = crate::support::create_reference(&elf, &job);
            reference.run_until(u64::MAX);
            assert_eq!(reference.get_cpu().status, Status::StepLimit);
            let actual =
                [job, interpreted_job].map(|job| Some(compute_output(job).trace.terminal_state));
            let expected = reference.get_terminal_state();
            assert_eq!(actual, [expected.clone(), expected], "word {word:#x}");
        }
    });
}

/// Each iteration saves and restores the flags around a comparison, as gcc does before a square root.
/// Its operands are ordinary for long enough that translated code caches the flags, and then raise one.
#[test]
fn rare_exceptions_agree_while_the_flags_are_cached() {
    for_each_seed(60, |rng| {
        let words = list_float_words();
        let word = words[rng.random_range(0..words.len())];
        let ordinary = if word >> 25 & 1 == 1 {
            4f64.to_bits()
        } else {
            u64::from(4f32.to_bits()) | u64::MAX << 32
        };
        let table = (0..).flat_map(|index| {
            let [left, right, addend] =
                if index % 512 > 500 { generate_operands(rng, word) } else { [ordinary; 3] };
            [left, right, addend, 0]
        });
        // flt.d t2, fa0, fa1
        let comparison = 0xa2b5_13d3;
        let body = [
            advance_cursor(32),
            [ld(A1, A4, 0), ld(A2, A4, 8), ld(A3, A4, 16)].map(convert_to_float_access).into(),
            vec![word, encode_csr(2, T0, 1, ZERO), comparison, encode_csr(1, ZERO, 1, T0)],
            vec![add(S2, S2, T0), add(S2, S2, T2), slli(T1, S2, 5), xor(S2, S2, T1)],
            vec![bne(A4, S0, 8), encode_csr(5, ZERO, 1, 1)],
        ];
        let elf = build_loop(body.concat(), table);
        compare_at_random_steps(&elf, rng);
    });
}

#[test]
fn random_floating_point_programs_agree() {
    for_each_seed(150, |rng| compare_at_random_steps(&generate_float_program(rng), rng));
}

/// The reference is too slow for runs this long, so the interpreter is the oracle.
#[test]
fn profile_guided_floating_point_translations_agree() {
    for_each_seed(100, |rng| {
        let stride = rng.random_range(crate::differential::LONG_RUN_STEPS);
        let jobs = create_jobs(&generate_float_program(rng), 2_000_000);
        let [actual, expected] =
            jobs.map(|job| compute_output(gerdt_engine::JobDefinition { stride, ..job }));
        assert_eq!(actual, expected);
    });
}

#[test]
fn floating_point_bisections_agree() {
    for_each_seed(30, |rng| {
        let elf = generate_float_program(rng);
        compare_bisection(&elf, &create_jobs(&elf, 30_000)[0], rng);
    });
}

#[test]
fn random_compressed_and_overlapping_instructions_agree() {
    for_each_seed(100, |rng| {
        // Arithmetic and branches. A branch may lead into the middle of a 32-bit instruction.
        let is_harmless = |&bits: &u32| {
            use gerdt_vm::Instruction::{Branch, Lui, Op, OpImm};
            match gerdt_vm::MachineVersion::V2.decode_instruction(bits) {
                Branch { offset, .. } => bits & 3 != 3 && (2..64).contains(&offset),
                Op { operation, .. } if operation.is_division() => false,
                instruction => matches!(instruction, Op { .. } | OpImm { .. } | Lui { .. }),
            }
        };
        let words = rng.random_iter::<u32>().filter(|&word| {
            is_harmless(&word) && word >> 16 & 3 != 3 && is_harmless(&(word >> 16))
        });
        let mut parcels = Vec::new();
        for word in words.take(200) {
            parcels.extend(&[word & 0xffff, word >> 16][..if word & 3 == 3 { 2 } else { 1 }]);
        }
        parcels.resize(440, 1);
        let body = parcels.chunks(2).map(|pair: &[u32]| pair[0] | pair[1] << 16);
        compare_at_random_steps(&build_loop(body.collect(), std::iter::empty()), rng);
    });
}
