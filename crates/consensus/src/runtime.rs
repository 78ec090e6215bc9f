//! The source of a validator's clock, tasks, randomness, disk and sockets.
//!
//! ```
//! use gerdt_consensus::Runtime;
//! use std::time::Duration;
//!
//! fn start_ticker(context: &impl Runtime) {
//!     // The task ends when the task that owns `context` does.
//!     context.child("ticker").spawn(|context| async move {
//!         context.sleep(Duration::from_secs(1)).await;
//!     });
//! }
//! ```

pub use crate::monotonic_context::{TokioContext, WallClock};
pub use commonware_runtime::{Clock, Handle, Spawner, Supervisor};

use crate::monotonic_context::create_monotonic_context;
use crate::{ConsensusError, error::select_recovery_advice};
use commonware_runtime::{Metrics, Network, Resolver, Runner, Storage, tokio};
use gerdt_store::DiskFile;
use rand::CryptoRng;
use std::{fs, io, panic::PanicHookInfo, path::Path, time::Duration};

/// Threads that run asynchronous tasks.
const WORKER_THREAD_COUNT: usize = 2;
/// The limit on threads for file access and [`run_blocking`]. They start on demand.
pub(crate) const MAX_BLOCKING_THREAD_COUNT: usize = 16;
/// A connection that makes no progress for this long is closed, which frees the messages queued
/// for a frozen peer.
pub(crate) const SOCKET_TIMEOUT: Duration = Duration::from_secs(15);

/// Everything that a validator needs from its host.
pub trait Runtime:
    WallClock + Spawner + Storage + Network + Resolver + Metrics + CryptoRng
{
}

impl<E: WallClock + Spawner + Storage + Network + Resolver + Metrics + CryptoRng> Runtime for E {}

/// Runs `main` on a new Tokio runtime that keeps votes and blocks in `storage_directory`, and
/// stops all its tasks when `main` returns. It fails if the existing files cannot be synced.
pub fn run_on_tokio<F: Future>(
    storage_directory: &Path,
    main: impl FnOnce(TokioContext) -> F,
) -> Result<F::Output, ConsensusError> {
    prepare_directory(storage_directory).map_err(ConsensusError::from_storage)?;
    let config = tokio::Config::new()
        .with_storage_directory(storage_directory)
        .with_worker_threads(WORKER_THREAD_COUNT)
        .with_max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .with_read_write_timeout(SOCKET_TIMEOUT);
    Ok(tokio::Runner::new(config).start(|inner| main(create_monotonic_context(inner))))
}

/// Makes the library recover from what is durable. Its own `syncfs` at startup succeeds without
/// writing the pages of a failed sync, so it would replay votes and blocks that a reboot loses.
fn prepare_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    // Linux reports an earlier process's write error to the next `syncfs`, on which the library
    // would panic although the disk has space again. A lasting error fails the later syncs too.
    let _ = rustix::fs::syncfs(fs::File::open(directory)?);
    sync_and_evict_files(directory)
}

fn sync_and_evict_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            sync_and_evict_files(&path)?;
        } else {
            fs::File::open(path)?.sync_and_evict()?;
        }
    }
    Ok(())
}

/// Returns the text of `panic`. The library reports a disk fault by panicking, so its panics also
/// get the remedy.
pub fn describe_panic(panic: &PanicHookInfo) -> String {
    let text = panic.to_string().replacen('\n', " ", 1);
    match panic.location().is_some_and(|location| location.file().contains("commonware")) {
        true => format!("consensus {text}. {}", select_recovery_advice(&text)),
        false => text,
    }
}

/// Runs `function`, which may block on the CPU or the disk, off the asynchronous threads. It must
/// not wait for another task: a simulation runs it on its only thread.
pub async fn run_blocking<T: Send + 'static>(
    context: &impl Runtime,
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    match context.child("blocking").shared(true).spawn(|_| async { function() }).await {
        Ok(output) => output,
        // The runtime is stopping, after a panic or a shutdown, and drops the caller next.
        Err(_) => std::future::pending().await,
    }
}
