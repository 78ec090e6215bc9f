//! Decodes a list of at most `MAX_COUNT` items. An item can take far more memory than its encoding,
//! so a check of the decoded list would be too late.

use borsh::BorshDeserialize;
use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};
use std::{fmt, io, marker::PhantomData};

fn describe_excess(max_count: usize) -> String {
    format!("a list has more than {max_count} items")
}

/// For the canonical encoding.
pub fn read_items<R: io::Read, T: BorshDeserialize, const MAX_COUNT: usize>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_COUNT {
        return Err(io::Error::new(io::ErrorKind::InvalidData, describe_excess(MAX_COUNT)));
    }
    (0..count).map(|_| T::deserialize_reader(reader)).collect()
}

/// For JSON.
pub fn parse_items<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MAX_COUNT: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(ListVisitor::<T, MAX_COUNT>(PhantomData))
}

struct ListVisitor<T, const MAX_COUNT: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const MAX_COUNT: usize> Visitor<'de> for ListVisitor<T, MAX_COUNT> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = sequence.next_element()? {
            if items.len() == MAX_COUNT {
                return Err(A::Error::custom(describe_excess(MAX_COUNT)));
            }
            items.push(item);
        }
        Ok(items)
    }
}
