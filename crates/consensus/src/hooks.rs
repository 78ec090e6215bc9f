//! The points at which a test network's validator may deviate from consensus or be observed.

use crate::committee::{PeerKey, Vote};
use crate::{scheme::Scheme, vote_permission::VoteKind};
use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Finalize, Notarize, Proposal};
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::certificate::Scheme as _;
use commonware_p2p::{Recipients, Sender};
use gerdt_types::Hash;
use std::time::Duration;

/// Alters an honest validator. Each default is the honest behaviour.
pub trait ConsensusHooks: Send + Sync {
    /// Returns the time to wait before building a block.
    fn adjust_proposal_delay(&self, honest_delay: Duration) -> Duration {
        honest_delay
    }

    /// Returns the time to wait before voting for a valid block.
    fn adjust_vote_delay(&self, honest_delay: Duration) -> Duration {
        honest_delay
    }

    /// Returns whether to sign a second block hash with each vote in `view`, proposals included.
    /// Half of the peers receive that vote first.
    fn should_equivocate(&self, _view: u64) -> bool {
        false
    }

    /// `false` plants a bug: the validator trusts its disk and may sign any vote.
    fn is_voting_guard_enabled(&self) -> bool {
        true
    }

    /// Observes each vote as it is sent.
    fn observe_vote(&self, _vote: PublishedVote) {}
}

pub(crate) struct HonestHooks;

impl ConsensusHooks for HonestHooks {}

/// A vote that the local validator sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PublishedVote {
    pub epoch: u64,
    pub view: u64,
    pub kind: VoteKind,
    /// Absent in a nullify vote.
    pub block_hash: Option<Hash>,
}

impl PublishedVote {
    /// Returns whether signing both votes is an equivocation.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        use VoteKind::{Finalize, Nullify};
        (self.epoch, self.view) == (other.epoch, other.view)
            && match (self.kind, other.kind) {
                (Nullify, Finalize) | (Finalize, Nullify) => true,
                (kind, other_kind) => kind == other_kind && self.block_hash != other.block_hash,
            }
    }

    fn from_vote(vote: &Vote) -> Self {
        let (kind, digest) = match vote {
            Vote::Notarize(vote) => (VoteKind::Notarize, Some(vote.proposal.payload)),
            Vote::Nullify(_) => (VoteKind::Nullify, None),
            Vote::Finalize(vote) => (VoteKind::Finalize, Some(vote.proposal.payload)),
        };
        let block_hash = digest.map(|digest| Hash(digest.0));
        Self { epoch: vote.epoch().get(), view: vote.view().get(), kind, block_hash }
    }
}

/// Sends `vote` to `recipients`, subject to `hooks`.
pub(crate) fn broadcast_vote(
    sender: &mut impl Sender<PublicKey = PeerKey>,
    scheme: &Scheme,
    hooks: &dyn ConsensusHooks,
    recipients: Recipients<PeerKey>,
    vote: &Vote,
) {
    let mut send_vote = |recipients, vote: &Vote| {
        let published = PublishedVote::from_vote(vote);
        tracing::debug!(view = published.view, kind = ?published.kind, "sent a vote");
        hooks.observe_vote(published);
        sender.send(recipients, vote.encode(), true);
    };
    if hooks.should_equivocate(vote.view().get())
        && let Some(conflicting_vote) = sign_conflicting_vote(scheme, vote)
    {
        let select_half =
            |offset| scheme.participants().iter().skip(offset).step_by(2).cloned().collect();
        send_vote(Recipients::Some(select_half(0)), &conflicting_vote);
        send_vote(Recipients::All, vote);
        send_vote(Recipients::Some(select_half(1)), &conflicting_vote);
    } else {
        send_vote(recipients, vote);
    }
}

fn sign_conflicting_vote(scheme: &Scheme, vote: &Vote) -> Option<Vote> {
    let alter_hash = |proposal: &Proposal<crate::wire::Digest>| {
        let mut proposal = proposal.clone();
        proposal.payload.0[0] ^= 1;
        proposal
    };
    match vote {
        Vote::Notarize(vote) => {
            Notarize::sign(scheme, alter_hash(&vote.proposal)).map(Vote::Notarize)
        }
        Vote::Finalize(vote) => {
            Finalize::sign(scheme, alter_hash(&vote.proposal)).map(Vote::Finalize)
        }
        Vote::Nullify(_) => None,
    }
}
