//! Limits the requests that the queues of one holder have in flight.
//!
//! A fast link to a distant holder needs many. On a slower one they would only share its rate, until
//! the transfer budget cancels them (journal/bugs/upload-repeats-shards-on-office-link.md).

use crate::ReplyError;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

/// A faster upload adds a request, and one of twice this time removes one.
const FAST_UPLOAD_TIME: Duration = Duration::from_secs(1);

pub(super) struct HolderWindow {
    permits: Semaphore,
    /// From 1 to `max_request_count`.
    request_count: Mutex<usize>,
    max_request_count: usize,
    timeouts: Notify,
}

impl HolderWindow {
    pub fn new(max_request_count: usize) -> Self {
        let (permits, request_count) = (Semaphore::new(1), Mutex::new(1));
        Self { permits, request_count, max_request_count, timeouts: Notify::new() }
    }

    /// Fails if another request times out meanwhile, because each would wait for its own timeout in turn.
    pub async fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, ReplyError> {
        tokio::select! {
            biased;
            () = self.timeouts.notified() => Err(ReplyError::Timeout),
            permit = self.permits.acquire() => Ok(permit.expect("the semaphore stays open")),
        }
    }

    /// `outcome` has the duration of the upload, if the holder lacked any shard.
    pub fn release_permit(
        &self,
        permit: SemaphorePermit,
        outcome: &Result<Option<Duration>, ReplyError>,
    ) {
        let is_timeout = *outcome == Err(ReplyError::Timeout);
        if is_timeout {
            self.timeouts.notify_waiters();
        }
        let (upload_time, mut count) = (outcome.clone().ok().flatten(), self.request_count.lock());
        if (is_timeout || upload_time > Some(2 * FAST_UPLOAD_TIME)) && *count > 1 {
            *count -= 1;
            permit.forget();
        } else if upload_time.is_some_and(|time| time < FAST_UPLOAD_TIME)
            && *count < self.max_request_count
        {
            *count += 1;
            self.permits.add_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn only_fast_uploads_add_requests_and_slow_ones_remove_them() {
        let window = HolderWindow::new(3);
        let upload_times_ms =
            [Some(1500), None, Some(100), Some(100), Some(100), Some(2500), Some(2500), Some(2500)];
        for (upload_ms, expected) in upload_times_ms.into_iter().zip([1, 1, 2, 3, 3, 2, 1, 1]) {
            let permit = window.acquire_permit().await.unwrap();
            window.release_permit(permit, &Ok(upload_ms.map(Duration::from_millis)));
            assert_eq!(window.permits.available_permits(), expected, "after {upload_ms:?} ms");
        }
    }

    #[tokio::test]
    async fn a_timeout_ends_the_waiting_requests_and_no_later_one() {
        let window = HolderWindow::new(3);
        let permit = window.acquire_permit().await.unwrap();
        let mut waiting = Box::pin(window.acquire_permit());
        assert!((&mut waiting).now_or_never().is_none());
        window.release_permit(permit, &Err(ReplyError::Timeout));
        assert_eq!(waiting.await.err(), Some(ReplyError::Timeout));
        assert!(window.acquire_permit().await.is_ok());
    }
}
