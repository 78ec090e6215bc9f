//! What the SDK's options and libraries give a model, and the stack's guard with every compiler.

use std::fs::{self, File};
use std::process::Command;

use gerdt_engine::Engine;
use gerdt_vm::{Declarations, Status, Trap};

use crate::guests::{GUESTS_DIRECTORY, build_file, compile_guest, run_guest};

pub const FORTRAN_SOURCES: [&str; 3] =
    ["-Werror", "tests/arithmetic.f90", "tests/convert_to_char.c"];

pub fn run_model(elf: &[u8], input: &str) -> Result<String, Status> {
    run_declared_model(elf, Declarations::default(), input, &[])
}

/// Returns the standard output of `elf`, which need set no payout.
pub fn run_declared_model(
    elf: &[u8],
    declarations: Declarations,
    input: &str,
    data: &[u8],
) -> Result<String, Status> {
    let model = Declarations { default_payout: Some(0), ..declarations }.encode_model(elf);
    let output = run_guest(&model, Engine::default(), input.as_bytes(), data);
    match output.cpu.status {
        Status::Halted => Ok(output.result.escape_ascii().to_string()),
        status => Err(status),
    }
}

/// Returns the standard output of a build for the host.
pub fn run_native(compiler: &str, source: &str, inputs: &[&str]) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let [binary, input_path] = ["model", "input"].map(|name| directory.path().join(name));
    let mut compiler = Command::new(compiler);
    compiler.args(["-O2", source, "-lm", "-o"]).arg(&binary).current_dir(GUESTS_DIRECTORY);
    assert!(compiler.status().unwrap().success());
    let run_input = |input: &&str| {
        fs::write(&input_path, input).unwrap();
        let output =
            Command::new(&binary).stdin(File::open(&input_path).unwrap()).output().unwrap();
        assert!(output.status.success(), "{input}: {output:?}");
        output.stdout.escape_ascii().to_string()
    };
    inputs.iter().map(run_input).collect()
}

#[test]
#[ignore = "needs clang and g++-riscv64-linux-gnu"]
fn every_char_passes_through_the_libraries_as_on_x86_64() {
    let expected = run_native("clang++", "tests/chars.cpp", &[""]).remove(0);
    for option in ["-O0", "-O2", "-std=c++20"] {
        let actual = run_model(&compile_guest("gerdt-c++", &[option, "tests/chars.cpp"]), "");
        assert_eq!(actual.as_ref(), Ok(&expected), "{option}");
    }
}

#[test]
#[ignore = "needs clang and g++-riscv64-linux-gnu"]
fn a_char_passes_through_a_member_function_pointer_as_on_x86_64() {
    let actual = run_model(&compile_guest("gerdt-c++", &["tests/char_calls.cpp"]), "");
    assert_eq!(actual, Ok(run_native("clang++", "tests/char_calls.cpp", &[""]).remove(0)));
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn no_frame_skips_the_gap_below_the_stack() {
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        assert_large_frames_trap(&compile_guest(compiler, &["tests/stack.c"]));
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn c_sources_of_a_fortran_model_have_a_signed_char() {
    let elf = compile_guest("gerdt-fortran", &FORTRAN_SOURCES);
    assert_eq!(run_model(&elf, "char 0 200").unwrap(), "-56\\n");
}

fn assert_large_frames_trap(elf: &[u8]) {
    assert!(run_model(elf, "16000000 1").is_ok());
    // These frames end in the heap, and modulo 2^32 in the stack.
    for input in ["2050000000 1", "4295000000 1"] {
        assert_eq!(run_model(elf, input), Err(Status::Trapped(Trap::StackOverflow)), "{input}");
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn no_frame_skips_the_gap_below_the_stack_without_the_sdk() {
    for option in ["-O0", "-O2"] {
        let mut compiler = Command::new("riscv64-linux-gnu-gcc");
        let elf = build_file(compiler.args([option, "-static", "-Isdk", "tests/stack.c", "-o"]));
        assert_large_frames_trap(&elf);
    }
}

fn compile_stack_with_plain_clang(option: &str, source: &str) -> Vec<u8> {
    let script = r#"clang --target=riscv64-linux-gnu --sysroot=/usr/riscv64-linux-gnu "$0" -Isdk \
        -fno-addrsig -S "$1" -o - | riscv64-linux-gnu-gcc -static -x assembler - -lm -o "$2""#;
    build_file(Command::new("bash").args(["-c", script, option, source]))
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn no_array_of_clang_skips_the_gap_below_the_stack_without_the_sdk() {
    assert_large_frames_trap(&compile_stack_with_plain_clang("-O2", "tests/stack.c"));
}

/// Without optimization, clang subtracts from a copy of `sp`.
#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn no_array_of_a_clang_debug_build_skips_the_gap_below_the_stack_without_the_sdk() {
    let elf = compile_stack_with_plain_clang("-O0", "tests/stack.c");
    assert!(run_model(&elf, "16000000 1").is_ok());
    // This frame ends in the heap.
    let actual = run_model(&elf, "2050000000 1");
    assert_eq!(actual, Err(Status::Trapped(Trap::StackOverflow)));
}

/// clang spills the array's address between the subtraction and the move to `sp`.
#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn no_spilled_array_of_clang_skips_the_gap_below_the_stack_without_the_sdk() {
    let elf = compile_stack_with_plain_clang("-O2", "tests/spilled_arrays.c");
    assert_eq!(run_model(&elf, "100 100 1000").as_deref(), Ok("4200"));
    // This array ends in the heap.
    let actual = run_model(&elf, "16000 16000 1000");
    assert_eq!(actual, Err(Status::Trapped(Trap::StackOverflow)));
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_fortran_model_with_openmp_runs_on_one_processor() {
    let elf = compile_guest("gerdt-fortran", &[&["-fopenmp"], &FORTRAN_SOURCES[..]].concat());
    assert_eq!(run_model(&elf, "openmp 0 100").as_deref(), Ok("5050\\n"));
}

#[test]
#[ignore = "needs g++ and g++-riscv64-linux-gnu"]
fn standard_engines_give_the_streams_of_x86_64() {
    let expected = run_native("g++", "tests/random.cpp", &[""]).remove(0);
    assert_eq!(run_model(&compile_guest("gerdt-c++", &["tests/random.cpp"]), ""), Ok(expected));
}
