//! A disk in memory with injectable faults, for tests and deterministic simulation.

use std::time::{Duration, UNIX_EPOCH};
use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, DiskFile, FileVersion};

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
    /// Whether a failed sync leaves the pages dirty, like a sync that a killed process never made.
    keeps_dirty_pages: bool,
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
    /// What reads return.
    bytes: Vec<u8>,
    synced_length: usize,
    /// Bytes that a failed sync marked clean. The cache holds them, and the device holds zeros.
    lost_ranges: Vec<Range<usize>>,
    /// Only a truncation lets different contents have the same length.
    truncation_count: u64,
}

impl Contents {
    /// Marks the unsynced bytes clean without writing most of their sectors, as Linux does.
    fn lose_unsynced_bytes(&mut self) {
        let length = self.bytes.len();
        let mut rng = ChaCha8Rng::seed_from_u64(length as u64);
        let sectors = (self.synced_length..length).step_by(SECTOR_BYTES);
        let lost_sectors = sectors.filter(|_| rng.random_ratio(3, 4));
        self.lost_ranges.extend(lost_sectors.map(|start| start..length.min(start + SECTOR_BYTES)));
    }

    /// Returns the synced bytes and a random prefix of the others, with random sectors zeroed.
    fn tear_unsynced_bytes(&self, rng: &mut ChaCha8Rng) -> Vec<u8> {
        let random_length = rng.random_range(self.synced_length..=self.bytes.len());
        let length = [self.synced_length, random_length, self.bytes.len()][rng.random_range(0..3)];
        let mut bytes = self.bytes.clone();
        self.lost_ranges.iter().for_each(|range| bytes[range.clone()].fill(0));
        bytes.truncate(length);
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
    /// [`io::ErrorKind::StorageFull`]. `None` removes the limit. The bytes of a failed sync stay
    /// readable until an eviction or a power loss, but no later sync makes them durable.
    pub fn set_write_limit(&self, write_count: Option<u64>) {
        *self.device.lock() =
            Device { remaining_write_count: write_count, keeps_dirty_pages: false };
    }

    /// Like [`Self::set_write_limit`], but leaves the files as a process does that is killed at
    /// the limit: a later sync still makes its last writes durable.
    pub fn set_kill_point(&self, write_count: Option<u64>) {
        *self.device.lock() =
            Device { remaining_write_count: write_count, keeps_dirty_pages: true };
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
        let contents = Contents {
            synced_length: bytes.len(),
            bytes,
            lost_ranges: Vec::new(),
            truncation_count: 0,
        };
        Arc::new(MemoryFile { contents: contents.into(), device: self.device.clone() })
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

    fn get_version(&self) -> io::Result<FileVersion> {
        let contents = self.contents.lock();
        Ok(FileVersion {
            length_bytes: contents.bytes.len() as u64,
            modification_time: UNIX_EPOCH + Duration::from_secs(contents.truncation_count),
        })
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
        let Contents { bytes, synced_length, lost_ranges, truncation_count } =
            &mut *self.contents.lock();
        *truncation_count += 1;
        bytes.truncate(length_bytes as usize);
        *synced_length = bytes.len().min(*synced_length);
        lost_ranges.retain_mut(|range| {
            range.end = bytes.len().min(range.end);
            range.start < range.end
        });
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let (mut device, mut contents) = (self.device.lock(), self.contents.lock());
        let result = device.start_write();
        match result {
            Ok(()) => contents.synced_length = contents.bytes.len(),
            Err(_) if device.keeps_dirty_pages => {}
            Err(_) => contents.lose_unsynced_bytes(),
        }
        result
    }

    fn evict_cache(&self) -> io::Result<()> {
        let Contents { bytes, lost_ranges, .. } = &mut *self.contents.lock();
        lost_ranges.drain(..).for_each(|range| bytes[range].fill(0));
        Ok(())
    }
}
