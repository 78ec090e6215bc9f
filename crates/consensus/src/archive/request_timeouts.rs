//! Times out block requests on silence instead of on their duration.
//!
//! The library discards a reply that arrives after its fixed timeout, and repeats the request. On a
//! slow link the repeated replies queue behind the first ones, so all of them are late. The library
//! therefore gets a long timeout, and this wrapper of its channel ends a request earlier with an
//! error reply, unless other replies show that the link is busy.

use super::FETCH_TIMEOUT;
use crate::committee::PeerKey;
use bytes::{Buf, Bytes};
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{Clock, IoBufs};
use parking_lot::Mutex;
use std::time::{Duration, SystemTime};
use std::{collections::VecDeque, fmt, num::NonZeroUsize, sync::Arc};

/// The library's timeout. The 32 concurrent replies of 1 MiB fit in it at 4.5 Mbit/s.
pub(super) const MAX_FETCH_DURATION: Duration = Duration::from_secs(60);
/// A reply defers timeouts by at most its size at this rate, however late its sender makes it.
const MIN_PEER_BYTES_PER_SECOND: u32 = 128 << 10;
/// Expired requests whose late replies are still recognized.
const MAX_EXPIRED_REQUEST_COUNT: usize = 256;

/// A message of the library's resolver starts with a big-endian `u64` id and one of these tags.
const REQUEST_TAG: u8 = 0;
const ERROR_TAG: u8 = 2;

/// Returns the request id and the tag.
fn parse_header(mut message: &[u8]) -> Option<(u64, u8)> {
    Some((message.try_get_u64().ok()?, message.try_get_u8().ok()?))
}

struct Request {
    peer: PeerKey,
    id: u64,
    send_time: SystemTime,
}

/// Both queues are ordered by `send_time`.
#[derive(Default)]
struct RequestTable {
    pending: VecDeque<Request>,
    expired: VecDeque<Request>,
    /// No request expires before this time.
    min_deadline: Option<SystemTime>,
}

impl RequestTable {
    /// Expects the next reply within twice the latency of this one, which is negligible on a fast link.
    fn record_reply(&mut self, peer: &PeerKey, id: u64, size_bytes: usize, now: SystemTime) {
        let request = [&mut self.pending, &mut self.expired].into_iter().find_map(|queue| {
            queue.remove(queue.iter().position(|entry| entry.id == id && entry.peer == *peer)?)
        });
        if let Some(request) = request {
            let latency = now.duration_since(request.send_time).unwrap_or_default();
            let max_delay = Duration::from_secs(size_bytes as u64) / MIN_PEER_BYTES_PER_SECOND;
            self.min_deadline = self.min_deadline.max(Some(now + max_delay.min(2 * latency)));
        }
    }

    fn get_next_deadline(&self) -> Option<SystemTime> {
        self.min_deadline.max(Some(self.pending.front()?.send_time + FETCH_TIMEOUT))
    }

    /// Returns an error reply for the oldest request, if it has expired.
    fn expire_request(&mut self, now: SystemTime) -> Option<Message<PeerKey>> {
        let deadline = self.get_next_deadline()?;
        let request = self.pending.pop_front_if(|_| deadline <= now)?;
        let reply = Bytes::from([&request.id.to_be_bytes()[..], &[ERROR_TAG]].concat());
        let message = (request.peer.clone(), reply.into());
        if self.expired.len() == MAX_EXPIRED_REQUEST_COUNT {
            self.expired.pop_front();
        }
        self.expired.push_back(request);
        Some(message)
    }
}

/// Wraps the sender or the receiver of the channel for block requests.
pub(super) struct TimedEndpoint<C, T> {
    clock: Arc<C>,
    table: Arc<Mutex<RequestTable>>,
    inner: T,
}

pub(super) fn add_request_timeouts<C, S, R>(
    clock: C,
    (sender, receiver): (S, R),
) -> (TimedEndpoint<C, S>, TimedEndpoint<C, R>) {
    let (clock, table) = (Arc::new(clock), Arc::<Mutex<_>>::default());
    let sender = TimedEndpoint { clock: clock.clone(), table: table.clone(), inner: sender };
    (sender, TimedEndpoint { clock, table, inner: receiver })
}

impl<C, S: Clone> Clone for TimedEndpoint<C, S> {
    fn clone(&self) -> Self {
        Self { clock: self.clock.clone(), table: self.table.clone(), inner: self.inner.clone() }
    }
}

impl<C: Clock, S: LimitedSender<PublicKey = PeerKey>> LimitedSender for TimedEndpoint<C, S> {
    type PublicKey = PeerKey;
    type Checked<'a> = TimedEndpoint<C, S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let inner = self.inner.check(recipients)?;
        Ok(TimedEndpoint { clock: self.clock.clone(), table: self.table.clone(), inner })
    }
}

impl<C: Clock, S: CheckedSender<PublicKey = PeerKey>> CheckedSender for TimedEndpoint<C, S> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.inner.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, is_priority: bool) -> Unreliable<Feedback> {
        let message: IoBufs = message.into();
        if let Some((id, REQUEST_TAG)) = parse_header(message.chunk()) {
            let send_time = self.clock.current();
            let requests =
                self.recipients().into_iter().map(|peer| Request { peer, id, send_time });
            self.table.lock().pending.extend(requests);
        }
        self.inner.send(message, is_priority)
    }
}

impl<C: Clock, R: Receiver<PublicKey = PeerKey>> Receiver for TimedEndpoint<C, R> {
    type Error = R::Error;
    type PublicKey = PeerKey;

    async fn recv(&mut self) -> Result<Message<PeerKey>, R::Error> {
        let (peer, message) = loop {
            let now = self.clock.current();
            if let Some(error_reply) = self.table.lock().expire_request(now) {
                return Ok(error_reply);
            }
            let deadline = self.table.lock().get_next_deadline().unwrap_or(now + FETCH_TIMEOUT);
            commonware_macros::select! {
                message = self.inner.recv() => break message?,
                _ = self.clock.sleep_until(deadline) => {},
            }
        };
        if let Some((id, _)) = parse_header(message.as_ref()).filter(|(_, tag)| *tag != REQUEST_TAG)
        {
            self.table.lock().record_reply(&peer, id, message.len(), self.clock.current());
        }
        Ok((peer, message))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }
}

impl<C, T> fmt::Debug for TimedEndpoint<C, T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TimedEndpoint")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_votes::create_shared_state;

    #[test]
    fn only_a_large_and_slow_reply_to_a_request_defers_a_timeout() {
        let peer = create_shared_state("a").local_key.clone();
        let to_time = |time_ms| SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms);
        for (id, size_bytes, reply_ms, expected_ms) in [
            (1, 1 << 20, 1500, 4500),
            (1, 1 << 20, 30_000, 38_000),
            (1, 1 << 20, 50, 2000),
            (1, 1000, 1500, 2000),
            (2, 1 << 20, 1500, 2000),
        ] {
            let requests =
                [0, 1].map(|id| Request { peer: peer.clone(), id, send_time: to_time(0) });
            let mut table = RequestTable { pending: requests.into(), ..Default::default() };
            table.record_reply(&peer, id, size_bytes, to_time(reply_ms));
            assert!(table.expire_request(to_time(expected_ms - 1)).is_none());
            let (_, reply) = table.expire_request(to_time(expected_ms)).unwrap();
            assert_eq!(parse_header(reply.as_ref()), Some((0, ERROR_TAG)));
        }
    }
}
