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
    regions: Mutex<BTreeMap<QuotaKey, Range<u64>>>,
}

/// A region of the pool's file. Dropping it releases its disk space and its quota.
pub struct StateFile {
    pool: Arc<StateFilePool>,
    quota_key: QuotaKey,
    offset: u64,
    size_bytes: u64,
    /// Set by the first write that finds enough disk space.
    admission: OnceLock<()>,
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
            Ok(bytes.into())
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
        let offset = find_free_offset(regions.values(), size_bytes);
        regions.insert(quota_key, offset..offset + size_bytes);
        let (pool, admission) = (self.clone(), OnceLock::new());
        Some(Arc::new(StateFile { pool, quota_key, offset, size_bytes, admission }))
    }

    /// Fails if the reservations exceed half of the free space above `min_free_bytes`, because a
    /// full disk stops the ledger.
    fn check_free_space(&self) -> io::Result<()> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        let free_bytes =
            (statistics.f_bavail * statistics.f_frsize).saturating_sub(self.min_free_bytes);
        let reserved_bytes: u64 =
            self.regions.lock().values().map(|region| region.end - region.start).sum();
        if reserved_bytes > free_bytes / 2 {
            return Err(io::Error::other(format!(
                "start states need {reserved_bytes} bytes, above half of the {free_bytes} usable bytes"
            )));
        }
        Ok(())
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

    fn open_file(&self) -> io::Result<&File> {
        if self.admission.get().is_none() {
            self.pool.check_free_space()?;
            self.admission.get_or_init(|| ());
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
        if let (Some(()), Some(file)) = (self.admission.get(), self.pool.file.get()) {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let length = self.size_bytes.next_multiple_of(REGION_ALIGNMENT_BYTES);
            if let Err(error) = fallocate(file, flags, self.offset, length) {
                tracing::warn!(%error, length, "cannot release the disk space of a start state");
            }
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
    #[should_panic(expected = "known issue full-disk-blocks-start-states")]
    fn states_that_fill_the_disk_quota_do_not_block_another_owner() {
        let pool = StateFilePool::new(std::env::temp_dir(), 0);
        let [_large_file, small_file] = [(0, 1 << 62), (1, 1)].map(|(index, size_bytes)| {
            pool.reserve_file((PublicKey([index; 32]), Class::Urgent), size_bytes).unwrap()
        });
        assert!(
            small_file.write_chunk(0, &[1]).is_ok(),
            "known issue full-disk-blocks-start-states"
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
