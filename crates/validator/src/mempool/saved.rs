//! Keeps clients' challenges on disk until they are included or invalid (T3).
//!
//! A challenge that every honest validator has admitted is in time (T4), even if its sender then
//! dies. A restart or an eviction must not lose it, so the validator repeats it in the sender's
//! place: at each tick it admits again every saved challenge that the pool lacks.

use super::pool::Entry;
use super::{Mempool, Origin};
use gerdt_store::Store;
use gerdt_types::api::Admission;
use gerdt_types::{Action, Changes, Hash, KeyRange, Lane, StorageError, Transaction};
use gerdt_types::{decode, encode};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// The node-local rows, in format version 1: the identifier, then the lane and the transaction.
const KEY_PREFIX: &[u8] = b"challenge/1/";
/// The limit on the saved challenges of one lane. It exceeds the lane's memory, so it is reached
/// only after many evictions.
const MAX_LANE_BYTES: usize = 256 << 20;
/// What a small challenge is charged, which bounds the size of the index.
const MIN_ROW_BYTES: usize = 1024;
const PAGE_ROW_COUNT: usize = 64;

/// The challenges that this validator has confirmed to clients.
pub struct SavedChallenges {
    store: Arc<Store>,
    /// Held during a write, so that a caller whose rows another thread took waits for them.
    write_lock: Mutex<()>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    /// The last known lane and the charged size of each challenge.
    rows: BTreeMap<Hash, (Lane, usize)>,
    lane_bytes: [usize; 4],
    /// A deletion waits here for the next write: a row that outlives it is only refused again.
    unwritten_changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Index {
    fn insert_row(&mut self, id: Hash, lane: Lane, size_bytes: usize) {
        let size_bytes = size_bytes.max(MIN_ROW_BYTES);
        self.rows.insert(id, (lane, size_bytes));
        self.lane_bytes[lane as usize] += size_bytes;
    }

    fn remove_row(&mut self, id: &Hash) -> usize {
        let (lane, size_bytes) = self.rows.remove(id).expect("only one task removes rows");
        self.lane_bytes[lane as usize] -= size_bytes;
        size_bytes
    }
}

fn encode_key(id: &Hash) -> Vec<u8> {
    [KEY_PREFIX, &id.0].concat()
}

impl Entry {
    /// Returns whether this is a claim that races a window: a challenge, or on a challenged job.
    pub fn is_challenge(&self) -> bool {
        matches!(self.transaction.body.action, Action::Claim { .. })
            && matches!(self.verdict.lane, Lane::Challenge | Lane::Dispute)
    }
}

impl SavedChallenges {
    /// Indexes the challenges that an earlier process left in `store`.
    pub fn load(store: Arc<Store>) -> Result<Self, StorageError> {
        let (mut index, mut range) = (Index::default(), KeyRange::from_prefix(KEY_PREFIX.to_vec()));
        while let rows @ [.., (last_key, _)] = &store.scan_local(&range, PAGE_ROW_COUNT)?[..] {
            for (key, value) in rows {
                let (lane, _): (Lane, Transaction) = decode(value)?;
                index.insert_row(decode(&key[KEY_PREFIX.len()..])?, lane, value.len());
            }
            range.start = [last_key.as_slice(), &[0]].concat();
        }
        Ok(Self { store, write_lock: Mutex::new(()), index: Mutex::new(index) })
    }

    /// Adds `entry` to the next write. Returns false if its lane has no room on disk.
    pub fn add_challenge(&self, Entry { transaction, verdict, item, .. }: &Entry) -> bool {
        let mut index = self.index.lock();
        if !index.rows.contains_key(&item.id) {
            if index.lane_bytes[verdict.lane as usize] >= MAX_LANE_BYTES {
                return false;
            }
            let value = encode(&(verdict.lane, transaction));
            index.insert_row(item.id, verdict.lane, value.len());
            index.unwritten_changes.insert(encode_key(&item.id), Some(value));
        }
        true
    }

    /// Returns once every challenge added so far is on disk. Concurrent callers share a write.
    pub fn write_changes(&self) -> Result<(), StorageError> {
        let _write_guard = self.write_lock.lock();
        let changes = std::mem::take(&mut self.index.lock().unwritten_changes);
        Ok(self.store.commit_local(&Changes::from_iter(changes))?)
    }
}

impl Mempool {
    /// Admits each saved challenge that the pool lacks, or deletes it if it is included or invalid.
    /// A lane that cannot take all of its challenges records a loss, which keeps its bit clear.
    pub(super) fn restore_challenges(&self) -> Result<(), StorageError> {
        let mut missing_ids: [Vec<Hash>; 4] = Default::default();
        {
            let (contents, index) = (self.contents.lock(), self.saved.index.lock());
            for (id, (lane, _)) in &index.rows {
                missing_ids[*lane as usize]
                    .extend(contents.pool.get_entry(id).is_none().then_some(id));
            }
        }
        for (lane, ids) in Lane::ALL.into_iter().zip(missing_ids) {
            for page in ids.chunks(PAGE_ROW_COUNT) {
                if !self.restore_page(lane, page)? {
                    self.contents.lock().pool.record_loss(lane);
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns false if `lane` is full, or one of `ids` is still being written.
    fn restore_page(&self, lane: Lane, ids: &[Hash]) -> Result<bool, StorageError> {
        let mut transactions = Vec::new();
        for id in ids {
            let Some(value) = self.saved.store.get_local(&encode_key(id))? else {
                return Ok(false);
            };
            transactions.push(decode::<(Lane, Transaction)>(&value)?.1);
        }
        let admissions = self.admit_transactions(transactions, Origin::Peer)?;
        let mut index = self.saved.index.lock();
        for (id, admission) in ids.iter().zip(&admissions) {
            match admission {
                Admission::Pending => {}
                Admission::Overloaded(new_lane) => {
                    let size_bytes = index.remove_row(id);
                    index.insert_row(*id, *new_lane, size_bytes);
                }
                Admission::Refused(_) | Admission::Conflicting => {
                    index.remove_row(id);
                    index.unwritten_changes.insert(encode_key(id), None);
                }
            }
        }
        Ok(!admissions.contains(&Admission::Overloaded(lane)))
    }
}
