//! Finds the chunks of a dataset or data file that the network lacks, and what their upload costs.

use super::{TransferError, compute_shard_commitment};
use crate::Client;
use gerdt_dataset::{ChunkSummary, PackEntry, compute_pack_root, encode_pack, plan_packs};
use gerdt_types::data::{DataEncoding, DataName};
use gerdt_types::storage::EncodingSubject;
use gerdt_types::tables::{DataEncodings, DataFiles, DataIndexes, Encodings, RecentDatasets};
use gerdt_types::{AccountId, Hash};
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
        let stored_packs = self.take_stored_chunks(owner, &mut chunks).await?;
        let (source, shard_count) = (dataset.clone(), self.fetch_holder_count().await?);
        let create_pack = move |chunk_indexes: Vec<u32>| {
            let (bytes, chunks) = read_pack(&source, &chunk_indexes)?;
            let encoding = DataEncoding {
                indexed_name: None,
                content_root: compute_pack_root(&chunks),
                size_bytes: bytes.len() as u64,
                shards: compute_shard_commitment(&bytes, shard_count),
            };
            Ok::<_, ChunkError>(NewPack { chunk_indexes, chunks, encoding, is_registered: false })
        };
        let mut new_packs: Vec<NewPack> = run_blocking(move || {
            plan_packs(chunks).into_par_iter().map(create_pack).collect::<Result<_, _>>()
        })
        .await?;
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
    ) -> Result<Vec<PackEntry>, TransferError> {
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
            let mut take_chunk = |root: &Hash| {
                let pack = index.find_pack(root)?;
                packs.entry(pack.number).or_insert_with(|| pack.clone());
                Some(())
            };
            chunks.retain(|chunk| take_chunk(&chunk.1.root).is_none());
        }
        Ok(packs.into_values().collect())
    }
}
