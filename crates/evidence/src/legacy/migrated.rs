//! What a bundle of today's format needs for the jobs and runs of an earlier release.

use crate::{EvidenceError, records::Source};
use gerdt_legacy::types as old;
use gerdt_payments::RunOrigin;
use gerdt_types::{
    Amount, BatchNumber, Genesis, JobStatus, LIVE_ROW_VERSION, PaymentSequence, Settlement, decode,
    encode, tables::MigratedRuns,
};
use std::collections::BTreeMap;

/// Returns whether an earlier version of the chain gives `settlement` this status and payout.
pub(crate) fn is_old_settlement(
    genesis: &Genesis,
    limit: Amount,
    status: JobStatus,
    settlement: &Settlement,
) -> bool {
    let Ok(outcome) = decode(&encode(&settlement.outcome)) else { return false };
    (genesis.protocol_version..LIVE_ROW_VERSION).any(|version| {
        encode(&old::settle_outcome(&outcome, old::Amount(limit.0), version))
            == encode(&(status, settlement.payout))
    })
}

/// Returns the runs of batch `number` whose files an earlier release has written.
pub(crate) async fn read_migrated_runs(
    source: &mut impl Source,
    genesis: &Genesis,
    number: BatchNumber,
) -> Result<BTreeMap<PaymentSequence, RunOrigin>, EvidenceError> {
    if genesis.protocol_version >= LIVE_ROW_VERSION {
        return Ok(BTreeMap::new());
    }
    let rows = source.scan_rows::<MigratedRuns>(&number).await?.value.into_iter();
    let get_origin =
        |is_version_3| if is_version_3 { RunOrigin::Version3 } else { RunOrigin::Version4 };
    Ok(rows.map(|((_, sequence), is_version_3)| (sequence, get_origin(is_version_3))).collect())
}
