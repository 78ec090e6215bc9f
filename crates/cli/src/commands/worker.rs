//! `gerdt executor` and `gerdt watcher`

use super::worker_metrics::start_worker_metrics;
use crate::{context::Context, heap::start_heap_trimming};
use anyhow::{Context as _, Result};
use gerdt_client::files::load_config;
use gerdt_testkit::adversary::run_adversarial_worker;
use gerdt_testkit::devnet::{AUTHORIZER_VARIABLE, authorize_watcher};
use gerdt_types::Role;
use gerdt_worker::{HonestHooks, run_worker};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the worker that --config describes; the first SIGTERM or Ctrl-C drains it
    Run {
        /// Misbehave as this JSON describes. It is refused outside a test network
        #[arg(long, hide = true, value_name = "JSON")]
        behavior: Option<String>,
    },
}

impl Command {
    pub async fn run(self, context: &Context, role: Role) -> Result<()> {
        let config = load_config(context.get_config_path()?)?;
        start_worker_metrics(&config, None).await?;
        if let Some(path) = std::env::var_os(AUTHORIZER_VARIABLE) {
            authorize_watcher(path.as_ref(), &config).await?;
        }
        start_heap_trimming();
        match self {
            Self::Run { behavior: None } => Ok(run_worker(config, role, HonestHooks).await?),
            Self::Run { behavior: Some(json) } => {
                let behavior = serde_json::from_str(&json).context("invalid --behavior")?;
                run_adversarial_worker(config, role, behavior).await
            }
        }
    }
}
