//! The HTTP API, on its own port and threads so that readers cannot slow blocks.

mod body;
mod body_timeout;
mod budget;
mod connection;
mod credentials;
mod error;
mod fairness;
mod identity;
mod listener;
mod moves;
mod openapi;
mod request;
mod routes;
mod slots;
mod stream;
mod tls;

pub(crate) use body::{Encoding, decode_limited_request, decode_request};
pub(crate) use budget::{EvictionScope, MemoryBudget};
pub use credentials::ApiConfig;
pub(crate) use error::ApiError;
pub(crate) use fairness::{FairQueue, WorkQueue};
pub(crate) use identity::Holder;
pub use listener::serve_connections;
pub(crate) use request::Caller;
pub(crate) use routes::wait_for_min_height;
pub use tls::TlsConfig;

use crate::health::{create_health_routes, validate_readiness};
use crate::{Node, follower::Forwarder};
use anyhow::Context;
use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{net::SocketAddr, num::NonZeroUsize};
use tokio::runtime::Runtime;

/// The threads that accept chunks of start states for replays.
pub(crate) const STATE_CHUNK_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(2).unwrap();
/// The downloads that read from disk at once, and those of one holder that may queue for it.
pub(crate) const CONCURRENT_READ_COUNT: usize = 2;
const MAX_CONNECTION_COUNT: u64 = 8192;
/// Half of them cover 512 peer handshakes, the peers, evicted connections, and the files of the store and the journals.
pub const MIN_DESCRIPTOR_COUNT: u64 = 4096;
/// Below consensus and execution, above result storage and replays.
const RPC_NICENESS: i32 = 4;

/// A bound HTTP port and its threads. Dropping it closes every connection.
pub(crate) struct RpcServer {
    runtime: Runtime,
    listener: Option<tokio::net::TcpListener>,
    acceptor: Option<tokio_rustls::TlsAcceptor>,
    thread_count: NonZeroUsize,
    max_connection_count: usize,
}

impl RpcServer {
    /// Binds `address`. Call it outside any asynchronous runtime.
    pub fn bind(
        address: SocketAddr,
        tls: Option<&TlsConfig>,
        thread_count: NonZeroUsize,
    ) -> anyhow::Result<Self> {
        let acceptor = tls.map(TlsConfig::load_acceptor).transpose()?;
        // Clients get half of the descriptors, so they cannot make the store fail to open a file.
        let descriptor_count = raise_descriptor_limit(2 * MAX_CONNECTION_COUNT)?;
        anyhow::ensure!(
            descriptor_count >= MIN_DESCRIPTOR_COUNT,
            "the hard limit on open files is {descriptor_count}, but a validator needs {MIN_DESCRIPTOR_COUNT}; raise `ulimit -Hn` or LimitNOFILE"
        );
        // Claims, other admissions, small proofs and moves; and large proofs.
        let work_thread_count = 4 * thread_count.get() + thread_count.get().div_ceil(2);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count.get())
            // One more serves metrics, and one followers. Unlimited, the pool grows threefold, and each of its threads
            // keeps megabytes of free memory (journal/validator-memory.md).
            .max_blocking_threads(work_thread_count + STATE_CHUNK_THREAD_COUNT.get() + 2)
            .thread_name("rpc")
            // Linux applies this to the calling thread. It fails only if the priority is lower already.
            .on_thread_start(|| _ = rustix::process::setpriority_process(None, RPC_NICENESS))
            .enable_all()
            .build()?;
        let listener = (runtime.block_on(async { create_listener(address) }))
            .with_context(|| format!("cannot listen on rpc_address {address}"))?;
        let max_connection_count = descriptor_count as usize / 2;
        Ok(Self { runtime, listener: Some(listener), acceptor, thread_count, max_connection_count })
    }

    /// Starts serving the API of `node` and `service_routes`. Only a follower has a `forwarder`.
    pub fn serve_node(
        &mut self,
        node: Node,
        config: ApiConfig,
        mut service_routes: Router,
        forwarder: Option<Forwarder>,
    ) {
        let (state_node, consensus_node) = (node.clone(), node.clone());
        let verifier = credentials::CredentialVerifier::new(
            node.get_genesis().clone(),
            node.get_operator_key().get_public_key(),
            config,
            move || state_node.get_executed_state(),
            move || consensus_node.get_consensus().is_caught_up(),
        );
        let pool = connection::ConnectionPool::new(
            Some(verifier),
            self.max_connection_count,
            self.thread_count,
        );
        if forwarder.is_none() {
            service_routes =
                service_routes.merge(moves::create_routes(node.clone(), self.thread_count));
        }
        let health_node = node.clone();
        let router = routes::create_routes(node.clone(), self.thread_count, forwarder)
            .merge(service_routes)
            .route_layer(axum::middleware::from_fn_with_state(
                node,
                crate::upgrade::require_live_chain,
            ))
            .merge(openapi::create_routes())
            .merge(create_health_routes(move || validate_readiness(&health_node)))
            .fallback(async |uri: Uri| {
                ApiError(StatusCode::NOT_FOUND, format!("there is no endpoint {:?}", uri.path()))
            })
            .method_not_allowed_fallback(async |method: Method| {
                ApiError(
                    StatusCode::METHOD_NOT_ALLOWED,
                    format!("this endpoint does not accept {method}"),
                )
            });
        let listener = self.listener.take().expect("a server serves one node");
        self.runtime.spawn(listener::serve_streams(listener, self.acceptor.take(), pool, router));
    }
}

/// The default backlog of 128 would drop connections when all workers reconnect at once.
fn create_listener(address: SocketAddr) -> std::io::Result<tokio::net::TcpListener> {
    use tokio::net::TcpSocket;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONNECTION_COUNT as u32)
}

/// Raises the soft limit on open files toward `target_count`, and returns how many of those the
/// hard limit allows.
fn raise_descriptor_limit(target_count: u64) -> anyhow::Result<u64> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let allowed_count = target_count.min(maximum.unwrap_or(u64::MAX));
    let current = current.map(|count| count.max(allowed_count));
    setrlimit(Resource::Nofile, Rlimit { current, maximum })
        .with_context(|| format!("cannot raise the open file limit to {allowed_count}"))?;
    Ok(allowed_count)
}
