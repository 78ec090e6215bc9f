//! Names the rows that a group of claims, timers or leases will read. It affects only speed.

use crate::ledger::Ledger;
use crate::schema::JobStates;
use gerdt_types::tables::*;
use gerdt_types::{JobId, StateRead, Transaction};

/// Enough items to overlap their cache misses, and few enough for their rows to stay cached.
pub const PREFETCH_COUNT: usize = 32;

/// The tables, keyed by job, that each kind of item reads.
pub const LEASE_TABLE_IDS: &[u8] = &[Jobs::ID, JobStates::ID];
pub const TIMER_TABLE_IDS: &[u8] =
    &[Jobs::ID, JobStates::ID, Traces::ID, JobEncodings::ID, Claims::ID, JobSpecs::ID];
const CLAIM_TABLE_IDS: &[u8] =
    &[Jobs::ID, JobStates::ID, Traces::ID, JobEncodings::ID, AccountClaims::ID];

impl Ledger<'_> {
    pub fn prefetch_jobs(&self, ids: impl Iterator<Item = JobId>, table_ids: &[u8]) {
        let keys =
            ids.flat_map(|id| table_ids.iter().map(move |&table_id| encode_prefix(table_id, &id)));
        self.state.prefetch_rows(&Vec::from_iter(keys));
    }

    pub fn prefetch_transactions(&self, transactions: &[Transaction]) {
        let ids = transactions.iter().filter_map(|transaction| transaction.body.action.get_job());
        self.prefetch_jobs(ids, CLAIM_TABLE_IDS);
    }
}
