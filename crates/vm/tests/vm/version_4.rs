//! The rules of machine version 4 and the declarations that lift them. Every step has a checked witness.

use std::sync::Arc;

use gerdt_fuzz::fuzz_decoder;
use gerdt_fuzz::riscv::encode_csr;
use gerdt_vm::assembler::*;
use gerdt_vm::layout::{DATA_BASE, v2::PAYOUT_ADDRESS};
use gerdt_vm::{
    AbsentBytes, DeclarationError, Declarations, ElfError, Failure, MAX_PAYOUT, Machine,
    MachineConfig, MachineVersion, Program, SharedData, StateError, Status, Violation,
};

use crate::fixtures::{RAM_START, check_all_steps, create_config, store_constant};

const PATHS: &[u8] = b"data\0./optional.txt\0optional.txt2\0";
const BUFFER: u64 = RAM_START + 4096;
const CURRENT_DIRECTORY: u64 = -100i64 as u64;
const ENOENT: u64 = 2;

fn create_model(code: &[u32], declarations: &Declarations) -> Vec<u8> {
    declarations.encode_model(&build_extended_elf(&[code, &exit_program(0)].concat(), PATHS))
}

fn create_job(model: &[u8], version: MachineVersion, data_bytes: usize) -> Machine {
    let data = Arc::new(SharedData::new(vec![1; data_bytes]).unwrap());
    let config = MachineConfig { data: Some(data.get_commitment()), ..create_config() };
    let program = Program::load_for_version(model, version).unwrap();
    Machine::new(program.into(), &config, Some(data)).unwrap()
}

fn run_model(
    code: &[u32],
    declarations: &Declarations,
    data_bytes: usize,
) -> Result<u64, Violation> {
    let mut machine = create_job(&create_model(code, declarations), MachineVersion::V4, data_bytes);
    check_all_steps(&mut machine).get_payout().map_err(|failure| match failure {
        Failure::Trapped(trap) => Violation::from_trap(trap).expect("the trap is a violation"),
        _ => panic!("{failure}"),
    })
}

/// Appends the payout of the low 16 bits of `a0`.
fn pay_result(code: &[u32]) -> Vec<u32> {
    let payout = [slli(A0, A0, 48), srli(A0, A0, 48), sd(A0, T0, 0)];
    [code, &load_immediate(T0, PAYOUT_ADDRESS), &payout].concat()
}

fn encode_call(number: u64, arguments: &[u64]) -> Vec<u32> {
    let values = [A7, A0, A1, A2, A3, A4, A5].into_iter().zip([&[number], arguments].concat());
    values.flat_map(|(register, value)| load_immediate(register, value)).chain([ecall()]).collect()
}

fn open_path(offset: u64) -> Vec<u32> {
    encode_call(56, &[CURRENT_DIRECTORY, RAM_START + offset, 0])
}

fn assert_version_3_halts(code: &[u32]) {
    let mut machine =
        create_job(&create_model(code, &Declarations::default()), MachineVersion::V3, 1);
    machine.run_until(u64::MAX);
    assert_eq!(machine.get_cpu().status, gerdt_vm::Status::Halted);
}

#[test]
fn a_job_without_a_payout_fails_unless_it_has_a_default() {
    let with_default =
        |payout| Declarations { default_payout: Some(payout), ..Declarations::default() };
    let pay_zero = store_constant(PAYOUT_ADDRESS, 0);
    assert_eq!(run_model(&[], &Declarations::default(), 0), Err(Violation::NoPayout));
    assert_eq!(run_model(&pay_zero, &Declarations::default(), 0), Ok(0));
    assert_eq!(run_model(&pay_zero, &with_default(7), 0), Ok(0));
    for payout in [0, 7, i32::MAX as u64, MAX_PAYOUT] {
        assert_eq!(run_model(&[], &with_default(payout), 0), Ok(payout));
    }
    assert_version_3_halts(&[]);
}

#[test]
fn an_absent_path_fails_the_job_unless_it_is_optional() {
    let optional_paths = ["data".into(), "optional.txt".into()].into();
    let declarations = Declarations { optional_paths, ..Declarations::default() };
    let describe_path =
        |offset| encode_call(79, &[CURRENT_DIRECTORY, RAM_START + offset, BUFFER, 0]);
    for look_up in [open_path, describe_path] {
        let run_look_up = |offset, declarations| {
            run_model(
                &pay_result(&[look_up(offset), vec![sub(A0, ZERO, A0)]].concat()),
                declarations,
                0,
            )
        };
        assert_eq!([0, 5].map(|offset| run_look_up(offset, &declarations)), [Ok(ENOENT); 2]);
        assert_eq!(run_look_up(20, &declarations), Err(Violation::AbsentPath));
        let no_declarations = Declarations::default();
        assert_eq!(run_look_up(0, &no_declarations), Err(Violation::AbsentDataFile));
        assert_eq!(run_look_up(5, &no_declarations), Err(Violation::AbsentPath));
    }
}

#[test]
fn meeting_the_end_of_the_data_file_fails_the_job_unless_it_is_declared() {
    let declarations =
        Declarations { read_to_end_paths: ["data".into()].into(), ..Declarations::default() };
    let read = |byte_count| encode_call(63, &[3, BUFFER, byte_count]);
    let read_at = |byte_count, offset| encode_call(67, &[3, BUFFER, byte_count, offset]);
    let map = |byte_count, protection, offset| {
        [encode_call(222, &[0, byte_count, protection, 2, 3, 0]), vec![lbu(A0, A0, offset)]]
            .concat()
    };
    let read_vectors = |second_bytes| {
        let vectors = [BUFFER, 60, BUFFER, second_bytes].into_iter().zip(0..);
        let stores =
            vectors.flat_map(|(value, index)| store_constant(RAM_START + 64 + 8 * index, value));
        [stores.collect(), encode_call(65, &[3, RAM_START + 64, 2])].concat()
    };
    for (code, expected, meets_end) in [
        (read(100), 100, false),
        (read(101), 100, true),
        ([read(100), read(0)].concat(), 0, false),
        ([read(100), read(1)].concat(), 0, true),
        // A library fills its buffer, and then needs more.
        (read(4096), 100, false),
        ([read(4096), read(4096)].concat(), 0, true),
        (read_at(8, 92), 8, false),
        (read_at(8, 96), 4, true),
        (read_at(4096, 100), 0, true),
        (read_vectors(40), 100, false),
        (read_vectors(41), 100, true),
    ] {
        let code = pay_result(&[open_path(0), code].concat());
        assert_eq!(run_model(&code, &declarations, 100), Ok(expected));
        let expected =
            if meets_end { Err(Violation::EndOfFile { offset: 100 }) } else { Ok(expected) };
        assert_eq!(run_model(&code, &Declarations::default(), 100), expected);
    }
    for (byte_count, protection) in [(100, 1), (101, 1), (4096, 1), (9000, 1), (100, 3), (101, 3)] {
        let [last, beyond] = [99, 100].map(|offset| {
            pay_result(&[open_path(0), map(byte_count, protection, offset)].concat())
        });
        assert_eq!(run_model(&last, &Declarations::default(), 100), Ok(1));
        let mut job =
            create_job(&create_model(&beyond, &Declarations::default()), MachineVersion::V4, 100);
        let expected = match protection {
            1 => AbsentBytes::Data { offset: 100 }.to_trap(),
            _ => Violation::EndOfMapping.to_trap(),
        };
        assert_eq!(check_all_steps(&mut job).status, Status::Trapped(expected));
        assert_eq!(run_model(&beyond, &declarations, 100), Ok(0));
    }
}

#[test]
fn an_invalid_division_fails_the_job_whatever_is_declared() {
    let declarations = Declarations { handles_nans: true, ..Declarations::default() };
    let (zero, overflow) = (Err(Violation::DivisionByZero), Err(Violation::DivisionOverflow));
    let (min, min_word) = (1 << 63, 1 << 31);
    for (operations, operands, expected) in [
        (&[div, divu, rem, remu, divw, divuw, remw, remuw][..], [1, 0], zero),
        (&[divw, divuw, remw, remuw], [1, 1 << 32], zero),
        (&[div, divu], [1, 1 << 32], Ok(0)),
        (&[div, rem], [min, u64::MAX], overflow),
        (&[divw, remw], [min_word, u32::MAX.into()], overflow),
        (&[divu, remu, divw, remw], [min, u64::MAX], Ok(0)),
        (&[div, rem, divuw, remuw], [min_word, u64::MAX], Ok(0)),
    ] {
        for divide in operations {
            let loads = [load_immediate(A1, operands[0]), load_immediate(A2, operands[1])].concat();
            let code = pay_result(&[loads, vec![divide(A0, A1, A2)]].concat());
            assert_eq!(run_model(&code, &declarations, 0), expected, "{operands:x?}");
            assert_version_3_halts(&code);
        }
    }
}

#[test]
fn a_nan_fails_the_job_unless_it_is_declared_or_only_passed_on() {
    let declarations = Declarations { handles_nans: true, ..Declarations::default() };
    // An instruction on doubles from `a1` and `rs2` to `a0`.
    let encode = |funct5: u32, rs2: u8, funct3: u32| {
        funct5 << 27 | 1 << 25 | u32::from(rs2) << 20 | 11 << 15 | funct3 << 12 | 10 << 7 | 0x53
    };
    let (nan, infinity, one, huge) = (0x7ff8 << 48, 0x7ff << 52, 0x3ff << 52, 0x7e << 56);
    for (name, word, operands, is_violation) in [
        ("0 / 0", encode(3, A2, 7), [0, 0], true),
        ("1 / 0", encode(3, A2, 7), [one, 0], false),
        ("inf - inf", encode(1, A2, 7), [infinity, infinity], true),
        ("nan + 1", encode(0, A2, 7), [nan, one], false),
        ("nan == 1", encode(0x14, A2, 2), [nan, one], false),
        ("nan < 1", encode(0x14, A2, 1), [nan, one], true),
        ("1 <= nan", encode(0x14, A2, 0), [one, nan], true),
        ("min(nan, 1)", encode(5, A2, 0), [nan, one], true),
        ("max(1, nan)", encode(5, A2, 1), [one, nan], true),
        ("max(1, inf)", encode(5, A2, 1), [one, infinity], false),
        ("copysign(1, nan)", encode(4, A2, 0), [one, nan], true),
        ("copysign(nan, 1)", encode(4, A2, 0), [nan, one], false),
        ("-nan", encode(4, A1, 1), [nan, 0], false),
        ("class of nan", encode(0x1c, 0, 1), [nan, 0], false),
        ("(int)nan", encode(0x18, 0, 1), [nan, 0], true),
        ("(long)inf", encode(0x18, 2, 1), [infinity, 0], true),
        ("(int)huge", encode(0x18, 0, 1), [huge, 0], false),
        ("raise invalid", encode_csr(6, ZERO, 1, 0x10), [0, 0], true),
        ("raise the others", encode_csr(6, ZERO, 1, 0x0f), [0, 0], false),
    ] {
        let move_bits = |register: u8| 0xf200_0053 | (u32::from(register) * (1 << 15 | 1 << 7));
        let loads = [load_immediate(A1, operands[0]), load_immediate(A2, operands[1])].concat();
        let code =
            [loads, vec![move_bits(A1), move_bits(A2), word], store_constant(PAYOUT_ADDRESS, 5)]
                .concat();
        assert_eq!(run_model(&code, &declarations, 0), Ok(5), "{name}");
        let expected = if is_violation { Err(Violation::Nan) } else { Ok(5) };
        assert_eq!(run_model(&code, &Declarations::default(), 0), expected, "{name}");
        assert_version_3_halts(&code);
    }
}

fn list_declarations() -> [Declarations; 6] {
    let empty = Declarations::default;
    [
        empty(),
        Declarations { default_payout: Some(0), ..empty() },
        Declarations { handles_nans: true, ..empty() },
        Declarations { optional_paths: ["data".into()].into(), ..empty() },
        Declarations { optional_paths: ["a".into(), "b".into()].into(), ..empty() },
        Declarations { read_to_end_paths: ["data".into()].into(), ..empty() },
    ]
}

#[test]
fn the_commitment_covers_every_declaration_and_earlier_versions_refuse_them() {
    let models = list_declarations().map(|declarations| create_model(&[], &declarations));
    assert!(models[0].starts_with(b"\x7fELF"));
    let roots =
        models.iter().map(|model| Program::from_elf(model).unwrap().get_commitment().image_root);
    assert_eq!(roots.collect::<std::collections::BTreeSet<_>>().len(), models.len());
    let error = Program::load_for_version(&models[1], MachineVersion::V3).unwrap_err();
    assert!(matches!(error, ElfError::Malformed(_)), "{error}");
    let state = create_job(&models[0], MachineVersion::V4, 1).export_state();
    let import_state = |version| create_job(&models[0], version, 1).import_state(&state);
    assert_eq!(import_state(MachineVersion::V4), Ok(()));
    assert_eq!(import_state(MachineVersion::V3), Err(StateError::UnsupportedVersion(4)));
}

#[test]
fn invalid_declarations_are_refused() {
    let with_path = |path: &str| Declarations {
        optional_paths: [path.into()].into(),
        ..Declarations::default()
    };
    let load_model = |declarations| Program::from_elf(&create_model(&[], &declarations)).map(drop);
    for path in ["", "/a", "./a", "a\0b", "a/", "a/../b"] {
        assert_eq!(
            load_model(with_path(path)),
            Err(DeclarationError::InvalidPath(path.into()).into())
        );
    }
    assert_eq!(load_model(with_path(&"a".repeat(4243))), Ok(()));
    assert_eq!(
        load_model(with_path(&"a".repeat(4244))),
        Err(DeclarationError::TooLarge(4257).into())
    );
    let declarations =
        Declarations { default_payout: Some(MAX_PAYOUT + 1), ..Declarations::default() };
    assert_eq!(
        load_model(declarations),
        Err(DeclarationError::PayoutTooLarge(MAX_PAYOUT + 1).into())
    );
    let model = with_path("a").encode_model(&build_elf(&exit_program(0), &[]));
    assert_eq!(Program::from_elf(&model).unwrap_err(), ElfError::RetiredMachine);
}

#[test]
fn fuzzed_models_have_one_encoding() {
    let models = list_declarations().map(|declarations| declarations.encode_model(b"\x7fELF"));
    fuzz_decoder(5000, &models, |model| {
        let Ok((declarations, elf)) = Declarations::decode_model(model) else { return false };
        assert_eq!(declarations.encode_model(elf), model);
        true
    });
}

#[test]
fn a_load_beyond_the_last_byte_of_the_data_file_needs_a_declaration() {
    let patterns = [
        ("data", true),
        ("*", true),
        ("d*t*", true),
        ("*a*a", true),
        ("dat", false),
        ("*a*a*a", false),
        ("data*a", false),
    ];
    for (pattern, is_declared) in patterns {
        let declarations =
            Declarations { read_to_end_paths: [pattern.into()].into(), ..Declarations::default() };
        // The second load straddles two leaves, and so has the largest witness.
        for (offset, is_readable) in
            [(249, true), (250, is_declared), (4088, is_declared), (4089, false)]
        {
            let load = [load_immediate(A0, DATA_BASE + offset), vec![ld(A1, A0, 0)]].concat();
            let code = [load, store_constant(PAYOUT_ADDRESS, 1)].concat();
            let mut job = create_job(&create_model(&code, &declarations), MachineVersion::V4, 257);
            let trap = AbsentBytes::Data { offset: offset as u32 }.to_trap();
            let expected = if is_readable { Status::Halted } else { Status::Trapped(trap) };
            assert_eq!(check_all_steps(&mut job).status, expected, "{pattern} {offset}");
        }
    }
}
