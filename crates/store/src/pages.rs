//! The page format, and reading pages through a bounded cache.
//!
//! A page holds one subtree as a list of entries in key order: rows, and references to other pages.
//! Branches and hashes are not stored. They are recomputed when the page is loaded, so every value
//! that the store returns has been checked against the state root.
//!
//! A page's nodes take about five times the memory of its bytes. So the main cache holds the bytes
//! of checked pages, which point reads search directly, and a small one holds nodes for scans and
//! proofs (journal/block-execution.md).

use std::{collections::BTreeMap, io, ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::Hash;
use quick_cache::{Weighter, sync::Cache};

use crate::{
    DiskFile, StoreError,
    error::Result,
    node::{Body, Content, Node, PageLocation, PageReference, find_critical_bit, join_subtrees},
};

/// The typical size of a page. It only sizes the caches' indexes.
const TYPICAL_PAGE_BYTES: u64 = 1024;
/// The memory of a cache entry and its allocation's header.
const CACHE_ENTRY_BYTES: u64 = 96;
/// The node cache gets one part in this many of the cache memory.
const NODE_CACHE_DIVISOR: u64 = 8;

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

/// What a point read needs of a [`PageEntry`] besides its first key, borrowed from the page.
enum EntryView<'a> {
    Row { value: &'a [u8] },
    Child { hash: Hash, critical_bit: u16, location: PageLocation },
}

/// A segment id and an offset.
type CacheKey = (u32, u32);
type PageCache<T> = Cache<CacheKey, Arc<T>, ResidentBytesWeighter>;

#[derive(Clone)]
struct ResidentBytesWeighter;

impl Weighter<CacheKey, Arc<Node>> for ResidentBytesWeighter {
    fn weight(&self, _: &CacheKey, node: &Arc<Node>) -> u64 {
        node.resident_bytes
    }
}

impl Weighter<CacheKey, Arc<[u8]>> for ResidentBytesWeighter {
    fn weight(&self, _: &CacheKey, bytes: &Arc<[u8]>) -> u64 {
        bytes.len() as u64 + CACHE_ENTRY_BYTES
    }
}

/// Reads the pages of one checkpoint. It keeps their files open, so it outlives their deletion.
#[derive(Clone)]
pub struct PageReader {
    pub files: SegmentFiles,
    /// Pages that were checked against their hash or encoded from nodes. All checkpoints share both caches.
    byte_cache: Arc<PageCache<[u8]>>,
    node_cache: Arc<PageCache<Node>>,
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
        let node_bytes = cache_bytes / NODE_CACHE_DIVISOR;
        Self {
            files,
            byte_cache: create_cache(cache_bytes - node_bytes),
            node_cache: create_cache(node_bytes),
        }
    }

    /// Caches a page that was just encoded from nodes.
    pub fn cache_page(&self, location: &PageLocation, bytes: &[u8]) {
        self.byte_cache.insert(get_cache_key(location), bytes.into());
    }

    /// Evicts the page of a node that the latest state no longer has.
    pub fn evict_page(&self, node: &Node) {
        if let Body::Stored(location) = &node.body {
            self.byte_cache.remove(&get_cache_key(location));
            self.node_cache.remove(&get_cache_key(location));
        }
    }

    /// Returns the value of `key` in the subtree with `hash` that is stored at `location`.
    pub fn find_value(
        &self,
        hash: &Hash,
        location: &PageLocation,
        key: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        let bytes = match self.byte_cache.get(&get_cache_key(location)) {
            Some(bytes) => bytes,
            None => self.read_checked_page(hash, location)?.0,
        };
        match find_entry(&bytes, key).map_err(|_| create_encoding_error(location))? {
            Some((row_key, EntryView::Row { value })) if row_key == key => Ok(Some(value.to_vec())),
            Some((first_key, EntryView::Child { hash, critical_bit, location }))
                if find_critical_bit(first_key, key) >= critical_bit =>
            {
                self.find_value(&hash, &location, key)
            }
            _ => Ok(None),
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
        let (cache_key, hash) = (get_cache_key(location), &node.summary.hash);
        if let Some(root) = self.node_cache.get(&cache_key) {
            return Ok(root);
        }
        let root = match self.byte_cache.get(&cache_key) {
            Some(bytes) => build_nodes(&bytes, hash, location)?,
            None => self.read_checked_page(hash, location)?.1,
        };
        self.node_cache.insert(cache_key, root.clone());
        Ok(root)
    }

    fn read_checked_page(
        &self,
        hash: &Hash,
        location: &PageLocation,
    ) -> Result<(Arc<[u8]>, Arc<Node>)> {
        let bytes: Arc<[u8]> = read_page_bytes(&self.files, location)?.into();
        let root = build_nodes(&bytes, hash, location)?;
        self.byte_cache.insert(get_cache_key(location), bytes.clone());
        Ok((bytes, root))
    }
}

fn create_cache<T: ?Sized>(capacity_bytes: u64) -> Arc<PageCache<T>>
where
    ResidentBytesWeighter: Weighter<CacheKey, Arc<T>>,
{
    let page_count = (capacity_bytes / TYPICAL_PAGE_BYTES) as usize;
    Arc::new(Cache::with_weighter(page_count, capacity_bytes, ResidentBytesWeighter))
}

fn get_cache_key(location: &PageLocation) -> CacheKey {
    (location.segment_id, location.offset)
}

/// Builds the subtree of a page, and checks that it has `hash`.
fn build_nodes(bytes: &[u8], hash: &Hash, location: &PageLocation) -> Result<Arc<Node>> {
    let subtrees = decode_page(bytes, location)?.into_iter().map(|entry| match entry {
        PageEntry::Row { key, value } => Node::create_leaf(key, value),
        PageEntry::Child(reference) => Node::create_stored(reference),
    });
    join_subtrees(subtrees)
        .filter(|root| root.summary.hash == *hash)
        .ok_or_else(|| create_corruption_error(location, "page hash mismatch"))
}

/// Returns the last entry of `page` whose first key is at most `key`, with that first key.
fn find_entry<'a>(mut page: &'a [u8], key: &[u8]) -> io::Result<Option<(&'a [u8], EntryView<'a>)>> {
    let (input, mut found) = (&mut page, None);
    for _ in 0..u32::deserialize(input)? {
        let is_child = bool::deserialize(input)?;
        let entry = if is_child {
            let (hash, first_key) = (Hash::deserialize(input)?, read_slice(input)?);
            let (critical_bit, _row_bytes, location) = <(u16, u64, _)>::deserialize(input)?;
            (first_key, EntryView::Child { hash, critical_bit, location })
        } else {
            (read_slice(input)?, EntryView::Row { value: read_slice(input)? })
        };
        if entry.0 > key {
            break;
        }
        found = Some(entry);
    }
    Ok(found)
}

fn read_slice<'a>(input: &mut &'a [u8]) -> io::Result<&'a [u8]> {
    let length = u32::deserialize(input)? as usize;
    input.split_off(..length).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

/// Reads a page and verifies its checksum.
pub fn read_page(files: &SegmentFiles, location: &PageLocation) -> Result<Vec<PageEntry>> {
    decode_page(&read_page_bytes(files, location)?, location)
}

fn read_page_bytes(files: &SegmentFiles, location: &PageLocation) -> Result<Vec<u8>> {
    let mut bytes = vec![0; location.length_bytes as usize];
    files[&location.segment_id].read_exact_at(&mut bytes, location.offset.into())?;
    if crc32fast::hash(&bytes) != location.checksum {
        return Err(create_corruption_error(location, "page checksum mismatch"));
    }
    Ok(bytes)
}

fn decode_page(bytes: &[u8], location: &PageLocation) -> Result<Vec<PageEntry>> {
    borsh::from_slice(bytes).map_err(|_| create_encoding_error(location))
}

fn create_encoding_error(location: &PageLocation) -> StoreError {
    create_corruption_error(location, "invalid page encoding")
}

fn create_corruption_error(location: &PageLocation, reason: &'static str) -> StoreError {
    let file_name = format_segment_name(location.segment_id);
    StoreError::Corrupt { file_name, offset: location.offset.into(), reason }
}
