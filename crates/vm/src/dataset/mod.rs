//! A dataset: a read-only directory tree that jobs share, named by one Merkle root.
//!
//! It is a space of [`DATASET_BYTES`], hashed like the machine's memory and zero beyond its end. The
//! [manifest](Manifest) is at offset 0, and each file starts a new chunk. So a file has the same chunk
//! roots in every dataset, and a chunk can be stored, fetched and verified alone.

mod manifest;
mod tree;

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

pub use manifest::{
    FileEntry, FileProperties, MAX_FILE_COUNT, MAX_MANIFEST_BYTES, MAX_PATH_BYTES, Manifest,
    ManifestError, TextDetector,
};
pub use tree::{Chunk, ChunkTree, DatasetProof, compute_chunk_root, get_zero_chunk_root};

use crate::Hash;
use crate::layout::LEAF_BYTES;
use crate::merkle::get_level;

/// The unit in which a dataset is fetched and verified.
pub const CHUNK_BYTES: u64 = 1 << 20;
/// Maximum number of chunks in a dataset.
pub const MAX_CHUNK_COUNT: u32 = 1 << 18;
/// Size of a dataset's space of offsets.
pub const DATASET_BYTES: u64 = CHUNK_BYTES * MAX_CHUNK_COUNT as u64;
/// Level of a chunk's root.
pub const CHUNK_LEVEL: u32 = get_level(CHUNK_BYTES);
/// Level of a dataset's root, and the number of siblings in a leaf's proof.
pub const DATASET_LEVEL: u32 = get_level(DATASET_BYTES);
/// The verified chunks that a [`Dataset`] keeps in memory.
pub const CACHED_CHUNK_COUNT: usize = 32;

/// A chunk cannot be read here and now. That says nothing about a job, so it is never an outcome.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read chunk {index} of the dataset: {reason}")]
pub struct ChunkError {
    pub index: u32,
    pub reason: String,
}

/// Where a [`Dataset`] gets its bytes.
pub trait ChunkSource: Send + Sync {
    /// Returns the chunk at `index`, or why it is unavailable. It may block. The caller compares the
    /// chunk with `root`, which is never that of zeros.
    fn read_chunk(&self, index: u32, root: &Hash) -> Result<Chunk, String>;
}

/// The chunks of a dataset that is wholly in memory.
impl ChunkSource for Vec<Vec<u8>> {
    fn read_chunk(&self, index: u32, _root: &Hash) -> Result<Chunk, String> {
        let bytes = self.get(index as usize).cloned();
        bytes.and_then(Chunk::new).ok_or_else(|| "it is absent or too large".into())
    }
}

/// Verified, lazy access to a dataset.
pub struct Dataset {
    tree: ChunkTree,
    source: Box<dyn ChunkSource>,
    /// The least recently used is first.
    cache: Mutex<VecDeque<Arc<Chunk>>>,
}

impl Dataset {
    pub fn new(tree: ChunkTree, source: Box<dyn ChunkSource>) -> Self {
        Self { tree, source, cache: Mutex::default() }
    }

    /// Builds a dataset in memory from paths and contents.
    pub fn from_files<P: Into<String>, B: Into<Vec<u8>>>(
        files: impl IntoIterator<Item = (P, B)>,
    ) -> Result<Self, ManifestError> {
        let files: BTreeMap<String, Vec<u8>> =
            files.into_iter().map(|(path, bytes)| (path.into(), bytes.into())).collect();
        let describe_file = |(path, bytes): (&String, &Vec<u8>)| {
            let mut detector = TextDetector::default();
            detector.append_bytes(bytes);
            let size_bytes = bytes.len() as u64;
            (path.clone(), FileProperties { size_bytes, is_text: detector.is_whole_text() })
        };
        let manifest = Manifest::new(files.iter().map(describe_file).collect())?.encode();
        let contents = [&manifest].into_iter().chain(files.values());
        let chunks = contents.flat_map(|bytes| bytes.chunks(CHUNK_BYTES as usize));
        let chunks = Vec::from_iter(chunks.map(<[u8]>::to_vec));
        let tree = ChunkTree::new(chunks.iter().map(|chunk| compute_chunk_root(chunk)).collect());
        Ok(Self::new(tree.expect("a manifest fits its chunks"), Box::new(chunks)))
    }

    /// Returns the value by which a job names this dataset.
    pub fn get_root(&self) -> Hash {
        self.tree.get_root()
    }

    pub fn get_tree(&self) -> &ChunkTree {
        &self.tree
    }

    /// Returns the verified chunk at `index`. One beyond the end is all zeros. It may block.
    pub fn load_chunk(&self, index: u32) -> Result<Arc<Chunk>, ChunkError> {
        let root = self.tree.get_chunk_root(index);
        let lock_cache = || self.cache.lock().unwrap_or_else(PoisonError::into_inner);
        let take_chunk = |cache: &mut VecDeque<Arc<Chunk>>| {
            cache.remove(cache.iter().rposition(|chunk| chunk.get_root() == root)?)
        };
        if root == get_zero_chunk_root() {
            return Ok(Chunk::new(Vec::new()).expect("no bytes fit a chunk").into());
        }
        let cached_chunk = take_chunk(&mut lock_cache());
        let chunk = match cached_chunk {
            Some(chunk) => chunk,
            None => match self.source.read_chunk(index, &root) {
                Ok(chunk) if chunk.get_root() == root => chunk.into(),
                Ok(_) => Err(ChunkError { index, reason: format!("its root is not {root}") })?,
                Err(reason) => Err(ChunkError { index, reason })?,
            },
        };
        let mut cache = lock_cache();
        if take_chunk(&mut cache).is_none() && cache.len() == CACHED_CHUNK_COUNT {
            cache.pop_front();
        }
        cache.push_back(chunk.clone());
        Ok(chunk)
    }

    /// Proves the leaf that contains `offset`, which must be below [`DATASET_BYTES`]. It may block.
    pub fn prove_leaf(&self, offset: u64) -> Result<DatasetProof, ChunkError> {
        let index = (offset / CHUNK_BYTES) as u32;
        let chunk = self.load_chunk(index)?;
        let siblings = [chunk.list_siblings(offset), self.tree.list_siblings(index)].concat();
        Ok(DatasetProof {
            index: offset / LEAF_BYTES,
            bytes: chunk.get_leaf(offset),
            siblings: siblings.try_into().expect("each level has one sibling"),
        })
    }

    /// Returns the `byte_count` bytes at `offset`, which must end within [`DATASET_BYTES`]. It may block.
    pub fn read_bytes(&self, offset: u64, byte_count: usize) -> Result<Vec<u8>, ChunkError> {
        let mut bytes = vec![0; byte_count];
        for (index, start, range) in crate::split_access(offset, byte_count, CHUNK_BYTES) {
            let chunk = self.load_chunk(index as u32)?;
            let source = chunk.get(start..).unwrap_or_default();
            let length = source.len().min(range.len());
            bytes[range][..length].copy_from_slice(&source[..length]);
        }
        Ok(bytes)
    }

    /// Reads the manifest. An owner may have stored anything in its place. It may block.
    pub fn read_manifest(&self) -> Result<Manifest, ManifestError> {
        let size_bytes = Manifest::decode_size(&self.read_bytes(0, manifest::HEADER_BYTES)?)?;
        Manifest::decode(&self.read_bytes(0, size_bytes)?)
    }
}

impl fmt::Debug for Dataset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Dataset").field(&self.get_root()).finish()
    }
}
