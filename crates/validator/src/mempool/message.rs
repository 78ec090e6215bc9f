//! The messages between mempools.
//!
//! Peers are served round-robin by message. Messages are small, so that a round of f Byzantine
//! peers' most expensive ones delays an honest peer by only a fraction of a block interval.

use super::Tick;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gerdt_client::split_by_size;
use gerdt_types::limits::MAX_TRANSACTION_BYTES;
use gerdt_types::{Hash, Lane, Transaction, decode, encode};

/// The limit on the transactions or identifiers in one message.
const MAX_PAYLOAD_BYTES: usize = MAX_TRANSACTION_BYTES;
const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + 64;
const MAX_TRANSACTION_COUNT: usize = 256;

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Transactions whose signatures the sender has verified.
    Transactions(Vec<Transaction>),
    /// Transactions that the sender holds. The receiver fetches those that it lacks.
    Announce(Vec<Hash>),
    /// Asks for [`Message::Transactions`].
    Fetch(Vec<Hash>),
    /// Asks which transactions of `lane` the receiver has held for at least `min_age_ticks`.
    InventoryRequest { lane: Lane, round: Tick, min_age_ticks: Tick },
    /// The complete reply to an [`Message::InventoryRequest`].
    Inventory { lane: Lane, round: Tick, ids: Vec<Hash> },
    /// The sender's own watermark. Since protocol version 4.
    Watermark(Box<Transaction>),
}

impl Message {
    /// Encodes the message, in several parts if it exceeds the limits.
    pub fn encode_parts(&self) -> Vec<Bytes> {
        match self {
            Self::Transactions(items) => {
                encode_list(items, MAX_TRANSACTION_COUNT, Self::Transactions)
            }
            Self::Announce(ids) => encode_list(ids, usize::MAX, Self::Announce),
            Self::Fetch(ids) => encode_list(ids, usize::MAX, Self::Fetch),
            Self::InventoryRequest { .. } | Self::Inventory { .. } | Self::Watermark(_) => {
                vec![encode(self).into()]
            }
        }
    }

    /// Returns `None` if no honest validator sends `bytes`.
    pub fn decode_part(bytes: &[u8]) -> Option<Self> {
        let message = (bytes.len() <= MAX_MESSAGE_BYTES).then(|| decode(bytes).ok())??;
        match &message {
            Self::Transactions(items) if items.len() > MAX_TRANSACTION_COUNT => None,
            _ => Some(message),
        }
    }
}

fn encode_list<T: BorshSerialize + Clone>(
    items: &[T],
    max_count: usize,
    create_message: fn(Vec<T>) -> Message,
) -> Vec<Bytes> {
    let parts = split_by_size(items, max_count, MAX_PAYLOAD_BYTES);
    parts.map(|part| encode(&create_message(part.to_vec())).into()).collect()
}
