//! The established connections of a worker: one to each validator, with HTTP/2.
//!
//! A validator cannot tell a new connection from a flood until it has read the credential. So a
//! worker opens them before it needs them, and sends all its concurrent requests through them.

use crate::transport::{HTTPS_PREFIX, configure_client, read_reply};
use crate::{Client, ReplyError, SharedState};
use gerdt_types::api::{CONNECTION_PATH, QUERY_PATH, RECEIPT_PATH, TRANSACTIONS_PATH};
use gerdt_types::game::{MAILBOX_PATH, MOVES_PATH};
use gerdt_types::{api::VALIDATOR_CHANGES_PATH, start_state::START_STATE_PATH, storage};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, sync::Weak, time::Duration};
use tokio::time::{Instant, sleep, timeout};
use tokio::{sync::Notify, task::JoinHandle};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

/// A third of the time after which a validator closes an idle established connection, and below the
/// 60 s of common proxies.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(50);
/// Replaces it once any connection has failed, because an outage may have closed the idle ones too.
const REFRESH_INTERVAL: Duration = Duration::from_secs(20);
/// Doubles with each failure, up to [`get_max_retry_interval`].
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// An established connection with a request sends a ping after this time without a frame.
const PING_INTERVAL: Duration = Duration::from_secs(2);
/// It is replaced if the ping has no answer. All requests would otherwise wait for TCP's timeout.
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the downloaded bytes that can precede a reply on an established connection.
const RECEIVE_WINDOW_BYTES: u32 = 1 << 20;
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_REFUSAL_BYTES: usize = 4 << 10;
/// Results and shards use other connections, so that no challenge or move waits behind them.
const MULTIPLEXED_PATHS: [&str; 8] = [
    QUERY_PATH,
    TRANSACTIONS_PATH,
    RECEIPT_PATH,
    MOVES_PATH,
    MAILBOX_PATH,
    VALIDATOR_CHANGES_PATH,
    START_STATE_PATH,
    storage::CHUNK_DOWNLOAD_PATH,
];

#[derive(Default)]
pub(crate) struct EstablishedConnections {
    /// The HTTP/2 client of each URL that has confirmed its connection. Dropping the guard wakes its task.
    clients: Mutex<BTreeMap<String, (reqwest::Client, DropGuard)>>,
    /// Signals the loss of an established connection.
    failure_signal: Arc<Notify>,
    task: Mutex<Option<JoinHandle<()>>>,
}

impl EstablishedConnections {
    pub fn get_client(&self, rpc_url: &str, path: &str) -> Option<reqwest::Client> {
        let clients = self.clients.lock();
        let (http, _) = clients.get(rpc_url).filter(|_| MULTIPLEXED_PATHS.contains(&path))?;
        Some(http.clone())
    }

    /// Makes requests to `rpc_url` use HTTP/1.1 until its connection is established again.
    pub fn record_failure(&self, rpc_url: &str) {
        if self.clients.lock().remove(rpc_url).is_some() {
            self.failure_signal.notify_waiters();
        }
    }

    /// Starts the task that holds the connections, unless it runs. It ends with the client or the runtime.
    pub fn start_task(&self, shared: &Arc<SharedState>) {
        let mut task = self.task.lock();
        if task.as_ref().is_none_or(JoinHandle::is_finished) {
            *task = Some(tokio::spawn(hold_connections(Arc::downgrade(shared))));
        }
    }
}

/// Runs [`hold_connection`] for each URL of the changing validator set.
async fn hold_connections(shared: Weak<SharedState>) {
    let (mut tasks, factory) = (BTreeMap::new(), Arc::new(ClientFactory::default()));
    let mut logged_count = None;
    while let Some(state) = shared.upgrade() {
        let urls = state.transport.get_urls();
        tasks.retain(|url, _| urls.contains(url));
        if let Some(connections) = &state.established {
            let mut clients = connections.clients.lock();
            clients.retain(|url, _| urls.contains(url));
            let (established_count, url_count) = (clients.len(), tasks.len());
            let low_count = Some(established_count).filter(|count| 3 * count < 2 * url_count);
            if std::mem::replace(&mut logged_count, low_count) != low_count && low_count.is_some() {
                tracing::error!(
                    established_count,
                    url_count,
                    "too few validators have an established connection, so a flood can make this worker miss a window"
                );
            }
        }
        for url in urls {
            tasks.entry(url).or_insert_with_key(|url| {
                let task = hold_connection(shared.clone(), factory.clone(), url.clone());
                AbortOnDropHandle::new(tokio::spawn(task))
            });
        }
        drop(state);
        sleep(REFRESH_INTERVAL).await;
    }
}

async fn hold_connection(shared: Weak<SharedState>, factory: Arc<ClientFactory>, rpc_url: String) {
    let (mut retry_interval, mut has_logged_refusal) = (MIN_RETRY_INTERVAL, false);
    // A failed request need not mean a failed connection, so only a failed probe drops `last_http`.
    let mut last_http = None;
    while let Some(client) = shared.upgrade().map(Client::from_shared) {
        let Some(connections) = &client.shared.established else { return };
        match probe_connection(&client, last_http.take(), &factory, &rpc_url).await {
            Ok(http) => {
                let (removal, signal) =
                    (CancellationToken::new(), connections.failure_signal.clone());
                let entry = (last_http.insert(http).clone(), removal.clone().drop_guard());
                connections.clients.lock().insert(rpc_url.clone(), entry);
                retry_interval = MIN_RETRY_INTERVAL;
                drop(client);
                wait_for_refresh(&removal, &signal).await;
            }
            Err(error) => {
                connections.record_failure(&rpc_url);
                let max_retry_interval = get_max_retry_interval(&error);
                if let ReplyError::Status { status: 403, message } = error
                    && !std::mem::replace(&mut has_logged_refusal, true)
                {
                    tracing::warn!(
                        rpc_url,
                        reason = message,
                        "the validator refuses an established connection, so other traffic can delay this worker"
                    );
                }
                drop(client);
                sleep(retry_interval).await;
                retry_interval = max_retry_interval.min(2 * retry_interval);
            }
        }
    }
}

/// Each attempt costs a handshake, so the workers beyond a validator's limit must not try more often
/// than the others refresh.
fn get_max_retry_interval(error: &ReplyError) -> Duration {
    match error {
        ReplyError::Status { status: 403, .. } => KEEP_ALIVE_INTERVAL,
        _ => REFRESH_INTERVAL,
    }
}

/// Waits until a connection that was just confirmed needs its next probe.
async fn wait_for_refresh(removal: &CancellationToken, failure_signal: &Notify) {
    let wait_for_failure = async {
        tokio::select! {
            _ = async { tokio::join!(removal.cancelled(), sleep(MIN_RETRY_INTERVAL)) } => {}
            _ = async { tokio::join!(failure_signal.notified(), sleep(REFRESH_INTERVAL)) } => {}
        }
    };
    let _ = timeout(KEEP_ALIVE_INTERVAL, wait_for_failure).await;
}

/// Returns `http`, or else a new client, once the validator has confirmed its connection.
async fn probe_connection(
    client: &Client,
    http: Option<reqwest::Client>,
    factory: &ClientFactory,
    rpc_url: &str,
) -> Result<reqwest::Client, ReplyError> {
    let http = http.map_or_else(|| factory.open_client(rpc_url), Ok)?;
    let request = client.create_request(&http, reqwest::Method::GET, rpc_url, CONNECTION_PATH);
    read_reply(request.timeout(PROBE_TIMEOUT).send().await?, MAX_REFUSAL_BYTES).await?;
    Ok(http)
}

/// Shares a client among the attempts of one [`REFRESH_INTERVAL`], because each loads the root
/// certificates. Later attempts see changed ones, while established connections keep their client.
#[derive(Default)]
struct ClientFactory(Mutex<[Option<(Instant, reqwest::Client)>; 2]>);

impl ClientFactory {
    fn open_client(&self, rpc_url: &str) -> reqwest::Result<reqwest::Client> {
        let is_https = rpc_url.starts_with(HTTPS_PREFIX);
        let entry = &mut self.0.lock()[usize::from(is_https)];
        entry.take_if(|(load_time, _)| load_time.elapsed() > REFRESH_INTERVAL);
        if let Some((_, http)) = entry {
            return Ok(http.clone());
        }
        let builder = configure_client(1)
            .pool_idle_timeout(3 * KEEP_ALIVE_INTERVAL)
            // The probes detect a dead peer.
            .tcp_keepalive(None)
            .tcp_keepalive_interval(None)
            .tcp_keepalive_retries(None)
            .http2_prior_knowledge()
            .http2_initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_TIMEOUT);
        let http = if is_https { builder } else { builder.tls_certs_only([]) }.build()?;
        Ok(entry.insert((Instant::now(), http)).1.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_failure_advances_the_refresh_of_its_connection_and_of_the_others() {
        for (failed_url, failure_s, expected_s) in
            [("unknown", 5, 50), ("own", 0, 1), ("own", 5, 5), ("other", 5, 20), ("other", 30, 30)]
        {
            let connections = EstablishedConnections::default();
            let [removal, _] = ["own", "other"].map(|url| {
                let http = configure_client(1).tls_certs_only([]).build().unwrap();
                let removal = CancellationToken::new();
                connections.clients.lock().insert(url.into(), (http, removal.clone().drop_guard()));
                removal
            });
            let start = Instant::now();
            let record_failure = async {
                sleep(Duration::from_secs(failure_s)).await;
                connections.record_failure(failed_url);
            };
            tokio::join!(wait_for_refresh(&removal, &connections.failure_signal), record_failure);
            assert_eq!(start.elapsed().as_secs(), expected_s, "{failed_url} after {failure_s} s");
        }
    }
}
