//! A sample of the jobs reveals an absent input or data file.

use gerdt_jobs_file::{ProgramOptions, SampleError, SampleOptions, read_jobs, validate_sample};
use gerdt_vm::{
    SharedData,
    assembler::{
        A0, A1, A2, A3, A4, A5, A7, ZERO, addi, beq, bne, build_elf, build_extended_elf, ecall,
        exit_program, get_data_address, lbu, ld, load_immediate, store_payout,
    },
    layout::{DATA_BASE, DATA_LENGTH_ADDRESS, INPUT_BASE},
};
use std::sync::Arc;

const FLOOD_ELF: &[u8] = include_bytes!("../../../../guests/elf/flood.elf");
const TERRAIN_ELF: &[u8] = include_bytes!("../../../../guests/elf/terrain.elf");

fn validate_jobs(
    elf: &[u8],
    inputs: &[&str],
    data_bytes: Option<usize>,
    allows_absent_data: bool,
) -> Result<(), SampleError> {
    let data = data_bytes.map(|length| Arc::new(SharedData::new(vec![1; length]).unwrap()));
    let rows = inputs.iter().enumerate().map(|(index, input)| format!("{index},b,9,1e9,{input}\n"));
    let text = format!("job_id,beneficiary,limit,step_limit,input\n{}", String::from_iter(rows));
    let program = ProgramOptions::new(elf.into(), data.as_ref().map(|data| data.get_commitment()));
    let list = read_jobs(text.as_bytes(), Some(program.unwrap())).unwrap();
    validate_sample(
        &list,
        data.as_ref(),
        SampleOptions { allows_absent_data, allows_failures: false },
    )
}

/// Builds a program that runs `code` and pays A1.
fn build_program(code: &[&[u32]]) -> Vec<u8> {
    build_elf(&[code.concat(), store_payout(A1), exit_program(0)].concat(), &[])
}

#[test]
fn a_program_that_depends_on_the_data_file_needs_one() {
    let read_data = [load_immediate(A0, DATA_BASE), vec![lbu(A1, A0, 0)]].concat();
    let read_length = [load_immediate(A0, DATA_LENGTH_ADDRESS), vec![ld(A1, A0, 0)]].concat();
    let delay = [load_immediate(A0, 1 << 25), vec![addi(A0, A0, -1), bne(A0, ZERO, -4)]].concat();
    for (name, elf) in [
        ("zeros pay nothing", build_program(&[&read_data])),
        ("zeros pay something", build_program(&[&read_length, &read_data, &[addi(A1, A1, 5)]])),
        ("an empty file pays nothing", build_program(&[&read_length])),
        ("the read is late", build_program(&[&delay, &[load_data_address(A0), lbu(A1, A0, 0)]])),
        (
            "another job reads",
            build_program(&[&[beq(ZERO, ZERO, 12), load_data_address(A0), lbu(A1, A0, 0)]]),
        ),
        ("every job fails", TERRAIN_ELF.into()),
    ] {
        for data_bytes in [None, Some(0)] {
            let result = validate_jobs(&elf, &["9 10"], data_bytes, false);
            assert!(matches!(result, Err(SampleError::AbsentData)), "{name}: {result:?}");
        }
        validate_jobs(&elf, &["9 10"], Some(100), false).unwrap();
        validate_jobs(&elf, &["9 10"], None, true).unwrap();
    }
}

fn load_data_address(register: u8) -> u32 {
    gerdt_vm::assembler::lui(register, (DATA_BASE >> 12) as u32)
}

#[test]
fn a_program_with_a_fallback_or_without_data_needs_no_file() {
    validate_jobs(FLOOD_ELF, &["0.1 250000 100", "3.2 250000 10000"], None, false).unwrap();
    validate_jobs(&build_program(&[]), &[""], None, false).unwrap();
}

fn compile_model(source: &str) -> Vec<u8> {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let guests_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests");
    let mut compiler = std::process::Command::new(format!("{guests_directory}/sdk/gerdt-cc"));
    compiler.args([source, "-o"]).arg(&path).current_dir(guests_directory);
    assert!(compiler.status().unwrap().success());
    std::fs::read(path).unwrap()
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn the_checks_of_the_sdk_are_no_use_of_the_data_file() {
    validate_jobs(&compile_model("tests/no_data.c"), &["x"], None, false).unwrap();
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_payout_that_depends_on_the_sign_of_a_computed_nan_is_refused() {
    let elf = compile_model("tests/nan_sign.c");
    let valid_inputs = ["d -1 1", "d nan 1", "f nan 1", "isnan 0 0"];
    validate_jobs(&elf, &valid_inputs, None, false).unwrap();
    for input in ["d 0 0", "f inf inf", "d_clear 0 0", "exit 0 0", "d_sum 0 0"] {
        let result = validate_jobs(&elf, &["d 1 1", input], None, false);
        assert!(
            matches!(&result, Err(SampleError::NanSign(id)) if id == "1"),
            "{input}: {result:?}"
        );
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_model_may_compare_the_bits_of_a_nan_before_and_after_arithmetic() {
    validate_jobs(&compile_model("tests/nan_sign.c"), &["d_xor 0 0"], None, false).unwrap();
}

#[test]
fn a_read_past_the_end_of_the_data_file_is_refused() {
    let elf = build_program(&[&[load_data_address(A0), lbu(A1, A0, 2000)]]);
    let error = validate_jobs(&elf, &[""], Some(1000), false).unwrap_err().to_string();
    assert!(error.contains("reads offset 2000 of the data file, which has 1000 bytes"), "{error}");
    validate_jobs(&elf, &[""], Some(2000), false).unwrap();
}

#[test]
fn a_blank_input_that_the_program_reads_is_refused() {
    let elf = build_program(&[&load_immediate(A0, INPUT_BASE), &[lbu(A1, A0, 0)]]);
    let mut inputs = ["x"; 100];
    inputs[57] = "";
    let result = validate_jobs(&elf, &inputs, None, false);
    assert!(matches!(&result, Err(SampleError::AbsentInput(id)) if id == "57"), "{result:?}");
    inputs[57] = "hex:00";
    validate_jobs(&elf, &inputs, None, false).unwrap();
}

#[test]
fn a_large_batch_whose_whole_sample_fails_is_refused() {
    let mut inputs = ["3.2 250000"; 20];
    let error = validate_jobs(FLOOD_ELF, &inputs, Some(2), false).unwrap_err().to_string();
    assert!(error.starts_with("every sampled job fails; job \"0\""), "{error}");
    validate_jobs(FLOOD_ELF, &inputs[..8], Some(2), false).unwrap();
    inputs[0] = "3.2 250000 10";
    validate_jobs(FLOOD_ELF, &inputs, Some(2), false).unwrap();
}

/// Builds a Linux program that opens `data` as descriptor 3, and makes the system call `number`.
fn build_system_call(number: u64, arguments: &[u64]) -> Vec<u8> {
    let encode_call = |number, arguments: &[u64]| {
        let registers = [A7, A0, A1, A2, A3, A4, A5].into_iter();
        let values = registers.zip([&[number], arguments].concat());
        Vec::from_iter(
            values.flat_map(|(register, value)| load_immediate(register, value)).chain([ecall()]),
        )
    };
    let open_data = encode_call(56, &[-100i64 as u64, get_data_address(1), 0]);
    let code = [open_data, encode_call(number, arguments), exit_program(0)].concat();
    build_extended_elf(&code, b"data\0")
}

#[test]
fn absent_bytes_that_a_system_call_reads_are_refused() {
    const READ: u64 = 63;
    const PREAD: u64 = 67;
    const MMAP: u64 = 222;
    let buffer = get_data_address(1) + 8;
    let read_input = build_system_call(READ, &[0, buffer, 8]);
    let result = validate_jobs(&read_input, &["x", ""], Some(1), false);
    assert!(matches!(&result, Err(SampleError::AbsentInput(id)) if id == "1"), "{result:?}");
    validate_jobs(&read_input, &["x", "hex:0a"], Some(1), false).unwrap();

    let map_writably = build_system_call(MMAP, &[0, 9000, 3, 2, 3, 0]);
    for elf in [map_writably, build_system_call(PREAD, &[3, buffer, 8, 8992])] {
        let result = validate_jobs(&elf, &["x"], Some(4000), false);
        assert!(matches!(result, Err(SampleError::ShortData { .. })), "{result:?}");
        validate_jobs(&elf, &["x"], Some(9000), false).unwrap();
    }
}

/// The same calls are made by a program that reads a whole file into a buffer of the maximum size.
#[test]
#[should_panic(expected = "known issue sample-misses-stdio-reads")]
fn a_short_read_whose_count_the_program_ignores_is_refused() {
    let elf = build_system_call(63, &[3, get_data_address(1) + 8, 8000]);
    validate_jobs(&elf, &["x"], Some(8000), false).unwrap();
    let result = validate_jobs(&elf, &["x"], Some(4000), false);
    assert!(result.is_err(), "known issue sample-misses-stdio-reads");
}
