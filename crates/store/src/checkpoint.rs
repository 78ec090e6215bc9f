//! Packs the in-memory part of trees into pages, and compacts the oldest segments.

use crate::{
    Disk,
    error::Result,
    node::{Body, Content, Node, PageLocation, PageReference, Tree, get_row_bytes},
    pages::{PageEntry, PageReader, SegmentFiles, decode_page, write_child_entry},
    rows::list_rows,
    segments::{EntryTotals, SegmentWriter},
};

/// The size below which a subtree stays in its parent's page. It exceeds the largest page
/// reference, so every page saves more space in its parent than its reference takes.
const MIN_PAGE_BYTES: usize = 384;

/// Compaction starts when the segments take more than this multiple of the live rows' size.
const MAX_SPACE_AMPLIFICATION: u64 = 3;

/// Bytes of old segments that a checkpoint may compact per byte of changed nodes. Above the space
/// limit over half of those are garbage, so this outpaces the writes and still bounds the pause.
const COMPACTION_RATE: u64 = 3;

/// Durably writes `trees`. Returns them with their pages, and the segments that are still needed.
/// The last tree is the staged state, which is far larger than the memory and so is not retained.
pub fn write_trees<const N: usize>(
    disk: &dyn Disk,
    pages: &PageReader,
    trees: [&Tree; N],
    segment_bytes: u32,
) -> Result<([Tree; N], SegmentFiles)> {
    let live_bytes = trees.into_iter().map(get_row_bytes).sum();
    let changed_bytes: u64 = trees.into_iter().flatten().map(|root| root.resident_bytes).sum();
    let first_retained_id =
        find_first_retained_segment(&pages.files, live_bytes, COMPACTION_RATE * changed_bytes)?;
    let writer = SegmentWriter::new(disk, pages.files.clone(), segment_bytes)?;
    let mut packer =
        Packer { writer, pages, entries: Vec::new(), first_retained_id, retains_content: true };
    let mut written_trees = [const { None }; N];
    for (index, (written_tree, tree)) in written_trees.iter_mut().zip(trees).enumerate() {
        packer.retains_content = index + 1 < N;
        *written_tree = tree.as_ref().map(|root| packer.write_tree(root)).transpose()?;
    }
    Ok((written_trees, packer.writer.finish()?.split_off(&first_retained_id)))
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
    /// Pages in earlier segments are written again.
    first_retained_id: u32,
    /// Whether written nodes become [`Body::Retained`].
    retains_content: bool,
}

/// The top of a subtree, whose lower parts are in pages.
struct OpenPage {
    root: Node,
    totals: EntryTotals,
}

impl Packer<'_> {
    fn write_tree(&mut self, root: &Node) -> Result<Node> {
        self.entries.clear();
        let page = self.push_subtree(root)?;
        self.write_page(page, 0)
    }

    /// Appends the entries of `node`'s top page to `entries`, writing the pages below it.
    fn push_subtree(&mut self, node: &Node) -> Result<OpenPage> {
        match &node.body {
            Body::Stored(location) => {
                let (summary, mut location) = (node.summary.clone(), *location);
                self.relocate_pages(&mut location)?;
                self.push_reference(Node::create_stored(PageReference { summary, location }))
            }
            Body::Retained(location, _) if location.oldest_segment_id >= self.first_retained_id => {
                self.push_reference(self.move_to_cache(node))
            }
            Body::Loaded(content) | Body::Retained(_, content) => self.push_content(node, content),
        }
    }

    fn push_reference(&mut self, root: Node) -> Result<OpenPage> {
        let PageReference { summary, location } = root.get_reference().expect("it has a page");
        write_child_entry(&mut self.entries, &summary, &location)?;
        Ok(OpenPage { root, totals: EntryTotals::from_child(&location) })
    }

    fn push_content(&mut self, node: &Node, content: &Content) -> Result<OpenPage> {
        match content {
            Content::Rows(bytes) => {
                self.entries.extend_from_slice(bytes);
                let root = Node::create_loaded(node.summary.clone(), content.clone());
                Ok(OpenPage { root, totals: EntryTotals::from_rows(list_rows(bytes).count()) })
            }
            Content::Branch(branch) => {
                branch.children.iter().for_each(Node::prefetch_content);
                let mut children = Vec::with_capacity(branch.children.len());
                let mut totals = EntryTotals::default();
                for child in &branch.children {
                    let start = self.entries.len();
                    let mut page = self.push_subtree(child)?;
                    if self.entries.len() - start >= MIN_PAGE_BYTES {
                        let root = self.write_page(page, start)?;
                        page = self.push_reference(root)?;
                    }
                    children.push(page.root);
                    totals = totals.add_totals(page.totals);
                }
                Ok(OpenPage { root: Node::create_branch(node.summary.hash, children), totals })
            }
        }
    }

    /// Returns the root of `page` with a page of its own. If it has none, its entries, from offset
    /// `start` on, move to a segment.
    fn write_page(&mut self, OpenPage { root, totals }: OpenPage, start: usize) -> Result<Node> {
        let Body::Loaded(content) = root.body else { return Ok(root) };
        let location = self.writer.write_page(&self.entries[start..], totals)?;
        self.entries.truncate(start);
        let body = match self.retains_content {
            true => Body::Retained(location, content),
            false => Body::Stored(location),
        };
        Ok(Node { summary: root.summary, resident_bytes: 0, body })
    }

    /// Returns `node` without retained content, which has not changed since the last checkpoint.
    fn move_to_cache(&self, node: &Node) -> Node {
        let root = match node.get_content() {
            None => return node.clone(),
            Some(rows @ Content::Rows(_)) => {
                Node::create_loaded(node.summary.clone(), rows.clone())
            }
            Some(Content::Branch(branch)) => {
                branch.prefetch_counters();
                let children = branch.children.iter().map(|child| self.move_to_cache(child));
                Node::create_branch(node.summary.hash, children.collect())
            }
        };
        let Some(reference) = node.get_reference() else { return root };
        self.pages.cache_page(&reference.location, root);
        Node::create_stored(reference)
    }

    /// Copies every page at or below `location` that is in a segment before `first_retained_id`,
    /// and its ancestors, to the newest segment.
    fn relocate_pages(&mut self, location: &mut PageLocation) -> Result<()> {
        if location.oldest_segment_id >= self.first_retained_id {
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
                    self.relocate_pages(&mut location)?;
                    write_child_entry(&mut entries, &summary, &location)?;
                    EntryTotals::from_child(&location)
                }
            });
        }
        *location = self.writer.write_page(&entries, totals)?;
        Ok(())
    }
}
