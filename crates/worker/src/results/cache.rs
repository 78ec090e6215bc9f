//! The bytes of results that await their upload: some in memory, the others in one temporary file.
//!
//! Uploads wait for idle cores or for payouts (R10), so a backlog is normal. It must cost the worker neither
//! memory nor a second execution. A thread of its own does every file operation, so a stalled `TMPDIR`
//! delays no claim or move.

use crate::file_thread::FileThread;
use gerdt_types::{JobId, limits::MAX_RESULT_BYTES};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};
use std::sync::{Arc, OnceLock};
use std::{collections::BTreeMap, fs::File, io, os::unix::fs::FileExt, time::Duration};

/// Two results of the usual size.
const MEMORY_BYTES_PER_THREAD: usize = 4 << 20;
/// A thread computes 144 MB of such results in a day of 20-minute jobs.
const FILE_BYTES_PER_THREAD: usize = 256 << 20;
/// Each result counts as whole blocks of the file, which also bounds their number.
const BLOCK_BYTES: usize = 4096;
/// A result whose read takes longer counts as lost.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// It may lose a result, when it is full or after a disk error. The caller then computes it again.
pub struct ResultCache {
    entries: Arc<Mutex<Entries>>,
    file_thread: FileThread,
}

struct Entries {
    /// Each with its size.
    results: BTreeMap<JobId, (Location, usize)>,
    free_memory_bytes: usize,
    /// For the results that await their write.
    free_pending_bytes: usize,
    free_file_bytes: usize,
    /// No offset is used twice. Deleted results leave holes.
    end_offset: u64,
    /// Created by the first write, and replaced once no result is left, so that its length stays bounded.
    file: Arc<OnceLock<File>>,
}

#[derive(Clone)]
enum Location {
    Memory(Arc<[u8]>),
    Pending(Arc<[u8]>),
    File(Arc<OnceLock<File>>, u64),
}

fn count_block_bytes(size_bytes: usize) -> usize {
    size_bytes.max(1).next_multiple_of(BLOCK_BYTES)
}

fn write_result(file: &OnceLock<File>, result: &[u8], offset: u64) -> io::Result<()> {
    if file.get().is_none() {
        _ = file.set(tempfile::tempfile()?);
    }
    file.get().expect("it has just been set").write_all_at(result, offset)
}

/// Frees the blocks of a result. After an error, closing the file does so.
fn punch_hole(file: &OnceLock<File>, offset: u64, size_bytes: usize) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    _ = file.get().map(|file| fallocate(file, flags, offset, count_block_bytes(size_bytes) as u64));
}

impl ResultCache {
    pub fn new(thread_count: usize) -> Self {
        let entries = Entries {
            results: BTreeMap::new(),
            free_memory_bytes: thread_count * MEMORY_BYTES_PER_THREAD,
            free_pending_bytes: (thread_count + 1) * MAX_RESULT_BYTES as usize,
            free_file_bytes: super::hold::HELD_BYTES + thread_count * FILE_BYTES_PER_THREAD,
            end_offset: 0,
            file: Arc::default(),
        };
        Self { entries: Arc::new(entries.into()), file_thread: FileThread::new() }
    }

    pub fn insert_result(&self, job: JobId, result: Vec<u8>) {
        let (size_bytes, block_bytes) = (result.len(), count_block_bytes(result.len()));
        let (result, entries) = (Arc::<[u8]>::from(result), &mut *self.entries.lock());
        self.remove_result(entries, job);
        if block_bytes <= entries.free_memory_bytes {
            entries.free_memory_bytes -= block_bytes;
            entries.results.insert(job, (Location::Memory(result), size_bytes));
            return;
        } else if block_bytes > entries.free_pending_bytes.min(entries.free_file_bytes) {
            return tracing::warn!(%job, "TMPDIR is too slow, or holds too many results");
        }
        entries.free_pending_bytes -= block_bytes;
        entries.free_file_bytes -= block_bytes;
        entries.results.insert(job, (Location::Pending(result.clone()), size_bytes));
        let (shared, file, offset) =
            (self.entries.clone(), entries.file.clone(), entries.end_offset);
        entries.end_offset += block_bytes as u64;
        self.file_thread.push_operation(move || {
            let outcome = write_result(&file, &result, offset);
            let mut entries = shared.lock();
            entries.free_pending_bytes += block_bytes;
            let location = entries.results.get_mut(&job).map(|entry| &mut entry.0);
            let location = location.filter(
                |old| matches!(old, Location::Pending(bytes) if Arc::ptr_eq(bytes, &result)),
            );
            match (location, outcome) {
                (Some(location), Ok(())) => return *location = Location::File(file, offset),
                (Some(_), Err(error)) => {
                    tracing::warn!(%job, %error, "cannot write a result to TMPDIR");
                    entries.results.remove(&job);
                    entries.free_file_bytes += block_bytes;
                }
                (None, _) => {}
            }
            drop(entries);
            punch_hole(&file, offset, size_bytes);
        });
    }

    fn remove_result(&self, entries: &mut Entries, job: JobId) {
        let Some((location, size_bytes)) = entries.results.remove(&job) else { return };
        match location {
            Location::Memory(_) => entries.free_memory_bytes += count_block_bytes(size_bytes),
            _ => entries.free_file_bytes += count_block_bytes(size_bytes),
        }
        if let Location::File(file, offset) = location {
            self.file_thread.push_operation(move || punch_hole(&file, offset, size_bytes));
        }
        if entries.results.is_empty() && std::mem::take(&mut entries.end_offset) > 0 {
            // The file is unlinked, so closing it can block too.
            let file = std::mem::take(&mut entries.file);
            self.file_thread.push_operation(move || drop(file));
        }
    }

    pub fn find_size(&self, job: JobId) -> Option<usize> {
        self.entries.lock().results.get(&job).map(|entry| entry.1)
    }

    /// Returns a copy of the result of `job`, unless it is lost. It blocks for up to [`READ_TIMEOUT`].
    pub fn load_result(&self, job: JobId) -> Option<Vec<u8>> {
        let (file, offset, size_bytes) = match self.entries.lock().results.get(&job)?.clone() {
            (Location::Memory(result) | Location::Pending(result), _) => {
                return Some(result.to_vec());
            }
            (Location::File(file, offset), size_bytes) => (file, offset, size_bytes),
        };
        let result = self.file_thread.run_operation(READ_TIMEOUT, move || {
            let mut result = vec![0; size_bytes];
            file.get().expect("it has a result").read_exact_at(&mut result, offset).map(|()| result)
        });
        if let Err(error) = &result {
            tracing::warn!(%job, %error, "cannot read a result from TMPDIR");
            self.remove_result(&mut self.entries.lock(), job);
        }
        // The read of a result that has been removed meanwhile may have returned zeros.
        result.ok().filter(|_| self.find_size(job).is_some())
    }

    /// Frees the results of the jobs for which `is_needed` is false.
    pub fn retain_results(&self, is_needed: impl Fn(JobId) -> bool) {
        let entries = &mut *self.entries.lock();
        for job in Vec::from_iter(entries.results.keys().copied().filter(|&job| !is_needed(job))) {
            self.remove_result(entries, job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::MetadataExt;

    fn wait_for_writes(cache: &ResultCache) {
        cache.file_thread.run_operation(READ_TIMEOUT, || Ok(())).unwrap();
    }

    #[test]
    fn a_stalled_disk_blocks_no_caller_and_holds_a_bounded_backlog() {
        let cache = ResultCache::new(1);
        let jobs = (0..100).map(|index| JobId { batch: 0, index });
        let create_result = |job: JobId| vec![job.index as u8; 1 << 20];
        let is_readable = |job: &JobId| cache.load_result(*job) == Some(create_result(*job));
        let (stall_sender, stall) = std::sync::mpsc::channel::<()>();
        cache.file_thread.push_operation(move || _ = stall.recv());
        jobs.clone().for_each(|job| cache.insert_result(job, create_result(job)));
        cache.retain_results(|job| job.index != 4);
        let count_written = || {
            let results = &cache.entries.lock().results;
            results.values().filter(|entry| matches!(entry.0, Location::File(..))).count()
        };
        assert_eq!((jobs.clone().filter(is_readable).count(), count_written()), (4 + 63, 0));

        drop(stall_sender);
        wait_for_writes(&cache);
        assert_eq!((jobs.filter(is_readable).count(), count_written()), (4 + 63, 63));
        assert_eq!(cache.entries.lock().free_pending_bytes, 2 * MAX_RESULT_BYTES as usize);
    }

    #[test]
    fn a_backlog_beyond_the_memory_limit_stays_readable_and_frees_its_blocks() {
        let cache = ResultCache::new(1);
        let jobs = (0..2000).map(|index| JobId { batch: 0, index });
        let create_result = |job: JobId| vec![job.index as u8; 10_000 + job.index as usize];
        jobs.clone().for_each(|job| cache.insert_result(job, create_result(job)));
        wait_for_writes(&cache);
        let file = cache.entries.lock().file.clone();
        let count_file_bytes = || file.get().unwrap().metadata().unwrap().blocks() * 512;
        assert!(count_file_bytes() > 16_000_000);
        for job in jobs {
            let expected = create_result(job);
            assert_eq!(cache.find_size(job), Some(expected.len()));
            assert!((0..2).all(|_| cache.load_result(job).as_ref() == Some(&expected)));
            cache.retain_results(|other_job| other_job != job);
            assert!(cache.load_result(job).is_none());
        }
        wait_for_writes(&cache);
        assert!(count_file_bytes() < 1_000_000 && Arc::strong_count(&file) == 1);
    }
}
