//! A rolling upgrade from an earlier release, which the injector advances between its phases.

use super::history::Observation;
use super::load::RecordingClient;
use super::schedule::Topology;
use anyhow::{Context, Result, ensure};
use gerdt_client::files;
use gerdt_devnet::Devnet;
use gerdt_types::{PROTOCOL_VERSION, tables::ActiveProtocolVersion};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use std::path::{Path, PathBuf};
use std::process::Command;

const GENESIS_FILE: &str = "genesis.json";

/// The nodes that still run the earlier release. Without `--upgrade-from` there are none.
#[derive(Default)]
pub struct Upgrade {
    pub old_binary: PathBuf,
    /// In order of their upgrade: validators first, as the manual requires.
    pub old_nodes: Vec<usize>,
}

impl Upgrade {
    pub fn new(old_binary: PathBuf, topology: Topology, mut rng: ChaCha8Rng) -> Self {
        let mut old_nodes = Vec::from_iter(0..topology.node_count);
        let (validators, workers) = old_nodes.split_at_mut(topology.validator_count);
        validators.shuffle(&mut rng);
        workers.shuffle(&mut rng);
        Self { old_binary, old_nodes }
    }

    /// Returns whether 2f+1 validators run this binary, and so may activate its version (U3).
    pub fn has_quorum(&self, topology: Topology) -> bool {
        let old_count = self.old_nodes.iter().filter(|index| **index < topology.validator_count);
        topology.validator_count - old_count.count() > 2 * topology.max_faulty_count
    }

    /// Returns the validators that must exit once the new version is active (U4).
    pub fn list_outdated_validators(&self, topology: Topology) -> Vec<usize> {
        let is_outdated =
            |index: &usize| *index < topology.validator_count && self.has_quorum(topology);
        self.old_nodes.iter().copied().filter(is_outdated).collect()
    }
}

/// Makes a new devnet start with `old_binary`, at the latest protocol version of that release.
pub fn install_old_release(devnet: &mut Devnet, old_binary: &Path) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let output = (Command::new(old_binary).args(["devnet", "create", "--dir"]))
        .arg(directory.path())
        .output()
        .with_context(|| format!("cannot run {}", old_binary.display()))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{} cannot create a devnet: {stderr}", old_binary.display());
    let path = devnet.get_client_config_path().with_file_name(GENESIS_FILE);
    let mut genesis = files::load_genesis(&path)?;
    genesis.protocol_version =
        files::load_genesis(&directory.path().join(GENESIS_FILE))?.protocol_version;
    genesis.parameters.watch_cores = 0;
    devnet.set_binary(old_binary);
    Ok(files::write_genesis(&path, &genesis)?)
}

impl RecordingClient {
    pub async fn read_protocol_version(&self) -> Result<Observation> {
        let row = self.client.get_row::<ActiveProtocolVersion>(&()).await?;
        let version = row.value.unwrap_or(self.load.genesis.protocol_version);
        Ok(Observation::ProtocolVersion { height: row.height, version })
    }

    /// Returns false also if the version cannot be read.
    pub async fn has_version_4(&self) -> bool {
        let reply = self.read_protocol_version().await;
        matches!(reply, Ok(Observation::ProtocolVersion { version: 4.., .. }))
    }

    /// Waits until the chain follows this binary's protocol version.
    pub async fn wait_for_activation(&self) {
        self.retry_call("read protocol version", || async {
            let reply = self.read_protocol_version().await?;
            let is_active =
                matches!(reply, Observation::ProtocolVersion { version: PROTOCOL_VERSION, .. });
            ensure!(is_active, "protocol version {PROTOCOL_VERSION} is not active");
            Ok(reply)
        })
        .await;
    }
}
