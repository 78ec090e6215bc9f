//! The listener of the monitor and the workers, for `/metrics`, `/healthz` and `/readyz`.

use anyhow::{Context, Result};
use axum::{Router, routing::get};
use gerdt_validator::{METRICS_PATH, Metrics, create_health_routes, serve_connections};
use std::{net::SocketAddr, num::NonZeroUsize};
use tokio::{net::TcpListener, sync::watch};

const MAX_CONNECTION_COUNT: usize = 32;

/// Serves the latest published metrics, so that a scrape never causes a read of the ledger.
pub struct MetricsServer {
    pub url: String,
    /// With the reason why the process is not ready.
    sender: watch::Sender<(Metrics, Result<(), String>)>,
}

impl MetricsServer {
    /// Listens on `address` until the runtime ends.
    pub async fn start(address: SocketAddr) -> Result<Self> {
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let url = format!("http://{}{METRICS_PATH}", listener.local_addr()?);
        let (sender, receiver) = watch::channel((Metrics::default(), Err("starting".to_owned())));
        let health_receiver = receiver.clone();
        let router = Router::new()
            .route(METRICS_PATH, get(async move || receiver.borrow().0.create_response()))
            .merge(create_health_routes(move || health_receiver.borrow().1.clone()));
        tokio::spawn(serve_connections(listener, router, MAX_CONNECTION_COUNT, NonZeroUsize::MIN));
        Ok(Self { url, sender })
    }

    pub fn publish_metrics(&self, metrics: Metrics, readiness: Result<(), String>) {
        self.sender.send_modify(|value| *value = (metrics, readiness));
    }
}
