//! The rules of machine version 4 on compiled models: each fails what it should, and spares valid work.

use std::process::Command;

use gerdt_vm::{AbsentBytes, Declarations, Status, Violation};

use crate::guests::{build_file, compile_guest};
use crate::sdk::{FORTRAN_SOURCES, run_declared_model, run_model, run_native};

const END_OF_MAPPING: Result<String, Status> =
    Err(Status::Trapped(Violation::EndOfMapping.to_trap()));

fn assert_violations(elf: &[u8], violation: Violation, inputs: &str) {
    for input in inputs.split(", ") {
        assert_eq!(run_model(elf, input), Err(Status::Trapped(violation.to_trap())), "{input}");
    }
}

fn run_with_nans(elf: &[u8], input: &str) -> Result<String, Status> {
    run_declared_model(
        elf,
        Declarations { handles_nans: true, ..Declarations::default() },
        input,
        &[],
    )
}

/// Returns the builds of the C files in `arguments` by the SDK's compilers and by Debian's alone.
fn compile_c_models(arguments: &[&str]) -> [Vec<u8>; 4] {
    let mut stock_compiler = Command::new("riscv64-linux-gnu-gcc");
    [
        compile_guest("gerdt-cc", arguments),
        compile_guest("gerdt-cc", &[&["-fno-math-errno"], arguments].concat()),
        compile_guest("gerdt-clang", arguments),
        build_file(stock_compiler.args(["-static", "-Isdk"]).args(arguments).args(["-lm", "-o"])),
    ]
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn invalid_arithmetic_fails_a_c_model() {
    let valid_inputs = "divide -7 2, divide 0 -1, divide -9223372036854775807 -1, \
        divide -9223372036854775808 1, divide_int -2147483647 -1, remainder -7 -1, \
        remainder_unsigned 2147483648 -1, divide_wide 9 2, divide_wide_unsigned 9 2, floor -2.5 0, \
        ceilf -2.5 0, ldiv -9 2, int 2147483647.9 0, int -2147483648.9 0, unsigned -0.9 0, long -1e18 0, \
        lround -2.5 0, llrintf 2.5 0, copysign -1 3, copysignl -1 3, \
        copysign_guarded -5 2, signbit -0 1, signbit 1 0, signbit_float -inf 0, rounded_guarded -2.5 1, \
        signbit_guarded 3 1, lround_guarded 2.5 0";
    let nan_inputs = "fmax nan 3, copysign_nan nan 0, copysign_guarded nan 2, rounded_guarded nan 0, signbit_guarded nan 0, \
        lround_guarded nan 0";
    let [valid_inputs, nan_inputs] =
        [valid_inputs, nan_inputs].map(|text| Vec::from_iter(text.split(", ")));
    let [valid_outputs, nan_outputs] =
        [&valid_inputs, &nan_inputs].map(|inputs| run_native("cc", "tests/arithmetic.c", inputs));
    for elf in compile_c_models(&["tests/arithmetic.c"]) {
        for (input, expected) in valid_inputs.iter().zip(&valid_outputs) {
            assert_eq!(run_model(&elf, input).as_ref(), Ok(expected), "{input}");
        }
        for (input, expected) in nan_inputs.iter().zip(&nan_outputs) {
            assert_eq!(run_with_nans(&elf, input).as_ref(), Ok(expected), "{input}");
        }
        let inputs =
            "divide 1 0, divide_int 1 4294967296, remainder 1 0, remainder_unsigned 1 0, ldiv 1 0";
        assert_violations(&elf, Violation::DivisionByZero, inputs);
        assert_violations(
            &elf,
            Violation::DivisionOverflow,
            "divide -9223372036854775808 -1, divide_int -2147483648 -1",
        );
        for input in ["divide_wide 1 0", "divide_wide_unsigned 1 0"] {
            assert!(run_model(&elf, input).is_err(), "{input}");
        }
        let inputs = "floor nan 0, int nan 0, long -inf 0, lround nan 0, fmax nan 3, copysign 0 0, \
            copysignl 0 0, signbit 0 0, sign_of_bits 0 0, rounded_guarded nan 1, lround_guarded inf 0";
        assert_violations(&elf, Violation::Nan, inputs);
        // A finite number saturates, as on RISC-V.
        assert_eq!(run_model(&elf, "int 2147483648 0").as_deref(), Ok("2147483647\\n"));
    }
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_computed_nan_fails_a_model_in_every_precision_and_register() {
    for elf in compile_c_models(&["tests/float_n.c"]) {
        for suffix in ["f32", "f32x", "f64", "f64x", "f128"] {
            for function in ["copysign", "lround", "llround", "lrint", "llrint"] {
                assert_eq!(
                    run_model(&elf, &format!("{function}{suffix} -9 4")).as_deref(),
                    Ok("-2")
                );
                assert_violations(&elf, Violation::Nan, &format!("{function}{suffix} 0 0"));
            }
        }
    }
    for elf in compile_c_models(&["tests/stored_copysign.c"]) {
        for variant in 0..6 {
            assert_eq!(run_model(&elf, &format!("{variant}1")).as_deref(), Ok("1"));
            assert_violations(&elf, Violation::Nan, &format!("{variant}0"));
        }
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn invalid_arithmetic_fails_a_fortran_model() {
    for option in ["-O0", "-O2", "-O3"] {
        let elf = compile_guest("gerdt-fortran", &[&[option], &FORTRAN_SOURCES[..]].concat());
        for (input, expected) in [
            ("divide -7 2", "-3"),
            ("int 2147483647.9 0", "2147483647"),
            ("floor -2.5 0", "-3"),
            ("floor_wide -2.5 0", "-3"),
            ("int_quad 7 0", "2"),
            ("nint -2.5 0", "-3"),
            ("max 2.5 1", "2.5"),
            ("min inf 1", "1.0"),
            ("sign -1 3", "-2.0"),
            ("sign_quad -1 3", "-2.0"),
            ("is_negative -1 0", "T"),
            ("copy_sign -1 3", "-2.0"),
            ("divide_wide 3 2", "40"),
            ("where_floor 2.5 1", "22"),
        ] {
            assert_eq!(run_model(&elf, input), Ok(format!("{expected}\\n")), "{option} {input}");
        }
        assert_violations(&elf, Violation::DivisionByZero, "divide 1 0, remainder 1 0");
        assert!(run_model(&elf, "divide_wide 3 0").is_err());
        let inputs = "int nan 0, floor nan 0, floor_wide nan 0, int_quad nan 0, nint nan 0, max nan 0, \
            min nan 0, sign 0 0, sign_quad 0 0, copy_sign 0 0, merge_used nan 0, int_guarded nan 1, \
            nint_guarded inf 0, where_floor nan 1, where_nint nan 1, where_max nan 1, where_sign nan 1, \
            section_floor nan 1, section_merge nan 1";
        assert_violations(&elf, Violation::Nan, inputs);
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_fortran_model_that_handles_nans_may_discard_them_in_any_way() {
    let elf = compile_guest("gerdt-fortran", &FORTRAN_SOURCES);
    for (input, expected) in [
        ("overwrite nan 0", "3.0"),
        ("merge nan 0", "3.0"),
        ("merge_floor nan 0", "3"),
        ("int_guarded nan 0", "11"),
        ("where_max nan 0", "11"),
        ("section_floor nan 0", "13"),
        ("pack_max nan 0", "3.0"),
    ] {
        assert_eq!(run_with_nans(&elf, input), Ok(format!("{expected}\\n")), "{input}");
    }
    let elf = compile_guest("gerdt-fortran", &["-fopenmp", "tests/packed_arrays.f90"]);
    for (operation, sum) in [("max", 8), ("openmp", 16), ("constructor", 8), ("marker", -4728)] {
        let expected = Ok(format!("{sum}.0\\n"));
        assert_eq!(run_model(&elf, &format!("{operation} 1 1")), expected, "{operation}");
        assert_eq!(run_with_nans(&elf, &format!("{operation} nan 1")), expected, "{operation}");
    }
    assert_violations(
        &elf,
        Violation::Nan,
        "max nan 2, single nan 2, floor nan 2, nint nan 2, sign nan 2",
    );
}

fn compile_readers() -> [Vec<u8>; 4] {
    compile_c_models(&["tests/truncated_data.c", "tests/get_element.c"])
}

fn read_element(elf: &[u8], method: &str, index: usize, data: &[u8]) -> Result<String, Status> {
    run_declared_model(elf, Declarations::default(), &format!("{method} {index}"), data)
}

fn read_to_end(elf: &[u8], method: &str, index: usize, data: &[u8]) -> Result<String, Status> {
    let declarations =
        Declarations { read_to_end_paths: ["data".into()].into(), ..Declarations::default() };
    run_declared_model(elf, declarations, &format!("{method} {index}"), data)
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_read_that_the_end_of_the_data_file_cuts_short_fails_the_job() {
    let expected = |offset| Err(Status::Trapped(Violation::EndOfFile { offset }.to_trap()));
    for elf in compile_readers() {
        for method in "fread unused read pread records mixed_records unions untyped".split(' ') {
            // These bytes could be a text in Latin-1.
            assert!(read_element(&elf, method, 499, &[200; 4000]).is_ok(), "{method}");
            assert_eq!(read_element(&elf, method, 500, &[200; 4000]), expected(4000), "{method}");
        }
        for method in "rows variable_rows grid global_fread global_read offset_read".split(' ') {
            assert!(read_element(&elf, method, 200, &[200; 4000]).is_ok(), "{method}");
            assert_eq!(read_element(&elf, method, 200, &[200; 2000]), expected(2000), "{method}");
        }
        for (method, data) in [("bytes", "d".repeat(500)), ("fgets", "3\n".repeat(500))] {
            assert!(read_element(&elf, method, 499, data.as_bytes()).is_ok(), "{method}");
            assert_eq!(
                read_element(&elf, method, 500, data.as_bytes()),
                expected(data.len() as u32)
            );
        }
        assert_eq!(read_element(&elf, "fscanf", 500, "3\n".repeat(500).as_bytes()), expected(1000));
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
#[should_panic(expected = "known issue stock-memcpy-fails-at-file-end")]
fn the_memcpy_of_glibc_copies_a_whole_file_of_an_odd_size() {
    let elf = build_file(
        Command::new("riscv64-linux-gnu-gcc")
            .args("-O2 -static -Isdk tests/truncated_data.c tests/get_element.c -o".split(' ')),
    );
    assert_eq!(read_to_end(&elf, "unaligned_copy", 1007, &[3; 1007]).as_deref(), Ok("3"));
    let actual = read_element(&elf, "unaligned_copy", 1007, &[3; 1007]);
    assert_eq!(actual.as_deref(), Ok("3"), "known issue stock-memcpy-fails-at-file-end");
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_load_past_the_end_of_the_data_file_fails_the_job() {
    let doubles = 3f64.to_le_bytes().repeat(500);
    for elf in compile_readers() {
        assert_eq!(read_element(&elf, "writable", 499, &doubles).as_deref(), Ok("3"));
        assert_eq!(read_element(&elf, "writable", 500, &doubles), END_OF_MAPPING);
        for method in ["load", "fixed_address", "struct", "loop", "memcpy", "mmap", "exact_mmap"] {
            assert_eq!(read_element(&elf, method, 499, &doubles).as_deref(), Ok("3"), "{method}");
            for (index, length) in [(499, 3999), (500, 4000), (512, 4000)] {
                let actual = read_element(&elf, method, index, &doubles[..length]);
                let Err(Status::Trapped(trap)) = actual else { panic!("{method}: {actual:?}") };
                let offsets = [500, index - 1, index].map(|index| 8 * index as u32);
                let causes = offsets.map(|offset| AbsentBytes::Data { offset }.to_trap());
                assert!(causes.contains(&trap), "{method} {index}: {trap}");
            }
            let expected = Status::Trapped(AbsentBytes::Data { offset: 4096 }.to_trap());
            assert_eq!(read_to_end(&elf, method, 512, &doubles), Err(expected), "{method}");
        }
    }
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_model_may_read_a_declared_file_to_its_end() {
    for elf in compile_readers() {
        assert_eq!(
            read_to_end(&elf, "count", 0, &3f64.to_le_bytes().repeat(500)).as_deref(),
            Ok("3")
        );
        for method in ["text", "terminator"] {
            assert_eq!(read_to_end(&elf, method, 0, b"3\n3").as_deref(), Ok("3"), "{method}");
        }
        assert_eq!(read_to_end(&elf, "optional", 2, b"3\n3").as_deref(), Ok("0"));
        for method in "header_text aligned_text real_text block_text header_block_text untyped_text"
            .split(' ')
        {
            assert_eq!(
                read_to_end(&elf, method, 0, b"12 K\xf6ln\n").as_deref(),
                Ok("12"),
                "{method}"
            );
        }
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_fortran_model_fails_only_past_the_end_of_a_mapping_that_is_longer_than_its_file() {
    let elf = compile_guest("gerdt-fortran", &["tests/get_element.c", "tests/mapped_data.f90"]);
    let read_index = |index| {
        run_declared_model(&elf, Declarations::default(), index, &3f64.to_le_bytes().repeat(500))
    };
    let failure = Err(Status::Trapped(AbsentBytes::Data { offset: 4000 }.to_trap()));
    assert_eq!([read_index("499"), read_index("500")], [Ok("3.0\\n".into()), failure]);
}

fn compile_writable_reader() -> Vec<u8> {
    compile_guest("gerdt-cc", &["tests/writable_data.c", "tests/clear_element.c"])
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_model_may_change_a_writable_mapping_and_append_a_sentinel() {
    let (elf, doubles) = (compile_writable_reader(), 3f64.to_le_bytes().repeat(500));
    for method in ["load", "update", "second", "argument", "copy"] {
        assert_eq!(read_element(&elf, method, 499, &doubles).as_deref(), Ok("3"), "{method}");
    }
    for method in
        "bit_field explicit_bzero sentinel call memset sscanf sprintf reuse terminator".split(' ')
    {
        assert_eq!(read_to_end(&elf, method, 500, &doubles).as_deref(), Ok("0"), "{method}");
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn an_access_past_the_end_of_a_writable_mapping_fails_the_job() {
    let (elf, doubles) = (compile_writable_reader(), 3f64.to_le_bytes().repeat(500));
    for method in ["load", "update", "second", "argument", "copy"] {
        for index in [500, 999, 1 << 20] {
            assert_eq!(read_element(&elf, method, index, &doubles), END_OF_MAPPING, "{method}");
        }
        assert_eq!(read_element(&elf, method, 499, &doubles[..3999]), END_OF_MAPPING, "{method}");
        assert_eq!(read_to_end(&elf, method, 512, &doubles), END_OF_MAPPING, "{method}");
    }
    assert_eq!(read_element(&elf, "sentinel", 0, &doubles), END_OF_MAPPING);
}
