//! Supplies the start state of a segment that validators replay (D5).

use std::time::Duration;

use gerdt_client::OfferHistory;
use gerdt_engine::{Cancellation, EngineError, Execution};
use gerdt_types::ReplayTarget;

use crate::{TaskContext, TaskOutput, WorkerError};

/// The delay between rounds doubles this many times.
const MAX_DOUBLING_COUNT: u32 = 3;

/// Offers the result of `export_state` to the committee of `target`, in rounds, until the ledger
/// deletes the task. The state is not kept between rounds: exporting it again costs one snapshot.
pub async fn supply_state(
    context: &TaskContext,
    target: ReplayTarget,
    export_state: impl FnOnce(&Execution, &Cancellation) -> Result<Vec<u8>, EngineError>
    + Copy
    + Send
    + 'static,
) -> Result<TaskOutput, WorkerError> {
    let client = &context.runtime.client;
    let (mut history, mut round_index) = (OfferHistory::default(), 0);
    loop {
        let load_state = async move {
            let result = context.run_engine(export_state).await;
            let log_error = |error: &_| tracing::warn!(%error, "cannot export a start state");
            result.inspect_err(log_error).ok().map(Into::into)
        };
        let permit = context.runtime.supply_permits.acquire().await;
        let replay = (context.job, target);
        client.offer_start_state(&context.signer.key, replay, &mut history, load_state).await?;
        drop(permit);
        // The recipients need this long to attest, and the next round serves only what is missing then.
        let parameters = client.fetch_parameters().await?;
        let run_blocks = parameters.compute_run_blocks(context.execution.get_job().stride);
        let base_delay_ms =
            (parameters.base_widening_blocks + run_blocks) * parameters.block_interval_ms;
        tokio::time::sleep(Duration::from_millis(base_delay_ms << round_index)).await;
        round_index = MAX_DOUBLING_COUNT.min(round_index + 1);
    }
}
