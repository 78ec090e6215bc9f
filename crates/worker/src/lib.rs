//! The executor and watcher daemon.
//!
//! The ledger writes everything that it awaits from a worker into that worker's rows of the
//! `Tasks` table, and deletes a row once it is done or no longer needed. The daemon mirrors those
//! rows through verified long polls, a pure planner decides what to do about them, and a
//! transaction is sent again until its row is gone. A worker therefore stores nothing that it needs
//! after a restart. See `docs/guides/workers.md`.

mod config;
mod cpu_time;
mod daemon;
mod downloads;
mod error;
mod file_thread;
mod game;
mod independent;
mod input_budget;
mod lease_permits;
mod lending;
mod plan;
mod progress;
mod requests;
mod results;
mod runtime;
mod supply;
mod sweep;
mod task;
mod view;

pub use config::WorkerConfig;
pub use daemon::run_daemon;
pub use error::WorkerError;
pub use game::{GameChannel, play_game};
pub use independent::{
    Coverage, JobSelection, Shortage, UncoveredJob, UnsavedVerdicts, WatchStatus,
    run_independent_watcher,
};
pub use requests::{RETRY_DELAY, skip_outage, validate_credential};
pub use runtime::WorkerRuntime;
pub use supply::supply_state;
pub use task::{HonestHooks, TaskContext, TaskOutput, WorkerHooks, perform_task};
pub use view::Capacity;

use futures::FutureExt;
use gerdt_types::Role;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};

/// Runs a worker process. The first SIGTERM or SIGINT drains it: it takes no new lease, and returns
/// once its tasks are done or `drain_timeout_s` has passed. The second one makes it return at once.
///
/// It clears `exits_on_signal`, the condition of the caller's handlers, once its own are installed.
pub async fn run_worker(
    config: WorkerConfig,
    role: Role,
    hooks: impl WorkerHooks,
    exits_on_signal: &AtomicBool,
) -> Result<(), WorkerError> {
    let capacity = config.resolve_capacity(role)?;
    let signer = config.load_signer()?;
    let runtime = config.create_runtime()?;
    // An engine that miscounts a step on this processor would lose every bond that it posts.
    gerdt_engine::run_self_test(config.engine)?;
    let (worker, account) = (signer.key.get_public_key(), signer.get_account());
    tracing::info!(%worker, %account, ?capacity, "starting");

    let mut terminate = signal(SignalKind::terminate()).map_err(WorkerError::Signal)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(WorkerError::Signal)?;
    exits_on_signal.store(false, Ordering::SeqCst);
    let mut wait_for_signal = async move || {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let drain_request = tokio::sync::Notify::new();
    let signals = async {
        wait_for_signal().await;
        tracing::info!("draining; send the signal again to exit at once");
        drain_request.notify_one();
        wait_for_signal().await;
    };
    let drain_timeout = config.drain_timeout_s.map(Duration::from_secs);
    let drain_request = drain_request.notified().map(|()| drain_timeout);
    let daemon = run_daemon(runtime, signer, Some(capacity), hooks, drain_request);
    tokio::select! {
        result = daemon => result,
        () = signals => Ok(()),
    }
}
