//! Finds out why a validator with a running engine executes no block, or lags behind its peers.
//!
//! The engine reports neither that it is disconnected nor that its peers have left its epoch. A
//! peer that holds the only certificate of the epoch's last block may also never vote again.

use crate::committee::decode_key;
use crate::{Runtime, VotingState, guard::survey::Surveyor, handle::SharedState};
use crate::{disk_probe::DiskProbe, tip::Tip};
use crate::{network::ConnectionCheck, timeouts::TimeoutScale};
use commonware_consensus::Viewable;
use commonware_macros::select;
use std::time::Duration;

/// The time beyond the block interval without an executed block that counts as a stall.
const STALL_MARGIN: Duration = Duration::from_secs(1);
/// The views that peers may finalize during a stall before its cause counts as local.
const MAX_MISSED_VIEWS: u64 = 16;
/// The views that peers may finalize beyond this validator's highest certificate.
const MAX_LAG_VIEWS: u64 = 64;
/// The blocks that peers may gain, at one per block interval, before they are queried again.
const MAX_UNOBSERVED_LAG_BLOCKS: u64 = 32;
/// A stall probes the disk once in this many checks.
const PROBE_INTERVAL_CHECKS: u64 = 8;

pub(crate) struct StallMonitor<'a, E: Runtime> {
    pub epoch: u64,
    pub shared: &'a SharedState,
    pub surveyor: &'a Surveyor<E>,
    pub timeout_scale: &'a TimeoutScale,
    pub is_connected: &'a ConnectionCheck,
}

impl<E: Runtime> StallMonitor<'_, E> {
    /// Updates the [`VotingState`], and queries the peers, until the future is dropped.
    /// It reports `normal_state` unless it finds a lag or the cause of a stall.
    pub async fn run_checks(&self, context: &E, normal_state: VotingState) {
        let probe = DiskProbe::default();
        select! {
            _ = self.update_states(context, normal_state, &probe) => {},
            _ = probe.run_writes(context) => {},
        }
    }

    async fn update_states(&self, context: &E, normal_state: VotingState, probe: &DiskProbe) {
        let mut previous_height = None;
        // `start_view` is the highest certified view at the last check that saw a new block.
        let (mut tip, mut start_view, mut rng) = (Tip::default(), 0, context.child("stall_rng"));
        let (mut query_time, mut query_height) =
            (context.current(), self.shared.get_status().executed_height);
        let (mut is_lagging, mut stall_count) = (false, 0u64);
        loop {
            let height = self.shared.get_status().executed_height;
            let is_stalled = previous_height.replace(height) == Some(height);
            let block_count = height.saturating_sub(query_height) + MAX_UNOBSERVED_LAG_BLOCKS;
            let due_time = query_time + self.shared.block_interval.mul_f64(block_count as f64);
            if is_stalled || is_lagging || context.current() > due_time {
                self.surveyor.broadcast_request(self.epoch);
                (query_time, query_height) = (context.current(), height);
            }
            stall_count = if is_stalled { stall_count + 1 } else { 0 };
            if is_stalled && stall_count.is_multiple_of(PROBE_INTERVAL_CHECKS)
                || probe.has_timed_out()
            {
                probe.request_write();
            }
            let certificates = self.shared.tip.lock().get_certificates(self.epoch);
            let own_view = certificates.last().map_or(0, |value| value.view().get());
            if !is_stalled {
                // The replies then need verification only if the peers are ahead.
                certificates.into_iter().for_each(|value| tip.add_certificate(value));
            }
            self.surveyor.drain_replies(&mut tip, &mut rng, self.epoch);
            let final_view = tip.finalization.as_ref().map_or(0, |value| value.view().get());
            let stall_state = if is_stalled {
                let is_behind = final_view > start_view + MAX_MISSED_VIEWS;
                self.diagnose_stall().or(is_behind.then_some(VotingState::Stalled))
            } else {
                start_view = tip.certificate.as_ref().map_or(0, |value| value.view().get());
                // A reply names no epoch, so these may refer to the previous one.
                self.surveyor.later_epoch_peers.lock().clear();
                None
            };
            is_lagging = final_view > own_view + MAX_LAG_VIEWS;
            let state = stall_state
                .or(is_lagging.then_some(VotingState::Lagging))
                .or(probe.has_timed_out().then_some(VotingState::DiskTimeout))
                .unwrap_or_else(|| normal_state.clone());
            if let VotingState::Disconnected { .. } = state {
                self.timeout_scale.reset_network_doublings(context.current());
            }
            self.shared.update_status(|status| status.voting = state);
            context.sleep(self.shared.block_interval + STALL_MARGIN).await;
        }
    }

    fn diagnose_stall(&self) -> Option<VotingState> {
        let committee = self.shared.get_committee(self.epoch);
        let validators = &committee.validators;
        let later_epoch_count = (self.surveyor.later_epoch_peers.lock().iter())
            .filter(|peer| committee.find_participant(peer).is_some())
            .count();
        let has_later_set =
            self.shared.get_verifier().get_changes().len() > committee.index as usize;
        if has_later_set || later_epoch_count > validators.get_max_faulty_count() {
            return Some(VotingState::CatchingUp);
        }
        let connected_count = (validators.0.iter())
            .map(|validator| decode_key(&validator.operator_key.0))
            .filter(|key| *key == self.shared.local_key || (self.is_connected)(key))
            .count();
        let quorum_count = validators.get_quorum_count();
        (connected_count < quorum_count)
            .then_some(VotingState::Disconnected { connected_count, quorum_count })
    }
}
