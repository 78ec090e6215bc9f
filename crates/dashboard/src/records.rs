//! The progress of a batch's jobs, with the times of its blocks.

use crate::{error::ApiError, projection::Progress};
use axum::http::StatusCode;
use gerdt_client::{Client, ClientError, Verified};
use gerdt_types::{Batch, BatchNumber, Height, Job, JobId, tables::Batches};
use std::{collections::BTreeMap, sync::Arc, time::Instant};

/// The rows of a batch that one read shows to be its current ones.
#[derive(Clone, PartialEq)]
pub struct BatchHeader {
    pub number: BatchNumber,
    pub batch: Batch,
    /// The id and the submission's Unix milliseconds of the batch that this one is a retry of.
    pub first_attempt: Option<(String, u64)>,
}

#[derive(Clone)]
pub struct BatchRecords {
    pub fetch_time: Instant,
    pub height: Height,
    pub header: BatchHeader,
    /// In order of index.
    pub jobs: Arc<Vec<(JobId, Job)>>,
    /// Unix milliseconds, from the batch's creation to its latest settlement.
    block_times: BTreeMap<Height, u64>,
}

impl BatchHeader {
    pub async fn fetch(client: &Client, number: BatchNumber) -> Result<Verified<Self>, ApiError> {
        let Verified { height, value: batch } = client.get_row::<Batches>(&number).await?;
        let batch = batch.ok_or_else(|| {
            ApiError(StatusCode::NOT_FOUND, format!("no batch has number {number}"))
        })?;
        let first_attempt = fetch_first_attempt(client, number).await?;
        Ok(Verified { height, value: Self { number, batch, first_attempt } })
    }

    /// Returns whether every job is final, failed or aborted, so that none can change.
    pub fn has_ended(&self) -> bool {
        self.batch.settled_count == self.batch.spec.job_count
    }
}

async fn fetch_first_attempt(
    client: &Client,
    number: BatchNumber,
) -> Result<Option<(String, u64)>, ClientError> {
    let first_number = client.find_first_attempt(number).await?;
    if first_number == number {
        return Ok(None);
    }
    let batch = client.fetch_batch(first_number).await?;
    let time_ms = client.fetch_creation_time(&batch).await?;
    Ok(time_ms.map(|time_ms| (batch.spec.name, time_ms)))
}

impl BatchRecords {
    /// Reads what can have changed since `previous`.
    pub async fn fetch(
        client: &Client,
        number: BatchNumber,
        previous: Option<&Self>,
    ) -> Result<Self, ApiError> {
        // The batch is read before the jobs, so they are settled whenever it says so.
        let Verified { height, value: header } = BatchHeader::fetch(client, number).await?;
        let fetch_time = Instant::now();
        if let Some(previous) = previous.filter(|records| records.header.has_ended()) {
            return Ok(Self { fetch_time, height, header, ..previous.clone() });
        }
        let jobs = Arc::new(client.fetch_job_records(number, &header.batch).await?);
        let mut block_times = previous.map(|row| row.block_times.clone()).unwrap_or_default();
        let created_height = header.batch.created_height;
        let heights = jobs.iter().filter_map(|(_, job)| Some(job.settlement.as_ref()?.height));
        let end_height = heights.fold(created_height, Height::max) + 1;
        let start_height = block_times.keys().last().map_or(created_height, |last| last + 1);
        if start_height < end_height {
            block_times.extend(client.fetch_block_times(start_height..end_height).await?);
        }
        Ok(Self { fetch_time, height, header, jobs, block_times })
    }

    pub fn get_time_s(&self, height: Height) -> Option<f64> {
        self.block_times.get(&height).map(|time_ms| *time_ms as f64 / 1000.0)
    }

    /// Fills the fields that need neither the jobs' specifications nor their payments.
    pub fn create_progress(&self) -> Progress {
        let BatchHeader { batch, first_attempt, .. } = &self.header;
        let mut progress = Progress {
            created_s: self.get_time_s(batch.created_height),
            first_attempt_s: first_attempt.as_ref().map(|(_, time_ms)| *time_ms as f64 / 1000.0),
            unsettled_count: (batch.spec.job_count as usize).saturating_sub(self.jobs.len()),
            is_incomplete: batch.termination.is_some(),
            ..Progress::default()
        };
        for (_, job) in self.jobs.iter() {
            progress.has_failures |= job.has_failed();
            progress.unsettled_count += usize::from(!job.has_ended());
            let settlement = job.settlement.as_ref();
            (progress.settlements).extend(
                settlement.and_then(|row| Some((self.get_time_s(row.height)?, row.payout))),
            );
        }
        progress.settlements.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        progress
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::summary::BatchSummary;
    use gerdt_client::BatchState;
    use serde_json::{from_value, json};

    #[test]
    fn a_batch_with_a_job_that_the_ledger_has_aborted_is_not_settled() {
        let digest = "00".repeat(32);
        let spec = json!({
            "name": "night", "job_count": 1, "total_limit": "1.00", "jobs_digest": digest,
            "verifiers": [], "machine_version": 5,
        });
        let batch = json!({
            "owner": digest, "spec": spec, "created_height": 1, "added_count": 1, "settled_count": 1,
            "escrow": "0.00", "total_payout": "0.00", "end_index": 1, "allows_late_close": false,
        });
        let job = json!({
            "status": "aborted", "added_height": 1, "claim_count": 2, "eliminated_claim_count": 0,
            "void_claim_count": 1, "bond": "0.00", "full_extension_price": "0.00", "extension_count": 0,
        });
        let records = BatchRecords {
            fetch_time: Instant::now(),
            height: 9,
            header: BatchHeader {
                number: 0,
                batch: from_value(batch).unwrap(),
                first_attempt: None,
            },
            jobs: vec![(JobId { batch: 0, index: 0 }, from_value(job).unwrap())].into(),
            block_times: BTreeMap::new(),
        };
        let summary = BatchSummary::new(&records, Default::default());
        assert_eq!((summary.state, summary.aborted_count), (BatchState::Aborted, 1));
        assert!(records.jobs[0].1.describe_status().contains("void challenge"));
    }
}
