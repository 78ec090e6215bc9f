//! Gives each request an identity and a slot, which it holds until its reply is sent.

use super::slots::{EvictionOrder, SharedSlotTable, Slot, SlotTable};
use super::{ApiError, connection::Connection, identity::Holder, identity::Identity};
use crate::follower::{BLOCKS_PATH, STATE_SYNC_PATH};
use axum::response::{IntoResponse, Response};
use axum::{Router, body::Body};
use bytes::Bytes;
use gerdt_types::api::{CANCEL_HEADER, CREDENTIAL_HEADER, QUERY_PATH, UNMETERED_BYTES};
use gerdt_types::archive::PAGE_DOWNLOAD_PATH;
use gerdt_types::game::MAILBOX_PATH;
use gerdt_types::storage::{CHUNK_DOWNLOAD_PATH, SHARD_DOWNLOAD_PATH};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::{Request, StatusCode, Version};
use std::sync::{Arc, Weak};
use std::{io, time::Duration};
use tokio::{io::Interest, sync::OwnedSemaphorePermit};
use tokio_util::{either::Either, sync::CancellationToken, task::AbortOnDropHandle};
use tower::ServiceExt;

pub(super) const MAX_ANONYMOUS_REQUEST_COUNT: usize = 4096;
pub(super) const MAX_AUTHENTICATED_REQUEST_COUNT: usize = 8192;
/// A request whose head and body, or whose reply, can exceed this size also needs a buffer slot.
pub(super) const MAX_UNCOUNTED_BYTES: usize = 2 << 10;
/// One for each of 2,048 workers, and 512 more. Each can hold [`UNMETERED_BYTES`] of a body.
pub(super) const MAX_BUFFER_COUNT: usize = 2560;
const RESERVED_REQUEST_COUNT: usize = 32;
/// The refusal of an evicted HTTP/1 request waits this long. Its connection's next request would
/// otherwise evict another at once, until no request lasts long enough to be answered.
const EVICTION_DELAY: Duration = Duration::from_secs(1);
/// A connection keeps the read buffer that a large body has grown. Beyond this count of anonymous
/// connections, one closes after such a body.
const MAX_BULK_CONNECTION_COUNT: usize = 512;
/// The endpoints that `api.public_reads` controls.
const READ_PATHS: [&str; 7] = [
    QUERY_PATH,
    BLOCKS_PATH,
    STATE_SYNC_PATH,
    MAILBOX_PATH,
    PAGE_DOWNLOAD_PATH,
    CHUNK_DOWNLOAD_PATH,
    SHARD_DOWNLOAD_PATH,
];

/// The sender of a request, and an extension of it.
#[derive(Clone)]
pub struct Caller {
    pub(super) identity: Identity,
    slot: Option<(Arc<Slot>, CancellationToken, Weak<Connection>)>,
}

impl Caller {
    pub(crate) fn get_holder(&self) -> Holder {
        self.identity.holder
    }

    /// Moves the request and its connection to the end of their eviction orders.
    pub(super) fn renew_slot(&self) {
        if let Some((slot, eviction, connection)) = &self.slot {
            slot.renew(false, eviction);
            connection.upgrade().inspect(|connection| connection.record_progress());
        }
    }
}

impl From<Identity> for Caller {
    fn from(identity: Identity) -> Self {
        Self { identity, slot: None }
    }
}

/// Keeps its connection from being idle.
struct ActiveRequest(Arc<Connection>);

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        self.0.add_request_count(-1);
    }
}

/// The own buffer of an HTTP/2 connection, or a shared one.
type Buffer = Either<OwnedSemaphorePermit, Slot>;

/// Part of a reply, which holds its request's slot until the connection has written or dropped it.
struct UnsentBytes {
    bytes: Bytes,
    _request: Arc<(Arc<Slot>, Option<Buffer>, ActiveRequest)>,
}

impl AsRef<[u8]> for UnsentBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(super) struct RequestService {
    router: Router,
    anonymous_slots: SharedSlotTable,
    authenticated_slots: SharedSlotTable,
    /// Anonymous requests lose theirs first. Evicting the oldest would let retries end every upload.
    buffer_slots: SharedSlotTable,
}

impl RequestService {
    pub fn new(router: Router) -> Self {
        let create_table = || SlotTable::new(EvictionOrder::OldestFirst, RESERVED_REQUEST_COUNT);
        Self {
            router,
            anonymous_slots: create_table(),
            authenticated_slots: create_table(),
            buffer_slots: SlotTable::new(EvictionOrder::NewestFirst, RESERVED_REQUEST_COUNT),
        }
    }

    /// Returns the buffer that `head_bytes` and `body` need, or `None` if they get none.
    fn acquire_buffer(
        &self,
        (identity, connection, version): (Identity, &Connection, Version),
        head_bytes: usize,
        body: &impl hyper::body::Body,
        eviction: &CancellationToken,
    ) -> Option<Option<Buffer>> {
        let max_bytes = (MAX_UNCOUNTED_BYTES as u64).checked_sub(head_bytes as u64);
        if body.size_hint().upper().is_some_and(|size_bytes| Some(size_bytes) <= max_bytes) {
            return Some(None);
        }
        if version == Version::HTTP_2
            && let Ok(permit) = connection.own_buffer.clone().try_acquire_owned()
        {
            return Some(Some(Either::Left(permit)));
        }
        let slot = Slot::acquire(&self.buffer_slots, MAX_BUFFER_COUNT, identity, eviction.clone())?;
        Some(Some(Either::Right(slot)))
    }

    /// Runs `request` in its own task. In that of its connection it could hold a position of a shared
    /// queue while its client does not read.
    pub fn start_request(
        self: &Arc<Self>,
        connection: &Arc<Connection>,
        request: Request<Incoming>,
    ) -> impl Future<Output = io::Result<Response>> + use<> {
        let identity = identify_request(connection, &request);
        connection.add_request_count(1);
        let (service, active) = (self.clone(), ActiveRequest(connection.clone()));
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            match identity {
                Ok(identity) => service.run_request(active, identity, request).await,
                Err(error) => {
                    active.0.wait_for_turn().await;
                    Ok(error.into_response())
                }
            }
        }));
        async { task.await? }
    }

    async fn run_request(
        &self,
        active: ActiveRequest,
        identity: Identity,
        mut request: Request<Incoming>,
    ) -> io::Result<Response> {
        let (connection, version, eviction) =
            (active.0.clone(), request.version(), CancellationToken::new());
        let is_anonymous = identity.holder.is_anonymous();
        let (table, max_count) = match is_anonymous {
            true => (&self.anonymous_slots, MAX_ANONYMOUS_REQUEST_COUNT),
            false => (&self.authenticated_slots, MAX_AUTHENTICATED_REQUEST_COUNT),
        };
        let Some(slot) = Slot::acquire(table, max_count, identity, eviction.clone()).map(Arc::new)
        else {
            return Ok(refuse_evicted_request(version).await);
        };
        let headers = request.headers().iter();
        let head_bytes = headers.map(|(name, value)| name.as_str().len() + value.len()).sum();
        let origin = (identity, &*connection, version);
        let Some(buffer) = self.acquire_buffer(origin, head_bytes, request.body(), &eviction)
        else {
            return Ok(refuse_evicted_request(version).await);
        };
        let is_small =
            request.body().size_hint().upper().is_some_and(|size| size <= UNMETERED_BYTES as u64);
        let cancels_on_close = request.headers().contains_key(CANCEL_HEADER);
        let caller = Caller {
            identity,
            slot: Some((slot.clone(), eviction.clone(), Arc::downgrade(&connection))),
        };
        request.extensions_mut().insert(caller);
        let route_request = async {
            connection.wait_for_turn().await;
            self.router.clone().oneshot(request).await
        };
        let response = tokio::select! {
            biased;
            () = eviction.cancelled() => None,
            Ok(response) = route_request => Some(response),
            // This interest reports the end of the stream, but not its data.
            _ = connection.socket.ready(Interest::PRIORITY), if cancels_on_close => {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        };
        drop(buffer);
        let Some(mut response) = response else {
            return Ok(refuse_evicted_request(version).await);
        };
        // Only closing its connection frees a reply that the client does not read.
        let Some(buffer) =
            self.acquire_buffer(origin, 0, response.body(), &connection.disconnection)
        else {
            drop(response);
            return Ok(refuse_evicted_request(version).await);
        };
        if is_anonymous
            && !is_small
            && connection.pool.count_anonymous_connections() > MAX_BULK_CONNECTION_COUNT
        {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        slot.renew(false, &connection.disconnection);
        let (request, size_bytes) =
            (Arc::new((slot, buffer, active)), response.body().size_hint().exact());
        if let Some(size_bytes) = size_bytes.filter(|&size_bytes| size_bytes > 0) {
            response.headers_mut().insert(hyper::header::CONTENT_LENGTH, size_bytes.into());
        }
        let attach_slot =
            move |bytes| Bytes::from_owner(UnsentBytes { bytes, _request: request.clone() });
        Ok(response
            .map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&attach_slot)))))
    }
}

fn identify_request(
    connection: &Connection,
    request: &Request<Incoming>,
) -> Result<Identity, ApiError> {
    let header = request.headers().get(CREDENTIAL_HEADER);
    let forbid = |reason| ApiError(StatusCode::FORBIDDEN, reason);
    if request.version() == Version::HTTP_2 {
        return connection.authenticate_multiplexed(header).map_err(forbid);
    }
    let private_verifier = (connection.pool.verifier.as_ref()).filter(|verifier| {
        !verifier.config.public_reads && READ_PATHS.contains(&request.uri().path())
    });
    // An old state may lack the account's funds or key.
    let is_caught_up = private_verifier.map(|verifier| (verifier.is_caught_up)());
    connection.authenticate(header).or_else(|error| match is_caught_up {
        None => Ok(connection.address),
        Some(false) if header.is_some() => Err(ApiError::from_unavailable(
            "the validator is catching up, and cannot check the credential yet",
        )),
        Some(_) => Err(forbid(format!("this validator serves no public reads, and {error}"))),
    })
}

async fn refuse_evicted_request(version: Version) -> Response {
    if version == Version::HTTP_2 {
        // A body would stay in memory, without a slot, for as long as flow control holds it back.
        return StatusCode::TOO_MANY_REQUESTS.into_response();
    }
    tokio::time::sleep(EVICTION_DELAY).await;
    let reason = "a limit on concurrent requests has evicted this one".to_owned();
    ApiError(StatusCode::TOO_MANY_REQUESTS, reason).into_response()
}
