//! `gerdt job`

use super::batch::BatchArgument;
use crate::{context::Context, output::warn_without_quorum};
use anyhow::{Result, ensure};
use gerdt_client::{JobDetails, TimelineEntry, WaitReason};
use gerdt_types::{Action, Amount, Refusal, compute_extension_price, limits::MAX_EXTENSION_COUNT};
use serde::Serialize;
use std::io::{self, Write};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a job's outcome or what it is waiting for, its claims and timeline, with each dispute narrowing to one instruction
    Show {
        #[command(flatten)]
        batch: BatchArgument,
        /// The job_id of its row in the jobs file
        job_id: String,
    },
    /// Pay the validators' replay of a claimed job, which makes it final and verified; safe to interrupt and repeat
    Replay {
        #[command(flatten)]
        batch: BatchArgument,
        /// The job_id of its row in the jobs file
        job_id: String,
        /// The most to pay, such as 1250.50, beside transaction fees [default: only print the price]
        #[arg(long)]
        max_price: Option<String>,
    },
}

#[derive(Serialize)]
struct ReplayView {
    /// That of the extensions that the job had left (C10).
    price: Amount,
    is_requested: bool,
}

#[derive(Serialize)]
struct JobView {
    #[serde(flatten)]
    details: JobDetails,
    timeline: Vec<TimelineEntry>,
    waiting_for: Vec<WaitReason>,
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Show { batch, job_id } => show_job(batch, &job_id, context).await,
            Self::Replay { batch, job_id, max_price } => {
                buy_replay(batch, &job_id, max_price, context).await
            }
        }
    }
}

/// Buys the remaining extensions of the job's window. The last one requests the replay.
async fn buy_replay(
    batch: BatchArgument,
    job_id: &str,
    max_price: Option<String>,
    context: &Context,
) -> Result<()> {
    let (client, number) = batch.open_batch(context).await?;
    let id = client.find_job(number, job_id).await?;
    let (_, mut job) = client.fetch_job(id).await?.value;
    let price =
        compute_extension_price(job.full_extension_price, job.extension_count..MAX_EXTENSION_COUNT);
    if job.extension_count < MAX_EXTENSION_COUNT {
        ensure!(!job.has_ended(), "job {job_id} is already {}", job.status);
        ensure!(job.defender.is_some(), "job {job_id} has no standing claim yet");
    }
    if let Some(max_price) = max_price {
        let max_price: Amount = max_price.parse()?;
        ensure!(
            price <= max_price,
            "the replay costs {price}, which exceeds --max-price {max_price}"
        );
        let signer = context.load_client_config()?.load_signer()?;
        while job.extension_count < MAX_EXTENSION_COUNT {
            let deadline_height = job.window_deadline_height.unwrap_or(0);
            let outcome = client
                .submit_action(&signer, Action::ExtendWindow { job: id, deadline_height })
                .await;
            (_, job) = client.fetch_job(id).await?.value;
            // Another account's extension or a new leading trace has replaced that deadline.
            let is_obsolete = job.window_deadline_height > Some(deadline_height)
                && outcome
                    .as_ref()
                    .is_err_and(|error| error.get_refusal() == Some(&Refusal::Duplicate));
            // Its last extension may even have settled the job before this one is judged.
            if !is_obsolete && job.extension_count < MAX_EXTENSION_COUNT {
                outcome?;
            }
        }
    }
    let is_requested = job.extension_count == MAX_EXTENSION_COUNT;
    context.print_data(&ReplayView { price, is_requested }, |stdout| match is_requested {
        true => writeln!(stdout, "the replay of job {job_id} is paid for"),
        false => writeln!(stdout, "the replay costs {price}; pass --max-price to buy it"),
    })
}

async fn show_job(batch: BatchArgument, job_id: &str, context: &Context) -> Result<()> {
    let (client, number) = batch.open_batch(context).await?;
    let details = client.fetch_job_details(client.find_job(number, job_id).await?).await?;
    let waiting_for = client.fetch_wait_reasons(&details).await?;
    let view = JobView { timeline: details.create_timeline(), details, waiting_for };
    context.print_data(&view, |stdout| write_job(stdout, &view.details, &view.waiting_for))?;
    warn_without_quorum(&client).await;
    Ok(())
}

/// Writes the text form of `gerdt job show`.
pub fn write_job(
    output: &mut dyn Write,
    details: &JobDetails,
    reasons: &[WaitReason],
) -> io::Result<()> {
    let JobDetails { spec, job, .. } = details;
    writeln!(output, "job          {}", spec.name)?;
    writeln!(output, "beneficiary  {}", spec.beneficiary)?;
    writeln!(output, "status       {}", job.describe_status())?;
    writeln!(output, "height       {}", details.height)?;
    writeln!(output, "limit        {}", spec.limit)?;
    if let Some(settlement) = &job.settlement {
        let outcome = &settlement.outcome;
        writeln!(output, "payout       {}", settlement.payout)?;
        if let (true, Ok(payout)) = (settlement.is_capped(), outcome.get_payout()) {
            writeln!(output, "capped from  {}", gerdt_types::Amount(payout))?;
        }
        if let Some(failure) = settlement.describe_failure() {
            writeln!(output, "failure      {failure}")?;
        }
        writeln!(output, "verified     {}", settlement.is_verified)?;
        writeln!(output, "run          {} after {} steps", outcome.status, outcome.step_count)?;
        writeln!(
            output,
            "result       {} bytes, root {}",
            outcome.result_bytes, outcome.result_root
        )?;
    }
    for reason in reasons {
        writeln!(output, "waiting for  {reason}")?;
    }
    writeln!(output, "storage      {}", details.storage)?;
    writeln!(
        output,
        "claims       {} ({} eliminated)",
        job.claim_count, job.eliminated_claim_count
    )?;
    writeln!(output, "\n  height  event")?;
    for TimelineEntry { height, description, .. } in details.create_timeline() {
        writeln!(output, "{height:>8}  {description}")?;
    }
    Ok(())
}
