//! A policy's key names no payer, so two insurers that use one policy id would share its aggregate limit.

use crate::{
    BatchHistory, EventHistory, JobFacts,
    balance::subtract_amount,
    keys::{Attempt, Key, sum_amounts},
};
use gerdt_types::{Amount, BatchNumber, Height, JobId, PaidKey, PaymentSequence, normalize_id};
use std::collections::{BTreeSet, HashMap, HashSet};

pub(crate) type Payers = HashSet<Option<String>>;

/// The heights of the first batch and of the latest confirmation of some jobs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SharingHeights {
    created: Height,
    confirmed: Option<Height>,
}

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
    /// The sum of `payments`.
    instructed: Amount,
}

/// The payers that share each policy, because one batch has them under it, or the owner has confirmed that.
#[derive(Default)]
pub struct SharingPayers {
    /// Those of one policy are disjoint.
    sets: HashMap<PaidKey, Vec<Payers>>,
    /// By policy and payer.
    heights: HashMap<PaidKey, HashMap<Option<String>, SharingHeights>>,
}

impl BatchHistory {
    pub(crate) fn get_job_heights(&self, job: &JobFacts) -> SharingHeights {
        let confirmed = self.find_confirmation(job).map(|row| row.height);
        SharingHeights { created: self.created_height, confirmed }
    }
}

impl SharingPayers {
    /// Adds `jobs` of `batch`, paid or not, whose own rows have a policy.
    pub fn add_batch(&mut self, batch: &BatchHistory, jobs: &[JobFacts]) {
        self.add_jobs(
            jobs.iter()
                .filter_map(|job| Some((job.policy?.0, &job.payer, batch.get_job_heights(job)))),
        );
    }

    /// Adds the jobs of the batch of `history`, also those that inherit their policies.
    pub fn add_history(&mut self, history: &EventHistory) {
        let batch = history.get_batch();
        let policies = history.list_policies(batch.jobs.iter().map(|job| job.index));
        let jobs = batch.jobs.iter().zip(policies);
        self.add_jobs(
            jobs.filter_map(|(job, policy)| {
                Some((policy?.0, &job.payer, batch.get_job_heights(job)))
            }),
        );
    }

    /// Adds the policy, payer and heights of `jobs` of one batch. A confirmation joins the payers that the policy
    /// had by then.
    pub(crate) fn add_jobs<'a>(
        &mut self,
        jobs: impl Iterator<Item = (PaidKey, &'a Option<String>, SharingHeights)>,
    ) {
        let mut policies = HashMap::<_, Payers>::new();
        for (key, payer, heights) in jobs {
            policies.entry(key).or_default().insert(payer.clone());
            let known =
                self.heights.entry(key).or_default().entry(payer.clone()).or_insert(heights);
            known.created = heights.created.min(known.created);
            known.confirmed = heights.confirmed.max(known.confirmed);
        }
        for (key, payers) in policies {
            self.join_payers(key, payers);
            let heights = &self.heights[&key];
            let confirmed = heights.values().filter_map(|row| row.confirmed).max();
            let earlier = heights.iter().filter(|(_, row)| Some(row.created) <= confirmed);
            self.join_payers(key, earlier.map(|row| row.0.clone()).collect());
        }
    }

    fn join_payers(&mut self, key: PaidKey, mut payers: Payers) {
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
    /// Adds the payments of other batches under [`Self::list_exhausted_policies`], each with its instructed amount.
    pub fn add_policy_payments(&mut self, mut payments: Vec<(PolicyPayment, Amount)>) {
        if payments.is_empty() {
            return;
        }
        payments.sort_by_key(|row| row.0.run_sequence);
        for (mut payment, instructed) in payments {
            payment.beneficiary = normalize_id(&payment.beneficiary);
            let payers = self.policy_payers.entry(payment.policy_key).or_default();
            let payer = payers.entry(payment.payer.clone()).or_default();
            payer.batches.insert(payment.job.batch);
            payer.payments.push(payment);
            payer.instructed = sum_amounts([payer.instructed, instructed].into_iter());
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
        let (policy_key, limit) = attempt.policy?;
        let payers = self.policy_payers.get(&policy_key)?;
        if key.compute_due(attempt) == key.compute_shortfall(attempt) {
            return None;
        }
        let own_batches = &payers.get(&attempt.job.payer)?.batches;
        let beneficiary = normalize_id(&attempt.job.beneficiary);
        // The check of a jobs file has covered the payers that one batch has under the policy.
        let other_payers = payers.values().filter(|payer| payer.batches.is_disjoint(own_batches));
        let payments = other_payers.filter_map(|payer| {
            let payment = payer.payments.iter().find(
                |PolicyPayment { job, beneficiary: other, .. }| {
                    let is_job =
                        |row: &Attempt| (row.batch, row.job.index) == (job.batch, job.index);
                    *other != beneficiary && !key.attempts.iter().any(is_job)
                },
            )?;
            (!self.has_confirmation(attempt, payment.run_sequence))
                .then_some((payment, payer.instructed))
        });
        // A run may have cut a paid job before they paid, so its rest has a question only if it has room without these payers.
        let foreign_total = sum_amounts(payments.clone().map(|row| row.1));
        if attempt.is_paid()
            && subtract_amount(*self.policy_totals.get(&policy_key)?, foreign_total) >= limit
        {
            return None;
        }
        payments.max_by_key(|row| row.0.run_sequence).map(|row| row.0.job.batch)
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
    fn has_confirmation(&self, attempt: &Attempt, sequence: PaymentSequence) -> bool {
        self.get_batch().find_confirmation(attempt.job).is_some_and(|row| row.sequence > sequence)
    }
}
