//! Groups released results into deliveries, oldest first, so that their shards share requests.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gerdt_types::storage::{EncodingNumber, MAX_OFFER_COUNT};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::WorkerRuntime;

/// How long a result waits for others to share its delivery.
const BATCH_DELAY: Duration = Duration::from_millis(50);

/// A result's size, and the receiver of its delivery's outcome.
type Entry = (usize, oneshot::Sender<bool>);

/// The results of one worker process that await a delivery.
pub struct DeliveryQueue {
    entries: Mutex<BTreeMap<EncodingNumber, Entry>>,
    permits: Semaphore,
}

impl DeliveryQueue {
    pub fn new(thread_count: usize) -> Self {
        Self { entries: Mutex::default(), permits: Semaphore::new(thread_count) }
    }

    /// Removes the results of one delivery.
    fn take_batch(&self) -> BTreeMap<EncodingNumber, Entry> {
        let max_bytes: usize = std::env::var("GERDT_DIRECT").unwrap().parse().unwrap();
        let (mut entries, mut batch, mut size_bytes) = (self.entries.lock(), BTreeMap::new(), 0);
        while batch.len() < MAX_OFFER_COUNT
            && let Some(entry) = entries.first_entry()
            && (batch.is_empty() || size_bytes + entry.get().0 <= max_bytes)
        {
            let (number, entry) = entry.remove_entry();
            if !entry.1.is_closed() {
                size_bytes += entry.0;
                batch.insert(number, entry);
            }
        }
        batch
    }
}

/// Delivers the cached result of encoding `number`. Returns whether 2f+1 holders accepted it.
pub async fn deliver_result(
    runtime: &Arc<WorkerRuntime>,
    number: EncodingNumber,
    result_bytes: usize,
) -> bool {
    let (sender, outcome) = oneshot::channel();
    runtime.results.queue.entries.lock().insert(number, (result_bytes, sender));
    // The ledger deletes a task at 2f+1 acknowledgements, but the other holders need their shards too.
    tokio::spawn(deliver_batch(runtime.clone()));
    outcome.await.unwrap_or(false)
}

async fn deliver_batch(runtime: Arc<WorkerRuntime>) {
    tokio::time::sleep(BATCH_DELAY).await;
    let _permit = runtime.results.queue.permits.acquire().await;
    let (batch, source) = (runtime.results.queue.take_batch(), runtime.clone());
    if batch.is_empty() {
        return;
    }
    let numbers = Vec::from_iter(batch.keys().copied());
    let delivery = runtime.client.deliver_results(&numbers, move |encoding| {
        let mut result = Vec::with_capacity(encoding.result_bytes as usize);
        source.results.cache.append_result(encoding.job, &mut result).then_some(result)
    });
    let is_accepted = delivery.await.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the encodings to upload");
        false
    });
    batch.into_values().for_each(|(_, sender)| _ = sender.send(is_accepted));
}
