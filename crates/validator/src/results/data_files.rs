//! The chunks of the data files that validators hold whole, one file each (R7). A chunk gets its name after its sync.

use gerdt_store::{Disk, FileVersion, is_resource_shortage};
use gerdt_types::Hash;
use gerdt_types::storage::{ChunkId, DataManifest, hash_stored_bytes};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{io, sync::Arc};

const TEMPORARY_NAME: &str = "incomplete";

/// The data files of one validator.
pub(super) struct DataFileStore {
    disk: Arc<dyn Disk>,
    /// The hash of each chunk on disk, and the version of its file.
    chunks: Mutex<BTreeMap<ChunkId, (Hash, FileVersion)>>,
    /// Held while a file is written.
    write_lock: Mutex<()>,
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
        let mut chunks = BTreeMap::new();
        for name in disk.list_files()? {
            if let Some((id, hash)) = parse_file_name(&name)
                && let Ok(version) = disk.get_file_version(&name)
            {
                chunks.insert(id, (hash, version));
            }
        }
        Ok(Self { disk, chunks: chunks.into(), write_lock: Mutex::default() })
    }

    fn has_chunk(&self, id: ChunkId) -> bool {
        self.chunks.lock().contains_key(&id)
    }

    /// Like [`Self::has_chunk`], but reads the file if another process has changed or deleted it.
    fn check_chunk(&self, id: ChunkId) -> bool {
        let Some((hash, version)) = self.chunks.lock().get(&id).copied() else { return false };
        self.disk.get_file_version(&get_file_name(id, hash)).ok() == Some(version)
            || matches!(self.read_chunk(id), Ok(Some(_)))
    }

    /// Returns the identifier and hash of each chunk of `manifest` that is not on disk. Blocking.
    pub(super) fn list_missing_chunks(&self, manifest: &DataManifest) -> Vec<(ChunkId, Hash)> {
        manifest.list_chunks().into_iter().filter(|(id, _)| !self.check_chunk(*id)).collect()
    }

    /// Stores `bytes`, whose hash is `hash`. [`Self::sync_chunks`] makes that durable.
    pub(super) fn write_chunk(&self, id: ChunkId, hash: Hash, bytes: &[u8]) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        if !self.has_chunk(id) {
            let file = self.disk.open_file(TEMPORARY_NAME)?;
            file.truncate(0)?;
            file.append(bytes)?;
            file.sync()?;
            let version = file.get_version()?;
            self.disk.rename_file(TEMPORARY_NAME, &get_file_name(id, hash))?;
            self.chunks.lock().insert(id, (hash, version));
        }
        Ok(())
    }

    /// Makes every written chunk durable.
    pub(super) fn sync_chunks(&self) -> io::Result<()> {
        self.disk.sync()
    }

    /// Returns the chunk, unless it is absent. A damaged one counts as absent until its repair replaces it.
    /// Its file stays, because the error may pass and nobody can recompute the chunk.
    pub(super) fn read_chunk(&self, id: ChunkId) -> io::Result<Option<Vec<u8>>> {
        let Some((hash, _)) = self.chunks.lock().get(&id).copied() else { return Ok(None) };
        let error = match self.disk.read_versioned_file(&get_file_name(id, hash)) {
            Ok((version, bytes)) if hash_stored_bytes(&bytes) == hash => {
                self.chunks.lock().insert(id, (hash, version));
                return Ok(Some(bytes));
            }
            Err(error) if is_resource_shortage(&error) => return Err(error),
            outcome => outcome.err(),
        };
        tracing::warn!(?id, ?error, "a chunk of a data file is damaged and will be repaired");
        self.chunks.lock().remove(&id);
        Ok(None)
    }

    pub(super) fn list_chunk_ids(&self) -> Vec<ChunkId> {
        self.chunks.lock().keys().copied().collect()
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
    fn an_unreadable_chunk_keeps_its_file_until_the_repair_replaces_it() {
        let (disk, id) = (MemoryDisk::default(), ChunkId { manifest_id: Hash([1; 32]), index: 0 });
        let (store, hash) = (open_store(&disk), hash_stored_bytes(b"chunk"));
        store.write_chunk(id, hash, b"other").unwrap();
        assert_eq!(store.read_chunk(id).unwrap(), None);
        assert_eq!(disk.list_files().unwrap(), [get_file_name(id, hash)]);
        store.write_chunk(id, hash, b"chunk").unwrap();
        assert_eq!(store.read_chunk(id).unwrap().unwrap(), b"chunk");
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
