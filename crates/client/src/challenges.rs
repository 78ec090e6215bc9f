//! Delivers challenges and extensions to every validator (T3), through one queue each.
//!
//! The requests in flight grow with the validators, never with the jobs, so polls do not wait behind
//! them. They take no permit of the upload budget, which frozen validators could otherwise hold.

use crate::send::{is_obsolete_refusal, is_plain_text};
use crate::{Client, ReplyError, progress::compute_upload_timeout};
use futures::{StreamExt, stream::FuturesUnordered};
use gerdt_types::api::{Admission, MAX_RESEND_INTERVAL_MS, UNMETERED_BYTES};
use gerdt_types::{Action, Amount, Transaction, get_encoded_length};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

const RESEND_INTERVAL: Duration = Duration::from_millis(MAX_RESEND_INTERVAL_MS * 5 / 6);
/// The interval doubles this often for a validator that has a transaction on disk. It never ends,
/// because the validator can lose that disk.
const MAX_BACKOFF_COUNT: u32 = 3;
/// The timeout of a request doubles for this many consecutive ones. A longer one would delay the
/// recovery from a partition.
const MAX_TIMEOUT_COUNT: u32 = 2;
const MAX_REQUESTS_PER_VALIDATOR: usize = 4;
/// With its envelope, such a request needs none of the validator's memory for large bodies.
const MAX_REQUEST_BYTES: usize = UNMETERED_BYTES - 1024;
/// After a slower reply, a validator's requests share the bytes of one.
const TARGET_LATENCY: Duration = Duration::from_secs(1);
/// The pause after a failed request, and the period of the check for a new validator set.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A transaction that races a window.
pub struct Challenge {
    pub transaction: Transaction,
    /// That of its job. Larger limits are sent first.
    pub limit: Amount,
    /// Whether validators save it on disk. They keep a verifier's claim only in memory (W1).
    pub is_durable: bool,
}

struct Entry {
    challenge: Challenge,
    size_bytes: usize,
    /// The URLs of each of the [`Targets::url_lists`] that have admitted it.
    admission_counts: [AtomicUsize; 2],
    /// The URLs whose first reply was a refusal.
    refusal_count: AtomicUsize,
    has_quorum: AtomicBool,
}

/// The queued challenges, by sequence number.
type Entries = BTreeMap<u64, Arc<Entry>>;

/// Repeats its challenges until it is dropped.
pub struct ChallengeQueue {
    entries: watch::Sender<Entries>,
    next_number: AtomicU64,
    _task: AbortOnDropHandle<()>,
}

/// Removes a challenge from its queue when it is dropped.
pub struct QueuedChallenge {
    number: u64,
    entry: Arc<Entry>,
    entries: watch::Sender<Entries>,
}

impl ChallengeQueue {
    pub fn start(client: Client) -> Self {
        let (entries, receiver) = watch::channel(Entries::new());
        let task = AbortOnDropHandle::new(tokio::spawn(run_senders(client, receiver)));
        Self { entries, next_number: AtomicU64::new(0), _task: task }
    }

    /// Queues all of `challenges` before any is sent, and returns their handles in order.
    pub fn push_challenges(&self, challenges: Vec<Challenge>) -> Vec<QueuedChallenge> {
        let mut handles = Vec::new();
        self.entries.send_if_modified(|entries| {
            for challenge in challenges {
                let (admission_counts, refusal_count, has_quorum) = Default::default();
                let size_bytes = get_encoded_length(&challenge.transaction);
                let entry =
                    Entry { challenge, size_bytes, admission_counts, refusal_count, has_quorum };
                let (number, entry) = (self.next_number.fetch_add(1, Relaxed), Arc::new(entry));
                entries.insert(number, entry.clone());
                handles.push(QueuedChallenge { number, entry, entries: self.entries.clone() });
            }
            !handles.is_empty()
        });
        handles
    }
}

impl QueuedChallenge {
    pub fn get_transaction(&self) -> &Transaction {
        &self.entry.challenge.transaction
    }

    /// Whether a quorum of the current validators say that they have admitted it.
    pub fn has_quorum(&self) -> bool {
        self.entry.has_quorum.load(Relaxed)
    }
}

impl Drop for QueuedChallenge {
    fn drop(&mut self) {
        self.entries.send_if_modified(|entries| {
            entries.remove(&self.number);
            false
        });
    }
}

#[derive(PartialEq)]
struct Targets {
    /// The client's URLs, and each `rpc_url` if those are fewer than the validators, because they may all censor.
    url_lists: Vec<BTreeSet<String>>,
    quorum_count: usize,
    max_faulty_count: usize,
}

impl Targets {
    fn new(client: &Client) -> Self {
        let validators = client.get_validators();
        let (quorum_count, max_faulty_count, count) =
            (validators.get_quorum_count(), validators.get_max_faulty_count(), validators.0.len());
        let url_lists = client.list_independent_urls(validators, count);
        Self { url_lists, quorum_count, max_faulty_count }
    }
}

/// Runs a [`Sender`] for each URL of the changing validator set, while `entries` has any.
async fn run_senders(client: Client, mut entries: watch::Receiver<Entries>) {
    while entries.wait_for(|entries| !entries.is_empty()).await.is_ok() {
        let (targets, mut senders) = (Arc::new(Targets::new(&client)), JoinSet::new());
        for url in BTreeSet::from_iter(targets.url_lists.iter().flatten()) {
            let (client, url, entries) = (client.clone(), url.clone(), entries.clone());
            let (ready, delayed, next_number) = Default::default();
            let targets = targets.clone();
            senders.spawn(
                Sender { client, url, targets, entries, ready, delayed, next_number }.run_loop(),
            );
        }
        while !entries.borrow().is_empty() && Targets::new(&client) == *targets {
            sleep(RETRY_DELAY).await;
        }
        senders.shutdown().await;
        for entry in entries.borrow().values() {
            entry.admission_counts.iter().for_each(|count| count.store(0, Relaxed));
            entry.has_quorum.store(false, Relaxed);
        }
    }
}

/// An entry's state at one validator. The least one is sent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SendKey {
    is_admitted: bool,
    /// An extension is small, and gives a claim more time.
    is_claim: bool,
    reply_count: u32,
    limit: Reverse<Amount>,
    number: u64,
}

type Batch = Vec<(SendKey, Arc<Entry>)>;

/// The queue of one validator.
struct Sender {
    client: Client,
    url: String,
    targets: Arc<Targets>,
    entries: watch::Receiver<Entries>,
    ready: BTreeSet<SendKey>,
    /// With the time at which each is ready again.
    delayed: BTreeSet<(Instant, SendKey)>,
    /// The first sequence number that has not been queued here.
    next_number: u64,
}

impl Sender {
    async fn run_loop(mut self) {
        let (mut requests, mut sent_bytes) = (FuturesUnordered::new(), 0);
        let (mut max_sent_bytes, mut timeout_count) = (MAX_REQUEST_BYTES, 0);
        loop {
            self.update_ready_keys();
            while requests.len() < MAX_REQUESTS_PER_VALIDATOR
                && sent_bytes < max_sent_bytes
                && let (batch, size_bytes @ 1..) = self.take_batch()
            {
                sent_bytes += size_bytes;
                let base_timeout = RESEND_INTERVAL * (1 << timeout_count);
                let duration = compute_upload_timeout(base_timeout, size_bytes);
                let (client, url, start) = (self.client.clone(), self.url.clone(), Instant::now());
                requests.push(async move {
                    let result = post_batch(&client, &url, &batch, duration).await;
                    (batch, size_bytes, start.elapsed(), result)
                });
            }
            let due_time = self.delayed.first().map(|(time, _)| *time);
            tokio::select! {
                Some((batch, size_bytes, latency, result)) = requests.next() => {
                    sent_bytes -= size_bytes;
                    max_sent_bytes = match result.is_ok() && latency <= TARGET_LATENCY {
                        true => MAX_REQUESTS_PER_VALIDATOR * MAX_REQUEST_BYTES,
                        false => MAX_REQUEST_BYTES * 3 / 4,
                    };
                    if result == Err(ReplyError::Timeout) {
                        timeout_count = MAX_TIMEOUT_COUNT.min(timeout_count + 1);
                    } else if latency < RESEND_INTERVAL {
                        timeout_count = 0;
                    }
                    match result {
                        Ok(admissions) => self.record_admissions(batch, admissions),
                        Err(_) => self.ready.extend(batch.into_iter().map(|(key, _)| key)),
                    }
                }
                Ok(()) = self.entries.changed() => {}
                () = sleep_until(due_time.unwrap_or_else(Instant::now)), if due_time.is_some() => {}
                else => return,
            }
        }
    }

    fn update_ready_keys(&mut self) {
        for (&number, entry) in self.entries.borrow_and_update().range(self.next_number..) {
            let Challenge { transaction, limit, .. } = &entry.challenge;
            let is_claim = !matches!(transaction.body.action, Action::ExtendWindow { .. });
            let limit = Reverse(*limit);
            self.ready.insert(SendKey {
                is_admitted: false,
                is_claim,
                reply_count: 0,
                limit,
                number,
            });
            self.next_number = number + 1;
        }
        let now = Instant::now();
        while self.delayed.first().is_some_and(|(time, _)| *time <= now) {
            self.ready.extend(self.delayed.pop_first().map(|(_, key)| key));
        }
    }

    /// Returns the entries of the next request, and their size.
    fn take_batch(&mut self) -> (Batch, usize) {
        let (entries, mut batch, mut size_bytes) = (self.entries.borrow(), Batch::new(), 0);
        while let Some(&key) = self.ready.first() {
            if let Some(entry) = entries.get(&key.number) {
                if !batch.is_empty() && size_bytes + entry.size_bytes > MAX_REQUEST_BYTES {
                    break;
                }
                size_bytes += entry.size_bytes;
                batch.push((key, entry.clone()));
            }
            self.ready.pop_first();
        }
        (batch, size_bytes)
    }

    fn record_admissions(&mut self, batch: Batch, admissions: Vec<Admission>) {
        let (now, max_faulty_count) = (Instant::now(), self.targets.max_faulty_count);
        for ((mut key, entry), admission) in batch.into_iter().zip(admissions) {
            let mut delay = RESEND_INTERVAL;
            match admission {
                Admission::Pending if !key.is_admitted => {
                    let lists = self.targets.url_lists.iter().zip(&entry.admission_counts);
                    for (_, count) in lists.filter(|(urls, _)| urls.contains(&self.url)) {
                        let count = count.fetch_add(1, Relaxed) + 1;
                        entry.has_quorum.fetch_or(count >= self.targets.quorum_count, Relaxed);
                    }
                    (key.is_admitted, key.reply_count) = (true, 0);
                }
                Admission::Pending if entry.challenge.is_durable => {
                    delay *= 1 << key.reply_count.min(MAX_BACKOFF_COUNT);
                }
                Admission::Refused(refusal)
                    if key.reply_count == 0
                        && !is_obsolete_refusal(&refusal)
                        && is_plain_text(&refusal)
                        && entry.refusal_count.fetch_add(1, Relaxed) == max_faulty_count =>
                {
                    let job = entry.challenge.transaction.body.action.get_job();
                    tracing::warn!(job = job.map(tracing::field::display), %refusal, "transaction refused");
                }
                _ => {}
            }
            key.reply_count += 1;
            self.delayed.insert((now + delay, key));
        }
    }
}

/// A failure takes at least [`RETRY_DELAY`].
async fn post_batch(
    client: &Client,
    url: &str,
    batch: &Batch,
    duration: Duration,
) -> Result<Vec<Admission>, ReplyError> {
    let retry_time = Instant::now() + RETRY_DELAY;
    let transactions = batch.iter().map(|(_, entry)| entry.challenge.transaction.clone());
    let request = client.post_transactions(url, transactions.collect());
    let result = timeout(duration, request).await.unwrap_or(Err(ReplyError::Timeout));
    if let Err(error) = &result {
        tracing::debug!(url, %error, "cannot send challenges");
        sleep_until(retry_time).await;
    }
    result
}

#[cfg(test)]
mod tests;
