//! Both engines against the reference on the arithmetic that fails a job in machine version 4.

use gerdt_engine::Engine;
use gerdt_fuzz::riscv::{convert_to_float_access, encode_csr, generate_operands, list_float_words};
use gerdt_vm::assembler::*;
use gerdt_vm::float::{NAN_BOX, Rounding};
use gerdt_vm::{Declarations, Instruction, MachineVersion, Status, Violation};
use rand::RngExt;

use crate::differential::{compare_at_random_steps, compute_output, create_jobs, for_each_seed};
use crate::generator::floats::{TABLE_BYTES, advance_cursor, build_loop};
use crate::generator::valid::generate_valid_program;
use crate::support::{create_reference_for_version, load_program_for_version};

const RECORD_COUNT: usize = TABLE_BYTES as usize / 32;
/// The loop reads the table's last record only after this many bytes, by when it is translated.
const FIRST_PASSES_BYTES: u64 = 1 << 19;

/// Runs `body` on the operands in `a1` to `a3`, which are `valid` ones and finally `last`. Returns the status.
fn compare_engines(body: &[u32], valid: impl Iterator<Item = [u64; 3]>, last: [u64; 3]) -> Status {
    compare_engines_on_version(MachineVersion::LATEST, body, valid, last)
}

fn compare_engines_on_version(
    version: MachineVersion,
    body: &[u32],
    valid: impl Iterator<Item = [u64; 3]>,
    last: [u64; 3],
) -> Status {
    let loads = [ld(A1, A4, 0), ld(A2, A4, 8), ld(A3, A4, 16)];
    // No branch may precede the last record, because an unseen edge would leave translated code.
    let skip_last_record = [
        vec![srli(T0, S1, FIRST_PASSES_BYTES.ilog2() as i32), sltiu(T0, T0, 1), slli(T0, T0, 5)],
        vec![xori(T0, T0, -1), and(A4, A4, T0)],
    ];
    let code = [
        advance_cursor(32),
        skip_last_record.concat(),
        loads.into(),
        loads.map(convert_to_float_access).into(),
        body.into(),
    ];
    let records = valid.take(RECORD_COUNT - 1).chain([last]);
    let model = build_loop(
        code.concat(),
        records.flat_map(|[left, right, addend]| [left, right, addend, 0]),
    );
    let elf = Declarations::decode_model(&model).unwrap().1;
    let mut jobs = create_jobs(elf, 600_000);
    for (job, engine) in jobs.iter_mut().zip([Engine::default(), Engine::Interpreter]) {
        job.program = load_program_for_version(elf, version, engine);
    }
    let mut reference = create_reference_for_version(elf, version, &jobs[0]);
    reference.run_until(u64::MAX);
    assert!(reference.get_cpu().step_count > FIRST_PASSES_BYTES / 32 * 15, "{body:x?}");
    for job in jobs {
        let actual = Some(compute_output(job).trace.terminal_state);
        assert_eq!(actual, reference.get_terminal_state(), "{body:x?} {last:x?}");
    }
    reference.get_cpu().status
}

#[test]
fn invalid_divisions_agree_after_translation() {
    let (zero, overflow) = (Violation::DivisionByZero, Violation::DivisionOverflow);
    for_each_seed(1, |rng| {
        for (operations, last, violation) in [
            (&[div, divu, rem, remu, divw, divuw, remw, remuw][..], [5, 0, 0], Some(zero)),
            (&[divw, divuw, remw, remuw], [5, 1 << 32, 0], Some(zero)),
            (&[div, rem], [1 << 63, u64::MAX, 0], Some(overflow)),
            (&[divw, remw], [1 << 31, u64::MAX, 0], Some(overflow)),
            (&[divu, remu, divw, remw], [1 << 63, u64::MAX, 0], None),
        ] {
            // The divisor is predictable, unpredictable or a constant, and the result is used or dead.
            for (divide, variant) in
                operations.iter().flat_map(|divide| (0..6).map(move |variant| (divide, variant)))
            {
                let has_constant_divisor = variant / 2 == 2 && last[1] == u64::MAX;
                let body = [
                    if has_constant_divisor { addi(A2, ZERO, -1) } else { addi(ZERO, ZERO, 0) },
                    divide(A0, A1, A2),
                    if variant % 2 == 0 { add(S2, S2, A0) } else { addi(A0, S2, 1) },
                ];
                let valid = std::iter::repeat_with(|| match variant / 2 {
                    0 => [rng.random_range(0..1 << 30), 7, 0],
                    _ => [rng.random::<u64>() | 1, rng.random::<u64>() | 1, 0],
                });
                let expected = violation
                    .map_or(Status::StepLimit, |violation| Status::Trapped(violation.to_trap()));
                assert_eq!(compare_engines(&body, valid, last), expected);
            }
        }
    });
}

/// The valid operands include the conversions that set the invalid flag without a trap.
#[test]
fn every_instruction_agrees_on_a_late_nan() {
    for_each_seed(1, |rng| {
        let mut trap_count = 0;
        for word in list_float_words() {
            let Instruction::Float(instruction) = MachineVersion::V4.decode_instruction(word)
            else {
                continue;
            };
            let is_violation = |operands: &[u64; 3]| {
                let rounding = instruction.rounding.unwrap_or(Rounding::NearestEven);
                let (_, flags) =
                    instruction.operation.compute_value(instruction.format, *operands, rounding);
                instruction.needs_nan_declaration(*operands, flags)
            };
            let operands =
                Vec::from_iter((0..8 * RECORD_COUNT).map(|_| generate_operands(rng, word)));
            let violation = operands.iter().copied().find(is_violation);
            // Some loops save and restore the flags, as gcc does around a quiet comparison.
            let restore_flags =
                if rng.random() { encode_csr(1, ZERO, 1, T1) } else { addi(ZERO, ZERO, 0) };
            let body = [
                encode_csr(2, T1, 1, ZERO),
                word,
                encode_csr(2, T0, 1, ZERO),
                restore_flags,
                add(S2, S2, T0),
            ];
            let valid = operands.iter().copied().filter(|operands| !is_violation(operands));
            let expected =
                violation.map_or(Status::StepLimit, |_| Status::Trapped(Violation::Nan.to_trap()));
            assert_eq!(
                compare_engines(&body, valid, violation.unwrap_or(operands[0])),
                expected,
                "{word:#x}"
            );
            trap_count += usize::from(violation.is_some());
        }
        assert!(2 * trap_count > list_float_words().len(), "{trap_count}");
    });
}

/// A quiet NaN may pass through arithmetic, which replaces its bits. The translation before it has assumed numbers.
#[test]
fn a_late_quiet_nan_in_arithmetic_agrees() {
    for_each_seed(60, |rng| {
        let format = rng.random_range(0..2);
        let encode_float = |funct5: u32, funct3: u32, [rd, rs1, rs2]: [u8; 3]| {
            let registers = u32::from(rs2) << 20 | u32::from(rs1) << 15 | u32::from(rd) << 7;
            funct5 << 27 | format << 25 | funct3 << 12 | registers | 0x53
        };
        let generate_group = |_| {
            let [rd, rs1, rs2] = [(); 3].map(|()| rng.random_range(A1..=A3));
            let group = match rng.random_range(0..10) {
                // fadd, fmul, fdiv and fsqrt keep the numbers positive.
                0..4 => vec![encode_float([0, 2, 3][rng.random_range(0..3)], 7, [rd, rs1, rs2])],
                4 => vec![encode_float(0x0b, 7, [rd, rs1, 0])],
                // fabs, fmv.x and feq.
                5 => vec![encode_float(4, 2, [rd, rs1, rs1])],
                6 => vec![encode_float(0x1c, 0, [T0, rs1, 0]), add(S2, S2, T0)],
                7 => vec![encode_float(0x14, 2, [T0, rs1, rs2]), add(S2, S2, T0)],
                _ => vec![convert_to_float_access(sd(rs1, SP, 0)), ld(T0, SP, 0), add(S2, S2, T0)],
            };
            let skip = rng.random_ratio(1, 5).then(|| bltu(A1, A2, 4 + 4 * group.len() as i32));
            skip.into_iter().chain(group)
        };
        let body = Vec::from_iter((0..5).flat_map(generate_group));
        let nan = [0xffff_ffff_ffc0_1234, 0xfff8_0000_0000_1234][format as usize];
        let nan_index = rng.random_range(0..3);
        let mut generate_numbers = || {
            [(); 3].map(|()| match format {
                0 => NAN_BOX | u64::from(rng.random_range(1f32..2.0).to_bits()),
                _ => rng.random_range(1f64..2.0).to_bits(),
            })
        };
        let mut last = generate_numbers();
        last[nan_index] = nan;
        let status = compare_engines(&body, std::iter::repeat_with(generate_numbers), last);
        assert_eq!(status, Status::StepLimit);
    });
}

#[test]
fn raising_the_invalid_flag_agrees_after_translation() {
    use MachineVersion::{V4, V5};
    let (write, set, restore) =
        (encode_csr(1, A0, 1, A1), encode_csr(2, A0, 1, A1), encode_csr(1, ZERO, 1, A2));
    for (version, body, is_trap) in [
        (V4, &[write][..], true),
        (V4, &[set], true),
        (V5, &[write], false),
        (V5, &[set], true),
        // The flag is set already.
        (V5, &[restore, set], true),
        (V5, &[restore, set, restore], true),
    ] {
        let valid = (0..).map(|index| [index / 300, 0x10, 0]);
        let body = [body, &[add(S2, S2, A0)]].concat();
        let status = compare_engines_on_version(version, &body, valid, [0x10, 0x10, 0]);
        let expected =
            if is_trap { Status::Trapped(Violation::Nan.to_trap()) } else { Status::StepLimit };
        assert_eq!(status, expected, "{version:?} {body:x?}");
    }
}

#[test]
fn a_predicted_divisor_with_a_known_set_bit_is_proven() {
    for division in [divu(A0, A1, A2), divuw(A0, A1, A2), remuw(A0, A1, A2), div(A0, A1, A2)] {
        let body = [andi(A2, A2, 0x7ff), ori(A2, A2, 8), division, add(S2, S2, A0)];
        let valid = (0..).map(|index| [index * 1001, 100, 0]);
        assert_eq!(compare_engines(&body, valid, [7, 0, 0]), Status::StepLimit);
    }
}

#[test]
fn known_bits_of_a_divisor_hide_no_invalid_division() {
    let [zero, overflow] = [Violation::DivisionByZero, Violation::DivisionOverflow]
        .map(|violation| Status::Trapped(violation.to_trap()));
    let set_low_bit = vec![ori(A2, A2, 4)];
    let set_high_bit = vec![addi(T1, ZERO, 1), slli(T1, T1, 40), or(A2, A2, T1)];
    let clear_low_bit = vec![andi(A2, A2, -2)];
    let set_and_clear_high_bit = vec![ori(A2, A2, 4), slli(A2, A2, 1), srli(A2, A2, 1)];
    for (operations, prefix, last, expected) in [
        (&[div, rem][..], &set_low_bit, [1 << 63, u64::MAX, 0], overflow),
        (&[divw, remw], &set_low_bit, [1 << 31, u64::MAX, 0], overflow),
        (&[divw, remw], &set_and_clear_high_bit, [1 << 31, u64::MAX, 0], overflow),
        (&[div, rem], &set_and_clear_high_bit, [1 << 63, u64::MAX, 0], Status::StepLimit),
        (&[divw, divuw, remw, remuw], &set_high_bit, [5, 0, 0], zero),
        (&[div, divu, rem, remu], &set_high_bit, [5, 0, 0], Status::StepLimit),
        (&[div, divu, rem, remu, divw, divuw, remw, remuw], &clear_low_bit, [5, 1, 0], zero),
    ] {
        // With one divisor the division is predicted.
        for (divide, divisor_count) in operations.iter().flat_map(|f| [(f, 1), (f, 50)]) {
            let body = [prefix.as_slice(), &[divide(A0, A1, A2), add(S2, S2, A0)]].concat();
            let valid = (0..).map(|index| [index * 1001, 100 + index % divisor_count, 0]);
            assert_eq!(compare_engines(&body, valid, last), expected, "{body:x?}");
        }
    }
}

#[test]
fn random_programs_with_checked_arithmetic_agree() {
    for_each_seed(150, |rng| compare_at_random_steps(&generate_valid_program(rng), rng));
}
