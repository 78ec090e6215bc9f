//! Tracks how far the slowest validator that a quorum needs has executed.
//!
//! A voter must compute the state that a header commits to. With f validators down, one slow voter
//! would stall every view until it had cleared its backlog. So a lagging validator reports its
//! height, and leaders do not run ahead of it. Reports are unproven, but f false ones achieve no
//! more than f withheld votes.

use crate::committee::PeerKey;
use crate::{Runtime, VotingState, guard::survey::Surveyor};
use crate::{handle::SharedState, network::ConnectionList};
use gerdt_types::Height;
use std::{collections::BTreeMap, mem::replace, time::Duration};

const TICK: Duration = Duration::from_millis(200);
const REPORT_LIFETIME_TICKS: u8 = 10;

#[derive(Default)]
pub(crate) struct QuorumLag {
    /// Each peer's last reported height, and the report's age in ticks.
    reports: BTreeMap<PeerKey, (Height, u8)>,
    /// Absent while a quorum is connected and reports no lag.
    pub executed_height: Option<Height>,
}

impl QuorumLag {
    pub fn record_report(&mut self, peer: PeerKey, executed_height: Option<Height>) {
        match executed_height {
            Some(height) => self.reports.insert(peer, (height, 0)),
            None => self.reports.remove(&peer),
        };
    }
}

/// Sends this validator's reports and evaluates its peers', until the future is dropped.
pub(crate) async fn track_quorum_lag<E: Runtime>(
    context: &E,
    shared: &SharedState,
    surveyor: &Surveyor<E>,
    list_connections: &ConnectionList,
) {
    let (mut previous_final_height, mut was_lagging) = (0, false);
    loop {
        context.sleep(TICK).await;
        let status = shared.get_status();
        let due_height = replace(&mut previous_final_height, status.finalized_height);
        let is_lagging =
            status.voting == VotingState::Voting && status.executed_height < due_height;
        if replace(&mut was_lagging, is_lagging) || is_lagging {
            surveyor.broadcast_lag(is_lagging.then_some(status.executed_height));
        }

        let committee = shared.get_committee(status.epoch);
        let mut lag = shared.quorum_lag.lock();
        lag.reports.retain(|_, (_, age)| replace(age, *age + 1) < REPORT_LIFETIME_TICKS);
        let peers = list_connections().into_iter().flatten();
        let members = peers.filter(|peer| committee.find_participant(peer).is_some());
        let heights =
            members.map(|peer| lag.reports.get(&peer).map_or(Height::MAX, |report| report.0));
        // The last entry is the local validator, whose own lag the application knows.
        let mut heights = Vec::from_iter(heights.chain([Height::MAX]));
        heights.sort_unstable();
        let height = heights.into_iter().nth_back(committee.validators.get_quorum_count() - 1);
        lag.executed_height = height.filter(|height| *height < Height::MAX);
    }
}
