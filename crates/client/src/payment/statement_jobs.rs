//! The jobs that can affect a statement: its own, and all that use the same aggregate limits. Its policies are
//! known only after the last batch, so a short hash of each other job says which ones to read again.

use super::{LogReader, RowSource, SavedJob, create_job_facts};
use gerdt_payments::{JobFacts, PolicyRows, derive_policy_key};
use gerdt_types::{BatchNumber, JobId, JobSpec, PaidKey, hash_value, normalize_id};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashSet};

#[derive(Default)]
pub(super) struct StatementJobs {
    /// By batch and index.
    jobs: BTreeMap<BatchNumber, BTreeMap<u32, JobFacts>>,
    /// By batch, the index and the [`hash_spec`] of each job.
    hashes: BTreeMap<BatchNumber, Vec<(u32, u32)>>,
    has_policy: bool,
}

fn hash_policy((_, member): PaidKey) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|index| member[index]))
}

fn hash_id(normalized_id: &str) -> u32 {
    let hash = hash_value("statement job", &normalized_id);
    u32::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

/// A job without a policy can inherit one by its id.
fn hash_spec(spec: &JobSpec) -> u32 {
    match spec.policy.as_deref() {
        Some(policy) => hash_policy(derive_policy_key(policy)),
        None => hash_id(&normalize_id(&spec.name)),
    }
}

impl StatementJobs {
    /// Keeps the result of `select_jobs` for the `jobs` of batch `number`.
    pub fn add_batch(
        &mut self,
        number: BatchNumber,
        jobs: Vec<SavedJob>,
        select_jobs: impl FnOnce(Vec<SavedJob>) -> Vec<SavedJob>,
    ) {
        self.has_policy |= jobs.iter().any(|(_, (spec, _))| spec.policy.is_some());
        let hashes = jobs.par_iter().map(|(id, (spec, _))| (id.index, hash_spec(spec)));
        self.hashes.insert(number, hashes.collect());
        let jobs = create_job_facts(&select_jobs(jobs)).into_iter();
        self.jobs.insert(number, jobs.map(|job| (job.index, job)).collect());
    }

    /// Adds every job that has or can inherit a policy of the kept jobs, and returns those policies.
    pub async fn add_policy_jobs<S: RowSource>(
        &mut self,
        reader: &mut LogReader<'_, S>,
    ) -> Result<BTreeSet<PaidKey>, S::Error> {
        let mut keys = BTreeSet::new();
        for (&number, jobs) in self.jobs.iter().filter(|_| self.has_policy) {
            keys.extend(jobs.values().filter_map(|job| Some(job.policy?.0)));
            if jobs.values().any(|job| job.policy.is_none())
                && let batches = reader.read_event(number).await?
                && batches.len() > 1
            {
                let mut history =
                    reader.read_batches(number, batches, jobs.values().cloned().collect()).await?;
                reader.add_paid_policies(&mut history).await?;
                let policies = history.list_policies(jobs.keys().copied()).into_iter().flatten();
                keys.extend(policies.map(|policy| policy.0));
            }
        }
        let has_key = |job: &JobFacts| job.policy.is_some_and(|policy| keys.contains(&policy.0));
        self.add_jobs(reader, keys.iter().copied().map(hash_policy).collect(), has_key).await?;
        let jobs = self.jobs.values().flat_map(BTreeMap::values).filter(|job| has_key(job));
        let ids = HashSet::<_>::from_iter(jobs.map(|job| job.normalized_id.clone()));
        let has_id = |job: &JobFacts| job.policy.is_none() && ids.contains(&job.normalized_id);
        self.add_jobs(reader, ids.iter().map(|id| hash_id(id)).collect(), has_id).await?;
        Ok(keys)
    }

    /// Reads the jobs that have one of `hashes`, and keeps those for which `is_needed` holds.
    async fn add_jobs<S: RowSource>(
        &mut self,
        reader: &mut LogReader<'_, S>,
        hashes: HashSet<u32>,
        is_needed: impl Fn(&JobFacts) -> bool,
    ) -> Result<(), S::Error> {
        for (&batch, jobs) in self.jobs.iter_mut().filter(|_| !hashes.is_empty()) {
            let rows = self.hashes[&batch].iter();
            let rows =
                rows.filter(|(index, hash)| hashes.contains(hash) && !jobs.contains_key(index));
            let ids = Vec::from_iter(rows.map(|&(index, _)| JobId { batch, index }));
            let added = create_job_facts(&reader.read_selected_jobs(&ids).await?).into_iter();
            jobs.extend(added.filter(&is_needed).map(|job| (job.index, job)));
        }
        Ok(())
    }

    pub fn list_policy_rows(&self, keys: &BTreeSet<PaidKey>) -> PolicyRows {
        let has_key = |job: &&JobFacts| job.policy.is_some_and(|policy| keys.contains(&policy.0));
        let rows = self.jobs.iter();
        rows.map(|(&number, jobs)| (number, jobs.values().filter(has_key).cloned().collect()))
            .collect()
    }

    /// Returns the batches that have a job, oldest first.
    pub fn into_batches(self) -> impl Iterator<Item = (BatchNumber, Vec<JobFacts>)> {
        let batches = self.jobs.into_iter().filter(|row| !row.1.is_empty());
        batches.map(|(number, jobs)| (number, jobs.into_values().collect()))
    }
}
