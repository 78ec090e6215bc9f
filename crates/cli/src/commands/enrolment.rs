//! Lets an executor join its account with an enrolment key.

use anyhow::{Context, Result, ensure};
use gerdt_client::files::{get_parent_directory, load_genesis, read_key, write_key};
use gerdt_client::{Client, ClientError, ClientOptions, Signer, WriteError};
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

/// Returns whether `key_file` was missing.
pub fn create_missing_key(config: &WorkerConfig) -> Result<bool> {
    let is_missing = !config.key_file.try_exists()?;
    if is_missing {
        let directory = get_parent_directory(&config.key_file);
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        write_key(&config.key_file, &SecretKey::generate())?;
    }
    Ok(is_missing)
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

/// Returns once the key in `key_file` is authorized, through any outage, or the ledger has refused that.
///
/// It enrols only a key that this process has generated, as `is_new_key` says. Any other may have been
/// stolen and then revoked, which leaves no row, so it is replaced unless it is still authorized.
pub async fn enrol_worker(
    config: &WorkerConfig,
    enroller: &Signer,
    is_new_key: bool,
) -> Result<()> {
    let options = ClientOptions {
        credential_signer: Some(enroller.clone()),
        holds_connections: false,
        ..config.create_client_options()?
    };
    let client = Client::new(load_genesis(&config.genesis)?, options)?;
    let read_worker = || read_key(&config.key_file).map(|key| key.get_public_key());
    let (account, mut worker) = (enroller.get_account(), read_worker()?);
    if !is_new_key {
        if worker == account || confirm_authorization(&client, account, worker).await {
            tracing::info!(%worker, "the key is authorized");
            return Ok(());
        }
        let path = config.key_file.with_added_extension(format!("{worker}.retired"));
        std::fs::rename(&config.key_file, &path)
            .with_context(|| format!("cannot rename the unauthorized key to {}", path.display()))?;
        tracing::warn!(%worker, path = %path.display(), "the key is not authorized; replacing it");
        create_missing_key(config)?;
        worker = read_worker()?;
    }
    while let Err(error) = client.submit_action(enroller, Action::EnrolWorker { worker }).await {
        match error.get_refusal() {
            Some(Refusal::Duplicate) => break,
            Some(_) => {
                // Otherwise each start of a misconfigured executor would retire one more file.
                std::fs::remove_file(&config.key_file)?;
                return Err(error).context("cannot enrol with enrolment_key_file");
            }
            None => tracing::warn!(%error, "cannot enrol yet"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    tracing::info!(%worker, "enrolled a new key");
    Ok(())
}

/// Like [`is_authorized`], but waits out an outage, and takes no lagging validator's word for a denial.
async fn confirm_authorization(client: &Client, account: AccountId, worker: WorkerId) -> bool {
    let validate_authorization = || async {
        let refusal = Refusal::UnauthorizedWorker { account, signer: worker };
        is_authorized(client, account, worker)
            .await?
            .then_some(())
            .ok_or(WriteError::Refused(refusal))
    };
    loop {
        match client.validate_with_refresh(validate_authorization).await {
            Ok(()) => return true,
            Err(WriteError::Refused(_)) => return false,
            Err(error) => tracing::warn!(%error, "cannot read the key's authorization yet"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
