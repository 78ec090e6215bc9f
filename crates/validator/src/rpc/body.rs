//! Request and reply bodies in JSON or the canonical encoding, within a memory budget.

use super::ApiError;
use super::body_timeout::require_progress;
use super::budget::{EvictionScope, Requester, Reservation, create_overload_error};
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{StatusCode, header::CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
pub use gerdt_types::api::UNMETERED_BYTES;
use gerdt_types::api::{BINARY_CONTENT_TYPE, MAX_REQUEST_BYTES};
use gerdt_types::{decode, encode, get_encoded_length};
use serde::{Serialize, de::DeserializeOwned};
use std::pin::pin;
use tokio_util::sync::CancellationToken;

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
struct ReservedBytes {
    bytes: Vec<u8>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Encoding {
    /// Encodes `value`, and makes `reservation` cover the body until it is sent. An eviction closes
    /// the connection. The reply may evict those of its own address, whose unread replies would
    /// otherwise keep a watcher on that address from reading a large row.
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
        reservation.allow_eviction(&reservation.requester.disconnection);
        let body = Bytes::from_owner(ReservedBytes { bytes, _reservation: reservation });
        Ok(([(CONTENT_TYPE, content_type)], body).into_response())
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
    reservation.requester = request.extensions().get::<Requester>().cloned().unwrap_or_default();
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
    let buffer_slot = reservation.wait_for_buffer_slot(declared_bytes).await;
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
    drop((buffer, buffer_slot));
    reservation.forbid_eviction();
    reservation.try_resize(0);
    while chunks.try_next().await?.is_some() {}
    Err(create_overload_error())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::MemoryBudget;
    use crate::rpc::connections::{
        ConnectionTable, MAX_BUFFERING_CONNECTION_COUNT, MAX_UNCOUNTED_BYTES,
    };
    use std::{sync::Arc, time::Duration};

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

    /// A body stays in memory until its connection is closed.
    #[tokio::test(start_paused = true)]
    async fn the_budget_covers_many_small_bodies() {
        const BUDGET_BYTES: usize = 1 << 20;
        let (budget, table) = (MemoryBudget::new(BUDGET_BYTES), ConnectionTable::default());
        let (source, mut bodies) = ([127, 0, 0, 1].into(), Vec::new());
        let sizes = [[MAX_UNCOUNTED_BYTES; 5632].as_slice(), &[UNMETERED_BYTES; 8192]].concat();
        for (number, size_bytes) in (0..).zip(sizes) {
            let (disconnection, thread_count) =
                (CancellationToken::new(), std::num::NonZeroUsize::MIN);
            let (connection, _) =
                table.add_connection(source, number, disconnection.clone(), thread_count);
            let requester = Requester { source: Some(source), disconnection, connection };
            let mut reservation = budget.create_reservation_for(requester);
            let buffer = read_body(vec![0; size_bytes].into(), &mut reservation, MAX_REQUEST_BYTES);
            bodies.push((buffer.await.unwrap().capacity(), reservation));
        }
        bodies.retain(|(_, reservation)| !reservation.requester.disconnection.is_cancelled());
        let size_bytes: usize = bodies.iter().map(|body| body.0).sum();
        assert!(size_bytes <= 128 << 20, "{size_bytes}");
        assert_eq!(bodies.len(), 8192);
    }

    /// Reads a body of 30,000 bytes on the new connection `number`.
    async fn upload_body(table: &ConnectionTable, source_index: u32, number: u32) -> Reservation {
        let (source, disconnection) = (source_index.to_be_bytes().into(), CancellationToken::new());
        let thread_count = std::num::NonZeroUsize::MIN;
        let (connection, _) =
            table.add_connection(source, number.into(), disconnection.clone(), thread_count);
        let requester = Requester { source: Some(source), disconnection, connection };
        let mut reservation = MemoryBudget::new(0).create_reservation_for(requester);
        read_body(vec![0; 30_000].into(), &mut reservation, MAX_REQUEST_BYTES).await.unwrap();
        reservation
    }

    #[tokio::test(start_paused = true)]
    async fn bodies_beyond_the_slot_limit_wait_for_those_in_progress() {
        for source_count in [1, 2000] {
            let table = Arc::new(ConnectionTable::default());
            let uploads = tokio::task::JoinSet::from_iter((0..4000).map(|number| {
                let table = table.clone();
                async move {
                    let reservation = upload_body(&table, number % source_count, number).await;
                    tokio::time::sleep(Duration::from_millis(1500)).await;
                    usize::from(reservation.requester.disconnection.is_cancelled())
                }
            }));
            let eviction_count: usize = uploads.join_all().await.into_iter().sum();
            assert_eq!(eviction_count, 0, "{source_count} sources");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn at_most_4096_concurrent_bodies_wait_or_hold_a_slot() {
        let table = Arc::new(ConnectionTable::default());
        let mut uploads = tokio::task::JoinSet::from_iter((0..8000).map(|number| {
            let table = table.clone();
            async move {
                let reservation = upload_body(&table, number % 2000, number).await;
                reservation.requester.disconnection.cancelled().await;
            }
        }));
        tokio::time::sleep(Duration::from_secs(1)).await;
        while uploads.try_join_next().is_some() {}
        assert_eq!(uploads.len(), 4096);
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_holds_every_slot_does_not_delay_another() {
        let (table, mut reservations) = (ConnectionTable::default(), Vec::new());
        for number in 0..MAX_BUFFERING_CONNECTION_COUNT as u32 {
            reservations.push(upload_body(&table, 0, number).await);
        }
        let start = tokio::time::Instant::now();
        upload_body(&table, 1, u32::MAX).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        assert!(reservations[0].requester.disconnection.is_cancelled());
    }

    /// Holds a reply of `size_bytes` until the returned token closes its connection.
    async fn hold_reply(
        budget: &MemoryBudget,
        host_number: u8,
        size_bytes: usize,
    ) -> Result<CancellationToken, ApiError> {
        let (source, disconnection) = ([127, 0, 0, host_number].into(), CancellationToken::new());
        let requester = Requester {
            source: Some(source),
            disconnection: disconnection.clone(),
            ..Default::default()
        };
        let (value, reservation) =
            (vec![0u8; size_bytes - 4], budget.create_reservation_for(requester));
        let response = Encoding::Binary.create_response(&value, reservation).await?;
        let closure = disconnection.clone().cancelled_owned();
        tokio::spawn(async move { (closure.await, drop(response)) });
        Ok(disconnection)
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_beyond_the_budget_closes_the_oldest_connection_of_the_largest_address() {
        const METERED_BYTES: usize = 100 << 10;
        let (budget, mut connections) = (MemoryBudget::new(4 * METERED_BYTES), Vec::new());
        for host_number in [1, 2, 2, 2, 3, 2] {
            let reply = hold_reply(&budget, host_number, UNMETERED_BYTES + METERED_BYTES);
            connections.push(reply.await.unwrap());
        }
        let actual = Vec::from_iter(connections.iter().map(CancellationToken::is_cancelled));
        assert_eq!(actual, [false, true, true, false, false, false]);
        let error = hold_reply(&budget, 4, 5 * METERED_BYTES).await.unwrap_err();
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
