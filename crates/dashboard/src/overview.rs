//! A batch's totals, and what keeps it from finishing.

use crate::{
    attempts::find_corrected_batch,
    blockers::{Blocker, BlockerSource},
    network::NetworkView,
    projection::Projection,
    runs::RunSummary,
    snapshot::{BatchSnapshot, DisplayStatus},
};
use gerdt_client::{PaymentState, SubmissionState};
use gerdt_types::{Amount, Height, JobStatus};
use jiff::civil::Time;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Total {
    pub count: usize,
    pub value: Amount,
}

/// The totals of a batch, its projected finish, and what keeps it from being paid.
#[derive(Default, Serialize, JsonSchema)]
pub struct Overview {
    batch_id: String,
    /// Every figure is from this height or a later one.
    height: Height,
    /// How long ago the ledger was known to be in this state.
    age_s: f64,
    /// The Unix time of the projection, which replaces the browser's.
    now_s: f64,
    job_count: u32,
    settled_count: usize,
    /// Jobs that are neither settled nor aborted, submitted or not.
    pub unsettled_count: usize,
    /// Those, and the jobs that need a release or a declaration.
    blocking_count: usize,
    fraud_count: usize,
    /// The batch whose cut-off applies, because this one is its retry.
    retry_of: Option<String>,
    /// The batch that this one corrects.
    corrects: Option<String>,
    /// The limits of the jobs that a cancellation has dropped. The ledger does not keep their number.
    cancelled_limit: Option<Amount>,
    /// By status. The values are payouts for `final` and `unverified`, and otherwise limits.
    #[schemars(with = "BTreeMap<String, Total>")]
    pub totals: BTreeMap<DisplayStatus, Total>,
    /// By state. A job counts in each state that has a part of its payout, and an unsettled one with its limit.
    pub payments: BTreeMap<PaymentState, Total>,
    /// Oldest first.
    pub runs: Vec<RunSummary>,
    /// The conditions under which a job cannot be paid.
    blockers: Vec<Blocker>,
    /// What else awaits the owner.
    tasks: Vec<Blocker>,
    projection: Projection,
}

impl Total {
    /// The ledger does not check the amounts of a run, so the sum saturates.
    pub fn add_job(&mut self, value: Amount) {
        self.count += 1;
        self.value.0 = self.value.0.saturating_add(value.0);
    }
}

impl Overview {
    pub fn new(snapshot: &BatchSnapshot, network: &NetworkView, cutoff: Time) -> Self {
        let (records, batch) = (&snapshot.records, snapshot.get_batch());
        let mut overview = Self {
            batch_id: batch.spec.name.clone(),
            height: records.height,
            age_s: records.fetch_time.elapsed().max(network.progress_time.elapsed()).as_secs_f64(),
            now_s: network.clock.get_time_s(),
            retry_of: records.header.first_attempt.as_ref().map(|(name, _)| name.clone()),
            corrects: (snapshot.payments.as_ref())
                .and_then(|row| find_corrected_batch(&row.history, records.header.number)),
            runs: snapshot.get_runs().iter().map(|run| run.summary.clone()).collect(),
            ..Self::default()
        };
        let mut progress = records.create_progress();
        progress.unsettled_limit = overview.add_jobs(snapshot);
        progress.unsettled_count = overview.unsettled_count;
        progress.has_payable_jobs = overview.payments.contains_key(&PaymentState::Payable);
        progress.has_held_jobs = overview.payments.contains_key(&PaymentState::Held);
        progress.has_pending_lookup = overview.payments.contains_key(&PaymentState::Unexported);
        progress.is_incomplete =
            matches!(snapshot.submission, SubmissionState::Cancelled | SubmissionState::Aborted);
        let cutoff_s = progress.compute_cutoff_s(cutoff);
        let source = BlockerSource { overview: &overview, snapshot, network, cutoff_s };
        (overview.blockers, overview.tasks) = (source.list_blockers(), source.list_tasks());
        progress.is_blocked = !overview.blockers.is_empty();
        overview.projection = Projection::new(&progress, overview.now_s, cutoff);
        overview
    }

    /// Returns the limits of the unsettled jobs.
    fn add_jobs(&mut self, snapshot: &BatchSnapshot) -> Amount {
        let (mut added_limit, mut unsettled_limit) = (Amount::ZERO, Amount::ZERO);
        for view in snapshot.iter_jobs() {
            let (status, limit) = (view.get_status(), view.spec.limit);
            let value = match status {
                DisplayStatus::Unverified | DisplayStatus::Ledger(JobStatus::Final) => {
                    view.get_payout()
                }
                _ => limit,
            };
            self.totals.entry(status).or_default().add_job(value);
            for (state, amount) in view.list_payment_amounts() {
                self.payments.entry(state).or_default().add_job(amount);
            }
            self.blocking_count += usize::from(view.is_blocking());
            self.fraud_count += usize::from(view.job.eliminated_claim_count > 0);
            self.settled_count += usize::from(view.job.settlement.is_some());
            if !view.job.has_ended() {
                self.unsettled_count += 1;
                unsettled_limit += limit;
            }
            self.job_count += 1;
            added_limit += limit;
        }
        let batch = snapshot.get_batch();
        let missing_limit = batch.spec.total_limit - added_limit;
        if batch.added_count < batch.spec.job_count {
            let missing_count = (batch.spec.job_count - self.job_count) as usize;
            self.job_count = batch.spec.job_count;
            self.unsettled_count += missing_count;
            self.blocking_count += missing_count;
            unsettled_limit += missing_limit;
        } else if snapshot.submission == SubmissionState::Cancelled
            || snapshot.submission == SubmissionState::Aborted && missing_limit > Amount::ZERO
        {
            self.cancelled_limit = Some(missing_limit);
        }
        unsettled_limit
    }
}
