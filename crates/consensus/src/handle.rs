//! The state that consensus tasks share, and the application's access to it.

use crate::committee::{Committee, PeerKey};
use crate::network_time::PeerClocks;
use crate::{ConsensusError, ConsensusStatus, VotingState};
use crate::{scheme::Scheme, tip::Tip};
use commonware_consensus::types::{Epoch, FixedEpocher};
use commonware_cryptography::certificate::{Provider, Scoped};
use gerdt_types::certificate::{ConsensusKey, FinalityProof, FinalityVerifier};
use gerdt_types::{ChainId, Genesis, Height, PublicKey, ValidatorSet};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};
use std::{num::NonZeroU64, time::Duration};
use tokio::sync::Notify;

/// Accesses the state of a running [`crate::Consensus`]. Clones are cheap and no method blocks a thread.
#[derive(Clone)]
pub struct ConsensusHandle(pub(crate) Arc<SharedState>);

impl ConsensusHandle {
    pub fn get_status(&self) -> ConsensusStatus {
        self.0.get_status()
    }

    /// Returns whether the engine runs and the validator has executed all but the last few blocks
    /// that it knows to be final. A disconnected validator knows of no later ones.
    pub fn is_caught_up(&self) -> bool {
        let status = self.0.status.lock();
        matches!(
            status.voting,
            VotingState::Voting
                | VotingState::Following
                | VotingState::AwaitingBlocks
                | VotingState::Recovering
                | VotingState::Stalled
                | VotingState::Lagging
                | VotingState::DiskTimeout
                | VotingState::Disconnected { .. }
        ) && status.is_execution_current()
    }

    /// Returns how many of this process's requests for a block have timed out.
    pub fn get_block_timeout_count(&self) -> u64 {
        *self.0.block_timeout_count.lock()
    }

    /// Returns the validators of the current epoch.
    pub fn get_validators(&self) -> Arc<ValidatorSet> {
        self.0.get_committee(self.get_status().epoch).validators.clone()
    }

    /// Returns the operator keys of the leaders of `view_count` views, from the current one on.
    pub fn get_upcoming_leaders(&self, view_count: usize) -> Vec<PublicKey> {
        let ConsensusStatus { epoch, view, .. } = self.get_status();
        self.0.get_committee(epoch).get_leaders(epoch, view.max(1)).take(view_count).collect()
    }

    /// Returns a verifier with every validator set change that this node knows.
    pub fn get_finality_verifier(&self) -> Arc<FinalityVerifier> {
        self.0.get_verifier()
    }

    /// Adopts those of `changes`, which start at the genesis, that extend the known ones.
    pub fn add_validator_changes(&self, changes: Vec<FinalityProof>) {
        *self.0.supplied_changes.lock() = changes;
        self.0.supplied_changes_signal.notify_one();
    }

    /// Lets the validator vote with `key` in any epoch whose validator set names it.
    pub fn add_consensus_key(&self, key: ConsensusKey) {
        let mut keys = self.0.consensus_keys.lock();
        if keys.iter().all(|known| known.to_seed() != key.to_seed()) {
            keys.push(key);
            self.0.progress.notify_waiters();
        }
    }
}

/// Gives the block archive the verifier of each epoch.
#[derive(Clone)]
pub(crate) struct SchemeProvider(pub Arc<SharedState>);

impl Provider for SchemeProvider {
    type Scope = Epoch;
    type Scheme = Scheme;

    fn scoped(&self, epoch: Epoch) -> Option<Scoped<Scheme>> {
        Some(Scoped::scheme(self.0.get_committee(epoch.get()).verifier.clone()))
    }
}

pub(crate) struct SharedState {
    pub chain_id: ChainId,
    pub block_interval: Duration,
    epoch_length_blocks: NonZeroU64,
    pub local_key: PeerKey,
    /// Each epoch's validator set selects at most one of these.
    pub consensus_keys: Mutex<Vec<ConsensusKey>>,
    verifier: Mutex<Arc<FinalityVerifier>>,
    /// The decoded form of the validator sets in use, by index.
    committees: Mutex<BTreeMap<u32, Arc<Committee>>>,
    pub tip: Mutex<Tip>,
    /// The block archive, while it runs.
    pub marshal: OnceLock<Weak<crate::archive::Marshal>>,
    /// The peers whose latest survey reply named no validator set change that this node lacks.
    pub backfill_peers: Mutex<BTreeSet<PeerKey>>,
    pub peer_clocks: PeerClocks,
    pub block_timeout_count: Mutex<u64>,
    status: Mutex<ConsensusStatus>,
    /// Signals a change of the executed height, the verifier or the consensus keys.
    progress: Notify,
    /// Signals a certificate to all peers, whose packets another message can share.
    pub broadcast_signal: Notify,
    /// Signals a new entry in the status's `equivocations`.
    pub equivocation_signal: Notify,
    /// The unprocessed argument of [`ConsensusHandle::add_validator_changes`].
    pub supplied_changes: Mutex<Vec<FinalityProof>>,
    pub supplied_changes_signal: Notify,
}

impl SharedState {
    pub fn new(genesis: &Genesis, local_key: PeerKey) -> Result<Self, ConsensusError> {
        gerdt_types::validate_protocol_version(genesis.protocol_version)?;
        let length = genesis.parameters.epoch_length_blocks;
        let epoch_length_blocks = (NonZeroU64::new(length).filter(|_| length >= 2))
            .ok_or(ConsensusError::EpochTooShort(length))?;
        let chain_id = genesis.compute_chain_id();
        Ok(Self {
            chain_id,
            block_interval: Duration::from_millis(genesis.parameters.block_interval_ms),
            epoch_length_blocks,
            local_key,
            consensus_keys: Mutex::default(),
            verifier: Mutex::new(FinalityVerifier::new(genesis)?.into()),
            committees: Mutex::default(),
            tip: Mutex::default(),
            marshal: OnceLock::new(),
            backfill_peers: Mutex::default(),
            peer_clocks: PeerClocks::default(),
            block_timeout_count: Mutex::default(),
            status: Mutex::default(),
            progress: Notify::new(),
            broadcast_signal: Notify::new(),
            equivocation_signal: Notify::new(),
            supplied_changes: Mutex::default(),
            supplied_changes_signal: Notify::new(),
        })
    }

    pub fn get_verifier(&self) -> Arc<FinalityVerifier> {
        self.verifier.lock().clone()
    }

    pub fn set_verifier(&self, verifier: FinalityVerifier) {
        *self.verifier.lock() = verifier.into();
        self.progress.notify_waiters();
    }

    /// Returns the latest known validator set that starts at or before `epoch`.
    pub fn get_committee(&self, epoch: u64) -> Arc<Committee> {
        let verifier = self.get_verifier();
        let (index, validators) = verifier.get_epoch_validators(epoch);
        let create_committee = || Arc::new(Committee::new(self.chain_id, index, validators));
        self.committees.lock().entry(index).or_insert_with(create_committee).clone()
    }

    pub fn create_epocher(&self) -> FixedEpocher {
        FixedEpocher::new(self.epoch_length_blocks)
    }

    pub fn get_epoch(&self, height: Height) -> u64 {
        height / self.epoch_length_blocks
    }

    /// Returns the epoch of the next block to execute.
    pub fn get_next_block_epoch(&self) -> u64 {
        self.get_epoch(self.status.lock().executed_height + 1)
    }

    pub fn get_last_height(&self, epoch: u64) -> Height {
        (epoch + 1).saturating_mul(self.epoch_length_blocks.get()) - 1
    }

    pub fn get_status(&self) -> ConsensusStatus {
        self.status.lock().clone()
    }

    pub fn set_executed_height(&self, height: Height) {
        self.status.lock().executed_height = height;
        self.progress.notify_waiters();
    }

    pub fn update_status(&self, update: impl FnOnce(&mut ConsensusStatus)) {
        update(&mut self.status.lock());
    }

    /// Waits until `condition`, which depends on the executed height, verifier or keys, holds.
    pub async fn wait_until(&self, condition: impl Fn() -> bool) {
        loop {
            let progress = self.progress.notified();
            if condition() {
                return;
            }
            progress.await;
        }
    }
}
