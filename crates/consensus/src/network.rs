//! Authenticated, encrypted connections between validators.

pub(crate) mod dialing;
mod handshakes;

use crate::committee::{PeerKey, decode_key};
use crate::runtime::{Runtime, SOCKET_TIMEOUT};
use crate::wrapped_context::WrappedContext;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, authenticated::lookup};
use commonware_runtime::Quota;
use commonware_stream::{SakeCups, cups, sake};
use commonware_utils::{NZU32, NZUsize};
use dialing::{DIAL_TIMEOUT, DialAttempt, DialPauses};
use gerdt_types::{ChainId, MAX_VALIDATOR_COUNT, SecretKey};
use handshakes::{HandshakeLimiter, MAX_PENDING_HANDSHAKE_COUNT};
use parking_lot::Mutex;
use std::{net::SocketAddr, num::NonZeroUsize, sync::Arc, time::Duration};

type NetworkContext<E> = WrappedContext<WrappedContext<E, DialAttempt>, HandshakeLimiter>;
pub(crate) type Network<E> =
    lookup::Network<NetworkContext<E>, SakeCups<ed25519::PrivateKey, ChaCha20Poly1305>>;
pub(crate) type Oracle = lookup::Oracle<PeerKey>;
pub(crate) type Sender<E> = lookup::Sender<PeerKey, NetworkContext<E>>;
pub(crate) type Receiver = lookup::Receiver<PeerKey>;
pub(crate) type Channel<E> = (Sender<E>, Receiver);
/// Returns whether a connection to the peer is open.
pub(crate) type ConnectionCheck = Arc<dyn Fn(&PeerKey) -> bool + Send + Sync>;

/// The size limit of a message. A vote waits behind the messages that are already being written,
/// so bulk data should use about a tenth of this.
pub const MAX_PEER_MESSAGE_BYTES: usize = 5 << 20;
/// The capacity of the library's internal queues, including each peer's send queue.
pub(crate) const MAILBOX_SIZE: NonZeroUsize = NZUsize!(512);
/// A full validator set, and space for validators that have just left it.
pub(crate) const MAX_PEER_COUNT: usize = MAX_VALIDATOR_COUNT + 16;

/// The channels of consensus. Each has one inbox for all peers, so bulk data never shares one.
#[derive(Clone, Copy)]
pub(crate) enum ChannelKind {
    Votes,
    Certificates,
    CertificateRequests,
    Blocks,
    BlockRequests,
    Survey,
    /// Carries no messages; see [`create_connection_check`].
    Connections,
    Application(u8),
}

pub(crate) fn register_channel<E: Runtime>(
    network: &mut Network<E>,
    kind: ChannelKind,
) -> Channel<E> {
    // Rates are messages per second and peer. The inbox is allocated for one burst from each peer.
    let (id, rate, burst) = match kind {
        ChannelKind::Votes => (0, 1000, 32),
        ChannelKind::Certificates => (1, 1000, 32),
        ChannelKind::CertificateRequests => (2, 200, 8),
        ChannelKind::Blocks => (3, 200, 4),
        ChannelKind::BlockRequests => (4, 500, 16),
        ChannelKind::Survey => (5, 50, 8),
        ChannelKind::Connections => (6, 1_000_000_000, 4),
        // An exceeded rate pauses the whole connection, votes included, so these channels are
        // limited by queued bytes instead.
        ChannelKind::Application(id) => (16 + u64::from(id), 1_000_000_000, 16),
    };
    network.register(id, Quota::per_second(NZU32!(rate)).allow_burst(NZU32!(burst)))
}

/// The library lists its connections only as the recipients of a broadcast. That counts toward a
/// channel's rate, so the check has its own. Only calls within one tick of the clock exceed it, and
/// they use the previous list.
pub(crate) fn create_connection_check<E: Runtime>((sender, _): Channel<E>) -> ConnectionCheck {
    let state = Mutex::new((sender, Vec::new()));
    Arc::new(move |peer| {
        let (sender, peers) = &mut *state.lock();
        if let Ok(all) = sender.check(Recipients::All) {
            *peers = all.recipients();
        }
        peers.contains(peer)
    })
}

pub(crate) fn create_network<E: Runtime>(
    context: E,
    chain_id: &ChainId,
    operator_key: &SecretKey,
    listen_address: SocketAddr,
    dial_pauses: Arc<DialPauses>,
) -> (Network<E>, Oracle) {
    let handshake = sake::Sake {
        signer: decode_key(&operator_key.to_seed()),
        // Any time is accepted, so that a wrong clock disconnects no validator. A replayed first
        // message cannot complete a handshake, which needs its ephemeral secret key.
        synchrony_bound: Duration::from_millis(u64::MAX),
        max_handshake_age: Duration::from_millis(u64::MAX),
        version: sake::Version::V1,
    };
    let handshake_rate = Quota::per_second(NZU32!(500));
    let network_config = lookup::Config {
        handshake: cups::Cups::new(handshake, cups::Version::V1),
        namespace: [b"gerdt-peer-", &chain_id.0[..]].concat(),
        listen: listen_address,
        // Peers are authenticated by key. Many may share one private or translated address.
        allow_private_ips: true,
        allow_dns: true,
        bypass_ip_check: true,
        max_message_size: MAX_PEER_MESSAGE_BYTES as u32,
        max_peers_per_set: NZUsize!(MAX_PEER_COUNT + 1),
        tracked_peer_sets: NZUsize!(1),
        mailbox_size: MAILBOX_SIZE,
        send_batch_size: NZUsize!(8),
        handshake_timeout: Duration::from_secs(5),
        dial_timeout: DIAL_TIMEOUT,
        dial_frequency: Duration::from_millis(20),
        peer_connection_cooldown: Duration::from_millis(500),
        // An evicted handshake counts until its task has run.
        max_concurrent_handshakes: NZU32!(2 * MAX_PENDING_HANDSHAKE_COUNT as u32),
        allowed_handshake_rate_per_ip: handshake_rate,
        allowed_handshake_rate_per_subnet: handshake_rate,
        ping_frequency: SOCKET_TIMEOUT / 3,
        // Short, so that a repaired validator soon counts toward the quorum again.
        block_duration: Duration::from_secs(30),
    };
    let inner =
        WrappedContext { inner: context, interceptor: DialAttempt::new(dial_pauses).into() };
    Network::new(WrappedContext { inner, interceptor: Arc::default() }, network_config)
}
