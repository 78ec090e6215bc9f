//! The Merkle tree of a dataset: within a chunk, above the chunks, and from a leaf to the root.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{CHUNK_BYTES, CHUNK_LEVEL, DATASET_BYTES, DATASET_LEVEL, MAX_CHUNK_COUNT};
use crate::Hash;
use crate::layout::LEAF_BYTES;
use crate::merkle::{Leaf, get_zero_hash, hash_leaf, hash_leaves, hash_nodes, hash_with_sibling};

/// The levels of a subtree, from the lowest up. Each omits the zero subtrees at its end.
#[derive(Clone)]
struct Levels {
    first_level: u32,
    nodes: Vec<Vec<[u8; 32]>>,
}

impl Levels {
    fn from_nodes(first_level: u32, root_level: u32, nodes: Vec<[u8; 32]>) -> Self {
        let mut levels = vec![nodes];
        for (children, level) in (0..).zip(first_level..root_level) {
            let (pairs, last) = levels[children].as_flattened().as_chunks();
            let last_pair = (!last.is_empty()).then(|| {
                let pair = [last, &get_zero_hash(level).0].concat();
                <[u8; 64]>::try_from(pair).expect("a pair has two nodes")
            });
            let pairs = Vec::from_iter(pairs.iter().chain(&last_pair));
            let mut parents = vec![[0; 32]; pairs.len()];
            hash_nodes(&pairs, &mut parents);
            levels.push(parents);
        }
        Self { first_level, nodes: levels }
    }

    /// Hashes a chunk of at most [`CHUNK_BYTES`].
    fn from_bytes(bytes: &[u8]) -> Self {
        let (leaves, last) = bytes.as_chunks();
        let last_leaf = (!last.is_empty()).then(|| pad_to_leaf(last));
        let leaves = Vec::from_iter(leaves.iter().chain(&last_leaf));
        let mut hashes = vec![[0; 32]; leaves.len()];
        hash_leaves(&leaves, &mut hashes);
        Self::from_nodes(0, CHUNK_LEVEL, hashes)
    }

    /// Returns the node at `index` of the level that is `height` above the first.
    fn get_node(&self, height: usize, index: u64) -> Hash {
        let node = self.nodes[height].get(index as usize);
        node.map_or_else(|| get_zero_hash(self.first_level + height as u32), |node| Hash(*node))
    }

    fn get_root(&self) -> Hash {
        self.get_node(self.nodes.len() - 1, 0)
    }

    fn list_siblings(&self, index: u64) -> Vec<Hash> {
        let heights = 0..self.nodes.len() - 1;
        heights.map(|height| self.get_node(height, (index >> height) ^ 1)).collect()
    }
}

fn pad_to_leaf(bytes: &[u8]) -> Leaf {
    let mut leaf = [0; _];
    let length = bytes.len().min(leaf.len());
    leaf[..length].copy_from_slice(&bytes[..length]);
    leaf
}

/// Returns the root of `bytes`, at most [`CHUNK_BYTES`], padded with zeros.
pub fn compute_chunk_root(bytes: &[u8]) -> Hash {
    assert!(bytes.len() as u64 <= CHUNK_BYTES);
    Levels::from_bytes(bytes).get_root()
}

/// Returns the root of a chunk of zeros, which nobody has to store.
pub fn get_zero_chunk_root() -> Hash {
    get_zero_hash(CHUNK_LEVEL)
}

/// A chunk with its root. It dereferences to its bytes, which may omit any trailing zeros.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    bytes: Vec<u8>,
    root: Hash,
}

impl Chunk {
    /// Hashes `bytes`, unless there are more than [`CHUNK_BYTES`].
    pub fn new(bytes: Vec<u8>) -> Option<Self> {
        (bytes.len() as u64 <= CHUNK_BYTES)
            .then(|| Self { root: compute_chunk_root(&bytes), bytes })
    }

    pub fn get_root(&self) -> Hash {
        self.root
    }

    /// Returns the leaf that contains `offset` modulo [`CHUNK_BYTES`].
    pub fn get_leaf(&self, offset: u64) -> Leaf {
        let start = (offset % CHUNK_BYTES / LEAF_BYTES * LEAF_BYTES) as usize;
        pad_to_leaf(self.bytes.get(start..).unwrap_or_default())
    }

    pub(super) fn list_siblings(&self, offset: u64) -> Vec<Hash> {
        Levels::from_bytes(&self.bytes).list_siblings(offset % CHUNK_BYTES / LEAF_BYTES)
    }
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The roots of a dataset's chunks, and their ancestors.
#[derive(Clone)]
pub struct ChunkTree(Levels);

impl ChunkTree {
    /// Hashes `chunk_roots`, unless there are more than [`MAX_CHUNK_COUNT`].
    pub fn new(chunk_roots: Vec<Hash>) -> Option<Self> {
        let nodes = Vec::from_iter(chunk_roots.into_iter().map(|root| root.0));
        (nodes.len() <= MAX_CHUNK_COUNT as usize)
            .then(|| Self(Levels::from_nodes(CHUNK_LEVEL, DATASET_LEVEL, nodes)))
    }

    pub fn get_root(&self) -> Hash {
        self.0.get_root()
    }

    pub fn get_chunk_root(&self, index: u32) -> Hash {
        self.0.get_node(0, index.into())
    }

    /// Returns the roots from which the tree was built.
    pub fn list_chunk_roots(&self) -> Vec<Hash> {
        self.0.nodes[0].iter().copied().map(Hash).collect()
    }

    pub(super) fn list_siblings(&self, index: u32) -> Vec<Hash> {
        self.0.list_siblings(index.into())
    }
}

/// A leaf of a dataset and its Merkle path.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
pub struct DatasetProof {
    /// The leaf's offset divided by [`LEAF_BYTES`].
    pub index: u64,
    #[serde(with = "hex")]
    #[schemars(with = "crate::HexSchema")]
    pub bytes: Leaf,
    /// The sibling at each level, from the leaf up.
    pub siblings: [Hash; DATASET_LEVEL as usize],
}

impl DatasetProof {
    /// Returns whether the leaf is at `index` of the dataset with `root`.
    pub fn is_valid(&self, root: &Hash) -> bool {
        let hash_parent =
            |node, (level, sibling)| hash_with_sibling(self.index >> level, &node, sibling);
        self.index < DATASET_BYTES / LEAF_BYTES
            && self.siblings.iter().enumerate().fold(hash_leaf(&self.bytes), hash_parent) == *root
    }
}
