//! `gerdt payment reconcile`

use crate::{
    context::Context,
    exit_status::{PARTIAL_STATUS, StatusError},
};
use anyhow::Result;
use gerdt_payments::{InstructedPayment, UnmatchedEntry};
use gerdt_settlement::{ReconcileRequest, ReconcileSummary, reconcile_payments};
use gerdt_types::escape_text;
use std::{
    io::{self, Write},
    path::PathBuf,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// A pain.002, camt.052, camt.053 or camt.054 file, or a table of payment_id,status and optionally reason,booking_date,kept_amount
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Also record the rejections that may concern a second copy, after you have ruled that out
    #[arg(long)]
    confirm_rejections: bool,
    /// Print the same report, but record nothing
    #[arg(long)]
    dry_run: bool,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let request = ReconcileRequest {
            paths: self.files,
            confirms_rejections: self.confirm_rejections,
            is_dry_run: self.dry_run,
        };
        let config = context.load_client_config()?;
        let summary = reconcile_payments(&config.create_client()?, &config, &request).await?;
        context.print_data(&summary, |stdout| write_summary(stdout, &summary))?;
        let advice = match summary.conflicts.is_empty() {
            true => "",
            false => {
                "; declare each conflict in a table of payment_id,status,booking_date: `unpaid` if the \
                 beneficiary has nothing of it at the end of that day, `reinstated` if it is paid, or \
                 `partly_paid` with a kept_amount. `payment recoverable` shows whether a later run has repeated it"
            }
        };
        match [summary.unmatched.len(), summary.conflicts.len()] {
            [0, 0] => Ok(()),
            [unmatched_count, conflict_count] => Err(StatusError::new(
                PARTIAL_STATUS,
                format!(
                    "check the {unmatched_count} unmatched and {conflict_count} conflicting entries{advice}"
                ),
            ))?,
        }
    }
}

fn write_summary(output: &mut dyn Write, summary: &ReconcileSummary) -> io::Result<()> {
    for UnmatchedEntry { file, reference, stated_amount, problem, text } in &summary.unmatched {
        let entry = [reference.as_deref(), stated_amount.as_deref(), Some(text.as_str())];
        let entry = Vec::from_iter(entry.into_iter().flatten().filter(|part| !part.is_empty()));
        writeln!(output, "unmatched: {}: [{}]: {problem}", escape_text(file), entry.join(", "))?;
    }
    for (label, payments) in [
        ("no answer", &summary.unanswered),
        ("conflict, not paid again", &summary.conflicts),
        ("released, for a new run if still owed", &summary.released),
    ] {
        payments.iter().try_for_each(|row| writeln!(output, "{label}: {}", format_payment(row)))?;
    }
    let ReconcileSummary { paid_count, accepted_count, rejected_count, returned_count, .. } =
        summary;
    writeln!(
        output,
        "{paid_count} paid, {accepted_count} accepted, {rejected_count} rejected, {returned_count} returned; \
         {} unmatched, {} in conflict, {} without an answer",
        summary.unmatched.len(),
        summary.conflicts.len(),
        summary.unanswered.len()
    )?;
    match (summary.has_new_answers, summary.is_preview) {
        (false, _) => writeln!(output, "the files add no answer to the ledger"),
        (true, true) => writeln!(output, "this is a preview: nothing was recorded"),
        (true, false) => writeln!(output, "the answers are saved at height {}", summary.height),
    }
}

pub fn format_payment(payment: &InstructedPayment) -> String {
    let InstructedPayment { batch_id, run_id, job_id, beneficiary, payment_id, amount, .. } =
        payment;
    let reason = payment.bank_reason.as_ref().map(|code| format!(" ({code})")).unwrap_or_default();
    format!(
        "{amount} to {beneficiary} for job {job_id} of batch {batch_id}, run {run_id}, id {payment_id}: {}{reason}",
        payment.bank_status
    )
}
