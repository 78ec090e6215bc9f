//! Shares the API's threads equally among source addresses.
//!
//! A fixed request rate cannot suit both one worker and 2,000 behind one address. Instead an
//! address may use all idle capacity, but holds only a few positions in each queue, so the others
//! wait for a few of its tasks however many it sends.

use super::ApiError;
use axum::http::StatusCode;
use std::{num::NonZeroUsize, sync::Arc};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The concurrent requests of one address: a long poll and a submission for each of 2,048 workers.
const MAX_SOURCE_REQUEST_COUNT: usize = 4096;

/// The kinds of work that have their own threads.
#[derive(Clone, Copy)]
pub enum WorkKind {
    /// The admission of claims, which race a deadline that a backlog here would not pause.
    ClaimAdmission,
    Admission,
    SmallProof,
    LargeProof,
    Relay,
}

/// Returns the number of threads of each [`WorkKind`].
pub fn count_work_threads(thread_count: NonZeroUsize) -> [usize; 5] {
    let count = thread_count.get();
    [count, count, count, count.div_ceil(2), count]
}

/// One semaphore per [`WorkKind`], with a permit for each of its threads.
fn create_thread_permits(thread_count: NonZeroUsize) -> [Semaphore; 5] {
    count_work_threads(thread_count).map(Semaphore::new)
}

/// What the connections of one address share. It is an extension of each of their requests.
pub struct SourceQuota {
    requests: Semaphore,
    queue_positions: [Semaphore; 5],
}

impl SourceQuota {
    pub fn new(thread_count: NonZeroUsize) -> Self {
        Self {
            requests: Semaphore::new(MAX_SOURCE_REQUEST_COUNT),
            queue_positions: create_thread_permits(thread_count),
        }
    }

    /// Returns the permit that a request holds until its reply, or refuses it without waiting.
    pub fn admit_request(&self) -> Result<SemaphorePermit<'_>, ApiError> {
        self.requests.try_acquire().map_err(|_| {
            let reason = format!(
                "this address is at its limit of {MAX_SOURCE_REQUEST_COUNT} concurrent requests"
            );
            ApiError(StatusCode::TOO_MANY_REQUESTS, reason)
        })
    }
}

/// A first-in, first-out queue for the threads of each [`WorkKind`].
pub struct WorkQueues([Arc<Semaphore>; 5]);

impl WorkQueues {
    pub fn new(thread_count: NonZeroUsize) -> Self {
        Self(create_thread_permits(thread_count).map(Arc::new))
    }

    pub async fn run_task<T: Send + 'static>(
        &self,
        kind: WorkKind,
        quota: &SourceQuota,
        task: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let _position = quota.queue_positions[kind as usize].acquire().await;
        // The task owns the permit, because it outlives a request that is cancelled.
        let permit = self.0[kind as usize].clone().acquire_owned().await;
        let run_with_permit = move || {
            let _permit = permit;
            task()
        };
        tokio::task::spawn_blocking(run_with_permit).await.map_err(ApiError::from_unavailable)?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, future::join_all};

    #[test]
    fn a_request_beyond_the_limit_is_refused_until_another_ends() {
        let quota = SourceQuota::new(NonZeroUsize::MIN);
        let mut permits =
            Vec::from_iter((0..MAX_SOURCE_REQUEST_COUNT).map(|_| quota.admit_request().unwrap()));
        assert_eq!(quota.admit_request().unwrap_err().0, StatusCode::TOO_MANY_REQUESTS);
        permits.pop();
        assert!(quota.admit_request().is_ok());
    }

    #[tokio::test]
    async fn a_backlog_of_one_address_delays_another_by_one_task() {
        let queues = WorkQueues::new(NonZeroUsize::MIN);
        let quotas = [(); 2].map(|()| SourceQuota::new(NonZeroUsize::MIN));
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut tasks = join_all([0, 0, 0, 0, 1].map(|source_index| {
            let sender = sender.clone();
            let record_source = move || Ok(sender.send(source_index));
            queues.run_task(WorkKind::Admission, &quotas[source_index], record_source)
        }));
        let busy_thread = queues.0[WorkKind::Admission as usize].acquire().await;
        assert!((&mut tasks).now_or_never().is_none());
        drop(busy_thread);
        tasks.await;
        assert_eq!(Vec::from_iter(receiver.try_iter()), [0, 1, 0, 0, 0]);
    }
}
