//! The workers and funds that are available to a batch.

use super::{BatchError, BatchRequest};
use crate::{Client, ClientError, decode_rows};
use futures::future::try_join_all;
use gerdt_types::tables::{
    AccountWorkers, DefaultOwners, KeyPart, Programs, Table, WorkerStates, Workers,
};
use gerdt_types::{AccountId, Role, Worker, WorkerState, hash_program};
use gerdt_types::{get_max_machine_version, tables::ActiveProtocolVersion};
use gerdt_vm::{MachineVersion, Program};
use std::collections::{BTreeMap, BTreeSet};

/// What a verifier has to check jobs with.
#[derive(Clone, Copy, Debug)]
pub(super) struct VerifierCapacity {
    /// Of the watchers that get leases of the batch.
    pub core_count: u64,
    /// The latest among its registered watchers, suspended ones included.
    pub max_machine_version: Option<u32>,
}

/// The executors that may run an owner's jobs.
pub(super) struct ExecutorCapacity {
    pub core_count: u64,
    /// Whether the executors that list no owners serve it (S6).
    pub is_default_owner: bool,
    pub accounts: BTreeSet<AccountId>,
}

/// Counts the cores of the `workers` that get leases of `machine_version` in `role` (S1, S4).
fn count_cores(workers: &[(Worker, WorkerState)], role: Role, machine_version: u32) -> u64 {
    let active = workers.iter().filter(|(worker, state)| {
        worker.role == role
            && worker.slot_count > 0
            && !worker.is_suspended
            && !state.is_excluded
            && state.machine_version >= machine_version
    });
    active.map(|(worker, _)| u64::from(worker.core_count)).sum()
}

/// Returns the latest machine version of the registered `workers` in `role`.
fn find_max_version(workers: &[(Worker, WorkerState)], role: Role) -> Option<u32> {
    let members = workers.iter().filter(|(worker, _)| worker.role == role && worker.slot_count > 0);
    members.map(|(_, state)| state.machine_version).max()
}

impl VerifierCapacity {
    /// Refuses a `verifier` none of whose watchers can execute a job of `machine_version`.
    pub fn validate_watchers(
        &self,
        verifier: AccountId,
        machine_version: u32,
    ) -> Result<(), BatchError> {
        match self.max_machine_version {
            None => Err(BatchError::NoWatcher(verifier)),
            Some(actual) if actual < machine_version => {
                Err(BatchError::OutdatedWatchers { verifier, actual, required: machine_version })
            }
            _ if self.core_count == 0 => Err(BatchError::SuspendedWatchers(verifier)),
            _ => Ok(()),
        }
    }
}

impl Client {
    /// Returns the machine version of a new batch of `request`. It skips a missing or
    /// invalid program, which the submission refuses later.
    pub(super) async fn fetch_machine_version(
        &self,
        request: &BatchRequest,
    ) -> Result<u32, ClientError> {
        let protocol_version = self.get_row::<ActiveProtocolVersion>(&()).await?.value;
        let latest = get_max_machine_version(
            protocol_version.unwrap_or(self.get_genesis().protocol_version),
        );
        let hashes = request.list_program_hashes();
        let records = self.get_rows::<Programs>(&hashes).await?;
        let commitments = hashes.into_iter().zip(records.value).filter_map(|(hash, record)| {
            record.map(|record| record.commitment).or_else(|| {
                let elf = request.programs.iter().find(|elf| hash_program(elf) == hash)?;
                Program::compute_commitment(elf, latest).ok()
            })
        });
        let versions = commitments.map(|commitment| commitment.get_machine_version());
        Ok(match versions.max().unwrap_or(MachineVersion::V1) {
            MachineVersion::V4 => latest,
            version => version,
        } as u32)
    }

    /// Returns the workers whose ids start with one of `prefixes`, each with its state.
    async fn fetch_workers(
        &self,
        prefixes: &[impl KeyPart],
    ) -> Result<Vec<(Worker, WorkerState)>, ClientError> {
        let ranges = prefixes.iter().flat_map(|prefix| {
            [Workers::get_prefix_range(prefix), WorkerStates::get_prefix_range(prefix)]
        });
        let mut workers = Vec::new();
        for rows in self.read_live_ranges(ranges.collect()).await?.value.chunks(2) {
            let mut states = BTreeMap::from_iter(decode_rows::<WorkerStates>(&rows[1])?);
            let create_default = || WorkerState { machine_version: 1, ..WorkerState::default() };
            for (id, worker) in decode_rows::<Workers>(&rows[0])? {
                workers.push((worker, states.remove(&id).unwrap_or_else(create_default)));
            }
        }
        Ok(workers)
    }

    pub(super) async fn fetch_verifier_capacity(
        &self,
        verifier: AccountId,
        machine_version: u32,
    ) -> Result<VerifierCapacity, ClientError> {
        let rows = self.scan_rows::<AccountWorkers>(&verifier).await?;
        let ids = Vec::from_iter(rows.value.into_iter().map(|((_, _, worker), ())| worker));
        let workers = self.fetch_workers(&ids).await?;
        Ok(VerifierCapacity {
            core_count: count_cores(&workers, Role::Watcher, machine_version),
            max_machine_version: find_max_version(&workers, Role::Watcher),
        })
    }

    pub(super) async fn fetch_verifier_capacities(
        &self,
        verifiers: &[AccountId],
        machine_version: u32,
    ) -> Result<Vec<VerifierCapacity>, ClientError> {
        let fetch_capacity = |&id| self.fetch_verifier_capacity(id, machine_version);
        try_join_all(verifiers.iter().map(fetch_capacity)).await
    }

    /// A verifier's own executors do not count (S1).
    pub(super) async fn fetch_executor_capacity(
        &self,
        owner: AccountId,
        verifiers: &[AccountId],
        machine_version: u32,
    ) -> Result<ExecutorCapacity, ClientError> {
        let (mut workers, row) =
            tokio::try_join!(self.fetch_workers(&[()]), self.get_row::<DefaultOwners>(&owner))?;
        let is_default_owner = self.get_genesis().is_default_owner(&owner, row.value);
        workers.retain(|(worker, state)| {
            worker.role == Role::Executor
                && !verifiers.contains(&worker.account)
                && (state.owners.contains(&owner) || (state.owners.is_empty() && is_default_owner))
        });
        Ok(ExecutorCapacity {
            accounts: workers.iter().map(|(worker, _)| worker.account).collect(),
            core_count: count_cores(&workers, Role::Executor, machine_version),
            is_default_owner,
        })
    }
}
