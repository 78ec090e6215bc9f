//! The workers and funds that are available to a batch.

use crate::{Client, ClientError};
use futures::future::try_join_all;
use gerdt_types::tables::{AccountWorkers, DefaultOwners, Workers};
use gerdt_types::{AccountId, Amount, Role, Worker};

/// What a verifier has to check jobs with.
#[derive(Clone, Copy, Debug)]
pub(super) struct VerifierCapacity {
    pub core_count: u64,
    /// Its balance, and its bonds, which return.
    pub funds: Amount,
}

/// The executors that may run an owner's jobs.
pub(super) struct ExecutorCapacity {
    /// The ledger does not publish which owners an executor lists, so this is an upper bound.
    pub core_count: u64,
    /// Whether the executors that list no owners serve it (S6).
    pub is_default_owner: bool,
}

fn count_cores<'a>(workers: impl Iterator<Item = &'a Worker>, role: Role) -> u64 {
    let active = workers.filter(|worker| worker.role == role && worker.slot_count > 0);
    active.map(|worker| u64::from(worker.core_count)).sum()
}

impl Client {
    pub(super) async fn fetch_verifier_capacity(
        &self,
        verifier: AccountId,
    ) -> Result<VerifierCapacity, ClientError> {
        let (rows, account) = tokio::try_join!(
            self.scan_rows::<AccountWorkers>(&verifier),
            self.fetch_account(verifier)
        )?;
        let ids = Vec::from_iter(rows.value.into_iter().map(|((_, _, worker), ())| worker));
        let workers = self.get_rows::<Workers>(&ids).await?.value;
        let deposits: Amount = workers.iter().flatten().map(|worker| worker.deposit).sum();
        Ok(VerifierCapacity {
            core_count: count_cores(workers.iter().flatten(), Role::Watcher),
            funds: account.balance + account.bonded.checked_sub(deposits).unwrap_or_default(),
        })
    }

    pub(super) async fn fetch_verifier_capacities(
        &self,
        verifiers: &[AccountId],
    ) -> Result<Vec<VerifierCapacity>, ClientError> {
        try_join_all(verifiers.iter().map(|&id| self.fetch_verifier_capacity(id))).await
    }

    /// A verifier's own executors do not count (S1).
    pub(super) async fn fetch_executor_capacity(
        &self,
        owner: AccountId,
        verifiers: &[AccountId],
    ) -> Result<ExecutorCapacity, ClientError> {
        let (workers, row) = tokio::try_join!(
            self.scan_rows::<Workers>(&()),
            self.get_row::<DefaultOwners>(&owner)
        )?;
        let workers = workers.value.iter().map(|row| &row.1);
        let independent = workers.filter(|worker| !verifiers.contains(&worker.account));
        Ok(ExecutorCapacity {
            core_count: count_cores(independent, Role::Executor),
            is_default_owner: self.get_genesis().is_default_owner(&owner, row.value),
        })
    }
}
