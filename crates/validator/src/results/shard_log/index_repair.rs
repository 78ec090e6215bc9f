//! Restores damaged indexes while the log still knows where their shards are. Only a start reads an
//! index, so the damage would otherwise show after the locations are gone.

use super::{ShardLog, get_index_name, read_index, remove_file};
use std::collections::BTreeMap;
use std::io;

impl ShardLog {
    /// Restores the indexes that another process has modified, and reads those that a start could not.
    pub fn check_indexes(&self) -> io::Result<()> {
        self.restore_indexes(|is_modified| is_modified)
    }

    /// Reads every index from the device, and restores the damaged ones.
    pub fn scrub_indexes(&self) -> io::Result<()> {
        self.restore_indexes(|_| true)
    }

    /// `is_selected` receives whether each index differs from its expected version.
    fn restore_indexes(&self, is_selected: fn(bool) -> bool) -> io::Result<()> {
        for number in self.list_segment_numbers() {
            let _guard = self.maintenance_lock.lock();
            let (expected_version, check_count) = match self.state.lock().segments.get_mut(&number)
            {
                Some(segment) => {
                    segment.unread_check_count = segment.unread_check_count.map(|count| count + 1);
                    (segment.index_version, segment.unread_check_count)
                }
                None => continue,
            };
            if let Some(check_count) = check_count {
                // Each read of a bad sector can take seconds, so the attempts get rarer.
                if is_selected(check_count.is_power_of_two())
                    && let Some(entries) = read_index(&*self.disk, number)?
                {
                    self.state.lock().add_index_entries(number, entries);
                }
                continue;
            }
            let actual_version = Some(self.disk.open_file(&get_index_name(number))?.get_version()?);
            if is_selected(actual_version != expected_version) {
                self.append_missing_entries(number)?;
                // If that has appended, the next check reads the index once more.
                self.state.lock().segments.entry(number).or_default().index_version =
                    actual_version;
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
            state
                .list_segment_entries(&state.durable, segment_number)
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
