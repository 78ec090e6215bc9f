//! The archive: rows that no rule reads any more, in pages outside the live state.
//!
//! A table is the union of its live and its archived rows. One live row per table references every
//! page, directly or through index pages, so a reader can prove a row, its absence, or a whole range.
//! See `docs/reference/archive.md`.

mod page;
mod reader;
mod row_proof;
#[cfg(test)]
mod tests;

pub use page::{PageWriter, visit_page_rows};
pub use reader::ArchiveReader;
pub use row_proof::{ArchivePath, RowProof, RowProofError};

use crate::tables::{self as live, Table};
use crate::{Changes, DecodeError, Hash, Height, decode, encode, hash_value};

/// Takes the hashes of pages, and returns each one's bytes if the validator has them.
pub const PAGE_DOWNLOAD_PATH: &str = "/v1/archive/download";
/// The pages of one download, and their total length.
pub const MAX_DOWNLOAD_PAGE_COUNT: usize = 256;
pub const MAX_DOWNLOAD_PAGE_BYTES: usize = 2 << 20;
/// A page is full at this many rows, or once it has reached [`FULL_PAGE_BYTES`].
pub const MAX_PAGE_ROW_COUNT: usize = 2048;
pub const FULL_PAGE_BYTES: usize = 256 << 10;
/// No archived row is larger than the transaction that has created it.
pub const MAX_PAGE_BYTES: usize = FULL_PAGE_BYTES + 2 * crate::limits::MAX_TRANSACTION_BYTES;
/// The references in an index page.
pub const INDEX_FANOUT: usize = 32;

/// The identifiers of the tables that can have archived rows, in the order in which they are sealed.
pub const ARCHIVED_TABLE_IDS: [u8; 12] = [
    live::Jobs::ID,
    live::JobSpecs::ID,
    live::JobHeaders::ID,
    live::JobNames::ID,
    live::Claims::ID,
    live::DisputeEvents::ID,
    live::ExecutionCounts::ID,
    live::RunPayments::ID,
    live::PaidKeys::ID,
    live::PolicyPayments::ID,
    live::Penalties::ID,
    live::BlockTimes::ID,
];

pub(crate) mod tables {
    use super::{Hash, PageReference};

    crate::define_tables! {
        /// By table identifier, the pages that no index page references, oldest first.
        ArchiveRoots = 185: u8 => Vec<PageReference>;
        /// The pages that the latest block has sealed. The next block deletes these rows.
        NewPages = 186: Hash => Vec<u8>;
    }
}

wire_types! {
    /// Commits to a page, and says which keys it may hold.
    pub struct PageReference {
        /// [`hash_page`] of its bytes.
        pub hash: Hash,
        pub length_bytes: u32,
        /// 0 for a page of rows. Otherwise the page lists references of the next lower level.
        pub level: u8,
        /// The block that has sealed it. Of two rows with one key, the later one counts.
        pub height: Height,
        pub first_key: Vec<u8>,
        /// Inclusive.
        pub last_key: Vec<u8>,
        /// Of a page of `Jobs` or `JobSpecs`, the root of [`crate::proof::RangeProof::from_rows`].
        /// It proves one row without the others.
        pub row_root: Option<Hash>,
    }
}

pub fn hash_page(bytes: &[u8]) -> Hash {
    hash_value("archive page", &bytes)
}

impl PageReference {
    /// Returns the references in the page, whose content is `bytes`.
    pub fn list_children(&self, bytes: &[u8]) -> Result<Vec<Self>, DecodeError> {
        if self.level == 0 { Ok(Vec::new()) } else { decode(bytes) }
    }
}

/// Removes and returns the last of `references`: as many as fit into `max_bytes`, and at least one.
fn split_off_pages(
    references: &mut Vec<PageReference>,
    max_count: usize,
    max_bytes: usize,
) -> Vec<PageReference> {
    let mut total_bytes = 0;
    let fitting = references.iter().rev().take(max_count).take_while(|reference| {
        total_bytes += reference.length_bytes as usize;
        total_bytes <= max_bytes
    });
    references.split_off(references.len().saturating_sub(fitting.count().max(1)))
}

/// Divides `references`, in order, into groups that one download can have.
pub fn group_downloads(mut references: Vec<PageReference>) -> Vec<Vec<PageReference>> {
    let split_group =
        || Some(split_off_pages(&mut references, MAX_DOWNLOAD_PAGE_COUNT, MAX_DOWNLOAD_PAGE_BYTES));
    let mut groups =
        Vec::from_iter(std::iter::from_fn(split_group).take_while(|group| !group.is_empty()));
    groups.reverse();
    groups
}

/// Appends `reference` to the `roots` of its table, and replaces each [`INDEX_FANOUT`] references of
/// one level by an index page. Returns those pages.
pub fn append_root(roots: &mut Vec<PageReference>, reference: PageReference) -> Vec<Vec<u8>> {
    let (height, mut pages) = (reference.height, Vec::new());
    roots.push(reference);
    // Levels descend, so the first and the last of a run decide whether it has one level.
    while let Some(start) = roots.len().checked_sub(INDEX_FANOUT)
        && let level = roots[start].level
        && level == roots[roots.len() - 1].level
    {
        let children = roots.split_off(start);
        let bytes = encode(&children);
        roots.push(PageReference {
            hash: hash_page(&bytes),
            length_bytes: bytes.len() as u32,
            level: level + 1,
            height,
            first_key: children
                .iter()
                .map(|child| child.first_key.clone())
                .min()
                .expect("not empty"),
            last_key: children.into_iter().map(|child| child.last_key).max().expect("not empty"),
            row_root: None,
        });
        pages.push(bytes);
    }
    pages
}

/// Returns the pages that the block with `changes` has sealed. Their rows are no longer live, so
/// the pages must be durable before `changes` are.
pub fn list_new_pages(changes: &Changes) -> Result<Vec<Vec<u8>>, DecodeError> {
    let range = tables::NewPages::get_prefix_range(&());
    changes.list_range(&range).filter_map(|(_, value)| value.map(decode)).collect()
}
