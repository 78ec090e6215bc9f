//! Finds the current validators when none of the genesis remains.

use gerdt_client::{Client, ClientOptions};
use gerdt_types::{Genesis, certificate::FinalityProof};
use std::time::Duration;

/// Bounds the delay of a start while the URLs are unreachable.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the longest certified chain of validator set changes that one of `urls` serves, so a
/// URL that withholds changes has no effect. Without a reply the list is empty: the data directory
/// may hold the changes, and all validators must be able to restart at once.
pub(crate) fn fetch_validator_changes(
    genesis: &Genesis,
    urls: &[String],
) -> anyhow::Result<Vec<FinalityProof>> {
    let requests = urls.iter().map(async |url| {
        let (validator_urls, timeout) = (vec![url.clone()], BOOTSTRAP_TIMEOUT);
        let options = ClientOptions { validator_urls, timeout, ..ClientOptions::default() };
        let client = Client::new(genesis.clone(), options)?;
        if let Err(error) = client.fetch_height().await {
            tracing::warn!(url, %error, "no verified reply from one of bootstrap_urls");
        }
        anyhow::Ok(client.get_validator_changes())
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let chains = runtime.block_on(futures::future::try_join_all(requests))?;
    Ok(chains.into_iter().max_by_key(Vec::len).unwrap_or_default())
}
