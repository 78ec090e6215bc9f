//! The bounded store of snapshots that all jobs of a process share.
//!
//! Eviction is GreedyDual-Size: a snapshot's priority is the number of steps that it saves per byte,
//! plus the priority of the last victim at the time of its last use. The first term thins a long job's
//! snapshots evenly, where LRU would keep only the end of the run. The second ages out idle jobs.
//! The snapshots that games have used last, about half of the capacity, are evicted after all others.
//! They save few steps each, but without them the next round runs the whole job again.
//!
//! The cache also keeps the machines of the latest requests, so that ascending requests need no restore.
//! They may fill half of the capacity, and partial snapshots and precomputed hashes the other half.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use gerdt_vm::{DataCommitment, Hash};
use parking_lot::Mutex;

use crate::instance::Instance;
use crate::partial_snapshot::PartialSnapshot;
use crate::snapshot::{CHUNK_BYTES, Snapshot};

/// Each idle machine reserves 4 GiB of address space, however little memory it uses.
const MAX_IDLE_INSTANCE_COUNT: usize = 8;

/// Snapshots of any number of executions, within one memory limit.
pub struct SnapshotCache {
    capacity_bytes: u64,
    state: Mutex<CacheState>,
}

/// The partition's number and the snapshot's step count.
type Key = (u64, u64);

/// The kind of run that takes a snapshot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SnapshotOrigin {
    Trace,
    Dispute,
}

#[derive(Default)]
struct CacheState {
    entries: BTreeMap<Key, Entry>,
    /// The number of entries that share each chunk, by the chunk's address.
    chunk_use_counts: HashMap<usize, u32>,
    /// Oldest first.
    idle_instances: Vec<IdleInstance>,
    /// Oldest first, each with its partition's number.
    dispute_records: VecDeque<(u64, DisputeRecord)>,
    record_bytes: u64,
    metadata_bytes: u64,
    partition_count: u64,
    victim_priority: f64,
    /// The total size of all snapshots that disputes have ever inserted.
    dispute_bytes: u64,
}

struct Entry {
    snapshot: Arc<Snapshot>,
    /// The bytes that inserting the snapshot added.
    size_bytes: u64,
    base_priority: f64,
    /// The value of [`CacheState::dispute_bytes`] when a game last needed the snapshot.
    last_dispute_use: Option<u64>,
}

/// Answers a game's later requests without a machine.
enum DisputeRecord {
    PartialSnapshot(Arc<PartialSnapshot>),
    /// State hashes in ascending order of their steps.
    Hashes(Box<[(u64, Hash)]>),
}

impl DisputeRecord {
    fn get_size_bytes(&self) -> u64 {
        match self {
            Self::PartialSnapshot(snapshot) => snapshot.get_size_bytes(),
            Self::Hashes(hashes) => size_of_val(&**hashes) as u64,
        }
    }
}

struct IdleInstance {
    partition_number: u64,
    instance: Instance,
    /// The data file that `instance` keeps in memory.
    data: Option<DataCommitment>,
    /// The size of the program that it keeps loaded.
    program_bytes: u64,
    size_bytes: u64,
}

impl SnapshotCache {
    /// Creates a cache that holds at most `capacity_bytes`. Its size affects only speed.
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, state: Mutex::default() }
    }

    /// Returns the memory that the snapshots occupy.
    pub fn get_size_bytes(&self) -> u64 {
        self.state.lock().get_size_bytes()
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
    fn get_idle_bytes(&self) -> u64 {
        let files: HashSet<_> = self.idle_instances.iter().filter_map(|idle| idle.data).collect();
        let file_sizes = files.iter().map(|data| data.length_bytes);
        let programs: HashMap<_, _> = (self.idle_instances.iter())
            .map(|idle| (Arc::as_ptr(idle.instance.get_program()), idle.program_bytes))
            .collect();
        let sizes = self.idle_instances.iter().map(|idle| idle.size_bytes);
        sizes.chain(file_sizes).chain(programs.into_values()).sum()
    }

    fn get_size_bytes(&self) -> u64 {
        self.metadata_bytes
            + self.chunk_use_counts.len() as u64 * CHUNK_BYTES
            + self.get_idle_bytes()
            + self.record_bytes
    }

    fn insert_entry(&mut self, key: Key, snapshot: Snapshot, origin: SnapshotOrigin) {
        self.remove_entry(key);
        let previous_bytes = self.get_size_bytes();
        self.metadata_bytes += snapshot.get_metadata_bytes();
        for chunk in snapshot.chunks.values() {
            *self.chunk_use_counts.entry(Arc::as_ptr(chunk).addr()).or_default() += 1;
        }
        let (size_bytes, base_priority) =
            (self.get_size_bytes() - previous_bytes, self.victim_priority);
        let last_dispute_use = (origin == SnapshotOrigin::Dispute).then(|| {
            self.dispute_bytes += size_bytes;
            self.dispute_bytes
        });
        let snapshot = snapshot.into();
        self.entries.insert(key, Entry { snapshot, size_bytes, base_priority, last_dispute_use });
    }

    fn remove_entry(&mut self, key: Key) {
        let Some(entry) = self.entries.remove(&key) else { return };
        self.metadata_bytes -= entry.snapshot.get_metadata_bytes();
        for address in entry.snapshot.chunks.values().map(|chunk| Arc::as_ptr(chunk).addr()) {
            if let Some(use_count @ 2..) = self.chunk_use_counts.remove(&address) {
                self.chunk_use_counts.insert(address, use_count - 1);
            }
        }
    }

    fn evict_excess(&mut self, capacity_bytes: u64) {
        while self.idle_instances.len() > MAX_IDLE_INSTANCE_COUNT
            || self.get_idle_bytes() > capacity_bytes / 2
        {
            self.idle_instances.remove(0);
        }
        while self.record_bytes > capacity_bytes / 2
            && let Some((_, record)) = self.dispute_records.pop_front()
        {
            self.record_bytes -= record.get_size_bytes();
        }
        while self.get_size_bytes() > capacity_bytes {
            self.evict_entry(capacity_bytes / 2);
        }
    }

    fn evict_entry(&mut self, protected_bytes: u64) {
        let mut previous_key = (0, 0);
        let priorities = self.entries.iter().map(|(&key, entry)| {
            let (partition, step) = std::mem::replace(&mut previous_key, key);
            let saved_steps = if partition == key.0 { key.1 - step } else { key.1 };
            let is_protected = (entry.last_dispute_use)
                .is_some_and(|last_use| self.dispute_bytes - last_use < protected_bytes);
            (is_protected, entry.base_priority + saved_steps as f64 / entry.size_bytes as f64, key)
        });
        let victim =
            priorities.min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        if let Some((_, priority, key)) = victim {
            self.victim_priority = self.victim_priority.max(priority);
            self.remove_entry(key);
        }
    }
}

/// One execution's snapshots. Dropping it frees them.
pub(crate) struct CachePartition {
    cache: Arc<SnapshotCache>,
    number: u64,
    data: Option<DataCommitment>,
}

impl CachePartition {
    pub fn new(cache: Arc<SnapshotCache>, data: Option<DataCommitment>) -> Self {
        let mut state = cache.state.lock();
        state.partition_count += 1;
        let number = state.partition_count;
        drop(state);
        Self { cache, number, data }
    }

    /// Returns the latest snapshot at or before `step`.
    pub fn find_snapshot(&self, step: u64) -> Option<Arc<Snapshot>> {
        let state = &mut *self.cache.state.lock();
        let (_, entry) =
            state.entries.range_mut((self.number, 0)..=(self.number, step)).next_back()?;
        entry.base_priority = state.victim_priority;
        Some(entry.snapshot.clone())
    }

    /// Protects the latest snapshot within `steps` from eviction, and returns whether there is one.
    pub fn protect_snapshot(&self, steps: RangeInclusive<u64>) -> bool {
        let state = &mut *self.cache.state.lock();
        let keys = (self.number, *steps.start())..=(self.number, *steps.end());
        let Some((_, entry)) = state.entries.range_mut(keys).next_back() else { return false };
        entry.last_dispute_use = Some(state.dispute_bytes);
        true
    }

    /// Whether a snapshot of `size_bytes` fits the cache.
    pub fn can_hold(&self, size_bytes: u64) -> bool {
        size_bytes <= self.cache.capacity_bytes
    }

    pub fn insert_snapshot(&self, snapshot: Snapshot, origin: SnapshotOrigin) {
        let mut state = self.cache.state.lock();
        state.insert_entry((self.number, snapshot.cpu.step_count), snapshot, origin);
        state.evict_excess(self.cache.capacity_bytes);
    }

    /// Returns a partial snapshot that covers `steps`.
    pub fn find_partial_snapshot(&self, steps: &[u64]) -> Option<Arc<PartialSnapshot>> {
        self.find_record(|record| {
            let DisputeRecord::PartialSnapshot(snapshot) = record else { return None };
            snapshot.covers_steps(steps).then(|| snapshot.clone())
        })
    }

    /// Returns the state hashes at `steps`, if one call of [`Self::insert_hashes`] stored them all.
    pub fn find_hashes(&self, steps: &[u64]) -> Option<Vec<Hash>> {
        self.find_record(|record| {
            let DisputeRecord::Hashes(hashes) = record else { return None };
            let find_index = |step| hashes.binary_search_by_key(step, |(step, _)| *step).ok();
            steps.iter().map(|step| Some(hashes[find_index(step)?].1)).collect()
        })
    }

    pub fn insert_partial_snapshot(&self, snapshot: PartialSnapshot) {
        self.insert_record(DisputeRecord::PartialSnapshot(snapshot.into()));
    }

    /// Stores `hashes`, which are in ascending order of their steps.
    pub fn insert_hashes(&self, hashes: Box<[(u64, Hash)]>) {
        self.insert_record(DisputeRecord::Hashes(hashes));
    }

    fn find_record<T>(&self, read_record: impl Fn(&DisputeRecord) -> Option<T>) -> Option<T> {
        let state = self.cache.state.lock();
        let mut records = state.dispute_records.iter().filter(|(number, _)| *number == self.number);
        records.find_map(|(_, record)| read_record(record))
    }

    fn insert_record(&self, record: DisputeRecord) {
        let mut state = self.cache.state.lock();
        state.record_bytes += record.get_size_bytes();
        state.dispute_records.push_back((self.number, record));
        state.evict_excess(self.cache.capacity_bytes);
    }

    /// Removes and returns the latest idle machine at or before `step`.
    pub fn take_instance(&self, step: u64) -> Option<Instance> {
        let idle_instances = &mut self.cache.state.lock().idle_instances;
        let (_, index) = (idle_instances.iter().enumerate())
            .filter(|(_, idle)| idle.partition_number == self.number)
            .map(|(index, idle)| (idle.instance.get_cpu().step_count, index))
            .filter(|(step_count, _)| *step_count <= step)
            .max()?;
        Some(idle_instances.remove(index).instance)
    }

    pub fn insert_instance(&self, instance: Instance) {
        let size_bytes = instance.compute_size_bytes();
        let program_bytes = instance.get_program().estimate_size_bytes();
        let mut state = self.cache.state.lock();
        state.idle_instances.push(IdleInstance {
            data: self.data,
            partition_number: self.number,
            instance,
            program_bytes,
            size_bytes,
        });
        state.evict_excess(self.cache.capacity_bytes);
    }

    /// Removes everything that this partition has in the cache.
    pub fn clear_entries(&self) {
        let mut state = self.cache.state.lock();
        state.idle_instances.retain(|idle| idle.partition_number != self.number);
        state.dispute_records.retain(|(number, _)| *number != self.number);
        state.record_bytes =
            state.dispute_records.iter().map(|(_, record)| record.get_size_bytes()).sum();
        while let Some((&key, _)) =
            state.entries.range((self.number, 0)..=(self.number, u64::MAX)).next()
        {
            state.remove_entry(key);
        }
    }
}

impl Drop for CachePartition {
    fn drop(&mut self) {
        self.clear_entries();
    }
}
