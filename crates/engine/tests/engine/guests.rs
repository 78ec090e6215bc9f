//! The guest SDK: the committed ELF files agree with native builds of their sources.

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use gerdt_engine::workloads::{Kernel, Workload};
use gerdt_engine::*;
use gerdt_vm::{Declarations, MachineConfig, SharedData, Status, Trap};

use crate::support::{FLOOD_ELF, create_execution, run_workload};

pub const GUESTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests");

pub fn compile_native(sources: &[&str], binary: &Path) {
    let mut compiler = Command::new("cc");
    compiler
        .args(["-O2", "-ffp-contract=off", "-Isdk"])
        .args(sources)
        .args(["-lm", "-o"])
        .arg(binary);
    assert!(compiler.current_dir(GUESTS_DIRECTORY).status().unwrap().success());
}

/// Returns the payout and the result of a native build with the compiler `arguments`.
fn run_native(arguments: &[&str], input: &[u8], data: &[u8]) -> (u64, Vec<u8>) {
    let directory = tempfile::tempdir().unwrap();
    let [binary, input_path, data_path] =
        ["model", "input", "data"].map(|name| directory.path().join(name));
    std::fs::write(&input_path, input).unwrap();
    std::fs::write(&data_path, data).unwrap();
    compile_native(&[arguments, &["sdk/native.c"]].concat(), &binary);
    let mut model = Command::new(binary);
    model.env("GERDT_DATA_FILE", data_path).stdin(File::open(input_path).unwrap());
    let output = model.output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
    (report["payout"].as_u64().unwrap(), output.stdout)
}

pub fn run_guest(elf: &[u8], engine: Engine, input: &[u8], data: &[u8]) -> JobOutput {
    let program = LoadedProgram::load(elf, engine).unwrap();
    let data = Arc::new(SharedData::new(data.to_vec()).unwrap());
    let config = MachineConfig {
        step_limit: 1 << 30,
        memory_bytes: program.get_default_memory_bytes(),
        input: input.to_vec(),
        data: Some(data.get_commitment()),
        arguments: Vec::new(),
        dataset: None,
    };
    let job = JobDefinition { program, config, data: Some(data), stride: 1 << 20, dataset: None };
    create_execution(&job).compute_trace(&Cancellation::default()).unwrap()
}

/// Runs `command` in `guests/` with an output path as its last argument, and returns the output.
pub fn build_file(command: &mut Command) -> Vec<u8> {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let output = command.arg(&path).current_dir(GUESTS_DIRECTORY).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    std::fs::read(path).unwrap()
}

/// Compiles `arguments`, which are relative to `guests/`, with the SDK's `compiler`.
pub fn compile_guest(compiler: &str, arguments: &[&str]) -> Vec<u8> {
    build_file(Command::new(format!("{GUESTS_DIRECTORY}/sdk/{compiler}")).args(arguments).arg("-o"))
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn negative_losses_pay_nothing_and_invalid_ones_fail() {
    for options in ["-O2", "-ffast-math"] {
        let elf = compile_guest("gerdt-cc", &[options, "tests/payout.c"]);
        let assert_payout = |loss: &str, conversion: &str, expected: Option<u64>| {
            let input = format!("{loss} {conversion}");
            let output = run_guest(&elf, Engine::default(), input.as_bytes(), &[]);
            let actual = output.trace.terminal_state.get_outcome().unwrap().get_payout().ok();
            assert_eq!(actual, expected, "{input} with {options:?}");
        };
        for conversion in ["double", "float", "llround", "int64_t", "int", "uint64_t", "unsigned"] {
            assert_payout("4200", conversion, Some(4200));
            // An unsigned type cannot hold the value, and RISC-V converts it to 0.
            assert_payout("-500000", conversion, Some(0));
            for loss in ["nan", "inf", "1e30"] {
                assert_payout(loss, conversion, None);
            }
        }
        for (loss, expected) in
            [("41.5", Some(42)), ("-1", Some(0)), ("-nan", None), ("-inf", None)]
        {
            assert_payout(loss, "double", expected);
        }
    }
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn c_library_equals_the_native_one() {
    let arguments = ["-fno-builtin", "tests/library.c"];
    let (payout, expected) = run_native(&arguments, b"", &[]);
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        let model = Declarations { handles_nans: true, ..Declarations::default() }
            .encode_model(&compile_guest(compiler, &arguments));
        let output = run_guest(&model, Engine::default(), b"", &[]);
        assert_eq!([output.trace.terminal_state.payout, payout], [4200; 2]);
        assert_eq!(String::from_utf8_lossy(&output.result), String::from_utf8_lossy(&expected));
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn stack_overflow_traps() {
    let elf = compile_guest("gerdt-cc", &["tests/stack.c"]);
    // Each input is the size of a frame and the number of frames.
    for input in ["1048576 1", "1000 7000"] {
        let output = run_guest(&elf, Engine::default(), input.as_bytes(), &[]);
        assert_eq!(output.trace.terminal_state.payout, 4200, "{input}");
    }
    for input in ["16 10000000", "1048576 20", "20000000 1", "70000000 1", "900000000 1"] {
        let output = run_guest(&elf, Engine::default(), input.as_bytes(), &[]);
        assert_eq!(output.cpu.status, Status::Trapped(Trap::StackOverflow), "{input}");
    }
}

#[test]
fn kernels_equal_their_native_builds() {
    for kernel in Kernel::ALL {
        let workload = Workload { kernel, steps: 30_000_000, seed: 9, result_bytes: 100 };
        let output = run_workload(workload);
        let expected = run_native(
            &[&format!("kernels/{kernel}.c")],
            &workload.create_machine_config().input,
            &[],
        );
        assert_eq!((output.trace.terminal_state.payout, output.result), expected);
    }
}

#[test]
fn libm_example_equals_its_native_build() {
    let data: Vec<u8> = (0..5000u16).flat_map(|index| (index % 400).to_le_bytes()).collect();
    let expected = run_native(&["examples/flood.c"], b"3.2 250000 500", &data);
    for engine in [Engine::default(), Engine::Interpreter] {
        let output = run_guest(FLOOD_ELF, engine, b"3.2 250000 500", &data);
        assert_eq!((output.trace.terminal_state.payout, output.result), expected);
        let status = run_guest(FLOOD_ELF, engine, b"high", &[]).cpu.status;
        assert_eq!(status, Status::Trapped(Trap::ExitCode(1)));
    }
}
