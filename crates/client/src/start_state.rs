//! Supplies a segment's start state to its replay committee (D5).

use crate::{Client, ClientError, ReplyError};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use gerdt_types::start_state::*;
use gerdt_types::{SecretKey, ValidatorInfo, decode, encode, tables::Replays};
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CHUNK_BYTES: usize = 1 << 20;
/// Fills a 1 Gbit/s link at a round trip of 100 ms.
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 16;
const OFFER_TIMEOUT: Duration = Duration::from_secs(5);
const OFFER_INTERVAL: Duration = Duration::from_millis(200);
const MAX_REPLY_BYTES: usize = 4096;

impl Client {
    /// Offers a start state once to each committee member that has not attested `replay`.
    /// `load_state` is polled only if a member asks for the state.
    ///
    /// Without `includes_backups` only the first f+1 members get the offer. In a backlog every
    /// committee has widened (D7) before its turn comes, and serving all would double the cost.
    pub async fn offer_start_state(
        &self,
        key: &SecretKey,
        replay: ReplayKey,
        includes_backups: bool,
        load_state: impl Future<Output = Option<Bytes>>,
    ) -> Result<(), ClientError> {
        let row = self.get_row::<Replays>(&replay).await?;
        let Some(record) = row.value else { return Ok(()) };
        let height = if includes_backups { row.height } else { record.requested_height };
        let (validators, state) = (self.get_validators(), load_state.shared());
        let mut uploads = Vec::new();
        for index in record.get_replay_committee(&validators, height) {
            let member = &validators.0[usize::from(index)];
            if record.attestations.iter().all(|(attester, _)| *attester != member.operator_key) {
                uploads.push(self.supply_member(key, replay, member, state.clone()));
            }
        }
        let mut results = stream::iter(uploads).buffer_unordered(MAX_CONCURRENT_UPLOAD_COUNT);
        while let Some(result) = results.next().await {
            if let Err(error) = result {
                tracing::debug!(job = %replay.0, %error, "cannot supply a start state");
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

    /// Posts `chunk` until `member` is not busy.
    async fn post_chunk(
        &self,
        member: &ValidatorInfo,
        chunk: &StateChunk,
    ) -> Result<StateChunkReply, ReplyError> {
        let body = Bytes::from(encode(chunk));
        loop {
            let post =
                self.post_bytes(&member.rpc_url, START_STATE_PATH, body.clone(), MAX_REPLY_BYTES);
            match decode(&post.await?)? {
                StateChunkReply::Busy => sleep(OFFER_INTERVAL).await,
                reply => return Ok(reply),
            }
        }
    }
}
