//! Intercepts the messages of a library component that only ever sends to all peers.

use crate::committee::PeerKey;
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients};
use commonware_runtime::IoBufs;
use parking_lot::Mutex;
use std::{sync::Arc, time::SystemTime};

/// A network sender that passes each message to a function.
#[derive(Clone)]
pub(crate) struct BroadcastSender(Arc<Mutex<dyn FnMut(Bytes) + Send>>);

impl BroadcastSender {
    pub fn new(broadcast_message: impl FnMut(Bytes) + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(broadcast_message)))
    }
}

impl LimitedSender for BroadcastSender {
    type PublicKey = PeerKey;
    type Checked<'a> = &'a Self;

    fn check(&mut self, recipients: Recipients<PeerKey>) -> Result<&Self, SystemTime> {
        debug_assert!(matches!(recipients, Recipients::All));
        Ok(self)
    }
}

impl CheckedSender for &BroadcastSender {
    type PublicKey = PeerKey;

    fn recipients(&self) -> Vec<PeerKey> {
        Vec::new()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _is_priority: bool) -> Unreliable<Feedback> {
        self.0.lock()(message.into().coalesce().into());
        Unreliable::new(Feedback::Ok)
    }
}
