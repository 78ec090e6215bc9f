//! Holds start states in memory or in unnamed files.

use super::queue::Class;
use bytes::Bytes;
use gerdt_types::AccountId;
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};
use std::{collections::BTreeMap, fs::File, io, ops::Range, os::unix::fs::FileExt, path::PathBuf};

/// Bounds the file descriptors of start states.
pub const MAX_STATE_FILE_COUNT: usize = 64;

/// The owner and the class of a replay. Each pair has at most one file.
pub type QuotaKey = (AccountId, Class);

/// A complete but unverified start state. Clones share the contents.
#[derive(Clone)]
pub enum StartState {
    Memory(Bytes),
    File(Arc<StateFile>),
}

/// Allocates the files of the states that do not fit in memory.
pub struct StateFilePool {
    directory: PathBuf,
    min_free_bytes: u64,
    reserved_bytes: Mutex<BTreeMap<QuotaKey, u64>>,
}

/// A file that its first write creates. Dropping it releases its disk space and its quota.
pub struct StateFile {
    pool: Arc<StateFilePool>,
    quota_key: QuotaKey,
    size_bytes: u64,
    file: OnceLock<File>,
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
            file.open_file()?.read_exact_at(&mut bytes, range.start as u64)?;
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
        Arc::new(Self { directory, min_free_bytes, reserved_bytes: Mutex::default() })
    }

    /// Returns `None` if `quota_key` has a file or the pool is full. It does no I/O.
    pub fn reserve_file(
        self: &Arc<Self>,
        quota_key: QuotaKey,
        size_bytes: u64,
    ) -> Option<Arc<StateFile>> {
        let mut reserved_bytes = self.reserved_bytes.lock();
        if reserved_bytes.len() == MAX_STATE_FILE_COUNT || reserved_bytes.contains_key(&quota_key) {
            return None;
        }
        reserved_bytes.insert(quota_key, size_bytes);
        Some(Arc::new(StateFile {
            pool: self.clone(),
            quota_key,
            size_bytes,
            file: OnceLock::new(),
        }))
    }

    /// Fails if the reservations exceed half of the free space above `min_free_bytes`, because a
    /// full disk stops the ledger.
    fn create_file(&self, size_bytes: u64) -> io::Result<File> {
        let statistics = rustix::fs::statvfs(&self.directory)?;
        let free_bytes =
            (statistics.f_bavail * statistics.f_frsize).saturating_sub(self.min_free_bytes);
        let reserved_bytes: u64 = self.reserved_bytes.lock().values().sum();
        if reserved_bytes > free_bytes / 2 {
            return Err(io::Error::other(format!(
                "start states need {reserved_bytes} bytes, above half of the {free_bytes} usable bytes"
            )));
        }
        let file = tempfile::tempfile_in(&self.directory)?;
        file.set_len(size_bytes)?;
        Ok(file)
    }
}

impl StateFile {
    /// Blocking.
    pub fn write_chunk(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.open_file()?.write_all_at(bytes, offset)
    }

    fn open_file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = self.pool.create_file(self.size_bytes)?;
        Ok(self.file.get_or_init(|| file))
    }
}

impl Drop for StateFile {
    fn drop(&mut self) {
        self.pool.reserved_bytes.lock().remove(&self.quota_key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::PublicKey;

    #[test]
    fn a_state_file_does_not_use_the_disk_reserve() {
        for (min_free_bytes, expected) in [(0, true), (u64::MAX, false)] {
            let pool = StateFilePool::new(std::env::temp_dir(), min_free_bytes);
            let file = pool.reserve_file((PublicKey([0; 32]), Class::Urgent), 1).unwrap();
            assert_eq!(file.write_chunk(0, &[1]).is_ok(), expected);
        }
    }
}
