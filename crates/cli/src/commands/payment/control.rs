//! `gerdt payment hold` and `gerdt payment release`

use crate::{commands::batch::BatchArgument, context::Context, output::print_message};
use anyhow::Result;
use gerdt_client::DecisionSummary;
use gerdt_types::PaymentDecision;

#[derive(clap::Args)]
pub struct HoldArguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// The jobs to hold; they need not be final yet
    #[arg(value_name = "JOB_ID", required = true)]
    job_ids: Vec<String>,
}

#[derive(clap::Args)]
pub struct ReleaseArguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// The jobs to release
    #[arg(value_name = "JOB_ID", required_unless_present = "all_unverified")]
    job_ids: Vec<String>,
    /// Pay these jobs even if no verifier has confirmed their result
    #[arg(long)]
    unverified: bool,
    /// Release every final, unverified payment that is not held
    #[arg(long, conflicts_with = "job_ids")]
    all_unverified: bool,
}

impl HoldArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        apply_decision(context, &self.batch, &self.job_ids, PaymentDecision::Hold).await
    }
}

impl ReleaseArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let decision = match self.unverified || self.all_unverified {
            true => PaymentDecision::ReleaseUnverified,
            false => PaymentDecision::Release,
        };
        apply_decision(context, &self.batch, &self.job_ids, decision).await
    }
}

/// Applies `decision` to `job_ids`, or if there are none to all unverified payments.
async fn apply_decision(
    context: &Context,
    batch: &BatchArgument,
    job_ids: &[String],
    decision: PaymentDecision,
) -> Result<()> {
    let signer = context.load_client_config()?.load_signer()?;
    let (client, number) = batch.open_batch(context).await?;
    let summary = match job_ids {
        [] => client.release_all_unverified(&signer, number).await?,
        _ => client.decide_payments(&signer, number, job_ids, decision).await?,
    };
    let DecisionSummary { payment_count, unverified_count, height, .. } = summary;
    if unverified_count > 0 {
        print_message(format_args!(
            "warning: {unverified_count} job(s) settled unverified and stay unpaid without --unverified"
        ));
    }
    let verb = if decision == PaymentDecision::Hold { "held" } else { "released" };
    context.print_data(&summary, |stdout| {
        writeln!(stdout, "{verb} {payment_count} payment(s) at height {height}")
    })
}
