//! What a worker does with leases other than claiming them. Both actions name many jobs and are free.

use super::leases::MAX_EXCLUSIVE_LEASE_COUNT;
use super::{EXECUTOR_RUN, LeaseStage, RunLease};
use crate::job::JobEntry;
use crate::ledger::{Ledger, Plan, PlanResult, Result, require_condition};
use gerdt_types::limits::MAX_LEASE_UPDATE_COUNT;
use gerdt_types::tables::{Tasks, Workers};
use gerdt_types::{
    Height, JobId, Lane, Refusal, Role, Task, TaskKey, WorkerId, hash_value, validate_range,
};

#[derive(Clone, Copy)]
pub enum LeaseUpdate {
    /// A watcher has executed the jobs, and may not claim them yet.
    Release,
    /// The worker gives up those leases that it had at this height. Anyone can repeat the transaction,
    /// so it must not apply to a later lease.
    Return(Height),
}

impl Ledger<'_> {
    /// Returns whether `update` applies to a lease that `worker` has of the job `id`.
    pub fn is_updatable(&self, worker: WorkerId, id: JobId, update: LeaseUpdate) -> Result<bool> {
        Ok(match (self.get_row::<Tasks>(&(worker, id, TaskKey::Execute))?, update) {
            (Some(Task::Execute { occupies_slot, .. }), LeaseUpdate::Release) => occupies_slot,
            (Some(Task::Execute { assigned_height, .. }), LeaseUpdate::Return(height)) => {
                assigned_height <= height
            }
            _ => false,
        })
    }

    /// Only the first job decides whether the action is valid, because nobody pays for a refusal. It
    /// uses the claim lane, so that a full general lane stops no worker.
    pub fn plan_lease_update<'t>(
        &self,
        worker: WorkerId,
        ids: &'t [JobId],
        update: LeaseUpdate,
    ) -> PlanResult<'t> {
        validate_range("the number of jobs", ids.len() as u64, 1..=MAX_LEASE_UPDATE_COUNT as u64)?;
        let is_release = matches!(update, LeaseUpdate::Release);
        if is_release {
            let role = self.get_row::<Workers>(&worker)?.map(|record| record.role);
            require_condition(role == Some(Role::Watcher), Refusal::WorkerConflict)?;
        }
        require_condition(self.is_updatable(worker, ids[0], update)?, Refusal::Duplicate)?;
        let plan = Plan::new(move |ledger| {
            for &id in ids {
                if ledger.is_updatable(worker, id, update)? {
                    ledger.update_lease(worker, id, update)?;
                }
            }
            Ok(())
        });
        let conflict_key = Some(hash_value("lease update", &(worker, ids[0], is_release)));
        Ok(Plan { lane: Lane::Claim, conflict_key, is_prepaid: true, ..plan })
    }

    /// Applies `update` to the lease that `worker` has of the job `id`.
    pub(super) fn update_lease(
        &mut self,
        worker: WorkerId,
        id: JobId,
        update: LeaseUpdate,
    ) -> Result<()> {
        let mut job = self.load_job(id)?;
        let lease = job.state.schedule.find_worker_lease(worker);
        let (run_index, held) = lease.expect("a task is derived from a lease");
        match update {
            LeaseUpdate::Release => self.release_slot(&mut job, run_index, held)?,
            LeaseUpdate::Return(_) => self.return_lease(&mut job, run_index, held)?,
        }
        self.open_failed_job(&mut job);
        self.save_job(job)
    }

    /// Makes `held` its run's only lease.
    fn release_slot(&mut self, job: &mut JobEntry, run_index: usize, held: RunLease) -> Result<()> {
        let height = self.height;
        self.update_worker(held.lease.worker, |worker| worker.record_answer(held, height))?;
        self.record_finished_lease(job.state.schedule.owner, held)?;
        self.open_executed_lease(job.id, held.lease)?;
        for other in job.state.schedule.runs[run_index].leases.clone() {
            self.end_lease(job, run_index, other)?;
        }
        let (late_height, run) =
            (height + self.get_base_late_blocks(), &mut job.state.schedule.runs[run_index]);
        run.leases.push(RunLease { stage: LeaseStage::Executed, late_height, ..held });
        // After a failure, the watcher may have started under an earlier lease.
        job.state.schedule.is_time_confirmed |= run.failure_count == 0;
        Ok(())
    }

    /// A return counts as a late lease if the lease is old, or if it is not among the job's first
    /// failures. Otherwise returning would be a way to hoard.
    fn return_lease(&mut self, job: &mut JobEntry, run_index: usize, held: RunLease) -> Result<()> {
        if held.stage != LeaseStage::Late {
            let is_late = self.height > held.lease.start_height + self.rules.base_lease_blocks
                || job.state.schedule.runs[EXECUTOR_RUN].failure_count >= MAX_EXCLUSIVE_LEASE_COUNT;
            self.count_failure(job, run_index, held, is_late)?;
        }
        self.end_lease(job, run_index, held)?;
        // Otherwise this block could lease the job to the same worker again.
        self.update_worker(held.lease.worker, |worker| worker.record.is_suspended = true)
    }
}
