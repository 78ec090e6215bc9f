//! Blocks and their headers.

use crate::genesis::RawBytes;
use crate::{
    ChainId, DecodeError, Hash, Height, Transaction, ValidatorIndex, ValidatorSet, hash_value,
};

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
/// (B3).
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
        /// The encoded list of transactions, if only an earlier release's types can decode it.
        /// `transactions` is then empty.
        #[borsh(skip)]
        #[serde(skip)]
        pub undecoded_transactions: Option<Vec<u8>>,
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
    pub fn new(header: Header, transactions: Vec<Transaction>) -> Self {
        Self { header, transactions, undecoded_transactions: None }
    }

    /// Decodes a block of any release. Fails unless its header commits to its transactions.
    pub fn decode_verified(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let header: Header = borsh::BorshDeserialize::deserialize(&mut bytes)
            .map_err(|error| DecodeError(error.to_string()))?;
        if hash_value("transactions", &RawBytes(bytes)) != header.transactions_hash {
            return Err(DecodeError("the transactions do not match transactions_hash".into()));
        }
        let transactions = crate::decode(bytes).ok().filter(|list| crate::encode(list) == bytes);
        let undecoded_transactions = transactions.is_none().then(|| bytes.to_vec());
        Ok(Self { header, transactions: transactions.unwrap_or_default(), undecoded_transactions })
    }

    /// Returns the bytes that [`Header::transactions_hash`] covers.
    pub fn encode_transactions(&self) -> Vec<u8> {
        self.undecoded_transactions.clone().unwrap_or_else(|| crate::encode(&self.transactions))
    }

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
        Self::new(header, Vec::new())
    }
}

/// Returns the value of [`Header::transactions_hash`].
pub fn compute_transactions_hash(transactions: &[Transaction]) -> Hash {
    hash_value("transactions", &transactions)
}
