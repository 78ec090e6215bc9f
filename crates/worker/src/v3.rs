//! A chain of protocol version 3 admits only workers of machine version 1.

use gerdt_client::{Client, ClientError};
use gerdt_types::tables::{Table, Version4Heights};

use crate::requests::skip_outage;

/// Returns once protocol version 4 is active.
pub(crate) async fn wait_for_activation(client: &Client) -> Result<(), ClientError> {
    let mut watch = client.watch_ranges(vec![Version4Heights::get_prefix_range(&())]);
    loop {
        let update = skip_outage(watch.wait_for_update().await)?;
        if update.is_some_and(|update| !update.value[0].is_empty()) {
            return Ok(());
        }
    }
}
