//! Takes this validator through an upgrade of its chain (U2, U3).
//!
//! Until the state has the live rows, a validator only votes, executes and proves rows. It admits no
//! transaction, signs no watermark and sets no `drained` bit, so it lets no deadline expire. Its saved
//! challenges stay on disk, and return to the mempool afterwards.
//!
//! On a chain that has the live rows and an earlier version, it works like that version's release.
//!
//! The votes for the activation block are the only tally. A validator with an earlier binary refuses
//! that block, so the view times out until a quorum has upgraded.

use crate::rpc::ApiError;
use crate::signatures::SignedDigest;
use crate::{METRICS_PATH, Node, Unavailable};
use axum::extract::{Request, State};
use axum::{middleware::Next, response::Response};
use gerdt_migration::{FrozenBlock, describe_progress, find_migration_version};
use gerdt_types::api::{
    CONNECTION_PATH, QUERY_PATH, STATUS_PATH, VALIDATOR_CHANGES_PATH, VALIDATOR_CHANGES_UPLOAD_PATH,
};
use gerdt_types::{
    Action, Block, ChainPhase, LIVE_ROW_VERSION, PROTOCOL_VERSION, StorageError, Transaction,
    validate_protocol_version,
};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// A failed attempt costs every validator a view timeout, so only one proposal in this many is one.
const RETRY_INTERVAL_PROPOSALS: u64 = 64;
/// Earlier retries, because a first attempt also fails if the peers are still starting.
const EARLY_RETRY_INDEXES: [u64; 2] = [4, 16];
/// Leaders of earlier versions filled their blocks by lower estimates.
const MIN_COST_LIMIT_VERSION: u32 = 5;
/// The endpoints that decode no row whose layout has changed.
const VERSION_INDEPENDENT_PATHS: [&str; 8] = [
    crate::follower::BLOCKS_PATH,
    crate::follower::STATE_SYNC_PATH,
    QUERY_PATH,
    STATUS_PATH,
    CONNECTION_PATH,
    METRICS_PATH,
    VALIDATOR_CHANGES_PATH,
    VALIDATOR_CHANGES_UPLOAD_PATH,
];

/// Decides which of this validator's proposals are activation blocks.
#[derive(Default)]
pub(crate) struct ActivationSchedule {
    proposal_count: AtomicU64,
}

impl ActivationSchedule {
    /// Returns the only transaction of the block after `ancestors`, if that is an activation block.
    pub fn create_due_activation(
        &self,
        node: &Node,
        ancestors: &[Arc<Block>],
    ) -> Result<Option<Transaction>, StorageError> {
        let active_version = match node.is_live() {
            true => Some(load_live_version(node, ancestors)?)
                .filter(|&version| version < PROTOCOL_VERSION),
            false => find_frozen_version(node, ancestors)?,
        };
        let Some(active_version) = active_version else { return Ok(None) };
        let index = self.proposal_count.fetch_add(1, Ordering::Relaxed);
        if !index.is_multiple_of(RETRY_INTERVAL_PROPOSALS) && !EARLY_RETRY_INDEXES.contains(&index)
        {
            return Ok(None);
        }
        tracing::info!(
            active_version,
            "proposing protocol version {PROTOCOL_VERSION}; it activates if a quorum supports it"
        );
        let action = Action::ActivateProtocol { version: PROTOCOL_VERSION };
        Ok(Some(Transaction::sign(
            node.get_chain_id(),
            node.get_operator_key(),
            None,
            None,
            action,
        )))
    }
}

/// Returns the version of the block after `ancestors`, if that block follows the frozen rules.
pub(crate) fn find_frozen_version(
    node: &Node,
    ancestors: &[Arc<Block>],
) -> Result<Option<u32>, StorageError> {
    if node.is_live() {
        return Ok(None);
    }
    let version = node.get_genesis().load_protocol_version(&node.get_executed_state())?;
    let blocks = ancestors.iter().filter_map(|block| FrozenBlock::decode(block).ok());
    let version = blocks.filter_map(|block| block.find_activated_version()).fold(version, u32::max);
    Ok((version < LIVE_ROW_VERSION).then_some(version))
}

/// Returns the version of the block after `ancestors`, which does not follow the frozen rules.
pub(crate) fn load_live_version(
    node: &Node,
    ancestors: &[Arc<Block>],
) -> Result<u32, StorageError> {
    let executed = node.get_genesis().load_protocol_version(&node.get_executed_state())?;
    Ok(ancestors.iter().filter_map(|block| block.find_activated_version()).fold(executed, u32::max))
}

/// Checks a `block` under the live rules, or of the migration, apart from its cost and signatures.
pub(crate) fn validate_live_block(block: &Block, active_version: u32) -> Result<(), String> {
    // The release of `active_version` could not decode the witness of a later machine.
    let max_version = gerdt_types::get_max_machine_version(active_version);
    let has_later_witness = |transaction: &Transaction| matches!(&transaction.body.action, Action::Refute(refutation) if refutation.witness.get_machine_version() > max_version);
    if block.undecoded_transactions.is_some() || block.transactions.iter().any(has_later_witness) {
        return Err("refusing a block whose transactions are malformed".into());
    }
    validate_activation(block.find_activated_version())
}

fn validate_activation(version: Option<u32>) -> Result<(), String> {
    let validity = version.map_or(Ok(()), validate_protocol_version);
    validity.map_err(|error| format!("refusing an activation block: {error}"))
}

/// Checks a `block` as the release of `active_version` does, and returns the signatures to verify.
pub(crate) fn validate_frozen_block(
    node: &Node,
    block: &Block,
    active_version: u32,
) -> Result<Vec<SignedDigest>, String> {
    let frozen = FrozenBlock::decode(block)
        .map_err(|_| "refusing a block whose transactions are malformed")?;
    let activated_version = frozen.find_activated_version();
    validate_activation(activated_version)?;
    if activated_version >= Some(LIVE_ROW_VERSION) && find_migration_version(block).is_none() {
        return Err("refusing an activation block that has other transactions".into());
    }
    // Such a block is executed if it wins without this vote, but that migration loses former event names.
    if let Some(version @ LIVE_ROW_VERSION..PROTOCOL_VERSION) = activated_version {
        return Err(format!("refusing an activation block: version {version} is superseded"));
    }
    // The release of `active_version` could not decode such a block.
    if frozen.get_min_protocol_version() > active_version {
        return Err(format!("refusing a block with an action after version {active_version}"));
    }
    if active_version >= MIN_COST_LIMIT_VERSION
        && node.get_mempool().exceeds_total_cost(frozen.list_costs_us())
    {
        return Err("refusing a block whose estimated execution time exceeds the limit".into());
    }
    Ok(frozen.list_signatures(node.get_chain_id()))
}

/// Says in the status how far the upgrade has come, unless the chain is live.
pub(crate) fn describe_phase(node: &Node) -> Option<String> {
    match node.get_genesis().load_phase(&node.get_executed_state()).ok()? {
        ChainPhase::Frozen(version) => Some(format!(
            "at protocol version {version}, until a quorum supports version {PROTOCOL_VERSION}"
        )),
        ChainPhase::Migrating(progress) => {
            Some(format!("migrating: {}", describe_progress(&progress)))
        }
        ChainPhase::Live => None,
    }
}

/// Answers 503 for every endpoint that needs the live rows, so that old clients ask another validator.
pub(crate) async fn require_live_chain(
    State(node): State<Node>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if node.is_live() || VERSION_INDEPENDENT_PATHS.contains(&request.uri().path()) {
        return Ok(next.run(request).await);
    }
    Err(ApiError::from_unavailable(Unavailable::Upgrading))
}
