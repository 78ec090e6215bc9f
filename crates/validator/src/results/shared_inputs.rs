//! The data files and datasets that replays read. A validator holds only its shards of them, so it
//! downloads them like a worker, on the storage service's thread.

use crate::Node;
use anyhow::{Context, Result};
use gerdt_client::Client;
use gerdt_types::Hash;
use gerdt_vm::{DataCommitment, SharedData, dataset::Dataset};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// How long an unused input stays in memory.
const CACHE_TIMEOUT: Duration = Duration::from_secs(60);

/// The most recently requested value, with its key and the time of that request.
struct LastValue<K, V>(Mutex<Option<(K, Arc<V>, Instant)>>);

impl<K: PartialEq, V> LastValue<K, V> {
    /// Callers with one `key` share one value, and one is loaded at a time.
    fn get_or_load(&self, key: K, load_value: impl FnOnce() -> Result<V>) -> Result<Arc<V>> {
        let mut entry = self.0.lock();
        let value = match entry.take().filter(|entry| entry.0 == key) {
            Some(entry) => entry.1,
            None => load_value()?.into(),
        };
        Ok(entry.insert((key, value, Instant::now())).1.clone())
    }

    fn evict_unused(&self) {
        if let Some(mut entry) = self.0.try_lock() {
            entry.take_if(|entry| entry.2.elapsed() > CACHE_TIMEOUT);
        }
    }
}

pub(crate) struct SharedInputs {
    client: Client,
    runtime: Handle,
    data: LastValue<DataCommitment, SharedData>,
    dataset: LastValue<Hash, Dataset>,
}

impl SharedInputs {
    pub(super) fn new(client: Client, runtime: Handle) -> Self {
        Self { client, runtime, data: LastValue(None.into()), dataset: LastValue(None.into()) }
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
        inputs
            .data
            .get_or_load(commitment, || Ok(SharedData::new(inputs.wait_for_task(download)??)?))
    }

    /// Returns the stored dataset with `root`, which downloads its chunks on demand. Blocking.
    pub fn load_dataset(&self, root: Hash) -> Result<Arc<Dataset>> {
        let (inputs, client) = self.require_shared_inputs()?;
        let open = async move { client.open_dataset(root, None).await };
        inputs.dataset.get_or_load(root, || Ok(inputs.wait_for_task(open)??))
    }
}
