//! The workers of one account.

use crate::{Client, ClientError, Verified};
use gerdt_types::tables::{AccountWorkers, Authorizations, VerifierBonds, WorkerStates, Workers};
use gerdt_types::{AccountId, Amount, Role, Worker, WorkerId};
use schemars::JsonSchema;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum WorkerCondition {
    Active,
    /// It takes no new lease.
    Draining,
    /// It gets no new lease until it registers again, and until its exclusion for a false claim has ended.
    Suspended,
    Unregistered,
}

/// One row of [`Client::list_workers`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct WorkerRow {
    pub worker: WorkerId,
    pub role: Option<Role>,
    pub state: WorkerCondition,
    pub core_count: u32,
    pub slot_count: u32,
    pub lease_count: u32,
    pub backlog_steps: u64,
    /// Leases, dispute moves, start states and uploads that the ledger awaits.
    pub task_count: usize,
    /// Always zero: a slot locks no funds.
    pub deposit: Amount,
    /// Its leases that are late.
    pub late_count: u32,
    /// The job, as batch number and index, on which this watcher's claim was proven wrong.
    pub barred_by: Option<String>,
}

impl WorkerRow {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 11] = [
        "worker",
        "role",
        "state",
        "core_count",
        "slot_count",
        "lease_count",
        "backlog_steps",
        "task_count",
        "deposit",
        "late_count",
        "barred_by",
    ];

    fn new(
        worker: WorkerId,
        record: Option<&Worker>,
        is_excluded: bool,
        task_count: usize,
    ) -> Self {
        let slot_count = record.map_or(0, |record| record.slot_count);
        let state = match record {
            None if task_count == 0 => WorkerCondition::Unregistered,
            _ if slot_count == 0 => WorkerCondition::Draining,
            Some(record) if record.is_suspended || is_excluded => WorkerCondition::Suspended,
            _ => WorkerCondition::Active,
        };
        Self {
            worker,
            role: record.map(|record| record.role),
            state,
            core_count: record.map_or(0, |record| record.core_count),
            slot_count,
            lease_count: record.map_or(0, |record| record.used_slot_count),
            backlog_steps: record.map_or(0, |record| record.backlog_steps),
            task_count,
            deposit: Amount::ZERO,
            late_count: 0,
            barred_by: None,
        }
    }
}

impl Client {
    /// Lists the keys that `account` has authorized or that are registered for it.
    pub async fn list_workers(
        &self,
        account: AccountId,
    ) -> Result<Verified<Vec<WorkerRow>>, ClientError> {
        let (Verified { height, value: authorized }, registered, bonds) = tokio::try_join!(
            self.scan_rows::<Authorizations>(&account),
            self.scan_rows::<AccountWorkers>(&account),
            self.scan_rows::<VerifierBonds>(&account),
        )?;
        let registered = registered.value.into_iter().map(|(key, ())| key.2);
        let ids = authorized.into_iter().map(|(key, ())| key.1).chain(registered);
        let (ids, bonds) =
            (Vec::from_iter(BTreeSet::from_iter(ids)), BTreeMap::from_iter(bonds.value));
        let (records, states, tasks) = tokio::try_join!(
            self.get_rows::<Workers>(&ids),
            self.get_rows::<WorkerStates>(&ids),
            self.fetch_task_keys(&ids),
        )?;
        let rows = ids.iter().enumerate().map(|(index, &id)| {
            let record = records.value[index].as_ref().filter(|record| record.account == account);
            let conviction = bonds.get(&(account, id)).and_then(|bond| bond.conviction);
            let state = record.and(states.value[index].as_ref());
            let is_excluded = state.is_some_and(|state| state.is_excluded);
            WorkerRow {
                late_count: state.map_or(0, |state| state.late_count),
                barred_by: conviction.map(|conviction| conviction.job.to_string()),
                ..WorkerRow::new(id, record, is_excluded, tasks[index].len())
            }
        });
        Ok(Verified { height, value: rows.collect() })
    }
}
