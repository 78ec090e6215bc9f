//! Assembles a validator on any runtime: Tokio in production, or a seeded simulation.

use crate::application::LedgerApplication;
use crate::execution::run_checkpoints;
use crate::mempool::start_dissemination;
use crate::sync::{MIN_RETAINED_BLOCK_COUNT, start_sync};
use crate::{Node, ValidatorHooks, node::NodeParts};
use gerdt_consensus::{Consensus, ConsensusConfig, Runtime};
use gerdt_store::{Disk, Store};
use std::{num::NonZeroUsize, sync::Arc};
use tokio::sync::mpsc;

/// The peer channels. The numbers are part of the wire protocol.
enum PeerChannel {
    Mempool = 0,
    SyncRequests = 8,
    SyncReplies = 9,
}

/// The parts of a validator, with no reference to the file system.
pub struct NodeConfig {
    pub consensus: ConsensusConfig,
    pub store: Arc<Store>,
    /// Holds the pages of the archive.
    pub archive_disk: Arc<dyn Disk>,
    /// Threads that verify a block's signatures.
    pub thread_count: NonZeroUsize,
    /// Executed blocks that are kept for peers.
    pub retained_block_count: u64,
    /// Absent on an honest validator.
    pub hooks: Option<Arc<dyn ValidatorHooks>>,
}

impl From<NodeConfig> for NodeParts {
    fn from(NodeConfig { consensus, store, archive_disk, hooks, .. }: NodeConfig) -> Self {
        let ConsensusConfig { genesis, operator_key, .. } = consensus;
        Self { genesis, operator_key, store, archive_disk, hooks, is_follower: false }
    }
}

/// A validator whose tasks run until the task that owns their context ends.
pub struct RunningNode {
    pub node: Node,
    /// The HTTP routes of the services that run beside the ledger.
    pub(crate) service_routes: axum::Router,
    faults: mpsc::Receiver<anyhow::Error>,
}

impl RunningNode {
    /// Waits for the first fatal error. The caller must then end the node's tasks.
    pub async fn wait_for_fault(mut self) -> anyhow::Error {
        self.faults.recv().await.expect("`self.node` holds a sender")
    }
}

pub(crate) fn validate_retained_block_count(block_count: u64) -> anyhow::Result<()> {
    anyhow::ensure!(
        block_count >= MIN_RETAINED_BLOCK_COUNT,
        "retained_block_count is {block_count}, expected at least {MIN_RETAINED_BLOCK_COUNT}"
    );
    Ok(())
}

/// Starts every task of a validator except its HTTP server.
pub fn start_node(context: &impl Runtime, config: NodeConfig) -> anyhow::Result<RunningNode> {
    let block_count = config.retained_block_count;
    validate_retained_block_count(block_count)?;
    let mut consensus = Consensus::new(context.child("consensus"), config.consensus.clone())?;
    if let Some(hooks) = config.hooks.clone().and_then(ValidatorHooks::get_consensus_hooks) {
        consensus.set_hooks(hooks)?;
    }
    consensus.set_retained_block_count(block_count);
    let (fault_sender, faults) = mpsc::channel(1);
    let thread_count = config.thread_count;
    let node = Node::new(config, consensus.get_handle(), fault_sender)?;
    let service_routes = crate::metrics::create_metrics_route(node.clone());

    let checkpoint_node = node.clone();
    context.child("checkpoints").spawn(|context| run_checkpoints(context, checkpoint_node));
    start_dissemination(context, &node, consensus.open_channel(PeerChannel::Mempool as u8));
    let sync_requests = consensus.open_channel(PeerChannel::SyncRequests as u8);
    start_sync(
        context,
        &node,
        sync_requests,
        consensus.open_channel(PeerChannel::SyncReplies as u8),
    );

    let application =
        Arc::new(LedgerApplication::new(context.child("application"), node.clone(), thread_count));
    context.child("ordering").spawn(|_| async move {
        application.node.report_fault(consensus.run(application.clone()).await);
    });
    Ok(RunningNode { node, service_routes, faults })
}
