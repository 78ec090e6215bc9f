//! The queue entries, tasks and timers that are a function of a job's record.

use crate::job::JobState;
use crate::ledger::{Ledger, Result};
use crate::scheduler::check_order::CheckOrder;
use crate::scheduler::queues::{QueueClass, QueueId};
use crate::scheduler::{EXECUTOR_RUN, LeaseStage};
use crate::schema::{JobQueues, UncheckedClaims};
use crate::stage::Stage;
use crate::timers::{Timer, TimerEvent, TimerQueue};
use crate::window::list_window_timers;

use gerdt_types::tables::{ResultRuns, Tasks};
use gerdt_types::{AccountId, Height, Job, JobId, Task, TaskKey, WorkerId};

/// A row, or a bit of a row, that one job implies.
#[derive(Clone, PartialEq)]
pub enum DerivedRow {
    Queued(QueueId),
    UncheckedClaim(AccountId),
    Task(WorkerId, Task),
    ResultRun,
    Timer(TimerQueue, Height, TimerEvent),
}

impl DerivedRow {
    fn is_ordinary_queue(&self) -> bool {
        matches!(*self, Self::Queued((_, (rank, ..))) if QueueClass::Ordinary.has_rank(rank))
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
        let (old_rows, rows) =
            (old_rows.unwrap_or_default(), self.derive_job_rows(id, record, state));
        // Deletions come first, because a changed task keeps its key.
        for row in old_rows.iter().filter(|row| !rows.contains(row)) {
            self.set_derived_row(id, row, false)?;
        }
        for row in rows.iter().filter(|row| !old_rows.contains(row)) {
            self.set_derived_row(id, row, true)?;
        }
        Ok(())
    }

    /// Writes or deletes every row that is derived from the job `id`.
    #[cfg(test)]
    pub fn set_job_rows(&mut self, id: JobId, exists: bool) -> Result<()> {
        let job = self.load_job(id)?;
        let rows = self.derive_job_rows(id, &job.record, &job.state);
        rows.iter().try_for_each(|row| self.set_derived_row(id, row, exists))
    }

    fn set_derived_row(&mut self, id: JobId, row: &DerivedRow, exists: bool) -> Result<()> {
        let unit = exists.then_some(&());
        match *row {
            DerivedRow::Queued(queue @ (share, _)) => {
                if exists {
                    self.list_share(share)?;
                }
                self.set_membership::<JobQueues, _>(queue, id.index, exists)?
            }
            DerivedRow::UncheckedClaim(account) => {
                self.set_membership::<UncheckedClaims, _>((account, id.batch), id.index, exists)?
            }
            DerivedRow::Task(worker, ref task) => {
                self.set_row::<Tasks>(&(worker, id, TaskKey::Execute), exists.then_some(task))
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
        let (job, schedule) = ((id, record, state), &state.schedule);
        let queues = (0..schedule.runs.len()).filter_map(|index| self.find_queue(job, index));
        let mut rows = Vec::with_capacity(2 * schedule.runs.len());
        rows.extend(queues.map(DerivedRow::Queued));
        if schedule.check_order == CheckOrder::Untrusted
            && rows.iter().any(DerivedRow::is_ordinary_queue)
        {
            rows.extend(record.lease.map(|lease| DerivedRow::UncheckedClaim(lease.account)));
        }
        for (run_index, held) in schedule.list_leases() {
            let task = Task::Execute {
                assigned_height: held.lease.start_height,
                late_height: held.late_height,
                declared_ms: schedule.declared_ms,
                is_claimable: schedule.is_claimable || run_index == EXECUTOR_RUN,
                occupies_slot: held.stage != LeaseStage::Executed,
                leading_trace: final_digest.or(state.get_leading_digest()),
            };
            rows.push(DerivedRow::Task(held.lease.worker, task));
        }
        if let Some(height) = schedule.find_next_deadline() {
            rows.push(DerivedRow::Timer(TimerQueue::Lateness, height, TimerEvent::Lease));
        }
        if final_digest.is_some() && schedule.has_open_run() {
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
        if let Some(settlement) = &record.settlement {
            if state.review.is_none() {
                let height = match state.schedule.has_open_run() {
                    true => self.rules.compute_result_end_height(record),
                    false => settlement.height + self.rules.retention_blocks,
                };
                visit(TimerQueue::Pruning, height, TimerEvent::Pruning);
            }
            return;
        }
        if let (Stage::Aborted, None, Some(height)) =
            (state.stage, state.review, record.verification_deadline_height)
        {
            // The deadline has aborted it (W5). An owner's abort leaves no rows to prune.
            visit(TimerQueue::Pruning, height + self.rules.retention_blocks, TimerEvent::Pruning);
        }
        list_window_timers(record, state)
            .for_each(|(queue, height, event)| visit(queue, height, event));
    }
}
