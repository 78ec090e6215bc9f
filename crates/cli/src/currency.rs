//! The currency of the commands that need no chain.

use crate::context::Context;
use anyhow::Result;
use gerdt_client::files::load_genesis;
use gerdt_types::AmountFormat;

#[derive(clap::Args)]
pub struct CurrencyArgument {
    /// The ISO 4217 code of all amounts [default: that of the client configuration, or else EUR]
    #[arg(long, value_name = "CODE", value_parser = parse_currency)]
    currency: Option<String>,
}

impl CurrencyArgument {
    /// Sets the format in which this process parses and prints amounts. Returns the currency,
    /// unless it is the default.
    pub fn initialize_format(&self, context: &Context) -> Result<Option<String>> {
        if let Some(currency) = &self.currency {
            AmountFormat::for_currency(currency)?.initialize_process();
        } else if let Ok(config) = context.load_client_config() {
            return Ok(Some(load_genesis(&config.genesis)?.currency));
        }
        Ok(self.currency.clone())
    }
}

fn parse_currency(code: &str) -> Result<String> {
    AmountFormat::for_currency(code)?;
    Ok(code.into())
}
