//! The validators of an epoch.

use crate::PublicKey;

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

impl ValidatorSet {
    /// Returns f, the number of Byzantine validators that the set tolerates.
    pub fn get_max_faulty_count(&self) -> usize {
        self.0.len().saturating_sub(1) / 3
    }

    /// Returns n - f, which is 2f+1 when n = 3f+1.
    pub fn get_quorum_count(&self) -> usize {
        self.0.len() - self.get_max_faulty_count()
    }
}
