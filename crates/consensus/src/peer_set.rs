//! The peers of a validator, and which side of each pair dials.
//!
//! The library refuses a peer's connection while it dials that peer and for a cooldown afterwards,
//! so two validators that dial each other can fail for many seconds. Each pair therefore has one
//! dialer. The other side dials only at intervals, in case its own address is unreachable.

use crate::committee::{PeerKey, decode_key};
use crate::network::{MAX_PEER_COUNT, Oracle, dialing::DialPauses};
use commonware_p2p::{Address, AddressableManager, AddressableTrackedPeers, Ingress};
use commonware_p2p::{PeerSetSubscription, PeerSetUpdate, Provider, TrackedPeers};
use commonware_runtime::Clock;
use commonware_utils::ordered::Map;
use gerdt_types::ValidatorInfo;
use parking_lot::Mutex;
use std::net::{Ipv4Addr, SocketAddr};
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// The library looks for disconnected peers twice in this time.
const TICK: Duration = Duration::from_secs(1);
/// A validator dials every disconnected peer in the last tick of each cycle, and otherwise only the
/// pairs whose dialer it is.
const TICKS_PER_CYCLE: u64 = 5;

#[derive(Clone, Debug)]
pub(crate) struct PeerSet(Arc<Mutex<PeerSetState>>);

#[derive(Debug)]
struct PeerSetState {
    local_key: PeerKey,
    oracle: Oracle,
    /// The library requires a higher version with each update.
    version: u64,
    addresses: Map<PeerKey, Address>,
    is_dialing_all: bool,
    dial_pauses: Arc<DialPauses>,
    subscribers: Vec<mpsc::UnboundedSender<PeerSetUpdate<PeerKey>>>,
}

impl PeerSet {
    pub fn new(local_key: PeerKey, oracle: Oracle, dial_pauses: Arc<DialPauses>) -> Self {
        Self(Arc::new(Mutex::new(PeerSetState {
            local_key,
            oracle,
            version: 0,
            addresses: Map::default(),
            is_dialing_all: false,
            dial_pauses,
            subscribers: Vec::new(),
        })))
    }

    pub fn get_oracle(&self) -> Oracle {
        self.0.lock().oracle.clone()
    }

    /// Connects to `peers` and disconnects from all others.
    pub fn set_peers<'a>(&self, peers: impl Iterator<Item = &'a ValidatorInfo>) {
        let addresses = (peers.take(MAX_PEER_COUNT))
            .map(|peer| (decode_key::<PeerKey>(&peer.operator_key.0), parse_address(peer)));
        let mut state = self.0.lock();
        state.addresses = Map::from_iter_dedup(addresses);
        state.update_oracle();
        let update = state.create_update();
        state.subscribers.retain(|subscriber| subscriber.send(update.clone()).is_ok());
    }

    /// Alternates between the two parts of the dialing cycle, until the future is dropped.
    pub async fn run_dialing_cycle(&self, clock: &impl Clock) {
        for tick in 1.. {
            clock.sleep(TICK).await;
            let mut state = self.0.lock();
            state.is_dialing_all = tick % TICKS_PER_CYCLE == TICKS_PER_CYCLE - 1;
            state.dial_pauses.remove_expired_pauses(clock.current());
            state.update_oracle();
        }
    }
}

impl PeerSetState {
    /// The library dials primary peers and only accepts secondary ones. A change of role keeps the
    /// connection.
    fn update_oracle(&mut self) {
        let (primary, secondary): (Vec<_>, Vec<_>) = (self.addresses.iter_pairs())
            .map(|(key, address)| (key.clone(), address.clone()))
            .partition(|(key, address)| {
                (self.is_dialing_all || is_dialer(&self.local_key, key))
                    && !self.dial_pauses.is_paused(address.ingress())
            });
        let [primary, secondary] = [primary, secondary].map(Map::from_iter_dedup);
        self.version += 1;
        let _ = self.oracle.track(self.version, AddressableTrackedPeers::new(primary, secondary));
    }

    /// Lists every peer as primary, because subscribers exchange blocks only with those.
    fn create_update(&self) -> PeerSetUpdate<PeerKey> {
        let peers = TrackedPeers::primary(self.addresses.keys().clone());
        PeerSetUpdate { index: self.version, latest: peers.clone(), all: peers }
    }
}

impl Provider for PeerSet {
    type PublicKey = PeerKey;

    async fn peer_set(&mut self, version: u64) -> Option<TrackedPeers<PeerKey>> {
        let update = self.0.lock().create_update();
        (update.index == version).then_some(update.latest)
    }

    async fn subscribe(&mut self) -> PeerSetSubscription<PeerKey> {
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut state = self.0.lock();
        let _ = sender.send(state.create_update());
        state.subscribers.push(sender);
        receiver
    }
}

/// Is true for one side of each pair. The parity gives every validator about half of its peers.
fn is_dialer(local_key: &[u8], peer_key: &[u8]) -> bool {
    (local_key < peer_key) == (local_key[0] ^ peer_key[0]).is_multiple_of(2)
}

fn parse_address(peer: &ValidatorInfo) -> Address {
    if let Ok(address) = peer.peer_address.parse::<SocketAddr>() {
        return address.into();
    }
    let (host, port) = peer.split_dns_address().expect("the validator set is validated");
    let host = host.try_into().expect("both libraries accept the same host names");
    // The egress address is unused with `bypass_ip_check`.
    Address::Asymmetric {
        ingress: Ingress::Dns { host, port },
        egress: (Ipv4Addr::UNSPECIFIED, 0).into(),
    }
}
