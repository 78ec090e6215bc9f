//! Encodes a whole result and sends its shards, for a worker that cannot do so itself: one with a
//! slow link or no route to the holders.

use super::routes::{HandlerError, create_refusal};
use super::uploads::{UPLOAD_TIMEOUT, admit_transfer, prepare_upload};
use super::{Holders, Service};
use crate::rpc::Holder;
use axum::http::StatusCode;
use gerdt_client::{ShardSender, encode_result};
use gerdt_types::TableRead;
use gerdt_types::storage::{OfferReply, ResultEncoding, ResultOffer, ResultUpload};
use gerdt_types::tables::Encodings;
use std::sync::{Arc, atomic::Ordering};
use tokio::time::{Duration, Instant};

/// How long an offer waits for its `min_height` and for capacity.
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);

impl Holders {
    fn get_sender(&self) -> &ShardSender {
        self.sender.get_or_init(|| ShardSender::start(&self.endpoints))
    }
}

pub(super) async fn handle_result_offer(
    service: Arc<Service>,
    _: Holder,
    ResultOffer { min_height, number }: ResultOffer,
) -> Result<OfferReply, HandlerError> {
    let deadline = Instant::now() + OFFER_TIMEOUT;
    let (state, holders) = prepare_upload(&service, min_height, deadline).await?;
    let is_needed = |encoding: &ResultEncoding| {
        encoding.dispersed_height.is_none()
            && !service.shards.has_own_shards(holders.position, (number, encoding))
    };
    let Some(encoding) = state.get_row::<Encodings>(&number)?.filter(is_needed) else {
        return Ok(OfferReply::Held);
    };
    drop(state);
    let capacity = holders.get_sender().acquire_capacity(&encoding);
    let admission = admit_transfer(&service, capacity, deadline).await;
    // The shard may have arrived meanwhile.
    if !is_needed(&encoding) {
        return Ok(OfferReply::Held);
    }
    // A reservation would let anyone hold the capacity without an upload.
    admission.map(|_| OfferReply::Accepted)
}

pub(super) async fn handle_result_upload(
    service: Arc<Service>,
    _: Holder,
    ResultUpload { min_height, number, result }: ResultUpload,
) -> Result<(), HandlerError> {
    let deadline = Instant::now() + UPLOAD_TIMEOUT;
    let (state, holders) = prepare_upload(&service, min_height, deadline).await?;
    let encoding = state.get_row::<Encodings>(&number)?.ok_or_else(|| {
        create_refusal(StatusCode::NOT_FOUND, format!("there is no encoding {number}"))
    })?;
    drop(state);
    if encoding.dispersed_height.is_some() || service.node.get_hooks().should_discard_uploads() {
        return Ok(());
    }
    let create_mismatch = || {
        let reason = format!("the result does not match encoding {number}");
        create_refusal(StatusCode::BAD_REQUEST, reason)
    };
    if result.len() as u64 != encoding.result_bytes {
        return Err(create_mismatch());
    }
    let sender = holders.get_sender();
    let permit = admit_transfer(&service, sender.acquire_capacity(&encoding), deadline).await?;
    let shards = encode_result(&result, encoding.shards).ok_or_else(create_mismatch)?;
    drop(result);
    service.dispersal_count.fetch_add(1, Ordering::Relaxed);
    let receipts = sender.send_shards((number, encoding.created_height), shards, permit);
    if !receipts.wait_for_quorum().await {
        let reason = "fewer than 2f+1 validators accepted their shards";
        return Err(create_refusal(StatusCode::SERVICE_UNAVAILABLE, reason));
    }
    Ok(())
}
