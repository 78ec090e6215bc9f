//! The store's trees after one commit, and the log records that restore them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::Changes;

use crate::{
    Snapshot, StoreError,
    node::{PageReference, Tree},
    pages::PageReader,
    segments::SegmentLengths,
    update::apply_changes,
};

/// The first record of the log.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct CheckpointRecord {
    pub height: u64,
    /// In the order of [`Version::get_trees`].
    pub roots: [Option<PageReference>; 3],
    pub segment_lengths: SegmentLengths,
}

/// Every later record of the log. `C` is [`Changes`] or a reference to it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CommitRecord<C> {
    pub height: u64,
    pub state: C,
    pub local: C,
}

impl CommitRecord<Changes> {
    /// Returns one commit with the effect of all `commits`, which hashes each changed node once.
    pub fn merge_commits(commits: Vec<Self>) -> Option<Self> {
        let height = commits.last()?.height;
        let state = commits.iter().flat_map(|commit| commit.state.iter()).collect();
        let local = commits.iter().flat_map(|commit| commit.local.iter()).collect();
        Some(Self { height, state, local })
    }
}

/// Everything that the store holds after one commit.
#[derive(Clone)]
pub struct Version {
    pub height: u64,
    pub state: Tree,
    pub local: Tree,
    /// The state that a sync is assembling. Only checkpoints make it durable.
    pub staged: Tree,
    pub pages: Arc<PageReader>,
    /// The length of the log that restores this version.
    pub log_bytes: u64,
}

impl Version {
    /// `trees` is in the order of [`Version::get_trees`].
    pub fn new(height: u64, trees: [Tree; 3], pages: PageReader) -> Self {
        let [state, local, staged] = trees;
        Self { height, state, local, staged, pages: Arc::new(pages), log_bytes: 0 }
    }

    pub fn apply_commit(
        &mut self,
        height: u64,
        state: &Changes,
        local: &Changes,
    ) -> Result<(), StoreError> {
        self.set_height(height)?;
        self.state = apply_changes(&self.pages, &self.state, state)?;
        self.local = apply_changes(&self.pages, &self.local, local)?;
        Ok(())
    }

    pub fn set_height(&mut self, height: u64) -> Result<(), StoreError> {
        if height < self.height {
            return Err(StoreError::HeightRegression { height, current_height: self.height });
        }
        self.height = height;
        Ok(())
    }

    pub fn get_trees(&self) -> [&Tree; 3] {
        [&self.state, &self.local, &self.staged]
    }

    pub fn get_dirty_bytes(&self) -> u64 {
        self.get_trees().into_iter().flatten().map(|root| root.resident_bytes).sum()
    }

    pub fn create_snapshot(&self, tree: &Tree) -> Snapshot {
        Snapshot { height: self.height, tree: tree.clone(), pages: self.pages.clone() }
    }
}
