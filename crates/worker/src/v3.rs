//! A chain of an earlier protocol version admits only workers of an earlier machine version.

use gerdt_client::{Client, ClientError};
use gerdt_types::tables::{Table, Version4Heights, Version5Heights};

use crate::requests::skip_outage;

/// Returns once the chain admits a later version than `machine_version`.
pub(crate) async fn wait_for_activation(
    client: &Client,
    machine_version: u32,
) -> Result<(), ClientError> {
    let range = match machine_version {
        1 => Version4Heights::get_prefix_range(&()),
        _ => Version5Heights::get_prefix_range(&()),
    };
    let mut watch = client.watch_ranges(vec![range]);
    loop {
        let update = skip_outage(watch.wait_for_update().await)?;
        if update.is_some_and(|update| !update.value[0].is_empty()) {
            return Ok(());
        }
    }
}
