//! Blocks and their headers.

use crate::types::{ChainId, Hash, Height, Transaction, ValidatorIndex, ValidatorSet, hash_value};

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
        /// Unix time, for display: within 60 s of the median of the validators' clocks. It decreases
        /// only after more than f of those were ahead. No rule depends on it.
        pub timestamp_ms: u64,
        /// The state after an earlier block, which keeps execution off the voting path.
        pub state: StateCommitment,
        /// By `lane as usize`, whether the proposer left no transaction behind. It steers the fees
        /// (B3), and up to protocol version 3 it also expired deadlines.
        pub drained: [bool; 4],
        pub transactions_hash: Hash,
        /// The number of validator set changes before this epoch.
        pub validator_set_index: u32,
        /// The validators from the next epoch on. Only an epoch's last block changes them.
        pub next_validators: Option<ValidatorSet>,
    }

    /// A header with the transactions that it commits to.
    pub struct Block {
        pub header: Header,
        pub transactions: Vec<Transaction>,
    }
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Claim, Self::Challenge, Self::Dispute, Self::General];

    /// Returns the name that JSON and metrics use.
    pub fn get_name(self) -> &'static str {
        ["claim", "challenge", "dispute", "general"][self as usize]
    }
}

impl Header {
    /// Returns the hash that names the block.
    pub fn compute_hash(&self) -> Hash {
        hash_value("header", self)
    }
}

impl Block {
    /// Returns the parent of the first block. It is never certified or executed; the genesis
    /// determines its parent and its state, so both are named by `chain_id`.
    pub fn create_genesis(chain_id: &ChainId) -> Self {
        let header = Header {
            height: 0,
            parent: *chain_id,
            epoch: 0,
            view: 0,
            proposer: 0,
            timestamp_ms: 0,
            state: StateCommitment { height: 0, root: *chain_id },
            drained: [false; 4],
            transactions_hash: compute_transactions_hash(&[]),
            validator_set_index: 0,
            next_validators: None,
        };
        Self { header, transactions: Vec::new() }
    }
}

/// Returns the value of [`Header::transactions_hash`].
pub fn compute_transactions_hash(transactions: &[Transaction]) -> Hash {
    hash_value("transactions", &transactions)
}
