//! Worker keys, registration and deposits.

use crate::rules::ledger::{Ledger, Plan, PlanResult, Result};
use crate::rules::scheduler::index::WorkerGroup;
use crate::rules::schema::LateLeaseCounts;
use crate::types::limits::{MAX_SERVED_OWNER_COUNT, MAX_SLOT_COUNT};
use crate::types::tables::{
    AccountWorkers, Authorizations, SuspensionCounts, WorkerStates, Workers,
};
use crate::types::{
    AccountId, Amount, JobId, Refusal, Role, TransactionBody, Worker, WorkerId, WorkerState,
    validate_range,
};
use std::collections::BTreeSet;

/// What each slot in a watcher's registration counts as (B3). Each can get a lease that becomes
/// late and expires, for which a watcher pays no penalty.
const SLOT_WORK_BYTES: u64 = 128;

/// A worker's two rows.
pub type WorkerEntry = (Worker, WorkerState);

impl Ledger<'_> {
    pub fn plan_worker_authorization(
        account: AccountId,
        id: WorkerId,
        is_authorized: bool,
    ) -> PlanResult<'static> {
        Ok(Plan::new(move |ledger| {
            ledger.set_row::<Authorizations>(&(account, id), is_authorized.then_some(&()));
            ledger.update_worker(id, |worker| {
                if !is_authorized && worker.account == account {
                    worker.slot_count = 0;
                }
            })
        }))
    }

    /// `owners` is empty for a watcher, and for an executor that serves the default owners (S6).
    pub fn plan_registration(
        &self,
        body: &TransactionBody,
        role: Role,
        (slot_count, core_count): (u32, u32),
        machine_version: u32,
        owners: &BTreeSet<AccountId>,
    ) -> PlanResult<'static> {
        self.validate_machine_version(machine_version)?;
        validate_range("slot_count", slot_count.into(), 0..=MAX_SLOT_COUNT.into())?;
        if slot_count > 0 {
            validate_range("core_count", core_count.into(), 1..=slot_count.into())?;
        }
        validate_range(
            "the number of owners",
            owners.len() as u64,
            0..=MAX_SERVED_OWNER_COUNT as u64,
        )?;
        let (account, id) = (body.get_account(), body.signer);
        let old = self.load_worker(id)?;
        let mut state = old.as_ref().map(|old| old.1.clone()).unwrap_or_default();
        (state.machine_version, state.owners) = (machine_version, owners.clone());
        // Sybil executors could register for 0.01 each, so only their claims count.
        if role == Role::Watcher {
            state.answer_height = self.height;
        }
        let (used_slot_count, backlog_steps, old_deposit) = match old.as_ref().map(|old| &old.0) {
            Some(old) if (old.account, old.role) != (account, role) => {
                Err(Refusal::WorkerConflict)?
            }
            Some(old) => (old.used_slot_count, old.backlog_steps, old.deposit),
            None => (0, 0, Amount::ZERO),
        };
        let mut worker = Worker {
            account,
            role,
            slot_count,
            used_slot_count,
            core_count,
            backlog_steps,
            last_lease_height: self.height,
            is_suspended: false,
            deposit: old_deposit,
        };
        // A drain needs no funds (B3). Each follows a registration, which has paid for it.
        let is_drain = self.protocol_version >= 5
            && slot_count == 0
            && old.as_ref().is_some_and(|old| old.0.slot_count > 0);
        if !is_drain {
            worker.deposit = self.compute_deposit(&worker).max(old_deposit);
        }
        let debit = worker.deposit - old_deposit;
        // An earlier registration's payment for a slot lasts until a lease becomes late.
        let late_count = self.get_row::<LateLeaseCounts>(&id)?.unwrap_or(0);
        let paid_slot_count = match &old {
            Some((old, _)) if self.protocol_version >= 5 => {
                old.slot_count.saturating_sub(late_count)
            }
            _ => 0,
        };
        let plan = Plan::new(move |ledger| {
            if late_count > 0 {
                ledger.delete_row::<LateLeaseCounts>(&id);
            }
            ledger.change_bond(&account, old_deposit, worker.deposit)?;
            ledger.save_worker(id, old, (worker, state))
        });
        let work_bytes = if role == Role::Watcher { SLOT_WORK_BYTES } else { 0 };
        Ok(Plan {
            debit,
            is_prepaid: is_drain,
            work_bytes: work_bytes * u64::from(slot_count.saturating_sub(paid_slot_count)),
            ..plan
        })
    }

    /// A watcher delays only the batches of its own account, so it needs no deposit.
    fn compute_deposit(&self, worker: &Worker) -> Amount {
        let slot_count = u64::from(worker.slot_count.max(worker.used_slot_count));
        match worker.role {
            Role::Executor => Amount(self.rules.slot_deposit.0 * slot_count),
            Role::Watcher => Amount::ZERO,
        }
    }

    fn load_worker(&self, id: WorkerId) -> Result<Option<WorkerEntry>> {
        let Some(worker) = self.get_row::<Workers>(&id)? else { return Ok(None) };
        Ok(Some((worker, self.get_row::<WorkerStates>(&id)?.unwrap_or_default())))
    }

    /// Changes the worker `id`, if it is registered.
    pub fn update_worker(&mut self, id: WorkerId, update: impl FnOnce(&mut Worker)) -> Result<()> {
        self.update_worker_state(id, |worker, _| update(worker))
    }

    /// Changes the worker `id` and its scheduling state, if it is registered.
    pub fn update_worker_state(
        &mut self,
        id: WorkerId,
        update: impl FnOnce(&mut Worker, &mut WorkerState),
    ) -> Result<()> {
        let Some(old) = self.load_worker(id)? else { return Ok(()) };
        let mut new = old.clone();
        update(&mut new.0, &mut new.1);
        if new == old { Ok(()) } else { self.save_worker(id, Some(old), new) }
    }

    /// Records that the worker `id` is alive, which ranks it ahead of silent ones (S2).
    pub fn record_answer(&mut self, id: WorkerId, is_claim_on_time: bool) -> Result<()> {
        let height = self.height;
        match self.protocol_version {
            ..4 => Ok(()),
            _ => self.update_worker_state(id, |_, state| {
                state.answer_height = height;
                state.has_failed &= !is_claim_on_time;
            }),
        }
    }

    /// Makes the next registration of the watcher `id` pay for one more slot (B3).
    pub fn record_late_watcher(&mut self, id: WorkerId) -> Result<()> {
        if self.has_row::<Workers>(&id)? {
            let count = self.get_row::<LateLeaseCounts>(&id)?.unwrap_or(0);
            self.put_row::<LateLeaseCounts>(&id, &count.saturating_add(1));
        }
        Ok(())
    }

    /// Burns `penalty` from the bonded funds of `account` (B3).
    pub fn burn_lease_penalty(
        &mut self,
        account: AccountId,
        job: JobId,
        penalty: Amount,
    ) -> Result<()> {
        self.chain.burned += penalty;
        self.record_penalty(account, job, |record| record.expired_lease += penalty)?;
        self.update_account(&account, |account| {
            account.bonded -= penalty;
            account.penalties += penalty;
        })
    }

    /// Writes a worker and its indexes, and refunds the deposit that it no longer needs. A worker
    /// with no slots and no leases is deleted.
    fn save_worker(
        &mut self,
        id: WorkerId,
        old: Option<WorkerEntry>,
        mut new: WorkerEntry,
    ) -> Result<()> {
        let worker = &mut new.0;
        let deposit = self.compute_deposit(worker).min(worker.deposit);
        self.change_bond(&worker.account, worker.deposit, deposit)?;
        worker.deposit = deposit;
        if self.protocol_version >= 5 {
            let old_deposit = old.as_ref().map_or(Amount::ZERO, |old| old.0.deposit);
            self.change_deposits(&worker.account, old_deposit, deposit)?;
        }
        let key = (worker.account, worker.role, id);
        let new = (worker.slot_count > 0 || worker.used_slot_count > 0).then_some(new);
        if old.is_some() != new.is_some() {
            self.set_row::<AccountWorkers>(&key, new.as_ref().map(|_| &()));
        }
        let [(old_worker, old_state), (worker, state)] =
            [&old, &new].map(|entry| entry.as_ref().map(|(worker, state)| (worker, state)).unzip());
        // Every write wakes the worker's long poll.
        if worker != old_worker {
            self.set_row::<Workers>(&id, worker);
        }
        if self.protocol_version < 4 {
            self.index_v3_worker(id, old_worker, worker);
            return Ok(());
        }
        if worker.is_none() {
            self.delete_row::<SuspensionCounts>(&id);
            if self.has_row::<LateLeaseCounts>(&id)? {
                self.delete_row::<LateLeaseCounts>(&id);
            }
        } else if old_worker
            .zip(worker)
            .is_some_and(|(old, new)| new.is_suspended && !old.is_suspended)
        {
            let count = self.get_row::<SuspensionCounts>(&id)?.unwrap_or(0);
            self.put_row::<SuspensionCounts>(&id, &(count + 1));
        }
        if state != old_state {
            self.set_row::<WorkerStates>(&id, state);
        }
        self.index_worker(id, old.as_ref(), new.as_ref());
        // A worker that leaves matters too, because a job may then have no executor (S5).
        for (worker, state) in old.iter().chain(&new) {
            self.changed_groups.extend(WorkerGroup::list_groups(worker, state));
        }
        Ok(())
    }
}
