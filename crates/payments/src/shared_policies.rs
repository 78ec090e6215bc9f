//! A policy's key names no payer, so two insurers that use one policy id would share its aggregate limit.

use crate::{
    EventHistory,
    keys::{Attempt, Key},
};
use gerdt_types::{BatchNumber, JobId, PaidKey, PaymentSequence, normalize_id};
use std::collections::BTreeSet;

/// An instructed payment that uses the aggregate limit of a policy.
#[derive(Clone, Debug)]
pub struct PolicyPayment {
    pub policy_key: PaidKey,
    pub run_sequence: PaymentSequence,
    pub job: JobId,
    pub payer: Option<String>,
    pub beneficiary: String,
}

/// One payer's use of one policy.
#[derive(Clone, Debug, Default)]
pub struct PolicyPayer {
    /// The batches of `payments`, and the batch in question if that has a job of this payer and policy.
    batches: BTreeSet<BatchNumber>,
    /// Oldest first, with normalized beneficiaries.
    payments: Vec<PolicyPayment>,
}

impl EventHistory {
    /// Adds the payments of other batches under [`Self::list_exhausted_policies`].
    pub fn add_policy_payments(&mut self, mut payments: Vec<PolicyPayment>) {
        if payments.is_empty() {
            return;
        }
        payments.sort_by_key(|payment| payment.run_sequence);
        for mut payment in payments {
            payment.beneficiary = normalize_id(&payment.beneficiary);
            let payers = self.policy_payers.entry(payment.policy_key).or_default();
            let payer = payers.entry(payment.payer.clone()).or_default();
            payer.batches.insert(payment.job.batch);
            payer.payments.push(payment);
        }
        let jobs = &self.batches[&self.number].jobs;
        for (job, policy) in jobs.iter().zip(self.list_policies(jobs.iter().map(|job| job.index))) {
            if let Some(payers) = policy.and_then(|policy| self.policy_payers.get_mut(&policy.0)) {
                payers.entry(job.payer.clone()).or_default().batches.insert(self.number);
            }
        }
    }

    /// Returns a batch in which another payer has paid another beneficiary from the aggregate limit that
    /// cuts `attempt`, unless the owner has confirmed that they share it.
    pub(crate) fn find_shared_policy(&self, key: &Key, attempt: &Attempt) -> Option<BatchNumber> {
        let payers = self.policy_payers.get(&attempt.policy?.0)?;
        if key.compute_due(attempt) == key.compute_shortfall(attempt) {
            return None;
        }
        let own_batches = &payers.get(&attempt.job.payer)?.batches;
        let beneficiary = normalize_id(&attempt.job.beneficiary);
        // The check of a jobs file has covered the payers that one batch has under the policy.
        let other_payers = payers.values().filter(|payer| payer.batches.is_disjoint(own_batches));
        let payments = other_payers.filter_map(|payer| {
            payer.payments.iter().find(|PolicyPayment { job, beneficiary: other, .. }| {
                let is_job = |row: &Attempt| (row.batch, row.job.index) == (job.batch, job.index);
                *other != beneficiary && !key.attempts.iter().any(is_job)
            })
        });
        let payment = payments.max_by_key(|payment| payment.run_sequence)?;
        (!self.has_confirmation(key, attempt, payment.run_sequence)).then_some(payment.job.batch)
    }

    /// Returns the payers that one batch has under the policy beside that of `attempt`, or that its release confirms.
    pub(crate) fn list_sharing_payers(
        &self,
        key: &Key,
        attempt: &Attempt,
    ) -> impl Iterator<Item = &Option<String>> {
        let payers = attempt.policy.and_then(|policy| self.policy_payers.get(&policy.0));
        let own_payer = payers.and_then(|payers| payers.get(&attempt.job.payer));
        let sharing = payers.into_iter().flatten().filter(move |(_, payer)| {
            let is_confirmed =
                |row: &PolicyPayment| self.has_confirmation(key, attempt, row.run_sequence);
            own_payer.is_some_and(|own| !own.batches.is_disjoint(&payer.batches))
                || payer.payments.first().is_some_and(is_confirmed)
        });
        sharing.map(|row| row.0)
    }

    /// Returns whether `attempt` has a release after the entry `sequence` that permitted nothing else. One
    /// that ended a hold, for example, answered another question.
    pub(crate) fn has_confirmation(
        &self,
        key: &Key,
        attempt: &Attempt,
        sequence: PaymentSequence,
    ) -> bool {
        let mut decision = attempt.decision;
        while decision.sequence > sequence {
            let previous = self.get_batch().get_decision_before(attempt.job, decision.sequence);
            if !decision.is_held
                && !key.was_held(self, decision.sequence, previous)
                && (previous.allows_unverified || !decision.allows_unverified)
                && (previous.allows_duplicate || !decision.allows_duplicate)
                && (previous.allows_abort || !decision.allows_abort)
            {
                return true;
            }
            decision = previous;
        }
        false
    }
}
