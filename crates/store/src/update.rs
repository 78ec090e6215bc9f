//! Applies a sorted batch of changes to a tree, hashing each new node once.

use std::sync::Arc;

use gerdt_types::{Change, Changes, limits::MAX_KEY_BYTES};

use crate::{
    StoreError,
    builder::TreeBuilder,
    error::Result,
    node::{Body, Content, Node, Tree, get_bit},
    pages::{MAX_PAGE_BYTES, PageReader},
    rows::{list_rows, prefetch_rows},
};

/// A subtree is built once it has this many bytes of unhashed rows. That fills the SIMD lanes, and
/// its old nodes are still in the processor's cache.
const BATCH_BYTES: usize = 48 << 10;
/// The changes whose paths are prefetched together. Their nodes and rows fit the level 2 cache.
const PREFETCH_CHANGE_COUNT: usize = 128;

/// Returns `tree` with `changes` applied. The result shares all unchanged subtrees with `tree`.
pub fn apply_changes(pages: &PageReader, tree: &Tree, changes: &Changes) -> Result<Tree> {
    let changes = Vec::from_iter(changes.iter());
    if let Some((key, _)) = changes.iter().find(|(key, _)| key.len() > MAX_KEY_BYTES) {
        return Err(StoreError::KeyTooLong { length_bytes: key.len() });
    }
    let mut merger = Merger { pages, builder: TreeBuilder::default() };
    match tree {
        Some(root) => merger.merge_subtree(root, &changes, false)?,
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
        node: &Arc<Node>,
        changes: &[Change],
        is_fragment: bool,
    ) -> Result<()> {
        let [before, inside, after] = split_at_prefix(node, changes);
        self.push_changes(before);
        if inside.is_empty() && !is_fragment {
            self.builder.push_subtree(node.clone());
        } else {
            self.merge_content(node, inside)?;
        }
        self.push_changes(after);
        Ok(())
    }

    /// Every key of `changes` has the common prefix of `node`'s keys.
    fn merge_content(&mut self, node: &Node, changes: &[Change]) -> Result<()> {
        let start = self.builder.get_position();
        match &*self.pages.take_content(node)? {
            Content::Rows(bytes) => self.merge_rows(bytes, changes),
            Content::Branch { left, right } => {
                let fits_page = node.summary.row_bytes <= MAX_PAGE_BYTES as u64;
                let [left_changes, right_changes] = split_at_critical_bit(node, changes);
                for (child, child_changes) in [(left, left_changes), (right, right_changes)] {
                    if (child_changes.len()..changes.len()).contains(&PREFETCH_CHANGE_COUNT) {
                        prefetch_paths(child, child_changes);
                    }
                    self.merge_subtree(child, child_changes, fits_page)?;
                }
            }
        }
        if self.builder.get_position().row_offset - start.row_offset >= BATCH_BYTES
            && let Some(subtree) = self.builder.split_off_tree(start)
        {
            self.builder.push_subtree(subtree);
        }
        Ok(())
    }

    fn merge_rows(&mut self, mut bytes: &[u8], changes: &[Change]) {
        for &(key, value) in changes {
            let (mut kept_bytes, mut replaced_bytes) = (0, 0);
            for row in list_rows(bytes) {
                let order = row.key.cmp(key);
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

/// Loads the nodes that merging `changes` into `root` will visit, one level at a time. The cache
/// misses of a level overlap, while those of a depth-first traversal wait for each other.
fn prefetch_paths(root: &Arc<Node>, changes: &[Change]) {
    let (mut level, mut next_level) = (vec![(root, changes)], Vec::new());
    while !level.is_empty() {
        for (node, _) in &level {
            let summary = &node.summary;
            std::hint::black_box((
                Arc::strong_count(node),
                summary.first_key.len(),
                summary.hash.0[0],
                summary.critical_bit,
            ));
        }
        for (node, changes) in level.drain(..).filter(|(_, changes)| !changes.is_empty()) {
            match &node.body {
                Body::Loaded(Content::Branch { left, right }) => {
                    let [left_changes, right_changes] = split_at_critical_bit(node, changes);
                    next_level.extend([(left, left_changes), (right, right_changes)]);
                }
                Body::Loaded(Content::Rows(bytes)) => prefetch_rows(bytes),
                Body::Stored(_) => {}
            }
        }
        std::mem::swap(&mut level, &mut next_level);
    }
}

/// Returns the changes of the left and of the right child of `branch`.
fn split_at_critical_bit<'a>(branch: &Node, changes: &'a [Change<'a>]) -> [&'a [Change<'a>]; 2] {
    let is_left = |(key, _): &Change| !get_bit(key, branch.summary.critical_bit);
    changes.split_at(changes.partition_point(is_left)).into()
}

/// Returns the changes whose keys precede, have and follow the common prefix of `node`'s keys.
fn split_at_prefix<'a>(node: &Node, changes: &'a [Change<'a>]) -> [&'a [Change<'a>]; 3] {
    let first_key = node.get_first_key();
    let is_outside = |(key, _): &&Change| !node.shares_prefix(key);
    let is_before = |change: &&Change| is_outside(change) && change.0 < first_key;
    let (before, others) = changes.split_at(changes.iter().take_while(is_before).count());
    let (inside, after) =
        others.split_at(others.len() - others.iter().rev().take_while(is_outside).count());
    [before, inside, after]
}
