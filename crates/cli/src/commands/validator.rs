//! `gerdt validator`

use crate::context::Context;
use anyhow::Result;
use gerdt_client::files::load_config;
use gerdt_testkit::adversary::ValidatorBehavior;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the validator that --config describes, until it is stopped
    Run {
        /// Misbehave as this JSON describes. It is refused outside a test network
        #[arg(long, hide = true, value_name = "JSON", value_parser = parse_behavior)]
        behavior: Option<ValidatorBehavior>,
    },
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
                gerdt_validator::run_validator(load_config(context.get_config_path()?)?, hooks)
            }
        }
    }
}
