//! A list that is encoded like a `Vec`, and stays encoded in memory.
//!
//! A decoded item can take 56 times its bytes, and nothing has vouched for a bundle when it is read.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    io::{self, Read, Write},
    marker::PhantomData,
};

/// As an iterator, it decodes one item at a time.
pub(crate) struct EncodedList<T> {
    remaining_count: u32,
    bytes: Vec<u8>,
    /// That of the next item.
    offset: usize,
    item_type: PhantomData<T>,
}

/// Appends to `bytes` whatever is read from `input`.
struct CopyingReader<'a, R> {
    input: &'a mut R,
    bytes: Vec<u8>,
}

impl<R: Read> Read for CopyingReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(buffer)?;
        self.bytes.extend_from_slice(&buffer[..count]);
        Ok(count)
    }
}

impl<T> EncodedList<T> {
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }
}

impl<T> Default for EncodedList<T> {
    fn default() -> Self {
        Self { remaining_count: 0, bytes: Vec::new(), offset: 0, item_type: PhantomData }
    }
}

impl<T: BorshSerialize> FromIterator<T> for EncodedList<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut list = Self::default();
        for item in items {
            item.serialize(&mut list.bytes).expect("writing to a Vec cannot fail");
            list.remaining_count += 1;
        }
        list
    }
}

impl<T> BorshSerialize for EncodedList<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.remaining_count.serialize(writer)?;
        writer.write_all(&self.bytes[self.offset..])
    }
}

impl<T: BorshDeserialize> BorshDeserialize for EncodedList<T> {
    fn deserialize_reader<R: Read>(input: &mut R) -> io::Result<Self> {
        let remaining_count = u32::deserialize_reader(input)?;
        let mut reader = CopyingReader { input, bytes: Vec::new() };
        (0..remaining_count).try_for_each(|_| T::deserialize_reader(&mut reader).map(drop))?;
        Ok(Self { remaining_count, bytes: reader.bytes, ..Self::default() })
    }
}

impl<T: BorshDeserialize> Iterator for EncodedList<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        let mut rest = &self.bytes[self.offset..];
        let item = T::deserialize(&mut rest).expect("the list has encoded or decoded each item");
        self.offset = self.bytes.len() - rest.len();
        Some(item)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.remaining_count as usize, Some(self.remaining_count as usize))
    }
}

impl<T: BorshDeserialize> ExactSizeIterator for EncodedList<T> {}
