//! Handles the messages of other validators' mempools.

use super::message::Message;
use super::pool::TransactionPool;
use super::{Mempool, Origin, Tick};
use crate::Node;
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{PeerMessage, PeerReceiver, PeerSender, Runtime};
use gerdt_types::api::Admission;
use gerdt_types::limits::MAX_BLOCK_BYTES;
use gerdt_types::{Hash, PublicKey, Refusal, StorageError};
use std::collections::{HashMap, HashSet};

/// The limit on messages whose signatures are verified together.
const MAX_BATCH_MESSAGE_COUNT: usize = 32;
/// A block that executes during an admission repeats its checks under the mempool's lock.
const ADMISSION_CHUNK_SIZE: usize = 256;
/// The limit on requests to one peer in a tick: more than a block of the smallest transactions.
const MAX_REQUESTED_ID_COUNT: usize = 16_384;
/// A longer inventory is not sent: the lane has a backlog, and the requester asks again.
const MAX_INVENTORY_ID_COUNT: usize = 512;
/// An honest peer asks once per lane and tick at most; the rest allows for delayed messages.
const MAX_INVENTORY_COUNT_PER_TICK: usize = 8;
/// An honest peer sends one per block at most; the rest allows for blocks that execute in a burst.
const MAX_WATERMARK_COUNT_PER_TICK: usize = 16;
/// How long a peer is ignored after a message that no honest validator sends.
const MUTE_TICKS: Tick = 256;

/// Handles peers' messages for as long as the node runs.
pub async fn run_receiver(
    context: impl Runtime,
    node: Node,
    sender: PeerSender,
    mut receiver: PeerReceiver,
) {
    let mut handler = MessageHandler::default();
    loop {
        let mut messages = vec![receiver.receive().await];
        messages.extend(
            std::iter::from_fn(|| receiver.try_receive()).take(MAX_BATCH_MESSAGE_COUNT - 1),
        );
        // Peers of an earlier release send transactions that this one cannot judge.
        if !node.is_live() {
            continue;
        }
        let (node, sender) = (node.clone(), sender.clone());
        let handle_batch = move || {
            let send_reply = |peer: &PublicKey, reply: Message| {
                reply.encode_parts().into_iter().for_each(|part| sender.send(peer, part));
            };
            if let Err(error) = handler.handle_messages(node.get_mempool(), messages, send_reply) {
                node.report_fault(error);
            }
            handler
        };
        handler = run_blocking(&context, handle_batch).await;
    }
}

/// What one peer has cost this node in the current tick.
#[derive(Default)]
struct PeerUsage {
    served_bytes: usize,
    requested_id_count: usize,
    inventory_count: usize,
    watermark_count: usize,
}

#[derive(Default)]
pub(super) struct MessageHandler {
    tick: Tick,
    /// The transactions requested in this tick, so that n announcements cause one transfer.
    requested_ids: HashSet<Hash>,
    usage: HashMap<PublicKey, PeerUsage>,
    mute_end_ticks: HashMap<PublicKey, Tick>,
}

impl MessageHandler {
    pub fn handle_messages(
        &mut self,
        mempool: &Mempool,
        messages: Vec<PeerMessage>,
        mut send_reply: impl FnMut(&PublicKey, Message),
    ) -> Result<(), StorageError> {
        self.advance_tick(mempool.contents.lock().pool.tick);
        let (mut transactions, mut senders) = (Vec::new(), Vec::new());
        for PeerMessage { sender, bytes } in messages {
            if self.mute_end_ticks.contains_key(&sender) {
                continue;
            }
            match Message::decode_part(&bytes) {
                Some(Message::Transactions(batch)) => {
                    transactions.extend(batch);
                    senders.resize(transactions.len(), sender);
                }
                Some(Message::Watermark(transaction)) => {
                    let usage = self.usage.entry(sender).or_default();
                    usage.watermark_count += 1;
                    if usage.watermark_count <= MAX_WATERMARK_COUNT_PER_TICK
                        && (transaction.body.signer != sender
                            || !mempool.admit_watermark(*transaction))
                    {
                        self.mute_peer(sender);
                    }
                }
                Some(message) => {
                    let reply =
                        self.create_reply(&mut mempool.contents.lock().pool, sender, message);
                    reply.into_iter().for_each(|reply| send_reply(&sender, reply));
                }
                None => self.mute_peer(sender),
            }
        }
        let (mut transactions, mut admissions) = (transactions.into_iter(), Vec::new());
        while transactions.len() > 0 {
            let chunk = transactions.by_ref().take(ADMISSION_CHUNK_SIZE).collect();
            admissions.extend(mempool.admit_transactions(chunk, Origin::Peer)?);
        }
        for (sender, admission) in senders.into_iter().zip(admissions) {
            if admission == Admission::Refused(Refusal::InvalidSignature) {
                self.mute_peer(sender);
            }
        }
        Ok(())
    }

    fn advance_tick(&mut self, tick: Tick) {
        if std::mem::replace(&mut self.tick, tick) != tick {
            self.requested_ids = HashSet::new();
            self.usage.clear();
            self.mute_end_ticks.retain(|_, end_tick| *end_tick > tick);
        }
    }

    fn mute_peer(&mut self, peer: PublicKey) {
        if self.mute_end_ticks.insert(peer, self.tick + MUTE_TICKS).is_none() {
            tracing::warn!(%peer, "ignoring a peer that sent a malformed message or an invalid signature");
        }
    }

    fn create_reply(
        &mut self,
        pool: &mut TransactionPool,
        peer: PublicKey,
        message: Message,
    ) -> Option<Message> {
        let usage = self.usage.entry(peer).or_default();
        match message {
            Message::Transactions(_) | Message::Watermark(_) => None,
            Message::Announce(ids) => self.request_missing(pool, peer, ids),
            Message::Fetch(ids) => {
                let entries = ids.iter().filter_map(|id| pool.get_entry(id)).take_while(|entry| {
                    usage.served_bytes += entry.item.size_bytes;
                    usage.served_bytes <= MAX_BLOCK_BYTES
                });
                let transactions: Vec<_> = entries.map(|entry| entry.transaction.clone()).collect();
                pool.fetched_count += transactions.len();
                (!transactions.is_empty()).then_some(Message::Transactions(transactions))
            }
            Message::InventoryRequest { lane, round, min_age_ticks } => {
                usage.inventory_count += 1;
                if usage.inventory_count > MAX_INVENTORY_COUNT_PER_TICK {
                    return None;
                }
                let ids: Vec<_> = (pool.list_lane_by_age(lane))
                    .take_while(|entry| pool.tick - entry.admission_tick >= min_age_ticks)
                    .map(|entry| entry.item.id)
                    .take(MAX_INVENTORY_ID_COUNT + 1)
                    .collect();
                (ids.len() <= MAX_INVENTORY_ID_COUNT).then_some(Message::Inventory {
                    lane,
                    round,
                    ids,
                })
            }
            Message::Inventory { lane, round, ids } => {
                if ids.iter().all(|id| pool.get_entry(id).is_some()) {
                    pool.lane_syncs[lane as usize].confirm_peer(peer, round);
                }
                self.request_missing(pool, peer, ids)
            }
        }
    }

    fn request_missing(
        &mut self,
        pool: &TransactionPool,
        peer: PublicKey,
        ids: Vec<Hash>,
    ) -> Option<Message> {
        let usage = self.usage.entry(peer).or_default();
        let missing_ids: Vec<_> = (ids.into_iter())
            .filter(|id| pool.get_entry(id).is_none() && self.requested_ids.insert(*id))
            .take(MAX_REQUESTED_ID_COUNT - usage.requested_id_count)
            .collect();
        usage.requested_id_count += missing_ids.len();
        (!missing_ids.is_empty()).then_some(Message::Fetch(missing_ids))
    }
}
