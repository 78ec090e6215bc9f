//! Applies a sorted batch of changes to a tree, hashing each new node once.

use std::sync::Arc;

use gerdt_types::Changes;

use crate::{
    error::Result,
    node::{NO_CRITICAL_BIT, Node, Tree, find_critical_bit, get_bit, join_children, join_subtrees},
    pages::PageReader,
};

type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Returns `tree` with `changes` applied. The result shares all unchanged subtrees with `tree`.
pub fn apply_changes(pages: &PageReader, tree: &Tree, changes: &Changes) -> Result<Tree> {
    let changes: Vec<Change> =
        changes.iter().map(|(key, value)| (&key[..], value.as_deref())).collect();
    update_subtree(pages, tree.as_ref(), &changes)
}

fn update_subtree(
    pages: &PageReader,
    node: Option<&Arc<Node>>,
    changes: &[Change],
) -> Result<Tree> {
    let Some(node) = node else { return Ok(build_subtree(changes)) };
    let Some((first, last)) = changes.first().zip(changes.last()) else {
        return Ok(Some(node.clone()));
    };

    // The changes are sorted, so the first or the last one diverges earliest from the node's keys.
    let key = node.get_first_key();
    let bit = find_critical_bit(key, first.0).min(find_critical_bit(key, last.0));
    let node_bit = node.summary.critical_bit;
    let updated = if bit < node_bit {
        let children = if get_bit(key, bit) { [None, Some(node)] } else { [Some(node), None] };
        update_children(pages, bit, children, changes)?
    } else if node_bit == NO_CRITICAL_BIT {
        build_subtree(changes)
    } else {
        let [left, right] = pages.load_children(node)?;
        update_children(pages, node_bit, [Some(&left), Some(&right)], changes)?
    };
    // Keeping the old node when nothing changed spares the next checkpoint from rewriting its page.
    if updated.as_ref().is_some_and(|updated| updated.summary.hash == node.summary.hash) {
        return Ok(Some(node.clone()));
    }
    pages.evict_page(node);
    Ok(updated)
}

fn update_children(
    pages: &PageReader,
    bit: u16,
    [left, right]: [Option<&Arc<Node>>; 2],
    changes: &[Change],
) -> Result<Tree> {
    let (left_changes, right_changes) =
        changes.split_at(changes.partition_point(|(key, _)| !get_bit(key, bit)));
    let left = update_subtree(pages, left, left_changes)?;
    Ok(join_children(bit, left, update_subtree(pages, right, right_changes)?))
}

fn build_subtree(changes: &[Change]) -> Tree {
    join_subtrees(
        changes.iter().filter_map(|&(key, value)| {
            value.map(|value| Node::create_leaf(key.into(), value.into()))
        }),
    )
}
