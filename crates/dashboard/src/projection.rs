//! A batch's finish against its cut-off. Times are Unix seconds, and past ones are certified.

use crate::overview::Total;
use gerdt_types::Amount;
use jiff::civil::Time;
use schemars::JsonSchema;
use serde::Serialize;

/// The period whose settlement rate is extrapolated, as in the alert `GerdtCutoffAtRisk`.
pub const PROJECTION_WINDOW_S: f64 = 30.0 * 60.0;
/// A batch of 20-minute jobs settles none for this long, so until then that is no sign of a fault.
const FIRST_SETTLEMENT_S: f64 = 90.0 * 60.0;
const DAY_S: f64 = 86_400.0;
const CHART_POINT_COUNT: usize = 240;

#[derive(Default)]
pub struct Progress {
    /// Absent if the ledger has no timestamp of that block.
    pub created_s: Option<f64>,
    /// The submission of the batch that this one is a retry of. A retry gains no day.
    pub first_attempt_s: Option<f64>,
    /// The time and payout of each settled job, in order of time.
    pub settlements: Vec<(f64, Amount)>,
    pub unsettled_count: usize,
    pub unsettled_limit: Amount,
    pub is_blocked: bool,
    /// Whether jobs were aborted or cancelled. The ledger does not record when.
    pub is_incomplete: bool,
    pub has_failures: bool,
    pub has_payable_jobs: bool,
    pub has_held_jobs: bool,
    /// Whether it is still unknown if some jobs are ambiguous, which would block the batch.
    pub has_pending_lookup: bool,
}

#[derive(Debug, Default, PartialEq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    #[default]
    Untimed,
    Unknown,
    OnTime,
    AtRisk,
    Blocked,
    Missed,
    Incomplete,
    Checking,
    ExportOverdue,
    JobsFailed,
    AwaitsExport,
    PaymentsHeld,
    Settled,
    SettledLate,
}

/// Times are Unix seconds.
#[derive(Default, Serialize, JsonSchema)]
pub struct Projection {
    pub verdict: Verdict,
    pub finish_s: Option<f64>,
    pub cutoff_s: Option<f64>,
    /// The payouts that settled after the cut-off.
    pub late: Total,
    /// The limits that are unsettled after the cut-off.
    overdue: Total,
    /// Times at which jobs settled, with the number settled by then, and the two ends of the chart.
    #[schemars(with = "Vec<[f64; 2]>")]
    history: Vec<(f64, usize)>,
}

impl Progress {
    /// Returns the first occurrence of `cutoff` after the submission.
    pub fn compute_cutoff_s(&self, cutoff: Time) -> Option<f64> {
        let offset_s = cutoff.duration_since(Time::midnight()).as_secs_f64();
        let start_s = self.first_attempt_s.unwrap_or(self.created_s?);
        Some(((start_s - offset_s) / DAY_S).ceil() * DAY_S + offset_s)
    }
}

impl Projection {
    pub fn new(progress: &Progress, now_s: f64, cutoff: Time) -> Self {
        let &Progress { ref settlements, unsettled_count, is_blocked, .. } = progress;
        let Some((created_s, cutoff_s)) = progress.created_s.zip(progress.compute_cutoff_s(cutoff))
        else {
            let verdict = match (is_blocked, progress.has_pending_lookup) {
                (true, _) => Verdict::Blocked,
                (_, true) => Verdict::Checking,
                _ => Verdict::Untimed,
            };
            return Self { verdict, ..Self::default() };
        };
        let count_settled = |time_s| settlements.partition_point(|row| row.0 <= time_s);
        let last_s = settlements.last().map_or(created_s, |row| row.0.max(created_s));
        let now_s = now_s.max(last_s);

        let window_start_s = (now_s - PROJECTION_WINDOW_S).max(created_s);
        let recent_count = settlements.len() - count_settled(window_start_s);
        let remaining_s = (now_s - window_start_s) * unsettled_count as f64 / recent_count as f64;
        let (end_s, finish_s) = match unsettled_count {
            0 => (last_s, (!progress.is_incomplete).then_some(last_s)),
            _ => (now_s, (!is_blocked && recent_count > 0).then_some(now_s + remaining_s)),
        };
        let (mut late, mut overdue) = (Total::default(), Total::default());
        settlements[count_settled(cutoff_s)..].iter().for_each(|row| late.add_job(row.1));
        if now_s > cutoff_s {
            overdue = Total { count: unsettled_count, value: progress.unsettled_limit };
        }
        // The second term leaves half of the time before a near cut-off for a response.
        let is_starting = now_s - created_s < FIRST_SETTLEMENT_S.min((cutoff_s - created_s) / 2.0);
        let verdict = match finish_s {
            _ if overdue.count > 0 => Verdict::Missed,
            _ if late.count > 0 => Verdict::SettledLate,
            _ if is_blocked => Verdict::Blocked,
            _ if progress.is_incomplete => Verdict::Incomplete,
            _ if unsettled_count == 0 => Verdict::Settled,
            Some(finish_s) if finish_s <= cutoff_s => Verdict::OnTime,
            None if settlements.is_empty() && is_starting => Verdict::Unknown,
            _ => Verdict::AtRisk,
        };
        let verdict = match verdict {
            Verdict::Settled | Verdict::OnTime | Verdict::Unknown
                if progress.has_pending_lookup =>
            {
                Verdict::Checking
            }
            Verdict::Settled if progress.has_payable_jobs && now_s > cutoff_s => {
                Verdict::ExportOverdue
            }
            Verdict::Settled | Verdict::OnTime if progress.has_failures => Verdict::JobsFailed,
            Verdict::Settled if progress.has_payable_jobs => Verdict::AwaitsExport,
            Verdict::Settled if progress.has_held_jobs => Verdict::PaymentsHeld,
            verdict => verdict,
        };
        // With a power of two, a point that is drawn after more jobs settle was also drawn before.
        let stride = settlements.len().div_ceil(CHART_POINT_COUNT).next_power_of_two();
        let times = settlements.iter().step_by(stride).map(|row| row.0.max(created_s));
        let mut history = vec![(created_s, 0)];
        history.extend(times.chain([last_s, end_s]).map(|time_s| (time_s, count_settled(time_s))));
        history.dedup();
        Self { verdict, finish_s, cutoff_s: Some(cutoff_s), late, overdue, history }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four jobs of 0.05 with limits of 0.10 are submitted at 1,000 and due at 7,200.
    fn create_projection(now_s: u32, times: &[u32], is_blocked: bool) -> Projection {
        let unsettled_count = 4 - times.len();
        let progress = Progress {
            created_s: Some(1000.0),
            settlements: times.iter().map(|&time_s| (time_s.into(), Amount(5))).collect(),
            unsettled_count,
            unsettled_limit: Amount(10 * unsettled_count as u64),
            is_blocked,
            ..Progress::default()
        };
        Projection::new(&progress, now_s.into(), "02:00".parse().unwrap())
    }

    #[test]
    fn projection_extrapolates_the_recent_rate_and_keeps_a_missed_cutoff() {
        let cases: [(_, &[u32], _, _); 12] = [
            (1200, &[], false, (Verdict::Unknown, None)),
            (1200, &[1100, 1200], false, (Verdict::OnTime, Some(1400.0))),
            (1200, &[1100, 1200], true, (Verdict::Blocked, None)),
            (3500, &[1100, 3400], false, (Verdict::OnTime, Some(7100.0))),
            (4000, &[1100, 3400], false, (Verdict::AtRisk, Some(7600.0))),
            (4000, &[1100, 1200], false, (Verdict::AtRisk, None)),
            (4200, &[], false, (Verdict::AtRisk, None)),
            (7300, &[1100], false, (Verdict::Missed, None)),
            (200_000, &[1100], true, (Verdict::Missed, None)),
            (9000, &[1100, 1200, 1200, 7200], false, (Verdict::Settled, Some(7200.0))),
            (9000, &[1100, 1200, 1200, 1500], true, (Verdict::Blocked, Some(1500.0))),
            (9000, &[1100, 1200, 1200, 7201], false, (Verdict::SettledLate, Some(7201.0))),
        ];
        for (now_s, times, is_blocked, expected) in cases {
            let projection = create_projection(now_s, times, is_blocked);
            assert_eq!((projection.verdict, projection.finish_s), expected, "at {now_s}");
            assert_eq!(projection.cutoff_s, Some(7200.0));
            assert_eq!(projection.history.last().unwrap().1, times.len());
        }
    }

    #[test]
    fn a_pending_lookup_replaces_every_verdict_that_is_not_red() {
        let create_progress = || Progress {
            created_s: Some(1000.0),
            has_pending_lookup: true,
            ..Progress::default()
        };
        for (progress, expected) in [
            (create_progress(), Verdict::Checking),
            (Progress { has_failures: true, ..create_progress() }, Verdict::Checking),
            (Progress { unsettled_count: 1, ..create_progress() }, Verdict::Checking),
            (Progress { created_s: None, ..create_progress() }, Verdict::Checking),
            (Progress { is_blocked: true, ..create_progress() }, Verdict::Blocked),
            (Progress { is_incomplete: true, ..create_progress() }, Verdict::Incomplete),
        ] {
            assert_eq!(Projection::new(&progress, 1200.0, Time::MAX).verdict, expected);
        }
    }

    #[test]
    fn a_batch_is_settled_only_without_payable_or_held_jobs() {
        for (now_s, has_payable_jobs, has_held_jobs, expected) in [
            (7200.0, true, true, Verdict::AwaitsExport),
            (7201.0, true, false, Verdict::ExportOverdue),
            (7201.0, false, true, Verdict::PaymentsHeld),
            (7201.0, false, false, Verdict::Settled),
        ] {
            let progress = Progress {
                created_s: Some(1000.0),
                settlements: vec![(1100.0, Amount(5))],
                has_payable_jobs,
                has_held_jobs,
                ..Progress::default()
            };
            assert_eq!(
                Projection::new(&progress, now_s, "02:00".parse().unwrap()).verdict,
                expected
            );
        }
    }

    #[test]
    fn a_retry_keeps_the_cutoff_of_its_first_attempt() {
        for (first_attempt_s, unsettled_count, expected) in [
            (None, 1, Verdict::OnTime),
            (Some(1000.0), 1, Verdict::Missed),
            (Some(1000.0), 0, Verdict::SettledLate),
        ] {
            let progress = Progress {
                created_s: Some(8000.0),
                first_attempt_s,
                settlements: vec![(8100.0, Amount(5))],
                unsettled_count,
                ..Progress::default()
            };
            assert_eq!(
                Projection::new(&progress, 8200.0, "02:00".parse().unwrap()).verdict,
                expected
            );
        }
    }

    #[test]
    fn late_money_and_history_follow_the_block_times() {
        let projection = create_projection(9000, &[1100, 8000, 8000], false);
        assert_eq!(projection.late, Total { count: 2, value: Amount(10) });
        assert_eq!(projection.overdue, Total { count: 1, value: Amount(10) });
        assert_eq!(projection.history, [(1000.0, 0), (1100.0, 1), (8000.0, 3), (9000.0, 3)]);
    }
}
