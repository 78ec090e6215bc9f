//! `gerdt payment hold` and `gerdt payment release`

use crate::{commands::batch::BatchArgument, context::Context};
use anyhow::Result;
use gerdt_client::PaymentState;
use gerdt_types::PaymentDecision;
use serde_json::json;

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
    let observed_height = client.get_height();
    let mut job_indexes = Vec::new();
    for name in job_ids {
        job_indexes.push(client.find_job(number, name).await?.index);
    }
    if job_ids.is_empty() {
        let payments = (0..).zip(client.fetch_payments(number).await?);
        let unverified = payments.filter(|(_, payment)| payment.state == PaymentState::Unverified);
        job_indexes = unverified.map(|(index, _)| index).collect();
    }
    client.control_payments(&signer, number, &job_indexes, decision, observed_height).await?;
    let (payment_count, height) = (job_indexes.len(), client.get_height());
    let summary = json!({ "decision": decision, "payment_count": payment_count, "height": height });
    let verb = if decision == PaymentDecision::Hold { "held" } else { "released" };
    context.print_data(&summary, |stdout| {
        writeln!(stdout, "{verb} {payment_count} payment(s) at height {height}")
    })
}
