//! `gerdt dashboard`.

use crate::context::Context;
use anyhow::{Context as _, Result};
use gerdt_validator::serve_connections;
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
        let router = gerdt_dashboard::create_router(client, owner, self.cutoff).await;
        context.print_server_url(url);
        serve_connections(listener, router, MAX_CONNECTION_COUNT, NonZeroUsize::MIN).await;
        Ok(())
    }
}
