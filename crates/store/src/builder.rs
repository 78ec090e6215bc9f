//! Builds a tree from rows and existing subtrees.
//!
//! It first derives the shape, and then hashes all values, all leaves and each level of branches
//! as one batch. Only then does it allocate nodes, and none inside a run of rows that fits a page.

use std::{sync::LazyLock, vec::Drain};

use gerdt_types::Hash;
use gerdt_types::proof::{BRANCH_DOMAIN, LEAF_DOMAIN, VALUE_DOMAIN, compute_value_hash};

use crate::{
    batch_hash::{PADDING_BYTES, hash_batch},
    branch::MAX_CHILD_COUNT,
    node::{NO_CRITICAL_BIT, Node, Tree, find_critical_bit},
    pages::MAX_PAGE_BYTES,
    rows::{RowView, list_rows, write_row},
};

/// A branch's children hold about 1 / 2^`FANOUT_BITS` of its rows each.
const FANOUT_BITS: u32 = 3;

/// Most index rows have no value.
static EMPTY_VALUE_HASH: LazyLock<Hash> = LazyLock::new(|| compute_value_hash(&[]));

/// Rows and subtrees in key order. No key may share the common prefix of another item's subtree.
#[derive(Default)]
pub struct TreeBuilder {
    row_bytes: Vec<u8>,
    /// Each subtree, with the offset in `row_bytes` of the row that follows it.
    subtrees: Vec<(usize, Node)>,
}

/// A position between two items of a [`TreeBuilder`].
#[derive(Clone, Copy, Default)]
pub struct Position {
    pub row_offset: usize,
    subtree_count: usize,
}

impl TreeBuilder {
    pub fn push_row(&mut self, key: &[u8], value: &[u8]) {
        write_row(&mut self.row_bytes, key, value);
    }

    pub fn push_encoded_rows(&mut self, bytes: &[u8]) {
        self.row_bytes.extend_from_slice(bytes);
    }

    pub fn push_subtree(&mut self, node: Node) {
        self.subtrees.push((self.row_bytes.len(), node));
    }

    pub fn get_position(&self) -> Position {
        Position { row_offset: self.row_bytes.len(), subtree_count: self.subtrees.len() }
    }

    /// Removes the items after `start`, and returns their tree.
    pub fn split_off_tree(&mut self, start: Position) -> Tree {
        self.row_bytes.extend([u8::MAX; PADDING_BYTES]);
        let mut shape = Shape::new(&self.row_bytes);
        shape.link_items(start.row_offset, &self.subtrees[start.subtree_count..]);
        shape.hash_branches();
        let pending_nodes = shape.pending_nodes;
        let subtrees = self.subtrees.drain(start.subtree_count..);
        let mut factory =
            NodeFactory { row_bytes: &self.row_bytes, pending_nodes: &pending_nodes, subtrees };
        let tree =
            pending_nodes.len().checked_sub(1).map(|root_index| factory.create_node(root_index));
        drop(factory);
        self.row_bytes.truncate(start.row_offset);
        tree
    }

    pub fn into_tree(mut self) -> Tree {
        self.split_off_tree(Position::default())
    }
}

/// Returns the tree of the sorted rows that `bytes` encodes.
pub fn build_tree(bytes: &[u8]) -> Tree {
    TreeBuilder { row_bytes: bytes.to_vec(), subtrees: Vec::new() }.into_tree()
}

/// A node of the hashed tree, which may never be allocated.
struct PendingNode {
    /// A branch's hash is set by [`Shape::hash_branches`].
    hash: Hash,
    /// The length of the longest path to an item.
    level: u16,
    critical_bit: u16,
    /// The number of children that it adds to the [`Node`] above it. With 1 it is a node itself.
    width: u8,
    row_bytes: u64,
    source: Source,
}

/// What a [`PendingNode`] becomes if its parent is allocated.
enum Source {
    /// The next of the builder's subtrees.
    Subtree,
    /// The rows from this offset on.
    Rows(usize),
    /// The left child's index. The right child precedes its parent.
    Children(usize),
}

/// Returns 0 for rows that fit a page, and 1 more for each factor of 2^[`FANOUT_BITS`]. A node
/// ends where the class changes, which keeps the tree of nodes balanced under any updates.
fn get_size_class(row_bytes: u64) -> u32 {
    let page_count_bits = u64::BITS - ((row_bytes - 1) / MAX_PAGE_BYTES as u64).leading_zeros();
    page_count_bits.div_ceil(FANOUT_BITS)
}

struct Shape<'a> {
    /// Followed by [`PADDING_BYTES`] that are no row.
    row_bytes: &'a [u8],
    /// In post-order.
    pending_nodes: Vec<PendingNode>,
    /// For each level from 1, the indexes in `pending_nodes` of each branch and of its two children.
    levels: Vec<Vec<[usize; 3]>>,
    /// Left children that wait for their right sibling, each with its parent's critical bit.
    stack: Vec<(u16, usize)>,
    last_key: Option<&'a [u8]>,
}

impl<'a> Shape<'a> {
    fn new(row_bytes: &'a [u8]) -> Self {
        Self {
            row_bytes,
            pending_nodes: Vec::new(),
            levels: Vec::new(),
            stack: Vec::new(),
            last_key: None,
        }
    }

    /// Adds the rows from `offset` on, interleaved with `subtrees`, and the branches above them.
    fn link_items(&mut self, mut offset: usize, subtrees: &'a [(usize, Node)]) {
        let rows = Vec::from_iter(list_rows(&self.row_bytes[offset..]));
        self.pending_nodes.reserve(2 * (rows.len() + subtrees.len()));
        let (mut leaves, mut subtrees) = (
            rows.iter().zip(hash_leaves(&self.row_bytes[offset..], &rows)),
            subtrees.iter().peekable(),
        );
        loop {
            if let Some((_, node)) = subtrees.next_if(|(next_offset, _)| *next_offset == offset) {
                self.push_item(
                    node.get_first_key(),
                    node.summary.hash,
                    node.summary.row_bytes,
                    Source::Subtree,
                );
            } else if let Some((row, hash)) = leaves.next() {
                self.push_item(row.key, hash, row.encoding.len() as u64, Source::Rows(offset));
                offset += row.encoding.len();
            } else {
                return self.close_branches(0);
            }
        }
    }

    #[inline(always)]
    fn push_item(&mut self, key: &'a [u8], hash: Hash, row_bytes: u64, source: Source) {
        if let Some(last_key) = self.last_key.replace(key) {
            let bit = find_critical_bit(last_key, key);
            self.close_branches(bit);
            self.stack.push((bit, self.pending_nodes.len() - 1));
        }
        self.pending_nodes.push(PendingNode {
            hash,
            level: 0,
            critical_bit: NO_CRITICAL_BIT,
            width: 1,
            row_bytes,
            source,
        });
    }

    /// Adds the waiting branches whose critical bit is at least `min_bit`.
    #[inline(always)]
    fn close_branches(&mut self, min_bit: u16) {
        while let Some((critical_bit, left_index)) = self.stack.pop_if(|(bit, _)| *bit >= min_bit) {
            let right_index = self.pending_nodes.len() - 1;
            let (left, right) = (&self.pending_nodes[left_index], &self.pending_nodes[right_index]);
            let (child_level, row_bytes) =
                (left.level.max(right.level), left.row_bytes + right.row_bytes);
            let (source, width) = match (&left.source, &right.source) {
                (&Source::Rows(start), Source::Rows(_)) if row_bytes <= MAX_PAGE_BYTES as u64 => {
                    (Source::Rows(start), 1)
                }
                _ => (
                    Source::Children(left_index),
                    self.close_nodes([left_index, right_index], row_bytes),
                ),
            };
            if self.levels.len() == usize::from(child_level) {
                self.levels.push(Vec::new());
            }
            self.levels[usize::from(child_level)].push([right_index + 1, left_index, right_index]);
            self.pending_nodes.push(PendingNode {
                hash: Hash([0; 32]),
                level: child_level + 1,
                critical_bit,
                width,
                row_bytes,
                source,
            });
        }
    }

    /// Decides which children of a branch with `row_bytes` become nodes, and returns its width.
    fn close_nodes(&mut self, indexes: [usize; 2], row_bytes: u64) -> u8 {
        let [left, right] =
            self.pending_nodes.get_disjoint_mut(indexes).expect("the children exist");
        for child in [&mut *left, &mut *right] {
            if get_size_class(child.row_bytes) < get_size_class(row_bytes) {
                child.width = 1;
            }
        }
        while usize::from(left.width + right.width) > MAX_CHILD_COUNT {
            *std::cmp::max(&mut left.width, &mut right.width) = 1;
        }
        left.width + right.width
    }

    fn hash_branches(&mut self) {
        for branches in &self.levels {
            let get_pair = |&[_, left, right]: &[usize; 3]| {
                [self.pending_nodes[left].hash.0, self.pending_nodes[right].hash.0]
            };
            let pairs = Vec::from_iter(branches.iter().map(get_pair));
            let offsets = (0..pairs.len()).map(|index| index * size_of::<[Hash; 2]>());
            let inputs =
                Vec::from_iter(offsets.map(|offset| offset..offset + size_of::<[Hash; 2]>()));
            let hashes = hash_batch(BRANCH_DOMAIN, pairs.as_flattened().as_flattened(), &inputs);
            for ([index, ..], hash) in branches.iter().zip(hashes) {
                self.pending_nodes[*index].hash = hash;
            }
        }
    }
}

/// Allocates the nodes of a hashed [`Shape`], in key order.
struct NodeFactory<'a> {
    row_bytes: &'a [u8],
    pending_nodes: &'a [PendingNode],
    subtrees: Drain<'a, (usize, Node)>,
}

impl NodeFactory<'_> {
    fn create_node(&mut self, index: usize) -> Node {
        let PendingNode { hash, critical_bit, row_bytes, ref source, .. } =
            self.pending_nodes[index];
        match *source {
            Source::Subtree => self.subtrees.next().expect("each subtree has one pending node").1,
            Source::Rows(start) => Node::create_rows(
                hash,
                critical_bit,
                &self.row_bytes[start..][..row_bytes as usize],
            ),
            Source::Children(left_index) => {
                let width =
                    self.pending_nodes[left_index].width + self.pending_nodes[index - 1].width;
                let mut children = Vec::with_capacity(width.into());
                self.push_children(left_index, &mut children);
                self.push_children(index - 1, &mut children);
                Node::create_branch(hash, children)
            }
        }
    }

    fn push_children(&mut self, index: usize, children: &mut Vec<Node>) {
        match self.pending_nodes[index] {
            PendingNode { width: 2.., source: Source::Children(left_index), .. } => {
                self.push_children(left_index, children);
                self.push_children(index - 1, children);
            }
            _ => children.push(self.create_node(index)),
        }
    }
}

/// Returns `compute_leaf_hash` of each of `rows`, which are at the start of the padded `buffer`.
fn hash_leaves(buffer: &[u8], rows: &[RowView]) -> Vec<Hash> {
    let (mut values, mut end) = (Vec::with_capacity(rows.len()), 0);
    for row in rows {
        end += row.encoding.len();
        values.extend(Some(end - row.value.len()..end).filter(|value| !value.is_empty()));
    }
    let mut value_hashes = hash_batch(VALUE_DOMAIN, buffer, &values).into_iter();
    let key_bytes: usize = rows.iter().map(|row| row.key.len()).sum();
    let mut preimages =
        Vec::with_capacity(rows.len() * size_of::<Hash>() + key_bytes + PADDING_BYTES);
    let empty_hash = *EMPTY_VALUE_HASH;
    let inputs = Vec::from_iter(rows.iter().map(|row| {
        let start = preimages.len();
        let value_hash = if row.value.is_empty() { None } else { value_hashes.next() };
        preimages.extend_from_slice(&value_hash.unwrap_or(empty_hash).0);
        preimages.extend_from_slice(row.key);
        start..preimages.len()
    }));
    preimages.extend([0; PADDING_BYTES]);
    hash_batch(LEAF_DOMAIN, &preimages, &inputs)
}
