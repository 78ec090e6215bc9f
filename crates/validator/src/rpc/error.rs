//! Errors of the HTTP API.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use gerdt_types::{abbreviate_text, api::ErrorReply};
use std::fmt::Display;

/// A parser's error can quote the whole request, and an error reply has no memory reservation.
const MAX_ERROR_BYTES: usize = 512;

/// An HTTP status and the text of its [`ErrorReply`].
#[derive(Debug)]
pub struct ApiError(pub StatusCode, pub String);

impl ApiError {
    /// The request is wrong, and every validator would refuse it.
    pub fn from_bad_request(reason: impl Display) -> Self {
        Self(StatusCode::BAD_REQUEST, reason.to_string())
    }

    /// This validator cannot answer now. The client should retry or ask another.
    pub fn from_unavailable(reason: impl Display) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, reason.to_string())
    }

    /// The reply does not fit in its memory budget.
    pub fn from_unsent_replies() -> Self {
        Self::from_unavailable("the validator has too many unsent replies")
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, Json(ErrorReply { error: abbreviate_text(&self.1, MAX_ERROR_BYTES) }))
            .into_response()
    }
}
