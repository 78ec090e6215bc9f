//! `gerdt follower`

use crate::context::Context;
use anyhow::Result;
use gerdt_client::files::load_config;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the follower that --config describes, until it is stopped; a validator.toml works too
    Run,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        crate::allocator::start_background_purging()?;
        gerdt_validator::run_follower(load_config(context.get_config_path()?)?)
    }
}
