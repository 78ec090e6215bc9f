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
    #[arg(value_name = "JOB_ID", required_unless_present_any = ["all_unverified", "all_duplicates"])]
    job_ids: Vec<String>,
    /// Pay these jobs even if no verifier has confirmed their result
    #[arg(long)]
    unverified: bool,
    /// Release every final, unverified job that is not held; that closes those without a payout
    #[arg(long, conflicts_with_all = ["job_ids", "duplicate"])]
    all_unverified: bool,
    /// Pay these jobs even if another batch has paid them
    #[arg(long)]
    duplicate: bool,
    /// Pay again every job in the state `duplicate`
    #[arg(long, conflicts_with_all = ["job_ids", "unverified", "all_unverified"])]
    all_duplicates: bool,
}

impl HoldArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let signer = context.load_client_config()?.load_signer()?;
        let (client, number) = self.batch.open_batch(context).await?;
        let summary = client.decide_payments(&signer, number, &self.job_ids, PaymentDecision::Hold);
        print_summary(context, summary.await?)
    }
}

impl ReleaseArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let signer = context.load_client_config()?.load_signer()?;
        let (client, number) = self.batch.open_batch(context).await?;
        let summary = if self.all_unverified {
            client.release_all_unverified(&signer, number).await?
        } else if self.all_duplicates {
            client.release_all_duplicates(&signer, number).await?
        } else {
            let decision = PaymentDecision::create_release(self.unverified, self.duplicate);
            client.decide_payments(&signer, number, &self.job_ids, decision).await?
        };
        print_summary(context, summary)
    }
}

fn print_summary(context: &Context, summary: DecisionSummary) -> Result<()> {
    let DecisionSummary { decision, payment_count, unverified_count, duplicate_count, height } =
        summary;
    if unverified_count > 0 {
        print_message(format_args!(
            "warning: {unverified_count} job(s) settled unverified and stay unpaid without --unverified"
        ));
    }
    if duplicate_count > 0 {
        print_message(format_args!(
            "warning: another batch has paid {duplicate_count} job(s), so no run pays them without --duplicate"
        ));
    }
    let verb = if decision == PaymentDecision::Hold { "held" } else { "released" };
    context.print_data(&summary, |stdout| {
        writeln!(stdout, "{verb} {payment_count} payment(s) at height {height}")
    })
}
