//! The node as consensus sees it: proposes, verifies and executes blocks.

use crate::Node;
use crate::mempool::Selection;
use futures::future::join_all;
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{Application, Payload, Runtime};
use gerdt_types::certificate::FinalityProof;
use gerdt_types::{Block, Height, StateCommitment, ValidatorSet, verify_signatures};
use std::{future::pending, num::NonZeroUsize, sync::Arc, time::Duration};

/// With more unexecuted ancestors than this, a leader proposes an empty block with its bits clear,
/// which lets execution catch up.
const MAX_SPECULATIVE_BLOCK_COUNT: usize = 4;
/// Fewer signatures than this are not worth another thread.
const MIN_SIGNATURES_PER_THREAD: usize = 128;

pub(crate) struct LedgerApplication<E> {
    pub context: E,
    pub node: Node,
    pub thread_count: NonZeroUsize,
}

impl<E: Runtime> Application for LedgerApplication<E> {
    fn get_executed_height(&self) -> Height {
        self.node.get_executed_state().get_height()
    }

    async fn propose(&self, mut ancestors: Vec<Arc<Block>>) -> Option<Payload> {
        let parent = ancestors.last()?.header.clone();
        // A header that commits to its parent's state makes that state provable a block sooner.
        let interval = Duration::from_millis(self.node.get_genesis().parameters.block_interval_ms);
        tokio::select! {
            biased;
            () = self.node.wait_for_execution(parent.height) => {}
            () = self.context.sleep(interval / 2) => {}
        }

        let snapshot = self.node.get_executed_state();
        let executed = StateCommitment { height: snapshot.get_height(), root: snapshot.get_root() };
        let state = if executed.height > parent.state.height { executed } else { parent.state };
        if executed.height > parent.height {
            // Another child of the parent is already final.
            return None;
        }
        ancestors.retain(|block| block.header.height > executed.height);
        let Selection { transactions, drained } = if ancestors.len() > MAX_SPECULATIVE_BLOCK_COUNT {
            Selection::default()
        } else {
            let node = self.node.clone();
            let select = move || node.get_mempool().select_transactions(&snapshot, &ancestors);
            run_blocking(&self.context, select)
                .await
                .map_err(|error| self.node.report_fault(error))
                .ok()?
        };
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
        let node = self.node.clone();
        run_blocking(&self.context, move || node.get_executor().execute_block(&block, proof)).await
    }
}

impl<E: Runtime> LedgerApplication<E> {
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
            // The root predates a restart, so this node abstains. Honest leaders commit to their
            // latest state, so that lasts only until they have executed this node's height.
            None => pending().await,
        }
    }
}
