//! The keys and the genesis of a simulated network.

use crate::ConsensusConfig;
use gerdt_types::certificate::ConsensusKey;
use gerdt_types::{Genesis, PROTOCOL_VERSION, Parameters, SecretKey};
use gerdt_types::{ValidatorInfo, ValidatorSet, hash_value};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

/// The block interval of [`create_genesis`].
pub const BLOCK_INTERVAL_MS: u64 = 250;

/// Returns the set of the [`SimulatedIdentity`] of each of `identities`.
pub fn create_validator_set(identities: impl IntoIterator<Item = u8>) -> ValidatorSet {
    ValidatorSet(identities.into_iter().map(|id| SimulatedIdentity(id).create_info()).collect())
}

/// Returns a test network without funds whose validators are the first identities.
pub fn create_genesis(validator_count: u8, epoch_length_blocks: u64) -> Genesis {
    Genesis {
        protocol_version: PROTOCOL_VERSION,
        program_caps: Default::default(),
        chain_name: "simulation".into(),
        is_test_network: true,
        currency: "EUR".into(),
        validators: create_validator_set(0..validator_count),
        balances: BTreeMap::new(),
        parameters: Parameters {
            block_interval_ms: BLOCK_INTERVAL_MS,
            epoch_length_blocks,
            ..Parameters::default()
        },
    }
}

/// The well-known keys and the address of one simulated validator.
#[derive(Clone, Copy, Debug)]
pub struct SimulatedIdentity(pub u8);

impl SimulatedIdentity {
    pub fn create_operator_key(self) -> SecretKey {
        SecretKey::from_seed(hash_value("simulated-operator-key", &self.0).0)
    }

    pub fn create_consensus_key(self) -> ConsensusKey {
        ConsensusKey::from_seed(hash_value("simulated-consensus-key", &self.0).0)
    }

    pub fn create_info(self) -> ValidatorInfo {
        let operator_key = self.create_operator_key().get_public_key();
        let consensus_key = self.create_consensus_key();
        ValidatorInfo {
            name: format!("validator-{}", self.0),
            operator_key,
            consensus_key: consensus_key.get_public_key(),
            proof_of_possession: consensus_key.create_proof_of_possession(&operator_key),
            peer_address: self.get_address().to_string(),
            rpc_url: String::new(),
        }
    }

    pub fn create_config(self, genesis: Arc<Genesis>) -> ConsensusConfig {
        ConsensusConfig {
            genesis,
            operator_key: self.create_operator_key(),
            consensus_key: self.create_consensus_key(),
            validator_changes: Vec::new(),
            listen_address: self.get_address(),
        }
    }

    fn get_address(self) -> SocketAddr {
        ([127, 0, 1, self.0], 9000).into()
    }
}
