//! `gerdt batch`, and the arguments that name a batch or a jobs file.

mod abort;
mod cancel;
mod list;
mod plan;
mod report;
mod run_local;
pub mod submit;
mod wait;

pub use report::print_report;

use super::model::ModelArguments;
use crate::{
    context::{Context, block_on},
    output::print_message,
};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::Client;
use gerdt_jobs_file::{
    ColumnDeclarations, ColumnMapping, ControlTotals, JobList, JobsFileOptions, ProgramOptions,
    read_jobs_with_options,
};
use gerdt_sample::validate_sample;
use gerdt_types::{BatchNumber, Genesis, limits::MAX_STEP_LIMIT};
use gerdt_vm::JobFiles;
use std::{
    fs,
    path::{Path, PathBuf},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a file of jobs on the ledger; safe to interrupt and repeat
    Submit(submit::Arguments),
    /// Release the escrow of a partly submitted batch; its submitted jobs still settle
    Cancel(BatchArgument),
    /// Withdraw every job that has no claim yet, which frees the executors; safe to repeat
    Abort(BatchArgument),
    /// Print the owner's batches and their progress as CSV, oldest first
    List,
    /// Wait until every job of a batch is final, failed or aborted
    Wait(wait::Arguments),
    /// Print every job's status and payout as CSV, verified and complete
    Report(report::Arguments),
    /// Run the jobs on this machine and print the same CSV, with no network
    RunLocal(run_local::Arguments),
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Submit(arguments) => block_on(arguments.run(context)),
            Self::Cancel(batch) => block_on(cancel::cancel_batch(batch, context)),
            Self::Abort(batch) => block_on(abort::abort_batch(batch, context)),
            Self::List => block_on(list::list_batches(context)),
            Self::Wait(arguments) => block_on(arguments.run(context)),
            Self::Report(arguments) => block_on(arguments.run(context)),
            Self::RunLocal(arguments) => arguments.run(context),
        }
    }
}

/// The positional argument of every command that reads a batch.
#[derive(clap::Args)]
pub struct BatchArgument {
    /// The batch, as named at submission
    #[arg(value_name = "ID")]
    pub batch_id: String,
}

impl BatchArgument {
    /// Creates a client and finds the batch among those of the configured owner.
    pub async fn open_batch(&self, context: &Context) -> Result<(Client, BatchNumber)> {
        let config = context.load_client_config()?;
        let client = config.create_client()?;
        let number = client.find_batch(config.resolve_batch_owner()?, &self.batch_id).await?;
        Ok((client, number))
    }
}

#[derive(clap::Args, Default)]
pub struct JobsFileArguments {
    /// The jobs, as CSV, .xlsx or Parquet: job_id,beneficiary,limit and optionally steps,seed,kernel,result_bytes
    #[arg(value_name = "JOBS_FILE")]
    pub jobs_file: PathBuf,
    /// Run this RISC-V program; the columns are then job_id,beneficiary,limit,step_limit,input,arguments
    #[arg(long, value_name = "ELF")]
    pub program: Option<PathBuf>,
    #[command(flatten)]
    pub model: ModelArguments,
    /// Accept long numeric ids that end in zeros, as if a spreadsheet had rounded them
    #[arg(long)]
    pub allow_zeroed_ids: bool,
    /// Accept ids that look like formatted numbers or quoted text, or in a short file like IBANs
    #[arg(long)]
    pub allow_unusual_ids: bool,
    /// State that rows with one policy_id are one policy, although payers and beneficiaries differ
    #[arg(long)]
    pub allow_shared_policies: bool,
    /// Read the column NAME from the file's column HEADING; repeat job_id, input or arguments to join columns
    #[arg(long = "column", value_name = "NAME=HEADING")]
    pub columns: Vec<ColumnMapping>,
    /// State that this column has no effect on a payout; '*' states it for all other columns
    #[arg(long = "ignore-column", value_name = "HEADING")]
    pub ignored_columns: Vec<String>,
    /// The step_limit of each job whose row has none, such as 5e9
    #[arg(long, value_name = "STEPS", requires = "program", value_parser = parse_rate)]
    pub step_limit: Option<u64>,
    /// The priority of each job whose row has none; an account's jobs of priority 9 run first, and of 0 last
    #[arg(long, value_name = "0-9", default_value_t = 0)]
    pub priority: u8,
    /// Refuse the file unless it has exactly this many jobs
    #[arg(long, value_name = "COUNT")]
    pub expect_job_count: Option<u64>,
    /// Refuse the file unless its limits sum to exactly this amount
    #[arg(long, value_name = "AMOUNT")]
    pub expect_total_limit: Option<String>,
    /// Submit to a production chain without --expect-job-count and --expect-total-limit
    #[arg(long)]
    pub no_control_totals: bool,
}

impl JobsFileArguments {
    /// Reads the files and checks a sample of the jobs. `options` holds what the chain states, and
    /// `genesis` is absent unless the jobs are for submission.
    pub fn load_jobs(
        &self,
        options: JobsFileOptions,
        genesis: Option<&Genesis>,
        allows_failures: bool,
    ) -> Result<(JobList, JobFiles)> {
        let files = self.model.load_files(genesis)?;
        let program = self.program.as_deref().map(|path| {
            let elf = match options.is_migrated_batch {
                true => self.model.load_migrated_model(path)?,
                false => self.model.load_model(path, &files)?,
            };
            add_path_context(path, || {
                Ok(ProgramOptions::new(elf, files.get_data_commitment())?
                    .with_dataset(files.get_dataset_root()))
            })
        });
        let program = program.transpose()?;
        let options = self.complete_options(options)?;
        let list = add_path_context(&self.jobs_file, || {
            let file = fs::File::open(&self.jobs_file)?;
            let list = read_jobs_with_options(file, program, &options)?;
            ensure!(!list.jobs.is_empty(), "the file has a header but no jobs");
            Ok(list)
        })?;
        match self.program {
            // The batch has fixed its jobs, and the sample could run them on another machine version.
            Some(_) if options.is_migrated_batch || options.is_recorded(&list) => {}
            Some(_) => validate_sample(&list, &files, allows_failures)?,
            None => print_message("no --program: these jobs run built-in test workloads"),
        }
        Ok((list, files))
    }

    fn complete_options(&self, options: JobsFileOptions) -> Result<JobsFileOptions> {
        // The currency's decimals are unknown while the arguments are parsed.
        let total_limit = self.expect_total_limit.as_deref().map(str::parse).transpose();
        let total_limit = total_limit.context("invalid --expect-total-limit")?;
        Ok(JobsFileOptions {
            allows_zeroed_ids: self.allow_zeroed_ids,
            allows_unusual_ids: self.allow_unusual_ids,
            allows_shared_policies: self.allow_shared_policies,
            step_limit: self.step_limit,
            priority: self.priority,
            declarations: ColumnDeclarations {
                mappings: self.columns.clone(),
                ignored_headings: self.ignored_columns.clone(),
            },
            control_totals: ControlTotals {
                job_count: self.expect_job_count,
                total_limit,
                is_waived: self.no_control_totals,
            },
            ..options
        })
    }
}

/// Parses steps, or steps per second, such as `2500000000` or `2.5e9`.
pub fn parse_rate(text: &str) -> Result<u64> {
    let rate = text.parse::<f64>()?;
    ensure!((1.0..=MAX_STEP_LIMIT as f64).contains(&rate), "expected 1 to {MAX_STEP_LIMIT}");
    Ok(rate as u64)
}

/// Runs `operation`, and names `path` in its error.
pub fn add_path_context<T>(path: &Path, operation: impl FnOnce() -> Result<T>) -> Result<T> {
    operation().with_context(|| path.display().to_string())
}
