//! A liar that evades every exclusion (L5) with a new key of its account.

use anyhow::Result;
use futures::FutureExt;
use gerdt_client::{Client, Signer, files};
use gerdt_types::{Action, Role, SecretKey, WorkerId, tables::WorkerStates};
use gerdt_worker::{RETRY_DELAY, WorkerConfig, WorkerRuntime, run_daemon};
use std::{num::NonZeroUsize, time::Duration};
use tokio::{task::JoinSet, time::sleep};

use super::WorkerBehavior;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const SNAPSHOT_CACHE_BYTES: u64 = 64 << 20;

/// Runs one further executor after another, from the first exclusion of the key of `config`, which
/// must be its account's own. An excluded one drains, so it still plays its games.
pub(super) async fn run_further_keys(
    config: &WorkerConfig,
    behavior: WorkerBehavior,
) -> Result<()> {
    let (owner, capacity) = (
        Signer::from(files::read_key(&config.key_file)?),
        config.resolve_capacity(Role::Executor)?,
    );
    let client = Client::new(
        files::load_genesis(&config.genesis)?,
        gerdt_client::ClientOptions::from_genesis(),
    )?;
    let thread_count = NonZeroUsize::try_from(capacity.core_count as usize)?;
    let runtime =
        WorkerRuntime::new(client.clone(), config.engine, thread_count, SNAPSHOT_CACHE_BYTES);
    // A restarted process resumes its latest key, whose leases would otherwise become late.
    let (path, mut daemons) = (config.data_dir.join("latest.key"), JoinSet::new());
    if !path.exists() {
        wait_for_exclusion(client.clone(), owner.get_account()).await;
    }
    loop {
        if !path.exists() {
            files::write_key(&path, &SecretKey::generate())?;
        }
        let key = files::read_key(&path)?;
        let worker = key.get_public_key();
        let authorization = Action::AuthorizeWorker { worker, is_authorized: true };
        while client.submit_action(&owner, authorization.clone()).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
        let signer = Signer { key, principal: Some(owner.get_account()), external: None };
        let exclusion = wait_for_exclusion(client.clone(), worker).shared();
        let drain_request = exclusion.clone().map(|()| None);
        let (runtime, capacity) = (runtime.clone(), Some(capacity.clone()));
        daemons.spawn(run_daemon(runtime, signer, capacity, behavior, drain_request));
        exclusion.await;
        std::fs::remove_file(&path)?;
        daemons.try_join_next().transpose()?.transpose()?;
    }
}

async fn wait_for_exclusion(client: Client, worker: WorkerId) {
    while !(client.get_row::<WorkerStates>(&worker).await)
        .is_ok_and(|row| row.value.is_some_and(|state| state.is_excluded))
    {
        sleep(POLL_INTERVAL).await;
    }
}
