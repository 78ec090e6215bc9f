//! `gerdt payment hold` and `gerdt payment release`

use crate::{commands::batch::BatchArgument, context::Context, output::print_message};
use anyhow::Result;
use gerdt_client::{DecisionSummary, JobSelection, PaymentState};
use gerdt_types::PaymentDecision::{
    self, Hold, Release, ReleaseDuplicate, ReleaseUnverified, ReleaseUnverifiedDuplicate,
};

#[derive(clap::Args)]
pub struct HoldArguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// The jobs to hold; they need not be final yet
    #[arg(value_name = "JOB_ID", required_unless_present = "all_ambiguous")]
    job_ids: Vec<String>,
    /// Hold every job in the state `ambiguous`
    #[arg(long, conflicts_with = "job_ids")]
    all_ambiguous: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("jobs").required(true))]
pub struct ReleaseArguments {
    #[command(flatten)]
    batch: BatchArgument,
    /// The jobs to release
    #[arg(value_name = "JOB_ID", group = "jobs")]
    job_ids: Vec<String>,
    /// Pay these jobs even if no verifier has confirmed their result
    #[arg(long)]
    unverified: bool,
    /// Release every final, unverified job that is not held; that closes those without a payout
    #[arg(long, group = "jobs", conflicts_with = "duplicate")]
    all_unverified: bool,
    /// Pay these jobs even if another batch has paid them
    #[arg(long)]
    duplicate: bool,
    /// Pay again every job in the state `duplicate`
    #[arg(long, group = "jobs", conflicts_with = "unverified")]
    all_duplicates: bool,
    /// Pay in full every job in the state `ambiguous`
    #[arg(long, group = "jobs", conflicts_with = "unverified")]
    all_ambiguous: bool,
    /// Release every job that only the abort of its batch holds
    #[arg(long, group = "jobs")]
    all_finished: bool,
    /// Release every job that is held through a hold of its id in another batch of its event
    #[arg(long, group = "jobs")]
    all_inherited: bool,
}

impl HoldArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let selection = match self.all_ambiguous {
            true => JobSelection::State(PaymentState::Ambiguous),
            false => JobSelection::Ids(self.job_ids),
        };
        decide_payments(context, &self.batch, &selection, Hold).await
    }
}

impl ReleaseArguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let decision = match (self.unverified, self.duplicate) {
            (false, false) => Release,
            (true, false) => ReleaseUnverified,
            (false, true) => ReleaseDuplicate,
            (true, true) => ReleaseUnverifiedDuplicate,
        };
        // A duplicate or ambiguous job is verified, or the owner has already accepted it unverified.
        let (selection, decision) = if self.all_unverified {
            (JobSelection::State(PaymentState::Unverified), ReleaseUnverified)
        } else if self.all_duplicates {
            (JobSelection::State(PaymentState::Duplicate), ReleaseUnverifiedDuplicate)
        } else if self.all_ambiguous {
            (JobSelection::State(PaymentState::Ambiguous), ReleaseUnverifiedDuplicate)
        } else if self.all_finished {
            (JobSelection::Finished, decision)
        } else if self.all_inherited {
            (JobSelection::InheritedHolds, decision)
        } else {
            (JobSelection::Ids(self.job_ids), decision)
        };
        decide_payments(context, &self.batch, &selection, decision).await
    }
}

async fn decide_payments(
    context: &Context,
    batch: &BatchArgument,
    selection: &JobSelection,
    decision: PaymentDecision,
) -> Result<()> {
    let signer = context.load_client_config()?.load_signer()?;
    let (client, number) = batch.open_batch(context).await?;
    let summary = client.decide_payments(&signer, number, selection, decision).await?;
    let DecisionSummary { payment_count, unverified_count, duplicate_count, height, .. } = summary;
    if unverified_count > 0 {
        print_message(format_args!(
            "warning: {unverified_count} job(s) settled unverified and stay unpaid without --unverified"
        ));
    }
    if duplicate_count > 0 {
        print_message(format_args!(
            "warning: another batch has paid or contradicts {duplicate_count} job(s), so no run pays them without --duplicate"
        ));
    }
    let verb = if decision == Hold { "held" } else { "released" };
    context.print_data(&summary, |stdout| {
        writeln!(stdout, "{verb} {payment_count} payment(s) at height {height}")
    })
}
