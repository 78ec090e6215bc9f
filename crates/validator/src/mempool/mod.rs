//! Transactions that wait for a block: admission, selection and dissemination (T2, T3, B3).
//!
//! Only a valid transaction occupies memory, so invalid traffic displaces nothing and holds no
//! window open. A transaction leaves with the block that includes or invalidates it.

mod admission;
mod budget;
mod checker;
mod forward;
mod message;
mod pool;
mod queue;
mod read_set;
mod receive;
mod resync;
mod revalidation;
mod saved;
mod selection;
#[cfg(test)]
mod tests;

mod watermarks;

pub(crate) use selection::Selection;

use crate::signatures::{SignedDigest, to_signed_digest};
use crate::{Node, ValidatorHooks};
use checker::Checker;
use gerdt_consensus::{PeerReceiver, PeerSender, Runtime};
use gerdt_store::{Snapshot, Store};
use gerdt_types::api::{LaneStatus, MAX_RESEND_INTERVAL_MS};
use gerdt_types::{
    Action, ChainId, Genesis, Hash, Height, JobId, Lane, PublicKey, StorageError, Transaction,
};
use parking_lot::Mutex;
use pool::TransactionPool;
use saved::SavedChallenges;
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::sync::Notify;
use watermarks::Watermarks;

/// The mempool's clock. It advances about once per block interval, even while the chain is halted.
type Tick = u64;

/// The memory limit of each lane. The `dispute` lane holds a move of each of 70,000 games.
const LANE_CAPACITY_BYTES: [usize; 4] = [32 << 20, 32 << 20, 96 << 20, 32 << 20];
/// The order in which lanes appear in a block and receive its spare space. Transfers come last, so
/// that they cannot take the funds of a claim in the same block.
const LANE_PRIORITY: [Lane; 4] = [Lane::Claim, Lane::Challenge, Lane::Dispute, Lane::General];
const MIN_TICK_INTERVAL_MS: u64 = 100;
/// Bounds the memory of [`Contents::tick_heights`], whatever the genesis says.
const MAX_TICK_HEIGHT_COUNT: u64 = 4096;

/// Where a transaction came from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// A client or this node. The transaction is forwarded at once, and saved if it is a challenge.
    Client,
    /// Another validator. The transaction is forwarded only when it is overdue.
    Peer,
}

/// The pending transactions of one validator. All methods block.
pub(crate) struct Mempool {
    genesis: Arc<Genesis>,
    chain_id: ChainId,
    hooks: Arc<dyn ValidatorHooks>,
    tick_interval: Duration,
    contents: Mutex<Contents>,
    saved: SavedChallenges,
    /// Signals that `submitted_ids` is not empty.
    submission_signal: Notify,
}

struct Contents {
    /// The state on which every entry's lane is current.
    state: Snapshot,
    pool: TransactionPool,
    watermarks: Watermarks,
    /// The executed height at each tick of the last half of `base_window_blocks`, oldest first.
    tick_heights: VecDeque<Height>,
    /// Clients' transactions that have not been forwarded yet.
    submitted_ids: Vec<Hash>,
}

impl Contents {
    fn advance_tick(&mut self) {
        self.pool.tick += 1;
        self.tick_heights.pop_front();
        self.tick_heights.push_back(self.state.get_height());
    }
}

impl Mempool {
    pub fn new(
        genesis: Arc<Genesis>,
        store: Arc<Store>,
        hooks: Arc<dyn ValidatorHooks>,
    ) -> Result<Self, StorageError> {
        let (state, pool) = (store.get_snapshot(), TransactionPool::new(LANE_CAPACITY_BYTES));

        let interval_ms = genesis.parameters.block_interval_ms.max(MIN_TICK_INTERVAL_MS);
        let half_window_ms = genesis
            .parameters
            .base_window_blocks
            .saturating_mul(genesis.parameters.block_interval_ms)
            / 2;
        let tick_count = (half_window_ms / interval_ms).min(MAX_TICK_HEIGHT_COUNT) + 1;
        let contents = Contents {
            tick_heights: vec![state.get_height(); tick_count as usize].into(),
            state,
            pool,
            watermarks: Watermarks::default(),
            submitted_ids: Vec::new(),
        };
        Ok(Self {
            chain_id: genesis.compute_chain_id(),
            tick_interval: Duration::from_millis(interval_ms),
            genesis,
            hooks,
            contents: Mutex::new(contents),
            saved: SavedChallenges::load(store)?,
            submission_signal: Notify::new(),
        })
    }

    /// Notes that a leader proposed `transactions`, and returns the signatures not yet verified.
    pub fn record_proposal(&self, transactions: &[Transaction]) -> Vec<SignedDigest> {
        let ids = self.compute_ids(transactions);
        let pool = &mut self.contents.lock().pool;
        (ids.into_iter().zip(transactions))
            .filter(|(id, transaction)| !pool.mark_proposed(id, transaction))
            .map(|(id, transaction)| to_signed_digest(id, transaction))
            .collect()
    }

    /// Returns whether an acknowledgement of shards by `operator_key` waits for a block.
    pub fn has_acknowledgement(&self, operator_key: PublicKey) -> bool {
        let pool = &self.contents.lock().pool;
        (pool.list_group(Lane::General, queue::Group::Account(operator_key)))
            .any(|entry| matches!(entry.transaction.body.action, Action::AcknowledgeShards { .. }))
    }

    pub fn get_lane_statuses(&self) -> Vec<LaneStatus> {
        let contents = self.contents.lock();
        Lane::ALL.map(|lane| contents.pool.get_lane_status(lane)).into()
    }

    /// Returns the time within which every sender has repeated a lost transaction, with slack.
    fn get_resend_ticks(&self) -> Tick {
        (2 * MAX_RESEND_INTERVAL_MS).div_ceil(self.tick_interval.as_millis() as u64)
    }

    fn compute_ids(&self, transactions: &[Transaction]) -> Vec<Hash> {
        transactions.iter().map(|transaction| transaction.body.compute_id(&self.chain_id)).collect()
    }
}

/// Starts the tasks that exchange transactions with other validators over `channel`.
pub(crate) fn start_dissemination(
    context: &impl Runtime,
    node: &Node,
    channel: (PeerSender, PeerReceiver),
) {
    let (forwarder_node, sender) = (node.clone(), channel.0.clone());
    context
        .child("forwarder")
        .spawn(|context| forward::run_forwarder(context, forwarder_node, sender));
    let (signer_node, sender) = (node.clone(), channel.0.clone());
    context
        .child("watermarks")
        .spawn(|context| watermarks::run_signer(context, signer_node, sender));
    let (node, (sender, receiver)) = (node.clone(), channel);
    context
        .child("receiver")
        .spawn(|context| receive::run_receiver(context, node, sender, receiver));
}

fn collect_jobs(transactions: &[Transaction]) -> BTreeSet<JobId> {
    let actions = transactions.iter().map(|transaction| &transaction.body.action);
    let members = actions.clone().flat_map(|action| action.get_members());
    actions.filter_map(|action| action.get_job()).chain(members.map(|member| member.job)).collect()
}
