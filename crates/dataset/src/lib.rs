//! Datasets on a local disk. `gerdt_vm::dataset` has their commitment, and the client their transfer.

mod cache;
mod digest;
mod directory;
mod excerpt;
mod extraction;
mod index;
mod keys;
mod pack;

pub use cache::DiskCache;
pub use digest::{
    DigestError, LISTING_NAME, MAX_LISTING_BYTES, Sha256Digest, find_listed_digest, parse_listing,
    validate_digest,
};
pub use directory::{Directory, DirectoryError};
pub use excerpt::DatasetContents;
pub use extraction::{Extraction, ExtractionError};
pub use index::{DataIndex, PackEntry, encode_index};
pub use pack::{
    ChunkSummary, compute_pack_bytes, compute_pack_root, decode_pack, encode_pack, plan_packs,
};
