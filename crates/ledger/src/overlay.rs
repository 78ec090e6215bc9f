//! A block's writes on top of the state before it.

use gerdt_types::{Changes, KeyRange, Row, StateRead, StorageError};
use std::{borrow::Cow, cmp::Ordering, collections::BTreeMap};

/// The table identifier and the bytes that [`ChangedKey::head`] holds.
const INLINE_BYTES: usize = 1 + size_of::<u128>();

/// A key that most comparisons within its table order without reading the heap.
#[derive(PartialEq, Eq)]
struct ChangedKey {
    /// The bytes after the table identifier, big-endian and padded with zeros.
    head: u128,
    bytes: Vec<u8>,
}

impl ChangedKey {
    fn new(bytes: Vec<u8>) -> Self {
        let mut head = [0; INLINE_BYTES];
        let length = bytes.len().min(INLINE_BYTES);
        head[..length].copy_from_slice(&bytes[..length]);
        let [_, head @ ..] = head;
        Self { head: u128::from_be_bytes(head), bytes }
    }
}

impl Ord for ChangedKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.head.cmp(&other.head).then_with(|| match self.bytes.len() {
            ..=INLINE_BYTES => self.bytes.len().cmp(&other.bytes.len()),
            _ => self.bytes.cmp(&other.bytes),
        })
    }
}

impl PartialOrd for ChangedKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

fn get_table_index(key: &[u8]) -> usize {
    key.first().copied().map_or(0, usize::from)
}

/// The state that `base` has after the writes so far.
pub struct Overlay<'a> {
    base: &'a dyn StateRead,
    /// The writes by [`get_table_index`]. `None` deletes the key.
    tables: Vec<BTreeMap<ChangedKey, Option<Vec<u8>>>>,
}

impl<'a> Overlay<'a> {
    pub fn new(base: &'a dyn StateRead) -> Self {
        Self { base, tables: Vec::new() }
    }

    pub fn write_bytes(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        let index = get_table_index(&key);
        if index >= self.tables.len() {
            self.tables.resize_with(index + 1, BTreeMap::new);
        }
        self.tables[index].insert(ChangedKey::new(key), value);
    }

    /// Like [`StateRead::get_bytes`], without copying `key` or a written value.
    pub fn read_bytes(&self, key: Vec<u8>) -> Result<Option<Cow<'_, [u8]>>, StorageError> {
        let key = ChangedKey::new(key);
        Ok(match self.tables.get(get_table_index(&key.bytes)).and_then(|table| table.get(&key)) {
            Some(value) => value.as_deref().map(Cow::Borrowed),
            None => self.base.get_bytes(&key.bytes)?.map(Cow::Owned),
        })
    }

    pub fn has_writes(&self, table_id: u8) -> bool {
        self.tables.get(usize::from(table_id)).is_some_and(|table| !table.is_empty())
    }

    pub fn into_changes(self) -> Changes {
        let mut changes = Vec::with_capacity(self.tables.iter().map(BTreeMap::len).sum());
        let writes = self.tables.iter().flatten();
        changes.extend(writes.map(|(key, value)| (&key.bytes[..], value.as_deref())));
        Changes::from_sorted(&changes)
    }

    /// Appends the rows of `range` to `rows` until it has `max_rows`. `page` is all that the base
    /// has in `range`.
    fn merge_page(&self, range: &KeyRange, page: Vec<Row>, rows: &mut Vec<Row>, max_rows: usize) {
        let start = ChangedKey::new(range.start.clone());
        let table_count = range.end.as_ref().map_or(usize::MAX, |end| get_table_index(end) + 1);
        let mut tables = self.tables.iter().take(table_count).skip(get_table_index(&start.bytes));
        let first_changes = tables.next().map(|table| table.range(start..)).unwrap_or_default();
        let mut page = page.into_iter().peekable();
        for (ChangedKey { bytes: key, .. }, value) in first_changes.chain(tables.flatten()) {
            if rows.len() >= max_rows || range.end.as_ref().is_some_and(|end| key >= end) {
                break;
            }
            rows.extend(std::iter::from_fn(|| page.next_if(|row| row.0 < *key)));
            page.next_if(|row| row.0 == *key);
            rows.extend(value.as_ref().map(|value| (key.clone(), value.clone())));
        }
        rows.extend(page);
        rows.truncate(max_rows);
    }
}

impl StateRead for Overlay<'_> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.read_bytes(key.to_vec())?.map(Cow::into_owned))
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        let mut rows = Vec::new();
        let mut remaining = range.clone();
        let mut page_size = max_rows;
        // Deletions hide an unknown number of base rows, so read pages of doubling size.
        while rows.len() < max_rows {
            let page = self.base.scan_bytes(&remaining, page_size)?;
            let Some((last_key, _)) = page.get(page_size - 1) else {
                self.merge_page(&remaining, page, &mut rows, max_rows);
                break;
            };
            let end = [last_key.as_slice(), &[0]].concat();
            let start = std::mem::replace(&mut remaining.start, end.clone());
            self.merge_page(&KeyRange { start, end: Some(end) }, page, &mut rows, max_rows);
            page_size = page_size.saturating_mul(2);
        }
        Ok(rows)
    }
}
