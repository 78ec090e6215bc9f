//! Finds and verifies the archived rows of key ranges. The caller fetches the pages that it names.

use super::{ARCHIVED_TABLE_IDS, PageReference, hash_page, split_off_pages, visit_page_rows};
use crate::tables::{ArchiveRoots, Table};
use crate::{DecodeError, Height, KeyRange, Row};
use std::cmp::Reverse;

/// The pages that the caller holds in memory at a time.
const MAX_PENDING_BYTES: usize = 32 << 20;

/// Completes the live rows of some ranges with their archived ones.
///
/// Read the live rows first and the roots afterwards. A row that a block seals in between is then
/// seen twice, and never missed.
pub struct ArchiveReader {
    /// The union of the ranges that may have archived rows, as disjoint ranges in order.
    ranges: Vec<KeyRange>,
    /// The pages that may have rows of `ranges`, and have not been handed out.
    pending_pages: Vec<PageReference>,
    /// The pages that have not been added yet.
    missing_count: usize,
    rows: Vec<(Row, Reverse<Height>)>,
}

fn has_end_before(range: &KeyRange, key: &[u8]) -> bool {
    range.end.as_deref().is_some_and(|end| end <= key)
}

fn overlaps_table(range: &KeyRange, table_id: u8) -> bool {
    range.start.first() <= Some(&table_id) && !has_end_before(range, &[table_id])
}

/// Returns whether `range` can have archived rows beside its `live_rows`.
fn needs_archive(range: &KeyRange, live_rows: &[Row]) -> bool {
    let is_single_key =
        range.end.as_ref().and_then(|end| end.strip_suffix(&[0])) == Some(&range.start);
    let is_answered =
        has_end_before(range, &range.start) || (is_single_key && live_rows.len() == 1);
    !is_answered && ARCHIVED_TABLE_IDS.iter().any(|&id| overlaps_table(range, id))
}

impl ArchiveReader {
    /// `live_rows` has the rows of each of `ranges`.
    pub fn new(ranges: &[KeyRange], live_rows: &[Vec<Row>]) -> Self {
        let ranges =
            ranges.iter().zip(live_rows).filter(|(range, rows)| needs_archive(range, rows));
        let mut ranges = Vec::from_iter(ranges.map(|(range, _)| range.clone()));
        ranges.sort_by(|left, right| left.start.cmp(&right.start));
        ranges.dedup_by(|next, merged| {
            let is_overlapping = !has_end_before(merged, &next.start);
            if is_overlapping {
                merged.end = merged.end.take().zip(next.end.take()).map(|(a, b)| a.max(b));
            }
            is_overlapping
        });
        Self { ranges, pending_pages: Vec::new(), missing_count: 0, rows: Vec::new() }
    }

    /// Returns the ranges of the live state whose rows [`Self::add_roots`] needs.
    pub fn list_root_ranges(&self) -> Vec<KeyRange> {
        let is_read = |&&id: &&u8| self.ranges.iter().any(|range| overlaps_table(range, id));
        ARCHIVED_TABLE_IDS.iter().filter(is_read).map(ArchiveRoots::get_prefix_range).collect()
    }

    pub fn add_roots(&mut self, rows: &[Row]) -> Result<(), DecodeError> {
        rows.iter()
            .try_for_each(|row| ArchiveRoots::decode_row(row).map(|row| self.add_references(row.1)))
    }

    /// Queues those of the proven `references` that may have rows of the ranges.
    pub fn add_references(&mut self, references: impl IntoIterator<Item = PageReference>) {
        for reference in references {
            let ranges = skip_ranges_before(&self.ranges, &reference.first_key);
            if ranges.first().is_some_and(|range| range.start <= reference.last_key) {
                self.missing_count += 1;
                self.pending_pages.push(reference);
            }
        }
    }

    /// Returns the next pages to pass to [`Self::add_page`], or none at the end.
    pub fn take_pending_pages(&mut self) -> Vec<PageReference> {
        split_off_pages(&mut self.pending_pages, usize::MAX, MAX_PENDING_BYTES)
    }

    /// Verifies that `bytes` are the page of `reference`, and reads it.
    pub fn add_page(&mut self, reference: &PageReference, bytes: &[u8]) -> Result<(), DecodeError> {
        if hash_page(bytes) != reference.hash {
            return Err(DecodeError(format!("archive page {} has another hash", reference.hash)));
        }
        self.add_references(reference.list_children(bytes)?);
        if reference.level == 0 {
            let mut ranges = &self.ranges[..];
            visit_page_rows(bytes, |key, value| {
                ranges = skip_ranges_before(ranges, key);
                if ranges.first().is_some_and(|range| range.start.as_slice() <= key) {
                    self.rows.push(((key.to_vec(), value.to_vec()), Reverse(reference.height)));
                }
            })?;
        }
        self.missing_count -= 1;
        Ok(())
    }

    /// Discards the rows so far that the caller does not need.
    pub fn retain_rows(&mut self, is_needed: impl Fn(&Row) -> bool) {
        self.rows.retain(|(row, _)| is_needed(row));
    }

    /// Adds the archived rows to the `live_rows` of the `ranges` that [`Self::new`] has received.
    /// Panics unless every page has been added.
    pub fn merge_rows(mut self, ranges: &[KeyRange], live_rows: &mut [Vec<Row>]) {
        assert_eq!(self.missing_count, 0, "a page of the archive has not been read");
        self.rows.sort_by(|left, right| (&left.0.0, left.1).cmp(&(&right.0.0, right.1)));
        for (range, rows) in ranges.iter().zip(live_rows) {
            let start = self.rows.partition_point(|(row, _)| row.0 < range.start);
            let archived = self.rows[start..].iter().take_while(|(row, _)| range.contains(&row.0));
            let live_count = rows.len();
            rows.extend(archived.map(|(row, _)| row.clone()));
            if rows.len() > live_count {
                // The sort is stable, so each key keeps its live row or else that of the latest page.
                rows.sort_by(|left, right| left.0.cmp(&right.0));
                rows.dedup_by(|next, first| next.0 == first.0);
            }
        }
    }
}

/// Returns the disjoint and ordered `ranges` from the first one that ends after `key`.
fn skip_ranges_before<'a>(ranges: &'a [KeyRange], key: &[u8]) -> &'a [KeyRange] {
    // The keys of a page skip few ranges each, so a binary search over all of them would dominate a read.
    let (mut start, mut length) = (0, 1);
    while ranges.get(start + length - 1).is_some_and(|range| has_end_before(range, key)) {
        (start, length) = (start + length, 2 * length);
    }
    let candidates = &ranges[start..ranges.len().min(start + length - 1)];
    &ranges[start + candidates.partition_point(|range| has_end_before(range, key))..]
}
