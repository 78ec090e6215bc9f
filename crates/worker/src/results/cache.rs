//! The bytes of results that await their upload: the newest in memory, the others in temporary files.
//!
//! Uploads wait for payouts (R10), so a backlog is normal. It must cost the worker neither
//! memory nor a second execution.

use gerdt_types::JobId;
use lru::LruCache;
use parking_lot::Mutex;
use std::io::{self, Write};
use std::{fs::File, num::NonZeroUsize, os::unix::fs::FileExt};

/// Two results of the usual size. Further and larger ones go to files.
const MEMORY_BYTES_PER_THREAD: usize = 4 << 20;
const MAX_MEMORY_RESULT_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// A quarter of the usual limit on open files.
pub const MAX_FILE_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// It may lose a result, when it is full or after a disk error. The caller then computes it again.
pub struct ResultCache {
    memory_bytes: usize,
    entries: Mutex<Entries>,
}

struct Entries {
    results: LruCache<JobId, Vec<u8>>,
    /// Each unlinked file with its size.
    files: LruCache<JobId, (File, usize)>,
}

fn write_temporary_file(bytes: &[u8]) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    file.write_all(bytes).map(|()| file)
}

impl ResultCache {
    pub fn new(thread_count: usize) -> Self {
        let entries = Entries {
            results: LruCache::sparse(MAX_MEMORY_RESULT_COUNT),
            files: LruCache::sparse(MAX_FILE_COUNT),
        };
        Self { memory_bytes: thread_count * MEMORY_BYTES_PER_THREAD, entries: entries.into() }
    }

    pub fn insert_result(&self, job: JobId, result: Vec<u8>) {
        let Entries { results, files } = &mut *self.entries.lock();
        results.put(job, result);
        while results.iter().map(|(_, result)| result.len()).sum::<usize>() > self.memory_bytes
            && let Some((job, result)) = results.pop_lru()
        {
            match write_temporary_file(&result) {
                Ok(file) => _ = files.put(job, (file, result.len())),
                Err(error) => tracing::warn!(%job, %error, "cannot write a result to TMPDIR"),
            }
        }
    }

    pub fn find_size(&self, job: JobId) -> Option<usize> {
        let Entries { results, files } = &*self.entries.lock();
        results.peek(&job).map(Vec::len).or_else(|| files.peek(&job).map(|entry| entry.1))
    }

    /// Returns a copy of the result of `job`, unless it is lost.
    pub fn load_result(&self, job: JobId) -> Option<Vec<u8>> {
        let Entries { results, files } = &mut *self.entries.lock();
        if let Some(result) = results.peek(&job) {
            return Some(result.clone());
        }
        let (file, size_bytes) = files.peek(&job)?;
        let mut result = vec![0; *size_bytes];
        let Err(error) = file.read_exact_at(&mut result, 0) else { return Some(result) };
        tracing::warn!(%job, %error, "cannot read a result from TMPDIR");
        files.pop(&job);
        None
    }

    /// Frees the results of the jobs for which `is_needed` is false.
    pub fn retain_results(&self, is_needed: impl Fn(JobId) -> bool) {
        let Entries { results, files } = &mut *self.entries.lock();
        let jobs = results.iter().map(|entry| *entry.0).chain(files.iter().map(|entry| *entry.0));
        for job in Vec::from_iter(jobs.filter(|&job| !is_needed(job))) {
            results.pop(&job);
            files.pop(&job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
