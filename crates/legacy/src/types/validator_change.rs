//! Changes of the validator set (V1-V4).

use crate::types::tables::ActiveValidators;
use crate::types::{
    Genesis, Hash, Height, MAX_VALIDATOR_COUNT, Refusal, StateRead, StorageError, TableRead,
    ValidatorInfo, ValidatorSet, hash_value, validate_range,
};
use std::{borrow::Cow, collections::BTreeSet};

wire_types! {
    /// A set that a quorum of its predecessor has approved.
    pub struct ApprovedValidators {
        pub height: Height,
        pub validators: ValidatorSet,
    }
}

impl ValidatorSet {
    /// Returns the digest by which operators compare a proposed set.
    pub fn compute_digest(&self) -> Hash {
        hash_value("validator set", self)
    }

    /// Returns whether this set has the operator key and the addresses of `member`. Other addresses
    /// may mean another machine, with an empty disk.
    pub fn has_node(&self, member: &ValidatorInfo) -> bool {
        self.0.iter().any(|own| {
            (own.operator_key, &own.peer_address, &own.rpc_url)
                == (member.operator_key, &member.peer_address, &member.rpc_url)
        })
    }

    /// Checks that the members that `next` takes over unchanged are a quorum of `next` (V2). Any
    /// other member is down until it has synced or restarted.
    pub fn validate_successor(&self, next: &Self) -> Result<(), Refusal> {
        let count = next.0.len() as u64;
        validate_range("the validator count", count, 1..=MAX_VALIDATOR_COUNT as u64)?;
        let unchanged_count = self.0.iter().filter(|member| next.0.contains(member)).count();
        let range = next.get_quorum_count() as u64..=count;
        validate_range("the number of unchanged validators", unchanged_count as u64, range)
    }
}

impl Genesis {
    /// Returns the sizes of the sets that may have been current since `start_height`, which are the
    /// shard counts of the encodings from that time. `changes` lead to the current set.
    pub fn list_shard_counts(
        &self,
        changes: &[(u32, ApprovedValidators)],
        start_height: Height,
    ) -> BTreeSet<u16> {
        let sets =
            [&self.validators].into_iter().chain(changes.iter().map(|row| &row.1.validators));
        // A change takes effect within two epochs.
        let end_heights =
            changes.iter().map(|row| row.1.height + 2 * self.parameters.epoch_length_blocks);
        let pairs = sets.zip(end_heights.chain([Height::MAX]));
        pairs.filter(|pair| pair.1 >= start_height).map(|pair| pair.0.0.len() as u16).collect()
    }

    /// Returns the validators of the block after `state`, with the number of changes so far.
    pub fn load_validators(
        &self,
        state: &dyn StateRead,
    ) -> Result<(u32, Cow<'_, ValidatorSet>), StorageError> {
        Ok(match state.get_row::<ActiveValidators>(&())? {
            Some((set_index, validators)) => (set_index, Cow::Owned(validators)),
            None => (0, Cow::Borrowed(&self.validators)),
        })
    }
}
