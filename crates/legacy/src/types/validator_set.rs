//! The validators of an epoch.

use crate::types::{PublicKey, certificate::decode_consensus_keys};
use std::net::SocketAddr;

/// Validators in one set. Peer queues are allocated for this many.
pub const MAX_VALIDATOR_COUNT: usize = 128;
/// UTF-8 size of a validator's name, peer address or RPC URL.
pub const MAX_VALIDATOR_FIELD_BYTES: usize = 256;

/// A position in a [`ValidatorSet`].
pub type ValidatorIndex = u16;

wire_types! {
    /// The public identity of one validator.
    #[serde(deny_unknown_fields)]
    pub struct ValidatorInfo {
        pub name: String,
        /// Authenticates peer connections, signs attestations and receives replay rewards.
        pub operator_key: PublicKey,
        /// The BLS key that signs votes.
        #[serde(with = "hex")]
        pub consensus_key: Vec<u8>,
        #[serde(with = "hex")]
        pub proof_of_possession: Vec<u8>,
        /// `host:port` for other validators.
        pub peer_address: String,
        /// Base URL of the HTTP API.
        pub rpc_url: String,
    }

    /// The n = 3f+1 validators that order blocks.
    pub struct ValidatorSet(pub Vec<ValidatorInfo>);
}

/// Why a [`ValidatorSet`] cannot order blocks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidatorSetError {
    #[error("the set has {count} validators; the range is 1 to {MAX_VALIDATOR_COUNT}")]
    InvalidCount { count: usize },
    #[error("validator {index}: {field} exceeds {MAX_VALIDATOR_FIELD_BYTES} bytes")]
    FieldTooLong { index: usize, field: &'static str },
    #[error("validator {name:?}: peer_address {address:?} is not of the form host:port")]
    InvalidPeerAddress { name: String, address: String },
    #[error("validator {name:?}: operator_key is not an Ed25519 public key")]
    InvalidOperatorKey { name: String },
    #[error("validator {name:?} has the same {field} as an earlier validator")]
    Duplicate { name: String, field: &'static str },
    #[error("validator {name:?}: proof_of_possession does not match its keys")]
    InvalidProofOfPossession { name: String },
}

impl ValidatorInfo {
    /// Returns the host and port of `peer_address`, if the host is a valid name (RFC 1123).
    pub fn split_dns_address(&self) -> Option<(&str, u16)> {
        let (host, port) = self.peer_address.rsplit_once(':')?;
        let is_valid_label = |label: &str| {
            (1..=63).contains(&label.len())
                && label.trim_matches('-') == label
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        };
        (host.len() <= 253 && host.split('.').all(is_valid_label))
            .then_some((host, port.parse().ok()?))
    }

    /// Validates the fields of a validator that follows `predecessors` in its set.
    fn validate_fields(&self, predecessors: &[Self]) -> Result<(), ValidatorSetError> {
        let Self { name, peer_address, rpc_url, .. } = self;
        for (field, text) in [("name", name), ("peer_address", peer_address), ("rpc_url", rpc_url)]
        {
            if text.len() > MAX_VALIDATOR_FIELD_BYTES {
                return Err(ValidatorSetError::FieldTooLong { index: predecessors.len(), field });
            }
        }
        if ed25519_zebra::VerificationKey::try_from(self.operator_key.0).is_err() {
            return Err(ValidatorSetError::InvalidOperatorKey { name: name.clone() });
        }
        if peer_address.parse::<SocketAddr>().is_err() && self.split_dns_address().is_none() {
            let address = peer_address.clone();
            return Err(ValidatorSetError::InvalidPeerAddress { name: name.clone(), address });
        }
        let mut comparisons = predecessors.iter().flat_map(|other| {
            [
                ("name", other.name == *name),
                ("operator_key", other.operator_key == self.operator_key),
                ("consensus_key", other.consensus_key == self.consensus_key),
            ]
        });
        match comparisons.find(|(_, is_equal)| *is_equal) {
            Some((field, _)) => Err(ValidatorSetError::Duplicate { name: name.clone(), field }),
            None => Ok(()),
        }
    }
}

impl ValidatorSet {
    /// Checks the set's size, fields, uniqueness of keys and proofs of possession.
    pub fn validate(&self) -> Result<(), ValidatorSetError> {
        self.decode_keys().map(drop)
    }

    /// Validates the set and returns its consensus keys.
    pub(crate) fn decode_keys(&self) -> Result<Vec<blst::min_sig::PublicKey>, ValidatorSetError> {
        if !(1..=MAX_VALIDATOR_COUNT).contains(&self.0.len()) {
            return Err(ValidatorSetError::InvalidCount { count: self.0.len() });
        }
        for (index, validator) in self.0.iter().enumerate() {
            validator.validate_fields(&self.0[..index])?;
        }
        decode_consensus_keys(self)
    }

    /// Returns the index of the validator with `operator_key`.
    pub fn find_index(&self, operator_key: &PublicKey) -> Option<ValidatorIndex> {
        let index = self.0.iter().position(|validator| validator.operator_key == *operator_key)?;
        index.try_into().ok()
    }

    /// Returns f, the number of Byzantine validators that the set tolerates.
    pub fn get_max_faulty_count(&self) -> usize {
        self.0.len().saturating_sub(1) / 3
    }

    /// Returns n - f, which is 2f+1 when n = 3f+1.
    pub fn get_quorum_count(&self) -> usize {
        self.0.len() - self.get_max_faulty_count()
    }
}
