//! Shares the cores among the leases that lend them, and those that are on time (L4).
//!
//! Both shares follow from the time that each has had, so no declared time, order of arrival or
//! number of leases changes them (journal/waiting-jobs.md).

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use gerdt_types::{AccountId, BatchNumber, Height, JobId, Task, count_kept_cores};

use crate::view::{Progress, TaskState, View};

/// The first field of a paused execution's rank is this, plus its index in [`LendingOrder`] and its batch.
const FIRST_LENT_RANK: u64 = 1 << 63;
/// An owner's time is counted up to this many turns beyond the least one.
const MAX_LEAD_TURN_COUNT: u32 = 3;

/// A lease's `assigned_height`, `late_height` and batch, which every one of its ranks contains.
type LeaseKey = (Height, Height, BatchNumber);
/// `None` for the leases whose batches have not been read.
type Owner = Option<AccountId>;

/// The running leases that lend their cores. The first `kept_count` precede those that are on time.
pub(crate) struct LendingOrder {
    pub leases: Vec<LeaseKey>,
    pub kept_count: usize,
}

impl LendingOrder {
    /// Returns the map that applies this order to each execution's rank once.
    pub fn create_rank_map(&self) -> impl FnMut([u64; 3]) -> [u64; 3] + use<> {
        let (mut indexes, kept_count) = (BTreeMap::<_, VecDeque<_>>::new(), self.kept_count);
        for (index, &key) in self.leases.iter().enumerate() {
            indexes.entry(key).or_default().push_back(index);
        }
        move |rank| {
            let ([field @ FIRST_LENT_RANK..=u64::MAX, assigned_height, late_height]
            | [assigned_height, late_height, field]) = rank;
            let batch = field as BatchNumber;
            let indexes = indexes.get_mut(&(assigned_height, late_height, batch));
            match indexes.and_then(VecDeque::pop_front) {
                None => rank,
                Some(index) => {
                    compute_rank((assigned_height, late_height, batch), index, kept_count)
                }
            }
        }
    }

    /// Returns what the next map gives a lease that starts again with its original `rank`.
    pub fn map_restarted_rank(
        &self,
        rank @ [assigned_height, late_height, field]: [u64; 3],
    ) -> [u64; 3] {
        let key = (assigned_height, late_height, field as BatchNumber);
        // Among leases with equal keys, the newest execution is the last.
        let index = self.leases.iter().rposition(|other| *other == key);
        index.map_or(rank, |index| compute_rank(key, index, self.kept_count))
    }
}

fn compute_rank(
    (assigned_height, late_height, batch): LeaseKey,
    index: usize,
    kept_count: usize,
) -> [u64; 3] {
    if index < kept_count {
        return [assigned_height, late_height, batch.into()];
    }
    let field = (index as u64) << BatchNumber::BITS | u64::from(batch);
    [FIRST_LENT_RANK + field, assigned_height, late_height]
}

/// Measures the time that leases have had since one began to lend its core.
#[derive(Default)]
pub(crate) struct LoanMeter {
    update_time: Option<Instant>,
    /// The owner of each lease that has been counted since `update_time`.
    running_owners: Vec<Owner>,
    /// The least time of an owner with a lending lease. An owner that has had less starts from it.
    min_time: Duration,
    /// The owners' times that exceed `min_time`.
    owner_times: BTreeMap<Owner, Duration>,
    turn_number: u64,
    /// The time that each owner with a lending lease had when this turn or that lease began.
    turn_start_times: BTreeMap<Owner, Duration>,
    /// The time for which borrowers have had the only core, minus the lending leases' time since.
    debt: Duration,
    is_core_borrowed: bool,
}

impl LoanMeter {
    /// Returns the order of the leases that lend their cores at `view.now`, if there are any.
    pub fn compute_order(&mut self, view: &View) -> Option<LendingOrder> {
        let core_count = view.capacity.as_ref()?.core_count;
        let mut owners = BTreeMap::<_, Vec<_>>::new();
        for (key, job, _) in list_running_leases(view, true) {
            owners.entry(view.find_owner(job)).or_default().push(key);
        }
        if owners.is_empty() {
            *self = Self::default();
            return None;
        }
        let turn_time = view.compute_duration(view.lending_blocks);
        self.update_times(view.now, owners.keys(), turn_time * MAX_LEAD_TURN_COUNT);
        // The pool cancels a third execution on a core, which then resumes from its last save. So the
        // owners keep their order for a whole turn.
        let turn_number = view.estimate_height(view.now) / view.lending_blocks.max(1);
        let is_same_turn = std::mem::replace(&mut self.turn_number, turn_number) == turn_number;
        self.turn_start_times.retain(|owner, _| is_same_turn && owners.contains_key(owner));
        let mut owners = Vec::from_iter(owners);
        for (owner, keys) in &mut owners {
            let time = self.get_time(owner);
            self.turn_start_times.entry(*owner).or_insert(time);
            keys.sort_unstable();
        }
        owners.sort_by_key(|(owner, keys)| (self.turn_start_times[owner], keys[0]));
        let max_count = owners.iter().map(|(_, keys)| keys.len()).max().unwrap_or(0);
        let leases = Vec::from_iter((0..max_count).flat_map(|index| {
            owners.iter().filter_map(move |(owner, keys)| Some((*owner, *keys.get(index)?)))
        }));

        let borrower = self.find_borrower(view, turn_time).filter(|_| core_count == 1);
        self.is_core_borrowed = borrower.is_some();
        let kept_count = match core_count {
            1 => usize::from(!self.is_core_borrowed),
            _ => count_kept_cores(leases.len() as u32, core_count) as usize,
        };
        let on_time_count = list_running_leases(view, false).count();
        let running_count = kept_count.max((core_count as usize).saturating_sub(on_time_count));
        let lenders = leases.iter().take(running_count).map(|lease| lease.0);
        // An owner must not have both halves of the only core.
        self.running_owners = lenders.chain(borrower).collect();
        Some(LendingOrder { leases: leases.into_iter().map(|lease| lease.1).collect(), kept_count })
    }

    fn get_time(&self, owner: &Owner) -> Duration {
        self.owner_times.get(owner).copied().unwrap_or(self.min_time)
    }

    /// Accounts for the time since the last call. `owners` have the leases that lend their cores.
    fn update_times<'a>(
        &mut self,
        now: Instant,
        owners: impl Iterator<Item = &'a Owner>,
        max_lead_time: Duration,
    ) {
        let elapsed = now - self.update_time.replace(now).unwrap_or(now);
        self.debt = match self.is_core_borrowed {
            true => self.debt + elapsed,
            false => self.debt.saturating_sub(elapsed),
        };
        for owner in &self.running_owners {
            *self.owner_times.entry(*owner).or_insert(self.min_time) += elapsed;
        }
        self.min_time = owners.map(|owner| self.get_time(owner)).min().unwrap_or(self.min_time);
        self.owner_times.retain(|_, time| {
            *time = (*time).min(self.min_time + max_lead_time);
            *time > self.min_time
        });
    }

    /// Returns the owner of the first lease that is on time, unless the debt exceeds the time that the
    /// ledger allows for its job (S3), or `max_time`.
    fn find_borrower(&self, view: &View, max_time: Duration) -> Option<Owner> {
        let (_, job, state) = list_running_leases(view, false).min_by_key(|lease| lease.0)?;
        let Task::Execute { declared_ms, .. } = state.task else { return None };
        let allowed_time = Duration::from_millis(declared_ms.saturating_add(declared_ms / 4));
        // The tolerance covers the loading of programs and data.
        let tolerance = view.compute_duration(view.renewal_blocks);
        (self.debt <= allowed_time.min(max_time) + tolerance).then(|| view.find_owner(job))
    }
}

fn list_running_leases(
    view: &View,
    lends_core: bool,
) -> impl Iterator<Item = (LeaseKey, JobId, &TaskState)> {
    view.tasks.iter().filter_map(move |(&(job, _), state)| {
        let Task::Execute { assigned_height, late_height, .. } = state.task else { return None };
        let is_listed = state.progress == Progress::Running && view.lends_core(state) == lends_core;
        is_listed.then_some(((assigned_height, late_height, job.batch), job, state))
    })
}

#[cfg(test)]
mod tests;
