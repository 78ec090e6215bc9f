//! `gerdt demo`

use super::job::write_job;
use crate::{context::Context, output::print_message, progress::Progress};
use anyhow::{Context as _, Result};
use gerdt_client::{BatchRequest, Client, JobDetails, ReportRow, Signer, files::AtomicFile};
use gerdt_devnet::{Devnet, DevnetOptions};
use gerdt_testkit::{adversary::list_liars, bench::JobOptions};
use gerdt_types::{Amount, BatchNumber, JobId};
use std::{
    io::{self, Write},
    path::PathBuf,
};

const JOB_COUNT: u32 = 6;
const JOB_SEED: u64 = 2;
/// A job runs only about as many steps as requested; this keeps each above 10^8.
const MIN_STEPS: u64 = 110_000_000;
const MAX_STEPS: u64 = 200_000_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write the payouts
    #[arg(long, value_name = "FILE", default_value = "demo-payouts.csv")]
    output: PathBuf,
}

#[derive(serde::Serialize)]
struct Summary {
    disputed_job: JobDetails,
    jobs: Vec<ReportRow>,
    output: PathBuf,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let file = AtomicFile::create(&self.output)?;
        let options = DevnetOptions {
            executor_count: 3,
            executor_behaviors: list_liars(1),
            ..Default::default()
        };
        let DevnetOptions { validator_count, executor_count, watcher_count, .. } = options;
        print_message(format_args!(
            "Starting {validator_count} validators, {executor_count} executors (one lies) and {watcher_count} watchers"
        ));
        let directory = tempfile::TempDir::with_prefix("gerdt-")?;
        let devnet = Devnet::launch(&std::env::current_exe()?, directory.path(), &options).await?;
        let (client, submitter) = (devnet.create_client()?, devnet.load_submitter()?);
        let batch = tokio::select! {
            result = settle_batch(&client, &submitter) => result?,
            error = devnet.wait_for_node_exit() => return Err(error),
        };
        let jobs = client.fetch_report(batch).await?.value;
        let index =
            jobs.iter().position(|row| row.eliminated_claims > 0).context("no lie was caught")?;
        let disputed_job = client.fetch_job_details(JobId { batch, index: index as u32 }).await?;
        file.commit(|output| gerdt_jobs_file::write_csv(output, &ReportRow::COLUMNS, &jobs))?;
        let summary = Summary { disputed_job, jobs, output: self.output };
        context.print_data(&summary, |stdout| write_summary(stdout, &summary))
    }
}

async fn settle_batch(client: &Client, submitter: &Signer) -> Result<BatchNumber> {
    print_message(format_args!("Submitting {JOB_COUNT} jobs of at least 10^8 steps"));
    let options = JobOptions {
        job_count: JOB_COUNT,
        min_steps: MIN_STEPS,
        max_steps: MAX_STEPS,
        ..Default::default()
    };
    let list = options.load_jobs(JOB_SEED)?;
    let request = BatchRequest {
        rates: Default::default(),
        event: None,
        name: "demo".into(),
        jobs: list.jobs,
        programs: list.programs,
        verifiers: vec![submitter.get_account()],
    };
    let number = client.submit_batch(submitter, &request, drop).await?.number;
    let progress = Progress::new("jobs settled", JOB_COUNT.into());
    let settlement = client.wait_for_batch(number, |update| match update {
        Ok(batch) => progress.set_count(batch.settled_count.into()),
        Err(error) => progress.print_message(format_args!("waiting: {error}")),
    });
    settlement.await?;
    Ok(number)
}

fn write_summary(output: &mut dyn Write, summary: &Summary) -> io::Result<()> {
    writeln!(output, "\nA watcher caught the lying executor:\n")?;
    write_job(output, &summary.disputed_job, &[])?;
    writeln!(output, "\njob     beneficiary   status       payout  lies caught")?;
    for ReportRow { job_id, beneficiary, status, payout, eliminated_claims, .. } in &summary.jobs {
        let payout = payout.unwrap_or_default();
        writeln!(
            output,
            "{job_id:<7} {beneficiary:<13} {status:<6} {payout:>12} {eliminated_claims:>12}"
        )?;
    }
    let total_payout: Amount = summary.jobs.iter().filter_map(|row| row.payout).sum();
    writeln!(output, "\nWrote payouts of {total_payout} to {}", summary.output.display())
}
