//! Aggregate limits: no runs together pay a policy more than its limit for one period.

use crate::{
    EventHistory, JobOutcome,
    event::find_past_event,
    keys::{Attempt, Instruction, Key, collect_keys},
};
use gerdt_types::{Amount, BatchEvent, BatchNumber, PaidKey, RunPayment};
use std::{cell::LazyCell, collections::BTreeSet};

impl EventHistory {
    pub(crate) fn has_policy(&self) -> bool {
        self.batches.values().flat_map(|batch| &batch.jobs).any(|job| job.policy.is_some())
    }

    /// Returns the keys of the policies whose totals can affect the batch's payments, now or after any
    /// settlement, hold or release.
    pub fn list_policy_keys(&self) -> BTreeSet<PaidKey> {
        if !self.has_policy() {
            return BTreeSet::new();
        }
        let keys = collect_keys(self).rows.into_iter().filter(|key| {
            key.attempts.iter().any(|attempt| {
                attempt.job.outcome == JobOutcome::Unsettled
                    || attempt.compute_unpaid() > Amount::ZERO
            })
        });
        keys.flat_map(|key| key.attempts).filter_map(|row| Some(row.policy?.0)).collect()
    }

    /// Returns the keys of the policies whose limits leave a part of the batch's payouts unpaid.
    pub fn list_exhausted_policies(&self) -> BTreeSet<PaidKey> {
        if self.policy_totals.is_empty() {
            return BTreeSet::new();
        }
        let rows = self.get_batch().jobs.iter().zip(self.list_payments());
        let indexes = rows.filter(|(_, row)| row.over_limit > Amount::ZERO).map(|row| row.0.index);
        self.list_policies(indexes).into_iter().flatten().map(|policy| policy.0).collect()
    }

    /// Returns the key and the limit of the policy of each of the batch's jobs at `indexes`.
    pub fn list_policies(
        &self,
        indexes: impl Iterator<Item = u32>,
    ) -> Vec<Option<(PaidKey, Amount)>> {
        let keys = LazyCell::new(|| collect_keys(self));
        let find_policy = |index| {
            let job = self.get_batch().find_job(index)?;
            job.policy.or_else(|| keys[job].get_attempt(self.number, index).policy)
        };
        indexes.map(find_policy).collect()
    }

    /// Returns the batch from which `attempt` inherits the limit that cuts it, if its file may have had an empty
    /// `aggregate_limit`. A job stores that like an absent column, so only a submission can refuse it.
    pub(crate) fn find_unchecked_limit(&self, key: &Key, attempt: &Attempt) -> Option<BatchNumber> {
        if attempt.job.policy.is_some()
            || attempt.policy.is_none()
            || key.compute_due(attempt) == key.compute_shortfall(attempt)
        {
            return None;
        }
        // A cut that a run has recorded stands, unless a part of that payment has come back.
        let is_whole = |row: &Instruction| row.compute_instructed() == row.payment.amount;
        if attempt.is_paid() && attempt.list_uncancelled().all(is_whole) {
            return None;
        }
        // The submission of a retry accepts the file of its original unchecked.
        let files = std::iter::successors(Some(attempt), |row| {
            let declaration = self.batches[&row.batch].first_declaration.as_ref()?;
            let original =
                key.attempts.iter().find(|row| *declaration == BatchEvent::RetryOf(row.batch));
            original.filter(|row| row.job.policy.is_none())
        });
        let is_checked = files.take(key.attempts.len()).all(|row| self.had_event_limit(key, row));
        let source = key.attempts.iter().find(|row| row.job.policy == attempt.policy)?;
        (!is_checked).then_some(source.batch)
    }

    /// Returns whether the event that the submission of `attempt` declared had a limit for its key.
    fn had_event_limit(&self, key: &Key, attempt: &Attempt) -> bool {
        let batch = &self.batches[&attempt.batch];
        let Some(&(sequence, _)) = batch.declaration_log.first() else { return false };
        let find_event = |row: &Attempt| find_past_event(&self.batches, row.batch, sequence + 1);
        let mut sources =
            key.attempts.iter().filter(|row| row.batch < attempt.batch && row.job.policy.is_some());
        !batch.precedes_declaration(attempt.job)
            && sources.any(|row| find_event(row) == find_event(attempt))
    }

    /// Returns the index rows of those of a new run's `payments` that have a policy, in order.
    pub(crate) fn list_policy_payments(
        &self,
        payments: &[RunPayment],
    ) -> Vec<(PaidKey, u32, Amount)> {
        if !self.has_policy() {
            return Vec::new();
        }
        let policies = self.list_policies(payments.iter().map(|payment| payment.job_index));
        let mut rows = Vec::from_iter((0..).zip(payments).zip(policies).filter_map(
            |((position, payment), policy)| Some((policy?.0, position, payment.amount)),
        ));
        rows.sort_unstable();
        rows
    }
}
