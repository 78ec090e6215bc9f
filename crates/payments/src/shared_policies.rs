//! A policy's key names no payer, so two insurers that use one policy id would share its aggregate limit.

use crate::{
    BatchHistory, EventHistory, JobFacts,
    keys::{Attempt, Key},
};
use gerdt_types::{BatchNumber, Height, JobId, PaidKey, PaymentSequence, normalize_id};
use std::collections::{BTreeSet, HashMap, HashSet};

pub(crate) type Payers = HashSet<Option<String>>;
/// By payer of one policy, the heights of its first batch and of its latest confirmation.
type PayerHeights = HashMap<Option<String>, (Height, Option<Height>)>;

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

/// The payers that share each policy, because one batch has them under it, or the owner has confirmed that.
#[derive(Default)]
pub struct SharingPayers {
    /// Those of one policy are disjoint.
    sets: HashMap<PaidKey, Vec<Payers>>,
    heights: HashMap<PaidKey, PayerHeights>,
}

impl SharingPayers {
    /// Adds `jobs` of `batch`, paid or not. A confirmation joins the payers that the policy had by then.
    pub fn add_batch(&mut self, batch: &BatchHistory, jobs: &[JobFacts]) {
        let mut policies = HashMap::<_, Payers>::new();
        for (job, (key, _)) in jobs.iter().filter_map(|job| Some((job, job.policy?))) {
            policies.entry(key).or_default().insert(job.payer.clone());
            let payer = self.heights.entry(key).or_default().entry(job.payer.clone());
            let (first, confirmed) = payer.or_insert((batch.created_height, None));
            *first = batch.created_height.min(*first);
            *confirmed = batch.find_confirmation(job).map(|row| row.height).max(*confirmed);
        }
        for (key, payers) in policies {
            self.join_payers(key, payers);
            let heights = &self.heights[&key];
            let confirmed = heights.values().filter_map(|row| row.1).max();
            let earlier = heights.iter().filter(|(_, row)| Some(row.0) <= confirmed);
            self.join_payers(key, earlier.map(|row| row.0.clone()).collect());
        }
    }

    pub(crate) fn join_payers(&mut self, key: PaidKey, mut payers: Payers) {
        if payers.len() > 1 {
            let sets = self.sets.entry(key).or_default();
            let joined = Vec::from_iter(sets.extract_if(.., |set| !set.is_disjoint(&payers)));
            payers.extend(joined.into_iter().flatten());
            sets.push(payers);
        }
    }

    /// Returns the sets of the policy `key` that have one of `payers`.
    pub(crate) fn list_sets(&self, key: PaidKey, payers: &Payers) -> impl Iterator<Item = &Payers> {
        self.sets.get(&key).into_iter().flatten().filter(|set| !set.is_disjoint(payers))
    }

    /// Returns whether one of `left` is or shares the policy `key` with one of `right`.
    pub(crate) fn are_sharing(&self, key: PaidKey, left: &Payers, right: &Payers) -> bool {
        !left.is_disjoint(right) || self.list_sets(key, left).any(|set| !set.is_disjoint(right))
    }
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
        (!self.has_confirmation(attempt, payment.run_sequence)).then_some(payment.job.batch)
    }

    /// Returns the payers that one batch has under the policy beside that of `attempt`, or that the owner has confirmed.
    pub(crate) fn list_sharing_payers(
        &self,
        attempt: &Attempt,
    ) -> impl Iterator<Item = &Option<String>> {
        let payers = attempt.policy.and_then(|policy| self.policy_payers.get(&policy.0));
        let own_payer = payers.and_then(|payers| payers.get(&attempt.job.payer));
        let sharing = payers.into_iter().flatten().filter(move |(_, payer)| {
            let is_confirmed =
                |row: &PolicyPayment| self.has_confirmation(attempt, row.run_sequence);
            own_payer.is_some_and(|own| !own.batches.is_disjoint(&payer.batches))
                || payer.payments.first().is_some_and(is_confirmed)
        });
        sharing.map(|row| row.0)
    }

    /// Returns whether the owner has confirmed after the entry `sequence` that `attempt` shares its limit.
    pub(crate) fn has_confirmation(&self, attempt: &Attempt, sequence: PaymentSequence) -> bool {
        self.get_batch().find_confirmation(attempt.job).is_some_and(|row| row.sequence > sequence)
    }
}
