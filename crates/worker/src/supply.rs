//! Supplies the start state of a segment that validators replay (D5).

mod exported_state;

use std::time::Duration;

use gerdt_client::OfferHistory;
use gerdt_types::ReplayTarget;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use crate::{TaskContext, TaskOutput, WorkerError};
use exported_state::{BASE_WRITE_TIMEOUT, ExportedState, StateFile, export_state};

/// The delay between rounds doubles this many times.
const MAX_DOUBLING_COUNT: u32 = 3;
/// Exported start states at a time.
const MAX_SUPPLIED_STATE_COUNT: usize = 2;
/// Only one of those states belongs to a job with more memory.
const MAX_SMALL_MEMORY_BYTES: u64 = 128 << 20;

/// Bounds the exported start states.
pub(crate) struct SupplyPermits {
    all_states: Semaphore,
    large_states: Semaphore,
}

impl SupplyPermits {
    pub(crate) fn new() -> Self {
        Self {
            all_states: Semaphore::new(MAX_SUPPLIED_STATE_COUNT),
            large_states: Semaphore::new(1),
        }
    }

    /// A large state that waits for another holds no permit, so small states pass it.
    async fn acquire_permits(&self, memory_bytes: u64) -> [Option<SemaphorePermit<'_>>; 2] {
        let large_permit = match memory_bytes > MAX_SMALL_MEMORY_BYTES {
            true => self.large_states.acquire().await.ok(),
            false => None,
        };
        [large_permit, self.all_states.acquire().await.ok()]
    }
}

/// Offers the state at `step` to the committee of `target`, in rounds, until the ledger
/// deletes the task. The state is not kept between rounds: exporting it again costs one snapshot.
pub async fn supply_state(
    context: &TaskContext,
    target: ReplayTarget,
    step: u64,
) -> Result<TaskOutput, WorkerError> {
    let client = &context.runtime.client;
    let (mut history, mut round_index) = (OfferHistory::default(), 0);
    loop {
        let permits =
            context.runtime.supply_permits.acquire_permits(context.spec.memory_bytes).await;
        let replay = (context.job, target);
        let load_state = load_state(context, step);
        client.offer_start_state(&context.signer.key, replay, &mut history, load_state).await?;
        drop(permits);
        // The recipients need this long to attest, and the next round serves only what is missing then.
        let parameters = client.fetch_parameters().await?;
        let run_blocks = parameters.compute_run_blocks(context.compute_stride());
        let base_delay_ms =
            (parameters.base_widening_blocks + run_blocks) * parameters.block_interval_ms;
        tokio::time::sleep(Duration::from_millis(base_delay_ms << round_index)).await;
        round_index = MAX_DOUBLING_COUNT.min(round_index + 1);
    }
}

/// Returns as soon as the state is readable, because its machine may go on to serve it.
async fn load_state(context: &TaskContext, step: u64) -> Option<ExportedState> {
    let file = StateFile::new(context.runtime.state_file_thread.clone(), BASE_WRITE_TIMEOUT);
    let (sender, receiver) = oneshot::channel();
    let export = context.run_engine(move |execution, cancellation| {
        execution.read_state(step, cancellation, |size_bytes, read_range| {
            export_state((size_bytes, read_range), file, |state| _ = sender.send(state))
        })
    });
    tokio::select! {
        Ok(state) = receiver => Some(state),
        Err(error) = export => {
            tracing::warn!(%error, "cannot export a start state");
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    const LARGE_MEMORY_BYTES: u64 = 1 << 30;

    #[test]
    fn large_states_are_exported_one_at_a_time_and_do_not_block_a_small_state() {
        let permits = SupplyPermits::new();
        let first = permits.acquire_permits(LARGE_MEMORY_BYTES).now_or_never().unwrap();
        let mut second = permits.acquire_permits(LARGE_MEMORY_BYTES).boxed();
        assert!((&mut second).now_or_never().is_none());
        assert!(permits.acquire_permits(MAX_SMALL_MEMORY_BYTES).now_or_never().is_some());
        drop(first);
        assert!(second.now_or_never().is_some());
    }
}
