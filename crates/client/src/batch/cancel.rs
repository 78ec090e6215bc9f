//! Cancellation of a batch whose submission cannot be completed.

use super::BatchError;
use crate::{Client, Signer, WriteError, program::CHUNK_BYTES, split_by_size};
use gerdt_types::{Action, Amount, BatchNumber, JobSpec, Refusal, TableRow, tables::JobSpecs};

/// Each attempt lasts at least a block, so these outlast the chunks of an interrupted submission.
const MAX_ATTEMPT_COUNT: u32 = 32;

/// The result of [`Client::cancel_batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct CancelledBatch {
    /// Jobs that never reached the ledger.
    pub cancelled_count: usize,
    /// Jobs that did, and still settle.
    pub remaining_count: usize,
    pub placeholder_count: usize,
}

impl Client {
    /// Truncates an incomplete batch to the jobs that it has (B5).
    pub async fn cancel_batch(
        &self,
        signer: &Signer,
        number: BatchNumber,
    ) -> Result<CancelledBatch, BatchError> {
        let spec = self.fetch_batch(number).await?.spec;
        // No job can have the digest of all jobs in its name, so these names are free.
        let name_prefix = format!("cancelled-{}-", hex::encode(&spec.jobs_digest.0[..8]));
        for attempt in 1..=MAX_ATTEMPT_COUNT {
            match self.attempt_cancellation(signer, number, &name_prefix).await {
                Ok(()) => break,
                Err(error) if attempt < MAX_ATTEMPT_COUNT && is_caused_by_late_chunk(&error) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let rows = self.scan_rows::<JobSpecs>(&number).await?.value;
        let remaining_count =
            rows.iter().filter(|(_, job)| !job.name.starts_with(&name_prefix)).count();
        Ok(CancelledBatch {
            cancelled_count: spec.job_count as usize - remaining_count,
            remaining_count,
            placeholder_count: rows.len() - remaining_count,
        })
    }

    async fn attempt_cancellation(
        &self,
        signer: &Signer,
        number: BatchNumber,
        name_prefix: &str,
    ) -> Result<(), WriteError> {
        let rows = self.scan_rows::<JobSpecs>(&number).await?.value;
        self.submit_chunks(signer, create_placeholder_actions(rows, name_prefix), drop).await?;
        // If the last job was there, the placeholders have completed the batch.
        if super::validate_complete(&self.fetch_batch(number).await?).is_err() {
            self.submit_action(signer, Action::CancelBatch { batch: number }).await?;
        }
        Ok(())
    }
}

fn is_caused_by_late_chunk(error: &WriteError) -> bool {
    matches!(
        error.get_refusal(),
        Some(Refusal::BatchHasGap(_) | Refusal::JobConflict(_) | Refusal::BatchComplete(_))
    )
}

/// Fills the gaps that chunks out of order have left in `rows` with jobs of one step and limit 0.
fn create_placeholder_actions(rows: Vec<TableRow<JobSpecs>>, name_prefix: &str) -> Vec<Action> {
    let (mut actions, mut first_index) = (Vec::new(), 0);
    for (id, spec) in rows {
        let placeholders = Vec::from_iter((first_index..id.index).map(|index| JobSpec {
            name: format!("{name_prefix}{index}"),
            beneficiary: "none".into(),
            limit: Amount::ZERO,
            expected_steps: 1,
            step_limit: 1,
            input: Vec::new(),
            data: None,
            ..spec
        }));
        for jobs in split_by_size(&placeholders, usize::MAX, CHUNK_BYTES) {
            actions.push(Action::AddJobs { batch: id.batch, first_index, jobs: jobs.to_vec() });
            first_index += jobs.len() as u32;
        }
        first_index = id.index + 1;
    }
    actions
}
