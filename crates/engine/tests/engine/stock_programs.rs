//! Ordinary Linux programs on the runtime.

use std::fs::{self, File};
use std::process::Command;

use gerdt_engine::{Engine, JobOutput};
use gerdt_vm::Declarations;

use crate::guests::{GUESTS_DIRECTORY, build_file, compile_guest, compile_native, run_guest};

/// Runs `elf` as a model that may set no payout, and may read `data` to its end.
fn run_program(elf: &[u8], input: &str, data: &[u8]) -> JobOutput {
    let read_to_end_paths = ["data".into()].into();
    let declarations =
        Declarations { default_payout: Some(0), read_to_end_paths, ..Declarations::default() };
    run_guest(&declarations.encode_model(elf), Engine::default(), input.as_bytes(), data)
}

fn get_payout(output: &JobOutput) -> Result<u64, String> {
    let outcome = output.trace.terminal_state.get_outcome().unwrap();
    outcome.get_payout().map_err(|failure| failure.to_string())
}

#[test]
#[ignore = "needs Debian 12's gcc-riscv64-linux-gnu"]
fn committed_runtime_equals_its_source() {
    let runtime = build_file(&mut Command::new(format!("{GUESTS_DIRECTORY}/runtime/build.sh")));
    assert!(runtime == include_bytes!("../../../vm/src/runtime.bin"));
}

#[test]
#[ignore = "needs gcc, g++ and gfortran for riscv64-linux-gnu"]
fn example_pays_the_same_in_every_language() {
    for (extension, sdk_compiler, compiler) in [
        ("c", "gerdt-cc", "gcc"),
        ("cpp", "gerdt-c++", "g++"),
        ("f90", "gerdt-fortran", "gfortran"),
    ] {
        let source = format!("examples/gauge.{extension}");
        let mut stock_compiler = Command::new(format!("riscv64-linux-gnu-{compiler}"));
        let stock_elf = build_file(stock_compiler.args(["-static", &source, "-lm", "-o"]));
        for elf in [stock_elf, compile_guest(sdk_compiler, &[&source])] {
            assert_example_outcomes(&elf, &source);
        }
    }
}

fn assert_example_outcomes(elf: &[u8], source: &str) {
    let sites = include_bytes!("../../../../guests/examples/sites.txt");
    let output = run_program(elf, "3.2 250000 5000", sites);
    assert_eq!(get_payout(&output), Ok(8_102_062), "{source}");
    assert_eq!(output.result, b" 29.53\n  4.88\n  0.00\n");
    assert_eq!(output.standard_error, b"loss before the deductible: 86020.62\n");
    assert_eq!(get_payout(&run_program(elf, "1 250000 5000", sites)), Ok(0));
    for input in ["nan 250000 5000", "3.2 1e300 0", "high"] {
        assert!(get_payout(&run_program(elf, input, sites)).is_err(), "{source}: {input}");
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu, and Rust's target riscv64gc-unknown-linux-gnu"]
fn rust_example_pays_the_same_as_the_others() {
    // The command of docs/guides/own-model.md.
    let arguments = "--edition 2024 -O --target riscv64gc-unknown-linux-gnu \
        -C linker=riscv64-linux-gnu-gcc -C strip=symbols -C target-feature=+crt-static \
        -C relocation-model=static examples/gauge.rs -o";
    let elf = build_file(Command::new("rustc").args(arguments.split(' ')));
    assert_example_outcomes(&elf, "examples/gauge.rs");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn files_and_memory_behave_as_on_linux() {
    let (elf, directory) =
        (compile_guest("gerdt-cc", &["tests/system.c"]), tempfile::tempdir().unwrap());
    let get_path = |name: &str| directory.path().join(name);
    let data = Vec::from_iter((0..10_000).map(|index| (index % 101) as u8));
    fs::write(get_path("data"), &data).unwrap();
    compile_native(&["tests/system.c"], &get_path("model"));
    for (case, payout) in
        [("files", 4200), ("memory", 0), ("reopening", 0), ("truncation", 0), ("edge_arguments", 0)]
    {
        fs::write(get_path("input"), case).unwrap();
        let mut model = Command::new(get_path("model"));
        model.stdin(File::open(get_path("input")).unwrap()).current_dir(&directory);
        let native = model.stdout(File::create(get_path("result")).unwrap()).output().unwrap();
        assert!(native.status.success(), "{native:?}");
        let output = run_program(&elf, case, &data);
        assert_eq!(get_payout(&output), Ok(payout), "{case}");
        assert_eq!(
            String::from_utf8(output.result).unwrap(),
            fs::read_to_string(get_path("result")).unwrap()
        );
        assert!(
            output.standard_error == native.stderr[native.stderr.len().saturating_sub(64 << 10)..]
        );
    }
    assert_eq!(run_program(&elf, "environment", &[]).result, b"0 1 Thu Jan  1 00:00:01 1970\n");
    assert_eq!(run_program(&elf, "largest_result", &[]).result.len(), 32 << 20);
}

#[test]
#[ignore = "needs gcc and gfortran for riscv64-linux-gnu"]
fn anything_unsupported_fails_the_job_by_name() {
    let elf = compile_guest("gerdt-cc", &["tests/system.c"]);
    for (case, expected) in [
        ("thread", "unsupported system call clone"),
        ("pipe", "unsupported system call pipe2"),
        ("lock", "unsupported arguments to system call fcntl"),
        ("optional_file", "the model looks for a file that the job does not have"),
        ("data_prefix", "the model looks for a file that the job does not have"),
        ("write_data", "the model changes a read-only file"),
        ("release_file_copy", "unsupported arguments to system call madvise"),
        ("release_shared", "unsupported arguments to system call madvise"),
        ("release_static", "unsupported arguments to system call madvise"),
        ("load_past_data", "read at offset 4096, past the end of a data file"),
        ("copy_past_data", "read at offset 4096, past the end of a data file"),
        ("read_past_data", "read at offset 4097, past the end of a data file"),
        ("", "the program reads its input, which is empty"),
        ("pay_invalid", "the model computes or uses a NaN"),
        ("large_allocation", "out of memory for a further 100 MiB"),
        ("small_allocations", "out of memory for a further 1 MiB"),
        ("large_result", "result length exceeds"),
        ("abort", "aborted"),
        ("signal", "signal 15"),
        ("exit", "exit code 256"),
    ] {
        let failure = get_payout(&run_program(&elf, case, b"x")).unwrap_err();
        assert!(failure.starts_with(expected), "{case}: {failure}");
    }
    assert!(get_payout(&run_program(&elf, "read_data", &[])).unwrap_err().contains("pass --data"));
    let trapping_elf =
        compile_guest("gerdt-fortran", &["-ffpe-trap=invalid", "examples/gauge.f90"]);
    let output = run_program(&trapping_elf, "1 1 1", b"1\n");
    assert!(
        get_payout(&output).is_err()
            && output.standard_error.starts_with(b"gerdt: floating-point traps")
    );
    let message = run_program(&elf, "optional_file", &[]).standard_error;
    assert_eq!(message, b"gerdt: a job has no file named parameters.txt\n");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn payout_file_holds_one_unrounded_number() {
    let elf = compile_guest("gerdt-cc", &["tests/system.c"]);
    let pay_text = |text: &str| get_payout(&run_program(&elf, &format!("pay {text}"), &[]));
    for (text, expected) in [
        ("4200", 4200),
        ("+004200.\r\n", 4200),
        ("4199.5", 4200),
        ("4200.4999999999999999999999", 4200),
        ("0.42000000D+04   \n", 4200),
        ("4.200e3", 4200),
        ("420000E-2", 4200),
        (".5", 1),
        ("5e-2", 0),
        ("1.0000000000000000E-100", 0),
        ("0e99999999999999999999", 0),
        ("-1", 0),
        ("-5e+06", 0),
        ("2147483647", (1 << 31) - 1),
        ("4294967295.0", (1 << 32) - 1),
        ("9007199254740992", 1 << 53),
    ] {
        assert_eq!(pay_text(text), Ok(expected), "{text}");
    }
    let long_text = "0".repeat(1025);
    let malformed_texts = [
        "", "nan", "-NaN", "Infinity", "****", "42,00", "1 2", "1.2.3", "1e", ".", "0x10", "1\0",
        "100-200", &long_text,
    ];
    for (texts, expected) in [
        (&malformed_texts[..], "one finite decimal number"),
        (&["8.73457e+06", "1e1"], "is rounded"),
        (&["9007199254740993", "1e300", "-1e300", "18446744073709555816"], "has overflowed"),
    ] {
        for text in texts {
            assert!(pay_text(text).is_err_and(|failure| failure.contains(expected)), "{text}");
        }
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn standard_output_stays_out_of_the_result_buffer() {
    let output = run_program(&compile_guest("gerdt-cc", &["tests/result_buffer.c"]), "", &[]);
    assert_eq!(output.result, b"ab\0\0");
    assert_eq!(output.standard_error, b"flushed log\nbuffered log\nlast log\n");
}
