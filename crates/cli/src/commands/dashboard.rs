//! `gerdt dashboard`.

use super::events::EventArguments;
use crate::context::Context;
use anyhow::{Context as _, Result, ensure};
use gerdt_dashboard::DashboardOptions;
use gerdt_validator::serve_connections;
use std::{net::SocketAddr, num::NonZeroUsize};
use tokio::net::TcpListener;

/// The read of a large batch computes for seconds, which must not delay the other requests.
pub const RUNTIME_THREAD_COUNT: usize = 4;
const MAX_CONNECTION_COUNT: usize = 256;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to serve the page and the API
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7611")]
    listen: SocketAddr,
    /// Serve other machines, directly or through a proxy. The dashboard has no TLS or login
    #[arg(long)]
    allow_remote: bool,
    /// The validator that the account's page shows [default: the one whose operator key is the account]
    #[arg(long, value_name = "NAME")]
    validator: Option<String>,
    #[command(flatten)]
    events: EventArguments,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        ensure!(
            self.allow_remote || self.listen.ip().is_loopback(),
            "--listen {} would show the payments to anyone who can reach it, without TLS or a \
             login: restrict the access, and pass --allow-remote",
            self.listen
        );
        let config = context.load_client_config()?;
        let (client, owner) = (config.create_client()?, config.resolve_batch_owner()?);
        let key_account = config.load_signer().ok().map(|signer| signer.get_account());
        let options = DashboardOptions {
            owner,
            account: config.account.or(key_account).unwrap_or(owner),
            validator_name: self.validator,
            cutoff: self.events.cutoff,
            event_log: self.events.create_log(&config, &client, owner),
            allows_remote: self.allow_remote,
        };
        let listener = TcpListener::bind(self.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
        let url = format!("http://{}/", listener.local_addr()?);
        let router = gerdt_dashboard::create_router(client, options).await;
        context.print_server_url(url);
        let thread_count = NonZeroUsize::new(RUNTIME_THREAD_COUNT).expect("it is not zero");
        serve_connections(listener, router, MAX_CONNECTION_COUNT, thread_count).await;
        Ok(())
    }
}
