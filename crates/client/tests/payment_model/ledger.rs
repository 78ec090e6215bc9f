//! A real ledger behind one loopback validator, which produces a block only when a client awaits one.

use axum::{Router, body::Bytes, extract::State, routing::post};
use gerdt_client::{
    Client, ClientError, ClientOptions, LogReader, RowSource, Signer, Verified, create_job_facts,
};
use gerdt_ledger::{BlockExecutor, apply_block, create_genesis_changes};
use gerdt_payments::EventHistory;
use gerdt_store::{MemoryDisk, Snapshot, Store};
use gerdt_types::{
    api::*, certificate::*, limits::MAX_QUERY_BYTES, proof::VerifiedRange, tables::*, *,
};
use gerdt_vm::{Outcome, Status};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::sync::{mpsc, oneshot};

/// The turns of the runtime without a query, after which every client is taken to await a block.
const IDLE_TURN_COUNT: usize = 10;

struct Chain {
    genesis: Genesis,
    store: Store,
    state: Snapshot,
    height: Height,
    /// That of `state`, once a query has needed it.
    finality: Option<FinalityProof>,
    /// By query, its reply from `state`.
    replies: HashMap<Bytes, Bytes>,
    mempool: Vec<Transaction>,
    /// The rows that precede the next block.
    pending_rows: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    query_count: usize,
    /// Asks for a block, and gets a reply once there is one.
    block_requests: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

pub struct Ledger {
    chain: Arc<Mutex<Chain>>,
    pub client: Client,
}

/// The outcome of one job. It has failed if `payout` is absent.
pub struct JobEnd {
    pub index: u32,
    pub payout: Option<u64>,
    pub is_verified: bool,
}

fn create_consensus_key() -> ConsensusKey {
    ConsensusKey::from_seed([0; 32])
}

fn create_genesis() -> Genesis {
    let (key, operator_key) =
        (create_consensus_key(), SecretKey::from_seed([255; 32]).get_public_key());
    let validator = ValidatorInfo {
        name: "validator".into(),
        operator_key,
        consensus_key: key.get_public_key(),
        proof_of_possession: key.create_proof_of_possession(&operator_key),
        // The client overrides the URL, and nothing can listen on port 0.
        peer_address: "127.0.0.1:10".into(),
        rpc_url: "http://127.0.0.1:0".into(),
    };
    Genesis {
        protocol_version: PROTOCOL_VERSION,
        program_caps: Default::default(),
        chain_name: "model".into(),
        is_test_network: true,
        currency: "EUR".into(),
        validators: ValidatorSet(vec![validator]),
        balances: Default::default(),
        // The scheduler rewrites a job that has waited `base_lease_blocks`, over its settlement.
        parameters: Parameters { base_lease_blocks: 100_000, ..Parameters::for_devnet() },
    }
}

impl Chain {
    fn create_next_header(&self) -> Header {
        Header {
            height: self.height + 1,
            view: self.height + 1,
            timestamp_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
            state: StateCommitment { height: self.height, root: self.state.get_root() },
            drained: [true; 4],
            ..Block::create_genesis(&self.genesis.compute_chain_id()).header
        }
    }

    fn commit_state(&mut self, changes: &Changes) {
        (self.height, self.finality) = (self.height + 1, None);
        self.replies.clear();
        self.state = self.store.commit(self.height, changes, &Changes::new()).unwrap();
    }

    fn produce_block(&mut self) {
        if !self.pending_rows.is_empty() {
            let changes = self.pending_rows.drain(..).collect();
            self.commit_state(&changes);
        }
        let block = Block::new(self.create_next_header(), std::mem::take(&mut self.mempool));
        self.commit_state(&apply_block(&self.genesis, &self.state, &block).unwrap());
    }

    fn create_reply(&mut self, query: &Query) -> QueryReply {
        let finality = self.finality.take().unwrap_or_else(|| {
            let headers = vec![self.create_next_header()];
            FinalityProof::sign(&self.genesis, headers, &[create_consensus_key()])
        });
        let prove_range = |range| {
            self.state.prove_range(range, query.max_rows as usize, MAX_QUERY_BYTES).unwrap()
        };
        let proofs = query.ranges.iter().map(prove_range).collect();
        QueryReply { finality: self.finality.insert(finality).clone(), proofs }
    }

    fn admit_transaction(&mut self, transaction: Transaction) -> Admission {
        let id = transaction.body.compute_id(&self.genesis.compute_chain_id());
        let executor = BlockExecutor::new(&self.genesis, &self.state, self.height + 1);
        if let Err(refusal) = executor.unwrap().check_transaction(&transaction, &id).unwrap() {
            return Admission::Refused(refusal);
        }
        self.mempool.push(transaction);
        Admission::Pending
    }
}

/// Concurrent scenarios share each block, because its certificate costs more than their commands.
async fn produce_blocks(
    chain: Arc<Mutex<Chain>>,
    mut requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
) {
    while let Some(first_request) = requests.recv().await {
        let mut query_count = None;
        while query_count.replace(chain.lock().query_count) != query_count {
            for _ in 0..IDLE_TURN_COUNT {
                tokio::task::yield_now().await;
            }
        }
        chain.lock().produce_block();
        let other_requests = std::iter::from_fn(|| requests.try_recv().ok());
        other_requests.chain([first_request]).for_each(|request| request.send(()).unwrap_or(()));
    }
}

async fn wait_for_block(chain: &Mutex<Chain>) {
    let (sender, receiver) = oneshot::channel();
    chain.lock().block_requests.send(sender).unwrap();
    receiver.await.unwrap();
}

async fn handle_query(State(chain): State<Arc<Mutex<Chain>>>, body: Bytes) -> Bytes {
    let query = decode::<Query>(&body).unwrap();
    while chain.lock().height < query.min_height {
        wait_for_block(&chain).await;
    }
    let mut chain = chain.lock();
    chain.query_count += 1;
    if !chain.replies.contains_key(&body) {
        let reply = encode(&chain.create_reply(&query));
        chain.replies.insert(Bytes::copy_from_slice(&body), reply.into());
    }
    chain.replies[&body].clone()
}

async fn handle_submission(State(chain): State<Arc<Mutex<Chain>>>, body: Bytes) -> Vec<u8> {
    let transactions = decode::<Submission>(&body).unwrap().transactions.into_iter();
    let mut chain = chain.lock();
    encode(&Vec::from_iter(transactions.map(|transaction| chain.admit_transaction(transaction))))
}

impl Ledger {
    pub async fn start() -> Self {
        let genesis = create_genesis();
        let store = Store::open_on_disk(MemoryDisk::default(), Default::default()).unwrap();
        let state = store.commit(0, &create_genesis_changes(&genesis), &Changes::new()).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let options = ClientOptions {
            validator_urls: vec![format!("http://{}", listener.local_addr().unwrap())],
            timeout: Duration::from_secs(600),
            ..ClientOptions::from_genesis()
        };
        let client = Client::new(genesis.clone(), options).unwrap();
        let (block_requests, receiver) = mpsc::unbounded_channel();
        let (height, finality, replies, mempool, pending_rows, query_count) = Default::default();
        let chain = Chain {
            genesis,
            store,
            state,
            height,
            finality,
            replies,
            mempool,
            pending_rows,
            query_count,
            block_requests,
        };
        let chain = Arc::new(Mutex::new(chain));
        tokio::spawn(produce_blocks(chain.clone(), receiver));
        let router = Router::new()
            .route(QUERY_PATH, post(handle_query))
            .route(TRANSACTIONS_PATH, post(handle_submission))
            .with_state(chain.clone());
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { chain, client }
    }

    /// Returns the key of a new account with funds.
    pub async fn create_owner(&self) -> Signer {
        let signer = Signer::from(SecretKey::from_seed(rand::random()));
        let account = Account { balance: Amount::from_units(100_000_000), ..Default::default() };
        let row = (Accounts::encode_key(&signer.get_account()), Some(encode(&account)));
        self.chain.lock().pending_rows.push(row);
        wait_for_block(&self.chain).await;
        signer
    }

    /// Like [`Client::fetch_payment_history`], without requests and proofs.
    pub async fn read_history(
        mut self: &Self,
        owner: AccountId,
        number: BatchNumber,
    ) -> EventHistory {
        let chain_id = self.client.get_chain_id();
        let mut reader = LogReader::open(&mut self, chain_id, owner).await.unwrap();
        let jobs = create_job_facts(&reader.read_jobs(number).await.unwrap());
        reader.read_history(number, jobs).await.unwrap()
    }

    /// Writes the settlements directly, because the chain has no executor.
    pub async fn settle_jobs(&self, number: BatchNumber, ends: &[JobEnd]) {
        self.add_settlements(number, ends);
        wait_for_block(&self.chain).await;
    }

    fn add_settlements(&self, number: BatchNumber, ends: &[JobEnd]) {
        let mut chain = self.chain.lock();
        let mut batch = chain.state.get_row::<Batches>(&number).unwrap().unwrap();
        let mut changes = Vec::new();
        for &JobEnd { index, payout, is_verified } in ends {
            let (id, hash) = (JobId { batch: number, index }, Hash([1; 32]));
            let (status, machine_status) = match payout {
                Some(_) => (JobStatus::Final, Status::Halted),
                None => (JobStatus::Failed, Status::StepLimit),
            };
            let payout = Amount(payout.unwrap_or_default());
            let outcome = Outcome {
                status: machine_status,
                step_count: 1,
                payout: payout.0,
                result_root: hash,
                result_bytes: 0,
            };
            let height = chain.height + 1;
            let settlement =
                Some(Settlement { height, trace_digest: hash, outcome, payout, is_verified });
            let job =
                Job { status, settlement, ..chain.state.get_row::<Jobs>(&id).unwrap().unwrap() };
            changes.push((Jobs::encode_key(&id), Some(encode(&job))));
            batch.settled_count += 1;
            batch.total_payout += payout;
        }
        changes.push((Batches::encode_key(&number), Some(encode(&batch))));
        chain.pending_rows.extend(changes);
    }
}

impl RowSource for &Ledger {
    type Error = ClientError;

    async fn read_page(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, ClientError> {
        let chain = self.chain.lock();
        let read_range = |range| VerifiedRange {
            rows: chain.state.scan_bytes(range, usize::MAX).unwrap(),
            resume_key: None,
        };
        Ok(Verified { height: chain.height, value: ranges.iter().map(read_range).collect() })
    }

    async fn read_archive_pages(
        &mut self,
        _: &[archive::PageReference],
    ) -> Result<Vec<Vec<u8>>, ClientError> {
        unreachable!("a scenario ends before the ledger archives its rows")
    }
}
