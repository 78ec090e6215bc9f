//! Checks parts from untrusted peers and adds them to the staged state.
//!
//! Staging pauses for each of the store's checkpoints. Verified chunks wait in a queue meanwhile,
//! so that the link, the hashing and the disk all work at once.

use super::PartId;
use super::download::{ImportOutcome, PartCommitment};
use super::message::hash_manifest_page;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use gerdt_consensus::{Runtime, runtime::run_blocking};
use gerdt_store::{ChunkDescriptor, Store, StoreError, VerifiedChunk};
use gerdt_types::{PublicKey, decode};
use std::{future::pending, sync::Arc};

const MAX_CONCURRENT_CHECK_COUNT: usize = 2;
/// At most 48 MiB of rows, which a 1 Gbit/s link delivers in 0.4 s.
const MAX_QUEUED_CHUNK_COUNT: usize = 96;

type CheckResult = anyhow::Result<(ImportOutcome, Option<VerifiedChunk>)>;

/// The imports of one download. An error is a local fault, never a peer's.
pub(super) struct Importer<'a, E> {
    context: &'a E,
    store: Arc<Store>,
    checks: FuturesUnordered<BoxFuture<'a, (PublicKey, PartId, CheckResult)>>,
    queued_chunks: Vec<VerifiedChunk>,
    /// Holds at most one task.
    staging_tasks: FuturesUnordered<BoxFuture<'a, Result<(), StoreError>>>,
}

impl<'a, E: Runtime> Importer<'a, E> {
    pub fn new(context: &'a E, store: Arc<Store>) -> Self {
        let (checks, queued_chunks, staging_tasks) = Default::default();
        Self { context, store, checks, queued_chunks, staging_tasks }
    }

    pub fn has_capacity(&self) -> bool {
        self.checks.len() < MAX_CONCURRENT_CHECK_COUNT
    }

    pub fn push_part(
        &mut self,
        peer: PublicKey,
        id: PartId,
        commitment: PartCommitment,
        bytes: Vec<u8>,
    ) {
        let store = self.store.clone();
        let check = move || (peer, id, check_part(&store, commitment, &bytes));
        self.checks.push(run_blocking(self.context, check).boxed());
    }

    /// Runs the imports until a part has been checked. Dropping the future loses nothing.
    pub async fn wait_for_outcome(&mut self) -> anyhow::Result<(PublicKey, PartId, ImportOutcome)> {
        match self.run_until_outcome().await? {
            Some(outcome) => Ok(outcome),
            None => pending().await,
        }
    }

    /// Returns once every valid chunk is staged.
    pub async fn finish_imports(mut self) -> anyhow::Result<()> {
        while self.run_until_outcome().await?.is_some() {}
        Ok(())
    }

    /// Returns `None` when nothing is left to check or stage.
    async fn run_until_outcome(
        &mut self,
    ) -> anyhow::Result<Option<(PublicKey, PartId, ImportOutcome)>> {
        loop {
            if self.staging_tasks.is_empty() && !self.queued_chunks.is_empty() {
                let (store, chunks) = (self.store.clone(), std::mem::take(&mut self.queued_chunks));
                let stage =
                    move || chunks.into_iter().try_for_each(|chunk| store.stage_chunk(chunk));
                self.staging_tasks.push(run_blocking(self.context, stage).boxed());
            }
            let has_capacity = self.queued_chunks.len() < MAX_QUEUED_CHUNK_COUNT;
            tokio::select! {
                biased;
                Some(result) = self.staging_tasks.next() => result?,
                Some((peer, id, result)) = self.checks.next(), if has_capacity => {
                    let (outcome, chunk) = result?;
                    self.queued_chunks.extend(chunk);
                    return Ok(Some((peer, id, outcome)));
                }
                else => return Ok(None),
            }
        }
    }
}

/// Blocking.
fn check_part(store: &Store, commitment: PartCommitment, bytes: &[u8]) -> CheckResult {
    Ok(match &commitment {
        PartCommitment::ManifestPage(hash) if hash_manifest_page(bytes) == *hash => {
            (find_missing_chunks(store, decode(bytes)?)?, None)
        }
        PartCommitment::Chunk(descriptor) if let Some(chunk) = descriptor.verify_chunk(bytes) => {
            (ImportOutcome::Chunk { size_bytes: descriptor.size_bytes }, Some(chunk))
        }
        _ => (ImportOutcome::Invalid(commitment), None),
    })
}

fn find_missing_chunks(
    store: &Store,
    chunks: Vec<(u32, ChunkDescriptor)>,
) -> anyhow::Result<ImportOutcome> {
    let staged_state = store.open_staged_state()?;
    let (mut missing_chunks, mut reused_bytes) = (Vec::new(), 0);
    for (index, chunk) in chunks {
        if staged_state.describe_chunk(chunk.range.clone())? == chunk {
            reused_bytes += chunk.size_bytes;
        } else {
            missing_chunks.push((index, chunk));
        }
    }
    Ok(ImportOutcome::ManifestPage { missing_chunks, reused_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sync::{PartId, SyncReply};
    use gerdt_store::{MemoryDisk, StoreConfig};
    use gerdt_types::{Changes, encode};

    #[test]
    fn fuzzed_parts_are_invalid_and_no_local_fault() {
        let [source, target] = [(); 2]
            .map(|()| Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap());
        let rows = (0..20).map(|index| (vec![index], Some(vec![index; 10]))).collect();
        let state = source.commit(1, &rows, &Changes::new()).unwrap();
        let chunk = state.list_chunks(1 << 20).unwrap().remove(0);
        let page = encode(&vec![(0u32, &chunk)]);
        for (original, commitment) in [
            (page.clone(), PartCommitment::ManifestPage(hash_manifest_page(&page))),
            (state.export_chunk(&chunk.range).unwrap(), PartCommitment::Chunk(chunk)),
        ] {
            let reply =
                SyncReply::Part { height: 1, id: PartId::Chunk(0), bytes: original.clone() };
            gerdt_fuzz::fuzz_decoder(3000, &[encode(&reply)], |message| {
                let Ok(SyncReply::Part { bytes, .. }) = decode(message) else { return false };
                let (outcome, chunk) = check_part(&target, commitment.clone(), &bytes).unwrap();
                assert_eq!(matches!(outcome, ImportOutcome::Invalid(_)), bytes != original);
                assert!(chunk.is_none() || bytes == original);
                true
            });
        }
    }
}
