//! The state that the clients of a chaos run share.

use super::ChaosOptions;
use super::history::{History, Observation, read_time_ms};
use crate::bench::BenchNetwork;
use anyhow::Result;
use gerdt_client::{BatchRequest, Client, ClientOptions, ReportRow, Signer};
use gerdt_devnet::{Node, NodeRole};
use gerdt_types::{AccountId, BatchNumber, Genesis, Height, PublicKey, SecretKey, hash_value};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak, atomic::AtomicBool, atomic::AtomicUsize};
use std::time::Duration;
use tokio::time::{Instant, sleep};
use tokio::{sync::Notify, task::JoinSet};

pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Above the client's own timeout, so that its errors are recorded too.
pub const MAX_CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// A batch whose submission or cancellation is confirmed.
#[derive(Clone)]
pub struct ConfirmedBatch {
    pub name: String,
    pub owner: Signer,
    pub number: BatchNumber,
    pub expected_rows: Arc<[ReportRow]>,
    /// The ledger's index of each row. Only a cancelled batch has gaps. Histories count rows.
    pub job_indexes: Arc<[u32]>,
    pub has_verifier: bool,
}

pub struct Load {
    pub history: History,
    pub genesis: Genesis,
    pub http: reqwest::Client,
    pub submitter: Signer,
    pub second_owner: Signer,
    pub outsider: Signer,
    pub validators: Vec<Node>,
    pub honest_accounts: BTreeSet<AccountId>,
    pub batch_job_count: u32,
    /// Whether some batches also name the outsider as a verifier, and so wait for its deadline.
    pub has_absent_verifier: bool,
    /// No new write starts after this time.
    pub end_time: Instant,
    /// The operator keys of validators that have lost data and not reported a vote since.
    pub recovering_validators: Mutex<BTreeSet<AccountId>>,
    /// The disputed jobs of each batch that sybils attack.
    pub dispute_counts: Mutex<BTreeMap<usize, usize>>,
    /// Whether an approved validator set change awaits the end of the epoch.
    pub is_change_pending: AtomicBool,
    /// Makes the injector restart the spare validator, whose key has been rotated.
    pub restart_request: Notify,
    /// The transfers that have started.
    pub transfer_count: AtomicUsize,
    batches: Mutex<Vec<ConfirmedBatch>>,
    client_names: Mutex<Vec<Weak<str>>>,
    seed: u64,
    /// Separates the names and recipients of several runs on one network.
    run_id: u64,
}

impl Load {
    pub fn new(network: &BenchNetwork, options: &ChaosOptions) -> Result<Arc<Self>> {
        let genesis = network.client.get_genesis().clone();
        let [second_owner, outsider] = [(); 2].map(|()| Signer::from(SecretKey::generate()));
        Ok(Arc::new(Self {
            history: History::default(),
            genesis,
            http: reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?,
            submitter: network.submitter.clone(),
            validators: network.devnet.list_nodes(NodeRole::Validator).cloned().collect(),
            honest_accounts: &network.honest_accounts | &[second_owner.get_account()].into(),
            second_owner,
            outsider,
            has_absent_verifier: options.verification_blocks.is_some(),
            batch_job_count: options.job_count,
            end_time: Instant::now() + Duration::from_secs(options.duration.into()),
            recovering_validators: Mutex::default(),
            batches: Mutex::default(),
            client_names: Mutex::default(),
            dispute_counts: Mutex::default(),
            is_change_pending: AtomicBool::new(false),
            restart_request: Notify::new(),
            transfer_count: AtomicUsize::new(0),
            seed: options.network.seed,
            run_id: rand::random(),
        }))
    }

    pub fn is_active(&self) -> bool {
        Instant::now() < self.end_time
    }

    pub fn create_rng(&self, purpose: &str) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(hash_value("chaos-rng", &(self.seed, purpose)).0)
    }

    /// Returns the ledger's name of the batch or transfer at `index`.
    pub fn format_name(&self, index: usize) -> String {
        format!("chaos-{:016x}-{index}", self.run_id)
    }

    pub fn compute_recipient(&self, transfer: usize) -> AccountId {
        PublicKey(hash_value("chaos-recipient", &self.format_name(transfer)).0)
    }

    pub fn get_batch(&self, batch: usize) -> ConfirmedBatch {
        self.batches.lock()[batch].clone()
    }

    pub fn count_batches(&self) -> usize {
        self.batches.lock().len()
    }

    pub fn get_batch_number(&self, batch: usize) -> BatchNumber {
        self.batches.lock()[batch].number
    }

    pub fn get_job_id(&self, batch: usize, row_index: usize) -> gerdt_types::JobId {
        let batch = &self.batches.lock()[batch];
        gerdt_types::JobId { batch: batch.number, index: batch.job_indexes[row_index] }
    }

    pub fn get_row_index(&self, batch: usize, job_index: u32) -> usize {
        self.batches.lock()[batch]
            .job_indexes
            .binary_search(&job_index)
            .expect("the batch has the job")
    }

    pub fn count_jobs(&self, batch: usize) -> usize {
        self.batches.lock()[batch].expected_rows.len()
    }

    pub fn list_honest_validators(&self) -> impl Iterator<Item = &Node> {
        self.validators.iter().filter(|node| node.behavior.is_none())
    }

    /// Records those of `nodes` that are not running.
    pub fn record_exits<'a>(&self, nodes: impl Iterator<Item = &'a Node>) {
        for node in nodes.filter(|node| !node.is_running()) {
            let exit = Observation::Exit { log_tail: node.read_log_tail() };
            self.history.record_event(&node.name, "process", read_time_ms(), Ok(exit));
        }
    }

    /// Returns the names of the clients that have not been dropped.
    pub fn list_live_clients(&self) -> Vec<Arc<str>> {
        self.client_names.lock().iter().filter_map(Weak::upgrade).collect()
    }

    fn register_client(&self, name: &str) -> Arc<str> {
        let name = Arc::from(name);
        self.client_names.lock().push(Arc::downgrade(&name));
        name
    }

    pub fn create_client(
        self: &Arc<Self>,
        name: &str,
        options: ClientOptions,
    ) -> Result<RecordingClient> {
        Ok(RecordingClient {
            client: Client::new(self.genesis.clone(), options)?,
            rng: Mutex::new(self.create_rng(name)),
            load: self.clone(),
            signer: self.submitter.clone(),
            name: self.register_client(name),
        })
    }
}

pub async fn join_tasks(tasks: &mut JoinSet<Result<()>>) -> Result<()> {
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}

/// Returns the options of a client that talks only to `validator`.
pub fn select_validator(validator: &Node) -> ClientOptions {
    ClientOptions {
        validator_urls: validator.rpc_url.iter().cloned().collect(),
        ..ClientOptions::from_genesis()
    }
}

/// A verifying client whose calls go into the history.
pub struct RecordingClient {
    pub load: Arc<Load>,
    pub client: Client,
    pub name: Arc<str>,
    /// The account for which it submits batches and other writes.
    pub signer: Signer,
    rng: Mutex<ChaCha8Rng>,
}

impl RecordingClient {
    /// Returns a client with the same connections, whose calls may overlap with those of this one.
    pub fn clone_as(&self, name: String) -> Self {
        let rng = Mutex::new(self.load.create_rng(&name));
        let (client, signer) = (self.client.clone(), self.signer.clone());
        Self {
            load: self.load.clone(),
            client,
            name: self.load.register_client(&name),
            signer,
            rng,
        }
    }

    pub fn with_signer(self, signer: &Signer) -> Self {
        Self { signer: signer.clone(), ..self }
    }

    /// Makes a batch known to the other clients, and returns its index and its record.
    pub fn add_batch(
        &self,
        request: &BatchRequest,
        number: BatchNumber,
        height: Height,
        expected_rows: Vec<ReportRow>,
    ) -> (usize, Observation) {
        self.add_indexed_batch(request, number, height, (0..).zip(expected_rows).collect())
    }

    pub fn add_indexed_batch(
        &self,
        request: &BatchRequest,
        number: BatchNumber,
        height: Height,
        rows: Vec<(u32, ReportRow)>,
    ) -> (usize, Observation) {
        let (job_indexes, expected_rows): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let (mut batches, verifiers) = (self.load.batches.lock(), request.verifiers.clone());
        batches.push(ConfirmedBatch {
            name: request.name.clone(),
            owner: self.signer.clone(),
            number,
            expected_rows: expected_rows.clone().into(),
            job_indexes: job_indexes.into(),
            has_verifier: !verifiers.is_empty(),
        });
        let batch = batches.len() - 1;
        (batch, Observation::Submission { batch, height, expected_rows, verifiers })
    }

    /// Waits until this client has verified `min_height`.
    pub async fn wait_for_height(&self, min_height: Height) {
        while !self.client.fetch_height().await.is_ok_and(|height| height >= min_height) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns a seeded number below `count`, unless that is 0.
    pub fn choose_index(&self, count: usize) -> Option<usize> {
        (count > 0).then(|| self.rng.lock().random_range(0..count))
    }

    /// Returns the index of a confirmed batch. Recent ones, which still change, are likelier.
    pub fn choose_batch(&self) -> Option<usize> {
        let batch_count = self.load.count_batches();
        let age = self.choose_index(self.choose_index(batch_count)? + 1)?;
        Some(batch_count - 1 - age)
    }

    pub async fn record_call(
        &self,
        request: &str,
        call: impl Future<Output = Result<Observation>>,
    ) -> bool {
        self.load.history.record_call(&self.name, request, MAX_CALL_TIMEOUT, call).await
    }

    /// Repeats a call until it succeeds. The first attempts are often cancelled part-way.
    pub async fn retry_call<F>(&self, request: &str, create_call: impl Fn() -> F)
    where
        F: Future<Output = Result<Observation>>,
    {
        let mut timeout = Duration::from_millis(self.rng.lock().random_range(20..2000));
        while !self.load.history.record_call(&self.name, request, timeout, create_call()).await {
            timeout = MAX_CALL_TIMEOUT.min(timeout * 3);
            sleep(POLL_INTERVAL).await;
        }
    }
}
