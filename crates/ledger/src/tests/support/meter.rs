//! Compares the rows and bytes that a transaction touches with its estimated cost.

use super::State;
use gerdt_types::{Changes, KeyRange, Row, StateRead, StorageError};
use std::cell::Cell;

const READ_NS: usize = 700;
const WRITE_NS: usize = 1500;
const BYTE_NS: usize = 2;

/// A state that accumulates the time that its reads would take on a store.
pub struct MeteredState<'a> {
    state: &'a State,
    elapsed_ns: Cell<usize>,
}

impl<'a> MeteredState<'a> {
    pub fn new(state: &'a State) -> Self {
        Self { state, elapsed_ns: Cell::new(0) }
    }

    pub fn reset_time(&self) {
        self.elapsed_ns.set(0);
    }

    /// Returns the time of the reads since the reset, and of committing `changes`.
    pub fn compute_time_us(&self, changes: &Changes) -> u64 {
        let byte_counts = changes.iter().map(|(_, value)| value.map_or(0, <[u8]>::len));
        let write_ns: usize = byte_counts.map(|count| WRITE_NS + BYTE_NS * count).sum();
        (self.elapsed_ns.get() + write_ns) as u64 / 1000
    }

    fn record_read(&self, byte_count: usize) {
        self.elapsed_ns.update(|elapsed_ns| elapsed_ns + READ_NS + BYTE_NS * byte_count);
    }
}

impl StateRead for MeteredState<'_> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.record_read(self.state.get(key).map_or(0, Vec::len));
        self.state.get_bytes(key)
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        let rows = self.state.scan_bytes(range, max_rows)?;
        self.record_read(rows.iter().map(|(key, value)| key.len() + value.len()).sum());
        Ok(rows)
    }
}
