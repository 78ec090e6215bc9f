//! Assembles the tasks of one validator's consensus layer.

use crate::archive::{ArchiveConfig, start_archive};
use crate::delivery::{Delivery, DeliveryQueue};
use crate::epochs::{EpochRouter, EpochRunner};
use crate::network::{ChannelKind, Network, Oracle, create_network, register_channel, set_peers};
use crate::peer_channel::{PeerReceiver, PeerSender, start_peer_channel};
use crate::{Application, ConsensusError, ConsensusHandle, Runtime};
use crate::{committee::decode_key, engine::EngineFactory, handle::SharedState};
use commonware_macros::select;
use gerdt_types::{Genesis, SecretKey, certificate::ConsensusKey};
use std::{convert::Infallible, net::SocketAddr, sync::Arc};
use tokio::sync::mpsc;

/// The chain and the identity of one validator.
#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    pub genesis: Arc<Genesis>,
    /// Authenticates peer connections.
    pub operator_key: SecretKey,
    /// Signs votes.
    pub consensus_key: ConsensusKey,
    /// Where this validator accepts connections from the others.
    pub listen_address: SocketAddr,
}

/// One validator's consensus layer, before it runs.
pub struct Consensus<E: Runtime> {
    context: E,
    config: ConsensusConfig,
    shared: Arc<SharedState>,
    network: Network<E>,
    oracle: Oracle,
}

impl<E: Runtime> Consensus<E> {
    /// Validates `config`. Nothing touches the disk or the network before [`Self::run`].
    pub fn new(context: E, config: ConsensusConfig) -> Result<Self, ConsensusError> {
        let shared = Arc::new(SharedState::new(&config.genesis)?);
        let (network, oracle) = create_network(context.child("network"), &shared.chain_id, &config);
        Ok(Self { context, config, shared, network, oracle })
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
        let Self { context, config, shared, mut network, mut oracle } = self;
        // The library panics when it cannot bind.
        let address = config.listen_address;
        drop(context.bind(address).await.map_err(|_| ConsensusError::Listen(address))?);
        set_peers(&mut oracle, 0, config.genesis.validators.0.iter());

        let (sender, receiver) = mpsc::unbounded_channel();
        let archive_config = ArchiveConfig {
            handle: ConsensusHandle(shared.clone()),
            local_key: decode_key(&config.operator_key.get_public_key().0),
            oracle: oracle.clone(),
            block_channel: register_channel(&mut network, ChannelKind::Blocks),
            request_channel: register_channel(&mut network, ChannelKind::BlockRequests),
            delivery_queue: DeliveryQueue { shared: shared.clone(), sender },
        };
        let (marshal, archive_task) = start_archive(&context, archive_config).await?;
        let engine_channels =
            [ChannelKind::Votes, ChannelKind::Certificates, ChannelKind::CertificateRequests]
                .map(|kind| register_channel(&mut network, kind));
        let (router, unrouted_votes) = EpochRouter::start(&context, engine_channels);
        let network_task = network.start();

        let delivery = Delivery {
            application: application.clone(),
            shared: shared.clone(),
            marshal: marshal.clone(),
            receiver,
        };
        let delivery_task = context.child("delivery").spawn(|_| delivery.run());
        let factory = EngineFactory { application, shared, marshal, oracle };
        let epoch_task = (context.child("epochs"))
            .spawn(|context| EpochRunner { context, config, factory, router }.run(unrouted_votes));

        let (task_name, result) = select! {
            result = delivery_task => ("delivery", result.unwrap_or(Ok(()))),
            result = epoch_task => ("voting", result.unwrap_or(Ok(()))),
            _ = archive_task => ("block archive", Ok(())),
            _ = network_task => ("network", Ok(())),
        };
        result.and(Err(ConsensusError::TaskStopped(task_name)))
    }
}
