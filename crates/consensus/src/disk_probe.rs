//! Times writes to the validator's own disk while it executes no block.
//!
//! If a stalled disk halts the chain, no peer advances, so only a write can reveal the stall.

use crate::Runtime;
use commonware_macros::select;
use commonware_runtime::{Blob, Error, WriteOptions};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;

const PROBE_PARTITION: &str = "disk-probe";
/// It is counted in single seconds, so a pause of the whole process adds at most one.
const WRITE_TIMEOUT_S: u32 = 30;

#[derive(Default)]
pub(crate) struct DiskProbe {
    request: Notify,
    has_timed_out: AtomicBool,
}

impl DiskProbe {
    /// Returns whether a write has exceeded [`WRITE_TIMEOUT_S`], and no later one has met it.
    pub fn has_timed_out(&self) -> bool {
        self.has_timed_out.load(Relaxed)
    }

    pub fn request_write(&self) {
        self.request.notify_one();
    }

    /// Makes the requested writes, one at a time, until the future is dropped.
    pub async fn run_writes(&self, context: &impl Runtime) {
        loop {
            self.request.notified().await;
            self.time_write(context).await;
        }
    }

    async fn time_write(&self, context: &impl Runtime) {
        let mut write = std::pin::pin!(write_probe_file(context));
        for _ in 0..WRITE_TIMEOUT_S {
            select! {
                // An error is no stall. The engine stops the validator if its own write fails.
                _ = &mut write => return self.has_timed_out.store(false, Relaxed),
                _ = context.sleep(Duration::from_secs(1)) => {},
            }
        }
        self.has_timed_out.store(true, Relaxed);
        _ = write.await;
    }
}

async fn write_probe_file(context: &impl Runtime) -> Result<(), Error> {
    let (blob, _) = context.open(PROBE_PARTITION, &[0]).await?;
    blob.write_at(0, vec![0], WriteOptions::default()).await?;
    blob.sync().await
}
