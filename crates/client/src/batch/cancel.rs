//! Cancellation of a batch whose submission cannot be completed.

use super::{BatchError, validate_complete};
use crate::{Client, Signer};
use gerdt_types::{Action, BatchNumber, Refusal};

/// The result of [`Client::cancel_batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct CancelledBatch {
    /// Jobs that never reached the ledger.
    pub cancelled_count: usize,
    /// Jobs that did, and still settle.
    pub remaining_count: usize,
    /// Always zero. It stays for the programs that read it.
    pub placeholder_count: usize,
}

impl Client {
    /// Reduces an incomplete batch to the jobs that it has (B5).
    pub async fn cancel_batch(
        &self,
        signer: &Signer,
        number: BatchNumber,
    ) -> Result<CancelledBatch, BatchError> {
        let mut batch = self.fetch_batch(number).await?;
        let old_count = batch.spec.job_count;
        if validate_complete(&batch).is_err() {
            match self.submit_action(signer, Action::CancelBatch { batch: number }).await {
                // A running submission or another cancellation was first.
                Err(error) if matches!(error.get_refusal(), Some(Refusal::BatchComplete(_))) => {
                    batch = self.fetch_batch(number).await?;
                    validate_complete(&batch).map_err(|_| error)?;
                }
                result => {
                    result?;
                    batch = (self.fetch_batch(number).await).map_err(|cause| {
                        BatchError::Read(cause).with_saved_write("the cancellation")
                    })?;
                }
            }
        }
        let remaining_count = batch.spec.job_count as usize;
        let cancelled_count = old_count as usize - remaining_count;
        Ok(CancelledBatch { cancelled_count, remaining_count, placeholder_count: 0 })
    }
}
