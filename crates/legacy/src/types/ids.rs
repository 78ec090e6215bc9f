//! Identifiers of ledger objects.

use crate::types::{Hash, PublicKey};
use std::fmt;

/// A block height. Genesis is 0. Height is the ledger's only clock (T1).
pub type Height = u64;
/// The hash of the genesis. Every signature covers it.
pub type ChainId = Hash;
/// An account is named by the key that controls its funds.
pub type AccountId = PublicKey;
/// A worker process is named by the key that it signs with.
pub type WorkerId = PublicKey;
/// Batches are numbered in order of creation.
pub type BatchNumber = u32;
/// The claims of one job are numbered in order of admission.
pub type ClaimIndex = u32;

wire_types! {
    /// A job: a row of a batch.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct JobId {
        pub batch: BatchNumber,
        pub index: u32,
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.batch, self.index)
    }
}
