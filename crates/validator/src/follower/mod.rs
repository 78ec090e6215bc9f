//! A follower: a node that executes final blocks and serves reads, and has no part in consensus.
//!
//! ```text
//! validators -> survey -> status            clients -> rpc -> forward -> validators
//! validators -> blocks, state_sync -> execution -> certified state -> rpc -> clients
//! ```
//!
//! It differs from a validator only in how blocks and states reach it: it pulls them over HTTP, so
//! no validator knows it or waits for it. Its `data_dir` is that of a validator without votes.

mod blocks;
mod forward;
mod server;
mod state_sync;
mod upstream;

pub(crate) use forward::Forwarder;
pub(crate) use server::{BLOCKS_PATH, STATE_SYNC_PATH, create_routes};

use crate::application::LedgerApplication;
use crate::execution::run_checkpoints;
use crate::node::NodeParts;
use crate::results::{create_storage_runtime, start_archive_service};
use crate::{Node, ValidatorConfig, process::open_data_dir, rpc::RpcServer};
use gerdt_client::files::{load_genesis, read_key};
use gerdt_consensus::FollowerState;
use gerdt_consensus::runtime::{Spawner, Supervisor, run_on_tokio};
use std::sync::Arc;
use tokio::sync::mpsc;
use upstream::Upstream;

/// Runs a follower until a fatal error. Call it outside any asynchronous runtime. Any signal may
/// end the process.
pub fn run_follower(config: ValidatorConfig) -> anyhow::Result<()> {
    let ValidatorConfig { data_dir, rpc_address, thread_count, bootstrap_urls, .. } = config;
    let genesis = Arc::new(load_genesis(&config.genesis)?);
    let operator_key = read_key(&config.operator_key_file)?;
    let state = FollowerState::new(&genesis, operator_key.get_public_key())?;
    let ((store, archive_disk), (fault_sender, mut faults)) =
        (open_data_dir(&data_dir)?, mpsc::channel(1));
    let parts =
        NodeParts { genesis, operator_key, store, archive_disk, hooks: None, is_follower: true };
    let node = Node::new(parts, state.get_handle(), fault_sender)?;
    let mut server = RpcServer::bind(rpc_address, config.tls.as_ref(), thread_count)?;
    let storage_runtime = create_storage_runtime()?;

    run_on_tokio(&data_dir.join("consensus"), async |context| {
        let upstream = Arc::new(Upstream::open(node.clone(), state, bootstrap_urls, &data_dir)?);
        let checkpoint_node = node.clone();
        context.child("checkpoints").spawn(|context| run_checkpoints(context, checkpoint_node));
        let consensus = node.get_consensus().clone();
        let get_validators = move || consensus.get_finality_verifier().get_validators().clone();
        let transport = state_sync::HttpTransport::new(upstream.client.clone(), get_validators);
        crate::sync::start_sync_client(&context, node.clone(), transport);
        let routes = start_archive_service(&storage_runtime, &node, &data_dir, config.storage)?
            .merge(crate::metrics::create_metrics_route(node.clone()));
        server.serve_node(node.clone(), config.api, routes, Some(Forwarder::new(node.clone())?));
        let height = node.get_executed_state().get_height();
        tracing::info!(height, %rpc_address, "the follower started");
        let application =
            LedgerApplication::new(context.child("application"), node.clone(), thread_count);
        tokio::select! {
            never = upstream.run_surveys() => match never {},
            Err(error) = blocks::follow_blocks(&upstream, &application) => Err(error),
            Some(error) = faults.recv() => Err(error),
        }
    })?
}
