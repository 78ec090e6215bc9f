//! The timeout of a request body, which its progress restarts.

use super::{ApiError, body::GROWTH_FACTOR};
use axum::http::StatusCode;
use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const BODY_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_PROGRESS_BYTES: usize = 64 << 10;

/// Fails `chunks`, of at most `length_bytes`, once too few bytes arrive within [`BODY_TIMEOUT`].
///
/// A sender can reserve [`GROWTH_FACTOR`] times the bytes that it has sent. Keeping that memory for
/// another period takes an anonymous one as many bytes as reserving it again, so it gains nothing by
/// being slow. An account may be on a slow link, and other accounts evict what exceeds its share.
pub(super) fn require_progress(
    chunks: impl Stream<Item = Result<Bytes, ApiError>> + Unpin,
    length_bytes: usize,
    is_anonymous: bool,
) -> impl Stream<Item = Result<Bytes, ApiError>> {
    let min_bytes =
        MIN_PROGRESS_BYTES.max(if is_anonymous { length_bytes / GROWTH_FACTOR } else { 0 });
    let state = (chunks, Instant::now(), 0);
    stream::try_unfold(state, move |(mut chunks, mut start, mut period_bytes)| async move {
        let Ok(result) = timeout_at(start + BODY_TIMEOUT, chunks.try_next()).await else {
            let reason = format!(
                "neither the body's end nor {min_bytes} more bytes arrived within {BODY_TIMEOUT:?}"
            );
            return Err(ApiError(StatusCode::REQUEST_TIMEOUT, reason));
        };
        let Some(chunk) = result? else { return Ok(None) };
        period_bytes += chunk.len();
        if period_bytes >= min_bytes {
            (start, period_bytes) = (Instant::now(), 0);
        }
        Ok(Some((chunk, (chunks, start, period_bytes))))
    })
}
