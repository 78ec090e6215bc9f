//! Encodings and data files. Their bytes stay where they are on the validators' disks.

use crate::steps::{Migrator, decode_rows};
use crate::{Result, old_tables as old, recode_value};
use gerdt_types::storage::{AcknowledgementGroup, EncodingSubject, ResultEncoding, Uploader};
use gerdt_types::tables::{AcknowledgementGroups, Encodings, JobEncodings};
use gerdt_types::{AccountId, Hash, Job, JobId, Row, TableRead};

/// No old rule withdrew the acknowledgements of a lost disk, so validators acknowledge again.
pub fn clear_acknowledgements(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for (index, group) in decode_rows::<old::AcknowledgementGroups>(rows)? {
        let group = AcknowledgementGroup { pending_bits: group.pending_bits, holder_bits: vec![] };
        migrator.ledger.put_row::<AcknowledgementGroups>(&index, &group);
    }
    Ok(())
}

impl Migrator<'_> {
    /// Converts the encodings of the job `id`, whose live `record` is saved.
    pub fn convert_encodings(
        &mut self,
        id: JobId,
        record: &Job,
        verifiers: &[AccountId],
    ) -> Result<()> {
        let (mut dispersed_rows, mut has_pending_encoding) = (Vec::new(), false);
        for ((_, number), ()) in self.parent.scan_rows::<JobEncodings>(&id, usize::MAX)? {
            let row = self.get_old_row::<old::Encodings>(&number)?;
            let uploaders: Vec<Uploader> = recode_value(&row.uploaders)?;
            let encoding = ResultEncoding {
                subject: EncodingSubject::Result(id),
                result_root: Hash(row.result_root.0),
                result_bytes: row.result_bytes,
                shards: recode_value(&row.shards)?,
                created_height: row.created_height,
                uploaders: uploaders.clone(),
                is_overdue: row.is_overdue,
                dispersed_height: None,
                validated_height: row
                    .stored_height
                    .or(Some(row.created_height))
                    .filter(|_| is_agreed(&uploaders, verifiers)),
            };
            self.ledger.put_row::<Encodings>(&number, &encoding);
            has_pending_encoding |= row.stored_height.is_none();
            dispersed_rows.extend(row.stored_height.map(|height| (number, height, uploaders)));
        }
        // The ledger asks validators to check an encoding on which no two parties agree.
        for &(number, height, _) in &dispersed_rows {
            self.ledger.update_encoding(number, |row| row.dispersed_height = Some(height))?;
        }
        let Some(settlement) = &record.settlement else { return Ok(()) };
        // Version 3 kept a fee for other reasons, and its sweep may not have reached this job.
        self.ledger.review_unpaid_fee(id)?;
        let uploaders = Vec::from_iter(dispersed_rows.iter().flat_map(|row| &row.2));
        let has_uploaded = |id: &AccountId| uploaders.iter().any(|row| row.account == *id);
        let is_owed = settlement.outcome.result_bytes > 0 && !verifiers.iter().all(has_uploaded);
        if (has_pending_encoding || is_owed)
            && self.ledger.height < self.ledger.rules.compute_result_end_height(record)
        {
            self.ledger.schedule_result_deadline(id, settlement.height)?;
        }
        Ok(())
    }
}

/// Returns whether `uploaders` have a verifier and another account.
fn is_agreed(uploaders: &[Uploader], verifiers: &[AccountId]) -> bool {
    uploaders.iter().any(|uploader| verifiers.contains(&uploader.account))
        && uploaders.iter().any(|uploader| uploader.account != uploaders[0].account)
}
