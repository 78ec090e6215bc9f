//! The bytes of an exported start state: in memory if they are few, and else in a temporary file.
//!
//! If `TMPDIR` fails or stalls, the machine that has the state serves them, because a dispute waits for
//! it. That machine keeps its core until the uploads have ended, so it counts as a running job.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use gerdt_client::StateSource;
use tokio::sync::oneshot;

use crate::file_thread::FileThread;

/// A smaller state needs no file.
const BUFFER_BYTES: usize = 2 << 20;
/// The export has a core, which waits for all writes together for this long,
pub(super) const BASE_WRITE_TIMEOUT: Duration = Duration::from_millis(500);
/// and this much longer for each of them.
const BUFFER_WRITE_TIMEOUT: Duration = Duration::from_millis(20);

type RangeRequest = (Range<usize>, oneshot::Sender<Vec<u8>>);

#[derive(Clone)]
pub(super) struct ExportedState {
    size_bytes: usize,
    storage: Storage,
}

#[derive(Clone)]
enum Storage {
    Memory(Arc<[u8]>),
    File(Arc<StateFile>),
    Machine(mpsc::Sender<RangeRequest>),
}

pub(super) struct StateFile {
    file_thread: Arc<FileThread>,
    /// Absent before the first write.
    file: Option<Arc<File>>,
    remaining_timeout: Duration,
}

/// Passes the state with the bytes of `read_range` to `publish_state`. If `file` fails, it returns only
/// once that state and its clones are dropped.
pub(super) fn export_state(
    (size_bytes, read_range): (usize, &dyn Fn(Range<usize>) -> Vec<u8>),
    mut file: StateFile,
    publish_state: impl FnOnce(ExportedState),
) {
    let publish_storage = |storage| publish_state(ExportedState { size_bytes, storage });
    if size_bytes <= BUFFER_BYTES {
        return publish_storage(Storage::Memory(read_range(0..size_bytes).into()));
    }
    let result = (0..size_bytes).step_by(BUFFER_BYTES).try_for_each(|offset| {
        file.write_bytes(offset, read_range(offset..size_bytes.min(offset + BUFFER_BYTES)))
    });
    let Err(error) = result else { return publish_storage(Storage::File(file.into())) };
    tracing::warn!(%error, "cannot write a start state to TMPDIR; serving it from its machine");
    drop(file);
    let (sender, requests) = mpsc::channel::<RangeRequest>();
    publish_storage(Storage::Machine(sender));
    requests.into_iter().for_each(|(range, reply)| _ = reply.send(read_range(range)));
}

impl StateFile {
    pub fn new(file_thread: Arc<FileThread>, base_timeout: Duration) -> Self {
        Self { file_thread, file: None, remaining_timeout: base_timeout }
    }

    fn write_bytes(&mut self, offset: usize, bytes: Vec<u8>) -> io::Result<()> {
        let (timeout, start_time) = (self.remaining_timeout + BUFFER_WRITE_TIMEOUT, Instant::now());
        let file = self.file.clone();
        self.file = Some(self.file_thread.run_operation(timeout, move || {
            let file = file.map_or_else(|| tempfile::tempfile().map(Arc::new), Ok)?;
            file.write_all_at(&bytes, offset as u64).map(|()| file)
        })?);
        self.remaining_timeout = timeout.saturating_sub(start_time.elapsed());
        Ok(())
    }

    fn read_range(&self, range: Range<usize>) -> io::Result<Vec<u8>> {
        let (file, mut bytes) = (self.file.as_ref().expect("it is written"), vec![0; range.len()]);
        file.read_exact_at(&mut bytes, range.start as u64).map(|()| bytes)
    }
}

impl Drop for StateFile {
    /// The file is unlinked, so closing it can block.
    fn drop(&mut self) {
        if let Some(file) = self.file.take() {
            self.file_thread.push_operation(move || drop(file));
        }
    }
}

impl StateSource for ExportedState {
    fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    async fn read_range(&self, range: Range<usize>) -> Option<Vec<u8>> {
        match self.storage.clone() {
            Storage::Memory(bytes) => Some(bytes[range].into()),
            Storage::File(file) => {
                // The file thread may be blocked in another state's write.
                let result =
                    tokio::task::spawn_blocking(move || file.read_range(range)).await.ok()?;
                result.inspect_err(|error| tracing::warn!(%error, "cannot read a start state")).ok()
            }
            Storage::Machine(requests) => {
                let (sender, reply) = oneshot::channel();
                requests.send((range, sender)).ok()?;
                reply.await.ok()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

    fn create_file() -> StateFile {
        StateFile::new(FileThread::new().into(), LONG_TIMEOUT)
    }

    /// Exports a state of `size_bytes`, calls `on_read` with each offset, and asserts that neither the
    /// export nor the upload has over 4 MiB of it at a time. Returns whether the machine has served it.
    async fn assert_export(
        size_bytes: usize,
        file: StateFile,
        on_read: impl Fn(usize) + Send + 'static,
    ) -> bool {
        let get_byte = |offset: usize| (offset as u32 / 4).to_le_bytes()[offset % 4];
        let (sender, receiver) = oneshot::channel();
        let export = tokio::task::spawn_blocking(move || {
            let read_range = |range: Range<usize>| {
                assert!(range.len() <= 4 << 20);
                on_read(range.start);
                range.map(get_byte).collect()
            };
            export_state((size_bytes, &read_range), file, |state| _ = sender.send(state));
        });
        let state = receiver.await.unwrap();
        assert!(!matches!(&state.storage, Storage::Memory(bytes) if bytes.len() > 4 << 20));
        assert_eq!(state.get_size_bytes(), size_bytes);
        for start in (0..size_bytes).step_by(1 << 20).rev() {
            let range = start..size_bytes.min(start + (1 << 20));
            let actual = state.read_range(range.clone()).await.unwrap();
            assert!(actual.into_iter().eq(range.map(get_byte)), "offset is {start}");
        }
        let is_served = matches!(state.storage, Storage::Machine(_));
        let _state = (!is_served).then_some(state);
        export.await.unwrap();
        is_served
    }

    /// The machines of a busy worker use all documented memory except its base of 35 MiB.
    #[tokio::test]
    async fn exported_states_fit_in_the_base_memory() {
        for size_bytes in [600, BUFFER_BYTES, BUFFER_BYTES + 4, 40 << 20] {
            assert!(!assert_export(size_bytes, create_file(), |_| {}).await, "{size_bytes}");
        }
    }

    #[tokio::test]
    async fn exported_states_fit_in_the_base_memory_if_the_disk_is_full() {
        let mut file = create_file();
        file.file = Some(File::options().write(true).open("/dev/full").unwrap().into());
        assert!(assert_export(40 << 20, file, |_| {}).await);
    }

    #[tokio::test]
    async fn a_stalled_disk_blocks_neither_the_export_nor_the_upload() {
        for stall_offset in [0, 2 * BUFFER_BYTES] {
            let file = StateFile::new(FileThread::new().into(), BASE_WRITE_TIMEOUT);
            let (thread, lock) = (file.file_thread.clone(), Arc::new(tokio::sync::Mutex::new(())));
            let _guard = lock.clone().lock_owned().await;
            let stall_disk = move |offset| {
                if offset == stall_offset {
                    let lock = lock.clone();
                    thread.push_operation(move || drop(lock.blocking_lock()));
                }
            };
            assert!(assert_export(5 * BUFFER_BYTES, file, stall_disk).await);
        }
    }

    #[tokio::test]
    async fn a_failed_write_loses_no_bytes() {
        let (mut file, path) = (create_file(), tempfile::NamedTempFile::new().unwrap());
        file.file = Some(File::open(path).unwrap().into());
        assert!(assert_export(3 * BUFFER_BYTES, file, |_| {}).await);
    }
}
