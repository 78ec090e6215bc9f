//! Requests to the storage endpoints. Validators use them too, to disperse and to repair.

use super::coding::{compute_max_holder_bytes, decode_result, verify_shard};
use crate::progress::run_with_idle_timeout;
use crate::transfer_budget::{BudgetExceeded, TransferPermit, TransferStatus};
use crate::{Client, ReplyError};
use bytes::Bytes;
use futures::future::{AbortHandle, OptionFuture, abortable};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gerdt_types::archive::{PAGE_DOWNLOAD_PATH, PageReference, hash_page};
use gerdt_types::storage::{
    CHUNK_DOWNLOAD_PATH, ChunkId, DATA_CHUNK_BYTES, EncodingNumber, ResultEncoding,
    SHARD_DOWNLOAD_PATH, Shard, hash_stored_bytes,
};
use gerdt_types::{Hash, decode, encode, hash_value};
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// The idle timeout of a request, for each [`TIMEOUT_UNIT_BYTES`] that it or its reply carries.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const TIMEOUT_UNIT_BYTES: usize = 4 << 20;
/// The period at which a download replaces its lagging requests.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The longest pause before a busy validator is asked again.
const MAX_BUSY_DELAY: Duration = Duration::from_secs(1);
/// How long a validator ranks last after a timeout or a lagging request.
const DEMOTION_PERIOD: Duration = Duration::from_secs(60);
/// Once only f validators are left, which may all be faulty, a download fails after this many idle timeouts.
const LAST_SOURCE_TIMEOUT_COUNT: u32 = 8;
/// The size limit of a reply that carries at most an error message.
const MAX_ERROR_BYTES: usize = 4096;

fn compute_timeout(size_bytes: usize) -> Duration {
    REQUEST_TIMEOUT * (size_bytes / TIMEOUT_UNIT_BYTES).max(1) as u32
}

/// Why an encoding did not yield its result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DownloadError {
    #[error(
        "the validators served {valid_count} valid shards, but {required_count} are required{}",
        if *.have_all_replied { "" } else { "; some holders were unreachable, so try again later" }
    )]
    TooFewShards { valid_count: usize, required_count: usize, have_all_replied: bool },
    #[error("the stored shards do not decode to result_root")]
    BadEncoding,
}

impl DownloadError {
    /// Returns whether no validator is left that could change the outcome.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::TooFewShards { have_all_replied: false, .. })
    }
}

/// The storage endpoints of a list of validators.
#[derive(Clone)]
pub struct StorageClient {
    pub(super) client: Client,
    pub(super) urls: Arc<[String]>,
    /// For how long an incomplete download asks again those validators that reply 503.
    busy_timeout: Duration,
}

impl Client {
    /// Returns the storage endpoints of the validators that this client uses.
    pub fn create_storage_client(&self) -> StorageClient {
        StorageClient::new(self.clone(), self.shared.transport.get_urls())
    }
}

impl StorageClient {
    /// `urls` must not be empty.
    pub fn new(client: Client, urls: Vec<String>) -> Self {
        Self { client, urls: urls.into(), busy_timeout: Duration::ZERO }
    }

    /// Makes downloads wait for busy validators, for a caller that does not repeat them itself.
    pub fn with_busy_timeout(self, busy_timeout: Duration) -> Self {
        Self { busy_timeout, ..self }
    }

    /// Removes the first of `indexes` without a recent timeout, or else the one with the oldest. A hedge
    /// prefers one whose latest download was fast, because each further slow one would cost seconds.
    fn take_best_validator(&self, indexes: &mut Vec<usize>, is_hedge: bool) -> usize {
        let timeout_times = self.client.shared.storage_timeouts.lock();
        let get_rank = |&position: &usize| {
            let entry = timeout_times.get(&self.urls[indexes[position]]).copied();
            let time = entry.flatten().filter(|time| time.elapsed() < DEMOTION_PERIOD);
            (time, is_hedge && entry != Some(None))
        };
        indexes.remove((0..indexes.len()).min_by_key(get_rank).expect("`indexes` is not empty"))
    }

    /// Returns an unpredictable order of the validators for one download.
    fn create_seed(&self) -> Hash {
        let shared = &self.client.shared;
        hash_value(
            "download seed",
            &(shared.archive_seed, shared.download_count.fetch_add(1, Relaxed)),
        )
    }

    fn record_timeout(&self, index: usize) -> ReplyError {
        self.client
            .shared
            .storage_timeouts
            .lock()
            .insert(self.urls[index].clone(), Some(Instant::now()));
        ReplyError::Timeout
    }

    /// Posts the small `body` to the validator at `index`.
    pub(super) async fn post_request(
        &self,
        index: usize,
        path: &str,
        body: Bytes,
        max_bytes: usize,
    ) -> Result<Vec<u8>, ReplyError> {
        let request =
            self.client.post_bytes(&self.urls[index], path, body, max_bytes + MAX_ERROR_BYTES);
        run_with_idle_timeout(compute_timeout(max_bytes), request)
            .await
            .map_err(|_| self.record_timeout(index))?
    }

    /// Posts `body` to the validator at `index`. Success is unproven: only the ledger says what
    /// is stored.
    pub async fn post_upload(
        &self,
        index: usize,
        path: &str,
        body: Bytes,
    ) -> Result<(), ReplyError> {
        let start = Instant::now();
        self.post_queued_upload(index, path, body, || start).await.map(drop)
    }

    /// Waits for the upload budget in the order of `get_rank`. Returns the duration of the request.
    pub(super) async fn post_queued_upload(
        &self,
        index: usize,
        path: &str,
        body: Bytes,
        get_rank: impl Fn() -> Instant,
    ) -> Result<Duration, ReplyError> {
        let create_request = || async {
            let start = Instant::now();
            self.client.post_bytes(&self.urls[index], path, body.clone(), MAX_ERROR_BYTES).await?;
            Ok(start.elapsed())
        };
        let (budget, period) = (&self.client.shared.upload_budget, compute_timeout(body.len()));
        match budget.run_upload(get_rank, body.len(), period, create_request).await {
            Err(ReplyError::Timeout) => Err(self.record_timeout(index)),
            result => result,
        }
    }

    /// Downloads, decodes and verifies the result of each of `encodings`, which must be within
    /// [`MAX_DOWNLOAD_COUNT`] and [`MAX_DOWNLOAD_BYTES`].
    pub async fn download_results(
        &self,
        encodings: &[(EncodingNumber, ResultEncoding)],
    ) -> Vec<Result<Vec<u8>, DownloadError>> {
        let (numbers, encodings): (Vec<_>, Vec<_>) =
            encodings.iter().map(|row| (row.0, &row.1)).unzip();
        // Either list may be out of date, and fewer holders serve more shards each. A holder's own
        // list may be one change ahead or behind.
        let known_count = self.urls.len().min(self.client.get_validators().0.len());
        let holder_count = known_count.saturating_sub(1).max(1);
        let get_max_bytes = |encoding: &&_| compute_max_holder_bytes(encoding, holder_count);
        let request = Download {
            path: SHARD_DOWNLOAD_PATH,
            body: encode(&numbers).into(),
            max_bytes: encodings.iter().map(get_max_bytes).sum(),
            seed: self.create_seed(),
            reply_count: encodings
                .iter()
                .map(|encoding| encoding.shards.get_required_count())
                .max()
                .unwrap_or(0),
        };
        let mut collected = vec![BTreeMap::new(); encodings.len()];
        let mut reply_count = 0;
        self.collect_replies(request, |_, reply| {
            // Any other reply may be the page of a proxy whose validator is down.
            let lists = decode::<Vec<Vec<Shard>>>(reply).inspect(|_| reply_count += 1);
            let mut lists = lists.unwrap_or_default().into_iter();
            let mut missing_count = 0;
            for (encoding, shards) in encodings.iter().zip(&mut collected) {
                let valid = lists
                    .next()
                    .into_iter()
                    .flatten()
                    .filter(|shard| verify_shard(encoding, shard));
                shards.extend(valid.map(|shard| (usize::from(shard.index), shard.bytes)));
                missing_count = missing_count
                    .max(encoding.shards.get_required_count().saturating_sub(shards.len()));
            }
            missing_count
        })
        .await;
        let have_all_replied = reply_count == self.urls.len();
        let decode_shards = |(encoding, shards): (&ResultEncoding, BTreeMap<_, _>)| {
            let (valid_count, required_count) =
                (shards.len(), encoding.shards.get_required_count());
            if valid_count < required_count {
                return Err(DownloadError::TooFewShards {
                    valid_count,
                    required_count,
                    have_all_replied,
                });
            }
            decode_result(encoding, shards).ok_or(DownloadError::BadEncoding)
        };
        encodings.into_iter().zip(collected).map(decode_shards).collect()
    }

    /// Downloads the chunk whose hash is `hash`, of a data file that validators hold whole.
    pub async fn download_chunk(&self, id: ChunkId, hash: Hash) -> Option<Vec<u8>> {
        // Anyone can register the hash of an oversized chunk.
        let is_valid =
            |bytes: &Vec<u8>| bytes.len() <= DATA_CHUNK_BYTES && hash_stored_bytes(bytes) == hash;
        let decode_reply = |_, reply: &[u8]| decode(reply).ok().filter(is_valid);
        let body = encode(&id).into();
        self.download_reply(CHUNK_DOWNLOAD_PATH, body, DATA_CHUNK_BYTES, decode_reply).await
    }

    /// Posts `body` to validators until `decode_reply`, which gets the index of one, accepts a reply.
    pub async fn download_reply<T>(
        &self,
        path: &'static str,
        body: Bytes,
        max_bytes: usize,
        decode_reply: impl Fn(usize, &[u8]) -> Option<T>,
    ) -> Option<T> {
        let request = Download { path, body, max_bytes, seed: self.create_seed(), reply_count: 1 };
        let mut value = None;
        self.collect_replies(request, |index, reply| {
            value = decode_reply(index, reply);
            value.is_none().into()
        })
        .await;
        value
    }

    /// Fills the absent `pages` of the archive, whose references are the download `group`, as far as
    /// validators serve them. `seed` orders the validators.
    pub async fn download_archive_pages(
        &self,
        group: &[PageReference],
        pages: &mut [Option<Vec<u8>>],
        seed: Hash,
    ) {
        let mut missing =
            Vec::from_iter(group.iter().zip(pages).filter(|(_, page)| page.is_none()));
        let request = Download {
            path: PAGE_DOWNLOAD_PATH,
            body: encode(&Vec::from_iter(missing.iter().map(|(reference, _)| reference.hash)))
                .into(),
            max_bytes: missing.iter().map(|(reference, _)| reference.length_bytes as usize).sum(),
            seed,
            reply_count: missing.len().min(1),
        };
        self.collect_replies(request, |_, reply| {
            let replies = decode::<Vec<Option<Vec<u8>>>>(reply).unwrap_or_default();
            for ((reference, page), bytes) in missing.iter_mut().zip(replies) {
                **page = page.take().or(bytes.filter(|bytes| hash_page(bytes) == reference.hash));
            }
            missing.iter().any(|(_, page)| page.is_none()).into()
        })
        .await;
    }

    /// Asks validators until `consume_reply`, which returns the number of replies that it still
    /// needs, returns 0, or until every validator has replied or timed out. It asks another one only
    /// for a request that fails or lags.
    async fn collect_replies(
        &self,
        request: Download,
        mut consume_reply: impl FnMut(usize, &[u8]) -> usize,
    ) {
        let Download { path, body, max_bytes, seed, reply_count: mut missing_count } = request;
        let mut indexes = Vec::from_iter(0..self.urls.len());
        indexes.sort_by_cached_key(|&index| hash_value("storage rank", &(seed, index as u64)));
        let (budget, start) = (&self.client.shared.download_budget, Instant::now());
        let (mut permits, mut requests) = (VecDeque::new(), FuturesUnordered::new());
        let mut attempts = Vec::<Attempt>::new();
        let (mut busy_indexes, mut busy_deadline, mut retry_time) = (Vec::new(), None, start);
        let (max_faulty_count, mut deadline) = (self.urls.len().saturating_sub(1) / 3, None);
        while missing_count > 0 {
            let mut lagging_count = 0;
            for attempt in attempts.iter().filter(|attempt| attempt.is_lagging()) {
                self.record_timeout(attempt.index);
                lagging_count += 1;
            }
            // These are hedges of a request that no longer lags.
            while lagging_count == 0 && attempts.len() > missing_count {
                let attempt = attempts.pop().expect("`attempts` is not empty");
                attempt.handle.abort();
                indexes.push(attempt.index);
            }
            if indexes.is_empty() && Instant::now() >= retry_time {
                indexes = std::mem::take(&mut busy_indexes);
            }
            // The replacements may lag too.
            let target_count = missing_count + lagging_count + lagging_count.min(missing_count - 1);
            let permit_count = target_count.saturating_sub(attempts.len()).min(indexes.len());
            permits.resize_with(permit_count, || budget.request_permit(start, max_bytes));
            let remaining_count = attempts.len() + indexes.len() + busy_indexes.len();
            if remaining_count <= max_faulty_count && indexes.is_empty() {
                let timeout = compute_timeout(max_bytes) * LAST_SOURCE_TIMEOUT_COUNT;
                let now = Instant::now();
                if remaining_count == 0 || now >= *deadline.get_or_insert(now + timeout) {
                    return;
                }
            }
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(permits.front_mut().map(TransferPermit::wait_for_start)) => {
                    let permit = permits.pop_front().expect("it has started");
                    let index = self.take_best_validator(&mut indexes, lagging_count > 0);
                    let status = permit.watch_status();
                    let request = permit.run_request(self.post_request(index, path, body.clone(), max_bytes));
                    let (request, handle) = abortable(request.map(move |reply| (index, reply)));
                    requests.push(request);
                    attempts.push(Attempt { index, status, handle });
                }
                Some(completion) = requests.next() => {
                    let Ok((index, reply)) = completion else { continue };
                    let attempt = attempts.extract_if(.., |attempt| attempt.index == index).next();
                    match reply {
                        Ok(Ok(reply)) => {
                            if attempt.is_some_and(|attempt| !attempt.is_lagging()) {
                                self.client.shared.storage_timeouts.lock().insert(self.urls[index].clone(), None);
                            }
                            missing_count = consume_reply(index, &reply);
                        }
                        Ok(Err(ReplyError::Status { status: 503, .. })) => {
                            let now = Instant::now();
                            if now < *busy_deadline.get_or_insert(now + self.busy_timeout) {
                                busy_indexes.push(index);
                                retry_time = now + MAX_BUSY_DELAY.mul_f64(rand::random());
                            }
                        }
                        Ok(Err(error)) => tracing::debug!(path, %error, "a download request failed"),
                        Err(BudgetExceeded) => indexes.push(index),
                    }
                }
                () = sleep(CHECK_INTERVAL) => {}
            }
        }
    }
}

/// A download's running request to the validator at `index`.
struct Attempt {
    index: usize,
    status: watch::Receiver<TransferStatus>,
    handle: AbortHandle,
}

impl Attempt {
    fn is_lagging(&self) -> bool {
        *self.status.borrow() == TransferStatus::Lagging
    }
}

/// A request that several validators can answer.
struct Download {
    path: &'static str,
    body: Bytes,
    max_bytes: usize,
    /// Orders the validators.
    seed: Hash,
    /// The replies that suffice if all are complete.
    reply_count: usize,
}
