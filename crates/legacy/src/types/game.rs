//! The moves of a game, which players exchange through relays instead of blocks (D2, D3).

use crate::types::{ChainId, ClaimIndex, Hash, Interval, JobId, PublicKey, SecretKey, Signature};
use crate::types::{ValidatorInfo, ValidatorSet, WorkerId, compute_signing_digest, hash_value};
use crate::vm::Witness;
use std::ops::RangeInclusive;

/// `POST` a list of [`SignedMove`], returns nothing.
pub const MOVES_PATH: &str = "/v1/moves";
/// `POST` [`MailboxQuery`], returns [`MailboxPage`].
pub const MAILBOX_PATH: &str = "/v1/mailbox";
/// The most messages in one request to [`MOVES_PATH`].
pub const MAX_POSTED_MESSAGE_COUNT: usize = 64;
/// With 33 of 100 validators hostile, one worker in 187,000 has no honest relay among this many.
pub const MAX_RELAY_COUNT: usize = 10;

wire_types! {
    /// One direction of a game: the moves of `claim` against `opponent`.
    #[derive(Copy, PartialOrd, Ord)]
    pub struct MoveKey {
        pub job: JobId,
        pub claim: ClaimIndex,
        pub opponent: ClaimIndex,
    }

    /// A game as one of its players sees it (D1).
    #[derive(Copy)]
    pub struct Pairing {
        pub claim: ClaimIndex,
        pub opponent: ClaimIndex,
        /// The key that signs the opponent's moves.
        pub opponent_worker: WorkerId,
        /// The steps that the game covers.
        pub interval: Interval,
    }

    /// States that executing `step` on the state `start_hash` gives the state `end_hash`. It is the
    /// only move that can cost a bond (D3).
    #[derive(Copy)]
    pub struct StepAssertion {
        pub step: u64,
        pub start_hash: Hash,
        pub end_hash: Hash,
    }

    /// A player's own hashes of one interval.
    #[serde(rename_all = "snake_case")]
    pub enum Move {
        Dissection { interval: Interval, interior_hashes: Vec<Hash> },
        Assertion(StepAssertion),
    }

    /// A move with the signature of the key that made its claim.
    pub struct SignedMove {
        pub key: MoveKey,
        pub content: Move,
        pub signature: Signature,
    }

    /// A signed assertion, with the witness that it is false (D3).
    pub struct Refutation {
        pub key: MoveKey,
        pub assertion: StepAssertion,
        /// The signature of the [`SignedMove`] that carried `assertion`.
        pub signature: Signature,
        pub witness: Witness,
    }

    /// Asks a relay for the moves addressed to `recipient`, oldest first.
    pub struct MailboxQuery {
        pub recipient: WorkerId,
        /// 0, or the `last_sequence` of this relay's previous page.
        pub after_sequence: u64,
        /// How long to wait for a move.
        pub wait_ms: u32,
    }

    /// Moves that a relay holds. The relay may lie, so the recipient verifies each.
    pub struct MailboxPage {
        pub last_sequence: u64,
        pub moves: Vec<SignedMove>,
    }
}

impl MoveKey {
    /// Returns the range of the keys of all games on `job`.
    pub fn get_job_range(job: JobId) -> RangeInclusive<Self> {
        let [first, last] = [0, ClaimIndex::MAX].map(|claim| Self { job, claim, opponent: claim });
        first..=last
    }
}

impl Pairing {
    /// Returns the key of this player's moves.
    pub fn get_own_key(&self, job: JobId) -> MoveKey {
        MoveKey { job, claim: self.claim, opponent: self.opponent }
    }

    /// Returns the key of the opponent's moves.
    pub fn get_opponent_key(&self, job: JobId) -> MoveKey {
        MoveKey { job, claim: self.opponent, opponent: self.claim }
    }
}

impl Move {
    pub fn get_interval(&self) -> Interval {
        match *self {
            Self::Dissection { interval, .. } => interval,
            Self::Assertion(StepAssertion { step, .. }) => {
                Interval { start: step, end: step.saturating_add(1) }
            }
        }
    }

    /// Returns how many dissections of `root` lead to this move's interval, or `None` if the move
    /// cannot occur in a game on `root`. A player's rounds only increase, which bounds its moves.
    pub fn find_round(&self, root: Interval, arity: u32) -> Option<u32> {
        let interval = self.get_interval();
        if let Self::Dissection { interior_hashes, .. } = self {
            let part_count = interval.get_step_count().min(arity.into());
            if part_count < 2 || interior_hashes.len() as u64 != part_count - 1 {
                return None;
            }
        }
        let (mut ancestor, mut round) = (root, 0);
        while ancestor != interval {
            let parts = Some(ancestor.split_parts(arity)).filter(|parts| parts.len() > 1)?;
            ancestor = parts.into_iter().find(|part| part.contains_interval(interval))?;
            round += 1;
        }
        Some(round)
    }

    /// Returns the interval of the move that follows this one, given the opponent's well-formed
    /// `reply`. Returns `None` if the reply is older, contradicts the game so far, or ends it.
    pub fn find_next_interval(&self, reply: &Self, arity: u32) -> Option<Interval> {
        let Self::Dissection { interval, interior_hashes } = self else { return None };
        match reply {
            Self::Dissection { interval: same, interior_hashes: others } if same == interval => {
                // The interval's own end is always disputed.
                let pairs = interior_hashes.iter().zip(others);
                let part_index = pairs.take_while(|(own, other)| own == other).count();
                interval.split_parts(arity).get(part_index).copied()
            }
            // The opponent has seen this move, or this player has restarted.
            _ => Some(reply.get_interval()).filter(|&next| interval.contains_interval(next)),
        }
    }
}

impl StepAssertion {
    /// Returns whether a witness for this true assertion refutes `other`.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.start_hash == other.start_hash && self.end_hash != other.end_hash
    }
}

impl SignedMove {
    pub fn sign(chain_id: &ChainId, secret_key: &SecretKey, key: MoveKey, content: Move) -> Self {
        let signature = secret_key.sign_digest(&compute_move_digest(chain_id, key, &content));
        Self { key, content, signature }
    }

    pub fn verify_signature(&self, chain_id: &ChainId, signer: &PublicKey) -> bool {
        signer
            .verify_digest(&compute_move_digest(chain_id, self.key, &self.content), &self.signature)
    }
}

/// Returns the digest that the sender of a move signs.
pub fn compute_move_digest(chain_id: &ChainId, key: MoveKey, content: &Move) -> Hash {
    compute_signing_digest("move", chain_id, &(key, content))
}

impl ValidatorSet {
    /// Returns the validators that relay the moves addressed to `recipient`. A change of the set
    /// replaces few of them.
    pub fn list_relays(&self, recipient: &WorkerId) -> Vec<&ValidatorInfo> {
        let mut relays = Vec::from_iter(&self.0);
        relays.sort_by_cached_key(|relay| hash_value("relay", &(recipient, relay.operator_key)));
        relays.truncate(MAX_RELAY_COUNT.min(self.get_max_faulty_count() + 1));
        relays
    }
}
