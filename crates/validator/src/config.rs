//! The configuration file of a validator.

use gerdt_client::files::ConfigFile;
use gerdt_types::Genesis;
use serde::{Deserialize, Serialize};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;

const DEFAULT_PEER_PORT: u16 = 7600;
const DEFAULT_RPC_PORT: u16 = 7601;

/// Where a validator or follower finds its chain, keys and data, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorConfig {
    /// The genesis file.
    pub genesis: PathBuf,
    /// The file of the key that authenticates peer connections and signs attestations.
    pub operator_key_file: PathBuf,
    /// The file of the key that signs votes. A follower does not read it.
    #[serde(default = "get_default_consensus_key_file")]
    pub consensus_key_file: PathBuf,
    /// Holds votes, blocks, state and shards. It is created if it does not exist.
    pub data_dir: PathBuf,
    /// The listen address for other validators.
    #[serde(default = "get_loopback_address::<DEFAULT_PEER_PORT>")]
    pub peer_address: SocketAddr,
    /// The listen address of the HTTP API.
    #[serde(default = "get_loopback_address::<DEFAULT_RPC_PORT>")]
    pub rpc_address: SocketAddr,
    /// The `rpc_url` of current validators, from which a start learns the validator set.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bootstrap_urls: Vec<String>,
    /// Threads for each of: HTTP connections, proofs, admission, and a block's signatures.
    #[serde(default = "ValidatorConfig::get_default_thread_count")]
    pub thread_count: NonZeroUsize,
    /// Executed blocks that are kept for peers that are slightly behind. At least 128.
    #[serde(default = "get_default_retained_block_count")]
    pub retained_block_count: u64,
    /// Limits on result shards and data files.
    #[serde(default)]
    pub storage: crate::StorageConfig,
    /// Who may use the HTTP API.
    #[serde(default)]
    pub api: crate::ApiConfig,
    /// Makes `rpc_address` serve HTTPS in place of HTTP.
    pub tls: Option<crate::TlsConfig>,
}

fn get_loopback_address<const PORT: u16>() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, PORT).into()
}

fn get_default_consensus_key_file() -> PathBuf {
    "consensus.key".into()
}

fn get_default_retained_block_count() -> u64 {
    gerdt_consensus::DEFAULT_RETAINED_BLOCK_COUNT
}

impl ValidatorConfig {
    /// Returns the `thread_count` that suits a validator with two cores.
    pub const fn get_default_thread_count() -> NonZeroUsize {
        NonZeroUsize::new(2).expect("2 is not zero")
    }
}

/// Checks what a start would refuse in `config` and `genesis` themselves.
pub fn validate_config(config: &ValidatorConfig, genesis: &Genesis) -> anyhow::Result<()> {
    crate::start::validate_retained_block_count(config.retained_block_count)?;
    Ok(gerdt_ledger::validate_genesis(genesis)?)
}

impl ConfigFile for ValidatorConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let Self { genesis, operator_key_file, consensus_key_file, data_dir, tls, .. } = self;
        let tls_paths =
            tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        [genesis, operator_key_file, consensus_key_file, data_dir]
            .into_iter()
            .chain(tls_paths)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL_FILE: &str = "genesis = '/etc/genesis.json'\noperator_key_file = 'operator.key'\n\
                                consensus_key_file = 'consensus.key'\ndata_dir = 'data'\n";

    #[test]
    fn listeners_default_to_loopback() {
        let config: ValidatorConfig = toml::from_str(MINIMAL_FILE).unwrap();
        assert_eq!(config.peer_address.to_string(), "127.0.0.1:7600");
        assert_eq!(config.rpc_address.to_string(), "127.0.0.1:7601");
    }

    #[test]
    fn unknown_fields_and_zero_threads_are_rejected() {
        for (line, expected) in [("rpc_port = 1", "unknown field"), ("thread_count = 0", "nonzero")]
        {
            let error = toml::from_str::<ValidatorConfig>(&format!("{MINIMAL_FILE}{line}"));
            assert!(error.unwrap_err().to_string().contains(expected));
        }
    }
}
