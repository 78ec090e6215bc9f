//! `gerdt validator`

use crate::context::Context;
use anyhow::Result;
use gerdt_client::files::load_config;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the validator that --config describes, until it is stopped
    Run,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Run => {
                gerdt_validator::run_validator(load_config(context.get_config_path()?)?, None)
            }
        }
    }
}
