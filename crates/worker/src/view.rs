//! What the daemon knows: its verified rows, and its own progress on each of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use gerdt_types::api::MAX_RESEND_INTERVAL_MS;
use gerdt_types::{Height, JobId, JobSpec, Parameters, Role, Task, TaskKey, Worker};

use crate::TaskOutput;

/// Blocks after which a transaction without effect is sent again. A certified state usually shows
/// the effect after three.
const RESEND_INTERVAL_BLOCKS: u32 = 6;
/// The attempt number of every send of a challenge. Its fan-out is all validators.
pub(crate) const CHALLENGE_ATTEMPT: u32 = u32::MAX;
/// The period of planning while a transaction awaits its effect.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// A task among those of one worker.
pub(crate) type TaskId = (JobId, TaskKey);

/// What a worker offers to the ledger's scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    pub role: Role,
    pub slot_count: u32,
    pub core_count: u32,
}

/// The planner's whole input.
pub(crate) struct View {
    /// Absent for an account that takes no leases and only plays the games of its claims.
    pub capacity: Option<Capacity>,
    pub block_interval: Duration,
    pub base_lease_blocks: u64,
    pub now: Instant,
    pub is_draining: bool,
    /// The height of the state that `worker` and `tasks` mirror, and the time of its arrival.
    pub height: Height,
    pub read_time: Instant,
    pub worker: Option<Worker>,
    pub tasks: BTreeMap<TaskId, TaskState>,
    pub specs: BTreeMap<JobId, Arc<JobSpec>>,
    pub is_refreshing: bool,
    /// When the latest refresh started.
    pub refresh_time: Instant,
    pub is_fetching_specs: bool,
    pub is_registering: bool,
    /// The height of this process's latest accepted registration.
    pub registration_height: Option<Height>,
}

pub(crate) struct TaskState {
    pub task: Task,
    pub progress: Progress,
    /// The latest send since `task` last changed.
    pub last_send: Option<SendRecord>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    New,
    Running,
    Done(TaskOutput),
}

#[derive(Clone, Copy)]
pub(crate) struct SendRecord {
    pub attempt: u32,
    pub height: Height,
    pub time: Instant,
}

impl View {
    pub fn new(capacity: Option<Capacity>, parameters: &Parameters) -> Self {
        Self {
            capacity,
            block_interval: Duration::from_millis(parameters.block_interval_ms),
            base_lease_blocks: parameters.base_lease_blocks,
            now: Instant::now(),
            is_draining: false,
            height: 0,
            read_time: Instant::now(),
            worker: None,
            tasks: BTreeMap::new(),
            specs: BTreeMap::new(),
            is_refreshing: false,
            refresh_time: Instant::now(),
            is_fetching_specs: false,
            is_registering: false,
            registration_height: None,
        }
    }

    /// Replaces the tasks by `rows`, and returns those whose running work is no longer needed.
    pub fn replace_tasks(&mut self, rows: impl IntoIterator<Item = (TaskId, Task)>) -> Vec<TaskId> {
        let mut obsolete_tasks = std::mem::take(&mut self.tasks);
        let mut old_specs = std::mem::take(&mut self.specs);
        for (id, task) in rows {
            let mut state = TaskState { task, progress: Progress::New, last_send: None };
            match obsolete_tasks.remove(&id) {
                Some(old) if old.task == state.task => state = old,
                // The flags of an execution change what is sent, but not what is computed.
                Some(old) if id.1 == TaskKey::Execute => state.progress = old.progress,
                old => obsolete_tasks.extend(old.map(|old| (id, old))),
            }
            self.tasks.insert(id, state);
            self.specs.extend(old_specs.remove_entry(&id.0));
        }
        obsolete_tasks.retain(|_, state| state.progress == Progress::Running);
        obsolete_tasks.into_keys().collect()
    }

    /// Returns the attempt number if the transaction of `state` is due (T3).
    ///
    /// A lost challenge could let a window close on a lie, so it is repeated by the clock. Any
    /// other loss costs only time, so that resend needs both blocks and time to have passed. Time
    /// alone would make every worker widen its fan-out just when the ledger is slow. Blocks alone
    /// would resend at once, because the height known at a send can be a whole long poll old.
    pub fn get_due_attempt(&self, state: &TaskState) -> Option<u32> {
        let Some(SendRecord { attempt, height, time }) = state.last_send else { return Some(0) };
        let is_due = if attempt == CHALLENGE_ATTEMPT {
            self.now + 2 * TICK_INTERVAL >= time + Duration::from_millis(MAX_RESEND_INTERVAL_MS)
        } else {
            self.height >= height + Height::from(RESEND_INTERVAL_BLOCKS)
                && self.read_time >= time + self.block_interval * RESEND_INTERVAL_BLOCKS
        };
        is_due.then_some(attempt.saturating_add(1))
    }

    /// Whether a resend may be due before the long poll, which waits for a change, shows it.
    pub fn needs_refresh(&self) -> bool {
        let mut records = self.tasks.values().filter_map(|state| state.last_send);
        !self.is_refreshing
            && self.now >= self.refresh_time.max(self.read_time) + 2 * self.block_interval
            && records.any(|record| {
                self.now >= record.time + self.block_interval * RESEND_INTERVAL_BLOCKS
            })
    }
}
