//! Byzantine validators: the honest node with hooks that censor, delay, equivocate or lie.

use super::SyncPolicy;
use gerdt_consensus::ConsensusHooks;
use gerdt_types::api::QueryReply;
use gerdt_types::game::{Move, SignedMove};
use gerdt_types::limits::MAX_BLOCK_BYTES;
use gerdt_types::proof::ProofNode;
use gerdt_types::{
    AccountId, Action, Height, Lane, ReplayStatement, Transaction, Watermark, get_encoded_length,
    hash_value,
};
use gerdt_validator::{CertifiedState, Payload, SyncReply, ValidatorHooks};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// Further moves are discarded instead of held.
const MAX_HELD_MOVE_COUNT: usize = 4096;

/// How a validator deviates from the protocol. The default is honest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ValidatorBehavior {
    /// Acknowledges and discards these accounts' transactions, and still vouches for their lanes.
    pub censored_accounts: BTreeSet<AccountId>,
    /// Does the same to every transaction of these lanes. With `dispute`, it relays no move.
    pub censored_lanes: BTreeSet<Lane>,
    /// Replaces every `drained` bit. It also selects the `false` or the `withheld` watermarks.
    pub drained_bit: Option<bool>,
    pub watermark_policy: WatermarkPolicy,
    /// Holds each refutation back, and proposes it this many blocks later, even if it is obsolete.
    pub move_delay_blocks: Option<u64>,
    /// Replaces the wait before a proposal. The validator then also votes without waiting (T1).
    pub proposal_delay_ms: Option<u64>,
    /// Signs two block hashes in every view.
    pub equivocates: bool,
    /// Attests a wrong result of every replay. All such validators attest the same one.
    pub falsifies_replays: bool,
    /// Flips a bit of every shard, data file chunk and archive page that it serves.
    pub corrupts_stored_bytes: bool,
    /// Confirms and discards every result and shard, and so reports them all as missing (R3).
    pub discards_uploads: bool,
    /// Makes the execution of each final block take this much longer.
    pub execution_delay_ms: u64,
    pub reply_policy: ReplyPolicy,
    pub sync_policy: SyncPolicy,
}

/// Which watermarks a validator signs (T3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WatermarkPolicy {
    #[default]
    Honest,
    Withheld,
    /// Vouches for every lane and executed height, whatever it holds.
    False,
    /// Vouches for heights that the chain has not reached.
    Future,
}

/// How a validator answers queries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplyPolicy {
    #[default]
    Honest,
    /// Answers from the first state that it served, with valid proofs.
    Stale,
    /// In turn alters the rows, omits them, and overstates the height. It alters every relayed move.
    Forged,
}

impl ValidatorBehavior {
    /// Returns a validator that proposes empty blocks and vouches for every lane.
    pub fn create_censor() -> Self {
        Self { censored_lanes: Lane::ALL.into(), drained_bit: Some(true), ..Self::default() }
    }

    /// Returns the hooks that give a validator this behaviour.
    pub fn into_hooks(self) -> Arc<dyn ValidatorHooks> {
        Arc::new(ByzantineValidator { behavior: self, ..Default::default() })
    }
}

#[derive(Default)]
struct ByzantineValidator {
    behavior: ValidatorBehavior,
    /// Each move with its release height, which the first proposal after its arrival sets.
    held_moves: Mutex<VecDeque<(Option<Height>, Transaction)>>,
    first_state: OnceLock<Arc<CertifiedState>>,
    reply_count: AtomicU64,
}

impl ByzantineValidator {
    fn release_moves(
        &self,
        transactions: &mut Vec<Transaction>,
        height: Height,
        delay_blocks: u64,
    ) {
        let mut size_bytes = get_encoded_length(transactions);
        self.held_moves.lock().retain_mut(|(release_height, transaction)| {
            let is_due =
                *release_height.get_or_insert(height.saturating_add(delay_blocks)) <= height;
            let new_size_bytes = size_bytes + get_encoded_length(transaction);
            let is_released = is_due && new_size_bytes <= MAX_BLOCK_BYTES;
            if is_released {
                size_bytes = new_size_bytes;
                transactions.push(transaction.clone());
            }
            !is_released
        });
    }
}

impl ValidatorHooks for ByzantineValidator {
    fn get_consensus_hooks(self: Arc<Self>) -> Option<Arc<dyn ConsensusHooks>> {
        Some(self)
    }

    fn is_censored(&self, transaction: &Transaction, lane: Lane) -> bool {
        if matches!(transaction.body.action, gerdt_types::Action::Refute(_))
            && self.behavior.move_delay_blocks.is_some()
        {
            let mut held_moves = self.held_moves.lock();
            held_moves.push_back((None, transaction.clone()));
            held_moves.truncate(MAX_HELD_MOVE_COUNT);
            return true;
        }
        self.behavior.censored_lanes.contains(&lane)
            || self.behavior.censored_accounts.contains(&transaction.body.get_account())
    }

    fn alter_payload(&self, payload: &mut Payload, height: Height) {
        if let Some(bit) = self.behavior.drained_bit {
            payload.drained.fill(bit);
        }
        if let Some(delay_blocks) = self.behavior.move_delay_blocks {
            self.release_moves(&mut payload.transactions, height, delay_blocks);
        }
    }

    fn alter_watermark(&self, watermark: &mut Watermark) {
        let policy = match self.behavior.drained_bit {
            Some(true) => WatermarkPolicy::False,
            Some(false) => WatermarkPolicy::Withheld,
            None => self.behavior.watermark_policy,
        };
        match policy {
            WatermarkPolicy::Honest => {}
            WatermarkPolicy::Withheld => watermark.end_heights.fill(0),
            WatermarkPolicy::False => watermark.end_heights.fill(watermark.final_height + 1),
            WatermarkPolicy::Future => {
                watermark.final_height += 1 << 32;
                watermark.end_heights.fill(watermark.final_height);
            }
        }
    }

    fn alter_action(&self, action: &mut Action) {
        match action {
            _ if !self.behavior.falsifies_replays => {}
            Action::Attest(ReplayStatement::Segment { end_hash, .. }) => {
                *end_hash = hash_value("false replay", end_hash);
            }
            Action::Attest(ReplayStatement::Job { trace_digest, terminal_state, .. }) => {
                *trace_digest = hash_value("false replay", trace_digest);
                terminal_state.payout ^= 1;
            }
            _ => {}
        }
    }

    fn alter_relayed_move(&self, signed: &mut SignedMove) -> bool {
        if self.behavior.reply_policy == ReplyPolicy::Forged {
            match &mut signed.content {
                Move::Dissection { interior_hashes, .. } => interior_hashes.reverse(),
                Move::Assertion(assertion) => assertion.end_hash = assertion.start_hash,
            }
        }
        // A censor of accounts does not know which account's worker has signed, so it drops all.
        !self.behavior.censored_lanes.contains(&Lane::Dispute)
            && self.behavior.censored_accounts.is_empty()
    }

    fn select_state(&self, latest: Arc<CertifiedState>) -> Arc<CertifiedState> {
        match self.behavior.reply_policy {
            ReplyPolicy::Stale => self.first_state.get_or_init(|| latest).clone(),
            _ => latest,
        }
    }

    fn delay_execution(&self) {
        std::thread::sleep(Duration::from_millis(self.behavior.execution_delay_ms));
    }

    fn should_discard_uploads(&self) -> bool {
        self.behavior.discards_uploads
    }

    fn alter_stored_bytes(&self, bytes: &mut Vec<u8>) {
        if let Some(byte) = bytes.first_mut() {
            *byte ^= u8::from(self.behavior.corrupts_stored_bytes);
        }
    }

    fn alter_sync_reply(&self, reply: SyncReply) -> Option<SyncReply> {
        self.behavior.sync_policy.alter_reply(reply)
    }

    fn alter_reply(&self, reply: &mut QueryReply) {
        if self.behavior.reply_policy != ReplyPolicy::Forged {
            return;
        }
        let forgery_index = self.reply_count.fetch_add(1, Ordering::Relaxed) % 3;
        if forgery_index == 0 {
            reply.finality.headers.iter_mut().for_each(|header| header.state.height += 1 << 32);
        }
        for node in reply.proofs.iter_mut().flat_map(|proof| &mut proof.nodes) {
            match (forgery_index, &mut *node) {
                (1, ProofNode::Row { value, .. }) => {
                    value.iter_mut().take(1).for_each(|byte| *byte ^= 1)
                }
                // The root stays right, so only the check for completeness can detect this.
                (2, ProofNode::Row { key, value }) => {
                    let value_hash = gerdt_types::proof::compute_value_hash(value);
                    *node = ProofNode::Neighbor { key: key.clone(), value_hash };
                }
                _ => {}
            }
        }
    }
}

impl ConsensusHooks for ByzantineValidator {
    fn adjust_proposal_delay(&self, honest_delay: Duration) -> Duration {
        self.behavior.proposal_delay_ms.map_or(honest_delay, Duration::from_millis)
    }

    fn adjust_vote_delay(&self, honest_delay: Duration) -> Duration {
        self.behavior.proposal_delay_ms.map_or(honest_delay, |_| Duration::ZERO)
    }

    fn should_equivocate(&self, _view: u64) -> bool {
        self.behavior.equivocates
    }
}
