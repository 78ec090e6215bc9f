//! Posts moves to validators, many per request.

use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

use gerdt_client::Client;
use gerdt_types::game::{MAX_POSTED_MESSAGE_COUNT, MOVES_PATH, MoveKey, SignedMove};
use gerdt_types::{ValidatorInfo, encode};
use parking_lot::Mutex;

/// Further messages wait and then share a request.
const MAX_REQUESTS_PER_RELAY: usize = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REPLY_BYTES: usize = 4096;

/// The queue of each relay's URL.
#[derive(Default)]
pub(super) struct Outbox(Mutex<BTreeMap<String, RelayQueue>>);

#[derive(Default)]
struct RelayQueue {
    /// The latest move of each game.
    messages: BTreeMap<MoveKey, Arc<SignedMove>>,
    sender_count: usize,
}

impl Outbox {
    pub fn post_message<'a>(
        self: &Arc<Self>,
        client: &Client,
        relays: impl IntoIterator<Item = &'a ValidatorInfo>,
        message: &Arc<SignedMove>,
    ) {
        let mut queues = self.0.lock();
        for url in relays.into_iter().map(|relay| &relay.rpc_url) {
            let queue = queues.entry(url.clone()).or_default();
            queue.messages.insert(message.key, message.clone());
            if queue.sender_count < MAX_REQUESTS_PER_RELAY {
                queue.sender_count += 1;
                tokio::spawn(self.clone().drain_queue(client.clone(), url.clone()));
            }
        }
    }

    async fn drain_queue(self: Arc<Self>, client: Client, url: String) {
        while let Some(messages) = self.take_messages(&url) {
            let post =
                client.post_bytes(&url, MOVES_PATH, encode(&messages).into(), MAX_REPLY_BYTES);
            let result = tokio::time::timeout(REQUEST_TIMEOUT, post).await;
            if !matches!(result, Ok(Ok(_))) {
                tracing::debug!(url, ?result, "cannot post messages");
                // The games that are still in progress repeat theirs.
                self.0.lock().entry(url.clone()).or_default().messages.clear();
            }
        }
    }

    /// Returns `None` if the queue is empty, which ends the calling sender.
    fn take_messages(&self, url: &str) -> Option<Vec<Arc<SignedMove>>> {
        let mut queues = self.0.lock();
        let queue = queues.get_mut(url).expect("`post_message` creates the queue");
        let messages = std::iter::from_fn(|| Some(queue.messages.pop_first()?.1));
        let messages = Vec::from_iter(messages.take(MAX_POSTED_MESSAGE_COUNT));
        queue.sender_count -= usize::from(messages.is_empty());
        Some(messages).filter(|messages| !messages.is_empty())
    }
}
