//! Lets an executor join its account with an enrolment key.

use anyhow::{Context, Result, ensure};
use gerdt_client::files::{get_parent_directory, load_genesis, read_key, write_key};
use gerdt_client::{Client, ClientError, ClientOptions, Signer};
use gerdt_types::tables::{Authorizations, Enrolments, KeyPolicies};
use gerdt_types::{
    AccountId, Action, KeyPolicy, KeyRole, PublicKey, Refusal, Role, SecretKey, WorkerId,
};
use gerdt_worker::WorkerConfig;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_secs(2);

/// Returns the enroller of `config`, if it has one.
pub fn load_enroller(config: &WorkerConfig, role: Role) -> Result<Option<Signer>> {
    let Some(path) = &config.enrolment_key_file else { return Ok(None) };
    ensure!(
        role == Role::Executor,
        "enrolment_key_file is only for executors; an admin authorizes each watcher"
    );
    let account = config.account.context("enrolment_key_file requires account")?;
    let key = read_key(path)?;
    let principal = Some(account).filter(|account| *account != key.get_public_key());
    Ok(Some(Signer { key, principal, external: None }))
}

pub fn create_missing_key(config: &WorkerConfig) -> Result<()> {
    if !config.key_file.try_exists()? {
        let directory = get_parent_directory(&config.key_file);
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        write_key(&config.key_file, &SecretKey::generate())?;
    }
    Ok(())
}

pub async fn is_enroller(
    client: &Client,
    account: AccountId,
    key: PublicKey,
) -> Result<bool, ClientError> {
    let policy = client.get_row::<KeyPolicies>(&account).await?.value;
    Ok(policy
        .unwrap_or(KeyPolicy::create_initial(account))
        .validate_roles(key, &[KeyRole::Enroller])
        .is_ok())
}

/// Returns whether `worker`, which is not the account's own key, may act for `account`.
pub async fn is_authorized(
    client: &Client,
    account: AccountId,
    worker: WorkerId,
) -> Result<bool, ClientError> {
    match client.get_row::<Enrolments>(&(account, worker)).await?.value {
        Some(enroller) => is_enroller(client, account, enroller).await,
        None => Ok(client.get_row::<Authorizations>(&(account, worker)).await?.value.is_some()),
    }
}

/// Returns once the worker's key is authorized, through any outage, or the ledger has refused that.
pub async fn enrol_worker(config: &WorkerConfig, enroller: &Signer) -> Result<()> {
    let options = ClientOptions {
        validator_urls: config.validator_urls.clone(),
        credential_signer: Some(enroller.clone()),
        ..ClientOptions::default()
    };
    let client = Client::new(load_genesis(&config.genesis)?, options)?;
    let worker = read_key(&config.key_file)?.get_public_key();
    while !is_authorized(&client, enroller.get_account(), worker).await.unwrap_or(false) {
        let Err(error) = client.submit_action(enroller, Action::EnrolWorker { worker }).await
        else {
            break;
        };
        match error.get_refusal() {
            Some(Refusal::Duplicate) => break,
            Some(_) => return Err(error).context("cannot enrol with enrolment_key_file"),
            None => tracing::warn!(%error, "cannot enrol yet"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    tracing::info!(%worker, "the key is authorized");
    Ok(())
}
