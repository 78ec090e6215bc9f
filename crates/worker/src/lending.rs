//! Shares the cores among the leases that lend them, and those that are on time (L4).

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use gerdt_types::{AccountId, BatchNumber, Height, JobId, Task, count_kept_cores};

use crate::view::{Progress, TaskState, View};

/// The first field of a paused execution's rank is this plus its index in [`LendingOrder`].
const FIRST_LENT_RANK: u64 = 1 << 63;

/// A lease's `assigned_height` and `late_height`, which every one of its ranks contains.
type LeaseHeights = (Height, Height);

/// The running leases that lend their cores. The first `kept_count` precede those that are on time.
pub(crate) struct LendingOrder {
    pub leases: Vec<LeaseHeights>,
    pub kept_count: usize,
}

impl LendingOrder {
    /// Returns the map that applies this order to each execution's rank once.
    pub fn create_rank_map(&self) -> impl FnMut([u64; 3]) -> [u64; 3] + use<> {
        let (mut indexes, kept_count) = (BTreeMap::<_, VecDeque<_>>::new(), self.kept_count);
        for (index, &heights) in self.leases.iter().enumerate() {
            indexes.entry(heights).or_default().push_back(index);
        }
        move |rank| {
            let ([FIRST_LENT_RANK..=u64::MAX, assigned_height, late_height]
            | [assigned_height, late_height, _]) = rank;
            match indexes.get_mut(&(assigned_height, late_height)).and_then(VecDeque::pop_front) {
                None => rank,
                Some(index) if index < kept_count => [assigned_height, late_height, 0],
                Some(index) => [FIRST_LENT_RANK + index as u64, assigned_height, late_height],
            }
        }
    }
}

/// Measures the loans of a worker's only core. The ledger spaces them by their declared times alone.
#[derive(Default)]
pub(crate) struct LoanMeter {
    update_time: Option<Instant>,
    /// The first lease that is on time, and the rest of the time that the ledger allows for its job (S3).
    borrower: Option<(JobId, Duration)>,
    /// The time that borrowers have run beyond that, minus the lending leases' time since.
    debt: Duration,
    is_repaying: bool,
}

impl LoanMeter {
    /// Returns the order of the leases that lend their cores at `view.now`, if there are any.
    pub fn compute_order(
        &mut self,
        view: &View,
        find_owner: impl Fn(BatchNumber) -> Option<AccountId>,
    ) -> Option<LendingOrder> {
        let core_count = view.capacity.as_ref()?.core_count;
        let mut leases = Vec::from_iter(list_running_leases(view, true));
        if leases.is_empty() {
            *self = Self::default();
            return None;
        }
        leases.sort_unstable_by_key(|&(heights, job, _)| (heights, job));
        let mut owners = BTreeMap::<_, Vec<_>>::new();
        let mut returned_leases = Vec::new();
        for (index, &(heights, job, state)) in leases.iter().enumerate() {
            // The planner returns such a lease, and starting it could cancel a paused execution.
            if index >= core_count as usize && view.is_overdue(state) {
                returned_leases.push(heights);
            } else {
                owners.entry(find_owner(job.batch)).or_default().push(heights);
            }
        }
        // Owners may outnumber the cores. The pool cancels a third execution on a core, which then
        // resumes from its saved progress, so the first owner changes only once per `lending_blocks`.
        let mut owners = Vec::from_iter(owners.into_values());
        let first_index = view.estimate_height(view.now) / view.lending_blocks.max(1);
        let first_index = first_index as usize % owners.len().max(1);
        owners.rotate_left(first_index);
        let max_count = owners.iter().map(Vec::len).max().unwrap_or(0);
        let interleaved = (0..max_count)
            .flat_map(|index| owners.iter().filter_map(move |leases| leases.get(index).copied()));
        let kept_count = match core_count {
            1 => usize::from(self.update_debt(view)),
            _ => count_kept_cores(leases.len() as u32, core_count) as usize,
        };
        Some(LendingOrder { leases: interleaved.chain(returned_leases).collect(), kept_count })
    }

    /// Accounts for the time since the last call, and returns whether a lending lease now keeps the core.
    fn update_debt(&mut self, view: &View) -> bool {
        let elapsed = view.now - self.update_time.replace(view.now).unwrap_or(view.now);
        match self.borrower.as_mut().filter(|_| !self.is_repaying) {
            Some((_, allowed_time)) => {
                self.debt += elapsed.saturating_sub(*allowed_time);
                *allowed_time = allowed_time.saturating_sub(elapsed);
            }
            None => self.debt = self.debt.saturating_sub(elapsed),
        }
        let first_lease =
            list_running_leases(view, false).min_by_key(|&(heights, job, _)| (heights, job));
        self.borrower = first_lease.and_then(|(_, job, state)| {
            let Task::Execute { declared_ms, .. } = state.task else { return None };
            let allowed_time = Duration::from_millis(declared_ms.saturating_add(declared_ms / 4));
            Some(self.borrower.filter(|old| old.0 == job).unwrap_or((job, allowed_time)))
        });
        // The tolerance covers the loading of programs and data.
        let tolerance = view.block_interval.saturating_mul(view.renewal_blocks as u32);
        self.is_repaying = self.debt > tolerance;
        self.is_repaying
    }
}

fn list_running_leases(
    view: &View,
    lends_core: bool,
) -> impl Iterator<Item = (LeaseHeights, JobId, &TaskState)> {
    view.tasks.iter().filter_map(move |(&(job, _), state)| {
        let Task::Execute { assigned_height, late_height, .. } = state.task else { return None };
        (state.progress == Progress::Running && view.lends_core(state) == lends_core).then_some((
            (assigned_height, late_height),
            job,
            state,
        ))
    })
}

#[cfg(test)]
mod tests;
