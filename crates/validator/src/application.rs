//! The node as consensus sees it: proposes, verifies and executes blocks.

use crate::Node;
use crate::commitments::CommitmentQueue;
use crate::mempool::Selection;
use crate::node::wait_for_condition;
use crate::upgrade::{ActivationSchedule, is_activation_supported};
use futures::future::{join, join_all};
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{Application, Payload, Runtime};
use gerdt_store::Snapshot;
use gerdt_types::certificate::FinalityProof;
use gerdt_types::limits::MAX_BLOCK_BYTES;
use gerdt_types::{
    Block, Height, StateCommitment, StorageError, ValidatorSet, get_encoded_length,
    verify_signatures,
};
use parking_lot::Mutex;
use std::{future::pending, num::NonZeroUsize, sync::Arc, time::Duration};
use tokio::sync::{Notify, Semaphore};

/// The limit on the blocks that are applied ahead of the executed state.
const MAX_SPECULATIVE_BLOCK_COUNT: u64 = 4;
/// How long a leader waits for its parent's state. It leaves the rest of the payload timeout for
/// the selection.
const PARENT_STATE_TIMEOUT: Duration = Duration::from_millis(250);
/// Fewer signatures than this are not worth another thread.
const MIN_SIGNATURES_PER_THREAD: usize = 128;

pub(crate) struct LedgerApplication<E> {
    pub node: Node,
    context: E,
    thread_count: NonZeroUsize,
    commitments: Mutex<CommitmentQueue>,
    commitment_signal: Notify,
    /// Bounds the tasks that apply proposals.
    speculation_permits: Arc<Semaphore>,
    activation: ActivationSchedule,
}

impl<E: Runtime> Application for LedgerApplication<E> {
    fn get_executed_height(&self) -> Height {
        self.node.get_executed_state().get_height()
    }

    async fn propose(&self, ancestors: Vec<Arc<Block>>) -> Option<Payload> {
        let parent = ancestors.last()?.header.clone();
        if let Some(payload) = self.activation.propose_activation(&self.node, &parent) {
            return Some(payload);
        }
        // A header that commits to its parent's state makes that state provable a block sooner.
        // Behind a nearly full block, throughput matters more.
        let is_parent_full =
            get_encoded_length(&ancestors.last()?.transactions) >= MAX_BLOCK_BYTES * 3 / 4;
        let root_timeout =
            if is_parent_full { Duration::ZERO } else { self.get_block_interval() / 2 };
        let (parent_state, _) = join(
            self.run_with_timeout(
                PARENT_STATE_TIMEOUT,
                self.apply_ancestors(ancestors.clone(), parent.height),
            ),
            self.run_with_timeout(root_timeout, self.wait_for_commitment(parent.height)),
        )
        .await;
        let Selection { transactions, drained } =
            (self.select_transactions(ancestors, parent_state.is_some()).await)
                .map_err(|error| self.node.report_fault(error))
                .ok()?;
        let released = self.commitments.lock().release_commitments(self.context.current());
        let state =
            released.filter(|state| state.height > parent.state.height).unwrap_or(parent.state);
        if self.get_executed_height() > parent.height {
            // Another child of the parent is already final.
            return None;
        }
        let mut payload = Payload { state, drained, transactions };
        self.node.get_hooks().alter_payload(&mut payload, parent.height + 1);
        Some(payload)
    }

    /// The ledger skips transactions that the state refuses, so only signatures need a check here.
    async fn verify(&self, block: Arc<Block>, ancestors: Vec<Arc<Block>>) -> bool {
        let state = block.header.state;
        let is_parent_state = ancestors.last().is_some_and(|parent| parent.header.state == state);
        if !is_activation_supported(&block) || !self.verify_block_signatures(block.clone()).await {
            return false;
        }
        self.start_speculation(ancestors.into_iter().chain([block]).collect());
        is_parent_state || self.verify_state(state).await
    }

    async fn get_approved_validators(&self, state_height: Height) -> Option<ValidatorSet> {
        self.node.wait_for_execution(state_height).await;
        match gerdt_ledger::find_approved_validators(&self.node.get_executed_state(), state_height)
        {
            Ok(validators) => return validators,
            Err(error) => self.node.report_fault(error),
        }
        pending().await
    }

    async fn finalize(
        &self,
        block: Arc<Block>,
        proof: Option<FinalityProof>,
    ) -> anyhow::Result<()> {
        let (node, start_time) = (self.node.clone(), self.context.current());
        run_blocking(&self.context, move || {
            node.get_hooks().delay_execution();
            node.get_executor().execute_block(&block, proof)
        })
        .await?;

        let (state, now) = (self.node.get_executed_state(), self.context.current());
        let commitment = StateCommitment { height: state.get_height(), root: state.get_root() };
        let execution_time = now.duration_since(start_time).unwrap_or_default();
        let hold_time = execution_time.saturating_sub(self.get_block_interval() / 2);
        self.commitments.lock().push_commitment(commitment, now, hold_time);
        self.commitment_signal.notify_waiters();
        Ok(())
    }
}

impl<E: Runtime> LedgerApplication<E> {
    pub fn new(context: E, node: Node, thread_count: NonZeroUsize) -> Self {
        Self {
            node,
            context,
            thread_count,
            commitments: Mutex::default(),
            commitment_signal: Notify::new(),
            speculation_permits: Semaphore::new(MAX_SPECULATIVE_BLOCK_COUNT as usize).into(),
            activation: ActivationSchedule::default(),
        }
    }

    fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.node.get_genesis().parameters.block_interval_ms)
    }

    async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.context.sleep(timeout) => None,
        }
    }

    async fn wait_for_commitment(&self, height: Height) {
        let is_computed = || self.commitments.lock().get_latest_height() >= Some(height);
        wait_for_condition(&self.commitment_signal, is_computed).await;
    }

    /// Applies `blocks` in the background, so that execution overlaps the two rounds of votes.
    fn start_speculation(&self, blocks: Vec<Arc<Block>>) {
        if blocks.len() as u64 <= MAX_SPECULATIVE_BLOCK_COUNT
            && let Ok(permit) = self.speculation_permits.clone().try_acquire_owned()
        {
            let node = self.node.clone();
            self.context.child("speculation").shared(true).spawn(|_| async move {
                apply_blocks(&node, blocks);
                drop(permit);
            });
        }
    }

    async fn apply_ancestors(&self, ancestors: Vec<Arc<Block>>, parent_height: Height) {
        self.node
            .wait_for_execution(parent_height.saturating_sub(MAX_SPECULATIVE_BLOCK_COUNT))
            .await;
        let node = self.node.clone();
        run_blocking(&self.context, move || apply_blocks(&node, ancestors)).await;
    }

    async fn select_transactions(
        &self,
        mut ancestors: Vec<Arc<Block>>,
        are_ancestors_applied: bool,
    ) -> Result<Selection, StorageError> {
        let node = self.node.clone();
        run_blocking(&self.context, move || {
            let (mempool, state) = (node.get_mempool(), remove_executed(&node, &mut ancestors));
            match are_ancestors_applied {
                true => mempool.select_transactions(&state, &ancestors),
                false => mempool.select_unchecked_transactions(&ancestors),
            }
        })
        .await
    }

    async fn verify_block_signatures(&self, block: Arc<Block>) -> bool {
        let node = self.node.clone();
        let find_unverified = move || node.get_mempool().record_proposal(&block.transactions);
        let signatures = run_blocking(&self.context, find_unverified).await;
        let chunk_size =
            signatures.len().div_ceil(self.thread_count.get()).max(MIN_SIGNATURES_PER_THREAD);
        let chunks = signatures.chunks(chunk_size).map(<[_]>::to_vec);
        let tasks = chunks.map(|chunk| run_blocking(&self.context, || verify_signatures(chunk)));
        !join_all(tasks).await.contains(&false)
    }

    async fn verify_state(&self, state: StateCommitment) -> bool {
        self.node.wait_for_execution(state.height).await;
        match self.node.get_executor().get_root(state.height) {
            Some(root) => root == state.root,
            // The root predates a restart, so this node abstains. Honest leaders commit to a
            // recent state, so that lasts only until they have executed this node's height.
            None => pending().await,
        }
    }
}

/// Removes the executed blocks from `blocks`, and returns the state that the others follow.
fn remove_executed(node: &Node, blocks: &mut Vec<Arc<Block>>) -> Snapshot {
    let state = node.get_executed_state();
    blocks.retain(|block| block.header.height > state.get_height());
    state
}

/// Caches the results of the unexecuted among `blocks`. Blocking.
fn apply_blocks(node: &Node, mut blocks: Vec<Arc<Block>>) {
    let state = remove_executed(node, &mut blocks);
    if let Err(error) = node.get_mempool().applier.compute_state(&state, &blocks) {
        node.report_fault(error);
    }
}
