//! A connection is anonymous until a credential establishes it. The two kinds have separate slots,
//! so anonymous traffic never evicts an established connection.

use super::credentials::{CredentialError, CredentialVerifier};
use super::slots::{EvictionOrder, SharedSlotTable, Slot, SlotTable};
use super::{fairness::FairQueue, identity::Identity};
use gerdt_types::{api::Credential, limits::MAX_QUERY_WAIT_MS};
use hyper::header::HeaderValue;
use parking_lot::{Mutex, MutexGuard};
use std::sync::{Arc, Weak};
use std::{net::IpAddr, num::NonZeroUsize, time::Duration};
use tokio::sync::{Notify, Semaphore};
use tokio::{net::TcpStream, time::Instant};
use tokio_util::sync::CancellationToken;

/// An anonymous connection closes after this time without a request.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_millis(2 * MAX_QUERY_WAIT_MS as u64);
/// The same for an established connection: three times the interval at which workers refresh theirs.
pub(super) const ESTABLISHED_IDLE_TIMEOUT: Duration = Duration::from_secs(150);
const RESERVED_CONNECTION_COUNT: usize = 4;
/// The reads and requests that a holder starts per round of the scheduler and per thread.
const TURNS_PER_THREAD: usize = 4;

/// What the connections of one listener share.
pub(super) struct ConnectionPool {
    /// Without one, every connection is anonymous.
    pub verifier: Option<CredentialVerifier>,
    pub max_connection_count: usize,
    anonymous_slots: SharedSlotTable,
    established_slots: SharedSlotTable,
    turns: FairQueue,
    /// For connections before their first request, which would otherwise wait behind anonymous requests.
    handshake_turns: FairQueue,
    /// The connections whose credentials [`Self::run_rechecks`] visits.
    connections: Mutex<Vec<Weak<Connection>>>,
    /// Signals that [`Self::is_contended`] holds.
    contention_signal: Notify,
}

impl ConnectionPool {
    pub fn new(
        verifier: Option<CredentialVerifier>,
        max_connection_count: usize,
        thread_count: NonZeroUsize,
    ) -> Self {
        Self {
            verifier,
            max_connection_count,
            anonymous_slots: SlotTable::new(EvictionOrder::OldestFirst, 0),
            established_slots: SlotTable::for_established_connections(RESERVED_CONNECTION_COUNT),
            turns: FairQueue::new(TURNS_PER_THREAD * thread_count.get()),
            handshake_turns: FairQueue::new(TURNS_PER_THREAD * thread_count.get()),
            connections: Mutex::default(),
            contention_signal: Notify::new(),
        }
    }

    /// The last quarter of the connections lets new ones arrive.
    fn get_max_established_count(&self) -> usize {
        self.max_connection_count * 3 / 4
    }

    fn is_contended(&self) -> bool {
        2 * self.established_slots.lock().slot_count > self.get_max_established_count()
    }

    fn add_connection(&self, connection: &Arc<Connection>) {
        let mut connections = self.connections.lock();
        if connections.len() == connections.capacity() {
            connections.retain(|connection| connection.strong_count() > 0);
            let open_count = connections.len();
            connections.reserve(open_count);
        }
        connections.push(Arc::downgrade(connection));
    }

    /// Rechecks the credentials of silent connections in each block interval, while over half of the
    /// established slots are taken. The same funds could otherwise move through many accounts and
    /// fill them. Below that, a silent connection displaces nobody.
    pub async fn run_rechecks(self: Arc<Self>) {
        let Some(verifier) = &self.verifier else { return };
        loop {
            self.contention_signal.notified().await;
            while self.is_contended() {
                let connections = self.connections.lock().clone();
                for connection in connections.iter().filter_map(Weak::upgrade) {
                    connection.recheck_if_established();
                    tokio::task::coop::consume_budget().await;
                }
                tokio::time::sleep(verifier.get_block_interval()).await;
            }
        }
    }

    pub fn count_anonymous_connections(&self) -> usize {
        self.anonymous_slots.lock().slot_count
    }
}

struct ConnectionState {
    /// `None` once it is evicted.
    slot: Option<Slot>,
    /// The credential of the last request, if its signature is valid, and its header.
    credential: Option<(HeaderValue, Credential)>,
    /// That of `credential`, if it is eligible.
    identity: Option<Identity>,
    /// When `identity` was resolved.
    check_time: Instant,
    is_established: bool,
    has_had_request: bool,
    request_count: usize,
    last_request_time: Instant,
}

pub(super) struct Connection {
    pub socket: TcpStream,
    pub pool: Arc<ConnectionPool>,
    pub address: Identity,
    /// Cancelling it closes the connection.
    pub disconnection: CancellationToken,
    /// With HTTP/2, it holds one body whatever funds the holders of the shared buffers have.
    pub own_buffer: Arc<Semaphore>,
    state: Mutex<ConnectionState>,
}

impl Connection {
    /// At the limit this evicts an anonymous connection.
    pub fn new(pool: Arc<ConnectionPool>, socket: TcpStream, address: IpAddr) -> Arc<Self> {
        let state = Mutex::new(ConnectionState {
            slot: None,
            credential: None,
            identity: None,
            check_time: Instant::now(),
            is_established: false,
            has_had_request: false,
            request_count: 0,
            last_request_time: Instant::now(),
        });
        let (address, disconnection) = (Identity::from_address(address), CancellationToken::new());
        let own_buffer = Semaphore::new(1).into();
        let connection = Arc::new(Self { socket, pool, address, disconnection, own_buffer, state });
        connection.acquire_anonymous_slot(&mut connection.state.lock());
        connection.pool.add_connection(&connection);
        connection
    }

    fn recheck_if_established(&self) {
        let mut state = self.state.lock();
        if state.is_established {
            // The next request reports an error.
            let _ = self.update_identity(&mut state);
        }
    }

    /// Returns the state with an `identity` that is at most one block interval old.
    fn lock_current_state(&self) -> MutexGuard<'_, ConnectionState> {
        let mut state = self.state.lock();
        if let Some(verifier) = &self.pool.verifier
            && state.identity.is_some()
            && state.check_time.elapsed() >= verifier.get_block_interval()
        {
            // The next request reports an error.
            let _ = self.update_identity(&mut state);
        }
        state
    }

    fn acquire_anonymous_slot(&self, state: &mut ConnectionState) {
        let ConnectionPool { anonymous_slots, established_slots, .. } = &*self.pool;
        (state.slot, state.is_established) = (None, false);
        let max_count = self.pool.max_connection_count - established_slots.lock().slot_count;
        let token = self.disconnection.clone();
        state.slot = Slot::acquire(anonymous_slots, max_count, self.address, token);
        if state.slot.is_none() {
            self.disconnection.cancel();
        }
    }

    /// Applies the credential `header` of a new request. A proxy can reuse a connection for another client.
    pub fn authenticate(&self, header: Option<&HeaderValue>) -> Result<Identity, CredentialError> {
        let mut state = self.lock_current_state();
        state.has_had_request = true;
        if state.credential.as_ref().map(|(header, _)| header) != header {
            state.credential =
                self.pool.verifier.as_ref().zip(header).and_then(|(verifier, header)| {
                    let credential =
                        Credential::verify_header(&verifier.chain_id, header.as_bytes())?;
                    // A clone would keep the connection's read buffer allocated.
                    Some((HeaderValue::from_bytes(header.as_bytes()).ok()?, credential))
                });
        } else if let Some(identity) = state.identity {
            return Ok(identity);
        }
        self.update_identity(&mut state)
    }

    /// Moves the connection to the slots for which its credential qualifies now.
    fn update_identity(&self, state: &mut ConnectionState) -> Result<Identity, CredentialError> {
        let result = match self.pool.verifier.as_ref().zip(state.credential.as_ref()) {
            Some((verifier, (_, credential))) => verifier.resolve_identity(credential),
            None => Err(CredentialError::Invalid),
        };
        let identity = result.as_ref().ok().copied();
        let get_key = |identity: Identity| (identity.holder, identity.signer);
        if state.is_established && state.identity.map(get_key) != identity.map(get_key) {
            self.acquire_anonymous_slot(state);
        }
        (state.identity, state.check_time) = (identity, Instant::now());
        match (identity, &state.slot) {
            (Some(identity), Some(slot)) if state.is_established => slot.set_funds(identity.funds),
            (Some(identity), _) if !self.disconnection.is_cancelled() => {
                let (max_count, token) =
                    (self.pool.get_max_established_count(), self.disconnection.clone());
                let slot = Slot::acquire(&self.pool.established_slots, max_count, identity, token);
                if slot.is_some() {
                    (state.slot, state.is_established) = (slot, true);
                }
                if self.pool.is_contended() {
                    self.pool.contention_signal.notify_one();
                }
            }
            _ => {}
        }
        result
    }

    /// Like [`Self::authenticate`] for HTTP/2, which only an established connection may use. Its first
    /// credential stays, because one read can hold hundreds of requests with different signatures.
    pub fn authenticate_multiplexed(
        &self,
        header: Option<&HeaderValue>,
    ) -> Result<Identity, String> {
        let state = self.lock_current_state();
        if let Some(identity) = state.identity.filter(|_| state.is_established) {
            return Ok(identity);
        }
        // One refusal gives the reason. Further ones could pile up unread.
        if state.has_had_request {
            self.disconnection.cancel();
            return Err("the connection is not established".to_owned());
        }
        drop(state);
        let identity = self.authenticate(header).map_err(|error| error.to_string())?;
        let reason = "keys with as much funds per connection hold all established connections";
        let mut state = self.state.lock();
        // A refused connection has no further request, so it must not compete for a slot again.
        state.identity = state.is_established.then_some(identity);
        state.identity.ok_or_else(|| reason.to_owned())
    }

    /// Returns a wait for the turn of the connection's present identity.
    pub fn wait_for_turn(&self) -> impl Future<Output = ()> + use<> {
        let (state, pool) = (self.lock_current_state(), self.pool.clone());
        let (identity, is_new) = (state.identity.unwrap_or(self.address), !state.has_had_request);
        async move {
            let queue = if is_new { &pool.handshake_turns } else { &pool.turns };
            let _permits = queue.acquire_permits(identity).await;
            // Held across a yield, the permits bound the holder's turns per round of the scheduler.
            tokio::task::yield_now().await;
        }
    }

    /// Moves an anonymous connection to the end of its address's eviction order.
    pub fn record_progress(&self) {
        let state = self.state.lock();
        if let Some(slot) = state.slot.as_ref().filter(|_| !state.is_established) {
            slot.renew(state.request_count > 0, &self.disconnection);
        }
    }

    /// Records the start (1) or the end (-1) of a request.
    pub fn add_request_count(&self, difference: isize) {
        let mut state = self.state.lock();
        state.request_count = state.request_count.saturating_add_signed(difference);
        state.last_request_time = Instant::now();
        drop(state);
        self.record_progress();
    }

    /// Returns once the connection has been idle for [`IDLE_TIMEOUT`] or [`ESTABLISHED_IDLE_TIMEOUT`].
    pub async fn wait_for_idle_timeout(&self) {
        let compute_remaining_time = || {
            let state = self.lock_current_state();
            let timeout =
                if state.is_established { ESTABLISHED_IDLE_TIMEOUT } else { IDLE_TIMEOUT };
            match state.request_count {
                0 => timeout.saturating_sub(state.last_request_time.elapsed()),
                _ => timeout,
            }
        };
        // An established connection can become anonymous meanwhile.
        while let duration = compute_remaining_time().min(IDLE_TIMEOUT)
            && !duration.is_zero()
        {
            tokio::time::sleep(duration).await;
        }
    }
}
