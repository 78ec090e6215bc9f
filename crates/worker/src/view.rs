//! What the daemon knows: its verified rows, and its own progress on each of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use gerdt_types::api::MAX_RESEND_INTERVAL_MS;
use gerdt_types::{
    AccountId, BatchNumber, Height, JobId, JobSpec, Parameters, Role, Task, TaskKey, Worker,
};

use crate::TaskOutput;

/// Blocks after which a transaction without effect is sent again. A certified state usually shows
/// the effect after four, plus one for each censoring leader.
const RESEND_INTERVAL_BLOCKS: u32 = 8;
/// The attempt number of every resend. It adds a few random validators, of which one honest one is
/// enough. A wider fan-out would multiply the traffic just when the ledger is congested.
pub(crate) const RESEND_ATTEMPT: u32 = 1;
/// The attempt number of a challenge that races a window. The challenge queue sends it to all validators.
pub(crate) const CHALLENGE_ATTEMPT: u32 = u32::MAX;
const MIN_REFRESH_INTERVAL_BLOCKS: u32 = 4;
/// The period of planning while a transaction awaits its effect.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The period of planning while only the height can make an action due.
pub(crate) const IDLE_TICK_INTERVAL: Duration = Duration::from_secs(1);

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
    /// The interval at which a worker with a lease can register for free.
    pub renewal_blocks: u64,
    /// The age from which a lease lends its core although it is on time (L4).
    pub lending_blocks: u64,
    pub now: Instant,
    pub is_draining: bool,
    /// When a drain ends even if tasks are left.
    pub drain_deadline: Option<Instant>,
    /// Whether the ledger has barred the key, and so refuses all of its claims.
    pub is_barred: bool,
    /// The magnitude of the measured time that no registration has reported.
    pub correction_ms: u64,
    /// The height of the state that `worker` and `tasks` mirror, and the time of its arrival.
    pub height: Height,
    pub read_time: Instant,
    pub has_read_rows: bool,
    pub worker: Option<Worker>,
    pub tasks: BTreeMap<TaskId, TaskState>,
    pub specs: BTreeMap<JobId, Arc<JobSpec>>,
    /// The known owners of the batches of `tasks`, while a lease lends its core.
    pub owners: BTreeMap<BatchNumber, AccountId>,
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
    /// The height of this process's latest accepted registration.
    pub registration_height: Option<Height>,
}

pub(crate) struct TaskState {
    pub task: Task,
    pub progress: Progress,
    /// When `progress` became [`Progress::Done`].
    pub finish_time: Option<Instant>,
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
    /// The sends of its task so far.
    pub send_count: u32,
    pub height: Height,
    pub time: Instant,
}

impl View {
    pub fn new(capacity: Option<Capacity>, parameters: &Parameters) -> Self {
        Self {
            capacity,
            block_interval: Duration::from_millis(parameters.block_interval_ms),
            renewal_blocks: parameters.compute_renewal_blocks(),
            lending_blocks: parameters.compute_lending_blocks(),
            now: Instant::now(),
            is_draining: false,
            drain_deadline: None,
            is_barred: false,
            correction_ms: 0,
            height: 0,
            read_time: Instant::now(),
            has_read_rows: false,
            worker: None,
            tasks: BTreeMap::new(),
            specs: BTreeMap::new(),
            owners: BTreeMap::new(),
            active_send_count: 0,
            is_refreshing: false,
            refresh_time: Instant::now(),
            is_fetching_specs: false,
            is_registering: false,
            is_version_checked: false,
            registration_height: None,
        }
    }

    /// Replaces the tasks by `rows`, and returns those whose running work is no longer needed.
    pub fn replace_tasks(
        &mut self,
        rows: impl IntoIterator<Item = (TaskId, Task)>,
    ) -> Vec<(TaskId, Task)> {
        let mut obsolete_tasks = std::mem::take(&mut self.tasks);
        let mut old_specs = std::mem::take(&mut self.specs);
        for (id, task) in rows {
            let mut state =
                TaskState { task, progress: Progress::New, finish_time: None, last_send: None };
            match obsolete_tasks.remove(&id) {
                Some(old) if old.task == state.task => state = old,
                // The flags of an execution change what is sent, but not what is computed.
                Some(old) if id.1 == TaskKey::Execute => {
                    (state.progress, state.finish_time) = (old.progress, old.finish_time)
                }
                old => obsolete_tasks.extend(old.map(|old| (id, old))),
            }
            self.tasks.insert(id, state);
            self.specs.extend(old_specs.remove_entry(&id.0));
        }
        obsolete_tasks.retain(|_, state| state.progress == Progress::Running);
        obsolete_tasks.into_iter().map(|(id, state)| (id, state.task)).collect()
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

    /// Whether the ledger may hold back further upload tasks, whose results must then stay too (R3).
    pub fn may_have_queued_uploads(&self) -> bool {
        self.tasks.keys().filter(|id| id.1 == TaskKey::Store).count()
            >= gerdt_types::storage::MAX_UPLOAD_TASK_COUNT as usize
    }

    /// Returns the highest height that the ledger can have at `time`. The long poll reports only
    /// changes, so the ledger may have advanced since `self.height` was read.
    pub fn estimate_height(&self, time: Instant) -> Height {
        let age_ms = time.saturating_duration_since(self.read_time).as_millis();
        self.height + (age_ms / self.block_interval.as_millis().max(1)) as Height
    }

    pub fn compute_duration(&self, block_count: u64) -> Duration {
        self.block_interval.saturating_mul(block_count.try_into().unwrap_or(u32::MAX))
    }

    /// Returns the record of a first send at `self.now`.
    pub fn create_send_record(&self, attempt: u32) -> SendRecord {
        let height =
            self.estimate_height(self.now).min(self.height + Height::from(RESEND_INTERVAL_BLOCKS));
        SendRecord { attempt, send_count: 1, height, time: self.now }
    }

    /// Returns the attempt number if the transaction of `state` is due (T3).
    ///
    /// A lost challenge could let a window close on a lie, so it is repeated by the clock. Any
    /// other loss costs only time, so that resend needs both blocks and time to have passed. Time
    /// alone would make every worker repeat itself just when the ledger is slow. Blocks alone
    /// would resend too early, because the height of a send is an estimate.
    pub fn get_due_attempt(&self, state: &TaskState) -> Option<u32> {
        let Some(SendRecord { attempt, height, time, .. }) = state.last_send else {
            return Some(0);
        };
        let is_due = if attempt == CHALLENGE_ATTEMPT {
            self.now + 2 * TICK_INTERVAL >= time + Duration::from_millis(MAX_RESEND_INTERVAL_MS)
        } else {
            self.height >= height + Height::from(RESEND_INTERVAL_BLOCKS)
                && self.read_time >= time + self.block_interval * RESEND_INTERVAL_BLOCKS
        };
        is_due.then_some(RESEND_ATTEMPT)
    }

    /// Returns the height from which the unfinished lease of `state` is about to be late.
    pub fn find_overdue_height(&self, state: &TaskState) -> Option<Height> {
        let Task::Execute { late_height, .. } = state.task else { return None };
        let overdue_height = late_height.saturating_sub(self.renewal_blocks);
        (!matches!(state.progress, Progress::Done(_))).then_some(overdue_height)
    }

    pub fn is_overdue(&self, state: &TaskState) -> bool {
        self.find_overdue_height(state).is_some_and(|height| height <= self.height)
    }

    /// Whether the lease of `state` is late or long while jobs compete, and so yields to the others (L4).
    pub fn lends_core(&self, state: &TaskState) -> bool {
        self.worker.as_ref().is_some_and(|worker| worker.is_shared)
            && matches!(state.task, Task::Execute { assigned_height, late_height, .. }
                if late_height.min(assigned_height + self.lending_blocks) < self.height)
    }

    /// Returns the owner of `job`, which is known once a job of its batch has been loaded.
    pub fn find_owner(&self, job: JobId) -> Option<AccountId> {
        self.owners.get(&job.batch).copied()
    }

    /// Whether an executor's lease needs the whole core. With a quarter of it until the lease is overdue,
    /// and all of it from then on, even a job that runs to its step limit ends before the expiry.
    pub fn has_overdue_execution(&self) -> bool {
        self.capacity.as_ref().is_some_and(|capacity| capacity.role == Role::Executor)
            && self.tasks.values().any(|state| self.is_overdue(state))
    }

    pub fn has_unfinished_execution(&self) -> bool {
        self.tasks.values().any(|state| {
            matches!(state.task, Task::Execute { .. })
                && !matches!(state.progress, Progress::Done(_))
        })
    }

    /// Whether a resend may be due, or a lease overdue, before the long poll shows that height.
    pub fn needs_refresh(&self) -> bool {
        let may_be_due = |state: &TaskState| {
            let Some(SendRecord { height, time, .. }) = state.last_send else { return false };
            let due_height = height + Height::from(RESEND_INTERVAL_BLOCKS);
            let missing_blocks = due_height.saturating_sub(self.height) as u32;
            let min_delay = self.block_interval * missing_blocks.max(MIN_REFRESH_INTERVAL_BLOCKS);
            self.now >= time + self.block_interval * RESEND_INTERVAL_BLOCKS
                && self.now >= self.refresh_time.max(self.read_time) + min_delay
        };
        let min_time = self.refresh_time.max(self.read_time)
            + self.block_interval * MIN_REFRESH_INTERVAL_BLOCKS;
        let unread_heights = self.height + 1..=self.estimate_height(self.now);
        let may_be_overdue = |state: &TaskState| {
            let height = self.find_overdue_height(state).filter(|_| self.now >= min_time);
            height.is_some_and(|height| unread_heights.contains(&height))
        };
        !self.is_refreshing
            && self.tasks.values().any(|state| may_be_due(state) || may_be_overdue(state))
    }
}
