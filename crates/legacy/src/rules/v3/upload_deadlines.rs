//! The tally of validators that had capacity for an upload and did not get it, under version 3.
//!
//! Height alone says nothing against an uploader: validators may have refused it, discarded its
//! result or censored the acknowledgements. One of f+1 reports is honest, and an honest validator
//! never reports a shard that it holds.

use crate::rules::ledger::{Ledger, Plan, PlanResult, Result};
use crate::types::storage::{
    AcknowledgementGroup, EncodingNumber, GROUP_SIZE, get_group_bit, list_group_members,
};
use crate::types::tables::{AcknowledgementGroups, Encodings, MissingShardReports};
use crate::types::{PublicKey, Refusal, hash_value, validate_range};

impl Ledger<'_> {
    /// The transaction is free, so it must add at least one report.
    pub fn plan_missing_shard_report<'t>(
        &self,
        signer: PublicKey,
        groups: &'t [(u64, u64)],
    ) -> PlanResult<'t> {
        validate_range("the protocol version", self.protocol_version.into(), 3..=3)?;
        let holder_index = self.validate_holder_statement(signer, groups)?;
        for &(group_index, bits) in groups {
            let (group, reports) = self.load_group_reports(group_index)?;
            if bits & group.get_reportable_bits(&reports, holder_index) != 0 {
                let plan = Plan::new(move |ledger| {
                    groups.iter().try_for_each(|&group| ledger.report_group(holder_index, group))
                });
                let conflict_key = Some(hash_value("missing shard slot", &(signer, group_index)));
                return Ok(Plan { conflict_key, ..plan });
            }
        }
        Err(Refusal::Duplicate)?
    }

    /// Starts the tally of encoding `number` again, for its next uploader.
    pub fn clear_missing_shard_reports(&mut self, number: EncodingNumber) -> Result<()> {
        let group_index = number / GROUP_SIZE;
        if let Some(mut reports) = self.get_row::<MissingShardReports>(&group_index)? {
            reports.iter_mut().for_each(|bits| *bits &= !get_group_bit(number));
            self.put_row::<MissingShardReports>(&group_index, &reports);
        }
        Ok(())
    }

    fn load_group_reports(&self, group_index: u64) -> Result<(AcknowledgementGroup, Vec<u64>)> {
        Ok((
            self.get_row::<AcknowledgementGroups>(&group_index)?.unwrap_or_default(),
            self.get_row::<MissingShardReports>(&group_index)?.unwrap_or_default(),
        ))
    }

    fn report_group(&mut self, holder_index: usize, (group_index, bits): (u64, u64)) -> Result<()> {
        let (group, mut reports) = self.load_group_reports(group_index)?;
        let new_bits = bits & group.get_reportable_bits(&reports, holder_index);
        if new_bits == 0 {
            return Ok(());
        }
        reports.resize(reports.len().max(holder_index + 1), 0);
        reports[holder_index] |= new_bits;
        self.put_row::<MissingShardReports>(&group_index, &reports);
        for number in list_group_members(group_index, new_bits) {
            // An acknowledgement withdraws its holder's report.
            let standing_reports = reports.iter().enumerate().filter(|&(index, bits)| {
                bits & group.get_awaited_bits(index) & get_group_bit(number) != 0
            });
            if standing_reports.count() == self.validators.get_max_faulty_count() + 1 {
                self.update_encoding(number, |encoding| encoding.is_overdue = true)?;
                self.schedule_reassignment(number, &self.get_existing_row::<Encodings>(&number)?)?;
            }
        }
        Ok(())
    }
}
