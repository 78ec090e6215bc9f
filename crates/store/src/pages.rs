//! The page format, and reading pages through a bounded cache.
//!
//! A page holds one subtree as a list of entries in key order: rows, and references to other pages.
//! Branches and hashes are not stored. They are recomputed when the page is loaded, so every value
//! that the store returns has been checked against the state root.

use std::{borrow::Cow, collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};

use crate::{
    DiskFile, StoreError,
    branch::split_nodes,
    builder::{TreeBuilder, build_tree},
    error::Result,
    node::{Body, Content, Node, PageLocation, PageReference, Summary, get_bit},
    rows::{list_rows, read_row},
};

/// The size above which a subtree is split into several pages. Changing one row hashes and rewrites
/// its whole page, so pages are small (journal/state-tree.md).
pub const MAX_PAGE_BYTES: usize = 1024;
/// The memory of a cache entry.
const CACHE_ENTRY_BYTES: u64 = 64;
/// The share of the cache that pages keep for having been used repeatedly. New pages get the rest:
/// with the library's 3%, a checkpoint evicted its own pages (journal/linear-cost.md).
const HOT_CACHE_SHARE: f64 = 0.3;
/// The byte before a [`PageReference`] in a page.
const CHILD_TAG: u8 = 1;

pub const SEGMENT_FILE_PREFIX: &str = "pages-";

/// The open segment files by id.
pub type SegmentFiles = BTreeMap<u32, Arc<dyn DiskFile>>;

pub fn format_segment_name(segment_id: u32) -> String {
    format!("{SEGMENT_FILE_PREFIX}{segment_id:010}")
}

pub enum PageEntry<'a> {
    EncodedRow(&'a [u8]),
    Child(PageReference),
}

/// Appends the entry that refers to the page of `summary` at `location`.
pub fn write_child_entry(
    output: &mut Vec<u8>,
    summary: &Summary,
    location: &PageLocation,
) -> io::Result<()> {
    (CHILD_TAG, summary, location).serialize(output)
}

/// A segment id and an offset.
type CacheKey = (u32, u32);

/// A page's content and its memory in bytes.
type CachedPage = (Content, u64);

#[derive(Clone)]
struct ResidentBytesWeighter;

impl Weighter<CacheKey, CachedPage> for ResidentBytesWeighter {
    fn weight(&self, _: &CacheKey, (_, resident_bytes): &CachedPage) -> u64 {
        resident_bytes + CACHE_ENTRY_BYTES
    }
}

/// Reads the pages of one checkpoint. It keeps their files open, so it outlives their deletion.
#[derive(Clone)]
pub struct PageReader {
    pub files: SegmentFiles,
    /// Pages that were checked against their hash or encoded from nodes. All checkpoints share it.
    cache: Arc<Cache<CacheKey, CachedPage, ResidentBytesWeighter>>,
}

impl PageReader {
    pub fn new(files: SegmentFiles, cache_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(cache_bytes as usize / MAX_PAGE_BYTES)
            .weight_capacity(cache_bytes)
            .hot_allocation(HOT_CACHE_SHARE)
            .build()
            .expect("the capacity is set");
        let cache = Cache::with_options(
            options,
            ResidentBytesWeighter,
            Default::default(),
            Default::default(),
        );
        Self { files, cache: cache.into() }
    }

    /// Caches the page at `location`, which was encoded from `root`.
    pub fn cache_page(&self, location: &PageLocation, root: Node) {
        self.cache.insert(get_cache_key(location), convert_to_page(root));
    }

    #[inline]
    pub fn load_content<'a>(&self, node: &'a Node) -> Result<Cow<'a, Content>> {
        match &node.body {
            Body::Loaded(content) | Body::Retained(_, content) => Ok(Cow::Borrowed(content)),
            Body::Stored(location) => self.load_page(node, location).map(Cow::Owned),
        }
    }

    /// Loads the content of a node that an update replaces, and evicts its page.
    #[inline]
    pub fn take_content<'a>(&self, node: &'a Node) -> Result<Cow<'a, Content>> {
        match &node.body {
            Body::Loaded(content) | Body::Retained(_, content) => Ok(Cow::Borrowed(content)),
            Body::Stored(location) => match self.cache.remove(&get_cache_key(location)) {
                Some((_, (content, _))) => Ok(Cow::Owned(content)),
                None => Ok(Cow::Owned(self.read_checked_page(node, location)?.0)),
            },
        }
    }

    /// Returns the two subtrees of a node that has several rows.
    pub fn load_children(&self, node: &Node) -> Result<[Node; 2]> {
        match &*self.load_content(node)? {
            Content::Branch(branch) => Ok(split_nodes(&branch.children).map(Node::join_nodes)),
            Content::Rows(bytes) => {
                let halves = split_rows(bytes, node.summary.critical_bit);
                Ok(halves.map(|half| build_tree(half).expect("rows differ in their critical bit")))
            }
        }
    }

    /// Returns the content of `node`, which is stored at `location`.
    fn load_page(&self, node: &Node, location: &PageLocation) -> Result<Content> {
        if let Some((content, _)) = self.cache.get(&get_cache_key(location)) {
            return Ok(content);
        }
        let page = self.read_checked_page(node, location)?;
        self.cache.insert(get_cache_key(location), page.clone());
        Ok(page.0)
    }

    /// Builds the subtree of the page at `location`, and checks that it has the hash of `node`.
    fn read_checked_page(&self, node: &Node, location: &PageLocation) -> Result<CachedPage> {
        let mut builder = TreeBuilder::default();
        for entry in decode_page(&read_page(&self.files, location)?, location)? {
            match entry {
                PageEntry::EncodedRow(bytes) => builder.push_encoded_rows(bytes),
                PageEntry::Child(reference) => builder.push_subtree(Node::create_stored(reference)),
            }
        }
        (builder.into_tree())
            .filter(|root| root.summary.hash == node.summary.hash)
            .map(convert_to_page)
            .ok_or_else(|| create_corruption_error(location, "page hash mismatch"))
    }
}

fn convert_to_page(root: Node) -> CachedPage {
    match root.body {
        Body::Loaded(content) => (content, root.resident_bytes),
        _ => unreachable!("no page consists of a single page reference"),
    }
}

fn get_cache_key(location: &PageLocation) -> CacheKey {
    (location.segment_id, location.offset)
}

/// Splits the encoded rows of a subtree at its `critical_bit`.
pub fn split_rows(bytes: &[u8], critical_bit: u16) -> [&[u8]; 2] {
    let left_rows = list_rows(bytes).take_while(|row| !get_bit(row.key, critical_bit));
    bytes.split_at(left_rows.map(|row| row.encoding.len()).sum()).into()
}

/// Reads a page and verifies its checksum.
pub fn read_page(files: &SegmentFiles, location: &PageLocation) -> Result<Vec<u8>> {
    let mut bytes = vec![0; location.length_bytes as usize];
    files[&location.segment_id].read_exact_at(&mut bytes, location.offset.into())?;
    if crc32fast::hash(&bytes) != location.checksum {
        return Err(create_corruption_error(location, "page checksum mismatch"));
    }
    Ok(bytes)
}

/// Splits the `bytes` of the page at `location` into its entries.
pub fn decode_page<'a>(mut bytes: &'a [u8], location: &PageLocation) -> Result<Vec<PageEntry<'a>>> {
    let create_error = || create_corruption_error(location, "invalid page encoding");
    let entry_count = u32::deserialize(&mut bytes).map_err(|_| create_error())?;
    let read_entry = |_| match read_row(&mut bytes) {
        Some(row) => Some(PageEntry::EncodedRow(row.encoding)),
        None => {
            bytes = bytes.strip_prefix(&[CHILD_TAG])?;
            PageReference::deserialize(&mut bytes).ok().map(PageEntry::Child)
        }
    };
    let entries: Option<Vec<_>> = (0..entry_count).map(read_entry).collect();
    entries.filter(|_| bytes.is_empty()).ok_or_else(create_error)
}

fn create_corruption_error(location: &PageLocation, reason: &'static str) -> StoreError {
    let file_name = format_segment_name(location.segment_id);
    StoreError::Corrupt { file_name, offset: location.offset.into(), reason }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::write_row;

    #[test]
    fn fuzzed_pages_are_refused_or_canonical() {
        let location = PageLocation {
            segment_id: 1,
            offset: 2,
            length_bytes: 3,
            checksum: 4,
            oldest_segment_id: 0,
        };
        let mut page = 3u32.to_le_bytes().to_vec();
        write_row(&mut page, b"first", b"value");
        let child = build_tree(&page[size_of::<u32>()..]).unwrap();
        write_child_entry(&mut page, &child.summary, &location).unwrap();
        write_row(&mut page, b"last", b"");
        gerdt_fuzz::fuzz_decoder(20_000, &[page], |bytes| {
            let Ok(entries) = decode_page(bytes, &location) else { return false };
            let mut encoding = (entries.len() as u32).to_le_bytes().to_vec();
            for entry in entries {
                match entry {
                    PageEntry::EncodedRow(row) => encoding.extend_from_slice(row),
                    PageEntry::Child(PageReference { summary, location }) => {
                        write_child_entry(&mut encoding, &summary, &location).unwrap();
                    }
                }
            }
            assert_eq!(encoding, bytes);
            true
        });
    }
}
