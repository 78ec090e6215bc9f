//! Orders dispute work as a circular scan over jobs and steps.
//!
//! A machine only runs forwards, so the moves of all games on one job cost one run in ascending
//! order, and a snapshot restore each in any other. A move behind the cursor waits for the next
//! pass, so fast challengers at early steps cannot starve the others.
//!
//! A move that the engine has prepared runs before the scan continues, while its data is cached. The
//! games on a long job therefore end during the first pass. Such a move costs at most one segment and
//! each game has only a few, and the scan never waits for a challenger.

use gerdt_engine::Execution;
use gerdt_types::{Interval, JobId, JobSpec};
use parking_lot::Mutex;

/// In a job with fewer segments, a flood has so many games per segment that a restore and a seek
/// for each would cost more than one more pass.
const MIN_LONG_JOB_SEGMENT_COUNT: u64 = 256;

/// Whether the move on `interval` is cheap now and may be expensive in the next pass.
pub(crate) fn is_move_prepared(
    execution: &Execution,
    spec: &JobSpec,
    interval: Interval,
    arity: u32,
) -> bool {
    let stride = execution.get_job().stride;
    execution.has_cached_move(interval, arity)
        || spec.expected_steps / stride >= MIN_LONG_JOB_SEGMENT_COUNT
            && interval.get_step_count() < stride
            && execution.protect_snapshot(interval.start)
}

/// Returns the rank of a prepared move at `step`. It precedes every rank of the scan.
pub(crate) fn get_prepared_rank(step: u64) -> [u64; 3] {
    [0, 0, step]
}

/// The rank of the latest work that has started: its pass, job and step.
pub(crate) struct Sweep(Mutex<[u64; 3]>);

impl Default for Sweep {
    fn default() -> Self {
        Self([1, 0, 0].into())
    }
}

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

    #[test]
    fn prepared_moves_go_first_and_leave_the_cursor() {
        let (sweep, job) = (Sweep::default(), JobId { batch: 0, index: 0 });
        let first_rank = sweep.compute_rank(job, 0);
        assert!(get_prepared_rank(90) < first_rank);
        sweep.advance_to(get_prepared_rank(90));
        assert_eq!(sweep.compute_rank(job, 0), first_rank);
    }
}
