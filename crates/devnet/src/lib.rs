//! A test network of real processes, with all its files in one directory.

mod clock;
mod generate;
mod manifest;
mod ports;
mod process;
mod readiness;
mod rules;

pub use generate::{DevnetOptions, LOCAL_HOST};
pub use manifest::{Manifest, Node, NodeRole};
pub use ports::PortAllocator;
pub use process::ResourceUsage;
pub use readiness::authorize_watcher;
pub use rules::RuleOptions;
pub use rustix::process::Signal;

use anyhow::{Context, Result, ensure};
use gerdt_client::{Client, ClientConfig, Signer};
use std::{
    fs,
    io::{self, PipeReader, PipeWriter},
    path::{Path, PathBuf},
    process::Child,
    thread::sleep,
    time::{Duration, Instant},
};

const CLIENT_CONFIG_FILE: &str = "client.toml";
const GENESIS_FILE: &str = "genesis.json";
/// With more nodes than this, workers run at the lowest priority, or they would starve consensus.
const MAX_NODES_PER_CORE: usize = 16;
const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A handle to a devnet. Until [`Devnet::detach`], the nodes that it starts end when it is dropped
/// or when this process ends for any reason.
pub struct Devnet {
    directory: PathBuf,
    binary: PathBuf,
    manifest: Manifest,
    /// Nodes hold the read end as their stdin, and exit when the write end closes.
    parent_pipe: Option<(PipeReader, PipeWriter)>,
    children: Vec<Child>,
    ports: ports::PortAllocator,
    shares_height_file: bool,
}

impl Devnet {
    /// Creates a devnet, starts it and waits until it accepts batches.
    pub async fn launch(binary: &Path, directory: &Path, options: &DevnetOptions) -> Result<Self> {
        let mut devnet = Self::create(binary, directory, options)?;
        devnet.start_network().await?;
        Ok(devnet)
    }

    /// Writes a new devnet into `directory`. Its nodes will run the `gerdt` executable `binary`.
    pub fn create(binary: &Path, directory: &Path, options: &DevnetOptions) -> Result<Self> {
        for file_name in [manifest::MANIFEST_FILE, GENESIS_FILE, CLIENT_CONFIG_FILE] {
            let path = directory.join(file_name);
            ensure!(
                !path.exists(),
                "{} exists: choose another directory, or use `devnet start`",
                path.display()
            );
        }
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let mut ports = ports::PortAllocator::default();
        generate::generate_files(&std::path::absolute(directory)?, options, &mut ports)?
            .save(directory)?;
        let mut devnet = Self::open(binary, directory)?;
        devnet.ports = ports;
        Ok(devnet)
    }

    /// Opens an existing devnet, whose nodes may be running.
    pub fn open(binary: &Path, directory: &Path) -> Result<Self> {
        let directory = std::path::absolute(directory)?;
        Ok(Self {
            manifest: Manifest::load(&directory)?,
            binary: binary.to_owned(),
            directory,
            parent_pipe: Some(io::pipe()?),
            children: Vec::new(),
            ports: ports::PortAllocator::default(),
            shares_height_file: false,
        })
    }

    /// Opens a second handle, which owns the nodes that it starts if this one does.
    pub fn reopen(&self) -> Result<Self> {
        let devnet = Self::open(&self.binary, &self.directory)?;
        Ok(if self.parent_pipe.is_some() { devnet } else { devnet.detach() })
    }

    /// Makes nodes outlive this handle and this process. Call it before starting any.
    pub fn detach(mut self) -> Self {
        self.parent_pipe = None;
        self
    }

    /// Makes [`Self::start_network`] and [`Self::create_client`] use the `height_file` of
    /// `client.toml`, so that they and its commands never read a state older than one another's.
    pub fn share_height_file(mut self) -> Self {
        self.shares_height_file = true;
        self
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn get_node(&self, name: &str) -> Result<&Node> {
        Ok(&self.manifest.nodes[self.find_node_index(name)?])
    }

    pub fn list_nodes(&self, role: NodeRole) -> impl Iterator<Item = &Node> {
        self.manifest.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory.join(CLIENT_CONFIG_FILE)
    }

    /// Creates a client with its own connections and, by default, its own verified height.
    pub fn create_client(&self) -> Result<Client> {
        let mut config = ClientConfig::load(&self.get_client_config_path())?;
        config.height_file.take_if(|_| !self.shares_height_file);
        Ok(config.create_client()?)
    }

    /// Creates a client that talks only to the validator `name`.
    pub fn create_validator_client(&self, name: &str) -> Result<Client> {
        let url = self.get_node(name)?.rpc_url.clone();
        let validator_urls = vec![url.with_context(|| format!("{name} is not a validator"))?];
        let config = ClientConfig::load(&self.get_client_config_path())?;
        Ok(ClientConfig { validator_urls, height_file: None, ..config }.create_client()?)
    }

    /// Loads the key of the account that submits batches and for which the watchers act.
    pub fn load_submitter(&self) -> Result<Signer> {
        Ok(ClientConfig::load(&self.get_client_config_path())?.load_signer()?)
    }

    /// Makes the node an adversary from its next start.
    pub fn set_behavior(&mut self, name: &str, behavior: &impl serde::Serialize) -> Result<()> {
        let index = self.find_node_index(name)?;
        self.manifest.nodes[index].behavior = Some(serde_json::to_value(behavior)?);
        Ok(())
    }

    /// Writes `devnet.json`. Starting nodes does so too.
    pub fn save_manifest(&self) -> Result<()> {
        self.manifest.save(&self.directory)
    }

    /// Starts the selected nodes that are not running.
    pub fn start_nodes(&mut self, is_selected: impl Fn(&Node) -> bool) -> Result<()> {
        let parent_pipe = self.parent_pipe.as_ref().map(|(reader, _)| reader);
        let is_oversubscribed = self.manifest.nodes.iter().filter(|node| is_selected(node)).count()
            > MAX_NODES_PER_CORE * std::thread::available_parallelism()?.get();
        // A handle that is not detached runs `start_network` itself.
        let authorizer_config = parent_pipe.is_none().then(|| self.get_client_config_path());
        let result = (self.manifest.nodes.iter_mut())
            .filter(|node| is_selected(node) && !node.is_running())
            .try_for_each(|node| {
                let has_low_priority = is_oversubscribed && node.role != NodeRole::Validator;
                let config =
                    authorizer_config.as_deref().filter(|_| node.role == NodeRole::Watcher);
                node.spawn_process(&self.binary, parent_pipe, has_low_priority, config)
                    .map(|child| self.children.push(child))
            });
        self.save_manifest().and(result)
    }

    /// Sends SIGKILL to the selected nodes and waits until they have exited.
    pub fn kill_nodes(&mut self, is_selected: impl Fn(&Node) -> bool) -> Result<()> {
        let nodes: Vec<_> = self.manifest.nodes.iter().filter(|node| is_selected(node)).collect();
        nodes.iter().for_each(|node| node.send_signal(Signal::KILL));
        let deadline = Instant::now() + EXIT_TIMEOUT;
        for node in nodes {
            while node.is_running() {
                ensure!(
                    Instant::now() < deadline,
                    "{} did not exit within {EXIT_TIMEOUT:?}",
                    node.name
                );
                sleep(EXIT_POLL_INTERVAL);
            }
        }
        self.children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        Ok(())
    }

    fn find_node_index(&self, name: &str) -> Result<usize> {
        let index = self.manifest.nodes.iter().position(|node| node.name == name);
        index.with_context(|| {
            format!("the devnet has no node {name:?}; names look like \"validator-0\"")
        })
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        if self.parent_pipe.is_some() {
            // Neither call can fail for a child that has not been reaped.
            self.children.iter_mut().for_each(|child| drop(child.kill()));
            self.children.iter_mut().for_each(|child| drop(child.wait()));
        }
    }
}
