//! The currency of the commands that need no chain.

use crate::context::Context;
use anyhow::Result;
use gerdt_client::files::load_genesis;
use gerdt_types::AmountFormat;

#[derive(clap::Args)]
pub struct CurrencyArgument {
    /// The ISO 4217 code of all amounts [default: that of the client configuration, or else EUR]
    #[arg(long, value_name = "CODE", value_parser = AmountFormat::for_currency)]
    currency: Option<AmountFormat>,
}

impl CurrencyArgument {
    /// Sets the format in which this process parses and prints amounts.
    pub fn initialize_format(&self, context: &Context) -> Result<()> {
        if let Some(format) = self.currency {
            format.initialize_process();
        } else if let Ok(config) = context.load_client_config() {
            load_genesis(&config.genesis)?;
        }
        Ok(())
    }
}
