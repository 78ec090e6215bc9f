//! A two-level tree, the alternative to shards (journal/block-relay.md).
//!
//! The leader sends the block to √n connected peers, and each forwards it to its share of the
//! others. That moves a third of the shards' bytes, but one silent relay cuts off all its children.
//! So children confirm the block, and the leader sends it directly to those that do not.

use super::{BlockMessage, MAX_VIEW_DISTANCE, is_silent_relay};
use crate::committee::{PeerKey, decode_key};
use crate::{ConsensusStatus, Runtime, handle::SharedState, network::Sender};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::certificate::Scheme as _;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender as _};
use gerdt_types::encode;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

/// Two levels of ten uploads of 1 MiB at 1 Gbit/s, and three hops.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(350);

/// An epoch and a view.
type Round = (u64, u64);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum TreeMessage {
    /// From the leader: the block and the participant indexes of the recipient's children.
    Branch(BTreeSet<u16>, Vec<u8>),
    /// From a relay.
    Leaf(Vec<u8>),
    /// From a child to the leader.
    Receipt,
}

pub(super) struct Tree<E: Runtime> {
    context: E,
    shared: Arc<SharedState>,
    sender: Sender<E>,
    unconfirmed_children: Mutex<BTreeMap<Round, BTreeSet<PeerKey>>>,
    relayed_rounds: Mutex<BTreeMap<PeerKey, Round>>,
}

impl<E: Runtime> Tree<E> {
    pub fn new(context: E, shared: Arc<SharedState>, sender: Sender<E>) -> Self {
        let (unconfirmed_children, relayed_rounds) = Default::default();
        Self { context, shared, sender, unconfirmed_children, relayed_rounds }
    }

    pub fn send_block(self: Arc<Self>, block: Vec<u8>) {
        let ConsensusStatus { epoch, view, .. } = self.shared.get_status();
        let (round, committee) = ((epoch, view), self.shared.get_committee(epoch));
        let connected = self.sender.clone().check(Recipients::All).map(|all| all.recipients());
        let mut peers = Vec::from_iter(
            (connected.into_iter().flatten())
                .filter_map(|peer| Some((committee.find_participant(&peer)? as u16, peer))),
        );
        peers.shuffle(&mut self.context.child("rng"));
        for group in peers.chunks(peers.len().isqrt() + 1) {
            let (indexes, children): (_, Vec<_>) = group[1..].iter().cloned().unzip();
            self.unconfirmed_children.lock().entry(round).or_default().extend(children);
            self.send_message(
                vec![group[0].1.clone()],
                round,
                TreeMessage::Branch(indexes, block.clone()),
            );
        }
        self.context.child("fallback").spawn(move |context| async move {
            context.sleep(RECEIPT_TIMEOUT).await;
            let children = self.unconfirmed_children.lock().remove(&round).unwrap_or_default();
            let recipients = Recipients::Some(Vec::from_iter(children));
            self.sender.clone().send(recipients, encode(&BlockMessage::Whole(block)), true);
        });
    }

    /// Returns the block in `message`, if any.
    pub fn handle_message(
        &self,
        peer: &PeerKey,
        round: Round,
        message: TreeMessage,
    ) -> Option<Vec<u8>> {
        let status = self.shared.get_status();
        if let TreeMessage::Receipt = message {
            self.unconfirmed_children.lock().get_mut(&round)?.remove(peer);
        }
        if round.0 != status.epoch || round.1.abs_diff(status.view) > MAX_VIEW_DISTANCE {
            return None;
        }
        let committee = self.shared.get_committee(round.0);
        let leader: PeerKey = decode_key(&committee.get_leaders(round.0, round.1).next()?.0);
        match message {
            TreeMessage::Branch(indexes, block) if *peer == leader => {
                let mut relayed_rounds = self.relayed_rounds.lock();
                if relayed_rounds.get(peer) < Some(&round) && !is_silent_relay(&self.shared) {
                    relayed_rounds.insert(leader, round);
                    let participants = committee.verifier.participants();
                    let children =
                        indexes.iter().filter_map(|index| participants.get(usize::from(*index)));
                    self.send_message(
                        children.cloned().collect(),
                        round,
                        TreeMessage::Leaf(block.clone()),
                    );
                }
                Some(block)
            }
            TreeMessage::Leaf(block) => {
                self.send_message(vec![leader], round, TreeMessage::Receipt);
                Some(block)
            }
            _ => None,
        }
    }

    fn send_message(&self, peers: Vec<PeerKey>, round: Round, message: TreeMessage) {
        let message = encode(&BlockMessage::Tree(round, message));
        self.sender.clone().send(Recipients::Some(peers), message, true);
    }
}
