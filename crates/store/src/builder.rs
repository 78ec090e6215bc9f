//! Builds a tree from rows and existing subtrees.
//!
//! It first derives the shape, and then hashes all values, all leaves and each level of branches
//! as one batch. Only then does it allocate nodes, and none inside a run of rows that fits a page.

use std::{ops::Range, sync::Arc, sync::LazyLock};

use gerdt_types::Hash;
use gerdt_types::proof::{BRANCH_DOMAIN, LEAF_DOMAIN, VALUE_DOMAIN, compute_value_hash};

use crate::{
    batch_hash::hash_batch,
    node::{NO_CRITICAL_BIT, Node, Tree, find_critical_bit},
    pages::MAX_PAGE_BYTES,
    rows::{RowView, list_rows, write_row},
};

/// Most index rows have no value.
static EMPTY_VALUE_HASH: LazyLock<Hash> = LazyLock::new(|| compute_value_hash(&[]));

/// Rows and subtrees in key order. No key may share the common prefix of another item's subtree.
#[derive(Default)]
pub struct TreeBuilder {
    row_bytes: Vec<u8>,
    /// Each subtree, with the offset in `row_bytes` of the row that follows it.
    subtrees: Vec<(usize, Arc<Node>)>,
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

    pub fn push_subtree(&mut self, node: Arc<Node>) {
        self.subtrees.push((self.row_bytes.len(), node));
    }

    pub fn get_position(&self) -> Position {
        Position { row_offset: self.row_bytes.len(), subtree_count: self.subtrees.len() }
    }

    /// Removes the items after `start`, and returns their tree.
    pub fn split_off_tree(&mut self, start: Position) -> Tree {
        let mut shape = Shape::new(&self.row_bytes);
        shape.link_items(start.row_offset, &self.subtrees[start.subtree_count..]);
        shape.hash_branches();
        let tree = shape.pending_nodes.last().map(|root| shape.create_node(root));
        self.row_bytes.truncate(start.row_offset);
        self.subtrees.truncate(start.subtree_count);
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
struct PendingNode<'a> {
    /// A branch's hash is set by [`Shape::hash_branches`].
    hash: Hash,
    /// The length of the longest path to an item.
    level: u16,
    critical_bit: u16,
    source: Source<'a>,
}

/// What a [`PendingNode`] becomes if its parent is allocated.
enum Source<'a> {
    Subtree(&'a Arc<Node>),
    Rows(Range<usize>),
    Children([usize; 2]),
}

struct Shape<'a> {
    row_bytes: &'a [u8],
    /// In post-order.
    pending_nodes: Vec<PendingNode<'a>>,
    /// For each level from 1, the indexes in `pending_nodes` of each branch and of its two
    /// children.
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
    fn link_items(&mut self, mut offset: usize, subtrees: &'a [(usize, Arc<Node>)]) {
        let rows = Vec::from_iter(list_rows(&self.row_bytes[offset..]));
        self.pending_nodes.reserve(2 * (rows.len() + subtrees.len()));
        let (mut leaves, mut subtrees) =
            (rows.iter().zip(hash_leaves(&rows)), subtrees.iter().peekable());
        loop {
            if let Some((_, node)) = subtrees.next_if(|(next_offset, _)| *next_offset == offset) {
                self.push_item(node.get_first_key(), node.summary.hash, Source::Subtree(node));
            } else if let Some((row, hash)) = leaves.next() {
                self.push_item(row.key, hash, Source::Rows(offset..offset + row.encoding.len()));
                offset += row.encoding.len();
            } else {
                return self.close_branches(0);
            }
        }
    }

    #[inline(always)]
    fn push_item(&mut self, key: &'a [u8], hash: Hash, source: Source<'a>) {
        if let Some(last_key) = self.last_key.replace(key) {
            let bit = find_critical_bit(last_key, key);
            self.close_branches(bit);
            self.stack.push((bit, self.pending_nodes.len() - 1));
        }
        self.pending_nodes.push(PendingNode {
            hash,
            level: 0,
            critical_bit: NO_CRITICAL_BIT,
            source,
        });
    }

    /// Adds the waiting branches whose critical bit is at least `min_bit`.
    #[inline(always)]
    fn close_branches(&mut self, min_bit: u16) {
        while let Some((critical_bit, left_index)) = self.stack.pop_if(|(bit, _)| *bit >= min_bit) {
            let right_index = self.pending_nodes.len() - 1;
            let (left, right) = (&self.pending_nodes[left_index], &self.pending_nodes[right_index]);
            let source = match (&left.source, &right.source) {
                (&Source::Rows(Range { start, .. }), &Source::Rows(Range { end, .. }))
                    if end - start <= MAX_PAGE_BYTES =>
                {
                    Source::Rows(start..end)
                }
                _ => Source::Children([left_index, right_index]),
            };
            let child_level = left.level.max(right.level);
            if self.levels.len() == usize::from(child_level) {
                self.levels.push(Vec::new());
            }
            self.levels[usize::from(child_level)].push([right_index + 1, left_index, right_index]);
            self.pending_nodes.push(PendingNode {
                hash: Hash([0; 32]),
                level: child_level + 1,
                critical_bit,
                source,
            });
        }
    }

    fn hash_branches(&mut self) {
        for branches in &self.levels {
            let pairs = Vec::from_iter(branches.iter().map(|&[_, left, right]| {
                [self.pending_nodes[left].hash.0, self.pending_nodes[right].hash.0]
            }));
            let inputs = Vec::from_iter(pairs.iter().map(|pair| pair.as_flattened()));
            for ([index, ..], hash) in branches.iter().zip(hash_batch(BRANCH_DOMAIN, &inputs)) {
                self.pending_nodes[*index].hash = hash;
            }
        }
    }

    fn create_node(&self, pending_node: &PendingNode) -> Arc<Node> {
        match pending_node.source {
            Source::Subtree(node) => node.clone(),
            Source::Rows(Range { start, end }) => Node::create_rows(
                pending_node.hash,
                pending_node.critical_bit,
                &self.row_bytes[start..end],
            ),
            Source::Children(indexes) => {
                let [left, right] =
                    indexes.map(|index| self.create_node(&self.pending_nodes[index]));
                Node::create_hashed_branch(
                    pending_node.hash,
                    pending_node.critical_bit,
                    left,
                    right,
                )
            }
        }
    }
}

/// Returns `compute_leaf_hash` of each of `rows`.
fn hash_leaves(rows: &[RowView]) -> Vec<Hash> {
    let values = Vec::from_iter(rows.iter().map(|row| row.value).filter(|value| !value.is_empty()));
    let mut value_hashes = hash_batch(VALUE_DOMAIN, &values).into_iter().peekable();
    let get_length = |row: &RowView| size_of::<Hash>() + row.key.len();
    let mut preimages = Vec::with_capacity(rows.iter().map(get_length).sum());
    let empty_hash = *EMPTY_VALUE_HASH;
    for row in rows {
        let value_hash = value_hashes.next_if(|_| !row.value.is_empty()).unwrap_or(empty_hash);
        preimages.extend_from_slice(&value_hash.0);
        preimages.extend_from_slice(row.key);
    }
    let mut offset = 0;
    let inputs = Vec::from_iter(rows.iter().map(get_length).map(|length| {
        offset += length;
        &preimages[offset - length..offset]
    }));
    hash_batch(LEAF_DOMAIN, &inputs)
}
