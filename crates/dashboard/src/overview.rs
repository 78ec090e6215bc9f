//! A batch's totals, and what keeps it from finishing.

use crate::{
    network::NetworkView,
    projection::{Progress, Projection},
    snapshot::{BatchSnapshot, DisplayStatus},
};
use gerdt_client::{PaymentState, SubmissionState, WaitReason};
use gerdt_types::{Amount, JobStatus};
use jiff::civil::Time;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Total {
    pub count: usize,
    pub value: Amount,
}

#[derive(Default, Serialize)]
pub struct Overview {
    /// How long ago the ledger was known to be in this state.
    age_s: f64,
    /// The Unix time of the projection, which replaces the browser's.
    now_s: f64,
    job_count: u32,
    settled_count: usize,
    /// Jobs that are neither settled nor aborted, submitted or not.
    unsettled_count: usize,
    /// Those, and the jobs that need a release or a declaration.
    blocking_count: usize,
    fraud_count: usize,
    /// The batch whose cut-off applies, because this one is its retry.
    retry_of: Option<String>,
    /// The limits of the jobs that a cancellation has dropped. The ledger does not keep their number.
    cancelled_limit: Option<Amount>,
    totals: BTreeMap<DisplayStatus, Total>,
    payments: BTreeMap<PaymentState, Total>,
    runs: BTreeMap<String, Total>,
    blockers: Vec<String>,
    /// Conditions that block a job only if its first claim is wrong.
    projection: Projection,
}

impl Total {
    pub fn add_job(&mut self, value: Amount) {
        self.count += 1;
        self.value += value;
    }
}

impl Overview {
    pub fn new(snapshot: &BatchSnapshot, network: &NetworkView, now_s: f64, cutoff: Time) -> Self {
        let get_time_s = |height| snapshot.block_times.get(&height).map(|ms| *ms as f64 / 1000.0);
        let (mut overview, mut progress) = (Self { now_s, ..Self::default() }, Progress::default());
        let (mut added_count, mut added_limit) = (0, Amount::ZERO);
        for view in snapshot.iter_jobs() {
            let (status, payout, limit) = (view.get_status(), view.get_payout(), view.spec.limit);
            let has_payout = matches!(
                status,
                DisplayStatus::Unverified | DisplayStatus::Ledger(JobStatus::Final)
            );
            overview.totals.entry(status).or_default().add_job(if has_payout {
                payout
            } else {
                limit
            });
            let value = view.payment_amount;
            overview.payments.entry(view.payment).or_default().add_job(value);
            if let (PaymentState::Exported, Some(run_id)) = (view.payment, view.payment_source) {
                overview.runs.entry(run_id.clone()).or_default().add_job(value);
            }
            progress.has_failures |= view.job.has_failed();
            overview.blocking_count += usize::from(view.is_blocking());
            overview.fraud_count += usize::from(view.job.eliminated_claim_count > 0);
            if let Some(settlement) = &view.job.settlement {
                overview.settled_count += 1;
                progress
                    .settlements
                    .extend(get_time_s(settlement.height).map(|time_s| (time_s, payout)));
            } else if !view.job.has_ended() {
                overview.unsettled_count += 1;
                progress.unsettled_limit += limit;
            }
            (added_count, added_limit) = (added_count + 1, added_limit + limit);
        }
        let batch = &snapshot.batch;
        let missing_limit = batch.spec.total_limit - added_limit;
        overview.job_count = added_count;
        if batch.added_count < batch.spec.job_count {
            overview.job_count = batch.spec.job_count;
            let missing_count = (batch.spec.job_count - added_count) as usize;
            overview.unsettled_count += missing_count;
            overview.blocking_count += missing_count;
            progress.unsettled_limit += missing_limit;
        } else if snapshot.submission == SubmissionState::Cancelled
            || snapshot.submission == SubmissionState::Aborted && missing_limit > Amount::ZERO
        {
            overview.cancelled_limit = Some(missing_limit);
        }
        overview.age_s = snapshot
            .fetch_time
            .elapsed()
            .as_secs_f64()
            .max(network.progress_time.elapsed().as_secs_f64());
        overview.blockers = overview.list_blockers(snapshot, network);
        progress.settlements.sort_by(|left, right| left.0.total_cmp(&right.0));
        progress.created_s = get_time_s(batch.created_height);
        if let Some((name, time_ms)) = &snapshot.first_attempt {
            overview.retry_of = Some(name.clone());
            progress.first_attempt_s = Some(*time_ms as f64 / 1000.0);
        }
        progress.has_payable_jobs = overview.payments.contains_key(&PaymentState::Payable);
        progress.has_held_jobs = overview.payments.contains_key(&PaymentState::Held);
        progress.unsettled_count = overview.unsettled_count;
        progress.is_incomplete =
            matches!(snapshot.submission, SubmissionState::Cancelled | SubmissionState::Aborted);
        progress.has_pending_lookup = overview.payments.contains_key(&PaymentState::Unexported);
        progress.is_blocked = !overview.blockers.is_empty();
        overview.projection = Projection::new(&progress, now_s, cutoff);
        overview
    }

    /// Names each condition under which a job cannot be paid until somebody acts.
    fn list_blockers(&self, snapshot: &BatchSnapshot, network: &NetworkView) -> Vec<String> {
        let mut blockers = Vec::new();
        let (spec, added_count) = (&snapshot.batch.spec, snapshot.batch.added_count);
        if self.unsettled_count > 0 {
            if !network.has_quorum {
                blockers.push("The validators have no quorum.".to_owned());
            } else if network.has_stalled_lane {
                blockers.push("Deadlines do not expire; see `gerdt status`.".to_owned());
            }
            if added_count < spec.job_count {
                blockers.push(format!(
                    "Only {added_count} of {} jobs are submitted. If no submission is running, repeat or cancel it.",
                    spec.job_count
                ));
            }
            blockers.extend(snapshot.shortages.iter().map(describe_shortage));
            if spec.verifiers.is_empty() {
                blockers
                    .push("The batch has no verifier, so its jobs will need a release.".to_owned());
            }
        }
        let count = snapshot.iter_jobs().filter(|view| view.needs_release()).count();
        if count > 0 {
            blockers
                .push(format!("{count} unverified job(s) stay unpaid until they are released."));
        }
        if let Some(Total { count, .. }) = self.payments.get(&PaymentState::Ambiguous) {
            blockers.push(format!("{count} ambiguous job(s) need an answer; `gerdt payment export --dry-run` asks the question."));
        }
        blockers
    }
}

fn describe_shortage(reason: &WaitReason) -> String {
    match reason {
        WaitReason::NoExecutor => "No executor takes leases.".to_owned(),
        WaitReason::Lease { bond } => format!("No executor has the funds for a bond of {bond}."),
        WaitReason::NoWatcher { verifier } => {
            format!("Verifier {verifier:.8} has no running watcher that can check the batch.")
        }
        reason => format!("Jobs wait for {reason}."),
    }
}
