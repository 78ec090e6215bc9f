//! The messages of state sync.

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{Hash, Height, StateCommitment, hash_value};

/// A state that a validator can serve. Honest validators make equal offers for one height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub state: StateCommitment,
    /// The total size of the chunks.
    pub size_bytes: u64,
    /// The hash of each page of the manifest.
    pub manifest_hashes: Vec<Hash>,
}

/// A part of an offered state that fits one message, by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PartId {
    /// A list of chunk indexes, each with its descriptor.
    ManifestPage(u32),
    Chunk(u32),
}

/// The tags are those that release 0.3.0 expects.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum SyncRequest {
    Part { height: Height, id: PartId } = 1,
    Offers { min_height: Height } = 2,
}

/// The answer to a peer's request. A validator with nothing to serve does not answer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SyncReply {
    Offers(Vec<Offer>),
    Part { height: Height, id: PartId, bytes: Vec<u8> },
}

pub(super) fn hash_manifest_page(bytes: &[u8]) -> Hash {
    hash_value("manifest page", &bytes)
}
