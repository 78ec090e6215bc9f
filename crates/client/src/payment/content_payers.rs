//! Finds the batches that have paid an equal of a job. Releases up to 0.6.0 indexed a beneficiary only as it was
//! spelled, and no correction without a payment, so their batches are also compared job by job.

use super::{LogReader, RowSource};
use gerdt_payments::{COMPLETE_RUN_KEY, EventHistory, JobFacts, JobOutcome};
use gerdt_types::{
    Amount, BatchEvent, BatchNumber, JobId, PaidKey, normalize_id,
    tables::{BatchNames, Batches, DeclaredBatches, JobSpecs},
};
use rayon::prelude::*;
use std::collections::{BTreeSet, HashMap, HashSet};

/// The jobs of the nearest batches that one lookup compares, of those with the same data and of the corrections.
/// Without a bound, an owner without data files would read its whole history in every export.
const MAX_COMPARED_JOB_COUNT: u64 = 400_000;

/// Lets a statement, which reads many histories, read the jobs of each old batch once.
#[derive(Default)]
pub(super) struct ComparedJobs {
    /// The normalized ids of the jobs of all its histories. Nothing is kept if it is empty.
    pub job_ids: HashSet<String>,
    /// By batch, the index and the normalized content key of each job with one of those ids.
    rows: HashMap<BatchNumber, Vec<(u32, PaidKey)>>,
}

impl<S: RowSource> LogReader<'_, S> {
    /// Returns the lookup keys of `jobs` that a batch has paid, each with that batch. `has_old_payer` says
    /// whether an earlier release has first paid the id of a job.
    pub(super) async fn find_content_payers(
        &mut self,
        history: &EventHistory,
        jobs: &[&JobFacts],
        has_old_payer: impl Fn(&JobFacts) -> bool + Sync,
    ) -> Result<Vec<(PaidKey, BatchNumber)>, S::Error> {
        let may_pay = |job: &&JobFacts| {
            job.outcome == JobOutcome::Unsettled || job.get_payout() > Amount::ZERO
        };
        let open_jobs = Vec::from_iter(jobs.iter().copied().filter(may_pay));
        let padded_keys =
            open_jobs.par_iter().filter(|job| has_old_payer(job)).flat_map_iter(|job| {
                job.list_padded_keys().into_iter().map(|key| (key, job.normalized_content_key))
            });
        let padded_keys: HashMap<_, _> = padded_keys.collect();
        let keys = jobs.iter().flat_map(|job| job.list_lookup_keys());
        let keys = Vec::from_iter(keys.chain(padded_keys.keys().copied()));
        let (rows, runs) = self.read_key_groups(keys).await?;
        let mut payers = Vec::new();
        for (key, (batch, _)) in self.select_complete_runs(rows).await? {
            payers.extend([key].iter().chain(padded_keys.get(&key)).map(|&key| (key, batch)));
        }
        if open_jobs.is_empty() {
            return Ok(payers);
        }
        let mut numbers =
            BTreeSet::from_iter(runs.iter().filter(|row| !row.1).map(|(run, _)| run.0));
        if !numbers.is_empty() {
            let nearest =
                self.select_nearest(history, runs.keys().map(|run| run.0).collect()).await?;
            numbers.retain(|number| nearest.contains(number));
        }
        if open_jobs.iter().any(|job| has_old_payer(job)) {
            let corrections = self.list_unindexed_corrections().await?;
            numbers.extend(self.select_nearest(history, corrections).await?);
        }
        for number in numbers.into_iter().filter(|number| !history.batches.contains_key(number)) {
            let keys = self.compare_jobs(number, &open_jobs).await?;
            payers.extend(keys.into_iter().map(|key| (key, number)));
        }
        Ok(payers)
    }

    /// Returns the owner's corrections that have no run with today's keys.
    async fn list_unindexed_corrections(&mut self) -> Result<BTreeSet<BatchNumber>, S::Error> {
        let rows = self.read_paid_keys([COMPLETE_RUN_KEY]).await?;
        let indexed_numbers = BTreeSet::from_iter(rows.into_iter().map(|(_, run)| run.0));
        let names = self.source.scan_rows::<BatchNames>(&self.owner).await?.value;
        let targets = names.into_iter().map(|row| BatchEvent::Corrects(row.1).compute_target());
        let targets = HashSet::<_>::from_iter(targets);
        let rows = self.source.scan_rows::<DeclaredBatches>(&self.owner).await?.value.into_iter();
        let numbers = rows
            .filter_map(|((_, target, number), ())| targets.contains(&target).then_some(number));
        let numbers = &BTreeSet::from_iter(numbers) - &indexed_numbers;
        let mut batches = self.read_all_entries(&Vec::from_iter(numbers)).await?;
        batches.retain(|_, batch| matches!(batch.declaration, Some(BatchEvent::Corrects(_))));
        Ok(batches.into_keys().collect())
    }

    /// Returns those of `numbers` that were submitted nearest to the batch of `history`, and at least one.
    async fn select_nearest(
        &mut self,
        history: &EventHistory,
        numbers: BTreeSet<BatchNumber>,
    ) -> Result<BTreeSet<BatchNumber>, S::Error> {
        let numbers =
            Vec::from_iter(numbers.into_iter().filter(|row| !history.batches.contains_key(row)));
        let batches = self.source.get_rows::<Batches>(&numbers).await?;
        let mut rows = Vec::from_iter(numbers.into_iter().zip(batches));
        rows.sort_by_key(|row| row.0.abs_diff(history.number));
        let mut job_count = 0;
        let rows = rows.into_iter().take_while(|(_, batch)| {
            let has_room = job_count < MAX_COMPARED_JOB_COUNT;
            job_count += batch.as_ref().map_or(0, |batch| u64::from(batch.spec.job_count));
            has_room
        });
        Ok(rows.map(|row| row.0).collect())
    }

    /// Returns the lookup keys of `jobs` that batch `number` has paid.
    async fn compare_jobs(
        &mut self,
        number: BatchNumber,
        jobs: &[&JobFacts],
    ) -> Result<Vec<PaidKey>, S::Error> {
        let job_ids = HashSet::<_>::from_iter(jobs.iter().map(|job| &job.normalized_id));
        let keys = HashSet::<_>::from_iter(jobs.iter().flat_map(|job| job.list_lookup_keys()));
        let rows = match self.compared_jobs.rows.remove(&number) {
            Some(rows) => rows,
            None => {
                let specs = self.source.scan_rows::<JobSpecs>(&number).await?.value;
                let later_ids = &self.compared_jobs.job_ids;
                let rows = specs.into_par_iter().filter_map(|(JobId { index, .. }, spec)| {
                    let id = normalize_id(&spec.name);
                    (job_ids.contains(&id) || later_ids.contains(&id))
                        .then(|| (index, JobFacts::new(index, &spec, None).normalized_content_key))
                });
                rows.collect()
            }
        };
        let equal_rows = rows.iter().filter(|row| keys.contains(&row.1));
        let ids = Vec::from_iter(equal_rows.map(|row| JobId { batch: number, index: row.0 }));
        if !self.compared_jobs.job_ids.is_empty() {
            self.compared_jobs.rows.insert(number, rows);
        }
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let history = self.read_partial_history(number, &ids).await?;
        Ok(history.list_paid_contents().into_iter().map(|job| job.normalized_content_key).collect())
    }
}
