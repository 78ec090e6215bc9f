//! Packs the in-memory part of trees into pages, and compacts the oldest segments.

use crate::{
    Disk,
    error::Result,
    node::{Body, Content, Node, PageLocation, PageReference, Tree},
    pages::{PageEntry, PageReader, SegmentFiles, decode_page, write_child_entry},
    rows::list_rows,
    segments::{EntryTotals, SegmentWriter},
};

/// The size below which a subtree stays in its parent's page. It exceeds the largest page
/// reference, so every page saves more space in its parent than its reference takes.
const MIN_PAGE_BYTES: usize = 384;

/// Compaction starts when the segments take more than this multiple of the live rows' size.
const MAX_SPACE_AMPLIFICATION: u64 = 3;

/// Bytes of old segments that a checkpoint may compact per byte of changed pages. Above the space
/// limit over half of those are garbage, so this outpaces the writes and still bounds the pause.
const COMPACTION_RATE: u64 = 3;

/// Durably writes `trees`. Returns each tree's root page, and the segments that are still needed.
/// The last tree is the staged state, which is far larger than the cache and so bypasses it.
pub fn write_trees<const N: usize>(
    disk: &dyn Disk,
    pages: &PageReader,
    trees: [&Tree; N],
    segment_bytes: u32,
) -> Result<([Option<PageReference>; N], SegmentFiles)> {
    let files = &pages.files;
    let writer = SegmentWriter::new(disk, files.clone(), segment_bytes)?;
    let mut packer = Packer { writer, pages, entries: Vec::new(), is_caching: true };
    let mut roots = [const { None }; N];
    for (index, (root, tree)) in roots.iter_mut().zip(trees).enumerate() {
        packer.is_caching = index + 1 < N;
        *root = tree.as_ref().map(|node| packer.write_tree(node)).transpose()?;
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
    /// Encoded entries that are not yet in a page, in key order.
    entries: Vec<u8>,
    /// Whether written pages are cached, because changed rows are soon read.
    is_caching: bool,
}

/// The top of a subtree, whose lower parts are in pages.
struct OpenPage {
    /// The subtree as a reader would load it from these entries.
    root: Node,
    totals: EntryTotals,
}

impl Packer<'_> {
    fn write_tree(&mut self, root: &Node) -> Result<PageReference> {
        let location = match root.body {
            Body::Stored(location) => location,
            Body::Loaded(_) => {
                self.entries.clear();
                let page = self.push_subtree(root)?;
                self.write_page(page, 0)?
            }
        };
        Ok(PageReference { summary: root.summary.clone(), location })
    }

    /// Appends the entries of `node`'s top page to `entries`, writing the pages below it.
    fn push_subtree(&mut self, node: &Node) -> Result<OpenPage> {
        let totals = match &node.body {
            Body::Stored(location) => {
                write_child_entry(&mut self.entries, &node.summary, location)?;
                EntryTotals::from_child(location)
            }
            Body::Loaded(Content::Rows(bytes)) => {
                self.entries.extend_from_slice(bytes);
                EntryTotals::from_rows(list_rows(bytes).count())
            }
            Body::Loaded(Content::Branch(branch)) => {
                branch.children.iter().for_each(Node::prefetch_content);
                let mut children = Vec::with_capacity(branch.children.len());
                let mut totals = EntryTotals::default();
                for child in &branch.children {
                    let page = self.push_child(child)?;
                    children.push(page.root);
                    totals = totals.add_totals(page.totals);
                }
                let root = Node::create_branch(node.summary.hash, children);
                return Ok(OpenPage { root, totals });
            }
        };
        Ok(OpenPage { root: node.clone(), totals })
    }

    /// Appends a reference to the page of `node`, or its entries if they are too few for a page.
    fn push_child(&mut self, node: &Node) -> Result<OpenPage> {
        let start = self.entries.len();
        let page = self.push_subtree(node)?;
        if self.entries.len() - start < MIN_PAGE_BYTES {
            return Ok(page);
        }
        let location = self.write_page(page, start)?;
        self.push_subtree(&Node::create_stored(PageReference {
            summary: node.summary.clone(),
            location,
        }))
    }

    /// Moves the entries of `page`, from offset `start` on, to a segment.
    fn write_page(&mut self, page: OpenPage, start: usize) -> Result<PageLocation> {
        let location = self.writer.write_page(&self.entries[start..], page.totals)?;
        self.entries.truncate(start);
        if self.is_caching {
            self.pages.cache_page(&location, page.root);
        }
        Ok(location)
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
        let (mut entries, mut totals) = (Vec::new(), EntryTotals::default());
        for entry in decode_page(&self.writer.read_page(location)?, location)? {
            totals = totals.add_totals(match entry {
                PageEntry::EncodedRow(bytes) => {
                    entries.extend_from_slice(bytes);
                    EntryTotals::from_rows(1)
                }
                PageEntry::Child(PageReference { summary, mut location }) => {
                    self.relocate_pages(&mut location, first_retained_id)?;
                    write_child_entry(&mut entries, &summary, &location)?;
                    EntryTotals::from_child(&location)
                }
            });
        }
        *location = self.writer.write_page(&entries, totals)?;
        Ok(())
    }
}
