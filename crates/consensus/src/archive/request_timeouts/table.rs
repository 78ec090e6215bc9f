//! The unanswered block requests and the late replies. It does no I/O.

use crate::archive::FETCH_TIMEOUT;
use crate::committee::PeerKey;
use bytes::{Buf, Bytes};
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

/// A request expires after this time, however busy the link is.
pub(in crate::archive) const MAX_FETCH_DURATION: Duration = Duration::from_secs(180);
/// A reply defers timeouts by at most its size at this rate, however late its sender makes it.
const MIN_PEER_BYTES_PER_SECOND: u32 = 128 << 10;
/// The same once f+1 peers are that slow. One of them is honest, so they share a slow link.
const MIN_SHARED_BYTES_PER_SECOND: u32 = 2 << 10;
/// Expired requests whose late replies are still recognized.
const MAX_EXPIRED_REQUEST_COUNT: usize = 256;
const MAX_LATE_REPLY_BYTES: usize = 32 << 20;

/// A message of the library's resolver is a big-endian `u64` id and a payload with one of these tags.
const REQUEST_TAG: u8 = 0;
const RESPONSE_TAG: u8 = 1;
const ERROR_TAG: u8 = 2;
/// A request for the block with the zero digest. Its error reply queues behind the peer's others.
const PROBE_PAYLOAD: [u8; 34] = [0; 34];

/// Returns the id, the tag, and the payload with its tag.
fn parse_message(mut message: Bytes) -> Option<(u64, u8, Bytes)> {
    Some((message.try_get_u64().ok()?, *message.first()?, message))
}

fn create_message(id: u64, payload: &[u8]) -> Bytes {
    [&id.to_be_bytes(), payload].concat().into()
}

pub(super) fn is_request(message: &[u8]) -> bool {
    message.get(size_of::<u64>()) == Some(&REQUEST_TAG)
}

struct Request {
    peer: PeerKey,
    id: u64,
    /// What the library asked for.
    payload: Bytes,
    /// Whether [`PROBE_PAYLOAD`] was sent instead.
    is_probe: bool,
    send_time: SystemTime,
}

struct LateReply {
    request: Request,
    payload: Bytes,
    arrival_time: SystemTime,
}

/// Each queue has its oldest entry first.
#[derive(Default)]
pub(super) struct RequestTable {
    pending: VecDeque<Request>,
    /// Their replies may still be on the way, so their peers get only probes.
    expired: VecDeque<Request>,
    /// Each waits until the library asks its sender again, whom it then blames for invalid data.
    late_replies: VecDeque<LateReply>,
    local_replies: VecDeque<(PeerKey, Bytes)>,
    /// No request expires before this time.
    min_deadline: Option<SystemTime>,
    /// When each peer's next response is due, by the latency of its last.
    peer_deadlines: BTreeMap<PeerKey, SystemTime>,
    /// The latest time that f+1 of `peer_deadlines` reach. No request expires before it either.
    shared_deadline: Option<SystemTime>,
    /// The requests that have reached their deadline.
    pub timeout_count: u64,
}

impl RequestTable {
    /// Returns what to send in place of `message`, or `None` if it has a local reply.
    pub fn record_request(
        &mut self,
        peer: PeerKey,
        message: Bytes,
        now: SystemTime,
    ) -> Option<Bytes> {
        let (id, _, payload) = parse_message(message.clone())?;
        let mut replies = self.late_replies.iter().filter(|reply| reply.request.payload == payload);
        if let Some(reply) = replies.clone().find(|reply| reply.request.peer == peer) {
            self.local_replies.push_back((peer, create_message(id, &reply.payload)));
            let used_id = reply.request.id;
            self.late_replies.retain(|reply| reply.request.id != used_id);
            return None;
        }
        if replies.any(|reply| now < reply.arrival_time + FETCH_TIMEOUT) {
            self.local_replies.push_back((peer, create_message(id, &[ERROR_TAG])));
            return None;
        }
        let is_probe = self.expired.iter().any(|request| request.peer == peer);
        self.pending.push_back(Request { peer, id, payload, is_probe, send_time: now });
        Some(if is_probe { create_message(id, &PROBE_PAYLOAD) } else { message })
    }

    /// Takes note of `message`, if it is a reply.
    pub fn record_reply(
        &mut self,
        peer: &PeerKey,
        message: Bytes,
        faulty_count: usize,
        now: SystemTime,
    ) {
        let size_bytes = message.len() as u64;
        let Some((id, tag @ (RESPONSE_TAG | ERROR_TAG), payload)) = parse_message(message) else {
            return;
        };
        let [pending, expired] = [&mut self.pending, &mut self.expired].map(|queue| {
            queue.remove(queue.iter().position(|entry| entry.id == id && entry.peer == *peer)?)
        });
        // Ids are consecutive and a peer replies in order, so its earlier requests are lost.
        self.expired
            .retain(|entry| entry.peer != *peer || id.wrapping_sub(entry.id).cast_signed() < 0);
        if let Some(request) = pending.as_ref().or(expired.as_ref()) {
            // The next reply is expected within twice this latency, which is negligible on a fast link.
            let latency = now.duration_since(request.send_time).unwrap_or_default();
            let compute_deadline =
                |min_rate| now + (2 * latency).min(Duration::from_secs(size_bytes) / min_rate);
            self.min_deadline =
                self.min_deadline.max(Some(compute_deadline(MIN_PEER_BYTES_PER_SECOND)));
            if tag == RESPONSE_TAG {
                self.peer_deadlines
                    .insert(peer.clone(), compute_deadline(MIN_SHARED_BYTES_PER_SECOND));
                self.peer_deadlines.retain(|_, deadline| *deadline > now);
                let mut deadlines = Vec::from_iter(self.peer_deadlines.values().copied());
                deadlines.sort_unstable();
                self.shared_deadline = deadlines.into_iter().nth_back(faulty_count);
            }
        }
        if let Some(request) = expired.filter(|_| tag == RESPONSE_TAG) {
            self.add_late_reply(LateReply { request, payload, arrival_time: now });
        }
    }

    fn add_late_reply(&mut self, reply: LateReply) {
        let index = self.pending.iter().position(|entry| entry.payload == reply.request.payload);
        if let Some(repetition) = index.and_then(|index| self.pending.remove(index)) {
            self.expire_request(repetition);
        }
        self.late_replies.push_back(reply);
        while self.late_replies.iter().map(|reply| reply.payload.len()).sum::<usize>()
            > MAX_LATE_REPLY_BYTES
        {
            self.late_replies.pop_front();
        }
    }

    pub fn get_next_deadline(&self) -> Option<SystemTime> {
        let send_time = self.pending.front()?.send_time;
        let deadline = self.min_deadline.max(self.shared_deadline).unwrap_or(send_time);
        Some(deadline.clamp(send_time + FETCH_TIMEOUT, send_time + MAX_FETCH_DURATION))
    }

    /// Returns a late reply to a repeated request, or an error reply that ends a request.
    pub fn take_local_reply(&mut self, now: SystemTime) -> Option<(PeerKey, Bytes)> {
        self.late_replies.retain(|reply| now < reply.arrival_time + MAX_FETCH_DURATION);
        let is_due = self.get_next_deadline().is_some_and(|deadline| deadline <= now);
        if let Some(request) = self.pending.pop_front_if(|_| is_due) {
            self.timeout_count += 1;
            self.expire_request(request);
        }
        self.local_replies.pop_front()
    }

    fn expire_request(&mut self, request: Request) {
        self.local_replies
            .push_back((request.peer.clone(), create_message(request.id, &[ERROR_TAG])));
        if !request.is_probe {
            if self.expired.len() == MAX_EXPIRED_REQUEST_COUNT {
                self.expired.pop_front();
            }
            self.expired.push_back(request);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_votes::create_shared_state;

    fn to_time(time_ms: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms)
    }

    #[test]
    fn only_a_large_and_slow_reply_to_a_request_defers_a_timeout() {
        let peer = create_shared_state("a").local_key.clone();
        for (id, size_bytes, reply_ms, expected_ms) in [
            (1, 1 << 20, 1500, 4500),
            (1, 1 << 20, 30_000, 38_000),
            (1, 1 << 20, 50, 2000),
            (1, 1000, 1500, 2000),
            (2, 1 << 20, 1500, 2000),
        ] {
            let mut table = RequestTable::default();
            for id in [0, 1] {
                let request = create_message(id.into(), &[REQUEST_TAG, id]);
                table.record_request(peer.clone(), request, to_time(0));
            }
            let reply = create_message(id, &vec![RESPONSE_TAG; size_bytes - 8]);
            table.record_reply(&peer, reply, 1, to_time(reply_ms));
            assert!(table.take_local_reply(to_time(expected_ms - 1)).is_none());
            let (_, reply) = table.take_local_reply(to_time(expected_ms)).unwrap();
            assert_eq!(reply, create_message(0, &[ERROR_TAG]));
        }
    }

    #[test]
    fn only_more_than_f_slow_peers_defer_a_timeout_by_their_whole_latency() {
        let peer = create_shared_state("a").local_key.clone();
        for (faulty_count, expected_ms) in [(0, 90_000), (1, 38_000)] {
            let mut table = RequestTable::default();
            for id in [0, 1] {
                let request = create_message(id.into(), &[REQUEST_TAG, id]);
                table.record_request(peer.clone(), request, to_time(0));
            }
            let reply = create_message(0, &vec![RESPONSE_TAG; (1 << 20) - 8]);
            table.record_reply(&peer, reply, faulty_count, to_time(30_000));
            assert_eq!(table.get_next_deadline(), Some(to_time(expected_ms)));
        }
    }

    #[test]
    fn a_peer_that_lost_a_request_is_asked_again_after_its_reply_to_a_probe() {
        let (peer, mut table) =
            (create_shared_state("a").local_key.clone(), RequestTable::default());
        let [first, second, third] =
            [u64::MAX, 0, 1].map(|id| create_message(id, &[REQUEST_TAG, 7]));
        table.record_request(peer.clone(), first, to_time(0));
        assert!(table.take_local_reply(to_time(2000)).is_some());
        let probe = table.record_request(peer.clone(), second, to_time(2100));
        assert_eq!(probe, Some(create_message(0, &PROBE_PAYLOAD)));
        assert!(table.take_local_reply(to_time(5000)).is_some());
        table.record_reply(&peer, create_message(0, &[ERROR_TAG]), 1, to_time(6000));
        assert_eq!(table.record_request(peer, third.clone(), to_time(6100)), Some(third));
    }
}
