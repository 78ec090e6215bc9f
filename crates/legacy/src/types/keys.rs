//! Ed25519 keys and signatures under the ZIP 215 rules, which make single and batch verification
//! agree on every input.

use crate::types::{ChainId, Hash, Refusal, hash_value};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// An Ed25519 public key. Its text form is hexadecimal.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

wire_types! {
    /// An Ed25519 signature.
    #[derive(Copy)]
    pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);
}

/// An Ed25519 secret key. Its `Debug` form shows only the public key.
#[derive(Clone)]
pub struct SecretKey(ed25519_zebra::SigningKey);

/// Returns the digest to sign for `message`, bound to its purpose and chain.
pub fn compute_signing_digest(
    purpose: &str,
    chain_id: &ChainId,
    message: &impl BorshSerialize,
) -> Hash {
    hash_value(purpose, &(chain_id, message))
}

/// Returns whether every signature is valid for its key and digest. This is about twice as fast
/// as verifying them one at a time.
pub fn verify_signatures(items: impl IntoIterator<Item = (PublicKey, Hash, Signature)>) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for (key, digest, signature) in items {
        verifier.queue((key.0.into(), signature.0.into(), &digest.0));
    }
    verifier.verify(rand::rng()).is_ok()
}

impl SecretKey {
    /// Generates a key from a cryptographically secure random seed.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    pub fn to_seed(&self) -> [u8; 32] {
        self.0.into()
    }

    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(ed25519_zebra::VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs a digest from [`compute_signing_digest`].
    pub fn sign_digest(&self, digest: &Hash) -> Signature {
        Signature(self.0.sign(&digest.0).into())
    }
}

impl PublicKey {
    /// Returns whether `signature` is this key's signature of `digest`.
    pub fn verify_digest(&self, digest: &Hash, signature: &Signature) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), &digest.0))
            .is_ok()
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(public_key = {})", self.get_public_key())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Why a text is not a usable [`PublicKey`].
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ParseKeyError {
    #[error(transparent)]
    InvalidHex(#[from] hex::FromHexError),
    #[error(transparent)]
    SmallOrder(#[from] Refusal),
}

impl FromStr for PublicKey {
    type Err = ParseKeyError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let key = Self(hex::FromHex::from_hex(text)?);
        key.validate_order()?;
        Ok(key)
    }
}
