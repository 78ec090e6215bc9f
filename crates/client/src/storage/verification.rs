//! Decodes stored results for which no verifier vouches (R9). Holders check only their own shards,
//! so the ledger stores a bad encoding like a good one.

use super::result_state::ResultRecord;
use super::{DownloadError, ResultState, StorageClient, compute_shard_commitment};
use crate::Client;
use futures::{StreamExt, stream};
use gerdt_types::storage::{MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_COUNT};
use gerdt_types::{TableRow, tables::Encodings};
use std::{collections::BTreeMap, time::Duration};

const CONCURRENT_DOWNLOAD_COUNT: usize = 4;
/// A busy holder refuses a download.
const MAX_ATTEMPT_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(1);

type Verdict = Result<(), DownloadError>;

impl Client {
    /// Returns a verdict for each of `records`. It is an error if the record's state is `Stored`,
    /// but none of its encodings yields the result.
    pub(super) async fn verify_results(&self, records: &[ResultRecord]) -> Vec<Verdict> {
        let stored_records = records
            .iter()
            .filter(|record| matches!(record.get_state(), ResultState::Stored { .. }));
        let rows = stored_records.flat_map(|record| &record.encodings);
        let groups =
            group_downloads(rows.filter(|row| row.1.stored_height.is_some()).cloned().collect());
        let storage = self.create_storage_client();
        let mut downloads = stream::iter(groups)
            .map(|rows| storage.verify_encodings(rows))
            .buffered(CONCURRENT_DOWNLOAD_COUNT);
        let mut verdicts = BTreeMap::new();
        while let Some(outcomes) = downloads.next().await {
            for ((_, encoding), verdict) in outcomes {
                let best = verdicts.entry(encoding.job).or_insert(Err(DownloadError::BadEncoding));
                if verdict.is_ok() || *best == Err(DownloadError::BadEncoding) {
                    *best = verdict;
                }
            }
        }
        records.iter().map(|record| verdicts.remove(&record.id).unwrap_or(Ok(()))).collect()
    }
}

impl StorageClient {
    async fn verify_encodings(
        &self,
        rows: Vec<TableRow<Encodings>>,
    ) -> Vec<(TableRow<Encodings>, Verdict)> {
        let mut results = self.download_results(&rows).await;
        for _ in 1..MAX_ATTEMPT_COUNT {
            if results
                .iter()
                .any(|result| matches!(result, Err(DownloadError::TooFewShards { .. })))
            {
                tokio::time::sleep(RETRY_DELAY).await;
                results = self.download_results(&rows).await;
            }
        }
        let judge_result = |(row, result): (TableRow<Encodings>, Result<Vec<u8>, _>)| {
            // Other shards than the downloaded ones may still be wrong.
            let shards = row.1.shards;
            let verdict = result.and_then(|bytes| {
                let is_consistent = compute_shard_commitment(&bytes, shards.shard_count) == shards;
                is_consistent.then_some(()).ok_or(DownloadError::BadEncoding)
            });
            (row, verdict)
        };
        rows.into_iter().zip(results).map(judge_result).collect()
    }
}

/// Splits `rows` into groups that are within the limits of one download.
fn group_downloads(rows: Vec<TableRow<Encodings>>) -> Vec<Vec<TableRow<Encodings>>> {
    let (mut groups, mut size_bytes) = (Vec::<Vec<_>>::new(), 0);
    for row in rows {
        size_bytes += row.1.result_bytes;
        match groups.last_mut() {
            Some(group) if group.len() < MAX_DOWNLOAD_COUNT && size_bytes <= MAX_DOWNLOAD_BYTES => {
                group.push(row)
            }
            _ => {
                size_bytes = row.1.result_bytes;
                groups.push(vec![row]);
            }
        }
    }
    groups
}
