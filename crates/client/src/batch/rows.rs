//! Typed queries of the rows that the ledger archives. Their answers do not depend on where a row is.

use super::BatchError;
use crate::{Client, ClientError, LiveSource, RowSource, SavedJob, Verified, decode_rows};
use crate::{payment::join_jobs, read::read_concurrently};
use gerdt_types::tables::{BlockTimes, Claims, JobSpecs, Jobs, Penalties, Table};
use gerdt_types::{
    AccountId, Batch, BatchNumber, Height, Job, JobId, JobSpec, KeyRange, Penalty, TableRow,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A large batch is read in pages of this many jobs, several at a time, because a page costs a
/// round trip and a proof.
const PAGE_JOB_COUNT: u32 = 8192;
const CONCURRENT_PAGE_COUNT: usize = 8;
/// The proof of a range costs about as much as this many rows.
const MAX_GAP_JOB_COUNT: u32 = 8;

impl Client {
    /// Returns the specification and the progress of the job `id`.
    pub async fn fetch_job(&self, id: JobId) -> Result<Verified<(JobSpec, Job)>, BatchError> {
        let (spec, job) =
            tokio::try_join!(self.get_row::<JobSpecs>(&id), self.get_row::<Jobs>(&id))?;
        let value =
            spec.value.zip(job.value).ok_or_else(|| BatchError::UnknownJob(id.to_string()))?;
        Ok(Verified { height: job.height, value })
    }

    /// Returns the specification of each job that the batch `number` has, in order.
    pub async fn fetch_job_specs(
        &self,
        number: BatchNumber,
        batch: &Batch,
    ) -> Result<Vec<(JobId, JobSpec)>, ClientError> {
        Ok(self.scan_job_rows::<JobSpecs>(number, batch.end_index).await?.value)
    }

    /// Returns the progress of each job that the batch `number` has, in order.
    pub async fn fetch_job_records(
        &self,
        number: BatchNumber,
        batch: &Batch,
    ) -> Result<Vec<(JobId, Job)>, ClientError> {
        Ok(self.scan_job_rows::<Jobs>(number, batch.end_index).await?.value)
    }

    /// Returns the progress of the ascending `ids` of one batch, and of some jobs between them.
    pub(crate) async fn fetch_jobs_near(
        &self,
        ids: &[JobId],
    ) -> Result<Vec<(JobId, Job)>, ClientError> {
        let pages =
            ids.chunk_by(|left, right| left.index / PAGE_JOB_COUNT == right.index / PAGE_JOB_COUNT);
        let reads = pages.map(|ids| {
            let groups = ids.chunk_by(|left, right| right.index - left.index <= MAX_GAP_JOB_COUNT);
            let ranges =
                groups.map(|ids| create_job_range::<Jobs>(ids[0], ids[ids.len() - 1].index + 1));
            self.scan_ranges::<Jobs>(ranges.collect())
        });
        Ok(read_concurrently(reads.collect(), CONCURRENT_PAGE_COUNT).await?.value)
    }

    /// Returns whether a job of the batch `number` has a claim that is neither pruned nor archived.
    pub async fn has_live_claims(&self, number: BatchNumber) -> Result<bool, ClientError> {
        let rows = self.read_live_ranges(vec![Claims::get_prefix_range(&number)]).await?;
        Ok(!rows.value[0].is_empty())
    }

    /// Returns the `timestamp_ms` of those blocks in `heights` that have one on the ledger.
    pub async fn fetch_block_times(
        &self,
        heights: Range<Height>,
    ) -> Result<Vec<(Height, u64)>, ClientError> {
        let [start, end] =
            [heights.start, heights.end].map(|height| BlockTimes::encode_key(&height));
        Ok(self.scan_ranges::<BlockTimes>(vec![KeyRange { start, end: Some(end) }]).await?.value)
    }

    /// Like [`Client::fetch_block_times`], for single `heights`.
    pub async fn fetch_times_of_heights(
        &self,
        heights: impl IntoIterator<Item = Height>,
    ) -> Result<BTreeMap<Height, u64>, ClientError> {
        let heights = Vec::from_iter(BTreeSet::from_iter(heights));
        let times = self.get_rows::<BlockTimes>(&heights).await?.value;
        let rows = heights.into_iter().zip(times);
        Ok(rows.filter_map(|(height, time_ms)| Some((height, time_ms?))).collect())
    }

    /// Returns the `timestamp_ms` of the block that created `batch`. Release 0.3.0 did not record it.
    pub async fn fetch_creation_time(&self, batch: &Batch) -> Result<Option<u64>, ClientError> {
        Ok(self.get_row::<BlockTimes>(&batch.created_height).await?.value)
    }

    /// Returns what each account has lost at a height on a job.
    pub async fn fetch_penalties(
        &self,
        keys: &[(AccountId, Height, JobId)],
    ) -> Result<Vec<Option<Penalty>>, ClientError> {
        Ok(self.get_rows::<Penalties>(keys).await?.value)
    }

    /// Returns the rows of the jobs of `batch` below `end_index`, with the lowest of their heights.
    pub(super) async fn scan_job_rows<T: Table<Key = JobId>>(
        &self,
        batch: BatchNumber,
        end_index: u32,
    ) -> Result<Verified<Vec<TableRow<T>>>, ClientError> {
        let reads = list_pages(batch, end_index).map(|first| self.read_job_page::<T>(first));
        read_concurrently(reads.collect(), CONCURRENT_PAGE_COUNT).await
    }

    /// Returns the jobs that batch `number` has, in order. Those of a partial or cancelled batch may have gaps.
    pub(crate) async fn fetch_saved_jobs(
        &self,
        number: BatchNumber,
        batch: &Batch,
    ) -> Result<Verified<Vec<SavedJob>>, ClientError> {
        // A page is decoded and joined while others arrive, so that no copy of a whole batch is made.
        let reads = list_pages(number, batch.end_index).map(|first| async move {
            let (specs, jobs) = tokio::try_join!(
                self.read_job_page::<JobSpecs>(first),
                self.read_job_page::<Jobs>(first)
            )?;
            Ok(Verified { height: jobs.height, value: join_jobs(specs.value, jobs.value) })
        });
        read_concurrently(reads.collect(), CONCURRENT_PAGE_COUNT).await
    }

    async fn read_job_page<T: Table<Key = JobId>>(
        &self,
        first: JobId,
    ) -> Result<Verified<Vec<TableRow<T>>>, ClientError> {
        let ranges = [create_job_range::<T>(first, first.index + PAGE_JOB_COUNT)];
        let Verified { height, mut value } = self.read_live_ranges(ranges.to_vec()).await?;
        if value[0].len() < PAGE_JOB_COUNT as usize {
            LiveSource(self).add_archived_rows(&ranges, &mut value, |_| true).await?;
        }
        Ok(Verified { height, value: decode_rows::<T>(&value[0])? })
    }
}

/// Returns the first job of each page.
fn list_pages(batch: BatchNumber, end_index: u32) -> impl Iterator<Item = JobId> {
    (0..end_index.max(1)).step_by(PAGE_JOB_COUNT as usize).map(move |index| JobId { batch, index })
}

fn create_job_range<T: Table<Key = JobId>>(first: JobId, end_index: u32) -> KeyRange {
    let end = Some(T::encode_key(&JobId { index: end_index, ..first }));
    KeyRange { start: T::encode_key(&first), end }
}
