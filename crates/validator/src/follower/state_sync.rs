//! Carries a follower's state sync over HTTP.

use super::server::{STATE_SYNC_PATH, SignedSyncReply, compute_reply_digest};
use super::upstream::Upstream;
use crate::sync::{REQUEST_TIMEOUT, SyncTransport};
use gerdt_consensus::{MAX_PEER_MESSAGE_BYTES, PeerMessage};
use gerdt_types::{PublicKey, ValidatorInfo, api::UNMETERED_BYTES, encode};
use std::sync::Arc;
use tokio::sync::mpsc;

/// Further replies are lost, as on a congested peer channel.
const MAX_QUEUED_REPLY_COUNT: usize = 256;

pub(super) struct HttpTransport {
    upstream: Arc<Upstream>,
    sender: mpsc::Sender<PeerMessage>,
    receiver: mpsc::Receiver<PeerMessage>,
}

impl HttpTransport {
    pub fn new(upstream: Arc<Upstream>) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_REPLY_COUNT);
        Self { upstream, sender, receiver }
    }

    /// Asks `peer` for a part of the state, or else every validator for its offers.
    fn start_requests(&self, peer: Option<&PublicKey>, bytes: &[u8]) {
        let verifier = self.upstream.node.get_consensus().get_finality_verifier();
        let members = verifier.get_validators().0.iter();
        for member in members.filter(|member| peer.is_none_or(|key| *key == member.operator_key)) {
            let (upstream, sender) = (self.upstream.clone(), self.sender.clone());
            let (member, body) = (member.clone(), encode(&bytes));
            let is_part = peer.is_some();
            tokio::spawn(async move {
                let request = fetch_reply(&upstream, member, body);
                let reply = match is_part {
                    // The sync client repeats a request that has waited for longer, or is cancelled.
                    true => upstream
                        .client
                        .run_download(MAX_PEER_MESSAGE_BYTES, REQUEST_TIMEOUT, request)
                        .await
                        .ok()?,
                    false => request.await,
                };
                sender.try_send(reply?).ok()
            });
        }
    }
}

async fn fetch_reply(
    upstream: &Upstream,
    member: ValidatorInfo,
    body: Vec<u8>,
) -> Option<PeerMessage> {
    let max_bytes = MAX_PEER_MESSAGE_BYTES + UNMETERED_BYTES;
    let request =
        upstream.post_request::<SignedSyncReply>(&member.rpc_url, STATE_SYNC_PATH, body, max_bytes);
    let (bytes, signature) = request.await.ok()??;
    let digest = compute_reply_digest(upstream.node.get_chain_id(), &bytes);
    let sender = member.operator_key;
    sender.verify_digest(&digest, &signature).then(|| PeerMessage { sender, bytes: bytes.into() })
}

impl SyncTransport for HttpTransport {
    fn send_request(&self, peer: &PublicKey, bytes: Vec<u8>) {
        self.start_requests(Some(peer), &bytes);
    }

    fn broadcast_request(&self, bytes: Vec<u8>) {
        self.start_requests(None, &bytes);
    }

    async fn receive_reply(&mut self) -> PeerMessage {
        self.receiver.recv().await.expect("`self` holds a sender")
    }
}
