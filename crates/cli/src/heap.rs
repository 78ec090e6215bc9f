//! Returns a worker's freed memory to the operating system.

use std::time::Duration;

const TRIM_INTERVAL: Duration = Duration::from_secs(3);

/// Trims the heap periodically. mimalloc does so only during large allocations and frees, so an
/// idle worker would keep the buffers of its last jobs.
pub fn start_heap_trimming() {
    tokio::spawn(async {
        loop {
            tokio::time::sleep(TRIM_INTERVAL).await;
            mimalloc::collect(true);
        }
    });
}
