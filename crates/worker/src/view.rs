//! What the daemon knows: its verified rows, and its own progress on each of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use gerdt_types::api::MAX_RESEND_INTERVAL_MS;
use gerdt_types::{AccountId, Height, JobId, JobSpec, Parameters, Role, Task, TaskKey, Worker};

use crate::TaskOutput;

/// Blocks after which a transaction without effect is sent again. A certified state usually shows
/// the effect after four, plus one for each censoring leader.
const RESEND_INTERVAL_BLOCKS: u32 = 8;
/// The attempt number of every resend. It adds a few random validators, of which one honest one is
/// enough. A wider fan-out would multiply the traffic just when the ledger is congested.
pub(crate) const RESEND_ATTEMPT: u32 = 1;
/// The attempt number of a challenge that races a window. Its fan-out is all validators.
pub(crate) const CHALLENGE_ATTEMPT: u32 = u32::MAX;
const MIN_REFRESH_INTERVAL_BLOCKS: u32 = 4;
/// The period of planning while a transaction awaits its effect.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// A task among those of one worker.
pub(crate) type TaskId = (JobId, TaskKey);

/// What a worker offers to the ledger's scheduler.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Capacity {
    pub role: Role,
    pub slot_count: u32,
    pub core_count: u32,
    /// The owners that an executor lists (S6).
    pub owners: BTreeSet<AccountId>,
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
    pub has_read_rows: bool,
    pub worker: Option<Worker>,
    pub tasks: BTreeMap<TaskId, TaskState>,
    pub specs: BTreeMap<JobId, Arc<JobSpec>>,
    /// The leases that an executor held while it was suspended, as it is when one becomes late (S4).
    late_leases: BTreeSet<TaskId>,
    /// Calls to validators that have not returned, each with any number of transactions.
    pub active_send_count: usize,
    pub is_refreshing: bool,
    /// When the latest refresh started.
    pub refresh_time: Instant,
    pub is_fetching_specs: bool,
    pub is_registering: bool,
    /// Whether a registration has ended without an objection to this binary's machine version. One
    /// that lacks funds counts, because the leases of an earlier process still need their claims.
    pub is_version_checked: bool,
    /// The height of this process's latest accepted registration, unless that needs a renewal.
    pub registration_height: Option<Height>,
    /// Its `core_count`, if the ledger reserves the bond of a pending challenge (S8).
    pub registered_core_count: Option<u32>,
}

pub(crate) struct TaskState {
    pub task: Task,
    pub progress: Progress,
    /// The latest send since `task` last changed.
    pub last_send: Option<SendRecord>,
    /// Whether a registration has listed the job as pending since then (S8).
    pub is_reported: bool,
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
            has_read_rows: false,
            worker: None,
            tasks: BTreeMap::new(),
            specs: BTreeMap::new(),
            late_leases: BTreeSet::new(),
            active_send_count: 0,
            is_refreshing: false,
            refresh_time: Instant::now(),
            is_fetching_specs: false,
            is_registering: false,
            is_version_checked: false,
            registration_height: None,
            registered_core_count: None,
        }
    }

    /// Replaces the tasks by `rows`, and returns those whose running work is no longer needed.
    pub fn replace_tasks(&mut self, rows: impl IntoIterator<Item = (TaskId, Task)>) -> Vec<TaskId> {
        let mut obsolete_tasks = std::mem::take(&mut self.tasks);
        let mut old_specs = std::mem::take(&mut self.specs);
        for (id, task) in rows {
            let mut state =
                TaskState { task, progress: Progress::New, last_send: None, is_reported: false };
            match obsolete_tasks.remove(&id) {
                Some(old) if old.task == state.task => state = old,
                // The flags of an execution change what is sent, but not what is computed.
                Some(old) if id.1 == TaskKey::Execute => state.progress = old.progress,
                old => obsolete_tasks.extend(old.map(|old| (id, old))),
            }
            self.tasks.insert(id, state);
            self.specs.extend(old_specs.remove_entry(&id.0));
        }
        self.late_leases.retain(|id| self.tasks.contains_key(id));
        if self.worker.as_ref().is_some_and(|row| row.role == Role::Executor && row.is_suspended) {
            self.late_leases.extend(self.tasks.keys().filter(|id| id.1 == TaskKey::Execute));
        }
        obsolete_tasks.retain(|_, state| state.progress == Progress::Running);
        obsolete_tasks.into_keys().collect()
    }

    /// Whether the worker uploads the result of `job`, or probably will. The block that includes
    /// the first claim of a trace also creates its upload task (R3).
    pub fn needs_result(&self, job: JobId) -> bool {
        match self.tasks.get(&(job, TaskKey::Execute)).map(|state| (&state.task, &state.progress)) {
            Some((
                Task::Execute { leading_trace: Some(digest), .. },
                Progress::Done(TaskOutput::Trace(trace, _)),
            )) => *digest != trace.compute_digest(),
            Some(_) => true,
            None => self.tasks.contains_key(&(job, TaskKey::Store)),
        }
    }

    /// Returns the record of a send at `self.now`. The long poll reports only changes, so the
    /// ledger may have advanced since `self.height` was read.
    pub fn create_send_record(&self, attempt: u32) -> SendRecord {
        let age_ms = self.now.saturating_duration_since(self.read_time).as_millis();
        let age_blocks = age_ms / self.block_interval.as_millis().max(1);
        let height = self.height + age_blocks.min(RESEND_INTERVAL_BLOCKS.into()) as Height;
        SendRecord { attempt, height, time: self.now }
    }

    /// Returns the attempt number if the transaction of `state` is due (T3).
    ///
    /// A lost challenge could let a window close on a lie, so it is repeated by the clock. Any
    /// other loss costs only time, so that resend needs both blocks and time to have passed. Time
    /// alone would make every worker repeat itself just when the ledger is slow. Blocks alone
    /// would resend too early, because the height of a send is an estimate.
    pub fn get_due_attempt(&self, state: &TaskState) -> Option<u32> {
        let Some(SendRecord { attempt, height, time }) = state.last_send else { return Some(0) };
        let is_due = if attempt == CHALLENGE_ATTEMPT {
            self.now + 2 * TICK_INTERVAL >= time + Duration::from_millis(MAX_RESEND_INTERVAL_MS)
        } else {
            self.height >= height + Height::from(RESEND_INTERVAL_BLOCKS)
                && self.read_time >= time + self.block_interval * RESEND_INTERVAL_BLOCKS
        };
        is_due.then_some(RESEND_ATTEMPT)
    }

    /// Whether a lease needs the whole core. With a quarter of it until the lease is late, and all of
    /// it from then on, even a job that runs to its step limit ends before the expiry (P8).
    pub fn has_unfinished_late_lease(&self) -> bool {
        self.late_leases.iter().any(|id| !matches!(self.tasks[id].progress, Progress::Done(_)))
    }

    /// Returns whether a watcher's challenge still occupies a slot after its first send, on a ledger
    /// that reserves its bond (S8).
    pub fn is_pending_challenge(&self, state: &TaskState) -> bool {
        self.capacity.as_ref().is_some_and(|capacity| capacity.role == Role::Watcher)
            && self.registered_core_count.is_some()
            && matches!(state.task, Task::Execute { occupies_slot: true, .. })
            && state.last_send.is_some_and(|send| send.attempt == CHALLENGE_ATTEMPT)
    }

    /// Returns the jobs of the pending challenges that no registration has listed.
    pub fn list_unreported_jobs(&self) -> Vec<JobId> {
        let tasks = self.tasks.iter().filter(|(_, state)| self.is_pending_challenge(state));
        tasks.filter(|(_, state)| !state.is_reported).map(|(id, _)| id.0).collect()
    }

    /// Returns the jobs that the registration lists.
    pub fn start_registration(&mut self) -> Vec<JobId> {
        self.is_registering = true;
        let jobs = self.list_unreported_jobs();
        for &job in &jobs {
            self.tasks.entry((job, TaskKey::Execute)).and_modify(|state| state.is_reported = true);
        }
        jobs
    }

    /// Unless the registration `is_accepted`, the next one lists every pending challenge.
    pub fn finish_registration(&mut self, is_accepted: bool) {
        (self.is_registering, self.is_version_checked) = (false, true);
        self.tasks.values_mut().for_each(|state| state.is_reported &= is_accepted);
    }

    pub fn has_unfinished_execution(&self) -> bool {
        self.tasks.values().any(|state| {
            matches!(state.task, Task::Execute { .. })
                && !matches!(state.progress, Progress::Done(_))
        })
    }

    /// Whether a resend may be due before the long poll, which waits for a change, shows it.
    pub fn needs_refresh(&self) -> bool {
        let may_be_due = |state: &TaskState| {
            let Some(SendRecord { height, time, .. }) = state.last_send else { return false };
            let due_height = height + Height::from(RESEND_INTERVAL_BLOCKS);
            let missing_blocks = due_height.saturating_sub(self.height) as u32;
            let min_delay = self.block_interval * missing_blocks.max(MIN_REFRESH_INTERVAL_BLOCKS);
            self.now >= time + self.block_interval * RESEND_INTERVAL_BLOCKS
                && self.now >= self.refresh_time.max(self.read_time) + min_delay
        };
        !self.is_refreshing && self.tasks.values().any(may_be_due)
    }
}
