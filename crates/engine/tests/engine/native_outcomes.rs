//! A model that the SDK builds gives the outcome of its x86-64 build, or fails.

use std::fs::{self, File};
use std::process::Command;

use gerdt_engine::Engine;
use gerdt_vm::{AbsentBytes, Status, Trap};

use crate::guests::{GUESTS_DIRECTORY, build_file, compile_guest, run_guest};

const FORTRAN_SOURCES: [&str; 3] = ["-Werror", "tests/arithmetic.f90", "tests/convert_to_char.c"];

fn run_model(elf: &[u8], input: &str) -> Result<String, Status> {
    run_model_with_data(elf, input, &[])
}

fn run_model_with_data(elf: &[u8], input: &str, data: &[u8]) -> Result<String, Status> {
    let output = run_guest(elf, Engine::default(), input.as_bytes(), data);
    match output.cpu.status {
        Status::Halted => Ok(output.result.escape_ascii().to_string()),
        status => Err(status),
    }
}

/// Returns the standard output of a build for the host.
fn run_native(compiler: &str, source: &str, inputs: &[&str]) -> Vec<String> {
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

/// Returns the outputs of the SDK's build and the host's build of the C++ file `source`.
fn run_both_builds(source: &str, input: &str) -> (String, String) {
    let actual = run_model(&compile_guest("gerdt-c++", &[source]), input).unwrap();
    (actual, run_native("clang++", source, &[input]).remove(0))
}

fn assert_failed_checks(elf: &[u8], inputs: &[&str]) {
    for input in inputs {
        assert_eq!(run_model(elf, input), Err(Status::Trapped(Trap::Breakpoint)), "{input}");
    }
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
    let (actual, expected) = run_both_builds("tests/char_calls.cpp", "");
    assert_eq!(actual, expected);
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn invalid_arithmetic_fails_a_c_model() {
    let valid_inputs = [
        "divide -7 2",
        "divide 0 -1",
        "divide -9223372036854775807 -1",
        "divide -9223372036854775808 1",
        "divide_int -2147483647 -1",
        "remainder -7 -1",
        "remainder_unsigned 2147483648 -1",
        "divide_wide 9 2",
        "divide_wide_unsigned 9 2",
        "floor -2.5 0",
        "ceilf -2.5 0",
        "ldiv -9 2",
        "int 2147483647.9 0",
        "int -2147483648.9 0",
        "unsigned -0.9 0",
        "long -1e18 0",
        "lround -2.5 0",
        "llrintf 2.5 0",
        "fmax nan 3",
        "copysign -1 3",
        "copysign_nan nan 0",
        "copysign_guarded nan 2",
        "copysign_guarded -5 2",
        "signbit -0 1",
        "signbit 1 0",
        "signbit_float -inf 0",
        "ilogb 0 0",
        "ilogb nan 0",
        "ilogb inf 0",
        "ilogb -9 0",
        "ilogbf 0 0",
    ];
    let expected = run_native("cc", "tests/arithmetic.c", &valid_inputs);
    for (compiler, option) in
        [("gerdt-cc", "-O2"), ("gerdt-cc", "-fno-math-errno"), ("gerdt-clang", "-O2")]
    {
        let elf = compile_guest(compiler, &[option, "tests/arithmetic.c"]);
        for (input, expected) in valid_inputs.iter().zip(&expected) {
            assert_eq!(run_model(&elf, input).as_ref(), Ok(expected), "{compiler}: {input}");
        }
        let invalid_inputs = [
            "divide 1 0",
            "divide -9223372036854775808 -1",
            "divide_int -2147483648 -1",
            "divide_int 1 4294967296",
            "remainder 1 0",
            "remainder_unsigned 1 0",
            "divide_wide 1 0",
            "divide_wide_unsigned 1 0",
            "floor nan 0",
            "ceilf 1e19 0",
            "ldiv 1 0",
            "int nan 0",
            "int 2147483648 0",
            "unsigned -1 0",
            "long -inf 0",
            "lround nan 0",
            "llrintf 1e19 0",
            "copysign 0 0",
            "signbit 0 0",
            "signbit_float nan 0",
        ];
        assert_failed_checks(&elf, &invalid_inputs);
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn invalid_arithmetic_fails_a_fortran_model() {
    let elf = compile_guest("gerdt-fortran", &FORTRAN_SOURCES);
    for (input, expected) in [
        ("divide -7 2", "-3"),
        ("int 2147483647.9 0", "2147483647"),
        ("int -2147483648.9 0", "-2147483648"),
        ("floor -2.5 0", "-3"),
        ("floor_wide -2.5 0", "-3"),
        ("int_quad 7 0", "2"),
        ("nint -2.5 0", "-3"),
        ("max 2.5 1", "2.5"),
        ("min inf 1", "1.0"),
        ("sign -1 3", "-2.0"),
        ("is_negative -1 0", "T"),
        ("is_negative nan 0", "F"),
        ("copy_sign -1 3", "-2.0"),
        ("copy_sign_nan nan 0", "T"),
        ("divide_wide 3 2", "40"),
    ] {
        assert_eq!(run_model(&elf, input), Ok(format!("{expected}\\n")), "{input}");
    }
    let invalid_inputs = [
        "divide 1 0",
        "remainder 1 0",
        "int nan 0",
        "int 2147483648 0",
        "int -2147483649 0",
        "long 1e19 0",
        "floor nan 0",
        "floor_wide nan 0",
        "int_quad nan 0",
        "nint nan 0",
        "max nan 0",
        "min nan 0",
        "sign 0 0",
        "copy_sign 0 0",
        "divide_wide 3 0",
    ];
    assert_failed_checks(&elf, &invalid_inputs);
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn c_sources_of_a_fortran_model_have_a_signed_char() {
    let elf = compile_guest("gerdt-fortran", &FORTRAN_SOURCES);
    assert_eq!(run_model(&elf, "char 0 200").unwrap(), "-56\\n");
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn no_frame_skips_the_gap_below_the_stack() {
    // The macro makes the assembly name t6, so that the checks save their registers.
    let uses_t6 = r#"-Dmain=unused(void) { __asm__("mv t6,t6"); return 0; } int main"#;
    for (compiler, option) in
        [("gerdt-cc", "-O2"), ("gerdt-clang", "-O2"), ("gerdt-clang", uses_t6)]
    {
        assert_large_frames_trap(&compile_guest(compiler, &[option, "tests/stack.c"]));
    }
}

#[test]
#[ignore = "needs clang, g++ and gcc-riscv64-unknown-elf"]
fn a_frame_fails_on_machine_version_1_only_if_it_exceeds_the_stack() {
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        let options =
            ["--machine", "1", "-Wl,--defsym=__stack_bytes=32M", "-DHEAP_MIB=8", "tests/stack.c"];
        let elf = compile_guest(compiler, &options);
        assert_eq!(run_model(&elf, "18000000 1").err(), None, "{compiler}");
        // Modulo 2^32, the last two frames end in the heap and in the stack.
        for input in ["18000000 2", "2147000000 1", "2148000000 1", "4290000000 1", "4295000000 1"]
        {
            let expected = Err(Status::Trapped(Trap::StoreFault));
            assert_eq!(run_model(&elf, input), expected, "{compiler} {input}");
        }
    }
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
#[ignore = "needs g++ and g++-riscv64-linux-gnu"]
fn gcc_evaluates_arguments_in_the_order_of_x86_64() {
    let actual =
        run_model(&compile_guest("gerdt-cc", &["tests/arithmetic.c"]), "argument_order 0 0 1 3");
    // gcc for x86-64 evaluates the last argument first.
    assert_eq!(actual.unwrap(), "2\\n");
    let expected = run_native("g++", "tests/argument_order.cpp", &[""]).remove(0);
    for option in ["-O0", "-O2"] {
        let elf = compile_guest("gerdt-c++", &[option, "tests/argument_order.cpp"]);
        assert_eq!(run_model(&elf, "").as_ref(), Ok(&expected), "{option}");
    }
}

#[test]
#[ignore = "needs clang, g++ and g++-riscv64-linux-gnu"]
fn checks_of_divisions_and_casts_keep_the_order_of_operands() {
    for compiler in ["gerdt-cc", "gerdt-c++", "gerdt-clang"] {
        for option in ["-O0", "-O2"] {
            let elf = compile_guest(compiler, &[option, "tests/operand_order.c"]);
            // x86-64 evaluates the left operand first in both expressions.
            assert_eq!(run_model(&elf, "").unwrap(), "LL", "{compiler} {option}");
        }
    }
}

#[test]
#[ignore = "needs g++ and gcc-riscv64-unknown-elf"]
fn the_check_of_a_cast_keeps_the_order_of_operands_on_machine_version_1() {
    let elf = compile_guest("gerdt-cc", &["--machine", "1", "tests/operand_order.c"]);
    let actual = run_model(&elf, "").unwrap();
    assert!(actual.starts_with('L'), "the check of the division changed the order");
    assert_eq!(actual, "LL");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_build_without_the_headers_of_the_plugin_fails_and_names_the_package() {
    // With this prefix, gcc finds an empty directory for plugins.
    let script = r#"mkdir "$0/plugin" && printf '#!/bin/sh\nexec %s -B %s "$@"' \
        "$(command -v riscv64-linux-gnu-gcc)" "$0" > "$0/riscv64-linux-gnu-gcc" &&
        chmod +x "$0"/*gcc && PATH=$0:$PATH sdk/gerdt-cc tests/operand_order.c -o "$0/model.elf""#;
    let directory = tempfile::tempdir().unwrap();
    let mut shell = Command::new("bash");
    shell.args(["-c", script]).arg(directory.path()).current_dir(GUESTS_DIRECTORY);
    let output = shell.output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("-plugin-dev-riscv64-linux-gnu"), "{message}");
    assert!(!output.status.success() && !directory.path().join("model.elf").exists());
}

#[test]
#[ignore = "needs g++ and gcc-riscv64-linux-gnu"]
fn a_build_has_the_plugin_without_a_writable_cache() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let mut compiler = Command::new(format!("{GUESTS_DIRECTORY}/sdk/gerdt-cc"));
    compiler.args(["tests/operand_order.c", "-o"]).arg(&path).current_dir(GUESTS_DIRECTORY);
    compiler.envs([
        ("HOME", "/dev/null"),
        ("XDG_CACHE_HOME", "relative"),
        ("CPATH", "/usr/riscv64-linux-gnu/include"),
        ("LIBRARY_PATH", "/usr/riscv64-linux-gnu/lib"),
    ]);
    assert!(compiler.status().unwrap().success());
    assert_eq!(run_model(&fs::read(path).unwrap(), "").unwrap(), "LL");
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn checks_preserve_every_register_of_the_model() {
    let expected = run_native("cc", "tests/registers.c", &[""]).remove(0);
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        let elf = compile_guest(compiler, &["tests/registers.c"]);
        assert_eq!(run_model(&elf, "").as_ref(), Ok(&expected), "{compiler}");
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn narrow_values_pass_between_fortran_and_c_as_on_x86_64() {
    for option in ["-O0", "-O2"] {
        let elf = compile_guest("gerdt-fortran", &[&[option], &FORTRAN_SOURCES[..]].concat());
        let inputs = [
            "character 0 200",
            "unsigned_char 0 -56",
            "unsigned_short 0 -1",
            "result 0 200",
            "callback 0 200",
        ];
        let actual = inputs.map(|input| run_model(&elf, input).unwrap());
        assert_eq!(
            actual,
            [-56, 200, 65535, 200, 200].map(|value| format!("{value}\\n")),
            "{option}"
        );
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_fortran_model_with_openmp_runs_on_one_processor() {
    let elf = compile_guest("gerdt-fortran", &[&["-fopenmp"], &FORTRAN_SOURCES[..]].concat());
    assert_eq!(run_model(&elf, "openmp 0 100").as_deref(), Ok("5050\\n"));
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_model_may_define_div_in_an_object_or_an_archive() {
    let directory = tempfile::tempdir().unwrap();
    let [object, archive] =
        ["div.o", "div.a"].map(|name| directory.path().join(name).display().to_string());
    fs::write(&object, compile_guest("gerdt-cc", &["-c", "-DLIBRARY", "tests/own_div.c"])).unwrap();
    let status = Command::new("riscv64-linux-gnu-ar").args(["rc", &archive, &object]).status();
    assert!(status.unwrap().success());
    for (compiler, library) in [("gerdt-cc", &object), ("gerdt-clang", &archive)] {
        let elf = compile_guest(compiler, &["tests/own_div.c", library]);
        assert_eq!(run_model(&elf, "").unwrap(), "9.5", "{library}");
    }
}

#[test]
#[ignore = "needs clang and g++-riscv64-linux-gnu"]
fn standard_engines_give_the_streams_of_x86_64() {
    let expected = run_native("clang++", "tests/random.cpp", &[""]).remove(0);
    assert_eq!(run_model(&compile_guest("gerdt-c++", &["tests/random.cpp"]), ""), Ok(expected));
}

#[test]
#[ignore = "needs clang and g++-riscv64-linux-gnu"]
fn a_long_double_takes_as_many_draws_as_on_x86_64() {
    let (actual, expected) = run_both_builds("tests/random_draws.cpp", "long_double");
    assert_eq!(actual, expected);
}

#[test]
#[ignore = "needs clang and g++-riscv64-linux-gnu"]
fn a_custom_engine_gives_the_stream_of_x86_64() {
    let (actual, expected) = run_both_builds("tests/random_draws.cpp", "custom_engine");
    assert_eq!(actual, expected);
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn allow_nan_disables_only_the_checks_of_nan_operands() {
    let elf = compile_guest("gerdt-fortran", &[&["--allow-nan"], &FORTRAN_SOURCES[..]].concat());
    assert_eq!(run_model(&elf, "overwrite nan 0").unwrap(), "3.0\\n");
    assert_failed_checks(&elf, &["int nan 0"]);
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_nan_that_merge_discards_needs_no_option() {
    for option in ["-O1", "-O2", "-O3"] {
        let elf = compile_guest("gerdt-fortran", &[&[option], &FORTRAN_SOURCES[..]].concat());
        assert_eq!(run_model(&elf, "merge nan 0").as_deref(), Ok("3.0\\n"), "{option}");
        assert_eq!(run_model(&elf, "merge_floor nan 0").as_deref(), Ok("3\\n"), "{option}");
        assert_eq!(run_model(&elf, "merge_scalar nan 0").as_deref(), Ok("1.0\\n"), "{option}");
        assert_eq!(run_model(&elf, "merge_used nan 1").as_deref(), Ok("1.0\\n"), "{option}");
        assert_failed_checks(&elf, &["merge_used nan 0"]);
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
#[should_panic(expected = "known issue fortran-overwritten-nan-fails")]
fn a_nan_that_is_stored_and_overwritten_needs_no_option() {
    let actual = run_model(&compile_guest("gerdt-fortran", &FORTRAN_SOURCES), "overwrite nan 0");
    assert_eq!(actual.as_deref(), Ok("3.0\\n"), "known issue fortran-overwritten-nan-fails");
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_nan_that_merge_discards_needs_no_option_in_a_debug_build() {
    for option in ["-O0", "-Og"] {
        let elf = compile_guest("gerdt-fortran", &[&[option], &FORTRAN_SOURCES[..]].concat());
        assert_eq!(run_model(&elf, "merge nan 0").as_deref(), Ok("3.0\\n"), "{option}");
        assert_eq!(run_model(&elf, "merge_floor nan 0").as_deref(), Ok("3\\n"), "{option}");
        assert_failed_checks(&elf, &["merge_used nan 0"]);
    }
}

#[test]
#[ignore = "needs clang and gfortran-riscv64-linux-gnu"]
fn copying_the_sign_of_a_nan_fails_in_every_precision() {
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        for option in ["-O0", "-O2", "-fno-builtin"] {
            let elf = compile_guest(compiler, &[option, "tests/arithmetic.c"]);
            assert_eq!(run_model(&elf, "copysignl -1 3").as_deref(), Ok("-2\\n"));
            assert_eq!(run_model(&elf, "copysignl_nan nan 0").as_deref(), Ok("1\\n"));
            assert_failed_checks(&elf, &["copysign 0 0", "copysignl 0 0"]);
        }
        let elf = compile_guest(compiler, &["--allow-nan", "tests/arithmetic.c"]);
        assert_eq!(run_model(&elf, "copysignl nan 1").as_deref(), Ok("2\\n"), "{compiler}");
    }
    let elf = compile_guest("gerdt-fortran", &FORTRAN_SOURCES);
    assert_eq!(run_model(&elf, "sign_quad -1 3").as_deref(), Ok("-2.0\\n"));
    assert_eq!(run_model(&elf, "merge_sign_quad nan 0").as_deref(), Ok("1.0\\n"));
    assert_failed_checks(&elf, &["sign_quad 0 0"]);
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_guarded_conversion_of_a_nan_does_not_fail_a_c_model() {
    let inputs = [
        "rounded_guarded nan 0",
        "rounded_guarded -2.5 1",
        "signbit_guarded nan 0",
        "signbit_guarded 3 1",
        "lround_guarded nan 0",
        "lround_guarded 2.5 0",
    ];
    let expected = run_native("cc", "tests/arithmetic.c", &inputs);
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        for option in ["-O2", "-fno-math-errno"] {
            let elf = compile_guest(compiler, &[option, "tests/arithmetic.c"]);
            for (input, expected) in inputs.iter().zip(&expected) {
                let actual = run_model(&elf, input);
                assert_eq!(actual.as_ref(), Ok(expected), "{compiler} {option}: {input}");
            }
            let invalid_inputs =
                ["rounded_guarded nan 1", "signbit_guarded nan 1", "lround_guarded inf 0"];
            assert_failed_checks(&elf, &invalid_inputs);
        }
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_guarded_conversion_of_a_nan_does_not_fail_a_fortran_model() {
    for option in ["-O1", "-O2", "-O3"] {
        let elf = compile_guest("gerdt-fortran", &[&[option], &FORTRAN_SOURCES[..]].concat());
        let actual =
            ["int_guarded nan 0", "nint_guarded nan 0"].map(|input| run_model(&elf, input));
        assert_eq!(actual, [Ok("11\\n".into()), Ok("0\\n".into())], "{option}");
        assert_failed_checks(&elf, &["int_guarded nan 1", "nint_guarded inf 0"]);
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_scalar_nan_that_where_masks_everywhere_does_not_fail_the_job() {
    for option in ["-O0", "-O2", "-O3"] {
        let elf = compile_guest("gerdt-fortran", &[&[option], &FORTRAN_SOURCES[..]].concat());
        for (name, expected) in
            [("where_floor", 22), ("where_nint", 33), ("where_max", 165), ("where_sign", 132)]
        {
            assert_eq!(
                run_model(&elf, &format!("{name} 2.5 1")),
                Ok(format!("{expected}\\n")),
                "{option} {name}"
            );
            assert_eq!(
                run_model(&elf, &format!("{name} nan 0")).as_deref(),
                Ok("11\\n"),
                "{option} {name}"
            );
            assert_failed_checks(&elf, &[&format!("{name} nan 1")]);
        }
        assert_eq!(run_model(&elf, "where_floor 1e30 0").as_deref(), Ok("11\\n"), "{option}");
        assert_failed_checks(&elf, &["where_floor 1e30 1", "where_floor 2147483648 1"]);
    }
}

/// Each case is an input and its output. The first has a number where the second has an unused NaN.
fn assert_nan_is_unused(elf: &[u8], number_case: (&str, &str), nan_case: (&str, &str)) {
    assert_eq!(run_model(elf, number_case.0).as_deref(), Ok(number_case.1));
    let actual = run_model(elf, nan_case.0);
    assert_eq!(actual.as_deref(), Ok(nan_case.1));
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_nan_that_pack_drops_does_not_fail_the_job() {
    let elf = compile_guest("gerdt-fortran", &FORTRAN_SOURCES);
    assert_nan_is_unused(&elf, ("pack_max 2 0", "5.0\\n"), ("pack_max nan 0", "3.0\\n"));
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn an_invalid_element_fails_the_job_exactly_if_pack_selects_it() {
    for option in ["-O0", "-Og", "-O2", "-O3", "-fcheck=bounds"] {
        let elf =
            compile_guest("gerdt-fortran", &[option, "-fchecking", "tests/packed_arrays.f90"]);
        for name in "max single floor nint short sign matrix vector allocate section".split(' ') {
            let actual = ["1 2", "nan 1"].map(|input| run_model(&elf, &format!("{name} {input}")));
            assert_eq!(actual, [6, 8].map(|sum| Ok(format!("{sum}.0\\n"))), "{option} {name}");
            assert_failed_checks(&elf, &[&format!("{name} nan 2")]);
        }
        assert_failed_checks(&elf, &["associate nan 1"]);
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
#[should_panic(expected = "known issue pack-still-fails-dropped-nan")]
fn a_nan_that_pack_drops_in_an_openmp_loop_does_not_fail_the_job() {
    assert_pack_drops_nan("openmp", 16);
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
#[should_panic(expected = "known issue pack-still-fails-dropped-nan")]
fn a_nan_that_pack_drops_from_a_constructor_does_not_fail_the_job() {
    assert_pack_drops_nan("constructor", 8);
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
#[should_panic(expected = "known issue pack-still-fails-dropped-nan")]
fn a_packed_integer_with_the_bits_of_the_marker_does_not_fail_the_job() {
    assert_pack_drops_nan("marker", -4728);
}

fn assert_pack_drops_nan(operation: &str, expected_sum: i32) {
    let elf = compile_guest("gerdt-fortran", &["-fopenmp", "tests/packed_arrays.f90"]);
    let expected = Ok(format!("{expected_sum}.0\\n"));
    assert_eq!(run_model(&elf, &format!("{operation} 1 1")), expected);
    let actual = run_model(&elf, &format!("{operation} nan 1"));
    assert_eq!(actual, expected, "known issue pack-still-fails-dropped-nan");
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_nan_assigned_to_an_empty_section_does_not_fail_the_job() {
    let elf = compile_guest("gerdt-fortran", &FORTRAN_SOURCES);
    assert_nan_is_unused(&elf, ("section_floor 2.5 1", "14\\n"), ("section_floor nan 0", "13\\n"));
    assert_failed_checks(&elf, &["section_floor nan 1"]);
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_nan_that_merge_selects_for_an_empty_section_does_not_fail_the_job() {
    let elf = compile_guest("gerdt-fortran", &[&["-O0"], &FORTRAN_SOURCES[..]].concat());
    assert_nan_is_unused(&elf, ("section_merge 2.5 1", "14\\n"), ("section_merge nan 0", "13\\n"));
    assert_failed_checks(&elf, &["section_merge nan 1"]);
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_guarded_roundeven_of_a_nan_does_not_fail_a_clang_build() {
    let elf =
        compile_guest("gerdt-clang", &["-DLOSS=(long)roundeven(depth)", "tests/guarded_loss.c"]);
    assert_nan_is_unused(&elf, ("9 1 2.5", "118"), ("9 0 nan", "100"));
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_guarded_builtin_copysign_of_a_nan_does_not_fail_a_clang_build() {
    let elf = compile_guest(
        "gerdt-clang",
        &["-DLOSS=__builtin_copysign(2, depth)", "tests/guarded_loss.c"],
    );
    assert_nan_is_unused(&elf, ("9 1 2.5", "118"), ("9 0 nan", "100"));
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn the_float_n_functions_are_checked() {
    for (compiler, option) in
        [("gerdt-cc", "-std=c11"), ("gerdt-cc", "-std=gnu11"), ("gerdt-clang", "-std=gnu11")]
    {
        let elf = compile_guest(compiler, &[option, "tests/float_n.c"]);
        for suffix in ["f32", "f32x", "f64", "f64x", "f128"] {
            for function in ["copysign", "lround", "llround", "lrint", "llrint"] {
                let input = format!("{function}{suffix} -9 4");
                assert_eq!(run_model(&elf, &input).as_deref(), Ok("-2"), "{compiler}: {input}");
                assert_failed_checks(&elf, &[&format!("{function}{suffix} 0 0")]);
            }
            for (function, minimum) in [("ilogb", i32::MIN.into()), ("llogb", i64::MIN)] {
                for (operands, expected) in [("8 1", 3), ("0 1", minimum), ("0 0", minimum)] {
                    let input = format!("{function}{suffix} {operands}");
                    assert_eq!(run_model(&elf, &input), Ok(expected.to_string()), "{input}");
                }
            }
        }
    }
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn allow_nan_links_without_section_garbage_collection() {
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        let arguments = ["--allow-nan", "-Wl,--no-gc-sections", "tests/arithmetic.c"];
        let elf = compile_guest(compiler, &arguments);
        assert_eq!(run_model(&elf, "copysignl nan 1").as_deref(), Ok("2\\n"), "{compiler}");
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn piped_fortran_is_checked() {
    let script = r#"cat tests/arithmetic.f90 |
        sdk/gerdt-fortran tests/convert_to_char.c -x f95 -ffree-form - -o "$0""#;
    let elf = build_file(Command::new("bash").args(["-c", script]));
    assert_eq!(run_model(&elf, "int_guarded nan 0").as_deref(), Ok("11\\n"));
    assert_failed_checks(&elf, &["int_guarded nan 1", "merge_used nan 0"]);
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_model_built_with_fno_ident_is_checked() {
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        let elf = compile_guest(compiler, &["-fno-ident", "tests/arithmetic.c"]);
        assert!(run_model(&elf, "divide -7 2").is_ok(), "{compiler}");
        assert_failed_checks(&elf, &["divide 7 0"]);
    }
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn casts_are_checked_if_the_model_disables_sanitizer_traps() {
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        let arguments = ["-fno-sanitize-undefined-trap-on-error", "tests/arithmetic.c"];
        let elf = compile_guest(compiler, &arguments);
        assert_eq!(run_model(&elf, "int 2.5 0").as_deref(), Ok("2\\n"), "{compiler}");
        assert_failed_checks(&elf, &["int nan 0"]);
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
#[should_panic(expected = "known issue nan-bits-differ")]
fn the_sign_bit_of_a_computed_nan_is_set_in_memory() {
    let actual = run_model(&compile_guest("gerdt-cc", &["tests/arithmetic.c"]), "sign_of_bits 0 0");
    assert_ne!(actual.as_deref(), Ok("0\\n"), "known issue nan-bits-differ");
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn clang_builds_a_checked_model_with_debug_information() {
    for option in ["-g", "-gdwarf-5"] {
        let elf = compile_guest("gerdt-clang", &[option, "tests/arithmetic.c"]);
        assert_eq!(run_model(&elf, "int 2.5 0").as_deref(), Ok("2\\n"), "{option}");
        assert_failed_checks(&elf, &["divide 7 0"]);
    }
}

fn compile_reader(option: &str) -> Vec<u8> {
    compile_guest("gerdt-cc", &[option, "tests/truncated_data.c", "tests/get_element.c"])
}

/// Runs the program of [`compile_reader`] on 500 elements of 3, in binary or as text.
fn read_element(elf: &[u8], method: &str, index: usize) -> Result<String, Status> {
    let data = match method {
        "fscanf" | "fgets" | "text" | "terminator" | "optional" => {
            ["3"; 500].join("\n").into_bytes()
        }
        _ => 3f64.to_le_bytes().repeat(500),
    };
    run_model_with_data(elf, &format!("{method} {index}"), &data)
}

const ABSENT_DATA: AbsentBytes = AbsentBytes::Data { offset: 4096 };

fn assert_absent_element_fails(methods: &[&str]) {
    for option in ["-O0", "-O2", "-O3", "-D_FORTIFY_SOURCE=2"] {
        let elf = compile_reader(option);
        for method in methods {
            assert_eq!(read_element(&elf, method, 499).as_deref(), Ok("3"), "{option} {method}");
            let expected = Err(Status::Trapped(ABSENT_DATA.to_trap()));
            assert_eq!(read_element(&elf, method, 500), expected, "{option} {method}");
        }
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_load_of_absent_bytes_in_the_last_page_fails_the_job() {
    assert_absent_element_fails(&["load", "mmap", "struct", "loop", "memcpy"]);
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_short_read_whose_result_the_model_discards_fails_the_job() {
    assert_absent_element_fails(&["fread", "unused", "read", "pread", "fscanf", "fgets"]);
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_model_may_read_until_the_end_of_the_data_file() {
    let elf = compile_reader("-O2");
    for method in ["count", "text", "terminator"] {
        assert_eq!(read_element(&elf, method, 0).as_deref(), Ok("3"), "{method}");
    }
    assert_eq!(read_element(&elf, "optional", 500).as_deref(), Ok("0"));
    let elf = compile_reader("-DCALLS_FEOF");
    assert_eq!(read_element(&elf, "fread", 500).as_deref(), Ok("-1"));
}

#[test]
#[ignore = "needs g++-riscv64-linux-gnu"]
fn a_read_returns_its_count_to_an_openmp_loop_or_a_template() {
    let data = 3f64.to_le_bytes().repeat(500);
    for option in ["-O0", "-O2"] {
        let elf = compile_guest("gerdt-c++", &[option, "-fopenmp", "tests/used_reads.cpp"]);
        for method in ["simd", "for", "template"] {
            for capacity in [500, 1000] {
                let actual = run_model_with_data(&elf, &format!("{method} {capacity}"), &data);
                assert_eq!(actual.as_deref(), Ok("1500"), "{option} {method} {capacity}");
            }
        }
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_read_returns_its_count_beside_a_discarded_read_in_a_long_line() {
    // gcc records no column above 4,096.
    let padding = " ".repeat(5000);
    let text = format!(
        r#"#include <stdio.h>
        char bytes[9];
        int main(void) {{
            FILE *file = fopen("data", "r");
            {padding} fread(bytes, 1, 1, file); printf("%zu", fread(bytes, 1, 9, file));
        }}"#
    );
    let source = tempfile::NamedTempFile::with_suffix(".c").unwrap();
    fs::write(&source, text).unwrap();
    let elf = compile_guest("gerdt-cc", &[source.path().to_str().unwrap()]);
    assert_eq!(run_model_with_data(&elf, "", b"12345").as_deref(), Ok("4"));
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_piped_source_is_checked_beside_one_that_maps_the_data_file() {
    for script in [
        r#"sdk/gerdt-cc tests/truncated_data.c -x c <(cat tests/get_element.c) -o "$0""#,
        r#"cat tests/get_element.c | sdk/gerdt-cc tests/truncated_data.c -x c /dev/stdin -o "$0""#,
    ] {
        let elf = build_file(Command::new("bash").args(["-c", script]));
        assert_eq!(read_element(&elf, "mmap", 499).as_deref(), Ok("3"), "{script}");
        let expected = Err(Status::Trapped(ABSENT_DATA.to_trap()));
        assert_eq!(read_element(&elf, "mmap", 500), expected, "{script}");
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_mapping_under_another_name_is_checked_in_every_source() {
    let elf = compile_guest("gerdt-fortran", &["tests/get_element.c", "tests/mapped_data.f90"]);
    let data = 3f64.to_le_bytes().repeat(500);
    assert_eq!(run_model_with_data(&elf, "499", &data).as_deref(), Ok("3.0\\n"));
    let expected = Err(Status::Trapped(ABSENT_DATA.to_trap()));
    assert_eq!(run_model_with_data(&elf, "500", &data), expected);
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
#[should_panic(expected = "known issue truncation-checks-miss-sdk-builds")]
fn a_load_of_absent_bytes_from_a_writable_mapping_fails_the_job() {
    let elf = compile_reader("-O2");
    assert_eq!(read_element(&elf, "writable", 499).as_deref(), Ok("3"));
    let actual = read_element(&elf, "writable", 500);
    assert!(actual.is_err(), "known issue truncation-checks-miss-sdk-builds");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
#[should_panic(expected = "known issue pointer-argument-disables-mapping-check")]
fn a_load_of_absent_bytes_through_a_pointer_argument_fails_the_job() {
    let actual = read_absent_writable_element("argument", 500);
    assert!(actual.is_err(), "known issue pointer-argument-disables-mapping-check");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
#[should_panic(expected = "known issue writable-mapping-reads-adjacent-heap")]
fn a_copy_past_the_last_page_of_a_writable_mapping_fails_the_job() {
    let actual = read_absent_writable_element("copy", 999);
    assert!(actual.is_err(), "known issue writable-mapping-reads-adjacent-heap");
}

fn compile_writable_reader(option: &str) -> Vec<u8> {
    compile_guest("gerdt-cc", &[option, "tests/writable_data.c", "tests/clear_element.c"])
}

/// Reads the absent element at `index`, after asserting that `method` reads the file's last one.
fn read_absent_writable_element(method: &str, index: usize) -> Result<String, Status> {
    let elf = compile_writable_reader("-O2");
    assert_eq!(read_element(&elf, method, 499).as_deref(), Ok("3"), "{method}");
    read_element(&elf, method, index)
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_model_may_read_the_last_element_of_a_writable_mapping() {
    for option in ["-O0", "-O2", "-D_FORTIFY_SOURCE=2", "-D_FILE_OFFSET_BITS=64"] {
        let elf = compile_writable_reader(option);
        for method in ["load", "update", "second"] {
            assert_eq!(read_element(&elf, method, 499).as_deref(), Ok("3"), "{option} {method}");
        }
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_separately_compiled_source_may_append_a_sentinel_to_a_writable_mapping() {
    for environment in ["", "GERDT_MAPS_DATA=1"] {
        let script = format!(
            r#"{environment} sdk/gerdt-cc -c tests/clear_element.c -o "$0.o" &&
            sdk/gerdt-cc tests/writable_data.c "$0.o" -o "$0" && rm "$0.o""#
        );
        let elf = build_file(Command::new("bash").args(["-c", &script]));
        assert_eq!(read_element(&elf, "call", 500).as_deref(), Ok("0"), "{environment}");
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_model_may_append_a_sentinel_to_a_writable_mapping() {
    let methods = "bit_field explicit_bzero sentinel call memset sscanf sprintf reuse terminator";
    for option in ["-O2", "-O0", "-D_FORTIFY_SOURCE=2", "-D_FILE_OFFSET_BITS=64"] {
        let elf = compile_writable_reader(option);
        for method in methods.split(' ') {
            assert_eq!(read_element(&elf, method, 500).as_deref(), Ok("0"), "{option} {method}");
        }
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_discarded_short_read_of_binary_data_without_control_bytes_fails_the_job() {
    for option in ["-O0", "-O2", "-D_FORTIFY_SOURCE=2"] {
        let elf = compile_reader(option);
        for method in ["fread", "read", "pread", "records"] {
            let [present, absent] = [499, 500]
                .map(|index| run_model_with_data(&elf, &format!("{method} {index}"), &[200; 4000]));
            assert!(present.is_ok(), "{option} {method}");
            assert_eq!(absent, Err(Status::Trapped(ABSENT_DATA.to_trap())), "{option} {method}");
        }
    }
}

/// The same call reads a text in Latin-1 into a larger buffer.
#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
#[should_panic(expected = "known issue truncation-checks-miss-sdk-builds")]
fn a_discarded_short_read_of_a_grid_of_bytes_fails_the_job() {
    let (elf, data) = (compile_reader("-O2"), [200; 500]);
    assert!(run_model_with_data(&elf, "bytes 499", &data).is_ok());
    let actual = run_model_with_data(&elf, "bytes 500", &data);
    assert!(actual.is_err(), "known issue truncation-checks-miss-sdk-builds");
}

#[test]
#[ignore = "needs clang, gcc-riscv64-linux-gnu and gcc-riscv64-unknown-elf"]
fn copying_the_sign_of_a_nan_in_integer_registers_fails() {
    for (compiler, machine) in [("gerdt-clang", "2"), ("gerdt-clang", "1"), ("gerdt-cc", "1")] {
        let elf = compile_guest(compiler, &["--machine", machine, "tests/stored_copysign.c"]);
        for variant in 0..6 {
            let actual = run_model(&elf, &format!("{variant}1"));
            assert_eq!(actual.as_deref(), Ok("1"), "{compiler} {machine} {variant}");
            assert_failed_checks(&elf, &[&format!("{variant}0")]);
        }
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_text_may_be_read_into_storage_of_another_type() {
    let elf = compile_reader("-O2");
    for method in [
        "header_text",
        "aligned_text",
        "real_text",
        "block_text",
        "header_block_text",
        "untyped_text",
    ] {
        assert_eq!(
            run_model_with_data(&elf, &format!("{method} 0"), b"12\n").as_deref(),
            Ok("12"),
            "{method}"
        );
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn the_element_size_of_a_discarded_short_fread_rules_out_a_text() {
    let elf = compile_reader("-O2");
    for method in ["mixed_records", "unions", "untyped"] {
        let [present, absent] = [499, 500]
            .map(|index| run_model_with_data(&elf, &format!("{method} {index}"), &[200; 4000]));
        assert!(present.is_ok(), "{method}");
        assert_eq!(absent, Err(Status::Trapped(ABSENT_DATA.to_trap())), "{method}");
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_discarded_short_read_of_rows_or_through_a_global_pointer_fails_the_job() {
    let elf = compile_reader("-O2");
    for method in ["rows", "variable_rows", "grid", "global_fread", "global_read", "offset_read"] {
        let [whole, truncated] = [4000, 2000]
            .map(|length| run_model_with_data(&elf, &format!("{method} 200"), &vec![200; length]));
        assert!(whole.is_ok(), "{method}");
        assert_eq!(truncated, Err(Status::Trapped(ABSENT_DATA.to_trap())), "{method}");
    }
}

#[test]
#[ignore = "needs g++ and gcc-riscv64-unknown-elf"]
fn a_load_of_absent_bytes_fails_the_job_on_machine_version_1() {
    let elf = compile_guest("gerdt-cc", &["--machine", "1", "tests/indexed_data.c"]);
    let data = 3u64.to_le_bytes().repeat(500);
    assert!(run_model_with_data(&elf, "499", &data).is_ok());
    for index in ["500", "30000000"] {
        assert_eq!(
            run_model_with_data(&elf, index, &data),
            Err(Status::Trapped(Trap::Breakpoint)),
            "{index}"
        );
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn an_invalid_scalar_fails_the_job_exactly_if_an_element_uses_it() {
    for option in ["-O0", "-Og", "-O2", "-fcheck=all"] {
        let elf = compile_guest("gerdt-fortran", &[option, "tests/masked_scalars.f90"]);
        for (name, valid_value, expected, invalid_value) in [
            ("nint", "2147483647.49", i32::MAX, "2147483647.5"),
            ("nint", "-2147483648.49", i32::MIN, "-2147483648.5"),
            ("int", "2147483647.9", i32::MAX, "2147483648"),
            ("int", "-2147483648.9", i32::MIN, "-2147483649"),
            ("single", "-2147483648", i32::MIN, "2147483647"),
            ("floor", "-2.5", -3, "nan"),
            ("quad", "-7", -3, "nan"),
            ("dim", "9", 7, "nan"),
            ("merge", "2.5", 2, "nan"),
        ] {
            let actual = [(valid_value, 1), (invalid_value, 0)]
                .map(|(value, count)| run_model(&elf, &format!("{name} {value} {count}")));
            assert_eq!(
                actual,
                [expected, 1].map(|loss| Ok(format!("{loss}\\n"))),
                "{option} {name}"
            );
            assert_failed_checks(&elf, &[&format!("{name} {invalid_value} 1")]);
        }
    }
}

#[test]
#[ignore = "needs clang and gcc-riscv64-unknown-elf"]
fn an_overflowing_division_fails_a_clang_build_for_machine_version_1() {
    let source = tempfile::NamedTempFile::with_suffix(".c").unwrap();
    let text =
        "volatile int value = -2147483648, divisor = -1; int main(void) { value /= divisor; }";
    fs::write(&source, text).unwrap();
    let elf = compile_guest("gerdt-clang", &["--machine", "1", source.path().to_str().unwrap()]);
    assert_failed_checks(&elf, &[""]);
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
#[should_panic(expected = "known issue cast-text-buffer-fails-job")]
fn a_non_ascii_text_may_be_read_into_an_array_of_reals() {
    let (elf, text) = (compile_reader("-O2"), b"12 K\xf6ln\n");
    assert_eq!(run_model_with_data(&elf, "header_text 0", text).as_deref(), Ok("12"));
    let actual = run_model_with_data(&elf, "real_text 0", text);
    assert_eq!(actual.as_deref(), Ok("12"), "known issue cast-text-buffer-fails-job");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_utf8_text_may_be_read_into_an_array_of_reals() {
    let elf = compile_reader("-O2");
    for text in ["12 Köln\n", "12 €", "12 𠮷田\n"] {
        let actual = run_model_with_data(&elf, "real_text 0", text.as_bytes());
        assert_eq!(actual.as_deref(), Ok("12"), "{text}");
    }
    for bytes in [0.1f64.to_le_bytes(), *b"3333\xc3333", *b"3333333\xc3"] {
        let actual = run_model_with_data(&elf, "read 1", &bytes);
        assert_eq!(actual, Err(Status::Trapped(ABSENT_DATA.to_trap())), "{bytes:x?}");
    }
}
