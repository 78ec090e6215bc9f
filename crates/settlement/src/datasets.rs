//! The upload and download of a dataset without a batch.

use crate::SubmissionError;
use gerdt_client::{Client, Signer, TransferError, UploadProgress, run_blocking};
use gerdt_dataset::{Extraction, ExtractionError};
use gerdt_types::{Hash, KeyRole};
use gerdt_vm::dataset::Dataset;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
pub enum DatasetDownloadError {
    #[error(transparent)]
    Transfer(#[from] TransferError),
    #[error(transparent)]
    Extraction(#[from] ExtractionError),
}

/// Returns the bytes that it had to send, once `dataset` is stored. It spends nothing unless `signer`
/// can pay for all of it, and may be interrupted and repeated.
pub async fn upload_dataset(
    client: &Client,
    signer: &Signer,
    dataset: &Arc<Dataset>,
    on_progress: impl FnMut(UploadProgress),
) -> Result<u64, SubmissionError> {
    let account = signer.get_account();
    client.validate_roles(signer, &[KeyRole::Submitter]).await?;
    let Some(plan) = client.plan_dataset_upload(account, dataset).await? else { return Ok(0) };
    client.validate_key_fees(signer, client.validate_upload_funds(account, &plan).await?).await?;
    Ok(client.upload_planned_data(signer, &plan, on_progress).await?.sent_bytes)
}

/// Creates `directory` with the files of the stored dataset `root`. See [`Extraction::write_files`].
pub async fn download_dataset(
    client: &Client,
    root: Hash,
    directory: &Path,
    paths: Vec<PathBuf>,
    on_progress: impl Fn(usize, usize) + Send + Sync + 'static,
) -> Result<usize, DatasetDownloadError> {
    let extraction = Extraction::start(directory)?;
    let dataset = client.open_dataset(root, Some(extraction.create_cache())).await?;
    let write_files =
        move || Ok::<_, TransferError>(extraction.write_files(&dataset, &paths, on_progress));
    Ok(run_blocking(write_files).await??)
}
