//! Segment files: append-only sequences of pages, created and deleted in id order.

use std::collections::BTreeMap;

use crate::{
    Disk, StoreError,
    error::Result,
    node::PageLocation,
    pages::{SEGMENT_FILE_PREFIX, SegmentFiles, format_segment_name, read_page},
};

const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// The length in bytes of each segment of a checkpoint, by id.
pub type SegmentLengths = BTreeMap<u32, u64>;

/// Opens the segments in `lengths`, and discards whatever an interrupted checkpoint left behind.
pub fn open_segments(disk: &dyn Disk, lengths: &SegmentLengths) -> Result<SegmentFiles> {
    let mut files = SegmentFiles::new();
    for (&segment_id, &expected_length) in lengths {
        let file_name = format_segment_name(segment_id);
        let file = disk.open_file(&file_name)?;
        let length = file.get_length()?;
        if length < expected_length {
            return Err(StoreError::Corrupt {
                file_name,
                offset: length,
                reason: "file is truncated or missing",
            });
        }
        if length > expected_length {
            file.truncate(expected_length)?;
        }
        files.insert(segment_id, file);
    }
    remove_unlisted_segments(disk, &files)?;
    Ok(files)
}

/// Deletes every segment file that is not in `files`.
pub fn remove_unlisted_segments(disk: &dyn Disk, files: &SegmentFiles) -> Result<()> {
    for name in disk.list_files()? {
        let segment_id = name.strip_prefix(SEGMENT_FILE_PREFIX).and_then(|id| id.parse().ok());
        if segment_id.is_some_and(|segment_id| !files.contains_key(&segment_id)) {
            disk.remove_file(&name)?;
        }
    }
    Ok(())
}

/// What a page's header and location need of its entries.
#[derive(Clone, Copy, Default)]
pub struct EntryTotals {
    count: u32,
    /// The oldest segment that the references among them depend on.
    oldest_segment_id: Option<u32>,
}

impl EntryTotals {
    pub fn from_rows(row_count: usize) -> Self {
        Self { count: row_count as u32, oldest_segment_id: None }
    }

    pub fn from_child(location: &PageLocation) -> Self {
        Self { count: 1, oldest_segment_id: Some(location.oldest_segment_id) }
    }

    pub fn add_totals(self, other: Self) -> Self {
        let oldest_segment_id =
            self.oldest_segment_id.into_iter().chain(other.oldest_segment_id).min();
        Self { count: self.count + other.count, oldest_segment_id }
    }
}

/// Appends pages to the newest segment, and starts another when that reaches `segment_bytes`.
pub struct SegmentWriter<'a> {
    disk: &'a dyn Disk,
    segment_bytes: u32,
    files: SegmentFiles,
    /// The segment being written, and its length including `buffer`.
    segment_id: u32,
    offset: u32,
    buffer: Vec<u8>,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(disk: &'a dyn Disk, mut files: SegmentFiles, segment_bytes: u32) -> Result<Self> {
        let (segment_id, offset) = match files.last_key_value() {
            Some((&segment_id, file)) => (segment_id, file.get_length()? as u32),
            None => {
                files.insert(0, disk.open_file(&format_segment_name(0))?);
                (0, 0)
            }
        };
        Ok(Self { disk, segment_bytes, files, segment_id, offset, buffer: Vec::new() })
    }

    /// Writes the page of the encoded `entries` that `totals` describes.
    pub fn write_page(&mut self, entries: &[u8], totals: EntryTotals) -> Result<PageLocation> {
        if self.offset >= self.segment_bytes {
            self.sync_segment()?;
            (self.segment_id, self.offset) = (self.segment_id + 1, 0);
            self.files.insert(
                self.segment_id,
                self.disk.open_file(&format_segment_name(self.segment_id))?,
            );
        } else if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.flush_buffer()?;
        }
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&totals.count.to_le_bytes());
        self.buffer.extend_from_slice(entries);
        let page = &self.buffer[start..];
        let location = PageLocation {
            segment_id: self.segment_id,
            offset: self.offset,
            length_bytes: page.len() as u32,
            checksum: crc32fast::hash(page),
            oldest_segment_id: totals.oldest_segment_id.unwrap_or(self.segment_id),
        };
        self.offset += location.length_bytes;
        Ok(location)
    }

    /// Reads any page, including one that is still buffered.
    pub fn read_page(&mut self, location: &PageLocation) -> Result<Vec<u8>> {
        if (location.segment_id, location.offset)
            >= (self.segment_id, self.offset - self.buffer.len() as u32)
        {
            self.flush_buffer()?;
        }
        read_page(&self.files, location)
    }

    /// Makes all written pages durable, and returns the old and new segments.
    pub fn finish(mut self) -> Result<SegmentFiles> {
        self.sync_segment()?;
        self.disk.sync()?;
        Ok(self.files)
    }

    fn flush_buffer(&mut self) -> Result<()> {
        self.files[&self.segment_id].append(&self.buffer)?;
        self.buffer.clear();
        Ok(())
    }

    fn sync_segment(&mut self) -> Result<()> {
        self.flush_buffer()?;
        Ok(self.files[&self.segment_id].sync()?)
    }
}
