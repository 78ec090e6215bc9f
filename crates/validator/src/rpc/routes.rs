//! The handlers for queries, submissions and the status.

use super::body::{Encoding, UNMETERED_BYTES, decode_request};
use super::budget::{EvictionScope, MemoryBudget, Reservation};
use super::{ApiError, Caller, WorkQueue};
use crate::bootstrap::{adopt_changes, select_change_page};
use crate::{Node, follower::Forwarder};
use axum::extract::{Request, State};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use gerdt_types::api::{
    CONNECTION_PATH, NodeStatus, QUERY_PATH, Query, RECEIPT_PATH, STATUS_PATH, Submission,
    TRANSACTIONS_PATH, VALIDATOR_CHANGES_PATH, VALIDATOR_CHANGES_UPLOAD_PATH,
};
use gerdt_types::limits::{
    MAX_KEY_BYTES, MAX_QUERY_BYTES, MAX_QUERY_RANGE_COUNT, MAX_QUERY_WAIT_MS,
    MAX_SUBMISSION_TRANSACTION_COUNT,
};
use gerdt_types::{Height, get_encoded_length};
use std::{num::NonZeroUsize, sync::Arc, time::Duration};
use tokio::{runtime::Handle, sync::Semaphore, time::timeout};

const REQUEST_BUDGET_BYTES: usize = 32 << 20;
const REPLY_BUDGET_BYTES: usize = 128 << 20;
/// JSON spends up to this many characters on a byte of a key or value.
const JSON_EXPANSION_FACTOR: usize = 4;
/// A submission queues again after this many transactions, so connections share the admission
/// threads equally whatever the size of their requests.
const ADMISSION_CHUNK_SIZE: usize = 64;
/// How long a submission waits for its `min_height`.
const EXECUTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A larger reply is proven again on its own threads, so that bulk readers delay no worker.
const SMALL_PROOF_BYTES: usize = 256 << 10;
/// Block execution looks up each range of each waiting query. A query's ranges beyond
/// [`UNMETERED_RANGE_COUNT`] count toward this total.
const MAX_WATCHED_RANGE_COUNT: usize = 32_768;
const UNMETERED_RANGE_COUNT: usize = 4;

struct ApiState {
    node: Node,
    /// Replaces the mempool on a follower.
    forwarder: Option<Forwarder>,
    request_budget: MemoryBudget,
    /// Separate, because a query keeps its reservation while it waits.
    query_budget: MemoryBudget,
    reply_budget: MemoryBudget,
    /// Claims race a deadline that a backlog of other transactions would not pause.
    claim_admissions: WorkQueue,
    admissions: WorkQueue,
    small_proofs: WorkQueue,
    large_proofs: WorkQueue,
    watched_ranges: Semaphore,
}

pub fn create_routes(
    node: Node,
    thread_count: NonZeroUsize,
    forwarder: Option<Forwarder>,
) -> Router {
    let validator_routes = match forwarder {
        Some(_) => Router::new(),
        None => Router::new()
            .route(RECEIPT_PATH, post(handle_receipt))
            .route(VALIDATOR_CHANGES_UPLOAD_PATH, post(handle_change_upload)),
    };
    let state = ApiState {
        node,
        forwarder,
        request_budget: MemoryBudget::new(REQUEST_BUDGET_BYTES),
        query_budget: MemoryBudget::new(REQUEST_BUDGET_BYTES),
        reply_budget: MemoryBudget::new(REPLY_BUDGET_BYTES),
        claim_admissions: WorkQueue::new(thread_count),
        admissions: WorkQueue::new(thread_count),
        small_proofs: WorkQueue::new(thread_count),
        large_proofs: WorkQueue::new(thread_count.div_ceil(NonZeroUsize::new(2).unwrap())),
        watched_ranges: Semaphore::new(MAX_WATCHED_RANGE_COUNT),
    };
    validator_routes
        .route(QUERY_PATH, post(handle_query))
        .route(TRANSACTIONS_PATH, post(handle_submission))
        .route(VALIDATOR_CHANGES_PATH, post(handle_validator_changes))
        .route(CONNECTION_PATH, get(async || Vec::<u8>::new()))
        .route(STATUS_PATH, get(handle_status))
        .with_state(Arc::new(state))
}

async fn handle_status(
    State(api): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<NodeStatus>, ApiError> {
    let node = api.node.clone();
    api.small_proofs.run_task(&caller, move || Ok(Json(node.get_status()))).await
}

/// Proofs of changes verify themselves, so a validator that is catching up serves them too.
async fn handle_validator_changes(
    State(api): State<Arc<ApiState>>,
    request: Request,
) -> Result<Response, ApiError> {
    let mut reservation = api.request_budget.create_reservation();
    let (known_count, encoding) = decode_request::<u32>(request, &mut reservation).await?;
    let verifier = api.node.get_consensus().get_finality_verifier();
    encoding.create_response(&select_change_page(&verifier, known_count), reservation).await
}

async fn handle_change_upload(
    State(api): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let (mut reservation, node) = (api.request_budget.create_reservation(), api.node.clone());
    let (changes, encoding) = decode_request(request, &mut reservation).await?;
    let adopt_upload =
        move || adopt_changes(node.get_consensus(), changes).map_err(ApiError::from_bad_request);
    let adoption = api.large_proofs.run_task(&caller, adopt_upload);
    let known_count = reservation.run_evictable_wait(adoption).await??;
    encoding.create_response(&known_count, reservation).await
}

pub(super) fn limit_wait(wait_ms: u32) -> Duration {
    Duration::from_millis(wait_ms.min(MAX_QUERY_WAIT_MS).into())
}

/// Returns the canonical bytes that fit in a reply of `reply_bytes`.
pub(super) fn compute_content_bytes(reply_bytes: usize, encoding: Encoding) -> usize {
    match encoding {
        Encoding::Binary => reply_bytes,
        Encoding::Json => reply_bytes / JSON_EXPANSION_FACTOR,
    }
}

async fn handle_query(
    State(api): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let mut request_reservation = api.query_budget.create_reservation();
    let (query, encoding) = decode_request::<Query>(request, &mut request_reservation).await?;
    validate_limit("range count", query.ranges.len(), MAX_QUERY_RANGE_COUNT)?;
    for bound in query.ranges.iter().flat_map(|range| range.end.iter().chain([&range.start])) {
        // The range of a single key ends with that key and a zero byte.
        validate_limit("length of a range bound", bound.len(), MAX_KEY_BYTES + 1)?;
    }

    let query = Arc::new(query);
    request_reservation.run_evictable_wait(wait_for_query(&api, query.clone())).await?;
    let prove_page = |limit_bytes| {
        let proof = prove_query(&api, &caller, &query, encoding, limit_bytes);
        request_reservation.run_evictable_wait(proof)
    };
    if let Some(response) = prove_page(SMALL_PROOF_BYTES).await?? {
        return Ok(response);
    }
    let response = prove_page(MAX_QUERY_BYTES).await??;
    Ok(response.expect("a reply of the maximum size is never discarded"))
}

/// Beyond [`MAX_WATCHED_RANGE_COUNT`], a wide query waits for the next block instead of a change.
async fn wait_for_query(api: &ApiState, mut query: Arc<Query>) {
    let range_count = query.ranges.len().saturating_sub(UNMETERED_RANGE_COUNT);
    let permit = api.watched_ranges.try_acquire_many(range_count as u32);
    if let (Err(_), Some(height)) = (&permit, query.changed_after) {
        let min_height = query.min_height.max(height.saturating_add(1));
        query = Arc::new(Query { ranges: Vec::new(), min_height, changed_after: None, ..*query });
    }
    let _ = timeout(limit_wait(query.wait_ms), api.node.wait_for_query(query)).await;
}

/// Returns `None` if a `limit_bytes` below [`MAX_QUERY_BYTES`] truncates the reply.
async fn prove_query(
    api: &ApiState,
    caller: &Caller,
    query: &Arc<Query>,
    encoding: Encoding,
    limit_bytes: usize,
) -> Result<Option<Response>, ApiError> {
    let (node, query, is_small) = (api.node.clone(), query.clone(), limit_bytes < MAX_QUERY_BYTES);
    let queue = if is_small { &api.small_proofs } else { &api.large_proofs };
    let mut reservation = api.reply_budget.create_reservation_for(caller);
    // It waits for memory on its thread, which bounds the replies that no reservation covers yet.
    let create_response = async move {
        // A holder that has its share of the budget gets smaller pages, not errors.
        let is_reserved =
            reservation.reserve_bytes(limit_bytes, EvictionScope::LargerSources).await;
        let reply_bytes = if is_reserved { limit_bytes } else { UNMETERED_BYTES };
        let max_bytes = compute_content_bytes(reply_bytes, encoding);
        let reply = node.answer_query(&query, max_bytes).map_err(ApiError::from_unavailable)?;
        if is_small && is_reserved && get_encoded_length(&reply.proofs) >= max_bytes {
            return Ok(None);
        }
        encoding.create_response(&reply, reservation).await.map(Some)
    };
    queue.run_task(caller, move || Handle::current().block_on(create_response)).await
}

/// Waits until `node` has executed `min_height`, while others may claim the request's `reservation`.
pub(crate) async fn wait_for_min_height(
    node: &Node,
    reservation: &Reservation,
    min_height: Height,
    max_wait: Duration,
) -> Result<(), ApiError> {
    let wait = timeout(max_wait, node.wait_for_execution(min_height));
    reservation.run_evictable_wait(wait).await?.map_err(|_| {
        let height = node.get_executed_state().get_height();
        ApiError::from_unavailable(format!(
            "the validator is at height {height}, below min_height {min_height}"
        ))
    })
}

async fn handle_submission(
    State(api): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let mut reservation = api.request_budget.create_reservation();
    let (Submission { transactions, min_height }, encoding) =
        decode_request(request, &mut reservation).await?;
    validate_limit("transaction count", transactions.len(), MAX_SUBMISSION_TRANSACTION_COUNT)?;
    wait_for_min_height(&api.node, &reservation, min_height, EXECUTION_TIMEOUT).await?;
    if let Some(forwarder) = &api.forwarder {
        let forwarding = forwarder.forward_transactions(&caller, &transactions, min_height);
        let admissions = reservation.run_evictable_wait(forwarding).await??;
        return encoding.create_response(&admissions, reservation).await;
    }

    let has_claim = transactions.iter().any(|transaction| transaction.body.action.concerns_jobs());
    let queue = if has_claim { &api.claim_admissions } else { &api.admissions };
    let mut admissions = Vec::with_capacity(transactions.len());
    let mut transactions = transactions.into_iter();
    while transactions.len() > 0 {
        let (node, chunk) =
            (api.node.clone(), transactions.by_ref().take(ADMISSION_CHUNK_SIZE).collect());
        let admit_chunk =
            move || node.submit_transactions(chunk).map_err(ApiError::from_unavailable);
        let admission = queue.run_task(&caller, admit_chunk);
        admissions.extend(reservation.run_evictable_wait(admission).await??);
    }
    encoding.create_response(&admissions, reservation).await
}

async fn handle_receipt(
    State(api): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let (mut reservation, node) = (api.request_budget.create_reservation(), api.node.clone());
    let (id, encoding) = decode_request(request, &mut reservation).await?;
    // The identifier has a fixed size, whatever the padding of its body.
    reservation.try_resize(0);
    let sign_receipt = move || node.sign_receipt(&id).map_err(ApiError::from_unavailable);
    let receipt = api.claim_admissions.run_task(&caller, sign_receipt).await?;
    encoding.create_response(&receipt, reservation).await
}

pub(super) fn validate_limit(name: &str, value: usize, limit: usize) -> Result<(), ApiError> {
    if value > limit {
        return Err(ApiError::from_bad_request(format!(
            "the {name} is {value}; the limit is {limit}"
        )));
    }
    Ok(())
}
