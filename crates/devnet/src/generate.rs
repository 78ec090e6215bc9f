//! The keys, genesis and configuration files of a new devnet.

use crate::{CLIENT_CONFIG_FILE, GENESIS_FILE, Manifest, Node, NodeRole};
use crate::{manifest::get_data_directory, ports::PortAllocator};
use anyhow::{Result, ensure};
use gerdt_client::{ClientConfig, files};
use gerdt_types::{
    AccountId, Amount, AmountFormat, Genesis, Hash, MAX_VALIDATOR_COUNT, PROTOCOL_VERSION,
    Parameters, PublicKey, SecretKey, ValidatorInfo, ValidatorSet, certificate::ConsensusKey,
};
use gerdt_validator::ValidatorConfig;
use gerdt_worker::WorkerConfig;
use std::{
    collections::BTreeMap,
    fs,
    net::Ipv4Addr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

/// The host of every node of a single-machine devnet.
pub const LOCAL_HOST: &str = "127.0.0.1";
const SUBMITTER_BALANCE: Amount = Amount::from_units(10_000_000_000_000_000);
const ACCOUNT_BALANCE: Amount = Amount::from_units(100_000_000_000);
const KEY_FILE: &str = "node.key";
const CONSENSUS_KEY_FILE: &str = "consensus.key";
const SUBMITTER_KEY_FILE: &str = "submitter.key";

/// The shape of a devnet. Each executor has its own account. The watchers act for the submitter.
#[derive(Clone, Debug)]
pub struct DevnetOptions {
    pub validator_count: usize,
    pub executor_count: usize,
    /// The `--behavior` arguments of the first executors. The others are honest.
    pub executor_behaviors: Vec<serde_json::Value>,
    pub watcher_count: usize,
    /// The jobs that each executor and watcher executes at a time.
    pub worker_thread_count: NonZeroUsize,
    pub currency: String,
    pub parameters: Parameters,
    /// By program, the approved rate in steps per second.
    pub program_caps: BTreeMap<Hash, u64>,
    /// Further accounts that the genesis funds.
    pub funded_accounts: Vec<AccountId>,
    pub validator_thread_count: NonZeroUsize,
    pub retained_block_count: u64,
    pub snapshot_cache_mib: u32,
    /// The machines over which validators are distributed in turn.
    pub validator_hosts: Vec<String>,
    /// The machines over which executors, and then watchers, are distributed in turn.
    pub worker_hosts: Vec<String>,
}

impl Default for DevnetOptions {
    fn default() -> Self {
        Self {
            validator_count: 4,
            executor_count: 2,
            executor_behaviors: Vec::new(),
            watcher_count: 2,
            worker_thread_count: NonZeroUsize::MIN,
            currency: "EUR".into(),
            parameters: Parameters::for_devnet(),
            program_caps: BTreeMap::new(),
            funded_accounts: Vec::new(),
            validator_thread_count: ValidatorConfig::get_default_thread_count(),
            retained_block_count: gerdt_consensus::DEFAULT_RETAINED_BLOCK_COUNT,
            snapshot_cache_mib: 256,
            validator_hosts: vec![LOCAL_HOST.into()],
            worker_hosts: vec![LOCAL_HOST.into()],
        }
    }
}

impl DevnetOptions {
    fn validate(&self) -> Result<()> {
        AmountFormat::for_currency(&self.currency)?;
        let Self { validator_count, executor_count, .. } = self;
        let behavior_count = self.executor_behaviors.len();
        ensure!(
            (1..=MAX_VALIDATOR_COUNT).contains(validator_count),
            "the validator count is {validator_count}, expected 1 to {MAX_VALIDATOR_COUNT}"
        );
        ensure!(
            behavior_count <= *executor_count,
            "{behavior_count} executors have a behavior, but the executor count is {executor_count}"
        );
        Ok(())
    }
}

/// Writes every file but the manifest. All paths in them are relative, so `directory` can be moved.
pub(crate) fn generate_files(
    directory: &Path,
    options: &DevnetOptions,
    ports: &mut PortAllocator,
) -> Result<Manifest> {
    options.validate()?;
    let generator = Generator { directory, options };
    let submitter = generator.write_submitter()?;
    let (mut nodes, mut validators) = (Vec::new(), Vec::new());
    for (index, host) in (0..options.validator_count).zip(options.validator_hosts.iter().cycle()) {
        let mut node = generator.create_node(NodeRole::Validator, index, host)?;
        validators.push(generator.write_validator(&mut node, ports)?);
        nodes.push(node);
    }
    let executors = (0..options.executor_count).map(|index| (NodeRole::Executor, index));
    let watchers = (0..options.watcher_count).map(|index| (NodeRole::Watcher, index));
    for ((role, index), host) in executors.chain(watchers).zip(options.worker_hosts.iter().cycle())
    {
        let mut node = generator.create_node(role, index, host)?;
        if role == NodeRole::Watcher {
            node.account = submitter;
        } else {
            node.behavior = options.executor_behaviors.get(index).cloned();
        }
        generator.write_worker(&node)?;
        nodes.push(node);
    }
    let accounts = nodes.iter().map(|node| &node.account).chain(&options.funded_accounts);
    let mut balances: BTreeMap<_, _> =
        accounts.map(|account| (*account, ACCOUNT_BALANCE)).collect();
    balances.insert(submitter, SUBMITTER_BALANCE);
    let genesis = Genesis {
        protocol_version: PROTOCOL_VERSION,
        program_caps: options.program_caps.clone(),
        chain_name: "devnet".into(),
        is_test_network: true,
        currency: options.currency.clone(),
        validators: ValidatorSet(validators),
        balances,
        parameters: options.parameters,
    };
    gerdt_ledger::validate_genesis(&genesis)?;
    files::write_genesis(&directory.join(GENESIS_FILE), &genesis)?;
    Ok(Manifest::new(nodes))
}

struct Generator<'a> {
    directory: &'a Path,
    options: &'a DevnetOptions,
}

impl Generator<'_> {
    fn write_submitter(&self) -> Result<AccountId> {
        let config = ClientConfig {
            genesis: GENESIS_FILE.into(),
            key_file: Some(SUBMITTER_KEY_FILE.into()),
            ..ClientConfig::default()
        };
        let account = generate_key_file(&self.directory.join(SUBMITTER_KEY_FILE))?;
        files::write_config(&self.directory.join(CLIENT_CONFIG_FILE), &config)?;
        Ok(account)
    }

    fn create_node(&self, role: NodeRole, index: usize, host: &str) -> Result<Node> {
        let name = format!("{role}-{index}");
        let data_dir = get_data_directory(self.directory, &name);
        fs::create_dir_all(&data_dir)?;
        Ok(Node {
            account: generate_key_file(&data_dir.with_file_name(KEY_FILE))?,
            host: host.to_owned(),
            name,
            role,
            data_dir,
            pid: None,
            start_time_ticks: None,
            rpc_url: None,
            behavior: None,
        })
    }

    fn write_validator(&self, node: &mut Node, ports: &mut PortAllocator) -> Result<ValidatorInfo> {
        let consensus_key = ConsensusKey::generate();
        files::write_consensus_key(&node.get_file_path(CONSENSUS_KEY_FILE), &consensus_key)?;
        let (peer_port, rpc_port) = (ports.allocate_port()?, ports.allocate_port()?);
        let listen_ip =
            if node.host == LOCAL_HOST { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        let config = ValidatorConfig {
            genesis: get_relative_genesis_path(),
            operator_key_file: KEY_FILE.into(),
            consensus_key_file: CONSENSUS_KEY_FILE.into(),
            data_dir: "data".into(),
            peer_address: (listen_ip, peer_port).into(),
            rpc_address: (listen_ip, rpc_port).into(),
            api: Default::default(),
            tls: None,
            bootstrap_urls: Vec::new(),
            thread_count: self.options.validator_thread_count,
            retained_block_count: self.options.retained_block_count,
            storage: Default::default(),
        };
        files::write_config(&node.get_config_path(), &config)?;
        Ok(ValidatorInfo {
            name: node.name.clone(),
            operator_key: node.account,
            consensus_key: consensus_key.get_public_key(),
            proof_of_possession: consensus_key.create_proof_of_possession(&node.account),
            peer_address: format!("{}:{peer_port}", node.host),
            rpc_url: node.rpc_url.insert(format!("http://{}:{rpc_port}", node.host)).clone(),
        })
    }

    fn write_worker(&self, node: &Node) -> Result<()> {
        let config = WorkerConfig {
            genesis: get_relative_genesis_path(),
            key_file: KEY_FILE.into(),
            account: Some(node.account),
            data_dir: "data".into(),
            // Each node stands for a machine, and deleting the network must leave no files behind.
            dataset_cache_dir: Some("data/datasets".into()),
            thread_count: Some(self.options.worker_thread_count),
            snapshot_cache_mib: Some(self.options.snapshot_cache_mib),
            ..WorkerConfig::default()
        };
        Ok(files::write_config(&node.get_config_path(), &config)?)
    }
}

fn generate_key_file(path: &Path) -> Result<PublicKey> {
    let key = SecretKey::generate();
    files::write_key(path, &key)?;
    Ok(key.get_public_key())
}

fn get_relative_genesis_path() -> PathBuf {
    Path::new("../..").join(GENESIS_FILE)
}
