//! Accepts a bounded number of connections, and serves HTTP on each.

use super::connection::{Connection, ConnectionPool};
use super::{request::RequestService, stream::FairStream};
use axum::{Router, serve::Listener};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use std::{num::NonZeroUsize, sync::Arc, time::Duration};
use tokio::{net::TcpListener, task::JoinSet, time::timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_util::{either::Either, task::AbortOnDropHandle};

/// A client that reads nothing for this long is disconnected, which frees its reply.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on a connection's buffers, and so on a request's headers.
const MAX_BUFFER_BYTES: usize = 16 << 10;
/// The concurrent requests of an HTTP/2 connection.
const MAX_STREAM_COUNT: u32 = 256;
/// The evicted connections whose descriptors may still be open. If the listener waited for each, it
/// would accept one connection per scheduler round.
const MAX_CLOSING_CONNECTION_COUNT: usize = 128;

/// Serves `router` to anonymous clients. Each connection beyond `max_connection_count` evicts another.
pub async fn serve_connections(
    listener: TcpListener,
    router: Router,
    max_connection_count: usize,
    thread_count: NonZeroUsize,
) {
    let pool = ConnectionPool::new(None, max_connection_count, thread_count);
    serve_streams(listener, None, pool, router).await;
}

/// Serves `router` within the limits of `pool`, over TLS if there is an `acceptor`.
pub(super) async fn serve_streams(
    mut listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
    pool: ConnectionPool,
    router: Router,
) {
    // A small listener may belong to a process with few descriptors.
    let max_task_count =
        pool.max_connection_count + MAX_CLOSING_CONNECTION_COUNT.min(pool.max_connection_count / 2);
    let (pool, service) = (Arc::new(pool), Arc::new(RequestService::new(router)));
    let _rechecks = AbortOnDropHandle::new(tokio::spawn(pool.clone().run_rechecks()));
    let mut tasks = JoinSet::new();
    loop {
        let (socket, address) = Listener::accept(&mut listener).await;
        while let Some(result) = tasks.try_join_next() {
            match result {
                // The runtime is shutting down.
                Err(error) if error.is_cancelled() => return,
                result => result.expect("a connection task must not panic"),
            }
        }
        // This fails only if the client has already disconnected.
        let _ = socket.set_nodelay(true);
        let connection = Connection::new(pool.clone(), socket, address.ip());
        let serving = serve_connection(connection.clone(), acceptor.clone(), service.clone());
        tasks.spawn(async move {
            tokio::select! {
                biased;
                () = connection.disconnection.cancelled() => tracing::debug!(%address, "an HTTP connection was evicted"),
                () = connection.wait_for_idle_timeout() => {}
                result = serving => if let Err(error) = result {
                    tracing::debug!(%error, "an HTTP connection failed");
                },
            }
        });
        if tasks.len() > max_task_count {
            // Waiting for a descriptor to be closed keeps their number bounded.
            tasks.join_next().await;
        }
    }
}

async fn serve_connection(
    connection: Arc<Connection>,
    acceptor: Option<TlsAcceptor>,
    service: Arc<RequestService>,
) -> Result<(), axum::BoxError> {
    let mut stream = TimeoutWriter::new(FairStream::new(connection.clone()));
    stream.set_timeout(Some(WRITE_TIMEOUT));
    let stream = match (acceptor, Box::pin(stream)) {
        (Some(acceptor), stream) => Either::Left(Box::new(
            timeout(HANDSHAKE_TIMEOUT, Box::pin(acceptor.accept(stream))).await??,
        )),
        (None, stream) => Either::Right(stream),
    };
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().half_close(true).max_buf_size(MAX_BUFFER_BYTES);
    builder
        .http2()
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .max_header_list_size(MAX_BUFFER_BYTES as u32)
        .max_send_buf_size(MAX_BUFFER_BYTES);
    let service = service_fn(move |request| service.start_request(&connection, request));
    builder.serve_connection(TokioIo::new(stream), service).await
}

#[cfg(test)]
mod tests;
