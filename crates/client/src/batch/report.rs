//! The report of a batch: one row per job.

use super::{BatchError, validate_complete};
use crate::{Client, ClientError, Verified};
use gerdt_types::{
    Amount, BatchNumber, Hash, Height, Job, JobSpec, JobStatus, Settlement,
    tables::{JobSpecs, Jobs},
};
use serde::{Deserialize, Serialize};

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
}

impl ReportRow {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 11] = [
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
    ];

    pub fn new(spec: JobSpec, job: &Job) -> Self {
        let settlement = job.settlement.as_ref();
        Self {
            job_id: spec.name,
            beneficiary: spec.beneficiary,
            status: job.status,
            payout: settlement.map(|settlement| settlement.payout),
            step_count: settlement.map(|settlement| settlement.outcome.step_count),
            result_root: settlement.map(|settlement| settlement.outcome.result_root),
            final_height: settlement.map(|settlement| settlement.height),
            verified: settlement.is_some_and(|settlement| settlement.is_verified),
            eliminated_claims: job.eliminated_claim_count,
            capped: settlement.is_some_and(Settlement::is_capped),
            failure: settlement.and_then(Settlement::describe_failure),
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
        let (specs, jobs) =
            tokio::try_join!(self.scan_rows::<JobSpecs>(&number), self.scan_rows::<Jobs>(&number))?;
        let (expected, actual) =
            (batch.spec.job_count as usize, [specs.value.len(), jobs.value.len()]);
        if actual != [expected; 2] {
            let reason = format!("batch {number} has {actual:?} rows, expected {expected} each");
            return Err(ClientError::IncompatibleState(reason).into());
        }
        let rows = specs.value.into_iter().zip(jobs.value).map(|((_, spec), (_, job))| (spec, job));
        Ok(Verified { height: jobs.height, value: rows.collect() })
    }

    /// Returns the report of a batch in submission order. Range proofs show that it is complete.
    pub async fn fetch_report(
        &self,
        number: BatchNumber,
    ) -> Result<Verified<Vec<ReportRow>>, BatchError> {
        let Verified { height, value } = self.fetch_jobs(number).await?;
        let value = value.into_iter().map(|(spec, job)| ReportRow::new(spec, &job)).collect();
        Ok(Verified { height, value })
    }
}
