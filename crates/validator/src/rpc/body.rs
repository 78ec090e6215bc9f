//! Request and reply bodies in JSON or the canonical encoding, within a memory budget.

use super::ApiError;
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::TryStreamExt;
pub use gerdt_types::api::UNMETERED_BYTES;
use gerdt_types::api::{BINARY_CONTENT_TYPE, MAX_REQUEST_BYTES};
use gerdt_types::{decode, encode};
use serde::{Serialize, de::DeserializeOwned};
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A buffer grows toward its body's declared length by this factor. Doubling would copy each byte
/// once more, and trusting the length would let a header alone allocate it.
const GROWTH_FACTOR: usize = 16;
const BODY_TIMEOUT: Duration = Duration::from_secs(20);

/// Memory that all connections share for large bodies.
pub struct MemoryBudget(Arc<Semaphore>);

/// A share of a [`MemoryBudget`]. Dropping it returns the share.
pub struct Reservation(OwnedSemaphorePermit);

impl MemoryBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(capacity_bytes)))
    }

    /// Returns a reservation that covers [`UNMETERED_BYTES`].
    pub fn create_reservation(&self) -> Reservation {
        Reservation(self.0.clone().try_acquire_many_owned(0).expect("the semaphore stays open"))
    }
}

impl Reservation {
    /// Makes the reservation cover `size_bytes`, and returns false if the budget is exhausted.
    pub fn try_resize(&mut self, size_bytes: usize) -> bool {
        let (required, held) = (size_bytes.saturating_sub(UNMETERED_BYTES), self.0.num_permits());
        if required <= held {
            drop(self.0.split(held - required));
            return true;
        }
        let additional =
            self.0.semaphore().clone().try_acquire_many_owned((required - held) as u32);
        additional.map(|permit| self.0.merge(permit)).is_ok()
    }
}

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
    let read =
        tokio::time::timeout(BODY_TIMEOUT, read_body(request.into_body(), reservation, max_bytes));
    let bytes = read.await.map_err(|_| {
        ApiError(
            StatusCode::REQUEST_TIMEOUT,
            format!("the body did not arrive within {BODY_TIMEOUT:?}"),
        )
    })??;
    Ok(if is_binary {
        (decode(&bytes).map_err(ApiError::from_bad_request)?, Encoding::Binary)
    } else {
        (serde_json::from_slice(&bytes).map_err(ApiError::from_bad_request)?, Encoding::Json)
    })
}

/// A body that exceeds the budget is read and discarded: closing the connection instead would
/// reset it, and the client would not see the refusal.
async fn read_body(
    body: Body,
    reservation: &mut Reservation,
    max_bytes: usize,
) -> Result<Vec<u8>, ApiError> {
    let declared_bytes = max_bytes.min(body.size_hint().lower() as usize);
    let (mut chunks, mut buffer, mut size_bytes) = (body.into_data_stream(), Some(Vec::new()), 0);
    let mut capacity_bytes = 0;
    while let Some(chunk) = chunks.try_next().await.map_err(ApiError::from_bad_request)? {
        size_bytes += chunk.len();
        if size_bytes > max_bytes {
            let reason = format!("the body exceeds the limit of {max_bytes} bytes");
            return Err(ApiError(StatusCode::PAYLOAD_TOO_LARGE, reason));
        }
        if capacity_bytes < size_bytes {
            // A small body must stay unmetered even without a declared length.
            let limits = [declared_bytes, UNMETERED_BYTES].into_iter();
            let limit_bytes =
                limits.filter(|&limit| limit >= size_bytes).min().unwrap_or(max_bytes);
            capacity_bytes = limit_bytes.min(GROWTH_FACTOR * size_bytes);
        }
        buffer = buffer.filter(|_| reservation.try_resize(capacity_bytes));
        match &mut buffer {
            Some(buffer) => {
                buffer.reserve_exact(capacity_bytes - buffer.len());
                buffer.extend_from_slice(&chunk);
            }
            None => _ = reservation.try_resize(0),
        }
    }
    buffer.ok_or_else(|| {
        ApiError::from_unavailable(format!(
            "the validator is overloaded and accepts only bodies of up to {UNMETERED_BYTES} bytes"
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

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
                assert!(buffer.capacity() <= UNMETERED_BYTES + reservation.0.num_permits());
            }
        }
    }
}
