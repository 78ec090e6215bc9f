//! Finds out why a validator with a running engine executes no block.
//!
//! The engine reports neither that it is disconnected nor that its peers have left its epoch. A
//! peer that holds the only certificate of the epoch's last block may also never vote again.

use crate::committee::decode_key;
use crate::guard::tip::Tip;
use crate::{Runtime, VotingState, guard::survey::Surveyor, handle::SharedState};
use crate::{network::ConnectionCheck, timeouts::TimeoutScale};
use commonware_consensus::Viewable;
use std::time::Duration;

/// The time beyond the block interval without an executed block that counts as a stall.
const STALL_MARGIN: Duration = Duration::from_secs(1);
/// The views that peers may finalize during a stall before its cause counts as local.
const MAX_MISSED_VIEWS: u64 = 16;

pub(crate) struct StallMonitor<'a, E: Runtime> {
    pub epoch: u64,
    pub shared: &'a SharedState,
    pub surveyor: &'a Surveyor<E>,
    pub timeout_scale: &'a TimeoutScale,
    pub is_connected: &'a ConnectionCheck,
}

impl<E: Runtime> StallMonitor<'_, E> {
    /// Updates the [`VotingState`], and queries the peers during a stall, until the future is dropped.
    /// It reports `normal_state` unless it finds the cause of a stall.
    pub async fn run_checks(&self, context: &E, normal_state: VotingState) {
        let mut previous_height = None;
        // `start_view` is the highest certified view at the last check that saw a new block.
        let (mut tip, mut start_view, mut rng) = (Tip::default(), 0, context.child("stall_rng"));
        loop {
            let height = self.shared.get_status().executed_height;
            let state = if previous_height.replace(height) == Some(height) {
                self.surveyor.broadcast_request(self.epoch);
                self.surveyor.drain_replies(&mut tip, &mut rng, self.epoch);
                let final_view = tip.finalization.as_ref().map_or(0, |value| value.view().get());
                let is_behind = final_view > start_view + MAX_MISSED_VIEWS;
                let state = self.diagnose_stall().or(is_behind.then_some(VotingState::Stalled));
                state.unwrap_or_else(|| normal_state.clone())
            } else {
                let certificates = self.shared.tip.lock().get_certificates(self.epoch);
                certificates.into_iter().for_each(|value| tip.add_certificate(value));
                start_view = tip.certificate.as_ref().map_or(0, |value| value.view().get());
                // A reply names no epoch, so these may refer to the previous one.
                self.surveyor.later_epoch_peers.lock().clear();
                normal_state.clone()
            };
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
