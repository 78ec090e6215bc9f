//! Results, datasets and data files: erasure coding, upload and verified download. See `docs/reference/results.md`.

mod coding;
mod data;
mod data_plan;
mod data_upload;
mod holder_window;
mod result_state;
mod results;
mod set_change;
mod shard_queue;
mod transfer;
mod upload;

pub use coding::{
    compute_max_holder_bytes, compute_shard_commitment, decode_result, encode_result, verify_shard,
};
pub use data_plan::{UploadPlan, run_blocking};
#[cfg(test)]
pub(crate) use data_upload::MIN_STALL_TIME;
pub use data_upload::UploadProgress;
pub use result_state::{ResultCounts, ResultState};
pub use transfer::{DownloadError, StorageClient};
#[cfg(test)]
pub(crate) use upload::QueueOptions;
pub use upload::{Receipts, ResultLoader, ResultSender, ShardSender};

use crate::{ClientError, WriteError};
use gerdt_types::{Hash, JobId, storage::EncodingNumber};
use gerdt_vm::dataset::{ChunkError, ManifestError};

/// An operation on a result or data file failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error(transparent)]
    Read(#[from] ClientError),
    #[error(transparent)]
    Write(#[from] WriteError),
    #[error(transparent)]
    Download(#[from] DownloadError),
    #[error("job {0} is not final, so it has no result yet")]
    NotFinal(JobId),
    #[error("job {0} is aborted, so it will never have a result")]
    Aborted(JobId),
    #[error(
        "the validators hold no encoding of the result: none was uploaded, it was badly encoded, or it has expired"
    )]
    NoEncoding,
    #[error("dataset or data file {0} is not stored on this chain")]
    UnknownData(Hash),
    #[error("no validator served chunk {index} of data file {root}")]
    MissingChunk { root: Hash, index: u32 },
    #[error("the stored pack or index {0} is malformed")]
    MalformedData(Hash),
    #[error(transparent)]
    Chunk(#[from] ChunkError),
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error(
        "the validators have stopped storing the data{}; check their status, and submit again to resume",
        .0.as_ref().map_or(String::new(), |reason| format!(" (the last refusal: {reason})"))
    )]
    UploadStalled(Option<String>),
    #[error("encoding {0} of the upload has expired or failed its check; submit again to resume")]
    UploadDeleted(EncodingNumber),
    #[error("the transfer was interrupted")]
    Interrupted,
    #[error(
        "the change keeps {kept_count} of the current validators, but stored results need \
         {required_count}; split it into smaller changes"
    )]
    TooFewHolders { kept_count: usize, required_count: usize },
    #[error(
        "the {kept_count} remaining validators hold too few distinct shards of the results that were \
         stored on {shard_count} validators; split the change into smaller ones"
    )]
    TooFewDistinctShards { kept_count: usize, shard_count: u16 },
    #[error(
        "stored results and data files need at least {required_count} of the {kept_count} remaining \
         validators, but {names:?} are unreachable or still repairing or catching up; try again later"
    )]
    RepairIncomplete { kept_count: usize, required_count: usize, names: Vec<String> },
}
