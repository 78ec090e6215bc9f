//! The packs and indexes of datasets and data files (`docs/reference/datasets.md`).
//!
//! They are dispersed, checked, repaired and handed over like results. Nobody can recompute them, so
//! each is checked by validators, and a stored one is never deleted.

use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, require_condition};
use crate::schema::RetentionTimers;
use gerdt_types::data::{
    DATA_UPLOAD_BLOCKS, DataEncoding, DataName, FIRST_DATA_NUMBER, MAX_INDEX_BYTES, MAX_PACK_BYTES,
    MAX_REGISTERED_COUNT, RECENT_DATASET_COUNT,
};
use gerdt_types::storage::{EncodingNumber, EncodingSubject, ResultEncoding};
use gerdt_types::tables::{
    DataEncodings, DataFiles, DataIndexes, Encodings, NextDataNumbers, RecentDatasets,
};
use gerdt_types::{AccountId, Amount, JobSpec, Refusal, validate_range};
use std::collections::BTreeSet;

impl Ledger<'_> {
    /// Registers those of `encodings` that are new, and charges only for them.
    pub fn plan_data_registration(
        &self,
        account: AccountId,
        encodings: &[DataEncoding],
    ) -> PlanResult<'static> {
        let max_count = MAX_REGISTERED_COUNT as u64;
        validate_range("the number of encodings", encodings.len() as u64, 1..=max_count)?;
        // A handover protects only the shard counts that validator sets have had.
        let validator_count = self.validators.0.len() as u64;
        let (mut ids, mut new_encodings) = (BTreeSet::new(), Vec::new());
        for encoding in encodings {
            let max_bytes = encoding.indexed_name.map_or(MAX_PACK_BYTES, |_| MAX_INDEX_BYTES);
            validate_range("size_bytes", encoding.size_bytes, 1..=max_bytes)?;
            let id = encoding.compute_id();
            if ids.insert(id) && !self.has_row::<DataEncodings>(&id)? {
                let shard_count = encoding.shards.shard_count.into();
                validate_range("shard_count", shard_count, validator_count..=validator_count)?;
                new_encodings.push((id, *encoding));
            }
        }
        require_condition(!new_encodings.is_empty(), Refusal::Duplicate)?;

        let fees = new_encodings.iter().map(|row| self.rules.compute_data_fee(row.1.size_bytes).0);
        let (fee, first_id) = (Amount(fees.fold(0, u64::saturating_add)), new_encodings[0].0);
        let plan = Plan::new(move |ledger| {
            let mut number = ledger.get_row::<NextDataNumbers>(&())?.unwrap_or(FIRST_DATA_NUMBER);
            for (id, encoding) in new_encodings {
                ledger.put_row::<Encodings>(&number, &encoding.create_row(account, ledger.height));
                ledger.put_row::<DataEncodings>(&id, &number);
                ledger
                    .put_row::<RetentionTimers>(&(ledger.height + DATA_UPLOAD_BLOCKS, number), &());
                ledger.set_pending_bit(number, true)?;
                number += 1;
            }
            ledger.put_row::<NextDataNumbers>(&(), &number);
            ledger.charge_fee(&account, fee)
        });
        Ok(Plan { debit: fee, conflict_key: Some(first_id), ..plan })
    }

    /// Follows the dispersal of a pack or an index, which starts its check, or its validation.
    pub fn advance_data_encoding(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        self.set_check_bit(number, encoding.is_unchecked())?;
        if encoding.is_unchecked() {
            let deadline_height = encoding.created_height + DATA_UPLOAD_BLOCKS;
            self.delete_row::<RetentionTimers>(&(deadline_height, number));
        } else if let EncodingSubject::Index { name, owner } = encoding.subject
            && !self.has_row::<DataIndexes>(&name.compute_key())?
        {
            self.put_row::<DataIndexes>(&name.compute_key(), &number);
            if let DataName::Dataset(_) = name {
                let mut numbers = self.get_row::<RecentDatasets>(&owner)?.unwrap_or_default();
                numbers.insert(0, number);
                numbers.truncate(RECENT_DATASET_COUNT);
                self.put_row::<RecentDatasets>(&owner, &numbers);
            }
        }
        Ok(())
    }

    /// Deletes a pack or an index that was abandoned, or has failed its check.
    pub fn delete_data_encoding(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        let registration =
            DataEncoding::from_row(encoding).expect("the caller has excluded results");
        self.delete_row::<Encodings>(&number);
        self.delete_row::<DataEncodings>(&registration.compute_id());
        match encoding.is_unchecked() {
            true => self.set_check_bit(number, false),
            false => self.set_pending_bit(number, false),
        }
    }

    /// A job that could name unreadable bytes would make its replay endless.
    pub fn validate_stored_data(&self, spec: &JobSpec) -> Result<(), PlanError> {
        for name in spec.list_data_names() {
            let key = name.compute_key();
            let is_stored =
                self.has_row::<DataIndexes>(&key)? || self.has_row::<DataFiles>(&key)?;
            require_condition(is_stored, Refusal::UnknownData(name.get_root()))?;
        }
        Ok(())
    }
}
