//! `gerdt vm run`

use super::model::ModelArguments;
use crate::{context::Context, currency::CurrencyArgument, output, output_files::OutputDirectory};
use anyhow::Result;
use gerdt_client::files::{AtomicFile, read_file};
use gerdt_engine::{
    Cancellation, Engine, Execution, JobDefinition, JobOutput, LoadedProgram, SnapshotCache,
};
use gerdt_types::{Amount, Hash};
use gerdt_vm::{DEFAULT_STRIDE, MAX_INPUT_BYTES, MachineConfig, Status, Trap, compute_stride};
use serde::Serialize;
use std::{io::Write as _, path::PathBuf};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one program locally and print its standard error, and its final state as JSON; a guest's failure is not an error
    Run(Arguments),
}

#[derive(clap::Args)]
pub struct Arguments {
    /// A static RV64GC executable
    program: PathBuf,
    /// How instructions are executed; `interpreter` runs on every processor
    #[arg(long, default_value_t)]
    engine: Engine,
    /// The job's input as text
    #[arg(long, value_name = "TEXT", conflicts_with = "input_file")]
    input: Option<String>,
    /// The job's input as a file
    #[arg(long, value_name = "FILE")]
    input_file: Option<PathBuf>,
    /// The program's arguments, separated by spaces; quotes keep one together
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    arguments: Option<gerdt_jobs_file::Arguments>,
    #[command(flatten)]
    model: ModelArguments,
    /// Stop with status step_limit after this many steps
    #[arg(long, value_name = "STEPS", default_value_t = 100_000_000_000)]
    step_limit: u64,
    /// RAM size [default: the program's static data plus 64 MiB]
    #[arg(long, value_name = "BYTES")]
    memory_bytes: Option<u64>,
    /// Write the result's bytes to this file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write the --output-file files into this new directory
    #[arg(long, value_name = "DIRECTORY", requires = "output_paths")]
    output_dir: Option<PathBuf>,
    #[command(flatten)]
    currency: CurrencyArgument,
}

#[derive(Serialize)]
struct Report {
    /// `halted` for any exit code.
    status: &'static str,
    /// Why the job would settle as failed.
    failure: Option<String>,
    step_count: u64,
    payout: Amount,
    result_bytes: u64,
    result_root: Hash,
    state_hash: Hash,
    pc: u64,
    registers: [u64; 32],
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        self.currency.initialize_format(context)?;
        let file = self.output.as_deref().map(AtomicFile::create).transpose()?;
        let directory = self.output_dir.as_deref().map(OutputDirectory::create).transpose()?;
        let execution = Execution::new(self.load_job()?, SnapshotCache::new(0).into())?;
        let JobOutput { trace, result, standard_error, cpu } =
            execution.compute_trace(&Cancellation::default())?;
        std::io::stderr().write_all(&standard_error)?;
        let state = trace.terminal_state;
        if let Some(file) = file {
            file.commit(|output| output.write_all(&result))?;
        }
        if let Some(directory) = directory.filter(|_| state.status == Status::Halted) {
            directory.unpack_result(&result)?;
        }
        let status = match state.status {
            Status::Halted | Status::Trapped(Trap::ExitCode(_)) => "halted",
            Status::Trapped(_) => "trapped",
            Status::StepLimit | Status::Running => "step_limit",
        };
        let payout = state.get_outcome()?.get_payout();
        let report = Report {
            status,
            failure: payout.err().map(|failure| failure.to_string()),
            step_count: state.step_count,
            payout: Amount(payout.unwrap_or(0)),
            result_bytes: state.result_bytes,
            result_root: state.result_root,
            state_hash: state.compute_hash(),
            pc: cpu.pc,
            registers: cpu.registers,
        };
        let json = serde_json::to_string_pretty(&report)?;
        output::write_stdout(|stdout| writeln!(stdout, "{json}"))
    }

    fn load_job(&self) -> Result<JobDefinition> {
        let files = self.model.load_files(None)?;
        let model = self.model.load_model(&self.program, &files)?;
        let program = LoadedProgram::load(&model, self.engine)?;
        let input = match &self.input_file {
            Some(path) => read_file(path, MAX_INPUT_BYTES)?,
            None => self.input.clone().unwrap_or_default().into_bytes(),
        };
        let config = MachineConfig {
            step_limit: self.step_limit,
            memory_bytes: self.memory_bytes.unwrap_or(program.get_default_memory_bytes()),
            input,
            data: files.get_data_commitment(),
            dataset: files.get_dataset_root(),
            arguments: self.arguments.clone().unwrap_or_default().words,
        };
        Ok(JobDefinition {
            program,
            config,
            data: files.data,
            dataset: files.dataset,
            stride: compute_stride(self.step_limit, DEFAULT_STRIDE),
        })
    }
}
