//! How much of a submitted file a batch will run. The ledger records only the batch's rows.

use super::BatchError;
use crate::Client;
use gerdt_types::{Batch, BatchNumber, Job, JobSpec, JobStatus, hash_jobs};
use serde::Serialize;

/// What has become of the jobs that a batch was created for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SubmissionState {
    /// Each is on the ledger, and runs or has run.
    Complete,
    /// Some are missing, and a repeated submission adds them.
    Partial,
    /// Some will never be added.
    Cancelled,
    /// Some were withdrawn.
    Aborted,
}

impl SubmissionState {
    /// `jobs` are the rows of `batch` in order, read after it.
    pub fn classify_batch<'a>(
        batch: &Batch,
        jobs: impl IntoIterator<Item = (&'a JobSpec, &'a Job)>,
    ) -> Self {
        let (specs, jobs): (Vec<_>, Vec<_>) = jobs.into_iter().unzip();
        match jobs.iter().any(|job| job.status == JobStatus::Aborted) {
            true => Self::Aborted,
            false => Self::classify_specs(batch, specs),
        }
    }

    /// Ignores the jobs that a void challenge has aborted (W5), which does not mark their batch.
    fn classify_specs<'a>(batch: &Batch, specs: impl IntoIterator<Item = &'a JobSpec>) -> Self {
        let specs = Vec::from_iter(specs);
        if batch.is_aborted() {
            Self::Aborted
        } else if batch.is_cancelled() {
            Self::Cancelled
        } else if batch.added_count < batch.spec.job_count {
            Self::Partial
        } else if hash_jobs(specs) != batch.spec.jobs_digest {
            Self::Cancelled
        } else {
            Self::Complete
        }
    }
}

impl Client {
    /// Refuses a batch that its owner has cancelled or aborted.
    pub(super) async fn validate_not_withdrawn(
        &self,
        number: BatchNumber,
    ) -> Result<(), BatchError> {
        let batch = self.fetch_batch(number).await?;
        let rows = self.fetch_saved_jobs(number, &batch).await?.value;
        // An owner aborts only jobs without a claim.
        let is_withdrawn = |job: &Job| job.status == JobStatus::Aborted && job.claim_count == 0;
        let state = match rows.iter().any(|(_, (_, job))| is_withdrawn(job)) {
            true => SubmissionState::Aborted,
            false => SubmissionState::classify_specs(&batch, rows.iter().map(|(_, row)| &row.0)),
        };
        let cause = match state {
            SubmissionState::Complete | SubmissionState::Partial => return Ok(()),
            SubmissionState::Cancelled => "cancelled",
            SubmissionState::Aborted => "aborted",
        };
        Err(BatchError::Withdrawn { name: batch.spec.name, cause })
    }
}
