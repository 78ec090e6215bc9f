//! Aggregate limits: no runs together pay a policy more than its limit for one period.

use crate::{EventHistory, JobOutcome, keys::collect_keys};
use gerdt_types::{Amount, BatchNumber, PaidKey, RunPayment};
use std::{
    cell::LazyCell,
    collections::{BTreeSet, HashMap, HashSet},
};

impl EventHistory {
    fn has_policy(&self) -> bool {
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
        keys.flat_map(|key| key.attempts).filter_map(|row| Some(row.job.policy?.0)).collect()
    }

    /// Returns the keys of the policies whose limits leave a part of the batch's payouts unpaid. It
    /// returns none if no run has paid any of its policies.
    pub fn list_exhausted_policies(&self) -> BTreeSet<PaidKey> {
        if self.policy_totals.values().all(|&total| total == Amount::ZERO) {
            return BTreeSet::new();
        }
        let rows = self.get_batch().jobs.iter().zip(self.list_payments());
        let indexes = rows.filter(|(_, row)| row.over_limit > Amount::ZERO).map(|row| row.0.index);
        self.list_policies(indexes).into_iter().flatten().map(|policy| policy.0).collect()
    }

    /// Sets `newer_limits` from the batch, the policy and the limit of each paid job, in order of batch. A
    /// retry or correction that repeats a limit does not make it newer.
    pub fn set_newer_limits(&mut self, paid_limits: Vec<(BatchNumber, (PaidKey, Amount))>) {
        if paid_limits.is_empty() {
            return;
        }
        let indexes = self.get_batch().jobs.iter().map(|job| job.index);
        let own_limits = HashSet::<_>::from_iter(self.list_policies(indexes).into_iter().flatten());
        let mut first_batches = HashMap::new();
        for (&number, batch) in &self.batches {
            let limits = batch.jobs.iter().filter_map(|job| job.policy);
            for (key, _) in limits.filter(|limit| own_limits.contains(limit)) {
                first_batches.entry(key).or_insert(number.min(self.number));
            }
        }
        let limits = paid_limits.into_iter().filter(|(batch, limit)| {
            first_batches.get(&limit.0).is_some_and(|first| batch > first)
                && !(self.batches.contains_key(batch) && own_limits.contains(limit))
        });
        self.newer_limits = limits.map(|row| row.1).collect();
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
