//! The keys that one block wrote or deleted.

use gerdt_types::{Changes, KeyRange};
use std::ops::Range;

/// Sorted keys in one buffer. Subscribers need no values, and [`Changes`] has two allocations per row.
pub(crate) struct ChangedKeys {
    bytes: Vec<u8>,
    key_offsets: Vec<Range<usize>>,
}

impl ChangedKeys {
    pub fn new(changes: &Changes) -> Self {
        let mut bytes = Vec::with_capacity(changes.keys().map(Vec::len).sum());
        let key_offsets = Vec::from_iter(changes.keys().map(|key| {
            bytes.extend_from_slice(key);
            bytes.len() - key.len()..bytes.len()
        }));
        Self { bytes, key_offsets }
    }

    pub fn list_keys<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a [u8]> {
        let get_key = |offsets: &Range<usize>| &self.bytes[offsets.clone()];
        let start = self.key_offsets.partition_point(|offsets| get_key(offsets) < &range.start[..]);
        self.key_offsets[start..].iter().map(get_key).take_while(|key| range.contains(key))
    }
}
