//! The start-up sequence of a devnet.

use crate::{Devnet, LOCAL_HOST, Node, NodeRole};
use anyhow::{Error, Result, anyhow, bail};
use gerdt_client::{Client, ClientConfig, Signer, UnknownCause, WriteError, files};
use gerdt_types::{
    AccountId, Action, ChainPhase, WorkerId,
    tables::{Authorizations, Workers},
};
use gerdt_worker::WorkerConfig;
use std::{path::Path, time::Duration};
use tokio::time::sleep;

const STAGE_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const EXIT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Devnet {
    /// Starts this machine's nodes, and returns once blocks flow and every worker is registered.
    /// Nodes on other hosts must be started there.
    ///
    /// The returned client reads no state from before the workers' registrations.
    pub async fn start_network(&mut self) -> Result<Client> {
        let client = self.create_client()?;
        for node in self.manifest.nodes.iter_mut().filter(|node| !node.is_running()) {
            node.pid = None;
        }
        self.start_nodes(|node| node.host == LOCAL_HOST && node.role == NodeRole::Validator)?;
        self.run_stage("blocks", wait_for_new_block(&client)).await?;
        self.run_stage("the live rules", wait_for_live_rules(&client)).await?;
        self.run_stage("the authorization of watchers", self.authorize_watchers(&client)).await??;
        self.start_nodes(|node| node.host == LOCAL_HOST)?;
        self.run_stage("the registration of workers", self.wait_for_workers(&client)).await??;
        Ok(client)
    }

    /// Returns when a node that was started on this machine has exited, with the end of its log.
    pub async fn wait_for_node_exit(&self) -> Error {
        loop {
            sleep(EXIT_CHECK_INTERVAL).await;
            let mut nodes = self.manifest.nodes.iter();
            if let Some(node) = nodes.find(|node| node.pid.is_some() && !node.is_running()) {
                return anyhow!(
                    "{} has exited; its log ends with:\n{}",
                    node.name,
                    node.read_log_tail()
                );
            }
        }
    }

    async fn run_stage<T>(&self, description: &str, stage: impl Future<Output = T>) -> Result<T> {
        tracing::info!("waiting for {description}");
        tokio::select! {
            output = stage => Ok(output),
            error = self.wait_for_node_exit() => Err(error),
            () = sleep(STAGE_TIMEOUT) => bail!("timeout after {STAGE_TIMEOUT:?} waiting for {description}"),
        }
    }

    async fn authorize_watchers(&self, client: &Client) -> Result<()> {
        let submitter = self.load_submitter()?;
        let keys = (self.list_nodes(NodeRole::Watcher))
            .map(|node| Ok((node.account, read_worker_id(node)?)))
            .collect::<Result<Vec<_>>>()?;
        authorize_keys(client, &submitter, &keys).await
    }

    async fn wait_for_workers(&self, client: &Client) -> Result<()> {
        let workers = self.manifest.nodes.iter().filter(|node| node.role != NodeRole::Validator);
        let ids = workers.map(read_worker_id).collect::<Result<Vec<_>>>()?;
        while !client.get_rows::<Workers>(&ids).await.is_ok_and(|rows| {
            rows.value.iter().all(|row| row.as_ref().is_some_and(|row| !row.is_suspended))
        }) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// Authorizes the watcher of `config` with the key of the client configuration at `authorizer_path`.
pub async fn authorize_watcher(authorizer_path: &Path, config: &WorkerConfig) -> Result<()> {
    let authorizer = ClientConfig { height_file: None, ..ClientConfig::load(authorizer_path)? };
    let (client, submitter) = (authorizer.create_client()?, authorizer.load_signer()?);
    let worker = files::read_key(&config.key_file)?.get_public_key();
    authorize_keys(&client, &submitter, &[(submitter.get_account(), worker)]).await
}

/// Waits through any outage.
async fn authorize_keys(
    client: &Client,
    submitter: &Signer,
    keys: &[(AccountId, WorkerId)],
) -> Result<()> {
    loop {
        match authorize_missing_keys(client, submitter, keys).await {
            Err(WriteError::Unknown(UnknownCause::Read(error))) => {
                tracing::info!("authorizing again: {error}");
            }
            result => return Ok(result?),
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn authorize_missing_keys(
    client: &Client,
    submitter: &Signer,
    keys: &[(AccountId, WorkerId)],
) -> Result<(), WriteError> {
    let rows = client.get_rows::<Authorizations>(keys).await?.value;
    let actions = (keys.iter().zip(rows))
        .filter(|(_, row)| row.is_none())
        .map(|(&(_, worker), _)| Action::AuthorizeWorker { worker, is_authorized: true });
    let outcomes = client.submit_actions(submitter, actions.collect()).await;
    outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
}

async fn wait_for_new_block(client: &Client) {
    let mut first_height = None;
    // Requests fail until a validator listens and has a certified state.
    while !client
        .fetch_height()
        .await
        .is_ok_and(|height| height > *first_height.get_or_insert(height))
    {
        sleep(POLL_INTERVAL).await;
    }
}

/// The validators of an earlier release's devnet first migrate its state.
async fn wait_for_live_rules(client: &Client) {
    while client.fetch_phase().await != Ok(ChainPhase::Live) {
        sleep(POLL_INTERVAL).await;
    }
}

fn read_worker_id(node: &Node) -> Result<WorkerId> {
    let config: WorkerConfig = files::load_config(&node.get_config_path())?;
    Ok(files::read_key(&config.key_file)?.get_public_key())
}
