//! The worker's errors.

use gerdt_client::{BatchError, ClientError, TransferError, files::FileError};
use gerdt_engine::EngineError;
use gerdt_types::Refusal;

/// Why a worker stopped, or why one attempt at a task failed.
#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error("invalid worker configuration: {0}")]
    InvalidConfig(Refusal),
    #[error("the ledger refuses this worker's registration: {0}")]
    RegistrationRefused(Refusal),
    #[error("this key cannot claim or extend, so it protects no job: {0}")]
    Unauthorized(Refusal),
    #[error("cannot install a signal handler: {0}")]
    Signal(std::io::Error),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Program(#[from] BatchError),
    #[error(transparent)]
    Transfer(#[from] TransferError),
    #[error(transparent)]
    Engine(#[from] EngineError),
}
