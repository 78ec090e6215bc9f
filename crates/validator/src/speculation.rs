//! Applies each block at most once, whether a leader or final execution asks first.

use gerdt_ledger::{Overlay, apply_block};
use gerdt_store::Snapshot;
use gerdt_types::{Block, Changes, Genesis, Hash, Height, StateRead, StorageError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// The writes of a block, and how long computing them took.
#[derive(Clone)]
pub(crate) struct AppliedBlock {
    pub changes: Arc<Changes>,
    pub execution_time: Duration,
}

type BlockResult = Result<AppliedBlock, StorageError>;
/// A second caller waits here while the first applies the block.
type ResultCell = Arc<OnceLock<BlockResult>>;

/// The changes of blocks that are not committed yet. All methods block.
pub(crate) struct BlockApplier {
    genesis: Arc<Genesis>,
    results: Mutex<BTreeMap<(Height, Hash), ResultCell>>,
}

impl BlockApplier {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self { genesis, results: Mutex::default() }
    }

    /// Returns the changes of `block`. Its hash determines `parent_state`, and so the result.
    pub fn compute_changes(&self, parent_state: &dyn StateRead, block: &Block) -> BlockResult {
        let key = (block.header.height, block.header.compute_hash());
        let cell = self.results.lock().entry(key).or_default().clone();
        let apply = || {
            let start = Instant::now();
            let changes = Arc::new(apply_block(&self.genesis, parent_state, block)?);
            Ok(AppliedBlock { changes, execution_time: start.elapsed() })
        };
        cell.get_or_init(apply).clone()
    }

    /// Returns the state after `blocks`, the consecutive blocks that follow `state`.
    pub fn compute_state(
        &self,
        state: &Snapshot,
        blocks: &[Arc<Block>],
    ) -> Result<Arc<dyn StateRead + Send + Sync>, StorageError> {
        let mut state: Arc<dyn StateRead + Send + Sync> = Arc::new(state.clone());
        for block in blocks {
            let changes = self.compute_changes(&state, block)?.changes;
            state = Arc::new(Overlay::new(state, changes));
        }
        Ok(state)
    }

    /// Drops the results of blocks below `height`, orphaned ones included.
    pub fn remove_older(&self, height: Height) {
        self.results.lock().retain(|(block_height, _), _| *block_height >= height);
    }
}
