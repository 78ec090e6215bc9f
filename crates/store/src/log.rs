//! The write-ahead log: the format version, a checkpoint record, then one record per commit.
//!
//! Each record is synced before the next is written, so only the last one can be torn by a power
//! loss. An invalid record at the end is therefore discarded, and one anywhere else is corruption.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Disk, DiskFile, StoreError, error::Result};

pub const LOG_FILE_NAME: &str = "log";
const TEMPORARY_FILE_NAME: &str = "log.tmp";

/// The version of the log and page formats.
const FORMAT_VERSION: u32 = 1;
/// The version has no checksum, so 0 and any value above this one count as corruption.
const MAX_FORMAT_VERSION: u32 = 255;
const VERSION_BYTES: usize = size_of::<u32>();

/// A record's header: payload length, payload checksum and header checksum, as little-endian `u32`.
const HEADER_BYTES: usize = 12;

/// Only a recovery reads the log. Without its cache, the next append reuses the same memory, which takes
/// a third of the time of touching other memory on a virtual machine. That append reads one page.
const MIN_EVICTED_BYTES: usize = 256 << 10;

pub struct Log {
    file: Arc<dyn DiskFile>,
    pub length_bytes: u64,
}

impl Log {
    /// Starts a log that holds only `checkpoint`. Recovery ignores it until [`Log::activate_file`].
    pub fn create(disk: &dyn Disk, checkpoint: &impl BorshSerialize) -> Result<Log> {
        let file = disk.open_file(TEMPORARY_FILE_NAME)?;
        file.truncate(0)?;
        file.append(&FORMAT_VERSION.to_le_bytes())?;
        let mut log = Log { file, length_bytes: VERSION_BYTES as u64 };
        log.append_record(checkpoint)?;
        Ok(log)
    }

    /// Atomically and durably replaces the previous log with this one.
    pub fn activate_file(&self, disk: &dyn Disk) -> Result<()> {
        disk.rename_file(TEMPORARY_FILE_NAME, LOG_FILE_NAME)?;
        Ok(disk.sync()?)
    }

    /// Opens the existing log, discards a torn tail, and returns the checkpoint and the commits.
    pub fn recover<C: BorshDeserialize, R: BorshDeserialize>(
        disk: &dyn Disk,
    ) -> Result<(Log, C, Vec<R>)> {
        let file = disk.open_file(LOG_FILE_NAME)?;
        file.sync_and_evict()?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        validate_version(&bytes)?;

        let mut offset = VERSION_BYTES;
        let checkpoint = read_record(&bytes, &mut offset)?
            .ok_or_else(|| create_corruption_error(offset, "invalid checkpoint record"))?;
        let mut commits = Vec::new();
        while let Some(commit) = read_record(&bytes, &mut offset)? {
            commits.push(commit);
        }
        file.truncate(offset as u64)?;
        file.sync()?;
        disk.sync()?;
        Ok((Log { file, length_bytes: offset as u64 }, checkpoint, commits))
    }

    /// Appends `record` and makes it durable.
    pub fn append_record(&mut self, record: &impl BorshSerialize) -> Result<()> {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + borsh::object_length(record)?);
        bytes.resize(HEADER_BYTES, 0);
        record.serialize(&mut bytes)?;
        let (header, payload) = bytes.split_at_mut(HEADER_BYTES);
        let length = u32::try_from(payload.len()).map_err(std::io::Error::other)?;
        let checksum = crc32fast::hash(payload);
        borsh::to_writer(
            header,
            &[length, checksum, compute_header_checksum(self.length_bytes, length, checksum)],
        )?;
        self.file.append(&bytes)?;
        self.length_bytes += bytes.len() as u64;
        self.file.sync()?;
        if bytes.len() >= MIN_EVICTED_BYTES {
            self.file.evict_cache()?;
        }
        Ok(())
    }
}

fn validate_version(bytes: &[u8]) -> Result<()> {
    match bytes.first_chunk().copied().map(u32::from_le_bytes) {
        Some(FORMAT_VERSION) => Ok(()),
        Some(actual @ 1..=MAX_FORMAT_VERSION) => {
            Err(StoreError::UnsupportedVersion { actual, supported: FORMAT_VERSION })
        }
        Some(_) => Err(create_corruption_error(0, "invalid format version")),
        None => Err(create_corruption_error(0, "file is truncated or missing")),
    }
}

/// Covers the record's `offset`, so that a header copied into a row's value is not taken for one.
fn compute_header_checksum(offset: u64, length: u32, checksum: u32) -> u32 {
    crc32fast::hash([offset, length.into(), checksum.into()].map(u64::to_le_bytes).as_flattened())
}

/// Returns the payload's length and checksum if a valid header starts at `offset`.
fn parse_header(bytes: &[u8], offset: usize) -> Option<(usize, u32)> {
    let header = bytes.get(offset..offset + HEADER_BYTES)?;
    let [length, checksum, header_checksum] = borsh::from_slice(header).ok()?;
    (header_checksum == compute_header_checksum(offset as u64, length, checksum))
        .then_some((length as usize, checksum))
}

/// Decodes the record at `offset` and advances past it. Returns `None` at the end or a torn tail.
fn read_record<T: BorshDeserialize>(bytes: &[u8], offset: &mut usize) -> Result<Option<T>> {
    let start = *offset;
    let is_last = match parse_header(bytes, start) {
        Some((length, checksum)) => {
            let end = start + HEADER_BYTES + length;
            let payload = bytes.get(start + HEADER_BYTES..end);
            if let Some(payload) = payload.filter(|payload| crc32fast::hash(payload) == checksum) {
                *offset = end;
                let record = borsh::from_slice(payload);
                return record
                    .map(Some)
                    .map_err(|_| create_corruption_error(start, "invalid record encoding"));
            }
            end >= bytes.len()
        }
        None => {
            (start..bytes.len()).all(|later_offset| parse_header(bytes, later_offset).is_none())
        }
    };
    if is_last { Ok(None) } else { Err(create_corruption_error(start, "record checksum mismatch")) }
}

fn create_corruption_error(offset: usize, reason: &'static str) -> StoreError {
    StoreError::Corrupt { file_name: LOG_FILE_NAME.into(), offset: offset as u64, reason }
}
