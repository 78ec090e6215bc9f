//! Reads that start at the previous read of their table, and not at the root.
//!
//! A block reads a few rows again and again, and the rows of neighboring jobs in turn.

use std::cell::RefCell;

use gerdt_types::{KeyRange, Row, StateRead, StorageError};

use crate::{
    Snapshot,
    error::Result,
    node::{Content, find_critical_bit},
    rows::find_row,
};

/// The subtrees that would hold `key`, from the root down, each with its critical bit.
#[derive(Default)]
struct Path {
    key: Vec<u8>,
    subtrees: Vec<(u16, Content)>,
}

/// A [`Snapshot`] for the many reads of one thread.
pub struct SnapshotReader {
    snapshot: Snapshot,
    /// By the first byte of their keys.
    paths: RefCell<Vec<Path>>,
}

impl SnapshotReader {
    pub fn new(snapshot: Snapshot) -> Self {
        Self { snapshot, paths: RefCell::default() }
    }

    pub fn get_height(&self) -> u64 {
        self.snapshot.height
    }

    /// Calls `visit` with the subtrees whose keys have a common prefix that `key` has too.
    fn visit_path<T>(&self, key: &[u8], visit: impl FnOnce(&[(u16, Content)]) -> T) -> Result<T> {
        let (mut paths, index) = (self.paths.borrow_mut(), key.first().map_or(0, |&id| id.into()));
        if paths.len() <= index {
            paths.resize_with(index + 1, Path::default);
        }
        let Path { key: last_key, subtrees } = &mut paths[index];
        let common_bits = find_critical_bit(last_key, key);
        while subtrees.pop_if(|(bit, _)| *bit > common_bits).is_some() {}
        key.clone_into(last_key);
        loop {
            let node = match subtrees.last() {
                None => self.snapshot.tree.as_ref(),
                Some((_, Content::Branch(branch))) => Some(branch.find_child(key)),
                Some((_, Content::Rows(_))) => None,
            };
            let Some(node) = node.filter(|node| node.shares_prefix(key)) else {
                return Ok(visit(subtrees));
            };
            node.prefetch_content();
            let content = self.snapshot.pages.load_content(node)?.into_owned();
            subtrees.push((node.summary.critical_bit, content));
        }
    }
}

impl StateRead for SnapshotReader {
    fn get_bytes(&self, key: &[u8]) -> std::result::Result<Option<Vec<u8>>, StorageError> {
        Ok(self.visit_path(key, |subtrees| match subtrees.last() {
            Some((_, Content::Rows(bytes))) => find_row(bytes, key).map(|row| row.value.to_vec()),
            _ => None,
        })?)
    }

    fn scan_bytes(
        &self,
        range: &KeyRange,
        max_rows: usize,
    ) -> std::result::Result<Vec<Row>, StorageError> {
        let common_bits = range.end.as_ref().map_or(0, |end| find_critical_bit(&range.start, end));
        self.visit_path(&range.start, |subtrees| {
            let Some((_, content)) = subtrees.iter().rfind(|(bit, _)| *bit <= common_bits) else {
                return self.snapshot.scan_bytes(range, max_rows);
            };
            let mut rows = Vec::new();
            self.snapshot.collect_content(content, range, max_rows, &mut rows)?;
            Ok(rows)
        })?
    }
}
