//! View timeouts, and their growth while the network is too slow for them.
//!
//! The library's timeouts are fixed. Short ones skip crashed leaders quickly, but once a view takes
//! longer than they allow, every view is abandoned and nothing is ever final. The engine therefore
//! runs on a clock whose rate halves after several abandoned views and recovers with progress.

use crate::Runtime;
use crate::wrapped_context::{Interceptor, WrappedContext};
use commonware_runtime::{BlobVersion, Error, Storage};
use parking_lot::Mutex;
use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

/// The time beyond the block interval within which a leader's proposal must arrive.
const PROPOSAL_MARGIN: Duration = Duration::from_millis(600);
/// Slow certificates without a finalization after which timeouts double. If a third of the leaders
/// stall, about one view in 700 starts such a run.
const SLOW_CERTIFICATE_COUNT_PER_DOUBLING: u32 = 6;
const FINALIZATION_COUNT_PER_HALVING: u32 = 64;
const MAX_DOUBLING_COUNT: u32 = 5;

pub(crate) struct ViewTimeouts {
    /// The time for building a payload that leaves enough of `leader` to send the block.
    pub payload: Duration,
    pub leader: Duration,
    pub certification: Duration,
    /// The silence after which a leader is skipped without waiting.
    pub inactivity: Duration,
    pub nullify_retry: Duration,
}

impl ViewTimeouts {
    pub fn new(block_interval: Duration) -> Self {
        // Validators may crash up to one interval into the first view that times out. Two leader
        // timeouts later they have been silent for `block_interval` + 2 x `PROPOSAL_MARGIN`, less
        // a hop, so a shorter `inactivity` spares a third timeout. The library requires
        // leader < certification < inactivity.
        let leader = block_interval + PROPOSAL_MARGIN;
        Self {
            payload: block_interval / 4 + PROPOSAL_MARGIN * 3 / 5,
            leader,
            certification: leader + PROPOSAL_MARGIN * 3 / 4,
            inactivity: leader + PROPOSAL_MARGIN * 5 / 6,
            nullify_retry: leader / 2,
        }
    }
}

/// The engine's clock, which runs at 2^-`doubling_count` of real time.
pub(crate) struct TimeoutScale {
    leader_timeout: Duration,
    state: Mutex<ScaleState>,
}

struct ScaleState {
    doubling_count: u32,
    /// The real time of the last certificate.
    real_anchor: SystemTime,
    /// The engine's time at `real_anchor`.
    engine_anchor: SystemTime,
    slow_certificate_count: u32,
    finalization_count: u32,
}

impl TimeoutScale {
    pub fn new(timeouts: &ViewTimeouts, now: SystemTime) -> Self {
        let state = ScaleState {
            doubling_count: 0,
            real_anchor: now,
            engine_anchor: now,
            slow_certificate_count: 0,
            finalization_count: 0,
        };
        Self { leader_timeout: timeouts.leader, state: state.into() }
    }

    /// Adjusts the rate and returns the number of doublings. Only certificates count, so timeouts
    /// do not grow while there is no quorum.
    pub fn record_certificate(&self, is_finalization: bool, now: SystemTime) -> u32 {
        let mut state = self.state.lock();
        let elapsed = state.get_engine_elapsed(now);
        state.engine_anchor += elapsed;
        state.real_anchor = now;
        if is_finalization {
            state.slow_certificate_count = 0;
            state.finalization_count += 1;
        } else if elapsed >= self.leader_timeout * 3 / 4 {
            state.slow_certificate_count += 1;
        }
        if state.slow_certificate_count == SLOW_CERTIFICATE_COUNT_PER_DOUBLING {
            state.change_doubling_count(1);
        } else if state.finalization_count == FINALIZATION_COUNT_PER_HALVING {
            state.change_doubling_count(-1);
        }
        state.doubling_count
    }
}

impl ScaleState {
    /// Returns the engine time since the anchor. If the system clock was set back, the anchor
    /// follows it, so that timeouts keep running.
    fn get_engine_elapsed(&mut self, now: SystemTime) -> Duration {
        self.real_anchor = self.real_anchor.min(now);
        now.duration_since(self.real_anchor).unwrap_or_default() / (1 << self.doubling_count)
    }

    fn change_doubling_count(&mut self, change: i32) {
        self.doubling_count =
            self.doubling_count.saturating_add_signed(change).min(MAX_DOUBLING_COUNT);
        (self.slow_certificate_count, self.finalization_count) = (0, 0);
    }
}

impl Interceptor for TimeoutScale {
    fn to_local_time(&self, inner_time: SystemTime) -> SystemTime {
        let mut state = self.state.lock();
        state.engine_anchor + state.get_engine_elapsed(inner_time)
    }

    fn to_inner_duration(&self, local_duration: Duration) -> Duration {
        local_duration.saturating_mul(1 << self.state.lock().doubling_count)
    }
}

impl<E: Runtime> Storage for WrappedContext<E, TimeoutScale> {
    type Blob = E::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(E::Blob, u64, BlobVersion), Error> {
        self.inner.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}
