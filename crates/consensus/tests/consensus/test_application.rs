//! An application whose durable state is the list of blocks that it executed.

use gerdt_consensus::{Application, Payload, simulation::Simulation};
use gerdt_types::{Action, Hash, SecretKey, Transaction, get_encoded_length};
use gerdt_types::{Block, Header, Height, ValidatorSet, certificate::FinalityProof};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

#[derive(Clone, Default)]
pub struct ApplicationState {
    pub executed: BTreeMap<Height, (Header, Option<FinalityProof>)>,
    /// Sets the `drained` bits, which every [`TestApplication`] rejects.
    pub proposes_invalid_blocks: bool,
    /// The encoded size of the transactions of each proposal.
    pub block_bytes: usize,
    pub fails_to_execute: bool,
    /// Discards final blocks.
    pub is_syncing: bool,
    pub proposal_delay: Option<(Simulation, Duration)>,
    pub verification_delay: Option<(Simulation, Duration)>,
    pub approved_validators: Option<ValidatorSet>,
    /// The first state that has `approved_validators`.
    pub approval_height: Height,
    /// Proposals commit to the state of their parent, instead of repeating its commitment.
    pub commits_to_parent_from: Option<Height>,
}

#[derive(Default)]
pub struct TestApplication(pub Mutex<ApplicationState>);

async fn sleep_for(delay: Option<(Simulation, Duration)>) {
    if let Some((simulation, duration)) = delay {
        simulation.sleep(duration).await;
    }
}

fn create_transaction(size_bytes: usize) -> Option<Transaction> {
    let sign_upload = |bytes| {
        let action =
            Action::UploadProgram { program: Hash([1; 32]), chunk_index: 0, chunk_count: 1, bytes };
        Transaction::sign(&Hash([1; 32]), &SecretKey::from_seed([1; 32]), None, None, action)
    };
    let padding_bytes = size_bytes.checked_sub(get_encoded_length(&sign_upload(Vec::new())))?;
    Some(sign_upload(vec![7; padding_bytes]))
}

impl Application for TestApplication {
    fn get_executed_height(&self) -> Height {
        self.0.lock().executed.last_key_value().map_or(0, |(height, _)| *height)
    }

    async fn propose(&self, ancestors: Vec<Arc<Block>>) -> Option<Payload> {
        let proposal_delay = self.0.lock().proposal_delay.clone();
        sleep_for(proposal_delay).await;
        let drained = [self.0.lock().proposes_invalid_blocks; 4];
        let transactions = create_transaction(self.0.lock().block_bytes).into_iter().collect();
        let Header { height, mut state, .. } = ancestors.last()?.header;
        if self.0.lock().commits_to_parent_from.is_some_and(|min_height| height >= min_height) {
            state.height = height;
        }
        Some(Payload { state, drained, transactions })
    }

    async fn verify(&self, block: Arc<Block>, mut ancestors: Vec<Arc<Block>>) -> bool {
        assert!(ancestors[0].header.height <= self.get_executed_height() + 1);
        if block.header.next_validators.is_some() {
            assert_eq!(block.header.next_validators, self.0.lock().approved_validators);
        }
        ancestors.push(block.clone());
        for [parent, child] in ancestors.array_windows() {
            assert_eq!(child.header.parent, parent.header.compute_hash());
        }
        let verification_delay = self.0.lock().verification_delay.clone();
        sleep_for(verification_delay).await;
        block.header.drained == [false; 4]
    }

    async fn get_approved_validators(
        &self,
        height: Height,
        _: Vec<Arc<Block>>,
    ) -> Option<ValidatorSet> {
        let state = self.0.lock();
        state.approved_validators.clone().filter(|_| height >= state.approval_height)
    }

    async fn finalize(
        &self,
        block: Arc<Block>,
        proof: Option<FinalityProof>,
    ) -> anyhow::Result<()> {
        assert_eq!(block.header.height, self.get_executed_height() + 1);
        let mut state = self.0.lock();
        anyhow::ensure!(!state.fails_to_execute, "the state disk is full");
        if !state.is_syncing {
            state.executed.insert(block.header.height, (block.header.clone(), proof));
        }
        Ok(())
    }
}
