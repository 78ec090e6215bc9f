//! The endpoint through which suppliers upload start states.

use super::inbox::Inbox;
use crate::Node;
use crate::rpc::{
    ApiError, Caller, MemoryBudget, STATE_CHUNK_THREAD_COUNT, WorkQueue, decode_request,
};
use axum::extract::{Request, State};
use axum::{Extension, Router, response::Response, routing::post};
use gerdt_types::start_state::{
    START_STATE_PATH, StateChunk, StateChunkReply, compute_supply_digest,
};
use gerdt_types::tables::{Replays, Tasks};
use gerdt_types::{Height, Refusal, ReplayTarget, StorageError, TableRead, Task, TaskKey};
use std::sync::Arc;

const REQUEST_BUDGET_BYTES: usize = 32 << 20;

/// Passes authenticated chunks to the inbox.
struct Endpoint {
    node: Node,
    inbox: Arc<Inbox>,
    budget: Arc<MemoryBudget>,
    queue: WorkQueue,
}

pub fn create_routes(node: Node, inbox: Arc<Inbox>) -> Router {
    let budget = Arc::new(MemoryBudget::new(REQUEST_BUDGET_BYTES));
    let queue = WorkQueue::new(STATE_CHUNK_THREAD_COUNT);
    let endpoint = Arc::new(Endpoint { node, inbox, budget, queue });
    Router::new().route(START_STATE_PATH, post(handle_chunk)).with_state(endpoint)
}

impl Endpoint {
    /// Blocking.
    fn accept_chunk(&self, chunk: &StateChunk) -> Result<StateChunkReply, ApiError> {
        let operator = self.node.get_operator_key().get_public_key();
        let digest = compute_supply_digest(self.node.get_chain_id(), &chunk.replay, &operator);
        if !chunk.supplier.verify_digest(&digest, &chunk.signature) {
            return Err(ApiError::from_bad_request(Refusal::InvalidSignature));
        }
        let result = self.authorize_supplier(chunk);
        let result = result.inspect_err(|error| self.node.report_fault(error.clone()));
        match result.map_err(ApiError::from_unavailable)? {
            Some(height) => {
                self.inbox.receive_chunk(chunk, height).map_err(ApiError::from_bad_request)
            }
            None => Ok(StateChunkReply::Done),
        }
    }

    /// Returns the height at which the replay was requested, if the supplier may upload its state.
    fn authorize_supplier(&self, chunk: &StateChunk) -> Result<Option<Height>, StorageError> {
        let (job, ReplayTarget::Segment { segment_index, start_hash: expected }) = chunk.replay
        else {
            return Ok(None);
        };
        // The executed state is ahead of the certified one from which the supplier has its task.
        let state = self.node.get_executed_state();
        let task = state.get_row::<Tasks>(&(
            chunk.supplier,
            job,
            TaskKey::SupplyState { segment_index },
        ))?;
        let (_, validators) = self.node.get_genesis().load_validators(&state)?;
        let is_authorized = validators.find_index(&chunk.supplier).is_some()
            || matches!(task, Some(Task::SupplyState { start_hash, .. }) if start_hash == expected);
        let replay = state.get_row::<Replays>(&chunk.replay)?;
        Ok(replay.filter(|_| is_authorized).map(|replay| replay.requested_height))
    }
}

async fn handle_chunk(
    State(endpoint): State<Arc<Endpoint>>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let mut reservation = endpoint.budget.create_reservation();
    let (chunk, encoding) = decode_request(request, &mut reservation).await?;
    let task_endpoint = endpoint.clone();
    let acceptance = endpoint.queue.run_task(&caller, move || task_endpoint.accept_chunk(&chunk));
    let reply = reservation.run_evictable_wait(acceptance).await?;
    encoding.create_response(&reply?, reservation).await
}
