//! Errors of reads.

use crate::files::FileError;
use gerdt_types::{
    DecodeError, Height, LIVE_ROW_VERSION, certificate::FinalityError, proof::ProofError,
};

/// A read failed. No unverified data is ever returned in its place.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("invalid client configuration: {0}")]
    InvalidConfig(String),
    #[error("no verified reply from any of {attempt_count} validator(s); {url}: {reason}")]
    Unavailable { attempt_count: usize, url: String, reason: ReplyError },
    #[error(
        "no quorum: no block above height {height} became final in {elapsed_s} s; \
         {quorum_count} validators must be running and connected"
    )]
    NoQuorum { height: Height, elapsed_s: u64, quorum_count: usize },
    #[error("the certified state is incompatible with this binary: {0}; upgrade gerdt")]
    IncompatibleState(String),
    #[error(
        "the chain is still at protocol version {0}, and this binary needs version {LIVE_ROW_VERSION} or later; \
         keep running the earlier release until a quorum of validators has upgraded"
    )]
    OldProtocol(u32),
    #[error(
        "the chain is migrating to a later protocol version; `gerdt status` shows when it has finished"
    )]
    Migrating,
}

/// Why one validator's reply was discarded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplyError {
    #[error("{0}")]
    Transport(String),
    #[error("the request timed out")]
    Timeout,
    #[error("HTTP status {status}: {message:?}")]
    Status { status: u16, message: String },
    #[error("the reply exceeds {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the reply has {actual} items, expected {expected}")]
    WrongItemCount { expected: usize, actual: usize },
    #[error("the reply completes {actual} ranges, but {expected} must come from one state")]
    Truncated { expected: usize, actual: usize },
    #[error("the finality proof is invalid for this genesis: {0}")]
    InvalidCertificate(FinalityError),
    #[error(transparent)]
    InvalidProof(#[from] ProofError),
    #[error("the reply has height {height}, below the already verified height {min_height}")]
    Behind { height: Height, min_height: Height },
    #[error("validator set {set_index} certified the reply, but set {min_index} has replaced it")]
    RetiredValidatorSet { set_index: u32, min_index: u32 },
    #[error(
        "page {0} of the archive was not served; `gerdt status --validator URL` shows its repair"
    )]
    MissingArchivePage(gerdt_types::Hash),
}

impl From<DecodeError> for ClientError {
    fn from(error: DecodeError) -> Self {
        Self::IncompatibleState(error.to_string())
    }
}

impl From<reqwest::Error> for ReplyError {
    fn from(error: reqwest::Error) -> Self {
        if error.is_timeout() {
            return Self::Timeout;
        }
        let mut cause: &dyn std::error::Error = &error;
        while let Some(source) = cause.source() {
            cause = source;
        }
        Self::Transport(cause.to_string())
    }
}
