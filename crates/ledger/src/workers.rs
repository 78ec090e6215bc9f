//! Worker keys and their registration.

use crate::ledger::{Ledger, Plan, PlanResult, Result, is_planted, require_condition};
use gerdt_types::limits::{MAX_CORRECTED_BATCH_COUNT, MAX_SERVED_OWNER_COUNT, MAX_SLOT_COUNT};
use gerdt_types::tables::{
    AccountWorkers, Authorizations, Batches, Enrolments, SuspensionCounts, WorkerStates, Workers,
};
use gerdt_types::{
    AccountId, Lane, Refusal, Registration, Role, TransactionBody, Worker, WorkerId, WorkerState,
    validate_range,
};

/// A worker's two rows. Only a change of `record` wakes its long poll.
#[derive(Clone, PartialEq)]
pub struct WorkerEntry {
    pub record: Worker,
    pub state: WorkerState,
}

fn validate_registration(registration: &Registration) -> Result<(), Refusal> {
    let Registration { role, slot_count, core_count, owners, corrections_ms, .. } = registration;
    validate_range("slot_count", (*slot_count).into(), 0..=MAX_SLOT_COUNT.into())?;
    if *slot_count > 0 {
        validate_range("core_count", (*core_count).into(), 1..=(*slot_count).into())?;
    }
    let max_owner_count = if *role == Role::Executor { MAX_SERVED_OWNER_COUNT } else { 0 };
    validate_range("the number of owners", owners.len() as u64, 0..=max_owner_count as u64)?;
    let correction_count = corrections_ms.len() as u64;
    validate_range(
        "the number of corrections",
        correction_count,
        0..=MAX_CORRECTED_BATCH_COUNT as u64,
    )
}

impl Ledger<'_> {
    pub fn plan_worker_authorization(
        account: AccountId,
        id: WorkerId,
        is_authorized: bool,
    ) -> PlanResult<'static> {
        Ok(Plan::new(move |ledger| {
            ledger.set_row::<Authorizations>(&(account, id), is_authorized.then_some(&()));
            if ledger.has_row::<Enrolments>(&(account, id))? {
                ledger.delete_row::<Enrolments>(&(account, id));
            }
            if is_authorized { Ok(()) } else { ledger.deregister_worker(account, id) }
        }))
    }

    /// Gives the worker `id` of `account` no further leases.
    pub fn deregister_worker(&mut self, account: AccountId, id: WorkerId) -> Result<()> {
        self.update_worker(id, |WorkerEntry { record, .. }| {
            if record.account == account {
                record.slot_count = 0;
            }
        })
    }

    pub fn plan_registration<'t>(
        &self,
        body: &TransactionBody,
        registration: &'t Registration,
    ) -> PlanResult<'t> {
        let Registration { role, slot_count, core_count, machine_version, .. } = *registration;
        self.validate_machine_version(machine_version)?;
        validate_registration(registration)?;
        let (account, id, height) = (body.get_account(), body.signer, self.height);
        if role == Role::Watcher {
            self.validate_watcher_key(account, id)?;
        }
        let old = self.load_worker(id)?;
        let old_record = old.as_ref().map(|old| &old.record);
        let is_same = old_record.is_none_or(|old| (old.account, old.role) == (account, role));
        require_condition(is_same, Refusal::WorkerConflict)?;
        let record = Worker {
            account,
            role,
            slot_count,
            core_count,
            used_slot_count: old_record.map_or(0, |old| old.used_slot_count),
            backlog_steps: old_record.map_or(0, |old| old.backlog_steps),
            last_lease_height: height,
            registration_height: height,
            is_suspended: false,
            is_shared: old_record.is_some_and(|old| old.is_shared),
        };
        let mut state = old.as_ref().map(|old| old.state.clone()).unwrap_or_default();
        (state.machine_version, state.owners) = (machine_version, registration.owners.clone());
        state.has_ended_lease = false;
        state.is_excluded = self.is_excluded(id)? && !is_planted!(RegistrationEndsExclusion);
        // Sybil executors could register for 0.01 each, so only their claims count as answers.
        if role == Role::Watcher {
            state.answer_height = height;
        }
        let is_prepaid = old.as_ref().is_some_and(|old| self.is_free_registration(old, slot_count));
        let plan = Plan::new(move |ledger| {
            let mut worker = WorkerEntry { record, state };
            for (batch, &excess_ms) in &registration.corrections_ms {
                if let Some(batch) = ledger.get_row::<Batches>(batch)?
                    && !is_planted!(SharesIgnoreCorrections)
                {
                    worker.update_load(batch.owner, |load| {
                        load.lead_ms = load.lead_ms.saturating_add_signed(excess_ms)
                    });
                }
            }
            ledger.save_worker(id, old, worker)
        });
        // A full general lane must not keep a verifier's watcher suspended.
        let lane = if is_prepaid && role == Role::Watcher { Lane::Claim } else { Lane::General };
        let plan = Plan { lane, is_prepaid, ..plan };
        match role == Role::Watcher && slot_count > 0 {
            true => self.plan_verifier_bond((account, id), plan),
            false => Ok(plan),
        }
    }

    /// A drain is free, and so is every registration that leases make necessary. The bond of a watcher
    /// or of an executor's lease limits their number.
    fn is_free_registration(
        &self,
        WorkerEntry { record, state }: &WorkerEntry,
        slot_count: u32,
    ) -> bool {
        let is_bonded =
            record.role == Role::Watcher || record.used_slot_count > 0 || state.has_ended_lease;
        let is_due =
            self.height >= record.registration_height + self.rules.compute_renewal_blocks();
        record.slot_count > 0 && (slot_count == 0 || (is_bonded && (record.is_suspended || is_due)))
    }

    pub fn load_worker(&self, id: WorkerId) -> Result<Option<WorkerEntry>> {
        let Some(record) = self.get_row::<Workers>(&id)? else { return Ok(None) };
        Ok(Some(WorkerEntry { record, state: self.get_existing_row::<WorkerStates>(&id)? }))
    }

    /// Changes the worker `id`, if it is registered.
    pub fn update_worker(
        &mut self,
        id: WorkerId,
        update: impl FnOnce(&mut WorkerEntry),
    ) -> Result<()> {
        let Some(old) = self.load_worker(id)? else { return Ok(()) };
        let mut new = old.clone();
        update(&mut new);
        self.save_worker(id, Some(old), new)
    }

    /// Writes a worker and its indexes. A worker with no slots and no leases is deleted.
    pub fn save_worker(
        &mut self,
        id: WorkerId,
        old: Option<WorkerEntry>,
        new: WorkerEntry,
    ) -> Result<()> {
        let Worker { account, role, slot_count, used_slot_count, is_suspended, .. } = new.record;
        let new = (slot_count > 0 || used_slot_count > 0).then_some(new);
        if old.is_some() != new.is_some() {
            self.set_row::<AccountWorkers>(&(account, role, id), new.as_ref().map(|_| &()));
        }
        let [(old_record, old_state), (record, state)] = [&old, &new]
            .map(|entry| entry.as_ref().map(|entry| (&entry.record, &entry.state)).unzip());
        if record != old_record {
            self.set_row::<Workers>(&id, record);
        }
        if state != old_state {
            self.set_row::<WorkerStates>(&id, state);
        }
        if record.is_none() {
            self.release_verifier_bond(&(account, id))?;
            self.delete_row::<SuspensionCounts>(&id);
        } else if is_suspended && old_record.is_some_and(|old| !old.is_suspended) {
            let count = self.get_row::<SuspensionCounts>(&id)?.unwrap_or(0);
            self.put_row::<SuspensionCounts>(&id, &(count + 1));
        }
        self.index_worker(id, [old.as_ref(), new.as_ref()]);
        Ok(())
    }
}
