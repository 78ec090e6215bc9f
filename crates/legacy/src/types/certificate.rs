//! The consensus keys of a validator set.

mod key;

pub use key::ConsensusKey;
pub(crate) use key::decode_consensus_keys;
