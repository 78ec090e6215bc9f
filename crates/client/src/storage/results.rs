//! The verified download of results, and the wait for their storage.

use super::{DownloadError, ResultCounts, StorageClient, TransferError};
use crate::{Client, ClientError};
use gerdt_types::storage::ResultEncoding;
use gerdt_types::tables::{Encodings, JobEncodings, Jobs, KeyPart, Table};
use gerdt_types::{BatchNumber, JobId, JobStatus, KeyRange, TableRow};
use std::time::Duration;

/// A validator has memory for only a few downloads of large results at once.
pub(super) const BUSY_TIMEOUT: Duration = Duration::from_secs(20);

impl Client {
    /// Downloads the result of the final `job` and checks it against its `result_root`.
    pub async fn fetch_result(&self, job: JobId) -> Result<Vec<u8>, TransferError> {
        let row = self.get_row::<Jobs>(&job).await?.value;
        if row.as_ref().is_some_and(|row| row.status == JobStatus::Aborted) {
            return Err(TransferError::Aborted(job));
        }
        let settlement = row.and_then(|row| row.settlement);
        let outcome = settlement.ok_or(TransferError::NotFinal(job))?.outcome;
        if outcome.result_bytes == 0 {
            return Ok(Vec::new());
        }
        let mut last_error = TransferError::NoEncoding;
        // A later encoding exists because a verifier disagreed with an earlier one.
        for (number, encoding) in self.list_encodings(&job).await?.into_iter().rev() {
            let encoding = ResultEncoding { result_root: outcome.result_root, ..encoding };
            match self.download_from_holders((number, encoding)).await {
                Ok(result) => return Ok(result),
                Err(error) => last_error = error.into(),
            }
        }
        Err(last_error)
    }

    /// Like [`StorageClient::download_results`]. If the configured validators serve too few shards,
    /// it also asks every holder at its `rpc_url`.
    async fn download_from_holders(
        &self,
        row: TableRow<Encodings>,
    ) -> Result<Vec<u8>, DownloadError> {
        let (storage, rows) = (self.create_storage_client().with_busy_timeout(BUSY_TIMEOUT), [row]);
        let has_url_per_holder = storage.urls.len() >= self.get_validators().0.len();
        let result = storage.download_results(&rows).await.remove(0);
        if let Err(DownloadError::TooFewShards { have_all_replied, .. }) = result
            && !(have_all_replied && has_url_per_holder)
            && let Some(storage) = self.create_holder_client(&storage)
        {
            return storage.download_results(&rows).await.remove(0);
        }
        result
    }

    /// Returns a client for the URLs of `storage` and every `rpc_url`, unless `storage` has them all.
    pub(crate) fn create_holder_client(&self, storage: &StorageClient) -> Option<StorageClient> {
        let holder_urls = self.get_validators().0.into_iter().map(|holder| holder.rpc_url);
        let new_urls = Vec::from_iter(holder_urls.filter(|url| !storage.urls.contains(url)));
        (!new_urls.is_empty()).then(|| {
            StorageClient::new(self.clone(), [&storage.urls[..], &new_urls].concat())
                .with_busy_timeout(BUSY_TIMEOUT)
        })
    }

    /// Counts the jobs of `batch` by the storage state of their results.
    pub async fn count_stored_results(
        &self,
        batch: BatchNumber,
    ) -> Result<ResultCounts, ClientError> {
        let verifiers = self.fetch_batch(batch).await?.spec.verifiers;
        let jobs = self.scan_rows::<Jobs>(&batch).await?.value;
        Ok(ResultCounts::new(&self.fetch_result_records(&batch, &jobs, &verifiers).await?))
    }

    /// Waits until each result of the settled `batch` is stored, absent or overdue (R9), and returns
    /// their counts. The wait is bounded in blocks, so it lasts while the ledger is halted.
    pub async fn wait_for_results(&self, batch: BatchNumber) -> Result<ResultCounts, ClientError> {
        let verifiers = self.fetch_batch(batch).await?.spec.verifiers;
        let jobs = self.scan_rows::<Jobs>(&batch).await?.value;
        loop {
            let records = self.fetch_result_records(&batch, &jobs, &verifiers).await?;
            // A pass over a large batch is expensive, so only the likely last result is polled.
            let awaited_records = records.iter().enumerate().filter(|row| row.1.is_awaited);
            let Some((index, last)) =
                awaited_records.max_by_key(|(_, record)| record.encodings.last().map(|row| row.0))
            else {
                return Ok(ResultCounts::new(&records));
            };
            let job = &jobs[index..=index];
            loop {
                tokio::time::sleep(self.get_block_interval()).await;
                if !self.fetch_result_records(&last.id, job, &verifiers).await?[0].is_awaited {
                    break;
                }
            }
        }
    }

    /// Returns the encodings of a job or batch, oldest first.
    pub(super) async fn list_encodings(
        &self,
        prefix: &impl KeyPart,
    ) -> Result<Vec<TableRow<Encodings>>, ClientError> {
        let rows = self.scan_rows::<JobEncodings>(prefix).await?.value;
        let mut numbers = Vec::from_iter(rows.into_iter().map(|((_, number), ())| number));
        numbers.sort_unstable();
        let ranges = numbers.chunk_by(|left, right| left + 1 == *right).map(|run| KeyRange {
            start: Encodings::encode_key(&run[0]),
            end: Some(Encodings::encode_key(&(run[0] + run.len() as u64))),
        });
        Ok(self.scan_ranges::<Encodings>(ranges.collect()).await?.value)
    }
}
