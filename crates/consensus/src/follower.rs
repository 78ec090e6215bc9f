//! What a node without a part in consensus needs: the validators' final blocks, and a status of its own.

use crate::{ConsensusError, ConsensusHandle, ConsensusStatus};
use crate::{committee::decode_key, handle::SharedState};
use commonware_consensus::types::Height;
use gerdt_types::certificate::{FinalityProof, FinalityVerifier};
use gerdt_types::{Block, Genesis, PublicKey};
use std::sync::Arc;

/// Writes the state behind a [`ConsensusHandle`] for which no [`crate::Consensus`] runs.
pub struct FollowerState(Arc<SharedState>);

impl FollowerState {
    pub fn new(genesis: &Genesis, operator_key: PublicKey) -> Result<Self, ConsensusError> {
        Ok(Self(SharedState::new(genesis, decode_key(&operator_key.0))?.into()))
    }

    pub fn get_handle(&self) -> ConsensusHandle {
        ConsensusHandle(self.0.clone())
    }

    pub fn set_verifier(&self, verifier: FinalityVerifier) {
        self.0.set_verifier(verifier);
    }

    pub fn update_status(&self, update: impl FnOnce(&mut ConsensusStatus)) {
        self.0.update_status(update);
    }
}

impl ConsensusHandle {
    /// Returns the retained final block at `height`, with its proof unless it is final only through
    /// a descendant. The task that reads it also serves consensus, so the caller must limit its rate.
    pub async fn read_final_block(
        &self,
        height: u64,
    ) -> Option<(Arc<Block>, Option<FinalityProof>)> {
        let marshal = self.0.marshal.get()?.upgrade()?;
        let block = marshal.get_block(Height::new(height)).await?.inner().get_block();
        let finalization = marshal.get_finalization(Height::new(height)).await;
        let committee = self.0.get_committee(block.header.epoch);
        let proof = finalization.and_then(|votes| committee.create_proof(&block.header, &votes));
        Some((block, proof))
    }
}
