//! Orders dispute work as a circular scan over jobs and steps.
//!
//! A machine only runs forwards, so the moves of all games on one job cost one run in ascending
//! order, and a snapshot restore each in any other. A move behind the cursor waits for the next
//! pass, so fast challengers at early steps cannot starve the others.

use gerdt_types::JobId;
use parking_lot::Mutex;

/// The rank of the latest work that has started: its pass, job and step.
#[derive(Default)]
pub(crate) struct Sweep(Mutex<[u64; 3]>);

impl Sweep {
    pub fn compute_rank(&self, job: JobId, step: u64) -> [u64; 3] {
        let cursor = *self.0.lock();
        let mut rank = [cursor[0], u64::from(job.batch) << u32::BITS | u64::from(job.index), step];
        rank[0] += u64::from(rank < cursor);
        rank
    }

    pub fn advance_to(&self, rank: [u64; 3]) {
        let mut cursor = self.0.lock();
        *cursor = rank.max(*cursor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_behind_the_cursor_wait_for_the_next_pass() {
        let (sweep, job) = (Sweep::default(), JobId { batch: 0, index: 0 });
        sweep.advance_to(sweep.compute_rank(job, 50));
        let mut steps = [10, 90, 40, 60];
        steps.sort_by_key(|&step| sweep.compute_rank(job, step));
        assert_eq!(steps, [60, 90, 10, 40]);
    }
}
