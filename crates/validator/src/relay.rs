//! Relays the moves of games between their players (D2). Nothing is stored on disk, because players
//! repeat their latest move.

mod store;

use crate::Node;
use crate::node::wait_for_condition;
use gerdt_store::Snapshot;
use gerdt_types::game::{MailboxPage, MoveKey, Pairing, SignedMove, compute_move_digest};
use gerdt_types::tables::{Claims, GameTasks};
use gerdt_types::{StorageError, TableRead, Task, TaskKey, WorkerId, verify_signatures};
use parking_lot::Mutex;
use std::time::Instant;
use store::{MoveStore, StoredMove};
use tokio::sync::Notify;

/// About 100,000 moves, each of which needs a bond.
const CAPACITY_BYTES: usize = 64 << 20;
/// Recipients share this many signals.
const SIGNAL_COUNT: usize = 1024;

pub(crate) struct Relay {
    node: Node,
    store: Mutex<MoveStore>,
    signals: Vec<Notify>,
}

impl Relay {
    pub fn new(node: Node) -> Self {
        // Sequence numbers increase across a restart, so that no recipient skips a move.
        let first_sequence = node.get_executed_state().get_height() << u32::BITS;
        let store = MoveStore::new(CAPACITY_BYTES, first_sequence, Instant::now()).into();
        Self { node, store, signals: (0..SIGNAL_COUNT).map(|_| Notify::new()).collect() }
    }

    /// Takes those of `moves` that advance a game in progress. Returns `false`, and takes none, if
    /// one of those has an invalid signature. Blocking.
    pub fn accept_messages(&self, moves: Vec<SignedMove>) -> Result<bool, StorageError> {
        let (state, chain_id) = (self.node.get_executed_state(), self.node.get_chain_id());
        let arity = self.node.get_genesis().parameters.dissection_arity;
        let (mut new_moves, mut signatures) = (Vec::new(), Vec::new());
        for signed in moves {
            let key = signed.key;
            let Some((sender, pairing)) = find_game(&state, key)? else { continue };
            let round = signed.content.find_round(pairing.interval, arity);
            let is_new = |&round: &u32| self.store.lock().note_round(key, round, Instant::now());
            let Some(round) = round.filter(is_new) else { continue };
            let digest = compute_move_digest(chain_id, key, &signed.content);
            signatures.push((sender, digest, signed.signature));
            new_moves.push(StoredMove { recipient: pairing.opponent_worker, round, signed });
        }
        if !signatures.is_empty() && !verify_signatures(signatures) {
            return Ok(false);
        }
        new_moves.retain_mut(|stored| self.node.get_hooks().alter_relayed_move(&mut stored.signed));
        let recipients = Vec::from_iter(new_moves.iter().map(|stored| stored.recipient));
        let (mut store, now) = (self.store.lock(), Instant::now());
        new_moves.into_iter().for_each(|stored| store.insert_move(stored, now));
        drop(store);
        recipients.iter().for_each(|recipient| self.get_signal(recipient).notify_waiters());
        Ok(true)
    }

    pub async fn wait_for_move(&self, recipient: WorkerId, after_sequence: u64) {
        let has_move = || self.store.lock().list_moves(recipient, after_sequence).next().is_some();
        wait_for_condition(self.get_signal(&recipient), has_move).await;
    }

    /// Returns the oldest moves for `recipient` after `after_sequence`, in about `max_bytes`.
    pub fn read_page(
        &self,
        recipient: WorkerId,
        after_sequence: u64,
        max_bytes: usize,
    ) -> MailboxPage {
        let mut store = self.store.lock();
        store.remove_expired_moves(Instant::now());
        store.read_page(recipient, after_sequence, max_bytes)
    }

    fn get_signal(&self, recipient: &WorkerId) -> &Notify {
        let index = u16::from_le_bytes([recipient.0[0], recipient.0[1]]);
        &self.signals[usize::from(index) % SIGNAL_COUNT]
    }
}

/// Returns the key that signs the moves of `key`, and its game, if that is in progress.
fn find_game(state: &Snapshot, key: MoveKey) -> Result<Option<(WorkerId, Pairing)>, StorageError> {
    let Some(claim) = state.get_row::<Claims>(&(key.job, key.claim))? else { return Ok(None) };
    let task_key = TaskKey::Play { claim: key.claim, opponent: key.opponent };
    match state.get_row::<GameTasks>(&(claim.worker, key.job, task_key))? {
        Some(Task::Play(pairing)) => Ok(Some((claim.worker, pairing))),
        _ => Ok(None),
    }
}
