//! Assembles the tasks of one validator's consensus layer.

use crate::archive::{ArchiveConfig, delivery_queue::DeliveryQueue, start_archive};
use crate::delivery::Delivery;
use crate::hooks::{ConsensusHooks, HonestHooks};
use crate::network::dialing::DialPauses;
use crate::network::{
    ChannelKind, Network, create_connection_check, create_network, register_channel,
};
use crate::peer_channel::{PeerReceiver, PeerSender, start_peer_channel};
use crate::peer_set::PeerSet;
use crate::timeouts::{TimeoutScale, ViewTimeouts};
use crate::vote_journal::read_certificates;
use crate::{Application, ConsensusError, ConsensusHandle, Runtime};
use crate::{committee::decode_key, engine::EngineFactory, handle::SharedState};
use crate::{epoch_router::EpochRouter, epochs::EpochRunner, membership::Membership};
use crate::{guard::survey::Surveyor, tip::Tip};
use commonware_macros::select;
use gerdt_types::{Genesis, SecretKey, certificate::ConsensusKey, certificate::FinalityProof};
use std::{convert::Infallible, net::SocketAddr, sync::Arc};
use tokio::sync::mpsc;

/// Executed blocks that are kept for peers: 27 minutes at 400 ms, and at most 4 GiB. A peer that is
/// further behind needs a state sync.
pub const DEFAULT_RETAINED_BLOCK_COUNT: u64 = 4096;

/// The chain and the identity of one validator.
#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    pub genesis: Arc<Genesis>,
    /// Authenticates peer connections.
    pub operator_key: SecretKey,
    /// Signs votes. [`ConsensusHandle::add_consensus_key`] adds its successors.
    pub consensus_key: ConsensusKey,
    /// Where this validator accepts connections from the others.
    pub listen_address: SocketAddr,
    /// Verified changes since the genesis, oldest first. The others are learned from peers.
    pub validator_changes: Vec<FinalityProof>,
}

/// One validator's consensus layer, before it runs.
pub struct Consensus<E: Runtime> {
    context: E,
    config: ConsensusConfig,
    shared: Arc<SharedState>,
    network: Network<E>,
    peers: PeerSet,
    hooks: Arc<dyn ConsensusHooks>,
    retained_block_count: u64,
}

impl<E: Runtime> Consensus<E> {
    /// Validates `config`. Nothing touches the disk or the network before [`Self::run`].
    pub fn new(context: E, config: ConsensusConfig) -> Result<Self, ConsensusError> {
        let local_key = decode_key(&config.operator_key.get_public_key().0);
        let shared = Arc::new(SharedState::new(&config.genesis, local_key)?);
        shared.consensus_keys.lock().push(config.consensus_key.clone());
        let dial_pauses = Arc::<DialPauses>::default();
        let (network, oracle) = create_network(
            context.child("network"),
            &shared.chain_id,
            &config.operator_key,
            config.listen_address,
            dial_pauses.clone(),
        );
        let (hooks, retained_block_count) = (Arc::new(HonestHooks), DEFAULT_RETAINED_BLOCK_COUNT);
        let peers = PeerSet::new(shared.local_key.clone(), oracle, dial_pauses);
        Ok(Self { context, config, shared, network, peers, hooks, retained_block_count })
    }

    /// Replaces [`DEFAULT_RETAINED_BLOCK_COUNT`].
    pub fn set_retained_block_count(&mut self, block_count: u64) {
        self.retained_block_count = block_count;
    }

    /// Makes this validator deviate from the protocol. Only a test network accepts hooks.
    pub fn set_hooks(&mut self, hooks: Arc<dyn ConsensusHooks>) -> Result<(), ConsensusError> {
        if !self.config.genesis.is_test_network {
            return Err(ConsensusError::NotTestNetwork);
        }
        self.hooks = hooks;
        Ok(())
    }

    pub fn get_handle(&self) -> ConsensusHandle {
        ConsensusHandle(self.shared.clone())
    }

    /// Opens the peer channel `channel_id`. All validators must open the same channels: a message
    /// on an unknown one closes the connection.
    ///
    /// # Panics
    ///
    /// If `channel_id` is already open.
    pub fn open_channel(&mut self, channel_id: u8) -> (PeerSender, PeerReceiver) {
        let channel = register_channel(&mut self.network, ChannelKind::Application(channel_id));
        start_peer_channel(self.context.child("peer_channel"), channel)
    }

    /// Orders blocks for `application` until a fatal error. The tasks that this starts end with
    /// the task that owns the context.
    pub async fn run(self, application: Arc<impl Application>) -> ConsensusError {
        let Err(error) = self.run_tasks(application).await;
        error
    }

    async fn run_tasks(
        self,
        application: Arc<impl Application>,
    ) -> Result<Infallible, ConsensusError> {
        let membership = Arc::new(self.recover_state(application.get_executed_height()).await?);
        let Self { context, shared, mut network, peers, hooks, retained_block_count, .. } = self;
        let mut open_channel = |kind| register_channel(&mut network, kind);

        let (sender, receiver) = mpsc::unbounded_channel();
        let archive_config = ArchiveConfig {
            shared: shared.clone(),
            oracle: peers.get_oracle(),
            peers: peers.clone(),
            block_channel: open_channel(ChannelKind::Blocks),
            request_channel: open_channel(ChannelKind::BlockRequests),
            delivery_queue: DeliveryQueue {
                shared: shared.clone(),
                sender,
                recent_blocks: Default::default(),
            },
        };
        let (marshal, archive_task) = start_archive(&context, archive_config).await?;
        let shared_marshal = Arc::new(marshal.clone());
        shared.marshal.get_or_init(|| Arc::downgrade(&shared_marshal));
        let delivery = Delivery {
            context: context.child("delivery"),
            application: application.clone(),
            shared: shared.clone(),
            marshal: marshal.clone(),
            membership: membership.clone(),
            retained_block_count,
            receiver,
        };

        let (survey_sender, survey_receiver) = open_channel(ChannelKind::Survey);
        let surveyor = Arc::new(Surveyor::new(shared.clone(), survey_sender));
        let kinds =
            [ChannelKind::Votes, ChannelKind::Certificates, ChannelKind::CertificateRequests];
        let (router, unrouted_votes) = EpochRouter::start(&context, kinds.map(&mut open_channel));
        let timeouts = ViewTimeouts::new(shared.block_interval);
        let timeout_scale = TimeoutScale::new(timeouts.leader, context.current()).into();
        let epochs = EpochRunner {
            context: context.child("epochs"),
            factory: EngineFactory {
                application,
                shared,
                marshal,
                oracle: peers.get_oracle(),
                hooks,
                timeouts,
                timeout_scale,
                is_connected: create_connection_check(open_channel(ChannelKind::Connections)),
            },
            router,
            surveyor: surveyor.clone(),
            membership: membership.clone(),
        };
        let (peer_surveyor, survey_membership) = (surveyor.clone(), membership.clone());
        let survey = |context| async move {
            peer_surveyor.serve_peers(&context, survey_receiver, &survey_membership).await
        };

        let (task_name, result) = select! {
            _ = network.start() => ("network", Ok(Ok(()))),
            _ = peers.run_dialing_cycle(&context) => ("dialing", Ok(Ok(()))),
            _ = surveyor.run_clock_exchange(&context) => ("clock exchange", Ok(Ok(()))),
            result = context.child("delivery").spawn(|_| delivery.run()) => ("delivery", result),
            result = context.child("survey").spawn(survey) => ("survey", result),
            result = context.child("epochs").spawn(|_| epochs.run(unrouted_votes)) => {
                ("voting", result)
            },
            result = membership.store_equivocations() => ("evidence", Ok(result)),
            result = membership.adopt_supplied_changes() => ("membership", Ok(result)),
            _ = archive_task => ("block archive", Ok(Ok(()))),
        };
        result.unwrap_or(Ok(()))?;
        Err(ConsensusError::TaskStopped(task_name))
    }

    /// Checks the listen address and the data directory, and loads what peers may ask for.
    async fn recover_state(&self, executed_height: u64) -> Result<Membership<E>, ConsensusError> {
        let Self { context, shared, .. } = self;
        // The library panics when it cannot bind.
        let address = self.config.listen_address;
        drop(context.bind(address).await.map_err(|_| ConsensusError::Listen(address))?);

        shared.set_executed_height(executed_height);
        let epoch = shared.get_next_block_epoch();
        shared.update_status(|status| status.epoch = epoch);
        let membership =
            Membership::open(context.child("membership"), shared.clone(), self.peers.clone())
                .await?;
        for change in &self.config.validator_changes {
            membership.add_change(change.clone(), None).await?;
        }
        membership.update_peers();
        // The application may have lost the last block of an epoch after voting in the next.
        let mut tip = Tip::default();
        for epoch in [epoch, epoch + 1] {
            let result = read_certificates(&mut tip, context.child("vote_journal"), epoch).await;
            result.map_err(ConsensusError::from_storage)?;
        }
        *shared.tip.lock() = tip;
        Ok(membership)
    }
}
