//! Splits the engine's channels by epoch, because an engine disconnects a peer whose message
//! belongs to another epoch.

use crate::network::{Channel, Sender};
use crate::{ConsensusError, Runtime, committee::PeerKey, engine::EpochChannel};
use commonware_p2p::Message;
use commonware_p2p::utils::mux::{Builder, MuxHandle, Muxer};
use tokio::sync::mpsc;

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

    pub async fn open_channels(&self, epoch: u64) -> Result<[EpochChannel<E>; 3], ConsensusError> {
        let open_channel = async |index: usize| {
            let channel = self.0[index].clone().register(epoch).await;
            channel.map_err(|_| ConsensusError::TaskStopped("network"))
        };
        Ok([open_channel(0).await?, open_channel(1).await?, open_channel(2).await?])
    }
}
