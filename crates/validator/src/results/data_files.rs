//! The chunks of data files on disk, one file each (R7). A chunk gets its name after its sync.

use super::shard_log::{read_file, remove_file};
use gerdt_store::{Disk, is_resource_shortage};
use gerdt_types::Hash;
use gerdt_types::storage::{ChunkId, DATA_CHUNK_BYTES, DataManifest, hash_stored_bytes};
use gerdt_vm::SharedData;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use std::{io, sync::Arc};

const TEMPORARY_NAME: &str = "incomplete";
/// How long an unused data file stays in memory.
const CACHE_TIMEOUT: Duration = Duration::from_secs(60);

/// The data files of one validator.
pub(crate) struct DataFileStore {
    disk: Arc<dyn Disk>,
    /// The hash of each chunk on disk.
    chunks: Mutex<BTreeMap<ChunkId, Hash>>,
    /// Held while a file is written or deleted.
    write_lock: Mutex<()>,
    /// The most recently loaded file, and when it was last requested.
    cache: Mutex<Option<(Arc<SharedData>, Instant)>>,
}

fn get_file_name(id: ChunkId, hash: Hash) -> String {
    format!("v1-{}-{}-{hash}", id.manifest_id, id.index)
}

fn parse_file_name(name: &str) -> Option<(ChunkId, Hash)> {
    let ["v1", manifest_id, index, hash] = Vec::from_iter(name.split('-'))[..] else { return None };
    Some((
        ChunkId { manifest_id: manifest_id.parse().ok()?, index: index.parse().ok()? },
        hash.parse().ok()?,
    ))
}

impl DataFileStore {
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let chunks = Mutex::new(
            disk.list_files()?.iter().filter_map(|name| parse_file_name(name)).collect(),
        );
        Ok(Self { disk, chunks, write_lock: Mutex::default(), cache: Mutex::default() })
    }

    fn has_chunk(&self, id: ChunkId) -> bool {
        self.chunks.lock().contains_key(&id)
    }

    /// Returns the identifier and hash of each chunk of `manifest` that is not on disk.
    pub(super) fn list_missing_chunks(&self, manifest: &DataManifest) -> Vec<(ChunkId, Hash)> {
        manifest.list_chunks().into_iter().filter(|(id, _)| !self.has_chunk(*id)).collect()
    }

    /// Stores `bytes`, whose hash is `hash`. [`Self::sync_chunks`] makes that durable.
    pub(super) fn write_chunk(&self, id: ChunkId, hash: Hash, bytes: &[u8]) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        if !self.has_chunk(id) {
            let file = self.disk.open_file(TEMPORARY_NAME)?;
            file.truncate(0)?;
            file.append(bytes)?;
            file.sync()?;
            self.disk.rename_file(TEMPORARY_NAME, &get_file_name(id, hash))?;
            self.chunks.lock().insert(id, hash);
        }
        Ok(())
    }

    /// Makes every written chunk durable.
    pub(super) fn sync_chunks(&self) -> io::Result<()> {
        self.disk.sync()
    }

    /// Returns the chunk, unless it is absent. A damaged one is deleted, so that it gets repaired.
    pub(super) fn read_chunk(&self, id: ChunkId) -> io::Result<Option<Vec<u8>>> {
        let Some(hash) = self.chunks.lock().get(&id).copied() else { return Ok(None) };
        let error = match read_file(&*self.disk, &get_file_name(id, hash)) {
            Ok(bytes) if hash_stored_bytes(&bytes) == hash => return Ok(Some(bytes)),
            Err(error) if is_resource_shortage(&error) => return Err(error),
            outcome => outcome.err(),
        };
        tracing::warn!(?id, ?error, "a chunk of a data file is damaged and will be repaired");
        self.delete_chunks(|other| other == id).map(|()| None)
    }

    pub(super) fn list_chunk_ids(&self) -> Vec<ChunkId> {
        self.chunks.lock().keys().copied().collect()
    }

    /// Returns the manifests of which a chunk is on disk.
    pub(super) fn list_manifest_ids(&self) -> BTreeSet<Hash> {
        self.chunks.lock().keys().map(|id| id.manifest_id).collect()
    }

    pub(super) fn evict_unused_data(&self) {
        self.cache.lock().take_if(|(_, last_use)| last_use.elapsed() > CACHE_TIMEOUT);
    }

    pub(super) fn delete_chunks(&self, is_selected: impl Fn(ChunkId) -> bool) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        let chunks = Vec::from_iter(self.chunks.lock().extract_if(.., |&id, _| is_selected(id)));
        chunks
            .into_iter()
            .try_for_each(|(id, hash)| remove_file(&*self.disk, &get_file_name(id, hash)))
    }

    /// Concatenates the chunks of `manifest`, unless one is absent.
    fn read_bytes(&self, manifest: &DataManifest) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = Vec::with_capacity(manifest.chunk_hashes.len() * DATA_CHUNK_BYTES);
        for (id, _) in manifest.list_chunks() {
            let Some(chunk) = self.read_chunk(id)? else { return Ok(None) };
            bytes.extend(chunk);
        }
        Ok(Some(bytes))
    }

    /// Syncs the chunks of a pending `manifest`, and returns whether they are the file that it
    /// commits to, unless one is absent.
    pub(super) fn verify_file(&self, manifest: &DataManifest) -> io::Result<Option<bool>> {
        self.sync_chunks()?;
        let matches_manifest =
            |bytes| SharedData::new(bytes).is_ok_and(|data| DataManifest::new(&data) == *manifest);
        Ok(self.read_bytes(manifest)?.map(matches_manifest))
    }

    /// Returns the stored file of `manifest`, unless a chunk is absent. Callers share one copy.
    pub fn load_data(&self, manifest: &DataManifest) -> io::Result<Option<Arc<SharedData>>> {
        let mut cache = self.cache.lock();
        let data =
            match cache.take().filter(|(data, _)| data.get_commitment() == manifest.commitment) {
                Some((data, _)) => Some(data),
                None => (self.read_bytes(manifest)?.map(SharedData::new).transpose())
                    .map_err(io::Error::other)?
                    .map(Arc::new),
            };
        *cache = data.clone().map(|data| (data, Instant::now()));
        Ok(data)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_store::MemoryDisk;

    fn open_store(disk: &MemoryDisk) -> DataFileStore {
        DataFileStore::open(Arc::new(disk.clone())).unwrap()
    }

    #[test]
    fn chunks_synced_after_a_failed_write_survive_a_power_loss() {
        let chunks =
            [0, 1].map(|index| (ChunkId { manifest_id: Hash([1; 32]), index }, vec![7; 3000]));
        let write_chunks = |store: DataFileStore| {
            for (id, bytes) in &chunks {
                store.write_chunk(*id, hash_stored_bytes(bytes), bytes)?;
            }
            store.sync_chunks()
        };
        for write_count in 0..11 {
            let disk = MemoryDisk::default();
            disk.set_write_limit(Some(write_count));
            write_chunks(open_store(&disk)).unwrap_err();
            disk.set_write_limit(None);
            write_chunks(open_store(&disk)).unwrap();
            let recovered = open_store(&disk.simulate_power_loss(write_count));
            for (id, bytes) in &chunks {
                assert_eq!(recovered.read_chunk(*id).unwrap().as_ref(), Some(bytes));
            }
        }
    }
}
