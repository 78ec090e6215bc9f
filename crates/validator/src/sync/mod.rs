//! State sync: a validator that is far behind fetches a recent state instead of the blocks.
//!
//! 1. While a peer is behind, all validators retain their states at the same few recent heights.
//! 2. A validator asks all peers for *offers* of states far above its own. An offer holds a height,
//!    a root and the hashes of a *manifest*, which lists the state's chunks with their roots.
//! 3. An offer made by f+1 validators is the true state, because one of them is honest.
//! 4. The validator fetches the manifest, and the chunks that it lacks, from all who made the offer.
//!    It verifies each on arrival and adds it to the store's staged state, which outlives a restart
//!    and a change to a newer offer.
//! 5. It installs the staged state atomically. Consensus continues from there, and the next
//!    certified header checks the root again before any client is answered from it.

mod client;
mod download;
#[cfg(test)]
mod fuzzing;
mod import;
mod message;
mod offers;
mod retention;
mod server;

pub(crate) use download::Download;
pub(crate) use message::SyncRequest;
pub use message::{Offer, PartId, SyncReply};
pub(crate) use retention::RetainedStates;
pub(crate) use server::SyncServer;
#[cfg(test)]
pub(crate) use {client::POLL_INTERVAL, download::ImportOutcome};

use crate::Node;
use gerdt_consensus::{PeerMessage, PeerReceiver, PeerSender, Runtime};
use gerdt_types::{PublicKey, encode};
use std::time::SystemTime;

/// States are retained at the multiples of this height.
const SNAPSHOT_INTERVAL_BLOCKS: u64 = 8;
/// A validator that is less far behind a retained state executes the missing blocks instead.
const MIN_LAG_BLOCKS: u64 = 64;
/// With this many blocks retained, every peer is either served blocks or far enough behind to sync.
pub const MIN_RETAINED_BLOCK_COUNT: u64 = 2 * MIN_LAG_BLOCKS;

/// Starts to serve peers, and to sync whenever this validator is behind. Replies have their own
/// channel, so that they never queue behind rate-limited requests.
pub(crate) fn start_sync(
    context: &impl Runtime,
    node: &Node,
    (request_sender, requests): (PeerSender, PeerReceiver),
    (reply_sender, replies): (PeerSender, PeerReceiver),
) {
    let server_node = node.clone();
    context
        .child("sync_server")
        .spawn(|context| server::serve_requests(context, server_node, requests, reply_sender));
    start_sync_client(context, node.clone(), (request_sender, replies));
}

/// Carries requests to the validators, and their authenticated replies. Either may be lost.
pub(crate) trait SyncTransport: Send + 'static {
    /// Asks `peers` for as many of the missing parts of `download` as the link should carry now.
    fn request_parts(&mut self, download: &mut Download, peers: &[PublicKey], now: SystemTime);

    /// Ends the requests for parts, as far as it can.
    fn cancel_parts(&mut self) {}

    fn broadcast_request(&mut self, bytes: Vec<u8>);

    /// Dropping the future loses no reply.
    fn receive_reply(&mut self) -> impl Future<Output = PeerMessage> + Send;
}

impl SyncTransport for (PeerSender, PeerReceiver) {
    fn request_parts(&mut self, download: &mut Download, peers: &[PublicKey], now: SystemTime) {
        let height = download.offer.state.height;
        for (peer, id) in download.plan_requests(peers, now) {
            self.0.send(&peer, encode(&SyncRequest::Part { height, id }));
        }
    }

    fn broadcast_request(&mut self, bytes: Vec<u8>) {
        self.0.broadcast(bytes);
    }

    async fn receive_reply(&mut self) -> PeerMessage {
        self.1.receive().await
    }
}

/// Starts to sync whenever `node` is behind.
pub(crate) fn start_sync_client(context: &impl Runtime, node: Node, transport: impl SyncTransport) {
    context.child("sync_client").spawn(|context| async move {
        let mut client = client::SyncClient::new(node.clone(), transport);
        let Err(error) = client.run(&context).await;
        node.report_fault(error);
    });
}
