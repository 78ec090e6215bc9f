//! Carries a follower's state sync over HTTP. Each part is one download within the client's transfer
//! budget, which decides when another validator is asked.

use super::server::{STATE_SYNC_PATH, SignedSyncReply, compute_reply_digest};
use super::upstream::IDLE_TIMEOUT;
use crate::sync::{Download, PartId, SyncReply, SyncRequest, SyncTransport};
use gerdt_client::{Client, StorageClient};
use gerdt_consensus::{MAX_PEER_MESSAGE_BYTES, PeerMessage};
use gerdt_types::{Height, PublicKey, ValidatorInfo, ValidatorSet, decode, encode};
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

/// While parts arrive, offers are renewed at this interval. Those of 100 validators have 50 kB.
const OFFER_INTERVAL: Duration = Duration::from_secs(3);
/// A validator keeps an old state only once it is asked for a part. No state has this one.
const ABSENT_PART: PartId = PartId::ManifestPage(u32::MAX);

pub(super) struct HttpTransport {
    client: Client,
    get_validators: Box<dyn Fn() -> ValidatorSet + Send + Sync>,
    /// At most one for each of `polled_peers`.
    offer_requests: JoinSet<(PublicKey, Option<PeerMessage>)>,
    polled_peers: BTreeSet<PublicKey>,
    poll_time: Instant,
    parts: PartRequests,
}

/// The requests of one download.
#[derive(Default)]
struct PartRequests {
    /// One for each of `ids`.
    downloads: JoinSet<(PartId, Option<PeerMessage>)>,
    ids: BTreeSet<PartId>,
    /// One for [`ABSENT_PART`] to each of `retaining_peers`.
    retention_requests: JoinSet<Option<PeerMessage>>,
    retaining_peers: BTreeSet<PublicKey>,
}

impl HttpTransport {
    pub fn new(
        client: Client,
        get_validators: impl Fn() -> ValidatorSet + Send + Sync + 'static,
    ) -> Self {
        let (offer_requests, polled_peers, parts) = Default::default();
        let (get_validators, poll_time) = (Box::new(get_validators), Instant::now());
        Self { client, get_validators, offer_requests, polled_peers, poll_time, parts }
    }
}

fn verify_reply(client: &Client, sender: PublicKey, reply: &[u8]) -> Option<PeerMessage> {
    let (bytes, signature) = decode::<SignedSyncReply>(reply).ok()??;
    let digest = compute_reply_digest(&client.get_chain_id(), &bytes);
    sender.verify_digest(&digest, &signature).then(|| PeerMessage { sender, bytes: bytes.into() })
}

/// Makes a request whose reply is small.
async fn fetch_reply(client: Client, member: ValidatorInfo, bytes: Vec<u8>) -> Option<PeerMessage> {
    let body = encode(&bytes).into();
    let request = client.post_bytes(&member.rpc_url, STATE_SYNC_PATH, body, MAX_PEER_MESSAGE_BYTES);
    verify_reply(&client, member.operator_key, &timeout(IDLE_TIMEOUT, request).await.ok()?.ok()?)
}

/// Returns the first reply of `members` that names the part. The importer checks its bytes.
async fn download_part(
    client: Client,
    members: Vec<ValidatorInfo>,
    (height, id): (Height, PartId),
) -> Option<PeerMessage> {
    let urls = members.iter().map(|member| member.rpc_url.clone()).collect();
    let body = encode(&encode(&SyncRequest::Part { height, id })).into();
    let names_part = |message: &PeerMessage| match decode(&message.bytes) {
        Ok(SyncReply::Part { height: actual_height, id: actual_id, .. }) => {
            (actual_height, actual_id) == (height, id)
        }
        _ => false,
    };
    let decode_reply = |index: usize, reply: &[u8]| {
        verify_reply(&client, members[index].operator_key, reply).filter(names_part)
    };
    let endpoints = StorageClient::new(client.clone(), urls);
    endpoints.download_reply(STATE_SYNC_PATH, body, MAX_PEER_MESSAGE_BYTES, decode_reply).await
}

impl SyncTransport for HttpTransport {
    fn request_parts(&mut self, download: &mut Download, peers: &[PublicKey], _: SystemTime) {
        let (height, parts) = (download.offer.state.height, &mut self.parts);
        let (peers, ids) = download.plan_downloads(peers, &parts.ids);
        if ids.is_empty() && peers.iter().all(|peer| parts.retaining_peers.contains(peer)) {
            return;
        }
        let mut members = (self.get_validators)().0;
        members.retain(|member| peers.contains(&member.operator_key));
        for member in &members {
            if parts.retaining_peers.insert(member.operator_key) {
                let bytes = encode(&SyncRequest::Part { height, id: ABSENT_PART });
                let request = fetch_reply(self.client.clone(), member.clone(), bytes);
                parts.retention_requests.spawn(request);
            }
        }
        for id in ids.into_iter().filter(|_| !members.is_empty()) {
            let request = download_part(self.client.clone(), members.clone(), (height, id));
            parts.downloads.spawn(async move { (id, request.await) });
            parts.ids.insert(id);
        }
    }

    fn cancel_parts(&mut self) {
        self.parts = PartRequests::default();
    }

    fn broadcast_request(&mut self, bytes: Vec<u8>) {
        if !self.parts.ids.is_empty() && self.poll_time.elapsed() < OFFER_INTERVAL {
            return;
        }
        self.poll_time = Instant::now();
        for member in (self.get_validators)().0 {
            let peer = member.operator_key;
            if self.polled_peers.insert(peer) {
                let request = fetch_reply(self.client.clone(), member, bytes.clone());
                self.offer_requests.spawn(async move { (peer, request.await) });
            }
        }
    }

    async fn receive_reply(&mut self) -> PeerMessage {
        loop {
            let reply = tokio::select! {
                biased;
                Some(Ok((peer, reply))) = self.offer_requests.join_next() => {
                    self.polled_peers.remove(&peer);
                    reply
                }
                Some(Ok((id, reply))) = self.parts.downloads.join_next() => {
                    self.parts.ids.remove(&id);
                    reply
                }
                else => std::future::pending().await,
            };
            if let Some(message) = reply {
                return message;
            }
        }
    }
}

#[cfg(test)]
mod tests;
