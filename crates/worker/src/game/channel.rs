//! One player's connection to its opponent.

use std::{sync::Arc, time::Duration};

use gerdt_client::Signer;
use gerdt_types::JobId;
use gerdt_types::game::{Move, Pairing, SignedMove};

use super::mailbox::Subscription;
use crate::{TaskContext, WorkerRuntime};

/// A relay can lose a move, so the latest one is repeated at intervals that double.
const MIN_RESEND_INTERVAL: Duration = Duration::from_secs(1);
/// Well below the time for which a relay keeps a move.
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(12);

/// Sends a player's moves, and receives the verified moves of its opponent.
pub struct GameChannel {
    runtime: Arc<WorkerRuntime>,
    signer: Arc<Signer>,
    job: JobId,
    pairing: Pairing,
    subscription: Subscription,
    latest_move: Option<Arc<SignedMove>>,
}

impl GameChannel {
    pub fn open(context: &TaskContext, pairing: Pairing) -> Self {
        let (runtime, signer, job) = (context.runtime.clone(), context.signer.clone(), context.job);
        let worker = signer.key.get_public_key();
        let subscription = runtime.games.mailboxes.subscribe(&runtime.client, worker, job, pairing);
        Self { runtime, signer, job, pairing, subscription, latest_move: None }
    }

    pub fn sign_move(&self, content: Move) -> SignedMove {
        let key = self.pairing.get_own_key(self.job);
        SignedMove::sign(&self.runtime.client.get_chain_id(), &self.signer.key, key, content)
    }

    pub fn send_move(&mut self, content: Move) {
        self.latest_move = Some(self.sign_move(content).into());
        self.post_latest_move();
    }

    /// Repeats the latest sent move until `accept` returns a value for the opponent's latest one.
    pub async fn wait_for_move<T>(&mut self, accept: impl Fn(&SignedMove) -> Option<T>) -> T {
        let mut interval = MIN_RESEND_INTERVAL;
        loop {
            if let Ok(value) =
                tokio::time::timeout(interval, self.subscription.wait_for(&accept)).await
            {
                return value;
            }
            self.post_latest_move();
            interval = MAX_RESEND_INTERVAL.min(2 * interval);
        }
    }

    fn post_latest_move(&self) {
        let (client, validators) = (&self.runtime.client, self.runtime.client.get_validators());
        if let Some(message) = &self.latest_move {
            let relays = validators.list_relays(&self.pairing.opponent_worker);
            self.runtime.games.outbox.post_message(client, relays, message);
        }
    }
}
