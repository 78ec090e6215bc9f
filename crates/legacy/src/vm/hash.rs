//! The 32-byte digest used throughout the workspace.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A BLAKE3 digest. Its text and JSON form is 64 hexadecimal digits.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Hash(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Hash {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl From<blake3::Hash> for Hash {
    fn from(hash: blake3::Hash) -> Self {
        Self(hash.into())
    }
}

/// A BLAKE3 key that separates one purpose from all others.
pub(crate) type DomainKey = [u8; 32];

/// Pads `label` with zero bytes to the length of a key.
pub(crate) const fn create_domain_key(label: &str) -> DomainKey {
    let mut key = [0; 32];
    key.split_at_mut(label.len()).0.copy_from_slice(label.as_bytes());
    key
}

/// Hashes the borsh encoding of `value` under `key`.
pub(crate) fn hash_value(key: &DomainKey, value: &impl BorshSerialize) -> Hash {
    let bytes = borsh::to_vec(value).expect("writing to a Vec cannot fail");
    blake3::keyed_hash(key, &bytes).into()
}
