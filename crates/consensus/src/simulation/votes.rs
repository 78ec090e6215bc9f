//! Records every vote that is sent with one key, across restarts and twins.

use crate::{ConsensusHooks, PublishedVote};
use parking_lot::Mutex;

/// Hooks that record a validator's votes and otherwise leave it honest.
#[derive(Default)]
pub struct VoteRecorder {
    is_guard_disabled: bool,
    votes: Mutex<Vec<PublishedVote>>,
}

impl VoteRecorder {
    /// Returns a recorder that also plants a bug: it turns the voting guard off.
    pub fn without_voting_guard() -> Self {
        Self { is_guard_disabled: true, votes: Mutex::default() }
    }

    /// Returns the votes in the order in which they were sent.
    pub fn get_votes(&self) -> Vec<PublishedVote> {
        self.votes.lock().clone()
    }

    /// Returns two votes that an honest validator cannot both have signed.
    pub fn find_conflict(&self) -> Option<[PublishedVote; 2]> {
        let mut votes = self.get_votes();
        // In this order, a view with a conflict has one between neighbours.
        votes.sort();
        votes.array_windows().copied().find(|[first, second]| first.conflicts_with(second))
    }
}

impl ConsensusHooks for VoteRecorder {
    fn is_voting_guard_enabled(&self) -> bool {
        !self.is_guard_disabled
    }

    fn observe_vote(&self, vote: PublishedVote) {
        self.votes.lock().push(vote);
    }
}
