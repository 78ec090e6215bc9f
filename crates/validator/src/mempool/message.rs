//! What mempools say to each other.

use super::Tick;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_BLOCK_BYTES;
use gerdt_types::{Hash, Lane, Transaction};

/// The limit on identifiers in one message: more than a block of the smallest transactions.
pub const MAX_ID_COUNT: usize = 16_384;
/// The size above which a message cannot come from an honest peer.
pub const MAX_MESSAGE_BYTES: usize = MAX_BLOCK_BYTES + 1024;

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// At most `MAX_BLOCK_BYTES` of transactions whose signatures the sender has verified.
    Transactions(Vec<Transaction>),
    /// Transactions that the sender holds. The receiver fetches those that it lacks.
    Announce(Vec<Hash>),
    /// Asks for [`Message::Transactions`].
    Fetch(Vec<Hash>),
    /// Asks which transactions of `lane` the receiver has held for at least `min_age_ticks`.
    InventoryRequest { lane: Lane, round: Tick, min_age_ticks: Tick },
    /// The complete reply to an [`Message::InventoryRequest`].
    Inventory { lane: Lane, round: Tick, ids: Vec<Hash> },
}
