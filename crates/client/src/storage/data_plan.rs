//! Finds the chunks of a dataset or data file that the network lacks, and what their upload costs.

use super::{TransferError, compute_shard_commitment};
use crate::Client;
use gerdt_dataset::{ChunkSummary, PackEntry, compute_pack_root, encode_pack, plan_packs};
use gerdt_types::data::{DataEncoding, DataName, MAX_INDEX_BYTES};
use gerdt_types::storage::EncodingSubject;
use gerdt_types::tables::{DataEncodings, DataFiles, DataIndexes, Encodings, RecentDatasets};
use gerdt_types::{AccountId, Hash, get_encoded_length};
use gerdt_vm::SharedData;
use gerdt_vm::dataset::{
    CHUNK_BYTES, ChunkError, ChunkTree, Dataset, compute_chunk_root, get_zero_chunk_root,
};
use rayon::prelude::{IntoParallelIterator, ParallelIterator};
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

/// A pack that no recent dataset of the owner has.
pub(super) struct NewPack {
    pub chunk_indexes: Vec<u32>,
    pub chunks: Vec<ChunkSummary>,
    pub encoding: DataEncoding,
    pub is_registered: bool,
}

/// A stored pack, and the chunks that an upload takes from it.
struct ReusedPack {
    entry: PackEntry,
    used_chunks: Vec<(u32, ChunkSummary)>,
}

/// What [`Client::upload_planned_data`] sends.
pub struct UploadPlan {
    pub(super) name: DataName,
    pub(super) dataset: Arc<Dataset>,
    pub(super) stored_packs: Vec<PackEntry>,
    pub(super) new_packs: Vec<NewPack>,
}

impl UploadPlan {
    /// Returns the sizes of the encodings that have yet to be registered. The last bounds the index's.
    pub fn list_unregistered_sizes(&self) -> Vec<u64> {
        let old_counts = self.stored_packs.iter().map(|pack| pack.chunks.len());
        let counts = old_counts.chain(self.new_packs.iter().map(|pack| pack.chunks.len()));
        let root_bytes = size_of_val(&self.dataset.get_tree().list_chunk_roots()[..]);
        let entry_bytes = |count| size_of::<PackEntry>() + count * size_of::<ChunkSummary>();
        let index_bytes = 8 + root_bytes + counts.map(entry_bytes).sum::<usize>();
        let packs = self.new_packs.iter().filter(|pack| !pack.is_registered);
        packs.map(|pack| pack.encoding.size_bytes).chain([index_bytes as u64]).collect()
    }
}

/// Returns the bytes of the pack of the chunks at `indexes`, and its summaries. Blocking.
pub(super) fn read_pack(
    dataset: &Dataset,
    indexes: &[u32],
) -> Result<(Vec<u8>, Vec<ChunkSummary>), ChunkError> {
    let chunks = indexes.iter().map(|&index| dataset.load_chunk(index));
    Ok(encode_pack(chunks.collect::<Result<Vec<_>, _>>()?.iter().map(|chunk| &**chunk)))
}

/// Packs and encodes `chunks`. Blocking.
fn create_packs(
    dataset: &Dataset,
    chunks: Vec<(u32, ChunkSummary)>,
    shard_count: u16,
) -> Result<Vec<NewPack>, ChunkError> {
    let create_pack = |chunk_indexes: Vec<u32>| {
        let (bytes, chunks) = read_pack(dataset, &chunk_indexes)?;
        let encoding = DataEncoding {
            indexed_name: None,
            content_root: compute_pack_root(&chunks),
            size_bytes: bytes.len() as u64,
            shards: compute_shard_commitment(&bytes, shard_count),
        };
        Ok(NewPack { chunk_indexes, chunks, encoding, is_registered: false })
    };
    // A forked process inherits the global pool without its threads.
    let pool = rayon::ThreadPoolBuilder::new().build();
    pool.expect("the operating system refused a pool thread")
        .install(|| plan_packs(chunks).into_par_iter().map(create_pack).collect())
}

/// Returns those of `packs` with which the index of `root_count` chunks fits [`MAX_INDEX_BYTES`], and adds
/// the used chunks of the others to `new_chunks`. An index lists a pack's unused chunks too.
fn repack_sparse_packs(
    mut packs: Vec<ReusedPack>,
    new_chunks: &mut Vec<(u32, ChunkSummary)>,
    root_count: usize,
) -> Vec<PackEntry> {
    let Some(first) = packs.first() else { return Vec::new() };
    // At worst, each new chunk has its own pack. The largest dataset fits even then.
    let chunks = first.entry.chunks[..1].to_vec();
    let chunk_bytes = get_encoded_length(&PackEntry { chunks, ..first.entry });
    let compute_saved_bytes = |pack: &ReusedPack| {
        get_encoded_length(&pack.entry).saturating_sub(pack.used_chunks.len() * chunk_bytes)
    };
    let mut index_bytes = 8
        + root_count * size_of::<Hash>()
        + new_chunks.len() * chunk_bytes
        + packs.iter().map(|pack| get_encoded_length(&pack.entry)).sum::<usize>();
    packs.sort_by_cached_key(compute_saved_bytes);
    while let Some(pack) = packs.pop_if(|_| index_bytes as u64 > MAX_INDEX_BYTES) {
        index_bytes -= compute_saved_bytes(&pack);
        new_chunks.extend(pack.used_chunks);
    }
    new_chunks.sort_by_key(|chunk| chunk.0);
    packs.sort_by_key(|pack| pack.entry.number);
    packs.into_iter().map(|pack| pack.entry).collect()
}

/// Runs `work` on a thread that may block.
pub async fn run_blocking<T: Send + 'static, E: Into<TransferError> + Send + 'static>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, TransferError> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.map_err(|_| TransferError::Interrupted)?.map_err(Into::into)
}

impl Client {
    /// Plans the upload of the file `data` by `owner`, unless it is stored.
    pub async fn plan_file_upload(
        &self,
        owner: AccountId,
        data: &SharedData,
    ) -> Result<Option<UploadPlan>, TransferError> {
        let name = DataName::File(data.get_commitment());
        if self.is_data_stored(name).await? {
            return Ok(None);
        }
        let chunks = Vec::from_iter(data.get_bytes().chunks(CHUNK_BYTES as usize).map(Vec::from));
        let tree = ChunkTree::new(chunks.iter().map(|chunk| compute_chunk_root(chunk)).collect());
        let dataset = Dataset::new(tree.expect("a data file has few chunks"), Box::new(chunks));
        let extents = vec![(0, data.get_commitment().length_bytes)];
        self.plan_upload(owner, name, dataset.into(), extents).await.map(Some)
    }

    /// Plans the upload of `dataset` by `owner`, unless it is stored. It reads the files that the
    /// owner's recent datasets lack.
    pub async fn plan_dataset_upload(
        &self,
        owner: AccountId,
        dataset: &Arc<Dataset>,
    ) -> Result<Option<UploadPlan>, TransferError> {
        let (name, source) = (DataName::Dataset(dataset.get_root()), dataset.clone());
        if self.is_data_stored(name).await? {
            return Ok(None);
        }
        let manifest = run_blocking(move || source.read_manifest()).await?;
        let files = manifest.get_entries().iter();
        let files = files.map(|entry| (entry.offset, entry.properties.size_bytes));
        let extents = [(0, manifest.get_size_bytes())].into_iter().chain(files).collect();
        self.plan_upload(owner, name, dataset.clone(), extents).await.map(Some)
    }

    pub(super) async fn is_data_stored(&self, name: DataName) -> Result<bool, TransferError> {
        let key = name.compute_key();
        let (index, file) =
            tokio::try_join!(self.get_row::<DataIndexes>(&key), self.get_row::<DataFiles>(&key))?;
        Ok(index.value.is_some() || file.value.is_some())
    }

    /// `extents` has the offset and size of each file.
    async fn plan_upload(
        &self,
        owner: AccountId,
        name: DataName,
        dataset: Arc<Dataset>,
        extents: Vec<(u64, u64)>,
    ) -> Result<UploadPlan, TransferError> {
        let (mut chunks, mut roots) = (Vec::new(), HashSet::from([get_zero_chunk_root()]));
        for (offset, size_bytes) in extents {
            for start in (0..size_bytes).step_by(CHUNK_BYTES as usize) {
                let index = ((offset + start) / CHUNK_BYTES) as u32;
                let root = dataset.get_tree().get_chunk_root(index);
                let size_bytes = (size_bytes - start).min(CHUNK_BYTES) as u32;
                chunks.extend(
                    roots.insert(root).then_some((index, ChunkSummary { root, size_bytes })),
                );
            }
        }
        let reused_packs = self.take_stored_chunks(owner, &mut chunks).await?;
        let root_count = dataset.get_tree().list_chunk_roots().len();
        let stored_packs = repack_sparse_packs(reused_packs, &mut chunks, root_count);
        let (source, shard_count) = (dataset.clone(), self.fetch_holder_count().await?);
        let mut new_packs =
            run_blocking(move || create_packs(&source, chunks, shard_count)).await?;
        let ids = Vec::from_iter(new_packs.iter().map(|pack| pack.encoding.compute_id()));
        let numbers = self.get_rows::<DataEncodings>(&ids).await?.value;
        for (pack, number) in new_packs.iter_mut().zip(numbers) {
            pack.is_registered = number.is_some();
        }
        Ok(UploadPlan { name, dataset, stored_packs, new_packs })
    }

    /// Removes those of `chunks` that a recent dataset of `owner` has, and returns their packs.
    async fn take_stored_chunks(
        &self,
        owner: AccountId,
        chunks: &mut Vec<(u32, ChunkSummary)>,
    ) -> Result<Vec<ReusedPack>, TransferError> {
        let numbers = self.get_row::<RecentDatasets>(&owner).await?.value.unwrap_or_default();
        let (rows, mut packs) =
            (self.get_rows::<Encodings>(&numbers).await?.value, BTreeMap::new());
        for (number, row) in numbers.into_iter().zip(rows) {
            let Some(row) = row.filter(|_| !chunks.is_empty()) else { break };
            let EncodingSubject::Index { name, .. } = row.subject else { continue };
            // An index that was lost with more than f validators must not block every later upload.
            let index = match self.download_index((number, row), name).await {
                Err(TransferError::Download(error)) if error.is_final() => continue,
                index => index?,
            };
            chunks.retain(|chunk| {
                let Some(entry) = index.find_pack(&chunk.1.root) else { return true };
                let create_pack = || ReusedPack { entry: entry.clone(), used_chunks: Vec::new() };
                packs.entry(entry.number).or_insert_with(create_pack).used_chunks.push(*chunk);
                false
            });
        }
        Ok(packs.into_values().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_vm::dataset::{Chunk, ChunkSource, MAX_CHUNK_COUNT};
    use parking_lot::Mutex;
    use std::thread::{self, ThreadId};

    const SUMMARY: ChunkSummary = ChunkSummary { root: Hash([1; 32]), size_bytes: 1 };

    #[test]
    fn sparse_packs_are_uploaded_again_only_if_the_index_would_exceed_its_limit() {
        let (shards, root_count) = (compute_shard_commitment(&[1], 4), MAX_CHUNK_COUNT);
        for (used_count, expects_uploads) in [(64, false), (32, false), (16, true), (4, true)] {
            let packs = (0..root_count / used_count).map(|number| ReusedPack {
                entry: PackEntry { number: number.into(), shards, chunks: vec![SUMMARY; 64] },
                used_chunks: (0..used_count)
                    .map(|index| (number * used_count + index, SUMMARY))
                    .collect(),
            });
            let mut new_chunks = Vec::new();
            let mut entries =
                repack_sparse_packs(packs.collect(), &mut new_chunks, root_count as usize);
            assert_eq!(!new_chunks.is_empty(), expects_uploads, "used_count {used_count}");
            assert_eq!(entries.len() as u32 * used_count + new_chunks.len() as u32, root_count);
            let create_entry = |_| PackEntry { number: 0, shards, chunks: vec![SUMMARY] };
            entries.extend(new_chunks.iter().map(create_entry));
            let index_bytes =
                get_encoded_length(&(vec![SUMMARY.root; root_count as usize], entries));
            assert!(
                index_bytes as u64 <= MAX_INDEX_BYTES,
                "used_count {used_count}: {index_bytes}"
            );
        }
    }

    struct RecordingSource(Arc<Mutex<Vec<ThreadId>>>);

    impl ChunkSource for RecordingSource {
        fn read_chunk(&self, index: u32, _: &Hash) -> Result<Chunk, String> {
            self.0.lock().push(thread::current().id());
            Ok(Chunk::new(vec![index as u8 + 1]).unwrap())
        }
    }

    #[test]
    fn packing_does_not_use_the_global_pool_which_a_forked_process_lacks() {
        let roots = Vec::from_iter((1..=200).map(|byte| compute_chunk_root(&[byte])));
        let chunks =
            (0..).zip(roots.iter().map(|&root| ChunkSummary { root, size_bytes: 1 })).collect();
        let thread_ids = Arc::<Mutex<_>>::default();
        let source = Box::new(RecordingSource(Arc::clone(&thread_ids)));
        let dataset = Dataset::new(ChunkTree::new(roots).unwrap(), source);
        assert!(create_packs(&dataset, chunks, 4).unwrap().len() > 1);
        let global_ids = rayon::broadcast(|_| thread::current().id());
        assert_eq!(thread_ids.lock().iter().filter(|id| !global_ids.contains(id)).count(), 200);
    }
}
