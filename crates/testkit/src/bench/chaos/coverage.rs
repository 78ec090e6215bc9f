//! Counts the combinations of load and faults that a history contains.

use super::history::{Event, Observation, find_header, list_replies};
use super::schedule::{Fault, FaultKind, Topology};
use gerdt_types::{Evidence, Height};
use std::collections::{BTreeMap, BTreeSet};

/// The disputes at one height that count as a storm, and the lost claims on one job as a flood.
pub const MIN_ATTACK_SIZE: usize = 16;
/// A validator that has caught up by this many blocks before it votes counts as having rejoined.
const MIN_REJOIN_BLOCKS: Height = 32;

/// How often each combination occurred. With `--network`, faults are unknown and count as 0.
#[derive(Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Coverage {
    pub floods: usize,
    pub peak_disputes: usize,
    pub rejoins_during_storm: usize,
    pub kills_of_all_validators_mid_dispute: usize,
    pub wipes_across_epoch_change: usize,
    pub wipes_across_validator_change: usize,
    pub exports_during_partition: usize,
    /// Claims that lost a game, whose moves had to pass the relays.
    pub refutations: usize,
}

pub fn measure_coverage(events: &[Event], topology: Topology) -> Coverage {
    let mut coverage = Coverage::default();
    let mut disputes = Vec::new();
    for (_, reply) in list_replies(events) {
        let Observation::Disputes(jobs) = reply else { continue };
        disputes.extend(jobs.iter().map(|(heights, _)| heights));
        coverage.floods += jobs.iter().filter(|job| job.1 as usize >= MIN_ATTACK_SIZE).count();
    }
    let count_disputes = |height| disputes.iter().filter(|range| range.contains(&height)).count();
    let count_disputes_at =
        |time_ms| find_header(events, time_ms).map_or(0, |header| count_disputes(header.height));
    let counts = disputes.iter().map(|heights| count_disputes(heights.start));
    coverage.peak_disputes = counts.max().unwrap_or(0);

    let mut refuted_claims = BTreeSet::new();
    for (_, reply) in list_replies(events) {
        if let Observation::Claims { batch, claims, .. } = reply {
            refuted_claims.extend(
                (claims.iter())
                    .filter(|claim| matches!(claim.eliminated_by, Some(Evidence::Step { .. })))
                    .map(|claim| (batch, claim.job_index, claim.claim_index)),
            );
        }
    }
    coverage.refutations = refuted_claims.len();

    // By probe, the executed height at which its validator was first seen not to vote.
    let mut rejoin_heights = BTreeMap::new();
    for (event, reply) in list_replies(events) {
        let Observation::Status { is_voting, executed_height, .. } = *reply else { continue };
        if !is_voting {
            rejoin_heights.entry(&event.client).or_insert((executed_height, event.end_ms));
        } else if let Some((start_height, start_ms)) = rejoin_heights.remove(&event.client) {
            coverage.rejoins_during_storm += usize::from(
                executed_height >= start_height + MIN_REJOIN_BLOCKS
                    && count_disputes_at(start_ms) >= MIN_ATTACK_SIZE,
            );
        }
    }

    for (Fault { kind, nodes }, start_ms, end_ms) in list_faults(events) {
        let validator_count = nodes.range(..topology.validator_count).count();
        match (kind, find_header(events, start_ms).zip(find_header(events, end_ms))) {
            (FaultKind::Kill, _) if validator_count == topology.validator_count => {
                coverage.kills_of_all_validators_mid_dispute +=
                    usize::from(count_disputes_at(start_ms) > 0);
            }
            (FaultKind::Wipe, Some((first, last))) if validator_count > 0 => {
                coverage.wipes_across_epoch_change += usize::from(first.epoch != last.epoch);
                coverage.wipes_across_validator_change +=
                    usize::from(first.set_index != last.set_index);
            }
            (FaultKind::Partition, _) => {
                coverage.exports_during_partition += list_replies(events)
                    .filter(|(_, reply)| matches!(reply, Observation::PaymentRun { .. }))
                    .filter(|(event, _)| start_ms <= event.start_ms && event.end_ms <= end_ms)
                    .count();
            }
            _ => {}
        }
    }
    coverage
}

/// Returns each fault with the start of its first phase and the end of its last.
fn list_faults(events: &[Event]) -> Vec<(&Fault, u64, u64)> {
    let (mut spans, mut previous_end_ms) = (Vec::<(&Fault, u64, u64)>::new(), 0);
    for (event, reply) in list_replies(events) {
        let Observation::Faults { faults, .. } = reply else { continue };
        for fault in faults {
            match spans.iter_mut().find(|span| span.0 == fault && span.2 == previous_end_ms) {
                Some(span) => span.2 = event.end_ms,
                None => spans.push((fault, event.start_ms, event.end_ms)),
            }
        }
        previous_end_ms = event.end_ms;
    }
    spans
}
