//! Passes each final block to the application exactly once, in order.

use crate::{Application, ConsensusError, archive::Marshal, handle::SharedState, wire::WireBlock};
use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update, types::Height};
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use gerdt_types::Block;
use std::sync::Arc;
use tokio::sync::mpsc;

/// Receives the archive's updates. The archive's limit on unacknowledged blocks bounds the queue.
#[derive(Clone)]
pub(crate) struct DeliveryQueue {
    pub shared: Arc<SharedState>,
    pub sender: mpsc::UnboundedSender<(Arc<Block>, Exact)>,
}

impl Reporter for DeliveryQueue {
    type Activity = Update<WireBlock>;

    fn report(&mut self, update: Self::Activity) -> Feedback {
        match update {
            Update::Tip(_, height, _) => {
                self.shared.update_status(|status| status.finalized_height = height.get());
            }
            Update::Block(block, acknowledgement) => {
                // If delivery has stopped, dropping the acknowledgement stops the archive too.
                let _ = self.sender.send((block.inner().get_block(), acknowledgement));
            }
        }
        Feedback::Ok
    }
}

pub(crate) struct Delivery<A> {
    pub application: Arc<A>,
    pub shared: Arc<SharedState>,
    pub marshal: Marshal,
    pub receiver: mpsc::UnboundedReceiver<(Arc<Block>, Exact)>,
}

impl<A: Application> Delivery<A> {
    pub async fn run(mut self) -> Result<(), ConsensusError> {
        self.shared.set_executed_height(self.application.get_executed_height());
        self.redeliver_blocks().await?;
        while let Some((block, acknowledgement)) = self.receiver.recv().await {
            // After a restart the archive repeats the blocks whose acknowledgement it lost.
            if block.header.height > self.application.get_executed_height() {
                self.execute_block(block).await?;
            }
            acknowledgement.acknowledge();
        }
        Ok(())
    }

    /// Executes the acknowledged blocks that the application has lost, which the archive would not
    /// deliver again.
    async fn redeliver_blocks(&self) -> Result<(), ConsensusError> {
        let Some(acknowledged) = self.marshal.get_processed().await else { return Ok(()) };
        for height in self.application.get_executed_height() + 1..=acknowledged.height().get() {
            let Some(block) = self.marshal.get_block(Height::new(height)).await else { break };
            self.execute_block(block.inner().get_block()).await?;
        }
        Ok(())
    }

    async fn execute_block(&self, block: Arc<Block>) -> Result<(), ConsensusError> {
        let height = block.header.height;
        let committee = self.shared.get_committee(block.header.epoch);
        let finalization = self.marshal.get_finalization(Height::new(height)).await;
        let proof = finalization.map(|value| committee.create_proof(&block.header, &value));
        let result = self.application.finalize(block, proof).await;
        result.map_err(|error| ConsensusError::Application { height, error })?;
        self.shared.set_executed_height(self.application.get_executed_height());
        Ok(())
    }
}
