//! Protocol versions (U1-U4).
//!
//! A version names the rules by which blocks change the state. This binary keeps the rules of every
//! version, so that it computes the same state roots for old blocks as the release that made them.

use crate::tables::ActiveProtocolVersion;
use crate::{Action, Block, Genesis, StateRead, StorageError, TableRead};

/// The latest version that this binary supports. New chains start with it.
pub const PROTOCOL_VERSION: u32 = 4;

/// A genesis, block or state has a protocol version that this binary does not implement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "protocol_version is {0}, but this binary supports 1 to {PROTOCOL_VERSION}; install a release \
     of gerdt that supports it"
)]
pub struct UnsupportedVersion(pub u32);

/// Refuses a `version` that this binary does not implement.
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
