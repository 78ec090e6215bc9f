//! The verified download of results, and the wait for their storage.

use super::{ResultCounts, TransferError, result_state::is_upload_expected};
use crate::{Client, ClientError};
use gerdt_types::storage::ResultEncoding;
use gerdt_types::tables::{Encodings, JobEncodings, Jobs, KeyPart, ResultRuns, Table};
use gerdt_types::{BatchNumber, JobId, KeyRange, TableRow};

/// Pending encodings, or pending runs, that one poll of [`Client::wait_for_results`] reads.
const POLLED_ROW_COUNT: usize = 4096;

/// Removes the keys of one poll from the end of `keys`.
fn take_polled_keys<T>(keys: &mut Vec<T>) -> Vec<T> {
    keys.split_off(keys.len().saturating_sub(POLLED_ROW_COUNT))
}

impl Client {
    /// Downloads the result of the final `job` and checks it against its `result_root`.
    pub async fn fetch_result(&self, job: JobId) -> Result<Vec<u8>, TransferError> {
        let settlement = self.get_row::<Jobs>(&job).await?.value.and_then(|job| job.settlement);
        let outcome = settlement.ok_or(TransferError::NotFinal(job))?.outcome;
        if outcome.result_bytes == 0 {
            return Ok(Vec::new());
        }
        let (storage, mut last_error) = (self.create_storage_client(), TransferError::NoEncoding);
        // A later encoding exists because a verifier disagreed with an earlier one.
        for (number, encoding) in self.list_encodings(&job).await?.into_iter().rev() {
            let encoding = ResultEncoding { result_root: outcome.result_root, ..encoding };
            match storage.download_results(&[(number, encoding)]).await.remove(0) {
                Ok(result) => return Ok(result),
                Err(error) => last_error = error.into(),
            }
        }
        Err(last_error)
    }

    /// Counts the jobs of `batch` by the storage state of their results.
    pub async fn count_stored_results(
        &self,
        batch: BatchNumber,
    ) -> Result<ResultCounts, ClientError> {
        let verifiers = self.fetch_batch(batch).await?.spec.verifiers;
        let jobs = self.scan_rows::<Jobs>(&batch).await?.value;
        Ok(ResultCounts::new(&self.fetch_result_records(&batch, jobs, &verifiers).await?))
    }

    /// Waits until each result of the settled `batch` is stored, absent or overdue (R9), and returns
    /// their counts. The wait is bounded in blocks, so it lasts while the ledger is halted.
    pub async fn wait_for_results(&self, batch: BatchNumber) -> Result<ResultCounts, ClientError> {
        let verifiers = self.fetch_batch(batch).await?.spec.verifiers;
        let backstop_blocks = self.get_genesis().parameters.compute_backstop_blocks(0);
        loop {
            let jobs = self.scan_rows::<Jobs>(&batch).await?.value;
            let records = self.fetch_result_records(&batch, jobs, &verifiers).await?;
            let (mut run_ids, mut numbers) = (Vec::new(), Vec::new());
            for record in records.iter().filter(|record| record.is_awaited) {
                run_ids.extend(record.has_run.then_some(record.id));
                numbers.extend(record.encodings.iter().map(|row| row.0));
            }
            if run_ids.is_empty() && numbers.is_empty() {
                return Ok(ResultCounts::new(&records));
            }
            numbers.sort_unstable();
            // Polls read only the awaited rows. The next pass over the batch applies the deadlines.
            let end_height = self.get_height() + backstop_blocks;
            while !(run_ids.is_empty() && numbers.is_empty()) && self.get_height() < end_height {
                let rows = self.read_encodings(&take_polled_keys(&mut numbers)).await?;
                let polled_ids = take_polled_keys(&mut run_ids);
                let runs = self.get_rows::<ResultRuns>(&polled_ids).await?.value;
                let unpolled_count = numbers.len() + run_ids.len();
                let expected_rows =
                    rows.iter().filter(|row| is_upload_expected(&row.1, &verifiers));
                numbers.extend(expected_rows.map(|row| row.0));
                run_ids
                    .extend(polled_ids.iter().zip(runs).filter_map(|(id, run)| run.map(|()| id)));
                if numbers.len() + run_ids.len() > unpolled_count {
                    tokio::time::sleep(self.get_block_interval()).await;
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
        self.read_encodings(&numbers).await
    }

    /// Reads those of the ascending `numbers` that exist, with one range per consecutive run.
    async fn read_encodings(
        &self,
        numbers: &[u64],
    ) -> Result<Vec<TableRow<Encodings>>, ClientError> {
        let ranges =
            Vec::from_iter(numbers.chunk_by(|left, right| left + 1 == *right).map(|run| {
                KeyRange {
                    start: Encodings::encode_key(&run[0]),
                    end: Some(Encodings::encode_key(&(run[0] + run.len() as u64))),
                }
            }));
        crate::decode_rows::<Encodings>(&self.read_ranges(ranges).await?.value.concat())
    }
}
