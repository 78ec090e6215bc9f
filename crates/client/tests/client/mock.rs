//! Four HTTP servers in front of one chain. Each can be given a [`Fault`].

use axum::{Router, body::Bytes, extract::State, http::StatusCode, routing::post};
use gerdt_client::{Client, ClientOptions, Signer};
use gerdt_ledger::{BlockExecutor, apply_block, create_genesis_changes, has_deadline_between};
use gerdt_store::{MemoryDisk, Snapshot, Store};
use gerdt_types::{api::*, certificate::*, limits::MAX_QUERY_BYTES, *};
use parking_lot::Mutex;
use std::{
    sync::Arc,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant, SystemTime},
};

pub const VALIDATOR_COUNT: usize = 4;
pub const BALANCE: Amount = Amount::from_units(1_000_000);
const BLOCK_INTERVAL: Duration = Duration::from_millis(20);

pub type Forgery = Arc<dyn Fn(&Chain, &Query) -> Vec<u8> + Send + Sync>;

#[derive(Clone, Default)]
pub enum Fault {
    #[default]
    None,
    Unavailable,
    /// Keeps the connection open and never replies.
    Silent,
    /// Handles each request after this delay.
    Delay(Duration),
    /// Answers queries with these bytes.
    Forge(Forgery),
    /// Drops transactions and gives this answer.
    Censor(Admission),
    /// Includes transactions, but answers that they are refused.
    FalseRefusal,
    /// Answers queries, and holds each submission without a reply.
    #[allow(dead_code, reason = "the worker's tests use it")]
    HoldSubmissions,
    /// Serves no public reads, and knows that the client's key is revoked.
    #[allow(dead_code, reason = "the worker's tests use it")]
    RevokedKey,
}

pub struct Chain {
    pub genesis: Genesis,
    pub faults: [Fault; VALIDATOR_COUNT],
    pub is_stopped: bool,
    /// Added to the timestamps of new headers.
    pub clock_offset_ms: u64,
    /// By height.
    pub states: Vec<(Header, Snapshot)>,
    pub mempool: Vec<Transaction>,
    /// No block includes these.
    pub excluded_transactions: Vec<Transaction>,
    /// The certified validator set changes.
    pub changes: Vec<FinalityProof>,
    /// What every validator serves for the hash of each page of the archive.
    pub archive_pages: std::collections::BTreeMap<Hash, Vec<u8>>,
    /// Each submission that [`Fault::HoldSubmissions`] is holding has a clone.
    pub held_submissions: Arc<()>,
    store: Store,
}

pub struct Network {
    pub chain: Arc<Mutex<Chain>>,
    pub urls: Vec<String>,
}

pub fn create_signer(seed: u8) -> Signer {
    SecretKey::from_seed([seed; 32]).into()
}

pub fn create_consensus_keys(count: usize) -> Vec<ConsensusKey> {
    (0..count).map(|index| ConsensusKey::from_seed([index as u8; 32])).collect()
}

pub fn create_genesis() -> Genesis {
    let validators = (0..).zip(create_consensus_keys(VALIDATOR_COUNT)).map(|(index, key)| {
        let operator_key = create_signer(100 + index).get_account();
        ValidatorInfo {
            name: format!("validator-{index}"),
            operator_key,
            consensus_key: key.get_public_key(),
            proof_of_possession: key.create_proof_of_possession(&operator_key),
            // Every client overrides the URLs, and nothing can listen on port 0.
            peer_address: format!("127.0.0.1:1{index}"),
            rpc_url: format!("http://127.0.0.1:0/{index}"),
        }
    });
    Genesis {
        protocol_version: PROTOCOL_VERSION,
        program_caps: Default::default(),
        chain_name: "mock".into(),
        is_test_network: true,
        currency: "EUR".into(),
        validators: ValidatorSet(validators.collect()),
        balances: (0..8).map(|seed| (create_signer(seed).get_account(), BALANCE)).collect(),
        parameters: Parameters { block_interval_ms: 100, ..Parameters::for_devnet() },
    }
}

impl Chain {
    fn new(genesis: Genesis) -> Self {
        let mut chain = Self {
            genesis,
            faults: Default::default(),
            is_stopped: false,
            clock_offset_ms: 0,
            states: Vec::new(),
            mempool: Vec::new(),
            excluded_transactions: Vec::new(),
            changes: Vec::new(),
            archive_pages: Default::default(),
            held_submissions: Arc::default(),
            store: Store::open_on_disk(MemoryDisk::default(), Default::default()).unwrap(),
        };
        chain.commit_state(&create_genesis_changes(&chain.genesis));
        chain
    }

    pub fn get_height(&self) -> Height {
        self.states.len() as Height - 1
    }

    pub fn get_state(&self) -> &Snapshot {
        &self.states.last().unwrap().1
    }

    fn create_header(&self, height: Height) -> Header {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        Header {
            height,
            view: height,
            proposer: (height % VALIDATOR_COUNT as u64) as ValidatorIndex,
            timestamp_ms: now_ms + self.clock_offset_ms,
            epoch: self.changes.len() as u64,
            validator_set_index: self.changes.len() as u32,
            drained: [true; 4],
            ..Block::create_genesis(&self.genesis.compute_chain_id()).header
        }
    }

    pub fn commit_state(&mut self, changes: &Changes) {
        let height = self.states.len() as Height;
        let pages = archive::list_new_pages(changes).unwrap().into_iter();
        self.archive_pages.extend(pages.map(|bytes| (archive::hash_page(&bytes), bytes)));
        let snapshot = self.store.commit(height, changes, &Changes::new()).unwrap();
        let state = StateCommitment { height, root: snapshot.get_root() };
        self.states.push((Header { state, ..self.create_header(height + 1) }, snapshot));
    }

    /// Returns every validator's watermark, if a deadline awaits them (T3).
    fn create_watermarks(&self) -> Vec<Transaction> {
        let (final_height, chain_id) = (self.get_height(), self.genesis.compute_chain_id());
        let end_heights = [final_height; 4];
        if !has_deadline_between(self.get_state(), &[0; 4], &end_heights).unwrap() {
            return Vec::new();
        }
        let action = Action::Watermark(Watermark { set_index: 0, final_height, end_heights });
        let keys = (100..).take(VALIDATOR_COUNT).map(|seed| create_signer(seed).key);
        keys.map(|key| Transaction::sign(&chain_id, &key, None, None, action.clone())).collect()
    }

    pub fn produce_block(&mut self) {
        let header = self.create_header(self.get_height() + 1);
        self.mempool.retain(|item| !self.excluded_transactions.contains(item));
        let transactions = [std::mem::take(&mut self.mempool), self.create_watermarks()].concat();
        let block = Block::new(header, transactions);
        self.commit_state(&apply_block(&self.genesis, self.get_state(), &block).unwrap());
    }

    /// Certifies with `signer_count` keys a set with the same keys at `urls`, and starts its epoch.
    pub fn change_validators(&mut self, urls: &[String], signer_count: usize) {
        let mut validators = self.genesis.validators.clone();
        validators.0.iter_mut().zip(urls).for_each(|(info, url)| info.rpc_url = url.clone());
        let header = Header {
            next_validators: Some(validators),
            ..self.create_header(self.get_height() + 1)
        };
        let keys = create_consensus_keys(signer_count);
        self.changes.push(FinalityProof::sign(&self.genesis, vec![header], &keys));
        self.produce_block();
    }

    /// Returns the honest reply from the state at `height`.
    pub fn create_reply(&self, height: Height, query: &Query) -> QueryReply {
        let (header, snapshot) = &self.states[height as usize];
        let prove_range =
            |range| snapshot.prove_range(range, query.max_rows as usize, MAX_QUERY_BYTES).unwrap();
        QueryReply {
            finality: FinalityProof::sign(
                &self.genesis,
                vec![header.clone()],
                &create_consensus_keys(3),
            ),
            proofs: query.ranges.iter().map(prove_range).collect(),
        }
    }

    fn admit_transaction(&mut self, transaction: Transaction) -> Admission {
        let id = transaction.body.compute_id(&self.genesis.compute_chain_id());
        let executor = BlockExecutor::new(&self.genesis, self.get_state(), self.get_height() + 1);
        if let Err(refusal) = executor.unwrap().check_transaction(&transaction, &id).unwrap() {
            return Admission::Refused(refusal);
        }
        self.mempool.push(transaction);
        Admission::Pending
    }
}

type Server = (Arc<Mutex<Chain>>, usize);

async fn apply_fault((chain, index): &Server) -> Result<Fault, StatusCode> {
    let fault = chain.lock().faults[*index].clone();
    match fault {
        Fault::Unavailable => Err(StatusCode::SERVICE_UNAVAILABLE),
        Fault::Silent => std::future::pending().await,
        Fault::Delay(delay) => {
            tokio::time::sleep(delay).await;
            Ok(Fault::None)
        }
        fault => Ok(fault),
    }
}

async fn handle_query(
    State(server): State<Server>,
    body: Bytes,
) -> axum::response::Result<Vec<u8>> {
    let (chain, query) = (&server.0, decode::<Query>(&body).unwrap());
    match apply_fault(&server).await? {
        Fault::Forge(forge_reply) => return Ok(forge_reply(&chain.lock(), &query)),
        Fault::RevokedKey => {
            let reply = axum::Json(ErrorReply { error: UNAUTHORIZED_KEY_TEXT.into() });
            return Err((StatusCode::FORBIDDEN, reply).into());
        }
        _ => {}
    }
    let deadline = Instant::now() + Duration::from_millis(query.wait_ms.into());
    while chain.lock().get_height() < query.min_height && Instant::now() < deadline {
        tokio::time::sleep(BLOCK_INTERVAL / 2).await;
    }
    let chain = chain.lock();
    Ok(encode(&chain.create_reply(chain.get_height(), &query)))
}

async fn handle_submission(
    State(server): State<Server>,
    body: Bytes,
) -> Result<Vec<u8>, StatusCode> {
    let fault = apply_fault(&server).await?;
    if let Fault::HoldSubmissions = fault {
        let _clone = server.0.lock().held_submissions.clone();
        return std::future::pending().await;
    }
    let mut chain = server.0.lock();
    let transactions = decode::<Submission>(&body).unwrap().transactions.into_iter();
    let admissions = transactions.map(|transaction| match &fault {
        Fault::Censor(admission) => admission.clone(),
        Fault::FalseRefusal => {
            chain.admit_transaction(transaction);
            Admission::Refused(Refusal::InvalidSignature)
        }
        _ => chain.admit_transaction(transaction),
    });
    Ok(encode(&admissions.collect::<Vec<_>>()))
}

/// Signs a receipt for any identifier, with the height of the next block.
async fn handle_receipt(State(server): State<Server>, body: Bytes) -> Result<Vec<u8>, StatusCode> {
    apply_fault(&server).await?;
    let (chain, key) = (server.0.lock(), create_signer(100 + server.1 as u8).key);
    let (chain_id, id) = (chain.genesis.compute_chain_id(), decode(&body).unwrap());
    Ok(encode(&Some(PendingReceipt::sign(&chain_id, &key, &id, chain.get_height() + 1))))
}

async fn handle_pages(State(server): State<Server>, body: Bytes) -> Result<Vec<u8>, StatusCode> {
    apply_fault(&server).await?;
    let chain = server.0.lock();
    let hashes = decode::<Vec<Hash>>(&body).unwrap();
    Ok(encode(&Vec::from_iter(hashes.iter().map(|hash| chain.archive_pages.get(hash)))))
}

/// Serves one change per request.
async fn handle_changes(State((chain, _)): State<Server>, body: Bytes) -> Vec<u8> {
    encode(&Vec::from_iter(chain.lock().changes.get(decode::<u32>(&body).unwrap() as usize)))
}

impl Network {
    pub async fn start() -> Self {
        Self::start_with_genesis(create_genesis()).await
    }

    pub async fn start_with_genesis(genesis: Genesis) -> Self {
        let chain = Arc::new(Mutex::new(Chain::new(genesis)));
        let mut urls = Vec::new();
        for index in 0..VALIDATOR_COUNT {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            let router = Router::new()
                .route(QUERY_PATH, post(handle_query))
                .route(TRANSACTIONS_PATH, post(handle_submission))
                .route(RECEIPT_PATH, post(handle_receipt))
                .route(VALIDATOR_CHANGES_PATH, post(handle_changes))
                .route(archive::PAGE_DOWNLOAD_PATH, post(handle_pages))
                .with_state((chain.clone(), index));
            tokio::spawn(axum::serve(listener, router).into_future());
        }
        let producer = chain.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(BLOCK_INTERVAL).await;
                let mut chain = producer.lock();
                if !chain.is_stopped {
                    chain.produce_block();
                }
            }
        });
        Self { chain, urls }
    }

    pub fn create_client(&self) -> Client {
        self.create_client_with(ClientOptions::from_genesis())
    }

    pub fn create_client_with(&self, mut options: ClientOptions) -> Client {
        if options.validator_urls.is_empty() {
            options.validator_urls = self.urls.clone();
        }
        Client::new(self.chain.lock().genesis.clone(), options).unwrap()
    }

    pub fn set_all_faults(&self, fault: Fault) {
        self.chain.lock().faults.fill(fault);
    }

    /// Gives `fault` to the primary validator of `client`, and makes the others honest.
    pub fn set_primary_fault(&self, client: &Client, fault: Fault) {
        self.set_faults(client, fault, Fault::None);
    }

    /// Gives `fault` to the primary validator of `client`, and `other_fault` to the others.
    pub fn set_faults(&self, client: &Client, fault: Fault, other_fault: Fault) {
        self.set_all_faults(other_fault);
        let index = self.urls.iter().position(|url| *url == client.get_primary_url()).unwrap();
        self.chain.lock().faults[index] = fault;
    }

    pub fn get_balance(&self, account: AccountId) -> Amount {
        let account = self.chain.lock().get_state().get_row::<tables::Accounts>(&account);
        account.unwrap().unwrap_or_default().balance
    }
}

/// Returns a fault that serves the valid state at `map_height(latest height)`.
pub fn create_lag_fault(map_height: fn(Height) -> Height) -> Fault {
    Fault::Forge(Arc::new(move |chain, query| {
        encode(&chain.create_reply(map_height(chain.get_height()), query))
    }))
}

/// Returns a fault that serves the state at `stale_height` until a client reads a receipt.
pub fn create_lag_until_receipt(stale_height: Height) -> Fault {
    let has_read_receipt = AtomicBool::new(false);
    Fault::Forge(Arc::new(move |chain, query| {
        let prefix = <tables::Receipts as tables::Table>::get_prefix_range(&()).start;
        has_read_receipt
            .fetch_or(query.ranges.iter().any(|range| range.start.starts_with(&prefix)), SeqCst);
        let height = if has_read_receipt.load(SeqCst) { chain.get_height() } else { stale_height };
        encode(&chain.create_reply(height, query))
    }))
}

pub const RECIPIENT: AccountId = PublicKey([9; 32]);
pub const TRANSFER: Action = Action::Transfer { recipient: RECIPIENT, amount: Amount(500) };

/// Fails the test if `future` hangs.
pub async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), future).await.expect("timeout")
}
