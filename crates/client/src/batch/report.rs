//! The report of a batch: one row per job.

use super::{BatchError, validate_complete};
use crate::{Client, ClientError, Verified, decode_rows};
use gerdt_types::{
    Amount, Batch, BatchNumber, Hash, Height, Job, JobId, JobSpec, JobStatus, KeyRange, Settlement,
    TableRow,
    tables::{ExecutionCounts, JobSpecs, Jobs, Table},
};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

/// A large batch is read in pages of this many jobs, several at a time, because a page costs a
/// round trip and a proof.
const PAGE_JOB_COUNT: u32 = 8192;
const CONCURRENT_PAGE_COUNT: usize = 5;

/// One job of a report. The optional fields are absent until the job is settled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportRow {
    pub job_id: String,
    pub beneficiary: String,
    pub status: JobStatus,
    pub payout: Option<Amount>,
    pub step_count: Option<u64>,
    pub result_root: Option<Hash>,
    pub final_height: Option<Height>,
    pub verified: bool,
    pub eliminated_claims: u32,
    /// Whether the job's limit reduced the payout.
    pub capped: bool,
    /// Why the job failed.
    pub failure: Option<String>,
    /// How many of the executors and verifiers computed the settled result themselves. It is absent
    /// for a job that settled before protocol version 4.
    pub executions: Option<u8>,
}

/// Returns the report of `jobs`, which are all of `batch`. Read `counts` after them.
pub fn create_report(
    batch: &Batch,
    jobs: &[crate::SavedJob],
    counts: Vec<TableRow<ExecutionCounts>>,
) -> Vec<ReportRow> {
    let (usual_count, counts) =
        (1 + batch.spec.verifiers.len() as u8, HashMap::<_, _>::from_iter(counts));
    let rows = jobs.iter().map(|(id, (spec, job))| {
        let count = counts.get(id).copied().unwrap_or(usual_count);
        ReportRow::new(spec, job, job.settlement.as_ref().map(|_| count))
    });
    rows.collect()
}

impl ReportRow {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 12] = [
        "job_id",
        "beneficiary",
        "status",
        "payout",
        "step_count",
        "result_root",
        "final_height",
        "verified",
        "eliminated_claims",
        "capped",
        "failure",
        "executions",
    ];

    pub fn new(spec: &JobSpec, job: &Job, executions: Option<u8>) -> Self {
        let settlement = job.settlement.as_ref();
        Self {
            job_id: spec.name.clone(),
            beneficiary: spec.beneficiary.clone(),
            status: job.status,
            payout: settlement.map(|settlement| settlement.payout),
            step_count: settlement.map(|settlement| settlement.outcome.step_count),
            result_root: settlement.map(|settlement| settlement.outcome.result_root),
            final_height: settlement.map(|settlement| settlement.height),
            verified: settlement.is_some_and(|settlement| settlement.is_verified),
            eliminated_claims: job.eliminated_claim_count,
            capped: settlement.is_some_and(Settlement::is_capped),
            failure: settlement.and_then(Settlement::describe_failure),
            executions,
        }
    }
}

impl Client {
    /// Returns every job of a completely submitted batch, by job index.
    pub async fn fetch_jobs(
        &self,
        number: BatchNumber,
    ) -> Result<Verified<Vec<(JobSpec, Job)>>, BatchError> {
        let batch = self.fetch_batch(number).await?;
        validate_complete(&batch)?;
        let (specs, jobs) = tokio::try_join!(
            self.scan_job_rows::<JobSpecs>(number, batch.spec.job_count),
            self.scan_job_rows::<Jobs>(number, batch.spec.job_count)
        )?;
        let (expected, actual) =
            (batch.spec.job_count as usize, [specs.value.len(), jobs.value.len()]);
        if actual != [expected; 2] {
            let reason = format!("batch {number} has {actual:?} rows, expected {expected} each");
            return Err(ClientError::IncompatibleState(reason).into());
        }
        let rows = specs.value.into_iter().zip(jobs.value).map(|((_, spec), (_, job))| (spec, job));
        Ok(Verified { height: jobs.height, value: rows.collect() })
    }

    /// Returns the rows of the first `job_count` jobs of `batch`, with the lowest of their heights.
    pub async fn scan_job_rows<T: Table<Key = JobId>>(
        &self,
        batch: BatchNumber,
        job_count: u32,
    ) -> Result<Verified<Vec<TableRow<T>>>, ClientError> {
        let ranges = (0..job_count.max(1)).step_by(PAGE_JOB_COUNT as usize).map(|index| KeyRange {
            start: T::encode_key(&JobId { batch, index }),
            end: Some(T::encode_key(&JobId { batch, index: index + PAGE_JOB_COUNT })),
        });
        let groups = ranges.map(|range| vec![range]).collect();
        self.read_concurrently(groups, CONCURRENT_PAGE_COUNT, |rows| decode_rows::<T>(&rows[0]))
            .await
    }

    /// Returns the rows of the ascending `ids`, with one proof for each consecutive run.
    pub(crate) async fn read_job_rows<T: Table<Key = JobId>>(
        &self,
        ids: &[JobId],
    ) -> Result<Vec<TableRow<T>>, ClientError> {
        let runs = ids.chunk_by(|left, right| JobId { index: left.index + 1, ..*left } == *right);
        let ranges = runs.map(|run| KeyRange {
            start: T::encode_key(&run[0]),
            ..KeyRange::from_key(T::encode_key(&run[run.len() - 1]))
        });
        decode_rows::<T>(&self.read_ranges(ranges.collect()).await?.value.concat())
    }

    /// Returns the report of a batch in submission order. Range proofs show that it is complete.
    pub async fn fetch_report(
        &self,
        number: BatchNumber,
    ) -> Result<Verified<Vec<ReportRow>>, BatchError> {
        let Verified { height, value } = self.fetch_jobs(number).await?;
        let (batch, counts) =
            tokio::try_join!(self.fetch_batch(number), self.scan_rows::<ExecutionCounts>(&number))?;
        let ids = (0..).map(|index| JobId { batch: number, index });
        let value = create_report(&batch, &Vec::from_iter(ids.zip(value)), counts.value);
        Ok(Verified { height, value })
    }
}
