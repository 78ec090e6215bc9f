//! The page format, and reading pages through a bounded cache.
//!
//! A page holds one subtree as a list of entries in key order: rows, and references to other pages.
//! Branches and hashes are not stored. They are recomputed when the page is loaded, so every value
//! that the store returns has been checked against the state root.

use std::{collections::BTreeMap, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quick_cache::{Weighter, sync::Cache};

use crate::{
    DiskFile, StoreError,
    error::Result,
    node::{Body, Content, Node, PageLocation, PageReference, join_subtrees},
};

/// The typical memory of a loaded page. It only sizes the cache's index.
const TYPICAL_LOADED_PAGE_BYTES: u64 = 4096;

pub const SEGMENT_FILE_PREFIX: &str = "pages-";

/// The open segment files by id.
pub type SegmentFiles = BTreeMap<u32, Arc<dyn DiskFile>>;

pub fn format_segment_name(segment_id: u32) -> String {
    format!("{SEGMENT_FILE_PREFIX}{segment_id:010}")
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum PageEntry {
    Row { key: Arc<[u8]>, value: Arc<[u8]> },
    Child(PageReference),
}

#[derive(Clone)]
struct ResidentBytesWeighter;

impl Weighter<(u32, u32), Arc<Node>> for ResidentBytesWeighter {
    fn weight(&self, _: &(u32, u32), node: &Arc<Node>) -> u64 {
        node.resident_bytes
    }
}

/// Reads the pages of one checkpoint. It keeps their files open, so it outlives their deletion.
#[derive(Clone)]
pub struct PageReader {
    pub files: SegmentFiles,
    /// Loaded pages by segment id and offset, shared by all checkpoints.
    cache: Arc<Cache<(u32, u32), Arc<Node>, ResidentBytesWeighter>>,
}

/// A node's content, borrowed from the node or held by its loaded page.
pub enum LoadedContent<'a> {
    Borrowed(&'a Content),
    Page(Arc<Node>),
}

impl Deref for LoadedContent<'_> {
    type Target = Content;

    fn deref(&self) -> &Content {
        match self {
            Self::Borrowed(content) => content,
            Self::Page(root) => match &root.body {
                Body::Loaded(content) => content,
                Body::Stored(_) => unreachable!("no page consists of a single page reference"),
            },
        }
    }
}

impl PageReader {
    pub fn new(files: SegmentFiles, cache_bytes: u64) -> Self {
        let page_count = (cache_bytes / TYPICAL_LOADED_PAGE_BYTES) as usize;
        Self {
            files,
            cache: Arc::new(Cache::with_weighter(page_count, cache_bytes, ResidentBytesWeighter)),
        }
    }

    #[inline]
    pub fn load_content<'a>(&self, node: &'a Node) -> Result<LoadedContent<'a>> {
        match &node.body {
            Body::Loaded(content) => Ok(LoadedContent::Borrowed(content)),
            Body::Stored(location) => self.load_page(node, location).map(LoadedContent::Page),
        }
    }

    pub fn load_children(&self, branch: &Node) -> Result<[Arc<Node>; 2]> {
        match &*self.load_content(branch)? {
            Content::Branch { left, right } => Ok([left.clone(), right.clone()]),
            Content::Leaf { .. } => unreachable!("a node with a critical bit is a branch"),
        }
    }

    fn load_page(&self, node: &Node, location: &PageLocation) -> Result<Arc<Node>> {
        let cache_key = (location.segment_id, location.offset);
        if let Some(root) = self.cache.get(&cache_key) {
            return Ok(root);
        }
        let subtrees = read_page(&self.files, location)?.into_iter().map(|entry| match entry {
            PageEntry::Row { key, value } => Node::create_leaf(key, value),
            PageEntry::Child(reference) => Node::create_stored(reference),
        });
        let root = join_subtrees(subtrees)
            .filter(|root| root.summary.hash == node.summary.hash)
            .ok_or_else(|| create_corruption_error(location, "page hash mismatch"))?;
        self.cache.insert(cache_key, root.clone());
        Ok(root)
    }
}

/// Reads a page and verifies its checksum.
pub fn read_page(files: &SegmentFiles, location: &PageLocation) -> Result<Vec<PageEntry>> {
    let mut bytes = vec![0; location.length_bytes as usize];
    files[&location.segment_id].read_exact_at(&mut bytes, location.offset.into())?;
    if crc32fast::hash(&bytes) != location.checksum {
        return Err(create_corruption_error(location, "page checksum mismatch"));
    }
    borsh::from_slice(&bytes)
        .map_err(|_| create_corruption_error(location, "invalid page encoding"))
}

fn create_corruption_error(location: &PageLocation, reason: &'static str) -> StoreError {
    let file_name = format_segment_name(location.segment_id);
    StoreError::Corrupt { file_name, offset: location.offset.into(), reason }
}
