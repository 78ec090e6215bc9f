//! Blocks and their headers.

use crate::{Hash, Height, Transaction, ValidatorIndex, hash_value};

wire_types! {
    /// A class of transactions with reserved block space (T2).
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum Lane { Claim, Challenge, Dispute, General }

    /// The root of the state after the block at `height`.
    #[derive(Copy)]
    pub struct StateCommitment {
        pub height: Height,
        pub root: Hash,
    }

    /// What validators sign.
    pub struct Header {
        pub height: Height,
        pub parent: Hash,
        pub epoch: u64,
        pub view: u64,
        /// The proposer's index in the epoch's validator set.
        pub proposer: ValidatorIndex,
        /// Paces blocks (T1). The ledger never reads it.
        pub timestamp_ms: u64,
        /// The state after an earlier block, which keeps execution off the voting path.
        pub state: StateCommitment,
        /// One bit per lane, indexed by `lane as usize` (T3).
        pub drained: [bool; 4],
        pub transactions_hash: Hash,
    }

    /// A header with the transactions that it commits to.
    pub struct Block {
        pub header: Header,
        pub transactions: Vec<Transaction>,
    }
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Claim, Self::Challenge, Self::Dispute, Self::General];
}

impl Header {
    /// Returns the hash that names the block.
    pub fn compute_hash(&self) -> Hash {
        hash_value("header", self)
    }
}
