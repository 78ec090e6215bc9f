//! A disk in memory whose syncs take time and whose unsynced writes tear in a power loss.

use super::{HostContext, Process};
use commonware_runtime::{Blob, BlobVersion, Error, Handle, IoBufMut, IoBufs, IoBufsMut};
use commonware_runtime::{ReadOptions, Spawner, Storage, Supervisor, WriteOptions};
use parking_lot::Mutex;
use rand::{Rng, RngExt};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, ops::Range, ops::RangeInclusive, time::Duration};

const SYNC_LATENCY_MS: Range<u64> = 1..8;
/// The unit in which a write tears. It is far below a real sector, which is the harder case.
const TEAR_BYTES: usize = 64;

/// A directory name and a file name.
type FilePath = (String, Vec<u8>);

/// The contents of every file of a disk, by directory and file name.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DiskImage(pub BTreeMap<FilePath, Vec<u8>>);

#[derive(Default)]
pub(super) struct Disk {
    files: Mutex<BTreeMap<FilePath, Arc<Mutex<File>>>>,
    pub is_full: AtomicBool,
    pub fails_syncs: AtomicBool,
    pub extra_sync_latency: Mutex<Duration>,
    /// While present, it receives the outcomes of a crash before each change of the disk.
    pub crash_images: Mutex<Option<BTreeSet<DiskImage>>>,
}

#[derive(Default)]
struct File {
    written: Vec<u8>,
    synced: Vec<u8>,
    /// Syncs are numbered from 1, so that a slow one does not undo a later one.
    started_sync_count: u64,
    last_completed_sync: u64,
    /// After a failed sync, `written` is only in the page cache, which a restart evicts.
    has_failed_sync: bool,
}

impl From<DiskImage> for Disk {
    fn from(image: DiskImage) -> Self {
        let files = image.0.into_iter().map(|(path, synced)| {
            (
                path,
                Arc::new(Mutex::new(File { written: synced.clone(), synced, ..File::default() })),
            )
        });
        Self { files: Mutex::new(files.collect()), ..Self::default() }
    }
}

impl Disk {
    pub fn copy_contents(&self) -> DiskImage {
        self.copy_files(|file| match file.has_failed_sync {
            true => file.synced.clone(),
            false => file.written.clone(),
        })
    }

    pub fn copy_after_power_loss(&self, rng: &mut impl Rng) -> DiskImage {
        self.copy_files(|File { written, synced, .. }| {
            let survival_probability = [0.0, 0.5, 0.9][rng.random_range(0..3)];
            let mut contents = synced.clone();
            if rng.random_bool(survival_probability) {
                contents.resize(written.len(), 0);
            }
            for (old, new) in contents.chunks_mut(TEAR_BYTES).zip(written.chunks(TEAR_BYTES)) {
                if rng.random_bool(survival_probability) {
                    let length = old.len().min(new.len());
                    old[..length].copy_from_slice(&new[..length]);
                }
            }
            contents
        })
    }

    fn copy_files(&self, mut copy_file: impl FnMut(&File) -> Vec<u8>) -> DiskImage {
        let files = self.files.lock();
        DiskImage(
            files.iter().map(|(path, file)| (path.clone(), copy_file(&file.lock()))).collect(),
        )
    }

    fn check_free_space(&self) -> io::Result<()> {
        match self.is_full.load(Ordering::Relaxed) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }
}

impl Process {
    fn record_crash_images(&self) {
        if let Some(images) = &mut *self.disk.crash_images.lock() {
            images.insert(self.disk.copy_contents());
            images.insert(self.disk.copy_after_power_loss(&mut *self.simulation.0.rng.lock()));
        }
    }
}

impl Storage for HostContext {
    type Blob = OpenFile;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenFile, u64, BlobVersion), Error> {
        let Process { disk, simulation, .. } = &*self.interceptor;
        let (path, latency) = ((partition.into(), name.into()), *disk.extra_sync_latency.lock());
        if !latency.is_zero() && !disk.files.lock().contains_key(&path) {
            // The library's Tokio storage syncs a new file and two directories.
            simulation.sleep(3 * latency).await;
        }
        let mut files = disk.files.lock();
        let file = files.entry(path).or_default();
        if Arc::strong_count(file) > 1 {
            return Err(Error::BlobAlreadyOpen(partition.into(), format!("{name:?}")));
        }
        let file = OpenFile { file: file.clone(), process: self.interceptor.clone() };
        let length = file.file.lock().written.len();
        Ok((file, length as u64, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.interceptor.record_crash_images();
        let mut files = self.interceptor.disk.files.lock();
        files.retain(|path, _| path.0 != partition || name.is_some_and(|name| name != path.1));
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let files = self.interceptor.disk.files.lock();
        Ok(files.keys().filter(|path| path.0 == partition).map(|path| path.1.clone()).collect())
    }
}

pub struct OpenFile {
    file: Arc<Mutex<File>>,
    process: Arc<Process>,
}

impl OpenFile {
    fn check_sync(&self) -> io::Result<()> {
        if self.process.disk.fails_syncs.load(Ordering::Relaxed) {
            self.file.lock().has_failed_sync = true;
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn wait_for_sync(&self) -> impl Future<Output = ()> + Send + use<> {
        let simulation = &self.process.simulation;
        let latency = Duration::from_millis(simulation.sample_range(SYNC_LATENCY_MS));
        simulation.sleep(latency + *self.process.disk.extra_sync_latency.lock())
    }
}

fn write_range(contents: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    contents.resize(contents.len().max(end), 0);
    contents[offset..end].copy_from_slice(bytes);
}

impl Blob for OpenFile {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, length, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        let file = self.file.lock();
        let bytes = file.written.get(offset as usize..offset as usize + length);
        Ok(IoBufMut::from(bytes.ok_or(Error::BlobInsufficientLength)?).into())
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.process.disk.check_free_space()?;
        self.process.record_crash_images();
        let bytes = buffers.into().coalesce();
        write_range(&mut self.file.lock().written, offset as usize, bytes.as_ref());
        if options.contains(WriteOptions::SYNC) {
            self.check_sync()?;
            self.wait_for_sync().await;
            write_range(&mut self.file.lock().synced, offset as usize, bytes.as_ref());
        }
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.process.record_crash_images();
        self.file.lock().written.resize(length as usize, 0);
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        self.process.record_crash_images();
        if let Err(error) = self.check_sync() {
            return Handle::ready(Err(error.into()));
        }
        // The sync must complete even if the caller never polls the handle.
        let (file, written) = (Arc::downgrade(&self.file), self.file.lock().written.clone());
        let sequence = {
            let mut file = self.file.lock();
            file.started_sync_count += 1;
            file.started_sync_count
        };
        let latency = self.wait_for_sync();
        self.process.simulation.0.context.child("sync").spawn(move |_| async move {
            latency.await;
            if let Some(file) = file.upgrade()
                && let mut file = file.lock()
                && file.last_completed_sync < sequence
            {
                (file.synced, file.last_completed_sync) = (written, sequence);
            }
        })
    }
}
