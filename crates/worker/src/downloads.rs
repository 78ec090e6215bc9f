//! Downloads programs and data files, and can keep their bytes.
//!
//! A window allows no time for a download (C6), and an owner's jobs can alternate between more
//! files than a runtime keeps loaded.

use std::sync::Arc;

use gerdt_client::Client;
use gerdt_types::Hash;
use gerdt_vm::DataCommitment;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::WorkerError;

const MAX_CACHED_BYTES: usize = 256 << 20;
const MAX_CACHED_FILE_COUNT: usize = 4096;
/// A larger file would evict most others.
const MAX_FILE_BYTES: u64 = MAX_CACHED_BYTES as u64 / 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum JobFile {
    Program(Hash),
    Data(DataCommitment),
}

/// The bytes of the most recently used files.
pub(crate) struct DownloadCache(Mutex<LruCache<JobFile, Arc<OnceCell<Vec<u8>>>>>);

impl JobFile {
    /// Concurrent calls with the same `cache` share one download.
    pub async fn fetch_bytes(
        self,
        client: &Client,
        cache: Option<&DownloadCache>,
    ) -> Result<Vec<u8>, WorkerError> {
        let download = || async {
            Ok(match &self {
                Self::Program(program) => client.fetch_program(program).await?,
                Self::Data(commitment) => client.fetch_data(commitment).await?,
            })
        };
        let is_large = matches!(self, Self::Data(data) if data.length_bytes > MAX_FILE_BYTES);
        let Some(cache) = cache.filter(|_| !is_large) else { return download().await };
        let cell = cache.0.lock().get_or_insert(self, Arc::default).clone();
        // A copy has no spare capacity, which `MAX_CACHED_BYTES` would not count.
        let bytes = cell.get_or_try_init(|| async { download().await.map(|bytes| bytes.to_vec()) });
        let result = bytes.await.cloned();
        cache.evict_excess();
        result
    }
}

impl Default for DownloadCache {
    fn default() -> Self {
        Self(LruCache::unbounded().into())
    }
}

impl DownloadCache {
    /// Whether a download of `file` has started since its last eviction.
    pub fn contains_file(&self, file: &JobFile) -> bool {
        self.0.lock().contains(file)
    }

    fn evict_excess(&self) {
        let mut cells = self.0.lock();
        let get_size = |cell: &OnceCell<Vec<u8>>| cell.get().map_or(0, Vec::len);
        let mut size_bytes: usize = cells.iter().map(|(_, cell)| get_size(cell)).sum();
        while (size_bytes > MAX_CACHED_BYTES || cells.len() > MAX_CACHED_FILE_COUNT)
            && let Some((_, cell)) = cells.pop_lru()
        {
            size_bytes = size_bytes.saturating_sub(get_size(&cell));
        }
    }
}
