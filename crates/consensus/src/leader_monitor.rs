//! Ends the wait for a leader that is disconnected or has not entered its view.
//!
//! The library skips a leader only after a silence that exceeds both view timeouts, and only if a
//! quorum has sent a message within that time. This monitor uses two earlier signs: a crash closes
//! the connection, and every running engine broadcasts the certificate that ends each view.
//!
//! It acts by advancing the engine's clock to the leader timeout. The engine may time out at any
//! moment, so a wrong verdict can cost a view but never safety.

use crate::committee::{Committee, PeerKey};
use crate::guard::outbox::VoteOutbox;
use crate::{network::ConnectionCheck, timeouts::TimeoutScale};
use commonware_cryptography::certificate::Scheme as _;
use commonware_runtime::Clock;
use parking_lot::Mutex;
use std::time::{Duration, SystemTime};
use std::{collections::BTreeMap, collections::VecDeque, sync::Arc};
use tracing::debug;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct LeaderMonitor {
    pub epoch: u64,
    pub committee: Arc<Committee>,
    pub local_key: PeerKey,
    pub timeout_scale: Arc<TimeoutScale>,
    pub is_connected: ConnectionCheck,
    pub outbox: VoteOutbox,
    pub views: Mutex<ViewHistory>,
}

#[derive(Default)]
pub(crate) struct ViewHistory {
    current_view: u64,
    /// The current leader and its deadline on the engine's clock, unless it is local or skipped.
    awaited_leader: Option<(PeerKey, SystemTime)>,
    /// The latest view that began so long ago that every responsive peer has entered it.
    overdue_view: u64,
    /// The later views, with the real time of their start.
    start_times: VecDeque<(u64, SystemTime)>,
    /// By peer, the latest view that began without a connection, which its certificate may miss.
    disconnected_views: BTreeMap<PeerKey, u64>,
}

impl LeaderMonitor {
    /// Records that the engine has entered `view`, and checks its leader.
    pub fn enter_view(&self, view: u64, now: SystemTime) {
        let mut views = self.views.lock();
        if view <= views.current_view {
            return;
        }
        let leader = self.committee.get_leader_keys(self.epoch, view).next();
        let leader = leader.filter(|key| **key != self.local_key).cloned();
        views.current_view = view;
        views.awaited_leader = leader.map(|key| (key, self.timeout_scale.get_leader_deadline(now)));
        views.start_times.push_back((view, now));
        for peer in self.committee.verifier.participants() {
            if self.outbox.get_certified_view(peer) < view.saturating_sub(2)
                && !(self.is_connected)(peer)
            {
                views.disconnected_views.insert(peer.clone(), view);
            }
        }
        self.check_leader(&mut views, now);
    }

    /// Detects a leader that fails during its view, until the future is dropped.
    pub async fn run_checks(&self, clock: &impl Clock) {
        loop {
            clock.sleep(CHECK_INTERVAL).await;
            self.check_leader(&mut self.views.lock(), clock.current());
        }
    }

    fn check_leader(&self, views: &mut ViewHistory, now: SystemTime) {
        // A view that ends by this rule counts as slow, so the limit grows on a slow network.
        let is_overdue = |entry: &mut (u64, SystemTime)| self.timeout_scale.is_slow(entry.1, now);
        while let Some((view, _)) = views.start_times.pop_front_if(is_overdue) {
            views.overdue_view = view;
        }
        let Some((leader, deadline)) = &views.awaited_leader else { return };
        let disconnected_view = views.disconnected_views.get(leader).copied().unwrap_or(0);
        let leader_view =
            self.outbox.get_certified_view(leader).max(disconnected_view).saturating_add(1);
        let is_connected = (self.is_connected)(leader);
        if !is_connected || leader_view < views.overdue_view {
            debug!(view = views.current_view, leader_view, is_connected, "skipping the leader");
            self.timeout_scale.advance_clock(*deadline, now);
            views.awaited_leader = None;
        }
    }
}
