//! Authenticated best-effort messages between validators, apart from consensus traffic.
//!
//! They share the validators' connections at a lower priority than votes and blocks. A message to
//! a disconnected or congested peer is lost, so protocols on top must retry.

use crate::committee::{PeerKey, to_public_key};
use crate::network::{Channel, Receiver};
use crate::runtime::Runtime;
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use gerdt_types::PublicKey;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use tokio::sync::Notify;

/// The unread bytes of one peer on one channel at which its further messages are dropped.
const MAX_QUEUED_BYTES_PER_PEER: usize = 4 << 20;
/// Charged to each queued message, so that empty messages are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// A message and the operator key of the validator that sent it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerMessage {
    pub sender: PublicKey,
    pub bytes: Bytes,
}

type SendFunction = dyn FnMut(Recipients<PeerKey>, Bytes) + Send;

/// The sending half of a peer channel. Its methods never block, work on any thread, and never
/// deliver to the local node.
///
/// # Panics
///
/// Sending more than [`MAX_PEER_MESSAGE_BYTES`] panics.
#[derive(Clone)]
pub struct PeerSender(Arc<Mutex<SendFunction>>);

impl PeerSender {
    /// Sends `message` to the validator with the operator key `peer`.
    pub fn send(&self, peer: &PublicKey, message: impl Into<Bytes>) {
        if let Ok(peer) = PeerKey::decode(Bytes::copy_from_slice(&peer.0)) {
            self.0.lock()(Recipients::One(peer), message.into());
        }
    }

    /// Sends `message` to every connected validator.
    pub fn broadcast(&self, message: impl Into<Bytes>) {
        self.0.lock()(Recipients::All, message.into());
    }
}

/// The receiving half of a peer channel. It serves peers round-robin from bounded queues, so a
/// flood from one peer displaces no other peer's messages.
pub struct PeerReceiver(Arc<Inbox>);

impl PeerReceiver {
    /// Waits for the next message. Dropping the future loses none.
    pub async fn receive(&mut self) -> PeerMessage {
        loop {
            if let Some(message) = self.try_receive() {
                return message;
            }
            self.0.arrival.notified().await;
        }
    }

    /// Returns the next message, if one is queued.
    pub fn try_receive(&mut self) -> Option<PeerMessage> {
        self.0.queue.lock().pop()
    }
}

#[derive(Default)]
struct Inbox {
    queue: Mutex<FairQueue>,
    arrival: Notify,
}

#[derive(Default)]
struct FairQueue {
    queues: BTreeMap<PublicKey, PeerQueue>,
    /// The peers with queued messages, in the order of service.
    ready_peers: VecDeque<PublicKey>,
}

#[derive(Default)]
struct PeerQueue {
    messages: VecDeque<Bytes>,
    size_bytes: usize,
}

impl FairQueue {
    fn push(&mut self, PeerMessage { sender, bytes }: PeerMessage) {
        let queue = self.queues.entry(sender).or_default();
        if queue.size_bytes >= MAX_QUEUED_BYTES_PER_PEER {
            return;
        }
        if queue.messages.is_empty() {
            self.ready_peers.push_back(sender);
        }
        queue.size_bytes += bytes.len() + MESSAGE_OVERHEAD_BYTES;
        queue.messages.push_back(bytes);
    }

    fn pop(&mut self) -> Option<PeerMessage> {
        let sender = self.ready_peers.pop_front()?;
        let queue = self.queues.get_mut(&sender)?;
        let bytes = queue.messages.pop_front()?;
        queue.size_bytes -= bytes.len() + MESSAGE_OVERHEAD_BYTES;
        if !queue.messages.is_empty() {
            self.ready_peers.push_back(sender);
        }
        Some(PeerMessage { sender, bytes })
    }
}

pub(crate) fn start_peer_channel<E: Runtime>(
    context: E,
    (mut sender, receiver): Channel<E>,
) -> (PeerSender, PeerReceiver) {
    let inbox = Arc::<Inbox>::default();
    let peer_receiver = PeerReceiver(inbox.clone());
    context.spawn(|_| fill_inbox(receiver, inbox));
    let send = move |recipients, message: Bytes| drop(sender.send(recipients, message, false));
    (PeerSender(Arc::new(Mutex::new(send))), peer_receiver)
}

async fn fill_inbox(mut receiver: Receiver, inbox: Arc<Inbox>) {
    while let Ok((peer, bytes)) = receiver.recv().await {
        inbox.queue.lock().push(PeerMessage { sender: to_public_key(&peer), bytes: bytes.into() });
        inbox.arrival.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flooding_peer_is_bounded_and_delays_another_by_one_message() {
        let create_message =
            |peer| PeerMessage { sender: PublicKey([peer; 32]), bytes: Bytes::new() };
        let capacity = MAX_QUEUED_BYTES_PER_PEER / MESSAGE_OVERHEAD_BYTES;
        let mut queue = FairQueue::default();
        for _ in 0..2 * capacity {
            queue.push(create_message(1));
        }
        queue.push(create_message(2));

        let messages: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        assert_eq!(messages[1], create_message(2));
        assert_eq!(messages.len(), capacity + 1);
        queue.push(create_message(1));
        assert_eq!(queue.pop(), Some(create_message(1)));
    }
}
