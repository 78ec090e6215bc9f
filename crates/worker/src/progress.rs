//! Saves each running job's progress in `data_dir`, so that a killed worker resumes it.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gerdt_engine::ProgressStore;
use gerdt_types::JobId;
use parking_lot::Mutex;

use crate::file_thread::FileThread;

/// A job runs at least this many times as long as its last save before it saves again.
const RUN_TO_SAVE_RATIO: u32 = 100;
const BUFFER_BYTES: usize = 2 << 20;
/// Progress can be recomputed, so a job continues without a stalled disk.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// A directory with one file for each job that has run for longer than `interval`.
pub(crate) struct ProgressDirectory {
    path: PathBuf,
    interval: Duration,
    file_thread: FileThread,
    /// The files that belong to no running job: those of an earlier process, and of cancelled jobs.
    /// The next save deletes those that are not retained.
    unused_paths: Mutex<BTreeSet<PathBuf>>,
    /// The number of each job's [`RetainedFile`]s.
    retained_counts: Mutex<HashMap<JobId, u32>>,
    /// Held while a file is in memory, so that a restart needs memory for only one.
    load_lock: Mutex<()>,
}

/// The file of one running job.
pub(crate) struct ProgressFile<'a> {
    directory: &'a ProgressDirectory,
    path: PathBuf,
    save_time: Instant,
    may_exist: bool,
}

/// Keeps the file of a lease whose execution waits, or is cancelled and starts again.
pub(crate) struct RetainedFile<'a>(&'a ProgressDirectory, JobId);

struct TimedWriter<'a>(&'a FileThread, Arc<File>);

impl ProgressDirectory {
    pub fn open(path: PathBuf, interval: Duration) -> io::Result<Self> {
        fs::create_dir_all(&path)?;
        let paths = fs::read_dir(&path)?.map(|entry| Ok(entry?.path()));
        let unused_paths = paths.collect::<io::Result<BTreeSet<_>>>()?.into();
        Ok(Self {
            path,
            interval,
            file_thread: FileThread::new(),
            unused_paths,
            retained_counts: Mutex::default(),
            load_lock: ().into(),
        })
    }

    fn get_path(&self, job: JobId) -> PathBuf {
        self.path.join(format!("{}-{}", job.batch, job.index))
    }

    pub fn retain_file(&self, job: JobId) -> RetainedFile<'_> {
        *self.retained_counts.lock().entry(job).or_default() += 1;
        RetainedFile(self, job)
    }

    pub fn open_file(&self, job: JobId) -> ProgressFile<'_> {
        let path = self.get_path(job);
        let may_exist = self.unused_paths.lock().remove(&path);
        ProgressFile { directory: self, path, save_time: Instant::now() + self.interval, may_exist }
    }

    fn remove_unused_files(&self) {
        let jobs = self.retained_counts.lock();
        let retained_paths = BTreeSet::from_iter(jobs.keys().map(|&job| self.get_path(job)));
        let mut paths = self.unused_paths.lock();
        let paths = paths.extract_if(.., |path| !retained_paths.contains(path));
        paths.for_each(|path| self.remove_file(path));
    }

    fn remove_file(&self, path: PathBuf) {
        self.file_thread.push_operation(move || _ = fs::remove_file(path));
    }
}

impl ProgressFile<'_> {
    /// Deletes the file of a job that has run to its end.
    pub fn remove(mut self) {
        if std::mem::take(&mut self.may_exist) {
            self.directory.remove_file(self.path.clone());
        }
    }

    /// A kill leaves the previous save whole. Nothing is synced, because the engine verifies what it loads.
    fn write_file(&self, write_bytes: WriteBytes<'_>) -> io::Result<()> {
        let (thread, path) = (&self.directory.file_thread, self.path.clone());
        let temporary_path = path.with_extension("tmp");
        let (created_path, renamed_path) = (temporary_path.clone(), temporary_path.clone());
        let write_and_rename = || {
            let file = thread.run_operation(WRITE_TIMEOUT, || File::create(created_path))?;
            let mut output =
                BufWriter::with_capacity(BUFFER_BYTES, TimedWriter(thread, file.into()));
            let result = write_bytes(&mut output).and_then(|()| output.flush());
            // Dropping `output` would repeat a failed write.
            drop(output.into_parts());
            result.and_then(|()| {
                thread.run_operation(WRITE_TIMEOUT, || fs::rename(renamed_path, path))
            })
        };
        write_and_rename().inspect_err(|_| self.directory.remove_file(temporary_path))
    }
}

type WriteBytes<'a> = &'a mut dyn FnMut(&mut dyn Write) -> io::Result<()>;

impl ProgressStore for ProgressFile<'_> {
    fn load_progress(&mut self, read_bytes: &mut dyn FnMut(&[u8])) {
        if self.may_exist {
            let (_guard, path) = (self.directory.load_lock.lock(), self.path.clone());
            match self.directory.file_thread.run_operation(READ_TIMEOUT, || fs::read(path)) {
                Ok(bytes) => {
                    tracing::info!(path = ?self.path, "loading a job's progress");
                    read_bytes(&bytes)
                }
                Err(error) => {
                    tracing::warn!(%error, path = ?self.path, "cannot load a job's progress")
                }
            }
        }
    }

    fn offer_progress(&mut self, write_bytes: WriteBytes<'_>) {
        let start_time = Instant::now();
        if start_time < self.save_time {
            return;
        }
        self.directory.remove_unused_files();
        self.may_exist = true;
        if let Err(error) = self.write_file(write_bytes) {
            tracing::warn!(%error, path = ?self.path, "cannot save a job's progress");
        }
        let delay = self.directory.interval.max(start_time.elapsed() * RUN_TO_SAVE_RATIO);
        self.save_time = Instant::now() + delay;
    }
}

impl Drop for ProgressFile<'_> {
    /// Keeps the file, because the process may be exiting.
    fn drop(&mut self) {
        if self.may_exist {
            self.directory.unused_paths.lock().insert(self.path.clone());
        }
    }
}

impl Drop for RetainedFile<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.retained_counts.lock();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}

impl Write for TimedWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (mut file, bytes) = (self.1.clone(), bytes.to_vec());
        self.0.run_operation(WRITE_TIMEOUT, move || file.write(&bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests;
