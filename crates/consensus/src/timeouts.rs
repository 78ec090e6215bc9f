//! View timeouts, and their growth while the network or the disk is too slow for them.
//!
//! The library's timeouts are fixed. Short ones skip stalling leaders quickly, but once a view takes
//! longer than they allow, every view is abandoned and nothing is ever final. The engine therefore
//! runs on a clock whose rate halves after several abandoned views and recovers with progress.
//!
//! On a slow disk those views would take minutes, so the rate also follows the disk's latency. No
//! peer, crash or partition affects that measurement.

use crate::Runtime;
use crate::wrapped_context::{Interceptor, WrappedContext};
use commonware_runtime::{BlobVersion, Error, Storage};
use parking_lot::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};
use std::{mem::replace, ops::RangeInclusive, sync::Arc};
use tokio::sync::Notify;

/// The time beyond the block interval within which a leader's proposal must arrive.
const PROPOSAL_MARGIN: Duration = Duration::from_millis(600);
/// The time beyond the block interval within which a proposal must be notarized. With f validators
/// down that needs the slowest of the others, and abandoning its view only repeats the wait.
const NOTARIZATION_MARGIN: Duration = Duration::from_millis(1750);
/// Slow certificates without a finalization after which timeouts double. If a third of the leaders
/// stall, about one view in 700 starts such a run.
const SLOW_CERTIFICATE_COUNT_PER_DOUBLING: u32 = 6;
const FINALIZATION_COUNT_PER_HALVING: u32 = 64;
/// The weight of a finalization within a quarter of the leader timeout after the previous one.
const FAST_FINALIZATION_WEIGHT: u32 = 16;
const MAX_DOUBLING_COUNT: u32 = 5;
/// Creating a view's journal file takes three syncs, and a proposal follows about ten.
const FILE_CREATION_COUNT_PER_LEADER_TIMEOUT: u32 = 4;

pub(crate) struct ViewTimeouts {
    /// The time for building a payload that leaves enough of `leader` to send the block.
    pub payload: Duration,
    pub leader: Duration,
    pub certification: Duration,
    pub nullify_retry: Duration,
}

impl ViewTimeouts {
    pub fn new(block_interval: Duration) -> Self {
        let leader = block_interval + PROPOSAL_MARGIN;
        Self {
            payload: block_interval / 4 + PROPOSAL_MARGIN * 3 / 5,
            leader,
            certification: block_interval + NOTARIZATION_MARGIN,
            nullify_retry: leader / 2,
        }
    }
}

/// The engine's clock, which runs at 2^-(number of doublings) of real time.
pub(crate) struct TimeoutScale {
    leader_timeout: Duration,
    state: Mutex<ScaleState>,
    jump_signal: Notify,
}

struct ScaleState {
    /// The doublings that slow certificates have caused.
    network_doubling_count: u32,
    /// The doublings that the disk's latency requires.
    disk_doubling_count: u32,
    real_anchor: SystemTime,
    /// The engine's time at `real_anchor`.
    engine_anchor: SystemTime,
    /// The real time of the last certificate.
    certificate_time: SystemTime,
    /// The real time of the last finalization.
    finalization_time: SystemTime,
    last_creation_duration: Duration,
    slow_certificate_count: u32,
    finalization_count: u32,
}

impl TimeoutScale {
    pub fn new(leader_timeout: Duration, now: SystemTime) -> Self {
        let state = ScaleState {
            network_doubling_count: 0,
            disk_doubling_count: 0,
            real_anchor: now,
            engine_anchor: now,
            certificate_time: now,
            finalization_time: now,
            last_creation_duration: Duration::ZERO,
            slow_certificate_count: 0,
            finalization_count: 0,
        };
        Self { leader_timeout, state: state.into(), jump_signal: Notify::new() }
    }

    /// Adjusts the rate and returns the number of doublings. Only certificates count, so timeouts
    /// do not grow while there is no quorum.
    pub fn record_certificate(&self, is_finalization: bool, now: SystemTime) -> u32 {
        let previous_time = replace(&mut self.state.lock().certificate_time, now);
        let is_slow = self.is_slow(previous_time, now);
        let fast_interval = self.to_inner_duration(self.leader_timeout / 4);
        let mut state = self.move_anchor(now);
        if is_finalization {
            let is_fast = now < replace(&mut state.finalization_time, now) + fast_interval;
            state.slow_certificate_count = 0;
            state.finalization_count += if is_fast { FAST_FINALIZATION_WEIGHT } else { 1 };
        } else if is_slow {
            state.slow_certificate_count += 1;
        }
        if state.slow_certificate_count == SLOW_CERTIFICATE_COUNT_PER_DOUBLING {
            state.network_doubling_count = MAX_DOUBLING_COUNT.min(state.get_doubling_count() + 1);
            (state.slow_certificate_count, state.finalization_count) = (0, 0);
        } else if state.finalization_count >= FINALIZATION_COUNT_PER_HALVING {
            state.network_doubling_count = state.network_doubling_count.saturating_sub(1);
            state.finalization_count = 0;
        }
        state.get_doubling_count()
    }

    /// Undoes the doublings of slow certificates. Without connections to a quorum, views can end
    /// through relayed certificates, but no timeout is long enough to finalize one.
    pub fn reset_network_doublings(&self, now: SystemTime) {
        let mut state = self.move_anchor(now);
        (state.network_doubling_count, state.slow_certificate_count) = (0, 0);
    }

    /// Follows the faster of the last two creations, so that a single stall changes nothing and a
    /// single fast one restores the rate.
    fn record_file_creation(&self, start_time: SystemTime, now: SystemTime) {
        let duration = now.duration_since(start_time).unwrap_or_default();
        tracing::debug!(duration_ms = duration.as_millis(), "created a journal file");
        let mut state = self.move_anchor(now);
        let duration = duration.min(replace(&mut state.last_creation_duration, duration));
        let required_timeout = duration * FILE_CREATION_COUNT_PER_LEADER_TIMEOUT;
        state.disk_doubling_count = (0..MAX_DOUBLING_COUNT)
            .find(|count| self.leader_timeout * (1 << count) >= required_timeout)
            .unwrap_or(MAX_DOUBLING_COUNT);
    }

    /// Returns whether three quarters of the leader timeout lie between two real times.
    pub fn is_slow(&self, start_time: SystemTime, now: SystemTime) -> bool {
        now >= start_time + self.to_inner_duration(self.leader_timeout * 3 / 4)
    }

    /// Returns the engine time by which a view that has begun by `now` needs its proposal.
    pub fn get_leader_deadline(&self, now: SystemTime) -> SystemTime {
        self.to_local_time(now) + self.leader_timeout
    }

    /// Sets the clock forward to `engine_time`, and fires the timers that this passes.
    pub fn advance_clock(&self, engine_time: SystemTime, now: SystemTime) {
        let mut state = self.move_anchor(now);
        state.engine_anchor = state.engine_anchor.max(engine_time);
        self.jump_signal.notify_waiters();
    }

    /// Returns the state with its anchor at `now`.
    fn move_anchor(&self, now: SystemTime) -> MutexGuard<'_, ScaleState> {
        let mut state = self.state.lock();
        let elapsed = state.get_engine_elapsed(now);
        state.engine_anchor += elapsed;
        state.real_anchor = now;
        state
    }
}

impl ScaleState {
    fn get_doubling_count(&self) -> u32 {
        self.network_doubling_count.max(self.disk_doubling_count)
    }

    /// Returns the engine time since the anchor.
    fn get_engine_elapsed(&self, now: SystemTime) -> Duration {
        now.duration_since(self.real_anchor).unwrap_or_default() / (1 << self.get_doubling_count())
    }
}

impl Interceptor for TimeoutScale {
    /// Gives the certificate resolver a clock that equals the real one. It sleeps until times of
    /// the network's rate limiter, so a clock ahead would make it spin, and one behind stall it.
    fn select_for_child(self: Arc<Self>, label: &str) -> Arc<Self> {
        match label {
            "resolver" => Self::new(self.leader_timeout, SystemTime::UNIX_EPOCH).into(),
            _ => self,
        }
    }

    fn to_local_time(&self, inner_time: SystemTime) -> SystemTime {
        let state = self.state.lock();
        state.engine_anchor + state.get_engine_elapsed(inner_time)
    }

    fn to_inner_duration(&self, local_duration: Duration) -> Duration {
        local_duration.saturating_mul(1 << self.state.lock().get_doubling_count())
    }

    async fn wait_for_jump(self: Arc<Self>, local_time: SystemTime) {
        loop {
            let jump = self.jump_signal.notified();
            if self.state.lock().engine_anchor >= local_time {
                return;
            }
            jump.await;
        }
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
        let start_time = self.inner.current();
        let (file, length, version) = self.inner.open_versioned(partition, name, versions).await?;
        if length == 0 {
            self.interceptor.record_file_creation(start_time, self.inner.current());
        }
        Ok((file, length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}
