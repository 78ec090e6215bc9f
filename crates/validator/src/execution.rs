//! Executes final blocks, with one atomic commit each, and publishes the states they certify.
//!
//! A header commits to the state after an earlier block, normally its parent. So the effects of a
//! transaction become provable when the next block is final.

use crate::archive::PageStore;
use crate::block_metrics::{BlockCost, BlockMetrics};
use crate::certified::{CertifiedState, Publisher};
use crate::changed_keys::ChangedKeys;
use crate::hooks::ValidatorHooks;
use crate::mempool::Mempool;
use crate::node::{Node, wait_for_condition};
use crate::speculation::{AppliedBlock, BlockApplier};
use crate::sync::RetainedStates;
use anyhow::{Context, ensure};
use gerdt_consensus::{Runtime, runtime::run_blocking};
use gerdt_migration::{create_genesis_changes, validate_executable_state};
use gerdt_store::{Disk, Snapshot, Store};
use gerdt_types::ChainPhase;
use gerdt_types::archive::list_new_pages;
use gerdt_types::certificate::FinalityProof;
use gerdt_types::{Block, Changes, Genesis, Hash, Height, StateCommitment};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{collections::BTreeMap, sync::Arc, time::Instant};
use tokio::sync::{Notify, watch};

/// The node-local row that binds a store to its chain.
const CHAIN_ID_KEY: &[u8] = b"chain_id";
/// A subscriber that is further behind than this gets a reply even if nothing changed for it.
const CHANGE_RETENTION_BLOCKS: u64 = 16;
/// A certified state is not served once this many blocks have executed after its certificate.
const MAX_CERTIFICATE_AGE_BLOCKS: u64 = 16;

/// The only writer of the state.
pub(crate) struct StateWriter {
    pub store: Arc<Store>,
    pub archive: PageStore,
    pub applier: BlockApplier,
    pub mempool: Mempool,
    pub publisher: Publisher,
    pub metrics: BlockMetrics,
    pub retained_states: Mutex<RetainedStates>,
    /// Separate, so that no follower can displace the state that a validator downloads.
    pub follower_states: Mutex<RetainedStates>,
    /// The latest durable state. The mempool has already moved to it.
    pub executed_state: watch::Sender<Snapshot>,
    /// Signals each change of `executed_state`.
    pub execution_signal: Notify,
    /// Whether the executed state, and every state that is or will be certified, has the live rows.
    pub is_live: AtomicBool,
    genesis: Arc<Genesis>,
    /// Held while the state changes.
    write_lock: Mutex<()>,
    history: Mutex<History>,
}

/// What recent blocks produced, by height. It starts afresh at each restart.
struct History {
    /// Every state that a future header may commit to.
    snapshots: BTreeMap<Height, Snapshot>,
    changes: BTreeMap<Height, Arc<ChangedKeys>>,
}

impl History {
    fn new(state: Snapshot) -> Self {
        Self { snapshots: [(state.get_height(), state)].into(), changes: BTreeMap::new() }
    }

    /// Splits off what no header after one that commits to `height` needs.
    fn remove_older(&mut self, height: Height) -> Self {
        let snapshots = self.snapshots.split_off(&height);
        let changes = self.changes.split_off(&height.saturating_sub(CHANGE_RETENTION_BLOCKS));
        std::mem::replace(self, Self { snapshots, changes })
    }
}

/// Returns the state in `store`, after committing the genesis state if the store is new.
pub(crate) fn load_state(store: &Store, genesis: &Genesis) -> anyhow::Result<Snapshot> {
    let chain_id = genesis.compute_chain_id();
    let Some(stored_chain_id) = store.get_local(CHAIN_ID_KEY)? else {
        let local = Changes::from([(CHAIN_ID_KEY.to_vec(), Some(chain_id.0.to_vec()))]);
        return Ok(store.commit(0, &create_genesis_changes(genesis)?, &local)?);
    };
    ensure!(
        stored_chain_id == chain_id.0,
        "data_dir belongs to chain {}, but the genesis defines chain {chain_id}",
        hex::encode(stored_chain_id)
    );
    Ok(store.get_snapshot())
}

/// Writes the store's checkpoints beside block execution. All validators reach the store's limits
/// at about the same height, so checkpoints inside commits would stall the whole chain.
pub(crate) async fn run_checkpoints(context: impl Runtime, node: Node) {
    let StateWriter { store, execution_signal, .. } = node.get_writer();
    loop {
        wait_for_condition(execution_signal, || store.is_checkpoint_due()).await;
        let (store, start) = (store.clone(), Instant::now());
        if let Err(error) = run_blocking(&context, move || store.write_checkpoint()).await {
            return node.report_fault(error);
        }
        node.get_writer().metrics.record_checkpoint(start.elapsed());
    }
}

impl StateWriter {
    pub fn new(
        genesis: Arc<Genesis>,
        store: Arc<Store>,
        archive_disk: Arc<dyn Disk>,
        hooks: Arc<dyn ValidatorHooks>,
    ) -> anyhow::Result<Self> {
        let state = load_state(&store, &genesis)?;
        // Under an old genesis, the state at height 0 only awaits a state sync.
        if state.get_height() > 0 {
            validate_executable_state(&genesis, &state)?;
        }
        let applier = BlockApplier::new(genesis.clone());
        Ok(Self {
            is_live: (genesis.load_phase(&state)? == ChainPhase::Live).into(),
            mempool: Mempool::new(genesis.clone(), store.clone(), hooks)?,
            genesis,
            applier,
            store,
            archive: PageStore::open(archive_disk).context("cannot open the archive")?,
            publisher: Publisher::default(),
            metrics: BlockMetrics::new(),
            retained_states: Mutex::default(),
            follower_states: Mutex::default(),
            executed_state: watch::Sender::new(state.clone()),
            execution_signal: Notify::new(),
            write_lock: Mutex::new(()),
            history: Mutex::new(History::new(state)),
        })
    }

    /// Returns the state root at `height`, unless that is pruned or older than this process.
    pub fn get_root(&self, height: Height) -> Option<Hash> {
        self.history.lock().snapshots.get(&height).map(Snapshot::get_root)
    }

    /// Applies the final `block` durably. It ignores a block that a state sync has overtaken.
    pub fn execute_block(&self, block: &Block, proof: Option<FinalityProof>) -> anyhow::Result<()> {
        let _write_guard = self.write_lock.lock();
        let (height, parent_state) = (block.header.height, self.executed_state.borrow().clone());
        if height != parent_state.get_height() + 1 {
            return Ok(());
        }
        let publication_start = Instant::now();
        // The first headers repeat the genesis header's commitment, which is not a state root.
        if block.header.state.height > 0 {
            self.certify_state(block.header.state, proof)?;
        }
        let publication_time = publication_start.elapsed();

        let AppliedBlock { commit, execution_time, tree_time } =
            self.applier.apply_block(&parent_state, block)?;
        let (changes, commit_start) = (commit.get_changes(), Instant::now());
        self.archive
            .write_pages(&list_new_pages(changes)?)
            .context("cannot write to the archive")?;
        let state = self.store.commit_prepared(&commit)?;
        let changed_keys = Arc::new(ChangedKeys::new(changes));
        // Freeing the old states takes milliseconds, so it waits until the new one is visible.
        let _expired_results = self.applier.remove_older(height - 1);
        let _expired_history = {
            let mut history = self.history.lock();
            history.snapshots.insert(height, state.clone());
            history.changes.insert(height, changed_keys);
            history.remove_older(block.header.state.height)
        };
        let mempool_start = Instant::now();
        self.mempool.record_execution(block, changes, state.clone())?;
        self.set_executed_state(state)?;
        let cost = BlockCost {
            changed_row_count: changes.len(),
            publication_time,
            execution_time,
            tree_time,
            commit_time: mempool_start - commit_start,
            mempool_time: mempool_start.elapsed(),
        };
        self.metrics.record_block(block, &cost);
        Ok(())
    }

    /// Runs `install` between two blocks, and continues from the state that it leaves.
    pub fn replace_state(
        &self,
        install: impl FnOnce(&Store) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let _write_guard = self.write_lock.lock();
        install(&self.store)?;
        let state = self.store.get_snapshot();
        *self.history.lock() = History::new(state.clone());
        self.mempool.replace_state(state.clone())?;
        self.set_executed_state(state)
    }

    /// A state sync, or a catch-up over blocks without their own certificates, publishes nothing.
    /// The node must not then count as caught up while it still serves the state from before.
    fn set_executed_state(&self, state: Snapshot) -> anyhow::Result<()> {
        self.publisher
            .withdraw_state(state.get_height().saturating_sub(MAX_CERTIFICATE_AGE_BLOCKS));
        self.retained_states.lock().record_execution(&state);
        self.follower_states.lock().record_execution(&state);
        self.executed_state.send_replace(state);
        self.update_liveness()?;
        self.execution_signal.notify_waiters();
        Ok(())
    }

    fn update_liveness(&self) -> anyhow::Result<()> {
        if self.is_live.load(Ordering::Acquire) {
            return Ok(());
        }
        let published = self.publisher.latest.borrow().as_ref().map(|state| state.snapshot.clone());
        let oldest = self.history.lock().snapshots.values().next().cloned();
        for state in published.iter().chain(&oldest) {
            if self.genesis.load_phase(state)? != ChainPhase::Live {
                return Ok(());
            }
        }
        tracing::info!("the chain has finished its migration");
        self.is_live.store(true, Ordering::Release);
        Ok(())
    }

    fn certify_state(
        &self,
        commitment: StateCommitment,
        proof: Option<FinalityProof>,
    ) -> anyhow::Result<()> {
        let StateCommitment { height, root } = commitment;
        let history = self.history.lock();
        let Some(snapshot) = history.snapshots.get(&height).cloned() else { return Ok(()) };
        ensure!(
            snapshot.get_root() == root,
            "the state root at height {height} is {}, but a quorum certified {root}; check this \
             binary's version, then delete data_dir to restore the state from peers",
            snapshot.get_root()
        );
        let recent_changes =
            history.changes.range(..=height).rev().map(|(_, changes)| changes.clone()).collect();
        drop(history);
        if let Some(finality) = proof {
            self.publisher.publish_state(CertifiedState { snapshot, finality, recent_changes });
        }
        Ok(())
    }
}
