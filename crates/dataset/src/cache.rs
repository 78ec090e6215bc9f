//! A bounded cache of packs and indexes on disk, which the processes of a machine can share.
//!
//! A file is named by its content's root and verified at each read, so it needs no sync, and anyone
//! may delete it. A fault of the disk only costs a download, and so does a stall.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use gerdt_types::Hash;

/// Each bucket has its share of the size limit, so an insertion lists only a part of the files.
const BUCKET_COUNT: u8 = 16;
/// What a file counts as at least, which bounds the number of files.
const MIN_FILE_BYTES: u64 = 64 << 10;
/// The cache does not grow into the last of a disk, which a worker needs for its results.
const MIN_FREE_BYTES: u64 = 1 << 30;
/// Exceeds the wait for a lock.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The least recently used files are deleted first.
#[derive(Clone, Debug)]
pub struct DiskCache {
    directory: PathBuf,
    max_bytes: u64,
    /// The threads of the operations that have timed out. The cache is skipped until they have ended.
    stalled_threads: Arc<Mutex<Vec<JoinHandle<()>>>>,
}

impl DiskCache {
    pub fn new(directory: PathBuf, max_bytes: u64) -> Self {
        Self { directory, max_bytes, stalled_threads: Arc::default() }
    }

    /// Returns what `decode_bytes` makes of the cached bytes of `root`, unless it rejects them. Then it
    /// keeps and decodes those of `download_bytes`. Concurrent callers share one download. Blocking.
    pub fn load_or_download<T, E>(
        &self,
        root: &Hash,
        decode_bytes: impl Fn(&[u8]) -> Option<T>,
        download_bytes: impl FnOnce() -> Result<Vec<u8>, E>,
    ) -> Result<Option<T>, E> {
        let bucket = self.directory.join(format!("{:x}", root.0[0] % BUCKET_COUNT));
        let path = bucket.join(root.to_string());
        let read_value = || {
            let path = path.clone();
            decode_bytes(&self.run_operation(move |_| read_and_touch(&path)).ok()?)
        };
        if let Some(value) = read_value() {
            return Ok(Some(value));
        }
        let lock_name = format!("{:02x}", root.0[1]);
        let _lock =
            self.run_operation(move |cache| lock_file(&cache.directory.join("locks"), &lock_name));
        if let Some(value) = read_value() {
            return Ok(Some(value));
        }
        let bytes = download_bytes()?;
        let value = decode_bytes(&bytes);
        if let Err(error) =
            self.run_operation(move |cache| cache.insert_file(&bucket, &path, &bytes))
        {
            tracing::warn!(%error, directory = ?self.directory, "cannot write to the dataset cache");
        }
        Ok(value)
    }

    /// Runs `operation` on a thread of its own, because a blocked system call cannot be cancelled.
    fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let lock_threads = || self.stalled_threads.lock().expect("no holder of the lock panics");
        lock_threads().retain(|thread| !thread.is_finished());
        if !lock_threads().is_empty() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let (cache, (sender, receiver)) = (self.clone(), mpsc::channel());
        let thread = thread::Builder::new().spawn(move || _ = sender.send(operation(&cache)))?;
        receiver.recv_timeout(OPERATION_TIMEOUT).unwrap_or_else(|_| {
            lock_threads().push(thread);
            Err(io::ErrorKind::TimedOut.into())
        })
    }

    fn insert_file(&self, bucket: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let _lock = lock_file(bucket, "lock")?;
        let mut files = Vec::new();
        for entry in fs::read_dir(bucket)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().parse::<Hash>().is_ok() {
                let metadata = entry.metadata()?;
                files.push((
                    metadata.modified()?,
                    metadata.len().max(MIN_FILE_BYTES),
                    entry.path(),
                ));
            }
        }
        files.sort_unstable();
        let statistics = rustix::fs::statvfs(bucket)?;
        let mut used_bytes: u64 = files.iter().map(|file| file.1).sum();
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        let max_bytes = (self.max_bytes / u64::from(BUCKET_COUNT))
            .min((used_bytes + free_bytes).saturating_sub(MIN_FREE_BYTES));
        let new_bytes = (bytes.len() as u64).max(MIN_FILE_BYTES);
        let Some(max_old_bytes) = max_bytes.checked_sub(new_bytes) else { return Ok(()) };
        for (_, size_bytes, old_path) in files {
            if used_bytes > max_old_bytes {
                fs::remove_file(old_path)?;
                used_bytes -= size_bytes;
            }
        }
        File::create(path)?.write_all(bytes)
    }
}

fn read_and_touch(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = fs::read(path)?;
    _ = File::open(path).and_then(|file| file.set_modified(SystemTime::now()));
    Ok(bytes)
}

/// Returns the file `name` of `directory` with its lock. It gives up after 5 s: the holder may be frozen.
fn lock_file(directory: &Path, name: &str) -> io::Result<File> {
    const POLL_INTERVAL: Duration = Duration::from_millis(5);
    const MAX_POLL_COUNT: usize = 1000;
    fs::create_dir_all(directory)?;
    let file = File::create(directory.join(name))?;
    for _ in 0..MAX_POLL_COUNT {
        match file.try_lock() {
            Err(fs::TryLockError::WouldBlock) => thread::sleep(POLL_INTERVAL),
            outcome => return Ok(outcome.map(|()| file)?),
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}
