//! The API's errors, which are plain text.

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use gerdt_client::{BatchError, ClientError, files::FileError};

#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub struct ApiError(pub StatusCode, pub String);

pub type ApiResult<T> = Result<Json<T>, ApiError>;

impl From<ClientError> for ApiError {
    fn from(error: ClientError) -> Self {
        BatchError::from(error).into()
    }
}

impl From<FileError> for ApiError {
    fn from(error: FileError) -> Self {
        Self(StatusCode::INTERNAL_SERVER_ERROR, error.to_string())
    }
}

impl From<BatchError> for ApiError {
    fn from(error: BatchError) -> Self {
        match error {
            BatchError::UnknownJob(_) => Self(StatusCode::NOT_FOUND, error.to_string()),
            _ => Self(StatusCode::BAD_GATEWAY, error.to_string()),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

/// The router documents the errors of all operations at once.
impl aide::OperationOutput for ApiError {
    type Inner = String;
}
