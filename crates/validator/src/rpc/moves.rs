//! The handlers through which players exchange the moves of their games (D2).

use super::body::{UNMETERED_BYTES, decode_request};
use super::budget::MemoryBudget;
use super::routes::{compute_content_bytes, limit_wait, validate_limit};
use super::{ApiError, Caller, WorkQueue};
use crate::{Node, relay::Relay};
use axum::extract::{Request, State};
use axum::{Extension, Router, response::Response, routing::post};
use gerdt_types::Refusal;
use gerdt_types::game::{MAILBOX_PATH, MAX_POSTED_MESSAGE_COUNT, MOVES_PATH, MailboxQuery};
use std::{num::NonZeroUsize, sync::Arc};

const BUDGET_BYTES: usize = 16 << 20;

struct RelayApi {
    node: Node,
    relay: Relay,
    budget: MemoryBudget,
    queue: WorkQueue,
}

pub fn create_routes(node: Node, thread_count: NonZeroUsize) -> Router {
    let (budget, queue) = (MemoryBudget::new(BUDGET_BYTES), WorkQueue::new(thread_count));
    Router::new()
        .route(MOVES_PATH, post(handle_messages))
        .route(MAILBOX_PATH, post(handle_mailbox_query))
        .with_state(Arc::new(RelayApi { relay: Relay::new(node.clone()), node, budget, queue }))
}

async fn handle_messages(
    State(api): State<Arc<RelayApi>>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Vec<u8>, ApiError> {
    let mut reservation = api.budget.create_reservation();
    let (messages, _) = decode_request::<Vec<_>>(request, &mut reservation).await?;
    validate_limit("message count", messages.len(), MAX_POSTED_MESSAGE_COUNT)?;
    let task_api = api.clone();
    let accept_messages = move || {
        let result = task_api.relay.accept_messages(messages);
        let result = result.inspect_err(|error| task_api.node.report_fault(error.clone()));
        match result.map_err(ApiError::from_unavailable)? {
            true => Ok(Vec::new()),
            false => Err(ApiError::from_bad_request(Refusal::InvalidSignature)),
        }
    };
    let acceptance = api.queue.run_task(&caller, accept_messages);
    reservation.run_evictable_wait(acceptance).await?
}

async fn handle_mailbox_query(
    State(api): State<Arc<RelayApi>>,
    request: Request,
) -> Result<Response, ApiError> {
    let mut reservation = api.budget.create_reservation();
    let (MailboxQuery { recipient, after_sequence, wait_ms }, encoding) =
        decode_request(request, &mut reservation).await?;
    // The query has a fixed size, whatever the padding of its body.
    reservation.try_resize(0);
    let wait = api.relay.wait_for_move(recipient, after_sequence);
    let _ = tokio::time::timeout(limit_wait(wait_ms), wait).await;
    let max_bytes = compute_content_bytes(UNMETERED_BYTES, encoding);
    let page = api.relay.read_page(recipient, after_sequence, max_bytes);
    encoding.create_response(&page, reservation).await
}
