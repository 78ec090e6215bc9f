//! The queue entries, tasks and timers that are a function of a job's record.

use crate::rules::job::JobState;
use crate::rules::ledger::{Ledger, Result, is_planted};
use crate::rules::scheduler::index::QueueId;
use crate::rules::scheduler::{Assignment, LateLease, Pool, RunStage};
use crate::rules::schema::{JobQueues, JobStates};
use crate::rules::timers::{Timer, TimerEvent, TimerQueue};
use crate::rules::v3::scheduler::QueuedJobs;
use crate::types::tables::{Jobs, ResultRuns, Tasks};
use crate::types::{Hash, Height, Job, JobId, Task, TaskKey, WorkerId};

/// A row, or a bit of a row, that one job implies.
#[derive(Clone, Copy, PartialEq)]
pub enum DerivedRow {
    Queued(QueueId),
    Version3Queued { pool: Pool, priority: u64 },
    Task(WorkerId, ExecutionTask),
    ResultRun,
    Timer(TimerQueue, Height, TimerEvent),
}

/// The fields of [`Task::Execute`].
#[derive(Clone, Copy, PartialEq)]
pub struct ExecutionTask {
    assigned_height: Height,
    is_claimable: bool,
    occupies_slot: bool,
    leading_trace: Option<Hash>,
}

impl From<ExecutionTask> for Task {
    fn from(task: ExecutionTask) -> Self {
        let ExecutionTask { assigned_height, is_claimable, occupies_slot, leading_trace } = task;
        Self::Execute { assigned_height, is_claimable, occupies_slot, leading_trace }
    }
}

impl Ledger<'_> {
    /// Writes the difference between the rows of the job `id` before and after a change.
    pub fn replace_job_rows(
        &mut self,
        id: JobId,
        old: Option<(&Job, &JobState)>,
        (record, state): (&Job, &JobState),
    ) -> Result<()> {
        let old_rows = old.map(|(record, state)| self.derive_job_rows(id, record, state));
        let (mut old_rows, mut rows) =
            (old_rows.unwrap_or_default(), self.derive_job_rows(id, record, state));
        if self.protocol_version < 4 {
            self.replace_v3_tasks(id, &mut old_rows, &mut rows);
        }
        // Deletions come first, because a changed task keeps its key.
        for row in old_rows.iter().filter(|row| !rows.contains(row)) {
            self.set_derived_row(id, row, false)?;
        }
        for row in rows.iter().filter(|row| !old_rows.contains(row)) {
            self.set_derived_row(id, row, true)?;
        }
        Ok(())
    }

    /// Writes or deletes every row that the current protocol version derives from the job `id`.
    pub fn set_job_rows(&mut self, id: JobId, exists: bool) -> Result<()> {
        let record = self.get_existing_row::<Jobs>(&id)?;
        let state =
            self.restore_job_state(id, &record, self.get_existing_row::<JobStates>(&id)?)?;
        let rows = self.derive_job_rows(id, &record, &state);
        rows.iter().try_for_each(|row| self.set_derived_row(id, row, exists))
    }

    fn set_derived_row(&mut self, id: JobId, row: &DerivedRow, exists: bool) -> Result<()> {
        let unit = exists.then_some(&());
        match *row {
            DerivedRow::Queued(queue) => {
                self.set_membership::<JobQueues, _>(queue, id.index, exists)?
            }
            DerivedRow::Version3Queued { pool, priority } => {
                self.set_row::<QueuedJobs>(&(pool, priority, id), unit)
            }
            DerivedRow::Task(worker, task) => {
                let task = exists.then(|| task.into());
                self.set_row::<Tasks>(&(worker, id, TaskKey::Execute), task.as_ref())
            }
            DerivedRow::ResultRun => self.set_row::<ResultRuns>(&id, unit),
            DerivedRow::Timer(queue, height, event) => {
                self.set_timer(&Timer { queue, height, job: id, event }, exists)?
            }
        }
        Ok(())
    }

    fn derive_job_rows(&self, id: JobId, record: &Job, state: &JobState) -> Vec<DerivedRow> {
        let final_digest = record.settlement.as_ref().map(|settlement| settlement.trace_digest);
        let derive_task_row = |run_index: usize, worker, assigned_height, occupies_slot| {
            let task = ExecutionTask {
                assigned_height,
                is_claimable: state.is_claimable || run_index == 0,
                occupies_slot,
                leading_trace: final_digest.or(state.get_leading_digest()),
            };
            DerivedRow::Task(worker, task)
        };
        let (job, schedule) = ((id, record, state), state.schedule.0.as_ref());
        let mut rows = Vec::with_capacity(2 * state.runs.len() + 1);
        for (index, run) in state.runs.iter().enumerate() {
            rows.extend(match (run.stage, schedule) {
                (RunStage::Idle, _) => None,
                (RunStage::Queued, Some(schedule)) => {
                    self.find_queue(job, schedule, index).map(DerivedRow::Queued)
                }
                (RunStage::Queued, None) => {
                    let priority = self.compute_v3_priority(record, state, run);
                    Some(DerivedRow::Version3Queued { pool: run.pool, priority })
                }
                (RunStage::Assigned(Assignment { worker, height, occupies_slot, .. }), _) => {
                    Some(derive_task_row(index, worker, height, occupies_slot))
                }
            });
        }
        for LateLease { run_index, lease, .. } in state.list_late_leases() {
            let run_index = usize::from(*run_index);
            rows.push(derive_task_row(run_index, lease.worker, lease.start_height, true));
        }
        if final_digest.is_some() && state.has_open_run() {
            rows.push(DerivedRow::ResultRun);
        }
        self.visit_job_timers(record, state, |queue, height, event| {
            rows.push(DerivedRow::Timer(queue, height, event));
        });
        rows
    }

    fn visit_job_timers(
        &self,
        record: &Job,
        state: &JobState,
        mut visit: impl FnMut(TimerQueue, Height, TimerEvent),
    ) {
        if let Some(review) = state.review {
            visit(TimerQueue::Review, review.height, TimerEvent::Review);
        }
        // A challenged job also waits for the dispute lane, until past its first challenge (T4).
        let (window_queue, lease_queue, min_height) = match record.first_challenge_height {
            None => (TimerQueue::Window, TimerQueue::Lease, 0),
            Some(height) => (TimerQueue::ChallengedWindow, TimerQueue::ChallengedLease, height),
        };
        for (index, run) in (0..).zip(&state.runs) {
            if let RunStage::Assigned(assignment) = run.stage
                && (assignment.occupies_slot || state.is_claimable)
            {
                let height = assignment.deadline_height.max(min_height);
                let queue = match (lease_queue, &state.schedule.0) {
                    (TimerQueue::Lease, Some(_)) => TimerQueue::Lateness,
                    _ => lease_queue,
                };
                visit(queue, height, TimerEvent::Lease(index));
            }
        }
        for (index, late) in (0..).zip(state.list_late_leases()) {
            let height = late.lease.deadline_height.max(min_height);
            visit(lease_queue, height, TimerEvent::LateLease(index));
        }
        if let Some(height) = self.find_opening_height(state) {
            visit(TimerQueue::Lateness, height, TimerEvent::Opening);
        }
        if let Some(settlement) = &record.settlement {
            if state.review.is_none() && !state.has_late_executor() {
                let height = match state.has_open_run() {
                    true => self.compute_result_end_height(record),
                    false => settlement.height + self.rules.retention_blocks,
                };
                visit(TimerQueue::Pruning, height, TimerEvent::Pruning);
            }
            return;
        }
        if state.awaits_replay() && !is_planted!(LastExtensionCloses) {
            return;
        }
        let window_height = record.window_deadline_height.filter(|_| state.leader.is_some());
        let Some((window_height, first_claim_height)) =
            window_height.zip(record.first_claim_height)
        else {
            return;
        };
        let verification_height = first_claim_height + self.rules.verification_blocks;
        if !state.is_window_expired {
            visit(window_queue, window_height.max(min_height), TimerEvent::Window);
        } else if !state.is_window_closed() {
            visit(lease_queue, verification_height.max(min_height), TimerEvent::Verification);
        }
        if record.first_challenge_height.is_some() && !state.is_job_replay_requested {
            let checked_height = if state.have_verifiers_claimed() {
                record.checked_height.unwrap_or(0).min(verification_height)
            } else {
                verification_height
            };
            let nominal_close_height = window_height.max(checked_height);
            let height = nominal_close_height + state.terms.game_blocks + state.terms.replay_blocks;
            visit(TimerQueue::Escalation, height, TimerEvent::JobReplay);
        }
    }
}
