//! `gerdt payment approve` and `cancel`

use crate::{commands::batch::BatchArgument, context::Context};
use anyhow::Result;
use gerdt_payments::RunFindings;
use gerdt_settlement::{RunReview, VoteRequest, vote_on_run};
use gerdt_types::RunVerdict;
use std::{
    io::{self, Write},
    path::PathBuf,
};

#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// The run, as named at its export
    #[arg(long, value_name = "RUN")]
    run_id: String,
    /// Check and show the run with its votes, and do not vote
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct ApproveArguments {
    #[command(flatten)]
    run: RunArguments,
    /// Your own copy of the bank details, which the run's accounts must equal
    #[arg(long, value_name = "FILE")]
    bank_details: Option<PathBuf>,
    /// The row of --bank-details that holds the paying account, for pain001
    #[arg(long, value_name = "REFERENCE", requires = "bank_details")]
    debtor: Option<String>,
    /// Refuse the run unless its payments sum to exactly this amount
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<String>,
}

impl RunArguments {
    fn into_request(self, verdict: RunVerdict) -> VoteRequest {
        VoteRequest {
            batch_id: self.batch.batch_id,
            run_id: self.run_id,
            verdict,
            bank_details_path: None,
            debtor: None,
            expected_total: None,
            is_dry_run: self.dry_run,
        }
    }

    pub async fn cancel_run(self, context: &Context) -> Result<()> {
        submit_vote(context, self.into_request(RunVerdict::Cancel)).await
    }
}

impl ApproveArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let request = VoteRequest {
            bank_details_path: self.bank_details,
            debtor: self.debtor,
            expected_total: self.expect_total,
            ..self.run.into_request(RunVerdict::Approve)
        };
        submit_vote(context, request).await
    }
}

async fn submit_vote(context: &Context, request: VoteRequest) -> Result<()> {
    let config = context.load_client_config()?;
    let review = vote_on_run(&config.create_client()?, &config, &request).await?;
    context.print_data(&review, |stdout| write_review(stdout, &review, request.verdict))
}

fn write_review(output: &mut dyn Write, review: &RunReview, verdict: RunVerdict) -> io::Result<()> {
    let RunReview { run_id, payment_count, total, currency, state, height, .. } = review;
    writeln!(output, "run {run_id}: {payment_count} payment(s), {total} {currency}")?;
    writeln!(output, "digest     {}", review.digest)?;
    review.event.iter().try_for_each(|event| writeln!(output, "batch      {event}"))?;
    review.models.iter().try_for_each(|model| writeln!(output, "model      {model}"))?;
    review.verifiers.iter().try_for_each(|account| writeln!(output, "verifier   {account}"))?;
    review.files.iter().try_for_each(|file| writeln!(output, "file       {file}"))?;
    let RunFindings {
        unverified_count,
        single_execution_count,
        additional_count,
        repeated_count,
        corrected_count,
        aborted_count,
    } = review.findings;
    for (count, finding) in [
        (unverified_count, "are released without verification"),
        (single_execution_count, "were executed by fewer than two parties"),
        (additional_count, "are on top of another batch's payment"),
        (repeated_count, "are of jobs that an earlier run had too"),
        (corrected_count, "are of jobs that a later batch corrects"),
        (aborted_count, "are of a batch that was aborted after the run"),
    ] {
        if count > 0 {
            writeln!(output, "note       {count} payment(s) {finding}")?;
        }
    }
    let label = if verdict == RunVerdict::Approve { "approved" } else { "cancelled" };
    review.voters.iter().try_for_each(|key| writeln!(output, "{label:10} by {key}"))?;
    write!(output, "state      {state} at height {height}")?;
    match review.missing_vote_count {
        0 => writeln!(output),
        count => writeln!(output, "; it is {label} after {count} more vote(s)"),
    }
}
