//! Withdrawal of a wrong batch's jobs that nobody has claimed (S7).

use super::{BatchError, validate_complete};
use crate::{Client, Signer, WriteError};
use gerdt_types::{
    Action, BatchNumber, Height, Job, JobStatus, Refusal, limits::MAX_ABORTED_JOB_COUNT,
    tables::Jobs,
};

/// The result of [`Client::abort_batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct AbortedBatch {
    /// Includes the jobs of an earlier abort.
    pub aborted_count: usize,
    /// Jobs that had a claim. They settle, or have settled, as usual.
    pub claimed_count: usize,
    pub height: Height,
}

impl Client {
    /// Aborts every job that has no claim, after cancelling the rest of a partly submitted batch.
    /// It may be interrupted and repeated.
    pub async fn abort_batch(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<AbortedBatch, BatchError> {
        if !self.fetch_batch_pricing(batch).await?.has_version_4 {
            return Err(WriteError::Refused(Refusal::InactiveProtocol { version: 4 }).into());
        }
        if validate_complete(&self.fetch_batch(batch).await?).is_err() {
            self.cancel_batch(signer, batch).await?;
        }
        let is_abortable = |job: &Job| job.claim_count == 0 && !job.has_ended();
        let rows = self.scan_rows::<Jobs>(&batch).await?.value;
        let chunks = rows.chunks(MAX_ABORTED_JOB_COUNT as usize);
        let actions =
            (chunks.filter(|chunk| chunk.iter().any(|(_, job)| is_abortable(job)))).map(|chunk| {
                Action::AbortJobs {
                    batch,
                    first_index: chunk[0].0.index,
                    job_count: chunk.len() as u32,
                }
            });
        for outcome in self.submit_actions(signer, actions.collect()).await {
            outcome?;
        }
        let jobs = self.scan_rows::<Jobs>(&batch).await?;
        let aborted_count =
            jobs.value.iter().filter(|row| row.1.status == JobStatus::Aborted).count();
        let claimed_count = jobs.value.len() - aborted_count;
        Ok(AbortedBatch { aborted_count, claimed_count, height: jobs.height })
    }
}
