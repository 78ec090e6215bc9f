//! The rules of protocol versions 3 to 5 and machine versions 1 to 3, frozen as release 0.5.0 had them.
//!
//! A stopped validator's disk can hold final blocks of those versions that it has not executed, and
//! stored evidence holds their rows. **Never edit the modules below**: every row, limit and error
//! text is part of released state roots. The crate shares no code with the live ones for that reason.

// The copy keeps the items that only other crates of the release used.
#![allow(dead_code, unused_imports, clippy::module_inception)]

mod rules;
pub mod types;
pub mod vm;

use types::{Block, Changes, Genesis, StateRead, StorageError};

pub use rules::export::{JobReader, JobState, has_pending_work};
pub use rules::{create_genesis_changes, estimate_base_cost_us};

/// Returns the writes of `block` on `state`, which is the state after its parent.
pub fn apply_block(
    genesis: &Genesis,
    state: &dyn StateRead,
    block: &Block,
) -> Result<Changes, StorageError> {
    // A refusal in a receipt can quote an amount, whose text depends on the chain's currency.
    let format = genesis.get_amount_format().map_err(|error| StorageError(error.to_string()))?;
    format.run_scoped(|| rules::apply_block(genesis, state, block))
}
