//! Which batches a restarted watcher reports although they are settled.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::BatchNumber;

/// The progress of a watcher of all batches of one owner.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ResumeState {
    /// The first batch of any owner that has not been read.
    pub next_number: BatchNumber,
    /// The batches with a job that is unread, or selected and not yet counted as settled.
    pub pending_batches: BTreeSet<BatchNumber>,
    pub contradicted_batches: BTreeSet<BatchNumber>,
}

impl ResumeState {
    /// An operator dismisses a contradicted batch by deleting its file of verdicts.
    pub fn includes_batch(&self, number: BatchNumber, has_verdict_file: bool) -> bool {
        number >= self.next_number
            || self.pending_batches.contains(&number)
            || (has_verdict_file && self.contradicted_batches.contains(&number))
    }
}
