//! Datasets on a local disk. `gerdt_vm::dataset` has their commitment, and the client their transfer.

mod digest;
mod directory;

pub use digest::{
    DigestError, LISTING_NAME, MAX_LISTING_BYTES, Sha256Digest, find_listed_digest, parse_listing,
    validate_digest,
};
pub use directory::{Directory, DirectoryError};
