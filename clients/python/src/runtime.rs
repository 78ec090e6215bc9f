//! Runs futures for Python threads: without the GIL, and interruptible by signals.

use crate::error::{ConfigError, Error};
use gerdt_client::files::{FileError, load_genesis};
use gerdt_types::AmountFormat;
use pyo3::prelude::*;
use std::{mem, panic::resume_unwind, path::Path, process, time::Duration};
use tokio::time::timeout;

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// With one thread, hashing a large data file would delay the timers of concurrent calls.
const THREAD_COUNT: usize = 2;

pub fn load_amount_format(genesis_path: &Path) -> Result<AmountFormat, FileError> {
    Ok(load_genesis(genesis_path)?.get_amount_format().expect("load_genesis checks the currency"))
}

/// Each client has its own threads, so that one created after a `fork` works.
pub struct Runtime {
    /// Absent only while it is dropped.
    runtime: Option<tokio::runtime::Runtime>,
    process_id: u32,
}

impl Runtime {
    /// The threads use `format`, so that one process can have clients of several currencies.
    pub fn new(format: AmountFormat) -> PyResult<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.on_thread_start(move || format.initialize_thread());
        let runtime = builder.worker_threads(THREAD_COUNT).enable_all().build()?;
        Ok(Self { runtime: Some(runtime), process_id: process::id() })
    }

    /// Waits for `future`, and cancels it if a signal handler raises an exception.
    pub fn run_future<T: Send + 'static>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> PyResult<T> {
        let Some(runtime) = self.runtime.as_ref().filter(|_| !self.is_forked()) else {
            return Err(ConfigError::new_err(format!(
                "this Client belongs to process {}; create a new one after a fork",
                self.process_id
            )));
        };
        let mut task = runtime.spawn(future);
        loop {
            let wait = async { timeout(SIGNAL_CHECK_INTERVAL, &mut task).await };
            if let Ok(result) = py.detach(|| runtime.block_on(wait)) {
                return Ok(result.unwrap_or_else(|error| resume_unwind(error.into_panic()))?);
            }
            py.check_signals().inspect_err(|_| task.abort())?;
        }
    }

    fn is_forked(&self) -> bool {
        self.process_id != process::id()
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        match self.runtime.take() {
            Some(runtime) if !self.is_forked() => runtime.shutdown_background(),
            // The threads do not exist in a child, and may have held locks at the fork.
            runtime => mem::forget(runtime),
        }
    }
}
