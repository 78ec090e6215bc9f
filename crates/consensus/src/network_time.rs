//! The time of block timestamps: the median of the validators' wall clocks.
//!
//! Timers use the runtime's monotonic clock. The wall clock is read only here, and at most f wrong
//! ones cannot move the median outside the range of the correct ones.

use crate::committee::{Committee, PeerKey};
use crate::runtime::WallClock;
use commonware_utils::SystemTimeExt;
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// A validator votes only for a timestamp within this distance of the central times.
const MAX_TIMESTAMP_ERROR_MS: u64 = 60_000;
/// Within this distance of the median the local clock is used, because it has no network delay.
const MAX_LOCAL_ERROR_MS: u64 = 1000;
/// The offset above which the status and the log report the local clock.
pub const MAX_CLOCK_OFFSET_MS: u64 = 10_000;

/// Peers send a reading every 1 to 1.5 s, so an older one is from a peer that is down or disconnected.
const MAX_READING_AGE_MS: u64 = 5000;

struct ClockReading {
    unix_time_ms: u64,
    /// The local monotonic time of arrival, which a step of the local wall clock does not affect.
    arrival_ms: u64,
}

/// The latest clock reading of each peer.
#[derive(Default)]
pub(crate) struct PeerClocks {
    readings: Mutex<BTreeMap<PeerKey, ClockReading>>,
}

impl PeerClocks {
    pub fn record_reading(&self, peer: PeerKey, unix_time_ms: u64, clock: &impl WallClock) {
        let arrival_ms = clock.current().epoch_millis();
        self.readings.lock().insert(peer, ClockReading { unix_time_ms, arrival_ms });
    }

    /// Returns the network time in Unix milliseconds.
    pub fn get_network_time_ms(&self, committee: &Committee, clock: &impl WallClock) -> u64 {
        let (times_ms, local_ms) =
            (self.list_central_times_ms(committee, clock), clock.get_unix_time_ms());
        let median_ms = times_ms[times_ms.len() / 2];
        if median_ms.abs_diff(local_ms) > MAX_LOCAL_ERROR_MS { median_ms } else { local_ms }
    }

    /// Returns the time for a leader's block: the network time, unless views have failed since the
    /// parent. The first round of leaders then continues from `parent_ms`, which a quorum has
    /// accepted, and each further round tries the next central time.
    pub fn get_proposal_time_ms(
        &self,
        committee: &Committee,
        clock: &impl WallClock,
        parent_ms: u64,
        failed_view_count: u64,
    ) -> u64 {
        let network_ms = self.get_network_time_ms(committee, clock);
        let times_ms = self.list_central_times_ms(committee, clock);
        let time_ms = match failed_view_count as usize / committee.validators.0.len() {
            _ if failed_view_count == 0 => None,
            0 => times_ms.iter().min_by_key(|time_ms| time_ms.abs_diff(parent_ms)),
            round_count => times_ms.get((round_count - 1) % times_ms.len()),
        };
        let is_distinct = |time_ms: &u64| time_ms.abs_diff(network_ms) > MAX_TIMESTAMP_ERROR_MS / 2;
        time_ms.copied().filter(is_distinct).unwrap_or(network_ms)
    }

    /// Returns the time within the range of the central times that is nearest to `timestamp_ms`.
    pub fn get_nearest_time_ms(
        &self,
        committee: &Committee,
        clock: &impl WallClock,
        timestamp_ms: u64,
    ) -> u64 {
        let times_ms = self.list_central_times_ms(committee, clock);
        timestamp_ms.clamp(times_ms[0], times_ms[times_ms.len() - 1])
    }

    /// Returns the clocks of `committee` without the f lowest and the f highest, ascending, or only
    /// the local wall time without readings from a quorum, this validator included. Validators with
    /// different peers have different medians, but the median of a connected quorum is among the
    /// central times of each of its members.
    ///
    /// Old readings count only if the recent ones are no quorum: a restarted validator lacks them,
    /// and would compute another median.
    fn list_central_times_ms(&self, committee: &Committee, clock: &impl WallClock) -> Vec<u64> {
        let (local_ms, monotonic_ms) = (clock.get_unix_time_ms(), clock.current().epoch_millis());
        let readings = self.readings.lock();
        let list_times_ms = |max_age_ms| {
            let peer_times_ms = (readings.iter())
                .filter(|(peer, _)| committee.find_participant(peer).is_some())
                .filter_map(|(_, reading)| {
                    let age_ms = monotonic_ms.saturating_sub(reading.arrival_ms);
                    (age_ms <= max_age_ms).then(|| reading.unix_time_ms.saturating_add(age_ms))
                });
            Vec::from_iter(peer_times_ms.chain([local_ms]))
        };
        let mut candidates = [MAX_READING_AGE_MS, u64::MAX].into_iter().map(list_times_ms);
        let quorum_count = committee.validators.get_quorum_count();
        let Some(mut times_ms) = candidates.find(|times_ms| times_ms.len() >= quorum_count) else {
            return vec![local_ms];
        };
        times_ms.sort_unstable();
        let faulty_count = committee.validators.get_max_faulty_count();
        times_ms[faulty_count..times_ms.len() - faulty_count].to_vec()
    }
}

/// Returns `time_ms - other_ms`, saturated.
pub(crate) fn subtract_times(time_ms: u64, other_ms: u64) -> i64 {
    (i128::from(time_ms) - i128::from(other_ms)).clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// Returns the timestamp for a child of a block with timestamp `parent_ms`. It decreases only if
/// the parent's is too far ahead, which takes more than f wrong clocks.
pub(crate) fn choose_timestamp(parent_ms: u64, now_ms: u64) -> u64 {
    let is_parent_wrong = parent_ms.saturating_sub(now_ms) > MAX_TIMESTAMP_ERROR_MS;
    if is_parent_wrong { now_ms } else { now_ms.max(parent_ms) }
}

/// Returns whether a validator at network time `now_ms` votes for `timestamp_ms`.
pub(crate) fn is_timestamp_acceptable(timestamp_ms: u64, parent_ms: u64, now_ms: u64) -> bool {
    // Half the limit, so that a voter whose time is ahead of the leader's accepts its decrease.
    let may_decrease = parent_ms.saturating_sub(now_ms) > MAX_TIMESTAMP_ERROR_MS / 2;
    let is_accurate = timestamp_ms.abs_diff(now_ms) <= MAX_TIMESTAMP_ERROR_MS;
    // A leader whose time is behind this validator's repeats such a parent's.
    let repeats_future_parent = timestamp_ms == parent_ms && parent_ms > now_ms;
    is_accurate && (timestamp_ms >= parent_ms || may_decrease) || repeats_future_parent
}

/// Describes a local clock that is `offset_ms` ahead of the network time.
pub fn describe_clock_offset(offset_ms: i64) -> String {
    if offset_ms.unsigned_abs() <= MAX_CLOCK_OFFSET_MS {
        return "ok".into();
    }
    let (offset_s, direction) =
        (offset_ms.unsigned_abs() / 1000, if offset_ms > 0 { "ahead of" } else { "behind" });
    format!("the system clock is {offset_s} s {direction} the validators' median; synchronize it")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timestamp_is_near_the_network_time_and_decreases_only_after_a_wrong_one() {
        for (timestamp_s, parent_s, expected) in [
            (1060, 0, true),
            (1061, 0, false),
            (940, 0, true),
            (939, 0, false),
            (939, 939, false),
            (1000, 1030, false),
            (1000, 1031, true),
            (939, 5000, false),
            (4999, 5000, false),
            (5000, 5000, true),
            (5001, 5000, false),
        ] {
            let actual = is_timestamp_acceptable(timestamp_s * 1000, parent_s * 1000, 1_000_000);
            assert_eq!(actual, expected, "timestamp {timestamp_s}, parent {parent_s}");
        }
    }

    #[test]
    fn an_honest_timestamp_is_accepted_by_voters_within_30_seconds_of_the_leader() {
        for parent_ms in (900_000..1_200_000).step_by(500).chain([0, u64::MAX]) {
            let timestamp_ms = choose_timestamp(parent_ms, 1_000_000);
            for now_ms in [970_000, 1_000_000, 1_030_000] {
                assert!(is_timestamp_acceptable(timestamp_ms, parent_ms, now_ms), "{parent_ms}");
            }
        }
    }
}
