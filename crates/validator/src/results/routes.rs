//! The storage endpoints. They write only bytes that the ledger commits to, and each of them once.
//!
//! Their memory budgets are apart from those of queries and transactions. Replies are always binary.

use super::{Service, dispersal::BATCH_BYTES, dispersal::Holders};
use crate::rpc::{ApiError, Encoding, MemoryBudget, decode_limited_request};
use axum::routing::{MethodRouter, post};
use axum::{Router, extract::Request, http::StatusCode};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_client::{encode_result, verify_shard};
use gerdt_store::Snapshot;
use gerdt_types::storage::*;
use gerdt_types::tables::{DataUploads, Encodings};
use gerdt_types::{
    Height, TableRead, decode, encode, get_encoded_length, limits::MAX_RESULT_BYTES,
};
use serde::{Serialize, de::DeserializeOwned};
use std::{sync::Arc, time::Duration};
use tokio::{runtime::Handle, time::timeout};

/// The largest result or shard, after an almost full batch.
const MAX_BODY_BYTES: usize = MAX_RESULT_BYTES as usize + 2 * BATCH_BYTES;
/// The memory for the request and reply bodies of each endpoint.
const ENDPOINT_BUDGET_BYTES: usize = 64 << 20;
/// How long an upload waits for its `min_height`.
const EXECUTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The final blocks that may await execution when a dispersal starts.
const MAX_EXECUTION_LAG_BLOCKS: u64 = 1;

/// A refused request, or a fault of this validator's disk.
enum HandlerError {
    Refused(ApiError),
    Fault(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for HandlerError {
    fn from(error: E) -> Self {
        Self::Fault(error.into())
    }
}

fn create_refusal(status: StatusCode, reason: impl Into<String>) -> HandlerError {
    HandlerError::Refused(ApiError(status, reason.into()))
}

pub(super) fn create_routes(service: Arc<Service>, runtime: Handle) -> Router {
    let context = (service, runtime);
    Router::new()
        .route(RESULT_UPLOAD_PATH, create_route(context.clone(), handle_result_upload))
        .route(SHARD_UPLOAD_PATH, create_route(context.clone(), handle_shard_upload))
        .route(SHARD_DOWNLOAD_PATH, create_route(context.clone(), handle_shard_download))
        .route(CHUNK_UPLOAD_PATH, create_route(context.clone(), handle_chunk_upload))
        .route(CHUNK_DOWNLOAD_PATH, create_route(context, handle_chunk_download))
}

/// Reads a request on the HTTP threads, and runs `handle_request` on the service's thread.
fn create_route<Input, Output, F>(
    (service, runtime): (Arc<Service>, Handle),
    handle_request: fn(Arc<Service>, Input) -> F,
) -> MethodRouter
where
    Input: BorshDeserialize + DeserializeOwned + Send + 'static,
    Output: BorshSerialize + Serialize + 'static,
    F: Future<Output = Result<Output, HandlerError>> + Send + 'static,
{
    let budget = Arc::new(MemoryBudget::new(ENDPOINT_BUDGET_BYTES));
    post(move |request: Request| async move {
        let mut reservation = budget.create_reservation();
        let (input, _) = decode_limited_request(request, &mut reservation, MAX_BODY_BYTES).await?;
        // The task owns the reservation, because it outlives a request that is cancelled.
        let task = runtime.spawn(async move {
            match handle_request(service.clone(), input).await {
                Ok(output) if reservation.try_resize(get_encoded_length(&output)) => {
                    Ok(Encoding::Binary.create_response(&output, reservation))
                }
                Ok(_) => {
                    Err(ApiError::from_unavailable("the validator has too many unsent replies"))
                }
                Err(HandlerError::Refused(error)) => Err(error),
                Err(HandlerError::Fault(error)) => {
                    service.node.report_fault(error.context("result storage failed"));
                    Err(ApiError::from_unavailable(crate::Unavailable::Stopping))
                }
            }
        });
        task.await.map_err(ApiError::from_unavailable)?
    })
}

/// Returns a state of at least `min_height` with its holders, if this validator can store bytes.
async fn prepare_upload(
    service: &Service,
    min_height: Height,
) -> Result<(Snapshot, Arc<Holders>), HandlerError> {
    if let Some(shortage) = service.find_disk_shortage()? {
        return Err(create_refusal(StatusCode::INSUFFICIENT_STORAGE, shortage));
    }
    let _ = timeout(EXECUTION_TIMEOUT, service.node.wait_for_execution(min_height)).await;
    let state = service.node.get_executed_state();
    let height = state.get_height();
    let reason = match service.load_holders(&state)? {
        _ if height < min_height => {
            format!("the validator is at height {height}, below min_height {min_height}")
        }
        None => format!("the validator holds no shards at height {height}"),
        Some(holders) => return Ok((state, holders)),
    };
    Err(create_refusal(StatusCode::SERVICE_UNAVAILABLE, reason))
}

async fn handle_result_upload(
    service: Arc<Service>,
    upload: ResultUpload,
) -> Result<(), HandlerError> {
    let ResultUpload { min_height, number, result } = upload;
    // Every dispersal costs all validators CPU time, so it waits for the final blocks to execute.
    let finalized_height = service.node.get_consensus().get_status().finalized_height;
    let min_height = min_height.max(finalized_height.saturating_sub(MAX_EXECUTION_LAG_BLOCKS));
    let (state, holders) = prepare_upload(&service, min_height).await?;
    let encoding = state.get_row::<Encodings>(&number)?;
    let encoding = encoding.ok_or_else(|| {
        create_refusal(StatusCode::NOT_FOUND, format!("there is no encoding {number}"))
    })?;
    drop(state);
    if encoding.stored_height.is_some() {
        return Ok(());
    }
    let create_mismatch = || {
        create_refusal(
            StatusCode::BAD_REQUEST,
            format!("the result does not match encoding {number}"),
        )
    };
    if result.len() as u64 != encoding.result_bytes {
        return Err(create_mismatch());
    }
    let _permit = holders.reserve_dispersal(result.len()).await;
    let shards = encode_result(&result, encoding.shards).ok_or_else(create_mismatch)?;
    drop(result);
    if !holders.disperse_shards(number, encoding.created_height, shards).await {
        return Err(create_refusal(
            StatusCode::SERVICE_UNAVAILABLE,
            "fewer than 2f+1 validators accepted their shards",
        ));
    }
    Ok(())
}

async fn handle_shard_upload(
    service: Arc<Service>,
    upload: ShardUpload,
) -> Result<(), HandlerError> {
    let (state, holders) = prepare_upload(&service, upload.min_height).await?;
    for (number, shard) in upload.shards {
        tokio::task::consume_budget().await;
        // A liar's encoding may be deleted while its shard shares a batch with others.
        let Some(encoding) = state.get_row::<Encodings>(&number)? else { continue };
        let is_assigned =
            holders.list_own_indexes(encoding.shards).any(|index| index == shard.index);
        if !is_assigned || !verify_shard(&encoding, &shard) {
            let reason =
                format!("shard {} is not this validator's shard of encoding {number}", shard.index);
            return Err(create_refusal(StatusCode::BAD_REQUEST, reason));
        }
        service.shards.append_shard((number, shard.index), &encode(&shard))?;
    }
    Ok(())
}

async fn handle_shard_download(
    service: Arc<Service>,
    numbers: Vec<EncodingNumber>,
) -> Result<Vec<Vec<Shard>>, HandlerError> {
    let (state, mut encodings) = (service.node.get_executed_state(), Vec::new());
    for number in numbers.iter().take(MAX_DOWNLOAD_COUNT) {
        encodings.push(state.get_row::<Encodings>(number)?);
    }
    let size_bytes: u64 = encodings.iter().flatten().map(|encoding| encoding.result_bytes).sum();
    if numbers.len() > MAX_DOWNLOAD_COUNT || size_bytes > MAX_DOWNLOAD_BYTES {
        let reason = format!(
            "the request names {} results of {size_bytes} bytes; the limits are {MAX_DOWNLOAD_COUNT} and {MAX_DOWNLOAD_BYTES}",
            numbers.len()
        );
        return Err(create_refusal(StatusCode::BAD_REQUEST, reason));
    }
    let _permit = service.read_permits.acquire().await?;
    let read_lists = |service: &Service| {
        let read_list = |(number, encoding): (_, Option<_>)| {
            encoding
                .map_or(Ok(Vec::new()), |encoding| read_verified_shards(service, number, &encoding))
        };
        numbers.into_iter().zip(encodings).map(read_list).collect()
    };
    service.run_blocking(read_lists).await
}

/// Returns the intact shards of an encoding, and has damaged ones repaired.
fn read_verified_shards(
    service: &Service,
    number: EncodingNumber,
    encoding: &ResultEncoding,
) -> Result<Vec<Shard>, HandlerError> {
    let mut shards = Vec::new();
    for (key, payload) in service.shards.read_shards(number)? {
        if let Some(mut shard) = decode(&payload).ok().filter(|shard| verify_shard(encoding, shard))
        {
            service.node.get_hooks().alter_stored_bytes(&mut shard.bytes);
            shards.push(shard);
        } else {
            tracing::warn!(number, "a shard is damaged and will be repaired");
            service.shards.forget_shard(key);
            service.damaged_numbers.lock().insert(number);
        }
    }
    Ok(shards)
}

async fn handle_chunk_upload(
    service: Arc<Service>,
    upload: ChunkUpload,
) -> Result<(), HandlerError> {
    let ChunkUpload { min_height, id, bytes } = upload;
    let (state, _) = prepare_upload(&service, min_height).await?;
    let (upload, hash) =
        (state.get_row::<DataUploads>(&id.manifest_id)?, hash_stored_bytes(&bytes));
    let expected_hash =
        upload.and_then(|upload| upload.manifest.chunk_hashes.get(id.index as usize).copied());
    if expected_hash != Some(hash) || bytes.len() > DATA_CHUNK_BYTES {
        let reason =
            format!("the bytes are not chunk {} of pending data file {}", id.index, id.manifest_id);
        return Err(create_refusal(StatusCode::BAD_REQUEST, reason));
    }
    Ok(service
        .run_blocking(move |service| service.data_files.write_chunk(id, hash, &bytes))
        .await?)
}

async fn handle_chunk_download(
    service: Arc<Service>,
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
