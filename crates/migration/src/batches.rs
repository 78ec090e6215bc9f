//! Batches.

use crate::steps::{Migrator, decode_rows};
use crate::{Result, old_tables as old, recode_value};
use gerdt_legacy::types::late_close::format_confirmation_id;
use gerdt_types::late_close::ALL_PROGRAMS;
use gerdt_types::tables::{Batches, RuleChangeHeights};
use gerdt_types::{
    AccountId, Amount, Batch, BatchSpec, Hash, Row, TableRead, Termination, hash_name,
};

/// The step of the jobs marks a batch as aborted, and removes its placeholders.
pub fn convert_batches(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for (number, batch) in decode_rows::<old::Batches>(rows)? {
        let (owner, spec): (AccountId, _) = (recode_value(&batch.owner)?, batch.spec);
        let is_cancelled = migrator.parent.get_row::<old::CancelledBatches>(&number)?.is_some();
        let confirmation_key = (owner, owner, hash_name(&format_confirmation_id(number)));
        let confirmation = migrator.parent.get_row::<old::Transfers>(&confirmation_key)?;
        let batch = Batch {
            owner,
            spec: BatchSpec {
                name: spec.name,
                machine_version: spec.machine_version,
                job_count: spec.job_count,
                total_limit: Amount(spec.total_limit.0),
                jobs_digest: Hash(spec.jobs_digest.0),
                verifiers: recode_value(&spec.verifiers)?,
            },
            created_height: batch.created_height,
            added_count: batch.added_count,
            settled_count: batch.settled_count,
            escrow: Amount(batch.escrow.0),
            total_payout: Amount(batch.total_payout.0),
            end_index: spec.job_count,
            termination: is_cancelled.then_some(Termination::Cancelled),
            allows_late_close: confirmation.is_some(),
        };
        migrator.ledger.put_row::<Batches>(&number, &batch);
        migrator.append_declaration(owner, number)?;
    }
    Ok(())
}

/// The activation of version 5 has delayed windows like a rule change.
pub fn convert_activation_height(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for ((), first_height) in decode_rows::<old::Version5Heights>(rows)? {
        let height = migrator.ledger.get_row::<RuleChangeHeights>(&ALL_PROGRAMS)?.unwrap_or(0);
        migrator.ledger.put_row::<RuleChangeHeights>(&ALL_PROGRAMS, &height.max(first_height - 1));
    }
    Ok(())
}
