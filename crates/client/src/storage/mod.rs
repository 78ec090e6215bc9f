//! Results and data files: erasure coding, upload and verified download. See `docs/reference/results.md`.

mod coding;
mod data;
mod result_state;
mod results;
mod set_change;
mod shard_queue;
mod transfer;
mod upload;

pub use coding::{
    compute_max_holder_bytes, compute_shard_commitment, decode_result, encode_result, verify_shard,
};
pub use result_state::{ResultCounts, ResultState};
pub use transfer::{DownloadError, StorageClient};
pub use upload::{Receipts, ResultLoader, ResultSender, ShardSender};

use crate::{ClientError, WriteError};
use gerdt_types::{Hash, JobId};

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
    #[error("data file {0} is not stored on this chain")]
    UnknownData(Hash),
    #[error("no validator served chunk {index} of data file {root}")]
    MissingChunk { root: Hash, index: u32 },
    #[error("no validator accepted chunk {index} of the data file; the last one replied: {reason}")]
    ChunkRefused { index: u32, reason: crate::ReplyError },
    #[error(
        "only {acknowledged_count} validators stored the data file, but {quorum_count} are required; \
         check their status and submit again"
    )]
    DataNotReplicated { acknowledged_count: usize, quorum_count: usize },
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
