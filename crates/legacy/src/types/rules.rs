//! The rules that validators can change by approval (V5).

use crate::types::tables::ActiveParameters;
use crate::types::{
    AccountId, Genesis, Hash, Parameters, StateRead, StorageError, TableRead, hash_value,
};
use std::collections::BTreeMap;

wire_types! {
    /// What a quorum of validators changes at once.
    pub struct RuleChange {
        /// The number of earlier changes, so that an approval applies at most once.
        pub index: u32,
        /// Replaces the current parameters.
        pub parameters: Parameters,
        /// Sets or removes the caps of these programs, in steps per second (C9).
        pub program_caps: BTreeMap<Hash, Option<u64>>,
        /// Sets whether executors that list no owners serve these accounts (S6).
        pub default_owners: BTreeMap<AccountId, bool>,
    }
}

impl RuleChange {
    /// With the current `index` and `parameters`, its approval is a withdrawal (V6).
    pub fn create_empty(index: u32, parameters: Parameters) -> Self {
        Self { index, parameters, program_caps: BTreeMap::new(), default_owners: BTreeMap::new() }
    }

    /// Returns the digest by which operators compare a proposed change.
    pub fn compute_digest(&self) -> Hash {
        hash_value("rule change", self)
    }
}

impl Genesis {
    /// Returns the parameters of the block after `state`, with the number of changes so far.
    pub fn load_parameters(
        &self,
        state: &dyn StateRead,
    ) -> Result<(u32, Parameters), StorageError> {
        Ok(state.get_row::<ActiveParameters>(&())?.unwrap_or((0, self.parameters)))
    }

    /// Returns whether executors that list no owners serve `owner` (S6). `row` is its row of
    /// [`crate::types::tables::DefaultOwners`].
    pub fn is_default_owner(&self, owner: &AccountId, row: Option<bool>) -> bool {
        row.unwrap_or_else(|| self.is_test_network || self.balances.contains_key(owner))
    }
}
