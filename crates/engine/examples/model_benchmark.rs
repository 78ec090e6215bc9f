//! Runs one command line of a model several times in one process, and prints each job's CPU time.
//! That of the first includes loading the program.
//!
//! `model_benchmark JOB_COUNT RESULT_TAR MODEL_ELF DATA_DIRECTORY [ARGUMENT]...`
//!
//! The variables `HANDLES_NANS`, `OPTIONAL_PATHS` and `READ_TO_END_PATHS` hold its declarations. Commas separate paths.
//! `MEMORY_BYTES` replaces the default.

use std::collections::BTreeSet;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::{env, fs, io};

use cpu_time::ProcessTime;
use gerdt_engine::{Cancellation, Engine, Execution, JobDefinition, LoadedProgram, SnapshotCache};
use gerdt_vm::dataset::Dataset;
use gerdt_vm::{DEFAULT_STRIDE, Declarations, MAX_SEGMENT_COUNT, MachineConfig, Status};

const SNAPSHOT_CACHE_BYTES: u64 = 256 << 20;

/// Returns the path after `prefix` and the content of everything in `directory`.
fn list_files(directory: &Path, prefix: &str) -> io::Result<Vec<(String, Vec<u8>)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let path = format!("{prefix}{}", entry.file_name().display());
        if entry.path().is_dir() {
            files.extend(list_files(&entry.path(), &format!("{path}/"))?);
        } else {
            files.push((path, fs::read(entry.path())?));
        }
    }
    if files.is_empty() && !prefix.is_empty() {
        files.push((prefix.into(), Vec::new()));
    }
    Ok(files)
}

fn read_paths(variable: &str) -> BTreeSet<String> {
    env::var(variable).unwrap_or_default().split_terminator(',').map(String::from).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [job_count, result_path, elf_path, data_directory, arguments @ ..] = &arguments[..] else {
        return Err("expected JOB_COUNT RESULT_TAR MODEL_ELF DATA_DIRECTORY [ARGUMENT]...".into());
    };
    let declarations = Declarations {
        default_payout: Some(0),
        handles_nans: env::var_os("HANDLES_NANS").is_some(),
        optional_paths: read_paths("OPTIONAL_PATHS"),
        read_to_end_paths: read_paths("READ_TO_END_PATHS"),
        output_paths: ["*".into()].into(),
        ..Declarations::default()
    };
    let model = declarations.encode_model(&fs::read(elf_path)?);
    let dataset = Dataset::from_files(list_files(data_directory.as_ref(), "")?)?;
    let mut start = ProcessTime::now();
    let program = LoadedProgram::load(&model, Engine::default())?;
    let memory_bytes = env::var("MEMORY_BYTES")
        .map_or(Ok(program.get_default_memory_bytes()), |text| text.parse())?;
    let job = JobDefinition {
        program,
        config: MachineConfig {
            step_limit: MAX_SEGMENT_COUNT * DEFAULT_STRIDE,
            memory_bytes,
            dataset: Some(dataset.get_root()),
            arguments: arguments.to_vec(),
            ..MachineConfig::default()
        },
        data: None,
        dataset: Some(Arc::new(dataset)),
        stride: DEFAULT_STRIDE,
    };
    for _ in 0..job_count.parse()? {
        let execution =
            Execution::new(job.clone(), SnapshotCache::new(SNAPSHOT_CACHE_BYTES).into())?;
        let output = execution.compute_trace(&Cancellation::default())?;
        println!(
            "cpu_s {:.3} commitment_s {:.3} steps {} rejections {}",
            start.elapsed().as_secs_f64(),
            execution.get_commitment_time().as_secs_f64(),
            output.cpu.step_count,
            job.program.get_rejection_count(),
        );
        if output.cpu.status != Status::Halted {
            eprintln!("{}", String::from_utf8_lossy(&output.standard_error));
            return Err(output.cpu.status.to_string().into());
        }
        fs::write(result_path, output.result)?;
        start = ProcessTime::now();
    }
    Ok(())
}
