//! TCP proxies in front of every validator of a single-machine devnet, which cut chosen links.

use anyhow::{Context, Result};
use gerdt_client::files;
use gerdt_devnet::{Devnet, NodeRole};
use gerdt_types::PublicKey;
use gerdt_validator::ValidatorConfig;
use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::{sync::watch, task::JoinSet};

/// Validators listen on this loopback address, and the proxies on the addresses in the genesis.
const BACKEND_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// A peer connection starts with a one-byte length and the dialer's operator key in plaintext.
const GREETING_BYTES: usize = 1 + size_of::<PublicKey>();
const BUFFER_BYTES: usize = 16 << 10;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    Validator(usize),
    /// Every user of the HTTP API: clients, workers, and validators that transfer shards.
    ApiClients,
}

/// Pairs of a sender and a receiver.
pub type Links = BTreeSet<(Endpoint, Endpoint)>;

/// The proxies of one devnet. They stop when this is dropped.
pub struct Proxies {
    cut_links: watch::Sender<Links>,
    _listeners: JoinSet<()>,
}

impl Proxies {
    /// Rewrites the listen addresses of the validators, which must not have started.
    pub fn start(devnet: &Devnet) -> Result<Self> {
        let (cut_links, mut listeners) = (watch::Sender::default(), JoinSet::new());
        let keys: Vec<_> =
            devnet.list_nodes(NodeRole::Validator).map(|node| node.account).collect();
        for (index, node) in devnet.list_nodes(NodeRole::Validator).enumerate() {
            let path = node.get_config_path();
            let mut config: ValidatorConfig = files::load_config(&path)?;
            for (address, peer_keys) in
                [(&mut config.peer_address, Some(keys.clone())), (&mut config.rpc_address, None)]
            {
                let listener = std::net::TcpListener::bind(*address)?;
                listener.set_nonblocking(true)?;
                address.set_ip(BACKEND_IP.into());
                let route =
                    Route { index, backend: *address, peer_keys, cut_links: cut_links.subscribe() };
                listeners
                    .spawn(Arc::new(route).accept_connections(TcpListener::from_std(listener)?));
            }
            std::fs::write(path, toml::to_string(&config)?)?;
        }
        Ok(Self { cut_links, _listeners: listeners })
    }

    /// Stalls the bytes on `links` without closing a connection, and resumes all other links.
    pub fn set_cut_links(&self, links: Links) {
        self.cut_links.send_replace(links);
    }
}

/// One port of one validator.
struct Route {
    index: usize,
    backend: SocketAddr,
    /// The operator keys by validator index. Absent for the HTTP port.
    peer_keys: Option<Vec<PublicKey>>,
    cut_links: watch::Receiver<Links>,
}

impl Route {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((stream, _)) => connections.spawn(self.clone().relay_connection(stream)),
                Err(error) => {
                    return tracing::error!("the proxy of {} failed: {error}", self.backend);
                }
            };
            while connections.try_join_next().is_some() {}
        }
    }

    async fn relay_connection(self: Arc<Self>, mut inbound: TcpStream) -> Result<()> {
        let (mut source, mut greeting) = (Endpoint::ApiClients, Vec::new());
        if let Some(keys) = &self.peer_keys {
            greeting.resize(GREETING_BYTES, 0);
            inbound.read_exact(&mut greeting).await?;
            let index = keys.iter().position(|key| greeting.ends_with(&key.0));
            source = Endpoint::Validator(index.context("the dialer is not a validator")?);
        }
        let mut outbound = TcpStream::connect(self.backend).await?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let target = Endpoint::Validator(self.index);
        let (source_reader, source_writer) = inbound.split();
        let (target_reader, target_writer) = outbound.split();
        tokio::try_join!(
            self.relay_bytes(
                greeting.as_slice().chain(source_reader),
                target_writer,
                (source, target)
            ),
            self.relay_bytes(target_reader, source_writer, (target, source)),
        )?;
        Ok(())
    }

    async fn relay_bytes(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        link: (Endpoint, Endpoint),
    ) -> Result<()> {
        let (mut cut_links, mut buffer) = (self.cut_links.clone(), vec![0; BUFFER_BYTES]);
        loop {
            let result = reader.read(&mut buffer).await;
            cut_links.wait_for(|links| !links.contains(&link)).await?;
            match result? {
                0 => return Ok(writer.shutdown().await?),
                byte_count => writer.write_all(&buffer[..byte_count]).await?,
            }
        }
    }
}
