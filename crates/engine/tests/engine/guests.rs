//! The guest SDK: the committed ELF files agree with native builds of their sources.

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use gerdt_engine::workloads::{Kernel, Workload};
use gerdt_engine::*;
use gerdt_vm::{MachineConfig, SharedData, Status, Trap};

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
    };
    let job = JobDefinition { program, config, data: Some(data), stride: 1 << 20 };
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
#[ignore = "needs clang, and gcc for both machine versions"]
fn c_library_equals_the_native_one() {
    // picolibc's last decimal digit differs from glibc's.
    for (version, option) in [("1", "-DSKIP_DECIMAL_ROUNDING"), ("2", "-O2")] {
        let arguments = ["--machine", version, option, "-fno-builtin", "tests/library.c"];
        let (payout, expected) = run_native(&arguments[2..], b"", &[]);
        for compiler in ["gerdt-cc", "gerdt-clang"] {
            let output =
                run_guest(&compile_guest(compiler, &arguments), Engine::default(), b"", &[]);
            assert_eq!([output.trace.terminal_state.payout, payout], [4200; 2]);
            assert_eq!(String::from_utf8_lossy(&output.result), String::from_utf8_lossy(&expected));
        }
    }
}

#[test]
#[ignore = "needs gcc for both machine versions"]
fn negative_losses_pay_nothing_and_invalid_ones_fail() {
    for options in [["1", "-O2"], ["2", "-O2"], ["2", "-ffast-math"]] {
        let elf =
            compile_guest("gerdt-cc", &["--machine", options[0], options[1], "tests/payout.c"]);
        let assert_payout = |loss: &str, conversion: &str, expected: Option<u64>| {
            let input = format!("{loss} {conversion}");
            let output = run_guest(&elf, Engine::default(), input.as_bytes(), &[]);
            let actual = output.trace.terminal_state.get_outcome().unwrap().get_payout().ok();
            assert_eq!(actual, expected, "{input} with {options:?}");
        };
        for conversion in ["double", "float", "llround", "int64_t", "int", "uint64_t", "unsigned"] {
            assert_payout("4200", conversion, Some(4200));
            // An unsigned type cannot hold the value, and x86-64 would wrap it around.
            assert_payout("-500000", conversion, (!conversion.starts_with('u')).then_some(0));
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
#[ignore = "needs gcc for both machine versions"]
fn stack_overflow_traps() {
    for (version, trap) in [("1", Trap::StoreFault), ("2", Trap::StackOverflow)] {
        let elf = compile_guest("gerdt-cc", &["--machine", version, "tests/stack.c"]);
        // Each input is the size of a frame and the number of frames.
        for input in ["1048576 1", "1000 7000"] {
            let output = run_guest(&elf, Engine::default(), input.as_bytes(), &[]);
            assert_eq!(output.trace.terminal_state.payout, 4200, "{input}");
        }
        for input in ["16 10000000", "1048576 20", "20000000 1", "70000000 1", "900000000 1"] {
            let output = run_guest(&elf, Engine::default(), input.as_bytes(), &[]);
            assert_eq!(output.cpu.status, Status::Trapped(trap), "{input}");
        }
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
fn double_arithmetic_equals_the_hosts() {
    let directory = tempfile::tempdir().unwrap();
    let binary = directory.path().join("float_check");
    compile_native(&[concat!(env!("CARGO_MANIFEST_DIR"), "/tests/engine/float_check.c")], &binary);
    assert!(Command::new(binary).arg("10000000").status().unwrap().success());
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

#[test]
#[ignore = "needs riscv64-unknown-elf-gcc and picolibc"]
fn version_1_runtime_supports_the_c_library() {
    const SOURCE: &str = r#"
        #include "gerdt.h"
        #include <assert.h>
        #include <errno.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <string.h>
        STORAGE volatile long initialized = 5;
        _Thread_local volatile long zeroed[40];
        volatile long global[4];
        __attribute__((constructor)) void set_global(void) { global[1] = 10; }
        int main(void) {
            for (int index = 0; index < 40; index++) zeroed[index] += 100;
            strtol("99999999999999999999999", NULL, 10);
            assert(errno == ERANGE && printf("%d", 42) == 2 && !gerdt_get_input_length());
            assert(!malloc(1 << 29) && malloc(1 << 20));
            unsigned char *block = memset(malloc(100), 1, 100);
            free(block);
            assert(calloc(10, 10) == block && block[0] == 0 && block[99] == 0);
            for (int length = 0; length < 80; length++)
                for (int shift = -9; shift <= 9; shift++) {
                    for (int index = 0; index < 100; index++) block[index] = index;
                    memmove(block + 10, block + 10 + shift, length);
                    memset(block + 10, 200, length / 2);
                    for (int index = -10; index < 90; index++) {
                        int expected = index < length / 2 ? 200 : index + 10 + shift;
                        assert(block[index + 10] == (index < 0 || index >= length ? index + 10 : expected));
                    }
                }
            for (volatile int shift = 0; shift < 64; shift++)
                assert(__builtin_ctzl(0xabcdef01ul << shift) == shift
                    && __builtin_clzl(0x8000000000000100ul >> shift) == shift);
            for (int length = 0; length < 20; length++)
                for (int index = 0; index < 20; index++) {
                    memset(block, 1, 100);
                    block[index] = 200;
                    assert((memcmp(block, block + 51, length) > 0) == (index < length));
                    assert((memcmp(block + 51, block, length) == 0) == (index >= length));
                }
            gerdt_set_payout(initialized + global[0] + global[1] + zeroed[39]);
            exit(0);
        }"#;
    let directory = tempfile::tempdir().unwrap();
    let source = directory.path().join("model.c");
    std::fs::write(&source, SOURCE).unwrap();
    for storage in ["-DSTORAGE=", "-DSTORAGE=_Thread_local"] {
        let arguments = ["--machine", "1", storage, "-fno-builtin", source.to_str().unwrap()];
        let elf = compile_guest("gerdt-cc", &arguments);
        assert_eq!(run_guest(&elf, Engine::default(), b"", &[]).trace.terminal_state.payout, 115);
        let status = run_guest(&elf, Engine::default(), b"x", &[]).cpu.status;
        assert_eq!(status, Status::Trapped(Trap::ExitCode(134)));
    }
}
