//! The verifying client.
//!
//! It trusts only the genesis. Every reply is checked against a finalization certificate and a
//! range proof, and its height is at least that of every reply received before the request was
//! sent. Requests go to one nearby *primary* validator, which is replaced when it fails, lies, is
//! silent or lags. See `docs/reference/client.md`.

mod archive;
mod authorization;
mod batch;
mod challenges;
mod change_log;
mod config;
mod credentials;
mod error;
mod established;
mod external_signer;
pub mod files;
mod finality;
mod hedging;
mod height;
mod nights;
mod outage;
mod pacing;
mod payment;
mod poller;
mod program;
mod progress;
mod query;
mod read;
mod read_cache;
mod receipts;
mod send;
#[cfg(any(test, feature = "simulation"))]
pub mod simulation;
mod start_state;
mod statement;
mod status;
mod storage;
mod tasks;
mod transfer;
mod transfer_budget;
mod transfer_window;
mod transport;
mod upgrade;
mod workers;
mod write;

pub use batch::*;
pub use challenges::{Challenge, ChallengeQueue, QueuedChallenge};
pub use config::ClientConfig;
pub use error::{ClientError, ReplyError};
pub use external_signer::ExternalSigner;
pub use gerdt_payments::{JobSelection, Payment, PaymentError, PaymentState};
pub use nights::{DatedEntry, NightRow, format_night, format_time};
pub use outage::{MaybeOutage, WaitingClient};
pub use payment::*;
pub use progress::run_with_idle_timeout;
pub use read::{RangeWatch, Verified, Watch, decode_rows};
pub use send::{Delivery, is_obsolete_refusal, split_by_size};
pub use start_state::{OfferHistory, StateSource};
pub use status::{NetworkStatus, ValidatorHealth};
pub use storage::*;
pub use transport::{InvalidRpcUrl, parse_rpc_url};
pub use workers::{WorkerCondition, WorkerRow};
pub use write::{Signer, UnknownCause, WriteError, WriteOutcome};

use gerdt_types::{AmountFormat, ChainId, Genesis, Height};
use parking_lot::Mutex;
use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};
use transfer_budget::{Direction, TransferBudget};

/// The settings of a [`Client`]. There is no default, because each caller must choose where its first
/// validator set comes from.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// Replaces the URLs in the genesis, unless it is empty.
    pub validator_urls: Vec<String>,
    /// Keeps the highest verified height across restarts.
    pub height_file: Option<PathBuf>,
    /// Whether `height_file` also survives a power loss, at one disk sync per new height.
    pub syncs_height_file: bool,
    /// Whether a call waits for the open `height_file`, and fails if it has an I/O error. Otherwise a
    /// background thread updates the file, and logs a warning.
    pub requires_height_file: bool,
    /// How long a call waits for a verified reply, or a write for the next block.
    pub timeout: Duration,
    /// Whether a read asks a starting, overloaded or lagging validator again, until `timeout`.
    pub retries_refused_reads: bool,
    /// Signs a credential for each request, which validators then queue apart from anonymous ones.
    pub credential_signer: Option<Signer>,
    /// Whether it keeps an established connection to each validator. This needs `credential_signer`.
    pub holds_connections: bool,
}

impl ClientOptions {
    /// Starts from the validator set that the height file at `path` has stored, if any.
    pub fn from_height_file(path: PathBuf) -> Self {
        Self { height_file: Some(path), ..Self::from_genesis() }
    }

    /// Starts from the validators of the genesis, which may all be gone. A process that knows a later
    /// set must pass it to [`Client::adopt_position`] before each use.
    pub fn from_genesis() -> Self {
        Self {
            validator_urls: Vec::new(),
            height_file: None,
            syncs_height_file: true,
            requires_height_file: true,
            timeout: Duration::from_secs(20),
            retries_refused_reads: false,
            credential_signer: None,
            holds_connections: false,
        }
    }
}

/// A handle to a chain. Clones share connections, the primary validator and the verified height.
#[derive(Clone)]
pub struct Client {
    shared: Arc<SharedState>,
    /// Present in the clones of a [`WaitingClient`].
    outage_policy: Option<Arc<outage::OutagePolicy>>,
    /// Present in the result of [`Client::with_read_cache`], and in its clones.
    read_cache: Option<Arc<Mutex<read_cache::ReadCache>>>,
}

struct SharedState {
    genesis: Genesis,
    chain_id: ChainId,
    timeout: Duration,
    retries_refused_reads: bool,
    transport: transport::Transport,
    credentials: Option<credentials::CredentialCache>,
    established: Option<established::EstablishedConnections>,
    certificates: Mutex<finality::CertificateCache>,
    floor: height::HeightFloor,
    /// When a storage request to each URL last timed out, or `None` if a download has been fast since.
    storage_timeouts: Mutex<BTreeMap<String, Option<tokio::time::Instant>>>,
    /// Orders the validators that are asked for pages of the archive.
    archive_seed: gerdt_types::Hash,
    /// Derives the order of each other download from `archive_seed`.
    download_count: std::sync::atomic::AtomicU64,
    redundant_write_permits: tokio::sync::Semaphore,
    bulk_window: transfer_window::TransferWindow,
    download_budget: TransferBudget,
    upload_budget: TransferBudget,
    last_cross_check: Mutex<Option<tokio::time::Instant>>,
    primary_choice: std::sync::Once,
    /// Whether the state at the floor is known to have the live rows.
    is_live: std::sync::atomic::AtomicBool,
}

impl Client {
    /// Creates a client for the chain of `genesis`. This sends no request.
    pub fn new(genesis: Genesis, options: ClientOptions) -> Result<Self, ClientError> {
        let ClientOptions {
            validator_urls,
            height_file,
            syncs_height_file,
            requires_height_file,
            timeout,
            retries_refused_reads,
            credential_signer,
            holds_connections,
        } = options;
        let current_format = AmountFormat::get_current();
        if genesis.get_amount_format() != Ok(current_format) {
            return Err(ClientError::InvalidConfig(format!(
                "the chain's currency is {}, but this thread's AmountFormat has {} decimals",
                genesis.currency, current_format.decimal_count
            )));
        }
        let certificates = finality::CertificateCache::new(&genesis)?;
        let chain_id = genesis.compute_chain_id();
        let height_file = height_file.map(|path| {
            height::HeightFile::open(path, chain_id, syncs_height_file, requires_height_file)
        });
        let shared = SharedState {
            transport: transport::Transport::new(&validator_urls, &genesis.validators)?,
            credentials: credential_signer
                .map(|signer| credentials::CredentialCache::new(chain_id, signer)),
            established: holds_connections.then(Default::default),
            certificates: certificates.into(),
            floor: height::HeightFloor::new(height_file.transpose()?),
            last_cross_check: Mutex::default(),
            primary_choice: std::sync::Once::new(),
            is_live: (genesis.protocol_version >= gerdt_types::LIVE_ROW_VERSION).into(),
            redundant_write_permits: tokio::sync::Semaphore::new(write::MAX_REDUNDANT_WRITE_COUNT),
            bulk_window: transfer_window::TransferWindow::new(
                1..=program::MAX_PENDING_CHUNK_COUNT,
                query::HEDGE_DELAY,
            ),
            download_budget: TransferBudget::new(Direction::Download),
            upload_budget: TransferBudget::new(Direction::Upload),
            storage_timeouts: Mutex::default(),
            archive_seed: gerdt_types::Hash(rand::random()),
            download_count: Default::default(),
            genesis,
            chain_id,
            timeout,
            retries_refused_reads,
        };
        let client = Self::from_shared(Arc::new(shared));
        client.load_floor()?;
        Ok(client)
    }

    fn from_shared(shared: Arc<SharedState>) -> Self {
        Self { shared, outage_policy: None, read_cache: None }
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.shared.genesis
    }

    pub fn get_chain_id(&self) -> ChainId {
        self.shared.chain_id
    }

    /// Returns the highest height that this client has verified, without sending a request.
    pub fn get_height(&self) -> Height {
        self.shared.floor.get_position().height
    }

    fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.shared.genesis.parameters.block_interval_ms)
    }
}
