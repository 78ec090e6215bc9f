//! Final blocks on their way from the archive to the application.

use super::MAX_UNACKNOWLEDGED_BLOCK_COUNT;
use crate::{handle::SharedState, wire::WireBlock};
use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update};
use commonware_utils::acknowledgement::Exact;
use gerdt_types::Block;
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::mpsc;

/// A proposal needs the unexecuted blocks and its parent.
const DECODED_BLOCK_COUNT: usize = MAX_UNACKNOWLEDGED_BLOCK_COUNT as usize + 2;

/// Receives the archive's updates. The archive's limit on unacknowledged blocks bounds the queue.
#[derive(Clone)]
pub(crate) struct DeliveryQueue {
    pub shared: Arc<SharedState>,
    pub sender: mpsc::UnboundedSender<(Arc<Block>, Exact)>,
    pub recent_blocks: RecentBlocks,
}

/// The latest final blocks, which stay decoded.
#[derive(Clone, Default)]
pub(crate) struct RecentBlocks(VecDeque<WireBlock>);

impl RecentBlocks {
    fn add_block(&mut self, block: WireBlock) {
        self.0.push_back(block);
        if self.0.len() > DECODED_BLOCK_COUNT {
            self.0.pop_front().inspect(WireBlock::free_transactions);
        }
    }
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
                self.recent_blocks.add_block(block.inner().clone());
            }
        }
        Feedback::Ok
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::Hash;

    #[test]
    fn the_library_holds_old_final_blocks_only_as_their_encodings() {
        let blocks = Vec::from_iter((0..100).map(|byte| Block::create_genesis(&Hash([byte; 32]))));
        let held =
            Vec::from_iter(blocks.iter().map(|block| WireBlock::seal(block.clone()).unwrap()));
        let decoded =
            Vec::from_iter(held.iter().map(|block| Arc::downgrade(&block.inner().get_block())));
        let mut recent_blocks = RecentBlocks::default();
        held.iter().for_each(|block| recent_blocks.add_block(block.inner().clone()));
        assert!(held.iter().zip(&blocks).all(|(held, block)| *held.inner().get_block() == *block));
        let first_decoded_index = decoded.iter().position(|block| block.strong_count() > 0);
        assert_eq!(first_decoded_index, Some(100 - DECODED_BLOCK_COUNT));
    }
}
