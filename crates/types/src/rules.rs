//! The rules that validators can change by approval (V5).

use crate::tables::{ActiveParameters, ActiveProtocolParameters};
use crate::{
    AccountId, Amount, Genesis, Hash, Parameters, StateRead, StorageError, TableRead, hash_value,
};
use std::collections::BTreeMap;

/// The initial `verifier_bond` over `min_bond` is at least this.
const MIN_VERIFIER_BOND_FACTOR: u64 = 100;
/// A replay share grows with the quorum, so the bond does too. At the default prices it then admits
/// every step limit of up to 13 hours.
const VERIFIER_BOND_FACTOR_PER_VALIDATOR: u64 = 5;

wire_types! {
    /// The parameters that are not part of the genesis, whose encoding fixes the chain id.
    #[derive(Copy)]
    #[serde(deny_unknown_fields)]
    pub struct ProtocolParameters {
        /// What each watcher key of a verifier posts for all of its claims (W1).
        pub verifier_bond: Amount,
    }

    /// What a quorum of validators changes at once.
    pub struct RuleChange {
        /// The number of earlier changes, so that an approval applies at most once.
        pub index: u32,
        /// Replaces the current parameters.
        pub parameters: Parameters,
        pub protocol_parameters: ProtocolParameters,
        /// Sets or removes the caps of these programs, in steps per second (C9).
        pub program_caps: BTreeMap<Hash, Option<u64>>,
        /// Sets whether executors that list no owners serve these accounts (S6).
        pub default_owners: BTreeMap<AccountId, bool>,
    }
}

impl ProtocolParameters {
    /// Returns the largest replay share of a job with verifiers. A false claim then loses at least
    /// twice what its replay costs.
    pub fn get_max_replay_share(&self) -> Amount {
        Amount(self.verifier_bond.0 / 2)
    }
}

impl RuleChange {
    /// With the current `index` and parameters, its approval is a withdrawal (V6).
    pub fn create_empty(
        index: u32,
        parameters: Parameters,
        protocol_parameters: ProtocolParameters,
    ) -> Self {
        let (program_caps, default_owners) = Default::default();
        Self { index, parameters, protocol_parameters, program_caps, default_owners }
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

    /// Returns the protocol parameters before the first rule change.
    pub fn compute_protocol_parameters(&self) -> ProtocolParameters {
        self.derive_protocol_parameters(self.parameters.min_bond)
    }

    /// Returns the initial protocol parameters that go with `min_bond`.
    pub fn derive_protocol_parameters(&self, min_bond: Amount) -> ProtocolParameters {
        let factor = VERIFIER_BOND_FACTOR_PER_VALIDATOR * self.validators.get_quorum_count() as u64;
        let verifier_bond = min_bond.0.saturating_mul(factor.max(MIN_VERIFIER_BOND_FACTOR));
        ProtocolParameters { verifier_bond: Amount(verifier_bond) }
    }

    /// Returns the protocol parameters of the block after `state`.
    pub fn load_protocol_parameters(
        &self,
        state: &dyn StateRead,
    ) -> Result<ProtocolParameters, StorageError> {
        let row = state.get_row::<ActiveProtocolParameters>(&())?;
        Ok(row.unwrap_or_else(|| self.compute_protocol_parameters()))
    }

    /// Returns whether executors that list no owners serve `owner` (S6). `row` is its row of
    /// [`crate::tables::DefaultOwners`].
    pub fn is_default_owner(&self, owner: &AccountId, row: Option<bool>) -> bool {
        row.unwrap_or_else(|| self.is_test_network || self.balances.contains_key(owner))
    }
}
