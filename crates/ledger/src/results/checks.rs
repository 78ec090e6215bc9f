//! The validators' verdicts on whether a dispersed encoding yields its result (R12).
//!
//! A holder can verify only its own shard. Decoding f+1 shards and encoding them again has the same
//! outcome whichever shards are chosen, so f+1 equal verdicts include a right one.

use crate::ledger::{Ledger, Plan, PlanResult, Result};
use gerdt_types::storage::{
    EncodingCheckGroup, EncodingNumber, GROUP_SIZE, count_holder_bits, get_group_bit,
    list_group_members, set_holder_bits,
};
use gerdt_types::tables::{EncodingChecks, Encodings};
use gerdt_types::{PublicKey, Refusal, TableRead, hash_value};

impl Ledger<'_> {
    /// Starts or ends the check of encoding `number`. A group exists only while it has a check.
    pub fn set_check_bit(&mut self, number: EncodingNumber, is_open: bool) -> Result<()> {
        let (group_index, bit) = (number / GROUP_SIZE, get_group_bit(number));
        let mut group = self.get_row::<EncodingChecks>(&group_index)?.unwrap_or_default();
        if (group.pending_bits & bit != 0) != is_open {
            group.pending_bits ^= bit;
            group.opened_height = if is_open { self.height } else { group.opened_height };
            self.set_row::<EncodingChecks>(
                &group_index,
                (group.pending_bits != 0).then_some(&group),
            );
        }
        Ok(())
    }

    /// The transaction is free, so it must add at least one verdict.
    pub fn plan_encoding_attestation(
        &self,
        signer: PublicKey,
        group_index: u64,
        valid_bits: u64,
        invalid_bits: u64,
    ) -> PlanResult<'static> {
        let holder_index = self.require_holder_index(signer)?;
        let mut group = self.get_row::<EncodingChecks>(&group_index)?.unwrap_or_default();
        let new_bits = (valid_bits | invalid_bits) & group.get_awaited_bits(holder_index);
        if new_bits == 0 {
            Err(Refusal::Duplicate)?;
        }
        let plan = Plan::new(move |ledger| {
            set_holder_bits(&mut group.valid_bits, holder_index, new_bits & valid_bits);
            set_holder_bits(&mut group.invalid_bits, holder_index, new_bits & !valid_bits);
            ledger.put_row::<EncodingChecks>(&group_index, &group);
            list_group_members(group_index, new_bits)
                .try_for_each(|number| ledger.tally_verdicts(number, &group))
        });
        Ok(Plan { conflict_key: Some(hash_value("check slot", &(signer, group_index))), ..plan })
    }

    fn tally_verdicts(&mut self, number: EncodingNumber, group: &EncodingCheckGroup) -> Result<()> {
        let (faulty_count, height) = (self.validators.get_max_faulty_count(), self.height);
        if count_holder_bits(&group.valid_bits, number) > faulty_count {
            self.update_encoding(number, |encoding| encoding.validated_height = Some(height))?;
        } else if count_holder_bits(&group.invalid_bits, number) > faulty_count {
            let encoding = self.get_existing_row::<Encodings>(&number)?;
            self.delete_encoding(number, &encoding)?;
            // If it was a verifier's, that verifier owes the result again (R8).
            encoding.get_job().map(|job| self.schedule_deadline_if_settled(job)).transpose()?;
        }
        Ok(())
    }

    /// Follows a change of the holders, whose indexes the verdicts refer to.
    pub fn restart_checks(&mut self) -> Result<()> {
        for (group_index, group) in self.state.scan_rows::<EncodingChecks>(&(), usize::MAX)? {
            let (opened_height, pending_bits) = (self.height, group.pending_bits);
            let group = EncodingCheckGroup { opened_height, pending_bits, ..Default::default() };
            self.put_row::<EncodingChecks>(&group_index, &group);
        }
        Ok(())
    }
}
