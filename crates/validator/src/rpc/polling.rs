//! Shares the HTTP runtime's threads among the groups of a [`SourceQuota`].
//!
//! The runtime schedules tasks, so an address would get a share for each of its connections. Instead
//! each poll of a connection needs a permit of its group. That covers all work outside the work
//! queues: TLS handshakes, parsing, credentials and decoding.

use super::fairness::SourceQuota;
use std::{cell::Cell, pin::Pin, sync::Arc, task::Poll};

tokio::task_local! {
    /// The current connection's number of [`PollExemption`]s.
    static EXEMPTION_COUNT: Cell<usize>;
}

/// While it exists, the current connection is polled without a permit. A request in a work queue
/// would otherwise keep that queue's thread idle while it waits for one.
pub(super) struct PollExemption(());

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

/// Runs `connection`, each poll of it with a permit of the quota that `get_quota` returns.
pub(super) async fn poll_with_permits<T>(
    mut connection: Pin<&mut impl Future<Output = T>>,
    get_quota: impl Fn() -> Arc<SourceQuota>,
) -> T {
    let run_connection = async move {
        loop {
            let poll = if EXEMPTION_COUNT.with(Cell::get) > 0 {
                futures::poll!(&mut connection)
            } else {
                let quota = get_quota();
                let _permits = quota.acquire_poll_permits().await;
                // Held across a yield, the permits bound the group's polls per scheduler round.
                tokio::task::yield_now().await;
                futures::poll!(&mut connection)
            };
            match poll {
                Poll::Ready(output) => return output,
                // `connection` has registered this task's waker.
                Poll::Pending => futures::pending!(),
            }
        }
    };
    EXEMPTION_COUNT.scope(Cell::new(0), run_connection).await
}
