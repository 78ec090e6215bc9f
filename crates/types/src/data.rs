//! The ledger's view of datasets and data files (`docs/reference/datasets.md`).
//!
//! Their chunks are stored in *packs*, and an *index* says which pack has each chunk. Both are
//! encodings, like results, but they are numbered apart and never expire.

use crate::storage::{EncodingNumber, EncodingSubject, ResultEncoding, ShardCommitment};
use crate::{AccountId, Amount, Hash, Height, JobSpec, Parameters, hash_value};
use gerdt_vm::{DataCommitment, dataset::CHUNK_BYTES};

/// The number of the first pack or index. Those of results are lower.
pub const FIRST_DATA_NUMBER: EncodingNumber = 1 << 62;
/// Encodings in one [`crate::Action::RegisterData`].
pub const MAX_REGISTERED_COUNT: usize = 64;
/// Chunks in one pack. Together they have at most [`CHUNK_BYTES`].
pub const MAX_PACK_CHUNK_COUNT: usize = 64;
/// The size of a full pack, with its lengths.
pub const MAX_PACK_BYTES: u64 = CHUNK_BYTES + 4 * (1 + MAX_PACK_CHUNK_COUNT as u64);
/// Maximum size of an index.
pub const MAX_INDEX_BYTES: u64 = crate::limits::MAX_RESULT_BYTES;
/// How long a registered pack or index may take to reach 2f+1 validators.
pub const DATA_UPLOAD_BLOCKS: u64 = 16_384;
/// The datasets of one owner whose packs its next upload reuses.
pub const RECENT_DATASET_COUNT: usize = 8;
/// A pack costs as much as this many KiB of transactions.
const PACK_FEE_KIB: u64 = 64;

wire_types! {
    /// What a job names to read shared bytes.
    #[derive(Copy)]
    #[serde(rename_all = "snake_case")]
    pub enum DataName {
        File(DataCommitment),
        /// The root of a directory tree.
        Dataset(Hash),
    }

    /// A pack or an index that an owner is about to upload.
    #[derive(Copy)]
    pub struct DataEncoding {
        /// What the bytes are the index of. Absent for a pack.
        pub indexed_name: Option<DataName>,
        pub content_root: Hash,
        pub size_bytes: u64,
        pub shards: ShardCommitment,
    }
}

impl DataName {
    /// Returns the key in [`crate::tables::DataIndexes`] and [`crate::tables::DataFiles`].
    pub fn compute_key(&self) -> Hash {
        match self {
            Self::File(commitment) => hash_value("data commitment", commitment),
            Self::Dataset(root) => hash_value("dataset", root),
        }
    }

    pub fn get_root(&self) -> Hash {
        match *self {
            Self::File(DataCommitment { root, .. }) | Self::Dataset(root) => root,
        }
    }
}

impl JobSpec {
    /// Returns what must be stored before the job is admitted.
    pub fn list_data_names(&self) -> impl Iterator<Item = DataName> {
        self.data.map(DataName::File).into_iter().chain(self.dataset.map(DataName::Dataset))
    }
}

impl DataEncoding {
    /// Returns the key in [`crate::tables::DataEncodings`]. It covers every field, so that a false
    /// registration does not block the right one.
    pub fn compute_id(&self) -> Hash {
        hash_value("data encoding", self)
    }

    /// Returns the row that a registration by `owner` at `created_height` writes.
    pub fn create_row(&self, owner: AccountId, created_height: Height) -> ResultEncoding {
        let create_subject = |name| EncodingSubject::Index { name, owner };
        ResultEncoding {
            subject: self.indexed_name.map_or(EncodingSubject::Pack, create_subject),
            result_root: self.content_root,
            result_bytes: self.size_bytes,
            shards: self.shards,
            created_height,
            uploaders: Vec::new(),
            is_overdue: false,
            dispersed_height: None,
            validated_height: None,
        }
    }

    /// Returns the registration of `row`, unless it is a result's.
    pub fn from_row(row: &ResultEncoding) -> Option<Self> {
        let indexed_name = match row.subject {
            EncodingSubject::Result(_) => return None,
            EncodingSubject::Pack => None,
            EncodingSubject::Index { name, .. } => Some(name),
        };
        let (content_root, size_bytes) = (row.result_root, row.result_bytes);
        Some(Self { indexed_name, content_root, size_bytes, shards: row.shards })
    }
}

impl Parameters {
    /// Returns the fee for registering a pack or an index of `size_bytes`.
    pub fn compute_data_fee(&self, size_bytes: u64) -> Amount {
        let pack_count = size_bytes.div_ceil(MAX_PACK_BYTES);
        Amount(self.min_fee_per_kib.0.saturating_mul(pack_count * PACK_FEE_KIB))
    }
}
