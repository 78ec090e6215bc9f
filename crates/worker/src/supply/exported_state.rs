//! The bytes of an exported start state: the last ones in memory, the others in a temporary file.
//!
//! If `TMPDIR` fails or stalls, the rest of the state stays in memory, because a dispute waits for it.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use gerdt_client::StateSource;

use crate::file_thread::FileThread;

/// A smaller state needs no file.
const BUFFER_BYTES: usize = 2 << 20;
/// The export has a core, which waits for all writes together for this long,
const BASE_WRITE_TIMEOUT: Duration = Duration::from_millis(500);
/// and this much longer for each of them.
const BUFFER_WRITE_TIMEOUT: Duration = Duration::from_millis(20);

pub(super) struct ExportedState {
    file_thread: Arc<FileThread>,
    /// Holds the first `file_bytes`.
    file: Option<Arc<File>>,
    file_bytes: usize,
    /// The bytes after those.
    buffer: Vec<u8>,
    /// `None` after a failed write.
    remaining_timeout: Option<Duration>,
}

#[derive(Clone)]
pub(super) struct SharedState(Arc<ExportedState>);

impl ExportedState {
    pub fn new(file_thread: Arc<FileThread>) -> Self {
        let remaining_timeout = Some(BASE_WRITE_TIMEOUT);
        Self { file_thread, file: None, file_bytes: 0, buffer: Vec::new(), remaining_timeout }
    }

    pub fn into_source(self) -> SharedState {
        SharedState(Arc::new(self))
    }

    fn write_buffer(&mut self, timeout: Duration) -> io::Result<()> {
        let (file, bytes) = (self.file.clone(), self.buffer.clone());
        self.file = Some(self.file_thread.run_operation(timeout, move || {
            let mut file = file.map_or_else(|| tempfile::tempfile().map(Arc::new), Ok)?;
            file.write_all(&bytes).map(|()| file)
        })?);
        self.file_bytes += self.buffer.len();
        self.buffer.clear();
        Ok(())
    }
}

impl Write for ExportedState {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() + bytes.len() > BUFFER_BYTES
            && let Some(timeout) = self.remaining_timeout
        {
            let (timeout, start_time) = (timeout + BUFFER_WRITE_TIMEOUT, Instant::now());
            let result = self.write_buffer(timeout).inspect_err(|error| {
                tracing::warn!(%error, "cannot write a start state to TMPDIR; keeping it in memory")
            });
            self.remaining_timeout =
                result.ok().map(|()| timeout.saturating_sub(start_time.elapsed()));
        }
        self.buffer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for ExportedState {
    /// The file is unlinked, so closing it can block.
    fn drop(&mut self) {
        if let Some(file) = self.file.take() {
            self.file_thread.push_operation(move || drop(file));
        }
    }
}

impl StateSource for SharedState {
    fn get_size_bytes(&self) -> usize {
        self.0.file_bytes + self.0.buffer.len()
    }

    async fn read_range(&self, Range { start, end }: Range<usize>) -> Option<Vec<u8>> {
        let state = self.0.clone();
        let read_bytes = move || {
            let mut bytes = vec![0; end.min(state.file_bytes).saturating_sub(start)];
            if let Some(file) = &state.file {
                file.read_exact_at(&mut bytes, start as u64)?;
            }
            let [start, end] = [start, end].map(|offset| offset.saturating_sub(state.file_bytes));
            bytes.extend(&state.buffer[start..end]);
            io::Result::Ok(bytes)
        };
        // The file thread may be blocked in a write, while the earlier bytes are still readable.
        let result = tokio::task::spawn_blocking(read_bytes).await.ok()?;
        result.inspect_err(|error| tracing::warn!(%error, "cannot read a start state")).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc;

    const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

    fn create_bytes(size_bytes: usize) -> Vec<u8> {
        (0..size_bytes as u32 / 4).flat_map(u32::to_le_bytes).collect()
    }

    fn create_state() -> ExportedState {
        let mut state = ExportedState::new(FileThread::new().into());
        state.remaining_timeout = Some(LONG_TIMEOUT);
        state
    }

    fn write_leaves(state: &mut ExportedState, bytes: &[u8]) {
        bytes.chunks(260).for_each(|leaf| state.write_all(leaf).unwrap());
    }

    async fn assert_contents(state: ExportedState, expected: &[u8]) {
        let source = state.into_source();
        assert_eq!(source.get_size_bytes(), expected.len());
        for (offset, chunk) in (0..).step_by(1 << 20).zip(expected.chunks(1 << 20)) {
            let actual = source.read_range(offset..offset + chunk.len()).await.unwrap();
            assert!(actual == chunk, "offset is {offset}");
        }
    }

    /// The machines of a busy worker use all documented memory except its base of 35 MiB.
    #[tokio::test]
    async fn exported_states_fit_in_the_base_memory() {
        for size_bytes in [600, BUFFER_BYTES, BUFFER_BYTES + 4, 40 << 20] {
            let (mut state, bytes) = (create_state(), create_bytes(size_bytes));
            write_leaves(&mut state, &bytes);
            assert!(state.buffer.capacity() <= 4 << 20, "size_bytes is {size_bytes}");
            assert_eq!(state.file.is_some(), size_bytes > BUFFER_BYTES);
            assert_contents(state, &bytes).await;
        }
    }

    #[test]
    #[should_panic(expected = "known issue full-tmpdir-exceeds-worker-memory")]
    fn exported_states_fit_in_the_base_memory_if_the_disk_is_full() {
        let mut state = create_state();
        state.file = Some(File::options().write(true).open("/dev/full").unwrap().into());
        write_leaves(&mut state, &create_bytes(40 << 20));
        assert!(state.buffer.len() <= 4 << 20, "known issue full-tmpdir-exceeds-worker-memory");
    }

    #[tokio::test]
    async fn a_stalled_disk_blocks_neither_the_export_nor_the_upload() {
        let bytes = create_bytes(5 * BUFFER_BYTES);
        for stall_offset in [0, 2 * BUFFER_BYTES] {
            let (mut state, (_sender, receiver)) = (create_state(), mpsc::channel::<()>());
            write_leaves(&mut state, &bytes[..stall_offset]);
            state.file_thread.push_operation(move || _ = receiver.recv());
            state.remaining_timeout = Some(Duration::ZERO);
            write_leaves(&mut state, &bytes[stall_offset..]);
            assert_contents(state, &bytes).await;
        }
    }

    #[tokio::test]
    async fn a_failed_write_loses_no_bytes() {
        let (mut state, bytes) = (create_state(), create_bytes(3 * BUFFER_BYTES));
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        state.file = Some(File::open(path).unwrap().into());
        write_leaves(&mut state, &bytes);
        assert_eq!(state.remaining_timeout, None);
        assert_contents(state, &bytes).await;
    }
}
