//! Receives start states with one attempt for each supplier (D5).
//!
//! A state that the shared memory cannot hold goes to the disk, one for each owner and class, so it
//! does not wait for the replays of others.

use super::state_storage::{QuotaKey, StartState, StateFile, StateFilePool};
use gerdt_types::start_state::{ReplayKey, StateChunk, StateChunkReply, compute_upload_timeout};
use gerdt_types::{Height, JobId, PublicKey, Refusal, validate_range};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::{path::PathBuf, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

pub struct Inbox {
    budget: Arc<Semaphore>,
    files: Arc<StateFilePool>,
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
    quota_key: QuotaKey,
    /// Absent while a received state is being checked.
    sender: Option<oneshot::Sender<ReceivedState>>,
    /// Those that have started an upload. An unfinished one counts as the bad reply too.
    used_suppliers: BTreeSet<PublicKey>,
}

struct Upload {
    source: (ReplayKey, PublicKey),
    total_bytes: u64,
    received_bytes: u64,
    buffer: Buffer,
    deadline: Instant,
}

enum Buffer {
    Memory(Vec<u8>, OwnedSemaphorePermit),
    File(Arc<StateFile>),
}

/// A complete but unverified state.
pub struct ReceivedState {
    pub contents: StartState,
    _permit: Option<OwnedSemaphorePermit>,
}

/// An open request for one start state. Dropping it closes the request.
pub struct StateRequest {
    inbox: Arc<Inbox>,
    key: ReplayKey,
    start_height: Height,
}

impl Inbox {
    pub fn new(capacity_bytes: u32, file_directory: PathBuf, min_free_bytes: u64) -> Arc<Self> {
        let budget = Semaphore::new(capacity_bytes as usize).into();
        Arc::new(Self {
            budget,
            files: StateFilePool::new(file_directory, min_free_bytes),
            state: Mutex::default(),
        })
    }

    /// Requests a state of at most `max_bytes`, which is accepted from `start_height` on.
    pub fn open_request(
        self: &Arc<Self>,
        key: ReplayKey,
        start_height: Height,
        max_bytes: u64,
        quota_key: QuotaKey,
    ) -> StateRequest {
        let request = Request {
            start_height,
            max_bytes,
            quota_key,
            sender: None,
            used_suppliers: BTreeSet::new(),
        };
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
    /// at `requested_height`. Blocking.
    pub fn receive_chunk(
        &self,
        chunk: &StateChunk,
        requested_height: Height,
    ) -> Result<StateChunkReply, Refusal> {
        let mut state = self.state.lock();
        let InboxState { height, requests, uploads } = &mut *state;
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
                let Some(buffer) = self.reserve_buffer(request, chunk) else {
                    return Ok(StateChunkReply::Busy);
                };
                if chunk.bytes.is_empty() {
                    return Ok(StateChunkReply::Continue);
                }
                validate_range("total_bytes", chunk.total_bytes, 1..=request.max_bytes)?;
                request.used_suppliers.insert(chunk.supplier);
                entry.insert_entry(Upload::new(chunk, buffer))
            }
            _ => return Ok(StateChunkReply::Busy),
        };
        let is_complete = entry.get_mut().append_chunk(chunk)?;
        let file = match &entry.get().buffer {
            Buffer::Memory(..) => None,
            Buffer::File(file) => Some(file.clone()),
        };
        let completion = is_complete.then(|| (entry.remove().buffer, request.sender.take()));
        // Asynchronous tasks take this lock, so it must not be held during a write.
        drop(state);
        if let Some(file) = file
            && let Err(error) = file.write_chunk(chunk.offset, &chunk.bytes)
        {
            tracing::warn!(job = %chunk.replay.0, %error, "cannot store a start state");
            self.state
                .lock()
                .uploads
                .retain(|_, upload| upload.source != (chunk.replay, chunk.supplier));
            return Ok(StateChunkReply::Done);
        }
        if let Some((buffer, Some(sender))) = completion {
            drop(sender.send(buffer.into_state()));
        }
        Ok(if is_complete { StateChunkReply::Done } else { StateChunkReply::Continue })
    }

    fn reserve_buffer(&self, request: &Request, chunk: &StateChunk) -> Option<Buffer> {
        let permit_count = u32::try_from(request.max_bytes).unwrap_or(u32::MAX);
        if let Ok(permit) = self.budget.clone().try_acquire_many_owned(permit_count) {
            return Some(Buffer::Memory(Vec::new(), permit));
        }
        let size_bytes = chunk.total_bytes.min(request.max_bytes);
        self.files.reserve_file(request.quota_key, size_bytes).map(Buffer::File)
    }
}

impl Buffer {
    fn into_state(self) -> ReceivedState {
        let (contents, _permit) = match self {
            Self::Memory(bytes, permit) => (StartState::Memory(bytes.into()), Some(permit)),
            Self::File(file) => (StartState::File(file), None),
        };
        ReceivedState { contents, _permit }
    }
}

impl Upload {
    fn new(chunk: &StateChunk, mut buffer: Buffer) -> Self {
        let total_bytes = chunk.total_bytes;
        if let Buffer::Memory(bytes, permit) = &mut buffer {
            drop(permit.split(permit.num_permits() - total_bytes as usize));
            bytes.reserve_exact(total_bytes as usize);
        }
        Self {
            source: (chunk.replay, chunk.supplier),
            total_bytes,
            received_bytes: 0,
            buffer,
            deadline: Instant::now() + compute_upload_timeout(total_bytes),
        }
    }

    /// Returns whether `chunk` completes the state. The caller writes the chunks of a file.
    fn append_chunk(&mut self, chunk: &StateChunk) -> Result<bool, Refusal> {
        let (offset, chunk_bytes) = (self.received_bytes, chunk.bytes.len() as u64);
        validate_range("offset", chunk.offset, offset..=offset)?;
        validate_range("the length of bytes", chunk_bytes, 0..=self.total_bytes - offset)?;
        if let Buffer::Memory(bytes, _) = &mut self.buffer {
            bytes.extend_from_slice(&chunk.bytes);
        }
        self.received_bytes += chunk_bytes;
        Ok(self.received_bytes == self.total_bytes)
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
