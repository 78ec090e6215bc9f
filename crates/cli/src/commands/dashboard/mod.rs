//! `gerdt dashboard`: a read-only web page over the verifying client. See `docs/dashboard.md`.
//!
//! This process checks the proofs, aggregates and paginates. The browser receives totals and one
//! page of jobs, so its work does not grow with the batch.

mod clock;
mod dispute;
mod jobs;
mod network;
mod overview;
mod projection;
mod routes;
mod snapshot;

use crate::context::Context;
use anyhow::{Context as _, Result};
use gerdt_validator::serve_connections;
use routes::Dashboard;
use std::{net::SocketAddr, num::NonZeroUsize};
use tokio::net::TcpListener;

const MAX_CONNECTION_COUNT: usize = 256;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to serve the page
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7611")]
    listen: SocketAddr,
    /// The daily payment cut-off, in UTC. A batch is due at the first one after its submission
    #[arg(long, value_name = "HH:MM", default_value = "06:00")]
    cutoff: jiff::civil::Time,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.load_client_config()?;
        let (client, owner) = (config.create_client()?, config.resolve_batch_owner()?);
        let listener = TcpListener::bind(self.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
        let url = format!("http://{}/", listener.local_addr()?);
        let network = network::start_polling(client.clone()).await;
        let dashboard = Dashboard {
            client,
            owner,
            cutoff: self.cutoff,
            network,
            snapshots: Default::default(),
        };
        context.print_server_url(url);
        let router = dashboard.into_router();
        serve_connections(listener, router, MAX_CONNECTION_COUNT, NonZeroUsize::MIN).await;
        Ok(())
    }
}
