//! Proposes this binary's protocol version to a chain that runs an earlier one (U2, U3).
//!
//! The votes for the activation block are the only tally. A validator with an earlier binary cannot
//! decode the block or refuses it, so the view times out until a quorum has upgraded.

use crate::Node;
use gerdt_consensus::Payload;
use gerdt_types::{
    Action, Block, Header, PROTOCOL_VERSION, Transaction, validate_protocol_version,
};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// A failed attempt costs every validator a view timeout, so only one proposal in this many is one.
const RETRY_INTERVAL_PROPOSALS: u64 = 64;
/// Earlier retries, because a first attempt also fails if the peers are still starting.
const EARLY_RETRY_INDEXES: [u64; 2] = [4, 16];

/// Decides which of this validator's proposals are activation blocks.
#[derive(Default)]
pub(crate) struct ActivationSchedule {
    proposal_count: AtomicU64,
}

impl ActivationSchedule {
    /// Counts a proposal on `parent`, and returns its payload if it is to be an activation block.
    pub fn propose_activation(&self, node: &Node, parent: &Header) -> Option<Payload> {
        let index = self.proposal_count.fetch_add(1, Ordering::Relaxed);
        if !index.is_multiple_of(RETRY_INTERVAL_PROPOSALS) && !EARLY_RETRY_INDEXES.contains(&index)
        {
            return None;
        }
        let active_version = load_active_version(node)?;
        if active_version == PROTOCOL_VERSION {
            return None;
        }
        tracing::info!(
            active_version,
            "proposing protocol version {PROTOCOL_VERSION}; it activates if a quorum supports it"
        );
        let action = Action::ActivateProtocol { version: PROTOCOL_VERSION };
        let transaction =
            Transaction::sign(node.get_chain_id(), node.get_operator_key(), None, None, action);
        Some(Payload { state: parent.state, drained: [false; 4], transactions: vec![transaction] })
    }
}

/// Returns the version of the block after the executed state, or stops the node.
pub(crate) fn load_active_version(node: &Node) -> Option<u32> {
    let version = node.get_genesis().load_protocol_version(&node.get_executed_state());
    version.map_err(|error| node.report_fault(error)).ok()
}

/// Returns whether this binary could execute the blocks after `block`.
pub(crate) fn is_activation_supported(block: &Block) -> bool {
    let validity = block.find_activated_version().map_or(Ok(()), validate_protocol_version);
    let log_refusal = |error: &_| {
        tracing::warn!(block.header.proposer, "refusing an activation block: {error}");
    };
    validity.inspect_err(log_refusal).is_ok()
}

/// Returns whether the version after `ancestors` has every action of `block`. The ledger would
/// refuse a later one, but the release of that version could not decode the block.
pub(crate) fn has_only_active_actions(
    node: &Node,
    block: &Block,
    ancestors: &[Arc<Block>],
) -> bool {
    let Some(executed_version) = load_active_version(node) else { return false };
    let activated_versions = ancestors.iter().filter_map(|block| block.find_activated_version());
    let active_version = activated_versions.fold(executed_version, u32::max);
    let is_valid = (block.transactions.iter())
        .all(|transaction| transaction.body.action.get_min_protocol_version() <= active_version);
    if !is_valid {
        tracing::warn!(
            block.header.proposer,
            active_version,
            "refusing a block with an action of a later protocol version"
        );
    }
    is_valid
}
