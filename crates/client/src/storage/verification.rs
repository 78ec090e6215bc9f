//! Decodes stored results for which no verifier vouches (R9). Holders check only their own shards,
//! so the ledger stores a bad encoding like a good one.

use super::result_state::ResultRecord;
use super::{DownloadError, compute_shard_commitment};
use crate::{Client, ClientError, ReplyError};
use futures::{StreamExt, stream};
use gerdt_types::storage::{MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_COUNT, SHARD_DOWNLOAD_PATH};
use gerdt_types::{JobId, TableRow, tables::Encodings};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const CONCURRENT_DOWNLOAD_COUNT: usize = 4;
/// A busy holder refuses a download.
const MAX_ATTEMPT_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(1);

type Verdict = Result<(), DownloadError>;

impl Client {
    /// Sets `is_undecodable` of the stored `records` that are not in `decoded_jobs`, and adds the
    /// others to that set. It fails if a holder that does not reply may have absent shards.
    pub(super) async fn mark_undecodable(
        &self,
        records: &mut [ResultRecord],
        decoded_jobs: &Mutex<BTreeSet<JobId>>,
    ) -> Result<(), ClientError> {
        let mut candidates = Vec::from_iter(records);
        candidates.retain(|record| record.is_stored() && !decoded_jobs.lock().contains(&record.id));
        let verdicts =
            self.verify_results(&Vec::from_iter(candidates.iter().map(|record| &**record))).await;
        let mut outcome = Ok(());
        for (record, verdict) in candidates.into_iter().zip(verdicts) {
            match verdict {
                Ok(()) => _ = decoded_jobs.lock().insert(record.id),
                Err(error @ DownloadError::TooFewShards { have_all_replied: false, .. }) => {
                    outcome = Err(ClientError::Unavailable {
                        attempt_count: self.get_validators().0.len(),
                        url: SHARD_DOWNLOAD_PATH.into(),
                        reason: ReplyError::Transport(format!("job {}: {error}", record.id)),
                    });
                }
                Err(_) => record.is_undecodable = true,
            }
        }
        outcome
    }

    /// Returns a verdict for each of `records`. It is an error if the record's state is `Stored`,
    /// but none of its encodings yields the result.
    pub(super) async fn verify_results(&self, records: &[&ResultRecord]) -> Vec<Verdict> {
        let stored_records = records.iter().filter(|record| record.is_stored());
        let rows = stored_records.flat_map(|record| &record.encodings);
        let groups =
            group_downloads(rows.filter(|row| row.1.stored_height.is_some()).cloned().collect());
        let mut downloads = stream::iter(groups)
            .map(|rows| self.verify_encodings(rows))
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

    async fn verify_encodings(
        &self,
        rows: Vec<TableRow<Encodings>>,
    ) -> Vec<(TableRow<Encodings>, Verdict)> {
        let mut results = self.download_from_holders(&rows).await;
        for _ in 1..MAX_ATTEMPT_COUNT {
            if results
                .iter()
                .any(|result| matches!(result, Err(DownloadError::TooFewShards { .. })))
            {
                tokio::time::sleep(RETRY_DELAY).await;
                results = self.download_from_holders(&rows).await;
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
