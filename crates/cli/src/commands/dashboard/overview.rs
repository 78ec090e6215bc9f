//! A batch's totals and its projected finish. Times are Unix seconds, estimated from heights.

use super::snapshot::BatchSnapshot;
use gerdt_types::{Amount, Height, JobStatus};
use jiff::civil::Time;
use serde::Serialize;
use std::{collections::BTreeMap, time::Duration};

/// The period whose settlement rate is extrapolated, as in the alert `GerdtCutoffAtRisk`.
pub const PROJECTION_WINDOW: Duration = Duration::from_mins(30);
/// A batch of 20-minute jobs settles none for this long, so until then that is no sign of a fault.
const FIRST_SETTLEMENT_S: f64 = 90.0 * 60.0;
const DAY_S: f64 = 86_400.0;
const CHART_SEGMENT_COUNT: u64 = 120;

/// Converts heights to times.
#[derive(Clone, Copy)]
pub struct ChainClock {
    pub now_s: f64,
    pub height: Height,
    pub block_interval_s: f64,
    pub has_quorum: bool,
}

#[derive(Default, Serialize)]
struct StatusTotal {
    count: usize,
    /// Payouts of settled jobs, limits of the others.
    value: Amount,
}

#[derive(Serialize)]
pub struct Overview {
    job_count: u32,
    added_count: u32,
    totals: BTreeMap<JobStatus, StatusTotal>,
    fraud_count: usize,
    unverified_count: usize,
    projection: Projection,
}

#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Settled,
    OnTime,
    AtRisk,
    Missed,
    Unknown,
}

#[derive(Serialize)]
struct Projection {
    verdict: Verdict,
    finish_s: Option<f64>,
    cutoff_s: f64,
    /// Times with the number of jobs settled by then.
    history: Vec<(f64, usize)>,
}

impl ChainClock {
    fn estimate_time(&self, height: Height) -> f64 {
        self.now_s - (self.height as f64 - height as f64) * self.block_interval_s
    }
}

impl Overview {
    pub fn new(snapshot: &BatchSnapshot, clock: ChainClock, cutoff: Time) -> Self {
        let mut totals = BTreeMap::<_, StatusTotal>::new();
        let (mut fraud_count, mut unverified_count, mut heights) = (0, 0, Vec::new());
        for (_, spec, job) in snapshot.iter_jobs() {
            let (total, settlement) =
                (totals.entry(job.status).or_default(), job.settlement.as_ref());
            total.count += 1;
            total.value += settlement.map_or(spec.limit, |settlement| settlement.payout);
            fraud_count += usize::from(job.eliminated_claim_count > 0);
            unverified_count += usize::from(settlement.is_some_and(|row| !row.is_verified));
            heights.extend(settlement.map(|settlement| settlement.height));
        }
        heights.sort_unstable();
        let batch = &snapshot.batch;
        let (job_count, added_count) = (batch.spec.job_count, batch.added_count);
        let projection =
            Projection::new(batch.created_height, job_count as usize, &heights, clock, cutoff);
        Self { job_count, added_count, totals, fraud_count, unverified_count, projection }
    }
}

impl Projection {
    /// `settled_heights` is sorted and lies between `created_height` and `clock.height`.
    fn new(
        created_height: Height,
        job_count: usize,
        settled_heights: &[Height],
        clock: ChainClock,
        cutoff: Time,
    ) -> Self {
        let count_settled = |height| settled_heights.partition_point(|&settled| settled <= height);
        let created_s = clock.estimate_time(created_height);
        let cutoff_offset_s = cutoff.duration_since(Time::midnight()).as_secs_f64();
        let cutoff_s = ((created_s - cutoff_offset_s) / DAY_S).ceil() * DAY_S + cutoff_offset_s;

        let window_blocks = (PROJECTION_WINDOW.as_secs_f64() / clock.block_interval_s) as Height;
        let window_start = clock.height.saturating_sub(window_blocks).max(created_height);
        let window_s = clock.now_s - clock.estimate_time(window_start);
        let recent_count = settled_heights.len() - count_settled(window_start);
        let unsettled_count = job_count.saturating_sub(settled_heights.len());
        let (end_height, finish_s) = if unsettled_count == 0 {
            let height = settled_heights.last().copied().unwrap_or(created_height);
            (height, Some(clock.estimate_time(height)))
        } else {
            let remaining_s = window_s * unsettled_count as f64 / recent_count as f64;
            (
                clock.height,
                (clock.has_quorum && recent_count > 0).then_some(clock.now_s + remaining_s),
            )
        };
        // The second term leaves half of the time before a near cut-off for a response.
        let is_starting =
            clock.now_s - created_s < FIRST_SETTLEMENT_S.min((cutoff_s - created_s) / 2.0);
        let verdict = match finish_s {
            _ if unsettled_count == 0 => Verdict::Settled,
            _ if clock.now_s > cutoff_s => Verdict::Missed,
            Some(finish_s) if finish_s <= cutoff_s => Verdict::OnTime,
            None if clock.has_quorum && settled_heights.is_empty() && is_starting => {
                Verdict::Unknown
            }
            _ => Verdict::AtRisk,
        };
        let history = (0..=CHART_SEGMENT_COUNT)
            .map(|index| {
                created_height + (end_height - created_height) * index / CHART_SEGMENT_COUNT
            })
            .map(|height| (clock.estimate_time(height), count_settled(height)));
        Self { verdict, finish_s, cutoff_s, history: history.collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn projection_extrapolates_the_recent_rate_and_keeps_a_missed_cutoff() {
        // One block per second from midnight; 4 jobs are submitted at 1,000 and due at 7,200.
        let cases: [(_, &[Height], _, _); 9] = [
            (1200, &[], true, (Verdict::Unknown, None)),
            (1200, &[1100, 1200], true, (Verdict::OnTime, Some(1400.0))),
            (1200, &[1100, 1200], false, (Verdict::AtRisk, None)),
            (3500, &[1100, 3400], true, (Verdict::OnTime, Some(7100.0))),
            (4000, &[1100, 3400], true, (Verdict::AtRisk, Some(7600.0))),
            (4000, &[1100, 1200], true, (Verdict::AtRisk, None)),
            (4200, &[], true, (Verdict::AtRisk, None)),
            (7300, &[1100], true, (Verdict::Missed, None)),
            (9000, &[1100, 1200, 1200, 1500], false, (Verdict::Settled, Some(1500.0))),
        ];
        for (height, settled_heights, has_quorum, expected) in cases {
            let clock =
                ChainClock { now_s: height as f64, height, block_interval_s: 1.0, has_quorum };
            let projection =
                Projection::new(1000, 4, settled_heights, clock, "02:00".parse().unwrap());
            assert_eq!((projection.verdict, projection.finish_s), expected, "height {height}");
            assert_eq!(projection.cutoff_s, 7200.0);
            assert_eq!(projection.history.last().unwrap().1, settled_heights.len());
        }
    }
}
