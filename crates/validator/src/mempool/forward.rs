//! Sends pending transactions to the next few leaders, and asks peers for inventories (T3).
//!
//! A transaction goes to the upcoming leaders when a client submits it, and again while it is
//! overdue, so it passes any run of censoring leaders. Senders repeat transactions to all
//! validators, which would give each leader n copies. So a validator sends bodies only within its
//! share of a leader's bandwidth, and announces the rest by identifier. It announces overdue
//! transactions beyond its share only while leaders fetch them.

use super::Tick;
use super::message::Message;
use super::pool::{Entry, TransactionPool};
use super::resync::LaneSync;
use crate::Node;
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{PeerSender, Runtime};
use gerdt_types::limits::MAX_BLOCK_BYTES;
use gerdt_types::{Lane, ValidatorSet, encode};
use std::time::Duration;

/// The current leader has usually proposed already, and the next may be full, down or censoring.
pub const LEADER_COUNT: usize = 4;
/// The pause after each forwarding, in which further transactions accumulate into a batch.
const BATCH_DELAY: Duration = Duration::from_millis(40);
/// The new bodies that all validators together may send to one leader in a tick without a request.
const LEADER_PUSH_BYTES: usize = 8 * MAX_BLOCK_BYTES;
/// The same for overdue bodies, which the leader mostly has.
const LEADER_OVERDUE_PUSH_BYTES: usize = MAX_BLOCK_BYTES / 2;
/// The overdue transactions of a lane that all validators together offer to one leader in a tick
/// if none is fetched.
const LEADER_OVERDUE_COUNT: usize = 8192;
const INVENTORY_RETRY_TICKS: Tick = 2;

struct Forwarder {
    node: Node,
    sender: PeerSender,
    /// What remains of this validator's share of [`LEADER_PUSH_BYTES`] in this tick.
    push_budget_bytes: usize,
}

/// Forwards transactions and advances the mempool's tick, for as long as the node runs.
pub async fn run_forwarder(context: impl Runtime, node: Node, sender: PeerSender) {
    node.wait_until_live().await;
    let mut forwarder = Forwarder { node: node.clone(), sender, push_budget_bytes: 0 };
    loop {
        let mut next_tick = std::pin::pin!(context.sleep(node.get_mempool().tick_interval));
        forwarder = run_blocking(&context, move || forwarder.start_tick()).await;
        loop {
            tokio::select! {
                biased;
                () = &mut next_tick => break,
                () = node.get_mempool().submission_signal.notified() => {}
            }
            forwarder = run_blocking(&context, move || forwarder.forward_submitted()).await;
            context.sleep(BATCH_DELAY).await;
        }
    }
}

impl Forwarder {
    fn start_tick(mut self) -> Self {
        let node = self.node.clone();
        let validators = node.get_consensus().get_validators();
        let share_count = validators.0.len().max(2);
        if let Err(error) = node.get_mempool().restore_challenges() {
            node.report_fault(error);
            return self;
        }
        let mut contents = node.get_mempool().contents.lock();
        contents.advance_tick();
        let pool = &mut contents.pool;
        if !node.get_consensus().is_caught_up() {
            // On an old state, valid transactions are refused.
            pool.lane_syncs.fill(LaneSync::Lost { tick: pool.tick });
        }
        self.request_inventories(pool, &validators);
        self.push_budget_bytes = LEADER_OVERDUE_PUSH_BYTES / share_count;
        let ids = pool.take_overdue(LEADER_OVERDUE_COUNT / share_count);
        self.offer_to_leaders(ids.iter().filter_map(|id| pool.get_entry(id)));
        self.push_budget_bytes = LEADER_PUSH_BYTES / share_count;
        self
    }

    fn forward_submitted(mut self) -> Self {
        let node = self.node.clone();
        let mut contents = node.get_mempool().contents.lock();
        let ids = std::mem::take(&mut contents.submitted_ids);
        self.offer_to_leaders(ids.iter().filter_map(|id| contents.pool.get_entry(id)));
        self
    }

    fn offer_to_leaders<'a>(&mut self, entries: impl Iterator<Item = &'a Entry>) {
        let (mut transactions, mut ids) = (Vec::new(), Vec::new());
        for entry in entries {
            if entry.item.size_bytes <= self.push_budget_bytes {
                self.push_budget_bytes -= entry.item.size_bytes;
                transactions.push(entry.transaction.clone());
            } else {
                ids.push(entry.item.id);
            }
        }
        let bodies = (!transactions.is_empty()).then_some(Message::Transactions(transactions));
        let announcement = (!ids.is_empty()).then_some(Message::Announce(ids));
        for bytes in bodies.iter().chain(&announcement).flat_map(Message::encode_parts) {
            for leader in self.node.get_consensus().get_upcoming_leaders(LEADER_COUNT) {
                self.sender.send(&leader, bytes.clone());
            }
        }
    }

    fn request_inventories(&self, pool: &mut TransactionPool, validators: &ValidatorSet) {
        let resend_ticks = self.node.get_mempool().get_resend_ticks();
        for (lane, sync) in Lane::ALL.into_iter().zip(&mut pool.lane_syncs) {
            if let LaneSync::Comparing { confirmed_peers, .. } = sync {
                // A validator that has left the set stays connected for a while.
                confirmed_peers.retain(|peer| validators.find_index(peer).is_some());
            }
            sync.advance_tick(pool.tick, resend_ticks, validators.get_quorum_count());
            let LaneSync::Comparing { start_tick, confirmed_peers } = sync else { continue };
            let elapsed_ticks = pool.tick - *start_tick;
            if !elapsed_ticks.is_multiple_of(INVENTORY_RETRY_TICKS) {
                continue;
            }
            // Later arrivals are excluded, or the comparison would never end under load. Halving
            // the age allows for a peer whose ticks are slower.
            let min_age_ticks = elapsed_ticks / 2;
            let request = Message::InventoryRequest { lane, round: *start_tick, min_age_ticks };
            let peers = validators.0.iter().map(|validator| &validator.operator_key);
            for peer in peers.filter(|peer| !confirmed_peers.contains(peer)) {
                self.sender.send(peer, encode(&request));
            }
        }
    }
}
