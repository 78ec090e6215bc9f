//! Timeouts that a reply extends for as long as its bytes arrive.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{pin::pin, time::Duration};
use tokio::time::{error::Elapsed, timeout};

/// A slower reply counts as silence, so that a validator cannot extend a timeout without bound.
const MIN_BYTES_PER_S: f64 = 4096.0;
/// Bounds how long one validator can delay the repetition of a transaction.
const MAX_PERIOD_COUNT: usize = 8;

tokio::task_local! {
    static COUNTERS: Vec<ByteCounter>;
}

/// Counts the bytes of the replies that a future receives.
#[derive(Clone, Default)]
pub(crate) struct ByteCounter(Arc<AtomicUsize>);

impl ByteCounter {
    pub async fn count_bytes<T>(&self, future: impl Future<Output = T>) -> T {
        let mut counters = COUNTERS.try_with(Vec::clone).unwrap_or_default();
        counters.push(self.clone());
        COUNTERS.scope(counters, future).await
    }

    /// Returns the count and resets it.
    pub fn take_count(&self) -> usize {
        self.0.swap(0, Relaxed)
    }

    /// Returns whether the count exceeds [`MIN_BYTES_PER_S`] over `period`, and resets it.
    pub fn take_progress(&self, period: Duration) -> bool {
        self.take_count() as f64 > MIN_BYTES_PER_S * period.as_secs_f64()
    }
}

pub(crate) fn record_received_bytes(byte_count: usize) {
    let _ = COUNTERS.try_with(|counters| {
        counters.iter().for_each(|counter| _ = counter.0.fetch_add(byte_count, Relaxed));
    });
}

/// Extends `period` by the time to send `size_bytes`, whose progress socket buffers hide.
pub(crate) fn compute_upload_timeout(period: Duration, size_bytes: usize) -> Duration {
    let transfer_time = Duration::from_secs_f64(size_bytes as f64 / MIN_BYTES_PER_S);
    period.saturating_add(transfer_time).min(period.saturating_mul(MAX_PERIOD_COUNT as u32))
}

/// Runs `request` until it completes, or until a `period` passes without progress of its reply.
pub async fn run_with_idle_timeout<T>(
    period: Duration,
    request: impl Future<Output = T>,
) -> Result<T, Elapsed> {
    let counter = ByteCounter::default();
    let mut request = pin!(counter.count_bytes(request));
    loop {
        let result = timeout(period, &mut request).await;
        if result.is_ok() || !counter.take_progress(period) {
            return result;
        }
    }
}
