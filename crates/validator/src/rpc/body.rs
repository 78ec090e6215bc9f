//! Request and reply bodies in JSON or the canonical encoding, within a memory budget.

use super::ApiError;
use super::body_timeout::require_progress;
use super::budget::{Reservation, UnfinishedBody};
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
pub use gerdt_types::api::UNMETERED_BYTES;
use gerdt_types::api::{BINARY_CONTENT_TYPE, MAX_REQUEST_BYTES};
use gerdt_types::{decode, encode};
use serde::{Serialize, de::DeserializeOwned};
use std::{net::IpAddr, pin::pin};

/// A buffer grows toward its body's declared length by this factor. Doubling would copy each byte
/// once more, and trusting the length would let a header alone allocate it.
pub(super) const GROWTH_FACTOR: usize = 16;

/// The encoding of a request, which its reply shares.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    Binary,
    Json,
}

/// A reply that holds its reservation until the connection has written or dropped it.
struct ReservedBytes(Vec<u8>, Reservation);

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Encoding {
    /// Encodes `value`, and keeps as much of `reservation` as the body needs until it is sent.
    pub fn create_response(
        self,
        value: &(impl BorshSerialize + Serialize),
        reservation: Reservation,
    ) -> Response {
        let (content_type, bytes) = match self {
            Self::Binary => (BINARY_CONTENT_TYPE, encode(value)),
            Self::Json => {
                ("application/json", serde_json::to_vec(value).expect("API types are valid JSON"))
            }
        };
        let mut body = ReservedBytes(bytes, reservation);
        body.1.try_resize(body.0.len());
        ([(CONTENT_TYPE, content_type)], Bytes::from_owner(body)).into_response()
    }
}

/// Reads and decodes the body of `request`, growing `reservation` as the bytes arrive.
pub async fn decode_request<T: BorshDeserialize + DeserializeOwned>(
    request: Request,
    reservation: &mut Reservation,
) -> Result<(T, Encoding), ApiError> {
    decode_limited_request(request, reservation, MAX_REQUEST_BYTES).await
}

/// Like [`decode_request`], for a body of up to `max_bytes`.
pub async fn decode_limited_request<T: BorshDeserialize + DeserializeOwned>(
    request: Request,
    reservation: &mut Reservation,
    max_bytes: usize,
) -> Result<(T, Encoding), ApiError> {
    let is_binary =
        request.headers().get(CONTENT_TYPE).is_some_and(|value| value == BINARY_CONTENT_TYPE);
    let source = request.extensions().get::<IpAddr>().copied();
    let bytes = read_body(request.into_body(), source, reservation, max_bytes).await?;
    Ok(if is_binary {
        (decode(&bytes).map_err(ApiError::from_bad_request)?, Encoding::Binary)
    } else {
        (serde_json::from_slice(&bytes).map_err(ApiError::from_bad_request)?, Encoding::Json)
    })
}

/// A body that exceeds the budget or is evicted is read and discarded: closing the connection
/// instead would reset it, and the client would not see the refusal.
async fn read_body(
    body: Body,
    source: Option<IpAddr>,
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
    let mut chunks = pin!(require_progress(chunks, length_bytes));
    let (mut unfinished_body, mut buffer) = (UnfinishedBody::new(reservation, source), Vec::new());
    while let Some(chunk) = unfinished_body.eviction.run_until_cancelled(chunks.try_next()).await {
        let Some(chunk) = chunk? else { return Ok(buffer) };
        let size_bytes = buffer.len() + chunk.len();
        if buffer.capacity() < size_bytes {
            // A small body must stay unmetered even without a declared length.
            let limits = [declared_bytes, UNMETERED_BYTES].into_iter();
            let limit_bytes =
                limits.filter(|&limit| limit >= size_bytes).min().unwrap_or(max_bytes);
            let capacity_bytes = limit_bytes.min(GROWTH_FACTOR * size_bytes);
            if !unfinished_body.reserve_bytes(capacity_bytes).await {
                break;
            }
            buffer.reserve_exact(capacity_bytes - buffer.len());
        }
        buffer.extend_from_slice(&chunk);
    }
    drop((buffer, unfinished_body));
    reservation.try_resize(0);
    while chunks.try_next().await?.is_some() {}
    Err(ApiError::from_unavailable(format!(
        "the validator is overloaded and accepts only bodies of up to {UNMETERED_BYTES} bytes"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::MemoryBudget;

    #[tokio::test]
    #[should_panic(expected = "known issue api-requests-exceed-validator-memory")]
    async fn the_budget_covers_the_decoded_size_of_a_body() {
        use gerdt_types::storage::ShardUpload;
        const BUDGET_BYTES: usize = 2 << 20;
        let body = format!("[0,[{}]]", vec!["[0,[0,[],[]]]"; 100_000].join(","));
        let mut reservation = MemoryBudget::new(BUDGET_BYTES).create_reservation();
        let result =
            decode_request::<ShardUpload>(Request::new(body.into()), &mut reservation).await;
        let size_bytes = result.map_or(0, |(upload, _)| size_of_val(&upload.shards[..]));
        assert!(size_bytes <= BUDGET_BYTES, "known issue api-requests-exceed-validator-memory");
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_times_out_only_without_progress() {
        use std::time::Duration;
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

    #[tokio::test]
    async fn the_budget_covers_the_capacity_of_a_buffer() {
        for (size_kib, budget_bytes, is_accepted) in
            [(40, 0, true), (41, 1 << 10, false), (41, 1 << 20, true), (1024, 1 << 20, true)]
        {
            let chunks = (0..size_kib).map(|_| std::io::Result::Ok(vec![7u8; 1 << 10]));
            let body = Body::from_stream(futures::stream::iter(chunks));
            let mut reservation = MemoryBudget::new(budget_bytes).create_reservation();
            let result = read_body(body, None, &mut reservation, 1 << 20).await;
            assert_eq!(result.is_ok(), is_accepted, "{size_kib} KiB");
            if let Ok(buffer) = result {
                assert_eq!(buffer.len(), size_kib << 10);
                assert!(buffer.capacity() <= UNMETERED_BYTES + reservation.0.num_permits());
            }
        }
    }
}
