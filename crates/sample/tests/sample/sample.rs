//! A sample of the jobs reveals an absent input, data file or declaration.

use gerdt_jobs_file::{ProgramOptions, read_jobs};
use gerdt_sample::{SampleError, build_model, validate_sample};
use gerdt_vm::{
    Declarations, ElfError, JobFiles, SharedData, Violation,
    assembler::{
        A0, A1, A2, A3, A4, A5, A7, ZERO, addi, beq, bne, build_elf, build_extended_elf, div,
        ecall, exit_program, get_data_address, lbu, ld, load_immediate, sd,
    },
    dataset::Dataset,
    layout::{DATA_BASE, DATA_LENGTH_ADDRESS, INPUT_BASE, v2::PAYOUT_ADDRESS},
};
use std::sync::Arc;

const FLOOD_ELF: &[u8] = include_bytes!("../../../../guests/elf/flood.elf");
const TERRAIN_ELF: &[u8] = include_bytes!("../../../../guests/elf/terrain.elf");

fn validate_model(
    elf: &[u8],
    declarations: Declarations,
    inputs: &[&str],
    data: Option<Vec<u8>>,
) -> Result<(), SampleError> {
    let data = data.map(|bytes| Arc::new(SharedData::new(bytes).unwrap()));
    let rows = inputs.iter().enumerate().map(|(index, input)| format!("{index},b,9,1e9,{input}\n"));
    let text = format!("job_id,beneficiary,limit,step_limit,input\n{}", String::from_iter(rows));
    let model = build_model(elf, declarations, data.as_deref()).unwrap();
    let program = ProgramOptions::new(model, data.as_ref().map(|data| data.get_commitment()));
    let list = read_jobs(text.as_bytes(), Some(program.unwrap())).unwrap();
    validate_sample(&list, &data.into(), false)
}

fn validate_jobs(
    elf: &[u8],
    inputs: &[&str],
    data_bytes: Option<usize>,
    is_data_optional: bool,
) -> Result<(), SampleError> {
    let optional_paths = is_data_optional.then(|| "data".into()).into_iter().collect();
    let declarations = Declarations { optional_paths, ..Declarations::default() };
    validate_model(elf, declarations, inputs, data_bytes.map(|length| vec![1; length]))
}

/// Builds a program that runs `code` and pays A1.
fn build_program(code: &[&[u32]]) -> Vec<u8> {
    let payout = [load_immediate(A0, PAYOUT_ADDRESS), vec![sd(A1, A0, 0)]].concat();
    build_extended_elf(
        &[vec![addi(A1, ZERO, 0)], code.concat(), payout, exit_program(0)].concat(),
        b"data\0other\0",
    )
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
    // It reads its input, and pays nothing.
    let arguments = [(A7, 63), (A0, 0), (A1, get_data_address(1) + 16), (A2, 8)];
    let read_input = arguments.map(|(register, value)| load_immediate(register, value)).concat();
    let elf = build_program(&[&read_input, &[ecall(), addi(A1, ZERO, 0)]]);
    validate_jobs(&elf, &["x"], None, false).unwrap();
}

#[test]
fn a_read_past_the_end_of_the_data_file_is_refused() {
    let elf = build_program(&[&[load_data_address(A0), lbu(A1, A0, 2000)]]);
    let error = validate_jobs(&elf, &[""], Some(1000), false).unwrap_err().to_string();
    assert!(error.contains("reads offset 2000 of the data file, which has 1000 bytes"), "{error}");
    assert!(validate_jobs(&elf, &[""], Some(2000), false).is_err());
    validate_jobs(&elf, &[""], Some(2001), false).unwrap();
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
    build_program(&[&open_data, &encode_call(number, arguments)])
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
        assert!(result.is_err_and(|error| error.to_string().contains("truncated")));
        validate_jobs(&elf, &["x"], Some(9000), false).unwrap();
    }
}

#[test]
fn one_job_that_lacks_a_declaration_is_refused_with_its_name() {
    let delay = [load_immediate(A0, 1 << 25), vec![addi(A0, A0, -1), bne(A0, ZERO, -4)]].concat();
    let empty = Declarations::default;
    // fdiv.d ft0, ft0, ft0
    let divide_zeros = 0x1a00_7053;
    for (elf, declarations, expected) in [
        (
            build_program(&[&exit_program(0)]),
            Declarations { default_payout: Some(0), ..empty() },
            "--default-payout",
        ),
        (
            build_program(&[&delay, &exit_program(0)]),
            Declarations { default_payout: Some(0), ..empty() },
            "--default-payout",
        ),
        (
            build_program(&[&[divide_zeros]]),
            Declarations { handles_nans: true, ..empty() },
            "--handles-nans",
        ),
        (
            build_system_call(56, &[-100i64 as u64, get_data_address(1) + 5, 0]),
            Declarations { optional_paths: ["other".into()].into(), ..empty() },
            "--optional-path (a job has no file named other)",
        ),
        (
            build_system_call(63, &[3, get_data_address(1) + 16, 8000]),
            Declarations { read_to_end_paths: ["data".into()].into(), ..empty() },
            "--read-to-end",
        ),
    ] {
        let error =
            validate_model(&elf, empty(), &["x"], Some(vec![1; 4000])).unwrap_err().to_string();
        assert!(error.starts_with("job \"0\" fails") && error.contains(expected), "{error}");
        validate_model(&elf, declarations, &["x"], Some(vec![1; 4000])).unwrap();
    }
}

#[test]
fn a_division_by_zero_is_an_ordinary_failure() {
    let elf = build_program(&[&[div(A1, A1, ZERO)]]);
    validate_jobs(&elf, &["x"], None, false).unwrap();
    let error = validate_jobs(&elf, &["x"; 9], None, false).unwrap_err().to_string();
    assert!(error.contains("integer division by zero"), "{error}");
}

#[test]
fn only_a_text_with_a_whole_last_line_is_assumed_to_be_read_to_its_end() {
    let elf = build_system_call(63, &[3, get_data_address(1) + 16, 8000]);
    let validate_data =
        |data: &[u8]| validate_model(&elf, Declarations::default(), &["x"], Some(data.into()));
    for text in [&b"1.5\t2\n"[..], b"a,b\r\n1,2\r\n", b"K\xf6ln\n", "Köln\n".as_bytes()] {
        validate_data(text).unwrap();
    }
    for bytes in [&b"1.5\n2."[..], b"defgh", b"\x01\x02\n", b"a\0\n"] {
        let result = validate_data(bytes);
        assert!(
            matches!(
                result,
                Err(SampleError::Undeclared { violation: Violation::EndOfFile { .. }, .. })
            ),
            "{result:?}"
        );
    }
}

#[test]
fn a_program_of_machine_version_1_is_refused() {
    let result = build_model(&build_elf(&exit_program(0), &[]), Declarations::default(), None);
    assert_eq!(result, Err(ElfError::RetiredMachine));
}

#[test]
fn the_sample_names_the_file_of_a_dataset_on_which_a_job_fails() {
    let validate_files = |elf: &[u8], path: &str, bytes: &[u8]| {
        let dataset = Dataset::from_files([(path, bytes)]).unwrap();
        let files = JobFiles { data: None, dataset: Some(dataset.into()) };
        let program =
            ProgramOptions::new(elf.into(), None).unwrap().with_dataset(files.get_dataset_root());
        let text = "job_id,beneficiary,limit,step_limit,input\na,b,9,1e10,3.2 250000 500";
        let list = read_jobs(text.as_bytes(), Some(program)).unwrap();
        validate_sample(&list, &files, false).map_err(|error| error.to_string())
    };
    let reader = build_system_call(63, &[3, get_data_address(1) + 16, 8000]);
    assert_eq!(validate_files(&reader, "data", b"text\n"), Ok(()));
    for (elf, path, expected) in [
        (&reader[..], "data", "(the job meets the end of data)"),
        (&reader, "other", "(a job has no file named data)"),
        // It would take the directory for no data, and pay by its fallback.
        (FLOOD_ELF, "data", "pass --data FILE"),
    ] {
        let error = validate_files(elf, path, b"cut").unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_dataset_that_has_a_declared_output_is_refused() {
    let validate_dataset = |path: &str| {
        let [output_paths, optional_paths] = [(); 2].map(|()| ["depths.asc".into()].into());
        let declarations = Declarations {
            output_paths,
            optional_paths,
            default_payout: Some(0),
            ..Declarations::default()
        };
        let model = declarations.encode_model(&build_extended_elf(&exit_program(0), &[]));
        let dataset = Dataset::from_files([(path, "1\n")]).unwrap();
        let files = JobFiles { data: None, dataset: Some(dataset.into()) };
        let program =
            ProgramOptions::new(model, None).unwrap().with_dataset(files.get_dataset_root());
        let text = "job_id,beneficiary,limit,step_limit,input\na,b,9,1e10,1";
        validate_sample(&read_jobs(text.as_bytes(), Some(program)).unwrap(), &files, true)
    };
    validate_dataset("terrain/depths.asc").unwrap();
    let error = validate_dataset("depths.asc").unwrap_err();
    assert!(matches!(&error, SampleError::StaleOutput(path) if path == "depths.asc"), "{error}");
}

#[test]
fn a_model_that_lists_its_directory_needs_no_data_file() {
    let (path, buffer) = (get_data_address(1), get_data_address(1) + 16);
    let encode_call = |number, arguments: [u64; 3]| {
        let values = [(A7, number), (A0, arguments[0]), (A1, arguments[1]), (A2, arguments[2])];
        [values.map(|(register, value)| load_immediate(register, value)).concat(), vec![ecall()]]
            .concat()
    };
    let calls = [encode_call(56, [-100i64 as u64, path, 0]), encode_call(61, [3, buffer, 1024])];
    let payout = [load_immediate(A0, PAYOUT_ADDRESS), vec![sd(ZERO, A0, 0)]].concat();
    let elf = build_extended_elf(&[calls.concat(), payout, exit_program(0)].concat(), b".\0");
    validate_jobs(&elf, &[""], None, false).unwrap();
}
