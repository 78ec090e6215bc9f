//! Passes each final block to the application once, in order, and prunes old blocks.
//!
//! The application's executed height is authoritative. It may be below the archive's acknowledged
//! height after the application lost data, or jump above it after a state sync.

use crate::archive::{MAX_UNACKNOWLEDGED_BLOCK_COUNT, Marshal, request_finalization};
use crate::{Application, ConsensusError, Runtime};
use crate::{handle::SharedState, membership::Membership};
use commonware_consensus::types::Height;
use commonware_macros::select;
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use gerdt_types::{Block, Header, certificate::FinalityProof};
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;
use tracing::info;

/// How often an idle delivery task looks for a jump of the executed height.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PRUNE_INTERVAL_BLOCKS: u64 = 16;
/// How far below a synced height a certificate is sought.
const MAX_FLOOR_DEPTH_BLOCKS: u64 = 256;

/// The number of polls for which the archive may fetch an executed block before it skips it.
const MISSING_BLOCK_POLL_COUNT: u64 = 20;

pub(crate) struct Delivery<E: Runtime, A> {
    pub context: E,
    pub application: Arc<A>,
    pub shared: Arc<SharedState>,
    pub marshal: Marshal,
    pub membership: Arc<Membership<E>>,
    pub retained_block_count: u64,
    pub receiver: mpsc::UnboundedReceiver<(Arc<Block>, Exact)>,
}

impl<E: Runtime, A: Application> Delivery<E, A> {
    pub async fn run(mut self) -> Result<(), ConsensusError> {
        let processed = self.marshal.get_processed().await;
        let mut acknowledged_height = processed.map_or(0, |processed| processed.height().get());
        let (mut floor_depth, mut idle_poll_count) = (0, 0);
        loop {
            let executed_height = self.application.get_executed_height();
            self.shared.set_executed_height(executed_height);
            if executed_height < acknowledged_height {
                self.redeliver_block(executed_height + 1, acknowledged_height).await?;
                continue;
            }
            select! {
                delivery = self.receiver.recv() => {
                    let Some((block, acknowledgement)) = delivery else { return Ok(()) };
                    acknowledged_height = block.header.height;
                    self.execute_block(block).await?;
                    acknowledgement.acknowledge();
                    self.prune_blocks(acknowledged_height);
                    (floor_depth, idle_poll_count) = (0, 0);
                },
                _ = self.context.sleep(POLL_INTERVAL) => {
                    let gap_blocks = executed_height - acknowledged_height;
                    idle_poll_count += u64::from(gap_blocks > 0);
                    let next_height = Height::new(acknowledged_height + 1);
                    // A small gap of stored blocks means that a crash lost some acknowledgements.
                    if gap_blocks > MAX_UNACKNOWLEDGED_BLOCK_COUNT
                        || idle_poll_count > MISSING_BLOCK_POLL_COUNT
                            && self.marshal.get_block(next_height).await.is_none()
                    {
                        floor_depth = MAX_FLOOR_DEPTH_BLOCKS.min(floor_depth + 1);
                        self.skip_blocks(executed_height, floor_depth).await;
                    }
                },
            }
        }
    }

    /// Executes an acknowledged block that the application has lost. If it is pruned, only a state
    /// sync can advance the application.
    async fn redeliver_block(
        &self,
        height: u64,
        acknowledged_height: u64,
    ) -> Result<(), ConsensusError> {
        if let Some(block) = self.marshal.get_block(Height::new(height)).await {
            self.execute_block(block.inner().get_block()).await?;
        } else if acknowledged_height - height < self.retained_block_count {
            // The library discards a damaged last page of its index as if it were a torn write.
            return Err(ConsensusError::Storage(format!("stored block {height} is missing")));
        }
        if self.application.get_executed_height() < height {
            self.context.sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Executes `block` if it is the application's next.
    async fn execute_block(&self, block: Arc<Block>) -> Result<(), ConsensusError> {
        let Header { height, epoch, .. } = block.header;
        while height == self.application.get_executed_height() + 1 {
            let proof = self.read_proof(&block.header).await?;
            // Peers can leave an epoch only with the certificate of its last block.
            if proof.is_none() && height == self.shared.get_last_height(epoch) {
                request_finalization(&self.marshal, &self.shared, height);
                self.context.sleep(POLL_INTERVAL).await;
                continue;
            }
            if let (Some(proof), Some(_)) = (&proof, &block.header.next_validators) {
                self.membership.add_change(proof.clone(), None).await?;
            }
            let result = self.application.finalize(block, proof).await;
            return result.map_err(|error| ConsensusError::Application { height, error });
        }
        Ok(())
    }

    async fn read_proof(&self, header: &Header) -> Result<Option<FinalityProof>, ConsensusError> {
        let &Header { height, epoch, .. } = header;
        let Some(finalization) = self.marshal.get_finalization(Height::new(height)).await else {
            return Ok(None);
        };
        if finalization.proposal.payload.0 != header.compute_hash().0 {
            return Err(ConsensusError::Storage(format!(
                "block {height} does not match its certificate"
            )));
        }
        Ok(self.shared.get_committee(epoch).create_proof(header, &finalization))
    }

    /// Restarts the archive at a certified block at most `depth` below `executed_height`, or
    /// requests one. The floor's block is always local: a floor that waits for its block can stall
    /// the library's delivery.
    async fn skip_blocks(&self, executed_height: u64, depth: u64) {
        for height in (executed_height.saturating_sub(depth)..=executed_height).rev() {
            if let Some(finalization) = self.marshal.get_finalization(Height::new(height)).await
                && self.marshal.get_block(Height::new(height)).await.is_some()
            {
                info!(executed_height, "resuming from a synced state");
                return self.marshal.set_floor(finalization);
            }
            request_finalization(&self.marshal, &self.shared, height);
        }
    }

    fn prune_blocks(&self, acknowledged_height: u64) {
        if acknowledged_height.is_multiple_of(PRUNE_INTERVAL_BLOCKS) {
            let min_height = acknowledged_height.saturating_sub(self.retained_block_count);
            self.marshal.prune(Height::new(min_height));
        }
    }
}
