//! What the ledger states about the jobs file of a batch.

use gerdt_client::{BatchError, Client, EventDeclaration};
use gerdt_jobs_file::JobsFileOptions;
use gerdt_types::{AccountId, Hash};

/// Returns the options for the file of the batch `name`, which may exist already.
pub async fn fetch_file_options(
    client: &Client,
    owner: AccountId,
    name: &str,
    event: Option<&EventDeclaration>,
) -> Result<JobsFileOptions, BatchError> {
    let client = &client.with_declaration_cache(owner, name, event);
    let original_digest = match event {
        Some(EventDeclaration::RetryOf(original)) => fetch_digest(client, owner, original).await?,
        _ => None,
    };
    let recorded_digest = fetch_digest(client, owner, name).await?;
    let limited_job_ids = match event.filter(|_| recorded_digest.is_none()) {
        Some(event) => client.fetch_limited_job_ids(owner, event).await?,
        None => Default::default(),
    };
    Ok(JobsFileOptions {
        is_migrated_batch: client.is_migrated_batch(owner, name).await?,
        recorded_digest,
        limited_job_ids,
        original_digest,
        ..JobsFileOptions::for_chain(client.get_genesis())
    })
}

async fn fetch_digest(
    client: &Client,
    owner: AccountId,
    name: &str,
) -> Result<Option<Hash>, BatchError> {
    match client.find_batch(owner, name).await {
        Err(BatchError::UnknownBatch { .. }) => Ok(None),
        number => Ok(Some(client.fetch_batch(number?).await?.spec.jobs_digest)),
    }
}
