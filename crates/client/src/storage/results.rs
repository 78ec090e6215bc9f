//! The storage state of results, and their verified download.

use super::TransferError;
use crate::{Client, ClientError};
use gerdt_types::storage::ResultEncoding;
use gerdt_types::tables::{Encodings, JobEncodings, Jobs, KeyPart, Table};
use gerdt_types::{BatchNumber, Height, Job, JobId, KeyRange, TableRow};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

/// Pending encodings that one poll of [`Client::wait_for_results`] reads.
const POLLED_ENCODING_COUNT: usize = 4096;

/// What the ledger says about the bytes of a job's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum ResultState {
    /// The final result has no bytes.
    Empty,
    /// Nobody has committed to an encoding, or the retention period has ended.
    Absent,
    /// An encoding awaits 2f+1 acknowledgements.
    Pending,
    /// Every encoding of the result is stored, withheld ones aside, so it is retrievable if one
    /// uploader is honest.
    Stored { height: Height, encoding_count: usize },
}

/// The jobs of a batch by [`ResultState`]. An empty result counts as stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ResultCounts {
    pub stored_count: u32,
    pub pending_count: u32,
    pub missing_count: u32,
}

/// Returns whether the only uploader of `encoding` has missed its deadline (R3).
fn is_withheld(encoding: &ResultEncoding) -> bool {
    encoding.stored_height.is_none() && encoding.is_overdue && encoding.uploaders.len() == 1
}

impl ResultState {
    fn new(job: &Job, encodings: &[ResultEncoding]) -> Self {
        let settlement = job.settlement.as_ref();
        let has_stored = encodings.iter().any(|encoding| encoding.stored_height.is_some());
        let heights: Option<Vec<_>> =
            (encodings.iter().filter(|encoding| !(has_stored && is_withheld(encoding))))
                .map(|encoding| encoding.stored_height)
                .collect();
        match heights.map(|heights| heights.into_iter().max()) {
            _ if settlement.is_some_and(|settlement| settlement.outcome.result_bytes == 0) => {
                Self::Empty
            }
            None => Self::Pending,
            Some(None) => Self::Absent,
            Some(Some(height)) => Self::Stored { height, encoding_count: encodings.len() },
        }
    }
}

impl fmt::Display for ResultState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(formatter, "nothing to store"),
            Self::Absent => write!(formatter, "not stored"),
            Self::Pending => write!(formatter, "upload pending"),
            Self::Stored { height, encoding_count: 1 } => {
                write!(formatter, "stored at height {height}")
            }
            Self::Stored { height, encoding_count } => {
                write!(
                    formatter,
                    "stored at height {height}, in {encoding_count} different encodings"
                )
            }
        }
    }
}

impl Client {
    /// Returns the storage state of the result of `job`.
    pub(crate) async fn fetch_result_state(
        &self,
        job: JobId,
        record: &Job,
    ) -> Result<ResultState, ClientError> {
        let encodings =
            Vec::from_iter(self.list_encodings(&job).await?.into_iter().map(|row| row.1));
        Ok(ResultState::new(record, &encodings))
    }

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
        let jobs = self.scan_rows::<Jobs>(&batch).await?.value;
        let mut encodings = BTreeMap::<JobId, Vec<_>>::new();
        for (_, encoding) in self.list_encodings(&batch).await? {
            encodings.entry(encoding.job).or_default().push(encoding);
        }
        let mut counts = ResultCounts::default();
        for (id, job) in jobs {
            match ResultState::new(&job, &encodings.remove(&id).unwrap_or_default()) {
                ResultState::Empty | ResultState::Stored { .. } => counts.stored_count += 1,
                ResultState::Pending => counts.pending_count += 1,
                ResultState::Absent => counts.missing_count += 1,
            }
        }
        Ok(counts)
    }

    /// Waits until no upload of the settled `batch` is pending. The caller sets the timeout.
    pub async fn wait_for_results(&self, batch: BatchNumber) -> Result<(), ClientError> {
        let mut stored_jobs = BTreeSet::new();
        let mut list_pending = |rows: Vec<TableRow<Encodings>>| {
            let (stored, mut pending): (Vec<_>, _) =
                rows.into_iter().partition(|row| row.1.stored_height.is_some());
            stored_jobs.extend(stored.iter().map(|row| row.1.job));
            pending.retain(|row| !(is_withheld(&row.1) && stored_jobs.contains(&row.1.job)));
            pending.into_iter().map(|row| row.0)
        };
        let mut numbers = Vec::from_iter(list_pending(self.list_encodings(&batch).await?));
        while !numbers.is_empty() {
            let unpolled_count = numbers.len().saturating_sub(POLLED_ENCODING_COUNT);
            let rows = self.read_encodings(&numbers.split_off(unpolled_count)).await?;
            numbers.extend(list_pending(rows));
            if numbers.len() > unpolled_count {
                tokio::time::sleep(self.get_block_interval()).await;
            }
        }
        Ok(())
    }

    /// Returns the encodings of a job or batch, oldest first.
    async fn list_encodings(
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
