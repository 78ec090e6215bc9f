//! Whether a query goes to another validator while a reply is arriving.
//!
//! Copies of a large reply would share the client's link. But a Byzantine validator can send bytes
//! slowly in place of a small reply, so another validator must first confirm that it is large.

use crate::{progress::ByteCounter, query::HEDGE_DELAY};
use std::time::Duration;
use tokio::time::Instant;

/// The size limit of the reply to a [`Hedge::Probe`].
pub(crate) const MAX_PROBE_BYTES: usize = 64 << 10;
/// The time between two requests for a large reply that keeps arriving.
const LARGE_REPLY_HEDGE_DELAY: Duration = Duration::from_secs(15);

/// The next request of a query.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Hedge {
    Full,
    Probe,
    None,
}

pub(crate) struct HedgePolicy {
    /// Counts the bytes of the query's replies since `sample_time`.
    counter: ByteCounter,
    sample_time: Instant,
    is_arriving: bool,
    /// Set once the reply is known to be large.
    next_full_time: Option<Instant>,
}

impl HedgePolicy {
    pub fn new(counter: ByteCounter) -> Self {
        Self { counter, sample_time: Instant::now(), is_arriving: false, next_full_time: None }
    }

    /// Records that a validator's reply exceeds [`MAX_PROBE_BYTES`].
    pub fn record_large_reply(&mut self) {
        self.next_full_time.get_or_insert(Instant::now() + LARGE_REPLY_HEDGE_DELAY);
    }

    pub fn choose_hedge(&mut self, has_pending_attempt: bool) -> Hedge {
        let now = Instant::now();
        if now >= self.sample_time + HEDGE_DELAY {
            (self.is_arriving, self.sample_time) = (self.counter.take_progress(HEDGE_DELAY), now);
        }
        match self.next_full_time {
            _ if !(self.is_arriving && has_pending_attempt) => Hedge::Full,
            None => Hedge::Probe,
            Some(time) if now < time => Hedge::None,
            Some(_) => {
                self.next_full_time = Some(now + LARGE_REPLY_HEDGE_DELAY);
                Hedge::Full
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::progress::record_received_bytes;

    #[tokio::test(start_paused = true)]
    async fn only_a_large_reply_that_is_arriving_delays_a_hedge_and_not_indefinitely() {
        let counter = ByteCounter::default();
        let mut policy = HedgePolicy::new(counter.clone());
        let choose_after = async |policy: &mut HedgePolicy, delay_s, byte_count| {
            tokio::time::advance(Duration::from_secs(delay_s)).await;
            counter.count_bytes(async { record_received_bytes(byte_count) }).await;
            policy.choose_hedge(true)
        };
        assert_eq!(choose_after(&mut policy, 1, 100).await, Hedge::Full);
        assert_eq!(choose_after(&mut policy, 1, 1 << 20).await, Hedge::Probe);
        policy.record_large_reply();
        for (delay_s, byte_count, expected) in [
            (14, 1 << 20, Hedge::None),
            (1, 1 << 20, Hedge::Full),
            (1, 1 << 20, Hedge::None),
            (1, 100, Hedge::Full),
        ] {
            assert_eq!(choose_after(&mut policy, delay_s, byte_count).await, expected);
        }
    }
}
