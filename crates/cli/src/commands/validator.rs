//! `gerdt validator`

use crate::context::{Context, block_on};
use anyhow::Result;
use gerdt_client::files::load_config;
use gerdt_engine::Engine;
use gerdt_validator::{SubprocessRunner, ValidatorHooks, run_validator, serve_replay_requests};
use std::sync::Arc;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the validator that --config describes, until it is stopped
    Run {
        /// Misbehave as this JSON describes. It is refused outside a test network
        #[cfg(feature = "adversaries")]
        #[arg(long, hide = true, value_name = "JSON")]
        behavior: Option<String>,
    },
    /// Execute replays for the validator that started this process
    #[command(hide = true)]
    Replay { engine: Engine },
}

/// Starts this very executable, even if an upgrade has replaced its file.
pub fn create_replay_command(engine: Engine) -> tokio::process::Command {
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.arg0("gerdt").args(["validator", "replay", &engine.to_string()]);
    command
}

fn start_validator(context: &Context, hooks: Option<Arc<dyn ValidatorHooks>>) -> Result<()> {
    crate::allocator::start_background_purging()?;
    let config = load_config(context.get_config_path()?)?;
    let runner = block_on(SubprocessRunner::new(create_replay_command))?;
    run_validator(config, hooks, Arc::new(runner))
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            #[cfg(feature = "adversaries")]
            Self::Run { behavior: Some(json) } => {
                start_validator(context, Some(super::adversary::create_validator_hooks(&json)?))
            }
            Self::Run { .. } => start_validator(context, None),
            Self::Replay { engine } => serve_replay_requests(engine),
        }
    }
}
