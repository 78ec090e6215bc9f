//! The computation that answers one task.

use std::{sync::Arc, time::Duration};

use gerdt_client::Signer;
use gerdt_engine::{Cancellation, EngineError, Execution, Priority};
use gerdt_types::storage::ShardCommitment;
use gerdt_types::{Action, BatchNumber, Interval, JobId, JobSpec, ReplayTarget, Task, Trace};

use crate::results::{execute_job, store_result};
use crate::sweep::{get_prepared_rank, is_move_prepared};
use crate::{WorkerError, WorkerRuntime, play_game, supply_state};

/// Everything that one task needs.
#[derive(Clone)]
pub struct TaskContext {
    pub runtime: Arc<WorkerRuntime>,
    pub signer: Arc<Signer>,
    pub job: JobId,
    pub spec: Arc<JobSpec>,
    pub task: Task,
    pub execution: Execution,
}

/// What a task leaves for the daemon to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TaskOutput {
    /// The trace to claim as soon as C5 allows, and the commitment to its result's shards (R1).
    Trace(Box<Trace>, Option<ShardCommitment>),
    /// The action that makes the ledger delete the task.
    Action(Action),
}

/// Lets a test network replace the way in which tasks are answered.
pub trait WorkerHooks: Send + Sync {
    /// Answers one task. The future is dropped when the ledger deletes the task.
    fn perform_task(
        &self,
        context: TaskContext,
    ) -> impl Future<Output = Result<TaskOutput, WorkerError>> + Send;

    /// Whether uploads go through [`Self::perform_task`], which needs the job's data file in memory.
    fn handles_uploads(&self) -> bool {
        true
    }

    /// Returns the machine version with which the worker registers.
    fn get_machine_version(&self) -> u32 {
        gerdt_vm::MACHINE_VERSION
    }
}

/// The hooks of an honest worker.
pub struct HonestHooks;

impl WorkerHooks for HonestHooks {
    async fn perform_task(&self, context: TaskContext) -> Result<TaskOutput, WorkerError> {
        perform_task(context).await
    }

    fn handles_uploads(&self) -> bool {
        false
    }
}

/// Answers `context.task` correctly for `context.execution`.
pub async fn perform_task(context: TaskContext) -> Result<TaskOutput, WorkerError> {
    match context.task {
        Task::Execute { declared_ms, .. } => execute_job(&context, declared_ms).await,
        Task::Store { number } => {
            store_result(&context.runtime, context.job, &context.spec, number).await
        }
        Task::Play(pairing) => play_game(&context, pairing, Duration::ZERO).await,
        Task::SupplyState { segment_index, start_hash, .. } => {
            let step = context.get_start_step(segment_index);
            let target = ReplayTarget::Segment { segment_index, start_hash };
            supply_state(&context, target, step).await
        }
    }
}

/// Returns a lease's position in the order from which the ledger computed the deadlines.
///
/// The last field has the job's length, whose bits as a float keep their order, and then its batch.
pub(crate) fn get_lease_rank(job: JobId, task: &Task, spec: &JobSpec) -> Option<[u64; 3]> {
    let &Task::Execute { assigned_height, late_height, .. } = task else { return None };
    let length_rank = u64::from(!(spec.expected_steps as f32).to_bits());
    Some([assigned_height, late_height, length_rank << BatchNumber::BITS | u64::from(job.batch)])
}

impl TaskContext {
    /// Runs `work` on a core: executions in the order of their leases, and start states ahead of them.
    pub async fn run_engine<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Execution, &Cancellation) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let priority = match self.task {
            Task::SupplyState { segment_index, .. } => {
                let step = self.get_start_step(segment_index);
                Priority::Urgent(self.runtime.sweep.compute_rank(self.job, step))
            }
            _ => {
                Priority::Background(get_lease_rank(self.job, &self.task, &self.spec).unwrap_or([
                    self.runtime.client.get_height(),
                    0,
                    0,
                ]))
            }
        };
        self.run_with_priority(priority, work).await
    }

    /// Runs `work`, which computes a move on `interval`, ahead of every execution.
    pub(crate) async fn run_move<T: Send + 'static>(
        &self,
        interval: Interval,
        work: impl FnOnce(&Execution, &Cancellation) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        if self.is_later_round_of_only_game(interval) {
            let priority = Priority::Immediate([interval.get_step_count(), 0, 0]);
            return self.run_with_priority(priority, work).await;
        }
        let rank = match is_move_prepared(&self.execution, &self.spec, interval, self.get_arity()) {
            true => get_prepared_rank(interval.start),
            false => self.runtime.sweep.compute_rank(self.job, interval.start),
        };
        self.run_with_priority(Priority::Urgent(rank), work).await
    }

    async fn run_with_priority<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce(&Execution, &Cancellation) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let (runtime, execution) = (self.runtime.clone(), self.execution.clone());
        let work = move |cancellation: &Cancellation| {
            if let Priority::Urgent(rank) = priority {
                runtime.sweep.advance_to(rank);
            }
            work(&execution, cancellation)
        };
        self.runtime.pool.run_work(priority, work).await
    }

    pub fn get_arity(&self) -> u32 {
        self.runtime.client.get_genesis().parameters.dissection_arity
    }

    fn get_start_step(&self, segment_index: u32) -> u64 {
        u64::from(segment_index) * self.execution.get_job().stride
    }
}
