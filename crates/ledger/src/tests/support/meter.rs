//! Compares the rows and bytes that a transaction touches with its estimated cost.

use super::State;
use crate::schema::JobStates;
use gerdt_types::tables::{Claims, JobSpecs, Jobs, Table, Tasks, Traces};
use gerdt_types::{Changes, KeyRange, Row, StateRead, StorageError, WorkerId};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

const READ_NS: usize = 700;
const WRITE_NS: usize = 1500;
/// The same for a row of the job, or of the job after the one, that its table has accessed last.
const ADJACENT_READ_NS: usize = 250;
const ADJACENT_WRITE_NS: usize = 700;
const BYTE_NS: usize = 2;

/// By table, the job of the latest key.
#[derive(Default)]
struct LatestJobs(BTreeMap<u8, u64>);

impl LatestJobs {
    /// Returns whether `key` is adjacent to the previous one of its table.
    fn record_key(&mut self, key: &[u8]) -> bool {
        let offset = match key[0] {
            Jobs::ID | JobStates::ID | JobSpecs::ID | Claims::ID | Traces::ID => 1,
            Tasks::ID => 1 + size_of::<WorkerId>(),
            _ => return false,
        };
        let job = u64::from_be_bytes(*key[offset..].first_chunk().unwrap());
        self.0.insert(key[0], job).is_some_and(|previous| job.wrapping_sub(previous) <= 1)
    }
}

/// A state that accumulates the time that its reads would take on a store.
pub struct MeteredState<'a> {
    state: &'a State,
    elapsed_ns: Cell<usize>,
    latest_jobs: RefCell<LatestJobs>,
}

impl<'a> MeteredState<'a> {
    pub fn new(state: &'a State) -> Self {
        Self { state, elapsed_ns: Cell::new(0), latest_jobs: RefCell::default() }
    }

    pub fn reset_time(&self) {
        self.elapsed_ns.set(0);
    }

    /// Returns the time of the reads since the reset, and of committing `changes`.
    pub fn compute_time_us(&self, changes: &Changes) -> u64 {
        let (mut latest_jobs, mut write_ns) = (LatestJobs::default(), 0);
        for (key, value) in changes.iter() {
            write_ns += if latest_jobs.record_key(key) { ADJACENT_WRITE_NS } else { WRITE_NS };
            write_ns += BYTE_NS * value.map_or(0, <[u8]>::len);
        }
        (self.elapsed_ns.get() + write_ns) as u64 / 1000
    }

    fn record_read(&self, read_ns: usize, byte_count: usize) {
        self.elapsed_ns.update(|elapsed_ns| elapsed_ns + read_ns + BYTE_NS * byte_count);
    }
}

impl StateRead for MeteredState<'_> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        let is_adjacent = self.latest_jobs.borrow_mut().record_key(key);
        let read_ns = if is_adjacent { ADJACENT_READ_NS } else { READ_NS };
        self.record_read(read_ns, self.state.get(key).map_or(0, Vec::len));
        self.state.get_bytes(key)
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        let rows = self.state.scan_bytes(range, max_rows)?;
        self.record_read(READ_NS, rows.iter().map(|(key, value)| key.len() + value.len()).sum());
        Ok(rows)
    }
}
