//! The batches of one owner.

use crate::{Client, ClientError, Verified};
use gerdt_types::tables::{BatchNames, Batches};
use gerdt_types::{AccountId, Amount, Batch, BatchNumber, Height, Termination};
use serde::Serialize;

/// How far a batch has come.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, serde::Deserialize, schemars::JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum BatchState {
    /// Its submission was interrupted, or is still under way.
    Incomplete,
    Running,
    /// Every job that was submitted has ended. Only its report shows the jobs that the ledger has aborted.
    Settled,
    /// Some of its jobs will never be added. The others settle.
    Cancelled,
    /// Its owner has withdrawn it. The jobs that had a claim settle.
    Aborted,
}

/// One row of [`Client::list_batches`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, schemars::JsonSchema)]
pub struct BatchRow {
    pub batch_id: String,
    pub state: BatchState,
    pub created_height: Height,
    pub job_count: u32,
    pub added_count: u32,
    pub settled_count: u32,
    pub total_limit: Amount,
    pub total_payout: Amount,
    pub escrow: Amount,
}

impl BatchRow {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 9] = [
        "batch_id",
        "state",
        "created_height",
        "job_count",
        "added_count",
        "settled_count",
        "total_limit",
        "total_payout",
        "escrow",
    ];

    pub fn new(batch: Batch) -> Self {
        let Batch {
            spec,
            created_height,
            added_count,
            settled_count,
            escrow,
            total_payout,
            termination,
            ..
        } = batch;
        let (job_count, total_limit) = (spec.job_count, spec.total_limit);
        let state = match termination {
            Some(Termination::Cancelled) => BatchState::Cancelled,
            Some(Termination::Aborted) => BatchState::Aborted,
            _ if added_count < job_count => BatchState::Incomplete,
            _ if settled_count < job_count => BatchState::Running,
            _ => BatchState::Settled,
        };
        Self {
            batch_id: spec.name,
            state,
            created_height,
            job_count,
            added_count,
            settled_count,
            total_limit,
            total_payout,
            escrow,
        }
    }
}

impl Client {
    /// Returns every batch of `owner`, oldest first.
    pub async fn list_batches(
        &self,
        owner: AccountId,
    ) -> Result<Verified<Vec<BatchRow>>, ClientError> {
        let Verified { height, value } = self.fetch_batches(owner).await?;
        Ok(Verified { height, value: value.into_iter().map(|row| BatchRow::new(row.1)).collect() })
    }

    /// Like [`Client::list_batches`], with the number and the whole row of each.
    pub async fn fetch_batches(
        &self,
        owner: AccountId,
    ) -> Result<Verified<Vec<(BatchNumber, Batch)>>, ClientError> {
        let Verified { height, value: names } = self.scan_rows::<BatchNames>(&owner).await?;
        let mut numbers: Vec<BatchNumber> = names.into_iter().map(|(_, number)| number).collect();
        numbers.sort_unstable();
        let batches = self.get_rows::<Batches>(&numbers).await?.value;
        let rows = numbers.into_iter().zip(batches);
        let value = rows.filter_map(|(number, batch)| Some((number, batch?))).collect();
        Ok(Verified { height, value })
    }
}
