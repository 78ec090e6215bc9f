//! Simulated machines on which the unmodified validator runs from a seed.
//!
//! Each [`Host`] is a [`crate::Runtime`] with its own disk and its own position in the network.
//! Everything above the sockets and files is the production code, handshakes included. Time is
//! virtual, and the seed fixes the task order, the latencies and the outcome of each power loss.

mod disk;
mod genesis;
mod network;
mod votes;
mod wake_queue;

pub use disk::DiskImage;
pub use genesis::{BLOCK_INTERVAL_MS, SimulatedIdentity, create_genesis, create_validator_set};
pub use votes::VoteRecorder;

use crate::runtime::WallClock;
use crate::wrapped_context::{Interceptor, WrappedContext};
use commonware_runtime::{Clock, Handle, Runner, Spawner, Supervisor, deterministic};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use std::{future::poll_fn, ops::Range, task::Context, task::Poll, time::Duration};

/// The virtual time of one pass over the ready tasks. A wake-up takes two.
const SCHEDULER_CYCLE: Duration = Duration::from_micros(500);
/// Below the network latency, so that a scenario can react to a message before it arrives.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The true wall time at the start of a simulation.
const START_UNIX_TIME_MS: u64 = 1_800_000_000_000;

/// Runs `scenario` in virtual time. Equal seeds give equal runs.
pub fn run_simulation<F: Future>(seed: u64, scenario: impl FnOnce(Simulation) -> F) -> F::Output {
    let config = deterministic::Config::new().with_seed(seed).with_cycle(SCHEDULER_CYCLE);
    deterministic::Runner::new(config).start(|context| {
        let rng = Mutex::new(ChaCha8Rng::seed_from_u64(seed));
        let (wake_queue, listeners) = Default::default();
        let simulation = Simulation(Arc::new(Environment { context, rng, wake_queue, listeners }));
        let mut scenario = Box::pin(scenario(simulation.clone()));
        poll_fn(move |context| {
            simulation.0.wake_queue.wake_tasks(context.waker());
            scenario.as_mut().poll(context)
        })
    })
}

/// The clock, randomness and network that all hosts share.
#[derive(Clone)]
pub struct Simulation(Arc<Environment>);

struct Environment {
    context: deterministic::Context,
    rng: Mutex<ChaCha8Rng>,
    wake_queue: Arc<wake_queue::WakeQueue>,
    listeners: Mutex<Vec<network::Binding>>,
}

impl Simulation {
    /// Returns a stopped host with an empty disk that can reach all others.
    pub fn create_host(&self) -> Host {
        Host {
            simulation: self.clone(),
            interface: Arc::default(),
            disk: Arc::default(),
            clock_offset_ms: Arc::default(),
            process: None,
        }
    }

    /// Returns the virtual time since the start.
    pub fn get_elapsed_time(&self) -> Duration {
        commonware_utils::SystemTimeExt::epoch(&self.0.context.current())
    }

    /// Returns the true wall time.
    pub fn get_unix_time_ms(&self) -> u64 {
        START_UNIX_TIME_MS + self.get_elapsed_time().as_millis() as u64
    }

    pub fn sample_range(&self, range: Range<u64>) -> u64 {
        self.0.rng.lock().random_range(range)
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.0.context.sleep(duration)
    }

    /// Returns whether `condition` became true within `timeout`.
    pub async fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = self.get_elapsed_time() + timeout;
        while !condition() {
            if self.get_elapsed_time() >= deadline {
                return false;
            }
            self.sleep(POLL_INTERVAL).await;
        }
        true
    }
}

/// A simulated machine that runs at most one process.
pub struct Host {
    simulation: Simulation,
    interface: Arc<Mutex<network::Interface>>,
    disk: Arc<disk::Disk>,
    clock_offset_ms: Arc<AtomicI64>,
    process: Option<(Arc<Process>, Handle<()>)>,
}

/// The [`crate::Runtime`] of a process on a [`Host`].
pub type HostContext = WrappedContext<deterministic::Context, Process>;

/// One run of a program on a [`Host`].
pub struct Process {
    simulation: Simulation,
    interface: Arc<Mutex<network::Interface>>,
    disk: Arc<disk::Disk>,
    clock_offset_ms: Arc<AtomicI64>,
    /// Once this is set, no task of the process is polled again.
    exit_message: OnceLock<String>,
}

impl Interceptor for Process {
    fn wrap_task<F: Future + Send>(
        self: Arc<Self>,
        task: F,
    ) -> impl Future<Output = F::Output> + Send {
        let task_id = self.simulation.0.wake_queue.allocate_task_id();
        let mut task = Box::pin(task);
        poll_fn(move |context| {
            let waker = self.simulation.0.wake_queue.defer_waker(task_id, context.waker());
            self.poll_task(|| task.as_mut().poll(&mut Context::from_waker(&waker)))
        })
    }
}

impl WallClock for HostContext {
    fn get_unix_time_ms(&self) -> u64 {
        let Process { simulation, clock_offset_ms, .. } = &*self.interceptor;
        simulation.get_unix_time_ms().saturating_add_signed(clock_offset_ms.load(Ordering::Relaxed))
    }
}

impl Process {
    fn poll_task<T>(&self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        if self.exit_message.get().is_some() {
            return Poll::Pending;
        }
        // As in a release build, a panic ends its own process and no other.
        catch_unwind(AssertUnwindSafe(poll)).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref().copied()).unwrap_or_default();
            let _ = self.exit_message.set(format!("panic: {text}"));
            Poll::Pending
        })
    }
}

impl Host {
    /// Kills the running process, if any, and starts `main`. The process ends when `main` returns
    /// its exit message or when any of its tasks panics.
    pub fn start_process<F>(&mut self, main: impl FnOnce(HostContext) -> F + Send + 'static)
    where
        F: Future<Output = String> + Send + 'static,
    {
        self.kill_process();
        let process = Arc::new(Process {
            simulation: self.simulation.clone(),
            interface: self.interface.clone(),
            disk: self.disk.clone(),
            clock_offset_ms: self.clock_offset_ms.clone(),
            exit_message: OnceLock::new(),
        });
        let inner = self.simulation.0.context.child("host");
        let task = HostContext { inner, interceptor: process.clone() }.spawn(|context| async {
            let process = context.interceptor.clone();
            let _ = process.exit_message.set(main(context).await);
        });
        self.process = Some((process, task));
    }

    /// Ends the process at once. The disk keeps all its writes, except those of a failed sync.
    pub fn kill_process(&mut self) {
        self.restore_disk(self.copy_disk());
    }

    /// Ends the process at once. Each unsynced write is kept, lost or torn.
    pub fn cut_power(&mut self) {
        let image = self.disk.copy_after_power_loss(&mut *self.simulation.0.rng.lock());
        self.restore_disk(image);
    }

    pub fn copy_disk(&self) -> DiskImage {
        self.disk.copy_contents()
    }

    /// Ends the process at once and replaces the disk with one that holds `image`.
    pub fn restore_disk(&mut self, image: DiskImage) {
        if let Some((process, task)) = self.process.take() {
            let _ = process.exit_message.set("killed".into());
            task.abort();
        }
        self.disk = Arc::new(image.into());
    }

    /// Runs `period`, and returns what a kill or a power loss at each of the running process's
    /// writes, syncs and deletions in that time could have left on the disk.
    pub async fn record_crash_images(&self, period: impl Future<Output = ()>) -> Vec<DiskImage> {
        *self.disk.crash_images.lock() = Some(Default::default());
        period.await;
        self.disk.crash_images.lock().take().into_iter().flatten().collect()
    }

    /// Fails every write of the running process from now on.
    pub fn fill_disk(&self) {
        self.disk.is_full.store(true, Ordering::Relaxed);
    }

    /// Accepts the writes of the running process from now on, but fails every sync and loses its
    /// bytes, as a full thin-provisioned disk does.
    pub fn fail_syncs(&self) {
        self.disk.fails_syncs.store(true, Ordering::Relaxed);
    }

    /// Adds `latency` to every sync of the running process from now on.
    pub fn set_extra_sync_latency(&self, latency: Duration) {
        *self.disk.extra_sync_latency.lock() = latency;
    }

    /// Stops the running process for good and leaves its connections open, as a failed link does.
    pub fn freeze_process(&self) {
        if let Some((process, _)) = &self.process {
            let _ = process.exit_message.set("frozen".into());
        }
    }

    /// Steps the wall clock to `offset_ms` ahead of the true time. A restart does not correct it.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// Two hosts can communicate while their masks share a bit. Otherwise their connections
    /// break and the bytes in flight are lost.
    pub fn set_partition_mask(&self, mask: u32) {
        self.interface.lock().partition_mask = mask;
    }

    /// Leaves every later dial to the host unanswered, as a firewall that drops packets does.
    pub fn drop_inbound_connections(&self) {
        self.interface.lock().drops_inbound_connections = true;
    }

    /// Limits the rate at which the host sends, over all its connections.
    pub fn set_upload_rate(&self, bits_per_s: u64) {
        self.interface.lock().upload_bits_per_s = bits_per_s;
    }

    /// Returns how often the host has written to a socket. Each write costs at least one packet.
    pub fn get_write_count(&self) -> u64 {
        self.interface.lock().write_count
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some() && self.get_exit_message().is_none()
    }

    /// Returns why the process ended, if it ended by itself.
    pub fn get_exit_message(&self) -> Option<&str> {
        self.process.as_ref()?.0.exit_message.get().map(String::as_str)
    }
}
