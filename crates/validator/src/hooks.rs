//! The points at which a test network's validator may deviate from the protocol.

use crate::{CertifiedState, SyncReply};
use gerdt_consensus::{ConsensusHooks, Payload};
use gerdt_types::api::QueryReply;
use gerdt_types::game::SignedMove;
use gerdt_types::{Action, Height, Lane, Transaction, Watermark};
use std::sync::Arc;

/// Alters an honest validator. Each default is the honest behaviour. A node accepts hooks only if
/// its genesis sets `is_test_network`.
pub trait ValidatorHooks: Send + Sync {
    /// Returns whether to answer a valid transaction with `Pending` and discard it.
    fn is_censored(&self, _transaction: &Transaction, _lane: Lane) -> bool {
        false
    }

    /// Returns the hooks of the consensus layer.
    fn get_consensus_hooks(self: Arc<Self>) -> Option<Arc<dyn ConsensusHooks>> {
        None
    }

    /// Alters the payload that this validator proposes at `height`.
    fn alter_payload(&self, _payload: &mut Payload, _height: Height) {}

    /// Alters a watermark before the validator decides whether it is due.
    fn alter_watermark(&self, _watermark: &mut Watermark) {}

    /// Alters an action before the operator key signs it.
    fn alter_action(&self, _action: &mut Action) {}

    /// Alters a verified move, and returns whether to relay it.
    fn alter_relayed_move(&self, _signed: &mut SignedMove) -> bool {
        true
    }

    /// Chooses the state from which a query is answered.
    fn select_state(&self, latest: Arc<CertifiedState>) -> Arc<CertifiedState> {
        latest
    }

    /// Blocks the thread before a final block is executed.
    fn delay_execution(&self) {}

    /// Returns whether to confirm uploads of results and shards, and discard them.
    fn should_discard_uploads(&self) -> bool {
        false
    }

    /// Alters a shard, a chunk of a data file or a page of the archive before it is served.
    fn alter_stored_bytes(&self, _bytes: &mut Vec<u8>) {}

    /// Alters the reply to a query.
    fn alter_reply(&self, _reply: &mut QueryReply) {}

    /// Alters or withholds a reply to a peer's state sync.
    fn alter_sync_reply(&self, reply: SyncReply) -> Option<SyncReply> {
        Some(reply)
    }
}

/// The hooks of an honest validator.
pub(crate) struct HonestHooks;

impl ValidatorHooks for HonestHooks {}
