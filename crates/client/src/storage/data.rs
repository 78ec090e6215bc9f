//! Upload and download of shared data files (R7).

use super::{
    StorageClient, TransferError,
    results::BUSY_TIMEOUT,
    transfer::{REQUEST_TIMEOUT, compute_chunk_seed},
};
use crate::{Client, ReplyError, Signer, upload_window::UploadWindow};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use gerdt_types::storage::{
    CHUNK_UPLOAD_PATH, ChunkId, ChunkUpload, DATA_CHUNK_BYTES, DataManifest, hash_data_commitment,
};
use gerdt_types::tables::{DataFiles, DataUploads};
use gerdt_types::{Action, Refusal, encode};
use gerdt_vm::{DataCommitment, SharedData};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const CONCURRENT_CHUNK_COUNT: usize = 8;
/// Twice this, to which the upload window can overshoot, is well below a request's timeout.
const TARGET_CHUNK_LATENCY: Duration = Duration::from_secs(4);
/// A slow uplink and a silent validator look alike, so a chunk's attempts cycle through this many
/// timeouts, each twice the one before. The longest suffices for 70 kbit/s.
const TIMEOUT_COUNT: usize = 4;
/// With f validators discarding uploads, a file misses every honest one with probability 3^-11.
const MAX_ROUND_COUNT: usize = 12;
/// The time that validators get to copy chunks from each other before the next round.
const ROUND_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Returns once 2f+1 validators have synced `data`. It may be interrupted and repeated.
    ///
    /// The first round sends each chunk to one validator, from which the others copy it. Later
    /// rounds send the whole file to one validator, which then needs no search to acknowledge it.
    pub async fn upload_data(
        &self,
        signer: &Signer,
        data: &SharedData,
    ) -> Result<(), TransferError> {
        let key = hash_data_commitment(&data.get_commitment());
        if self.get_row::<DataFiles>(&key).await?.value.is_some() {
            return Ok(());
        }
        let manifest = DataManifest::new(data);
        match self.submit_action(signer, Action::RegisterData(manifest.clone())).await {
            Err(error) if error.get_refusal() != Some(&Refusal::Duplicate) => Err(error)?,
            _ => {}
        }
        let (storage, min_height) = (self.create_storage_client(), self.get_height());
        let window = UploadWindow::new(CONCURRENT_CHUNK_COUNT, TARGET_CHUNK_LATENCY);
        let last_latency = Mutex::new(Duration::ZERO);
        for round in 0..MAX_ROUND_COUNT {
            let chunks =
                manifest.list_chunks().into_iter().zip(data.get_bytes().chunks(DATA_CHUNK_BYTES));
            let uploads = Vec::from_iter(chunks.map(|((id, _), bytes)| {
                storage.upload_chunk(id, bytes, min_height, round, &window, &last_latency)
            }));
            let outcome = stream::iter(uploads)
                .buffer_unordered(CONCURRENT_CHUNK_COUNT)
                .try_collect::<()>()
                .await;
            let deadline = Instant::now() + ROUND_TIMEOUT;
            while Instant::now() < deadline {
                if self.get_row::<DataFiles>(&key).await?.value.is_some() {
                    return Ok(());
                }
                // Checked second, because validators also refuse the chunks of a stored file.
                outcome.clone()?;
                sleep(self.get_block_interval()).await;
            }
        }
        let upload = self.get_row::<DataUploads>(&manifest.compute_id()).await?.value;
        Err(TransferError::DataNotReplicated {
            acknowledged_count: upload.map_or(0, |upload| upload.acknowledgers.len()),
            quorum_count: self.get_validators().get_quorum_count(),
        })
    }

    /// Downloads the bytes of a stored data file. Each chunk is checked against the manifest,
    /// which 2f+1 validators have checked against `commitment`.
    pub async fn fetch_data(&self, commitment: &DataCommitment) -> Result<Vec<u8>, TransferError> {
        let root = commitment.root;
        let manifest = self.get_row::<DataFiles>(&hash_data_commitment(commitment)).await?.value;
        let storage = self.create_storage_client();
        let holders = &self.create_holder_client(&storage);
        // Only the last search waits for busy validators, because `holders` may have an idle one.
        let storage =
            &if holders.is_some() { storage } else { storage.with_busy_timeout(BUSY_TIMEOUT) };
        let mut chunks =
            stream::iter(manifest.ok_or(TransferError::UnknownData(root))?.list_chunks())
                .map(|(id, hash)| async move {
                    let mut chunk = storage.download_chunk(id, hash, false).await;
                    if let (None, Some(holders)) = (&chunk, holders) {
                        chunk = holders.download_chunk(id, hash, false).await;
                    }
                    chunk.ok_or(TransferError::MissingChunk { root, index: id.index })
                })
                .buffered(CONCURRENT_CHUNK_COUNT);
        // The spare capacity lets `SharedData` pad the file without copying it.
        let mut bytes = Vec::with_capacity(
            (commitment.length_bytes as usize).next_multiple_of(DATA_CHUNK_BYTES),
        );
        while let Some(chunk) = chunks.try_next().await? {
            bytes.extend(chunk);
        }
        Ok(bytes)
    }
}

impl StorageClient {
    /// Offers a chunk to validators, from the one of rank `round` on, until one accepts it. After
    /// round 0 all chunks of a file use the same order. The first timeout allows for twice the
    /// `last_latency`, which is that of the latest accepted chunk.
    async fn upload_chunk(
        &self,
        id: ChunkId,
        bytes: &[u8],
        min_height: u64,
        round: usize,
        window: &UploadWindow,
        last_latency: &Mutex<Duration>,
    ) -> Result<(), TransferError> {
        let permit = window.acquire_permit().await;
        let body = Bytes::from(encode(&ChunkUpload { min_height, id, bytes: bytes.to_vec() }));
        let seed_id = if round == 0 { id } else { ChunkId { index: 0, ..id } };
        let order = self.rank_validators(compute_chunk_seed(seed_id));
        let timeouts = (0..TIMEOUT_COUNT).map(|exponent| REQUEST_TIMEOUT * (1 << exponent));
        let min_timeout = 2 * *last_latency.lock();
        let short_count = timeouts.clone().filter(|&timeout| timeout < min_timeout).count();
        let mut timeouts = timeouts.cycle().skip(short_count.min(TIMEOUT_COUNT - 1)).peekable();
        let mut outcome = Ok(());
        for attempt in 0..order.len().max(TIMEOUT_COUNT) {
            let (index, start) = (order[(round + attempt) % order.len()], Instant::now());
            let timeout = *timeouts.peek().expect("the cycle has no end");
            let request =
                self.post_with_timeout(index, CHUNK_UPLOAD_PATH, body.clone(), 0, timeout);
            outcome = request.await.map(drop);
            match outcome {
                Ok(()) => {
                    *last_latency.lock() = start.elapsed();
                    permit.record_latency(start.elapsed());
                    break;
                }
                Err(ReplyError::Timeout) => _ = timeouts.next(),
                Err(_) if attempt + 1 >= order.len() => break,
                Err(_) => {}
            }
        }
        outcome.map_err(|reason| TransferError::ChunkRefused { index: id.index, reason })
    }
}
