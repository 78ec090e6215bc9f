//! `gerdt job show`

use super::batch::BatchArgument;
use crate::{context::Context, output::warn_without_quorum};
use anyhow::Result;
use gerdt_client::{JobDetails, TimelineEntry, WaitReason};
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
        let Self::Show { batch, job_id } = self;
        let (client, number) = batch.open_batch(context).await?;
        let details = client.fetch_job_details(client.find_job(number, &job_id).await?).await?;
        let waiting_for = client.fetch_wait_reasons(&details).await?;
        let view = JobView { timeline: details.create_timeline(), details, waiting_for };
        context.print_data(&view, |stdout| write_job(stdout, &view.details, &view.waiting_for))?;
        warn_without_quorum(&client).await;
        Ok(())
    }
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
    writeln!(output, "status       {}", job.status)?;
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
