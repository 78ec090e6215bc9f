//! `gerdt executor` and `gerdt watcher`

use super::worker_metrics::start_worker_metrics;
use crate::{allocator::start_background_purging, context::Context, process::exit_on_signal_while};
use anyhow::Result;
use gerdt_client::files::load_config;
use gerdt_types::Role;
use gerdt_worker::{HonestHooks, run_worker};
use std::sync::{Arc, atomic::AtomicBool};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the worker that --config describes; the first SIGTERM or Ctrl-C drains it
    Run {
        /// Misbehave as this JSON describes. It is refused outside a test network
        #[cfg(feature = "adversaries")]
        #[arg(long, hide = true, value_name = "JSON")]
        behavior: Option<String>,
    },
}

impl Command {
    pub async fn run(self, context: &Context, role: Role) -> Result<()> {
        // Until the daemon starts, this process has nothing to drain.
        let exits_on_signal = Arc::new(AtomicBool::new(true));
        exit_on_signal_while(&exits_on_signal, 0)?;
        let config = load_config(context.get_config_path()?)?;
        start_worker_metrics(&config, None).await?;
        start_background_purging()?;
        #[cfg(feature = "adversaries")]
        if let Self::Run { behavior: Some(json) } = self {
            return super::adversary::run_worker(config, role, &json, &exits_on_signal).await;
        }
        Ok(run_worker(config, role, HonestHooks, &exits_on_signal).await?)
    }
}
