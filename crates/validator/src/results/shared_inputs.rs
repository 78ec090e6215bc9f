//! The data files and datasets that replays read. A validator holds only its shards of them, so it
//! downloads them like a worker, on the storage service's thread.

use crate::Node;
use anyhow::{Context, Result};
use gerdt_client::Client;
use gerdt_types::Hash;
use gerdt_vm::{DataCommitment, MAX_DATA_BYTES, SharedData, dataset::Dataset};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// How long an unused input stays in memory.
const CACHE_TIMEOUT: Duration = Duration::from_secs(60);
/// Of each kind, the inputs that stay in memory although no replay uses them.
const MAX_CACHED_BYTES: u64 = 2 * MAX_DATA_BYTES;
/// The least that a data file counts, which bounds their number.
const MIN_DATA_BYTES: u64 = 1 << 20;
/// An index and the cached chunks.
const DATASET_BYTES: u64 = 128 << 20;

struct CacheEntry<K, V> {
    key: K,
    size_bytes: u64,
    request_time: Instant,
    /// Locked while it loads.
    value: Arc<Mutex<Option<Arc<V>>>>,
}

impl<K, V> CacheEntry<K, V> {
    fn is_used(&self) -> bool {
        Arc::strong_count(&self.value) > 1
            || self.value.lock().as_ref().is_some_and(|value| Arc::strong_count(value) > 1)
    }
}

/// The recently requested values, most recent first.
struct InputCache<K, V>(Mutex<Vec<CacheEntry<K, V>>>);

impl<K: PartialEq, V> InputCache<K, V> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    /// Callers with one `key` share one value, and wait for no other key's download.
    fn get_or_load(
        &self,
        key: K,
        size_bytes: u64,
        load_value: impl FnOnce() -> Result<V>,
    ) -> Result<Arc<V>> {
        let mut entries = self.0.lock();
        let index = entries.iter().position(|entry| entry.key == key);
        let cell = index.map_or_else(Arc::default, |index| entries.remove(index).value);
        let request_time = Instant::now();
        entries.insert(0, CacheEntry { key, size_bytes, request_time, value: cell.clone() });
        drop(entries);
        self.evict_unused();
        match &mut *cell.lock() {
            Some(value) => Ok(value.clone()),
            slot => Ok(slot.insert(load_value()?.into()).clone()),
        }
    }

    fn evict_unused(&self) {
        let mut total_bytes = 0;
        self.0.lock().retain(|entry| {
            total_bytes += entry.size_bytes;
            (total_bytes <= MAX_CACHED_BYTES && entry.request_time.elapsed() <= CACHE_TIMEOUT)
                || entry.is_used()
        });
    }
}

pub(crate) struct SharedInputs {
    client: Client,
    runtime: Handle,
    data: InputCache<DataCommitment, SharedData>,
    dataset: InputCache<Hash, Dataset>,
}

impl SharedInputs {
    pub(super) fn new(client: Client, runtime: Handle) -> Self {
        Self { client, runtime, data: InputCache::new(), dataset: InputCache::new() }
    }

    pub(super) async fn run_eviction(self: Arc<Self>) {
        loop {
            tokio::time::sleep(CACHE_TIMEOUT / 4).await;
            self.data.evict_unused();
            self.dataset.evict_unused();
        }
    }

    fn wait_for_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        Ok(futures::executor::block_on(self.runtime.spawn(task))?)
    }
}

impl Node {
    fn require_shared_inputs(&self) -> Result<(&SharedInputs, Client)> {
        let inputs =
            self.get_shared_inputs().get().context("the storage service is not running")?;
        Ok((inputs, inputs.client.clone()))
    }

    /// Returns the stored data file with `commitment`. Blocking.
    pub fn load_shared_data(&self, &commitment: &DataCommitment) -> Result<Arc<SharedData>> {
        let (inputs, client) = self.require_shared_inputs()?;
        let download = async move { client.fetch_data(&commitment).await };
        let size_bytes = commitment.length_bytes.max(MIN_DATA_BYTES);
        inputs.data.get_or_load(commitment, size_bytes, || {
            Ok(SharedData::new(inputs.wait_for_task(download)??)?)
        })
    }

    /// Returns the stored dataset with `root`, which downloads its chunks on demand. Blocking.
    pub fn load_dataset(&self, root: Hash) -> Result<Arc<Dataset>> {
        let (inputs, client) = self.require_shared_inputs()?;
        let open = async move { client.open_dataset(root, None).await };
        inputs.dataset.get_or_load(root, DATASET_BYTES, || Ok(inputs.wait_for_task(open)??))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Requests each of `keys`, and returns those that had to be loaded.
    fn list_loads(cache: &InputCache<u8, ()>, keys: &[u8]) -> Vec<u8> {
        let mut loaded_keys = Vec::new();
        for &key in keys {
            let load_value = || {
                loaded_keys.push(key);
                Ok(())
            };
            cache.get_or_load(key, MAX_DATA_BYTES, load_value).unwrap();
        }
        loaded_keys
    }

    #[test]
    fn two_alternating_inputs_are_loaded_once_and_a_third_evicts_only_an_unused_one() {
        let cache = InputCache::new();
        assert_eq!(list_loads(&cache, &[1, 2, 1, 2, 1]), [1, 2]);
        let _used = cache.get_or_load(1, MAX_DATA_BYTES, || unreachable!()).unwrap();
        assert_eq!(list_loads(&cache, &[3, 4, 1, 2]), [3, 4, 2]);
    }

    #[test]
    fn a_download_does_not_block_the_request_for_another_input() {
        let cache = InputCache::new();
        let load_value = || {
            assert!(!cache.0.is_locked());
            assert_eq!(list_loads(&cache, &[2, 3, 4]), [2, 3, 4]);
            Ok(())
        };
        cache.get_or_load(1, MAX_DATA_BYTES, load_value).unwrap();
    }
}
