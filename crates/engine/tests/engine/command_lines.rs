//! Jobs with arguments, a dataset, scratch files, output files and a payout routine.

use std::fs;
use std::io::Read;
use std::process::Command;
use std::sync::{Arc, LazyLock};

use gerdt_engine::*;
use gerdt_types::Interval;
use gerdt_vm::dataset::Dataset;
use gerdt_vm::{Declarations, MachineConfig, Status, Trap, Violation, verify_step};
use rand::RngExt;

use crate::differential::{compute_output, for_each_seed};
use crate::guests::{GUESTS_DIRECTORY, compile_guest};
use crate::support::{create_execution, create_reference};

static MODEL: LazyLock<Vec<u8>> =
    LazyLock::new(|| compile_guest("gerdt-cc", &["tests/file_system.c"]));
static ROUTINE: LazyLock<Vec<u8>> =
    LazyLock::new(|| compile_guest("gerdt-cc", &["-DROUTINE", "-O0", "tests/file_system.c"]));

fn list_files() -> Vec<(&'static str, Vec<u8>)> {
    let large = (0..2_500_000u32).map(|index| (index % 253) as u8).collect();
    let texts = [
        ("tiles/0", "text\n"),
        ("tiles/deep/0", "cut"),
        ("tiles-2", "\n"),
        ("tiles.bin", "\0\x01"),
    ];
    let texts = texts.into_iter().chain([("nothing", ""), ("empty/", "")]);
    texts.map(|(path, text)| (path, text.into())).chain([("tiles/large", large)]).collect()
}

fn create_job(model: &[u8], dataset: Dataset, arguments: &str, input: &str) -> JobDefinition {
    let program = LoadedProgram::load(model, Engine::default()).unwrap();
    let config = MachineConfig {
        step_limit: 1 << 36,
        memory_bytes: program.get_default_memory_bytes(),
        input: input.into(),
        data: None,
        dataset: Some(dataset.get_root()),
        arguments: arguments.split(' ').map(String::from).collect(),
    };
    JobDefinition { program, config, data: None, dataset: Some(Arc::new(dataset)), stride: 1 << 26 }
}

fn create_command(declarations: &Declarations, arguments: &str) -> (Vec<u8>, JobDefinition) {
    let model =
        Declarations { default_payout: Some(0), ..declarations.clone() }.encode_model(&MODEL);
    let job = create_job(&model, Dataset::from_files(list_files()).unwrap(), arguments, "input");
    (model, job)
}

fn run_command(declarations: &Declarations, arguments: &str) -> JobOutput {
    compute_output(create_command(declarations, arguments).1)
}

fn get_text(declarations: &Declarations, arguments: &str) -> String {
    let output = run_command(declarations, arguments);
    assert_eq!(
        output.cpu.status,
        Status::Halted,
        "{arguments}: {}",
        output.standard_error.escape_ascii()
    );
    String::from_utf8(output.result).unwrap()
}

fn assert_failure(declarations: &Declarations, arguments: &str, trap: Trap, message: &str) {
    let output = run_command(declarations, arguments);
    assert_eq!(output.cpu.status, Status::Trapped(trap), "{arguments}");
    let log = String::from_utf8(output.standard_error).unwrap();
    assert!(log.trim_end().ends_with(message), "{arguments}: {log}");
}

fn create_lenient_declarations(pattern: &str) -> Declarations {
    let [optional_paths, read_to_end_paths] = [(); 2].map(|()| [pattern.into()].into());
    Declarations { optional_paths, read_to_end_paths, ..Declarations::default() }
}

pub fn write_executable(elf: &[u8]) -> tempfile::TempPath {
    let program = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&program, elf).unwrap();
    fs::set_permissions(&program, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    program
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn random_system_calls_agree_with_qemu() {
    let program = write_executable(&MODEL);
    let (_, job) = create_command(&create_lenient_declarations("*"), "");
    for_each_seed(12, |rng| {
        let directory = tempfile::tempdir().unwrap();
        for (path, bytes) in list_files() {
            fs::create_dir_all(directory.path().join(path.rsplit_once('/').unwrap_or_default().0))
                .unwrap();
            if !path.ends_with('/') {
                fs::write(directory.path().join(path), bytes).unwrap();
            }
        }
        let mut job = job.clone();
        job.config.arguments = vec!["random".into(), rng.random::<u16>().to_string()];
        let mut qemu = Command::new("qemu-riscv64");
        let expected = qemu
            .arg(&program)
            .args(&job.config.arguments)
            .current_dir(&directory)
            .output()
            .unwrap();
        let actual = compute_output(job);
        assert_eq!(
            (actual.cpu.status, expected.status.code()),
            (Status::Halted, Some(0)),
            "{}",
            actual.standard_error.escape_ascii()
        );
        let [actual, expected] =
            [actual.result, expected.stdout].map(|bytes| String::from_utf8(bytes).unwrap());
        let lines = Vec::from_iter(actual.lines().zip(expected.lines()));
        for pair in lines.windows(2) {
            assert_eq!(pair[1].0, pair[1].1, "after {}", pair[0].0);
        }
        assert!(actual == expected && actual.lines().count() > 400);
    });
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_job_gets_its_arguments_and_the_declared_environment() {
    let declarations = Declarations {
        environment: [("A".into(), "b=c d".into())].into(),
        ..Declarations::default()
    };
    assert_eq!(
        get_text(&declarations, "print Köln print  variable A variable PATH"),
        "[Köln][][b=c d][unset]"
    );
    let environment = (0..600).map(|index| (index.to_string(), String::new())).collect();
    let (_, mut job) =
        create_command(&Declarations { environment, ..Declarations::default() }, "print x exit 0");
    job.config.arguments.resize(4 + 3985, String::new());
    assert_eq!(compute_output(job.clone()).result, b"[x]");
    job.config.arguments.push(String::new());
    assert!(Execution::new(job, SnapshotCache::new(0).into()).is_err());
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn an_absent_path_fails_the_job_unless_it_is_optional() {
    let (strict, absent) = (Declarations::default(), Violation::AbsentPath.to_trap());
    for (arguments, path) in [
        ("read tiles/1", "tiles/1"),
        ("read /tiles/./x/../0", "tiles/x"),
        ("stat tiles/1", "tiles/1"),
        ("stat tiles/1 write tiles/1", "tiles/1"),
        ("stat tiles/a mkdir tiles/a", "tiles/a"),
        ("open_and_read tiles/1", "tiles/1"),
        ("write tiles/a/b", "tiles/a"),
    ] {
        assert_failure(&strict, arguments, absent, &format!("no file named {path}"));
        for pattern in ["*", "tiles", "t*s/*"] {
            assert_eq!(
                run_command(&create_lenient_declarations(pattern), arguments).cpu.status,
                Status::Halted
            );
        }
        assert_eq!(
            run_command(&create_lenient_declarations("tile"), arguments).cpu.status,
            Status::Trapped(absent)
        );
    }
    assert_failure(&create_lenient_declarations("*"), "read ../tiles/0", absent, "../tiles/0");
    let arguments = "remove old write x mkdir a write a/b read a/b read /x temporary fileXXXXXX";
    assert_eq!(get_text(&strict, arguments), "[a/b][x][7]");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn an_absent_input_fails_the_job_even_if_the_model_then_creates_it() {
    let absent = Violation::AbsentPath.to_trap();
    let declare_output =
        |path: &str| Declarations { output_paths: [path.into()].into(), ..Declarations::default() };
    let openings = ["r", "a", "a+", "wx"].map(|mode| format!("open_restart_in_mode {mode}"));
    for test in openings.iter().map(String::as_str).chain(["stat restart"]) {
        let arguments = format!("{test} write restart pay 5");
        for declarations in [Declarations::default(), declare_output("*")] {
            assert_failure(&declarations, &arguments, absent, "no file named restart");
        }
        for declarations in [create_lenient_declarations("restart"), declare_output("restart")] {
            assert_eq!(run_command(&declarations, &arguments).trace.terminal_state.payout, 5);
        }
    }
    assert_failure(&declare_output("tiles"), "stat tiles/1 write tiles/1", absent, "tiles/1");
    assert_failure(&declare_output("restart"), "open_and_read restart", absent, "restart");
    let unwritten = Violation::AbsentOutput.to_trap();
    assert_failure(&declare_output("tiles/0"), "read tiles/0", unwritten, "tiles/0");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn only_a_text_or_a_declared_file_of_a_dataset_may_be_read_to_its_end() {
    let strict = Declarations::default();
    assert_eq!(get_text(&strict, "read tiles/0 map tiles/0"), "[text\n][0]");
    for (path, offset) in [("tiles/deep/0", 3), ("nothing", 0)] {
        assert_failure(
            &strict,
            &format!("read {path}"),
            Violation::EndOfFile { offset }.to_trap(),
            path,
        );
    }
    for path in ["tiles/deep/0", "tiles/large"] {
        assert_failure(&strict, &format!("map {path}"), Violation::EndOfMapping.to_trap(), "");
    }
    assert_eq!(
        get_text(&create_lenient_declarations("tiles"), "read tiles/deep/0 map tiles/large"),
        "[cut][0]"
    );
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_job_cannot_change_its_dataset_or_exceed_its_memory_with_files() {
    for (arguments, expected) in [
        ("write tiles/0", "changes a read-only file"),
        ("remove tiles/0", "changes a read-only file"),
        ("remove empty", "changes a read-only file"),
        ("fill 70", "out of memory"),
    ] {
        let status = run_command(&Declarations::default(), arguments).cpu.status;
        assert!(status.to_string().contains(expected), "{arguments}: {status}");
    }
    get_text(&Declarations::default(), "fill 50 fill 50 remove large fill 1");
}

fn unpack_result(result: &[u8]) -> Vec<(String, String)> {
    let read_member = |entry: std::io::Result<tar::Entry<_>>| {
        let (mut entry, mut text) = (entry.unwrap(), String::new());
        entry.read_to_string(&mut text).unwrap();
        (entry.path().unwrap().to_str().unwrap().into(), text)
    };
    tar::Archive::new(result).entries().unwrap().map(read_member).collect()
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn the_declared_output_files_are_the_result() {
    let mut declarations = Declarations {
        output_paths: ["*.out".into(), "d".into()].into(),
        ..Declarations::default()
    };
    let long_paths = [97, 98, 99, 200]
        .map(|length| format!("d/{}", "é".repeat(length / 2) + &"x".repeat(length % 2)));
    let paths = [&["b.out".into(), "a.out".into()], &long_paths[..]].concat();
    let arguments =
        format!("print log mkdir d write a.out2 write d2 write {}", paths.join(" write "));
    let output = run_command(&declarations, &arguments);
    assert_eq!(
        unpack_result(&output.result),
        Vec::from_iter(paths.into_iter().map(|path| (path.clone(), path)))
    );
    assert_eq!(output.standard_error, b"[log]");
    assert_failure(
        &declarations,
        "mkdir d write a.out",
        Violation::AbsentOutput.to_trap(),
        "no file named d",
    );
    declarations.optional_paths.insert("d".into());
    assert_eq!(unpack_result(&run_command(&declarations, "write a.out").result).len(), 1);
    declarations.output_paths = ["large".into()].into();
    assert_eq!(run_command(&declarations, "fill 31").result.len(), (31 << 20) + 3 * 512);
    assert_failure(&declarations, "fill 32", Trap::ResultTooLarge, "");
}

fn declare_routine() -> Declarations {
    Declarations { payout_routine: Some(ROUTINE.clone()), ..Declarations::default() }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_routine_starts_afresh_with_the_files_of_the_model_and_alone_sets_the_payout() {
    let declarations = declare_routine();
    let arguments = "dirty - write a read /dev/stdin pay 5 fill 9 then dirty - read a read /dev/stdin read /dev/stdout pay 6";
    let output = run_command(&declarations, arguments);
    assert_eq!(String::from_utf8(output.result).unwrap(), "[7][input][7][a][input][[7][input]]");
    assert_eq!(output.trace.terminal_state.payout, 6);
    assert_eq!(run_command(&declarations, "pay 5 then").trace.terminal_state.payout, 0);
    assert_failure(&declarations, "exit 3 then pay 6", Trap::ExitCode(3), "");
    assert_failure(&declarations, "pay 5 then exit 4", Trap::ExitCode(4), "");
    assert_failure(&declarations, "then read a", Violation::AbsentPath.to_trap(), "named a");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn a_routine_inherits_no_digit_of_the_payout_file() {
    let declarations = declare_routine();
    for mode in ["w", "a", "a+", "r+"] {
        let output = run_command(&declarations, &format!("pay 500 then pay_7_in_mode {mode}"));
        assert_eq!(output.trace.terminal_state.payout, 7, "{mode}");
    }
    let (arguments, absent) = ("pay 5 then read payout_minor_units", Violation::AbsentPath);
    assert_failure(&declarations, arguments, absent.to_trap(), "the model's payout_minor_units");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_routine_finds_the_same_part_of_an_unflushed_file_as_under_qemu() {
    let (directory, arguments) = (tempfile::tempdir().unwrap(), "abandon a then size a");
    let [_, expected] = [&MODEL, &ROUTINE].map(|elf| {
        let mut qemu = Command::new("qemu-riscv64");
        let program = write_executable(elf);
        qemu.arg(&program).args(arguments.split(' ')).current_dir(&directory).output().unwrap()
    });
    assert_eq!(expected.stdout, b"[4096]");
    assert_eq!(get_text(&declare_routine(), arguments), "[4096]");
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn the_start_of_a_routine_agrees_in_traces_dissections_witnesses_and_replays() {
    // The second has the shorter code, so its RAM starts below the model's.
    let swapped = Declarations {
        payout_routine: Some(MODEL.clone()),
        default_payout: Some(0),
        ..Declarations::default()
    };
    let (model, job) =
        create_command(&declare_routine(), "write a fill 1 then read a fill 1 pay 6");
    let swapped_model = swapped.encode_model(&ROUTINE);
    let swapped_job = create_job(
        &swapped_model,
        Dataset::from_files(list_files()).unwrap(),
        "read a fill 1 pay 6 then write a fill 1",
        "",
    );
    for (model, job) in [(model, job), (swapped_model, swapped_job)] {
        let (mut reference, cancellation) =
            (create_reference(&model, &job), Cancellation::default());
        let mut start_step = 0;
        for stride in [1 << 20, 1 << 12, 1 << 6, 1] {
            while let mut machine = reference.clone()
                && let () = machine.run_steps(stride)
                && !machine.get_cpu().runs_routine()
            {
                (reference, start_step) = (machine, start_step + stride);
            }
        }
        let mut terminal = reference.clone();
        terminal.run_until(u64::MAX);
        assert_eq!(terminal.get_terminal_state().unwrap().payout, 6);
        let execution = create_execution(&job);
        assert_eq!(
            Some(execution.compute_trace(&cancellation).unwrap().trace.terminal_state),
            terminal.get_terminal_state()
        );

        let mut machine = create_reference(&model, &job);
        for (part_steps, first_step) in
            [(1, start_step - 7), (50, start_step - 399), (30_000, start_step - 100_000)]
        {
            let interval = Interval { start: first_step, end: first_step + 16 * part_steps };
            let hashes = execution.compute_dissection(interval, 16, &cancellation).unwrap();
            machine
                .import_state(&execution.export_state(first_step, &cancellation).unwrap())
                .unwrap();
            for (index, expected) in (0..).zip(hashes) {
                let (state, start_hash) = (machine.export_state(), machine.compute_hash());
                let witness = execution
                    .create_witness(first_step + index * part_steps, &cancellation)
                    .unwrap();
                assert_eq!(witness, machine.create_witness());
                machine.run_steps(1);
                assert_eq!(verify_step(&start_hash, &witness), Ok(machine.compute_hash()));
                machine.run_steps(part_steps - 1);
                assert_eq!(machine.compute_hash(), expected, "{part_steps} {index}");
                let actual = replay_segment(&job, &state, start_hash, 1 << 30, &cancellation);
                assert_eq!(actual.unwrap(), terminal.compute_hash());
            }
        }
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
fn the_example_pays_by_its_table_of_depths() {
    let payout_routine = Some(compile_guest("gerdt-cc", &["examples/depth_payout.c"]));
    let model = Declarations { payout_routine, ..Declarations::default() }
        .encode_model(&compile_guest("gerdt-cc", &["examples/ponding.c"]));
    let pay_site = |site: &str| {
        let read_file =
            |path| (path, fs::read(format!("{GUESTS_DIRECTORY}/examples/river/{path}")).unwrap());
        let dataset =
            Dataset::from_files(["tiles/west.asc", "depth_table.txt"].map(read_file)).unwrap();
        let job = create_job(
            &model,
            dataset,
            "tiles/west.asc 3.4 depths.asc",
            &format!("depths.asc {site} 1000000"),
        );
        compute_output(job).trace.terminal_state.get_outcome().unwrap().get_payout().ok()
    };
    let actual = ["5 25", "25 25", "25 15", "35 15", "35 5", "45 5"].map(pay_site);
    assert_eq!(actual, [Some(0), Some(100_000), Some(750_000), Some(1_000_000), None, None]);
}
