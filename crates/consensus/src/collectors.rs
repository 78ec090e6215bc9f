//! Sends votes and finalizations to a few peers first, so that a block costs one round between all
//! validators instead of four (journal/idle-cost.md).
//!
//! The *collectors* of a view are the next leaders. They receive its votes at once, and broadcast
//! the certificates at once. Every other message of the engine is only deferred: it reaches all peers
//! within [`MAX_DEFERRAL_TICKS`], unless it is a vote and a certificate has made it redundant. So the
//! engine sees nothing that a slower network could not cause.

use crate::committee::{Certificate, Committee, PeerKey, Vote};
use crate::{broadcast_sender::BroadcastSender, handle::SharedState, network::ConnectionCheck};
use bytes::Bytes;
use commonware_consensus::Viewable;
use commonware_p2p::Recipients;
use commonware_runtime::Clock;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// With a third of the validators down, one view in 6,500 has no running collector. With four equal
/// sites, nine validators in ten have one in their own, which saves them a hop between sites.
const COLLECTOR_COUNT: usize = 8;
/// A message waits for two to three ticks. A tick is half a block interval, or [`MIN_TICK`].
const MAX_DEFERRAL_TICKS: u64 = 3;
const MIN_TICK: Duration = Duration::from_millis(100);

type SendVote = dyn FnMut(Recipients<PeerKey>, &Vote) + Send;

#[derive(Clone)]
pub(crate) struct CollectorOutbox(Arc<Mutex<OutboxState>>);

struct OutboxState {
    shared: Arc<SharedState>,
    epoch: u64,
    committee: Arc<Committee>,
    is_connected: ConnectionCheck,
    send_vote: Box<SendVote>,
    broadcast_certificate: Box<dyn FnMut(Bytes) + Send>,
    tick: u64,
    /// Each with the tick at which it goes to all peers, oldest first.
    deferred_votes: Vec<(u64, Vote)>,
    deferred_finalization: Option<(u64, Bytes)>,
    /// The highest view of a certificate that has gone to all peers.
    broadcast_view: u64,
    notarized_view: u64,
    finalized_view: u64,
}

impl CollectorOutbox {
    pub fn new(
        shared: Arc<SharedState>,
        epoch: u64,
        committee: Arc<Committee>,
        is_connected: ConnectionCheck,
        send_vote: impl FnMut(Recipients<PeerKey>, &Vote) + Send + 'static,
        broadcast_certificate: impl FnMut(Bytes) + Send + 'static,
    ) -> Self {
        Self(Arc::new(Mutex::new(OutboxState {
            shared,
            epoch,
            committee,
            is_connected,
            send_vote: Box::new(send_vote),
            broadcast_certificate: Box::new(broadcast_certificate),
            tick: 0,
            deferred_votes: Vec::new(),
            deferred_finalization: None,
            broadcast_view: 0,
            notarized_view: 0,
            finalized_view: 0,
        })))
    }

    pub fn publish_vote(&self, vote: Vote) {
        self.0.lock().publish_vote(vote);
    }

    /// Returns the engine's certificate sender.
    pub fn into_sender(self) -> BroadcastSender {
        BroadcastSender::new(move |encoding| self.0.lock().publish_certificate(encoding))
    }

    /// Broadcasts the messages whose deferral has ended, until the future is dropped.
    pub async fn run_timer(&self, clock: &impl Clock) {
        let tick_interval = MIN_TICK.max(self.0.lock().shared.block_interval / 2);
        loop {
            clock.sleep(tick_interval).await;
            self.0.lock().advance_tick();
        }
    }
}

impl OutboxState {
    /// Returns the leader of `view` and then its collectors.
    fn list_leaders(&self, view: u64) -> Vec<PeerKey> {
        self.committee
            .get_leader_keys(self.epoch, view)
            .take(1 + COLLECTOR_COUNT)
            .cloned()
            .collect()
    }

    /// In a set of up to this size, every validator is a collector of every view.
    fn has_only_collectors(&self) -> bool {
        self.committee.validators.0.len() <= 1 + COLLECTOR_COUNT
    }

    fn publish_vote(&mut self, vote: Vote) {
        let mut collectors = self.list_leaders(vote.view().get());
        // The leader's notarize vote is its proposal, and a nullify vote ends a wait.
        let is_proposal =
            collectors.remove(0) == self.shared.local_key && matches!(vote, Vote::Notarize(_));
        collectors.retain(|peer| *peer != self.shared.local_key);
        if is_proposal
            || matches!(vote, Vote::Nullify(_))
            || self.has_only_collectors()
            || !collectors.iter().any(&*self.is_connected)
        {
            return (self.send_vote)(Recipients::All, &vote);
        }
        (self.send_vote)(Recipients::Some(collectors), &vote);
        self.deferred_votes.push((self.tick + MAX_DEFERRAL_TICKS, vote));
        self.remove_redundant_votes();
    }

    fn publish_certificate(&mut self, encoding: Bytes) {
        let certificate = self.committee.decode_certificate(encoding.clone());
        let certificate = certificate.expect("the engine sends valid certificates");
        let view = certificate.view().get();
        match certificate {
            Certificate::Notarization(_) => self.notarized_view = view,
            Certificate::Finalization(_) => self.finalized_view = self.finalized_view.max(view),
            Certificate::Nullification(_) => {}
        }
        self.remove_redundant_votes();
        // It goes first, so that both share a packet and peers receive them in order.
        self.flush_finalization();
        // The voting guard and the leader monitor of each peer await the first certificate of a view.
        if matches!(certificate, Certificate::Finalization(_))
            && view <= self.broadcast_view
            && !self.has_only_collectors()
            && !self.list_leaders(view)[1..].contains(&self.shared.local_key)
        {
            self.deferred_finalization = Some((self.tick + MAX_DEFERRAL_TICKS, encoding));
            return;
        }
        self.broadcast_view = self.broadcast_view.max(view);
        (self.broadcast_certificate)(encoding);
        self.shared.broadcast_signal.notify_waiters();
    }

    fn remove_redundant_votes(&mut self) {
        self.deferred_votes.retain(|(_, vote)| {
            let view = vote.view().get();
            view > self.finalized_view
                && !(view == self.notarized_view && matches!(vote, Vote::Notarize(_)))
        });
    }

    fn flush_finalization(&mut self) {
        if let Some((_, encoding)) = self.deferred_finalization.take() {
            (self.broadcast_certificate)(encoding);
        }
    }

    fn advance_tick(&mut self) {
        self.tick += 1;
        if self.deferred_finalization.as_ref().is_some_and(|(tick, _)| *tick <= self.tick) {
            self.flush_finalization();
        }
        for (_, vote) in self.deferred_votes.extract_if(.., |(tick, _)| *tick <= self.tick) {
            (self.send_vote)(Recipients::All, &vote);
        }
    }
}

impl Drop for OutboxState {
    /// An engine ends with its epoch, whose last finalization a peer may still lack.
    fn drop(&mut self) {
        self.flush_finalization();
    }
}
