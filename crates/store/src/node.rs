//! Nodes of the Merkle crit-bit tree.
//!
//! A key is read as a string of bits: for each byte a 1 and then the byte's eight bits, and zeros
//! after its end. That keeps lexicographic order, also when one key is a prefix of another. A branch
//! splits its rows at the first bit in which they differ, so the tree is a function of its rows.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::Hash;
use gerdt_types::proof::{
    compute_branch_hash, compute_empty_root, compute_leaf_hash, compute_value_hash,
};

const BITS_PER_KEY_BYTE: usize = 9;

/// The critical bit of equal keys, and so of a leaf: greater than every real bit index.
pub const NO_CRITICAL_BIT: u16 = u16::MAX;

/// A row's tag and two lengths in a page.
const ROW_OVERHEAD_BYTES: u64 = 9;

/// An `Arc`'s counters and the allocator's header.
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
    pub first_key: Arc<[u8]>,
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
    Leaf { value: Arc<[u8]> },
    Branch { left: Arc<Node>, right: Arc<Node> },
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

impl Node {
    pub fn create_leaf(key: Arc<[u8]>, value: Arc<[u8]>) -> Arc<Node> {
        let payload_bytes = (key.len() + value.len()) as u64;
        let summary = Summary {
            hash: compute_leaf_hash(&key, &compute_value_hash(&value)),
            first_key: key,
            critical_bit: NO_CRITICAL_BIT,
            row_bytes: payload_bytes + ROW_OVERHEAD_BYTES,
        };
        let resident_bytes = NODE_BYTES + payload_bytes + 2 * ALLOCATION_OVERHEAD_BYTES;
        Arc::new(Node { summary, resident_bytes, body: Body::Loaded(Content::Leaf { value }) })
    }

    pub fn create_branch(critical_bit: u16, left: Arc<Node>, right: Arc<Node>) -> Arc<Node> {
        let summary = Summary {
            hash: compute_branch_hash(&left.summary.hash, &right.summary.hash),
            first_key: left.summary.first_key.clone(),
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
        let resident_bytes =
            NODE_BYTES + summary.first_key.len() as u64 + ALLOCATION_OVERHEAD_BYTES;
        Arc::new(Node { summary, resident_bytes, body: Body::Stored(location) })
    }

    pub fn get_first_key(&self) -> &[u8] {
        &self.summary.first_key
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
pub fn find_critical_bit(first: &[u8], second: &[u8]) -> u16 {
    let index = first.iter().zip(second).take_while(|(left, right)| left == right).count();
    let length_bit = (index * BITS_PER_KEY_BYTE) as u16;
    match (first.get(index), second.get(index)) {
        (Some(left), Some(right)) => length_bit + 1 + (left ^ right).leading_zeros() as u16,
        (None, None) => NO_CRITICAL_BIT,
        _ => length_bit,
    }
}

/// Joins subtrees with disjoint key prefixes, given in key order, into one tree in linear time.
pub fn join_subtrees(subtrees: impl Iterator<Item = Arc<Node>>) -> Tree {
    // Left children that wait for their right sibling, each with its parent's critical bit.
    let mut stack: Vec<(u16, Arc<Node>)> = Vec::new();
    let last = subtrees.reduce(|mut previous, next| {
        let next_bit = find_critical_bit(previous.get_first_key(), next.get_first_key());
        while let Some((bit, left)) = stack.pop_if(|(bit, _)| *bit > next_bit) {
            previous = Node::create_branch(bit, left, previous);
        }
        stack.push((next_bit, previous));
        next
    })?;
    Some(stack.into_iter().rfold(last, |right, (bit, left)| Node::create_branch(bit, left, right)))
}
