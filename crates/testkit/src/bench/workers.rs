//! What a night cost its honest workers, and how many parties executed its jobs.

use super::BenchNetwork;
use anyhow::Result;
use gerdt_types::tables::{Accounts, ExecutionCounts, SuspensionCounts, Workers};
use gerdt_types::{Amount, BatchNumber};
use std::collections::BTreeMap;

/// The lifetime totals of a network's honest workers.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct WorkerTotals {
    /// Penalties for expired leases.
    pub honest_fines: Amount,
    /// Late leases and checks for liveness, after each of which a worker registers again.
    pub honest_suspension_count: u64,
}

impl WorkerTotals {
    pub async fn fetch(network: &BenchNetwork) -> Result<Self> {
        let (client, accounts) = (&network.client, Vec::from_iter(network.honest_accounts.clone()));
        let (records, workers, counts) = tokio::try_join!(
            client.get_rows::<Accounts>(&accounts),
            client.scan_rows::<Workers>(&()),
            client.scan_rows::<SuspensionCounts>(&()),
        )?;
        let counts = BTreeMap::from_iter(counts.value);
        let honest_workers = workers
            .value
            .iter()
            .filter(|(_, worker)| accounts.binary_search(&worker.account).is_ok());
        Ok(Self {
            honest_fines: records.value.iter().flatten().map(|account| account.penalties).sum(),
            honest_suspension_count: honest_workers.filter_map(|(id, _)| counts.get(id)).sum(),
        })
    }

    /// Returns the growth since `earlier`.
    pub fn subtract(self, earlier: Self) -> Self {
        Self {
            honest_fines: self.honest_fines - earlier.honest_fines,
            honest_suspension_count: (self.honest_suspension_count)
                .saturating_sub(earlier.honest_suspension_count),
        }
    }
}

/// Returns the settled jobs of `batch` that fewer than two parties executed.
pub async fn count_single_party_jobs(network: &BenchNetwork, batch: BatchNumber) -> Result<usize> {
    let counts = network.client.scan_rows::<ExecutionCounts>(&batch).await?.value;
    Ok(counts.iter().filter(|(_, count)| *count < 2).count())
}
