//! Views of the tables whose rows have gained fields since evidence bundles first held them.

use super::{Batches, Jobs, Table};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};

/// More than the encoding of any row's later fields.
const MAX_APPENDED_BYTES: u64 = 16;

/// Decodes a `T` that may lack its last fields, which become zero or `None`.
#[derive(BorshSerialize)]
pub struct ZeroExtended<T>(pub T);

impl<T: BorshDeserialize> BorshDeserialize for ZeroExtended<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(&mut reader.chain(io::repeat(0).take(MAX_APPENDED_BYTES))).map(Self)
    }
}

/// Table `T`, as any release has written it.
pub struct Released<T>(T);

impl<T: Table> Table for Released<T> {
    const ID: u8 = T::ID;
    type Key = T::Key;
    type Value = ZeroExtended<T::Value>;
}

pub type ReleasedBatches = Released<Batches>;
pub type ReleasedJobs = Released<Jobs>;
