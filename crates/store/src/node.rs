//! Nodes of the Merkle crit-bit tree.
//!
//! A key is read as a string of bits: for each byte a 1 and then the byte's eight bits, and zeros
//! after its end. That keeps lexicographic order, also when one key is a prefix of another. A branch
//! splits its rows at the first bit in which they differ, so the tree is a function of its rows.
//!
//! A subtree whose rows fit a page is one [`Content::Rows`] node. Its inner hashes are recomputed
//! when it changes, which costs less than allocating, visiting and freeing a node for each.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::Hash;
use gerdt_types::proof::{compute_branch_hash, compute_empty_root};
use smallvec::SmallVec;

use crate::rows::list_rows;

const BITS_PER_KEY_BYTE: usize = 9;

/// The critical bit of equal keys, and so of a leaf: greater than every real bit index.
pub const NO_CRITICAL_BIT: u16 = u16::MAX;

/// Most keys are stored in their node, which spares a cache miss.
type InlineKey = SmallVec<[u8; 48]>;

/// An `Arc`'s counters and the allocator's rounding.
const ALLOCATION_OVERHEAD_BYTES: u64 = 32;
const NODE_BYTES: u64 = size_of::<Node>() as u64 + ALLOCATION_OVERHEAD_BYTES;

/// A tree, or `None` if it has no rows.
pub type Tree = Option<Arc<Node>>;

pub struct Node {
    pub summary: Summary,
    /// An estimate of the memory that this node keeps allocated.
    pub resident_bytes: u64,
    pub body: Body,
}

/// What is known of a subtree without loading it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub hash: Hash,
    #[borsh(serialize_with = "<[u8]>::serialize", deserialize_with = "read_key")]
    pub first_key: InlineKey,
    /// The index of the first bit in which the subtree's keys differ.
    pub critical_bit: u16,
    /// The encoded size of the subtree's rows.
    pub row_bytes: u64,
}

pub enum Body {
    Loaded(Content),
    Stored(PageLocation),
}

pub enum Content {
    /// One or more encoded rows.
    Rows(Arc<[u8]>),
    Branch {
        left: Arc<Node>,
        right: Arc<Node>,
    },
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct PageLocation {
    pub segment_id: u32,
    pub offset: u32,
    pub length_bytes: u32,
    /// CRC-32 of the page. It is stored in the parent, so it also detects misdirected writes.
    pub checksum: u32,
    /// The smallest segment id of this page and all pages below it.
    pub oldest_segment_id: u32,
}

/// A subtree that is stored in a page.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PageReference {
    pub summary: Summary,
    pub location: PageLocation,
}

fn read_key(reader: &mut impl io::Read) -> io::Result<InlineKey> {
    Ok(InlineKey::from_slice(&Vec::deserialize_reader(reader)?))
}

impl Node {
    /// Creates the subtree of the rows that `bytes` encodes, which has `hash` and `critical_bit`.
    pub fn create_rows(hash: Hash, critical_bit: u16, bytes: &[u8]) -> Arc<Node> {
        let first_row = list_rows(bytes).next().expect("a subtree has at least one row");
        let (first_key, row_bytes) = (InlineKey::from_slice(first_row.key), bytes.len() as u64);
        Arc::new(Node {
            summary: Summary { hash, first_key, critical_bit, row_bytes },
            resident_bytes: NODE_BYTES + row_bytes + 2 * ALLOCATION_OVERHEAD_BYTES,
            body: Body::Loaded(Content::Rows(bytes.into())),
        })
    }

    pub fn create_branch(critical_bit: u16, left: Arc<Node>, right: Arc<Node>) -> Arc<Node> {
        let hash = compute_branch_hash(&left.summary.hash, &right.summary.hash);
        Self::create_hashed_branch(hash, critical_bit, left, right)
    }

    /// Creates a branch whose `hash` is known.
    pub fn create_hashed_branch(
        hash: Hash,
        critical_bit: u16,
        left: Arc<Node>,
        right: Arc<Node>,
    ) -> Arc<Node> {
        let summary = Summary {
            hash,
            first_key: InlineKey::from_slice(left.get_first_key()),
            critical_bit,
            row_bytes: left.summary.row_bytes + right.summary.row_bytes,
        };
        let resident_bytes = NODE_BYTES + left.resident_bytes + right.resident_bytes;
        Arc::new(Node {
            summary,
            resident_bytes,
            body: Body::Loaded(Content::Branch { left, right }),
        })
    }

    pub fn create_stored(PageReference { summary, location }: PageReference) -> Arc<Node> {
        Arc::new(Node { summary, resident_bytes: NODE_BYTES, body: Body::Stored(location) })
    }

    pub fn get_first_key(&self) -> &[u8] {
        &self.summary.first_key
    }

    /// Returns whether `key` has the common prefix of this subtree's keys.
    #[inline]
    pub fn shares_prefix(&self, key: &[u8]) -> bool {
        find_critical_bit(self.get_first_key(), key) >= self.summary.critical_bit
    }
}

pub fn get_root(tree: &Tree) -> Hash {
    tree.as_ref().map_or_else(compute_empty_root, |root| root.summary.hash)
}

pub fn get_row_bytes(tree: &Tree) -> u64 {
    tree.as_ref().map_or(0, |root| root.summary.row_bytes)
}

/// Joins two trees whose keys first differ at `critical_bit`.
pub fn join_children(critical_bit: u16, left: Tree, right: Tree) -> Tree {
    match (left, right) {
        (Some(left), Some(right)) => Some(Node::create_branch(critical_bit, left, right)),
        (left, right) => left.or(right),
    }
}

pub fn get_bit(key: &[u8], bit_index: u16) -> bool {
    let bit_index = usize::from(bit_index);
    let encoded_byte =
        key.get(bit_index / BITS_PER_KEY_BYTE).map_or(0, |&byte| 0x100 | u16::from(byte));
    encoded_byte & (0x100 >> (bit_index % BITS_PER_KEY_BYTE)) != 0
}

/// Returns the index of the first bit in which two keys differ.
#[inline]
pub fn find_critical_bit(first: &[u8], second: &[u8]) -> u16 {
    let index = count_common_bytes(first, second);
    let length_bit = (index * BITS_PER_KEY_BYTE) as u16;
    match (first.get(index), second.get(index)) {
        (Some(left), Some(right)) => length_bit + 1 + (left ^ right).leading_zeros() as u16,
        (None, None) => NO_CRITICAL_BIT,
        _ => length_bit,
    }
}

#[inline]
fn count_common_bytes(first: &[u8], second: &[u8]) -> usize {
    let mut count = 0;
    for (left, right) in first.as_chunks().0.iter().zip(second.as_chunks().0) {
        let difference = u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right);
        if difference != 0 {
            return count + (difference.trailing_zeros() / u8::BITS) as usize;
        }
        count += size_of::<u64>();
    }
    count
        + first[count..]
            .iter()
            .zip(&second[count..])
            .take_while(|(left, right)| left == right)
            .count()
}
