//! Times out block requests on silence instead of on their duration.
//!
//! The library discards a reply that arrives after its fixed timeout, and repeats the request. On a
//! slow link the repeated replies queue behind the first ones, so all of them are late. The library
//! therefore gets a long timeout, and this wrapper of its channel ends a request earlier with an
//! error reply, unless other replies show that the link is busy.
//!
//! The library may then ask another peer, but the silent one gets only probes until it has sent what
//! it owes. Its late replies answer the library's repeated requests.

mod table;

pub(super) use table::MAX_FETCH_DURATION;

use super::FETCH_TIMEOUT;
use crate::{committee::PeerKey, handle::SharedState};
use bytes::{Buf, Bytes};
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{Clock, IoBufs};
use parking_lot::Mutex;
use std::{fmt, num::NonZeroUsize, sync::Arc, time::SystemTime};
use table::{RequestTable, is_request};

/// Wraps the sender or the receiver of the channel for block requests.
pub(super) struct TimedEndpoint<C, T> {
    clock: Arc<C>,
    shared: Arc<SharedState>,
    table: Arc<Mutex<RequestTable>>,
    inner: T,
}

pub(super) fn add_request_timeouts<C, S, R>(
    clock: C,
    shared: Arc<SharedState>,
    (sender, receiver): (S, R),
) -> (TimedEndpoint<C, S>, TimedEndpoint<C, R>) {
    let sender =
        TimedEndpoint { clock: clock.into(), shared, table: Arc::default(), inner: sender };
    let receiver = sender.wrap_endpoint(receiver);
    (sender, receiver)
}

impl<C, T> TimedEndpoint<C, T> {
    fn wrap_endpoint<U>(&self, inner: U) -> TimedEndpoint<C, U> {
        let Self { clock, shared, table, .. } = self;
        TimedEndpoint { clock: clock.clone(), shared: shared.clone(), table: table.clone(), inner }
    }
}

impl<C, S: Clone> Clone for TimedEndpoint<C, S> {
    fn clone(&self) -> Self {
        self.wrap_endpoint(self.inner.clone())
    }
}

impl<C: Clock, S: LimitedSender<PublicKey = PeerKey>> LimitedSender for TimedEndpoint<C, S> {
    type PublicKey = PeerKey;
    type Checked<'a> = TimedEndpoint<C, S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let TimedEndpoint { clock, shared, table, .. } = self.wrap_endpoint(());
        let inner = self.inner.check(recipients)?;
        Ok(TimedEndpoint { clock, shared, table, inner })
    }
}

impl<C: Clock, S: CheckedSender<PublicKey = PeerKey>> CheckedSender for TimedEndpoint<C, S> {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        self.inner.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, is_priority: bool) -> Unreliable<Feedback> {
        let mut message: IoBufs = message.into();
        if is_request(message.chunk())
            && let [peer] = &self.recipients()[..]
        {
            let (request, now) = (message.coalesce().into(), self.clock.current());
            // The library polls the receiver anew after each send, so a local reply needs no wakeup.
            let Some(request) = self.table.lock().record_request(peer.clone(), request, now) else {
                return Unreliable::Outcome(Feedback::Ok);
            };
            message = request.into();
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
            let local_reply = self.table.lock().take_local_reply(now);
            if let Some((peer, reply)) = local_reply {
                *self.shared.block_timeout_count.lock() = self.table.lock().timeout_count;
                return Ok((peer, reply.into()));
            }
            let deadline = self.table.lock().get_next_deadline().unwrap_or(now + FETCH_TIMEOUT);
            commonware_macros::select! {
                message = self.inner.recv() => break message?,
                _ = self.clock.sleep_until(deadline) => {},
            }
        };
        let message = Bytes::from(message);
        let faulty_count = self.shared.get_verifier().get_validators().get_max_faulty_count();
        self.table.lock().record_reply(&peer, message.clone(), faulty_count, self.clock.current());
        Ok((peer, message.into()))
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
