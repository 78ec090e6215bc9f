//! `gerdt validator`

use crate::context::{Context, block_on};
use anyhow::Result;
use gerdt_client::files::load_config;
use gerdt_engine::Engine;
use gerdt_testkit::adversary::ValidatorBehavior;
use gerdt_validator::{SubprocessRunner, run_validator, serve_replay_requests};
use std::sync::Arc;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the validator that --config describes, until it is stopped
    Run {
        /// Misbehave as this JSON describes. It is refused outside a test network
        #[arg(long, hide = true, value_name = "JSON", value_parser = parse_behavior)]
        behavior: Option<ValidatorBehavior>,
    },
    /// Execute replays for the validator that started this process
    #[command(hide = true)]
    Replay { engine: Engine },
}

/// Starts this very executable, even if an upgrade has replaced its file.
fn create_replay_command(engine: Engine) -> tokio::process::Command {
    let mut command = tokio::process::Command::new("/proc/self/exe");
    command.arg0("gerdt").args(["validator", "replay", &engine.to_string()]);
    command
}

fn parse_behavior(json: &str) -> serde_json::Result<ValidatorBehavior> {
    serde_json::from_str(json)
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Run { behavior } => {
                crate::allocator::apply_validator_options()?;
                let hooks = behavior.map(ValidatorBehavior::into_hooks);
                let config = load_config(context.get_config_path()?)?;
                let runner = block_on(SubprocessRunner::new(create_replay_command))?;
                run_validator(config, hooks, Arc::new(runner))
            }
            Self::Replay { engine } => serve_replay_requests(engine),
        }
    }
}
