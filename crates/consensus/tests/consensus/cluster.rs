//! Simulated validators that run [`TestApplication`].

use crate::test_application::TestApplication;
use gerdt_consensus::simulation::{Host, SimulatedIdentity, Simulation, run_simulation};
use gerdt_consensus::{Application, Consensus, ConsensusHandle, ConsensusHooks};
use gerdt_types::{Genesis, Header, Height, certificate::ConsensusKey};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use gerdt_consensus::simulation::{BLOCK_INTERVAL_MS, create_genesis, create_validator_set};

const RETAINED_BLOCK_COUNT: u64 = 64;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Runs `scenario` on the running validators of `genesis`, then checks that they agree.
pub fn run_cluster<T>(
    seed: u64,
    genesis: Genesis,
    scenario: impl AsyncFnOnce(&mut Cluster) -> T,
) -> T {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
    println!("seed {seed}");
    run_simulation(seed, |simulation| async {
        let mut cluster = Cluster { simulation, genesis: genesis.into(), nodes: Vec::new() };
        for index in 0..cluster.genesis.validators.0.len() {
            cluster.add_node(SimulatedIdentity(index as u8));
        }
        let output = scenario(&mut cluster).await;
        cluster.get_chain();
        output
    })
}

pub struct Cluster {
    pub simulation: Simulation,
    pub genesis: Arc<Genesis>,
    pub nodes: Vec<Node>,
}

pub struct Node {
    pub host: Host,
    pub application: Arc<TestApplication>,
    pub genesis: Arc<Genesis>,
    /// Takes effect at the next restart.
    pub retained_block_count: u64,
    /// Takes effect at the next restart.
    pub next_key: Option<ConsensusKey>,
    identity: SimulatedIdentity,
    hooks: Option<Arc<dyn ConsensusHooks>>,
    handle: Arc<Mutex<Option<ConsensusHandle>>>,
}

impl Node {
    pub fn restart(&mut self) {
        let config = self.identity.create_config(self.genesis.clone());
        let (application, handle) = (self.application.clone(), self.handle.clone());
        let (hooks, retained_block_count) = (self.hooks.clone(), self.retained_block_count);
        let next_key = self.next_key.clone();
        self.host.start_process(move |context| async move {
            let consensus = Consensus::new(context, config).and_then(|mut consensus| {
                consensus.set_retained_block_count(retained_block_count);
                hooks.map_or(Ok(()), |hooks| consensus.set_hooks(hooks)).and(Ok(consensus))
            });
            let consensus = match consensus {
                Ok(consensus) => consensus,
                Err(error) => return error.to_string(),
            };
            next_key.into_iter().for_each(|key| consensus.get_handle().add_consensus_key(key));
            *handle.lock() = Some(consensus.get_handle());
            consensus.run(application).await.to_string()
        });
    }

    pub fn restart_with_hooks(&mut self, hooks: Arc<dyn ConsensusHooks>) {
        self.hooks = Some(hooks);
        self.restart();
    }

    /// Kills the node and empties its disk and its state.
    pub fn erase_data(&mut self) {
        self.host.restore_disk(Default::default());
        self.application.0.lock().executed.clear();
    }

    pub fn get_height(&self) -> Height {
        self.application.get_executed_height()
    }

    pub fn get_handle(&self) -> ConsensusHandle {
        self.handle.lock().clone().expect("the node has started")
    }
}

impl Cluster {
    pub fn add_node(&mut self, identity: SimulatedIdentity) {
        let mut node = Node {
            host: self.simulation.create_host(),
            application: Arc::default(),
            genesis: self.genesis.clone(),
            retained_block_count: RETAINED_BLOCK_COUNT,
            next_key: None,
            identity,
            hooks: None,
            handle: Arc::default(),
        };
        node.restart();
        self.nodes.push(node);
    }

    pub fn set_partition_masks(&self, masks: &[u32]) {
        self.nodes.iter().zip(masks).for_each(|(node, mask)| node.host.set_partition_mask(*mask));
    }

    /// Gives one node the state that another had two blocks ago.
    pub fn sync_state(&self, target_index: usize, source_index: usize) {
        let source = self.nodes[source_index].application.0.lock();
        let (height, entry) = source.executed.iter().nth_back(2).unwrap();
        self.nodes[target_index].application.0.lock().executed.insert(*height, entry.clone());
    }

    pub fn get_max_height(&self) -> Height {
        self.nodes.iter().map(Node::get_height).max().unwrap()
    }

    /// Returns the executed headers, after asserting that no two nodes differ on one.
    pub fn get_chain(&self) -> Vec<Header> {
        let mut chain = BTreeMap::new();
        for node in &self.nodes {
            for (height, (header, _)) in &node.application.0.lock().executed {
                assert_eq!(chain.entry(*height).or_insert_with(|| header.clone()), header);
            }
        }
        chain.into_values().collect()
    }

    pub async fn sleep_ms(&self, duration_ms: u64) {
        self.simulation.sleep(Duration::from_millis(duration_ms)).await;
    }

    pub async fn wait_until(&self, condition: impl FnMut() -> bool) {
        let is_met = self.simulation.wait_until(TIMEOUT, condition).await;
        let states = self.nodes.iter().map(|node| {
            let status = node.handle.lock().as_ref().map(ConsensusHandle::get_status);
            (node.get_height(), node.host.is_running(), node.host.get_exit_message(), status)
        });
        assert!(is_met, "timeout; nodes: {:?}", Vec::from_iter(states));
    }

    /// Waits until every started node has executed `block_count` blocks above the current maximum.
    pub async fn wait_for_blocks(&self, block_count: u64) {
        let height = self.get_max_height() + block_count;
        let is_finished = |node: &Node| {
            assert_eq!(node.host.get_exit_message(), None);
            !node.host.is_running() || node.get_height() >= height
        };
        self.wait_until(|| self.nodes.iter().all(is_finished)).await;
    }

    /// Returns the duration of [`Self::wait_for_blocks`].
    pub async fn measure_blocks_ms(&self, block_count: u64) -> u128 {
        let start_time = self.simulation.get_elapsed_time();
        self.wait_for_blocks(block_count).await;
        (self.simulation.get_elapsed_time() - start_time).as_millis()
    }

    /// Waits until the node at `index` stops by itself, and returns its message.
    pub async fn wait_for_exit(&self, index: usize) -> String {
        let host = &self.nodes[index].host;
        self.wait_until(|| host.get_exit_message().is_some()).await;
        host.get_exit_message().unwrap().into()
    }
}
