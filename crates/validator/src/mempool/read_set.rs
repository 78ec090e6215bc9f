//! The part of the state on which a verdict depends.

use gerdt_store::Snapshot;
use gerdt_types::tables::{Accounts, Table};
use gerdt_types::{Changes, KeyRange, Row, StateRead, StorageError};
use std::hash::{DefaultHasher, Hasher};
use std::{cell::RefCell, collections::HashSet};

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
    let mut hasher = DefaultHasher::new();
    hasher.write(key);
    hasher.finish()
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
    pub snapshot: Snapshot,
    reads: RefCell<ReadSet>,
}

impl RecordingState {
    pub fn new(snapshot: Snapshot) -> Self {
        Self { snapshot, reads: RefCell::default() }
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
        self.snapshot.get_bytes(key)
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        let (rows, mut range) = (self.snapshot.scan_bytes(range, max_rows)?, range.clone());
        if let Some((last_key, _)) = rows.last().filter(|_| rows.len() == max_rows) {
            range.end = KeyRange::from_key(last_key.clone()).end;
        }
        self.reads.borrow_mut().ranges.push(range);
        Ok(rows)
    }
}
