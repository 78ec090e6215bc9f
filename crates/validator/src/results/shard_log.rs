//! Shards in append-only segment files, with one sync for all that arrived since the last.
//!
//! A segment is a `.shards` file of payloads and an `.index` file of fixed-size entries. An entry
//! is written only after its payload is durable, so opening reads just the indexes, and a torn
//! entry only loses a shard that was never acknowledged. Each start begins a new segment.
//!
//! Appends use a descriptor and reads use the name, so each sync and read checks that the file of
//! that name has the expected length. A damaged index is restored from memory.

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_store::{Disk, DiskFile, FileVersion};
use gerdt_types::{data::FIRST_DATA_NUMBER, decode, encode, storage::EncodingNumber};
use parking_lot::Mutex;
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::Range, sync::Arc};

/// Starts every file name. Files of another version are ignored, and their shards are repaired.
const FILE_PREFIX: &str = "v1-";
/// Expired shards free their space a segment at a time.
const SEGMENT_BYTES: u64 = 64 << 20;
const ENTRY_BODY_BYTES: usize = 26;
const CHECKSUM_BYTES: usize = 6;
const ENTRY_BYTES: usize = ENTRY_BODY_BYTES + CHECKSUM_BYTES;

/// An encoding and a shard index.
pub type ShardKey = (EncodingNumber, u16);
type Entry = (ShardKey, Location);
type OpenShard = (ShardKey, Location, Arc<dyn DiskFile>);

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Location {
    segment_number: u32,
    offset: u64,
    length_bytes: u32,
}

impl Location {
    fn get_end_offset(&self) -> u64 {
        self.offset + u64::from(self.length_bytes)
    }
}

#[derive(Default)]
struct Segment {
    /// From its lowest encoding to past its highest.
    numbers: Range<EncodingNumber>,
    /// The expected length of its payload file.
    length_bytes: u64,
    /// That length at the latest check of the file.
    checked_bytes: u64,
    /// The versions of its files, or `None` if they may hold a write by another process.
    payload_version: Option<FileVersion>,
    index_version: Option<FileVersion>,
    /// Present until its index has been read: the checks since the start. It may hold any shard.
    unread_check_count: Option<u64>,
}

impl Segment {
    fn include_number(&mut self, number: EncodingNumber) {
        let Range { start, end } = self.numbers;
        self.numbers = if start == end { number } else { start.min(number) }..end.max(number + 1);
    }
}

/// The segment that receives appends.
struct OpenSegment {
    number: u32,
    payload_file: Arc<dyn DiskFile>,
}

#[derive(Default)]
struct LogState {
    durable: BTreeMap<ShardKey, Location>,
    unsynced: BTreeMap<ShardKey, Location>,
    /// The encodings that have lost a shard since [`ShardLog::take_damaged_numbers`].
    damaged_numbers: BTreeSet<EncodingNumber>,
    segments: BTreeMap<u32, Segment>,
    /// By whether it receives data. That never expires, so it must not keep expired results on disk.
    open_segments: BTreeMap<bool, OpenSegment>,
    /// The segments that `unsynced` refers to. A sync must use the descriptor that wrote.
    unsynced_files: BTreeMap<u32, Arc<dyn DiskFile>>,
    next_segment_number: u32,
}

impl LogState {
    /// Opens the payload file of a segment by its name. If it was truncated or deleted, this closes
    /// the segment and forgets the shards that it may have lost.
    fn check_segment(&mut self, disk: &dyn Disk, number: u32) -> io::Result<Arc<dyn DiskFile>> {
        let file = disk.open_file(&get_payload_name(number))?;
        let (actual_bytes, segment) =
            (file.get_length()?, self.segments.entry(number).or_default());
        let Segment { length_bytes, checked_bytes, .. } = *segment;
        (segment.length_bytes, segment.checked_bytes) = (actual_bytes, actual_bytes);
        if actual_bytes != length_bytes {
            tracing::warn!(number, actual_bytes, length_bytes, "a shard file has the wrong length");
            // Every append since the latest check may have followed the truncation.
            let intact_bytes =
                actual_bytes.saturating_sub(length_bytes - checked_bytes).min(checked_bytes);
            let is_lost = |_: &ShardKey, location: &mut Location| {
                location.segment_number == number && location.get_end_offset() > intact_bytes
            };
            for shards in [&mut self.durable, &mut self.unsynced] {
                self.damaged_numbers.extend(shards.extract_if(.., is_lost).map(|(key, _)| key.0));
            }
            self.open_segments.retain(|_, segment| segment.number != number);
        }
        Ok(file)
    }

    /// Adds the entries of a segment's index. A later copy of a shard replaces an earlier one.
    fn add_index_entries(&mut self, segment_number: u32, entries: Vec<Entry>) {
        let segment = self.segments.entry(segment_number).or_default();
        segment.unread_check_count = None;
        for (key, location) in entries {
            if location.get_end_offset() <= segment.length_bytes {
                segment.include_number(key.0);
                let known = self.durable.entry(key).or_insert(location);
                if known.segment_number <= segment_number {
                    *known = location;
                }
            }
        }
    }

    /// Returns those of `shards` that are in the existing segment `segment_number`.
    fn list_segment_entries(
        &self,
        shards: &BTreeMap<ShardKey, Location>,
        segment_number: u32,
    ) -> impl Iterator<Item = Entry> {
        let numbers = &self.segments[&segment_number].numbers;
        (shards.range((numbers.start, 0)..(numbers.end, 0)))
            .map(|(&key, &location)| (key, location))
            .filter(move |(_, location)| location.segment_number == segment_number)
    }

    /// Abandons every unsynced byte. A repeated sync would succeed without writing them.
    fn discard_unsynced_shards(&mut self) {
        self.damaged_numbers.extend(std::mem::take(&mut self.unsynced).keys().map(|key| key.0));
        self.unsynced_files.clear();
        self.open_segments.clear();
    }
}

/// The shards of one validator. It does not interpret or check their payloads.
pub struct ShardLog {
    disk: Arc<dyn Disk>,
    state: Mutex<LogState>,
    /// Orders syncs and pruning, which do their I/O without holding `state`.
    maintenance_lock: Mutex<()>,
}

fn get_payload_name(segment_number: u32) -> String {
    format!("{FILE_PREFIX}{segment_number:010}.shards")
}

fn get_index_name(segment_number: u32) -> String {
    format!("{FILE_PREFIX}{segment_number:010}.index")
}

fn encode_entry(entry: &(ShardKey, Location)) -> Vec<u8> {
    let body = encode(entry);
    [&body, &gerdt_types::storage::hash_stored_bytes(&body).0[..CHECKSUM_BYTES]].concat()
}

fn decode_entry(bytes: &[u8]) -> Option<(ShardKey, Location)> {
    decode(&bytes[..ENTRY_BODY_BYTES]).ok().filter(|entry| encode_entry(entry) == bytes)
}

/// Appends `bytes`, and returns the new version unless the file was not at `expected_version`.
fn append_to_version(
    file: &dyn DiskFile,
    expected_version: Option<FileVersion>,
    bytes: &[u8],
) -> io::Result<Option<FileVersion>> {
    let is_expected = Some(file.get_version()?) == expected_version;
    file.append(bytes)?;
    is_expected.then(|| file.get_version()).transpose()
}

/// Returns the content of the file `name`.
fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_file(name)?;
    let mut bytes = vec![0; file.get_length()? as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

/// Returns the intact entries of a segment's index, or `None` if the device cannot read it.
fn read_index(disk: &dyn Disk, segment_number: u32) -> io::Result<Option<Vec<Entry>>> {
    let name = get_index_name(segment_number);
    disk.open_file(&name)?.sync_and_evict()?;
    match read_file(disk, &name) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
            tracing::warn!(name, %error, "cannot read a shard index");
            Ok(None)
        }
        bytes => Ok(Some(bytes?.chunks_exact(ENTRY_BYTES).filter_map(decode_entry).collect())),
    }
}

/// Deletes the file `name`, unless it is absent.
pub fn remove_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

impl ShardLog {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let parse_name =
            |name: &String| name.strip_prefix(FILE_PREFIX)?.split_once('.')?.0.parse().ok();
        let names = disk.list_files()?;
        let mut state = LogState::default();
        for segment_number in BTreeSet::from_iter(names.iter().filter_map(parse_name)) {
            let payload_file = disk.open_file(&get_payload_name(segment_number))?;
            let length_bytes = payload_file.get_length()?;
            let segment = Segment {
                numbers: 0..0,
                length_bytes,
                checked_bytes: length_bytes,
                payload_version: Some(payload_file.get_version()?),
                index_version: Some(
                    disk.open_file(&get_index_name(segment_number))?.get_version()?,
                ),
                unread_check_count: Some(0),
            };
            state.segments.insert(segment_number, segment);
            if let Some(entries) = read_index(&*disk, segment_number)? {
                state.add_index_entries(segment_number, entries);
            }
            state.next_segment_number = segment_number + 1;
        }
        Ok(Self { disk, state: state.into(), maintenance_lock: Mutex::default() })
    }

    /// Returns whether the shard is present, durable or not.
    pub fn has_shard(&self, key: ShardKey) -> bool {
        let state = self.state.lock();
        state.durable.contains_key(&key) || state.unsynced.contains_key(&key)
    }

    /// Returns the shards of encoding `number` that would survive a power loss.
    pub fn list_durable_indexes(&self, number: EncodingNumber) -> Vec<u16> {
        self.state
            .lock()
            .durable
            .range((number, 0)..=(number, u16::MAX))
            .map(|(key, _)| key.1)
            .collect()
    }

    /// Appends `payload` unless the shard is present.
    pub fn append_shard(&self, key: ShardKey, payload: &[u8]) -> io::Result<()> {
        let state = &mut *self.state.lock();
        if state.durable.contains_key(&key) || state.unsynced.contains_key(&key) {
            return Ok(());
        }
        // After a failed append the segment's length is unknown, so it is not put back.
        let has_capacity =
            |open: &OpenSegment| state.segments[&open.number].length_bytes < SEGMENT_BYTES;
        let is_data = key.0 >= FIRST_DATA_NUMBER;
        let open_segment = match state.open_segments.remove(&is_data).filter(has_capacity) {
            Some(open_segment) => open_segment,
            None => {
                let number = state.next_segment_number;
                state.next_segment_number += 1;
                let payload_file = self.disk.open_file(&get_payload_name(number))?;
                let payload_version = Some(payload_file.get_version()?);
                state.segments.insert(number, Segment { payload_version, ..Segment::default() });
                OpenSegment { number, payload_file }
            }
        };
        let (segment_number, length_bytes) = (open_segment.number, payload.len() as u32);
        let segment = state.segments.entry(segment_number).or_default();
        segment.include_number(key.0);
        segment.payload_version =
            append_to_version(&*open_segment.payload_file, segment.payload_version, payload)?;
        let location = Location { segment_number, offset: segment.length_bytes, length_bytes };
        segment.length_bytes = location.get_end_offset();
        state.unsynced.insert(key, location);
        state.unsynced_files.insert(segment_number, open_segment.payload_file.clone());
        state.open_segments.insert(is_data, open_segment);
        Ok(())
    }

    /// Makes every appended shard durable, or else forgets it. Appends continue meanwhile.
    pub fn sync_shards(&self) -> io::Result<()> {
        let _guard = self.maintenance_lock.lock();
        self.write_index_entries().inspect_err(|_| self.state.lock().discard_unsynced_shards())
    }

    /// Syncs the unsynced payloads, and then appends and syncs their entries.
    fn write_index_entries(&self) -> io::Result<()> {
        let (mut entries, files) = {
            let mut state = self.state.lock();
            (Vec::from_iter(state.unsynced.clone()), std::mem::take(&mut state.unsynced_files))
        };
        for (segment_number, payload_file) in files {
            payload_file.sync()?;
            // Shards are rarely read. Cached, they would displace the state's pages, and every
            // append would pay for the first touch of new memory.
            payload_file.evict_cache()?;
            {
                let mut state = self.state.lock();
                state.check_segment(&*self.disk, segment_number)?;
                entries.retain(|(key, location)| state.unsynced.get(key) == Some(location));
            }
            self.append_entries(segment_number, &entries)?;
        }
        let mut state = self.state.lock();
        for (key, location) in entries {
            if state.unsynced.get(&key) == Some(&location) {
                state.unsynced.remove(&key);
                state.durable.insert(key, location);
            }
        }
        Ok(())
    }

    /// Appends and syncs those of `entries` that belong to the segment.
    fn append_entries(&self, segment_number: u32, entries: &[Entry]) -> io::Result<()> {
        let index_file = self.disk.open_file(&get_index_name(segment_number))?;
        let index_bytes = index_file.get_length()?;
        if index_bytes == 0 {
            self.disk.sync()?;
        } else if !index_bytes.is_multiple_of(ENTRY_BYTES as u64) {
            index_file.truncate(index_bytes - index_bytes % ENTRY_BYTES as u64)?;
        }
        let own_entries = entries.iter().filter(|entry| entry.1.segment_number == segment_number);
        let bytes = Vec::from_iter(own_entries.flat_map(encode_entry));
        let version = self.state.lock().segments.entry(segment_number).or_default().index_version;
        let version = append_to_version(&*index_file, version, &bytes)?;
        self.state.lock().segments.entry(segment_number).or_default().index_version = version;
        index_file.sync()
    }

    /// Returns the key, location and payload file of every shard of encoding `number`.
    fn open_shards(&self, number: EncodingNumber) -> io::Result<Vec<OpenShard>> {
        // Opening under the lock keeps a pruned file from being created again.
        let (mut state, keys) = (self.state.lock(), (number, 0)..=(number, u16::MAX));
        let entries = state.durable.range(keys.clone()).chain(state.unsynced.range(keys));
        let entries = Vec::from_iter(entries.map(|(&key, &location)| (key, location)));
        let open_shard = |(key, location): (_, Location)| {
            Ok((key, location, state.check_segment(&*self.disk, location.segment_number)?))
        };
        entries.into_iter().map(open_shard).collect()
    }

    /// Forgets the shards of truncated or deleted payload files. Returns the encodings in the files
    /// that another process has modified since the previous call, whose shards need verification.
    pub fn check_payload_files(&self) -> io::Result<BTreeSet<EncodingNumber>> {
        let mut numbers = BTreeSet::new();
        for segment_number in self.list_segment_numbers() {
            let mut state = self.state.lock();
            if !state.segments.contains_key(&segment_number) {
                continue;
            }
            let version = state.check_segment(&*self.disk, segment_number)?.get_version()?;
            let segment = state.segments.entry(segment_number).or_default();
            if segment.payload_version.replace(version) != Some(version) {
                let entries = state.list_segment_entries(&state.durable, segment_number);
                let entries =
                    entries.chain(state.list_segment_entries(&state.unsynced, segment_number));
                numbers.extend(entries.map(|(key, _)| key.0));
            }
        }
        Ok(numbers)
    }

    fn list_segment_numbers(&self) -> Vec<u32> {
        self.state.lock().segments.keys().copied().collect()
    }

    /// Frees the page cache of the segments that hold encoding `number`.
    pub fn evict_cache(&self, number: EncodingNumber) -> io::Result<()> {
        self.open_shards(number)?.iter().try_for_each(|(_, _, file)| file.evict_cache())
    }

    /// Returns the encodings that have a durable shard, ascending.
    pub fn list_numbers(&self) -> Vec<EncodingNumber> {
        let mut numbers = Vec::from_iter(self.state.lock().durable.keys().map(|key| key.0));
        numbers.dedup();
        numbers
    }

    /// Returns the payload of every shard of encoding `number`. An unreadable one is empty.
    pub fn read_shards(&self, number: EncodingNumber) -> io::Result<Vec<(ShardKey, Vec<u8>)>> {
        let read_payload = |(key, location, file): OpenShard| {
            let mut payload = vec![0; location.length_bytes as usize];
            if let Err(error) = file.read_exact_at(&mut payload, location.offset) {
                tracing::warn!(number, %error, "cannot read a shard");
                payload.clear();
            }
            (key, payload)
        };
        Ok(self.open_shards(number)?.into_iter().map(read_payload).collect())
    }

    /// Forgets a damaged shard, so that it can be appended again.
    pub fn forget_shard(&self, key: ShardKey) {
        let mut state = self.state.lock();
        state.durable.remove(&key);
        state.unsynced.remove(&key);
        state.damaged_numbers.insert(key.0);
    }

    /// Returns whether [`Self::take_damaged_numbers`] would return any.
    pub fn has_damaged_numbers(&self) -> bool {
        !self.state.lock().damaged_numbers.is_empty()
    }

    /// Returns the encodings that have lost a shard since the previous call.
    pub fn take_damaged_numbers(&self) -> BTreeSet<EncodingNumber> {
        std::mem::take(&mut self.state.lock().damaged_numbers)
    }

    /// Forgets the encodings below `first_number`, and deletes the segments that hold no other.
    pub fn prune_shards(&self, first_number: EncodingNumber) -> io::Result<()> {
        self.prune_range(0..first_number)
    }

    /// Returns the range of the encodings in each segment, oldest first.
    pub fn list_segment_ranges(&self) -> Vec<Range<EncodingNumber>> {
        self.state.lock().segments.values().map(|segment| segment.numbers.clone()).collect()
    }

    /// Forgets the encodings in `range`, and deletes the segments that hold no other.
    pub fn prune_range(&self, Range { start, end }: Range<EncodingNumber>) -> io::Result<()> {
        let _guard = self.maintenance_lock.lock();
        let expired_segments = {
            let LogState { durable, segments, unsynced_files, open_segments, .. } =
                &mut *self.state.lock();
            durable.extract_if((start, 0)..(end, 0), |_, _| true).for_each(drop);
            let is_expired = |number: &u32, segment: &mut Segment| {
                segment.unread_check_count.is_none()
                    && start <= segment.numbers.start
                    && segment.numbers.end <= end
                    && !unsynced_files.contains_key(number)
            };
            let expired_segments = Vec::from_iter(segments.extract_if(.., is_expired));
            open_segments.retain(|_, segment| segments.contains_key(&segment.number));
            expired_segments
        };
        for (segment_number, _) in expired_segments {
            remove_file(&*self.disk, &get_index_name(segment_number))?;
            remove_file(&*self.disk, &get_payload_name(segment_number))?;
        }
        Ok(())
    }

    /// Returns the number of durable shards.
    pub fn count_shards(&self) -> usize {
        self.state.lock().durable.len()
    }
}

#[cfg(test)]
mod damage_tests;
mod index_repair;
#[cfg(test)]
mod pruning_tests;
#[cfg(test)]
mod tests;
