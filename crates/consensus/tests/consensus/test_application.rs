//! An application whose durable state is the list of blocks that it executed.

use gerdt_consensus::{Application, Payload};
use gerdt_types::{Block, Header, Height, certificate::FinalityProof};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Clone, Default)]
pub struct ApplicationState {
    pub executed: BTreeMap<Height, (Header, Option<FinalityProof>)>,
    /// Sets the `drained` bits, which every [`TestApplication`] rejects.
    pub proposes_invalid_blocks: bool,
    pub fails_to_execute: bool,
}

#[derive(Default)]
pub struct TestApplication(pub Mutex<ApplicationState>);

impl Application for TestApplication {
    fn get_executed_height(&self) -> Height {
        self.0.lock().executed.last_key_value().map_or(0, |(height, _)| *height)
    }

    async fn propose(&self, ancestors: Vec<Arc<Block>>) -> Option<Payload> {
        let drained = [self.0.lock().proposes_invalid_blocks; 4];
        Some(Payload { state: ancestors.last()?.header.state, drained, transactions: Vec::new() })
    }

    async fn verify(&self, block: Arc<Block>, mut ancestors: Vec<Arc<Block>>) -> bool {
        assert!(ancestors[0].header.height <= self.get_executed_height() + 1);
        ancestors.push(block.clone());
        for [parent, child] in ancestors.array_windows() {
            assert_eq!(child.header.parent, parent.header.compute_hash());
        }
        block.header.drained == [false; 4]
    }

    async fn finalize(
        &self,
        block: Arc<Block>,
        proof: Option<FinalityProof>,
    ) -> anyhow::Result<()> {
        assert_eq!(block.header.height, self.get_executed_height() + 1);
        let mut state = self.0.lock();
        anyhow::ensure!(!state.fails_to_execute, "the state disk is full");
        state.executed.insert(block.header.height, (block.header.clone(), proof));
        Ok(())
    }
}
