//! The handlers that receive results, shards and chunks.

use super::routes::{HandlerError, create_refusal};
use super::{Service, dispersal::Holders};
use axum::http::StatusCode;
use gerdt_client::encode_result;
use gerdt_store::Snapshot;
use gerdt_types::storage::{
    ChunkUpload, DATA_CHUNK_BYTES, EncodingNumber, MAX_OFFER_COUNT, OfferReply, ResultEncoding,
    ResultOffer, ResultUpload, ShardOffer, ShardUpload, hash_stored_bytes,
};
use gerdt_types::tables::{DataUploads, Encodings};
use gerdt_types::{Height, TableRead};
use std::sync::{Arc, atomic::Ordering};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Duration, Instant, timeout_at};

/// How long an offer waits for its `min_height` and for capacity.
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a request with a large body, which a refusal would make its sender transfer again.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(8);

/// Returns a state of at least `min_height` with its holders, if this validator can store bytes.
async fn prepare_upload(
    service: &Service,
    min_height: Height,
    deadline: Instant,
) -> Result<(Snapshot, Arc<Holders>), HandlerError> {
    if let Some(shortage) = service.find_disk_shortage()? {
        return Err(create_refusal(StatusCode::INSUFFICIENT_STORAGE, shortage));
    }
    let _ = timeout_at(deadline, service.node.wait_for_execution(min_height)).await;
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

/// A dispersal costs all validators CPU time, so it also waits for the final blocks to execute.
async fn admit_dispersal(
    service: &Service,
    encoding: &ResultEncoding,
    deadline: Instant,
) -> Result<OwnedSemaphorePermit, HandlerError> {
    let create_error = |reason| create_refusal(StatusCode::SERVICE_UNAVAILABLE, reason);
    let permit = timeout_at(deadline, service.admission.acquire_capacity(encoding.result_bytes))
        .await
        .map_err(|_| create_error("the validator is dispersing too many results"))?;
    timeout_at(deadline, service.yield_to_execution())
        .await
        .map_err(|_| create_error("the validator has final blocks to execute first"))?;
    timeout_at(deadline, service.yield_to_payouts(encoding.result_bytes))
        .await
        .map_err(|_| create_error("blocks are late, and payouts wait for them"))??;
    Ok(permit)
}

pub(super) async fn handle_result_offer(
    service: Arc<Service>,
    ResultOffer { min_height, number }: ResultOffer,
) -> Result<OfferReply, HandlerError> {
    let deadline = Instant::now() + OFFER_TIMEOUT;
    let (state, holders) = prepare_upload(&service, min_height, deadline).await?;
    let is_needed = |encoding: &ResultEncoding| {
        encoding.stored_height.is_none()
            && !service.shards.has_own_shards(holders.position, (number, encoding))
    };
    let Some(encoding) = state.get_row::<Encodings>(&number)?.filter(is_needed) else {
        return Ok(OfferReply::Held);
    };
    drop(state);
    let admission = admit_dispersal(&service, &encoding, deadline).await;
    // The shard may have arrived meanwhile.
    if !is_needed(&encoding) {
        return Ok(OfferReply::Held);
    }
    service.admission.reserve_capacity(number, admission?);
    Ok(OfferReply::Accepted)
}

pub(super) async fn handle_result_upload(
    service: Arc<Service>,
    ResultUpload { min_height, number, result }: ResultUpload,
) -> Result<(), HandlerError> {
    let reservation = service.admission.take_reservation(number);
    let deadline = Instant::now() + UPLOAD_TIMEOUT;
    let (state, holders) = prepare_upload(&service, min_height, deadline).await?;
    let encoding = state.get_row::<Encodings>(&number)?.ok_or_else(|| {
        create_refusal(StatusCode::NOT_FOUND, format!("there is no encoding {number}"))
    })?;
    drop(state);
    if encoding.stored_height.is_some() || service.node.get_hooks().should_discard_uploads() {
        return Ok(());
    }
    let create_mismatch = || {
        let reason = format!("the result does not match encoding {number}");
        create_refusal(StatusCode::BAD_REQUEST, reason)
    };
    if result.len() as u64 != encoding.result_bytes {
        return Err(create_mismatch());
    }
    let _permit = match reservation {
        Some(permit) => permit,
        None => admit_dispersal(&service, &encoding, deadline).await?,
    };
    let shards = encode_result(&result, encoding.shards).ok_or_else(create_mismatch)?;
    drop(result);
    service.dispersal_count.fetch_add(1, Ordering::Relaxed);
    if !holders.disperse_shards(number, encoding.created_height, shards).await {
        let reason = "fewer than 2f+1 validators accepted their shards";
        return Err(create_refusal(StatusCode::SERVICE_UNAVAILABLE, reason));
    }
    Ok(())
}

pub(super) async fn handle_shard_offer(
    service: Arc<Service>,
    ShardOffer { min_height, numbers }: ShardOffer,
) -> Result<Vec<EncodingNumber>, HandlerError> {
    let deadline = Instant::now() + Duration::from_secs(12);
    let (state, holders) = prepare_upload(&service, min_height, deadline).await?;
    let (mut missing_numbers, mut size_bytes) = (Vec::new(), 0);
    for number in numbers.into_iter().take(MAX_OFFER_COUNT) {
        if let Some(encoding) = state.get_row::<Encodings>(&number)?
            && !service.shards.has_own_shards(holders.position, (number, &encoding))
        {
            missing_numbers.push(number);
            size_bytes +=
                encoding.result_bytes as usize / encoding.shards.get_required_count() + 320;
        }
    }
    drop(state);
    let Some(&first_number) = missing_numbers.first() else { return Ok(missing_numbers) };
    let admission = async {
        let permit = service.shard_admission.acquire_bytes(size_bytes).await;
        service.yield_to_execution().await;
        permit
    };
    let permit = timeout_at(deadline, admission).await.map_err(|_| {
        create_refusal(StatusCode::SERVICE_UNAVAILABLE, "the validator has no capacity for shards")
    })?;
    service.shard_admission.reserve_capacity(first_number, permit);
    Ok(missing_numbers)
}

pub(super) async fn handle_shard_upload(
    service: Arc<Service>,
    ShardUpload { min_height, shards }: ShardUpload,
) -> Result<(), HandlerError> {
    let _reservation = shards.first().map(|row| service.shard_admission.take_reservation(row.0));
    if service.node.get_hooks().should_discard_uploads() {
        return Ok(());
    }
    let deadline = Instant::now() + UPLOAD_TIMEOUT;
    let (state, holders) = prepare_upload(&service, min_height, deadline).await?;
    for (number, shard) in shards {
        tokio::task::consume_budget().await;
        // A liar's encoding may be deleted while its shard shares a batch with others.
        let Some(encoding) = state.get_row::<Encodings>(&number)? else { continue };
        if !service.shards.accept_shard(holders.position, (number, &encoding), &shard)? {
            let reason =
                format!("shard {} is not this validator's shard of encoding {number}", shard.index);
            return Err(create_refusal(StatusCode::BAD_REQUEST, reason));
        }
    }
    Ok(())
}

pub(super) async fn handle_chunk_upload(
    service: Arc<Service>,
    ChunkUpload { min_height, id, bytes }: ChunkUpload,
) -> Result<(), HandlerError> {
    let (state, _) = prepare_upload(&service, min_height, Instant::now() + UPLOAD_TIMEOUT).await?;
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
