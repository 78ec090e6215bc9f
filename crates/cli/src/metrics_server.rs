//! The `/metrics` listener of the monitor and the workers.

use anyhow::{Context, Result};
use axum::{Router, routing::get};
use gerdt_validator::{METRICS_PATH, Metrics, serve_connections};
use std::{net::SocketAddr, num::NonZeroUsize};
use tokio::{net::TcpListener, sync::watch};

const MAX_CONNECTION_COUNT: usize = 32;

/// Serves the latest published metrics, so that a scrape never causes a read of the ledger.
pub struct MetricsServer {
    pub url: String,
    sender: watch::Sender<Metrics>,
}

impl MetricsServer {
    /// Listens on `address` until the runtime ends.
    pub async fn start(address: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let url = format!("http://{}{METRICS_PATH}", listener.local_addr()?);
        let (sender, receiver) = watch::channel(Metrics::default());
        let router = Router::new()
            .route(METRICS_PATH, get(async move || receiver.borrow().create_response()));
        tokio::spawn(serve_connections(listener, router, MAX_CONNECTION_COUNT, NonZeroUsize::MIN));
        Ok(Self { url, sender })
    }

    pub fn publish_metrics(&self, metrics: Metrics) {
        self.sender.send_replace(metrics);
    }
}
