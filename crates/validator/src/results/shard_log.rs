//! Shards in append-only segment files, with one sync for all that arrived since the last.
//!
//! A segment is a `.shards` file of payloads and an `.index` file of fixed-size entries. An entry
//! is written only after its payload is durable, so opening reads just the indexes, and a torn
//! entry only loses a shard that was never acknowledged. Each start begins a new segment.

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_store::{Disk, DiskFile};
use gerdt_types::{decode, encode, storage::EncodingNumber};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, sync::Arc};

/// Starts every file name. Files of another version are ignored, and their shards are repaired.
const FILE_PREFIX: &str = "v1-";
/// Expired shards free their space a segment at a time.
const SEGMENT_BYTES: u64 = 64 << 20;
const ENTRY_BODY_BYTES: usize = 26;
const CHECKSUM_BYTES: usize = 6;

/// An encoding and a shard index.
pub type ShardKey = (EncodingNumber, u16);
type OpenShard = (ShardKey, Location, Arc<dyn DiskFile>);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Location {
    segment_number: u32,
    offset: u64,
    length_bytes: u32,
}

/// The segment that receives appends.
struct OpenSegment {
    number: u32,
    payload_file: Arc<dyn DiskFile>,
    length_bytes: u64,
}

#[derive(Default)]
struct LogState {
    durable: BTreeMap<ShardKey, Location>,
    unsynced: BTreeMap<ShardKey, Location>,
    /// The highest encoding in each segment.
    last_numbers: BTreeMap<u32, EncodingNumber>,
    open_segment: Option<OpenSegment>,
    /// The segments that `unsynced` refers to. A sync must use the descriptor that wrote.
    unsynced_files: BTreeMap<u32, Arc<dyn DiskFile>>,
    next_segment_number: u32,
}

/// The shards of one validator. It does not interpret or check their payloads.
pub struct ShardLog {
    disk: Arc<dyn Disk>,
    state: Mutex<LogState>,
    /// Orders syncs and pruning, which do their I/O without holding `state`. Its value is whether
    /// a sync has failed: a repeated sync would succeed without writing the same bytes.
    maintenance_lock: Mutex<bool>,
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

/// Returns the content of the file `name`.
pub fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open_file(name)?;
    let mut bytes = vec![0; file.get_length()? as usize];
    file.read_exact_at(&mut bytes, 0)?;
    Ok(bytes)
}

impl ShardLog {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let parse_name =
            |name: &String| name.strip_prefix(FILE_PREFIX)?.split_once('.')?.0.parse().ok();
        let names = disk.list_files()?;
        let last_numbers = names.iter().filter_map(parse_name).map(|number| (number, 0)).collect();
        let mut state = LogState { last_numbers, ..LogState::default() };
        for (&segment_number, last_number) in &mut state.last_numbers {
            let payload_bytes = disk.open_file(&get_payload_name(segment_number))?.get_length()?;
            disk.open_file(&get_index_name(segment_number))?.sync_and_evict()?;
            let index = read_file(&*disk, &get_index_name(segment_number))?;
            for (key, location) in
                index.chunks_exact(ENTRY_BODY_BYTES + CHECKSUM_BYTES).filter_map(decode_entry)
            {
                if location.offset + u64::from(location.length_bytes) <= payload_bytes {
                    *last_number = key.0.max(*last_number);
                    state.durable.insert(key, location);
                }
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
        let mut segment = match state
            .open_segment
            .take()
            .filter(|segment| segment.length_bytes < SEGMENT_BYTES)
        {
            Some(segment) => segment,
            None => {
                let number = state.next_segment_number;
                state.next_segment_number += 1;
                OpenSegment {
                    number,
                    payload_file: self.disk.open_file(&get_payload_name(number))?,
                    length_bytes: 0,
                }
            }
        };
        let last_number = state.last_numbers.entry(segment.number).or_default();
        *last_number = key.0.max(*last_number);
        segment.payload_file.append(payload)?;
        let (offset, length_bytes) = (segment.length_bytes, payload.len() as u32);
        state
            .unsynced
            .insert(key, Location { segment_number: segment.number, offset, length_bytes });
        state.unsynced_files.insert(segment.number, segment.payload_file.clone());
        segment.length_bytes += u64::from(length_bytes);
        state.open_segment = Some(segment);
        Ok(())
    }

    /// Makes every appended shard durable. Appends continue meanwhile. After one failure it fails
    /// until the log is reopened.
    pub fn sync_shards(&self) -> io::Result<()> {
        let mut has_failed = self.maintenance_lock.lock();
        if *has_failed {
            return Err(io::Error::other("an earlier sync of the shard log failed"));
        }
        self.write_index_entries().inspect_err(|_| *has_failed = true)
    }

    /// Syncs the unsynced payloads, and then appends and syncs their entries.
    fn write_index_entries(&self) -> io::Result<()> {
        let (entries, files) = {
            let mut state = self.state.lock();
            (Vec::from_iter(state.unsynced.clone()), std::mem::take(&mut state.unsynced_files))
        };
        for (segment_number, payload_file) in files {
            payload_file.sync()?;
            // Shards are rarely read. Cached, they would displace the state's pages, and every
            // append would pay for the first touch of new memory.
            payload_file.evict_cache()?;
            let index_file = self.disk.open_file(&get_index_name(segment_number))?;
            if index_file.get_length()? == 0 {
                self.disk.sync()?;
            }
            let own_entries =
                entries.iter().filter(|entry| entry.1.segment_number == segment_number);
            index_file.append(&Vec::from_iter(own_entries.flat_map(encode_entry)))?;
            index_file.sync()?;
        }
        let mut state = self.state.lock();
        for (key, location) in entries {
            state.unsynced.remove(&key);
            state.durable.insert(key, location);
        }
        Ok(())
    }

    /// Returns the key, location and payload file of every shard of encoding `number`.
    fn open_shards(&self, number: EncodingNumber) -> io::Result<Vec<OpenShard>> {
        // Opening under the lock keeps a pruned file from being created again.
        let (state, keys) = (self.state.lock(), (number, 0)..=(number, u16::MAX));
        let entries = state.durable.range(keys.clone()).chain(state.unsynced.range(keys));
        let open_shard = |(&key, &location): (_, &Location)| {
            Ok((key, location, self.disk.open_file(&get_payload_name(location.segment_number))?))
        };
        entries.map(open_shard).collect()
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

    /// Returns the payload of every shard of encoding `number`. A truncated one is empty.
    pub fn read_shards(&self, number: EncodingNumber) -> io::Result<Vec<(ShardKey, Vec<u8>)>> {
        let read_payload = |(key, location, file): OpenShard| {
            let mut payload = vec![0; location.length_bytes as usize];
            match file.read_exact_at(&mut payload, location.offset) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok((key, Vec::new())),
                outcome => outcome.map(|()| (key, payload)),
            }
        };
        self.open_shards(number)?.into_iter().map(read_payload).collect()
    }

    /// Forgets a damaged shard, so that it can be appended again.
    pub fn forget_shard(&self, key: ShardKey) {
        self.state.lock().durable.remove(&key);
    }

    /// Forgets the encodings below `first_number`, and deletes the segments that hold no other.
    pub fn prune_shards(&self, first_number: EncodingNumber) -> io::Result<()> {
        let _guard = self.maintenance_lock.lock();
        let expired_segments = {
            let LogState { durable, last_numbers, unsynced_files, open_segment, .. } =
                &mut *self.state.lock();
            *durable = durable.split_off(&(first_number, 0));
            let is_expired = |segment: &u32, last_number: &mut u64| {
                *last_number < first_number && !unsynced_files.contains_key(segment)
            };
            let expired_segments = Vec::from_iter(last_numbers.extract_if(.., is_expired));
            open_segment.take_if(|segment| !last_numbers.contains_key(&segment.number));
            expired_segments
        };
        for (segment_number, _) in expired_segments {
            self.disk.remove_file(&get_index_name(segment_number))?;
            self.disk.remove_file(&get_payload_name(segment_number))?;
        }
        Ok(())
    }

    /// Returns the number of durable shards.
    pub fn count_shards(&self) -> usize {
        self.state.lock().durable.len()
    }
}

#[cfg(test)]
mod pruning_tests;
#[cfg(test)]
mod tests;
