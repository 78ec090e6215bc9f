//! Shares the HTTP runtime's threads among the groups of a [`SourceQuota`].
//!
//! The runtime schedules tasks, so an address would get a share for each of its connections. Instead
//! each poll of a connection needs a permit of its group. That covers all work outside the work
//! queues, such as parsing, credentials and decoding, except for a new connection's first polls.

use super::fairness::SourceQuota;
use std::cell::{Cell, RefCell};
use std::{pin::Pin, sync::Arc, task::Poll};
use tokio_util::sync::CancellationToken;

tokio::task_local! {
    /// The current connection's number of [`PollExemption`]s.
    static EXEMPTION_COUNT: Cell<usize>;
    /// The current connection's last argument of [`register_eviction`].
    static EVICTION: RefCell<CancellationToken>;
}

/// While it exists, the current connection is polled without a permit. Each wait in a queue that
/// groups share needs one: its head would otherwise block the queue while it waits for a permit.
pub(crate) struct PollExemption(());

impl PollExemption {
    pub fn new() -> Self {
        let _ = EXEMPTION_COUNT.try_with(|count| count.set(count.get() + 1));
        Self(())
    }
}

impl Drop for PollExemption {
    fn drop(&mut self) {
        let _ = EXEMPTION_COUNT.try_with(|count| count.set(count.get() - 1));
    }
}

/// Once `eviction` is cancelled, the current connection gets one poll without a permit, in which it
/// frees the memory that another group waits for.
pub(super) fn register_eviction(eviction: &CancellationToken) {
    let _ = EVICTION.try_with(|token| token.replace(eviction.clone()));
}

/// Runs `connection`, each poll of it with a permit of the quota that `get_quota` returns, if any.
pub(super) async fn poll_with_permits<T>(
    mut connection: Pin<&mut impl Future<Output = T>>,
    get_quota: impl Fn() -> Option<Arc<SourceQuota>>,
) -> T {
    let run_connection = async move {
        loop {
            let poll = if EXEMPTION_COUNT.with(Cell::get) == 0
                && let Some(quota) = get_quota()
            {
                let eviction = EVICTION.with(|token| token.borrow().clone());
                let permits = eviction.run_until_cancelled(quota.acquire_poll_permits()).await;
                if permits.is_none() {
                    EVICTION.with(RefCell::take);
                }
                // Held across a yield, the permits bound the group's polls per scheduler round.
                tokio::task::yield_now().await;
                futures::poll!(&mut connection)
            } else {
                futures::poll!(&mut connection)
            };
            match poll {
                Poll::Ready(output) => return output,
                // `connection` has registered this task's waker.
                Poll::Pending => futures::pending!(),
            }
        }
    };
    EXEMPTION_COUNT.scope(Cell::new(0), EVICTION.scope(RefCell::default(), run_connection)).await
}
