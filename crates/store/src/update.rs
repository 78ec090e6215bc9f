//! Applies a sorted batch of changes to a tree, hashing each new node once.

use gerdt_types::{Change, Changes, limits::MAX_KEY_BYTES};

use crate::{
    StoreError,
    branch::{Branch, MAX_CHILD_COUNT},
    builder::{Position, TreeBuilder},
    error::Result,
    node::{Content, Node, Tree, compare_keys, find_critical_bit, get_bit},
    pages::{MAX_PAGE_BYTES, PageReader},
    rows::list_rows,
};

/// A subtree is built once it has this many bytes of unhashed rows. That fills the SIMD lanes, and
/// its old nodes are still in the processor's cache.
const BATCH_BYTES: usize = 48 << 10;

/// Returns `tree` with `changes` applied. The result shares all unchanged subtrees with `tree`.
pub fn apply_changes(pages: &PageReader, tree: &Tree, changes: &Changes) -> Result<Tree> {
    let changes = Vec::from_iter(changes.iter());
    if let Some((key, _)) = changes.iter().find(|(key, _)| key.len() > MAX_KEY_BYTES) {
        return Err(StoreError::KeyTooLong { length_bytes: key.len() });
    }
    let mut merger = Merger { pages, builder: TreeBuilder::default() };
    match tree {
        Some(root) => {
            let mut remainder = &changes[..];
            let root_changes = take_changes(root, &mut remainder);
            merger.merge_subtree(root, root_changes, false)?;
            merger.push_changes(remainder);
        }
        None => merger.push_changes(&changes),
    }
    Ok(merger.builder.into_tree())
}

/// Passes the rows and unchanged subtrees of the new tree to `builder`, in key order.
struct Merger<'a> {
    pages: &'a PageReader,
    builder: TreeBuilder,
}

impl Merger<'_> {
    /// `is_fragment` says that the parent fits a page. Its rows then become one node again.
    fn merge_subtree(
        &mut self,
        node: &Node,
        NodeChanges { before, inside }: NodeChanges,
        is_fragment: bool,
    ) -> Result<()> {
        self.push_changes(before);
        if inside.is_empty() && !is_fragment {
            self.push_unchanged(node);
            return Ok(());
        }
        let start = self.builder.get_position();
        match &*self.pages.take_content(node)? {
            Content::Rows(bytes) => self.merge_rows(bytes, inside),
            Content::Branch(branch) => {
                let fits_page = node.summary.row_bytes <= MAX_PAGE_BYTES as u64;
                self.merge_branch(branch, inside, fits_page)?;
            }
        }
        self.build_full_batch(start);
        Ok(())
    }

    // These two keep their nodes out of the recursion's frames, of which there may be 1,152.
    #[inline(never)]
    fn push_unchanged(&mut self, node: &Node) {
        self.builder.push_subtree(node.clone());
    }

    /// Replaces the items after `start` with their subtree if they have [`BATCH_BYTES`] of rows.
    #[inline(never)]
    fn build_full_batch(&mut self, start: Position) {
        if self.builder.get_position().row_offset - start.row_offset >= BATCH_BYTES
            && let Some(subtree) = self.builder.split_off_tree(start)
        {
            self.builder.push_subtree(subtree);
        }
    }

    fn merge_branch<'a>(
        &mut self,
        branch: &Branch,
        mut changes: &'a [Change<'a>],
        fits_page: bool,
    ) -> Result<()> {
        branch.prefetch_counters();
        let mut changes_by_child = [NodeChanges::default(); MAX_CHILD_COUNT];
        for (child, child_changes) in branch.children.iter().zip(&mut changes_by_child) {
            *child_changes = take_changes(child, &mut changes);
            if !child_changes.inside.is_empty() {
                child.prefetch_content();
            }
        }
        for (child, &child_changes) in branch.children.iter().zip(&changes_by_child) {
            self.merge_subtree(child, child_changes, fits_page)?;
        }
        self.push_changes(changes);
        Ok(())
    }

    fn merge_rows(&mut self, mut bytes: &[u8], changes: &[Change]) {
        for &(key, value) in changes {
            let (mut kept_bytes, mut replaced_bytes) = (0, 0);
            for row in list_rows(bytes) {
                let order = compare_keys(row.key, key);
                if order.is_ge() {
                    replaced_bytes = if order.is_eq() { row.encoding.len() } else { 0 };
                    break;
                }
                kept_bytes += row.encoding.len();
            }
            self.builder.push_encoded_rows(&bytes[..kept_bytes]);
            self.push_changes(&[(key, value)]);
            bytes = &bytes[kept_bytes + replaced_bytes..];
        }
        self.builder.push_encoded_rows(bytes);
    }

    fn push_changes(&mut self, changes: &[Change]) {
        for (key, value) in changes {
            if let Some(value) = value {
                self.builder.push_row(key, value);
            }
        }
    }
}

/// The changes whose keys precede, and those whose keys have, the common prefix of a node's keys.
#[derive(Clone, Copy, Default)]
struct NodeChanges<'a> {
    before: &'a [Change<'a>],
    inside: &'a [Change<'a>],
}

/// Removes all from `changes` but those that follow the common prefix of `node`'s keys.
#[inline]
fn take_changes<'a>(node: &Node, changes: &mut &'a [Change<'a>]) -> NodeChanges<'a> {
    let (first_key, prefix_bits) = (node.get_first_key(), node.summary.critical_bit);
    let mut before_count = 0;
    let mut is_inside = false;
    for (key, _) in *changes {
        let bit = find_critical_bit(first_key, key);
        is_inside = bit >= prefix_bits;
        if is_inside || get_bit(key, bit) {
            break;
        }
        before_count += 1;
    }
    let (before, others) = changes.split_at(before_count);
    let inside_count =
        if is_inside { others.partition_point(|(key, _)| node.shares_prefix(key)) } else { 0 };
    *changes = &others[inside_count..];
    NodeChanges { before, inside: &others[..inside_count] }
}
