//! Accepts a bounded number of connections and closes those that stall.
//!
//! A new connection is always accepted. If it had to wait, one host that held every connection
//! could keep challenges out of the mempools while their windows close.

use axum::serve::Listener;
use gerdt_types::limits::MAX_QUERY_WAIT_MS;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::{cmp::Reverse, time::Duration};
use tokio::{net::TcpListener, sync::oneshot, task::JoinSet};
use tokio_io_timeout::TimeoutWriter;

/// The time within which a connection must send its next request's headers.
const IDLE_TIMEOUT: Duration = Duration::from_millis(2 * MAX_QUERY_WAIT_MS as u64);
/// A client that reads nothing for this long is disconnected, which frees its reply.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on a connection's read buffer, and so on a request's headers.
const MAX_BUFFER_BYTES: usize = 64 << 10;

/// The open connections by source and sequence number. Dropping a sender closes its connection.
#[derive(Default)]
struct ConnectionTable(HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>);

impl ConnectionTable {
    fn add_connection(&mut self, source: IpAddr, number: u64) -> oneshot::Receiver<()> {
        let (sender, eviction) = oneshot::channel();
        self.0.entry(source).or_default().insert(number, sender);
        eviction
    }

    fn remove_connection(&mut self, source: IpAddr, number: u64) {
        let Some(connections) = self.0.get_mut(&source) else { return };
        connections.remove(&number);
        if connections.is_empty() {
            self.0.remove(&source);
        }
    }

    /// Closes the oldest connection of the source that has the most.
    fn evict_connection(&mut self) {
        let candidates = self.0.iter().filter_map(|(source, connections)| {
            Some((connections.len(), Reverse(*connections.keys().next()?), *source))
        });
        if let Some((_, Reverse(number), source)) = candidates.max() {
            self.remove_connection(source, number);
        }
    }
}

/// Returns an IPv4 `address`, or the /64 prefix of an IPv6 one: a host controls all of that prefix.
fn get_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Serves `router`. Each connection beyond `max_connection_count` evicts another.
pub async fn serve_connections(
    mut listener: TcpListener,
    router: axum::Router,
    max_connection_count: usize,
) {
    let (mut table, mut tasks) = (ConnectionTable::default(), JoinSet::new());
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES);
    for number in 0.. {
        let (stream, address) = Listener::accept(&mut listener).await;
        while let Some(result) = tasks.try_join_next() {
            let (source, number) = result.expect("a connection task must not panic");
            table.remove_connection(source, number);
        }
        if tasks.len() >= max_connection_count {
            table.evict_connection();
            // Waiting for a descriptor to be closed keeps their number bounded.
            if let Some(Ok((source, number))) = tasks.join_next().await {
                table.remove_connection(source, number);
            }
        }
        let source = get_source(address.ip());
        let eviction = table.add_connection(source, number);
        // This fails only if the client has already disconnected.
        let _ = stream.set_nodelay(true);
        let mut stream = TimeoutWriter::new(stream);
        stream.set_timeout(Some(WRITE_TIMEOUT));
        let service = TowerToHyperService::new(router.clone());
        let connection = builder.serve_connection(TokioIo::new(Box::pin(stream)), service);
        tasks.spawn(async move {
            tokio::select! {
                result = connection => if let Err(error) = result {
                    tracing::debug!(%error, "an HTTP connection failed");
                },
                _ = eviction => tracing::debug!(%address, "an HTTP connection was evicted"),
            }
            (source, number)
        });
    }
}

#[cfg(test)]
mod tests;
