//! The endpoints through which a validator feeds followers. Anyone may call them, so each serves
//! one request at a time, at a limited rate.

use crate::rpc::{ApiError, Caller, Encoding, FairQueue, MemoryBudget, decode_limited_request};
use crate::{Node, Unavailable, sync::SyncServer};
use axum::extract::{Request, State};
use axum::{Extension, Router, response::Response, routing::post};
use gerdt_types::limits::MAX_BLOCK_BYTES;
use gerdt_types::{Block, ChainId, Hash, Height, Signature, certificate::Certificate};
use gerdt_types::{compute_signing_digest, encode};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::{Instant, sleep_until, timeout};

/// `POST` a height. Returns the [`BlockRun`]s from it on, or none if its block is pruned or not final yet.
pub(crate) const BLOCKS_PATH: &str = "/v1/blocks";
/// `POST` an encoded request of state sync. Returns a [`SignedSyncReply`].
pub(crate) const STATE_SYNC_PATH: &str = "/v1/state-sync";
pub(super) const MAX_REPLY_BLOCK_COUNT: usize = 64;
/// A reply ends with the first certificate after this many bytes of blocks.
const TARGET_REPLY_BYTES: usize = 2 * MAX_BLOCK_BYTES;
pub(super) const MAX_REPLY_BYTES: usize = 8 * MAX_BLOCK_BYTES;
const MAX_REQUEST_BYTES: usize = 256;
const REPLY_BUDGET_BYTES: usize = 32 << 20;
/// For all followers together, on each endpoint: a sixth of a 1 Gbit/s link.
const MAX_BYTES_PER_SECOND: u32 = 20 << 20;
/// The least that a block or a reply counts.
const MIN_CHARGED_BYTES: usize = 16 << 10;
const BLOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Consecutive encoded blocks, and the certificate of the last. The others are final only through it.
pub(super) type BlockRun = (Vec<Vec<u8>>, Certificate);
/// An encoded `SyncReply`, with the operator key's signature: an offer counts only from f+1 validators.
pub(super) type SignedSyncReply = Option<(Vec<u8>, Signature)>;

/// Lets callers take turns, and delays each turn by what the earlier ones were charged.
struct RateLimiter {
    queue: FairQueue,
    next_start: Arc<Mutex<Instant>>,
}

struct Turn(OwnedMutexGuard<Instant>);

impl RateLimiter {
    fn new() -> Self {
        Self { queue: FairQueue::new(1), next_start: Mutex::new(Instant::now()).into() }
    }

    async fn wait_for_turn(&self, caller: &Caller) -> Turn {
        let _position = self.queue.acquire_position(caller).await;
        let mut next_start = self.next_start.clone().lock_owned().await;
        sleep_until(*next_start).await;
        *next_start = Instant::now();
        Turn(next_start)
    }
}

impl Turn {
    fn charge_bytes(&mut self, size_bytes: usize) {
        *self.0 += Duration::from_secs(size_bytes as u64) / MAX_BYTES_PER_SECOND;
    }
}

struct ServerState {
    node: Node,
    budget: MemoryBudget,
    block_limiter: RateLimiter,
    sync_limiter: RateLimiter,
    sync_server: parking_lot::Mutex<SyncServer>,
}

pub(crate) fn create_routes(node: Node) -> Router {
    let state = ServerState {
        sync_server: SyncServer::new(node.clone(), |writer| &writer.follower_states).into(),
        node,
        budget: MemoryBudget::new(REPLY_BUDGET_BYTES),
        block_limiter: RateLimiter::new(),
        sync_limiter: RateLimiter::new(),
    };
    Router::new()
        .route(BLOCKS_PATH, post(handle_block_download))
        .route(STATE_SYNC_PATH, post(handle_sync_request))
        .with_state(Arc::new(state))
}

pub(super) fn encode_block(block: &Block) -> Vec<u8> {
    [encode(&block.header), block.encode_transactions()].concat()
}

pub(super) fn compute_reply_digest(chain_id: &ChainId, reply: &[u8]) -> Hash {
    compute_signing_digest("state sync reply", chain_id, &reply)
}

async fn handle_block_download(
    State(server): State<Arc<ServerState>>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let mut reservation = server.budget.create_reservation();
    let (height, _) = decode_limited_request(request, &mut reservation, MAX_REQUEST_BYTES).await?;
    let mut runs = Vec::new();
    if timeout(BLOCK_TIMEOUT, server.node.wait_for_execution(height)).await.is_ok() {
        runs = read_runs(&server.node, height, server.block_limiter.wait_for_turn(&caller).await)
            .await;
    }
    Encoding::Binary.create_response(&runs, reservation).await
}

async fn read_runs(node: &Node, first_height: Height, mut turn: Turn) -> Vec<BlockRun> {
    let (mut runs, mut blocks, mut total_bytes) = (Vec::new(), Vec::new(), 0);
    for height in
        (first_height..=node.get_executed_state().get_height()).take(MAX_REPLY_BLOCK_COUNT)
    {
        turn.charge_bytes(MIN_CHARGED_BYTES);
        let Some((block, proof)) = node.get_consensus().read_final_block(height).await else {
            break;
        };
        let mut bytes = encode_block(&block);
        node.get_hooks().alter_stored_bytes(&mut bytes);
        turn.charge_bytes(bytes.len().saturating_sub(MIN_CHARGED_BYTES));
        total_bytes += bytes.len();
        blocks.push(bytes);
        let max_bytes = match proof {
            Some(proof) => {
                runs.push((std::mem::take(&mut blocks), proof.certificate));
                TARGET_REPLY_BYTES
            }
            None => MAX_REPLY_BYTES - 2 * MAX_BLOCK_BYTES,
        };
        if total_bytes >= max_bytes {
            break;
        }
    }
    runs
}

async fn handle_sync_request(
    State(server): State<Arc<ServerState>>,
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let (mut reservation, node) = (server.budget.create_reservation(), server.node.clone());
    let (message, _) =
        decode_limited_request::<Vec<u8>>(request, &mut reservation, MAX_REQUEST_BYTES).await?;
    let task = server.sync_server.lock().accept_request(&message, SystemTime::now());
    let mut reply: SignedSyncReply = None;
    if let Some(task) = task {
        // The task owns the turn, because it outlives a request that is cancelled.
        let mut turn = server.sync_limiter.wait_for_turn(&caller).await;
        let sign_reply = move || {
            let bytes = task().map_err(|error| node.report_fault(error));
            let bytes = bytes.map_err(|()| ApiError::from_unavailable(Unavailable::Stopping))?;
            turn.charge_bytes(bytes.as_ref().map_or(0, Vec::len).max(MIN_CHARGED_BYTES));
            Ok(bytes.map(|bytes| {
                let digest = compute_reply_digest(node.get_chain_id(), &bytes);
                (bytes, node.get_operator_key().sign_digest(&digest))
            }))
        };
        reply = tokio::task::spawn_blocking(sign_reply)
            .await
            .map_err(ApiError::from_unavailable)
            .flatten()?;
    }
    Encoding::Binary.create_response(&reply, reservation).await
}
