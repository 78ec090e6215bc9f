//! Decides which part of one offered state to request from which peer. It does no I/O.
//!
//! Each peer has its own few request slots, so a fast peer serves many parts and a silent one only
//! blocks its own slots. A part that stays unanswered is also requested from another peer.
//! A peer has one slot, and one more for each recent reply, so that a slow link queues few parts.

use super::{Offer, PartId};
use gerdt_store::ChunkDescriptor;
use gerdt_types::{Hash, PublicKey};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, SystemTime};

/// The request slots that the peers share. Each peer has at least one.
const TOTAL_SLOT_COUNT: usize = 64;
/// Keeps a peer's replies below the size at which its channel drops messages.
const MAX_SLOTS_PER_PEER: usize = 7;
/// After this time a part may be requested from one more peer.
const DUPLICATE_REQUEST_DELAY: Duration = Duration::from_secs(1);
/// After this time without a reply to it or an earlier one, a request is considered lost and frees
/// its slot. A later reply still counts.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const BYTES_PER_MEGABYTE: u64 = 1_000_000;

/// What the bytes of a part must match.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum PartCommitment {
    ManifestPage(Hash),
    Chunk(ChunkDescriptor),
}

/// The result of checking and storing a part.
pub(crate) enum ImportOutcome {
    Invalid(PartCommitment),
    ManifestPage { missing_chunks: Vec<(u32, ChunkDescriptor)>, reused_bytes: u64 },
    Chunk { size_bytes: u64 },
}

#[derive(Default)]
struct PeerRequests {
    /// The unanswered requests with their expiry times, in the order of sending.
    pending: Vec<(PartId, SystemTime)>,
    /// The times of the latest replies, newest first.
    reply_times: VecDeque<SystemTime>,
}

impl PeerRequests {
    fn find_index(&self, id: PartId) -> Option<usize> {
        self.pending.iter().position(|(pending_id, _)| *pending_id == id)
    }

    fn record_reply(&mut self, id: PartId, now: SystemTime) {
        self.reply_times.push_front(now);
        self.reply_times.truncate(MAX_SLOTS_PER_PEER - 1);
        if let Some(index) = self.find_index(id) {
            self.pending.remove(index);
            self.pending[index..]
                .iter_mut()
                .for_each(|(_, expiry)| *expiry = now + REQUEST_TIMEOUT);
        }
    }
}

pub(crate) struct Download {
    pub offer: Offer,
    pub fetched_bytes: u64,
    pub reused_bytes: u64,
    /// The parts that have not arrived, each with the time from which it may be requested.
    missing_parts: BTreeMap<PartId, (PartCommitment, SystemTime)>,
    /// The same parts, ordered by that time.
    schedule: BTreeSet<(SystemTime, PartId)>,
    /// The parts that have arrived and have no [`ImportOutcome`] yet.
    importing_count: usize,
    requests: BTreeMap<PublicKey, PeerRequests>,
    /// The peers that sent an invalid part.
    excluded_peers: BTreeSet<PublicKey>,
}

impl Download {
    pub fn new(offer: Offer) -> Self {
        let manifest_hashes = offer.manifest_hashes.clone();
        let mut download = Self {
            offer,
            fetched_bytes: 0,
            reused_bytes: 0,
            missing_parts: BTreeMap::new(),
            schedule: BTreeSet::new(),
            importing_count: 0,
            requests: BTreeMap::new(),
            excluded_peers: BTreeSet::new(),
        };
        for (index, hash) in (0..).zip(manifest_hashes) {
            download.add_part(PartId::ManifestPage(index), PartCommitment::ManifestPage(hash));
        }
        download
    }

    pub fn is_complete(&self) -> bool {
        self.missing_parts.is_empty() && self.importing_count == 0
    }

    /// Fills the free slots of `peers`, and returns the requests to send.
    pub fn plan_requests(
        &mut self,
        peers: &[PublicKey],
        now: SystemTime,
    ) -> Vec<(PublicKey, PartId)> {
        let max_slot_count = TOTAL_SLOT_COUNT.div_ceil(peers.len().max(1));
        let mut planned = Vec::new();
        for peer in peers.iter().filter(|peer| !self.excluded_peers.contains(peer)) {
            let requests = self.requests.entry(*peer).or_default();
            requests.pending.retain(|(_, expiry)| *expiry > now);
            requests.reply_times.retain(|time| *time + REQUEST_TIMEOUT > now);
            while requests.pending.len() < max_slot_count.min(1 + requests.reply_times.len()) {
                let mut due_parts = self.schedule.iter().take_while(|(time, _)| *time <= now);
                let Some(&(time, id)) =
                    due_parts.find(|(_, id)| requests.find_index(*id).is_none())
                else {
                    break;
                };
                // A peer keeps an old state only once it is asked for a part. If silent peers were
                // asked one by one, the honest ones would drop the state before their turn.
                let is_first_part = id == PartId::ManifestPage(0);
                let next_time = if is_first_part { time } else { now + DUPLICATE_REQUEST_DELAY };
                self.schedule.remove(&(time, id));
                self.schedule.insert((next_time, id));
                self.missing_parts.entry(id).and_modify(|(_, time)| *time = next_time);
                requests.pending.push((id, now + REQUEST_TIMEOUT));
                planned.push((*peer, id));
            }
        }
        planned
    }

    /// Like [`Self::plan_requests`], for a transport that chooses among the peers itself and loses no
    /// reply. Returns the peers that it may ask, and the parts to download beside `running_ids`.
    pub fn plan_downloads(
        &mut self,
        peers: &[PublicKey],
        running_ids: &BTreeSet<PartId>,
    ) -> (Vec<PublicKey>, Vec<PartId>) {
        let mut peers = peers.to_vec();
        peers.retain(|peer| !self.excluded_peers.contains(peer));
        peers.iter().for_each(|&peer| _ = self.requests.entry(peer).or_default());
        let slot_count = TOTAL_SLOT_COUNT.min(MAX_SLOTS_PER_PEER * peers.len());
        let ids = self.missing_parts.keys().copied().filter(|id| !running_ids.contains(id));
        (peers, ids.take(slot_count.saturating_sub(running_ids.len())).collect())
    }

    /// Records a reply. If the part is needed, returns what to check it against; the caller must
    /// then call [`Self::finish_import`].
    pub fn start_import(
        &mut self,
        peer: PublicKey,
        id: PartId,
        now: SystemTime,
    ) -> Option<PartCommitment> {
        if self.excluded_peers.contains(&peer) {
            return None;
        }
        self.requests.get_mut(&peer)?.record_reply(id, now);
        let (commitment, time) = self.missing_parts.remove(&id)?;
        self.schedule.remove(&(time, id));
        self.importing_count += 1;
        Some(commitment)
    }

    pub fn finish_import(&mut self, peer: PublicKey, id: PartId, outcome: ImportOutcome) {
        self.importing_count -= 1;
        match outcome {
            ImportOutcome::Invalid(commitment) => {
                tracing::warn!(%peer, ?id, "a peer sent an invalid part of the state");
                self.excluded_peers.insert(peer);
                self.add_part(id, commitment);
            }
            ImportOutcome::ManifestPage { missing_chunks, reused_bytes } => {
                self.reused_bytes += reused_bytes;
                for (index, chunk) in missing_chunks {
                    self.add_part(PartId::Chunk(index), PartCommitment::Chunk(chunk));
                }
            }
            ImportOutcome::Chunk { size_bytes } => self.fetched_bytes += size_bytes,
        }
    }

    pub fn describe_progress(&self) -> String {
        format!(
            "{} MB fetched and {} MB already held of {} MB; {} peers sent invalid data",
            self.fetched_bytes / BYTES_PER_MEGABYTE,
            self.reused_bytes / BYTES_PER_MEGABYTE,
            self.offer.size_bytes / BYTES_PER_MEGABYTE,
            self.excluded_peers.len()
        )
    }

    fn add_part(&mut self, id: PartId, commitment: PartCommitment) {
        self.missing_parts.insert(id, (commitment, SystemTime::UNIX_EPOCH));
        self.schedule.insert((SystemTime::UNIX_EPOCH, id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sync::offers::OfferTable;
    use gerdt_types::StateCommitment;

    const PART_COUNT: usize = 4000;
    const TICK: Duration = Duration::from_millis(100);

    /// A peer's delay in ticks and whether its reply is valid, or `None` for no reply.
    type Reply = Option<(u32, bool)>;

    /// Returns the simulated time of a download from `peer_count` peers.
    fn simulate_download(peer_count: u8, mut create_reply: impl FnMut(u8) -> Reply) -> Duration {
        let state = StateCommitment { height: 1, root: Hash([0; 32]) };
        let mut download = Download::new(Offer {
            state,
            size_bytes: 0,
            manifest_hashes: vec![state.root; PART_COUNT],
        });
        let peers: Vec<_> = (0..peer_count).map(|index| PublicKey([index; 32])).collect();
        let mut replies: BTreeMap<u32, Vec<_>> = BTreeMap::new();
        for tick in 0..100_000 {
            let now = SystemTime::UNIX_EPOCH + TICK * tick;
            for (peer, id, is_valid) in replies.remove(&tick).unwrap_or_default() {
                let Some(commitment) = download.start_import(peer, id, now) else { continue };
                let outcome = if is_valid {
                    ImportOutcome::Chunk { size_bytes: 1 }
                } else {
                    ImportOutcome::Invalid(commitment)
                };
                download.finish_import(peer, id, outcome);
            }
            if download.is_complete() {
                assert_eq!(download.fetched_bytes, PART_COUNT as u64);
                return TICK * tick;
            }
            for (peer, id) in download.plan_requests(&peers, now) {
                if let Some((delay, is_valid)) = create_reply(peer.0[0]) {
                    replies.entry(tick + delay).or_default().push((peer, id, is_valid));
                }
            }
        }
        panic!("the download did not finish");
    }

    #[test]
    fn a_third_of_the_peers_cannot_delay_the_download_by_more_than_seconds() {
        let honest_duration = simulate_download(66, |_| Some((1, true)));
        let slow_replies = [9, 11, 25, 99, 101]
            .into_iter()
            .flat_map(|delay| [Some((delay, true)), Some((delay, false))]);
        for faulty_reply in slow_replies.chain([None, Some((1, false))]) {
            let duration =
                simulate_download(
                    99,
                    |peer| if peer < 33 { faulty_reply } else { Some((1, true)) },
                );
            assert!(
                duration <= honest_duration + Duration::from_secs(5),
                "{faulty_reply:?}: {duration:?}"
            );
        }
    }

    #[test]
    fn the_first_manifest_page_is_requested_from_every_peer_at_once() {
        let state = StateCommitment { height: 1, root: Hash([0; 32]) };
        let mut download =
            Download::new(Offer { state, size_bytes: 0, manifest_hashes: vec![state.root] });
        let peers = Vec::from_iter((0..99).map(|index| PublicKey([index; 32])));
        let expected = Vec::from_iter(peers.iter().map(|&peer| (peer, PartId::ManifestPage(0))));
        assert_eq!(download.plan_requests(&peers, SystemTime::UNIX_EPOCH), expected);
        assert_eq!(download.plan_requests(&peers, SystemTime::UNIX_EPOCH + TICK), []);
    }

    #[test]
    fn lost_and_late_replies_from_the_only_peer_are_tolerated() {
        let mut replies = [None, Some((150, true)), Some((1, true))].into_iter().cycle();
        assert!(simulate_download(1, |_| replies.next().unwrap()) > REQUEST_TIMEOUT);
    }

    /// Downloads 24 parts of 512 KiB from 3 peers that share `bits_per_second` equally. Each peer
    /// repeats its offer at every tick, in the queue of its parts. Returns the duration, or `None` if
    /// the sync restarts.
    fn measure_slow_download(bits_per_second: u32) -> Option<Duration> {
        let state = StateCommitment { height: 1, root: Hash([0; 32]) };
        let offer = Offer { state, size_bytes: 0, manifest_hashes: vec![state.root; 24] };
        let (mut download, mut offers) = (Download::new(offer.clone()), OfferTable::default());
        let part_duration = Duration::from_secs(3 * 8 * (512 << 10)) / bits_per_second;
        // Each peer's replies with their arrival times. A reply without a `PartId` is an offer.
        let mut queues: BTreeMap<_, VecDeque<(SystemTime, Option<PartId>)>> =
            (0..3).map(|index| (PublicKey([index; 32]), VecDeque::new())).collect();
        for tick in 0..10_000 {
            let now = SystemTime::UNIX_EPOCH + TICK * tick;
            for (&peer, queue) in &mut queues {
                queue.push_back((queue.back().map_or(now, |(time, _)| *time), None));
                for (_, part) in queue.drain(..queue.partition_point(|(time, _)| *time <= now)) {
                    match part {
                        None => offers.record_offers(peer, vec![offer.clone()], now),
                        Some(id) if download.start_import(peer, id, now).is_some() => {
                            download.finish_import(peer, id, ImportOutcome::Chunk { size_bytes: 1 })
                        }
                        Some(_) => {}
                    }
                }
            }
            if download.is_complete() {
                return Some(TICK * tick);
            }
            offers.remove_stale_offers(now, |_| true);
            let peers = offers.list_peers(&offer);
            if offers.is_replaced(&offer, 2) {
                return None;
            }
            for (peer, id) in download.plan_requests(&peers, now) {
                let queue = queues.get_mut(&peer).unwrap();
                let start_time = queue.back().map_or(now, |(time, _)| *time);
                queue.push_back((start_time + part_duration, Some(id)));
            }
        }
        panic!("the download did not finish");
    }

    #[test]
    fn a_download_over_a_slow_link_neither_restarts_nor_repeats_many_parts() {
        for bits_per_second in [10_000_000, 1_000_000, 250_000] {
            let min_duration = Duration::from_secs(24 * 8 * (512 << 10)) / bits_per_second;
            let duration =
                measure_slow_download(bits_per_second).expect("the sync must not restart");
            assert!(duration < min_duration * 5 / 4, "{bits_per_second} bit/s: {duration:?}");
        }
    }
}
