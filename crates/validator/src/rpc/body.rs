//! Request and reply bodies in JSON or the canonical encoding, within a memory budget.

use super::body_timeout::require_progress;
use super::budget::{EvictionScope, Reservation, create_overload_error};
use super::{ApiError, Caller, Holder};
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{StatusCode, header::CONTENT_LENGTH, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
pub use gerdt_types::api::UNMETERED_BYTES;
use gerdt_types::api::{BINARY_CONTENT_TYPE, MAX_REQUEST_BYTES};
use gerdt_types::{decode, encode, get_encoded_length};
use serde::{Serialize, de::DeserializeOwned};
use std::{pin::pin, sync::Arc};
use tokio_util::sync::CancellationToken;

/// A buffer grows toward its body's declared length by this factor. Doubling would copy each byte
/// once more, and trusting the length would let a header alone allocate it.
pub(super) const GROWTH_FACTOR: usize = 16;
const REPLY_PART_BYTES: usize = 32 << 10;

/// The encoding of a request, which its reply shares.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Binary,
    Json,
}

/// Returns a body that holds `reservation` until it is sent. It lends the connection only copies of its
/// parts, so that an eviction can end it without closing a connection that has other requests.
fn create_evictable_body(bytes: Vec<u8>, reservation: Reservation) -> Body {
    let (eviction, offsets) =
        (CancellationToken::new(), (0..bytes.len()).step_by(REPLY_PART_BYTES));
    reservation.allow_eviction(&eviction);
    let reply = Arc::new((bytes, reservation));
    let (weak_reply, release_guard) = (Arc::downgrade(&reply), eviction.clone().drop_guard());
    tokio::spawn(async move { (eviction.cancelled().await, drop(reply)) });
    Body::from_stream(futures::stream::iter(offsets).map(move |offset| {
        let _ = &release_guard;
        let reply = weak_reply.upgrade().ok_or("the reply was evicted")?;
        let end = reply.0.len().min(offset + REPLY_PART_BYTES);
        Ok::<_, &str>(Bytes::copy_from_slice(&reply.0[offset..end]))
    }))
}

impl Encoding {
    /// Encodes `value`, and makes `reservation` cover the body until it is sent. The reply may evict
    /// the unread ones of its own holder, which would otherwise keep it from reading a large row.
    pub async fn create_response(
        self,
        value: &(impl BorshSerialize + Serialize),
        mut reservation: Reservation,
    ) -> Result<Response, ApiError> {
        let (content_type, bytes) = match self {
            Self::Binary => (BINARY_CONTENT_TYPE, encode(value)),
            Self::Json => {
                let mut bytes = serde_json::to_vec(value).expect("API types are valid JSON");
                bytes.shrink_to_fit();
                ("application/json", bytes)
            }
        };
        if !reservation.reserve_bytes(bytes.len(), EvictionScope::LargerSourcesAndOwn).await {
            return Err(ApiError::from_unsent_replies());
        }
        let headers =
            [(CONTENT_TYPE, content_type.into()), (CONTENT_LENGTH, bytes.len().to_string())];
        let body = match bytes.len() > UNMETERED_BYTES {
            true => create_evictable_body(bytes, reservation),
            false => bytes.into(),
        };
        Ok((headers, body).into_response())
    }
}

/// Reads and decodes the body of `request`, growing `reservation` as the bytes arrive.
pub async fn decode_request<T: BorshDeserialize + BorshSerialize + DeserializeOwned>(
    request: Request,
    reservation: &mut Reservation,
) -> Result<(T, Encoding), ApiError> {
    decode_limited_request(request, reservation, MAX_REQUEST_BYTES).await
}

/// Like [`decode_request`], for a body of up to `max_bytes`.
pub async fn decode_limited_request<T: BorshDeserialize + BorshSerialize + DeserializeOwned>(
    request: Request,
    reservation: &mut Reservation,
    max_bytes: usize,
) -> Result<(T, Encoding), ApiError> {
    let is_binary =
        request.headers().get(CONTENT_TYPE).is_some_and(|value| value == BINARY_CONTENT_TYPE);
    reservation.holder = request.extensions().get::<Caller>().map(|caller| caller.identity.holder);
    let bytes = read_body(request.into_body(), reservation, max_bytes).await?;
    if is_binary {
        return Ok((decode(&bytes).map_err(ApiError::from_bad_request)?, Encoding::Binary));
    }
    let value = serde_json::from_slice(&bytes).map_err(ApiError::from_bad_request)?;
    drop(bytes);
    // Two characters of JSON can become eight bytes.
    reservation.reserve_decoded_bytes(get_encoded_length(&value)).await?;
    Ok((value, Encoding::Json))
}

/// A body that exceeds the budget or is evicted is read and discarded: closing the connection
/// instead would reset it, and the client would not see the refusal.
async fn read_body(
    body: Body,
    reservation: &mut Reservation,
    max_bytes: usize,
) -> Result<Vec<u8>, ApiError> {
    let declared_bytes = max_bytes.min(body.size_hint().lower() as usize);
    let length_bytes = body.size_hint().upper().map_or(max_bytes, |_| declared_bytes);
    let mut received_bytes = 0;
    let chunks = body.into_data_stream().map(|chunk| {
        let chunk = chunk.map_err(ApiError::from_bad_request)?;
        received_bytes += chunk.len();
        if received_bytes > max_bytes {
            let reason = format!("the body exceeds the limit of {max_bytes} bytes");
            return Err(ApiError(StatusCode::PAYLOAD_TOO_LARGE, reason));
        }
        Ok(chunk)
    });
    let is_anonymous = reservation.holder.is_none_or(Holder::is_anonymous);
    let mut chunks = pin!(require_progress(chunks, length_bytes, is_anonymous));
    let (eviction, mut buffer) = (CancellationToken::new(), Vec::new());
    while let Some(chunk) = eviction.run_until_cancelled(chunks.try_next()).await {
        let Some(chunk) = chunk? else {
            reservation.forbid_eviction();
            return Ok(buffer);
        };
        let size_bytes = buffer.len() + chunk.len();
        if buffer.capacity() < size_bytes {
            // A small body must stay unmetered even without a declared length.
            let limits = [declared_bytes, UNMETERED_BYTES].into_iter();
            let limit_bytes =
                limits.filter(|&limit| limit >= size_bytes).min().unwrap_or(max_bytes);
            let capacity_bytes = limit_bytes.min(GROWTH_FACTOR * size_bytes);
            let growth = reservation.reserve_bytes(capacity_bytes, EvictionScope::LargerSources);
            if eviction.run_until_cancelled(growth).await != Some(true) {
                break;
            }
            reservation.allow_eviction(&eviction);
            buffer.reserve_exact(capacity_bytes - buffer.len());
        }
        buffer.extend_from_slice(&chunk);
    }
    drop(buffer);
    reservation.forbid_eviction();
    reservation.try_resize(0);
    while chunks.try_next().await?.is_some() {}
    Err(create_overload_error())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::MemoryBudget;
    use std::time::Duration;

    #[tokio::test]
    async fn the_budget_covers_the_decoded_size_of_a_body() {
        use gerdt_types::storage::ShardUpload;
        const BUDGET_BYTES: usize = 2 << 20;
        let body = format!("[0,[{}]]", vec!["[0,[0,[],[]]]"; 100_000].join(","));
        let mut reservation = MemoryBudget::new(BUDGET_BYTES).create_reservation();
        let result =
            decode_request::<ShardUpload>(Request::new(body.into()), &mut reservation).await;
        let size_bytes = result.map_or(0, |(upload, _)| size_of_val(&upload.shards[..]));
        assert!(size_bytes <= BUDGET_BYTES, "{size_bytes}");

        let body = format!("[{}0]", "0,".repeat(BUDGET_BYTES / 4));
        let result = decode_request::<Vec<u64>>(Request::new(body.into()), &mut reservation).await;
        assert_eq!(result.err().map(|error| error.0), Some(StatusCode::SERVICE_UNAVAILABLE));
    }

    /// Returns an unread reply that takes a quarter of `budget`. Holders from 100 are accounts.
    async fn hold_reply(budget: &MemoryBudget, holder_number: u8) -> Result<Response, ApiError> {
        let mut reservation = budget.create_reservation();
        reservation.holder = Some(match holder_number {
            100.. => Holder::Account(gerdt_types::PublicKey([holder_number; 32])),
            _ => Holder::Address([127, 0, 0, holder_number].into()),
        });
        let value = vec![0u8; UNMETERED_BYTES + METERED_BYTES - 4];
        Encoding::Binary.create_response(&value, reservation).await
    }

    const METERED_BYTES: usize = 100 << 10;

    #[tokio::test(start_paused = true)]
    async fn a_reply_beyond_the_budget_ends_the_oldest_one_of_the_largest_holder() {
        for (holder_numbers, expected) in [
            ([1, 2, 2, 2, 3, 2], [true, false, false, true, true, true]),
            ([100, 100, 100, 1, 101, 1], [true, true, true, false, true, false]),
            ([100, 100, 100, 100, 101, 102], [false, false, true, true, true, true]),
        ] {
            let (budget, mut replies) = (MemoryBudget::new(4 * METERED_BYTES), Vec::new());
            for holder_number in holder_numbers {
                replies.push(hold_reply(&budget, holder_number).await);
            }
            let actual = futures::future::join_all(replies.into_iter().map(async |reply| {
                let Ok(reply) = reply else { return false };
                axum::body::to_bytes(reply.into_body(), usize::MAX).await.is_ok()
            }));
            assert_eq!(actual.await, expected, "{holder_numbers:?}");
        }
        let error = hold_reply(&MemoryBudget::new(METERED_BYTES - 1), 4).await.unwrap_err();
        assert_eq!(error.0, StatusCode::SERVICE_UNAVAILABLE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_times_out_only_without_progress() {
        // A period of 20 s must bring 256 KiB, a sixteenth of the limit.
        for (kib_per_s, chunk_count, expected) in
            [(16, 120, Ok(120)), (1, 19, Ok(19)), (1, 120, Err(20)), (12, 120, Err(20))]
        {
            let chunks = futures::stream::iter(0..chunk_count).then(move |_| async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                std::io::Result::Ok(vec![b' '; kib_per_s << 10])
            });
            let chunks = chunks.chain(futures::stream::iter([Ok(b"7".to_vec())]));
            let (request, start) =
                (Request::new(Body::from_stream(chunks)), tokio::time::Instant::now());
            let mut reservation = MemoryBudget::new(MAX_REQUEST_BYTES).create_reservation();
            let result = decode_request::<u8>(request, &mut reservation).await;
            let elapsed_s = start.elapsed().as_secs();
            assert_eq!(
                result.map(|_| elapsed_s).map_err(|error| (error.0, elapsed_s)),
                expected.map_err(|elapsed_s| (StatusCode::REQUEST_TIMEOUT, elapsed_s)),
                "{kib_per_s} KiB/s"
            );
        }
    }

    /// The largest shard, on a quarter of a link of 300 kbit/s.
    #[tokio::test(start_paused = true)]
    async fn only_a_large_body_with_a_credential_may_arrive_slowly() {
        const CHUNK_BYTES: usize = 8 << 10;
        const BODY_BYTES: usize = 16 << 20;
        let account = Holder::Account(gerdt_types::PublicKey([1; 32]));
        for (holder, interval_s, expected) in [
            (account, 1, true),
            (account, 3, false),
            (Holder::Address([127, 0, 0, 1].into()), 1, false),
        ] {
            let chunks =
                futures::stream::iter(0..BODY_BYTES / CHUNK_BYTES).then(move |_| async move {
                    tokio::time::sleep(Duration::from_secs(interval_s)).await;
                    std::io::Result::Ok(vec![0; CHUNK_BYTES])
                });
            let mut reservation = MemoryBudget::new(BODY_BYTES).create_reservation();
            reservation.holder = Some(holder);
            let result = read_body(Body::from_stream(chunks), &mut reservation, BODY_BYTES).await;
            assert_eq!(result.is_ok(), expected, "{holder:?}, {interval_s} s");
        }
    }

    #[tokio::test]
    async fn the_budget_covers_the_capacity_of_a_buffer() {
        for (size_kib, budget_bytes, is_accepted) in
            [(40, 0, true), (41, 1 << 10, false), (41, 1 << 20, true), (1024, 1 << 20, true)]
        {
            let chunks = (0..size_kib).map(|_| std::io::Result::Ok(vec![7u8; 1 << 10]));
            let body = Body::from_stream(futures::stream::iter(chunks));
            let mut reservation = MemoryBudget::new(budget_bytes).create_reservation();
            let result = read_body(body, &mut reservation, 1 << 20).await;
            assert_eq!(result.is_ok(), is_accepted, "{size_kib} KiB");
            if let Ok(buffer) = result {
                assert_eq!(buffer.len(), size_kib << 10);
                assert!(buffer.capacity() <= UNMETERED_BYTES + reservation.permit.num_permits());
            }
        }
    }
}
