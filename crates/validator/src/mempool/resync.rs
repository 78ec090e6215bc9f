//! Whether a validator may vouch for a lane (T3).
//!
//! A restart, a refusal for lack of memory and an eviction each lose valid transactions. Asking
//! peers does not suffice to recover them, because every honest validator may have lost the same
//! ones. So the validator first waits until senders have repeated theirs, and then compares its
//! lane with those of a quorum.

use super::Tick;
use gerdt_types::PublicKey;
use std::collections::BTreeSet;

/// The progress of one lane's recovery from a loss.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LaneSync {
    /// Waits for senders to repeat their transactions.
    Lost {
        tick: Tick,
    },
    /// Waits for peers to confirm that this node has what they held at `start_tick`.
    Comparing {
        start_tick: Tick,
        confirmed_peers: BTreeSet<PublicKey>,
    },
    Synced,
}

impl LaneSync {
    /// Makes the transitions that are due at `tick`.
    pub fn advance_tick(&mut self, tick: Tick, resend_ticks: Tick, quorum_count: usize) {
        if matches!(self, Self::Lost { tick: loss_tick } if tick > *loss_tick + resend_ticks) {
            *self = Self::Comparing { start_tick: tick, confirmed_peers: BTreeSet::new() };
        }
        // This node is a member of the quorum; otherwise f crashed peers would block the lane.
        if matches!(self, Self::Comparing { confirmed_peers, .. } if confirmed_peers.len() + 1 >= quorum_count)
        {
            *self = Self::Synced;
        }
    }

    /// Records that this node holds all of `peer`'s reply to the comparison begun at `round`.
    pub fn confirm_peer(&mut self, peer: PublicKey, round: Tick) {
        if let Self::Comparing { start_tick, confirmed_peers } = self
            && *start_tick == round
        {
            confirmed_peers.insert(peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sync_needs_the_resend_delay_and_then_current_replies_from_a_quorum() {
        let peers = [PublicKey([1; 32]), PublicKey([2; 32])];
        let mut sync = LaneSync::Lost { tick: 5 };
        peers.iter().for_each(|peer| sync.confirm_peer(*peer, 5));
        sync.advance_tick(15, 10, 3);
        assert_eq!(sync, LaneSync::Lost { tick: 5 });

        sync.advance_tick(16, 10, 3);
        for (peer, round) in [(peers[0], 16), (peers[0], 16), (peers[1], 5)] {
            sync.confirm_peer(peer, round);
        }
        sync.advance_tick(17, 10, 3);
        assert_ne!(sync, LaneSync::Synced);

        sync.confirm_peer(peers[1], 16);
        sync.advance_tick(18, 10, 3);
        assert_eq!(sync, LaneSync::Synced);
    }
}
