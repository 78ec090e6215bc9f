//! The usual ways in which C, C++ and Fortran use files and numbers give qemu-user's answer, or fail on a truncated file.

use std::fs::{self, File};
use std::process::Command;
use std::sync::{Arc, LazyLock};

use gerdt_engine::JobOutput;
use gerdt_vm::dataset::Dataset;
use gerdt_vm::{
    AbsentBytes, Declarations, JobFiles, MachineVersion, SharedData, Status, Trap, Violation,
};

use crate::command_lines::write_executable;
use crate::guests::{build_file, compile_guest};
use crate::linux_equivalence::run_job;
use crate::sdk::run_model;

const IDIOM_SOURCES: [&str; 4] =
    ["-fopenmp", "-w", "tests/file_idioms.cpp", "tests/file_idioms.f90"];
/// The C++ driver links Fortran and OpenMP, as CMake has it do.
static MODEL: LazyLock<Vec<u8>> =
    LazyLock::new(|| compile_guest("gerdt-c++", &[&IDIOM_SOURCES[..], &["-lgfortran"]].concat()));

const READING_IDIOMS: &str = "fread mapped_fread mapped_fdopen mapped_freopen read mmap stream_read \
    stream_get readsome stream direct direct_reversed direct_formatted \
    direct_scratch direct_partial direct_items";

fn create_data() -> Vec<u8> {
    1.5f32.to_le_bytes().repeat(3000)
}

/// Returns `bytes` as the data file, and as the file `data` of a dataset.
fn list_job_files(bytes: &[u8]) -> [JobFiles; 2] {
    let dataset = Some(Dataset::from_files([("data", bytes)]).unwrap().into());
    [
        Some(Arc::new(SharedData::new(bytes.into()).unwrap())).into(),
        JobFiles { data: None, dataset },
    ]
}

fn run_declared_job(
    elf: &[u8],
    declarations: Declarations,
    input: &str,
    files: JobFiles,
) -> JobOutput {
    let model = Declarations { default_payout: Some(0), ..declarations }.encode_model(elf);
    run_job(&model, MachineVersion::V5, input, files)
}

fn get_text(elf: &[u8], input: &str, files: JobFiles) -> Result<String, Status> {
    let output = run_declared_job(elf, Declarations::default(), input, files);
    let status = output.cpu.status;
    (status == Status::Halted).then(|| String::from_utf8(output.result).unwrap()).ok_or(status)
}

fn run_under_qemu(elf: &[u8], input: &str) -> String {
    let (directory, program) = (tempfile::tempdir().unwrap(), write_executable(elf));
    fs::write(directory.path().join("data"), create_data()).unwrap();
    fs::write(directory.path().join("input"), input).unwrap();
    let mut qemu = Command::new("qemu-riscv64");
    qemu.arg(&program).stdin(File::open(directory.path().join("input")).unwrap());
    let [result, log] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    qemu.stdout(File::create(&result).unwrap()).stderr(File::create(&log).unwrap());
    let status = qemu.current_dir(&directory).status().unwrap();
    assert!(status.success(), "{input}: {status}: {:?}", fs::read_to_string(log));
    fs::read_to_string(result).unwrap()
}

fn has_met_end(result: &Result<String, Status>) -> bool {
    let Err(Status::Trapped(trap)) = *result else { return false };
    // libgfortran stops the program with this code.
    trap == Trap::ExitCode(2)
        || AbsentBytes::from_trap(trap).is_some()
        || matches!(
            Violation::from_trap(trap),
            Some(Violation::EndOfFile { .. } | Violation::EndOfMapping)
        )
}

#[test]
#[ignore = "needs g++ and gfortran for riscv64-linux-gnu, and qemu-riscv64"]
fn every_idiom_reads_a_whole_file_and_fails_on_a_truncated_one() {
    for idiom in READING_IDIOMS.split(' ') {
        assert_eq!(run_under_qemu(&MODEL, idiom), "4500", "{idiom}");
        for files in list_job_files(&create_data()) {
            assert_eq!(get_text(&MODEL, idiom, files).as_deref(), Ok("4500"), "{idiom}");
        }
        for length in [1, 4096, 8192, 10_000, 11_999] {
            for files in list_job_files(&create_data()[..length]) {
                let actual = get_text(&MODEL, idiom, files);
                assert!(has_met_end(&actual), "{idiom} of {length} bytes: {actual:?}");
            }
        }
    }
}

/// Returns whether each of `idioms` fails on a truncated file in a build without the SDK.
fn detect_truncation_without_sdk<const N: usize>(idioms: [&str; N]) -> [bool; N] {
    let mut compiler = Command::new("riscv64-linux-gnu-gfortran");
    let options = ["-static", "-fno-openmp", "-lstdc++", "-o"];
    let elf = build_file(compiler.args(IDIOM_SOURCES).args(options));
    idioms.map(|idiom| {
        for files in list_job_files(&create_data()) {
            assert_eq!(get_text(&elf, idiom, files).as_deref(), Ok("4500"), "{idiom}");
        }
        let truncated_files = list_job_files(&create_data()[..10_000]);
        truncated_files.into_iter().all(|files| has_met_end(&get_text(&elf, idiom, files)))
    })
}

#[test]
#[ignore = "needs g++ and gfortran for riscv64-linux-gnu"]
fn a_mapped_stream_without_the_sdk_fails_on_a_truncated_file() {
    let idioms = ["mapped_fread", "mapped_fdopen", "mapped_freopen"];
    assert_eq!(detect_truncation_without_sdk(idioms), [true; 3]);
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_mapped_stream_that_starts_within_its_file_fails_the_job() {
    let source = r#"#include <fcntl.h>
        #include <stdio.h>
        #include <unistd.h>
        int main(void) {
            int descriptor = open("data", O_RDONLY), bytes;
            read(descriptor, &bytes, COUNT);
            printf("%d", getc(fdopen(descriptor, "rm")));
        }"#;
    let compile = |count| compile_source("gerdt-cc", "c", &source.replace("COUNT", count));
    assert!(agrees_with_qemu(&compile("0")));
    let [files, _] = list_job_files(&create_data());
    assert!(get_text(&compile("3"), "", files).is_err());
}

/// The runtime answers that seek as only glibc expects.
#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_model_that_imitates_a_mapped_stream_gets_no_wrong_offset() {
    let source = r#"#include <fcntl.h>
        #include <stdio.h>
        #include <sys/mman.h>
        #include <unistd.h>
        int main(void) {
            int descriptor = open("data", O_RDONLY);
            mmap(0, 12000, PROT_READ, MAP_SHARED, descriptor, 0);
            printf("%ld", lseek(descriptor, SEEK));
        }"#;
    let compile = |seek| compile_source("gerdt-cc", "c", &source.replace("SEEK", seek));
    assert!(agrees_with_qemu(&compile("0, SEEK_END")) && agrees_with_qemu(&compile("4, SEEK_SET")));
    let [files, _] = list_job_files(&create_data());
    assert!(get_text(&compile("12000, SEEK_SET"), "", files).is_err());
}

/// Only the SDK's wrappers show the machine that libgfortran meets the end.
#[test]
#[ignore = "needs g++ and gfortran for riscv64-linux-gnu"]
#[should_panic(expected = "known issue stock-libraries-hide-truncation")]
fn direct_access_without_the_sdk_fails_on_a_truncated_file() {
    let actual = detect_truncation_without_sdk(["direct"]);
    assert_eq!(actual, [true], "known issue stock-libraries-hide-truncation");
}

#[test]
#[ignore = "needs g++ and gfortran for riscv64-linux-gnu, and qemu-riscv64"]
fn a_model_finds_and_copies_files_as_under_qemu() {
    for idiom in ["glob", "copy_file"] {
        for files in list_job_files(&create_data()) {
            let optional_paths = ["second".into()].into();
            let declarations = Declarations { optional_paths, ..Declarations::default() };
            let output = run_declared_job(&MODEL, declarations, idiom, files);
            assert_eq!(output.cpu.status, Status::Halted, "{idiom}");
            assert_eq!(output.result, run_under_qemu(&MODEL, idiom).as_bytes(), "{idiom}");
        }
    }
}

#[test]
#[ignore = "needs g++ and gfortran for riscv64-linux-gnu"]
fn only_a_log_that_is_the_result_has_its_limit() {
    let [files, _] = list_job_files(&create_data());
    let actual = get_text(&MODEL, "long_log", files.clone());
    assert_eq!(actual, Err(Status::Trapped(Trap::ResultTooLarge)));
    let declarations =
        Declarations { output_paths: ["out".into()].into(), ..Declarations::default() };
    let output = run_declared_job(&MODEL, declarations, "long_log", files);
    assert_eq!((output.cpu.status, output.result.len()), (Status::Halted, 4 * 512));
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn no_output_of_an_earlier_run_reaches_the_routine() {
    let [elf, routine] = ["-DMODEL", "-DROUTINE"]
        .map(|name| compile_guest("gerdt-cc", &[name, "tests/scripted_calls.c"]));
    let run_script = |output_path: &str, operations: [&str; 2]| {
        let [output_paths, optional_paths, read_to_end_paths] =
            [(); 3].map(|()| [output_path.into()].into());
        let payout_routine = Some(routine.clone());
        let declarations = Declarations {
            output_paths,
            optional_paths,
            read_to_end_paths,
            payout_routine,
            ..Declarations::default()
        };
        let dataset =
            Some(Dataset::from_files([("out/old.asc", "1\n"), ("table", "1\n")]).unwrap().into());
        let script = String::from_iter(
            [operations[0], "then .", operations[1]].map(|line| format!("{line} . 0 1 1\n")),
        );
        run_declared_job(&elf, declarations, &script, JobFiles { data: None, dataset }).cpu.status
    };
    let stale = Status::Trapped(Violation::StaleOutput.to_trap());
    assert_eq!(run_script("out/old.asc", ["stat .", "stat ."]), stale);
    for pattern in ["out", "*.asc"] {
        assert_eq!(
            run_script(pattern, ["read_file out/old.asc", "read_file table"]),
            Status::Halted
        );
        for operation in ["read_file out/old.asc", "stat out/old.asc", "list out"] {
            assert_eq!(run_script(pattern, ["stat .", operation]), stale, "{pattern} {operation}");
        }
    }
}

#[test]
#[ignore = "needs clang and g++-riscv64-linux-gnu"]
fn a_model_classifies_a_nan_without_a_declaration() {
    for compiler in ["gerdt-cc", "gerdt-c++", "gerdt-clang"] {
        for option in ["-O0", "-O3"] {
            let elf = compile_guest(
                compiler,
                &[
                    option,
                    "-Wall",
                    "-Wpedantic",
                    "-Wconversion",
                    "-Wdouble-promotion",
                    "-Werror",
                    "tests/classification.c",
                ],
            );
            for (input, classes) in
                [("nan", "0001 "), ("-inf", "0100 "), ("0", "1000 "), ("-2", "1010 ")]
            {
                assert_eq!(
                    run_model(&elf, input),
                    Ok(classes.repeat(3)),
                    "{compiler} {option} {input}"
                );
            }
        }
    }
}

/// The SDK's macros reach every preprocessor, of which some have no variadic macros.
#[test]
#[ignore = "needs clang, and g++ and gfortran for riscv64-linux-gnu"]
fn the_sdk_compiles_old_standards_and_preprocessed_fortran() {
    for (compiler, option, source) in [
        ("gerdt-cc", "-std=c89", "tests/classification.c"),
        ("gerdt-clang", "-std=c89", "tests/classification.c"),
        ("gerdt-c++", "-std=c++98", "tests/classification.c"),
        ("gerdt-fortran", "-cpp", "examples/gauge.f90"),
    ] {
        let options = [option, "-D_ISOC99_SOURCE", "-pedantic-errors", "-c", source];
        assert!(compile_guest(compiler, &options).starts_with(b"\x7fELF"), "{compiler}");
    }
}

/// `gerdt cc` removes its copy of the SDK, and `make` would then miss a file of it.
#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_model_that_includes_only_standard_headers_depends_on_no_file_of_the_sdk() {
    let rule = compile_guest("gerdt-cc", &["-M", "tests/classification.c"]);
    let rule = String::from_utf8(rule).unwrap();
    assert!(rule.contains("math.h") && !rule.contains("/sdk/"), "{rule}");
}

/// libgfortran is compiled with gcc's own `isfinite`, which orders the number.
#[test]
#[ignore = "needs g++ and gfortran for riscv64-linux-gnu"]
#[should_panic(expected = "known issue classified-nan-fails-job")]
fn a_fortran_model_prints_a_nan_without_a_declaration() {
    let [number, nan] = [1.5, f32::NAN].map(|value| {
        let [files, _] = list_job_files(&value.to_le_bytes().repeat(3000));
        get_text(&MODEL, "print", files)
    });
    assert_eq!(number.as_deref(), Ok("0"));
    assert_eq!(nan, number, "known issue classified-nan-fails-job");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_saturating_conversion_changes_no_rule_for_128_bit_numbers() {
    let elf = compile_guest("gerdt-cc", &["tests/invalid_flag.c"]);
    for missing_value in ["-9999", "-3.4e38"] {
        let [valid, invalid] = ["2", "-2"].map(|level| format!("{missing_value} {level}"));
        assert_eq!(get_text(&elf, &valid, JobFiles::default()), Ok(run_under_qemu(&elf, &valid)));
        let actual = get_text(&elf, &invalid, JobFiles::default());
        assert_eq!(actual, Err(Status::Trapped(Violation::Nan.to_trap())), "{invalid}");
        let declarations = Declarations { handles_nans: true, ..Declarations::default() };
        let output = run_declared_job(&elf, declarations, &invalid, JobFiles::default());
        assert_eq!(output.result, run_under_qemu(&elf, &invalid).as_bytes());
    }
}

#[test]
#[ignore = "needs g++-riscv64-linux-gnu"]
fn files_of_two_cpp_standards_agree_on_a_char_above_127() {
    let objects = ["-std=c++20", "-std=c++17"].map(|standard| {
        write_executable(&compile_guest(
            "gerdt-c++",
            &["-Os", standard, "-c", "tests/mixed_standards.cpp"],
        ))
    });
    let elf = compile_guest("gerdt-c++", &objects.each_ref().map(|path| path.to_str().unwrap()));
    assert_eq!(run_model(&elf, "").as_deref(), Ok("1 1"));
}

/// Returns the model that `compiler` builds from `source`, in the language of `extension`.
fn compile_source(compiler: &str, extension: &str, source: &str) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(format!("model.{extension}"));
    fs::write(&path, source).unwrap();
    compile_guest(compiler, &[path.to_str().unwrap()])
}

fn agrees_with_qemu(elf: &[u8]) -> bool {
    let [files, _] = list_job_files(&create_data());
    get_text(elf, "", files) == Ok(run_under_qemu(elf, ""))
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_directory_below_one_of_linux_fails_the_job() {
    let source = "#include <sys/stat.h>\nint main(void) { mkdir(\"PATH\", 0700); return 0; }";
    for (path, is_valid) in
        [("/dev/shm/model", false), ("/var/tmp/model", false), ("/out/model", true)]
    {
        let elf = compile_source("gerdt-cc", "c", &source.replace("PATH", path));
        assert_eq!(get_text(&elf, "", JobFiles::default()).is_ok(), is_valid, "{path}");
    }
}

#[test]
#[ignore = "needs g++-riscv64-linux-gnu and qemu-riscv64"]
fn a_directory_tmp_that_is_created_by_its_absolute_path_stays() {
    let source = r#"#include <filesystem>
        #include <iostream>
        int main() {
            std::cout << std::filesystem::create_directories(std::filesystem::absolute("tmp"));
            for (auto &entry : std::filesystem::directory_iterator("."))
                if (entry.is_directory()) std::cout << entry.path();
        }"#;
    let elf = compile_source("gerdt-c++", "cpp", source);
    let declarations =
        Declarations { optional_paths: ["tmp".into()].into(), ..Declarations::default() };
    let output = run_declared_job(&elf, declarations, "", JobFiles::default());
    assert_eq!(output.result, run_under_qemu(&elf, "").as_bytes());
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_resolved_path_in_the_parent_directory_is_no_file_of_the_job() {
    let source = r#"#include <stdio.h>
        #include <stdlib.h>
        int main(void) { printf("%d", !!fopen(realpath("PATH", 0) ?: "", "r")); }"#;
    let compile = |path| compile_source("gerdt-cc", "c", &source.replace("PATH", path));
    assert!(agrees_with_qemu(&compile("./data")));
    for path in ["../data", "../../data", "../../../../../../../data"] {
        let [files, _] = list_job_files(&create_data());
        let actual = get_text(&compile(path), "", files);
        assert_eq!(actual, Err(Status::Trapped(Violation::AbsentPath.to_trap())), "{path}");
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn file_times_and_the_clock_agree_with_qemu() {
    let elf = compile_guest("gerdt-cc", &["tests/file_times.c"]);
    let expected = run_under_qemu(&elf, "");
    assert!(expected.lines().all(|line| line.ends_with(": 1")), "{expected}");
    for files in list_job_files(&create_data()) {
        assert_eq!(get_text(&elf, "", files).unwrap(), expected);
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn every_operation_changes_the_same_times_as_under_qemu() {
    let elf = compile_guest("gerdt-cc", &["tests/changed_times.c"]);
    let expected = run_under_qemu(&elf, "");
    for files in list_job_files(&create_data()) {
        let actual = get_text(&elf, "", files).unwrap();
        let differences = actual.lines().zip(expected.lines()).filter(|pair| pair.0 != pair.1);
        assert!(actual == expected, "actual and expected: {:#?}", Vec::from_iter(differences));
    }
}

#[test]
#[ignore = "needs gcc and gfortran for riscv64-linux-gnu, and qemu-riscv64"]
fn every_call_that_reports_elapsed_time_counts_a_sleep_as_under_qemu() {
    let c_source = r#"#include <stdio.h>
        #include <sys/sysinfo.h>
        #include <sys/time.h>
        #include <sys/times.h>
        #include <time.h>
        #include <unistd.h>
        static void print_times(void) {
            int clocks[] = {CLOCK_REALTIME, CLOCK_REALTIME_COARSE, CLOCK_TAI, CLOCK_MONOTONIC,
                            CLOCK_MONOTONIC_RAW, CLOCK_MONOTONIC_COARSE, CLOCK_BOOTTIME};
            struct timespec now; struct timeval day; struct sysinfo system; struct tms usage;
            for (int index = 0; index < 7; index++)
                clock_gettime(clocks[index], &now), printf("%ld ", now.tv_sec);
            gettimeofday(&day, 0), sysinfo(&system);
            long rate = sysconf(_SC_CLK_TCK);
            printf("%ld %ld %ld %ld %ld\n", day.tv_sec, time(0), system.uptime, times(&usage) / rate, times(0) / rate);
        }
        int main(void) { print_times(), usleep(2100000), print_times(); }"#;
    let fortran_source = "integer(4) :: count4, rate4
        integer(8) :: count8, rate8
        do i = 1, 2
            call system_clock(count4, rate4)
            call system_clock(count8, rate8)
            print *, count4 / rate4, count8 / rate8, time8()
            if (i == 1) call sleep(2)
        end do
        end";
    let list_elapsed_seconds = |text: &str| {
        let times = Vec::from_iter(text.split_whitespace().map(|word| word.parse().unwrap()));
        let (starts, ends): (&[i64], _) = times.split_at(times.len() / 2);
        Vec::from_iter(starts.iter().zip(ends).map(|(start, end)| end - start))
    };
    for (elf, call_count) in [
        (compile_source("gerdt-cc", "c", c_source), 12),
        (compile_source("gerdt-fortran", "f90", fortran_source), 3),
    ] {
        // A busy host sleeps longer.
        let reference = list_elapsed_seconds(&run_under_qemu(&elf, ""));
        assert!(reference.iter().all(|&seconds| seconds >= 2), "{reference:?}");
        let actual = list_elapsed_seconds(&get_text(&elf, "", JobFiles::default()).unwrap());
        assert_eq!(actual, vec![2; call_count]);
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn the_time_of_a_system_call_does_not_grow_with_its_parts() {
    let source = r#"#define _GNU_SOURCE
        #include <fcntl.h>
        #include <stdio.h>
        #include <sys/sendfile.h>
        #include <sys/uio.h>
        #include <time.h>
        #include <unistd.h>
        static struct iovec vectors[1024];
        static char bytes[1 << 18];
        int main(void) {
            struct timespec start, end;
            int source = open("source", O_RDWR | O_CREAT | O_TRUNC, 0644), target = creat("target", 0644);
            for (int index = 0; index < 1024; index++) vectors[index] = (struct iovec){bytes, 4};
            pwrite(source, bytes, sizeof bytes, 0);
            clock_gettime(CLOCK_MONOTONIC, &start);
            if (CALL < 4096) return 1;
            clock_gettime(CLOCK_MONOTONIC, &end);
            printf("%ld", (end.tv_nsec - start.tv_nsec) / 1000);
        }"#;
    for call in [
        "writev(target, vectors, 1024)",
        "writev(2, vectors, 1024)",
        "readv(source, vectors, 1024)",
        "sendfile(target, source, 0, sizeof bytes)",
        "copy_file_range(source, 0, target, 0, sizeof bytes, 0)",
    ] {
        let elf = compile_source("gerdt-cc", "c", &source.replace("CALL", call));
        let time_us: u32 = get_text(&elf, "", JobFiles::default()).unwrap().parse().unwrap();
        // The call's steps count too. A microsecond for each part would give at least 64.
        assert!((1..32).contains(&time_us), "{call} took {time_us} us");
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_poll_that_never_returns_on_linux_fails_the_job() {
    let source = "#include <poll.h>\nint main(void) { return poll(0, 0, -1); }";
    assert!(get_text(&compile_source("gerdt-cc", "c", source), "", JobFiles::default()).is_err());
}

/// The model writes a file, reads the dataset, executes `iteration_count` times 102 steps, and writes another. Returns whether the
/// whole seconds of the files differ, and the nanoseconds that have passed, under qemu-user and in a job.
fn time_computation(iteration_count: u64) -> [(bool, u64); 2] {
    let source = r#"#include <stdio.h>
        #include <sys/stat.h>
        #include <time.h>
        int main(void) {
            struct stat losses, depths;
            struct timespec start, end;
            long count, left = 1, right = 2;
            scanf("%ld", &count);
            clock_gettime(CLOCK_REALTIME, &start), fclose(fopen("losses", "w"));
            getc(fopen("data", "r"));
            __asm__ volatile("1: .rept 25; add %1, %1, %0; add %2, %2, %0; xor %1, %1, %0; xor %2, %2, %0; .endr\n"
                             "addi %0, %0, -1; bnez %0, 1b" : "+r"(count), "+r"(left), "+r"(right));
            fclose(fopen("depths", "w")), clock_gettime(CLOCK_REALTIME, &end);
            stat("losses", &losses), stat("depths", &depths);
            printf("%d %ld", depths.st_mtime > losses.st_mtime,
                   (end.tv_sec - start.tv_sec) * 1000000000 + end.tv_nsec - start.tv_nsec);
        }"#;
    let (elf, input) = (compile_source("gerdt-cc", "c", source), format!("{iteration_count}\n"));
    let [_, files] = list_job_files(&create_data());
    [run_under_qemu(&elf, &input), get_text(&elf, &input, files).unwrap()].map(|text| {
        let words = Vec::from_iter(text.split(' '));
        (words[0] == "1", words[1].parse().unwrap())
    })
}

/// The loop has only two chains of dependent instructions, so a host would need 16 GHz to finish within a second.
#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_long_computation_separates_the_times_of_two_files_as_under_qemu() {
    let iteration_count = 330_000_000;
    let [expected, actual] = time_computation(iteration_count);
    assert!(expected.0 && actual.0 && actual.1 <= expected.1, "{actual:?}, expected {expected:?}");
    // The rest is that of the files. The steps that wait for a chunk would add 2,048 microseconds.
    assert!((0..20).contains(&(actual.1 / 1000 - iteration_count * 102 / 32_768)), "{actual:?}");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
#[should_panic(expected = "known issue rewritten-file-is-not-newer")]
fn seconds_of_computation_separate_the_times_of_two_files() {
    let source = r#"#include <stdio.h>
        #include <sys/stat.h>
        int main(void) {
            struct stat losses, depths;
            volatile unsigned long state = 1, divisor = 7;
            fclose(fopen("losses", "w"));
            for (long index = 0; index < 500000000; index++)
                state = state / divisor + index;
            fclose(fopen("depths", "w"));
            stat("losses", &losses), stat("depths", &depths);
            printf("%d", depths.st_mtime > losses.st_mtime);
        }"#;
    let actual = get_text(&compile_source("gerdt-cc", "c", source), "", JobFiles::default());
    assert_eq!(actual.unwrap(), "1", "known issue rewritten-file-is-not-newer");
}

/// `statements` fill `status` after the file `losses` has been written.
fn assert_file_time_advances(statements: &str) {
    let source = r#"#include <poll.h>
        #include <stdio.h>
        #include <sys/stat.h>
        #include <unistd.h>
        int main(void) {
            struct stat losses, status;
            fclose(fopen("losses", "w")), stat("losses", &losses);
            STATEMENTS;
            printf("%d", status.st_ctime > losses.st_ctime);
        }"#;
    let elf = compile_source("gerdt-cc", "c", &source.replace("STATEMENTS", statements));
    assert!(run_under_qemu(&elf, "").ends_with('1'));
    let actual = get_text(&elf, "", JobFiles::default()).unwrap();
    assert!(actual.ends_with('1'), "{statements}");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_timeout_of_poll_advances_the_clock() {
    assert_file_time_advances(
        "poll(0, 0, 3100), fclose(fopen(\"depths\", \"w\")), stat(\"depths\", &status)",
    );
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_change_of_mode_advances_the_status_time() {
    assert_file_time_advances("sleep(3), chmod(\"losses\", 0600), stat(\"losses\", &status)");
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu"]
fn a_model_tests_for_an_absent_record_of_its_new_output() {
    let source = "open (10, file='totals', access='direct', recl=4)
        read (10, rec=1, iostat=istat) total
        if (istat /= 0) write (10, rec=1) 0.5
        end";
    let elf = compile_source("gerdt-fortran", "f90", source);
    let declarations =
        Declarations { output_paths: ["totals".into()].into(), ..Declarations::default() };
    let output = run_declared_job(&elf, declarations, "", JobFiles::default());
    assert_eq!(output.cpu.status, Status::Halted);
    assert_eq!(output.result[512..516], 0.5f32.to_le_bytes());
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_c_model_links_with_all_sections_of_the_sdk() {
    let elf = compile_guest("gerdt-cc", &["-Wl,--no-gc-sections", "tests/classification.c"]);
    assert_eq!(run_model(&elf, "0"), Ok("1000 ".repeat(3)));
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_job_that_uses_only_paths_of_linux_fetches_nothing() {
    let source = r#"#include <stdio.h>
        #include <time.h>
        #include <unistd.h>
        int main(void) {
            tzset(), sysconf(_SC_NPROCESSORS_ONLN), fopen("/dev/null", "w");
            fputs("100", fopen("payout_minor_units", "w"));
        }"#;
    let [_, files] = list_job_files(&create_data());
    let elf = compile_source("gerdt-cc", "c", source);
    let cpu = run_declared_job(&elf, Declarations::default(), "", files).cpu;
    assert_eq!((cpu.status, cpu.count_fetch_steps()), (Status::Halted, 0));
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_path_below_tmp_finds_the_dataset_and_the_declarations() {
    let elf = compile_guest("gerdt-cc", &["tests/scripted_calls.c"]);
    let run_script = |operations: &[&str]| {
        let declarations =
            Declarations { output_paths: ["tmp/out".into()].into(), ..Declarations::default() };
        let dataset = Some(Dataset::from_files([("tmp/table", "1\n")]).unwrap().into());
        let script = String::from_iter(operations.iter().map(|line| format!("{line} . 0 1 1\n")));
        run_declared_job(&elf, declarations, &script, JobFiles { data: None, dataset })
    };
    let output = run_script(&["read_file /tmp/table", "write_file /tmp/out", "list tmp"]);
    assert!(output.result.starts_with(b"tmp/out\0"), "{}", output.cpu.status);
    assert!(output.standard_error.ends_with(b"list tmp: 3 .:4 ..:4 table:8\n"));
    for operation in ["write_file tmp/out", "list /tmp"] {
        let log = run_script(&["write_file /tmp/out", operation]).standard_error;
        let log = String::from_utf8(log).unwrap();
        assert!(log.contains("both Linux and the job have a file named /tmp"), "{log}");
    }
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu and qemu-riscv64"]
fn a_saturating_conversion_beside_ieee_arithmetic_is_no_nan() {
    let source = "real(8), volatile :: level = 1d30
        print *, get_class(level)
        contains
        integer function get_class(level)
          use ieee_arithmetic
          real(8) :: level
          get_class = 0
          if (ieee_is_finite(level)) get_class = min(int(level), 5)
        end function
        end";
    let elf = compile_source("gerdt-fortran", "f90", source);
    assert!(agrees_with_qemu(&elf));
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_model_restores_the_flag_of_a_saturating_conversion() {
    let source = r#"#include <fenv.h>
        #include <stdio.h>
        int main(void) {
            volatile double level = 1e30;
            fenv_t environment;
            fexcept_t flags;
            feholdexcept(&environment);
            volatile int class = level;
            feupdateenv(&environment);
            fegetexceptflag(&flags, FE_ALL_EXCEPT), feclearexcept(FE_ALL_EXCEPT);
            fesetexceptflag(&flags, FE_INVALID);
            printf("%d %d", class, fetestexcept(FE_ALL_EXCEPT));
        }"#;
    let elf = compile_source("gerdt-cc", "c", source);
    assert_eq!(run_model(&elf, "").as_deref(), Ok("2147483647 16"));
    assert!(agrees_with_qemu(&elf));
}

#[test]
#[ignore = "needs gfortran-riscv64-linux-gnu and qemu-riscv64"]
#[should_panic(expected = "known issue classified-nan-fails-job")]
fn a_fortran_model_classifies_a_nan_without_a_declaration() {
    let source = "use ieee_arithmetic
        integer(8), volatile :: bits = -1
        print *, ieee_is_finite(transfer(bits, 1d0))
        end";
    let elf = compile_source("gerdt-fortran", "f90", source);
    assert!(agrees_with_qemu(&elf), "known issue classified-nan-fails-job");
}

#[test]
#[ignore = "needs clang and gcc-riscv64-linux-gnu"]
fn a_classified_constant_initializes_a_static_variable() {
    let source = r#"#include <math.h>
        #include <stdio.h>
        static const int flags[] = {isinf(-INFINITY), isfinite(1.0), isnormal(0.0f)};
        int main(void) {
            volatile float numbers[] = {-INFINITY, NAN}, *next = numbers;
            int sign = isinf(*next++);
            printf("%d %d %d %d %d %d", flags[0], flags[1], flags[2], sign, finite(*next), isinff(*next));
        }"#;
    for compiler in ["gerdt-cc", "gerdt-clang"] {
        let elf = compile_source(compiler, "c", source);
        assert_eq!(run_model(&elf, "").as_deref(), Ok("-1 1 0 -1 0 0"), "{compiler}");
    }
}
