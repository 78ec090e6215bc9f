//! `gerdt executor` and `gerdt watcher`

use super::enrolment::{create_missing_key, enrol_worker, load_enroller};
use super::worker_metrics::start_worker_metrics;
use crate::process::{exit_on_signal, exit_on_signal_while};
use crate::{allocator::start_background_purging, context::Context};
use anyhow::Result;
use gerdt_client::files::{load_config, load_genesis};
use gerdt_types::{Refusal, Role};
use gerdt_worker::{HonestHooks, WorkerConfig, WorkerError, run_worker};
use std::sync::{Arc, atomic::AtomicBool};
use std::time::Duration;

/// A barred worker is the only source of `GerdtBondSlashed`. This covers a poll and two scrapes.
const FINAL_METRICS_TIME: Duration = Duration::from_secs(40);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the worker that --config describes; the first SIGTERM or Ctrl-C drains it
    Run {
        /// End a drain after this many seconds, and return the leases that would take longer
        #[arg(long, value_name = "SECONDS")]
        drain_timeout: Option<u64>,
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
        let mut config: WorkerConfig = load_config(context.get_config_path()?)?;
        let Self::Run { drain_timeout, .. } = self;
        config.drain_timeout_s = drain_timeout.or(config.drain_timeout_s);
        if role == Role::Executor {
            log_served_owners(&config)?;
        }
        let enroller = load_enroller(&config, role)?;
        let is_new_key = enroller.is_some() && create_missing_key(&config)?;
        start_worker_metrics(&config, None).await?;
        if let Some(enroller) = &enroller {
            enrol_worker(&config, enroller, is_new_key).await?;
        }
        start_background_purging()?;
        let has_metrics = config.metrics_address.is_some();
        let result = self.run_daemon(config, role, &exits_on_signal).await;
        if let Err(error) = &result
            && let Some(WorkerError::RegistrationRefused(Refusal::KeyBarred(_))) =
                error.downcast_ref()
            && has_metrics
        {
            tracing::error!(%error, "serving the slash in the metrics for {FINAL_METRICS_TIME:?}, and then exiting");
            exit_on_signal(1)?;
            tokio::time::sleep(FINAL_METRICS_TIME).await;
        }
        result
    }

    async fn run_daemon(
        self,
        config: WorkerConfig,
        role: Role,
        exits_on_signal: &AtomicBool,
    ) -> Result<()> {
        #[cfg(feature = "adversaries")]
        if let Self::Run { behavior: Some(json), .. } = self {
            return super::adversary::run_worker(config, role, &json, exits_on_signal).await;
        }
        Ok(run_worker(config, role, HonestHooks, exits_on_signal).await?)
    }
}

/// An executor that serves nobody is healthy in every other respect, so its log must tell (S1, S6).
fn log_served_owners(config: &WorkerConfig) -> Result<()> {
    let owners = if !config.owners.is_empty() {
        "the accounts in `owners`"
    } else if load_genesis(&config.genesis)?.is_test_network {
        "any account"
    } else {
        "accounts with a balance in the genesis or the validators' approval (set `owners` to serve others)"
    };
    tracing::info!(
        "running the jobs of {owners}, except those that this executor's account verifies"
    );
    Ok(())
}
