//! Protocol versions (U1-U4).
//!
//! A version names the rules by which blocks change the state. This binary also keeps the rules of
//! earlier releases, so that it computes the same state roots until its own version activates.

use crate::types::tables::ActiveProtocolVersion;
use crate::types::{Action, Block, Genesis, StateRead, StorageError, TableRead};

/// The latest version that this binary supports. New chains start with it.
pub const PROTOCOL_VERSION: u32 = 5;
/// The earliest version whose rules this binary has. A genesis may name an earlier one.
pub const MIN_EXECUTABLE_PROTOCOL_VERSION: u32 = 3;

/// A genesis, block or state has a protocol version that this binary does not implement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "protocol_version is {0}, but this binary supports up to {PROTOCOL_VERSION}; install a \
     release of gerdt that supports it"
)]
pub struct UnsupportedVersion(pub u32);

/// Refuses a `version` whose rows this binary cannot read.
pub fn validate_protocol_version(version: u32) -> Result<(), UnsupportedVersion> {
    if (1..=PROTOCOL_VERSION).contains(&version) {
        Ok(())
    } else {
        Err(UnsupportedVersion(version))
    }
}

impl From<UnsupportedVersion> for StorageError {
    fn from(error: UnsupportedVersion) -> Self {
        Self(format!("the chain's {error}, and keep data_dir"))
    }
}

impl Genesis {
    /// Returns the protocol version of the block after `state` (U1).
    pub fn load_protocol_version(&self, state: &dyn StateRead) -> Result<u32, StorageError> {
        let version = state.get_row::<ActiveProtocolVersion>(&())?.unwrap_or(self.protocol_version);
        validate_protocol_version(version)?;
        Ok(version)
    }

    /// Refuses a `state` whose next block needs rules that this binary no longer has (U4).
    pub fn validate_executable_state(&self, state: &dyn StateRead) -> Result<(), StorageError> {
        match self.load_protocol_version(state)? {
            MIN_EXECUTABLE_PROTOCOL_VERSION.. => Ok(()),
            version => Err(StorageError(format!(
                "the state has protocol version {version}, but this binary executes only versions \
                 {MIN_EXECUTABLE_PROTOCOL_VERSION} to {PROTOCOL_VERSION}; keep data_dir, run \
                 release 0.3.0 on it until version 3 is active, and then upgrade"
            ))),
        }
    }
}

impl Block {
    /// Returns the highest version that an [`Action::ActivateProtocol`] in this block names.
    pub fn find_activated_version(&self) -> Option<u32> {
        let versions =
            self.transactions.iter().filter_map(|transaction| match transaction.body.action {
                Action::ActivateProtocol { version } => Some(version),
                _ => None,
            });
        versions.max()
    }
}
