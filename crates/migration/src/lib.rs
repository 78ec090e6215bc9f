//! Takes a chain of protocol version 3, 4 or 5 to the live rules. `journal/migration.md` has the reasons.
//!
//! [`apply_block`] is the state transition of every chain: the frozen rules up to the activation
//! block, then the [`steps`] of the migration, then the live ledger. The migration is a function of
//! the state and ignores its blocks' transactions, so a restart or a state sync resumes it anywhere.

mod accounts;
mod batches;
mod disputes;
mod frozen;
mod jobs;
mod old_tables;
mod payments;
mod programs;
mod results;
mod steps;
mod workers;

pub use frozen::{FrozenBlock, find_migration_version, validate_executable_state};
pub use gerdt_legacy::types::MIN_EXECUTABLE_PROTOCOL_VERSION;
pub use steps::describe_progress;

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::{Block, ChainPhase, Changes, Genesis, LIVE_ROW_VERSION, StateRead, StorageError};

type Result<T, E = StorageError> = std::result::Result<T, E>;

/// Returns the writes of `block` on `state`, which is the state after its parent.
pub fn apply_block(genesis: &Genesis, state: &dyn StateRead, block: &Block) -> Result<Changes> {
    match genesis.load_phase(state)? {
        ChainPhase::Frozen(_) => frozen::apply_block(genesis, state, block),
        ChainPhase::Migrating(progress) => steps::apply_block(genesis, state, block, progress),
        ChainPhase::Live => gerdt_ledger::apply_block(genesis, state, block),
    }
}

/// Returns the writes that turn an empty state into the state at height 0.
pub fn create_genesis_changes(genesis: &Genesis) -> Result<Changes> {
    if genesis.protocol_version >= LIVE_ROW_VERSION {
        return Ok(gerdt_ledger::create_genesis_changes(genesis));
    }
    Ok(gerdt_legacy::create_genesis_changes(&recode_value(genesis)?).iter().collect())
}

/// Converts between a frozen and a live type that have the same encoding.
fn recode_value<T: BorshDeserialize>(value: &impl BorshSerialize) -> Result<T> {
    Ok(gerdt_types::decode(&gerdt_types::encode(value))?)
}
