//! What a validator reports about its part in consensus.

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{Height, PublicKey};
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
    /// Above 0 while the network is too slow for the normal view timeouts.
    pub timeout_doubling_count: u32,
    /// The local wall time minus the median of the validators' clocks, or 0 within a second of it.
    pub clock_offset_ms: i64,
    /// The first equivocation of each validator that this node has seen. They survive a restart.
    pub equivocations: Vec<Equivocation>,
}

/// Two conflicting votes with valid signatures by one validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Equivocation {
    /// The signer's operator key.
    pub validator: PublicKey,
    pub epoch: u64,
    pub view: u64,
    /// Both votes, in the consensus library's encoding of an `Activity`.
    #[serde(with = "hex")]
    pub evidence: Vec<u8>,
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
    /// The voting guard waits to learn the current view. `reply_count` includes this validator.
    AwaitingQuorum {
        reply_count: usize,
        quorum_count: usize,
    },
    /// The validator fetches and executes final blocks, or waits for a state sync.
    CatchingUp,
    /// The engine runs, but executes no block and reaches no quorum. `connected_count` includes
    /// this validator.
    Disconnected {
        connected_count: usize,
        quorum_count: usize,
    },
    /// The engine runs, but lacks a notarized block or a certificate that its next block needs.
    Recovering,
    /// The engine runs, but executes no block although the peers finalize more.
    Stalled,
    /// The engine runs, but is too far behind the peers for its votes to count. Or a follower has fallen behind.
    Lagging,
    /// The engine runs, but a write to its disk has timed out.
    DiskTimeout,
    Voting,
    /// The node is a follower, and has executed the blocks that a quorum has reported.
    Following,
    /// The node is a follower, and a quorum replies but reports no new block.
    AwaitingBlocks,
}

impl fmt::Display for VotingState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting => write!(formatter, "starting"),
            Self::NotMember => write!(formatter, "not voting: keys are not in the validator set"),
            Self::AwaitingQuorum { reply_count, quorum_count } => write!(
                formatter,
                "not voting: {reply_count} of {quorum_count} required validators have reported the \
                 current view; the others are unreachable, in a later epoch or on another genesis"
            ),
            Self::CatchingUp => write!(formatter, "not voting: catching up"),
            Self::Disconnected { connected_count, quorum_count } => write!(
                formatter,
                "not voting: {connected_count} of {quorum_count} required validators are connected"
            ),
            Self::Recovering => {
                write!(formatter, "recovering: fetching blocks that are not final yet")
            }
            Self::Stalled => write!(
                formatter,
                "not voting: executes no block while its peers finalize; check its disk"
            ),
            Self::Lagging => write!(formatter, "not voting: lags behind its peers; check its disk"),
            Self::DiskTimeout => write!(formatter, "not voting: a write to its disk has timed out"),
            Self::Voting => write!(formatter, "voting"),
            Self::Following => write!(formatter, "following"),
            Self::AwaitingBlocks => {
                write!(formatter, "not following: the validators reply, but finalize no block")
            }
        }
    }
}
