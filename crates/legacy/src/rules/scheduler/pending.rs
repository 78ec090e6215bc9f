//! The leases whose watchers have executed their jobs, and are repeating their claims (S8).
//!
//! Such a lease uses no core, so it must not rank its owner behind the others (S6). Only its watcher
//! can tell it from the lease of a slow job.

use super::Pool;
use super::index::ShareId;
use super::leases::RELEASE_WORK_BYTES;
use crate::rules::job::{JobEntry, JobState};
use crate::rules::ledger::{Ledger, Plan, PlanResult, Result};
use crate::rules::schema::{FundedPriorities, ShareWaitStarts, UnfundedLeases, UnfundedLoads};
use crate::types::limits::MAX_SLOT_COUNT;
use crate::types::tables::{Accounts, Tasks};
use crate::types::{JobId, TaskKey, WorkerId, validate_range};

impl Ledger<'_> {
    /// Extends the `registration` of the watcher `worker` by marking its leases of `job_ids`. It
    /// ignores a job without such a lease, which may just have ended.
    pub fn plan_pending_leases<'t>(
        &self,
        registration: Plan<'t>,
        worker: WorkerId,
        job_ids: &'t [JobId],
    ) -> PlanResult<'t> {
        validate_range("the number of jobs", job_ids.len() as u64, 0..=MAX_SLOT_COUNT.into())?;
        let effect = Box::new(move |ledger: &mut Ledger| {
            (registration.effect)(ledger)?;
            job_ids.iter().try_for_each(|&id| ledger.mark_pending_lease(id, worker))
        });
        let work_bytes = registration.work_bytes + RELEASE_WORK_BYTES * job_ids.len() as u64;
        Ok(Plan { effect, work_bytes, ..registration })
    }

    fn mark_pending_lease(&mut self, id: JobId, worker: WorkerId) -> Result<()> {
        if !self.has_row::<Tasks>(&(worker, id, TaskKey::Execute))?
            || self.has_row::<UnfundedLeases>(&(id, worker))?
        {
            return Ok(());
        }
        let state = self.load_job(id)?.state;
        let schedule = state.get_schedule();
        let slot = state.list_slots(schedule).into_iter().find(|slot| slot.worker == worker);
        let Some(slot) = slot else { return Ok(()) };
        self.put_row::<UnfundedLeases>(&(id, worker), &());
        let run = &state.runs[slot.run_index];
        let share = (run.pool, schedule.owner);
        // The visit that finds the queue empty deletes both rows.
        if run.expiry_count == 0 && self.has_row::<ShareWaitStarts>(&share)? {
            self.ensure_row::<FundedPriorities>(&share, &())?;
        }
        self.change_unfunded_load(share, 0, schedule.get_lease_load_ms(worker))
    }

    /// Returns whether `job` yields the next lease of the share `id` to a job that the verifier can
    /// bond. Otherwise any number of unfunded challenges could precede that one. A settled job stays last.
    pub fn yields_to_funded_job(&self, id: ShareId, job: &JobEntry) -> Result<bool> {
        let Pool::Watchers(verifier) = id.0 else { return Ok(false) };
        Ok(job.state.leader.is_some()
            && self.has_row::<FundedPriorities>(&id)?
            && (job.record.has_ended()
                || self.get_row::<Accounts>(&verifier)?.unwrap_or_default().balance
                    < job.state.terms.bond))
    }

    /// Applies the marked leases of the job `id` that have ended or become late to [`UnfundedLoads`].
    pub fn update_unfunded_loads(
        &mut self,
        id: JobId,
        old: Option<&JobState>,
        new: &JobState,
    ) -> Result<()> {
        let old = old.and_then(|old| Some((old, old.schedule.0.as_ref()?)));
        let Some((old, old_schedule)) = old.filter(|_| self.protocol_version >= 5) else {
            return Ok(());
        };
        let schedule = new.get_schedule();
        for slot in old.list_slots(old_schedule).into_iter().filter(|slot| slot.run_index > 0) {
            let (key, is_held) = ((id, slot.worker), new.list_slots(schedule).contains(&slot));
            let old_ms = old_schedule.get_lease_load_ms(slot.worker);
            let new_ms = if is_held { schedule.get_lease_load_ms(slot.worker) } else { 0 };
            if old_ms != new_ms && self.has_row::<UnfundedLeases>(&key)? {
                self.set_row::<UnfundedLeases>(&key, is_held.then_some(&()));
                let share = (old.runs[slot.run_index].pool, schedule.owner);
                self.change_unfunded_load(share, old_ms, new_ms)?;
            }
        }
        Ok(())
    }

    /// Changes the load of one marked lease of the share `id` from `old_ms` to `new_ms`.
    fn change_unfunded_load(&mut self, id: ShareId, old_ms: u64, new_ms: u64) -> Result<()> {
        let load_ms = self.get_row::<UnfundedLoads>(&id)?.unwrap_or_default() - old_ms + new_ms;
        self.set_row::<UnfundedLoads>(&id, (load_ms > 0).then_some(&load_ms));
        Ok(())
    }
}
