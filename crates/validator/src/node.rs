//! The handle through which the HTTP API, services and tests use a validator.

use crate::archive::PageStore;
use crate::execution::StateWriter;
use crate::hooks::HonestHooks;
use crate::mempool::{Mempool, Origin};
use crate::results::SharedInputs;
use crate::{CertifiedState, ValidatorHooks};
use anyhow::ensure;
use gerdt_client::{Client, ClientError, ClientOptions};
use gerdt_consensus::{ConsensusHandle, VotingState, describe_clock_offset};
use gerdt_store::{Disk, Snapshot, Store};
use gerdt_types::api::{Admission, ComponentStates, NodeStatus, Query, QueryReply};
use gerdt_types::{
    Action, ChainId, Genesis, Hash, Height, PROTOCOL_VERSION, PendingReceipt, SecretKey,
    StorageError, Transaction,
};
use parking_lot::Mutex;
use std::convert::Infallible;
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};
use tokio::sync::{Notify, mpsc, watch};

/// Why a validator cannot answer a request now.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    #[error("the validator is catching up from height {executed_height}, or cannot reach a quorum")]
    CatchingUp { executed_height: Height },
    #[error("the validator is stopping after a storage fault")]
    Stopping,
    #[error("the validator only proves rows until the chain has migrated")]
    Upgrading,
}

/// One validator. Clones are cheap and work on any thread and runtime. Call the methods that are
/// documented as blocking through `run_blocking` or `spawn_blocking`.
#[derive(Clone)]
pub struct Node(Arc<NodeState>);

/// What a validator and a follower both have.
pub(crate) struct NodeParts {
    pub genesis: Arc<Genesis>,
    pub operator_key: SecretKey,
    pub store: Arc<Store>,
    pub archive_disk: Arc<dyn Disk>,
    pub hooks: Option<Arc<dyn ValidatorHooks>>,
    pub is_follower: bool,
}

struct NodeState {
    genesis: Arc<Genesis>,
    chain_id: ChainId,
    operator_key: SecretKey,
    hooks: Arc<dyn ValidatorHooks>,
    /// A follower uses no mempool and compares no clocks, so its status omits both.
    is_follower: bool,
    consensus: ConsensusHandle,
    writer: StateWriter,
    component_statuses: Mutex<BTreeMap<String, String>>,
    component_states: Mutex<ComponentStates>,
    shared_inputs: OnceLock<Arc<SharedInputs>>,
    /// Those that [`Node::create_client`] has returned.
    clients: Mutex<Vec<Client>>,
    faults: mpsc::Sender<anyhow::Error>,
}

impl Node {
    pub(crate) fn new(
        config: impl Into<NodeParts>,
        consensus: ConsensusHandle,
        faults: mpsc::Sender<anyhow::Error>,
    ) -> anyhow::Result<Self> {
        let config = config.into();
        let genesis = config.genesis;
        gerdt_ledger::validate_genesis(&genesis)?;
        ensure!(
            config.hooks.is_none() || genesis.is_test_network,
            "adversarial hooks need a genesis with is_test_network = true"
        );
        let hooks = config.hooks.unwrap_or_else(|| Arc::new(HonestHooks));
        Ok(Self(Arc::new(NodeState {
            chain_id: genesis.compute_chain_id(),
            writer: StateWriter::new(
                genesis.clone(),
                config.store,
                config.archive_disk,
                hooks.clone(),
            )?,
            genesis,
            operator_key: config.operator_key,
            hooks,
            is_follower: config.is_follower,
            consensus,
            component_statuses: Mutex::default(),
            component_states: Mutex::default(),
            shared_inputs: OnceLock::new(),
            clients: Mutex::default(),
            faults,
        })))
    }

    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.0.genesis
    }

    pub fn get_chain_id(&self) -> &ChainId {
        &self.0.chain_id
    }

    pub fn get_operator_key(&self) -> &SecretKey {
        &self.0.operator_key
    }

    /// Creates a client whose requests other validators serve from this one's reserved share.
    /// It lives as long as the node, which keeps its validator set current.
    pub(crate) fn create_client(&self) -> Result<Client, ClientError> {
        let credential_signer = Some(self.get_operator_key().clone().into());
        let options = ClientOptions { credential_signer, ..ClientOptions::from_genesis() };
        let client = Client::new((**self.get_genesis()).clone(), options)?;
        self.0.clients.lock().push(client.clone());
        Ok(client)
    }

    /// Passes the validator set to the node's clients, for as long as it runs. A client that is seldom
    /// used cannot learn the set itself, because no validator that it knows may be running.
    pub(crate) async fn update_clients(&self) -> anyhow::Result<Infallible> {
        loop {
            let verifier = self.get_consensus().get_finality_verifier();
            let clients = self.0.clients.lock().clone();
            for client in clients {
                client.adopt_position(&verifier, 0).await?;
            }
            self.wait_for_execution(self.get_executed_state().get_height() + 1).await;
        }
    }

    pub fn get_consensus(&self) -> &ConsensusHandle {
        &self.0.consensus
    }

    /// Returns the latest durable state. It is final, but no certificate covers its root yet.
    pub fn get_executed_state(&self) -> Snapshot {
        self.0.writer.executed_state.borrow().clone()
    }

    /// Waits until the block at `height` is executed.
    pub async fn wait_for_execution(&self, height: Height) {
        let is_executed = || self.get_executed_state().get_height() >= height;
        wait_for_condition(&self.0.writer.execution_signal, is_executed).await;
    }

    /// Returns whether the chain has the live rules and rows. It stays so.
    pub fn is_live(&self) -> bool {
        self.0.writer.is_live.load(std::sync::atomic::Ordering::Acquire)
    }

    /// Waits until [`Self::is_live`]. A task must call it before it decodes any row.
    pub async fn wait_until_live(&self) {
        wait_for_condition(&self.0.writer.execution_signal, || self.is_live()).await;
    }

    /// Follows the latest certified state. A slow subscriber skips states, and learns what it
    /// missed from [`CertifiedState::list_changed_keys`].
    pub fn subscribe_certified_state(&self) -> watch::Receiver<Option<Arc<CertifiedState>>> {
        self.0.writer.publisher.latest.subscribe()
    }

    /// Waits until the certified state meets the conditions of `query`. It ignores `wait_ms`.
    pub async fn wait_for_query(&self, query: Arc<Query>) {
        self.0.writer.publisher.wait_for_query(query).await;
    }

    /// Proves `query` on the latest certified state, in about `max_bytes`. Blocking.
    pub fn answer_query(&self, query: &Query, max_bytes: usize) -> Result<QueryReply, Unavailable> {
        let state = self.0.hooks.select_state(self.get_served_state()?);
        let mut reply =
            state.prove_query(query, max_bytes).map_err(|error| self.stop_serving(error))?;
        self.0.hooks.alter_reply(&mut reply);
        Ok(reply)
    }

    /// Admits `transactions` to the mempool and forwards them to the next leaders. Blocking.
    pub fn submit_transactions(
        &self,
        transactions: Vec<Transaction>,
    ) -> Result<Vec<Admission>, Unavailable> {
        self.validate_admission()?;
        let admissions = self.get_mempool().admit_transactions(transactions, Origin::Client);
        admissions.map_err(|error| self.stop_serving(error))
    }

    /// Returns the receipt for the pending challenge `id` (T3). Blocking.
    pub fn sign_receipt(&self, id: &Hash) -> Result<Option<PendingReceipt>, Unavailable> {
        self.validate_admission()?;
        let receipt = self.get_mempool().sign_receipt(&self.0.operator_key, id);
        receipt.map_err(|error| self.stop_serving(error))
    }

    /// Submits the idempotent `action` under the operator key. Repeating it is cheap. Blocking.
    pub fn submit_action(&self, mut action: Action) -> Result<Admission, Unavailable> {
        self.0.hooks.alter_action(&mut action);
        let transaction =
            Transaction::sign(&self.0.chain_id, &self.0.operator_key, None, None, action);
        Ok(self.submit_transactions(vec![transaction])?.remove(0))
    }

    /// Pauses execution, runs `install`, and continues from the state that it leaves in the
    /// store, which must be that of a final block. Blocking.
    pub fn replace_state(
        &self,
        install: impl FnOnce(&Store) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.0.writer.replace_state(install)
    }

    /// Stops the node with `error`. The first error is the one reported.
    pub fn report_fault(&self, error: impl Into<anyhow::Error>) {
        let _ = self.0.faults.try_send(error.into());
    }

    /// Sets what the status says about `component`.
    pub fn set_component_status(&self, component: &str, description: String) {
        self.0.component_statuses.lock().insert(component.to_owned(), description);
    }

    /// Changes the typed part of the status. Call it before [`Self::set_component_status`].
    pub fn update_component_states(&self, update: impl FnOnce(&mut ComponentStates)) {
        update(&mut self.0.component_states.lock());
    }

    /// Returns this validator's report about itself. Blocking.
    pub fn get_status(&self) -> NodeStatus {
        let consensus = self.0.consensus.get_status();
        let mut components = self.0.component_statuses.lock().clone();
        components.insert("consensus".to_owned(), consensus.voting.to_string());
        let mut lanes = Vec::new();
        if !self.0.is_follower {
            components.insert("clock".to_owned(), describe_clock_offset(consensus.clock_offset_ms));
            lanes = self.get_mempool().get_lane_statuses();
        }
        components
            .extend(crate::upgrade::describe_phase(self).map(|text| ("upgrade".into(), text)));
        let mut states = self.0.component_states.lock().clone();
        states.is_outside_set = consensus.voting == VotingState::NotMember;
        NodeStatus {
            protocol_version: PROTOCOL_VERSION,
            chain_id: self.0.chain_id,
            operator_key: self.0.operator_key.get_public_key(),
            certified_height: self.get_served_state().ok().map(|state| state.get_height()),
            executed_height: self.get_executed_state().get_height(),
            finalized_height: consensus.finalized_height,
            epoch: consensus.epoch,
            view: consensus.view,
            is_voting: consensus.voting == VotingState::Voting,
            timeout_doubling_count: consensus.timeout_doubling_count,
            equivocators: consensus.equivocations.iter().map(|record| record.validator).collect(),
            lanes,
            subscriber_count: self.0.writer.publisher.count_subscribers() as u64,
            components,
            states: Some(states),
        }
    }

    pub(crate) fn get_writer(&self) -> &StateWriter {
        &self.0.writer
    }

    pub(crate) fn get_archive(&self) -> &PageStore {
        &self.0.writer.archive
    }

    pub(crate) fn get_mempool(&self) -> &Mempool {
        &self.0.writer.mempool
    }

    /// Returns the cell that the storage service fills when it starts.
    pub(crate) fn get_shared_inputs(&self) -> &OnceLock<Arc<SharedInputs>> {
        &self.0.shared_inputs
    }

    pub(crate) fn get_hooks(&self) -> &dyn ValidatorHooks {
        &*self.0.hooks
    }

    pub(crate) fn validate_admission(&self) -> Result<(), Unavailable> {
        self.get_served_state()?;
        if self.is_live() { Ok(()) } else { Err(Unavailable::Upgrading) }
    }

    fn get_served_state(&self) -> Result<Arc<CertifiedState>, Unavailable> {
        let state = self.0.writer.publisher.latest.borrow().clone();
        state.filter(|_| self.0.consensus.is_caught_up()).ok_or_else(|| Unavailable::CatchingUp {
            executed_height: self.get_executed_state().get_height(),
        })
    }

    fn stop_serving(&self, error: StorageError) -> Unavailable {
        self.report_fault(error);
        Unavailable::Stopping
    }
}

/// Waits until `condition` holds, testing it after each `signal`. A `watch` channel would wake its
/// waiters in a random order, which a seeded simulation cannot reproduce.
pub(crate) async fn wait_for_condition(signal: &Notify, condition: impl Fn() -> bool) {
    let mut notified = std::pin::pin!(signal.notified());
    while !condition() {
        notified.as_mut().await;
        notified.set(signal.notified());
    }
}
