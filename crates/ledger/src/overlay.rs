//! Uncommitted writes on top of a state.

use gerdt_types::{Changes, KeyRange, Row, StateRead, StorageError};
use std::borrow::Borrow;

/// The state that `base` would have after `changes`. Nest it for a chain of unfinalized blocks.
#[derive(Clone, Debug)]
pub struct Overlay<S, C = Changes> {
    base: S,
    pub(crate) changes: C,
}

impl<S: StateRead, C: Borrow<Changes>> Overlay<S, C> {
    /// Layers `changes` over `base`.
    pub fn new(base: S, changes: C) -> Self {
        Self { base, changes }
    }

    /// Appends the rows of `range` to `rows` until it has `max_rows`. `page` is all that the base
    /// has in `range`.
    fn merge_page(&self, range: &KeyRange, page: Vec<Row>, rows: &mut Vec<Row>, max_rows: usize) {
        let changes = self.changes.borrow().range(range.start.clone()..);
        let mut page = page.into_iter().peekable();
        for (key, value) in changes.take_while(|(key, _)| range.contains(key)) {
            if rows.len() >= max_rows {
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

impl<S: StateRead, C: Borrow<Changes>> StateRead for Overlay<S, C> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        match self.changes.borrow().get(key) {
            Some(value) => Ok(value.clone()),
            None => self.base.get_bytes(key),
        }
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
