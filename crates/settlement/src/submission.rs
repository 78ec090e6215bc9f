//! The steps from loaded jobs to a complete batch.

use gerdt_client::{
    BatchError, BatchPlan, BatchRequest, Client, PlannedRequest, Signer, SubmittedBatch,
    TransferError, UploadPlan, UploadProgress,
};
use gerdt_types::{Amount, KeyRole};
use gerdt_vm::SharedData;
use gerdt_vm::dataset::{CHUNK_BYTES, Dataset, compute_chunk_root};
use std::{fs::File, io::Read, path::Path, sync::Arc};

/// A batch with everything that its submission needs.
pub struct Submission {
    pub signer: Signer,
    pub request: BatchRequest,
    pub data: Option<Arc<SharedData>>,
    pub dataset: Option<Arc<Dataset>>,
    /// Whether the owner has stated the rates. Measured ones differ between attempts.
    pub has_stated_rate: bool,
    pub allows_late_close: bool,
}

/// A step of a submission that a caller may show.
pub enum SubmissionEvent<'a> {
    /// The batch is new, and nothing has been spent yet.
    Planned(&'a BatchPlan),
    UploadingData(UploadProgress),
    Saved {
        job_count: u32,
    },
}

#[derive(Debug, thiserror::Error)]
pub enum SubmissionError {
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error(transparent)]
    Transfer(#[from] TransferError),
}

impl Submission {
    /// Makes every check and spends nothing. Returns the plan of the jobs that the ledger lacks.
    pub async fn plan_jobs(&self, client: &Client) -> Result<Option<BatchPlan>, SubmissionError> {
        let upload = self.plan_upload(client).await?;
        let client = &client.with_submission_cache(&self.signer, &self.request);
        match self.plan_new_batch(client, upload.as_ref()).await?.plan {
            None => Ok(client.plan_missing_jobs(self.signer.get_account(), &self.request).await?),
            plan => Ok(plan),
        }
    }

    /// Returns once the batch is complete. It may be interrupted and repeated.
    pub async fn submit_jobs(
        &self,
        client: &Client,
        on_event: impl FnMut(SubmissionEvent),
    ) -> Result<SubmittedBatch, SubmissionError> {
        self.submit_within_fee_limit(client, false, on_event).await
    }

    /// With `includes_export`, the key's daily fee limit must also cover the export of a new batch.
    pub(crate) async fn submit_within_fee_limit(
        &self,
        client: &Client,
        includes_export: bool,
        mut on_event: impl FnMut(SubmissionEvent),
    ) -> Result<SubmittedBatch, SubmissionError> {
        let Self { signer, request, allows_late_close, .. } = self;
        let (transfer_client, client) =
            (&client.without_read_cache(), &client.with_submission_cache(signer, request));
        client.validate_roles(signer, &[KeyRole::Submitter]).await?;
        let upload = self.plan_upload(transfer_client).await?;
        let planned = self.plan_new_batch(client, upload.as_ref()).await?;
        if let Some(plan) = &planned.plan {
            on_event(SubmissionEvent::Planned(plan));
            let export_fees = if includes_export { plan.funds.export_fees.0 } else { 0 };
            let fees = Amount(plan.funds.total_fees.0.saturating_add(export_fees));
            client.validate_key_fees(signer, fees).await?;
        }
        match &planned.plan {
            _ if *allows_late_close => {}
            Some(plan) => plan.validate_close()?,
            None => client.validate_resumed_close(signer.get_account(), request).await?,
        }
        if let Some(upload) = &upload {
            let on_progress = |progress| on_event(SubmissionEvent::UploadingData(progress));
            transfer_client.upload_planned_data(signer, upload, on_progress).await?;
        }
        let on_progress = |job_count| on_event(SubmissionEvent::Saved { job_count });
        // An upload can take hours, so the checks are repeated after it.
        Ok(match upload {
            Some(_) => {
                client
                    .submit_checked_batch(signer, request, *allows_late_close, on_progress)
                    .await?
            }
            None => {
                client
                    .submit_planned_batch(signer, planned, *allows_late_close, on_progress)
                    .await?
            }
        })
    }

    /// Returns whether the data file, or a file of the dataset, starts like the file at `path`.
    pub(crate) fn publishes_file(&self, path: &Path) -> bool {
        let mut bytes = Vec::new();
        let read_chunk = |file: File| file.take(CHUNK_BYTES).read_to_end(&mut bytes);
        // A second read of a pipe would block.
        let file = path.is_file().then(|| File::open(path).and_then(read_chunk));
        let Some(Ok(1..)) = file else { return false };
        let has_chunk = |dataset: &Arc<Dataset>| {
            dataset.get_tree().list_chunk_roots().contains(&compute_chunk_root(&bytes))
        };
        self.dataset.as_ref().is_some_and(has_chunk)
            || self.data.as_ref().is_some_and(|data| data.get_bytes().starts_with(&bytes))
    }

    async fn plan_upload(&self, client: &Client) -> Result<Option<UploadPlan>, TransferError> {
        let owner = self.signer.get_account();
        match (&self.data, &self.dataset) {
            (Some(data), _) => client.plan_file_upload(owner, data).await,
            (None, Some(dataset)) => client.plan_dataset_upload(owner, dataset).await,
            (None, None) => Ok(None),
        }
    }

    async fn plan_new_batch(
        &self,
        client: &Client,
        upload: Option<&UploadPlan>,
    ) -> Result<PlannedRequest<'_>, BatchError> {
        let account = self.signer.get_account();
        let planned = client.plan_request(account, &self.request, upload).await?;
        if planned.plan.is_none() && self.has_stated_rate {
            client.validate_saved_rates(account, &self.request).await?;
        }
        Ok(planned)
    }
}
