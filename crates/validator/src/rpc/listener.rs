//! Accepts a bounded number of connections and closes those that stall.
//!
//! A new connection is always accepted. If it had to wait, one host that held every connection
//! could keep challenges out of the mempools while their windows close.

use super::connections::{Connection, ConnectionTable, MAX_UNCOUNTED_BYTES};
use super::credentials::{CredentialVerifier, GroupKey, list_group_keys};
use super::handshakes::HandshakeAcceptor;
use super::{budget::Requester, fairness::SourceQuota, polling::poll_with_permits};
use axum::response::{IntoResponse, Response};
use axum::{Router, serve::Listener};
use gerdt_types::api::{CREDENTIAL_HEADER, Credential, UNMETERED_BYTES};
use gerdt_types::limits::MAX_QUERY_WAIT_MS;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{
    Request,
    body::{Body, Incoming},
};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use std::net::{IpAddr, Ipv6Addr};
use std::{convert::Infallible, num::NonZeroUsize, pin::pin, sync::Arc, time::Duration};
use tokio::{net::TcpListener, task::JoinSet, time::timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_util::{either::Either, sync::CancellationToken, task::AbortOnDropHandle};

/// The time within which a connection must send its next request's headers.
const IDLE_TIMEOUT: Duration = Duration::from_millis(2 * MAX_QUERY_WAIT_MS as u64);
/// A client that reads nothing for this long is disconnected, which frees its reply.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on a connection's read buffer, and so on a request's headers.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// A connection keeps the read buffer that a large head or body has grown. If it was accepted
/// beyond this count, it closes after such a request.
const MAX_BULK_CONNECTION_COUNT: usize = 512;
/// The evicted connections whose descriptors may still be open. If the listener waited for each, it
/// would accept one connection per scheduler round.
const MAX_CLOSING_CONNECTION_COUNT: usize = 128;
/// The polls without a permit in which a connection can complete its handshake and its first head.
/// Its group is unknown until then, so it would wait behind every connection without a credential.
const INITIAL_EXEMPT_POLL_COUNT: usize = 8;

/// Returns an IPv4 `address`, or the /64 prefix of an IPv6 one: a host controls all of that prefix.
fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Moves a connection to the group of each request, because a proxy can reuse it for another client.
struct GroupSelector {
    verifier: Option<Arc<CredentialVerifier>>,
    acceptor: Option<HandshakeAcceptor>,
    connection: Connection,
    address_quota: Arc<SourceQuota>,
    last_verified: Option<Credential>,
    /// The last request's path below the address, and its quota.
    last_group: Option<(Option<[GroupKey; 2]>, Arc<SourceQuota>)>,
    /// What remains of [`INITIAL_EXEMPT_POLL_COUNT`].
    exempt_poll_count: usize,
}

impl GroupSelector {
    fn select_quota(&mut self, header: Option<&HeaderValue>) -> Arc<SourceQuota> {
        let credential = (self.verifier.as_ref().zip(header))
            .and_then(|(verifier, header)| verifier.verify_header(header, &mut self.last_verified));
        self.connection.set_credential(credential);
        self.connection.reset_age();
        let keys = credential.as_ref().map(list_group_keys);
        self.last_group.take_if(|(last_keys, _)| *last_keys != keys);
        let (_, quota) = self.last_group.get_or_insert_with(|| {
            let path = keys.as_ref().map_or(&[GroupKey::Account(None)][..], |keys| keys);
            (keys, path.iter().copied().fold(self.address_quota.clone(), SourceQuota::open_child))
        });
        quota.clone()
    }

    /// Returns the last request's quota. A new connection has none for `exempt_poll_count` polls,
    /// and then that of requests without a credential.
    fn prepare_poll(&mut self) -> Option<Arc<SourceQuota>> {
        match &self.last_group {
            Some((_, quota)) => Some(quota.clone()),
            None => {
                // A handshake takes several polls, so it would become older than every busy connection.
                self.connection.reset_age();
                if self.exempt_poll_count > 0
                    && self.acceptor.as_ref().is_none_or(HandshakeAcceptor::has_exempt_time)
                {
                    self.exempt_poll_count -= 1;
                    return None;
                }
                Some(self.address_quota.clone().open_child(GroupKey::Account(None)))
            }
        }
    }
}

async fn route_request(
    router: Router,
    requester: Requester,
    quota: Arc<SourceQuota>,
    may_keep_buffer: bool,
    mut request: Request<Incoming>,
) -> Result<Response, Infallible> {
    let is_small =
        request.body().size_hint().upper().is_some_and(|size| size <= UNMETERED_BYTES as u64);
    let connection = requester.connection.clone();
    let header_sizes =
        request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    let head_bytes = request.uri().to_string().len() + header_sizes.sum::<usize>();
    let head_slot = (head_bytes > MAX_UNCOUNTED_BYTES).then(|| connection.acquire_buffer_slot());
    request.extensions_mut().insert(requester);
    request.extensions_mut().insert(quota.clone());
    // Ends the poll, which would otherwise serve many pipelined requests with one permit.
    tokio::task::yield_now().await;
    let reply = quota.run_request(TowerToHyperService::new(router).call(request));
    let reply = connection.run_request(reply).await;
    let mut response = reply.unwrap_or_else(|error| Ok(error.into_response()))?;
    if (!is_small || head_slot.is_some()) && !may_keep_buffer {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}

/// Serves `router`. Each connection beyond `max_connection_count` evicts another.
pub async fn serve_connections(
    listener: TcpListener,
    router: Router,
    max_connection_count: usize,
    thread_count: NonZeroUsize,
) {
    serve_streams(listener, None, None, router, max_connection_count, thread_count).await;
}

/// Like [`serve_connections`], over TLS if there is an `acceptor`. Without a `verifier` it ignores credentials.
pub(super) async fn serve_streams(
    mut listener: TcpListener,
    acceptor: Option<HandshakeAcceptor>,
    verifier: Option<Arc<CredentialVerifier>>,
    router: Router,
    max_connection_count: usize,
    thread_count: NonZeroUsize,
) {
    let (table, mut tasks) = (ConnectionTable::default(), JoinSet::new());
    let _recheck_task = verifier.clone().map(|verifier| {
        AbortOnDropHandle::new(tokio::spawn(verifier.recheck_credentials(table.clone())))
    });
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES);
    for number in 0.. {
        let (stream, address) = Listener::accept(&mut listener).await;
        while let Some(result) = tasks.try_join_next() {
            match result {
                // The runtime is shutting down.
                Err(error) if error.is_cancelled() => return,
                result => {
                    table.remove_connection(result.expect("a connection task must not panic"))
                }
            }
        }
        if table.count_connections() >= max_connection_count {
            table.evict_connection();
        }
        // A small listener may belong to a process with few descriptors.
        let closing_count = MAX_CLOSING_CONNECTION_COUNT.min(max_connection_count / 2);
        if tasks.len() >= max_connection_count + closing_count {
            // Waiting for a descriptor to be closed keeps their number bounded.
            if let Some(Ok(number)) = tasks.join_next().await {
                table.remove_connection(number);
            }
        }
        let source = get_source(address.ip());
        let disconnection = CancellationToken::new();
        let (connection, quota) =
            table.add_connection(source, number, disconnection.clone(), thread_count);
        // This fails only if the client has already disconnected.
        let _ = stream.set_nodelay(true);
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(WRITE_TIMEOUT));
        let (router, may_keep_buffer) = (router.clone(), tasks.len() < MAX_BULK_CONNECTION_COUNT);
        let selector = Arc::new(Mutex::new(GroupSelector {
            verifier: verifier.clone(),
            acceptor: acceptor.clone(),
            connection: connection.clone(),
            address_quota: quota,
            last_verified: None,
            last_group: None,
            exempt_poll_count: INITIAL_EXEMPT_POLL_COUNT,
        }));
        let poll_selector = selector.clone();
        let requester =
            Requester { source: Some(source), disconnection: disconnection.clone(), connection };
        let service = service_fn(move |request: Request<Incoming>| {
            let quota = selector.lock().select_quota(request.headers().get(CREDENTIAL_HEADER));
            route_request(router.clone(), requester.clone(), quota, may_keep_buffer, request)
        });
        let (builder, acceptor, stream) = (builder.clone(), acceptor.clone(), Box::pin(stream));
        let connection = async move {
            let stream = match acceptor {
                Some(acceptor) => Either::Left(Box::new(
                    timeout(HANDSHAKE_TIMEOUT, acceptor.accept_stream(stream)).await??,
                )),
                None => Either::Right(stream),
            };
            anyhow::Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
        };
        tasks.spawn(async move {
            let mut connection = pin!(connection);
            let get_quota = move || poll_selector.lock().prepare_poll();
            tokio::select! {
                biased;
                () = disconnection.cancelled() => tracing::debug!(%address, "an HTTP connection was evicted"),
                result = poll_with_permits(connection.as_mut(), get_quota) => if let Err(error) = result {
                    tracing::debug!(%error, "an HTTP connection failed");
                },
            }
            number
        });
    }
}

#[cfg(test)]
mod tests;
