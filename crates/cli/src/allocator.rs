//! The memory allocator (journal/validator-memory.md).

use anyhow::{Result, anyhow};

/// State tree nodes are allocated and freed on many threads. With glibc's per-thread arenas a loaded
/// validator took up to 2.5 GB instead of 0.7 GB, and half as much CPU again.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Few arenas share their free memory among all threads. Huge pages would inflate small heaps.
/// Without a threshold, the buffers of a large block are reused instead of faulted in again.
#[allow(unsafe_code, reason = "jemalloc reads this symbol as a pointer to a C string")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 41] = b"narenas:2,thp:never,oversize_threshold:0\0";

/// Returns free memory to the operating system even while the process is idle. It is for nodes
/// only: a replay process must have one thread when it confines itself.
pub fn start_background_purging() -> Result<()> {
    tikv_jemalloc_ctl::background_thread::write(true)
        .map_err(|error| anyhow!("cannot start the allocator's background thread: {error}"))
}
