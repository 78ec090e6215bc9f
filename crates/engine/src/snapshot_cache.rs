//! The bounded store of snapshots that all jobs of a process share.
//!
//! Eviction is GreedyDual-Size: a snapshot's priority is the number of steps that it saves per byte,
//! plus the priority of the last victim at the time of its last use. The first term thins a long job's
//! snapshots evenly, where LRU would keep only the end of the run. The second ages out idle jobs.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::instance::Snapshot;

/// Snapshots of any number of executions, within one memory limit.
pub struct SnapshotCache {
    capacity_bytes: u64,
    state: Mutex<CacheState>,
}

/// The partition's number and the snapshot's step count.
type Key = (u64, u64);

#[derive(Default)]
struct CacheState {
    entries: BTreeMap<Key, Entry>,
    size_bytes: u64,
    partition_count: u64,
    victim_priority: f64,
}

struct Entry {
    snapshot: Arc<Snapshot>,
    base_priority: f64,
}

impl SnapshotCache {
    /// Creates a cache that holds at most `capacity_bytes`. Its size affects only speed.
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, state: Mutex::default() }
    }

    /// Returns the memory that the snapshots occupy.
    pub fn get_size_bytes(&self) -> u64 {
        self.state.lock().size_bytes
    }
}

impl fmt::Debug for SnapshotCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "SnapshotCache({} of {} bytes)",
            self.get_size_bytes(),
            self.capacity_bytes
        )
    }
}

impl CacheState {
    fn remove_entry(&mut self, key: Key) {
        if let Some(entry) = self.entries.remove(&key) {
            self.size_bytes -= entry.snapshot.size_bytes;
        }
    }

    fn evict_entry(&mut self) {
        let mut previous_key = (0, 0);
        let priorities = self.entries.iter().map(|(&key, entry)| {
            let (partition, step) = std::mem::replace(&mut previous_key, key);
            let saved_steps = if partition == key.0 { key.1 - step } else { key.1 };
            (entry.base_priority + saved_steps as f64 / entry.snapshot.size_bytes as f64, key)
        });
        if let Some((priority, key)) = priorities.min_by(|left, right| left.0.total_cmp(&right.0)) {
            self.victim_priority = self.victim_priority.max(priority);
            self.remove_entry(key);
        }
    }
}

/// One execution's snapshots. Dropping it frees them.
pub(crate) struct CachePartition {
    cache: Arc<SnapshotCache>,
    number: u64,
}

impl CachePartition {
    pub fn new(cache: Arc<SnapshotCache>) -> Self {
        let mut state = cache.state.lock();
        state.partition_count += 1;
        let number = state.partition_count;
        drop(state);
        Self { cache, number }
    }

    /// Returns the latest snapshot at or before `step`, with its step count.
    pub fn find_snapshot(&self, step: u64) -> Option<(u64, Arc<Snapshot>)> {
        let state = &mut *self.cache.state.lock();
        let (key, entry) =
            state.entries.range_mut((self.number, 0)..=(self.number, step)).next_back()?;
        entry.base_priority = state.victim_priority;
        Some((key.1, entry.snapshot.clone()))
    }

    /// Whether a snapshot of `size_bytes` fits the cache.
    pub fn can_hold(&self, size_bytes: u64) -> bool {
        size_bytes <= self.cache.capacity_bytes
    }

    pub fn insert_snapshot(&self, step: u64, snapshot: Arc<Snapshot>) {
        let state = &mut *self.cache.state.lock();
        state.remove_entry((self.number, step));
        state.size_bytes += snapshot.size_bytes;
        state
            .entries
            .insert((self.number, step), Entry { snapshot, base_priority: state.victim_priority });
        while state.size_bytes > self.cache.capacity_bytes {
            state.evict_entry();
        }
    }
}

impl Drop for CachePartition {
    fn drop(&mut self) {
        let mut state = self.cache.state.lock();
        while let Some((&key, _)) =
            state.entries.range((self.number, 0)..=(self.number, u64::MAX)).next()
        {
            state.remove_entry(key);
        }
    }
}
