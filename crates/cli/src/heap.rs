//! Returns a worker's freed memory to the operating system.

use std::time::Duration;

const TRIM_INTERVAL: Duration = Duration::from_secs(3);

#[cfg(target_env = "gnu")]
#[allow(unsafe_code, reason = "declares a C function that has no preconditions")]
unsafe extern "C" {
    /// Snapshots are medium blocks, which glibc keeps unless they are at the end of a heap.
    safe fn malloc_trim(padding_bytes: usize) -> std::ffi::c_int;
}

/// Trims the heap periodically. mimalloc does so only during large allocations and frees, so an
/// idle worker would keep the buffers of its last jobs.
pub fn start_heap_trimming() {
    tokio::spawn(async {
        loop {
            tokio::time::sleep(TRIM_INTERVAL).await;
            mimalloc::collect(true);
            #[cfg(target_env = "gnu")]
            malloc_trim(0);
        }
    });
}
