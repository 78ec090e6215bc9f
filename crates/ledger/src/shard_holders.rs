//! Which validator holds which shard (R6), and the tally of their acknowledgements (R2).
//!
//! An acknowledgement is one bit, in the transaction and in the state.

use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result};
use gerdt_types::storage::{
    AcknowledgementGroup, EncodingNumber, GROUP_SIZE, MAX_ACKNOWLEDGED_GROUP_COUNT, ShardHolder,
    can_survive_faults, get_group_bit, list_group_members, set_holder_bits,
};
use gerdt_types::tables::{AcknowledgementGroups, Encodings, HolderGenerations, ShardHolders};
use gerdt_types::{
    PublicKey, Refusal, TableRead, ValidatorIndex, ValidatorInfo, ValidatorSet, hash_value,
    validate_range,
};

/// Orders `validators` so that as many as possible keep their index in `old_holders`. A validator
/// whose index changes has to rebuild every shard.
fn assign_holders(old_holders: &[ShardHolder], validators: &ValidatorSet) -> Vec<ShardHolder> {
    let mut slots = vec![None; validators.0.len()];
    let mut unassigned = Vec::new();
    for ValidatorInfo { operator_key, rpc_url, .. } in validators.0.iter().rev() {
        let holder = ShardHolder { operator_key: *operator_key, rpc_url: rpc_url.clone() };
        let old_index = old_holders.iter().position(|old| old.operator_key == *operator_key);
        match old_index.and_then(|index| slots.get_mut(index)) {
            Some(slot) => *slot = Some(holder),
            None => unassigned.push(holder),
        }
    }
    slots.into_iter().filter_map(|slot| slot.or_else(|| unassigned.pop())).collect()
}

impl Ledger<'_> {
    /// Follows the validator set. An index that changes its holder loses its acknowledgements.
    pub fn update_shard_holders(&mut self) -> Result<()> {
        let old_holders = self.get_row::<ShardHolders>(&())?.unwrap_or_default();
        let holders = assign_holders(&old_holders, &self.validators);
        if holders == old_holders {
            return Ok(());
        }
        // The number of holders determines the shards for which an acknowledgement stands.
        let is_reassigned = holders.len() != old_holders.len();
        let changed_indexes = (0..old_holders.len())
            .filter(|&index| is_reassigned || holders.get(index) != old_holders.get(index));
        self.drop_acknowledgements(&old_holders, Vec::from_iter(changed_indexes))?;
        self.restart_checks()?;
        self.put_row::<ShardHolders>(&(), &holders);
        self.shard_holders = holders.into();
        Ok(())
    }

    /// Drops the pending acknowledgements of the holders that have moved since the set `previous`.
    /// Their new machines may have empty disks, although the holder's `rpc_url` is the same.
    pub fn drop_moved_acknowledgements(&mut self, previous: &ValidatorSet) -> Result<()> {
        let holders = self.get_row::<ShardHolders>(&())?.unwrap_or_default();
        let moved_members = previous.0.iter().filter(|member| !self.validators.has_node(member));
        let find_index = |member: &ValidatorInfo| {
            holders.iter().position(|holder| holder.operator_key == member.operator_key)
        };
        self.drop_acknowledgements(&holders, moved_members.filter_map(find_index).collect())
    }

    /// Clears the bits of those of `holders` at `indexes`. It also raises their generations, because
    /// anyone could send an old acknowledgement again, which would then stand for other shards (R13).
    fn drop_acknowledgements(
        &mut self,
        holders: &[ShardHolder],
        indexes: Vec<usize>,
    ) -> Result<()> {
        for key in indexes.iter().map(|&index| &holders[index].operator_key) {
            let generation = self.get_row::<HolderGenerations>(key)?.unwrap_or(0);
            self.put_row::<HolderGenerations>(key, &(generation + 1));
        }
        for (group_index, mut group) in
            self.state.scan_rows::<AcknowledgementGroups>(&(), usize::MAX)?
        {
            for &index in &indexes {
                if let Some(bits) = group.holder_bits.get_mut(index) {
                    *bits = 0;
                }
            }
            self.ensure_row::<AcknowledgementGroups>(&group_index, &group)?;
        }
        Ok(())
    }

    pub fn require_holder_index(&self, signer: PublicKey) -> Result<usize, PlanError> {
        Ok(self.find_holder_index(signer)?.ok_or(Refusal::NotValidator(signer))?.into())
    }

    pub fn find_holder_index(&self, operator_key: PublicKey) -> Result<Option<ValidatorIndex>> {
        let holders = match self.shard_holders.get() {
            Some(holders) => holders,
            None => {
                let holders = self.get_row::<ShardHolders>(&())?.unwrap_or_default();
                self.shard_holders.get_or_init(|| holders)
            }
        };
        Ok((0..).zip(holders).find(|row| row.1.operator_key == operator_key).map(|row| row.0))
    }

    /// The transaction is free, so it must add at least one acknowledgement.
    pub fn plan_shard_acknowledgement<'t>(
        &self,
        signer: PublicKey,
        generation: u64,
        groups: &'t [(u64, u64)],
    ) -> PlanResult<'t> {
        let max_count = MAX_ACKNOWLEDGED_GROUP_COUNT as u64;
        validate_range("the number of groups", groups.len() as u64, 1..=max_count)?;
        let holder_index = self.require_holder_index(signer)?;
        self.validate_generation(signer, generation)?;
        for &(group_index, bits) in groups {
            let group = self.get_row::<AcknowledgementGroups>(&group_index)?.unwrap_or_default();
            if bits & group.get_awaited_bits(holder_index) != 0 {
                let plan = Plan::new(move |ledger| {
                    groups
                        .iter()
                        .try_for_each(|&group| ledger.acknowledge_group(holder_index, group))
                });
                let conflict_key = Some(hash_value("shard slot", &(signer, group_index)));
                return Ok(Plan { conflict_key, ..plan });
            }
        }
        Err(Refusal::Duplicate)?
    }

    fn acknowledge_group(
        &mut self,
        holder_index: usize,
        (group_index, bits): (u64, u64),
    ) -> Result<()> {
        let mut group = self.get_row::<AcknowledgementGroups>(&group_index)?.unwrap_or_default();
        let new_bits = bits & group.get_awaited_bits(holder_index);
        if new_bits == 0 {
            return Ok(());
        }
        set_holder_bits(&mut group.holder_bits, holder_index, new_bits);
        self.tally_group(group_index, &group, new_bits)
    }

    /// Writes `group`, and marks those of `candidate_bits` as dispersed that have a quorum.
    fn tally_group(
        &mut self,
        group_index: u64,
        group: &AcknowledgementGroup,
        candidate_bits: u64,
    ) -> Result<()> {
        self.put_row::<AcknowledgementGroups>(&group_index, group);
        let holder_count =
            group.holder_bits.iter().filter(|&bits| bits & candidate_bits != 0).count();
        if holder_count < self.validators.get_quorum_count() {
            return Ok(());
        }
        let dispersed_height = Some(self.height);
        for number in list_group_members(group_index, candidate_bits) {
            if group.count_acknowledgements(number) >= self.validators.get_quorum_count()
                && self.admit_encoding(number, group)?
            {
                self.set_pending_bit(number, false)?;
                self.update_encoding(number, |encoding| {
                    encoding.dispersed_height = dispersed_height
                })?;
            }
        }
        Ok(())
    }

    /// Returns whether the quorum that has acknowledged encoding `number` disperses it (R2, R11).
    fn admit_encoding(
        &mut self,
        number: EncodingNumber,
        group: &AcknowledgementGroup,
    ) -> Result<bool> {
        let shard_count = self.get_existing_row::<Encodings>(&number)?.shards.shard_count;
        let (holder_count, indexes) = (self.validators.0.len(), group.list_acknowledgers(number));
        let can_survive = |indexes, faulty_count| {
            can_survive_faults(indexes, holder_count, shard_count, faulty_count)
        };
        // A quorum suffices if each holder has one shard of its own.
        let is_redundant = usize::from(shard_count) == holder_count
            || can_survive(indexes.clone(), self.validators.get_max_faulty_count());
        Ok(is_redundant && self.admit_stored_bytes(indexes, can_survive)?)
    }

    /// Disperses the encodings that a handover has kept pending (R11).
    pub fn review_shard_tallies(&mut self) -> Result<()> {
        for (group_index, group) in
            self.state.scan_rows::<AcknowledgementGroups>(&(), usize::MAX)?
        {
            self.tally_group(group_index, &group, group.pending_bits)?;
        }
        Ok(())
    }

    /// Starts or ends the tally of encoding `number`. A group exists only while it has a tally.
    pub fn set_pending_bit(&mut self, number: EncodingNumber, is_pending: bool) -> Result<()> {
        let (group_index, bit) = (number / GROUP_SIZE, get_group_bit(number));
        let mut group = self.get_row::<AcknowledgementGroups>(&group_index)?.unwrap_or_default();
        group.pending_bits =
            if is_pending { group.pending_bits | bit } else { group.pending_bits & !bit };
        self.set_row::<AcknowledgementGroups>(
            &group_index,
            (group.pending_bits != 0).then_some(&group),
        );

        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_validators(key_bytes: &[u8]) -> ValidatorSet {
        let create_validator = |&byte: &u8| ValidatorInfo {
            name: byte.to_string(),
            operator_key: PublicKey([byte; 32]),
            consensus_key: Vec::new(),
            proof_of_possession: Vec::new(),
            peer_address: String::new(),
            rpc_url: String::new(),
        };
        ValidatorSet(key_bytes.iter().map(create_validator).collect())
    }

    #[test]
    fn a_set_change_moves_at_most_one_holder_per_removal() {
        let old_holders = assign_holders(&[], &create_validators(&[0, 1, 2, 3, 4]));
        for (key_bytes, expected) in [
            (&[0, 1, 2, 3, 4][..], &[0, 1, 2, 3, 4][..]),
            (&[1, 2, 3, 4, 5], &[5, 1, 2, 3, 4]),
            (&[0, 2, 3, 4], &[0, 4, 2, 3]),
            (&[9, 4, 3, 2, 1, 0], &[0, 1, 2, 3, 4, 9]),
        ] {
            let holders = assign_holders(&old_holders, &create_validators(key_bytes));
            assert_eq!(
                Vec::from_iter(holders.iter().map(|holder| holder.operator_key.0[0])),
                expected
            );
        }
    }
}
