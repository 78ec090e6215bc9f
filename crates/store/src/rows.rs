//! The encoding of consecutive rows, which memory, pages and state sync chunks share: for each row
//! [`ROW_TAG`], then its key and its value, each after its length as a little-endian `u32`.

use crate::{node::compare_keys, prefetch::prefetch_slice};

const ROW_TAG: u8 = 0;

/// A row, borrowed from its encoding.
#[derive(Clone, Copy)]
pub struct RowView<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub encoding: &'a [u8],
}

pub fn write_row(output: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    output.push(ROW_TAG);
    for field in [key, value] {
        output.extend_from_slice(&(field.len() as u32).to_le_bytes());
        output.extend_from_slice(field);
    }
}

/// Consumes the row at the start of `input`. Without a complete one, `input` stays as it is.
#[inline]
pub fn read_row<'a>(input: &mut &'a [u8]) -> Option<RowView<'a>> {
    let (&ROW_TAG, mut remainder) = input.split_first()? else { return None };
    let (key, value) = (read_field(&mut remainder)?, read_field(&mut remainder)?);
    let encoding = input.split_off(..input.len() - remainder.len())?;
    Some(RowView { key, value, encoding })
}

#[inline]
fn read_field<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, remainder) = input.split_first_chunk()?;
    *input = remainder;
    input.split_off(..u32::from_le_bytes(*length) as usize)
}

pub fn list_rows(mut bytes: &[u8]) -> impl Iterator<Item = RowView<'_>> {
    std::iter::from_fn(move || read_row(&mut bytes))
}

pub fn find_row<'a>(bytes: &'a [u8], key: &[u8]) -> Option<RowView<'a>> {
    // Each row's offset depends on the previous row, so the search's own misses would not overlap.
    prefetch_slice(bytes);
    list_rows(bytes).find(|row| compare_keys(row.key, key).is_eq())
}
