//! The part of the state on which a verdict depends.

use gerdt_store::{Snapshot, SnapshotReader};
use gerdt_types::tables::{Accounts, Table};
use gerdt_types::{Changes, KeyRange, Row, StateRead, StorageError};
use hashbrown::{DefaultHashBuilder, HashSet};
use std::cell::{Cell, RefCell};
use std::{hash::BuildHasher, sync::LazyLock};

/// A check decodes or hashes about this many bytes in the time of one read.
const BYTES_PER_US: usize = 128;

/// The keys and ranges that the ledger read to judge one transaction. It omits accounts, which
/// change in most blocks and whose balances the pool compares itself.
#[derive(Clone, Debug, Default)]
pub struct ReadSet {
    key_hashes: Vec<u64>,
    ranges: Vec<KeyRange>,
}

/// The writes of one block, indexed for [`ReadSet::intersects`].
pub struct WriteSet<'a> {
    changes: &'a Changes,
    key_hashes: HashSet<u64>,
}

/// A collision costs only an unnecessary check.
fn hash_key(key: &[u8]) -> u64 {
    static HASHER: LazyLock<DefaultHashBuilder> = LazyLock::new(Default::default);
    HASHER.hash_one(key)
}

impl<'a> WriteSet<'a> {
    pub fn new(changes: &'a Changes) -> Self {
        Self { changes, key_hashes: changes.iter().map(|(key, _)| hash_key(key)).collect() }
    }
}

impl ReadSet {
    pub fn get_read_count(&self) -> usize {
        self.key_hashes.len() + self.ranges.len()
    }

    pub fn intersects(&self, writes: &WriteSet) -> bool {
        self.key_hashes.iter().any(|hash| writes.key_hashes.contains(hash))
            || self.ranges.iter().any(|range| writes.changes.list_range(range).next().is_some())
    }
}

/// A state that records its reads.
pub struct RecordingState {
    pub snapshot: SnapshotReader,
    reads: RefCell<ReadSet>,
    /// The approximate time of all reads so far, by their number and size.
    pub work_us: Cell<u64>,
}

impl RecordingState {
    pub fn new(snapshot: Snapshot) -> Self {
        Self {
            snapshot: SnapshotReader::new(snapshot),
            reads: RefCell::default(),
            work_us: Cell::new(0),
        }
    }

    /// Adds one read of `byte_count` bytes to `work_us`.
    pub fn record_work(&self, byte_count: usize) {
        self.work_us.set(self.work_us.get() + 1 + (byte_count / BYTES_PER_US) as u64);
    }

    /// Returns the reads since the previous call.
    pub fn take_reads(&self) -> ReadSet {
        self.reads.take()
    }
}

impl StateRead for RecordingState {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        if key.first() != Some(&Accounts::ID) {
            self.reads.borrow_mut().key_hashes.push(hash_key(key));
        }
        let value = self.snapshot.get_bytes(key)?;
        self.record_work(value.as_ref().map_or(0, Vec::len));
        Ok(value)
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        let (rows, mut range) = (self.snapshot.scan_bytes(range, max_rows)?, range.clone());
        if let Some((last_key, _)) = rows.last().filter(|_| rows.len() == max_rows) {
            range.end = KeyRange::from_key(last_key.clone()).end;
        }
        self.reads.borrow_mut().ranges.push(range);
        self.record_work(rows.iter().map(|(key, value)| key.len() + value.len()).sum());
        Ok(rows)
    }
}
