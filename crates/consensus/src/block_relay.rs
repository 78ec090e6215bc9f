//! Spreads the upload of a large proposal over all validators.
//!
//! Sending 1 MiB to 99 peers takes 0.83 s at 1 Gbit/s, which is longer than a view may last.
//! Instead the leader sends each validator one Reed-Solomon shard, and each relays its shard to all
//! others. Any f + 1 shards restore the block, so every validator uploads about three times its
//! size, and f silent or lying relays change nothing. A Merkle root ties the shards together; the
//! block itself is authenticated later, by its hash in the leader's vote.

use crate::committee::{Committee, PeerKey, decode_key};
use crate::network::{Channel, Receiver, Sender};
use crate::wire::{Digest, MAX_WIRE_BLOCK_BYTES};
use crate::{ConsensusStatus, Runtime, broadcast_sender::BroadcastSender, handle::SharedState};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_coding::{Config, ReedSolomon, Scheme};
use commonware_cryptography::{Blake3, certificate::Scheme as _};
use commonware_p2p::{Message, Recipients, Sender as _};
use commonware_parallel::Sequential;
use gerdt_types::{Hash, decode, encode};
use std::collections::{BTreeMap, VecDeque};
use std::num::{NonZeroU16, NonZeroUsize};
use std::{fmt, sync::Arc};

/// The leader's upload, 67 ms at 1 Gbit/s, up to which the whole block goes to each peer. Shards
/// would save little time below it, and cost n² messages (journal/block-relay.md).
const MAX_DIRECT_UPLOAD_BYTES: usize = 8 << 20;
/// A shard is relayed only for a view this close to the local one, and once per view. Otherwise
/// any validator could make all others upload at will.
const MAX_VIEW_DISTANCE: u64 = 2;
const STORED_SHARDS_PER_RELAY: usize = 2;

type Code = ReedSolomon<Blake3>;
type CheckedShard = <Code as Scheme>::CheckedShard;

#[derive(BorshSerialize, BorshDeserialize)]
enum BlockMessage {
    Whole(Vec<u8>),
    /// From the leader: the recipient's shard.
    AssignedShard(Encoding, Vec<u8>),
    /// From any validator: its own shard.
    RelayedShard(Encoding, Vec<u8>),
}

/// Identifies the shards of one proposal.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Encoding {
    epoch: u64,
    view: u64,
    root: Hash,
}

fn create_code_config(committee: &Committee) -> Option<Config> {
    let minimum_count = committee.validators.get_max_faulty_count() + 1;
    Some(Config {
        minimum_shards: NonZeroU16::new(minimum_count as u16)?,
        extra_shards: NonZeroU16::new((committee.validators.0.len() - minimum_count) as u16)?,
    })
}

/// Wraps `channel` in one that carries whole encoded blocks.
pub(crate) fn create_block_relay<E: Runtime>(
    shared: Arc<SharedState>,
    (mut sender, receiver): Channel<E>,
) -> (BroadcastSender, BlockReceiver<E>) {
    let assembler = Assembler::new(shared.clone());
    let block_receiver = BlockReceiver { sender: sender.clone(), receiver, assembler };
    let block_sender = BroadcastSender::new(move |block| {
        for (recipients, message) in split_block(&shared, block) {
            sender.send(recipients, encode(&message), true);
        }
    });
    (block_sender, block_receiver)
}

fn split_block(shared: &SharedState, block: Bytes) -> Vec<(Recipients<PeerKey>, BlockMessage)> {
    let ConsensusStatus { epoch, view, .. } = shared.get_status();
    let committee = shared.get_committee(epoch);
    let peers = committee.verifier.participants();
    let is_large = block.len() * (peers.len() - 1) > MAX_DIRECT_UPLOAD_BYTES;
    let Some(config) = create_code_config(&committee).filter(|_| is_large) else {
        return vec![(Recipients::All, BlockMessage::Whole(block.into()))];
    };
    let (root, shards) = Code::encode(&config, block, &Sequential).expect("a block fits the code");
    let encoding = Encoding { epoch, view, root: Hash(root.0) };
    let messages =
        shards.iter().map(|shard| BlockMessage::AssignedShard(encoding, shard.encode().into()));
    peers.iter().cloned().map(Recipients::One).zip(messages).collect()
}

/// Relays assigned shards and yields whole blocks, each with its leader.
pub(crate) struct BlockReceiver<E: Runtime> {
    sender: Sender<E>,
    receiver: Receiver,
    assembler: Assembler,
}

impl<E: Runtime> commonware_p2p::Receiver for BlockReceiver<E> {
    type Error = commonware_p2p::authenticated::lookup::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, Self::Error> {
        loop {
            let (peer, bytes) = self.receiver.recv().await?;
            let Ok(message) = decode(bytes.as_ref()) else { continue };
            let relay = |message| drop(self.sender.send(Recipients::All, encode(&message), true));
            if let Some((leader, block)) = self.assembler.handle_message(peer, message, relay) {
                return Ok((leader, block.into()));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}

impl<E: Runtime> fmt::Debug for BlockReceiver<E> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BlockReceiver")
    }
}

struct Assembler {
    shared: Arc<SharedState>,
    /// Each relay's latest shards, so that no relay can displace another's.
    shards: BTreeMap<PeerKey, VecDeque<(Encoding, CheckedShard)>>,
    /// The epoch and view of the last shard relayed for each leader.
    relayed_rounds: BTreeMap<PeerKey, (u64, u64)>,
    last_decoded: Option<Encoding>,
}

impl Assembler {
    fn new(shared: Arc<SharedState>) -> Self {
        Self {
            shared,
            shards: BTreeMap::new(),
            relayed_rounds: BTreeMap::new(),
            last_decoded: None,
        }
    }

    /// Returns the block that `message` completes, if any.
    fn handle_message(
        &mut self,
        peer: PeerKey,
        message: BlockMessage,
        relay: impl FnOnce(BlockMessage),
    ) -> Option<(PeerKey, Vec<u8>)> {
        match message {
            BlockMessage::Whole(block) => Some((peer, block)),
            BlockMessage::RelayedShard(encoding, _) if self.last_decoded == Some(encoding) => None,
            BlockMessage::RelayedShard(encoding, shard) => {
                let shard = self.check_shard(&peer, encoding, shard)?;
                self.add_shard(peer, encoding, shard)
            }
            BlockMessage::AssignedShard(encoding, shard) => {
                let (status, round) = (self.shared.get_status(), (encoding.epoch, encoding.view));
                if encoding.epoch != status.epoch
                    || encoding.view.abs_diff(status.view) > MAX_VIEW_DISTANCE
                    || self.get_leader(encoding)? != peer
                    || self.relayed_rounds.get(&peer) >= Some(&round)
                {
                    return None;
                }
                let local_key = self.shared.local_key.clone();
                let checked_shard = self.check_shard(&local_key, encoding, shard.clone())?;
                self.relayed_rounds.insert(peer, round);
                relay(BlockMessage::RelayedShard(encoding, shard));
                self.add_shard(local_key, encoding, checked_shard)
            }
        }
    }

    fn check_shard(
        &self,
        owner: &PeerKey,
        encoding: Encoding,
        shard: Vec<u8>,
    ) -> Option<CheckedShard> {
        let committee = self.shared.get_committee(encoding.epoch);
        let (config, index) = (create_code_config(&committee)?, committee.find_participant(owner)?);
        let shard = Decode::decode_cfg(Bytes::from(shard), &(config, MAX_WIRE_BLOCK_BYTES)).ok()?;
        Code::check(&config, &Digest(encoding.root.0), index as u16, &shard, &Sequential).ok()
    }

    fn add_shard(
        &mut self,
        owner: PeerKey,
        encoding: Encoding,
        shard: CheckedShard,
    ) -> Option<(PeerKey, Vec<u8>)> {
        let owner_shards = self.shards.entry(owner).or_default();
        owner_shards.retain(|entry| entry.0 != encoding);
        owner_shards.push_front((encoding, shard));
        owner_shards.truncate(STORED_SHARDS_PER_RELAY);

        let config = create_code_config(&self.shared.get_committee(encoding.epoch))?;
        let entries = self.shards.values().flatten().filter(|entry| entry.0 == encoding);
        if entries.clone().count() < config.minimum_shards.get().into() {
            return None;
        }
        let shards = entries.map(|(_, shard)| shard);
        let block = Code::decode(&config, &Digest(encoding.root.0), shards, &Sequential);
        self.last_decoded = Some(encoding);
        self.shards.values_mut().for_each(|entries| entries.retain(|entry| entry.0 != encoding));
        // One of the f + 1 relays is honest and has checked the view.
        Some((self.get_leader(encoding)?, block.ok()?))
    }

    fn get_leader(&self, Encoding { epoch, view, .. }: Encoding) -> Option<PeerKey> {
        Some(decode_key(&self.shared.get_committee(epoch).get_leaders(epoch, view).next()?.0))
    }
}

#[cfg(test)]
mod tests;
