//! The node as consensus sees it: proposes, verifies and executes blocks.

use crate::Node;
use crate::commitments::CommitmentQueue;
use crate::mempool::Selection;
use crate::node::wait_for_condition;
use futures::future::join_all;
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
use tokio::sync::Notify;

/// The limit on the unexecuted ancestors of a block that holds transactions.
const MAX_SPECULATIVE_BLOCK_COUNT: usize = 4;
/// Fewer signatures than this are not worth another thread.
const MIN_SIGNATURES_PER_THREAD: usize = 128;

pub(crate) struct LedgerApplication<E> {
    pub node: Node,
    context: E,
    thread_count: NonZeroUsize,
    commitments: Mutex<CommitmentQueue>,
    commitment_signal: Notify,
}

impl<E: Runtime> Application for LedgerApplication<E> {
    fn get_executed_height(&self) -> Height {
        self.node.get_executed_state().get_height()
    }

    async fn propose(&self, mut ancestors: Vec<Arc<Block>>) -> Option<Payload> {
        let parent = ancestors.last()?.header.clone();
        // A header that commits to its parent's state makes that state provable a block sooner.
        // Behind a nearly full block, throughput matters more.
        if get_encoded_length(&ancestors.last()?.transactions) < MAX_BLOCK_BYTES * 3 / 4 {
            self.run_with_timeout(
                self.get_block_interval() / 2,
                self.wait_for_commitment(parent.height),
            )
            .await;
        }

        let snapshot = self.node.get_executed_state();
        ancestors.retain(|block| block.header.height > snapshot.get_height());
        let Selection { transactions, drained } =
            (self.select_transactions(snapshot, ancestors).await)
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
        self.verify_block_signatures(block).await
            && (is_parent_state || self.verify_state(state).await)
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

    /// Returns an empty selection with its bits clear if `ancestors` are too many or too slow to
    /// apply. The view then succeeds, and execution catches up.
    async fn select_transactions(
        &self,
        state: Snapshot,
        ancestors: Vec<Arc<Block>>,
    ) -> Result<Selection, StorageError> {
        if ancestors.len() > MAX_SPECULATIVE_BLOCK_COUNT {
            return Ok(Selection::default());
        }
        if !ancestors.is_empty() {
            let (node, state, ancestors) = (self.node.clone(), state.clone(), ancestors.clone());
            let apply_ancestors =
                move || node.get_mempool().applier.compute_state(&state, &ancestors);
            let task = run_blocking(&self.context, apply_ancestors);
            if self.run_with_timeout(self.get_block_interval(), task).await.is_none() {
                return Ok(Selection::default());
            }
        }
        let node = self.node.clone();
        run_blocking(&self.context, move || {
            node.get_mempool().select_transactions(&state, &ancestors)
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
