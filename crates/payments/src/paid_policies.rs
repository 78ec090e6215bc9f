//! A payment never leaves the policy that its run has indexed. What its job would inherit now can differ from
//! that after a declaration, an abort or a hold.

use crate::{
    EventHistory, JobFacts,
    keys::{Attempt, Key, collect_keys},
};
use gerdt_types::{Amount, BatchNumber, JobId, PaidKey, PaymentSequence};
use std::collections::{BTreeSet, HashMap};

/// The policy that a job had inherited when it was paid.
#[derive(Clone, Copy, Debug)]
pub struct PaidPolicy {
    pub(crate) policy: (PaidKey, Amount),
    /// A batch whose own row has `policy`. It may be of another event now.
    pub source_batch: BatchNumber,
}

/// A paid job without a policy of its own, whose key has one.
pub struct InheritingJob {
    pub id: JobId,
    pub normalized_id: String,
    /// The run and the position of each payment that stands, oldest first.
    payments: Vec<(PaymentSequence, u32)>,
    /// The rows that it can have inherited.
    sources: Vec<PaidPolicy>,
}

impl InheritingJob {
    fn new(key: &Key, attempt: &Attempt) -> Self {
        let standing =
            attempt.instructions.iter().filter(|row| row.compute_instructed() > Amount::ZERO);
        let runs = standing.filter_map(|row| row.run);
        let mut job = Self {
            id: JobId { batch: attempt.batch, index: attempt.job.index },
            normalized_id: attempt.job.normalized_id.to_string(),
            payments: runs.map(|(run, position)| (run.sequence, position as u32)).collect(),
            sources: Vec::new(),
        };
        key.attempts.iter().for_each(|row| job.add_source(row.batch, row.job));
        job
    }

    /// Adds the policy of `job`, which is of `source_batch` and has the same normalized id.
    pub fn add_source(&mut self, source_batch: BatchNumber, job: &JobFacts) {
        self.sources.extend(job.policy.map(|policy| PaidPolicy { policy, source_batch }));
    }

    pub fn list_policy_keys(&self) -> BTreeSet<PaidKey> {
        self.sources.iter().map(|row| row.policy.0).collect()
    }

    /// Returns the policy of its first payment among `indexed_keys`, which are by batch, run and position.
    pub fn find_paid_policy(
        &self,
        indexed_keys: &HashMap<(BatchNumber, PaymentSequence, u32), PaidKey>,
    ) -> Option<PaidPolicy> {
        let mut payments = self.payments.iter();
        let key = payments
            .find_map(|&(run, position)| indexed_keys.get(&(self.id.batch, run, position)))?;
        let sources = self.sources.iter().filter(|row| row.policy.0 == *key);
        sources.max_by_key(|row| (row.source_batch < self.id.batch, row.source_batch)).copied()
    }
}

impl EventHistory {
    pub fn list_inheriting_jobs(&self) -> Vec<InheritingJob> {
        let mut paying = self.batches.values().filter(|batch| !batch.runs.is_empty());
        if self.batches.len() == 1
            || !paying.any(|batch| batch.jobs.iter().any(|job| job.policy.is_none()))
            || !self.has_policy()
        {
            return Vec::new();
        }
        let mut keys = collect_keys(self).rows;
        keys.retain(|key| key.attempts.iter().any(|row| row.job.policy.is_some()));
        let jobs = keys.iter().flat_map(|key| {
            let paid = key.attempts.iter().filter(|row| row.job.policy.is_none() && row.is_paid());
            paid.map(|attempt| InheritingJob::new(key, attempt))
        });
        jobs.collect()
    }

    /// Returns whether a declaration can have separated a batch of this event from another one.
    pub fn has_replaced_declaration(&self) -> bool {
        let mut batches = self.batches.values();
        batches.any(|batch| batch.declaration_log.len() > 1 || batch.has_former_declarer)
    }
}
