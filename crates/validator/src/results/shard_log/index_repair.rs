//! Restores damaged indexes while the log still knows where their shards are. Only a start reads an
//! index, so the damage would otherwise show after the locations are gone.

use super::{ShardLog, get_index_name, read_index, remove_file};
use std::collections::BTreeMap;
use std::io;

impl ShardLog {
    /// Restores the indexes that have an unexpected length.
    pub fn check_index_lengths(&self) -> io::Result<()> {
        self.restore_indexes(|actual_bytes, expected_bytes| actual_bytes != expected_bytes)
    }

    /// Reads every index from the device, and restores the damaged ones.
    pub fn scrub_indexes(&self) -> io::Result<()> {
        self.restore_indexes(|_, _| true)
    }

    /// `is_selected` receives the actual and the expected length of each index.
    fn restore_indexes(&self, is_selected: fn(u64, u64) -> bool) -> io::Result<()> {
        let segment_numbers = Vec::from_iter(self.state.lock().segments.keys().copied());
        for number in segment_numbers {
            let _guard = self.maintenance_lock.lock();
            let get_length = || self.disk.open_file(&get_index_name(number))?.get_length();
            let index_bytes = self.state.lock().segments.get(&number).map(|row| row.index_bytes);
            if let Some(expected_bytes) = index_bytes
                && is_selected(get_length()?, expected_bytes)
            {
                self.append_missing_entries(number)?;
                self.state.lock().segments.entry(number).or_default().index_bytes = get_length()?;
            }
        }
        Ok(())
    }

    fn append_missing_entries(&self, segment_number: u32) -> io::Result<()> {
        let entries = read_index(&*self.disk, segment_number)?;
        if entries.is_none() {
            remove_file(&*self.disk, &get_index_name(segment_number))?;
        }
        let locations = BTreeMap::from_iter(entries.unwrap_or_default());
        let missing_entries = {
            let state = self.state.lock();
            let numbers = &state.segments[&segment_number].numbers;
            let shards = state.durable.range((numbers.start, 0)..(numbers.end, 0));
            (shards.map(|(&key, &location)| (key, location)))
                .filter(|(_, location)| location.segment_number == segment_number)
                .filter(|(key, location)| locations.get(key) != Some(location))
                .collect::<Vec<_>>()
        };
        if missing_entries.is_empty() {
            return Ok(());
        }
        let entry_count = missing_entries.len();
        tracing::warn!(segment_number, entry_count, "restoring a damaged shard index");
        self.append_entries(segment_number, &missing_entries)
    }
}
