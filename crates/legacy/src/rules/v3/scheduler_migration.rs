//! Moves workers, queues and leases from the scheduler of version 3 to that of version 4.

use super::scheduler::{AvailableWorkers, PoolOrder, QueuedJobs, QueuedPools};
use crate::rules::job::JobEntry;
use crate::rules::ledger::{Ledger, Result};
use crate::rules::scheduler::{Pool, RunStage};
use crate::rules::schema::JobStates;
use crate::types::tables::{
    ActiveParameters, Batches, DefaultOwners, Table, WorkerStates, Workers,
};
use crate::types::{
    AccountId, JobId, Parameters, Role, StateRead, TableRead, Worker, WorkerId, WorkerState,
};

/// The job states that are held in memory at a time.
const PAGE_ROW_COUNT: usize = 4096;

impl Ledger<'_> {
    pub fn migrate_scheduler(&mut self, target_version: u32) -> Result<()> {
        for range in [
            QueuedJobs::get_prefix_range(&()),
            AvailableWorkers::get_prefix_range(&()),
            QueuedPools::get_prefix_range(&()),
            PoolOrder::get_prefix_range(&()),
        ] {
            self.delete_rows(self.state.scan_bytes(&range, usize::MAX)?);
        }
        self.changed_pools.clear();
        // Executors keep serving the owners that they have served.
        for (_, batch) in self.state.scan_rows::<Batches>(&(), usize::MAX)? {
            self.put_row::<DefaultOwners>(&batch.owner, &true);
        }
        let watcher_core_count = self.migrate_workers()?;
        let default_core_count = Parameters::default().watch_cores;
        self.rules.watch_cores = match target_version {
            4 => watcher_core_count.max(default_core_count),
            // Any account can declare cores without a deposit, and more of them shorten windows.
            _ => default_core_count,
        };
        self.put_row::<ActiveParameters>(&(), &(0, self.rules));

        let mut range = JobStates::get_prefix_range(&());
        loop {
            let rows = self.state.scan_bytes(&range, PAGE_ROW_COUNT)?;
            let Some((last_key, _)) = rows.last() else { return self.queue_changed_pools() };
            range.start = [last_key.as_slice(), &[0]].concat();
            for row in &rows {
                let (id, state) = JobStates::decode_row(row)?;
                // The other jobs are settled, and get their schedule if they are loaded again.
                if state.0.has_open_run()
                    || !self.get_existing_row::<crate::types::tables::Jobs>(&id)?.has_ended()
                {
                    self.migrate_job(id, target_version)?;
                }
            }
        }
    }

    /// Empties every worker's slots, which the migration of its jobs fills again. Returns the cores
    /// of all watchers.
    fn migrate_workers(&mut self) -> Result<u64> {
        let mut watcher_core_count = 0;
        for (id, old) in self.state.scan_rows::<Workers>(&(), usize::MAX)? {
            let worker = Worker { used_slot_count: 0, backlog_steps: 0, ..old };
            let state = WorkerState { machine_version: 1, ..WorkerState::default() };
            self.put_row::<Workers>(&id, &worker);
            self.put_row::<WorkerStates>(&id, &state);
            if worker.role == Role::Watcher && !worker.is_suspended {
                watcher_core_count += u64::from(worker.core_count);
            }
            self.index_worker(id, None, Some(&(worker, state)));
        }
        Ok(watcher_core_count)
    }

    /// A lease becomes late when it would have expired, and locks no bond.
    fn migrate_job(&mut self, id: JobId, target_version: u32) -> Result<()> {
        let mut job = self.load_job(id)?;
        if !job.record.has_ended() {
            let schedule = job.state.get_schedule();
            self.add_outstanding_work(schedule.owner, schedule.run_ms as i64)?;
            if job.state.leader.is_none() {
                job.extend_window(self.height + job.state.terms.window_blocks);
            }
            self.separate_executor_from_verifiers(&mut job, target_version)?;
        }
        self.save_job(job)
    }

    /// Version 3 leased jobs to their verifiers' executors, whose claim counted as both parties'.
    fn separate_executor_from_verifiers(
        &mut self,
        job: &mut JobEntry,
        target_version: u32,
    ) -> Result<()> {
        let Some(lease) = job.record.lease.filter(|lease| job.state.is_verifier(lease.account))
        else {
            return Ok(());
        };
        match job.state.runs[0].claim {
            Some(index) => {
                let is_self_verified = self.get_claim(job.id, index)?.worker == lease.worker;
                if target_version < 5 {
                    job.state.get_schedule_mut().is_self_verified = is_self_verified;
                } else if is_self_verified {
                    for run in &mut job.state.runs[1..] {
                        run.claim.take_if(|claim| *claim == index);
                    }
                    job.record.checked_height = None;
                    // The watcher's claim must not count as the lease holder's.
                    job.record.lease = None;
                }
            }
            None => {
                // The lease never counted towards the worker's slots under version 4.
                job.record.lease = None;
                job.state.runs[0].stage = RunStage::Idle;
            }
        }
        Ok(())
    }

    /// Returns whether `worker` is a watcher of a verifier whose run of `job` has no claim. Its
    /// `account` can have one only if the migration has taken that claim from the run (C4).
    pub fn is_awaited_watcher(
        &self,
        job: &JobEntry,
        account: AccountId,
        worker: WorkerId,
    ) -> Result<bool> {
        let mut runs = job.state.get_verifier_runs().iter();
        Ok(self.protocol_version >= 5
            && runs.any(|run| run.pool == Pool::Watchers(account) && run.claim.is_none())
            && self
                .get_row::<Workers>(&worker)?
                .is_some_and(|row| row.role == Role::Watcher && row.account == account))
    }
}
