//! The life of a lease: on time, late, and then claimed, returned or expired. None costs money.

use super::{EXECUTOR_RUN, LeaseStage, Pool, RunLease, Schedule};
use super::{queues::Offer, ranks::WorkerGroup};
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, get_key_range, is_planted};
use crate::schema::RankedWorkers;
use crate::workers::WorkerEntry;
use gerdt_types::tables::{Table, WorkerStates};
use gerdt_types::{AccountId, Amount, Height, Lease, StateRead, WorkerId};

/// A lease expires after this multiple of the time after which it is late. That covers a job that
/// runs to its step limit at its declared rate.
pub(super) const EXPIRY_FACTOR: u64 = 4;
/// That time doubles with each expiry, so that slow workers still finish the job.
const MAX_DOUBLING_COUNT: u8 = 6;
/// A further lease replaces the newest late one, so that no late lease ever blocks a job.
const MAX_RUN_LEASE_COUNT: usize = 4;
/// The failed leases after which any account may make the first claim.
pub(super) const MAX_EXCLUSIVE_LEASE_COUNT: u8 = 2;
/// The idle watchers that one late lease suspends.
const MAX_PROBED_WATCHER_COUNT: usize = 1024;
/// A shorter job still holds a slot for a round trip, so its owner is charged this time.
pub(super) const MIN_CHARGED_MS: u64 = 250;

impl Ledger<'_> {
    /// Returns the part of the time after which a lease is late that does not grow with its job.
    pub fn get_base_late_blocks(&self) -> u64 {
        self.rules.base_lease_blocks.div_ceil(2)
    }

    /// Returns the blocks after which a lease is late, if its job and its backlog declare `total_ms`.
    pub(super) fn compute_late_blocks(&self, total_ms: u64) -> u64 {
        self.get_base_late_blocks()
            + (total_ms + total_ms / 4).div_ceil(self.rules.block_interval_ms)
    }

    /// Leases a run to `worker`, which has `wait_ms` of work ahead of it. The caller saves both.
    pub(super) fn start_lease(
        &mut self,
        job: &mut JobEntry,
        pool: Pool,
        &Offer { worker: id, account, is_trusted, .. }: &Offer,
        worker: &mut WorkerEntry,
        wait_ms: u64,
    ) -> Result<()> {
        let (height, terms, schedule) = (self.height, job.state.terms, &mut job.state.schedule);
        let late_blocks = self.compute_late_blocks(wait_ms + schedule.declared_ms);
        let expiry_factor = if is_planted!(LateLeaseExpires) { 1 } else { EXPIRY_FACTOR };
        let run_index = schedule.find_run_index(pool).expect("a queue entry is derived from a run");
        let run = &mut schedule.runs[run_index];
        let deadline_height = height + (expiry_factor << run.expiry_count) * late_blocks;
        let lease = Lease { account, worker: id, start_height: height, deadline_height };
        // A known hoarder must not hold a batch's last job for long. Its lease expires no sooner.
        let is_suspect = run_index == EXECUTOR_RUN && worker.state.has_failed;
        let late_height =
            height + late_blocks - u64::from(is_suspect) * self.get_base_late_blocks() / 2;
        let load_ms = match run.expiry_count {
            0 => schedule.declared_ms,
            _ => (deadline_height - height) * self.rules.block_interval_ms,
        };
        let lending_height = height + self.rules.compute_lending_blocks();
        let stage = match lending_height < late_height && self.version.lends_long_leases() {
            true => LeaseStage::Long { lending_height },
            false => LeaseStage::OnTime,
        };
        run.leases.push(RunLease { lease, late_height, load_ms, stage, is_trusted });
        self.change_share_load((run.pool, schedule.owner), load_ms, 1)?;

        worker.record.used_slot_count += 1;
        worker.record.backlog_steps += terms.run_steps;
        worker.record.last_lease_height = height;
        worker.state.backlog_ms += schedule.declared_ms;
        worker.update_load(schedule.owner, |load| {
            load.lease_count += 1;
            load.lead_ms = load.lead_ms.saturating_add(schedule.declared_ms.max(MIN_CHARGED_MS));
        });
        schedule.is_unserved &= run_index != EXECUTOR_RUN;
        let leases = run.leases.iter().filter(|_| run.leases.len() > MAX_RUN_LEASE_COUNT);
        let replaced = leases.rev().find(|held| held.stage == LeaseStage::Late).copied();
        if !std::mem::replace(&mut schedule.was_leased, true) && job.record.claim_count == 0 {
            job.extend_window(height + terms.window_blocks);
        }
        if run_index == EXECUTOR_RUN {
            job.record.lease = Some(lease);
            self.change_bond(&account, Amount::ZERO, terms.bond)?;
        }
        replaced.map_or(Ok(()), |held| self.end_lease(job, run_index, held))
    }

    /// Removes `held` from its run, frees its slot and unlocks its bond.
    pub(super) fn end_lease(
        &mut self,
        job: &mut JobEntry,
        run_index: usize,
        held: RunLease,
    ) -> Result<()> {
        let Schedule { owner, declared_ms, ref mut runs, .. } = job.state.schedule;
        runs[run_index].leases.retain(|other| other.lease.worker != held.lease.worker);
        if run_index == EXECUTOR_RUN {
            self.change_bond(&held.lease.account, job.state.terms.bond, Amount::ZERO)?;
        }
        if held.stage == LeaseStage::Executed {
            return self.close_executed_lease(job.id, held.lease);
        }
        self.change_share_load((runs[run_index].pool, owner), held.load_ms, -1)?;
        let max_ms = self.rules.compute_prefetch_ms();
        let held_ms = (self.height - held.lease.start_height) * self.rules.block_interval_ms;
        self.update_worker(held.lease.worker, |worker| {
            worker.update_load(owner, |load| load.lease_count = load.lease_count.saturating_sub(1));
            if held.stage.lends_core() {
                worker.count_late_lease(owner, declared_ms, -1);
            }
            let WorkerEntry { record, state } = worker;
            record.used_slot_count -= 1;
            record.backlog_steps -= job.state.terms.run_steps;
            state.backlog_ms -= declared_ms;
            state.has_ended_lease = true;
            worker.adapt_prefetch(declared_ms, held_ms, max_ms);
        })?;
        if held.stage.lends_core() {
            self.forget_lending_leases(held.lease.worker, owner)?;
        }
        Ok(())
    }

    /// Ends the leases of the runs that are no longer needed.
    pub fn end_obsolete_leases(&mut self, job: &mut JobEntry) -> Result<()> {
        for index in 0..job.state.schedule.runs.len() {
            while let run = &job.state.schedule.runs[index]
                && let Some(&held) = run.leases.last().filter(|_| !run.is_needed)
            {
                self.end_lease(job, index, held)?;
            }
        }
        Ok(())
    }

    /// Applies a claim that `worker` has signed for `account`. It ends every executor's lease, so the
    /// bond of a lease holder's claim is in its balance again.
    pub fn end_leases_at_claim(
        &mut self,
        job: &mut JobEntry,
        account: AccountId,
        worker: WorkerId,
    ) -> Result<()> {
        let (height, schedule) = (self.height, &mut job.state.schedule);
        let leases = schedule.list_leases().filter(|(_, held)| held.lease.account == account);
        if let Some((run_index, &held)) = leases.min_by_key(|(_, held)| held.lease.worker != worker)
        {
            // The earlier members of a group have usually recorded the answer.
            let state = self.get_row::<WorkerStates>(&worker)?;
            if state.is_some_and(|state| state.answer_height != height || state.has_failed) {
                self.update_worker(worker, |worker| worker.record_answer(held, height))?;
            }
            self.record_finished_lease(schedule.owner, held)?;
            if run_index == EXECUTOR_RUN {
                job.record.lease = Some(held.lease);
                schedule.check_order = self.compute_check_order((schedule.owner, account))?;
                // Also if it is late: no other worker was faster, so the declared time may be false.
                self.double_allowance((schedule.owner, account))?;
            }
        }
        schedule.runs[EXECUTOR_RUN].is_needed = false;
        self.open_claims(job);
        self.end_obsolete_leases(job)
    }

    /// Lets any account claim. Watchers that were waiting for this get time to do so.
    pub fn open_claims(&self, job: &mut JobEntry) {
        let schedule = &mut job.state.schedule;
        if !std::mem::replace(&mut schedule.is_claimable, true) {
            let leases = schedule.runs.iter_mut().flat_map(|run| &mut run.leases);
            for held in leases.filter(|held| held.stage == LeaseStage::Executed) {
                held.late_height = held.late_height.max(self.height + self.get_base_late_blocks());
            }
        }
    }

    /// Opens the claims of a job whose executors have failed. A second exclusive lease would delay a
    /// long job for long, so one failure is enough unless its declared time may be too short.
    pub(super) fn open_failed_job(&self, job: &mut JobEntry) {
        let schedule = &job.state.schedule;
        let (run, verifier_runs) = (&schedule.runs[EXECUTOR_RUN], &schedule.runs[1..]);
        let is_long =
            schedule.declared_ms / self.rules.block_interval_ms > self.rules.base_lease_blocks;
        // A verifier that has not started cannot overtake an honest executor.
        let are_verifiers_queued =
            !verifier_runs.is_empty() && verifier_runs.iter().all(|run| run.leases.is_empty());
        if run.failure_count >= MAX_EXCLUSIVE_LEASE_COUNT
            || run.expiry_count > 0
            || (is_long
                && run.leases.iter().any(|held| held.stage == LeaseStage::Late)
                && (schedule.is_time_confirmed || are_verifiers_queued))
        {
            self.open_claims(job);
        }
    }

    /// Applies the deadlines of the leases of `job` up to `height`. Returns the rows visited.
    pub fn apply_lease_deadlines(&mut self, job: &mut JobEntry, height: Height) -> Result<usize> {
        let (schedule, mut row_count) = (job.state.schedule.clone(), 0);
        for (run_index, &held) in schedule.list_leases() {
            if schedule.find_deadline(&held).is_none_or(|deadline| deadline > height) {
                continue;
            }
            let run = &mut job.state.schedule.runs[run_index];
            row_count += 1;
            if matches!(held.stage, LeaseStage::OnTime | LeaseStage::Long { .. }) {
                self.start_lending(&schedule, run, held)?;
            }
            if let LeaseStage::Long { .. } = held.stage {
                let leases = run.leases.iter_mut().filter(|other| **other == held);
                leases.for_each(|held| held.stage = LeaseStage::Lending);
            } else if held.stage == LeaseStage::Late {
                // Its worker continues the execution if this block leases it the job again.
                run.expiry_count = (run.expiry_count + 1).min(MAX_DOUBLING_COUNT);
            } else {
                let leases = run.leases.iter_mut().filter(|other| **other == held);
                leases.for_each(|held| held.stage = LeaseStage::Late);
                self.count_failure(job, run_index, held, true)?;
                row_count +=
                    self.suspend_silent_workers(held.lease.worker, &schedule.runs[run_index].pool)?;
            }
            if matches!(held.stage, LeaseStage::Late | LeaseStage::Executed) {
                self.end_lease(job, run_index, held)?;
            }
        }
        self.open_failed_job(job);
        Ok(row_count)
    }

    /// Counts `held` as failed for its job and, if it `is_late`, also for its worker and allowance.
    pub(super) fn count_failure(
        &mut self,
        job: &mut JobEntry,
        run_index: usize,
        RunLease { lease, .. }: RunLease,
        is_late: bool,
    ) -> Result<()> {
        let count = &mut job.state.schedule.runs[run_index].failure_count;
        *count = count.saturating_add(1);
        if run_index == EXECUTOR_RUN {
            let id = (job.state.schedule.owner, lease.account);
            self.record_failure(id, is_late.then_some(lease.start_height))?;
        }
        self.update_worker(lease.worker, |worker| worker.state.has_failed |= is_late)
    }

    /// Suspends the late worker `id`, unless a recent registration shows that it is running. With a
    /// silent watcher go its account's silent idle ones. The live ones register again, so any number
    /// of dead ones cost a job one late lease. Returns the number of those others.
    fn suspend_silent_workers(&mut self, id: WorkerId, pool: &Pool) -> Result<usize> {
        let (height, mut is_silent) =
            (self.height.saturating_sub(self.get_base_late_blocks()), false);
        self.update_worker(id, |WorkerEntry { record, state }| {
            if record.registration_height <= height && !record.is_suspended {
                is_silent = state.answer_height <= height;
                (record.is_suspended, state.answer_height) = (true, 0);
            }
        })?;
        let (&Pool::Watchers(verifier), true) = (pool, is_silent) else { return Ok(0) };
        let group = WorkerGroup::Watchers(verifier);
        let range =
            get_key_range::<RankedWorkers>(&(group, 0u64, 0u32, !height), &(group, 0u64, 1u32));
        let rows = self.state.scan_bytes(&range, MAX_PROBED_WATCHER_COUNT)?;
        for row in &rows {
            let ((_, _, id), ()) = RankedWorkers::decode_row(row)?;
            self.update_worker(id, |worker| worker.record.is_suspended = true)?;
        }
        Ok(rows.len())
    }
}
