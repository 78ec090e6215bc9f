//! Ranks a worker's leases against those of its neighbours in the [`crate::core_queue`].

use gerdt_types::Parameters;
use parking_lot::Mutex;

/// The number and the steps of the leases that a process has yet to execute.
#[derive(Default)]
pub(crate) struct Backlog(Mutex<(u64, u64)>);

/// A lease, which leaves its [`Backlog`] when this is dropped.
pub(crate) struct BacklogEntry<'a> {
    backlog: &'a Backlog,
    run_steps: u64,
    /// The steps per thread that were ahead of it.
    wait_steps: u64,
}

impl Backlog {
    pub fn add_lease(&self, run_steps: u64, thread_count: u64) -> BacklogEntry<'_> {
        let (lease_count, total_steps) = &mut *self.0.lock();
        let wait_steps = if *lease_count < thread_count { 0 } else { *total_steps / thread_count };
        *lease_count += 1;
        *total_steps += run_steps;
        BacklogEntry { backlog: self, run_steps, wait_steps }
    }
}

impl BacklogEntry<'_> {
    /// Returns the rank of a lease that arrived at `now_ms`: the time at which its deadline assumes
    /// that it starts (S3), less the part of its window that grows with its length.
    pub fn compute_rank(&self, rules: &Parameters, now_ms: u64) -> u64 {
        let [wait_ms, window_ms] = [self.wait_steps, self.run_steps]
            .map(|steps| rules.compute_run_blocks(steps).saturating_mul(rules.block_interval_ms));
        now_ms.saturating_add(wait_ms).saturating_sub(window_ms)
    }
}

impl Drop for BacklogEntry<'_> {
    fn drop(&mut self) {
        let (lease_count, total_steps) = &mut *self.backlog.0.lock();
        *lease_count -= 1;
        *total_steps -= self.run_steps;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_jobs_rank_early_and_prefetched_jobs_late() {
        let rules = Parameters { steps_per_block: 1, block_interval_ms: 1, ..Default::default() };
        let backlog = Backlog::default();
        let entries = [100, 20, 10].map(|steps| backlog.add_lease(steps, 2));
        assert_eq!(entries.map(|entry| entry.compute_rank(&rules, 1000)), [900, 980, 1050]);
        assert_eq!(backlog.add_lease(10, 2).compute_rank(&rules, 1000), 990);
    }
}
