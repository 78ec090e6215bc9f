//! Holds start states in memory or in regions of one unnamed sparse file.

use super::queue::Class;
use bytes::Bytes;
use gerdt_types::AccountId;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use std::sync::{Arc, OnceLock};
use std::{collections::BTreeMap, fs::File, io, ops::Range, os::unix::fs::FileExt, path::PathBuf};

/// Regions share no block of the file system, so each can be released completely.
const REGION_ALIGNMENT_BYTES: u64 = 1 << 20;

/// The owner and the class of a replay. Each pair has at most one [`StateFile`].
pub type QuotaKey = (AccountId, Class);

/// A complete but unverified start state. Clones share the contents.
#[derive(Clone)]
pub enum StartState {
    Memory(Bytes),
    File(Arc<StateFile>),
}

/// Allocates the regions of the states that do not fit in memory.
pub struct StateFilePool {
    directory: PathBuf,
    min_free_bytes: u64,
    file: OnceLock<File>,
    regions: Mutex<BTreeMap<QuotaKey, Region>>,
    /// Keeps an evicted range from being reused before its hole exists. Asynchronous tasks lock `regions`.
    hole_lock: Mutex<()>,
}

struct Region {
    range: Range<u64>,
    status: RegionStatus,
}

#[derive(Clone, Copy, PartialEq)]
enum RegionStatus {
    Reserved,
    /// Its first write has found enough disk space.
    Admitted,
    /// Another owner's state has taken that space.
    Evicted,
}

/// A region of the pool's file. Dropping it releases its disk space and its quota.
pub struct StateFile {
    pool: Arc<StateFilePool>,
    quota_key: QuotaKey,
    offset: u64,
    size_bytes: u64,
}

impl StartState {
    pub const EMPTY: Self = Self::Memory(Bytes::new());

    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::File(file) => file.size_bytes as usize,
        }
    }

    /// Reading a file needs a Tokio runtime.
    pub async fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        let file = match self {
            Self::Memory(bytes) => return Ok(bytes.slice(range)),
            Self::File(file) => file.clone(),
        };
        let read_bytes = move || {
            let mut bytes = vec![0; range.len()];
            file.open_file()?.read_exact_at(&mut bytes, file.offset + range.start as u64)?;
            // An eviction during the read leaves zeros.
            file.open_file().map(|_| bytes.into())
        };
        tokio::task::spawn_blocking(read_bytes).await?
    }

    pub async fn read_bytes(&self) -> io::Result<Bytes> {
        self.read_range(0..self.get_size_bytes()).await
    }
}

impl StateFilePool {
    pub fn new(directory: PathBuf, min_free_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            directory,
            min_free_bytes,
            file: OnceLock::new(),
            regions: Mutex::default(),
            hole_lock: Mutex::default(),
        })
    }

    /// Returns `None` if `quota_key` has a region. It does no I/O.
    pub fn reserve_file(
        self: &Arc<Self>,
        quota_key: QuotaKey,
        size_bytes: u64,
    ) -> Option<Arc<StateFile>> {
        let mut regions = self.regions.lock();
        if regions.contains_key(&quota_key) {
            return None;
        }
        let offset = find_free_offset(regions.values().map(|region| &region.range), size_bytes);
        let (range, status) = (offset..offset + size_bytes, RegionStatus::Reserved);
        regions.insert(quota_key, Region { range, status });
        Some(Arc::new(StateFile { pool: self.clone(), quota_key, offset, size_bytes }))
    }

    /// Returns half of the free space above `min_free_bytes`, because a full disk stops the ledger.
    fn read_quota_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        Ok((statistics.f_bavail * statistics.f_frsize).saturating_sub(self.min_free_bytes) / 2)
    }

    /// Admits the region of `key` within `quota_bytes`. If they are spent, it evicts the states of owners
    /// that hold more than its own then would, the largest first.
    fn admit_region(&self, key: QuotaKey, quota_bytes: u64) -> io::Result<()> {
        let (_guard, mut regions) = (self.hole_lock.lock(), self.regions.lock());
        let rows =
            regions.iter().filter(|row| row.1.status == RegionStatus::Admitted || *row.0 == key);
        let mut sizes = BTreeMap::from_iter(
            rows.map(|(&key, Region { range, .. })| (key, range.end - range.start)),
        );
        let mut victims = Vec::new();
        while let used_bytes = sizes.values().sum::<u64>()
            && used_bytes > quota_bytes
        {
            let mut totals = BTreeMap::<_, u64>::new();
            sizes
                .iter()
                .for_each(|(key, size_bytes)| *totals.entry(key.0).or_default() += size_bytes);
            let larger = sizes.iter().filter(|row| totals[&row.0.0] > totals[&key.0]);
            let Some((&victim, _)) = larger.max_by_key(|row| (totals[&row.0.0], *row.1)) else {
                return Err(io::Error::other(format!(
                    "start states need {used_bytes} bytes, above their disk quota of {quota_bytes}"
                )));
            };
            sizes.remove(&victim);
            victims.push(victim);
        }
        let mut ranges = Vec::new();
        for (region_key, region) in regions.iter_mut() {
            if victims.contains(region_key) {
                region.status = RegionStatus::Evicted;
                ranges.push(region.range.clone());
            } else if *region_key == key {
                region.status = RegionStatus::Admitted;
            }
        }
        drop(regions);
        ranges.into_iter().for_each(|range| self.punch_hole(range));
        Ok(())
    }

    fn punch_hole(&self, range: Range<u64>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let length = (range.end - range.start).next_multiple_of(REGION_ALIGNMENT_BYTES);
        if let Some(Err(error)) =
            self.file.get().map(|file| fallocate(file, flags, range.start, length))
        {
            tracing::warn!(%error, length, "cannot release the disk space of a start state");
        }
    }
}

/// Returns the lowest aligned offset at which `size_bytes` overlap none of `regions`.
fn find_free_offset<'a>(regions: impl Iterator<Item = &'a Range<u64>>, size_bytes: u64) -> u64 {
    let mut regions = Vec::from_iter(regions);
    regions.sort_by_key(|region| (region.start, region.end));
    let mut offset = 0;
    for region in regions {
        if offset + size_bytes <= region.start {
            break;
        }
        offset = region.end.next_multiple_of(REGION_ALIGNMENT_BYTES);
    }
    offset
}

impl StateFile {
    /// Blocking.
    pub fn write_chunk(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.open_file()?.write_all_at(bytes, self.offset + offset)
    }

    fn get_status(&self) -> RegionStatus {
        self.pool.regions.lock()[&self.quota_key].status
    }

    fn open_file(&self) -> io::Result<&File> {
        match self.get_status() {
            RegionStatus::Reserved => {
                self.pool.admit_region(self.quota_key, self.pool.read_quota_bytes()?)?
            }
            RegionStatus::Admitted => {}
            RegionStatus::Evicted => return Err(io::Error::other("the start state is evicted")),
        }
        if let Some(file) = self.pool.file.get() {
            return Ok(file);
        }
        let file = tempfile::tempfile_in(&self.pool.directory)?;
        Ok(self.pool.file.get_or_init(|| file))
    }
}

impl Drop for StateFile {
    fn drop(&mut self) {
        if self.get_status() != RegionStatus::Reserved {
            let _guard = self.pool.hole_lock.lock();
            self.pool.punch_hole(self.offset..self.offset + self.size_bytes);
        }
        self.pool.regions.lock().remove(&self.quota_key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::PublicKey;
    use std::os::unix::fs::MetadataExt;

    #[tokio::test]
    async fn dropping_a_state_releases_its_disk_space_and_keeps_the_others() {
        let pool = StateFilePool::new(std::env::temp_dir(), 0);
        let write_state = |index: u8, size_bytes: usize| {
            let quota_key = (PublicKey([index; 32]), Class::Urgent);
            let file = pool.reserve_file(quota_key, size_bytes as u64).unwrap();
            let bytes = vec![index; size_bytes];
            file.write_chunk(0, &bytes).unwrap();
            (StartState::File(file), bytes)
        };
        let mut states = vec![write_state(1, 5), write_state(2, 2 << 20), write_state(3, 1 << 20)];
        states.remove(1);
        states.extend([write_state(4, (2 << 20) + 1), write_state(5, 1), write_state(6, 1 << 20)]);
        states.remove(0);
        for (state, expected) in states {
            assert!(state.read_bytes().await.unwrap() == expected);
        }
        let metadata = pool.file.get().unwrap().metadata().unwrap();
        assert_eq!(metadata.len(), (6 << 20) + 1);
        assert!(metadata.blocks() * 512 < REGION_ALIGNMENT_BYTES);
    }

    #[test]
    fn states_that_fill_the_disk_quota_do_not_block_another_owner() {
        let pool = StateFilePool::new(std::env::temp_dir(), 0);
        let [_large_file, small_file] = [(0, 1 << 62), (1, 1)].map(|(index, size_bytes)| {
            pool.reserve_file((PublicKey([index; 32]), Class::Urgent), size_bytes).unwrap()
        });
        assert!(small_file.write_chunk(0, &[1]).is_ok());
    }

    #[tokio::test]
    async fn a_state_evicts_only_those_of_owners_that_hold_more_of_a_spent_quota() {
        const QUOTA_BYTES: u64 = 8 << 20;
        let pool = StateFilePool::new(std::env::temp_dir(), 0);
        let write_state = |owner: u8, class, size_mib: u64| {
            let key = (PublicKey([owner; 32]), class);
            let file = pool.reserve_file(key, size_mib << 20).unwrap();
            pool.admit_region(key, QUOTA_BYTES).ok()?;
            file.write_chunk(0, &vec![owner; (size_mib << 20) as usize]).unwrap();
            Some(StartState::File(file))
        };
        let mut states = Vec::from_iter(
            [(1, Class::Urgent, 3), (1, Class::Segment, 2), (2, Class::Urgent, 3)]
                .map(|(owner, class, size_mib)| write_state(owner, class, size_mib).unwrap()),
        );
        // An eviction of 3 MiB would not suffice, and nobody would then hold more than 4.
        assert!(write_state(3, Class::Urgent, 4).is_none());
        states.push(write_state(3, Class::Urgent, 3).unwrap());
        assert!(write_state(4, Class::Urgent, 3).is_none());
        for (state, expected) in states.iter().zip([None, Some(1), Some(2), Some(3)]) {
            let bytes = state.read_bytes().await.ok();
            assert!(bytes == expected.map(|byte| vec![byte; state.get_size_bytes()].into()));
        }
        assert!(
            pool.file.get().unwrap().metadata().unwrap().blocks() * 512 <= QUOTA_BYTES + 65_536
        );
    }

    #[test]
    fn a_state_file_does_not_use_the_disk_reserve() {
        for (min_free_bytes, expected) in [(0, true), (u64::MAX, false)] {
            let pool = StateFilePool::new(std::env::temp_dir(), min_free_bytes);
            let file = pool.reserve_file((PublicKey([0; 32]), Class::Urgent), 1).unwrap();
            assert_eq!(file.write_chunk(0, &[1]).is_ok(), expected);
        }
    }
}
