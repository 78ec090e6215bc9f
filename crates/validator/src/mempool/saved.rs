//! Keeps clients' challenges on disk until they are included or invalid (T3).
//!
//! A challenge that 2f+1 validators have saved is in time (T4), even if its sender then
//! dies. A restart or an eviction must not lose it, so the validator repeats it in the sender's
//! place: at each tick it admits again every saved challenge that the pool lacks.

use super::{Mempool, Origin};
use gerdt_store::Store;
use gerdt_types::api::Admission;
use gerdt_types::{Changes, Hash, Height, KeyRange, Lane, StorageError, Transaction};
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
    /// Held while challenges are restored, so that only one thread removes rows.
    restore_lock: Mutex<()>,
    index: Mutex<Index>,
}

#[derive(Clone, Copy)]
struct IndexRow {
    /// The last known lane.
    lane: Lane,
    /// The charged size.
    size_bytes: usize,
    /// The height of its receipt. Absent if an earlier process admitted it.
    admission_height: Option<Height>,
}

#[derive(Default)]
struct Index {
    rows: BTreeMap<Hash, IndexRow>,
    lane_bytes: [usize; 4],
    /// A deletion waits here for the next write: a row that outlives it is only refused again.
    unwritten_changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Index {
    fn insert_row(&mut self, id: Hash, mut row: IndexRow) {
        row.size_bytes = row.size_bytes.max(MIN_ROW_BYTES);
        self.rows.insert(id, row);
        self.lane_bytes[row.lane as usize] += row.size_bytes;
    }

    fn remove_row(&mut self, id: &Hash) -> IndexRow {
        let row = self.rows.remove(id).expect("only one thread removes rows");
        self.lane_bytes[row.lane as usize] -= row.size_bytes;
        row
    }
}

fn encode_key(id: &Hash) -> Vec<u8> {
    [KEY_PREFIX, &id.0].concat()
}

/// Returns whether `transaction` races a window: a challenge, a claim on a challenged job, or an
/// extension.
pub fn is_challenge(transaction: &Transaction, lane: Lane) -> bool {
    transaction.body.action.needs_open_window() && matches!(lane, Lane::Challenge | Lane::Dispute)
}

impl SavedChallenges {
    /// Indexes the challenges that an earlier process left in `store`.
    pub fn load(store: Arc<Store>) -> Result<Self, StorageError> {
        let (mut index, mut range) = (Index::default(), KeyRange::from_prefix(KEY_PREFIX.to_vec()));
        while let rows @ [.., (last_key, _)] = &store.scan_local(&range, PAGE_ROW_COUNT)?[..] {
            for (key, value) in rows {
                let (lane, _): (Lane, Transaction) = decode(value)?;
                let row = IndexRow { lane, size_bytes: value.len(), admission_height: None };
                index.insert_row(decode(&key[KEY_PREFIX.len()..])?, row);
            }
            range.start = [last_key.as_slice(), &[0]].concat();
        }
        Ok(Self {
            store,
            write_lock: Mutex::new(()),
            restore_lock: Mutex::new(()),
            index: Mutex::new(index),
        })
    }

    /// Adds a challenge that was admitted at `height` to the next write. Returns false if `lane`
    /// has no capacity on disk.
    pub fn add_challenge(
        &self,
        id: Hash,
        transaction: &Transaction,
        lane: Lane,
        height: Height,
    ) -> bool {
        let mut index = self.index.lock();
        if !index.rows.contains_key(&id) {
            if index.lane_bytes[lane as usize] >= MAX_LANE_BYTES {
                return false;
            }
            let value = encode(&(lane, transaction));
            index.insert_row(
                id,
                IndexRow { lane, size_bytes: value.len(), admission_height: Some(height) },
            );
            index.unwritten_changes.insert(encode_key(&id), Some(value));
        }
        true
    }

    /// Returns [`IndexRow::admission_height`], if the challenge `id` is saved.
    pub fn find_admission_height(&self, id: &Hash) -> Option<Option<Height>> {
        self.index.lock().rows.get(id).map(|row| row.admission_height)
    }

    /// Passes each challenge's identifier, last known lane and earliest possible receipt height.
    pub fn visit_challenges(&self, mut visit: impl FnMut(&Hash, Lane, Height)) {
        let index = self.index.lock();
        index
            .rows
            .iter()
            .for_each(|(id, row)| visit(id, row.lane, row.admission_height.unwrap_or(0)));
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
    /// A lane that cannot take all of its challenges records an overflow.
    pub(super) fn restore_challenges(&self) -> Result<(), StorageError> {
        let _restore_guard = self.saved.restore_lock.lock();
        let mut missing_ids: [Vec<Hash>; 4] = Default::default();
        {
            let (contents, index) = (self.contents.lock(), self.saved.index.lock());
            for (id, IndexRow { lane, .. }) in &index.rows {
                missing_ids[*lane as usize]
                    .extend(contents.pool.get_entry(id).is_none().then_some(id));
            }
        }
        for (lane, ids) in Lane::ALL.into_iter().zip(missing_ids) {
            for page in ids.chunks(PAGE_ROW_COUNT) {
                if !self.restore_page(lane, page)? {
                    self.contents.lock().pool.record_overflow(lane);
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
                    let row = index.remove_row(id);
                    index.insert_row(*id, IndexRow { lane: *new_lane, ..row });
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
