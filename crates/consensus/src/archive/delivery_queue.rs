//! Final blocks on their way from the archive to the application.

use crate::{handle::SharedState, wire::WireBlock};
use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update};
use commonware_utils::acknowledgement::Exact;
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
