//! The storage endpoints. They write only bytes that the ledger commits to, and each of them once.
//!
//! Their memory budgets are apart from those of queries and transactions. Replies are always binary.

use super::dispersal::{handle_result_offer, handle_result_upload};
use super::faults::is_transient;
use super::uploads::{UPLOAD_TIMEOUT, handle_shard_offer, handle_shard_upload};
use super::{Holders, Service};
use crate::rpc::{
    ApiError, Caller, Encoding, EvictionScope, Holder, MemoryBudget, decode_limited_request,
    wait_for_min_height,
};
use axum::routing::{MethodRouter, post};
use axum::{Extension, Router, extract::Request, http::StatusCode};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::storage::{
    CHUNK_DOWNLOAD_PATH, ChunkId, EncodingNumber, MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_COUNT,
    RESULT_OFFER_PATH, RESULT_UPLOAD_PATH, ResultEncoding, ResultOffer, ResultUpload,
    SHARD_DOWNLOAD_PATH, SHARD_OFFER_PATH, SHARD_UPLOAD_PATH, Shard, ShardCommitment, ShardOffer,
    ShardUpload, load_number_ranges,
};
use gerdt_types::tables::Encodings;
use gerdt_types::{
    Hash, Height, TableRead,
    api::{MAX_BODY_BYTES, UNMETERED_BYTES},
    archive::{MAX_DOWNLOAD_PAGE_BYTES, MAX_DOWNLOAD_PAGE_COUNT, PAGE_DOWNLOAD_PATH},
    get_encoded_length,
};
use serde::{Serialize, de::DeserializeOwned};
use std::sync::Arc;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

/// The memory for the request and reply bodies of each endpoint.
const ENDPOINT_BUDGET_BYTES: usize = 64 << 20;

/// A refused request, or a fault of this validator's disk. Only the disk's errors may use `?`.
pub(super) enum HandlerError {
    Refused(ApiError),
    Fault(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for HandlerError {
    fn from(error: E) -> Self {
        match error.into() {
            error if is_transient(&error) => Self::Refused(ApiError::from_unavailable(error)),
            error => Self::Fault(error),
        }
    }
}

pub(super) fn create_refusal(status: StatusCode, reason: impl Into<String>) -> HandlerError {
    HandlerError::Refused(ApiError(status, reason.into()))
}

/// The body of a storage request.
trait StorageRequest: BorshDeserialize + BorshSerialize + DeserializeOwned + Send + 'static {
    const IS_DOWNLOAD: bool = false;

    /// Returns the height that a large body waits for.
    fn get_upload_height(&self) -> Option<Height> {
        None
    }

    fn estimate_decoded_bytes(&self) -> usize {
        get_encoded_length(self)
    }
}

impl StorageRequest for ResultOffer {}
impl StorageRequest for ShardOffer {}

impl StorageRequest for Vec<EncodingNumber> {
    const IS_DOWNLOAD: bool = true;
}

impl StorageRequest for ChunkId {
    const IS_DOWNLOAD: bool = true;
}

impl StorageRequest for Vec<Hash> {
    const IS_DOWNLOAD: bool = true;
}

impl StorageRequest for ResultUpload {
    fn get_upload_height(&self) -> Option<Height> {
        Some(self.min_height)
    }
}

impl StorageRequest for ShardUpload {
    fn get_upload_height(&self) -> Option<Height> {
        Some(self.min_height)
    }

    fn estimate_decoded_bytes(&self) -> usize {
        get_encoded_length(self) + self.shards.capacity() * size_of::<(EncodingNumber, Shard)>()
    }
}

pub(super) fn create_routes(service: Arc<Service>, runtime: Handle) -> Router {
    let context = (service.clone(), runtime);
    Router::new()
        .route(
            RESULT_OFFER_PATH,
            create_route(context.clone(), UNMETERED_BYTES, handle_result_offer),
        )
        .route(
            RESULT_UPLOAD_PATH,
            create_route(context.clone(), MAX_BODY_BYTES, handle_result_upload),
        )
        .route(SHARD_OFFER_PATH, create_route(context.clone(), UNMETERED_BYTES, handle_shard_offer))
        .route(
            SHARD_UPLOAD_PATH,
            create_route(context.clone(), MAX_BODY_BYTES, handle_shard_upload),
        )
        .route(
            SHARD_DOWNLOAD_PATH,
            create_route(context.clone(), UNMETERED_BYTES, handle_shard_download),
        )
        .merge(create_archive_routes(context.clone()))
        .route(CHUNK_DOWNLOAD_PATH, create_route(context, UNMETERED_BYTES, handle_chunk_download))
}

pub(super) fn create_archive_routes(context: (Arc<Service>, Handle)) -> Router {
    Router::new()
        .route(PAGE_DOWNLOAD_PATH, create_route(context, UNMETERED_BYTES, handle_page_download))
}

/// Reads a request on the HTTP threads, and runs `handle_request` on the service's thread.
fn create_route<Input, Output, F>(
    (service, runtime): (Arc<Service>, Handle),
    max_body_bytes: usize,
    handle_request: fn(Arc<Service>, Holder, Input) -> F,
) -> MethodRouter
where
    Input: StorageRequest,
    Output: BorshSerialize + Serialize + Send + Sync + 'static,
    F: Future<Output = Result<Output, HandlerError>> + Send + 'static,
{
    let budget = Arc::new(MemoryBudget::new(ENDPOINT_BUDGET_BYTES));
    post(move |Extension(caller): Extension<Caller>, request: Request| async move {
        let mut reservation = budget.create_reservation();
        let (input, _) =
            decode_limited_request::<Input>(request, &mut reservation, max_body_bytes).await?;
        let input_bytes = input.estimate_decoded_bytes();
        reservation.reserve_decoded_bytes(input_bytes).await?;
        if let Some(min_height) = input.get_upload_height() {
            wait_for_min_height(&service.node, &reservation, min_height, UPLOAD_TIMEOUT).await?;
        }
        let _position = match Input::IS_DOWNLOAD {
            true => Some(service.download_queue.acquire_position(&caller).await),
            false => None,
        };
        let holder = caller.get_holder();
        let create_response = async move {
            let outcome = handle_request(service.clone(), holder, input).await;
            match outcome {
                Ok(output) => {
                    // Large downloads of one address would evict each other before any is complete.
                    let size_bytes = get_encoded_length(&output);
                    if !reservation.reserve_bytes(size_bytes, EvictionScope::LargerSources).await {
                        return Err(ApiError::from_unsent_replies());
                    }
                    Encoding::Binary.create_response(&output, reservation).await
                }
                Err(HandlerError::Refused(error)) => Err(error),
                Err(HandlerError::Fault(error)) => {
                    service.node.report_fault(error.context("result storage failed"));
                    Err(ApiError::from_unavailable(crate::Unavailable::Stopping))
                }
            }
        };
        let task = runtime.spawn(create_response);
        // Only the budget bounds the tasks that outlive a cancelled request.
        let outcome = match input_bytes > 2 * UNMETERED_BYTES {
            true => task.await,
            false => AbortOnDropHandle::new(task).await,
        };
        outcome.map_err(ApiError::from_unavailable)?
    })
}

async fn handle_shard_download(
    service: Arc<Service>,
    _: Holder,
    numbers: Vec<EncodingNumber>,
) -> Result<Vec<Vec<Shard>>, HandlerError> {
    let (state, mut encodings) = (service.node.get_executed_state(), Vec::new());
    for number in numbers.iter().take(MAX_DOWNLOAD_COUNT) {
        encodings.push(state.get_row::<Encodings>(number)?);
    }
    let size_bytes: u64 = encodings.iter().flatten().map(|encoding| encoding.result_bytes).sum();
    if numbers.len() > MAX_DOWNLOAD_COUNT || (numbers.len() > 1 && size_bytes > MAX_DOWNLOAD_BYTES)
    {
        let reason = format!(
            "the request names {} results of {size_bytes} bytes; the limits are {MAX_DOWNLOAD_COUNT} and {MAX_DOWNLOAD_BYTES}",
            numbers.len()
        );
        return Err(create_refusal(StatusCode::BAD_REQUEST, reason));
    }
    // An empty list would tell a repairing validator that the shard is lost.
    let ranges = load_number_ranges(&state)?;
    let is_unknown = |number: &&_| !ranges.iter().any(|range| range.contains(*number));
    if let Some(number) = numbers.iter().find(is_unknown) {
        let height = state.get_height();
        let reason = format!("the validator is at height {height}, before encoding {number}");
        return Err(create_refusal(StatusCode::SERVICE_UNAVAILABLE, reason));
    }
    let _permit = service.read_permits.acquire().await?;
    let holders = service.load_holders(&state)?;
    let read_lists = move |service: &Service| {
        let read_list = |(number, encoding): (_, Option<ResultEncoding>)| {
            let Some(encoding) = encoding else { return Ok(Vec::new()) };
            let shards = service.shards.read_verified_shards((number, &encoding))?;
            Ok(select_served_shards(shards, encoding.shards, holders.as_deref()))
        };
        numbers.into_iter().zip(encodings).map(read_list).collect()
    };
    let lists: std::io::Result<Vec<Vec<Shard>>> = service.run_blocking(read_lists).await;
    let mut lists = lists?;
    for shard in lists.iter_mut().flatten() {
        service.node.get_hooks().alter_stored_bytes(&mut shard.bytes);
    }
    Ok(lists)
}

/// Caps `shards` at the count that a downloader accepts from one holder, assigned ones first. A
/// validator also retains those that earlier validator sets assigned to it (R6).
fn select_served_shards(
    mut shards: Vec<Shard>,
    commitment: ShardCommitment,
    holders: Option<&Holders>,
) -> Vec<Shard> {
    let mut max_count = 1;
    if let Some(holders) = holders {
        let is_assigned = |shard: &Shard| {
            holders.position.list_shard_indexes(commitment).any(|index| index == shard.index)
        };
        shards.sort_by_key(|shard| !is_assigned(shard));
        max_count = usize::from(commitment.shard_count).div_ceil(holders.members.len());
    }
    shards.truncate(max_count);
    shards
}

async fn handle_chunk_download(
    service: Arc<Service>,
    _: Holder,
    id: ChunkId,
) -> Result<Vec<u8>, HandlerError> {
    let _permit = service.read_permits.acquire().await?;
    let mut bytes = service
        .run_blocking(move |service| service.data_files.read_chunk(id))
        .await?
        .ok_or_else(|| {
        create_refusal(
            StatusCode::NOT_FOUND,
            format!("chunk {} of {} is absent", id.index, id.manifest_id),
        )
    })?;
    service.node.get_hooks().alter_stored_bytes(&mut bytes);
    Ok(bytes)
}

async fn handle_page_download(
    service: Arc<Service>,
    _: Holder,
    hashes: Vec<Hash>,
) -> Result<Vec<Option<Vec<u8>>>, HandlerError> {
    let _permit = service.read_permits.acquire().await?;
    let read_pages = move |service: &Service| {
        let (mut pages, mut total_bytes) = (Vec::new(), 0);
        for hash in hashes {
            let mut page = service.node.get_archive().read_page(hash)?;
            total_bytes += page.as_ref().map_or(0, Vec::len);
            if pages.len() == MAX_DOWNLOAD_PAGE_COUNT || total_bytes > MAX_DOWNLOAD_PAGE_BYTES {
                let reason = format!(
                    "the request names over {MAX_DOWNLOAD_PAGE_COUNT} pages or {MAX_DOWNLOAD_PAGE_BYTES} bytes"
                );
                return Err(create_refusal(StatusCode::BAD_REQUEST, reason));
            }
            page.iter_mut().for_each(|bytes| service.node.get_hooks().alter_stored_bytes(bytes));
            pages.push(page);
        }
        Ok(pages)
    };
    service.run_blocking(read_pages).await
}
