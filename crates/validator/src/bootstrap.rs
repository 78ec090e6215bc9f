//! Finds the current validators when none of the genesis remains.

use gerdt_client::{Client, ClientOptions};
use gerdt_consensus::{ConsensusHandle, VotingState};
use gerdt_types::{Genesis, certificate::FinalityProof};
use std::{convert::Infallible, time::Duration};

/// Bounds the delay of a start while the URLs are unreachable.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// One client for each of `bootstrap_urls`.
struct BootstrapClients(Vec<(String, Client)>);

impl BootstrapClients {
    fn new(genesis: &Genesis, urls: &[String]) -> anyhow::Result<Self> {
        let create_client = |url: &String| {
            let options = ClientOptions { validator_urls: vec![url.clone()], ..Default::default() };
            anyhow::Ok((url.clone(), Client::new(genesis.clone(), options)?))
        };
        urls.iter().map(create_client).collect::<Result<_, _>>().map(Self)
    }

    /// Returns the longest certified chain of changes, so a URL that withholds some has no effect.
    async fn fetch_changes(&self) -> Vec<FinalityProof> {
        let requests = self.0.iter().map(async |(url, client)| {
            let request = async {
                tokio::time::timeout(BOOTSTRAP_TIMEOUT, client.update_validators_from(url))
                    .await??;
                anyhow::Ok(())
            };
            if let Err(error) = request.await {
                tracing::warn!(url, %error, "no verified reply from one of bootstrap_urls");
            }
            client.get_validator_changes()
        });
        let chains = futures::future::join_all(requests).await;
        chains.into_iter().max_by_key(Vec::len).unwrap_or_default()
    }
}

/// Returns the validator set changes that `urls` serve. Without a reply the list is empty: the data
/// directory may hold the changes, and all validators must be able to restart at once.
pub(crate) fn fetch_validator_changes(
    genesis: &Genesis,
    urls: &[String],
) -> anyhow::Result<Vec<FinalityProof>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async { Ok(BootstrapClients::new(genesis, urls)?.fetch_changes().await) })
}

/// Passes the changes that `urls` serve to `consensus` whenever the validator does not vote.
pub(crate) async fn poll_validator_changes(
    genesis: &Genesis,
    urls: &[String],
    consensus: &ConsensusHandle,
) -> anyhow::Result<Infallible> {
    let clients = BootstrapClients::new(genesis, urls)?;
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        if consensus.get_status().voting != VotingState::Voting {
            consensus.add_validator_changes(clients.fetch_changes().await);
        }
    }
}
