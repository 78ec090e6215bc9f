//! The computation that answers one task.

use std::sync::Arc;

use gerdt_client::Signer;
use gerdt_engine::{Cancellation, EngineError, Execution, Priority};
use gerdt_types::storage::ShardCommitment;
use gerdt_types::{Action, Game, Hash, JobId, JobSpec, ReplayTarget, Task, Trace, hash_dissection};

use crate::core_queue::read_clock_ms;
use crate::results::{execute_job, store_result};
use crate::sweep::{get_prepared_rank, is_move_prepared};
use crate::{WorkerError, WorkerRuntime, supply_state};

/// A shorter job takes less time than handing a core from one process to the next.
const MIN_QUEUED_STEPS: u64 = 1 << 25;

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
}

/// Answers `context.task` correctly for `context.execution`.
pub async fn perform_task(context: TaskContext) -> Result<TaskOutput, WorkerError> {
    let job = context.job;
    let action = match context.task {
        Task::Execute { .. } => return execute_job(&context).await,
        Task::Store { number } => return store_result(&context, number).await,
        Task::Dissect { game } => {
            Action::Dissect { job, game, interior_hashes: context.compute_dissection(game).await? }
        }
        Task::Select { game, ref interior_hashes } => {
            let own_hashes = context.compute_dissection(game).await?;
            let part_index = find_disputed_part(&own_hashes, interior_hashes);
            Action::Select {
                job,
                game,
                dissection_hash: hash_dissection(interior_hashes),
                part_index,
            }
        }
        Task::Prove { game } => {
            let witness = context.run_engine(move |execution, cancellation| {
                execution.create_witness(game.interval.start, cancellation)
            });
            Action::Prove { job, game, witness: witness.await?.into() }
        }
        Task::SupplyState { segment_index, start_hash, .. } => {
            let step = context.get_start_step(segment_index);
            let target = ReplayTarget::Segment { segment_index, start_hash };
            let supply = supply_state(&context, target, move |execution, cancellation| {
                execution.export_state(step, cancellation)
            });
            return supply.await;
        }
    };
    Ok(TaskOutput::Action(action))
}

/// Returns the first part whose end hashes differ. The interval's own end is always disputed (D2).
fn find_disputed_part(own_hashes: &[Hash], defender_hashes: &[Hash]) -> u32 {
    own_hashes.iter().zip(defender_hashes).take_while(|(own, other)| own == other).count() as u32
}

impl TaskContext {
    /// Like [`Self::run_engine`], but `work` also waits for a core that no other worker uses.
    pub(crate) async fn run_lease<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Execution, &Cancellation) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let (runtime, genesis) = (self.runtime.clone(), self.runtime.client.get_genesis());
        let run_steps = genesis.compute_job_terms(&self.spec).run_steps;
        let lease = self.runtime.backlog.add_lease(run_steps, runtime.thread_count.get() as u64);
        let rank = lease.compute_rank(&genesis.parameters, read_clock_ms());
        self.run_engine(move |execution, cancellation| {
            let queue = runtime.core_queue.as_ref().filter(|_| run_steps >= MIN_QUEUED_STEPS);
            let _core = queue.map(|queue| queue.wait_for_core(rank, cancellation)).transpose()?;
            work(execution, cancellation)
        })
        .await
    }

    /// Runs `work` on a core: executions in order of arrival, and dispute moves ahead of them.
    pub async fn run_engine<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Execution, &Cancellation) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, EngineError> {
        let rank_step = |step| Priority::Urgent(self.runtime.sweep.compute_rank(self.job, step));
        let priority = match self.task {
            Task::Execute { assigned_height, .. } => Priority::Background([assigned_height, 0, 0]),
            Task::Store { .. } => Priority::Background([self.runtime.client.get_height(), 0, 0]),
            Task::Dissect { game } | Task::Select { game, .. } | Task::Prove { game } => {
                match is_move_prepared(&self.execution, &self.spec, game.interval, self.get_arity())
                {
                    true => Priority::Urgent(get_prepared_rank(game.interval.start)),
                    false => rank_step(game.interval.start),
                }
            }
            Task::SupplyState { segment_index, .. } => {
                rank_step(self.get_start_step(segment_index))
            }
        };
        let (runtime, execution) = (self.runtime.clone(), self.execution.clone());
        let work = move |cancellation: &Cancellation| {
            if let Priority::Urgent(rank) = priority {
                runtime.sweep.advance_to(rank);
            }
            work(&execution, cancellation)
        };
        self.runtime.pool.run_work(priority, work).await
    }

    fn get_arity(&self) -> u32 {
        self.runtime.client.get_genesis().parameters.dissection_arity
    }

    fn get_start_step(&self, segment_index: u32) -> u64 {
        u64::from(segment_index) * self.execution.get_job().stride
    }

    async fn compute_dissection(&self, game: Game) -> Result<Vec<Hash>, EngineError> {
        let arity = self.get_arity();
        self.run_engine(move |execution, cancellation| {
            execution.compute_dissection(game.interval, arity, cancellation)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disputed_part_ends_at_the_first_wrong_hash() {
        let [first, second, wrong] = [1, 2, 9].map(|byte| Hash([byte; 32]));
        assert_eq!(find_disputed_part(&[first, second], &[wrong, second]), 0);
        assert_eq!(find_disputed_part(&[first, second], &[first, wrong]), 1);
        assert_eq!(find_disputed_part(&[first, second], &[first, second]), 2);
    }
}
