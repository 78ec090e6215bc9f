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
                let outcome = import_part(&target, commitment.clone(), &bytes).unwrap();
                assert_eq!(matches!(outcome, ImportOutcome::Invalid(_)), bytes != original);
                true
            });
        }
    }
}
