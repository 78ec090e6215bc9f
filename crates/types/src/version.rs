//! Protocol versions. The live rules are those from [`LIVE_ROW_VERSION`] on, and `gerdt-legacy` has
//! the earlier ones.

use crate::tables::{ActiveProtocolVersion, Migrations};
use crate::{Action, Block, Genesis, StateRead, StorageError, TableRead};
use gerdt_vm::MachineVersion;

/// The latest version. New chains start with it, and validators propose it.
pub const PROTOCOL_VERSION: u32 = 7;
/// The first version whose rows have the layout of [`crate::tables`]. Earlier states are migrated.
pub const LIVE_ROW_VERSION: u32 = 6;

/// The time after an upgrade in which watchers can be upgraded before any window is running.
const GRACE_MS: u64 = 3_600_000;
const TEST_NETWORK_GRACE_MS: u64 = 10_000;

/// Returns the latest machine version that a batch or a worker may name under a live `protocol_version`.
pub fn get_max_machine_version(protocol_version: u32) -> MachineVersion {
    if protocol_version >= 7 { MachineVersion::V5 } else { MachineVersion::V4 }
}

/// Returns whether the bytes of the key with the most do not make the `general` lane full (B3).
pub fn exempts_largest_sender(protocol_version: u32) -> bool {
    protocol_version >= 7
}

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

wire_types! {
    /// How far the migration of an earlier release's state has come. `gerdt-migration` defines the steps.
    #[derive(Default)]
    pub struct MigrationProgress {
        pub step_number: u8,
        /// The key at which the step continues. It is empty at the start.
        pub next_key: Vec<u8>,
        /// The converted job states whose windows have not restarted yet.
        pub job_state_count: u64,
    }
}

/// The rules that the block after a state follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChainPhase {
    /// The frozen rules of this protocol version. The state has that version's rows.
    Frozen(u32),
    /// The state has rows of both versions, and blocks have no effect but to convert them.
    Migrating(MigrationProgress),
    Live,
}

impl Genesis {
    /// Returns the length of the grace period that follows an upgrade (U6).
    pub fn compute_grace_blocks(&self) -> u64 {
        let grace_ms = if self.is_test_network { TEST_NETWORK_GRACE_MS } else { GRACE_MS };
        grace_ms.div_ceil(self.parameters.block_interval_ms)
    }

    /// Returns the phase of the block after `state`.
    pub fn load_phase(&self, state: &dyn StateRead) -> Result<ChainPhase, StorageError> {
        Ok(match self.load_protocol_version(state)? {
            LIVE_ROW_VERSION.. => {
                state.get_row::<Migrations>(&())?.map_or(ChainPhase::Live, ChainPhase::Migrating)
            }
            version => ChainPhase::Frozen(version),
        })
    }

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
