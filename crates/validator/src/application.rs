//! The node as consensus sees it: proposes, verifies and executes blocks.
//!
//! Every validator applies a proposal in memory while it votes on it. So the next header can commit
//! to that state before the block is final, and final execution only writes the result.

use crate::Node;
use crate::mempool::Selection;
use crate::signatures::SignedDigest;
use crate::upgrade::{
    ActivationSchedule, find_frozen_version, load_live_version, validate_frozen_block,
    validate_live_block,
};
use futures::future::join_all;
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{Application, Payload, Runtime};
use gerdt_migration::MIN_EXECUTABLE_PROTOCOL_VERSION;
use gerdt_store::Snapshot;
use gerdt_types::certificate::FinalityProof;
use gerdt_types::{Block, Height, StateCommitment, StorageError, ValidatorSet, verify_signatures};
use std::{future::pending, num::NonZeroUsize, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// The limit on the blocks that are applied ahead of the executed state. A voter must apply as many
/// as a leader may, or it could wait for a block that is never final without its vote.
const MAX_SPECULATIVE_BLOCK_COUNT: u64 = 4;
/// How long a leader waits for the state of its parent, and then for that of its grandparent. With
/// the latter, validators vote on one block while they apply the previous one, so a full block takes
/// the longer of the two times and not their sum (journal/block-pipeline.md). The timeouts leave the
/// rest of the payload timeout for the selection.
const STATE_TIMEOUTS: [Duration; 2] = [Duration::from_millis(30), Duration::from_millis(90)];
/// Fewer signatures than this are not worth another thread.
const MIN_SIGNATURES_PER_THREAD: usize = 128;

pub(crate) struct LedgerApplication<E> {
    pub node: Node,
    context: E,
    thread_count: NonZeroUsize,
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
        let state = self.wait_for_recent_state(parent.height, &ancestors).await;
        // A quorum has computed the parent's commitment. So a slow leader sheds no load for its own
        // sake, which would cost the whole chain a block.
        let state = if state.height > parent.state.height { state } else { parent.state };
        let Selection { transactions, drained } =
            (self.select_transactions(ancestors, state.height).await)
                .map_err(|error| self.node.report_fault(error))
                .ok()?;
        if self.get_executed_height() > parent.height {
            // Another child of the parent is already final.
            return None;
        }
        let mut payload = Payload { state, drained, transactions };
        self.node.get_hooks().alter_payload(&mut payload, parent.height + 1);
        Some(payload)
    }

    /// The ledger skips transactions that the state refuses, so this checks only versions, cost and signatures.
    async fn verify(&self, block: Arc<Block>, ancestors: Vec<Arc<Block>>) -> bool {
        let state = block.header.state;
        let is_parent_state = ancestors.last().is_some_and(|parent| parent.header.state == state);
        if !self.verify_transactions(block.clone(), ancestors.clone()).await {
            return false;
        }
        self.start_speculation(ancestors.iter().cloned().chain([block]).collect());
        is_parent_state || self.compute_commitment(state.height, ancestors).await == state
    }

    async fn get_approved_validators(
        &self,
        state_height: Height,
        ancestors: Vec<Arc<Block>>,
    ) -> Option<ValidatorSet> {
        let state = self.compute_state(state_height, ancestors).await;
        match gerdt_ledger::find_approved_validators(&state, state_height) {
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
        if self.node.get_genesis().protocol_version < MIN_EXECUTABLE_PROTOCOL_VERSION {
            // The first blocks need rules that this binary lacks, so only a state sync passes them.
            self.node.wait_for_execution(1).await;
        }
        let node = self.node.clone();
        run_blocking(&self.context, move || {
            node.get_hooks().delay_execution();
            node.get_writer().execute_block(&block, proof)
        })
        .await
    }
}

impl<E: Runtime> LedgerApplication<E> {
    pub fn new(context: E, node: Node, thread_count: NonZeroUsize) -> Self {
        Self {
            node,
            context,
            thread_count,
            speculation_permits: Semaphore::new(MAX_SPECULATIVE_BLOCK_COUNT as usize).into(),
            activation: ActivationSchedule::default(),
        }
    }

    /// Returns the state at `parent_height` or the one before it, if either is known in time, and
    /// otherwise the latest one that is known.
    async fn wait_for_recent_state(
        &self,
        parent_height: Height,
        ancestors: &[Arc<Block>],
    ) -> StateCommitment {
        for (height, timeout) in (0..=parent_height).rev().zip(STATE_TIMEOUTS) {
            tokio::select! {
                biased;
                state = self.compute_commitment(height, ancestors.to_vec()) => return state,
                () = self.context.sleep(timeout) => {}
            }
        }
        let (applier, executed) = (&self.node.get_writer().applier, self.node.get_executed_state());
        let applied = ancestors.iter().rev().find_map(|block| applier.find_commitment(block));
        let applied = applied.filter(|state| state.height > executed.get_height());
        applied
            .unwrap_or(StateCommitment { height: executed.get_height(), root: executed.get_root() })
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

    /// Returns the state at `height` on the chain that ends with `ancestors`, or the executed state
    /// if that is later.
    async fn compute_state(&self, height: Height, mut ancestors: Vec<Arc<Block>>) -> Snapshot {
        self.node.wait_for_execution(height.saturating_sub(MAX_SPECULATIVE_BLOCK_COUNT)).await;
        ancestors.retain(|block| block.header.height <= height);
        let node = self.node.clone();
        match run_blocking(&self.context, move || apply_blocks(&node, ancestors)).await {
            Some(state) => state,
            None => pending().await,
        }
    }

    async fn compute_commitment(
        &self,
        height: Height,
        ancestors: Vec<Arc<Block>>,
    ) -> StateCommitment {
        let state = self.compute_state(height, ancestors).await;
        let root = (state.get_height() == height).then(|| state.get_root());
        match root.or_else(|| self.node.get_writer().get_root(height)) {
            Some(root) => StateCommitment { height, root },
            // The root predates a restart, so this node abstains. Honest leaders commit to a
            // recent state, so that lasts only until they have executed this node's height.
            None => pending().await,
        }
    }

    /// `applied_height` is that of the latest state that this node or a quorum has computed.
    async fn select_transactions(
        &self,
        mut ancestors: Vec<Arc<Block>>,
        applied_height: Height,
    ) -> Result<Selection, StorageError> {
        let activation = self.activation.create_due_activation(&self.node, &ancestors)?;
        if activation.is_some() || !self.node.is_live() {
            return Ok(Selection { transactions: Vec::from_iter(activation), drained: [false; 4] });
        }
        let node = self.node.clone();
        run_blocking(&self.context, move || {
            let (mempool, state) = (node.get_mempool(), remove_executed(&node, &mut ancestors));
            let is_applied = |block: &Arc<Block>| block.header.height <= applied_height;
            match ancestors.partition_point(is_applied) {
                count if count == ancestors.len() => {
                    let state = node.get_writer().applier.compute_state(&state, &ancestors)?;
                    mempool.select_transactions(&state, &ancestors)
                }
                count => mempool.select_unchecked_transactions(&ancestors, count),
            }
        })
        .await
    }

    async fn verify_transactions(&self, block: Arc<Block>, ancestors: Vec<Arc<Block>>) -> bool {
        let (node, proposer) = (self.node.clone(), block.header.proposer);
        let validate_block = move || validate_transactions(&node, &block, &ancestors);
        let signatures = match run_blocking(&self.context, validate_block).await {
            Ok(signatures) => signatures,
            Err(reason) => {
                tracing::warn!(proposer, "{reason}");
                return false;
            }
        };
        let chunk_size =
            signatures.len().div_ceil(self.thread_count.get()).max(MIN_SIGNATURES_PER_THREAD);
        let chunks = signatures.chunks(chunk_size).map(<[_]>::to_vec);
        let tasks = chunks.map(|chunk| run_blocking(&self.context, || verify_signatures(chunk)));
        !join_all(tasks).await.contains(&false)
    }
}

/// Returns the signatures of `block` that are not verified yet, or why it is refused. Blocking.
fn validate_transactions(
    node: &Node,
    block: &Block,
    ancestors: &[Arc<Block>],
) -> Result<Vec<SignedDigest>, String> {
    let report_fault = |error: StorageError| {
        node.report_fault(error.clone());
        error.to_string()
    };
    if let Some(version) = find_frozen_version(node, ancestors).map_err(report_fault)? {
        return validate_frozen_block(node, block, version);
    }
    validate_live_block(block, load_live_version(node, ancestors).map_err(report_fault)?)?;
    // A refused transaction pays nothing, so a faulty leader could delay execution for free.
    if node.get_mempool().exceeds_cost_limit(&block.transactions) {
        return Err("refusing a block whose estimated execution time exceeds the limit".into());
    }
    Ok(node.get_mempool().record_proposal(&block.transactions))
}

/// Removes the executed blocks from `blocks`, and returns the state that the others follow.
fn remove_executed(node: &Node, blocks: &mut Vec<Arc<Block>>) -> Snapshot {
    let state = node.get_executed_state();
    blocks.retain(|block| block.header.height > state.get_height());
    state
}

/// Returns the state after `blocks` or a later one, or `None` after a storage fault. Blocking.
fn apply_blocks(node: &Node, mut blocks: Vec<Arc<Block>>) -> Option<Snapshot> {
    let state = remove_executed(node, &mut blocks);
    let result = node.get_writer().applier.compute_state(&state, &blocks);
    result.map_err(|error| node.report_fault(error)).ok()
}

#[cfg(test)]
mod tests;
