//! `gerdt status`

use crate::context::Context;
use anyhow::Result;

#[derive(clap::Args)]
pub struct Arguments {
    /// Ask only this validator
    #[arg(long, value_name = "URL")]
    validator: Option<String>,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut config = context.load_client_config()?;
        if let Some(url) = self.validator {
            config.validator_urls = vec![url];
        }
        let status = config.create_client()?.fetch_status().await?;
        context.print_data(&status, |stdout| {
            let state = if status.has_quorum { "finalizing blocks" } else { "no quorum" };
            writeln!(stdout, "chain       {} ({})", status.chain_name, status.chain_id)?;
            writeln!(stdout, "height      {} ({:.1} s old)", status.height, status.block_age_s)?;
            writeln!(stdout, "state       {state}")?;
            writeln!(
                stdout,
                "validators  {} (quorum {})",
                status.validator_count, status.quorum_count
            )?;
            writeln!(stdout, "served by   {}", status.validator_url)
        })
    }
}
