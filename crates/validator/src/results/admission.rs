//! Admission control for dispersals. An uploader reserves capacity with a small offer, so that it
//! transfers no result that would then be refused.

use super::dispersal::QUEUE_BYTES;
use gerdt_client::compute_max_encoded_bytes;
use gerdt_types::storage::EncodingNumber;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The shards of the results that are dispersed at a time. They fit in the holders' queues, so a
/// holder that keeps up loses none.
const DISPERSAL_BYTES: usize = QUEUE_BYTES / 2;
/// How long reserved capacity waits for its result. A later result queues for capacity again.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(3);

/// The capacity for dispersals of one validator.
pub struct DispersalCapacity {
    capacity_bytes: usize,
    capacity: Arc<Semaphore>,
    reservations: Arc<Mutex<BTreeMap<EncodingNumber, OwnedSemaphorePermit>>>,
    was_congested: AtomicBool,
}

impl Default for DispersalCapacity {
    fn default() -> Self {
        Self::new(DISPERSAL_BYTES)
    }
}

impl DispersalCapacity {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            capacity: Semaphore::new(capacity_bytes).into(),
            reservations: Arc::default(),
            was_congested: AtomicBool::default(),
        }
    }

    /// Waits, in order of arrival, for the capacity to disperse a result of `result_bytes`. One whose
    /// shards exceed the capacity is dispersed alone.
    pub async fn acquire_capacity(&self, result_bytes: u64) -> OwnedSemaphorePermit {
        self.acquire_bytes(compute_max_encoded_bytes(result_bytes as usize)).await
    }

    pub async fn acquire_bytes(&self, size_bytes: usize) -> OwnedSemaphorePermit {
        let size_bytes = size_bytes.min(self.capacity_bytes);
        if self.capacity.available_permits() < size_bytes {
            self.record_congestion();
        }
        let permit = self.capacity.clone().acquire_many_owned(size_bytes as u32);
        permit.await.expect("the semaphore stays open")
    }

    /// Keeps `permit` for the upload of encoding `number`, for [`RESERVATION_TIMEOUT`].
    pub fn reserve_capacity(&self, number: EncodingNumber, permit: OwnedSemaphorePermit) {
        // Repeated offers share the first one's timer, which bounds the tasks.
        if self.reservations.lock().insert(number, permit).is_none() {
            let reservations = self.reservations.clone();
            tokio::spawn(async move {
                tokio::time::sleep(RESERVATION_TIMEOUT).await;
                reservations.lock().remove(&number);
            });
        }
    }

    pub fn take_reservation(&self, number: EncodingNumber) -> Option<OwnedSemaphorePermit> {
        self.reservations.lock().remove(&number)
    }

    /// Notes that an upload was delayed or refused, which restarts version 3's upload periods.
    pub fn record_congestion(&self) {
        self.was_congested.store(true, Ordering::Relaxed);
    }

    /// Returns whether congestion was recorded since the last call.
    pub fn take_congestion(&self) -> bool {
        self.was_congested.swap(false, Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;

    const RESULT_BYTES: u64 = 2_000_000;

    #[tokio::test(start_paused = true)]
    async fn unused_reservations_expire_and_waiting_for_them_counts_as_congestion() {
        let (admission, start) = (DispersalCapacity::default(), Instant::now());
        for number in 0..11 {
            admission.reserve_capacity(number, admission.acquire_capacity(RESULT_BYTES).await);
        }
        assert!(!admission.take_congestion());
        let _used_permit = admission.take_reservation(0).unwrap();
        assert!(admission.take_reservation(0).is_none());

        let _permit = admission.acquire_capacity(RESULT_BYTES).await;
        assert_eq!(start.elapsed(), RESERVATION_TIMEOUT);
        assert_eq!([admission.take_congestion(), admission.take_congestion()], [true, false]);
    }
}
