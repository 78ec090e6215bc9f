//! `gerdt payment hold` and `gerdt payment release`

use crate::{commands::batch::BatchArgument, context::Context, output::print_message};
use anyhow::Result;
use gerdt_client::{DecisionSummary, JobSelection, PaymentState};
use gerdt_payments::{DecisionEffects, DuePayment};
use gerdt_types::PaymentDecision::{
    self, Hold, Release, ReleaseDuplicate, ReleaseUnverified, ReleaseUnverifiedDuplicate,
};
use std::io::{self, Write};

const MAX_LISTED_PAYMENT_COUNT: usize = 10;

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
    /// Pay these jobs on top of what another batch has paid so far
    #[arg(long)]
    duplicate: bool,
    /// Pay again every job in the state `duplicate`
    #[arg(long, group = "jobs", conflicts_with = "unverified")]
    all_duplicates: bool,
    /// Pay every `ambiguous` job whose beneficiary has changed. Unless the batch is a correction, the former one keeps its payment too
    #[arg(long, group = "jobs", conflicts_with = "unverified")]
    all_ambiguous: bool,
    /// Release every job that only the abort of its batch holds
    #[arg(long, group = "jobs")]
    all_finished: bool,
    /// Release every job that is held through a hold of its id in another batch of its event
    #[arg(long, group = "jobs")]
    all_inherited: bool,
    /// Confirm that the payers share the aggregate limit of every job that is `ambiguous` for that reason
    #[arg(long, group = "jobs", conflicts_with_all = ["unverified", "duplicate"])]
    all_shared: bool,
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
        let (selection, decision) = if self.all_unverified {
            (JobSelection::State(PaymentState::Unverified), ReleaseUnverified)
        } else if self.all_duplicates {
            (JobSelection::State(PaymentState::Duplicate), ReleaseDuplicate)
        } else if self.all_ambiguous {
            (JobSelection::State(PaymentState::Ambiguous), ReleaseDuplicate)
        } else if self.all_finished {
            (JobSelection::Finished, decision)
        } else if self.all_inherited {
            (JobSelection::InheritedHolds, decision)
        } else if self.all_shared {
            (JobSelection::SharedLimits, Release)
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
    let DecisionSummary { payment_count, height, effects, .. } = &summary;
    let warnings = [
        (effects.unverified_count, "settled unverified and stay unpaid without --unverified"),
        (
            effects.duplicate_count,
            "are paid by another batch, so no run pays them without --duplicate",
        ),
        (
            effects.superseded_count,
            "are superseded by a correction, so no run of this batch pays them",
        ),
        (
            effects.ambiguous_count,
            "of the batch are still ambiguous; `payment export --dry-run` asks their question",
        ),
        (
            effects.instructed_count,
            "have a payment in a recorded run. The hold stops only later runs, and approvals",
        ),
    ];
    for (count, text) in warnings.into_iter().filter(|(count, _)| *count > 0) {
        print_message(format_args!("warning: {count} job(s) {text}"));
    }
    let verb = if decision == Hold { "held" } else { "released" };
    context.print_data(&summary, |stdout| {
        writeln!(stdout, "{verb} {payment_count} payment(s) at height {height}")?;
        write_due_payments(stdout, effects)
    })
}

fn write_due_payments(output: &mut dyn Write, effects: &DecisionEffects) -> io::Result<()> {
    let DecisionEffects { due_payments, due_total, .. } = effects;
    if !due_payments.is_empty() {
        writeln!(output, "the next run pays {due_total} for {} of them", due_payments.len())?;
    }
    for DuePayment { job_id, beneficiary, due, in_addition_to } in
        due_payments.iter().take(MAX_LISTED_PAYMENT_COUNT)
    {
        let other =
            in_addition_to.as_ref().map(|other| format!(", on top of the payment to {other}"));
        writeln!(output, "  {due} to {beneficiary} for job {job_id}{}", other.unwrap_or_default())?;
    }
    if due_payments.len() > MAX_LISTED_PAYMENT_COUNT {
        writeln!(output, "  `payment list` has the others")?;
    }
    let is_second_party = |row: &&DuePayment| {
        row.in_addition_to.as_ref().is_some_and(|other| *other != row.beneficiary)
    };
    match due_payments.iter().filter(is_second_party).count() {
        0 => Ok(()),
        count => writeln!(
            output,
            "{count} job(s) pay both beneficiaries. To replace the former ones, run `payment declare` with \
             --corrects before the export"
        ),
    }
}
