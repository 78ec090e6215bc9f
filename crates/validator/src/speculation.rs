//! Applies each block at most once, whether a proposal or final execution asks first.

use gerdt_migration::apply_block;
use gerdt_store::{PreparedCommit, Snapshot, SnapshotReader};
use gerdt_types::{Block, Genesis, Hash, Height, StateCommitment, StorageError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The writes of a block with the state after it, and how long computing them took.
#[derive(Clone)]
pub(crate) struct AppliedBlock {
    pub commit: PreparedCommit,
    pub execution_time: Duration,
    pub tree_time: Duration,
}

/// A second caller waits here while the first applies the block.
type ResultCell = Arc<Mutex<Option<AppliedBlock>>>;

/// The results of blocks that are not committed yet. Its methods may block.
pub(crate) struct BlockApplier {
    genesis: Arc<Genesis>,
    results: Mutex<BTreeMap<(Height, Hash), ResultCell>>,
}

impl BlockApplier {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self { genesis, results: Mutex::default() }
    }

    /// Returns the cell of `block`'s result.
    pub fn get_cell(&self, block: &Block) -> ResultCell {
        let key = (block.header.height, block.header.compute_hash());
        self.results.lock().entry(key).or_default().clone()
    }

    /// Returns the result of `block`. Its hash determines the rows of `parent_state`.
    pub fn apply_block(
        &self,
        parent_state: &Snapshot,
        block: &Block,
    ) -> Result<AppliedBlock, StorageError> {
        let cell = self.get_cell(block);
        let (mut result, start) = (cell.lock(), Instant::now());
        let (changes, execution_time) = match &*result {
            Some(applied) if applied.commit.is_based_on(parent_state) => return Ok(applied.clone()),
            // A checkpoint has replaced the parent's nodes.
            Some(applied) => (applied.commit.get_changes().clone(), applied.execution_time),
            None => {
                let reader = SnapshotReader::new(parent_state.clone());
                (apply_block(&self.genesis, &reader, block)?.into(), start.elapsed())
            }
        };
        let tree_start = Instant::now();
        let commit = parent_state.prepare_commit(block.header.height, changes)?;
        let applied = AppliedBlock { commit, execution_time, tree_time: tree_start.elapsed() };
        Ok(result.insert(applied).clone())
    }

    /// Returns the commitment to the state after `block`, if that is ready. It does not block.
    pub fn find_commitment(&self, block: &Block) -> Option<StateCommitment> {
        let root = self.get_cell(block).try_lock()?.as_ref()?.commit.get_state().get_root();
        Some(StateCommitment { height: block.header.height, root })
    }

    /// Returns the state after `blocks`, the consecutive blocks that follow `state`.
    pub fn compute_state(
        &self,
        state: &Snapshot,
        blocks: &[Arc<Block>],
    ) -> Result<Snapshot, StorageError> {
        blocks.iter().try_fold(state.clone(), |state, block| {
            Ok(self.apply_block(&state, block)?.commit.get_state().clone())
        })
    }

    /// Splits off the results of blocks below `height`, orphaned ones included.
    pub fn remove_older(&self, height: Height) -> impl Sized + use<> {
        let mut results = self.results.lock();
        Vec::from_iter(results.extract_if(.., |(block_height, _), _| *block_height < height))
    }
}
