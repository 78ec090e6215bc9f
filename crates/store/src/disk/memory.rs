//! A disk in memory with injectable faults, for tests and deterministic simulation.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, DiskFile};

/// The unit in which unsynced writes survive or vanish.
const SECTOR_BYTES: usize = 512;

/// A directory in memory. Clones refer to the same directory.
#[derive(Clone, Default)]
pub struct MemoryDisk {
    directory: Arc<Mutex<Directory>>,
    device: Arc<Mutex<Device>>,
}

#[derive(Default)]
struct Directory {
    files: BTreeMap<String, Arc<MemoryFile>>,
    synced_files: BTreeMap<String, Arc<MemoryFile>>,
}

#[derive(Default)]
struct Device {
    remaining_write_count: Option<u64>,
}

impl Device {
    fn start_write(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_write_count {
            *count = count.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }
}

struct MemoryFile {
    contents: Mutex<Contents>,
    device: Arc<Mutex<Device>>,
}

struct Contents {
    bytes: Vec<u8>,
    synced_length: usize,
}

impl Contents {
    /// Returns the synced bytes and a random prefix of the others, with random sectors zeroed.
    fn tear_unsynced_bytes(&self, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let random_length = rng.random_range(self.synced_length..=self.bytes.len());
        let length = [self.synced_length, random_length, self.bytes.len()][rng.random_range(0..3)];
        let mut bytes = self.bytes[..length].to_vec();
        for sector in bytes[self.synced_length..].chunks_mut(SECTOR_BYTES) {
            if rng.random_ratio(1, 4) {
                sector.fill(0);
            }
        }
        bytes
    }
}

impl MemoryDisk {
    /// Lets `write_count` more mutating operations succeed, and fails all later ones with
    /// [`io::ErrorKind::StorageFull`]. `None` removes the limit.
    pub fn set_write_limit(&self, write_count: Option<u64>) {
        self.device.lock().remaining_write_count = write_count;
    }

    /// Returns an independent disk with what this one could hold after a power loss now: each
    /// unsynced directory entry and write is kept, lost or torn as a function of `seed`.
    #[must_use]
    pub fn simulate_power_loss(&self, seed: u64) -> MemoryDisk {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let Directory { files, synced_files } = &*self.directory.lock();
        let disk = MemoryDisk::default();
        let mut survivors = BTreeMap::new();
        let removed_names = synced_files.keys().filter(|name| !files.contains_key(*name));
        for name in files.keys().chain(removed_names) {
            if let Some(file) = if rng.random() { files } else { synced_files }.get(name) {
                let bytes = file.contents.lock().tear_unsynced_bytes(&mut rng);
                survivors.insert(name.clone(), disk.create_file(bytes));
            }
        }
        *disk.directory.lock() = Directory { files: survivors.clone(), synced_files: survivors };
        disk
    }

    fn create_file(&self, bytes: Vec<u8>) -> Arc<MemoryFile> {
        let contents = Mutex::new(Contents { synced_length: bytes.len(), bytes });
        Arc::new(MemoryFile { contents, device: self.device.clone() })
    }

    fn unlink_file(&self, name: &str) -> io::Result<Arc<MemoryFile>> {
        self.device.lock().start_write()?;
        Ok(self.directory.lock().files.remove(name).ok_or(io::ErrorKind::NotFound)?)
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.directory.lock().files.keys().cloned().collect())
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let files = &mut self.directory.lock().files;
        if !files.contains_key(name) {
            self.device.lock().start_write()?;
            files.insert(name.into(), self.create_file(Vec::new()));
        }
        Ok(files[name].clone())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self.unlink_file(from)?;
        self.directory.lock().files.insert(to.into(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.unlink_file(name).map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        self.device.lock().start_write()?;
        let mut directory = self.directory.lock();
        directory.synced_files = directory.files.clone();
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.contents.lock().bytes.len() as u64)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(
            self.contents.lock().bytes.get(range).ok_or(io::ErrorKind::UnexpectedEof)?,
        );
        Ok(())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let result = self.device.lock().start_write();
        // Like a real full disk, a failing append leaves a partial write behind.
        let written_length = if result.is_ok() { bytes.len() } else { bytes.len() / 2 };
        self.contents.lock().bytes.extend_from_slice(&bytes[..written_length]);
        result
    }

    fn truncate(&self, length_bytes: u64) -> io::Result<()> {
        self.device.lock().start_write()?;
        let mut contents = self.contents.lock();
        contents.bytes.truncate(length_bytes as usize);
        contents.synced_length = contents.synced_length.min(contents.bytes.len());
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.device.lock().start_write()?;
        let mut contents = self.contents.lock();
        contents.synced_length = contents.bytes.len();
        Ok(())
    }
}
