//! Workers that claim the right trace but do not store its result.

use std::{future::pending, sync::Arc};

use gerdt_client::{ResultSender, compute_shard_commitment};
use gerdt_engine::{Execution, JobOutput};
use gerdt_types::Task;
use gerdt_worker::{TaskContext, TaskOutput, WorkerError, WorkerHooks, perform_task};
use serde::{Deserialize, Serialize};

/// What a worker does with a result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResultPolicy {
    #[default]
    Honest,
    /// Commits to the right shards and never uploads them.
    Withhold,
    /// Commits to the shards of other bytes, and has validators store those.
    Corrupt,
    /// Commits to the shards of other bytes and never uploads them.
    CorruptAndWithhold,
}

impl WorkerHooks for ResultPolicy {
    async fn perform_task(&self, context: TaskContext) -> Result<TaskOutput, WorkerError> {
        let client = &context.runtime.client;
        match (self, &context.task) {
            (Self::Withhold | Self::CorruptAndWithhold, Task::Store { .. }) => pending().await,
            (Self::Corrupt | Self::CorruptAndWithhold, Task::Execute { .. }) => {
                let JobOutput { trace, result, .. } = compute_corrupt_output(&context).await?;
                let shards =
                    compute_shard_commitment(&result, client.get_validators().0.len() as u16);
                Ok(TaskOutput::Trace(trace.into(), Some(shards)))
            }
            (Self::Corrupt, &Task::Store { number }) => {
                let result = compute_corrupt_output(&context).await?.result;
                let (sender, load_result) =
                    (ResultSender::start(client), Arc::new(move || Some(result.clone())));
                loop {
                    sender.run_attempt(number, load_result.clone(), 0).await;
                }
            }
            _ => perform_task(context).await,
        }
    }
}

async fn compute_corrupt_output(context: &TaskContext) -> Result<JobOutput, WorkerError> {
    let mut output = context.run_engine(Execution::compute_trace).await?;
    output.result.iter_mut().for_each(|byte| *byte = !*byte);
    Ok(output)
}
