//! Requests to the storage endpoints. Validators use them too, to disperse and to repair.

use super::coding::{compute_max_holder_bytes, decode_result, verify_shard};
use crate::progress::{ByteCounter, run_with_idle_timeout};
use crate::{Client, ReplyError};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use gerdt_types::archive::{PAGE_DOWNLOAD_PATH, PageReference, hash_page};
use gerdt_types::storage::{
    CHUNK_DOWNLOAD_PATH, ChunkId, DATA_CHUNK_BYTES, EncodingNumber, ResultEncoding,
    SHARD_DOWNLOAD_PATH, Shard, hash_stored_bytes,
};
use gerdt_types::{Hash, decode, encode, hash_value};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, interval_at};

/// The idle timeout of a request, for each [`TIMEOUT_UNIT_BYTES`] that it or its reply carries.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const TIMEOUT_UNIT_BYTES: usize = 4 << 20;
/// After each such interval a download asks further validators, in case some are frozen.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// Replies that arrive at this many bytes per interval are not hedged: copies would share their link.
const MIN_UNHEDGED_BYTES: usize = 64 << 10;
/// How long a validator ranks last after a timeout.
const DEMOTION_PERIOD: Duration = Duration::from_secs(60);
/// The size limit of a reply that carries at most an error message.
const MAX_ERROR_BYTES: usize = 4096;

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

    /// Returns the validator indexes in a pseudorandom order that depends only on `seed`, except
    /// that those with a recent timeout come last.
    fn rank_validators(&self, seed: Hash) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.urls.len());
        let timeout_times = self.client.shared.storage_timeouts.lock();
        order.sort_by_cached_key(|&index| {
            let is_demoted = timeout_times
                .get(&self.urls[index])
                .is_some_and(|time| time.elapsed() < DEMOTION_PERIOD);
            (is_demoted, hash_value("storage rank", &(seed, index as u64)))
        });
        order
    }

    fn record_timeout(&self, index: usize) -> ReplyError {
        self.client.shared.storage_timeouts.lock().insert(self.urls[index].clone(), Instant::now());
        ReplyError::Timeout
    }

    /// Posts `body` to the validator at `index`, with `timeout_factor` times the normal timeout.
    pub(super) async fn post_request(
        &self,
        index: usize,
        path: &str,
        body: Bytes,
        max_bytes: usize,
        timeout_factor: u32,
    ) -> Result<Vec<u8>, ReplyError> {
        let unit_count = ((body.len() + max_bytes) / TIMEOUT_UNIT_BYTES).max(1) as u32;
        let idle_timeout = REQUEST_TIMEOUT * unit_count * timeout_factor;
        let request =
            self.client.post_bytes(&self.urls[index], path, body, max_bytes + MAX_ERROR_BYTES);
        run_with_idle_timeout(idle_timeout, request)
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
        self.post_request(index, path, body, 0, 1).await.map(drop)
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
            seed: Hash(rand::random()),
            reply_count: encodings
                .iter()
                .map(|encoding| encoding.shards.get_required_count())
                .max()
                .unwrap_or(0),
        };
        let mut collected = vec![BTreeMap::new(); encodings.len()];
        let mut reply_count = 0;
        self.collect_replies(request, |reply| {
            reply_count += 1;
            let mut lists = decode::<Vec<Vec<Shard>>>(reply).unwrap_or_default().into_iter();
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
        let request = Download {
            path: CHUNK_DOWNLOAD_PATH,
            body: encode(&id).into(),
            max_bytes: DATA_CHUNK_BYTES,
            seed: Hash(rand::random()),
            reply_count: 1,
        };
        let mut chunk = None;
        self.collect_replies(request, |reply| {
            // Anyone can register the hash of an oversized chunk.
            let is_valid = |bytes: &Vec<u8>| {
                bytes.len() <= DATA_CHUNK_BYTES && hash_stored_bytes(bytes) == hash
            };
            chunk = decode(reply).ok().filter(is_valid);
            chunk.is_none().into()
        })
        .await;
        chunk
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
        self.collect_replies(request, |reply| {
            let replies = decode::<Vec<Option<Vec<u8>>>>(reply).unwrap_or_default();
            for ((reference, page), bytes) in missing.iter_mut().zip(replies) {
                **page = page.take().or(bytes.filter(|bytes| hash_page(bytes) == reference.hash));
            }
            missing.iter().any(|(_, page)| page.is_none()).into()
        })
        .await;
    }

    /// Asks validators until `consume_reply`, which returns the number of replies that it still
    /// needs, returns 0, or until every validator has replied or timed out.
    async fn collect_replies(
        &self,
        request: Download,
        mut consume_reply: impl FnMut(&[u8]) -> usize,
    ) {
        let Download { path, body, max_bytes, seed, reply_count: mut missing_count } = request;
        let mut order = self.rank_validators(seed).into_iter();
        let mut hedge_timer = interval_at(Instant::now() + HEDGE_INTERVAL, HEDGE_INTERVAL);
        let counter = &ByteCounter::default();
        let (mut requests, mut hedge_count) = (FuturesUnordered::new(), 0);
        let mut unanswered_indexes = BTreeSet::new();
        let (mut busy_indexes, busy_deadline) = (Vec::new(), Instant::now() + self.busy_timeout);
        // A validator can delay a reply of any size by at most `REQUEST_TIMEOUT` without a hedge.
        let min_bytes = MIN_UNHEDGED_BYTES
            .max(max_bytes / REQUEST_TIMEOUT.div_duration_f64(HEDGE_INTERVAL) as usize);
        while missing_count > 0 {
            let new_count = (missing_count + hedge_count).saturating_sub(requests.len());
            for index in order.by_ref().take(new_count) {
                unanswered_indexes.insert(index);
                let request = self.post_request(index, path, body.clone(), max_bytes, 1);
                requests.push(async move { (index, counter.count_bytes(request).await) });
            }
            let completion = tokio::select! {
                completion = requests.next() => completion,
                _ = hedge_timer.tick() => {
                    unanswered_indexes.iter().for_each(|&index| _ = self.record_timeout(index));
                    if counter.take_count() < min_bytes * unanswered_indexes.len() { hedge_count += 2 * missing_count - 1; }
                    // The request to a frozen validator can outlast `busy_deadline`.
                    if order.len() == 0 && Instant::now() < busy_deadline {
                        order = std::mem::take(&mut busy_indexes).into_iter();
                    }
                    continue;
                }
            };
            let Some((index, reply)) = completion else {
                if busy_indexes.is_empty() || Instant::now() >= busy_deadline {
                    return;
                }
                tokio::time::sleep(HEDGE_INTERVAL.mul_f64(rand::random())).await;
                hedge_timer.reset();
                (order, hedge_count) = (std::mem::take(&mut busy_indexes).into_iter(), 0);
                continue;
            };
            unanswered_indexes.remove(&index);
            match reply {
                Ok(reply) => missing_count = consume_reply(&reply),
                Err(ReplyError::Status { status: 503, .. }) => busy_indexes.push(index),
                Err(error) => tracing::debug!(path, %error, "a download request failed"),
            }
        }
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
