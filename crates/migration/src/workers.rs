//! Workers and their tasks. Every lease ends without a penalty, and its job is queued again.

use crate::steps::{Migrator, decode_rows};
use crate::{Result, old_tables as old, recode_value};
use gerdt_ledger::internals::WorkerEntry;
use gerdt_legacy::types::Task as OldTask;
use gerdt_types::tables::{GameTasks, Tasks};
use gerdt_types::{Hash, Row, Task, Worker, WorkerState};

/// Each worker stays, suspended until it registers again. Its row is the one that a daemon of every
/// release polls, and none of them can decode the new layout, so they exit.
pub fn convert_workers(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for (id, worker) in decode_rows::<old::Workers>(rows)? {
        let old_state = migrator.get_old_row::<old::WorkerStates>(&id)?;
        let record = Worker {
            account: recode_value(&worker.account)?,
            role: recode_value(&worker.role)?,
            // Without slots the row would be deleted, and a draining daemon would not notice.
            slot_count: worker.slot_count.max(1),
            used_slot_count: 0,
            core_count: worker.core_count.max(1),
            backlog_steps: 0,
            last_lease_height: worker.last_lease_height,
            registration_height: worker.last_lease_height,
            is_suspended: true,
            is_shared: false,
        };
        let state = WorkerState {
            machine_version: old_state.machine_version,
            owners: recode_value(&old_state.owners)?,
            ..WorkerState::default()
        };
        migrator.ledger.save_worker(id, None, WorkerEntry { record, state })?;
    }
    Ok(())
}

pub fn convert_tasks(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    let ledger = &mut migrator.ledger;
    for (key @ (worker, job, _), task) in decode_rows::<old::Tasks>(rows)? {
        ledger.delete_row::<old::Tasks>(&key);
        match task {
            OldTask::Store { number } => ledger.start_upload(worker, job, number)?,
            OldTask::SupplyState { claim, segment_index, start_hash } => {
                let task =
                    Task::SupplyState { claim, segment_index, start_hash: Hash(start_hash.0) };
                ledger.put_row::<Tasks>(&key, &task);
            }
            _ => {}
        }
    }
    Ok(())
}

pub fn convert_game_tasks(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for (key, task) in decode_rows::<old::GameTasks>(rows)? {
        if let OldTask::Play(pairing) = task {
            migrator.ledger.put_row::<GameTasks>(&key, &Task::Play(recode_value(&pairing)?));
        }
    }
    Ok(())
}

/// Without a row of its own, `verifier_bond` would follow the `min_bond` that a rule change has replaced.
pub fn set_verifier_bond(Migrator { ledger, .. }: &mut Migrator, rows: &[Row]) -> Result<()> {
    if !rows.is_empty() && ledger.version.derives_bond_from_current_rules() {
        let parameters = ledger.genesis.derive_protocol_parameters(ledger.rules.min_bond);
        ledger.put_row::<gerdt_types::tables::ActiveProtocolParameters>(&(), &parameters);
    }
    Ok(())
}
