//! `devnet.json`: the nodes of a devnet and their processes.

use anyhow::{Context, Result, ensure};
use gerdt_types::AccountId;
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
};

pub(crate) const MANIFEST_FILE: &str = "devnet.json";
const FORMAT_VERSION: u32 = 1;

/// The command that a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Validator,
    Executor,
    Watcher,
}

serde_plain::derive_display_from_serialize!(NodeRole);

/// One process of a devnet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// The role and a number from 0, such as `validator-3`.
    pub name: String,
    pub role: NodeRole,
    /// The latest process, which may have exited since.
    pub pid: Option<u32>,
    /// Distinguishes that process from a later one with the same `pid`.
    pub start_time_ticks: Option<u64>,
    pub data_dir: PathBuf,
    pub rpc_url: Option<String>,
    /// The machine that is to run the node.
    pub host: String,
    pub account: AccountId,
    /// The `--behavior` argument of an adversary. Absent for an honest node.
    pub behavior: Option<serde_json::Value>,
}

/// The content of `devnet.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    format_version: u32,
    pub nodes: Vec<Node>,
}

impl Manifest {
    pub(crate) fn new(nodes: Vec<Node>) -> Self {
        Self { format_version: FORMAT_VERSION, nodes }
    }

    /// Loads the manifest of `directory`, which may have been copied from another machine.
    pub(crate) fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let describe_failure = || format!("cannot read {}", path.display());
        let bytes = fs::read(&path).with_context(describe_failure)?;
        let mut manifest: Self = serde_json::from_slice(&bytes).with_context(describe_failure)?;
        let version = manifest.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "{}: format_version is {version}, expected {FORMAT_VERSION}",
            path.display()
        );
        for node in &mut manifest.nodes {
            node.data_dir = get_data_directory(directory, &node.name);
        }
        Ok(manifest)
    }

    /// Replaces the file atomically, because scripts read it while nodes restart and several
    /// benchmarks may use one network.
    pub(crate) fn save(&self, directory: &Path) -> Result<()> {
        let temporary_path = directory.join(format!("{MANIFEST_FILE}.{}.tmp", std::process::id()));
        fs::write(&temporary_path, serde_json::to_vec_pretty(self)?)?;
        Ok(fs::rename(temporary_path, directory.join(MANIFEST_FILE))?)
    }
}

impl Node {
    /// Returns the path of one of the node's files outside `data_dir`.
    pub fn get_file_path(&self, file_name: &str) -> PathBuf {
        self.data_dir.with_file_name(file_name)
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.get_file_path("config.toml")
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.get_file_path("node.log")
    }
}

pub(crate) fn get_data_directory(directory: &Path, node_name: &str) -> PathBuf {
    directory.join("nodes").join(node_name).join("data")
}
