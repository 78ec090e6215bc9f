//! Supplies a segment's start state to its replay committee (D5).

use crate::{Client, ClientError, ReplyError};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use gerdt_types::start_state::{
    ReplayKey, START_STATE_PATH, StateChunk, StateChunkReply, compute_supply_digest,
    compute_upload_timeout,
};
use gerdt_types::{PublicKey, Replay, SecretKey, ValidatorInfo, decode, encode, tables::Replays};
use std::{collections::BTreeMap, ops::Range, time::Duration};
use tokio::time::{Instant, sleep, timeout, timeout_at};

const CHUNK_BYTES: usize = 1 << 20;
/// Fills a 1 Gbit/s link at a round trip of 100 ms.
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 16;
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// A recipient that hangs must not hold the supplier's memory for the timeout of a large state.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// No retry of a chunk starts later than this after its first attempt.
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);
/// The first delay after a `Busy` reply. It grows, because thousands of suppliers may be waiting.
const MIN_BUSY_DELAY: Duration = Duration::from_millis(300);
const BUSY_BACKOFF_FACTOR: u32 = 3;
const MAX_REPLY_BYTES: usize = 4096;

/// An encoded start state. Clones share its bytes.
pub trait StateSource: Clone {
    fn get_size_bytes(&self) -> usize;

    /// Returns `None` if the bytes are lost, which ends the upload.
    fn read_range(&self, range: Range<usize>) -> impl Future<Output = Option<Vec<u8>>> + Send;
}

impl StateSource for Bytes {
    fn get_size_bytes(&self) -> usize {
        self.len()
    }

    async fn read_range(&self, range: Range<usize>) -> Option<Vec<u8>> {
        Some(self[range].into())
    }
}

/// The offers that one supplier has made of one start state.
#[derive(Default)]
pub struct OfferHistory {
    round_count: u32,
    offer_counts: BTreeMap<PublicKey, u32>,
}

impl OfferHistory {
    /// Returns the next round's recipients among `committee`: as many as `replay` lacks for
    /// `threshold`, those with the fewest offers first. In a backlog every committee has widened
    /// (D7) before its turn comes, and serving all members would double the cost. A margin for
    /// members that never attest doubles with each round.
    fn choose_recipients(
        &mut self,
        replay: &Replay,
        mut committee: Vec<PublicKey>,
        threshold: usize,
    ) -> Vec<PublicKey> {
        let missing_count = threshold.saturating_sub(replay.attestations.len()).max(1);
        let margin = 2usize.saturating_pow(self.round_count) - 1;
        committee.retain(|member| !replay.has_attested(member));
        committee.sort_by_key(|member| self.offer_counts.get(member));
        committee.truncate(missing_count.saturating_add(margin).min(threshold));
        self.round_count += 1;
        for member in &committee {
            *self.offer_counts.entry(*member).or_default() += 1;
        }
        committee
    }
}

impl Client {
    /// Makes one round of offers of a start state to committee members that have not attested
    /// `replay`. `load_state` is polled only if a member asks for the state.
    pub async fn offer_start_state<S: StateSource>(
        &self,
        key: &SecretKey,
        replay: ReplayKey,
        history: &mut OfferHistory,
        load_state: impl Future<Output = Option<S>>,
    ) -> Result<(), ClientError> {
        let row = self.get_row::<Replays>(&replay).await?;
        let Some(record) = row.value else { return Ok(()) };
        let (validators, state) = (self.get_validators(), load_state.shared());
        let committee = record.get_replay_committee(&validators, row.height).into_iter();
        let committee = committee.map(|index| validators.0[usize::from(index)].operator_key);
        let threshold = validators.get_max_faulty_count() + 1;
        let mut uploads = Vec::new();
        for recipient in history.choose_recipients(&record, committee.collect(), threshold) {
            let index = validators.find_index(&recipient).expect("a member is a validator");
            let member = &validators.0[usize::from(index)];
            uploads.push(self.supply_member(key, replay, member, state.clone()));
        }
        let mut results = stream::iter(uploads).buffer_unordered(MAX_CONCURRENT_UPLOAD_COUNT);
        while let Some(result) = results.next().await {
            if let Err(error) = result {
                tracing::debug!(job = %replay.0, %error, "cannot supply a start state");
            }
        }
        Ok(())
    }

    async fn supply_member<S: StateSource>(
        &self,
        key: &SecretKey,
        replay: ReplayKey,
        member: &ValidatorInfo,
        load_state: impl Future<Output = Option<S>>,
    ) -> Result<(), ReplyError> {
        let digest = compute_supply_digest(&self.get_chain_id(), &replay, &member.operator_key);
        let (supplier, signature) = (key.get_public_key(), key.sign_digest(&digest));
        let chunk = StateChunk {
            replay,
            supplier,
            signature,
            total_bytes: 0,
            offset: 0,
            bytes: Vec::new(),
        };
        let offer = timeout(OFFER_TIMEOUT, retry_while_busy(|| self.post_chunk(member, &chunk)));
        if offer.await.map_err(|_| ReplyError::Timeout)?? == StateChunkReply::Done {
            return Ok(());
        }
        let Some(state) = load_state.await else { return Ok(()) };
        let post_chunk = |offset, bytes| {
            let chunk =
                StateChunk { total_bytes: state.get_size_bytes() as u64, offset, bytes, ..chunk };
            async move { self.post_chunk(member, &chunk).await }
        };
        upload_state(&state, post_chunk).await
    }

    async fn post_chunk(
        &self,
        member: &ValidatorInfo,
        chunk: &StateChunk,
    ) -> Result<StateChunkReply, ReplyError> {
        let body = Bytes::from(encode(chunk));
        let reply = self.post_bytes(&member.rpc_url, START_STATE_PATH, body, MAX_REPLY_BYTES);
        Ok(decode(&reply.await?)?)
    }
}

/// Repeats `post` after each `Busy` reply. Every attempt has the whole [`CHUNK_TIMEOUT`].
async fn retry_while_busy<F: Future<Output = Result<StateChunkReply, ReplyError>>>(
    post: impl Fn() -> F,
) -> Result<StateChunkReply, ReplyError> {
    let (retry_deadline, mut delay) = (Instant::now() + BUSY_TIMEOUT, MIN_BUSY_DELAY);
    loop {
        match timeout(CHUNK_TIMEOUT, post()).await.map_err(|_| ReplyError::Timeout)?? {
            StateChunkReply::Busy if Instant::now() + delay < retry_deadline => sleep(delay).await,
            StateChunkReply::Busy => return Err(ReplyError::Timeout),
            reply => return Ok(reply),
        }
        delay *= BUSY_BACKOFF_FACTOR;
    }
}

/// Passes the offset and bytes of each chunk of `state` to `post_chunk`.
async fn upload_state<F: Future<Output = Result<StateChunkReply, ReplyError>>>(
    state: &impl StateSource,
    post_chunk: impl Fn(u64, Vec<u8>) -> F,
) -> Result<(), ReplyError> {
    let size_bytes = state.get_size_bytes();
    // Like the recipient's, it starts when the first chunk is accepted.
    let mut deadline = None;
    for offset in (0..size_bytes).step_by(CHUNK_BYTES) {
        let read = state.read_range(offset..size_bytes.min(offset + CHUNK_BYTES));
        let bytes = timeout(CHUNK_TIMEOUT, read).await.map_err(|_| ReplyError::Timeout)?;
        let Some(bytes) = bytes else { break };
        let post = retry_while_busy(|| post_chunk(offset as u64, bytes.clone()));
        let reply = match deadline {
            Some(deadline) => timeout_at(deadline, post).await.map_err(|_| ReplyError::Timeout)?,
            None => post.await,
        };
        if reply? == StateChunkReply::Done {
            break;
        }
        deadline.get_or_insert(Instant::now() + compute_upload_timeout(size_bytes as u64));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::Hash;

    #[tokio::test(start_paused = true)]
    async fn an_upload_ends_soon_after_its_recipient_hangs() {
        let state = Bytes::from(vec![0; 100 * CHUNK_BYTES]);
        for (reply_count, expected) in [(5, (false, 11)), (100, (true, 20))] {
            let start_time = Instant::now();
            let post_chunk = |offset, _| async move {
                if offset == reply_count * CHUNK_BYTES as u64 {
                    std::future::pending::<()>().await;
                }
                sleep(Duration::from_millis(200)).await;
                Ok(StateChunkReply::Continue)
            };
            let result = upload_state(&state, post_chunk).await;
            assert_eq!((result.is_ok(), start_time.elapsed().as_secs()), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn busy_replies_do_not_shorten_the_timeouts_of_an_upload() {
        // The retries would exceed the chunk's timeout, exceed the upload's timeout, and never end.
        for (chunk_count, post_s, busy_count, expected) in
            [(1, 4, 2, (true, 13)), (8, 1, 3, (true, 14)), (1, 1, u32::MAX, (false, 7))]
        {
            let (start_time, post_count) = (Instant::now(), std::cell::Cell::new(0));
            let post_chunk = |_, _| async {
                sleep(Duration::from_secs(post_s)).await;
                let is_busy = post_count.replace(post_count.get() + 1) < busy_count;
                Ok(if is_busy { StateChunkReply::Busy } else { StateChunkReply::Continue })
            };
            let state = Bytes::from(vec![0; chunk_count * CHUNK_BYTES]);
            let result = upload_state(&state, post_chunk).await;
            assert_eq!((result.is_ok(), start_time.elapsed().as_secs()), expected);
        }
    }

    #[test]
    fn rounds_cover_the_missing_attestations_and_rotate_through_the_committee() {
        let create_key = |index: &u8| PublicKey([*index; 32]);
        let committee = Vec::from_iter((0..9).map(|index| create_key(&index)));
        let mut history = OfferHistory::default();
        let rounds: [(&[u8], &[u8]); 3] =
            [(&[], &[0, 1, 2, 3, 4]), (&[1, 2, 3, 4], &[5, 6]), (&[1, 2, 3, 4], &[7, 8, 0, 5])];
        for (attesters, expected) in rounds {
            let attestations = attesters.iter().map(|index| (create_key(index), Hash([1; 32])));
            let replay = Replay {
                rotation_offset: 0,
                requested_height: 0,
                widening_height: 1,
                attestations: attestations.collect(),
            };
            let recipients = history.choose_recipients(&replay, committee.clone(), 5);
            assert_eq!(recipients, Vec::from_iter(expected.iter().map(create_key)));
        }
    }
}
