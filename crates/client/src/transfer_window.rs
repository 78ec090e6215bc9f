//! Congestion control for concurrent submissions.
//!
//! Socket buffers hide how much of a request has left, so only the time until its reply shows that
//! the link is full. Without a limit, requests that share a slow link all time out together.

use parking_lot::Mutex;
use std::{ops::RangeInclusive, time::Duration};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Limits the requests in flight to a number at which each takes about `target_latency`.
pub(crate) struct TransferWindow {
    permits: Semaphore,
    /// The permits that exist, free or not.
    size: Mutex<usize>,
    sizes: RangeInclusive<usize>,
    target_latency: Duration,
}

/// Admits one request. Dropping it leaves the window's size unchanged.
pub(crate) struct TransferPermit<'a> {
    permit: SemaphorePermit<'a>,
    window: &'a TransferWindow,
    /// The window's size when the request started.
    start_size: usize,
}

impl TransferWindow {
    /// It starts with the smallest of `sizes`.
    pub fn new(sizes: RangeInclusive<usize>, target_latency: Duration) -> Self {
        let size = *sizes.start();
        Self { permits: Semaphore::new(size), size: Mutex::new(size), sizes, target_latency }
    }

    /// Admits callers in the order of their calls.
    pub async fn acquire_permit(&self) -> TransferPermit<'_> {
        let permit = self.permits.acquire().await.expect("the semaphore stays open");
        TransferPermit { permit, window: self, start_size: *self.size.lock() }
    }
}

impl TransferPermit<'_> {
    /// Resizes the window after a reply. Returns false if even the smallest window is too slow.
    pub fn record_latency(self, latency: Duration) -> bool {
        let Self { permit, window, start_size } = self;
        let mut size = window.size.lock();
        // `latency` shows the queue of the earlier size. Unscaled, it makes the window swing between its
        // bounds (journal/fee-pacing.md).
        if latency * *size as u32 > window.target_latency * start_size as u32 {
            if *size == *window.sizes.start() {
                return false;
            }
            *size -= 1;
            permit.forget();
        } else if *size < *window.sizes.end() {
            *size += 1;
            window.permits.add_permits(1);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn size_follows_the_latency_within_its_bounds() {
        let window = TransferWindow::new(1..=3, Duration::from_secs(2));
        for (latency_s, expected_size, is_adjustable) in
            [(1, 2, true), (1, 3, true), (1, 3, true), (3, 2, true), (3, 1, true), (3, 1, false)]
        {
            let permit = window.acquire_permit().await;
            assert_eq!(permit.record_latency(Duration::from_secs(latency_s)), is_adjustable);
            assert_eq!(window.permits.available_permits(), expected_size);
        }
    }
}
