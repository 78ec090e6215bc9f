//! Runs futures for Python threads: without the GIL, and interruptible by signals.

use crate::error::{ConfigError, Error};
use gerdt_client::files::{FileError, load_genesis};
use gerdt_types::AmountFormat;
use pyo3::prelude::*;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{future::poll_fn, io, mem, panic::resume_unwind, path::Path, pin::pin, process};
use std::{sync::Arc, task::Context, thread, time::Duration};

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// With one thread, hashing a large data file would delay the timers of concurrent calls.
const THREAD_COUNT: usize = 2;

pub fn load_amount_format(genesis_path: &Path) -> Result<AmountFormat, FileError> {
    Ok(load_genesis(genesis_path)?.get_amount_format().expect("load_genesis checks the currency"))
}

/// Nothing may use rayon's global pool, because a forked process inherits it without its threads.
fn create_pool(format: AmountFormat) -> io::Result<rayon::ThreadPool> {
    let thread_count = thread::available_parallelism()?.get().max(THREAD_COUNT);
    let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
    builder.start_handler(move |_| format.initialize_thread()).build().map_err(io::Error::other)
}

/// Runs `compute` without blocking the runtime's threads.
pub async fn run_computation<T: Send + 'static>(
    compute: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let format = AmountFormat::get_current();
    let task = tokio::task::spawn_blocking(move || {
        create_pool(format).map_err(Error::new::<pyo3::exceptions::PyOSError>)?.install(compute)
    });
    task.await.unwrap_or_else(|error| resume_unwind(error.into_panic()))
}

/// Each client has its own threads, so that one created after a `fork` works.
pub struct Runtime {
    /// Absent only while it is dropped.
    runtime: Option<(tokio::runtime::Runtime, Arc<rayon::ThreadPool>)>,
    process_id: u32,
}

impl Runtime {
    /// The threads use `format`, so that one process can have clients of several currencies.
    pub fn new(format: AmountFormat) -> PyResult<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.on_thread_start(move || format.initialize_thread());
        let runtime = builder.worker_threads(THREAD_COUNT).enable_all().build()?;
        Ok(Self {
            runtime: Some((runtime, create_pool(format)?.into())),
            process_id: process::id(),
        })
    }

    /// Waits for `future`, and cancels it if a signal handler raises an exception.
    pub fn run_future<T: Send + 'static>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> PyResult<T> {
        self.run_with_warnings(py, future, &mpsc::channel().1)
    }

    /// Like [`Self::run_future`]. It issues each of `warnings` while it waits.
    pub fn run_with_warnings<T: Send + 'static>(
        &self,
        py: Python<'_>,
        future: impl Future<Output = Result<T, Error>> + Send + 'static,
        warnings: &mpsc::Receiver<String>,
    ) -> PyResult<T> {
        let Some((runtime, pool)) = self.runtime.as_ref().filter(|_| !self.is_forked()) else {
            return Err(ConfigError::new_err(format!(
                "this Client belongs to process {}; create a new one after a fork",
                self.process_id
            )));
        };
        // The runtime's timers stall while its threads are busy, so the wait does not use them.
        let (sender, mut receiver) = mpsc::channel::<()>();
        let (pool, handle) = (pool.clone(), runtime.handle().clone());
        let task = runtime.spawn(async move {
            let (_sender, mut future) = (sender, pin!(future));
            // The future's parallel iterators use the pool in which it is polled.
            poll_fn(|context| {
                let waker = context.waker();
                pool.install(|| {
                    let _guard = handle.enter();
                    future.as_mut().poll(&mut Context::from_waker(waker))
                })
            })
            .await
        });
        loop {
            // A shared reference to the receiver is not `Send`.
            let receiver = &mut receiver;
            let result = py.detach(move || receiver.recv_timeout(SIGNAL_CHECK_INTERVAL));
            for text in warnings.try_iter() {
                // Level 2 is the caller of the package's method. A filter may raise the warning.
                let arguments = (text, py.None(), 2);
                py.import("warnings")?
                    .call_method1("warn", arguments)
                    .inspect_err(|_| task.abort())?;
            }
            if result == Err(RecvTimeoutError::Disconnected) {
                let result = py.detach(|| runtime.block_on(task));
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
            Some((runtime, _)) if !self.is_forked() => runtime.shutdown_background(),
            // The threads do not exist in a child, and may have held locks at the fork.
            runtime => mem::forget(runtime),
        }
    }
}
