//! Checks a part from an untrusted peer and adds it to the staged state.

use super::download::{ImportOutcome, PartCommitment};
use super::message::hash_manifest_page;
use gerdt_store::{ChunkDescriptor, Store};
use gerdt_types::decode;

/// Blocking. An error is a local fault, never the peer's.
pub(super) fn import_part(
    store: &Store,
    commitment: PartCommitment,
    bytes: &[u8],
) -> anyhow::Result<ImportOutcome> {
    match &commitment {
        PartCommitment::ManifestPage(hash) if hash_manifest_page(bytes) == *hash => {
            find_missing_chunks(store, decode(bytes)?)
        }
        PartCommitment::Chunk(descriptor) if let Some(chunk) = descriptor.verify_chunk(bytes) => {
            store.stage_chunk(chunk)?;
            Ok(ImportOutcome::Chunk { size_bytes: descriptor.size_bytes })
        }
        _ => Ok(ImportOutcome::Invalid(commitment)),
    }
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
