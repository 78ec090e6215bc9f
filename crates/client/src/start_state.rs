//! Supplies a segment's start state to its replay committee (D5).

use crate::{Client, ClientError, ReplyError};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use gerdt_types::start_state::*;
use gerdt_types::{Height, PublicKey, Replay, SecretKey, ValidatorInfo, ValidatorSet};
use gerdt_types::{decode, encode, hash_value, tables::Replays};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{sleep, timeout};

const CHUNK_BYTES: usize = 1 << 20;
/// Fills a 1 Gbit/s link at a round trip of 100 ms.
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 16;
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// The first delay after a `Busy` reply. It grows, because thousands of suppliers may be waiting.
const MIN_BUSY_DELAY: Duration = Duration::from_millis(300);
const BUSY_BACKOFF_FACTOR: u32 = 3;
const MAX_REPLY_BYTES: usize = 4096;
/// The limit on the delay between rounds doubles this many times.
const MAX_DOUBLING_COUNT: u32 = 4;

/// The offers that one supplier has made of one start state.
#[derive(Default)]
pub struct OfferHistory {
    round_count: u32,
    /// The replay's attestations at the latest round, and the rounds since that number last changed.
    attestation_count: usize,
    unanswered_round_count: u32,
    members: BTreeMap<PublicKey, MemberRecord>,
}

/// The member with the least record gets the next offer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct MemberRecord {
    /// The offers that it did not leave unanswered or busy. An honest member attests after one.
    completed_count: u32,
    offer_count: u32,
}

impl OfferHistory {
    /// Returns the delay after the latest round: at least `base_delay`, and random. A storm's
    /// suppliers all start at once, and in step they would find validators either busy or idle.
    pub fn choose_round_delay(&self, base_delay: Duration) -> Duration {
        let max_factor = f64::from(1 << self.round_count.min(MAX_DOUBLING_COUNT));
        base_delay.mul_f64(rand::random_range(1.0..=max_factor))
    }

    /// Returns the next round's recipients among `candidates`: as many as `replay` lacks for
    /// `threshold`, because each further one would replay in vain. A margin for members that never
    /// attest doubles with each round that brings no attestation.
    fn choose_recipients(
        &mut self,
        replay: &Replay,
        mut candidates: Vec<PublicKey>,
        threshold: usize,
    ) -> Vec<PublicKey> {
        let attestation_count = replay.attestations.len();
        if std::mem::replace(&mut self.attestation_count, attestation_count) != attestation_count {
            self.unanswered_round_count = 0;
        }
        let missing_count = threshold.saturating_sub(attestation_count).max(1);
        let margin = 2usize.saturating_pow(self.unanswered_round_count) - 1;
        candidates.retain(|member| !replay.has_attested(member));
        candidates.sort_by_key(|member| self.members.get(member));
        candidates.truncate(missing_count.saturating_add(margin).min(threshold));
        self.round_count += 1;
        self.unanswered_round_count += 1;
        for member in &candidates {
            self.members.entry(*member).or_default().offer_count += 1;
        }
        candidates
    }
}

/// Returns the validators that serve `replay` at `height` (D7): its first committee, and then the
/// backups in an order that all suppliers share and that separates neighbors in the rotation.
fn list_candidates(replay: &Replay, validators: &ValidatorSet, height: Height) -> Vec<PublicKey> {
    let first_committee = replay.get_replay_committee(validators, replay.requested_height);
    let mut indexes = match height < replay.get_open_height() {
        true => replay.get_replay_committee(validators, height),
        false => (0..).take(validators.0.len()).collect(),
    };
    indexes.sort_by_cached_key(|index| {
        (
            !first_committee.contains(index),
            hash_value("offer order", &(replay.rotation_offset, index)),
        )
    });
    indexes.into_iter().map(|index| validators.0[usize::from(index)].operator_key).collect()
}

impl Client {
    /// Makes one round of offers of a start state to committee members that have not attested
    /// `replay`. `load_state` is polled only if a member asks for the state.
    pub async fn offer_start_state(
        &self,
        key: &SecretKey,
        replay: ReplayKey,
        history: &mut OfferHistory,
        load_state: impl Future<Output = Option<Bytes>>,
    ) -> Result<(), ClientError> {
        let row = self.get_row::<Replays>(&replay).await?;
        let Some(record) = row.value else { return Ok(()) };
        let (validators, state) = (self.get_validators(), load_state.shared());
        let candidates = list_candidates(&record, &validators, row.height);
        let threshold = validators.get_max_faulty_count() + 1;
        let mut uploads = Vec::new();
        for recipient in history.choose_recipients(&record, candidates, threshold) {
            let index = validators.find_index(&recipient).expect("a member is a validator");
            let member = &validators.0[usize::from(index)];
            let upload = self.supply_member(key, replay, member, state.clone());
            uploads.push(upload.map(move |result| (recipient, result)));
        }
        let mut results = stream::iter(uploads).buffer_unordered(MAX_CONCURRENT_UPLOAD_COUNT);
        while let Some((recipient, result)) = results.next().await {
            match result {
                Ok(()) => history.members.entry(recipient).or_default().completed_count += 1,
                Err(error) => {
                    tracing::debug!(job = %replay.0, %error, "cannot supply a start state")
                }
            }
        }
        Ok(())
    }

    async fn supply_member(
        &self,
        key: &SecretKey,
        replay: ReplayKey,
        member: &ValidatorInfo,
        load_state: impl Future<Output = Option<Bytes>>,
    ) -> Result<(), ReplyError> {
        let digest = compute_supply_digest(&self.get_chain_id(), &replay, &member.operator_key);
        let (supplier, signature) = (key.get_public_key(), key.sign_digest(&digest));
        let mut chunk = StateChunk {
            replay,
            supplier,
            signature,
            total_bytes: 0,
            offset: 0,
            bytes: Vec::new(),
        };
        let offer = timeout(OFFER_TIMEOUT, self.post_chunk(member, &chunk));
        if offer.await.map_err(|_| ReplyError::Timeout)?? == StateChunkReply::Done {
            return Ok(());
        }
        let Some(state) = load_state.await else { return Ok(()) };
        chunk.total_bytes = state.len() as u64;
        let upload = timeout(compute_upload_timeout(chunk.total_bytes), async {
            for bytes in state.chunks(CHUNK_BYTES) {
                bytes.clone_into(&mut chunk.bytes);
                if self.post_chunk(member, &chunk).await? == StateChunkReply::Done {
                    break;
                }
                chunk.offset += bytes.len() as u64;
            }
            Ok(())
        });
        upload.await.map_err(|_| ReplyError::Timeout)?
    }

    /// Posts `chunk` until `member` is not busy. The caller sets the timeout.
    async fn post_chunk(
        &self,
        member: &ValidatorInfo,
        chunk: &StateChunk,
    ) -> Result<StateChunkReply, ReplyError> {
        let (body, mut delay) = (Bytes::from(encode(chunk)), MIN_BUSY_DELAY);
        loop {
            let post =
                self.post_bytes(&member.rpc_url, START_STATE_PATH, body.clone(), MAX_REPLY_BYTES);
            match decode(&post.await?)? {
                StateChunkReply::Busy => sleep(delay).await,
                reply => return Ok(reply),
            }
            delay *= BUSY_BACKOFF_FACTOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::Hash;

    #[test]
    fn rounds_cover_the_missing_attestations_and_widen_only_without_progress() {
        let create_key = |index: &u8| PublicKey([*index; 32]);
        let committee = Vec::from_iter((0..9).map(|index| create_key(&index)));
        let mut history = OfferHistory::default();
        let rounds: [(&[u8], &[u8]); 5] = [
            (&[], &[0, 1, 2, 3, 4]),
            (&[2, 3, 4], &[5, 6]),
            (&[2, 3, 4, 5], &[7]),
            (&[2, 3, 4, 5], &[8, 1]),
            (&[2, 3, 4, 5], &[6, 7, 8, 1]),
        ];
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
            // Member 0 takes the state and never attests. The others that do not attest are busy.
            history.members.get_mut(&create_key(&0)).unwrap().completed_count = 1;
        }
    }
}
