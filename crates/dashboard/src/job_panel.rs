//! Everything about one job: its outcome, its payments, its dispute and its history.

use crate::{
    attempts::{OtherAttempt, list_other_attempts},
    dispute::{DisputeSide, fetch_dispute_sides},
    error::ApiError,
    jobs::JobRow,
    runs::Transfer,
    snapshot::BatchSnapshot,
};
use gerdt_client::{BatchError, Client, TimelineEntry};
use gerdt_types::{JobId, Settlement};
use schemars::JsonSchema;
use serde::Serialize;

#[derive(Serialize, JsonSchema)]
struct HistoryEntry {
    #[serde(flatten)]
    entry: TimelineEntry,
    /// The Unix time of its block. Earlier releases recorded few.
    time_s: Option<f64>,
}

#[derive(Serialize, JsonSchema)]
struct RunTransfer {
    run_id: String,
    #[serde(flatten)]
    transfer: Transfer,
}

/// One job, with its payments, the sides of its dispute and its history.
#[derive(Serialize, JsonSchema)]
pub struct JobPanel {
    row: JobRow,
    failure: Option<String>,
    /// The Unix time of the settlement.
    settled_s: Option<f64>,
    /// What has become of the result's bytes.
    storage: String,
    /// Its payments in this batch's runs, oldest first.
    transfers: Vec<RunTransfer>,
    /// Its original, retries and corrections.
    other_attempts: Vec<OtherAttempt>,
    sides: Vec<DisputeSide>,
    claim_count: u32,
    eliminated_count: u32,
    timeline: Vec<HistoryEntry>,
}

impl JobPanel {
    pub async fn fetch(
        client: &Client,
        snapshot: &BatchSnapshot,
        id: JobId,
    ) -> Result<Self, ApiError> {
        let view =
            snapshot.find_job(id.index).ok_or_else(|| BatchError::UnknownJob(id.to_string()))?;
        let details = client.fetch_job_details(id).await?;
        let entries = details.create_timeline();
        let (times, sides) = tokio::try_join!(
            client.fetch_times_of_heights(Vec::from_iter(entries.iter().map(|row| row.height))),
            fetch_dispute_sides(client, snapshot.get_batch(), &details),
        )?;
        let timeline = entries.into_iter().map(|entry| {
            let time_s = times.get(&entry.height).map(|time_ms| *time_ms as f64 / 1000.0);
            HistoryEntry { entry, time_s }
        });
        let transfers = snapshot.get_runs().iter().flat_map(|run| {
            let transfers = run.transfers.iter().filter(|row| row.job_index == id.index).cloned();
            transfers.map(|transfer| RunTransfer { run_id: run.summary.run_id.clone(), transfer })
        });
        let settlement = view.job.settlement.as_ref();
        Ok(Self {
            row: JobRow::new(&view, snapshot),
            failure: settlement.and_then(Settlement::describe_failure),
            settled_s: settlement.and_then(|row| snapshot.records.get_time_s(row.height)),
            storage: details.storage.to_string(),
            transfers: transfers.collect(),
            other_attempts: (snapshot.payments.iter())
                .flat_map(|payments| list_other_attempts(&payments.history, id.index))
                .collect(),
            sides,
            claim_count: details.job.claim_count,
            eliminated_count: details.job.eliminated_claim_count,
            timeline: timeline.collect(),
        })
    }
}
