//! What an export reports.

use gerdt_client::SubmissionState;
use gerdt_payments::{
    EventHistory, FileTotals, OpenReason, PaymentState, UnitConversion, validate_unambiguous,
};
use gerdt_types::{Amount, Height};
use serde::{Serialize, Serializer};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

/// A run's control totals, and the number of jobs in no run by state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExportSummary {
    pub run_id: String,
    /// That of the first file.
    pub message_id: Option<String>,
    /// Empty only if `gerdt settle` has found nothing payable.
    pub files: Vec<FileSummary>,
    /// The run's other files. The bank has rejected or returned all their payments, so they are not written.
    pub rejected_message_ids: BTreeSet<String>,
    /// A height at which the ledger has the run, unless this is a preview.
    pub height: Height,
    /// False only if this export has sent the run, so for at most one caller.
    pub is_repeat: bool,
    /// The export recorded nothing, and its file must not be paid.
    pub is_preview: bool,
    /// Whether every job that may be owed something is in a run, apart from the owner's own holds.
    pub is_complete: bool,
    /// False if each path had exactly its file already.
    pub is_file_written: bool,
    pub payment_count: usize,
    /// The sum of the files' amounts, with their decimals.
    pub total: String,
    pub currency: String,
    pub unsettled_count: usize,
    pub unverified_count: usize,
    pub held_count: usize,
    /// The part of `held_count` that only the abort of the batch holds.
    pub abort_held_count: usize,
    /// The part of `held_count` that a hold in another batch of the event holds.
    pub inherited_hold_count: usize,
    pub payable_count: usize,
    /// Jobs that a run of the event pays once it is approved.
    pub unapproved_count: usize,
    /// Jobs with a payment about which the bank's answers are in conflict.
    pub conflict_count: usize,
    pub failed_count: usize,
    /// Failed or superseded jobs whose keys have no paid result in another batch, and no hold.
    pub unresolved_count: usize,
    /// Jobs that another batch of the event has paid.
    pub duplicate_count: usize,
    pub aborted_count: usize,
    /// A new run leaves some only if they settled during the export, or a later run has paid their ids.
    pub ambiguous_count: usize,
    /// What to do about them.
    pub ambiguity: Option<String>,
    /// Always 0. Scripts for earlier releases read it.
    pub unexported_count: usize,
    /// Jobs that a correction replaces.
    pub superseded_count: usize,
    /// The overpayments under the keys of the batch's jobs, and their sum.
    pub recoverable_count: usize,
    pub recoverable_total: Amount,
    /// The jobs that aggregate limits leave partly or wholly unpaid, and the sum of those parts.
    pub over_limit_count: usize,
    pub over_limit_total: Amount,
    /// The part of `over_limit_count` whose policies a newer batch has given a higher limit.
    pub raised_limit_count: usize,
    pub submission_state: SubmissionState,
    /// The batch's other runs that have a payment.
    pub other_run_ids: BTreeSet<String>,
    /// The jobs that `min_executions` has had this export execute.
    pub executed_count: usize,
    /// Those of them whose settled outcome differs. They are held.
    pub differing_job_ids: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct FileSummary {
    #[serde(serialize_with = "serialize_path")]
    pub path: PathBuf,
    #[serde(flatten)]
    pub totals: FileTotals,
    /// False if the path had exactly this file already.
    pub is_written: bool,
}

/// The default fails for a name that is not UTF-8, and the file is written by then.
fn serialize_path<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&path.display())
}

/// What an export has done.
pub(crate) struct ExportOutcome {
    pub run_id: String,
    pub height: Height,
    pub is_repeat: bool,
    pub is_preview: bool,
    /// Each with its total.
    pub files: Vec<(FileSummary, Amount)>,
    pub rejected_message_ids: BTreeSet<String>,
    pub submission_state: SubmissionState,
    pub executed_count: usize,
    pub differing_job_ids: Vec<String>,
}

impl ExportSummary {
    pub(crate) fn new(
        history: &EventHistory,
        conversion: &UnitConversion,
        outcome: ExportOutcome,
    ) -> Self {
        let ExportOutcome { run_id, height, is_repeat, is_preview, submission_state, .. } = outcome;
        let (files, totals): (Vec<_>, Vec<_>) = outcome.files.into_iter().unzip();
        let batch = history.get_batch();
        let (payments, overpayments) =
            rayon::join(|| history.list_payments(), || history.list_overpayments());
        let mut counts = BTreeMap::<_, usize>::new();
        payments.iter().for_each(|row| *counts.entry((row.state, row.is_open)).or_default() += 1);
        let get_count = |state, is_open| counts.get(&(state, is_open)).copied().unwrap_or_default();
        let count_jobs = |state| get_count(state, false) + get_count(state, true);
        let is_recorded = batch.find_run(&run_id).is_some();
        let count_open =
            |reason| payments.iter().filter(|row| row.open_reason == Some(reason)).count();
        let other_runs = batch.runs.iter().filter(|run| {
            run.header.name != run_id && !run.payments.is_empty() && !run.is_cancelled()
        });
        let rows = batch.jobs.iter().zip(&payments);
        let abort_held_count = rows
            .filter(|(job, row)| {
                row.state == PaymentState::Held
                    && row.paid_in_batch.is_none()
                    && batch.is_held_by_abort(job)
            })
            .count();
        let mut summary = Self {
            is_complete: false,
            abort_held_count,
            inherited_hold_count: get_count(PaymentState::Held, true) - abort_held_count,
            unresolved_count: count_open(OpenReason::Unresolved),
            raised_limit_count: count_open(OpenReason::RaisedLimit),
            height,
            is_repeat,
            is_preview,
            is_file_written: files.iter().any(|file| file.is_written),
            payment_count: files.iter().map(|file| file.totals.payment_count).sum(),
            total: conversion.format.run_scoped(|| totals.into_iter().sum::<Amount>().to_string()),
            unsettled_count: count_jobs(PaymentState::Unsettled),
            unverified_count: count_jobs(PaymentState::Unverified),
            held_count: count_jobs(PaymentState::Held),
            // The preview of a new run has them all.
            payable_count: if is_recorded { count_jobs(PaymentState::Payable) } else { 0 },
            unapproved_count: history.count_unapproved_jobs(),
            conflict_count: count_open(OpenReason::Conflict),
            failed_count: count_jobs(PaymentState::Failed),
            duplicate_count: count_jobs(PaymentState::Duplicate),
            aborted_count: count_jobs(PaymentState::Aborted),
            ambiguous_count: count_jobs(PaymentState::Ambiguous),
            ambiguity: validate_unambiguous(&payments).err().map(|error| error.to_string()),
            unexported_count: 0,
            superseded_count: count_jobs(PaymentState::Superseded),
            recoverable_count: overpayments.len(),
            recoverable_total: overpayments.iter().map(|row| row.recoverable).sum(),
            over_limit_count: payments.iter().filter(|row| row.over_limit > Amount::ZERO).count(),
            over_limit_total: payments.iter().map(|row| row.over_limit).sum(),
            submission_state,
            other_run_ids: other_runs.map(|run| run.header.name.clone()).collect(),
            run_id,
            message_id: files.first().map(|file| file.totals.message_id.clone()),
            files,
            currency: conversion.currency.clone(),
            rejected_message_ids: outcome.rejected_message_ids,
            executed_count: outcome.executed_count,
            differing_job_ids: outcome.differing_job_ids,
        };
        summary.is_complete = summary.describe_omissions().is_none();
        rayon::spawn(move || drop(payments));
        summary
    }

    /// Counts the jobs that may be owed something, are in no run, and have no hold of their own.
    pub fn describe_omissions(&self) -> Option<String> {
        let counts = [
            (self.unsettled_count, "unsettled"),
            (self.unverified_count, "unverified (`payment release --all-unverified`)"),
            (self.abort_held_count, "held by the batch's abort (`payment release --all-finished`)"),
            (
                self.inherited_hold_count,
                "held through another batch (`payment release --all-inherited`)",
            ),
            (
                self.unresolved_count,
                "failed, aborted or superseded, and not paid by a retry or correction",
            ),
            (self.differing_job_ids.len(), "held, because this machine computes another outcome"),
            (self.unapproved_count, "in another run that lacks approvals"),
            (
                self.conflict_count,
                "in conflict at the bank (declare each with `payment reconcile`)",
            ),
            (
                self.raised_limit_count,
                "over an aggregate limit that a newer batch has raised (submit them with the new limit and --corrects)",
            ),
            (self.payable_count, "payable"),
            (self.ambiguous_count, "ambiguous"),
        ];
        let counts = counts.into_iter().filter(|(count, _)| *count > 0);
        counts
            .map(|(count, state)| format!("{count} {state}"))
            .reduce(|first, second| format!("{first}, {second}"))
    }
}
