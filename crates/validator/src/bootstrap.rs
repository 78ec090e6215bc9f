//! Tells a validator the current set when no peer that it knows remains. It accepts peer connections
//! only from the validators that it knows, so the certified changes travel over HTTP.

use gerdt_client::{Client, ClientOptions, split_by_size};
use gerdt_consensus::{ConsensusHandle, VotingState};
use gerdt_types::api::{UNMETERED_BYTES, VALIDATOR_CHANGES_UPLOAD_PATH};
use gerdt_types::certificate::{FinalityError, FinalityProof, FinalityVerifier};
use gerdt_types::{Genesis, PublicKey, decode, encode};
use std::{convert::Infallible, time::Duration};

/// Bounds the delay of a start while the URLs are unreachable.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A validator checks one member in this time, so each member is checked about this often.
const UPLOAD_INTERVAL: Duration = Duration::from_secs(1);

/// One client for each of `bootstrap_urls`.
struct BootstrapClients(Vec<(String, Client)>);

impl BootstrapClients {
    fn new(genesis: &Genesis, urls: &[String]) -> anyhow::Result<Self> {
        let create_client = |url: &String| {
            let options = ClientOptions {
                validator_urls: vec![url.clone()],
                ..ClientOptions::from_genesis()
            };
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

/// Returns the next few changes after the first `known_count`.
pub(crate) fn select_change_page(
    verifier: &FinalityVerifier,
    known_count: u32,
) -> &[FinalityProof] {
    let changes = verifier.get_changes().get(known_count as usize..).unwrap_or_default();
    split_by_size(changes, usize::MAX, UNMETERED_BYTES).next().unwrap_or_default()
}

/// Verifies those of `changes` that `consensus` lacks, passes them to it, and returns the number of
/// known changes. Blocking.
pub(crate) fn adopt_changes(
    consensus: &ConsensusHandle,
    changes: Vec<FinalityProof>,
) -> Result<u32, FinalityError> {
    let known_verifier = consensus.get_finality_verifier();
    let known_count = known_verifier.get_changes().len() as u32;
    let is_known = |change: &FinalityProof| {
        change.headers.last().is_some_and(|header| header.validator_set_index < known_count)
    };
    let mut new_changes = changes.into_iter().skip_while(is_known).peekable();
    if new_changes.peek().is_none() {
        return Ok(known_count);
    }
    let mut verifier = FinalityVerifier::clone(&known_verifier);
    new_changes.try_for_each(|change| verifier.add_change(change))?;
    consensus.add_validator_changes(verifier.get_changes().to_vec());
    Ok(verifier.get_changes().len() as u32)
}

/// Visits the members of the latest set in turn, and uploads the changes that each lacks.
pub(crate) async fn distribute_validator_changes(
    genesis: &Genesis,
    operator_key: PublicKey,
    consensus: &ConsensusHandle,
) -> anyhow::Result<Infallible> {
    let client = Client::new(genesis.clone(), ClientOptions::from_genesis())?;
    let mut offset = 0;
    loop {
        tokio::time::sleep(UPLOAD_INTERVAL).await;
        let verifier = consensus.get_finality_verifier();
        let members = verifier.get_validators();
        let Some(own_index) = members.find_index(&operator_key) else { continue };
        if verifier.get_changes().is_empty() || members.0.len() == 1 {
            continue;
        }
        offset = offset % (members.0.len() - 1) + 1;
        let url = &members.0[(usize::from(own_index) + offset) % members.0.len()].rpc_url;
        let upload = upload_missing_changes(&client, url, &verifier);
        if let Ok(Err(error)) = tokio::time::timeout(BOOTSTRAP_TIMEOUT, upload).await {
            tracing::debug!(url, %error, "cannot upload validator set changes");
        }
    }
}

async fn upload_missing_changes(
    client: &Client,
    url: &str,
    verifier: &FinalityVerifier,
) -> anyhow::Result<()> {
    let upload_page = async |page: &[FinalityProof]| {
        let body = encode(&page).into();
        let reply = client.post_bytes(url, VALIDATOR_CHANGES_UPLOAD_PATH, body, UNMETERED_BYTES);
        anyhow::Ok(decode::<u32>(&reply.await?)?)
    };
    let page = select_change_page(verifier, upload_page(&[]).await?);
    if !page.is_empty() {
        upload_page(page).await?;
    }
    Ok(())
}
