//! Decides which replays execute, as a pure function of the waiting and running ones (D7).
//!
//! Each class has its own slots, so a replay waits only for replays of a similar cost, and the
//! kernel shares the cores among the classes by their niceness. Within a class, the owner that has
//! used the least CPU time goes next.
//!
//! Those *regular* slots are never preempted, so every replay ends. Each class also has one
//! *overflow* slot, for an owner that only other owners' replays block. A replay there is restarted
//! when a further owner needs the slot, because a paused one would keep its memory.

use super::runner::Operation;
use gerdt_types::AccountId;
use std::collections::{BTreeMap, BTreeSet};

/// Replays with more memory run one at a time among the urgent ones, one among the others,
/// and one in the overflow slots.
pub const MAX_SMALL_MEMORY_BYTES: u64 = 128 << 20;
/// A job of up to this many strides costs about as much as a segment with its start state.
const MAX_SHORT_JOB_STRIDE_COUNT: u64 = 4;
/// Covers the stride of a job of 8 x 10^12 steps.
const MAX_URGENT_STEPS: u64 = 1 << 33;
/// About half a minute on the translator.
const MAX_MEDIUM_JOB_STEPS: u64 = 1 << 36;
/// The CPU time for which an entry waits for an overflow slot. It doubles with each of its restarts
/// or, up to a limit, with each of the running entry's.
const BASE_TIME_SLICE_MS: u64 = 4000;

/// A cost class. It follows from the job's enforced limits, never from its `expected_steps`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Segments whose start state is at hand, and jobs that cost no more than one.
    Urgent,
    Segment,
    Job,
    LongJob,
}

impl Class {
    pub fn derive(operation: Operation, step_limit: u64, stride: u64, memory_bytes: u64) -> Self {
        let max_steps = operation.get_max_steps(step_limit, stride);
        let is_short_job = max_steps <= MAX_SHORT_JOB_STRIDE_COUNT * stride
            && memory_bytes <= MAX_SMALL_MEMORY_BYTES;
        match operation {
            Operation::ReplayJob if max_steps > MAX_MEDIUM_JOB_STEPS => Self::LongJob,
            Operation::ReplayJob if !is_short_job || max_steps > MAX_URGENT_STEPS => Self::Job,
            _ if max_steps > MAX_URGENT_STEPS => Self::Segment,
            Operation::RecomputeSegment { segment_index: 1.., .. } => Self::Segment,
            _ => Self::Urgent,
        }
    }

    /// Returns how often a running entry's restarts double the wait of an entry of this class. The
    /// longest wait, of 1, 4 or 68 minutes, covers one replay of the class at an ordinary speed.
    fn get_max_doubling_count(self) -> u32 {
        match self {
            Self::Urgent => 4,
            Self::Job => 6,
            Self::Segment | Self::LongJob => 10,
        }
    }

    /// Against a busy consensus thread, an urgent replay gets 3% of a core. It gets 2.4 times the
    /// CPU time of any other replay.
    pub fn get_niceness(self) -> i32 {
        if self == Self::Urgent { 15 } else { 19 }
    }
}

/// One execution. Entries of one class and owner start in the order of their fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub class: Class,
    pub owner: AccountId,
    pub rank: u64,
    /// Whether the job's memory exceeds [`MAX_SMALL_MEMORY_BYTES`].
    pub is_large: bool,
    /// Distinguishes entries that are otherwise equal.
    pub id: u64,
    /// How often the execution has lost an overflow slot.
    pub restart_count: u32,
}

impl Entry {
    fn shares_large_slot(&self, other: &Self) -> bool {
        self.is_large
            && other.is_large
            && (self.class == Class::Urgent) == (other.class == Class::Urgent)
    }

    fn shares_overflow_slot(&self, other: &Self) -> bool {
        self.class == other.class || (self.is_large && other.is_large)
    }
}

/// One owner's part in one class. It exists while the owner has an entry there.
#[derive(Default)]
struct Share {
    cpu_time_ms: u64,
    running_count: usize,
    /// The waiting entries, indexed by `is_large`.
    waiting: [BTreeSet<Entry>; 2],
}

pub struct ReplayQueue {
    slot_count: usize,
    shares: BTreeMap<Class, BTreeMap<AccountId, Share>>,
    /// The entries in regular slots.
    running: BTreeSet<Entry>,
    overflow_entries: BTreeSet<Entry>,
    /// The classes whose overflow slot has last gone to a first attempt. A restart is next.
    restart_classes: BTreeSet<Class>,
}

impl ReplayQueue {
    /// Creates a queue with `slot_count` regular slots per class.
    pub fn new(slot_count: usize) -> Self {
        Self {
            slot_count,
            shares: BTreeMap::new(),
            running: BTreeSet::new(),
            overflow_entries: BTreeSet::new(),
            restart_classes: BTreeSet::new(),
        }
    }

    pub fn add_entry(&mut self, entry: Entry) {
        let shares = self.shares.entry(entry.class).or_default();
        if !shares.contains_key(&entry.owner) {
            // An owner gains no credit while it is absent.
            let cpu_time_ms = shares.values().map(|share| share.cpu_time_ms).min().unwrap_or(0);
            shares.insert(entry.owner, Share { cpu_time_ms, ..Share::default() });
        }
        self.get_share(entry).waiting[usize::from(entry.is_large)].insert(entry);
    }

    /// Removes a waiting or running entry, which has used `cpu_time_ms`.
    pub fn remove_entry(&mut self, entry: Entry, cpu_time_ms: u64) {
        let was_running = self.running.remove(&entry) || self.overflow_entries.remove(&entry);
        let share = self.get_share(entry);
        share.waiting[usize::from(entry.is_large)].remove(&entry);
        share.running_count -= usize::from(was_running);
        // The kernel counts in ticks, so a short execution can be measured as 0.
        share.cpu_time_ms += cpu_time_ms.max(was_running.into());
        if share.running_count == 0 && share.waiting.iter().all(BTreeSet::is_empty) {
            self.shares.entry(entry.class).or_default().remove(&entry.owner);
        }
    }

    /// Returns an entry that may start now, and counts it as running.
    pub fn start_next_entry(&mut self) -> Option<Entry> {
        let entry = match self.shares.keys().find_map(|&class| self.find_next_entry(class)) {
            Some(entry) => {
                self.running.insert(entry);
                entry
            }
            None => self.start_overflow_entry()?,
        };
        let share = self.get_share(entry);
        share.waiting[usize::from(entry.is_large)].remove(&entry);
        share.running_count += 1;
        Some(entry)
    }

    /// Whether the running `entry`, which has used `cpu_time_ms`, must give up its slot.
    pub fn is_preempted(&self, entry: Entry, cpu_time_ms: u64) -> bool {
        self.overflow_entries.contains(&entry)
            && self.list_overflow_candidates().any(|other| {
                let doubling_count = (entry.restart_count)
                    .min(other.class.get_max_doubling_count())
                    .max(other.restart_count);
                other.shares_overflow_slot(&entry)
                    && cpu_time_ms.unbounded_shr(doubling_count) >= BASE_TIME_SLICE_MS
            })
    }

    pub fn has_free_slot(&self, class: Class) -> bool {
        self.running.iter().filter(|entry| entry.class == class).count() < self.slot_count
    }

    /// Returns the lowest rank above 0 among the waiting entries of `owner` in `class`. Large entries
    /// do not count, because they can wait beside a free slot.
    pub fn find_next_rank(&self, class: Class, owner: AccountId) -> Option<u64> {
        let first = Entry { class, owner, rank: 1, is_large: false, id: 0, restart_count: 0 };
        Some(self.shares.get(&class)?.get(&owner)?.waiting[0].range(first..).next()?.rank)
    }

    fn find_next_entry(&self, class: Class) -> Option<Entry> {
        let candidates = self.shares[&class].values().filter_map(|share| {
            let entries = share.waiting.iter().filter_map(BTreeSet::first);
            let entry = entries.filter(|entry| self.fits_regular_slot(entry)).min()?;
            Some((share.running_count, share.cpu_time_ms, entry.rank, *entry))
        });
        candidates.min().map(|(.., entry)| entry)
    }

    fn fits_regular_slot(&self, entry: &Entry) -> bool {
        self.has_free_slot(entry.class)
            && !self.running.iter().any(|other| other.shares_large_slot(entry))
    }

    /// Moves overflow entries to the regular slots that nobody waits for, and admits a new one.
    fn start_overflow_entry(&mut self) -> Option<Entry> {
        while let Some(&entry) =
            self.overflow_entries.iter().find(|entry| self.fits_regular_slot(entry))
        {
            self.overflow_entries.remove(&entry);
            self.running.insert(entry);
        }
        let entry = *(self.list_overflow_candidates())
            .filter(|entry| {
                !self.overflow_entries.iter().any(|other| other.shares_overflow_slot(entry))
            })
            .min_by_key(|entry| {
                let must_wait =
                    entry.restart_count == 0 && self.restart_classes.contains(&entry.class);
                let cpu_time_ms = self.shares[&entry.class][&entry.owner].cpu_time_ms;
                (must_wait, entry.restart_count, cpu_time_ms, entry.id)
            })?;
        match entry.restart_count {
            0 => self.restart_classes.insert(entry.class),
            _ => self.restart_classes.remove(&entry.class),
        };
        self.overflow_entries.insert(entry);
        Some(entry)
    }

    /// Lists the owners' next entries that no replay of the same owner blocks.
    fn list_overflow_candidates(&self) -> impl Iterator<Item = &Entry> {
        (self.shares.values().flat_map(BTreeMap::values))
            .filter(|share| share.running_count == 0)
            .flat_map(|share| share.waiting.iter().filter_map(BTreeSet::first))
            .filter(|entry| {
                let mut others = self.running.iter().chain(&self.overflow_entries);
                !others.any(|other| other.owner == entry.owner && other.shares_large_slot(entry))
            })
    }

    fn get_share(&mut self, entry: Entry) -> &mut Share {
        let share =
            self.shares.get_mut(&entry.class).and_then(|shares| shares.get_mut(&entry.owner));
        share.expect("`add_entry` creates the share")
    }
}

#[cfg(test)]
mod tests;
