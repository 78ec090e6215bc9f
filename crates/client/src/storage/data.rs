//! Verified downloads of datasets and data files (`docs/reference/datasets.md`).

use super::{StorageClient, TransferError, results::BUSY_TIMEOUT};
use crate::Client;
use futures::{StreamExt, TryStreamExt, stream};
use gerdt_dataset::{DataIndex, DiskCache, PackEntry, decode_pack};
use gerdt_types::data::DataName;
use gerdt_types::storage::{DATA_CHUNK_BYTES, DataManifest, EncodingNumber, ResultEncoding};
use gerdt_types::tables::{DataFiles, DataIndexes, Encodings};
use gerdt_types::{Hash, PublicKey, TableRow};
use gerdt_vm::dataset::{Chunk, ChunkSource, Dataset};
use gerdt_vm::{DataCommitment, compute_result_root};
use tokio::runtime::Handle;

const CONCURRENT_CHUNK_COUNT: usize = 8;

/// Downloads for threads that block, through a cache if there is one.
#[derive(Clone)]
struct Downloader {
    client: Client,
    runtime: Handle,
    cache: Option<DiskCache>,
}

struct StoredChunks {
    downloader: Downloader,
    index: DataIndex,
}

impl Downloader {
    fn load_encoding<T>(
        &self,
        row: TableRow<Encodings>,
        decode_bytes: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<T, TransferError> {
        let (root, client) = (row.1.result_root, self.client.clone());
        let download_bytes = || {
            let task = self.runtime.spawn(async move { client.download_encoding(row).await });
            futures::executor::block_on(task).unwrap_or(Err(TransferError::Interrupted))
        };
        let value = match &self.cache {
            Some(cache) => cache.load_or_download(&root, decode_bytes, download_bytes)?,
            None => decode_bytes(&download_bytes()?),
        };
        value.ok_or(TransferError::MalformedData(root))
    }
}

impl ChunkSource for StoredChunks {
    fn read_chunk(&self, _index: u32, root: &Hash) -> Result<Chunk, String> {
        let row = create_pack_row(self.index.find_pack(root).ok_or("no pack holds it")?);
        let pack_root = row.1.result_root;
        let decode_bytes = |bytes: &[u8]| find_chunk(bytes, &pack_root, root);
        self.downloader.load_encoding(row, decode_bytes).map_err(|error| error.to_string())
    }
}

/// Returns the fields of the row of `pack` that a download needs.
fn create_pack_row(pack: &PackEntry) -> TableRow<Encodings> {
    (pack.number, pack.compute_encoding().create_row(PublicKey([0; 32]), 0))
}

fn find_chunk(pack: &[u8], pack_root: &Hash, root: &Hash) -> Option<Chunk> {
    decode_pack(pack, pack_root)?.into_iter().find(|chunk| chunk.get_root() == *root)
}

impl Client {
    /// Reads the index of the stored dataset `root`. The dataset downloads a pack when one of its
    /// chunks is read, on the current runtime, which must outlive those reads.
    pub async fn open_dataset(
        &self,
        root: Hash,
        cache: Option<DiskCache>,
    ) -> Result<Dataset, TransferError> {
        let name = DataName::Dataset(root);
        let row = self.find_index_row(name).await?.ok_or(TransferError::UnknownData(root))?;
        let downloader = Downloader { client: self.clone(), runtime: Handle::current(), cache };
        let index_root = row.1.result_root;
        let decode_bytes = move |bytes: &[u8]| {
            DataIndex::decode(bytes, name).filter(|_| compute_result_root(bytes) == index_root)
        };
        let open = move || {
            let index = downloader.load_encoding(row, decode_bytes)?;
            Ok::<_, TransferError>(Dataset::new(
                index.get_tree().clone(),
                Box::new(StoredChunks { downloader, index }),
            ))
        };
        super::run_blocking(open).await
    }

    /// Downloads the bytes of a stored data file, and checks each chunk.
    pub async fn fetch_data(&self, commitment: &DataCommitment) -> Result<Vec<u8>, TransferError> {
        let (name, length_bytes) = (DataName::File(*commitment), commitment.length_bytes as usize);
        let Some(row) = self.find_index_row(name).await? else {
            let manifest = self.get_row::<DataFiles>(&name.compute_key()).await?.value;
            let manifest = manifest.ok_or(TransferError::UnknownData(commitment.root))?;
            return self.fetch_whole_file(&manifest).await;
        };
        let index = &self.download_index(row, name).await?;
        let chunks = (0..length_bytes.div_ceil(DATA_CHUNK_BYTES)).map(|position| async move {
            let root = index.get_tree().get_chunk_root(position as u32);
            let Some(row) = index.find_pack(&root).map(create_pack_row) else { return Ok(vec![]) };
            let pack_root = row.1.result_root;
            let chunk = find_chunk(&self.download_encoding(row).await?, &pack_root, &root);
            Ok(chunk.ok_or(TransferError::MalformedData(pack_root))?.to_vec())
        });
        concatenate_chunks(chunks, length_bytes).await
    }

    async fn find_index_row(
        &self,
        name: DataName,
    ) -> Result<Option<TableRow<Encodings>>, TransferError> {
        let number = self.get_row::<DataIndexes>(&name.compute_key()).await?.value;
        let Some(number) = number else { return Ok(None) };
        Ok(Some((number, self.get_required_row::<Encodings>(&number).await?)))
    }

    pub(super) async fn download_index(
        &self,
        row: TableRow<Encodings>,
        name: DataName,
    ) -> Result<DataIndex, TransferError> {
        let bytes = self.download_encoding(row).await?;
        DataIndex::decode(&bytes, name).ok_or(TransferError::MalformedData(name.get_root()))
    }

    async fn download_encoding(
        &self,
        row: (EncodingNumber, ResultEncoding),
    ) -> Result<Vec<u8>, TransferError> {
        let rows = [row];
        let attempt =
            || async { Ok(self.create_data_client().download_results(&rows).await.remove(0)?) };
        self.retry_during_outage(attempt).await
    }

    /// Returns a client for the configured validators and every holder.
    fn create_data_client(&self) -> StorageClient {
        let storage = self.create_storage_client().with_busy_timeout(BUSY_TIMEOUT);
        self.create_holder_client(&storage).unwrap_or(storage)
    }

    /// Downloads a file that validators hold whole. 2f+1 of them have checked its `manifest` (R7).
    async fn fetch_whole_file(&self, manifest: &DataManifest) -> Result<Vec<u8>, TransferError> {
        let DataCommitment { root, length_bytes } = manifest.commitment;
        let storage = &self.create_data_client();
        let chunks = manifest.list_chunks().into_iter().map(|(id, hash)| {
            self.retry_during_outage(move || async move {
                let chunk = storage.download_chunk(id, hash).await;
                chunk.ok_or(TransferError::MissingChunk { root, index: id.index })
            })
        });
        concatenate_chunks(chunks, length_bytes as usize).await
    }
}

/// Pads each of `chunks` with zeros, and returns the first `length_bytes` of them all.
async fn concatenate_chunks(
    chunks: impl Iterator<Item = impl Future<Output = Result<Vec<u8>, TransferError>>>,
    length_bytes: usize,
) -> Result<Vec<u8>, TransferError> {
    let mut chunks = stream::iter(Vec::from_iter(chunks)).buffered(CONCURRENT_CHUNK_COUNT);
    // The spare capacity lets `SharedData` pad the file without copying it.
    let mut bytes = Vec::with_capacity(length_bytes.next_multiple_of(DATA_CHUNK_BYTES));
    while let Some(chunk) = chunks.try_next().await? {
        let end = bytes.len() + DATA_CHUNK_BYTES;
        bytes.extend(chunk);
        bytes.resize(end, 0);
    }
    bytes.truncate(length_bytes);
    Ok(bytes)
}
