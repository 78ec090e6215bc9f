//! Aggregate limits: no runs together pay a policy more than its limit for one period.

use crate::{EventHistory, JobOutcome, keys::collect_keys};
use gerdt_types::{Amount, PaidKey, RunPayment};
use std::collections::BTreeSet;

impl EventHistory {
    fn has_policy(&self) -> bool {
        self.batches.values().flat_map(|batch| &batch.jobs).any(|job| job.policy.is_some())
    }

    /// Returns the keys of the policies whose totals can affect the batch's payments, now or once its jobs settle.
    pub fn list_policy_keys(&self) -> BTreeSet<PaidKey> {
        if !self.has_policy() {
            return BTreeSet::new();
        }
        let keys = collect_keys(self).rows.into_iter().filter(|key| {
            key.attempts.iter().any(|attempt| {
                attempt.job.outcome == JobOutcome::Unsettled
                    || key.compute_shortfall(attempt) > Amount::ZERO
            })
        });
        keys.filter_map(|key| Some(key.find_policy()?.0)).collect()
    }

    /// Returns the index rows of those of a new run's `payments` that have a policy, in order.
    pub(crate) fn list_policy_payments(
        &self,
        payments: &[RunPayment],
    ) -> Vec<(PaidKey, u32, Amount)> {
        if !self.has_policy() {
            return Vec::new();
        }
        let keys = collect_keys(self);
        let mut rows = Vec::from_iter((0..).zip(payments).filter_map(|(position, payment)| {
            let job = self.get_batch().find_job(payment.job_index)?;
            Some((keys[job].find_policy()?.0, position, payment.amount))
        }));
        rows.sort_unstable();
        rows
    }
}
