//! `gerdt account workers`

use crate::{context::Context, output::warn_without_quorum};
use anyhow::Result;
use gerdt_client::{Client, Verified};
use gerdt_jobs_file::write_csv;
use gerdt_types::tables::{AccountWorkers, Authorizations, Workers};
use gerdt_types::{AccountId, Amount, Role, Worker, WorkerId};
use serde::Serialize;
use std::collections::BTreeSet;

const COLUMNS: [&str; 9] = [
    "worker",
    "role",
    "state",
    "core_count",
    "slot_count",
    "lease_count",
    "backlog_steps",
    "task_count",
    "deposit",
];

#[derive(Serialize)]
struct WorkerRow {
    worker: WorkerId,
    role: Option<Role>,
    state: &'static str,
    core_count: u32,
    slot_count: u32,
    lease_count: u32,
    backlog_steps: u64,
    /// Leases, dispute moves, start states and uploads that the ledger awaits.
    task_count: usize,
    /// Always zero: a slot locks no funds.
    deposit: Amount,
}

impl WorkerRow {
    fn new(worker: WorkerId, record: Option<&Worker>, task_count: usize) -> Self {
        let slot_count = record.map_or(0, |record| record.slot_count);
        let state = match record {
            None if task_count == 0 => "unregistered",
            Some(Worker { is_suspended: true, slot_count: 1.., .. }) => "suspended",
            _ if slot_count == 0 => "draining",
            _ => "active",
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
        }
    }
}

/// Lists the keys that `account` has authorized or that are registered for it.
pub async fn print_workers(context: &Context, client: &Client, account: AccountId) -> Result<()> {
    let Verified { height, value } = client.scan_rows::<Authorizations>(&account).await?;
    let authorized = value.into_iter();
    let registered = client.scan_rows::<AccountWorkers>(&account).await?.value.into_iter();
    let ids = authorized.map(|(key, ())| key.1).chain(registered.map(|(key, ())| key.2));
    let ids = Vec::from_iter(BTreeSet::from_iter(ids));
    let records = client.get_rows::<Workers>(&ids).await?.value;
    let tasks = client.fetch_task_keys(&ids).await?;
    let rows =
        Vec::from_iter(ids.into_iter().zip(records).zip(tasks).map(|((id, record), tasks)| {
            WorkerRow::new(
                id,
                record.as_ref().filter(|record| record.account == account),
                tasks.len(),
            )
        }));
    context.print_data(&rows, |stdout| write_csv(stdout, &COLUMNS, &rows))?;
    context.print_height(height);
    warn_without_quorum(client).await;
    Ok(())
}
