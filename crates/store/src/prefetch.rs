//! Loads the paths to many rows into the processor's cache at once.
//!
//! One point read waits for a cache miss at each of the tree's lower levels. Descending for many
//! keys in lockstep lets those misses overlap.

use std::hint::black_box;

use crate::{
    node::{Body, Content, Node, get_bit},
    pages::PageReader,
};

const CACHE_LINE_BYTES: usize = 64;

/// Follows each key from its node down to its rows, or to a page that is not cached.
pub fn prefetch_paths(pages: &PageReader, mut cursors: Vec<(&Node, &[u8])>) {
    let (mut page_cursors, mut row_runs) = (Vec::new(), Vec::new());
    while !cursors.is_empty() {
        // No branch depends on these loads, so the processor issues them together.
        black_box(cursors.iter().fold(0, |sum, (node, _)| {
            sum ^ node.summary.critical_bit ^ u16::from(matches!(node.body, Body::Stored(_)))
        }));
        cursors.retain_mut(|(node, key)| {
            match &node.body {
                Body::Loaded(Content::Branch { left, right }) => {
                    *node = if get_bit(key, node.summary.critical_bit) { right } else { left };
                    return true;
                }
                Body::Loaded(Content::Rows(bytes)) => row_runs.push(bytes),
                Body::Stored(location) => {
                    page_cursors.extend(pages.find_cached_page(location).map(|root| (root, *key)))
                }
            }
            false
        });
    }
    for bytes in row_runs {
        black_box(bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
    }
    if !page_cursors.is_empty() {
        prefetch_paths(pages, page_cursors.iter().map(|(root, key)| (&**root, *key)).collect());
    }
}
