//! The keys that one block wrote or deleted.

use gerdt_types::{Changes, KeyRange};
use std::ops::Range;

/// Sorted keys in one buffer. Subscribers need no values, which are most of [`Changes`].
pub(crate) struct ChangedKeys {
    bytes: Vec<u8>,
    key_offsets: Vec<Range<u32>>,
}

impl ChangedKeys {
    pub fn new(changes: &Changes) -> Self {
        let mut bytes = Vec::with_capacity(changes.iter().map(|(key, _)| key.len()).sum());
        let key_offsets = Vec::from_iter(changes.iter().map(|(key, _)| {
            bytes.extend_from_slice(key);
            (bytes.len() - key.len()) as u32..bytes.len() as u32
        }));
        Self { bytes, key_offsets }
    }

    pub fn list_keys<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = &'a [u8]> {
        let get_key =
            |&Range { start, end }: &Range<u32>| &self.bytes[start as usize..end as usize];
        let start = self.key_offsets.partition_point(|offsets| get_key(offsets) < &range.start[..]);
        self.key_offsets[start..].iter().map(get_key).take_while(|key| range.contains(key))
    }
}
