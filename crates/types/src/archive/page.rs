//! The format of a page of rows.
//!
//! Each row is the length of the prefix that its key shares with the previous one, the length of
//! the remainder and that remainder, and then its value as an optional byte string. An absent value
//! repeats the previous one. Many rows are little more than a key, and this shortens them fivefold.

use super::{FULL_PAGE_BYTES, MAX_PAGE_ROW_COUNT, PageReference, hash_page};
use crate::tables::{JobSpecs, Jobs, Table};
use crate::{DecodeError, Height, Row, proof::RangeProof};
use borsh::BorshSerialize;

/// Collects the rows of one page.
#[derive(Default)]
pub struct PageWriter {
    bytes: Vec<u8>,
    rows: Vec<Row>,
}

impl PageWriter {
    /// Appends `row`, whose key must be greater than the earlier ones.
    pub fn add_row(&mut self, row: Row) {
        let ((key, value), previous) = (&row, self.rows.last());
        assert!(previous.is_none_or(|previous| previous.0 < *key), "keys must ascend strictly");
        let previous_key = previous.map_or(&[][..], |previous| &previous.0);
        let shared_length = key.iter().zip(previous_key).take_while(|(a, b)| a == b).count();
        let key_length = u8::try_from(key.len()).expect("a key has at most MAX_KEY_BYTES");
        self.bytes.extend([shared_length as u8, key_length - shared_length as u8]);
        self.bytes.extend_from_slice(&key[shared_length..]);
        let new_value = previous.is_none_or(|previous| previous.1 != *value).then_some(value);
        new_value.serialize(&mut self.bytes).expect("writing to a Vec cannot fail");
        self.rows.push(row);
    }

    pub fn is_full(&self) -> bool {
        self.rows.len() >= MAX_PAGE_ROW_COUNT || self.bytes.len() >= FULL_PAGE_BYTES
    }

    /// Returns the page that the block at `height` seals, with its bytes and rows, unless it is empty.
    pub fn finish_page(self, height: Height) -> Option<(PageReference, Vec<u8>, Vec<Row>)> {
        let (first_key, last_key) = (self.rows.first()?.0.clone(), self.rows.last()?.0.clone());
        let (hash, length_bytes) = (hash_page(&self.bytes), self.bytes.len() as u32);
        let row_root = matches!(first_key[0], Jobs::ID | JobSpecs::ID).then(|| {
            RangeProof::from_rows(&self.rows).compute_root().expect("the rows form one tree")
        });
        Some((
            PageReference { hash, length_bytes, level: 0, height, first_key, last_key, row_root },
            self.bytes,
            self.rows,
        ))
    }
}

/// Calls `visit_row` with the key and the value of each row of the page `bytes`, in order.
pub fn visit_page_rows(
    mut bytes: &[u8],
    mut visit_row: impl FnMut(&[u8], &[u8]),
) -> Result<(), DecodeError> {
    let (mut key, mut value) = (Vec::new(), None);
    while !bytes.is_empty() {
        let row_value = read_row(&mut bytes, &mut key, value)
            .ok_or_else(|| DecodeError("a page of the archive has an invalid row".into()))?;
        visit_row(&key, row_value);
        value = Some(row_value);
    }
    Ok(())
}

/// Turns the previous `key` into that of the first row of `bytes`, and returns the row's value.
fn read_row<'a>(
    bytes: &mut &'a [u8],
    key: &mut Vec<u8>,
    previous_value: Option<&'a [u8]>,
) -> Option<&'a [u8]> {
    let [shared_length, suffix_length] = read_array(bytes)?.map(usize::from);
    key.get(..shared_length)?;
    key.truncate(shared_length);
    key.extend_from_slice(bytes.split_off(..suffix_length)?);
    match read_array(bytes)? {
        [0] => previous_value,
        [1] => {
            let length = u32::from_le_bytes(read_array(bytes)?);
            bytes.split_off(..length as usize)
        }
        _ => None,
    }
}

fn read_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
