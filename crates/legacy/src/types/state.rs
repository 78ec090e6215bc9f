//! The state as an ordered map of bytes, and typed access to it.

use crate::types::{
    DecodeError, decode,
    tables::{KeyPart, Table},
};
use std::collections::BTreeMap;

/// A key and its value.
pub type Row = (Vec<u8>, Vec<u8>);
/// A decoded row of table `T`.
pub type TableRow<T> = (<T as Table>::Key, <T as Table>::Value);

wire_types! {
    /// The keys from `start` up to but excluding `end`. Without `end` it is unbounded.
    pub struct KeyRange {
        pub start: Vec<u8>,
        pub end: Option<Vec<u8>>,
    }
}

/// The state could not be read or written. The node that meets this must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("storage fault: {0}")]
pub struct StorageError(pub String);

impl From<DecodeError> for StorageError {
    fn from(error: DecodeError) -> Self {
        Self(error.to_string())
    }
}

impl KeyRange {
    /// Returns the range that holds only `key`.
    pub fn from_key(key: Vec<u8>) -> Self {
        Self { end: Some([key.as_slice(), &[0]].concat()), start: key }
    }

    /// Returns the range of all keys that start with `prefix`.
    pub fn from_prefix(prefix: Vec<u8>) -> Self {
        let carry_index = prefix.iter().rposition(|&byte| byte != u8::MAX);
        let end = carry_index.map(|index| [&prefix[..index], &[prefix[index] + 1]].concat());
        Self { start: prefix, end }
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.start.as_slice() <= key && self.end.as_deref().is_none_or(|end| key < end)
    }
}

/// Read access to the state at one height.
pub trait StateRead {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError>;

    /// Returns the first `max_rows` rows of `range` in key order.
    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError>;
}

/// Typed reads, available on every [`StateRead`].
pub trait TableRead: StateRead {
    fn get_row<T: Table>(&self, key: &T::Key) -> Result<Option<T::Value>, StorageError> {
        Ok(self.get_bytes(&T::encode_key(key))?.as_deref().map(decode).transpose()?)
    }

    /// Returns the first `max_rows` rows whose key starts with `prefix`; `&()` selects the table.
    fn scan_rows<T: Table>(
        &self,
        prefix: &impl KeyPart,
        max_rows: usize,
    ) -> Result<Vec<TableRow<T>>, StorageError> {
        let rows = self.scan_bytes(&T::get_prefix_range(prefix), max_rows)?;
        Ok(rows.iter().map(T::decode_row).collect::<Result<_, _>>()?)
    }
}

impl<S: StateRead + ?Sized> TableRead for S {}

macro_rules! forward_state_read {
    ($($pointer:ty),*) => {$(
        impl<S: StateRead + ?Sized> StateRead for $pointer {
            fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
                (**self).get_bytes(key)
            }

            fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
                (**self).scan_bytes(range, max_rows)
            }
        }
    )*};
}

forward_state_read!(&S, std::sync::Arc<S>);

impl StateRead for BTreeMap<Vec<u8>, Vec<u8>> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.get(key).cloned())
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        let rows = self.range(range.start.clone()..).take_while(|(key, _)| range.contains(key));
        Ok(rows.take(max_rows).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}
