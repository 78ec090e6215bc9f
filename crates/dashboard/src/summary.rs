//! The figures by which batches are compared: time, disputes and money.

use crate::{
    error::ApiError,
    overview::Total,
    projection::Projection,
    records::{BatchHeader, BatchRecords},
    snapshot::DisplayStatus,
};
use gerdt_client::{BatchRow, BatchState, Client, format_night};
use gerdt_types::{Amount, BatchNumber, JobStatus, get_night_number};
use jiff::civil::Time;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use tokio::sync::Mutex;

/// The time, disputes and money of one batch. Times are Unix seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct BatchSummary {
    pub number: BatchNumber,
    pub batch_id: String,
    pub state: BatchState,
    /// The date on which the night of its submission started.
    night: Option<String>,
    created_s: Option<f64>,
    /// The time of the last settlement, if every job has settled.
    pub finished_s: Option<f64>,
    cutoff_s: Option<f64>,
    /// It excludes the jobs that a cancellation has dropped.
    pub job_count: u32,
    unsettled_count: usize,
    pub failed_count: usize,
    pub aborted_count: usize,
    /// The jobs that were challenged.
    disputed_count: usize,
    total_limit: Amount,
    /// The payouts of the jobs that are final and verified.
    pub verified: Total,
    /// The payouts that no verifier has confirmed.
    pub unverified: Total,
    /// The jobs with a claim that was proven wrong, and their settled payouts.
    fraud: Total,
    /// The payouts that settled after the cut-off.
    pub late: Total,
}

/// The summaries of batches that have ended. Its lock also limits the memory to that of one batch.
#[derive(Default)]
pub struct SummaryCache(Mutex<HashMap<BatchNumber, (BatchHeader, BatchSummary)>>);

impl BatchSummary {
    pub fn new(records: &BatchRecords, cutoff: Time) -> Self {
        let BatchRow { batch_id, state, job_count, total_limit, .. } =
            BatchRow::new(records.header.batch.clone());
        let progress = records.create_progress();
        let Projection { finish_s, cutoff_s, late, .. } = Projection::new(&progress, 0.0, cutoff);
        let get_night = |time_s: f64| format_night(get_night_number((time_s * 1000.0) as u64));
        let mut summary = Self {
            number: records.header.number,
            batch_id,
            state,
            night: progress.created_s.map(get_night),
            created_s: progress.created_s,
            finished_s: finish_s.filter(|_| progress.unsettled_count == 0),
            cutoff_s,
            job_count,
            unsettled_count: progress.unsettled_count,
            failed_count: 0,
            aborted_count: 0,
            disputed_count: 0,
            total_limit,
            verified: Total::default(),
            unverified: Total::default(),
            fraud: Total::default(),
            late,
        };
        for (_, job) in records.jobs.iter() {
            let payout = job.settlement.as_ref().map_or(Amount::ZERO, |row| row.payout);
            match DisplayStatus::classify_job(job) {
                DisplayStatus::Unverified => summary.unverified.add_job(payout),
                DisplayStatus::Ledger(JobStatus::Final) => summary.verified.add_job(payout),
                DisplayStatus::Ledger(JobStatus::Failed) => summary.failed_count += 1,
                DisplayStatus::Ledger(JobStatus::Aborted) => summary.aborted_count += 1,
                DisplayStatus::Ledger(_) => {}
            }
            summary.disputed_count += usize::from(job.first_challenge_height.is_some());
            if job.eliminated_claim_count > 0 {
                summary.fraud.add_job(payout);
            }
        }
        // The batch's row does not show the jobs that the ledger has aborted (W5).
        if summary.state == BatchState::Settled && summary.aborted_count > 0 {
            summary.state = BatchState::Aborted;
        }
        summary
    }
}

impl SummaryCache {
    pub async fn fetch_summary(
        &self,
        client: &Client,
        number: BatchNumber,
        cutoff: Time,
    ) -> Result<BatchSummary, ApiError> {
        let header = BatchHeader::fetch(client, number).await?.value;
        let mut summaries = self.0.lock().await;
        if let Some((_, summary)) = summaries.get(&number).filter(|row| row.0 == header) {
            return Ok(summary.clone());
        }
        let records = BatchRecords::fetch(client, number, None).await?;
        let summary = BatchSummary::new(&records, cutoff);
        if records.header.has_ended() {
            summaries.insert(number, (records.header, summary.clone()));
        }
        Ok(summary)
    }
}
