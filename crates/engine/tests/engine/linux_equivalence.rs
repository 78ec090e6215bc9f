//! Generated sequences of system calls over generated directory trees give what they give under qemu-user.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::SystemTime;

use gerdt_engine::{Engine, JobDefinition, JobOutput, LoadedProgram};
use gerdt_vm::dataset::Dataset;
use gerdt_vm::{
    Declarations, JobFiles, MachineConfig, MachineVersion, SharedData, Status, Violation,
};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::command_lines::write_executable;
use crate::differential::{compute_output, for_each_seed};
use crate::guests::compile_guest;

static PROGRAMS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    ["-DMODEL", "-DROUTINE"]
        .map(|name| compile_guest("gerdt-cc", &[name, "tests/scripted_calls.c"]))
});

const SEED_COUNT: u64 = 200;
const PAYOUT_NAME: &str = "payout_minor_units";
/// The runtime treats most of these specially somewhere.
const DATA_NAMES: [&str; 9] =
    ["proc", "sys", "dev", "etc", "tmp", "data", "null", "tiles", "tiles.bin"];
/// No dataset has these, so a job may change them.
const SCRATCH_NAMES: [&str; 3] = ["a", "b", "c"];
const SIZES: [usize; 7] = [0, 1, 255, 4096, 4097, 70_000, 600_000];
/// These change their path, which therefore ends in one of [`SCRATCH_NAMES`].
const CHANGING_OPERATIONS: &str = "create truncate chmod remove rename write_file rewrite copy";
const OTHER_OPERATIONS: &str = "open dup dup3 fcntl read pread write pwrite lseek ioctl poll ftruncate \
    fstat stat statx mode mtime access readlink mkdir list list_inodes list_parent chdir read_file tmpfile \
    pay pay_atomically stack map unmap map_file";

/// A path that ends with a slash is an empty directory.
type Files = BTreeMap<String, Vec<u8>>;

struct Case {
    files: Files,
    /// Whether `files` is only a data file, or nothing.
    is_flat: bool,
    has_routine: bool,
    script: String,
}

fn generate_bytes(rng: &mut ChaCha8Rng) -> Vec<u8> {
    Vec::from_iter((0..*SIZES.choose(rng).unwrap()).map(|index| (index % 253) as u8))
}

fn generate_tree(rng: &mut ChaCha8Rng, prefix: &str, depth: u32, files: &mut Files) {
    let name_count = rng.random_range(usize::from(depth == 0)..5);
    if name_count == 0 {
        files.insert(prefix.into(), Vec::new());
    }
    for name in DATA_NAMES.sample(rng, name_count) {
        match depth < 2 && rng.random() {
            true => generate_tree(rng, &format!("{prefix}{name}/"), depth + 1, files),
            false => drop(files.insert(format!("{prefix}{name}"), generate_bytes(rng))),
        }
    }
}

/// Returns a path that never leaves the initial working directory, and often exists. Unless it `is_odd`, it starts
/// with a directory of `files`, and only its last component can be absent.
fn generate_path(rng: &mut ChaCha8Rng, files: &Files, is_changed: bool, is_odd: bool) -> String {
    let known_path = Vec::from_iter(files.keys()).choose(rng).map_or("", |path| path);
    let mut components = Vec::from_iter(known_path.split('/').filter(|name| !name.is_empty()));
    components.truncate(if rng.random() { 0 } else { rng.random_range(0..4) });
    if !is_odd && files.contains_key(&components.join("/")) && (is_changed || rng.random()) {
        components.pop();
    }
    while is_odd && rng.random_ratio(1, 4) {
        let names = if rng.random() { &SCRATCH_NAMES[..] } else { &DATA_NAMES };
        components.push(names.choose(rng).unwrap());
        components.extend(rng.random_ratio(1, 8).then_some(".."));
    }
    if is_changed
        || (is_odd || !files.contains_key(&components.join("/"))) && rng.random_ratio(1, 3)
    {
        components.push(SCRATCH_NAMES.choose(rng).unwrap());
    }
    let prefix = if is_odd && rng.random_ratio(1, 3) { "@" } else { "./" };
    let suffix =
        if is_odd && rng.random_ratio(1, 8) { *["/", "/."].choose(rng).unwrap() } else { "" };
    format!("{prefix}{}{suffix}", components.join("/"))
}

fn generate_temporary_path(rng: &mut ChaCha8Rng) -> String {
    let name_count = rng.random_range(1..3);
    format!("%{}", Vec::from_iter(SCRATCH_NAMES.sample(rng, name_count).copied()).join("/"))
}

fn list_operations() -> impl Iterator<Item = &'static str> {
    CHANGING_OPERATIONS.split(' ').chain(OTHER_OPERATIONS.split(' '))
}

/// Mixed cases can miss an operation, so each also gets one of its own, with plain paths and a routine.
fn for_each_case(run_case: impl Fn(&Case)) {
    for_each_seed(SEED_COUNT, |rng| run_case(&generate_case(rng, None)));
    for operation in list_operations() {
        run_case(&generate_case(&mut ChaCha8Rng::seed_from_u64(0), Some(operation)));
    }
}

fn generate_case(rng: &mut ChaCha8Rng, only_operation: Option<&'static str>) -> Case {
    let (mut files, is_flat) = (Files::new(), rng.random_ratio(1, 3));
    let has_routine = only_operation.is_some() || rng.random();
    match is_flat {
        true => files.extend(
            Some(generate_bytes(rng))
                .filter(|bytes| !bytes.is_empty())
                .map(|bytes| ("data".into(), bytes)),
        ),
        false => generate_tree(rng, "", 0, &mut files),
    }
    // With few operations a sequence gets deep, and one difference does not hide all others.
    let operation_count = *[2, 4, 8, 24].choose(rng).unwrap();
    let mut operations = match only_operation {
        Some(operation) => vec![operation],
        None => list_operations().sample(rng, operation_count),
    };
    operations.extend(["write_file", "read_file"]);
    if operations.contains(&"unmap") {
        operations.extend(["map", "unmap"]);
    }
    operations.extend(operations.contains(&"pay").then_some("chdir"));
    let has_odd_paths = only_operation.is_none() && rng.random();
    let uses_temporary_directory = only_operation.is_none() && rng.random_ratio(1, 4);
    let first_payout_index = if has_routine || rng.random() { 250 } else { 0 };
    let mut script = String::new();
    for index in 0..300 {
        let operation = match *operations.choose(rng).unwrap() {
            _ if has_routine && index == 150 => "then",
            // A routine finds the model's payout emptied.
            "pay" | "pay_atomically" if index < first_payout_index => "stat",
            operation => operation,
        };
        let is_changed = CHANGING_OPERATIONS.split(' ').any(|name| name == operation);
        let [path, other_path] =
            [is_changed, true].map(|is_changed| {
                match uses_temporary_directory && rng.random_ratio(1, 4) {
                    true if operation != "chdir" => generate_temporary_path(rng),
                    _ => generate_path(rng, &files, is_changed, has_odd_paths),
                }
            });
        let (slot, size, choice) =
            (rng.random_range(0..4), SIZES.choose(rng).unwrap(), rng.random_range(0..960));
        script += &format!("{operation} {path} {other_path} {slot} {size} {choice}\n");
    }
    Case { files, is_flat, has_routine, script }
}

fn write_tree(files: &Files, root: &Path) {
    for (name, bytes) in [("/", &Vec::new())]
        .into_iter()
        .chain(files.iter().map(|(name, bytes)| (name.as_str(), bytes)))
    {
        let parent_name = name.rsplit_once('/').unwrap_or_default().0;
        fs::create_dir_all(root.join(parent_name)).unwrap();
        for directory in Path::new(parent_name).ancestors() {
            fs::set_permissions(root.join(directory), Permissions::from_mode(0o755)).unwrap();
        }
        if !name.ends_with('/') {
            fs::write(root.join(name), bytes).unwrap();
            let file = File::open(root.join(name)).unwrap();
            file.set_permissions(Permissions::from_mode(0o644)).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        }
    }
}

fn find_payout(directory: &Path) -> Option<u64> {
    let text = fs::read_to_string(directory.join(PAYOUT_NAME)).ok();
    text.map(|text| text.parse().unwrap()).or_else(|| {
        fs::read_dir(directory).ok()?.find_map(|entry| find_payout(&entry.unwrap().path()))
    })
}

/// Returns the log, the payout, and whether that is only in a subdirectory.
fn run_under_qemu(case: &Case) -> (String, u64, bool) {
    let directory = tempfile::tempdir().unwrap();
    let [root, script_path] = ["root", "script"].map(|name| directory.path().join(name));
    write_tree(&case.files, &root);
    fs::write(&script_path, &case.script).unwrap();
    let mut log = String::new();
    for elf in &PROGRAMS[..1 + usize::from(case.has_routine)] {
        let (mut qemu, program) = (Command::new("qemu-riscv64"), write_executable(elf));
        // The reservation keeps qemu's own memory out of the ranges that the program unmaps twice.
        qemu.args(["-R", "1G"]).arg(&program).stdin(File::open(&script_path).unwrap());
        qemu.env("SCRATCH_DIRECTORY", directory.path().join("scratch"));
        let output = qemu.current_dir(&root).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        log += str::from_utf8(&output.stderr).unwrap();
    }
    let payout = find_payout(&root);
    (log, payout.unwrap_or(0), payout.is_some() && !root.join(PAYOUT_NAME).exists())
}

pub fn run_job(model: &[u8], version: MachineVersion, input: &str, files: JobFiles) -> JobOutput {
    let program = LoadedProgram::load_for_version(model, version, Engine::default()).unwrap();
    let config = MachineConfig {
        step_limit: 1 << 40,
        memory_bytes: program.get_default_memory_bytes(),
        input: input.into(),
        data: files.get_data_commitment(),
        dataset: files.get_dataset_root(),
        arguments: Vec::new(),
    };
    let JobFiles { data, dataset } = files;
    compute_output(JobDefinition { program, config, data, dataset, stride: 1 << 30 })
}

fn run_on_machine(case: &Case, version: MachineVersion) -> JobOutput {
    let [optional_paths, read_to_end_paths] = [(); 2].map(|()| ["*".into()].into());
    let declarations = Declarations {
        default_payout: Some(0),
        optional_paths,
        read_to_end_paths,
        payout_routine: case.has_routine.then(|| PROGRAMS[1].clone()),
        ..Declarations::default()
    };
    let files = match case.is_flat {
        true => case
            .files
            .get("data")
            .map(|bytes| Arc::new(SharedData::new(bytes.clone()).unwrap()))
            .into(),
        false => JobFiles {
            data: None,
            dataset: Some(Dataset::from_files(case.files.clone()).unwrap().into()),
        },
    };
    run_job(&declarations.encode_model(&PROGRAMS[0]), version, &case.script, files)
}

/// Returns whether the job halted, or else its first difference that `runtime.md` does not list.
/// That starts with the name of the operation.
fn compare_with_qemu(case: &Case, version: MachineVersion) -> Result<bool, String> {
    let (expected_log, expected_payout, is_payout_nested) = run_under_qemu(case);
    let output = run_on_machine(case, version);
    let (log, status) = (String::from_utf8_lossy(&output.standard_error), output.cpu.status);
    let mut actual_lines = log.lines();
    for expected in expected_log.lines() {
        match actual_lines.next().unwrap_or_default() {
            actual if actual == expected => {}
            actual => return Err(format!("{expected}\nis on the machine\n{actual}\n{status}")),
        }
    }
    match (status, output.trace.terminal_state.payout) {
        (Status::Halted, payout) if payout == expected_payout => Ok(true),
        (Status::Trapped(trap), _)
            if is_payout_nested && trap == Violation::NestedPayout.to_trap() =>
        {
            Ok(false)
        }
        (_, payout) => Err(format!("payout is {payout}, expected {expected_payout}: {status}")),
    }
}

#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn generated_system_calls_agree_with_qemu() {
    let outcomes = Mutex::new(Vec::new());
    for_each_case(|case| {
        let result = compare_with_qemu(case, MachineVersion::V5);
        outcomes.lock().unwrap().push(result.unwrap_or_else(|difference| panic!("{difference}")));
    });
    let outcomes = outcomes.into_inner().unwrap();
    let failure_count = outcomes.iter().filter(|has_halted| !**has_halted).count();
    assert!(failure_count <= outcomes.len().div_ceil(10), "{failure_count} jobs have failed");
}

/// The generator rarely reaches this sequence.
#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_repeated_munmap_spares_the_files_that_were_written_in_between() {
    let operations = "map unmap write_file unmap map read_file".split(' ');
    let script = String::from_iter(operations.map(|name| format!("{name} a a 0 600000 7\n")));
    let case = Case { files: Files::new(), is_flat: true, has_routine: false, script };
    assert_eq!(compare_with_qemu(&case, MachineVersion::V5), Ok(true));
    assert!(compare_with_qemu(&case, MachineVersion::V4).is_err());
}

/// The generator reaches the first `stat` once in hundreds of cases.
#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_dot_names_a_removed_directory_and_removes_none() {
    let operations = "mkdir a,chdir a,remove .,remove @a/./,remove @a,mkdir @a,stat ./,list .,\
        write_file b,mkdir .,remove .,list @a";
    let script = String::from_iter(operations.split(',').map(|line| format!("{line} a 0 1 2\n")));
    let case = Case { files: Files::new(), is_flat: true, has_routine: false, script };
    assert_eq!(compare_with_qemu(&case, MachineVersion::V5), Ok(true));
}

/// The model's mappings lie above its files, and would split the memory of the routine in two.
#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn a_routine_can_map_all_memory_that_the_files_leave() {
    let operations = "map_half write_file then map_most read_file".split(' ');
    let script = String::from_iter(operations.map(|name| format!("{name} a a 0 600000 7\n")));
    let case = Case { files: Files::new(), is_flat: true, has_routine: true, script };
    assert_eq!(compare_with_qemu(&case, MachineVersion::V5), Ok(true));
    assert!(compare_with_qemu(&case, MachineVersion::V4).is_err());
}

/// A generator that found nothing in the runtime of version 4 would prove nothing about its successor.
#[test]
#[ignore = "needs gcc-riscv64-linux-gnu and qemu-riscv64"]
fn generated_system_calls_find_the_bugs_of_version_4() {
    let operations = Mutex::new(BTreeSet::new());
    for_each_case(|case| {
        if let Err(difference) = compare_with_qemu(case, MachineVersion::V4) {
            println!("{difference}\n");
            operations.lock().unwrap().insert(difference.split(' ').next().unwrap().to_owned());
        }
    });
    let operations = operations.into_inner().unwrap();
    for operation in
        ["access", "list", "list_parent", "mtime", "payout", "read_file", "rewrite", "stack"]
    {
        assert!(operations.contains(operation), "{operation} is not among {operations:?}");
    }
}
