//! The canonical encoding and domain-separated hashing.

use crate::types::Hash;
use borsh::{BorshDeserialize, BorshSerialize};

/// Derives the traits that every value on the wire or in the state needs.
macro_rules! wire_types {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, std::hash::Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        $item
    )*};
}

/// The bytes are not the canonical encoding of the requested type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(pub String);

/// Returns the canonical encoding of `value`.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    // `borsh::to_vec` reserves 1 KiB for every value, and most state rows are far smaller.
    let mut bytes = Vec::with_capacity(get_encoded_length(value));
    value.serialize(&mut bytes).expect("writing to a Vec cannot fail");
    bytes
}

/// Returns the length of the canonical encoding of `value`.
pub fn get_encoded_length(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("a value in memory has a length that fits in usize")
}

/// Decodes `bytes`, rejecting trailing bytes.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// Hashes `value` under `purpose`, so that values of different kinds never share a hash.
pub fn hash_value(purpose: &str, value: &impl BorshSerialize) -> Hash {
    Hash(*blake3::hash(&encode(&("gerdt", purpose, value))).as_bytes())
}
