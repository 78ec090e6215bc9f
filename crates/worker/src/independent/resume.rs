//! Which batches a restarted watcher reports although they are settled.

use std::collections::BTreeSet;
use std::{fs, path::Path};

use gerdt_client::files::AtomicFile;
use gerdt_types::{BatchNumber, decode, encode};

/// The progress of a watcher of all batches of one owner.
#[derive(Clone, PartialEq)]
pub(super) struct ResumeState {
    /// The first batch of any owner that has not been read.
    pub next_number: BatchNumber,
    /// The batches with a job that is unread, or selected and not yet counted as settled.
    pub pending_batches: BTreeSet<BatchNumber>,
    pub contradicted_batches: BTreeSet<BatchNumber>,
}

impl ResumeState {
    pub fn load_file(path: &Path) -> Option<Self> {
        let fields = fs::read(path).ok().and_then(|bytes| decode(&bytes).ok());
        if fields.is_none() && path.exists() {
            tracing::warn!(?path, "cannot load the progress; settled batches are not reported");
        }
        let (next_number, pending_batches, contradicted_batches) = fields?;
        Some(Self { next_number, pending_batches, contradicted_batches })
    }

    pub fn save_file(&self, path: &Path) {
        let bytes = encode(&(self.next_number, &self.pending_batches, &self.contradicted_batches));
        let result = AtomicFile::create(path)
            .and_then(|file| file.commit(|output| output.write_all(&bytes)));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot save the progress in data_dir");
        }
    }

    /// An operator dismisses a contradicted batch by deleting its file of verdicts.
    pub fn includes_batch(&self, number: BatchNumber, has_verdict_file: bool) -> bool {
        number >= self.next_number
            || self.pending_batches.contains(&number)
            || (has_verdict_file && self.contradicted_batches.contains(&number))
    }
}
