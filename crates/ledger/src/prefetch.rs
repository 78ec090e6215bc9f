//! Lets the cache misses of several jobs' reads overlap. No state depends on it.

use crate::ledger::Ledger;
use gerdt_types::tables::KeyPart;
use gerdt_types::{JobId, StateRead};

/// The transactions or timers whose rows are prefetched together.
pub const PREFETCH_ITEM_COUNT: usize = 32;

impl Ledger<'_> {
    /// Prefetches the first row of each of `jobs` in the ascending `table_ids`.
    pub fn prefetch_jobs(&self, table_ids: &[u8], mut jobs: Vec<JobId>) {
        jobs.sort_unstable();
        let mut bytes = Vec::new();
        for &table_id in table_ids {
            jobs.iter().for_each(|&job| (table_id, job).write_key(&mut bytes));
        }
        self.state.prefetch_keys(&Vec::from_iter(bytes.chunks(1 + size_of::<JobId>())));
    }
}
