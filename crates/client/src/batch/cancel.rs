//! Cancellation of a batch whose submission cannot be completed.

use super::BatchError;
use crate::{Client, ClientError, Signer, WriteError, program::CHUNK_BYTES, split_by_size};
use gerdt_types::{
    Action, Amount, BatchNumber, JobSpec, Refusal, TableRow,
    tables::{JobHeaders, JobSpecs, Jobs},
};

/// The attempts in which the batch gains no job. Each lasts at least a block.
const MAX_ATTEMPT_COUNT: u32 = 32;
const PLACEHOLDER_PREFIX: &str = "cancelled-";
const PLACEHOLDER_BENEFICIARY: &str = "none";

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
        let batch = self.fetch_batch(number).await?;
        let (was_complete, spec) = (super::validate_complete(&batch).is_ok(), batch.spec);
        // No job can have the digest of all jobs in its name, so these names are free.
        let name_prefix = format!("{PLACEHOLDER_PREFIX}{}-", hex::encode(&spec.jobs_digest.0[..8]));
        // A running submission makes attempts fail until one of the two has completed the batch.
        let (mut attempt_count, mut added_count, mut has_failed_attempt) = (0, 0, false);
        let is_saved = loop {
            let error = match self.attempt_cancellation(signer, number, &name_prefix).await {
                Ok(is_saved) => break is_saved,
                Err(error) => error,
            };
            // The failed attempt may have taken effect.
            has_failed_attempt = true;
            let new_count = self.fetch_batch(number).await.map_err(WriteError::from)?.added_count;
            attempt_count = if new_count > added_count { 0 } else { attempt_count + 1 };
            added_count = new_count;
            if attempt_count == MAX_ATTEMPT_COUNT || !is_caused_by_late_chunk(&error) {
                return Err(error.into());
            }
        };
        let rows = match self.scan_rows::<JobSpecs>(&number).await {
            Err(cause) if is_saved => {
                return Err(BatchError::Read(cause).with_saved_write("the cancellation"));
            }
            Err(cause) if has_failed_attempt => return Err(WriteError::from(cause).into()),
            result => result?.value,
        };
        let remaining_count = rows.iter().filter(|(_, job)| !is_placeholder(job)).count();
        let retained_count =
            rows.iter().filter(|(_, job)| !job.name.starts_with(&name_prefix)).count();
        Ok(CancelledBatch {
            cancelled_count: if was_complete {
                0
            } else {
                spec.job_count as usize - retained_count
            },
            remaining_count,
            placeholder_count: rows.len() - remaining_count,
        })
    }

    /// Removes the placeholders from `jobs`, which are in order, and returns their number.
    pub(super) async fn remove_placeholders(
        &self,
        jobs: &mut Vec<TableRow<Jobs>>,
    ) -> Result<usize, ClientError> {
        // Specifications can be large, and a placeholder runs for at most one step.
        let candidates = jobs
            .iter()
            .filter(|(_, job)| job.settlement.iter().all(|row| row.outcome.step_count <= 1));
        let mut ids = Vec::from_iter(candidates.map(|(id, _)| *id));
        // Only a job with a large input has a header, and a placeholder has no input.
        let headers = self.read_job_rows::<JobHeaders>(&ids).await?;
        ids.retain(|id| headers.binary_search_by_key(id, |(id, _)| *id).is_err());
        let mut specs = self.read_job_rows::<JobSpecs>(&ids).await?;
        specs.retain(|(_, spec)| is_placeholder(spec));
        jobs.retain(|(id, _)| specs.binary_search_by_key(id, |(id, _)| *id).is_err());
        Ok(specs.len())
    }

    /// Returns whether it has saved an action, which it has not if the batch was complete.
    async fn attempt_cancellation(
        &self,
        signer: &Signer,
        number: BatchNumber,
        name_prefix: &str,
    ) -> Result<bool, WriteError> {
        let rows = self.scan_rows::<JobSpecs>(&number).await?.value;
        let actions = create_placeholder_actions(rows, name_prefix);
        let has_placeholders = !actions.is_empty();
        self.submit_chunks(signer, actions, drop).await?;
        // If the last job was there, the placeholders have completed the batch.
        if super::validate_complete(&self.fetch_batch(number).await?).is_err() {
            self.submit_action(signer, Action::CancelBatch { batch: number }).await?;
            return Ok(true);
        }
        Ok(has_placeholders)
    }
}

/// Returns whether a cancellation has added `spec` to fill a gap.
pub fn is_placeholder(spec: &JobSpec) -> bool {
    (spec.limit, spec.step_limit, &*spec.beneficiary) == (Amount::ZERO, 1, PLACEHOLDER_BENEFICIARY)
        && spec.name.starts_with(PLACEHOLDER_PREFIX)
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
            beneficiary: PLACEHOLDER_BENEFICIARY.into(),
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
