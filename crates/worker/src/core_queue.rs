//! Lets the workers of one machine run one job per core, instead of time-slicing all of theirs.
//!
//! Time-sliced jobs evict one another's caches, and the longest, whose windows end a batch, are
//! slowed until their leases expire (journal/shared-cores.md). Each waiting or running job therefore
//! has a record in a shared file, and starts once it is among the jobs that [`select_jobs`] returns.
//! A job that ends wakes its successor with a datagram.
//!
//! The file has no lock and every record expires, so a stopped process blocks nobody. A lost or torn
//! write only starts a job early or late, and no content delays one by more than [`MAX_WAIT`].

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::time::{Duration, Instant};

use gerdt_engine::{Cancellation, EngineError};
use gerdt_types::Role;
use rustix::fs::{Mode, OFlags};

/// In memory, so that a stalled disk delays no job.
const DIRECTORY: &str = "/dev/shm";
/// A job that runs for longer no longer counts, so a neighbour's short lease never waits for all
/// of a long job.
const RUNNING_LIFETIME_MS: u64 = 5000;
/// A waiting job renews its record at every poll.
const WAITING_LIFETIME_MS: u64 = 1000;
/// A poll detects a cancellation, an expired record and a lost datagram.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_WAIT: Duration = Duration::from_secs(60);
const MAX_RECORD_COUNT: usize = 1 << 14;
const RECORD_BYTES: usize = size_of::<Record>();
/// Precedes the rank of every waiting job.
const RUNNING_RANK: u64 = 0;

/// One job. Records are ordered by rank.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    rank: u64,
    id: u64,
    expiry_ms: u64,
    is_watcher: bool,
}

impl Record {
    fn from_bytes(bytes: &[u8; RECORD_BYTES]) -> Self {
        let [rank, id, expiry_ms, role] =
            std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        Self { rank, id, expiry_ms, is_watcher: role != 0 }
    }

    /// The upper bound discards a record of a process in another time namespace.
    fn is_live(&self, now_ms: u64) -> bool {
        (now_ms..=now_ms + RUNNING_LIFETIME_MS).contains(&self.expiry_ms)
    }
}

/// Returns the `core_count` jobs that may run: the running ones, then the lowest ranks within each
/// role's share of the cores, then the lowest other ranks.
///
/// Executors have five eighths, so their queue ends before the watchers'. The last hoarded
/// leases then become late while the cores still have checks to run (journal/worker-roofline.md).
fn select_jobs(records: &[Record], core_count: usize, now_ms: u64) -> Vec<Record> {
    let mut jobs = Vec::from_iter(records.iter().copied().filter(|job| job.is_live(now_ms)));
    jobs.sort_unstable();
    let mut shares = [5 * core_count / 8, 3 * core_count / 8];
    let mut jobs = Vec::from_iter(jobs.into_iter().map(|job| {
        let share = &mut shares[usize::from(job.is_watcher)];
        let exceeds_share = *share == 0 && job.rank != RUNNING_RANK;
        *share = share.saturating_sub(1);
        (exceeds_share, job)
    }));
    jobs.sort_unstable();
    jobs.into_iter().take(core_count).map(|(_, job)| job).collect()
}

/// Returns the time that ranks and expiries refer to: the machine's monotonic clock.
pub(crate) fn read_clock_ms() -> u64 {
    let uptime = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    uptime.tv_sec as u64 * 1000 + uptime.tv_nsec as u64 / 1_000_000
}

/// Returns the address at which the waiting job `id` is woken.
fn create_address(id: u64) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("gerdt-core-{id:016x}"))
}

/// The queue of all workers with this process's user and CPU affinity.
pub(crate) struct CoreQueue {
    file: File,
    /// Never blocks, because a stopped process does not read its datagrams.
    sender: UnixDatagram,
    role: Role,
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
    pub fn open_shared(role: Role) -> io::Result<Option<Self>> {
        let cores = rustix::thread::sched_getaffinity(None)?;
        let core_count = cores.count() as usize;
        if std::thread::available_parallelism()?.get() < core_count {
            return Ok(None);
        }
        let (user, mut hasher) = (rustix::process::geteuid().as_raw(), DefaultHasher::new());
        cores.hash(&mut hasher);
        let name = format!("gerdt-cores-v3-{user}-{:016x}", hasher.finish());
        Self::open_file(&Path::new(DIRECTORY).join(name), role, core_count).map(Some)
    }

    fn open_file(path: &Path, role: Role, core_count: usize) -> io::Result<Self> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
        let metadata = file.metadata()?;
        // Anyone can create a file in the directory.
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.nlink() != 1 {
            let message = format!("{} has another owner or a second link", path.display());
            return Err(io::Error::other(message));
        }
        let sender = UnixDatagram::unbound()?;
        sender.set_nonblocking(true)?;
        Ok(Self { file, sender, role, core_count, max_wait: MAX_WAIT })
    }

    /// Blocks until the job may run. `rank` is the positive time of its lease.
    pub fn wait_for_core(
        &self,
        rank: u64,
        cancellation: &Cancellation,
    ) -> Result<CoreGuard<'_>, EngineError> {
        let guard = CoreGuard { queue: self, id: rand::random() };
        if let Err(error) = self.wait_for_selection(guard.id, rank, cancellation) {
            tracing::warn!(%error, "cannot use the core queue in {DIRECTORY}");
        }
        if cancellation.is_cancelled() { Err(EngineError::Cancelled) } else { Ok(guard) }
    }

    fn wait_for_selection(
        &self,
        id: u64,
        rank: u64,
        cancellation: &Cancellation,
    ) -> io::Result<()> {
        if self.update_record(id, rank, read_clock_ms)? {
            return Ok(());
        }
        let (start, receiver) = (Instant::now(), UnixDatagram::bind_addr(&create_address(id)?)?);
        receiver.set_read_timeout(Some(POLL_INTERVAL))?;
        // The first iteration detects a core that became free before `receiver` existed.
        while start.elapsed() < self.max_wait
            && !cancellation.is_cancelled()
            && !self.update_record(id, rank, read_clock_ms)?
        {
            // A timeout has the same effect as a datagram.
            let _ = receiver.recv(&mut []);
        }
        Ok(())
    }

    /// Writes the record of job `id`, and returns whether the job runs.
    fn update_record(&self, id: u64, rank: u64, read_clock: impl Fn() -> u64) -> io::Result<bool> {
        // In this order, no record is newer than `now_ms`.
        let (mut records, now_ms) = (self.read_records()?, read_clock());
        let index = (records.iter().position(|record| record.id == id))
            .or_else(|| records.iter().position(|record| !record.is_live(now_ms)))
            .unwrap_or(records.len());
        let is_watcher = self.role == Role::Watcher;
        let waiting = Record { rank, id, expiry_ms: now_ms + WAITING_LIFETIME_MS, is_watcher };
        let running =
            Record { rank: RUNNING_RANK, expiry_ms: now_ms + RUNNING_LIFETIME_MS, ..waiting };
        records.retain(|record| record.id != id);
        records.push(waiting);
        let is_selected = select_jobs(&records, self.core_count, now_ms).contains(&waiting);
        self.write_record(index, if is_selected { running } else { waiting })?;
        Ok(is_selected)
    }

    /// Deletes the record of job `id`, and wakes the waiting jobs that may run now.
    fn release_core(&self, id: u64) -> io::Result<()> {
        if let Some(index) = self.read_records()?.iter().position(|record| record.id == id) {
            self.write_record(index, Record::default())?;
        }
        // Of two concurrent releases, at least one reads both deletions.
        for job in select_jobs(&self.read_records()?, self.core_count, read_clock_ms()) {
            if job.rank != RUNNING_RANK {
                // This fails if the job's process has stopped or ended.
                let _ = self.sender.send_to_addr(&[], &create_address(job.id)?);
            }
        }
        Ok(())
    }

    fn read_records(&self) -> io::Result<Vec<Record>> {
        let size_bytes = self.file.metadata()?.len() as usize;
        let mut bytes = vec![0; size_bytes.min(MAX_RECORD_COUNT * RECORD_BYTES)];
        self.file.read_exact_at(&mut bytes, 0)?;
        Ok(bytes.as_chunks().0.iter().map(Record::from_bytes).collect())
    }

    fn write_record(&self, index: usize, record: Record) -> io::Result<()> {
        let fields = [record.rank, record.id, record.expiry_ms, record.is_watcher.into()];
        let bytes = fields.map(u64::to_le_bytes);
        self.file.write_all_at(bytes.as_flattened(), (index * RECORD_BYTES) as u64)
    }
}

impl Drop for CoreGuard<'_> {
    fn drop(&mut self) {
        // After an error the record expires.
        let _ = self.queue.release_core(self.id);
    }
}

#[cfg(test)]
mod tests;
