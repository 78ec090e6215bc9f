//! The bytes of results that await their upload: the newest in memory, the others in temporary files.
//!
//! Uploads wait for payouts (R10), so a backlog is normal. It must cost the worker neither
//! memory nor a second execution. A thread of its own does every file operation, so a stalled `TMPDIR`
//! delays no claim or move.

use crate::file_thread::FileThread;
use gerdt_types::{JobId, limits::MAX_RESULT_BYTES};
use lru::LruCache;
use parking_lot::Mutex;
use std::io::{self, Write};
use std::sync::Arc;
use std::{fs::File, num::NonZeroUsize, os::unix::fs::FileExt, time::Duration};

/// Two results of the usual size. Further and larger ones go to files.
const MEMORY_BYTES_PER_THREAD: usize = 4 << 20;
const MAX_MEMORY_RESULT_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// A quarter of the usual limit on open files.
pub const MAX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// A result whose read takes longer counts as lost.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// It may lose a result, when it is full or after a disk error. The caller then computes it again.
pub struct ResultCache {
    memory_bytes: usize,
    /// Limits the results that await their write.
    max_pending_bytes: usize,
    entries: Arc<Mutex<Entries>>,
    file_thread: FileThread,
}

struct Entries {
    results: LruCache<JobId, Vec<u8>>,
    /// Each result beyond `memory_bytes` with its size.
    files: LruCache<JobId, (ResultFile, usize)>,
    pending_bytes: usize,
}

#[derive(Clone)]
enum ResultFile {
    Pending(Arc<Vec<u8>>),
    /// It is unlinked, so closing it can block too.
    Written(Arc<File>),
}

fn write_temporary_file(bytes: &[u8]) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    file.write_all(bytes).map(|()| file)
}

fn write_pending_result(entries: &Mutex<Entries>, job: JobId, result: &[u8]) {
    // It outlives the lock, so it is not closed while that is held.
    let file = write_temporary_file(result).map(Arc::new);
    let file =
        file.inspect_err(|error| tracing::warn!(%job, %error, "cannot write a result to TMPDIR"));
    let Entries { files, pending_bytes, .. } = &mut *entries.lock();
    *pending_bytes -= result.len();
    if let Some((entry @ ResultFile::Pending(_), _)) = files.peek_mut(&job) {
        match &file {
            Ok(file) => *entry = ResultFile::Written(file.clone()),
            Err(_) => _ = files.pop(&job),
        }
    }
}

impl ResultCache {
    pub fn new(thread_count: usize) -> Self {
        let entries = Entries {
            results: LruCache::sparse(MAX_MEMORY_RESULT_COUNT),
            files: LruCache::sparse(MAX_FILE_COUNT),
            pending_bytes: 0,
        };
        Self {
            memory_bytes: thread_count * MEMORY_BYTES_PER_THREAD,
            max_pending_bytes: (thread_count + 1) * MAX_RESULT_BYTES as usize,
            entries: Arc::new(entries.into()),
            file_thread: FileThread::new(),
        }
    }

    fn close_file(&self, entry: Option<(JobId, (ResultFile, usize))>) {
        if let Some((_, (ResultFile::Written(file), _))) = entry {
            self.file_thread.push_operation(move || drop(file));
        }
    }

    pub fn insert_result(&self, job: JobId, result: Vec<u8>) {
        let Entries { results, files, pending_bytes } = &mut *self.entries.lock();
        results.put(job, result);
        while results.iter().map(|(_, result)| result.len()).sum::<usize>() > self.memory_bytes
            && let Some((job, result)) = results.pop_lru()
        {
            if *pending_bytes + result.len() > self.max_pending_bytes {
                tracing::warn!(%job, pending_bytes, "TMPDIR is too slow for a further result");
                continue;
            }
            *pending_bytes += result.len();
            let (result, entries) = (Arc::new(result), self.entries.clone());
            self.close_file(files.push(job, (ResultFile::Pending(result.clone()), result.len())));
            self.file_thread.push_operation(move || write_pending_result(&entries, job, &result));
        }
    }

    pub fn find_size(&self, job: JobId) -> Option<usize> {
        let Entries { results, files, .. } = &*self.entries.lock();
        results.peek(&job).map(Vec::len).or_else(|| files.peek(&job).map(|entry| entry.1))
    }

    /// Returns a copy of the result of `job`, unless it is lost. It blocks for up to [`READ_TIMEOUT`].
    pub fn load_result(&self, job: JobId) -> Option<Vec<u8>> {
        let entries = self.entries.lock();
        if let Some(result) = entries.results.peek(&job) {
            return Some(result.clone());
        }
        let (file, size_bytes) = match entries.files.peek(&job)?.clone() {
            (ResultFile::Pending(result), _) => return Some(result.to_vec()),
            (ResultFile::Written(file), size_bytes) => (file, size_bytes),
        };
        drop(entries);
        let (sender, receiver) = std::sync::mpsc::channel();
        self.file_thread.push_operation(move || {
            let mut result = vec![0; size_bytes];
            _ = sender.send(file.read_exact_at(&mut result, 0).map(|()| result));
        });
        let result = receiver.recv_timeout(READ_TIMEOUT).map_err(io::Error::other).flatten();
        if let Err(error) = &result {
            tracing::warn!(%job, %error, "cannot read a result from TMPDIR");
            self.close_file(self.entries.lock().files.pop_entry(&job));
        }
        result.ok()
    }

    /// Frees the results of the jobs for which `is_needed` is false.
    pub fn retain_results(&self, is_needed: impl Fn(JobId) -> bool) {
        let Entries { results, files, .. } = &mut *self.entries.lock();
        let jobs = results.iter().map(|entry| *entry.0).chain(files.iter().map(|entry| *entry.0));
        for job in Vec::from_iter(jobs.filter(|&job| !is_needed(job))) {
            results.pop(&job);
            self.close_file(files.pop_entry(&job));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_disk_blocks_no_caller_and_holds_a_bounded_backlog() {
        let cache = ResultCache::new(1);
        let jobs = (0..100).map(|index| JobId { batch: 0, index });
        let create_result = |job: JobId| vec![job.index as u8; 1 << 20];
        let is_readable = |job: &JobId| cache.load_result(*job) == Some(create_result(*job));
        let (stall_sender, stall) = std::sync::mpsc::channel::<()>();
        cache.file_thread.push_operation(move || _ = stall.recv());
        jobs.clone().for_each(|job| cache.insert_result(job, create_result(job)));
        cache.retain_results(|job| job.index > 0);
        let count_written = || {
            let files = &cache.entries.lock().files;
            files.iter().filter(|(_, entry)| matches!(entry.0, ResultFile::Written(_))).count()
        };
        assert_eq!((jobs.clone().filter(is_readable).count(), count_written()), (4 + 63, 0));

        drop(stall_sender);
        let (sender, completion) = std::sync::mpsc::channel();
        cache.file_thread.push_operation(move || sender.send(()).unwrap());
        completion.recv().unwrap();
        assert_eq!((jobs.filter(is_readable).count(), count_written()), (4 + 63, 63));
        assert_eq!(cache.entries.lock().pending_bytes, 0);
    }

    #[test]
    fn a_backlog_beyond_the_memory_limit_stays_readable() {
        let cache = ResultCache::new(1);
        let jobs = (0..20).map(|index| JobId { batch: 0, index });
        let create_result = |job: JobId| vec![job.index as u8; 1_000_000 + job.index as usize];
        jobs.clone().for_each(|job| cache.insert_result(job, create_result(job)));
        assert_eq!(cache.entries.lock().results.len(), 4);
        for job in jobs {
            let expected = create_result(job);
            assert_eq!(cache.find_size(job), Some(expected.len()));
            assert!((0..2).all(|_| cache.load_result(job).as_ref() == Some(&expected)));
            cache.retain_results(|other_job| other_job != job);
            assert!(cache.load_result(job).is_none());
        }
    }
}
