//! Standard error. A failed write loses its text, and a blocked one cannot stall a node.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::Duration;

/// The lines that a node keeps while standard error blocks. It drops later ones.
const QUEUE_CAPACITY: usize = 4096;
/// How long a node that ends waits for each output stream.
pub const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// A line, and for the last one a channel whose closing tells that it is written.
type Entry = (Vec<u8>, Option<Sender<()>>);

static QUEUE: OnceLock<SyncSender<Entry>> = OnceLock::new();
static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Moves all later writes to their own thread.
pub fn start_writer_thread() -> io::Result<()> {
    let (sender, receiver) = mpsc::sync_channel(QUEUE_CAPACITY);
    std::thread::Builder::new().name("stderr".into()).spawn(move || write_entries(&receiver))?;
    QUEUE.set(sender).expect("a process has one writer thread");
    Ok(())
}

fn write_entries(receiver: &Receiver<Entry>) {
    while let Ok(first_entry) = receiver.recv() {
        for (line, _completion) in std::iter::once(first_entry).chain(receiver.try_iter()) {
            let _ = io::stderr().write_all(&line);
        }
        let line_count = DROPPED_LINE_COUNT.swap(0, Ordering::Relaxed);
        if line_count > 0 {
            tracing::warn!(line_count, "dropped log lines while standard error was blocked");
        }
    }
}

pub fn write_line(line: &[u8]) {
    let Some(queue) = QUEUE.get() else { return drop(io::stderr().write_all(line)) };
    if queue.try_send((line.to_vec(), None)).is_err() {
        DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

/// Writes the queued lines and then `line`, for at most [`FINAL_WRITE_TIMEOUT`].
pub fn write_final_line(line: &[u8]) {
    let Some(queue) = QUEUE.get() else { return write_line(line) };
    let (sender, completion) = mpsc::channel();
    let entry = (line.to_vec(), Some(sender));
    // A channel has no send with a timeout, and a full queue must not lose the reason for the exit.
    let _ = std::thread::Builder::new().spawn(move || queue.send(entry));
    let _ = completion.recv_timeout(FINAL_WRITE_TIMEOUT);
}
