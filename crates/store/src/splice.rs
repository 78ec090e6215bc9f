//! Extracts and replaces key ranges of a tree, in time proportional to its depth.

use gerdt_types::KeyRange;

use crate::{
    error::Result,
    node::{Node, Tree, find_critical_bit, get_bit, join_children},
    pages::PageReader,
};

/// Returns the tree of the rows of `tree` in `range`.
pub fn extract_range(pages: &PageReader, tree: &Tree, range: &KeyRange) -> Result<Tree> {
    let [_, inside, _] = split_at_range(pages, tree, range)?;
    Ok(inside)
}

/// Returns `tree` with its rows in `range` replaced by those of `replacement`, which lie in `range`.
pub fn replace_range(
    pages: &PageReader,
    tree: &Tree,
    range: &KeyRange,
    replacement: Tree,
) -> Result<Tree> {
    let [before, _, after] = split_at_range(pages, tree, range)?;
    let mut parts = [before, replacement, after].into_iter().flatten();
    let first = parts.next();
    first
        .map(|first| {
            parts.try_fold(first, |lower, upper| concatenate_subtrees(pages, lower, upper))
        })
        .transpose()
}

fn split_at_range(pages: &PageReader, tree: &Tree, range: &KeyRange) -> Result<[Tree; 3]> {
    let (before, rest) = split_at_key(pages, tree.clone(), &range.start)?;
    let (inside, after) = match &range.end {
        Some(end) => split_at_key(pages, rest, end)?,
        None => (rest, None),
    };
    Ok([before, inside, after])
}

/// Returns the rows before `key`, and the others.
fn split_at_key(pages: &PageReader, tree: Tree, key: &[u8]) -> Result<(Tree, Tree)> {
    let Some(node) = tree.as_ref().filter(|node| node.get_first_key() < key) else {
        return Ok((None, tree));
    };
    let bit = node.summary.critical_bit;
    if find_critical_bit(node.get_first_key(), key) < bit {
        return Ok((tree, None));
    }
    let [left, right] = pages.load_children(node)?.map(Some);
    if get_bit(key, bit) {
        let (lower, upper) = split_at_key(pages, right, key)?;
        Ok((join_children(left, lower), upper))
    } else {
        let (lower, upper) = split_at_key(pages, left, key)?;
        Ok((lower, join_children(upper, right)))
    }
}

/// Merges two trees. Every key of `lower` is smaller than every key of `upper`.
fn concatenate_subtrees(pages: &PageReader, lower: Node, upper: Node) -> Result<Node> {
    let bit = find_critical_bit(lower.get_first_key(), upper.get_first_key());
    let (lower_bit, upper_bit) = (lower.summary.critical_bit, upper.summary.critical_bit);
    Ok(if bit < lower_bit.min(upper_bit) {
        Node::join_nodes(&[lower, upper])
    } else if lower_bit < upper_bit {
        let [left, right] = pages.load_children(&lower)?;
        Node::join_nodes(&[left, concatenate_subtrees(pages, right, upper)?])
    } else {
        let [left, right] = pages.load_children(&upper)?;
        Node::join_nodes(&[concatenate_subtrees(pages, lower, left)?, right])
    })
}
