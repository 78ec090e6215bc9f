//! What a validator reports about its part in consensus.

use gerdt_types::Height;
use serde::{Deserialize, Serialize};
use std::fmt;

/// A validator with more final blocks than this to execute neither proposes nor votes for a
/// proposal, which also slows the chain to the speed of execution.
pub(crate) const MAX_EXECUTION_LAG_BLOCKS: u64 = 16;

/// One validator's unproven view of consensus.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsensusStatus {
    pub epoch: u64,
    /// The view after the highest certificate of this epoch.
    pub view: u64,
    /// The highest block known to be final.
    pub finalized_height: Height,
    pub executed_height: Height,
    pub voting: VotingState,
}

impl ConsensusStatus {
    pub(crate) fn is_execution_current(&self) -> bool {
        self.finalized_height <= self.executed_height + MAX_EXECUTION_LAG_BLOCKS
    }
}

/// Whether the validator votes, or why not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VotingState {
    #[default]
    Starting,
    /// The node's keys are not in this epoch's validator set.
    NotMember,
    Voting,
}

impl fmt::Display for VotingState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting => write!(formatter, "starting"),
            Self::NotMember => write!(formatter, "not voting: keys are not in the validator set"),
            Self::Voting => write!(formatter, "voting"),
        }
    }
}
