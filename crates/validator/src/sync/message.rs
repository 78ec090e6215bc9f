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

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum SyncRequest {
    /// The request of release 0.1.0, which would apply its rules to a state of any version. It is
    /// therefore answered only while the chain runs protocol version 1 (U4).
    Version1Offers {
        min_height: Height,
    },
    Part {
        height: Height,
        id: PartId,
    },
    Offers {
        min_height: Height,
    },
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
