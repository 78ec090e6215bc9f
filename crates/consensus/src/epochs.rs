//! Runs one engine per epoch, always for the epoch of the next block to execute.

use crate::committee::PeerKey;
use crate::engine::{EngineFactory, EpochChannel, get_vote_partition};
use crate::network::{Channel, Sender};
use crate::{Application, ConsensusConfig, ConsensusError, Runtime, VotingState};
use commonware_consensus::{simplex::Floor, types::Height};
use commonware_cryptography::certificate::Scheme as _;
use commonware_macros::select;
use commonware_p2p::Message;
use commonware_p2p::utils::mux::{Builder, MuxHandle, Muxer};
use std::time::Duration;
use tokio::sync::mpsc;
use tracing::info;

const HINT_INTERVAL: Duration = Duration::from_millis(500);

/// Splits the engine's channels by epoch: an engine disconnects a peer whose message belongs to
/// another epoch.
pub(crate) struct EpochRouter<E: Runtime>([MuxHandle<Sender<E>>; 3]);

/// The votes of epochs that have no running engine, each with its epoch.
pub(crate) type UnroutedVotes = mpsc::Receiver<(u64, Message<PeerKey>)>;

impl<E: Runtime> EpochRouter<E> {
    pub fn start(
        context: &E,
        [votes, certificates, requests]: [Channel<E>; 3],
    ) -> (Self, UnroutedVotes) {
        let (muxer, votes, unrouted_votes) =
            Muxer::builder(context.child("router"), votes.0, votes.1).with_backup().build();
        muxer.start();
        let [certificates, requests] = [certificates, requests].map(|(sender, receiver)| {
            let (muxer, handle) = Muxer::new(context.child("router"), sender, receiver);
            muxer.start();
            handle
        });
        (Self([votes, certificates, requests]), unrouted_votes)
    }

    async fn open_channels(&self, epoch: u64) -> Result<[EpochChannel<E>; 3], ConsensusError> {
        let open_channel = async |index: usize| {
            let channel = self.0[index].clone().register(epoch).await;
            channel.map_err(|_| ConsensusError::TaskStopped("network"))
        };
        Ok([open_channel(0).await?, open_channel(1).await?, open_channel(2).await?])
    }
}

pub(crate) struct EpochRunner<E: Runtime, A> {
    pub context: E,
    pub config: ConsensusConfig,
    pub factory: EngineFactory<A>,
    pub router: EpochRouter<E>,
}

impl<E: Runtime, A: Application> EpochRunner<E, A> {
    pub async fn run(self, mut unrouted_votes: UnroutedVotes) -> Result<(), ConsensusError> {
        let EngineFactory { application, shared, .. } = &self.factory;
        let get_current_epoch = || shared.get_epoch(application.get_executed_height() + 1);
        loop {
            let epoch = get_current_epoch();
            info!(epoch, "entering epoch");
            shared.update_status(|status| (status.epoch, status.view) = (epoch, 1));
            select! {
                _ = shared.wait_for_execution(|| get_current_epoch() > epoch) => {},
                result = self.vote_in_epoch(epoch) => return result,
                _ = self.fetch_epoch_end(epoch, &mut unrouted_votes) => return Ok(()),
            }
            // The engine of `epoch` may still have a write in flight.
            if let Some(previous_epoch) = epoch.checked_sub(1) {
                self.remove_votes(previous_epoch).await?;
            }
        }
    }

    /// Runs the engine of `epoch` until the future is dropped.
    async fn vote_in_epoch(&self, epoch: u64) -> Result<(), ConsensusError> {
        let EngineFactory { shared, marshal, .. } = &self.factory;
        let ConsensusConfig { operator_key, consensus_key, .. } = &self.config;
        let committee = shared.get_committee(epoch);
        let Some(scheme) = committee.create_signer(&operator_key.get_public_key(), consensus_key)
        else {
            shared.update_status(|status| status.voting = VotingState::NotMember);
            return std::future::pending().await;
        };
        let height = epoch.checked_sub(1).map_or(0, |previous| shared.get_last_height(previous));
        let (_, digest) = (marshal.get_info(Height::new(height)).await)
            .ok_or_else(|| ConsensusError::Storage(format!("block {height} is missing")))?;
        let channels = self.router.open_channels(epoch).await?;
        let context = self.context.child("engine").with_attribute("epoch", epoch);
        let engine =
            self.factory.start_engine(context, epoch, scheme, Floor::Genesis(digest), channels);
        shared.update_status(|status| status.voting = VotingState::Voting);
        let _ = engine.abort_on_drop().join().await;
        Ok(())
    }

    /// Fetches the last block of `epoch`, and so all before it, when peers vote in a later epoch.
    async fn fetch_epoch_end(&self, epoch: u64, unrouted_votes: &mut UnroutedVotes) {
        let EngineFactory { shared, marshal, .. } = &self.factory;
        while let Some((vote_epoch, _)) = unrouted_votes.recv().await {
            if vote_epoch > epoch {
                // The sender may be lying or unwilling to serve, so every validator is asked.
                let committee = shared.get_committee(vote_epoch);
                let peers: Vec<_> = committee.verifier.participants().iter().cloned().collect();
                let peers = peers.try_into().expect("a validator set is not empty");
                marshal.hint_finalized(Height::new(shared.get_last_height(epoch)), peers);
                self.context.sleep(HINT_INTERVAL).await;
            }
        }
    }

    async fn remove_votes(&self, epoch: u64) -> Result<(), ConsensusError> {
        match self.context.remove(&get_vote_partition(epoch), None).await {
            Ok(()) | Err(commonware_runtime::Error::PartitionMissing(_)) => Ok(()),
            Err(error) => Err(ConsensusError::from_storage(error)),
        }
    }
}
