//! Receives start states within a memory limit, with one attempt for each supplier (D5).

use bytes::Bytes;
use gerdt_types::start_state::{ReplayKey, StateChunk, StateChunkReply, compute_upload_timeout};
use gerdt_types::{Height, JobId, PublicKey, Refusal, validate_range};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

pub struct Inbox {
    capacity_bytes: u32,
    budget: Arc<Semaphore>,
    state: Mutex<InboxState>,
}

#[derive(Default)]
struct InboxState {
    /// Every replay requested up to this height has its entry in `requests`, if it needs one.
    height: Height,
    requests: BTreeMap<ReplayKey, Request>,
    /// One per job, so that the sybils of one job cannot occupy the whole budget.
    uploads: BTreeMap<JobId, Upload>,
}

struct Request {
    start_height: Height,
    max_bytes: u64,
    /// Absent while a received state is being checked.
    sender: Option<oneshot::Sender<ReceivedState>>,
    /// Those that have started an upload. An unfinished one counts as the bad reply too.
    used_suppliers: BTreeSet<PublicKey>,
}

struct Upload {
    source: (ReplayKey, PublicKey),
    total_bytes: u64,
    bytes: Vec<u8>,
    deadline: Instant,
    permit: OwnedSemaphorePermit,
}

/// A complete but unverified state.
pub struct ReceivedState {
    pub bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

/// An open request for one start state. Dropping it closes the request.
pub struct StateRequest {
    inbox: Arc<Inbox>,
    key: ReplayKey,
    start_height: Height,
}

impl Inbox {
    pub fn new(capacity_bytes: u32) -> Arc<Self> {
        let budget = Semaphore::new(capacity_bytes as usize).into();
        Arc::new(Self { capacity_bytes, budget, state: Mutex::default() })
    }

    /// Requests a state of at most `max_bytes`, which is accepted from `start_height` on.
    pub fn open_request(
        self: &Arc<Self>,
        key: ReplayKey,
        start_height: Height,
        max_bytes: u64,
    ) -> StateRequest {
        let request =
            Request { start_height, max_bytes, sender: None, used_suppliers: BTreeSet::new() };
        self.state.lock().requests.insert(key, request);
        StateRequest { inbox: self.clone(), key, start_height }
    }

    /// Records that all requests up to `height` are open, and discards the expired uploads.
    pub fn advance_to(&self, height: Height) {
        let mut state = self.state.lock();
        state.height = height;
        state.uploads.retain(|_, upload| upload.deadline > Instant::now());
    }

    /// Stores `chunk`, whose supplier the caller has authenticated, of a replay that was requested
    /// at `requested_height`.
    pub fn receive_chunk(
        &self,
        chunk: &StateChunk,
        requested_height: Height,
    ) -> Result<StateChunkReply, Refusal> {
        let InboxState { height, requests, uploads } = &mut *self.state.lock();
        let Some(request) = requests.get_mut(&chunk.replay) else {
            let is_behind = *height < requested_height;
            return Ok(if is_behind { StateChunkReply::Busy } else { StateChunkReply::Done });
        };
        let mut entry = match uploads.entry(chunk.replay.0) {
            Entry::Occupied(entry) if entry.get().source == (chunk.replay, chunk.supplier) => entry,
            _ if request.used_suppliers.contains(&chunk.supplier) => {
                return Ok(StateChunkReply::Done);
            }
            Entry::Vacant(entry) if request.sender.is_some() && *height >= request.start_height => {
                // A state above the capacity is received alone.
                let permit_count = request.max_bytes.min(self.capacity_bytes.into()) as u32;
                let Ok(permit) = self.budget.clone().try_acquire_many_owned(permit_count) else {
                    return Ok(StateChunkReply::Busy);
                };
                if chunk.bytes.is_empty() {
                    return Ok(StateChunkReply::Continue);
                }
                validate_range("total_bytes", chunk.total_bytes, 1..=request.max_bytes)?;
                request.used_suppliers.insert(chunk.supplier);
                entry.insert_entry(Upload::new(chunk, permit))
            }
            _ => return Ok(StateChunkReply::Busy),
        };
        if !entry.get_mut().append_chunk(chunk)? {
            return Ok(StateChunkReply::Continue);
        }
        let Upload { bytes, permit, .. } = entry.remove();
        if let Some(sender) = request.sender.take() {
            drop(sender.send(ReceivedState { bytes: bytes.into(), _permit: permit }));
        }
        Ok(StateChunkReply::Done)
    }
}

impl Upload {
    fn new(chunk: &StateChunk, mut permit: OwnedSemaphorePermit) -> Self {
        let total_bytes = chunk.total_bytes;
        drop(permit.split(permit.num_permits().saturating_sub(total_bytes as usize)));
        Self {
            source: (chunk.replay, chunk.supplier),
            total_bytes,
            bytes: Vec::with_capacity(total_bytes as usize),
            deadline: Instant::now() + compute_upload_timeout(total_bytes),
            permit,
        }
    }

    /// Returns whether `chunk` completes the state.
    fn append_chunk(&mut self, chunk: &StateChunk) -> Result<bool, Refusal> {
        let (offset, chunk_bytes) = (self.bytes.len() as u64, chunk.bytes.len() as u64);
        validate_range("offset", chunk.offset, offset..=offset)?;
        validate_range("the length of bytes", chunk_bytes, 0..=self.total_bytes - offset)?;
        self.bytes.extend_from_slice(&chunk.bytes);
        Ok(offset + chunk_bytes == self.total_bytes)
    }
}

impl StateRequest {
    /// Accepts uploads until one is complete.
    pub async fn receive_state(&self) -> ReceivedState {
        let (sender, receiver) = oneshot::channel();
        let set_sender = |request: &mut Request| request.sender = Some(sender);
        self.inbox.state.lock().requests.entry(self.key).and_modify(set_sender);
        match receiver.await {
            Ok(state) => state,
            // The cancelled task of an earlier replay with this key has closed the request. The
            // state is then recomputed.
            Err(_) => std::future::pending().await,
        }
    }
}

impl Drop for StateRequest {
    fn drop(&mut self) {
        let mut state = self.inbox.state.lock();
        // A request with an earlier start may have replaced this one (V4).
        if state.requests.get(&self.key).is_some_and(|open| open.start_height != self.start_height)
        {
            return;
        }
        state.requests.remove(&self.key);
        state.uploads.retain(|_, upload| upload.source.0 != self.key);
    }
}

#[cfg(test)]
mod tests;
