//! Runs validators on threads of the test process.

use crate::fixture::{create_genesis, get_validator_seed};
use gerdt_client::files::{write_consensus_key, write_genesis, write_key};
use gerdt_client::{Client, ClientOptions};
use gerdt_types::api::*;
use gerdt_types::tables::Accounts;
use gerdt_types::{
    Amount, Genesis, SecretKey, Transaction, certificate::ConsensusKey, decode, encode,
};
use gerdt_validator::{InlineRunner, ValidatorConfig, ValidatorHooks, run_validator_until};
use std::net::{Ipv4Addr, SocketAddr};
use std::{sync::Arc, thread::JoinHandle, time::Duration};
use tokio::{net::TcpSocket, sync::oneshot};

pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub type Hooks = Option<Arc<dyn ValidatorHooks>>;

pub struct Cluster {
    pub genesis: Genesis,
    pub configs: Vec<ValidatorConfig>,
    pub http: reqwest::Client,
    threads: Vec<Option<ValidatorThread>>,
    /// Bound but not listening, which keeps the kernel from assigning the ports to anyone else.
    _port_reservations: Vec<[TcpSocket; 2]>,
    _directory: tempfile::TempDir,
}

struct ValidatorThread {
    shutdown: oneshot::Sender<()>,
    handle: JoinHandle<anyhow::Result<()>>,
}

fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    socket
}

/// Polls `condition` until it holds.
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = tokio::time::Instant::now() + TEST_TIMEOUT;
    while !condition().await {
        assert!(tokio::time::Instant::now() < deadline, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

impl Cluster {
    /// Writes the files of `validator_count` validators, and starts none.
    pub fn create(validator_count: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let sockets: Vec<_> =
            (0..validator_count).map(|_| [reserve_port(), reserve_port()]).collect();
        let get_port = |socket: &TcpSocket| socket.local_addr().unwrap().port();
        let ports: Vec<_> = sockets.iter().map(|pair| pair.each_ref().map(get_port)).collect();
        let (genesis, genesis_path) =
            (create_genesis(&ports), directory.path().join("genesis.json"));
        write_genesis(&genesis_path, &genesis).unwrap();
        let configs = ports.iter().enumerate().map(|(index, ports)| {
            let key_file = directory.path().join(format!("{index}.key"));
            let (consensus_key_file, seed) =
                (key_file.with_extension("bls"), get_validator_seed(index));
            write_key(&key_file, &SecretKey::from_seed(seed)).unwrap();
            write_consensus_key(&consensus_key_file, &ConsensusKey::from_seed(seed)).unwrap();
            let [peer_address, rpc_address] =
                ports.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
            ValidatorConfig {
                genesis: genesis_path.clone(),
                operator_key_file: key_file,
                consensus_key_file,
                data_dir: directory.path().join(format!("data-{index}")),
                peer_address,
                rpc_address,
                api: Default::default(),
                tls: None,
                bootstrap_urls: Vec::new(),
                thread_count: ValidatorConfig::get_default_thread_count(),
                retained_block_count: gerdt_consensus::DEFAULT_RETAINED_BLOCK_COUNT,
                storage: Default::default(),
            }
        });
        Self {
            genesis,
            configs: configs.collect(),
            http: reqwest::Client::builder().no_proxy().timeout(TEST_TIMEOUT).build().unwrap(),
            threads: (0..validator_count).map(|_| None).collect(),
            _port_reservations: sockets,
            _directory: directory,
        }
    }

    /// Starts one validator per element of `hooks`, and waits until all answer queries.
    pub async fn start(hooks: &[Hooks]) -> Self {
        let mut cluster = Self::create(hooks.len());
        for (index, hooks) in hooks.iter().enumerate() {
            cluster.start_validator(index, hooks.clone());
        }
        for index in 0..hooks.len() {
            cluster.wait_for_status(index, |status| status.certified_height.is_some()).await;
        }
        cluster
    }

    pub fn start_validator(&mut self, index: usize, hooks: Hooks) {
        let (config, (shutdown, receiver)) = (self.configs[index].clone(), oneshot::channel());
        let handle = std::thread::spawn(|| {
            run_validator_until(config, hooks, Arc::new(InlineRunner), async { _ = receiver.await })
        });
        self.threads[index] = Some(ValidatorThread { shutdown, handle });
    }

    pub fn stop_validator(&mut self, index: usize) {
        if let Some(ValidatorThread { shutdown, handle }) = self.threads[index].take() {
            drop(shutdown);
            let result = handle.join();
            assert!(matches!(result, Ok(Ok(()))) || std::thread::panicking(), "{result:?}");
        }
    }

    pub fn get_url(&self, index: usize, path: &str) -> String {
        format!("{}{path}", self.genesis.validators.0[index].rpc_url)
    }

    /// Returns a verifying client that talks only to the validator `index`.
    pub fn create_client(&self, index: usize) -> Client {
        let options = ClientOptions {
            validator_urls: vec![self.get_url(index, "")],
            ..ClientOptions::from_genesis()
        };
        Client::new(self.genesis.clone(), options).unwrap()
    }

    pub async fn fetch_status(&self, index: usize) -> reqwest::Result<NodeStatus> {
        self.http.get(self.get_url(index, STATUS_PATH)).send().await?.json().await
    }

    pub async fn wait_for_status(&self, index: usize, condition: impl Fn(&NodeStatus) -> bool) {
        let is_met = async || self.fetch_status(index).await.is_ok_and(|status| condition(&status));
        wait_until(&format!("validator {index} has the expected status"), is_met).await;
    }

    /// Waits until the validator `index` has certified `block_count` more blocks.
    pub async fn wait_for_blocks(&self, index: usize, block_count: u64) {
        let height = self.fetch_status(index).await.unwrap().executed_height + block_count;
        self.wait_for_status(index, |status| status.certified_height >= Some(height)).await;
    }

    /// Waits until the validator `index` proves that the fixture's recipient holds `expected`.
    pub async fn wait_for_balance(&self, index: usize, expected: Amount) {
        let client = self.create_client(index);
        wait_until(&format!("the recipient's balance is {expected}"), async || {
            let row = client.get_row::<Accounts>(&crate::fixture::RECIPIENT).await;
            row.is_ok_and(|row| row.value.unwrap_or_default().balance == expected)
        })
        .await;
    }

    pub async fn post_bytes(&self, index: usize, path: &str, body: Vec<u8>) -> reqwest::Response {
        let request =
            self.http.post(self.get_url(index, path)).header("content-type", BINARY_CONTENT_TYPE);
        request.body(body).send().await.unwrap()
    }

    /// Sends `transactions` to the validator `index`, exactly once.
    pub async fn post_transactions(
        &self,
        index: usize,
        transactions: Vec<Transaction>,
    ) -> Vec<Admission> {
        let body = encode(&Submission { transactions, min_height: 0 });
        decode_response(self.post_bytes(index, TRANSACTIONS_PATH, body).await).await
    }

    pub async fn post_query(&self, index: usize, query: &Query) -> QueryReply {
        decode_response(self.post_bytes(index, QUERY_PATH, encode(query)).await).await
    }
}

async fn decode_response<T: borsh::BorshDeserialize>(response: reqwest::Response) -> T {
    let (status, bytes) = (response.status(), response.bytes().await.unwrap());
    assert_eq!(status, 200, "{}", String::from_utf8_lossy(&bytes));
    decode(&bytes).unwrap()
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.threads.len()).for_each(|index| self.stop_validator(index));
    }
}
