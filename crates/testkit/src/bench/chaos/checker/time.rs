//! The checks of when things happen: blocks, windows and pruning.

use super::super::history::{Event, Observation, list_replies};
use super::{Check, Checker};
use gerdt_types::Height;
use std::collections::BTreeMap;

/// How far a chain may be ahead of its block interval, because leaders propose early.
const MAX_EARLY_BLOCKS: u64 = 8;
/// How late a deletion may be, because each block expires a bounded number of rows (T5).
const MAX_PRUNING_DELAY_BLOCKS: Height = 8;

impl Checker<'_> {
    /// No run of blocks is faster than the block interval, so none makes up for an outage (T1).
    pub(super) fn check_block_interval(&mut self) {
        let mut headers = BTreeMap::new();
        for (event, reply) in self.list_replies() {
            if let Observation::Header(header) = reply {
                headers.insert(header.height, (header.timestamp_ms, event));
            }
        }
        let interval_ms = i128::from(self.rules.parameters.block_interval_ms);
        // The time at which a chain at full speed would have had height 0. Outages raise it.
        let mut max_origin_ms = i128::MIN;
        for (height, (timestamp_ms, event)) in headers {
            let origin_ms = i128::from(timestamp_ms) - i128::from(height) * interval_ms;
            max_origin_ms = max_origin_ms.max(origin_ms);
            let is_paced = max_origin_ms - origin_ms <= i128::from(MAX_EARLY_BLOCKS) * interval_ms;
            self.require_condition(Check::BlockInterval, event, is_paced);
        }
    }

    pub(super) fn check_block_gaps(&mut self) {
        for (gap_ms, event) in list_block_gaps(self.events) {
            self.require_condition(Check::BlockGaps, event, gap_ms <= self.rules.max_block_gap_ms);
        }
    }

    /// No job is final before its earliest close, and no deadline falls (P7).
    pub(super) fn check_windows(&mut self) {
        let mut deadlines = BTreeMap::new();
        for (event, reply) in self.list_replies() {
            let Observation::Windows { batch, windows } = reply else { continue };
            for (job_index, window) in windows.iter().enumerate() {
                let key = (&event.client, batch, job_index);
                let earlier = deadlines.insert(key, window.deadline_height).flatten();
                let is_kept = earlier <= window.deadline_height;
                let is_early = window.final_height.is_some_and(|height| height < window.min_height);
                self.require_condition(Check::Windows, event, is_kept && !is_early);
            }
        }
    }

    /// Claims (T7) and encodings (R5) are deleted after their retention. Other checks fail if
    /// they are deleted before.
    pub(super) fn check_retention(&mut self) {
        for (event, reply) in self.list_replies() {
            let is_late = match reply {
                Observation::Claims { batch, height, claims } => claims.iter().any(|claim| {
                    let height = height.saturating_sub(MAX_PRUNING_DELAY_BLOCKS);
                    // A job with an eliminated claim keeps all its claims.
                    let has_lie = |other: &super::super::history::ObservedClaim| {
                        other.job_index == claim.job_index && other.eliminated_by.is_some()
                    };
                    self.may_be_pruned(*batch, claim.job_index, height)
                        && !claims.iter().any(has_lie)
                }),
                Observation::OldestEncoding { age_blocks } => {
                    age_blocks.saturating_sub(MAX_PRUNING_DELAY_BLOCKS)
                        > self.rules.parameters.result_retention_blocks
                }
                _ => false,
            };
            self.require_condition(Check::Retention, event, !is_late);
        }
    }
}

/// For each new highest header, returns the longest time without a higher one during which at most
/// f validators were faulty.
pub fn list_block_gaps(events: &[Event]) -> Vec<(u64, &Event)> {
    let (mut max_height, mut advances, mut outages) = (0, Vec::new(), Vec::new());
    for (event, reply) in list_replies(events) {
        match reply {
            Observation::Header(header) if header.height > max_height => {
                max_height = header.height;
                advances.push(event);
            }
            Observation::Faults { has_healthy_quorum, .. } => {
                outages.push((!has_healthy_quorum).then_some(event));
            }
            _ => {}
        }
    }
    // Without an injector, the faults are unknown.
    let Some(last_event) = events.last().filter(|_| !outages.is_empty()) else { return Vec::new() };
    let next_events = advances.iter().skip(1).chain([&last_event]);
    let measure_gap = |(event, next): (&&Event, &&Event)| {
        let (mut start_ms, mut gap_ms) = (event.end_ms, 0);
        for outage in outages.iter().flatten().filter(|outage| outage.start_ms < next.end_ms) {
            gap_ms = gap_ms.max(outage.start_ms.saturating_sub(start_ms));
            start_ms = start_ms.max(outage.end_ms);
        }
        gap_ms.max(next.end_ms.saturating_sub(start_ms))
    };
    advances.iter().zip(next_events).map(measure_gap).zip(advances.iter().copied()).collect()
}
