//! Asks peers how far consensus has advanced, answers their requests, and exchanges clock readings.

use crate::committee::{Committee, PeerKey};
use crate::network::{Receiver, Sender};
use crate::network_time::{MAX_CLOCK_OFFSET_MS, describe_clock_offset, subtract_times};
use crate::tip::Tip;
use crate::{ConsensusError, Runtime, VotingState, handle::SharedState, membership::Membership};
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_consensus::Epochable;
use commonware_macros::select;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use commonware_parallel::Sequential;
use gerdt_types::{certificate::FinalityProof, decode, encode};
use parking_lot::Mutex;
use rand::{CryptoRng, RngExt};
use std::collections::{BTreeMap, BTreeSet};
use std::{mem::take, sync::Arc, time::Duration};
use tokio::sync::Notify;

const TICK: Duration = Duration::from_millis(25);
/// Requests are repeated at this interval, because peers may not be connected yet.
const REQUEST_INTERVAL_TICKS: u64 = 8;
/// How long a survey that has a quorum waits for one more reply. With it, the guard holds against
/// f Byzantine peers; without it, this validator counts as one of the f.
const EXTRA_REPLY_TIMEOUT_TICKS: u64 = 40;
const CLOCK_BROADCAST_INTERVAL: Duration = Duration::from_secs(1);
/// How long a due reading waits for a certificate, so that it needs no packets of its own.
const MAX_CLOCK_BROADCAST_DELAY: Duration = Duration::from_millis(500);
/// Fits a validator set change.
const MAX_MESSAGE_BYTES: usize = 2 * crate::wire::MAX_HEADER_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
enum SurveyMessage {
    /// `nonce` shows that the reply was made after the survey began.
    Request { nonce: u128, epoch: u64, known_change_count: u32 },
    /// The sender's [`Tip`] in the requested epoch.
    Tip { nonce: u128, certificates: Vec<Vec<u8>> },
    /// The sender has left the requested epoch.
    EpochEnded,
    /// The first validator set change that the requester lacks.
    Change(FinalityProof),
    /// The sender's wall clock.
    Clock { unix_time_ms: u64 },
}

/// The unverified replies to the survey in progress, at most one per peer.
#[derive(Default)]
struct Replies {
    nonce: u128,
    certificates: BTreeMap<PeerKey, Vec<Vec<u8>>>,
}

pub(crate) struct Surveyor<E: Runtime> {
    shared: Arc<SharedState>,
    sender: Mutex<Sender<E>>,
    replies: Mutex<Replies>,
    /// Signals an unverified claim that the current epoch has ended.
    pub epoch_end_claim: Notify,
    /// The peers whose latest reply made that claim.
    pub later_epoch_peers: Mutex<BTreeSet<PeerKey>>,
}

impl<E: Runtime> Surveyor<E> {
    pub fn new(shared: Arc<SharedState>, sender: Sender<E>) -> Self {
        Self {
            shared,
            sender: sender.into(),
            replies: Mutex::default(),
            epoch_end_claim: Notify::new(),
            later_epoch_peers: Mutex::default(),
        }
    }

    /// Returns the highest certificates of `epoch` that a quorum holds now.
    pub async fn survey_peers(&self, mut context: E, epoch: u64) -> Tip {
        let committee = self.shared.get_committee(epoch);
        let quorum_count = committee.validators.get_quorum_count();
        let preferred_count = committee.validators.0.len().min(quorum_count + 1);
        let own_reply = (self.shared.local_key.clone(), self.encode_tip(epoch));
        *self.replies.lock() =
            Replies { nonce: context.random(), certificates: [own_reply].into() };

        let (mut tip, mut responders, mut quorum_tick) = (Tip::default(), BTreeSet::new(), None);
        for tick in 0.. {
            let replies = take(&mut self.replies.lock().certificates);
            for (peer, certificates) in replies {
                if committee.find_participant(&peer).is_some()
                    && add_reply(&mut tip, &mut context, &committee, epoch, certificates).is_some()
                {
                    responders.insert(peer);
                }
            }
            let reply_count = responders.len();
            if reply_count < quorum_count {
                self.shared.update_status(|status| {
                    if let VotingState::Starting | VotingState::AwaitingQuorum { .. } =
                        status.voting
                    {
                        status.voting = VotingState::AwaitingQuorum { reply_count, quorum_count };
                    }
                });
            } else if reply_count >= preferred_count
                || tick >= *quorum_tick.get_or_insert(tick) + EXTRA_REPLY_TIMEOUT_TICKS
            {
                break;
            }
            if tick % REQUEST_INTERVAL_TICKS == 0 {
                self.broadcast_request(epoch);
            }
            context.sleep(TICK).await;
        }
        // A later survey may reach other peers, and must not return less.
        let mut own_tip = self.shared.tip.lock();
        tip.get_certificates(epoch).into_iter().for_each(|value| own_tip.add_certificate(value));
        tip
    }

    /// Raises `tip` to the valid certificates of the unprocessed replies. Call it outside a survey.
    pub fn drain_replies(&self, tip: &mut Tip, rng: &mut impl CryptoRng, epoch: u64) {
        let committee = self.shared.get_committee(epoch);
        let replies = take(&mut self.replies.lock().certificates);
        for certificates in replies.into_values() {
            add_reply(tip, rng, &committee, epoch, certificates);
        }
    }

    /// Requests every peer's tip, or the first validator set change that this validator lacks.
    pub fn broadcast_request(&self, epoch: u64) {
        let known_change_count = self.shared.get_verifier().get_changes().len() as u32;
        let nonce = self.replies.lock().nonce;
        self.send_message(
            Recipients::All,
            SurveyMessage::Request { nonce, epoch, known_change_count },
        );
    }

    /// Sends the wall time to all peers and reports its offset, until the future is dropped.
    pub async fn run_clock_exchange(&self, context: &E) {
        let mut was_wrong = false;
        loop {
            self.send_clock(Recipients::All, context);
            let committee = self.shared.get_committee(self.shared.get_status().epoch);
            let network_ms = self.shared.peer_clocks.get_network_time_ms(&committee, context);
            let offset_ms = subtract_times(context.get_unix_time_ms(), network_ms);
            self.shared.update_status(|status| status.clock_offset_ms = offset_ms);
            let is_wrong = offset_ms.unsigned_abs() > MAX_CLOCK_OFFSET_MS;
            match (std::mem::replace(&mut was_wrong, is_wrong), is_wrong) {
                (false, true) => tracing::warn!("{}", describe_clock_offset(offset_ms)),
                (true, false) => tracing::info!("the system clock agrees with the median again"),
                _ => {}
            }
            context.sleep(CLOCK_BROADCAST_INTERVAL).await;
            select! {
                _ = self.shared.broadcast_signal.notified() => {},
                _ = context.sleep(MAX_CLOCK_BROADCAST_DELAY) => {},
            }
        }
    }

    fn send_clock(&self, recipients: Recipients<PeerKey>, context: &E) {
        let unix_time_ms = context.get_unix_time_ms();
        self.send_message(recipients, SurveyMessage::Clock { unix_time_ms });
    }

    /// Handles the peers' messages until the network stops.
    pub async fn serve_peers(
        &self,
        context: &E,
        mut receiver: Receiver,
        membership: &Membership<E>,
    ) -> Result<(), ConsensusError> {
        while let Ok((peer, bytes)) = receiver.recv().await {
            if bytes.len() > MAX_MESSAGE_BYTES {
                continue;
            }
            match decode(bytes.as_ref()) {
                Ok(SurveyMessage::Request { nonce, epoch, known_change_count }) => {
                    let recipient = Recipients::One(peer);
                    // It precedes the tip, so the requester has a quorum of clocks before it votes.
                    self.send_clock(recipient.clone(), context);
                    let verifier = self.shared.get_verifier();
                    if let Some(change) = verifier.get_changes().get(known_change_count as usize) {
                        // A tip would count toward a quorum of the wrong validator set.
                        self.send_message(recipient, SurveyMessage::Change(change.clone()));
                    } else {
                        self.send_message(recipient, self.create_reply(nonce, epoch));
                    }
                }
                Ok(SurveyMessage::Tip { nonce, certificates }) => {
                    self.shared.backfill_peers.lock().insert(peer.clone());
                    self.later_epoch_peers.lock().remove(&peer);
                    let mut replies = self.replies.lock();
                    if nonce == replies.nonce && certificates.len() <= 2 {
                        replies.certificates.insert(peer, certificates);
                    }
                }
                Ok(SurveyMessage::EpochEnded) => {
                    self.later_epoch_peers.lock().insert(peer.clone());
                    self.shared.backfill_peers.lock().insert(peer);
                    self.epoch_end_claim.notify_waiters();
                }
                Ok(SurveyMessage::Change(proof)) => {
                    self.shared.backfill_peers.lock().remove(&peer);
                    membership.add_change(proof, Some(peer)).await?
                }
                Ok(SurveyMessage::Clock { unix_time_ms }) => {
                    self.shared.peer_clocks.record_reading(peer, unix_time_ms, context)
                }
                Err(_) => {}
            }
        }
        Ok(())
    }

    fn create_reply(&self, nonce: u128, epoch: u64) -> SurveyMessage {
        // Read first: the tip holds no certificate of `epoch` once the next epoch has one.
        let certificates = self.encode_tip(epoch);
        let tip_epoch =
            self.shared.tip.lock().certificate.as_ref().map(|value| value.epoch().get());
        match tip_epoch.unwrap_or(0).max(self.shared.get_status().epoch) > epoch {
            true => SurveyMessage::EpochEnded,
            false => SurveyMessage::Tip { nonce, certificates },
        }
    }

    fn encode_tip(&self, epoch: u64) -> Vec<Vec<u8>> {
        let certificates = self.shared.tip.lock().get_certificates(epoch);
        certificates.iter().map(|certificate| certificate.encode().into()).collect()
    }

    fn send_message(&self, recipients: Recipients<PeerKey>, message: SurveyMessage) {
        self.sender.lock().send(recipients, encode(&message), true);
    }
}

/// Raises `tip` to the certificates of one reply, or returns `None` if the reply is invalid.
/// Certificates that do not raise it are not verified: the peer could as well have sent none.
fn add_reply(
    tip: &mut Tip,
    rng: &mut impl CryptoRng,
    committee: &Committee,
    epoch: u64,
    certificates: Vec<Vec<u8>>,
) -> Option<()> {
    for encoding in certificates {
        let certificate = committee.decode_certificate(encoding.into())?;
        if tip.is_raised_by(&certificate) {
            let is_valid = certificate.epoch().get() == epoch
                && certificate.verify(rng, &*committee.verifier, &Sequential);
            tip.add_certificate(is_valid.then_some(certificate)?);
        }
    }
    Some(())
}

#[cfg(test)]
mod tests;
