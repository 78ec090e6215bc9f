//! Extracts and replaces key ranges of a tree, in time proportional to its depth.

use gerdt_types::KeyRange;

use crate::{
    builder::TreeBuilder,
    error::Result,
    node::{Content, Tree},
    pages::PageReader,
    rows::list_rows,
};

/// Returns the tree of the rows of `tree` in `range`.
pub fn extract_range(pages: &PageReader, tree: &Tree, range: &KeyRange) -> Result<Tree> {
    let mut builder = TreeBuilder::default();
    push_range(&mut builder, pages, tree, range)?;
    Ok(builder.into_tree())
}

/// Returns `tree` with its rows in `range` replaced by those that `replacement` has in `range`.
pub fn replace_range(
    pages: &PageReader,
    tree: &Tree,
    range: &KeyRange,
    replacement: Tree,
) -> Result<Tree> {
    let mut builder = TreeBuilder::default();
    let before = KeyRange { start: Vec::new(), end: Some(range.start.clone()) };
    push_range(&mut builder, pages, tree, &before)?;
    push_range(&mut builder, pages, &replacement, range)?;
    if let Some(end) = &range.end {
        let after = KeyRange { start: end.max(&range.start).clone(), end: None };
        push_range(&mut builder, pages, tree, &after)?;
    }
    Ok(builder.into_tree())
}

/// Pushes the rows of `tree` in `range`. A subtree stays whole unless a bound has its prefix, so no
/// key outside `range` has the prefix of a pushed subtree.
fn push_range(
    builder: &mut TreeBuilder,
    pages: &PageReader,
    tree: &Tree,
    range: &KeyRange,
) -> Result<()> {
    let mut stack = Vec::from_iter(tree.clone());
    while let Some(node) = stack.pop() {
        if !range.end.iter().chain([&range.start]).any(|bound| node.shares_prefix(bound)) {
            if range.contains(node.get_first_key()) {
                builder.push_subtree(node);
            }
            continue;
        }
        match &*pages.load_content(&node)? {
            Content::Branch(branch) => stack.extend(branch.children.iter().rev().cloned()),
            Content::Rows(bytes) => list_rows(bytes)
                .filter(|row| range.contains(row.key))
                .for_each(|row| builder.push_encoded_rows(row.encoding)),
        }
    }
    Ok(())
}
