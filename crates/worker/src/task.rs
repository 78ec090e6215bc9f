//! The computation that answers one task.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use gerdt_client::Signer;
use gerdt_engine::{Cancellation, EngineError, Execution, ExecutionCache, Priority};
use gerdt_types::storage::ShardCommitment;
use gerdt_types::{Action, BatchNumber, Interval, JobId, JobSpec, ReplayTarget, Task, Trace};

use crate::input_budget::{InputPin, MovePermit, list_inputs};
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
    /// Lets a test network replace the job's execution.
    pub map_execution: Option<Arc<dyn Fn(Execution) -> Execution + Send + Sync>>,
    pub(crate) inputs: Arc<TaskInputs>,
}

/// What a task keeps between its uses of a core.
#[derive(Default)]
pub(crate) struct TaskInputs {
    cache: OnceLock<Arc<ExecutionCache>>,
    /// Present if all inputs are pinned. Otherwise each move loads them, and often finds them cached.
    pinned: OnceLock<(Execution, Vec<InputPin>)>,
}

/// An execution with the permit that covers its inputs, if it needs one.
struct LoadedExecution {
    execution: Execution,
    _permit: Option<MovePermit>,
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

/// Answers `context.task` correctly for the execution that `context.map_execution` returns.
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
    ) -> Result<T, WorkerError> {
        let loaded = self.load_execution().await?;
        let priority = match self.task {
            Task::SupplyState { segment_index, .. } => {
                let step = self.get_start_step(segment_index);
                Priority::Urgent(self.runtime.sweep.compute_rank(self.job, step))
            }
            _ => Priority::Background(match get_lease_rank(self.job, &self.task, &self.spec) {
                Some(rank) => self.runtime.map_lease_rank(rank),
                None => [self.runtime.client.get_height(), 0, 0],
            }),
        };
        self.run_with_priority(loaded, priority, work).await
    }

    /// Runs `work`, which computes a move on `interval`, ahead of every execution.
    pub(crate) async fn run_move<T: Send + 'static>(
        &self,
        interval: Interval,
        work: impl FnOnce(&Execution, &Cancellation) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, WorkerError> {
        let loaded = self.load_execution().await?;
        if self.is_later_round_of_only_game(interval) {
            let priority = Priority::Immediate([interval.get_step_count(), 0, 0]);
            return self.run_with_priority(loaded, priority, work).await;
        }
        let rank = match is_move_prepared(&loaded.execution, &self.spec, interval, self.get_arity())
        {
            true => get_prepared_rank(interval.start),
            false => self.runtime.sweep.compute_rank(self.job, interval.start),
        };
        self.run_with_priority(loaded, Priority::Urgent(rank), work).await
    }

    async fn load_execution(&self) -> Result<LoadedExecution, WorkerError> {
        let mut loaded = match self.inputs.pinned.get() {
            Some((execution, _)) => LoadedExecution { execution: execution.clone(), _permit: None },
            None => Box::pin(self.load_inputs()).await?,
        };
        if let Some(map_execution) = &self.map_execution {
            loaded.execution = map_execution(loaded.execution);
        }
        Ok(loaded)
    }

    async fn load_inputs(&self) -> Result<LoadedExecution, WorkerError> {
        let Self { runtime, job, spec, inputs, .. } = self;
        let (budget, is_lease) = (&runtime.input_budget, matches!(self.task, Task::Execute { .. }));
        let version = runtime.fetch_machine_version(job.batch).await?;
        // A lease has its own permit or pin.
        let keys = if is_lease { Vec::new() } else { list_inputs(spec, version) };
        let old_pins = Option::<Vec<_>>::from_iter(keys.iter().map(|key| budget.find_pin(key)));
        let mut permit = None;
        if old_pins.is_none() {
            permit = Some(budget.acquire_move_permit(keys.clone()).await);
        }
        let definition = runtime.load_definition(spec, version, None).await?;
        let pin_input = |&key| budget.pin_input(key, || definition.program.estimate_size_bytes());
        let pins = old_pins.or_else(|| keys.iter().map(pin_input).collect());
        let cache = inputs.cache.get_or_init(|| runtime.get_execution_cache(*job, &definition));
        let execution = Execution::with_cache(definition, cache.clone())?;
        if let Some(pins) = pins {
            inputs.pinned.get_or_init(|| (execution.clone(), pins));
            permit = None;
        }
        Ok(LoadedExecution { execution, _permit: permit })
    }

    async fn run_with_priority<T: Send + 'static>(
        &self,
        loaded: LoadedExecution,
        priority: Priority,
        work: impl FnOnce(&Execution, &Cancellation) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, WorkerError> {
        let runtime = self.runtime.clone();
        let work = move |cancellation: &Cancellation| {
            if let Priority::Urgent(rank) = priority {
                runtime.sweep.advance_to(rank);
            }
            let LoadedExecution { execution, _permit } = &loaded;
            work(execution, cancellation)
        };
        Ok(self.runtime.pool.run_work(priority, work).await?)
    }

    pub fn get_arity(&self) -> u32 {
        self.runtime.client.get_genesis().parameters.dissection_arity
    }

    fn get_start_step(&self, segment_index: u32) -> u64 {
        u64::from(segment_index) * self.compute_stride()
    }

    pub(crate) fn compute_stride(&self) -> u64 {
        self.runtime.client.get_genesis().compute_job_terms(&self.spec).stride
    }
}
