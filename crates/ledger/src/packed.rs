//! A shorter encoding for a private row that is written often (journal/tiny-job-cost.md).
//!
//! Borsh passes each integer, key and hash to its writer in one call, and reads it in one. So these
//! adapters recognize them by their lengths. A packed value must not have a string or a byte vector.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{Error, ErrorKind, Read, Result, Write};

/// An integer from this value on is this value plus its length less one, and then its bytes.
const LONG_INTEGER_TAG: u8 = u8::MAX - 7;
/// The first distinct keys and hashes of a value, to which later ones refer by their index plus one.
const MAX_KEY_COUNT: usize = 8;
/// Precedes a key that has no index.
const NEW_KEY_TAG: u8 = 0;

type Key = [u8; 32];

/// A value whose integers have variable lengths, and whose repeated keys take one byte.
pub struct Packed<T>(pub T);

/// Translates between Borsh's calls and the packed bytes of `stream`.
struct Packer<'a, S> {
    stream: &'a mut S,
    keys: [Key; MAX_KEY_COUNT],
    key_count: usize,
}

impl<'a, S> Packer<'a, S> {
    fn new(stream: &'a mut S) -> Self {
        Self { stream, keys: Default::default(), key_count: 0 }
    }

    fn add_key(&mut self, key: Key) {
        if self.key_count < MAX_KEY_COUNT {
            self.keys[self.key_count] = key;
            self.key_count += 1;
        }
    }
}

impl<W: Write> Packer<'_, W> {
    #[inline]
    fn write_integer(&mut self, value: u64) -> Result<()> {
        if value < LONG_INTEGER_TAG.into() {
            return self.stream.write_all(&[value as u8]);
        }
        let extra_length = value.ilog2() / u8::BITS;
        self.stream.write_all(&[LONG_INTEGER_TAG + extra_length as u8])?;
        (0..=extra_length)
            .try_for_each(|index| self.stream.write_all(&[(value >> (8 * index)) as u8]))
    }

    #[inline]
    fn write_key(&mut self, key: &Key) -> Result<()> {
        if let Some(index) = self.keys[..self.key_count].iter().position(|other| other == key) {
            return self.stream.write_all(&[index as u8 + 1]);
        }
        self.add_key(*key);
        self.stream.write_all(&[NEW_KEY_TAG])?;
        self.stream.write_all(key)
    }
}

impl<R: Read> Packer<'_, R> {
    #[inline]
    fn read_integer(&mut self) -> Result<u64> {
        let tag = u8::deserialize_reader(self.stream)?;
        let Some(extra_length) = tag.checked_sub(LONG_INTEGER_TAG) else { return Ok(tag.into()) };
        (0..=extra_length).try_fold(0, |value, index| {
            Ok(value | u64::from(u8::deserialize_reader(self.stream)?) << (8 * index))
        })
    }

    #[inline]
    fn read_key(&mut self) -> Result<Key> {
        let tag = u8::deserialize_reader(self.stream)?;
        if tag != NEW_KEY_TAG {
            let key = self.keys[..self.key_count].get(usize::from(tag) - 1);
            return key.copied().ok_or(ErrorKind::InvalidData.into());
        }
        Key::deserialize_reader(self.stream).inspect(|key| self.add_key(*key))
    }
}

impl<W: Write> Write for Packer<'_, W> {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> Result<()> {
        match (bytes.try_into(), bytes.try_into(), bytes.try_into()) {
            (Ok(bytes), ..) => self.write_integer(u32::from_le_bytes(bytes).into()),
            (_, Ok(bytes), _) => self.write_integer(u64::from_le_bytes(bytes)),
            (.., Ok(key)) => self.write_key(key),
            _ => self.stream.write_all(bytes),
        }
    }

    fn flush(&mut self) -> Result<()> {
        self.stream.flush()
    }
}

impl<R: Read> Read for Packer<'_, R> {
    fn read(&mut self, bytes: &mut [u8]) -> Result<usize> {
        self.read_exact(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn read_exact(&mut self, bytes: &mut [u8]) -> Result<()> {
        match bytes.len() {
            4 => {
                let value = u32::try_from(self.read_integer()?).map_err(Error::other)?;
                bytes.copy_from_slice(&value.to_le_bytes());
            }
            8 => bytes.copy_from_slice(&self.read_integer()?.to_le_bytes()),
            32 => bytes.copy_from_slice(&self.read_key()?),
            _ => self.stream.read_exact(bytes)?,
        }
        Ok(())
    }
}

impl<T: BorshSerialize> BorshSerialize for Packed<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        self.0.serialize(&mut Packer::new(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Packed<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        T::deserialize_reader(&mut Packer::new(reader)).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::{decode, encode};
    use proptest::prelude::*;

    type Item = (u8, u32, Option<u64>, Key);

    /// State roots depend on these bytes, and so on the calls that Borsh makes.
    #[test]
    fn integers_and_repeated_keys_have_fixed_encodings() {
        let items: Vec<Item> = vec![(250, 247, Some(248), [7; 32]), (1, 0x10203, None, [7; 32])];
        let expected = [&[2, 250, 247, 1, 248, 248, 0][..], &[7; 32], &[1, 250, 3, 2, 1, 0, 1]];
        assert_eq!(encode(&Packed(items)), expected.concat());
    }

    proptest! {
        #[test]
        fn values_round_trip(rows in any::<Vec<(u8, u64, u8)>>()) {
            let items = Vec::<Item>::from_iter(rows.into_iter().map(|(shift, value, key)| {
                let value = value >> (shift % 64);
                (shift, value as u32, Some(value), [key % 12; 32])
            }));
            prop_assert_eq!(decode::<Packed<Vec<Item>>>(&encode(&Packed(&items))).unwrap().0, items);
        }
    }
}
