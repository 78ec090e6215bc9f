//! The current aggregate limit of a policy: the one that its owner has set last.

use crate::{
    BatchHistory, EventBatches, EventHistory, JobFacts, SharingPayers, keys::collect_keys,
    shared_policies::Payers,
};
use gerdt_types::{Amount, BatchEvent, BatchNumber, PaidKey, normalize_id};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// By batch, the jobs whose own rows have one of the policies in question.
pub type PolicyRows = BTreeMap<BatchNumber, Vec<JobFacts>>;

/// Those who share a policy. Another payer's row for another beneficiary may be of another policy with its id.
#[derive(Clone, Debug, Default)]
pub struct PolicyParties {
    pub(crate) payers: Payers,
    /// Normalized.
    pub(crate) beneficiaries: HashSet<String>,
}

#[derive(Default)]
pub struct LimitSettings {
    /// By policy, the limits that stand, each with the batch that has set it and the parties of its rows.
    limits: HashMap<PaidKey, BTreeMap<(BatchNumber, Amount), PolicyParties>>,
    pub sharing_payers: SharingPayers,
}

impl PolicyParties {
    pub fn add_job(&mut self, job: &JobFacts) {
        self.payers.insert(job.payer.clone());
        self.beneficiaries.insert(normalize_id(&job.beneficiary));
    }

    pub fn add_parties(&mut self, other: &Self) {
        self.payers.extend(other.payers.iter().cloned());
        self.beneficiaries.extend(other.beneficiaries.iter().cloned());
    }
}

impl LimitSettings {
    /// Adds the `rows` of the event `batches`. A batch with a held or aborted row needs its runs' payments.
    /// A row that repeats a limit of its event does not set it again, unless it corrects another limit of its job.
    pub fn add_event(&mut self, batches: &EventBatches, rows: &PolicyRows) {
        let (mut origins, mut job_policies) = (HashMap::new(), HashMap::new());
        for (&number, batch) in batches {
            let jobs = rows.get(&number).map_or(&[][..], Vec::as_slice);
            self.sharing_payers.add_batch(batch, jobs);
            let jobs = jobs.iter().filter_map(|job| Some((job, job.policy?)));
            let is_correction = matches!(batch.declaration, Some(BatchEvent::Corrects(_)));
            let is_original = batches.values().any(|other| {
                other.declaration.as_ref().and_then(BatchEvent::get_original) == Some(number)
            });
            let is_standing = batch.create_standing_filter(is_correction && is_original);
            for (job, policy) in jobs.clone() {
                let origin = origins.entry(policy).or_insert(number);
                let in_force = job_policies.entry((&job.normalized_id, policy.0)).or_insert(policy);
                if is_correction && is_standing(job) && *in_force != policy {
                    (*origin, *in_force) = (number, policy);
                }
            }
            for (job, policy @ (key, limit)) in jobs.filter(|row| is_standing(row.0)) {
                let settings = self.limits.entry(key).or_default();
                settings.entry((origins[&policy], limit)).or_default().add_job(job);
            }
        }
    }

    /// Returns the limit of the policy `key` that was set last for one of `parties`, and the batch that has set it.
    pub fn find_newest(
        &self,
        key: PaidKey,
        parties: &PolicyParties,
    ) -> Option<(BatchNumber, Amount)> {
        let setting = self.limits.get(&key)?.iter().rfind(|(_, other)| {
            self.sharing_payers.are_sharing(key, &parties.payers, &other.payers)
                || !parties.beneficiaries.is_disjoint(&other.beneficiaries)
        });
        setting.map(|row| *row.0)
    }

    /// Returns whether further `sharing_payers` could change the limit that [`Self::find_newest`] returns.
    pub fn has_foreign_limit(&self, key: PaidKey, parties: &PolicyParties) -> bool {
        let own = self.find_newest(key, parties);
        let settings = self.limits.get(&key).into_iter().flat_map(BTreeMap::keys).rev();
        let mut newer = settings.take_while(|&&other| Some(other) > own);
        newer.any(|other| own.is_none_or(|own| other.1 != own.1))
    }

    pub fn list_current_limits(
        &self,
        policies: &BTreeMap<PaidKey, PolicyParties>,
    ) -> HashMap<PaidKey, Amount> {
        let rows = policies.iter();
        rows.filter_map(|(&key, parties)| Some((key, self.find_newest(key, parties)?.1))).collect()
    }
}

impl EventHistory {
    /// Returns the parties of the batch's jobs under each of the policies `policy_keys`, and the payers that are
    /// known to share it with them.
    pub fn list_policy_parties(
        &self,
        policy_keys: &BTreeSet<PaidKey>,
    ) -> BTreeMap<PaidKey, PolicyParties> {
        let mut policies = BTreeMap::<_, PolicyParties>::new();
        if policy_keys.is_empty() {
            return policies;
        }
        for key in &collect_keys(self).rows {
            for attempt in key.attempts.iter().filter(|row| row.batch == self.number) {
                if let Some((id, _)) = attempt.policy.filter(|row| policy_keys.contains(&row.0)) {
                    let parties = policies.entry(id).or_default();
                    parties.add_job(attempt.job);
                    parties.payers.extend(self.list_sharing_payers(attempt).cloned());
                }
            }
        }
        policies
    }
}

impl BatchHistory {
    /// A hold withdraws the limit of a row that no run has paid, and an abort that of one that no run has seen.
    /// No hold does if the batch `is_inherited` by another.
    fn create_standing_filter(&self, is_inherited: bool) -> impl Fn(&JobFacts) -> bool {
        let runs = self.runs.iter().filter(|run| !run.is_cancelled());
        let is_aborted = self.is_aborted && runs.clone().all(|run| run.header.is_batch_aborted);
        let payments = runs.flat_map(|run| &run.payments);
        let paid_indexes = HashSet::<_>::from_iter(payments.map(|payment| payment.job_index));
        move |job| {
            let decision = self.get_decision(job);
            paid_indexes.contains(&job.index)
                || ((is_inherited || !decision.is_held) && (!is_aborted || decision.allows_abort))
        }
    }
}
