//! A block's writes on top of the state before it.
//!
//! All keys and values share one buffer, because an allocation per row usually misses the
//! processor's cache (journal/job-cost.md). Point reads use a hash table, whose order is never
//! observed. Only a scan orders the keys of its tables.

use gerdt_types::{Change, Changes, KeyRange, Row, StateRead, StorageError};
use hashbrown::{DefaultHashBuilder, HashTable, hash_table::Entry};
use std::cell::RefCell;
use std::{borrow::Cow, collections::BTreeMap, hash::BuildHasher, ops::Range};

/// The latest write to a key, as ranges of [`Overlay::buffer`].
struct Write {
    key: Range<usize>,
    /// `None` deletes the key.
    value: Option<Range<usize>>,
    /// Whether toggles have restored what the base has, so that this is no change.
    is_reverted: bool,
}

#[derive(Default)]
struct TableWrites {
    /// In the order of their keys' first writes.
    writes: Vec<Write>,
    /// The hash of each key and its index in `writes`.
    indexes: HashTable<(u64, usize)>,
    /// The indexes of the leading `writes`, which a scan has ordered.
    ordered_indexes: RefCell<BTreeMap<Vec<u8>, usize>>,
}

fn get_table_index(key: &[u8]) -> usize {
    key.first().copied().map_or(0, usize::from)
}

/// The state that `base` has after the writes so far.
pub struct Overlay<'a> {
    base: &'a dyn StateRead,
    buffer: Vec<u8>,
    /// By [`get_table_index`].
    tables: Vec<TableWrites>,
    hasher: DefaultHashBuilder,
}

impl<'a> Overlay<'a> {
    pub fn new(base: &'a dyn StateRead) -> Self {
        Self { base, buffer: Vec::new(), tables: Vec::new(), hasher: Default::default() }
    }

    pub fn write_bytes(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.write_with(key, value.map(|value| move |buffer: &mut Vec<u8>| buffer.extend(value)));
    }

    /// Inserts an absent `key` with an empty value, or deletes a present one. No other method may
    /// write this key.
    pub fn toggle_key(&mut self, key: &[u8], exists: bool) {
        let (table_index, index) = self.find_or_add_write(key, true);
        let write = &mut self.tables[table_index].writes[index];
        (write.value, write.is_reverted) = (exists.then_some(0..0), !write.is_reverted);
    }

    /// Sets `key` to the bytes that `append_value` appends, or deletes it.
    pub fn write_with(&mut self, key: &[u8], append_value: Option<impl FnOnce(&mut Vec<u8>)>) {
        let (table_index, index) = self.find_or_add_write(key, false);
        let (write, start) = (&mut self.tables[table_index].writes[index], self.buffer.len());
        let Some(append_value) = append_value else {
            write.value = None;
            return;
        };
        append_value(&mut self.buffer);
        match &write.value {
            Some(old) if old.len() == self.buffer.len() - start => {
                self.buffer.copy_within(start.., old.start);
                self.buffer.truncate(start);
            }
            _ => write.value = Some(start..self.buffer.len()),
        }
    }

    /// Returns the table index and the write index of `key`. A new write is a deletion.
    fn find_or_add_write(&mut self, key: &[u8], is_reverted: bool) -> (usize, usize) {
        let (Self { buffer, tables, hasher, .. }, table_index) = (self, get_table_index(key));
        if table_index >= tables.len() {
            tables.resize_with(table_index + 1, TableWrites::default);
        }
        let TableWrites { writes, indexes, .. } = &mut tables[table_index];
        let has_key = |&(_, index): &(u64, usize)| buffer[writes[index].key.clone()] == *key;
        let hash = hasher.hash_one(key);
        match indexes.entry(hash, has_key, |&(hash, _)| hash) {
            Entry::Occupied(entry) => (table_index, entry.get().1),
            Entry::Vacant(entry) => {
                entry.insert((hash, writes.len()));
                writes.push(Write {
                    key: buffer.len()..buffer.len() + key.len(),
                    value: None,
                    is_reverted,
                });
                buffer.extend_from_slice(key);
                (table_index, writes.len() - 1)
            }
        }
    }

    fn get_change(&self, write: &Write) -> Change<'_> {
        (&self.buffer[write.key.clone()], write.value.clone().map(|value| &self.buffer[value]))
    }

    /// Returns the latest write to `key` in this block.
    pub fn find_change(&self, key: &[u8]) -> Option<Change<'_>> {
        let table = self.tables.get(get_table_index(key))?;
        let get_change = |&(_, index): &(u64, usize)| self.get_change(&table.writes[index]);
        table
            .indexes
            .find(self.hasher.hash_one(key), |entry| get_change(entry).0 == key)
            .map(get_change)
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

    pub fn into_changes(self) -> Changes {
        let write_count = self.tables.iter().map(|table| table.writes.len()).sum();
        let mut changes = Vec::with_capacity(write_count);
        for table in &self.tables {
            let start = changes.len();
            let writes = table.writes.iter().filter(|write| !write.is_reverted);
            changes.extend(writes.map(|write| self.get_change(write)));
            // Most tables are written in a few ascending runs, which this sort merges.
            changes[start..].sort_by_key(|change| change.0);
        }
        Changes::from_sorted(&changes)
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
            for (index, write) in table.writes.iter().enumerate().skip(indexes.len()) {
                indexes.insert(self.get_change(write).0.to_vec(), index);
            }
            for (_, &index) in indexes.range::<Vec<u8>, _>(&range.start..) {
                let (key, value) = self.get_change(&table.writes[index]);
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
