//! The store's errors.

use std::io;

use gerdt_types::{Hash, StorageError, limits::MAX_KEY_BYTES};

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

/// Why a store operation failed. A node must stop on any of these.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(
        "state store I/O failed: {0}; if the disk is full, free space and restart; \
         if a read fails after a failed write, remount the file system or reboot first"
    )]
    Io(#[from] io::Error),
    #[error(
        "state store file {file_name} is corrupt at offset {offset}: {reason}; \
         delete the data directory and restart the node to restore the state from its peers"
    )]
    Corrupt { file_name: String, offset: u64, reason: &'static str },
    #[error("state store has format version {actual}, but this build supports version {supported}")]
    UnsupportedVersion { actual: u32, supported: u32 },
    #[error("state store key has {length_bytes} bytes, the limit is {MAX_KEY_BYTES}")]
    KeyTooLong { length_bytes: usize },
    #[error("cannot commit height {height} below the state store's height {current_height}")]
    HeightRegression { height: u64, current_height: u64 },
    #[error("the staged state has root {actual}, expected {expected}")]
    StagedRootMismatch { expected: Hash, actual: Hash },
    #[error("state store rejects writes after a failed write until it is reopened")]
    Poisoned,
}

impl From<StoreError> for StorageError {
    fn from(error: StoreError) -> Self {
        StorageError(error.to_string())
    }
}
