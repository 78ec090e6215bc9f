//! Cancellation of a batch whose submission cannot be completed.

use super::BatchError;
use crate::{Client, Signer, program::CHUNK_BYTES, split_by_size};
use gerdt_types::{Action, Amount, Batch, BatchNumber, Hash, JobSpec, TableRow, tables::JobSpecs};

impl Client {
    /// Truncates an incomplete batch to the jobs that it has, and returns it (B5). A complete
    /// batch is returned unchanged, so the call may be repeated.
    pub async fn cancel_batch(
        &self,
        signer: &Signer,
        number: BatchNumber,
    ) -> Result<Batch, BatchError> {
        let mut batch = self.fetch_batch(number).await?;
        if batch.added_count < batch.spec.job_count {
            let rows = self.scan_rows::<JobSpecs>(&number).await?.value;
            let actions = create_placeholder_actions(rows, batch.spec.jobs_digest);
            self.submit_chunks(signer, actions, drop).await?;
            batch = self.fetch_batch(number).await?;
        }
        // If the last job was there, the placeholders have completed the batch.
        if batch.added_count < batch.spec.job_count {
            self.submit_action(signer, Action::CancelBatch { batch: number }).await?;
        }
        Ok(self.fetch_batch(number).await?)
    }
}

/// Fills the gaps that chunks out of order have left in `rows` with jobs of one step and limit 0.
/// No job of the batch can have `jobs_digest` in its name, so the names are free.
fn create_placeholder_actions(rows: Vec<TableRow<JobSpecs>>, jobs_digest: Hash) -> Vec<Action> {
    let (mut actions, mut first_index) = (Vec::new(), 0);
    for (id, spec) in rows {
        let placeholders = Vec::from_iter((first_index..id.index).map(|index| JobSpec {
            name: format!("cancelled-{}-{index}", hex::encode(&jobs_digest.0[..8])),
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
