//! The scheduler's indexes of queued jobs and available workers, and the loads that order them.

use super::{Assignment, LateLease, Pool, RunStage, Schedule};
use crate::rules::job::JobState;
use crate::rules::ledger::{Ledger, Result};
use crate::rules::schema::{PendingGroups, PolledShares, RankedWorkers, Shares, WaitingOwners};
use crate::rules::timers::TimerEvent;
use crate::rules::workers::WorkerEntry;
use crate::types::limits::MAX_SLOT_COUNT;
use crate::types::tables::KeyPart;
use crate::types::{AccountId, Height, Job, JobId, Role, Worker, WorkerId, WorkerState};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// A run with this many late leases gets no further one until the first expires.
const MAX_LATE_LEASE_COUNT: usize = 4;
/// A lease adds its declared time to its share's load, within these bounds. A longer job holds no
/// more than its core, and a shorter one still holds a slot for a round trip. A late lease adds the
/// upper bound, so that an owner gains no cores by declaring too short a time (P6).
pub const LEASE_LOAD_MS: std::ops::RangeInclusive<u64> = 250..=4000;

/// The backlog per core up to which every worker gets a further lease.
const MIN_PREFETCH_MS: u64 = 250;

/// The jobs of one owner in one pool.
pub type ShareId = (Pool, AccountId);

/// The height of a share's latest lease, and that lease's order within its block. Before the first
/// lease from its queue, the height of the first visit and 0.
pub type WaitStart = (Height, u32);

/// The order in which workers get leases: the declared time that a new job would wait for (0 with
/// an idle core), the share of used cores, the age of the latest answer, and the height of the
/// latest lease.
pub type WorkerRank = (u64, u32, u64, Height);

/// The rank of every worker without a free slot or beyond its prefetch window. One that claims a
/// job and gets the next in the same block therefore keeps its row.
pub const BUSY_RANK: WorkerRank = (u64::MAX, 0, 0, 0);

/// The order within a share (S1): the class, the batch, and the complement of the declared blocks.
pub type QueueRank = (u8, u32, u32);

/// The jobs of a share that have one rank. They are leased in the order of their indexes.
pub type QueueId = (ShareId, QueueRank);

#[derive(Clone, Copy)]
pub enum QueueClass {
    /// A lease of the job has failed, or the job is challenged.
    Delayed,
    Ordinary,
    Unserved,
    /// No payout waits for it (R8).
    Settled,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    /// The sum over its leases, each within [`LEASE_LOAD_MS`].
    pub load_ms: u64,
    /// Under version 4, the height since which no executor has existed for its first job.
    pub unserved_height: Option<Height>,
}

/// The workers that serve the same shares.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum WorkerGroup {
    /// The executors that list no owners.
    DefaultExecutors,
    /// The executors that list this owner.
    ListingExecutors(AccountId),
    Watchers(AccountId),
}

macro_rules! borsh_key_parts {
    ($($type:ty),*) => {$(
        impl KeyPart for $type {
            fn write_key(&self, output: &mut Vec<u8>) {
                self.serialize(output).expect("writing to a Vec cannot fail");
            }

            fn read_key(input: &mut &[u8]) -> Option<Self> {
                Self::deserialize(input).ok()
            }
        }
    )*};
}

borsh_key_parts!(Pool, WorkerGroup, TimerEvent);

impl WorkerGroup {
    pub fn list_groups(worker: &Worker, state: &WorkerState) -> Vec<Self> {
        match worker.role {
            Role::Watcher => vec![WorkerGroup::Watchers(worker.account)],
            Role::Executor if state.owners.is_empty() => vec![WorkerGroup::DefaultExecutors],
            Role::Executor => {
                state.owners.iter().copied().map(WorkerGroup::ListingExecutors).collect()
            }
        }
    }
}

/// A lease that occupies a slot.
#[derive(Clone, Copy, PartialEq)]
pub struct Slot {
    pub run_index: usize,
    pub worker: WorkerId,
    start_height: Height,
}

impl JobState {
    pub fn get_run_index(&self, pool: Pool) -> usize {
        let index = self.runs.iter().position(|run| run.pool == pool);
        index.expect("a queue entry is derived from a run")
    }

    pub fn list_slots(&self, schedule: &Schedule) -> Vec<Slot> {
        let slots = self.runs.iter().enumerate().filter_map(|(run_index, run)| match run.stage {
            RunStage::Assigned(Assignment { worker, height, occupies_slot: true, .. }) => {
                Some(Slot { run_index, worker, start_height: height })
            }
            _ => None,
        });
        let late_slots =
            schedule.late_leases.iter().map(|LateLease { run_index, lease, .. }| Slot {
                run_index: usize::from(*run_index),
                worker: lease.worker,
                start_height: lease.start_height,
            });
        slots.chain(late_slots).collect()
    }

    fn is_in_queue(&self, schedule: &Schedule, run_index: usize) -> bool {
        self.runs[run_index].stage == RunStage::Queued
            && schedule.count_late_leases(run_index) < MAX_LATE_LEASE_COUNT
    }
}

impl Schedule {
    fn get_load_ms(&self) -> u64 {
        self.run_ms.clamp(*LEASE_LOAD_MS.start(), *LEASE_LOAD_MS.end())
    }

    /// Returns how much more a lease counts once it is known to hold a whole core.
    pub fn get_extra_load_ms(&self) -> u64 {
        LEASE_LOAD_MS.end() - self.get_load_ms()
    }

    /// Returns what the lease of `worker` adds to its share's load.
    pub fn get_lease_load_ms(&self, worker: WorkerId) -> u64 {
        match self.late_leases.iter().any(|late| late.lease.worker == worker) {
            true => *LEASE_LOAD_MS.end(),
            false => self.get_load_ms(),
        }
    }

    pub fn count_late_leases(&self, run_index: usize) -> usize {
        self.late_leases.iter().filter(|late| usize::from(late.run_index) == run_index).count()
    }
}

impl Ledger<'_> {
    /// Returns the rank of a worker that is neither suspended nor draining.
    pub fn compute_worker_rank(&self, worker: &Worker, state: &WorkerState) -> Option<WorkerRank> {
        if worker.is_suspended || worker.slot_count == 0 {
            return None;
        }
        let wait_ms = match worker.used_slot_count {
            count if count >= worker.slot_count => return Some(BUSY_RANK),
            count if count < worker.core_count => 0,
            // Its backlog may be far longer than declared, and would never leave a core idle.
            _ if state.has_failed && worker.role == Role::Executor => return Some(BUSY_RANK),
            _ => state.backlog_ms.div_ceil(worker.core_count.into()),
        };
        if wait_ms > MIN_PREFETCH_MS + state.extra_prefetch_ms {
            return Some(BUSY_RANK);
        }
        // Executors compete for fees, so all that have answered in one period rank equally.
        let answer_rank = match worker.role {
            Role::Executor if state.has_failed => 0,
            Role::Executor => 1 + state.answer_height / self.rules.verification_blocks,
            Role::Watcher => state.answer_height,
        };
        let used_share = worker.used_slot_count * MAX_SLOT_COUNT / worker.core_count;
        Some((wait_ms, used_share, !answer_rank, worker.last_lease_height))
    }

    /// Moves the worker `id` from its `old` to its `new` rows in [`RankedWorkers`].
    pub fn index_worker(
        &mut self,
        id: WorkerId,
        old: Option<&WorkerEntry>,
        new: Option<&WorkerEntry>,
    ) {
        let [old, new] = [old, new].map(|entry| {
            let (worker, state) = entry?;
            Some((
                self.compute_worker_rank(worker, state)?,
                WorkerGroup::list_groups(worker, state),
            ))
        });
        if old == new {
            return;
        }
        for (rows, exists) in [(old, false), (new, true)] {
            let Some((rank, groups)) = rows else { continue };
            for group in groups {
                self.toggle_row::<RankedWorkers>(&(group, rank, id), exists);
            }
        }
    }

    /// Returns the queue of the run at `run_index`, if it awaits a worker (S1).
    pub fn find_queue(
        &self,
        (id, record, state): (JobId, &Job, &JobState),
        schedule: &Schedule,
        run_index: usize,
    ) -> Option<QueueId> {
        let run = &state.runs[run_index];
        let has_failed_lease = match run.pool {
            Pool::Executors => schedule.failed_lease_count > 0,
            Pool::Watchers(_) => schedule.count_late_leases(run_index) > 0,
        };
        let class = if record.settlement.is_some() {
            QueueClass::Settled
        } else if schedule.is_unserved && run.pool == Pool::Executors {
            QueueClass::Unserved
        } else if has_failed_lease || record.first_challenge_height.is_some() {
            QueueClass::Delayed
        } else {
            QueueClass::Ordinary
        };
        // In whole blocks, jobs of similar length keep the order of their indexes, so the jobs of
        // one block share pages of the state tree (journal/linear-cost.md).
        let run_blocks = schedule.run_ms.div_ceil(self.rules.block_interval_ms);
        let rank = (class as u8, id.batch, !u32::try_from(run_blocks).unwrap_or(u32::MAX));
        state.is_in_queue(schedule, run_index).then_some(((run.pool, schedule.owner), rank))
    }

    /// Applies a change of a job's leases and queue entries to its workers and shares.
    pub fn move_loads(&mut self, old: Option<&JobState>, new: &JobState) -> Result<()> {
        let schedule = new.get_schedule();
        let old = old.and_then(|old| Some((old, old.schedule.0.as_ref()?)));
        let old_slots = old.map_or(Vec::new(), |(old, schedule)| old.list_slots(schedule));
        let new_slots = new.list_slots(schedule);
        for &slot in new_slots.iter().filter(|slot| !old_slots.contains(slot)) {
            self.occupy_slot(new, slot)?;
        }
        for &slot in old_slots.iter().filter(|slot| !new_slots.contains(slot)) {
            self.free_slot(new, slot)?;
        }
        for (index, run) in new.runs.iter().enumerate() {
            let late_count = schedule.count_late_leases(index) as u64;
            let old_late_count = old.map_or(0, |old| old.1.count_late_leases(index) as u64);
            if late_count != old_late_count {
                let extra_ms = schedule.get_extra_load_ms();
                self.update_share((run.pool, schedule.owner), |share| {
                    share.load_ms =
                        share.load_ms + late_count * extra_ms - old_late_count * extra_ms
                })?;
            }
            let was_in_queue = late_count == old_late_count
                && old.is_some_and(|(old, schedule)| old.is_in_queue(schedule, index));
            if !was_in_queue && new.is_in_queue(schedule, index) {
                self.changed_shares.insert((run.pool, schedule.owner));
            }
        }
        Ok(())
    }

    fn occupy_slot(&mut self, job: &JobState, slot: Slot) -> Result<()> {
        let schedule = job.get_schedule();
        self.update_worker_state(slot.worker, |worker, state| {
            worker.used_slot_count += 1;
            worker.backlog_steps += job.terms.run_steps;
            worker.last_lease_height = worker.last_lease_height.max(slot.start_height);
            state.backlog_ms += schedule.run_ms;
        })?;
        let id = (job.runs[slot.run_index].pool, schedule.owner);
        self.update_share(id, |share| share.load_ms += schedule.get_load_ms())
    }

    /// A worker that shares its cores, or has slow ones, holds its leases for longer than declared.
    /// Its prefetch window follows that time, so its leases stay on time (journal/scheduling.md).
    fn free_slot(&mut self, job: &JobState, slot: Slot) -> Result<()> {
        let (schedule, max_prefetch_ms) = (job.get_schedule(), self.rules.compute_prefetch_ms());
        let held_ms = (self.height - slot.start_height) * self.rules.block_interval_ms;
        let is_prompt = held_ms <= schedule.run_ms + max_prefetch_ms;
        self.update_worker_state(slot.worker, |worker, state| {
            worker.used_slot_count -= 1;
            worker.backlog_steps -= job.terms.run_steps;
            state.backlog_ms -= schedule.run_ms;
            let change_ms = schedule.run_ms.div_ceil(worker.core_count.max(1).into());
            state.extra_prefetch_ms = match is_prompt {
                true => (state.extra_prefetch_ms + change_ms).min(max_prefetch_ms),
                false => state.extra_prefetch_ms.saturating_sub(change_ms),
            };
        })?;
        let id = (job.runs[slot.run_index].pool, schedule.owner);
        self.update_share(id, |share| share.load_ms -= schedule.get_load_ms())
    }

    pub fn update_share(&mut self, id: ShareId, update: impl FnOnce(&mut Share)) -> Result<()> {
        let old = self.get_row::<Shares>(&id)?.unwrap_or_default();
        let mut share = old.clone();
        update(&mut share);
        if share != old {
            self.set_row::<Shares>(&id, (share != Share::default()).then_some(&share));
        }
        Ok(())
    }

    /// Lists the share `id` under the group that serves many owners, and returns the group through
    /// which it is scheduled. Unless its owner is a default owner, it is polled instead.
    pub fn register_waiting_share(
        &mut self,
        id @ (pool, owner): ShareId,
    ) -> Result<Option<WorkerGroup>> {
        if !self.is_default_owner(&owner)? {
            return self.ensure_row::<PolledShares>(&id, &()).map(|()| None);
        }
        let (shared_group, group) = match pool {
            Pool::Executors => {
                (WorkerGroup::DefaultExecutors, WorkerGroup::ListingExecutors(owner))
            }
            Pool::Watchers(verifier) => {
                (WorkerGroup::Watchers(verifier), WorkerGroup::Watchers(verifier))
            }
        };
        self.ensure_row::<WaitingOwners>(&(shared_group, owner), &())?;
        Ok(Some(group))
    }

    /// Returns the groups that gained a job or a free slot since the last call.
    pub fn take_changed_groups(&mut self) -> Result<BTreeSet<WorkerGroup>> {
        for id in std::mem::take(&mut self.changed_shares) {
            let group = self.register_waiting_share(id)?;
            self.changed_groups.extend(group);
        }
        Ok(std::mem::take(&mut self.changed_groups))
    }

    /// Saves the groups that gained a job or a free slot, for the next scheduling.
    pub fn queue_changed_groups(&mut self) -> Result<()> {
        for group in self.take_changed_groups()? {
            self.put_row::<PendingGroups>(&(self.height, group), &());
        }
        Ok(())
    }

    /// Like [`Self::queue_changed_groups`], under either version.
    pub fn queue_changed_pools(&mut self) -> Result<()> {
        self.queue_changed_groups()?;
        self.queue_changed_v3_pools()
    }
}
