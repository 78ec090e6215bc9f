//! A validator as an operating system process: files, sockets and threads.

use crate::bootstrap::{
    distribute_validator_changes, fetch_validator_changes, poll_validator_changes,
};
use crate::next_key::watch_next_key;
use crate::results::{create_storage_runtime, start_storage};
use crate::rpc::RpcServer;
use crate::{NodeConfig, ReplayRunner, ValidatorConfig, ValidatorHooks, start_node};
use anyhow::Context;
use gerdt_client::files::{load_genesis, read_consensus_key, read_key};
use gerdt_consensus::ConsensusConfig;
use gerdt_consensus::runtime::{Spawner, Supervisor, run_on_tokio};
use gerdt_store::{Store, SystemDisk};
use std::{path::Path, sync::Arc};

/// Opens the state and the archive. The store's lock also keeps a second process away from the votes.
pub(crate) fn open_data_dir(data_dir: &Path) -> anyhow::Result<(Arc<Store>, Arc<SystemDisk>)> {
    let store = Store::open(data_dir.join("state"))
        .with_context(|| format!("cannot open data_dir {}", data_dir.display()))?;
    Ok((store.into(), SystemDisk::open(&data_dir.join("archive"))?.into()))
}

/// Runs a validator until a fatal error. Call it outside any asynchronous runtime.
///
/// There is no shutdown procedure: all that the node has acknowledged is durable, so any signal
/// may end the process.
pub fn run_validator(
    config: ValidatorConfig,
    hooks: Option<Arc<dyn ValidatorHooks>>,
    replay_runner: Arc<dyn ReplayRunner>,
) -> anyhow::Result<()> {
    run_validator_until(config, hooks, replay_runner, std::future::pending())
}

/// Like [`run_validator`], but returns `Ok` as soon as `shutdown` completes.
pub fn run_validator_until(
    config: ValidatorConfig,
    hooks: Option<Arc<dyn ValidatorHooks>>,
    replay_runner: Arc<dyn ReplayRunner>,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let ValidatorConfig { data_dir, peer_address, rpc_address, thread_count, .. } = config;
    let genesis = Arc::new(load_genesis(&config.genesis)?);
    let consensus = ConsensusConfig {
        validator_changes: fetch_validator_changes(&genesis, &config.bootstrap_urls)?,
        genesis,
        operator_key: read_key(&config.operator_key_file)?,
        consensus_key: read_consensus_key(&config.consensus_key_file)?,
        listen_address: peer_address,
    };
    let (store, archive_disk) = open_data_dir(&data_dir)?;
    let node_config = NodeConfig {
        consensus,
        store,
        archive_disk,
        thread_count,
        retained_block_count: config.retained_block_count,
        hooks,
    };
    let mut server = RpcServer::bind(rpc_address, config.tls.as_ref(), thread_count)?;
    let storage_runtime = create_storage_runtime()?;

    run_on_tokio(&data_dir.join("consensus"), async |context| {
        let mut running = start_node(&context, node_config)?;
        let (node, key_path) = (running.node.clone(), config.consensus_key_file.clone());
        context.child("next_key").spawn(|context| watch_next_key(context, node, key_path));
        let min_free_bytes = u64::from(config.storage.min_free_disk_mib) << 20;
        let routes = start_storage(&storage_runtime, &running.node, &data_dir, config.storage)?;
        running.start_replays(
            &context,
            replay_runner,
            thread_count,
            data_dir.clone(),
            min_free_bytes,
        )?;
        let follower_routes = crate::follower::create_routes(running.node.clone());
        server.serve_node(
            running.node.clone(),
            config.api,
            running.service_routes.clone().merge(routes).merge(follower_routes),
            None,
        );
        let height = running.node.get_executed_state().get_height();
        tracing::info!(height, %peer_address, %rpc_address, "the validator started");
        let (node, urls) = (running.node.clone(), &config.bootstrap_urls);
        let bootstrap = poll_validator_changes(node.get_genesis(), urls, node.get_consensus());
        let operator_key = node.get_operator_key().get_public_key();
        let distribution =
            distribute_validator_changes(node.get_genesis(), operator_key, node.get_consensus());
        tokio::select! {
            Err(error) = bootstrap => Err(error),
            Err(error) = distribution => Err(error),
            Err(error) = node.update_clients() => Err(error),
            error = running.wait_for_fault() => Err(error),
            () = shutdown => Ok(()),
        }
    })?
}
