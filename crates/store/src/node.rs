//! Nodes of the Merkle crit-bit tree.
//!
//! A key is read as a string of bits: for each byte a 1 and then the byte's eight bits, and zeros
//! after its end. That keeps lexicographic order, also when one key is a prefix of another. A branch
//! splits its rows at the first bit in which they differ, so the tree is a function of its rows.
//!
//! A subtree whose rows fit a page is one [`Content::Rows`] node, and a [`Branch`] spans several
//! levels. Their inner hashes are recomputed when they change, which costs less than allocating,
//! visiting and freeing a node for each.

use std::{cmp::Ordering, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::Hash;
use gerdt_types::proof::compute_empty_root;
use smallvec::SmallVec;

use crate::{
    branch::{Branch, hash_nodes},
    prefetch::{prefetch_line, prefetch_slice},
    rows::list_rows,
};

const BITS_PER_KEY_BYTE: usize = 9;

/// The critical bit of equal keys, and so of a leaf: greater than every real bit index.
pub const NO_CRITICAL_BIT: u16 = u16::MAX;

/// Most keys are stored in their node, which spares a cache miss.
type InlineKey = SmallVec<[u8; 48]>;

/// The counters before an `Arc`'s value.
const COUNTER_BYTES: usize = 2 * size_of::<usize>();
/// Those and the allocator's rounding.
const ALLOCATION_OVERHEAD_BYTES: usize = 64;

/// A tree, or `None` if it has no rows.
pub type Tree = Option<Node>;

/// A subtree. Its parent holds it by value, and clones share its content.
#[derive(Clone)]
pub struct Node {
    pub summary: Summary,
    /// An estimate of the memory of the content that has no page of its own.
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

#[derive(Clone)]
pub enum Body {
    /// It has no page of its own.
    Loaded(Content),
    /// The last checkpoint wrote it. Changed rows are soon read and changed again.
    Retained(PageLocation, Content),
    Stored(PageLocation),
}

#[derive(Clone)]
pub enum Content {
    /// One or more encoded rows.
    Rows(Arc<[u8]>),
    Branch(Arc<Branch>),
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

impl Content {
    /// Estimates the memory of this content, without that of the pages below it.
    #[inline]
    pub fn get_resident_bytes(&self) -> u64 {
        match self {
            Self::Rows(bytes) => (bytes.len() + ALLOCATION_OVERHEAD_BYTES) as u64,
            Self::Branch(branch) => {
                (size_of_val(&*branch.children) + 2 * ALLOCATION_OVERHEAD_BYTES) as u64
                    + branch.children.iter().map(|child| child.resident_bytes).sum::<u64>()
            }
        }
    }
}

impl Node {
    /// Creates the subtree of the rows that `bytes` encodes, which has `hash` and `critical_bit`.
    pub fn create_rows(hash: Hash, critical_bit: u16, bytes: &[u8]) -> Node {
        let first_row = list_rows(bytes).next().expect("a subtree has at least one row");
        let (first_key, row_bytes) = (InlineKey::from_slice(first_row.key), bytes.len() as u64);
        Self::create_loaded(
            Summary { hash, first_key, critical_bit, row_bytes },
            Content::Rows(bytes.into()),
        )
    }

    /// Creates the subtree of two or more adjacent `children`, which has `hash`.
    pub fn create_branch(hash: Hash, children: Vec<Node>) -> Node {
        let branch = Branch::new(children);
        let children = &*branch.children;
        let summary = Summary {
            hash,
            first_key: InlineKey::from_slice(children[0].get_first_key()),
            critical_bit: branch.get_critical_bit(),
            row_bytes: children.iter().map(|child| child.summary.row_bytes).sum(),
        };
        Self::create_loaded(summary, Content::Branch(branch.into()))
    }

    #[inline]
    pub fn create_loaded(summary: Summary, content: Content) -> Node {
        Node { summary, resident_bytes: content.get_resident_bytes(), body: Body::Loaded(content) }
    }

    /// Returns the subtree that one or more adjacent `nodes` form.
    pub fn join_nodes(nodes: &[Node]) -> Node {
        match nodes {
            [node] => node.clone(),
            _ => Self::create_branch(hash_nodes(nodes), nodes.to_vec()),
        }
    }

    pub fn create_stored(PageReference { summary, location }: PageReference) -> Node {
        Node { summary, resident_bytes: 0, body: Body::Stored(location) }
    }

    pub fn get_reference(&self) -> Option<PageReference> {
        match self.body {
            Body::Loaded(_) => None,
            Body::Retained(location, _) | Body::Stored(location) => {
                Some(PageReference { summary: self.summary.clone(), location })
            }
        }
    }

    #[inline]
    pub fn get_content(&self) -> Option<&Content> {
        match &self.body {
            Body::Loaded(content) | Body::Retained(_, content) => Some(content),
            Body::Stored(_) => None,
        }
    }

    /// Prefetches the reference counter of the content.
    #[inline]
    pub fn prefetch_counter(&self) {
        let value = match self.get_content() {
            Some(Content::Rows(bytes)) => bytes.as_ptr(),
            Some(Content::Branch(branch)) => Arc::as_ptr(branch).cast(),
            None => return,
        };
        prefetch_line(value.wrapping_sub(COUNTER_BYTES));
    }

    /// Prefetches the rows or the children.
    #[inline]
    pub fn prefetch_content(&self) {
        match self.get_content() {
            Some(Content::Rows(bytes)) => prefetch_slice(bytes),
            Some(Content::Branch(branch)) => prefetch_slice(&branch.children),
            None => {}
        }
    }

    #[inline]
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

#[inline]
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

/// Like `first.cmp(second)`, without the call to `memcmp`, which costs more than a short key.
#[inline]
pub fn compare_keys(first: &[u8], second: &[u8]) -> Ordering {
    let index = count_common_bytes(first, second);
    first.get(index).cmp(&second.get(index))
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
