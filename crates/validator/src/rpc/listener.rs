//! Accepts a bounded number of connections and closes those that stall.

use axum::serve::Listener;
use gerdt_types::limits::MAX_QUERY_WAIT_MS;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::{sync::Arc, time::Duration};
use tokio::{net::TcpListener, sync::Semaphore};
use tokio_io_timeout::TimeoutWriter;

/// The time within which a connection must send its next request's headers.
const IDLE_TIMEOUT: Duration = Duration::from_millis(2 * MAX_QUERY_WAIT_MS as u64);
/// A client that reads nothing for this long is disconnected, which frees its reply.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on a connection's read buffer, and so on a request's headers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// Serves `router`. Connections beyond `max_connection_count` wait in the kernel's backlog.
pub async fn serve_connections(
    mut listener: TcpListener,
    router: axum::Router,
    max_connection_count: usize,
) {
    let permits = Arc::new(Semaphore::new(max_connection_count));
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES);
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (stream, _) = Listener::accept(&mut listener).await;
        // This fails only if the client has already disconnected.
        let _ = stream.set_nodelay(true);
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(WRITE_TIMEOUT));
        let service = TowerToHyperService::new(router.clone());
        let connection = builder.serve_connection(TokioIo::new(Box::pin(stream)), service);
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%error, "an HTTP connection failed");
            }
            drop(permit);
        });
    }
}
