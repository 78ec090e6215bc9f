//! The life of a lease: on time, late, and then claimed, declined or expired (S3, S4).

use super::index::WorkerGroup;
use super::{Assignment, LateLease, Pool, RunStage};
use crate::rules::job::{JobEntry, JobState};
use crate::rules::ledger::{
    Ledger, Plan, PlanResult, Result, get_key_range, is_planted, require_condition,
};
use crate::rules::schema::RankedWorkers;
use crate::types::limits::MAX_SLOT_COUNT;
use crate::types::tables::{Table, Tasks, WorkerStates, Workers};
use crate::types::{
    AccountId, Amount, Height, JobId, Lane, Lease, Refusal, Role, StateRead, StorageError, Task,
    TaskKey, WorkerId, hash_value, validate_range,
};
use std::collections::BTreeSet;

/// A lease expires after this multiple of the time after which it is late. That covers a job that
/// runs to its step limit at its declared rate (P8).
const EXPIRY_FACTOR: u64 = 4;
/// That time doubles with each expiry of a live worker, so that slow workers still finish the job.
const MAX_DOUBLING_COUNT: u8 = 6;
/// The same for a settled job (R8) under version 4.
const MAX_SETTLED_DOUBLING_COUNT: u8 = 1;
/// An expired lease costs at least this multiple of its execution fee.
const PENALTY_FEE_FACTOR: u64 = 2;
/// The failed leases after which any account may make the first claim (C5).
const MAX_EXCLUSIVE_LEASE_COUNT: u8 = 2;
/// The idle watchers that one late lease suspends.
const MAX_PROBED_WATCHER_COUNT: usize = 1024;
/// What each job in a slot release or a watcher's registration counts as (B3).
pub(super) const RELEASE_WORK_BYTES: u64 = 64;

impl Assignment {
    /// Returns the assignment of a job's first executor, whose `lease` no expiry has doubled.
    pub fn from_first_lease(Lease { worker, start_height, deadline_height, .. }: Lease) -> Self {
        let late_height = start_height + (deadline_height - start_height) / EXPIRY_FACTOR;
        Self { worker, height: start_height, deadline_height: late_height, occupies_slot: true }
    }
}

impl JobState {
    /// Lets any account claim. No watcher that has released its slot is late before `min_height`.
    pub fn open_claims(&mut self, min_height: Height) {
        if std::mem::replace(&mut self.is_claimable, true) {
            return;
        }
        for run in &mut self.runs {
            if let RunStage::Assigned(assignment) = &mut run.stage
                && !assignment.occupies_slot
            {
                assignment.deadline_height = assignment.deadline_height.max(min_height);
            }
        }
    }
}

impl JobEntry {
    /// Returns the executor's lease under which `account` may claim, with the bond that it holds.
    pub fn find_lease(&self, account: AccountId) -> Option<(Lease, Amount)> {
        let schedule = self.state.schedule.0.as_ref();
        let mut late_leases = schedule.into_iter().flat_map(|schedule| &schedule.late_leases);
        let late_lease =
            late_leases.find(|late| late.run_index == 0 && late.lease.account == account);
        let reserved_bond = schedule.map_or(Amount::ZERO, |schedule| schedule.reserved_bond);
        let latest_lease = self.record.lease.filter(|lease| lease.account == account);
        (late_lease.map(|late| (late.lease, late.reserved_bond)))
            .or(latest_lease.map(|lease| (lease, reserved_bond)))
    }

    /// Makes the late lease of the watcher `worker`, which has executed the job, its run's only one.
    pub fn restore_late_lease(&mut self, worker: WorkerId) {
        let Some(schedule) = &mut self.state.schedule.0 else { return };
        let is_restored = |late: &&LateLease| late.run_index > 0 && late.lease.worker == worker;
        let Some(&LateLease { run_index, lease, .. }) =
            schedule.late_leases.iter().find(is_restored)
        else {
            return;
        };
        schedule.late_leases.retain(|late| late.run_index != run_index);
        self.state.runs[usize::from(run_index)].stage = RunStage::Assigned(Assignment {
            worker,
            height: lease.start_height,
            deadline_height: lease.start_height,
            occupies_slot: true,
        });
    }
}

impl Ledger<'_> {
    /// Returns the time after which a lease expires, over the time after which it is late.
    fn compute_expiry_factor(&self, job: &JobEntry, run_index: usize) -> u64 {
        let max_doubling_count = match job.record.settlement {
            Some(_) if self.protocol_version < 5 => MAX_SETTLED_DOUBLING_COUNT,
            _ => MAX_DOUBLING_COUNT,
        };
        let factor = if is_planted!(LateLeaseExpires) { 1 } else { EXPIRY_FACTOR };
        factor << job.state.runs[run_index].expiry_count.min(max_doubling_count)
    }

    /// Returns the part of the time after which a lease is late that does not grow with its job.
    pub fn get_base_late_blocks(&self) -> u64 {
        self.rules.base_lease_blocks.div_ceil(2)
    }

    /// Returns whether an executor's `lease` would still be on time for one that has not failed.
    pub fn is_on_time(&self, lease: &Lease) -> bool {
        (self.height - lease.start_height) * EXPIRY_FACTOR
            <= lease.deadline_height - lease.start_height
    }

    /// Leases the run at `run_index` to `worker`, which has `wait_ms` of work ahead of it (S3).
    pub(super) fn start_lease(
        &mut self,
        mut job: JobEntry,
        run_index: usize,
        (worker, account): (WorkerId, AccountId),
        wait_ms: u64,
    ) -> Result<()> {
        let (height, terms) = (self.height, job.state.terms);
        let declared_ms = wait_ms + job.state.get_schedule().run_ms;
        let run_blocks = (declared_ms + declared_ms / 4).div_ceil(self.rules.block_interval_ms);
        let late_height = height + self.get_base_late_blocks() + run_blocks;
        // A known hoarder must not hold a batch's last job for long. Its lease expires no sooner.
        let has_failed =
            run_index == 0 && self.get_existing_row::<WorkerStates>(&worker)?.has_failed;
        let deadline_height = late_height - u64::from(has_failed) * self.get_base_late_blocks() / 2;
        let assignment = Assignment { worker, height, deadline_height, occupies_slot: true };
        job.state.runs[run_index].stage = RunStage::Assigned(assignment);
        let is_first_lease = !std::mem::replace(&mut job.state.get_schedule_mut().was_leased, true);
        if is_first_lease && job.record.claim_count == 0 {
            job.extend_window(height + terms.window_blocks);
        }
        if run_index == 0 {
            let deadline_height =
                height + self.compute_expiry_factor(&job, 0) * (late_height - height);
            job.record.lease =
                Some(Lease { account, worker, start_height: height, deadline_height });
            job.state.runs[0].claim = None;
            Self::record_executor(&mut job, has_failed);
            let schedule = job.state.get_schedule_mut();
            (schedule.reserved_bond, schedule.is_unserved) = (terms.bond, false);
            self.change_bond(&account, Amount::ZERO, terms.bond)?;
        }
        self.save_job(job)
    }

    /// Queues the run at `run_index` for another worker, and lets its late holder continue (S4).
    /// Returns the number of rows visited.
    pub fn mark_lease_late(&mut self, job: &mut JobEntry, run_index: usize) -> Result<usize> {
        let run = job.state.runs[run_index].clone();
        let RunStage::Assigned(Assignment { worker, height, deadline_height, occupies_slot }) =
            run.stage
        else {
            return Ok(1);
        };
        job.state.runs[run_index].stage = RunStage::Queued;
        let deadline_height =
            height + self.compute_expiry_factor(job, run_index) * (deadline_height - height);
        let (lease, reserved_bond) = match run.pool {
            Pool::Executors => {
                self.count_failed_lease(job);
                self.record_late_executor(job, worker)?;
                let reserved_bond = std::mem::take(&mut job.state.get_schedule_mut().reserved_bond);
                (job.record.lease.expect("an executor's assignment has a lease"), reserved_bond)
            }
            Pool::Watchers(account) => {
                if self.protocol_version >= 5 {
                    self.reserve_missing_bond(&account, job, deadline_height)?;
                    self.record_late_watcher(worker)?;
                }
                (Lease { account, worker, start_height: height, deadline_height }, Amount::ZERO)
            }
        };
        if occupies_slot {
            let late_lease = LateLease { run_index: run_index as u8, lease, reserved_bond };
            job.state.get_schedule_mut().late_leases.push(late_lease);
        }
        self.open_hoarded_job(job);
        let (mut is_silent, silence_height) =
            (false, self.height.saturating_sub(self.get_base_late_blocks()));
        self.update_worker_state(worker, |worker, state| {
            is_silent = !worker.is_suspended && state.answer_height <= silence_height;
            (worker.is_suspended, state.answer_height, state.has_failed) = (true, 0, true);
        })?;
        match run.pool {
            Pool::Watchers(verifier) if is_silent => {
                self.probe_idle_watchers(verifier, silence_height)
            }
            _ => Ok(1),
        }
    }

    /// Suspends the idle watchers of `verifier` that have not answered since `height`. The live
    /// ones register again, so any number of dead ones cost a job one late lease.
    fn probe_idle_watchers(&mut self, verifier: AccountId, height: Height) -> Result<usize> {
        let group = WorkerGroup::Watchers(verifier);
        let range =
            get_key_range::<RankedWorkers>(&(group, 0u64, 0u32, !height), &(group, 0u64, 1u32));
        let rows = self.state.scan_bytes(&range, MAX_PROBED_WATCHER_COUNT)?;
        for row in &rows {
            let ((_, _, id), ()) = RankedWorkers::decode_row(row).map_err(StorageError::from)?;
            self.update_worker(id, |worker| worker.is_suspended = true)?;
        }
        Ok(1 + rows.len())
    }

    fn count_failed_lease(&self, job: &mut JobEntry) {
        let count = &mut job.state.get_schedule_mut().failed_lease_count;
        *count = count.saturating_add(1);
        if *count >= MAX_EXCLUSIVE_LEASE_COUNT {
            self.open_claims(job);
        }
    }

    /// Ends the late lease at `index`, and no other lease of its holder (S4).
    pub fn expire_late_lease(&mut self, job: &mut JobEntry, index: usize) -> Result<()> {
        let late = job.state.get_schedule_mut().late_leases.remove(index);
        let Lease { account, worker: id, start_height, deadline_height } = late.lease;
        let may_overrun = self.protocol_version >= 5
            && late.run_index == 0
            && job.state.leader.is_none()
            && !job.record.has_ended();
        // A lower bound, because another expiry may have doubled the factor since.
        let factor = self.compute_expiry_factor(job, late.run_index.into());
        let late_height = start_height + (deadline_height - start_height) / factor;
        let (mut is_live, protocol_version) = (false, self.protocol_version);
        self.update_worker_state(id, |worker, state| {
            // A live worker has registered again since the lease became late.
            is_live = !worker.is_suspended;
            if protocol_version >= 5 {
                // Another lease may have suspended it since, and a draining one does not register.
                is_live |= worker.last_lease_height > late_height || worker.slot_count == 0;
            }
            if may_overrun {
                // It stays available, so it continues its execution if this block leases it the job again.
                state.has_failed = true;
            } else {
                worker.is_suspended = true;
            }
        })?;
        let run = &mut job.state.runs[usize::from(late.run_index)];
        run.expiry_count = (run.expiry_count + u8::from(is_live)).min(MAX_DOUBLING_COUNT);
        if run.pool != Pool::Executors {
            return Ok(());
        }
        self.open_claims(job);
        // The ledger refuses its claim while a dispute outlasts the window (P8).
        if job.state.is_window_closed() && job.record.settlement.is_none() {
            return self.change_bond(&account, late.reserved_bond, Amount::ZERO);
        }
        if may_overrun && is_live && self.defer_lease_penalty(job, &late)? {
            return Ok(());
        }
        let penalty = self.compute_penalty(job, late.reserved_bond);
        self.change_bond(&account, late.reserved_bond - penalty, Amount::ZERO)?;
        self.burn_lease_penalty(account, job.id, penalty)
    }

    /// Returns the penalty for an expired lease of `job`, which comes from its `reserved_bond` (B3).
    pub(super) fn compute_penalty(&self, job: &JobEntry, reserved_bond: Amount) -> Amount {
        let fees = Amount(job.state.terms.execution_fee.0.saturating_mul(PENALTY_FEE_FACTOR));
        fees.max(self.get_admission_terms(&job.state).lease_penalty).min(reserved_bond)
    }

    /// Ends the executor's leases that `account` holds on `job`, without a penalty.
    pub fn end_account_leases(&mut self, job: &mut JobEntry, account: AccountId) -> Result<()> {
        let Some(schedule) = &mut job.state.schedule.0 else { return Ok(()) };
        let is_ended = |late: &mut LateLease| late.run_index == 0 && late.lease.account == account;
        let mut refund: Amount =
            schedule.late_leases.extract_if(.., is_ended).map(|late| late.reserved_bond).sum();
        if job.record.lease.is_some_and(|lease| lease.account == account) {
            refund += std::mem::take(&mut schedule.reserved_bond);
            job.state.runs[0].stage = RunStage::Idle;
        }
        self.change_bond(&account, refund, Amount::ZERO)
    }

    /// Leaves the late executors of `job`, which is getting a standing trace, time to decline (S4).
    pub fn extend_superseded_leases(&self, job: &mut JobEntry) {
        if job.state.leader.is_none() {
            self.extend_late_leases(job);
        }
    }

    /// Leaves the late executors of `job` half of `base_lease_blocks` to claim or decline (S4).
    pub fn extend_late_leases(&self, job: &mut JobEntry) {
        if self.protocol_version < 5 {
            return;
        }
        let min_height = self.height + self.get_base_late_blocks();
        let late_leases = job.state.get_schedule_mut().late_leases.iter_mut();
        for late in late_leases.filter(|late| late.run_index == 0) {
            late.lease.deadline_height = late.lease.deadline_height.max(min_height);
        }
    }

    /// Makes `lease`, whose holder has claimed first, the job's lease. A newer one ends.
    pub fn replace_lease(&mut self, job: &mut JobEntry, lease: Option<Lease>) -> Result<()> {
        job.state.runs[0].stage = RunStage::Idle;
        self.end_obsolete_leases(job)?;
        job.record.lease = lease;
        Ok(())
    }

    /// Refunds the bond of an executor whose lease was superseded while on time, and drops the late
    /// leases of watchers that are no longer needed. A late executor has to answer (S4).
    pub fn end_obsolete_leases(&mut self, job: &mut JobEntry) -> Result<()> {
        let (runs, Some(schedule)) = (&job.state.runs, &mut job.state.schedule.0) else {
            return Ok(());
        };
        schedule.late_leases.retain(|late| {
            late.run_index == 0 || runs[usize::from(late.run_index)].stage != RunStage::Idle
        });
        match (runs[0].stage, job.record.lease) {
            (RunStage::Assigned(_), _) | (_, None) => Ok(()),
            (_, Some(Lease { account, .. })) => self.change_bond(
                &account,
                std::mem::take(&mut schedule.reserved_bond),
                Amount::ZERO,
            ),
        }
    }

    /// Lets any account claim (C5). Watchers that were waiting for this get time to do so.
    pub fn open_claims(&self, job: &mut JobEntry) {
        let delay_blocks = match job.state.schedule.0 {
            Some(_) => self.get_base_late_blocks(),
            None => self.rules.base_lease_blocks,
        };
        job.state.open_claims(self.height + delay_blocks);
    }

    /// Frees the slots that `worker` occupies for `job_ids`. It uses the claim lane, so that a full
    /// general lane stops no worker (P4).
    pub fn plan_slot_release(&self, worker: WorkerId, job_ids: &[JobId]) -> PlanResult<'static> {
        validate_range("the number of jobs", job_ids.len() as u64, 1..=MAX_SLOT_COUNT.into())?;
        let record = self.get_row::<Workers>(&worker)?.ok_or(Refusal::WorkerConflict)?;
        let is_watcher = record.role == Role::Watcher;
        require_condition(is_watcher || self.protocol_version >= 4, Refusal::WorkerConflict)?;
        let mut occupying_ids = BTreeSet::new();
        for &id in BTreeSet::from_iter(job_ids) {
            let task = self.get_row::<Tasks>(&(worker, id, TaskKey::Execute))?;
            if matches!(task, Some(Task::Execute { occupies_slot: true, .. }))
                && (is_watcher || self.may_decline_lease(&self.load_job(id)?, worker))
            {
                occupying_ids.insert(id);
            }
        }
        let first_id = occupying_ids.first().ok_or(Refusal::Duplicate)?;
        let conflict_key = Some(hash_value("worker slot", &(worker, first_id)));
        // A job's owner has paid for the claim that an executor does not make.
        let prepaid_count = if is_watcher { 0 } else { occupying_ids.len() };
        let work_bytes = RELEASE_WORK_BYTES * (job_ids.len() - prepaid_count) as u64;
        let plan = Plan::new(move |ledger| {
            for id in occupying_ids {
                let mut job = ledger.load_job(id)?;
                match is_watcher {
                    true => {
                        job.restore_late_lease(worker);
                        ledger.record_execution(&mut job, worker);
                        release_watcher_slot(&mut job, worker)
                    }
                    false => ledger.decline_lease(&mut job, worker)?,
                }
                ledger.save_job(job)?;
            }
            if is_watcher { ledger.record_answer(worker, false) } else { Ok(()) }
        });
        Ok(Plan { lane: Lane::Claim, conflict_key, is_prepaid: !is_watcher, work_bytes, ..plan })
    }

    /// Returns whether the lease of the executor `worker` is superseded, or is the job's first and
    /// at most `base_window_blocks` old (S4). No decline has a penalty, because anyone can repeat
    /// an old one against a later lease (P8).
    fn may_decline_lease(&self, job: &JobEntry, worker: WorkerId) -> bool {
        if job.state.list_late_leases().iter().any(|late| late.lease.worker == worker) {
            return job.record.claim_count > 0 && job.state.runs[0].stage == RunStage::Idle;
        }
        let lease = job.record.lease.expect("an executor's task has a lease");
        self.height <= lease.start_height + self.get_admission_terms(&job.state).base_window_blocks
            && job.state.get_schedule().failed_lease_count == 0
    }

    /// Ends the lease of the executor `worker`, and refunds its bond.
    fn decline_lease(&mut self, job: &mut JobEntry, worker: WorkerId) -> Result<()> {
        let schedule = job.state.get_schedule_mut();
        let index = schedule.late_leases.iter().position(|late| late.lease.worker == worker);
        let (lease, reserved_bond) = match index {
            Some(index) => {
                let late = schedule.late_leases.remove(index);
                (late.lease, late.reserved_bond)
            }
            None => {
                let reserved_bond = std::mem::take(&mut schedule.reserved_bond);
                job.state.runs[0].stage = RunStage::Queued;
                self.count_failed_lease(job);
                (job.record.lease.expect("an executor's task has a lease"), reserved_bond)
            }
        };
        self.change_bond(&lease.account, reserved_bond, Amount::ZERO)
    }
}

fn release_watcher_slot(job: &mut JobEntry, worker: WorkerId) {
    for run in &mut job.state.runs {
        if let RunStage::Assigned(assignment) = &mut run.stage {
            assignment.occupies_slot &= assignment.worker != worker;
        }
    }
}
