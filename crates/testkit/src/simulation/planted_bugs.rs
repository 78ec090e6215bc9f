//! Deliberate bugs that show that each check can fail.

use crate::adversary::ValidatorBehavior;
use gerdt_consensus::{ConsensusHooks, simulation::VoteRecorder};
use gerdt_types::{Action, Height, Lane, Transaction, api::QueryReply};
use gerdt_validator::{CertifiedState, Payload, ValidatorHooks};
use std::sync::{Arc, OnceLock};

/// A bug in every validator of a simulation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    DisabledVotingGuard,
    /// A power loss drops everything written since the start of the process.
    IgnoredSyncs,
    /// The same for the shards alone.
    IgnoredShardSyncs,
    /// At every eighth height, queries are answered from the first such state.
    RegressingState,
    /// Replies carry a header that the certificate does not sign.
    ForgedReplies,
    /// Every attestation states a wrong result.
    FalseAttestations,
    DroppedTransactions,
    PanickingProposer,
}

/// Records a validator's votes and plants `bug`, if any.
pub(super) struct SimulationHooks {
    pub bug: Option<PlantedBug>,
    pub votes: Arc<VoteRecorder>,
    first_state: OnceLock<Arc<CertifiedState>>,
}

impl SimulationHooks {
    pub fn new(bug: Option<PlantedBug>) -> Self {
        let votes = match bug {
            Some(PlantedBug::DisabledVotingGuard) => VoteRecorder::without_voting_guard(),
            _ => VoteRecorder::default(),
        };
        Self { bug, votes: votes.into(), first_state: OnceLock::new() }
    }
}

impl ValidatorHooks for SimulationHooks {
    fn get_consensus_hooks(self: Arc<Self>) -> Option<Arc<dyn ConsensusHooks>> {
        Some(self.votes.clone())
    }

    fn is_censored(&self, _: &Transaction, _: Lane) -> bool {
        self.bug == Some(PlantedBug::DroppedTransactions)
    }

    fn alter_payload(&self, _: &mut Payload, _: Height) {
        assert_ne!(self.bug, Some(PlantedBug::PanickingProposer));
    }

    fn alter_action(&self, action: &mut Action) {
        let falsifies_replays = self.bug == Some(PlantedBug::FalseAttestations);
        ValidatorBehavior { falsifies_replays, ..Default::default() }
            .into_hooks()
            .alter_action(action);
    }

    fn select_state(&self, latest: Arc<CertifiedState>) -> Arc<CertifiedState> {
        match self.bug {
            Some(PlantedBug::RegressingState) if latest.get_height().is_multiple_of(8) => {
                self.first_state.get_or_init(|| latest).clone()
            }
            _ => latest,
        }
    }

    fn alter_reply(&self, reply: &mut QueryReply) {
        if self.bug == Some(PlantedBug::ForgedReplies) {
            reply.finality.headers.iter_mut().for_each(|header| header.state.height += 1);
        }
    }
}
