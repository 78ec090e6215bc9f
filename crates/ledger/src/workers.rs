//! Worker keys, registration and deposits.

use crate::ledger::*;
use crate::scheduler::Pool;
use crate::schema::AvailableWorkers;
use gerdt_types::limits::MAX_SLOT_COUNT;
use gerdt_types::tables::{AccountWorkers, Authorizations, Workers};
use gerdt_types::*;

/// The order in which workers get leases: the steps that a new job would wait for (0 with an idle
/// core), the share of used cores, and the height of the latest lease.
pub type WorkerRank = (u64, u32, Height);

/// Returns the rank of a worker that can take a lease.
pub fn compute_rank(worker: &Worker) -> Option<WorkerRank> {
    if worker.is_suspended || worker.used_slot_count >= worker.slot_count {
        return None;
    }
    let has_idle_core = worker.used_slot_count < worker.core_count;
    let wait_steps =
        if has_idle_core { 0 } else { worker.backlog_steps / u64::from(worker.core_count) };
    let used_share = worker.used_slot_count * MAX_SLOT_COUNT / worker.core_count;
    Some((wait_steps, used_share, worker.last_lease_height))
}

fn get_pool(worker: &Worker) -> Pool {
    match worker.role {
        Role::Executor => Pool::Executors,
        Role::Watcher => Pool::Watchers(worker.account),
    }
}

fn derive_worker_rows(id: WorkerId, worker: Option<&Worker>) -> Vec<Row> {
    let Some(worker) = worker else { return Vec::new() };
    let mut rows = vec![encode_row::<AccountWorkers>(&(worker.account, worker.role, id), &())];
    if let Some(rank) = compute_rank(worker) {
        rows.push(encode_row::<AvailableWorkers>(&(get_pool(worker), rank, id), &()));
    }
    rows
}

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

    pub fn plan_registration(
        &self,
        body: &TransactionBody,
        role: Role,
        slot_count: u32,
        core_count: u32,
        machine_version: u32,
    ) -> PlanResult<'static> {
        self.validate_machine_version(machine_version)?;
        validate_range("slot_count", slot_count.into(), 0..=MAX_SLOT_COUNT.into())?;
        if slot_count > 0 {
            validate_range("core_count", core_count.into(), 1..=slot_count.into())?;
        }
        let (account, id) = (body.get_account(), body.signer);
        let old = self.get_row::<Workers>(&id)?;
        let (used_slot_count, backlog_steps, old_deposit) = match &old {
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
        worker.deposit = self.compute_deposit(&worker).max(old_deposit);
        let debit = worker.deposit - old_deposit;
        let plan = Plan::new(move |ledger| {
            ledger.change_bond(&account, old_deposit, worker.deposit)?;
            ledger.save_worker(id, old, worker)
        });
        Ok(Plan { debit, ..plan })
    }

    /// A watcher delays only the batches of its own account, so it needs no deposit.
    fn compute_deposit(&self, worker: &Worker) -> Amount {
        let slot_count = u64::from(worker.slot_count.max(worker.used_slot_count));
        match worker.role {
            Role::Executor => Amount(self.rules.slot_deposit.0 * slot_count),
            Role::Watcher => Amount::ZERO,
        }
    }

    /// Changes the worker `id`, if it is registered.
    pub fn update_worker(&mut self, id: WorkerId, update: impl FnOnce(&mut Worker)) -> Result<()> {
        let Some(old) = self.get_row::<Workers>(&id)? else { return Ok(()) };
        let mut worker = old.clone();
        update(&mut worker);
        if worker == old { Ok(()) } else { self.save_worker(id, Some(old), worker) }
    }

    /// Burns the penalty for an expired lease from the deposit, and suspends the worker (B3, S4).
    pub fn penalize_worker(&mut self, id: WorkerId, job: JobId) -> Result<()> {
        let Some(old) = self.get_row::<Workers>(&id)? else { return Ok(()) };
        let penalty = self.rules.lease_penalty.min(old.deposit);
        self.chain.burned += penalty;
        self.record_penalty(old.account, job, |record| record.expired_lease += penalty)?;
        self.update_account(&old.account, |account| {
            account.bonded -= penalty;
            account.penalties += penalty;
        })?;
        let worker = Worker { is_suspended: true, deposit: old.deposit - penalty, ..old };
        self.save_worker(id, Some(old), worker)
    }

    /// Writes `worker` and its indexes, and refunds the deposit that it no longer needs. A worker
    /// with no slots and no leases is deleted.
    fn save_worker(&mut self, id: WorkerId, old: Option<Worker>, mut worker: Worker) -> Result<()> {
        let deposit = self.compute_deposit(&worker).min(worker.deposit);
        self.change_bond(&worker.account, worker.deposit, deposit)?;
        worker.deposit = deposit;
        let old = old.as_ref();
        let new = (worker.slot_count > 0 || worker.used_slot_count > 0).then_some(&worker);
        self.set_row::<Workers>(&id, new);
        self.replace_rows(derive_worker_rows(id, old), derive_worker_rows(id, new));
        self.changed_pools.extend(compute_rank(&worker).map(|_| get_pool(&worker)));
        Ok(())
    }
}
