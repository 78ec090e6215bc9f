//! The handlers that receive shards.

use super::routes::{HandlerError, create_refusal};
use super::{Holders, Service};
use crate::rpc::Holder;
use axum::http::StatusCode;
use gerdt_client::compute_max_holder_bytes;
use gerdt_store::Snapshot;
use gerdt_types::storage::{EncodingNumber, MAX_OFFERED_COUNT, ShardOffer, ShardUpload};
use gerdt_types::tables::Encodings;
use gerdt_types::{Height, TableRead};
use std::sync::Arc;
use tokio::time::{Duration, Instant, timeout_at};

/// The shards that are on their way to this validator. It is twice the bytes in flight on 1 Gbit/s
/// with a round trip of 100 ms, so votes queue for about that long behind them.
pub(super) const SHARD_WINDOW_BYTES: usize = 24 << 20;
/// How long an offer waits for its `min_height` and for capacity. Its sender waits 15 s.
const OFFER_TIMEOUT: Duration = Duration::from_secs(12);
/// The same for a request with a large body.
pub(super) const UPLOAD_TIMEOUT: Duration = Duration::from_secs(8);

/// Returns a state of at least `min_height` with its holders, if this validator can store bytes.
pub(super) async fn prepare_upload(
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

/// Waits for `capacity`, and then for the final blocks to execute, which a transfer would delay.
pub(super) async fn admit_transfer<Permit>(
    service: &Service,
    capacity: impl Future<Output = Permit>,
    deadline: Instant,
) -> Result<Permit, HandlerError> {
    let create_error = |reason| create_refusal(StatusCode::SERVICE_UNAVAILABLE, reason);
    let permit = (timeout_at(deadline, capacity).await)
        .map_err(|_| create_error("the validator has too many uploads in progress"))?;
    timeout_at(deadline, service.yield_to_execution())
        .await
        .map_err(|_| create_error("the validator has final blocks to execute first"))?;
    Ok(permit)
}

pub(super) async fn handle_shard_offer(
    service: Arc<Service>,
    holder: Holder,
    ShardOffer { min_height, mut numbers }: ShardOffer,
) -> Result<Vec<EncodingNumber>, HandlerError> {
    if numbers.len() > MAX_OFFERED_COUNT {
        let count = numbers.len();
        let reason = format!("the offer names {count} encodings; the limit is {MAX_OFFERED_COUNT}");
        return Err(create_refusal(StatusCode::BAD_REQUEST, reason));
    }
    let deadline = Instant::now() + OFFER_TIMEOUT;
    let (state, holders) = prepare_upload(&service, min_height, deadline).await?;
    let mut size_bytes = 0;
    for number in std::mem::take(&mut numbers) {
        if let Some(encoding) = state.get_row::<Encodings>(&number)?
            && !service.shards.has_own_shards(holders.position, (number, &encoding))
        {
            numbers.push(number);
            size_bytes += compute_max_holder_bytes(&encoding, holders.members.len());
        }
    }
    drop(state);
    if let Some(&first_number) = numbers.first() {
        let capacity = service.shard_window.acquire_permit(holder, size_bytes);
        let permit = admit_transfer(&service, capacity, deadline).await?;
        service.shard_reservations.reserve_capacity(first_number, permit);
    }
    Ok(numbers)
}

pub(super) async fn handle_shard_upload(
    service: Arc<Service>,
    _: Holder,
    ShardUpload { min_height, shards }: ShardUpload,
) -> Result<(), HandlerError> {
    let _reservation = shards.first().map(|row| service.shard_reservations.take_reservation(row.0));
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
