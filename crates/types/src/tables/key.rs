//! Key encoding. It preserves order, so a table scan returns rows sorted by their typed key.

use crate::{Hash, JobId, PublicKey, ReplayTarget, Role, TaskKey};

/// A component of a state key. No encoding is a prefix of another encoding of the same type.
pub trait KeyPart: Sized {
    fn write_key(&self, output: &mut Vec<u8>);

    /// Consumes one value from the front of `input`.
    fn read_key(input: &mut &[u8]) -> Option<Self>;
}

fn read_part<T: KeyPart>(input: &mut &[u8]) -> Option<T> {
    T::read_key(input)
}

impl<const N: usize> KeyPart for [u8; N] {
    #[inline]
    fn write_key(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    fn read_key(input: &mut &[u8]) -> Option<Self> {
        input.split_off(..N)?.try_into().ok()
    }
}

macro_rules! integer_key_parts {
    ($($type:ty),*) => {$(
        impl KeyPart for $type {
            #[inline]
            fn write_key(&self, output: &mut Vec<u8>) {
                self.to_be_bytes().write_key(output);
            }

            fn read_key(input: &mut &[u8]) -> Option<Self> {
                read_part(input).map(Self::from_be_bytes)
            }
        }
    )*};
}

macro_rules! struct_key_parts {
    ($($type:ty { $($field:tt),* }),*) => {$(
        impl KeyPart for $type {
            #[inline]
            fn write_key(&self, output: &mut Vec<u8>) {
                $(self.$field.write_key(output);)*
            }

            fn read_key(input: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: read_part(input)?),* })
            }
        }
    )*};
}

macro_rules! tuple_key_parts {
    ($(($($type:ident $index:tt),*)),*) => {$(
        impl<$($type: KeyPart),*> KeyPart for ($($type,)*) {
            #[inline]
            fn write_key(&self, _output: &mut Vec<u8>) {
                $(self.$index.write_key(_output);)*
            }

            fn read_key(_input: &mut &[u8]) -> Option<Self> {
                Some(($($type::read_key(_input)?,)*))
            }
        }
    )*};
}

integer_key_parts!(u8, u16, u32, u64);
struct_key_parts!(Hash { 0 }, PublicKey { 0 }, JobId { batch, index });

tuple_key_parts!((), (A 0, B 1), (A 0, B 1, C 2), (A 0, B 1, C 2, D 3));

impl KeyPart for Role {
    #[inline]
    fn write_key(&self, output: &mut Vec<u8>) {
        output.push(*self as u8);
    }

    fn read_key(input: &mut &[u8]) -> Option<Self> {
        [Self::Executor, Self::Watcher].get(usize::from(u8::read_key(input)?)).copied()
    }
}

impl KeyPart for TaskKey {
    #[inline]
    fn write_key(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Execute => 0u8.write_key(output),

            Self::SupplyState { segment_index } => (2u8, segment_index).write_key(output),
            Self::Store => 3u8.write_key(output),
            Self::Play { claim, opponent } => (4u8, claim, opponent).write_key(output),
        }
    }

    fn read_key(input: &mut &[u8]) -> Option<Self> {
        match u8::read_key(input)? {
            0 => Some(Self::Execute),

            2 => Some(Self::SupplyState { segment_index: read_part(input)? }),
            3 => Some(Self::Store),
            4 => Some(Self::Play { claim: read_part(input)?, opponent: read_part(input)? }),
            _ => None,
        }
    }
}

impl KeyPart for ReplayTarget {
    #[inline]
    fn write_key(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Segment { segment_index, start_hash } => {
                (0u8, segment_index, start_hash).write_key(output)
            }
            Self::Job => 1u8.write_key(output),
        }
    }

    fn read_key(input: &mut &[u8]) -> Option<Self> {
        match u8::read_key(input)? {
            0 => Some(Self::Segment {
                segment_index: read_part(input)?,
                start_hash: read_part(input)?,
            }),
            1 => Some(Self::Job),
            _ => None,
        }
    }
}
