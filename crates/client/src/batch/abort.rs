//! Withdrawal of a wrong batch's jobs that nobody has claimed (S7).

use super::{BatchError, validate_complete};
use crate::{Client, Signer};
use gerdt_types::{
    Action, BatchNumber, Height, JobStatus, limits::MAX_ABORTED_JOB_COUNT, tables::Jobs,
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
        let is_partial = validate_complete(&self.fetch_batch(batch).await?).is_err();

        let mut is_saved = self.abort_saved_jobs(signer, batch).await?;
        if is_partial {
            let abort_remaining_jobs = async {
                is_saved |= self.cancel_batch(signer, batch).await?.cancelled_count > 0;
                is_saved |= self.abort_saved_jobs(signer, batch).await?;
                Ok::<_, BatchError>(())
            };
            match abort_remaining_jobs.await {
                Err(error) if is_saved => return Err(error.with_saved_write("a part of the abort")),
                result => result?,
            }
        }
        match self.count_aborted_jobs(batch).await {
            Err(error) if is_saved => Err(error.with_saved_write("the abort")),
            result => result,
        }
    }

    async fn count_aborted_jobs(&self, batch: BatchNumber) -> Result<AbortedBatch, BatchError> {
        let jobs = self.scan_rows::<Jobs>(&batch).await?;
        let aborted_count =
            jobs.value.iter().filter(|row| row.1.status == JobStatus::Aborted).count();
        let claimed_count = jobs.value.len() - aborted_count;
        Ok(AbortedBatch { aborted_count, claimed_count, height: jobs.height })
    }

    /// Returns whether it has saved an action.
    async fn abort_saved_jobs(
        &self,
        signer: &Signer,
        batch: BatchNumber,
    ) -> Result<bool, BatchError> {
        let rows = self.scan_rows::<Jobs>(&batch).await?.value.into_iter();
        let rows = rows.filter(|(_, job)| job.claim_count == 0 && !job.has_ended());
        let indexes = Vec::from_iter(rows.map(|(id, _)| id.index));
        let chunks = indexes
            .chunk_by(|left, right| left / MAX_ABORTED_JOB_COUNT == right / MAX_ABORTED_JOB_COUNT);
        let mut actions = Vec::from_iter(chunks.map(|chunk| Action::AbortJobs {
            batch,
            first_index: chunk[0],
            job_count: chunk[chunk.len() - 1] + 1 - chunk[0],
        }));
        // The batch is marked even if every job has a claim, so that no export pays those.
        if actions.is_empty() && !self.fetch_batch(batch).await?.is_aborted() {
            actions.push(Action::AbortJobs { batch, first_index: 0, job_count: 1 });
        }
        let has_actions = !actions.is_empty();
        for outcome in self.submit_actions(signer, actions).await {
            outcome?;
        }
        Ok(has_actions)
    }
}
