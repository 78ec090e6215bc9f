//! Holds each finalize vote until a quorum has stored a certificate for its view.
//!
//! Every engine syncs a new certificate and then broadcasts it, so a certificate from a peer shows
//! that the peer will report at least that view to any later survey. The wait adds one network hop
//! to finality and nothing to the block interval.

use crate::broadcast_sender::BroadcastSender;
use crate::committee::{Certificate, Committee, PeerKey, Vote};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::Viewable;
use commonware_p2p::{Message, Receiver};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{fmt, num::NonZeroUsize, sync::Arc};

/// Beyond this the oldest held vote is dropped; a later block finalizes its block.
const MAX_HELD_VOTE_COUNT: usize = 16;

#[derive(Clone)]
pub(crate) struct VoteOutbox(Arc<Mutex<OutboxState>>);

struct OutboxState {
    committee: Arc<Committee>,
    /// The view of the highest certificate from each participant; 0 for the local one.
    certified_views: Vec<u64>,
    held_votes: BTreeMap<u64, Vote>,
    broadcast_vote: Box<dyn FnMut(Vote) + Send>,
}

impl VoteOutbox {
    pub fn new(
        committee: Arc<Committee>,
        broadcast_vote: impl FnMut(Vote) + Send + 'static,
    ) -> Self {
        Self(Arc::new(Mutex::new(OutboxState {
            certified_views: vec![0; committee.validators.0.len()],
            committee,
            held_votes: BTreeMap::new(),
            broadcast_vote: Box::new(broadcast_vote),
        })))
    }

    /// Returns the view of the highest certificate that `peer` has sent, or 0. It is unverified.
    pub fn get_certified_view(&self, peer: &PeerKey) -> u64 {
        let state = self.0.lock();
        state.committee.find_participant(peer).map_or(0, |index| state.certified_views[index])
    }

    /// Returns the engine's vote sender.
    pub fn into_sender(self) -> BroadcastSender {
        BroadcastSender::new(move |encoding| {
            self.0.lock().add_vote(Vote::decode(encoding).expect("the engine sends valid votes"));
        })
    }
}

impl OutboxState {
    fn add_vote(&mut self, vote: Vote) {
        if !matches!(vote, Vote::Finalize(_)) {
            return (self.broadcast_vote)(vote);
        }
        self.held_votes.insert(vote.view().get(), vote);
        self.release_votes();
        if self.held_votes.len() > MAX_HELD_VOTE_COUNT {
            self.held_votes.pop_first();
        }
    }

    /// The certificate needs no verification: a peer that lies here is one of the f faulty ones.
    fn record_certificate(&mut self, peer: &PeerKey, encoding: Bytes) {
        if let Some(index) = self.committee.find_participant(peer)
            && let Some(certificate) = self.committee.decode_certificate(encoding)
            && certificate.view().get() > self.certified_views[index]
        {
            self.certified_views[index] = certificate.view().get();
            self.release_votes();
        }
    }

    fn release_votes(&mut self) {
        while let Some(entry) = self.held_votes.first_entry() {
            let peer_count =
                self.certified_views.iter().filter(|view| *view >= entry.key()).count();
            if peer_count + 1 < self.committee.validators.get_quorum_count() {
                return;
            }
            (self.broadcast_vote)(entry.remove());
        }
    }
}

/// The engine's certificate receiver, which also informs the [`VoteOutbox`].
pub(crate) struct CertificateInbox<R> {
    pub receiver: R,
    pub outbox: VoteOutbox,
    /// The local key and the survey's highest certificate. The engine may not vote up to that
    /// view, so it needs the certificate to get past it.
    pub first_message: Option<(PeerKey, Certificate)>,
    /// Returns the next verified certificate to deliver as if from a peer, which the outbox ignores.
    pub take_activity_message: Box<dyn FnMut() -> Option<(PeerKey, Certificate)> + Send>,
}

impl<R: Receiver<PublicKey = PeerKey>> Receiver for CertificateInbox<R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        if let Some((sender, certificate)) =
            self.first_message.take().or_else(&mut self.take_activity_message)
        {
            return Ok((sender, certificate.encode().into()));
        }
        let (peer, encoding) = self.receiver.recv().await?;
        self.outbox.0.lock().record_certificate(&peer, encoding.clone().into());
        Ok((peer, encoding))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}

impl<R> fmt::Debug for CertificateInbox<R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CertificateInbox")
    }
}
