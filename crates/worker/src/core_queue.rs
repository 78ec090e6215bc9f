//! Lets the workers of one machine run one job per core, instead of time-slicing all of theirs.
//!
//! Time-sliced jobs evict one another's caches, and the longest, whose windows end a batch, are
//! slowed until their leases expire (journal/shared-cores.md). Each waiting or running job therefore
//! has a record in a shared file, and starts once fewer records than cores precede its own.
//!
//! The file has no lock and every record expires, so a stopped process blocks nobody. A lost or torn
//! write only starts a job early or late, and no content delays one by more than [`MAX_WAIT`].

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};

use gerdt_engine::{Cancellation, EngineError};
use rustix::fs::{Mode, OFlags};

/// In memory, so that a stalled disk delays no job.
const DIRECTORY: &str = "/dev/shm";
/// A job that runs for longer no longer counts, so a neighbour's short lease never waits for all
/// of a long job.
const RUNNING_LIFETIME_MS: u64 = 5000;
/// A waiting job renews its record at every poll.
const WAITING_LIFETIME_MS: u64 = 1000;
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The poll interval of a job that has one waiting job per core ahead of it.
const POLL_INTERVAL_PER_ROUND: Duration = Duration::from_millis(32);
const MAX_WAIT: Duration = Duration::from_secs(60);
const MAX_RECORD_COUNT: usize = 1 << 14;
const RECORD_BYTES: usize = size_of::<Record>();
/// Precedes the rank of every waiting job.
const RUNNING_RANK: u64 = 0;
/// A rank may lie in the past, and must not saturate at 0 just after a boot.
const BOOT_TIME_MS: u64 = 1 << 40;

/// One job. Records are ordered by rank.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    rank: u64,
    id: u64,
    expiry_ms: u64,
}

impl Record {
    fn from_bytes(bytes: &[u8; RECORD_BYTES]) -> Self {
        let read_field = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self { rank: read_field(0), id: read_field(1), expiry_ms: read_field(2) }
    }

    /// The upper bound discards a record of a process in another time namespace.
    fn is_live(&self, now_ms: u64) -> bool {
        (now_ms..=now_ms + RUNNING_LIFETIME_MS).contains(&self.expiry_ms)
    }
}

/// Returns the time that ranks and expiries refer to: the machine's monotonic clock.
pub(crate) fn read_clock_ms() -> u64 {
    let uptime = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    BOOT_TIME_MS + uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000
}

/// The queue of all workers with this process's user and CPU affinity.
pub(crate) struct CoreQueue {
    file: File,
    core_count: usize,
    max_wait: Duration,
}

/// A job's record, which is deleted when this is dropped.
pub(crate) struct CoreGuard<'a> {
    queue: &'a CoreQueue,
    id: u64,
}

impl CoreQueue {
    /// Returns `None` under a CPU quota, because this process could not use a whole core.
    pub fn open_shared() -> io::Result<Option<Self>> {
        let cores = rustix::thread::sched_getaffinity(None)?;
        let core_count = cores.count() as usize;
        if std::thread::available_parallelism()?.get() < core_count {
            return Ok(None);
        }
        let (user, mut hasher) = (rustix::process::geteuid().as_raw(), DefaultHasher::new());
        cores.hash(&mut hasher);
        let name = format!("gerdt-cores-v2-{user}-{:016x}", hasher.finish());
        Self::open_file(&Path::new(DIRECTORY).join(name), core_count).map(Some)
    }

    fn open_file(path: &Path, core_count: usize) -> io::Result<Self> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
        let metadata = file.metadata()?;
        // Anyone can create a file in the directory.
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.nlink() != 1 {
            let message = format!("{} has another owner or a second link", path.display());
            return Err(io::Error::other(message));
        }
        Ok(Self { file, core_count, max_wait: MAX_WAIT })
    }

    /// Blocks until a core is free and no waiting job with a lower `rank` needs it.
    pub fn wait_for_core(
        &self,
        rank: u64,
        cancellation: &Cancellation,
    ) -> Result<CoreGuard<'_>, EngineError> {
        let (guard, start) = (CoreGuard { queue: self, id: rand::random() }, Instant::now());
        while start.elapsed() < self.max_wait {
            match self.update_record(guard.id, rank, read_clock_ms) {
                Ok(0) => break,
                Ok(position) => {
                    let interval = POLL_INTERVAL_PER_ROUND * position / self.core_count as u32;
                    std::thread::sleep(interval.min(MAX_POLL_INTERVAL));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot use the core queue in {DIRECTORY}");
                    break;
                }
            }
            if cancellation.is_cancelled() {
                return Err(EngineError::Cancelled);
            }
        }
        Ok(guard)
    }

    /// Writes the record of job `id`. Returns how many jobs must end before it starts; at 0 it runs.
    fn update_record(&self, id: u64, rank: u64, read_clock: impl Fn() -> u64) -> io::Result<u32> {
        // In this order, no record is newer than `now_ms`.
        let (records, now_ms) = (self.read_records()?, read_clock());
        let waiting = Record { rank, id, expiry_ms: now_ms + WAITING_LIFETIME_MS };
        let running = Record { rank: RUNNING_RANK, id, expiry_ms: now_ms + RUNNING_LIFETIME_MS };
        let precedes =
            |other: &&Record| other.id != id && other.is_live(now_ms) && **other < waiting;
        let position =
            (records.iter().filter(precedes).count() + 1).saturating_sub(self.core_count);
        let index = (records.iter().position(|record| record.id == id))
            .or_else(|| records.iter().position(|record| !record.is_live(now_ms)))
            .unwrap_or(records.len());
        self.write_record(index, if position == 0 { running } else { waiting })?;
        Ok(position as u32)
    }

    fn read_records(&self) -> io::Result<Vec<Record>> {
        let size_bytes = self.file.metadata()?.len() as usize;
        let mut bytes = vec![0; size_bytes.min(MAX_RECORD_COUNT * RECORD_BYTES)];
        self.file.read_exact_at(&mut bytes, 0)?;
        Ok(bytes.as_chunks().0.iter().map(Record::from_bytes).collect())
    }

    fn write_record(&self, index: usize, record: Record) -> io::Result<()> {
        let fields = [record.rank, record.id, record.expiry_ms].map(u64::to_le_bytes);
        self.file.write_all_at(fields.as_flattened(), (index * RECORD_BYTES) as u64)
    }
}

impl Drop for CoreGuard<'_> {
    /// After an error the record expires.
    fn drop(&mut self) {
        let records = self.queue.read_records().unwrap_or_default();
        if let Some(index) = records.iter().position(|record| record.id == self.id) {
            let _ = self.queue.write_record(index, Record::default());
        }
    }
}

#[cfg(test)]
mod tests;
