//! The report of a batch: one row per job.

use super::{BatchError, validate_complete};
use crate::{Client, ClientError, Verified};
use gerdt_types::{
    Amount, Batch, BatchNumber, Hash, Height, Job, JobSpec, JobStatus, Settlement, TableRow,
    tables::ExecutionCounts,
};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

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
    /// Returns every job of a completely submitted or cancelled batch, in order.
    pub async fn fetch_jobs(
        &self,
        number: BatchNumber,
    ) -> Result<Verified<Vec<(JobSpec, Job)>>, BatchError> {
        let Verified { height, value } = self.fetch_indexed_jobs(number).await?;
        Ok(Verified { height, value: value.into_iter().map(|(_, row)| row).collect() })
    }

    /// Like [`Client::fetch_jobs`], with the identifiers. Those of a cancelled batch may have gaps.
    pub async fn fetch_indexed_jobs(
        &self,
        number: BatchNumber,
    ) -> Result<Verified<Vec<crate::SavedJob>>, BatchError> {
        let batch = self.fetch_batch(number).await?;
        validate_complete(&batch)?;
        let jobs = self.fetch_saved_jobs(number, &batch).await?;
        let (expected, actual) = (batch.spec.job_count as usize, jobs.value.len());
        if actual != expected {
            let reason = format!("batch {number} has {actual} jobs, expected {expected}");
            return Err(ClientError::IncompatibleState(reason).into());
        }
        Ok(jobs)
    }

    /// Returns the report of a batch in submission order. Range proofs show that it is complete.
    pub async fn fetch_report(
        &self,
        number: BatchNumber,
    ) -> Result<Verified<Vec<ReportRow>>, BatchError> {
        let Verified { height, value } = self.fetch_indexed_jobs(number).await?;
        let (batch, counts) =
            tokio::try_join!(self.fetch_batch(number), self.scan_rows::<ExecutionCounts>(&number))?;

        let value = create_report(&batch, &value, counts.value);
        Ok(Verified { height, value })
    }
}
