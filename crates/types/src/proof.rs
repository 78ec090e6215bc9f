//! Range proofs over the state tree.
//!
//! The state is a binary Merkle tree whose leaves are the rows in key order. A proof is that tree
//! with every subtree outside the range replaced by its hash. The revealed leaves must be adjacent,
//! so no row can hide between them, and they must reach both ends of the range. One proof type
//! therefore shows presence, absence and the completeness of a list.
//!
//! The verifier relies only on the order of the leaves. The tree's shape is the store's concern.

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_vm::Hash;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_QUERY_BYTES, MAX_QUERY_ROW_COUNT};
use crate::{KeyRange, Row};
use std::io;

/// A reply has one branch per leaf, and a leaf is a row or contains a hash. Its last proof may take
/// it beyond [`MAX_QUERY_BYTES`].
const MAX_REPLY_NODE_COUNT: usize =
    2 * (MAX_QUERY_ROW_COUNT + 2 * MAX_QUERY_BYTES / size_of::<Hash>());

// BLAKE3 keys, one per kind of preimage, so that no kind can be presented as another.
pub const VALUE_DOMAIN: &[u8; 32] = b"gerdt state tree v1: row value  ";
pub const LEAF_DOMAIN: &[u8; 32] = b"gerdt state tree v1: leaf node  ";
pub const BRANCH_DOMAIN: &[u8; 32] = b"gerdt state tree v1: branch node";
const EMPTY_DOMAIN: &[u8; 32] = b"gerdt state tree v1: empty tree ";

/// Returns the root of a state with no rows.
pub fn compute_empty_root() -> Hash {
    Hash(blake3::keyed_hash(EMPTY_DOMAIN, &[]).into())
}

/// Hashes a row's value. It is hashed apart from the key so that a proof can omit it.
pub fn compute_value_hash(value: &[u8]) -> Hash {
    Hash(blake3::keyed_hash(VALUE_DOMAIN, value).into())
}

/// Hashes the leaf of one row.
pub fn compute_leaf_hash(key: &[u8], value_hash: &Hash) -> Hash {
    Hash(blake3::keyed_hash(LEAF_DOMAIN, &[&value_hash.0, key].concat()).into())
}

/// Hashes a branch. Every key under `left` is smaller than every key under `right`.
pub fn compute_branch_hash(left: &Hash, right: &Hash) -> Hash {
    Hash(blake3::keyed_hash(BRANCH_DOMAIN, [left.0, right.0].as_flattened()).into())
}

/// One node of the pruned tree in a [`RangeProof`].
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ProofNode {
    /// The parent of the two preceding subtrees.
    Branch,
    /// A subtree that is not revealed.
    Pruned(Hash),
    /// The nearest row before or after the range, without its value.
    Neighbor {
        #[serde(with = "hex")]
        #[schemars(with = "gerdt_vm::HexSchema")]
        key: Vec<u8>,
        value_hash: Hash,
    },
    /// A row inside the range.
    Row {
        #[serde(with = "hex")]
        #[schemars(with = "gerdt_vm::HexSchema")]
        key: Vec<u8>,
        #[serde(with = "hex")]
        #[schemars(with = "gerdt_vm::HexSchema")]
        value: Vec<u8>,
    },
}

/// The rows of a key range, or the first of them, with the evidence that none is missing.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    std::hash::Hash,
    BorshSerialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
)]
pub struct RangeProof {
    /// The pruned tree in post-order; empty for a state with no rows.
    pub nodes: Vec<ProofNode>,
}

/// What a valid [`RangeProof`] establishes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedRange {
    /// Every row from the start of the range up to `resume_key` or the end, in key order.
    pub rows: Vec<Row>,
    /// The start of the part of the range that is not proven. If it is set, `rows` is not empty.
    pub resume_key: Option<Vec<u8>>,
}

/// Why a [`RangeProof`] is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("proof nodes do not form exactly one binary tree")]
    MalformedTree,
    #[error("proof hashes to root {actual}, expected {expected}")]
    RootMismatch { expected: Hash, actual: Hash },
    #[error("proof does not cover the start of the requested range")]
    StartNotCovered,
    #[error("proof omits a row inside the requested range or reveals a row outside it")]
    UnexpectedLeaf,
    #[error("proof has no rows and does not cover the end of the requested range")]
    NoProgress,
}

/// Decodes the proofs of a reply. It checks their node count first, because a node can take one
/// byte on the wire and 56 in memory.
pub(crate) fn decode_proofs(reader: &mut impl io::Read) -> io::Result<Vec<RangeProof>> {
    let (mut proofs, mut total_count) = (Vec::new(), 0);
    for _ in 0..u32::deserialize_reader(reader)? {
        proofs.push(decode_proof(reader, &mut total_count)?);
    }
    Ok(proofs)
}

/// Adds the proof's nodes to `total_count`.
fn decode_proof(reader: &mut impl io::Read, total_count: &mut usize) -> io::Result<RangeProof> {
    let node_count = u32::deserialize_reader(reader)?;
    *total_count += node_count.max(1) as usize;
    if *total_count > MAX_REPLY_NODE_COUNT {
        return Err(io::Error::other(format!("the proofs exceed {MAX_REPLY_NODE_COUNT} nodes")));
    }
    let nodes = (0..node_count).map(|_| ProofNode::deserialize_reader(reader));
    Ok(RangeProof { nodes: nodes.collect::<io::Result<_>>()? })
}

impl BorshDeserialize for RangeProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        decode_proof(reader, &mut 0)
    }
}

impl ProofNode {
    /// Returns `None` for a branch, whose hash depends on other nodes.
    fn compute_hash(&self) -> Option<Hash> {
        match self {
            Self::Branch => None,
            Self::Pruned(hash) => Some(*hash),
            Self::Neighbor { key, value_hash } => Some(compute_leaf_hash(key, value_hash)),
            Self::Row { key, value } => Some(compute_leaf_hash(key, &compute_value_hash(value))),
        }
    }
}

impl RangeProof {
    /// Checks the proof against a trusted `root` and the `range` that the caller requested.
    /// Time and memory are linear in the proof's size, and nothing recurses.
    pub fn verify(&self, root: &Hash, range: &KeyRange) -> Result<VerifiedRange, ProofError> {
        let actual = self.compute_root()?;
        if actual != *root {
            return Err(ProofError::RootMismatch { expected: *root, actual });
        }
        self.extract_rows(range)
    }

    /// Returns a balanced tree that reveals all of `rows`, which are in key order.
    pub fn from_rows(rows: &[Row]) -> Self {
        let mut nodes = Vec::new();
        for (count, (key, value)) in (1usize..).zip(rows) {
            nodes.push(ProofNode::Row { key: key.clone(), value: value.clone() });
            nodes.extend((0..count.trailing_zeros()).map(|_| ProofNode::Branch));
        }
        nodes.extend((1..rows.len().count_ones()).map(|_| ProofNode::Branch));
        Self { nodes }
    }

    /// Returns the proof with the same root that reveals only the row at `key`, and one hash for
    /// each level above it. It names no neighbor, so it cannot prove an absence.
    pub fn prune_to_row(&self, key: &[u8]) -> Self {
        use ProofNode::{Branch, Pruned};
        let mut nodes = Vec::new();
        for node in &self.nodes {
            let pruned_node = match (node, &nodes[..]) {
                (ProofNode::Row { key: row_key, .. }, _) if row_key == key => node.clone(),
                (Branch, &[.., Pruned(left), Pruned(right)]) => {
                    nodes.truncate(nodes.len() - 2);
                    Pruned(compute_branch_hash(&left, &right))
                }
                _ => node.compute_hash().map_or(Branch, Pruned),
            };
            nodes.push(pruned_node);
        }
        Self { nodes }
    }

    pub fn compute_root(&self) -> Result<Hash, ProofError> {
        let mut stack = Vec::new();
        for node in &self.nodes {
            let hash = match node.compute_hash() {
                Some(hash) => hash,
                None => {
                    let (right, left) =
                        stack.pop().zip(stack.pop()).ok_or(ProofError::MalformedTree)?;
                    compute_branch_hash(&left, &right)
                }
            };
            stack.push(hash);
        }
        match stack[..] {
            [] => Ok(compute_empty_root()),
            [root] => Ok(root),
            _ => Err(ProofError::MalformedTree),
        }
    }

    /// Parses the pruned tree's leaves as `Pruned* Neighbor? Row* Neighbor? Pruned*`.
    fn extract_rows(&self, range: &KeyRange) -> Result<VerifiedRange, ProofError> {
        use ProofNode::{Branch, Neighbor, Pruned};
        let is_after_range = |key: &Vec<u8>| range.end.as_ref().is_some_and(|end| key >= end);
        if is_after_range(&range.start) {
            return Ok(VerifiedRange { rows: Vec::new(), resume_key: None });
        }
        let mut leaves = self.nodes.iter().filter(|node| !matches!(node, Branch)).peekable();

        let mut covers_start = true;
        while leaves.next_if(|node| matches!(node, Pruned(_))).is_some() {
            covers_start = false;
        }
        covers_start |= leaves
            .next_if(|node| matches!(node, Neighbor { key, .. } if *key < range.start))
            .is_some();

        let mut rows = Vec::new();
        while let Some(ProofNode::Row { key, value }) =
            leaves.next_if(|node| matches!(node, ProofNode::Row { key, .. } if range.contains(key)))
        {
            covers_start |= *key == range.start;
            rows.push((key.clone(), value.clone()));
        }

        let covers_end = leaves.peek().is_none()
            || leaves
                .next_if(|node| matches!(node, Neighbor { key, .. } if is_after_range(key)))
                .is_some();
        if !leaves.all(|node| matches!(node, Pruned(_))) {
            return Err(ProofError::UnexpectedLeaf);
        }
        if !covers_start {
            return Err(ProofError::StartNotCovered);
        }
        if covers_end {
            return Ok(VerifiedRange { rows, resume_key: None });
        }
        let (last_key, _) = rows.last().ok_or(ProofError::NoProgress)?;
        let successor = [last_key.as_slice(), &[0]].concat();
        Ok(VerifiedRange { rows, resume_key: Some(successor).filter(|key| !is_after_range(key)) })
    }
}
