//! The writes of one block or commit, in one buffer.
//!
//! A block writes tens of thousands of rows, which are then hashed, logged and freed on other
//! threads. The buffer is their canonical encoding, so none of those steps allocates per row.

use crate::KeyRange;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, fmt, io};

const LENGTH_BYTES: usize = size_of::<u32>();

/// A key and its new value. `None` deletes the key.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Writes to the state, in key order. It is encoded like a `BTreeMap<Vec<u8>, Option<Vec<u8>>>`.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Changes {
    bytes: Vec<u8>,
    /// The offset in `bytes` of each encoded [`Change`].
    offsets: Vec<usize>,
}

/// Splits `bytes` into its leading length-prefixed field and the remainder.
#[inline]
fn split_field(bytes: &[u8]) -> (&[u8], &[u8]) {
    let (length, remainder) = bytes.split_first_chunk().expect("a field starts with its length");
    remainder.split_at(u32::from_le_bytes(*length) as usize)
}

impl Changes {
    pub fn new() -> Self {
        Self::default()
    }

    /// Reserves space for `change_count` changes whose keys and values have `byte_count` bytes.
    pub fn with_capacity(change_count: usize, byte_count: usize) -> Self {
        let bytes = Vec::with_capacity(byte_count + change_count * (2 * LENGTH_BYTES + 1));
        Self { bytes, offsets: Vec::with_capacity(change_count) }
    }

    /// Copies `changes`. Panics unless their keys are strictly ascending.
    pub fn from_sorted(changes: &[Change]) -> Self {
        let get_length = |(key, value): &Change| key.len() + value.map_or(0, <[u8]>::len);
        let mut output = Self::with_capacity(changes.len(), changes.iter().map(get_length).sum());
        changes.iter().for_each(|&change| output.push(change));
        output
    }

    /// Copies `change`. Panics unless its key follows all others.
    #[inline]
    pub fn push(&mut self, change: Change) {
        let last_key = self.offsets.last().map(|&offset| split_field(&self.bytes[offset..]).0);
        assert!(last_key < Some(change.0), "keys must ascend strictly");
        self.offsets.push(self.bytes.len());
        change.serialize(&mut self.bytes).expect("writing to a Vec cannot fail");
    }

    pub fn len(&self) -> usize {
        self.offsets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Change<'_>> {
        self.offsets.iter().map(|&offset| self.read_change(offset))
    }

    /// Returns the changes whose keys are in `range`.
    pub fn list_range<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = Change<'a>> {
        let is_before = |&offset: &usize| self.read_change(offset).0 < &range.start[..];
        let offsets = self.offsets[self.offsets.partition_point(is_before)..].iter();
        offsets.map(|&offset| self.read_change(offset)).take_while(|(key, _)| range.contains(key))
    }

    #[inline]
    fn read_change(&self, offset: usize) -> Change<'_> {
        let (key, remainder) = split_field(&self.bytes[offset..]);
        (key, (remainder[0] != 0).then(|| split_field(&remainder[1..]).0))
    }
}

/// Of several changes to one key, the last one is kept.
impl<B: AsRef<[u8]>> FromIterator<(B, Option<B>)> for Changes {
    fn from_iter<I: IntoIterator<Item = (B, Option<B>)>>(changes: I) -> Self {
        let owned = Vec::from_iter(changes);
        let latest_first = owned.iter().rev();
        let mut changes: Vec<Change> = latest_first
            .map(|(key, value)| (key.as_ref(), value.as_ref().map(B::as_ref)))
            .collect();
        changes.sort_by_key(|change| change.0);
        changes.dedup_by_key(|change| change.0);
        Self::from_sorted(&changes)
    }
}

impl<const N: usize> From<[(Vec<u8>, Option<Vec<u8>>); N]> for Changes {
    fn from(changes: [(Vec<u8>, Option<Vec<u8>>); N]) -> Self {
        changes.into_iter().collect()
    }
}

impl BorshSerialize for Changes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.len()).map_err(io::Error::other)?.serialize(writer)?;
        writer.write_all(&self.bytes)
    }
}

impl BorshDeserialize for Changes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        BTreeMap::<Vec<u8>, Option<Vec<u8>>>::deserialize_reader(reader).map(Self::from_iter)
    }
}

impl fmt::Debug for Changes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn changes_match_a_map_and_its_encoding() {
        let writes = (0..200u8).map(|index| {
            let key = vec![index % 7; usize::from(index % 3)];
            (key, (index % 5 != 0).then(|| vec![index; usize::from(index % 4)]))
        });
        let (changes, expected) = (Changes::from_iter(writes.clone()), BTreeMap::from_iter(writes));
        assert_eq!(encode(&changes), encode(&expected));
        assert_eq!(decode(&encode(&expected)), Ok(changes.clone()));
        let expected = expected.iter().map(|(key, value)| (&key[..], value.as_deref()));
        assert!(changes.iter().eq(expected.clone()));
        let range = KeyRange { start: vec![2], end: Some(vec![4, 4]) };
        assert!(changes.list_range(&range).eq(expected.filter(|(key, _)| range.contains(key))));
    }
}
