//! Packs the in-memory part of trees into pages, and compacts the oldest segments.

use crate::{
    Disk,
    error::Result,
    node::{Body, Content, Node, PageLocation, PageReference, Tree},
    pages::{PageEntry, PageReader, SegmentFiles},
    segments::SegmentWriter,
};

/// The size above which a subtree is split into several pages. Changing one row rewrites its whole
/// page, and reading one hashes its whole page, so pages are small (journal/state-tree.md).
const MAX_PAGE_BYTES: u64 = 1024;

/// The size below which a subtree stays in its parent's page. It exceeds the largest page
/// reference, so every page saves more space in its parent than its reference takes.
const MIN_PAGE_BYTES: u64 = 384;

/// Compaction starts when the segments take more than this multiple of the live rows' size.
const MAX_SPACE_AMPLIFICATION: u64 = 3;

/// Bytes of old segments that a checkpoint may compact per byte of changed pages. Above the space
/// limit over half of those are garbage, so this outpaces the writes and still bounds the pause.
const COMPACTION_RATE: u64 = 3;

/// Durably writes `trees`. Returns each tree's root page, and the segments that are still needed.
pub fn write_trees<const N: usize>(
    disk: &dyn Disk,
    pages: &PageReader,
    trees: [&Tree; N],
    segment_bytes: u32,
) -> Result<([Option<PageReference>; N], SegmentFiles)> {
    let files = &pages.files;
    let writer = SegmentWriter::new(disk, files.clone(), segment_bytes)?;
    let mut packer = Packer { writer, pages, entries: Vec::new() };
    let mut roots = [const { None }; N];
    for (root, tree) in roots.iter_mut().zip(trees) {
        *root = tree.as_deref().map(|node| packer.write_tree(node)).transpose()?;
    }

    let live_bytes = roots.iter().flatten().map(|root| root.summary.row_bytes).sum();
    let budget_bytes = COMPACTION_RATE * packer.writer.written_bytes;
    let first_retained_id = find_first_retained_segment(files, live_bytes, budget_bytes)?;
    for root in roots.iter_mut().flatten() {
        packer.relocate_pages(&mut root.location, first_retained_id)?;
    }
    Ok((roots, packer.writer.finish()?.split_off(&first_retained_id)))
}

/// Chooses how many of the oldest segments to compact. The newest one is always retained.
fn find_first_retained_segment(
    files: &SegmentFiles,
    live_bytes: u64,
    budget_bytes: u64,
) -> Result<u32> {
    let lengths =
        files.values().map(|file| file.get_length()).collect::<std::io::Result<Vec<u64>>>()?;
    let excess_bytes =
        lengths.iter().sum::<u64>().saturating_sub(MAX_SPACE_AMPLIFICATION * live_bytes);
    let (mut first_retained_id, mut compacted_bytes) = (0, 0);
    for (&segment_id, length) in files.keys().zip(lengths) {
        first_retained_id = segment_id;
        if compacted_bytes >= excess_bytes.min(budget_bytes) {
            break;
        }
        compacted_bytes += length;
    }
    Ok(first_retained_id)
}

struct Packer<'a> {
    writer: SegmentWriter<'a>,
    pages: &'a PageReader,
    /// Entries that are not yet in a page, in key order.
    entries: Vec<PageEntry>,
}

impl Packer<'_> {
    fn write_tree(&mut self, root: &Node) -> Result<PageReference> {
        let location = match root.body {
            Body::Stored(location) => location,
            Body::Loaded(_) => {
                self.push_subtree(root)?;
                self.write_entries(0..self.entries.len())?
            }
        };
        Ok(PageReference { summary: root.summary.clone(), location })
    }

    /// Appends the entries of `node`'s top page to `entries`, writing the pages below it.
    /// Returns the encoded size of the appended entries.
    fn push_subtree(&mut self, node: &Node) -> Result<u64> {
        let start = self.entries.len();
        let (left, right) = match &node.body {
            Body::Stored(location) => return self.insert_reference(start, node, *location),
            Body::Loaded(Content::Leaf { value }) => {
                self.entries.push(PageEntry::Row {
                    key: node.summary.first_key.clone(),
                    value: value.clone(),
                });
                return Ok(node.summary.row_bytes);
            }
            Body::Loaded(Content::Branch { left, right }) => (left, right),
        };
        let left_bytes = self.push_subtree(left)?;
        let middle = self.entries.len();
        let right_bytes = self.push_subtree(right)?;
        if left_bytes + right_bytes <= MAX_PAGE_BYTES {
            return Ok(left_bytes + right_bytes);
        }
        // The right child goes first, so that the left child's indexes stay valid.
        let right_bytes = self.split_off_page(right, middle..self.entries.len(), right_bytes)?;
        Ok(self.split_off_page(left, start..middle, left_bytes)? + right_bytes)
    }

    /// Moves `node`'s entries, at `indexes` and of `size_bytes`, to a page of their own unless they
    /// are too few. Returns the size of what remains in their position.
    fn split_off_page(
        &mut self,
        node: &Node,
        indexes: std::ops::Range<usize>,
        size_bytes: u64,
    ) -> Result<u64> {
        if size_bytes < MIN_PAGE_BYTES {
            return Ok(size_bytes);
        }
        let location = self.write_entries(indexes.clone())?;
        self.insert_reference(indexes.start, node, location)
    }

    /// Moves the entries at `indexes` to a page. It is cached, because changed rows are soon read.
    fn write_entries(&mut self, indexes: std::ops::Range<usize>) -> Result<PageLocation> {
        let location = self.writer.write_page(self.entries.drain(indexes).as_slice())?;
        self.pages.cache_page(&location, self.writer.get_latest_page(&location));
        Ok(location)
    }

    fn insert_reference(
        &mut self,
        index: usize,
        node: &Node,
        location: PageLocation,
    ) -> Result<u64> {
        let entry = PageEntry::Child(PageReference { summary: node.summary.clone(), location });
        let size_bytes = borsh::object_length(&entry)? as u64;
        self.entries.insert(index, entry);
        Ok(size_bytes)
    }

    /// Copies every page at or below `location` that is in a segment before `first_retained_id`,
    /// and its ancestors, to the newest segment.
    fn relocate_pages(
        &mut self,
        location: &mut PageLocation,
        first_retained_id: u32,
    ) -> Result<()> {
        if location.oldest_segment_id >= first_retained_id {
            return Ok(());
        }
        let mut entries = self.writer.read_page(location)?;
        for entry in &mut entries {
            if let PageEntry::Child(child) = entry {
                self.relocate_pages(&mut child.location, first_retained_id)?;
            }
        }
        *location = self.writer.write_page(&entries)?;
        Ok(())
    }
}
