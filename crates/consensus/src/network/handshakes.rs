//! Evicts pending inbound handshakes, so that idle connections cannot keep a peer out.
//!
//! The library refuses new connections at its limit of handshakes. Below that limit, a new one
//! here replaces the oldest of the source address that has the most.

use crate::wrapped_context::{Interceptor, WrappedContext};
use commonware_runtime::{Error, IoBufs, Listener, Network, Resolver, SinkOf, Stream, StreamOf};
use commonware_utils::{IpAddrExt, net::Subnet, net::SubnetMask};
use parking_lot::Mutex;
use std::net::{IpAddr, SocketAddr};
use std::{collections::HashMap, sync::Arc};
use tokio::sync::Notify;

/// Exceeds the number of peers, which may all share one address.
pub(super) const MAX_PENDING_HANDSHAKE_COUNT: usize = 256;
const SOURCE_MASK: SubnetMask = SubnetMask::new(32, 48);

#[derive(Clone)]
struct Connection {
    source: Subnet,
    eviction_signal: Arc<Notify>,
}

#[derive(Default)]
struct HandshakeTable {
    /// The library starts or refuses its handshake before it accepts another connection.
    last_accepted: Option<Connection>,
    /// Oldest first.
    pending: Vec<Connection>,
}

impl HandshakeTable {
    fn start_handshake(&mut self) -> Option<Connection> {
        let connection = self.last_accepted.take()?;
        self.pending.push(connection.clone());
        if self.pending.len() > MAX_PENDING_HANDSHAKE_COUNT {
            let mut counts = HashMap::<_, usize>::new();
            self.pending.iter().for_each(|entry| *counts.entry(entry.source).or_default() += 1);
            let indices = (0..self.pending.len()).rev();
            let index = indices.max_by_key(|index| counts[&self.pending[*index].source])?;
            self.pending.remove(index).eviction_signal.notify_one();
        }
        Some(connection)
    }

    fn finish_handshake(&mut self, Connection { eviction_signal, .. }: &Connection) {
        self.pending.retain(|entry| !Arc::ptr_eq(&entry.eviction_signal, eviction_signal));
    }
}

#[derive(Default)]
pub(crate) struct HandshakeLimiter {
    table: Arc<Mutex<HandshakeTable>>,
    /// Set in the context of the library's task for one inbound handshake.
    connection: Option<Connection>,
}

impl Interceptor for HandshakeLimiter {
    fn select_for_child(self: Arc<Self>, label: &str) -> Arc<Self> {
        let connection = (label == "handshaker").then(|| self.table.lock().start_handshake());
        Self { table: self.table.clone(), connection: connection.flatten() }.into()
    }

    async fn wrap_task<F: Future + Send>(self: Arc<Self>, task: F) -> F::Output {
        let output = task.await;
        if let Some(connection) = &self.connection {
            self.table.lock().finish_handshake(connection);
        }
        output
    }
}

impl<E: Network> Network for WrappedContext<E, HandshakeLimiter> {
    type Listener = EvictingListener<E::Listener>;

    async fn bind(&self, address: SocketAddr) -> Result<Self::Listener, Error> {
        let table = self.interceptor.table.clone();
        Ok(EvictingListener { inner: self.inner.bind(address).await?, table })
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        let (sink, inner) = self.inner.dial(address).await?;
        Ok((sink, EvictableStream { inner, eviction_signal: Arc::default() }))
    }
}

impl<E: Resolver> Resolver for WrappedContext<E, HandshakeLimiter> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

pub(crate) struct EvictingListener<L> {
    inner: L,
    table: Arc<Mutex<HandshakeTable>>,
}

impl<L: Listener> Listener for EvictingListener<L> {
    type Sink = L::Sink;
    type Stream = EvictableStream<L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, L::Sink, Self::Stream), Error> {
        let (address, sink, inner) = self.inner.accept().await?;
        let (source, eviction_signal) =
            (address.ip().subnet(&SOURCE_MASK), Arc::<Notify>::default());
        self.table.lock().last_accepted =
            Some(Connection { source, eviction_signal: eviction_signal.clone() });
        Ok((address, sink, EvictableStream { inner, eviction_signal }))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.inner.local_addr()
    }
}

pub(crate) struct EvictableStream<S> {
    inner: S,
    eviction_signal: Arc<Notify>,
}

impl<S: Stream> Stream for EvictableStream<S> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        commonware_macros::select! {
            result = self.inner.recv(length) => result,
            _ = self.eviction_signal.notified() => Err(Error::Closed),
        }
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.inner.peek(max_length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn a_flood_evicts_only_its_own_oldest_pending_handshakes() {
        let start_handshake = |table: &mut HandshakeTable, host_number| {
            let source = IpAddr::from([127, 0, 0, host_number]).subnet(&SOURCE_MASK);
            table.last_accepted = Some(Connection { source, eviction_signal: Arc::default() });
            table.start_handshake().unwrap()
        };
        let table = &mut HandshakeTable::default();
        let mut connections = vec![start_handshake(table, 1), start_handshake(table, 2)];
        table.finish_handshake(&connections[1]);
        connections.extend((0..=MAX_PENDING_HANDSHAKE_COUNT).map(|_| start_handshake(table, 2)));
        let is_evicted =
            |index: &usize| connections[*index].eviction_signal.notified().now_or_never().is_some();
        assert_eq!(Vec::from_iter((0..connections.len()).filter(is_evicted)), [2, 3]);
    }
}
