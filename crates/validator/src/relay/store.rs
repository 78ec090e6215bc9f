//! The latest move of each direction of each game, within a memory limit.
//!
//! A recipient reads its moves in order of arrival. Each opponent holds one position in that order,
//! and a later round moves it to the back, so opponents are served round-robin.

use gerdt_types::game::{MailboxPage, MoveKey, SignedMove};
use gerdt_types::{WorkerId, get_encoded_length};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A player repeats its latest move more often than this.
const RETENTION: Duration = Duration::from_secs(30);
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// The second half of the capacity is reserved for jobs with fewer moves than this.
const MAX_RESERVED_MOVES_PER_JOB: usize = 4;

/// A verified move.
pub struct StoredMove {
    pub recipient: WorkerId,
    pub round: u32,
    pub signed: SignedMove,
}

struct Entry {
    stored: StoredMove,
    sequence: u64,
    expiry: Instant,
}

pub struct MoveStore {
    capacity_bytes: usize,
    size_bytes: usize,
    last_sequence: u64,
    last_sweep: Instant,
    entries: BTreeMap<MoveKey, Entry>,
    mailboxes: BTreeMap<(WorkerId, u64), MoveKey>,
}

impl MoveStore {
    pub fn new(capacity_bytes: usize, last_sequence: u64, now: Instant) -> Self {
        let (entries, mailboxes) = Default::default();
        Self { capacity_bytes, size_bytes: 0, last_sequence, last_sweep: now, entries, mailboxes }
    }

    /// Renews the stored move of `key`, whose game is in progress. Returns whether `round` is later.
    pub fn note_round(&mut self, key: MoveKey, round: u32, now: Instant) -> bool {
        let Some(entry) = self.entries.get_mut(&key) else { return true };
        entry.expiry = now + RETENTION;
        round > entry.stored.round
    }

    /// Replaces the earlier move of the same key. A new key is dropped if there is no capacity for
    /// it.
    pub fn insert_move(&mut self, stored: StoredMove, now: Instant) {
        self.remove_expired_moves(now);
        let key = stored.signed.key;
        if !self.note_round(key, stored.round, now)
            || !(self.remove_move(key) || self.has_capacity(key))
        {
            return;
        }
        self.last_sequence += 1;
        self.size_bytes += get_encoded_length(&stored.signed);
        self.mailboxes.insert((stored.recipient, self.last_sequence), key);
        let entry = Entry { stored, sequence: self.last_sequence, expiry: now + RETENTION };
        self.entries.insert(key, entry);
    }

    fn has_capacity(&self, key: MoveKey) -> bool {
        let is_flooded = self
            .entries
            .range(MoveKey::get_job_range(key.job))
            .nth(MAX_RESERVED_MOVES_PER_JOB - 1)
            .is_some();
        self.size_bytes < if is_flooded { self.capacity_bytes / 2 } else { self.capacity_bytes }
    }

    /// Returns whether `key` had a move.
    fn remove_move(&mut self, key: MoveKey) -> bool {
        let Some(Entry { stored, sequence, .. }) = self.entries.remove(&key) else { return false };
        self.mailboxes.remove(&(stored.recipient, sequence));
        self.size_bytes -= get_encoded_length(&stored.signed);
        true
    }

    pub fn remove_expired_moves(&mut self, now: Instant) {
        if now >= self.last_sweep + SWEEP_INTERVAL {
            self.last_sweep = now;
            let expired = self.entries.iter().filter(|(_, entry)| entry.expiry <= now);
            for key in Vec::from_iter(expired.map(|(key, _)| *key)) {
                self.remove_move(key);
            }
        }
    }

    /// Lists the moves for `recipient` after `after_sequence`, each with its sequence number.
    pub fn list_moves(
        &self,
        recipient: WorkerId,
        after_sequence: u64,
    ) -> impl Iterator<Item = (u64, &SignedMove)> {
        // A higher number is from before a restart on an empty disk.
        let start = if after_sequence > self.last_sequence { 0 } else { after_sequence + 1 };
        let keys = self.mailboxes.range((recipient, start)..=(recipient, u64::MAX));
        keys.map(|(&(_, sequence), key)| (sequence, &self.entries[key].stored.signed))
    }

    /// Returns at least one move if there is one, and otherwise at most `max_bytes`.
    pub fn read_page(
        &self,
        recipient: WorkerId,
        after_sequence: u64,
        max_bytes: usize,
    ) -> MailboxPage {
        let last_sequence = if after_sequence > self.last_sequence { 0 } else { after_sequence };
        let (mut page, mut size_bytes) = (MailboxPage { last_sequence, moves: Vec::new() }, 0);
        for (sequence, signed) in self.list_moves(recipient, after_sequence) {
            size_bytes += get_encoded_length(signed);
            if size_bytes > max_bytes && !page.moves.is_empty() {
                break;
            }
            page.last_sequence = sequence;
            page.moves.push(signed.clone());
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::game::{Move, StepAssertion};
    use gerdt_types::{ClaimIndex, Hash, JobId, PublicKey, Signature};

    const RECIPIENT: WorkerId = PublicKey([1; 32]);

    fn create_move(job_index: u32, claim: ClaimIndex, round: u32) -> StoredMove {
        let key = MoveKey { job: JobId { batch: 0, index: job_index }, claim, opponent: 0 };
        let hash = Hash([0; 32]);
        let content = Move::Assertion(StepAssertion { step: 0, start_hash: hash, end_hash: hash });
        let signed = SignedMove { key, content, signature: Signature([0; 64]) };
        StoredMove { recipient: RECIPIENT, round, signed }
    }

    fn list_claims(store: &MoveStore, after_sequence: u64) -> Vec<ClaimIndex> {
        store.list_moves(RECIPIENT, after_sequence).map(|(_, signed)| signed.key.claim).collect()
    }

    #[test]
    fn each_opponent_holds_one_position_and_only_a_later_round_changes_it() {
        let (now, move_bytes) = (Instant::now(), get_encoded_length(&create_move(0, 0, 0).signed));
        let mut store = MoveStore::new(1 << 20, 100, now);
        for (claim, round) in [(1, 0), (2, 3), (3, 0), (1, 1), (2, 3), (2, 2)] {
            store.insert_move(create_move(0, claim, round), now);
        }
        assert_eq!(list_claims(&store, 0), [2, 3, 1]);
        let page = store.read_page(RECIPIENT, 0, 2 * move_bytes);
        assert_eq!((page.moves.len(), list_claims(&store, page.last_sequence)), (2, vec![1]));
        assert_eq!(store.read_page(RECIPIENT, 0, 0).moves.len(), 1);
        assert_eq!(list_claims(&store, u64::MAX), [2, 3, 1]);
        assert!(store.read_page(PublicKey([2; 32]), 0, 1000).moves.is_empty());
    }

    #[test]
    fn flood_beyond_the_capacity_leaves_room_for_other_jobs_and_for_later_rounds() {
        let (now, move_bytes) = (Instant::now(), get_encoded_length(&create_move(0, 0, 0).signed));
        let mut store = MoveStore::new(1000 * move_bytes, 0, now);
        (0..5000).for_each(|claim| store.insert_move(create_move(0, claim, 0), now));
        assert_eq!(store.entries.len(), 500);
        (1..5000).for_each(|job_index| store.insert_move(create_move(job_index, 1, 0), now));
        assert_eq!(store.size_bytes, 1000 * move_bytes);
        store.insert_move(create_move(0, 7, 1), now);
        assert_eq!(list_claims(&store, 1000), [7]);
    }

    #[test]
    fn move_expires_unless_it_is_repeated() {
        let now = Instant::now();
        let mut store = MoveStore::new(1 << 20, 0, now);
        (1..3).for_each(|claim| store.insert_move(create_move(0, claim, 0), now));
        assert!(!store.note_round(create_move(0, 2, 0).signed.key, 0, now + RETENTION / 2));
        store.remove_expired_moves(now + RETENTION);
        assert_eq!(list_claims(&store, 0), [2]);
        store.remove_expired_moves(now + 2 * RETENTION);
        assert_eq!((store.size_bytes, store.mailboxes.len()), (0, 0));
    }
}
