//! A block's writes on top of the state before it.
//!
//! A table's keys and values share one buffer, because an allocation per row usually misses the
//! processor's cache (journal/job-cost.md). Point reads use a hash table, whose order is never
//! observed. Only a scan orders the keys of its tables.

use gerdt_types::{Change, Changes, KeyRange, Row, StateRead, StorageError};
use hashbrown::{DefaultHashBuilder, HashTable};
use std::cell::{Cell, RefCell};
use std::hash::{BuildHasher, Hasher};
use std::{borrow::Cow, collections::BTreeMap, ops::Range};

/// A range of [`TableWrites::buffer`].
#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    end: u32,
}

/// The latest write to a key.
struct Write {
    key: Span,
    /// `None` deletes the key.
    value: Option<Span>,
    /// Whether toggles have restored what the base has, so that this is no change.
    is_reverted: bool,
}

#[derive(Default)]
struct TableWrites {
    buffer: Vec<u8>,
    /// In the order of their keys' first writes.
    writes: Vec<Write>,
    /// The hash of each key and its index in `writes`.
    indexes: HashTable<(u32, u32)>,
    /// The index of the latest write that was used. Most accesses repeat its key, and need no hash.
    recent_index: Cell<u32>,
    /// The indexes of the `writes` that a scan has ordered.
    ordered_indexes: RefCell<BTreeMap<Vec<u8>, u32>>,
    /// The writes that have stopped being reverted since the last scan.
    unordered_indexes: RefCell<Vec<u32>>,
}

fn get_table_index(key: &[u8]) -> usize {
    key.first().copied().map_or(0, usize::from)
}

/// The hash table takes a slot from the low bits and a tag from the high ones.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Like `first == second`, without the call to `memcmp`, which costs more than a short key.
#[inline]
fn are_keys_equal(first: &[u8], second: &[u8]) -> bool {
    const WORD_BYTES: usize = size_of::<u64>();
    match (first.last_chunk::<WORD_BYTES>(), second.last_chunk()) {
        _ if first.len() != second.len() => false,
        (Some(first_end), Some(second_end)) => {
            let words = first.as_chunks::<WORD_BYTES>().0.iter().zip(second.as_chunks().0);
            first_end == second_end && words.into_iter().all(|(left, right)| left == right)
        }
        _ => first.iter().zip(second).all(|(left, right)| left == right),
    }
}

impl Span {
    fn new(Range { start, end }: Range<usize>) -> Self {
        let end = u32::try_from(end).expect("a block writes less than 4 GiB to one table");
        Self { start: start as u32, end }
    }

    fn to_range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

impl TableWrites {
    fn get_change(&self, write: &Write) -> Change<'_> {
        let get_bytes = |span: Span| &self.buffer[span.to_range()];
        (get_bytes(write.key), write.value.map(get_bytes))
    }

    #[inline]
    fn has_key(&self, index: u32, key: &[u8]) -> bool {
        let write = self.writes.get(index as usize);
        write.is_some_and(|write| are_keys_equal(&self.buffer[write.key.to_range()], key))
    }

    /// Returns the index of the write of `key`, or else the hash of `key`.
    #[inline]
    fn find_index(&self, key: &[u8], hasher: &DefaultHashBuilder) -> Result<u32, u32> {
        if !self.has_key(self.recent_index.get(), key) {
            let mut state = hasher.build_hasher();
            state.write(key);
            let hash = state.finish() as u32;
            let has_key = |entry: &(u32, u32)| entry.0 == hash && self.has_key(entry.1, key);
            self.recent_index.set(self.indexes.find(widen_hash(hash), has_key).ok_or(hash)?.1);
        }
        Ok(self.recent_index.get())
    }

    fn find_write(&self, key: &[u8], hasher: &DefaultHashBuilder) -> Option<&Write> {
        Some(&self.writes[self.find_index(key, hasher).ok()? as usize])
    }

    /// Returns the write of `key` and the buffer. A new write is reverted.
    fn find_or_add_write(
        &mut self,
        key: &[u8],
        hasher: &DefaultHashBuilder,
    ) -> (&mut Write, &mut Vec<u8>) {
        let index = self.find_index(key, hasher).unwrap_or_else(|hash| {
            let (index, start) = (self.writes.len() as u32, self.buffer.len());
            self.indexes
                .insert_unique(widen_hash(hash), (hash, index), |entry| widen_hash(entry.0));
            let span = Span::new(start..start + key.len());
            self.writes.push(Write { key: span, value: None, is_reverted: true });
            self.buffer.extend_from_slice(key);
            self.recent_index.set(index);
            index
        });
        let write = &mut self.writes[index as usize];
        if write.is_reverted {
            self.unordered_indexes.get_mut().push(index);
        }
        (write, &mut self.buffer)
    }

    /// Returns the changes in key order. The leading bytes of most keys decide it, as one integer.
    fn list_changes(&self) -> impl Iterator<Item = Change<'_>> {
        let writes = self.writes.iter().filter(|write| !write.is_reverted);
        let mut entries = Vec::from_iter(writes.map(|write| {
            let (key, mut prefix) = (self.get_change(write).0, [0; size_of::<u128>()]);
            let length = key.len().min(prefix.len());
            prefix[..length].copy_from_slice(&key[..length]);
            (u128::from_be_bytes(prefix), write)
        }));
        // This sort merges the ascending runs in which a block writes.
        entries.sort_by(|left, right| {
            left.0
                .cmp(&right.0)
                .then_with(|| self.get_change(left.1).0.cmp(self.get_change(right.1).0))
        });
        entries.into_iter().map(|(_, write)| self.get_change(write))
    }
}

/// The state that `base` has after the writes so far.
pub struct Overlay<'a> {
    base: &'a dyn StateRead,
    /// By [`get_table_index`].
    tables: Vec<TableWrites>,
    hasher: DefaultHashBuilder,
}

impl<'a> Overlay<'a> {
    pub fn new(base: &'a dyn StateRead) -> Self {
        Self { base, tables: Vec::new(), hasher: Default::default() }
    }

    pub fn write_bytes(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.write_with(key, value.map(|value| move |buffer: &mut Vec<u8>| buffer.extend(value)));
    }

    /// Inserts an absent `key` with an empty value, or deletes a present one. No other method may
    /// write this key.
    pub fn toggle_key(&mut self, key: &[u8], exists: bool) {
        let (write, _) = self.find_or_add_write(key);
        (write.value, write.is_reverted) = (exists.then(Span::default), !write.is_reverted);
    }

    /// Sets `key` to the bytes that `append_value` appends, or deletes it.
    pub fn write_with(&mut self, key: &[u8], append_value: Option<impl FnOnce(&mut Vec<u8>)>) {
        let (write, buffer) = self.find_or_add_write(key);
        write.is_reverted = false;
        write.value = append_value.map(|append_value| {
            let start = buffer.len();
            append_value(buffer);
            match write.value {
                Some(old) if old.to_range().len() == buffer.len() - start => {
                    buffer.copy_within(start.., old.start as usize);
                    buffer.truncate(start);
                    old
                }
                _ => Span::new(start..buffer.len()),
            }
        });
    }

    fn find_or_add_write(&mut self, key: &[u8]) -> (&mut Write, &mut Vec<u8>) {
        let table_index = get_table_index(key);
        if table_index >= self.tables.len() {
            self.tables.resize_with(table_index + 1, TableWrites::default);
        }
        self.tables[table_index].find_or_add_write(key, &self.hasher)
    }

    /// Returns the latest write to `key` in this block.
    fn find_change(&self, key: &[u8]) -> Option<Change<'_>> {
        let table =
            self.tables.get(get_table_index(key)).filter(|table| !table.writes.is_empty())?;
        Some(table.get_change(table.find_write(key, &self.hasher)?))
    }

    pub fn find_written_value(&mut self, key: &[u8]) -> Option<&mut [u8]> {
        let table = self.tables.get_mut(get_table_index(key))?;
        let span = table.find_write(key, &self.hasher)?.value?;
        Some(&mut table.buffer[span.to_range()])
    }

    /// Like [`StateRead::get_bytes`], without copying a written value.
    pub fn read_bytes(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, StorageError> {
        Ok(match self.find_change(key) {
            Some((_, value)) => value.map(Cow::Borrowed),
            None => self.base.get_bytes(key)?.map(Cow::Owned),
        })
    }

    pub fn has_writes(&self, table_id: u8) -> bool {
        self.tables.get(usize::from(table_id)).is_some_and(|table| !table.writes.is_empty())
    }

    /// Returns the keys that this block has written to a table without toggles, in order of writing.
    pub fn list_written_keys(&self, table_id: u8) -> impl Iterator<Item = &[u8]> {
        let table = self.tables.get(usize::from(table_id)).into_iter();
        table.flat_map(|table| table.writes.iter().map(|write| table.get_change(write).0))
    }

    /// Returns the state before this block.
    pub fn get_base(&self) -> &'a dyn StateRead {
        self.base
    }

    pub fn into_changes(self) -> Changes {
        let write_count = self.tables.iter().map(|table| table.writes.len()).sum();
        let byte_count = self.tables.iter().map(|table| table.buffer.len()).sum();
        let mut changes = Changes::with_capacity(write_count, byte_count);
        for table in self.tables {
            table.list_changes().for_each(|change| changes.push(change));
        }
        changes
    }

    /// Appends the rows of `range` to `rows` until it has `max_rows`. `page` is all that the base
    /// has in `range`.
    fn merge_page(&self, range: &KeyRange, page: Vec<Row>, rows: &mut Vec<Row>, max_rows: usize) {
        // A range that ends at a bare table identifier has no key of that table.
        let get_table_count =
            |end: &Vec<u8>| get_table_index(end) + usize::from(end.len() > 1 || end == &[0]);
        let table_count = range.end.as_ref().map_or(usize::MAX, get_table_count);
        let mut page = page.into_iter().peekable();
        for table in self.tables.iter().take(table_count).skip(get_table_index(&range.start)) {
            let mut indexes = table.ordered_indexes.borrow_mut();
            // A worker passes through a rank for each lease that ends, and `page` has those rows right.
            for index in table.unordered_indexes.borrow_mut().drain(..) {
                let write = &table.writes[index as usize];
                if !write.is_reverted {
                    indexes.insert(table.get_change(write).0.to_vec(), index);
                }
            }
            for (_, &index) in indexes.range::<Vec<u8>, _>(&range.start..) {
                let (key, value) = table.get_change(&table.writes[index as usize]);
                if rows.len() >= max_rows || !range.contains(key) {
                    break;
                }
                rows.extend(std::iter::from_fn(|| page.next_if(|row| *row.0 < *key)));
                page.next_if(|row| row.0 == key);
                rows.extend(value.map(|value| (key.to_vec(), value.to_vec())));
            }
        }
        rows.extend(page);
        rows.truncate(max_rows);
    }
}

impl StateRead for Overlay<'_> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.read_bytes(key)?.map(Cow::into_owned))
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
