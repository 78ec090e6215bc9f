//! Chooses the state root that a leader's header commits to.
//!
//! A voter must compute that root before it votes. If a fast leader committed to a heavy block's
//! root at once, slower voters would miss the view. So a leader holds each root back for as long as
//! the block took to execute, less a slack: by then a validator of half its speed has it too.

use gerdt_types::StateCommitment;
use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

/// Limits the effect of a block whose execution spanned a pause of the process.
const MAX_HOLD_TIME: Duration = Duration::from_secs(5);

/// The roots that this validator has computed, oldest first, each with its release time.
#[derive(Default)]
pub(crate) struct CommitmentQueue {
    released: Option<StateCommitment>,
    held: VecDeque<(SystemTime, StateCommitment)>,
}

impl CommitmentQueue {
    pub fn push_commitment(
        &mut self,
        commitment: StateCommitment,
        now: SystemTime,
        hold_time: Duration,
    ) {
        self.held.push_back((now + hold_time.min(MAX_HOLD_TIME), commitment));
        self.release_commitments(now);
    }

    pub fn has_held_root(&self) -> bool {
        !self.held.is_empty()
    }

    /// Returns the newest root that, like all before it, is past its release time.
    pub fn release_commitments(&mut self, now: SystemTime) -> Option<StateCommitment> {
        while let Some((_, commitment)) = self.held.pop_front_if(|(time, _)| *time <= now) {
            self.released = Some(commitment);
        }
        self.released
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_block_holds_back_its_own_root_and_the_later_ones() {
        let get_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let mut queue = CommitmentQueue::default();
        for (height, hold_s) in [(1, 0), (2, 3), (3, 0), (4, 3600)] {
            let commitment = StateCommitment { height, root: gerdt_types::Hash([0; 32]) };
            queue.push_commitment(commitment, get_time(10), Duration::from_secs(hold_s));
        }
        assert!(queue.has_held_root());
        let heights = [10, 12, 13, 15]
            .map(|seconds| queue.release_commitments(get_time(seconds)).unwrap().height);
        assert_eq!(heights, [1, 1, 3, 4]);
        assert!(!queue.has_held_root());
    }
}
