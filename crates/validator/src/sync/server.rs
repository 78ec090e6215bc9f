//! Retains recent states and serves them to peers at a limited rate.

use super::SNAPSHOT_INTERVAL_BLOCKS;
use super::message::{Offer, PartId, SyncReply, SyncRequest, hash_manifest_page};
use crate::Node;
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{PeerReceiver, PeerSender, Runtime};
use gerdt_store::{ChunkDescriptor, Snapshot, StoreError};
use gerdt_types::{Height, StateCommitment, decode, encode};
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

/// Small enough that a vote behind a chunk waits only milliseconds. Offers depend on this and on
/// the page length, so both are part of the wire protocol.
const MAX_CHUNK_BYTES: u64 = 512 << 10;
const CHUNKS_PER_MANIFEST_PAGE: usize = 1024;
/// The limit for all peers together: a third of a 1 Gbit/s link.
const MAX_BYTES_PER_SECOND: u32 = 40 << 20;
/// The least that a request counts, so that requests without a reply are limited too.
const MIN_CHARGED_BYTES: usize = 32 << 10;
/// The newest states, which are always retained. One older state is retained while it is in use.
const RECENT_STATE_COUNT: usize = 2;
/// A state is in use for this long after a request for one of its parts.
const USE_TIMEOUT: Duration = Duration::from_secs(30);
/// After this time without a block the current state is retained, whatever its height: the chain
/// may be waiting for the validator that needs it.
const HALT_TIMEOUT: Duration = Duration::from_secs(3);

struct Manifest {
    offer: Offer,
    chunks: Vec<(u32, ChunkDescriptor)>,
}

struct RetainedState {
    snapshot: Snapshot,
    /// Computed at the first request.
    manifest: OnceLock<Manifest>,
    in_use_until: Mutex<SystemTime>,
}

impl RetainedState {
    fn load_manifest(&self) -> Result<&Manifest, StoreError> {
        if let Some(manifest) = self.manifest.get() {
            return Ok(manifest);
        }
        let chunks: Vec<_> = (0..).zip(self.snapshot.list_chunks(MAX_CHUNK_BYTES)?).collect();
        let pages = chunks.chunks(CHUNKS_PER_MANIFEST_PAGE);
        let offer = Offer {
            state: StateCommitment {
                height: self.snapshot.get_height(),
                root: self.snapshot.get_root(),
            },
            size_bytes: self.snapshot.get_size_bytes(),
            manifest_hashes: pages.map(|page| hash_manifest_page(&encode(&page))).collect(),
        };
        Ok(self.manifest.get_or_init(|| Manifest { offer, chunks }))
    }

    fn read_part(&self, id: PartId) -> Result<Option<Vec<u8>>, StoreError> {
        let chunks = &self.load_manifest()?.chunks;
        match id {
            PartId::ManifestPage(index) => {
                Ok(chunks.chunks(CHUNKS_PER_MANIFEST_PAGE).nth(index as usize).as_ref().map(encode))
            }
            PartId::Chunk(index) => {
                let chunk = chunks.get(index as usize);
                chunk.map(|(_, chunk)| self.snapshot.export_chunk(&chunk.range)).transpose()
            }
        }
    }
}

/// The retained states, oldest first.
#[derive(Clone, Default)]
struct RetainedStates(Arc<Mutex<Vec<Arc<RetainedState>>>>);

impl RetainedStates {
    /// Blocking, because freeing an expired state takes milliseconds.
    fn add_state(&self, snapshot: Snapshot, now: SystemTime) {
        let mut states = self.0.lock();
        if states.last().is_some_and(|last| last.snapshot.get_height() == snapshot.get_height()) {
            return;
        }
        let in_use_until = Mutex::new(SystemTime::UNIX_EPOCH);
        states.push(Arc::new(RetainedState { snapshot, manifest: OnceLock::new(), in_use_until }));
        let older_count = states.len().saturating_sub(RECENT_STATE_COUNT);
        let last_used = states.drain(..older_count).max_by_key(|state| *state.in_use_until.lock());
        states.splice(..0, last_used.filter(|state| *state.in_use_until.lock() > now));
    }

    fn list_states(&self, min_height: Height) -> impl Iterator<Item = Arc<RetainedState>> {
        let states = self.0.lock().clone();
        states.into_iter().filter(move |state| state.snapshot.get_height() >= min_height)
    }

    /// Blocking.
    fn answer_request(
        &self,
        request: SyncRequest,
        now: SystemTime,
    ) -> Result<Option<SyncReply>, StoreError> {
        match request {
            SyncRequest::Offers { min_height } => {
                let offers = self
                    .list_states(min_height)
                    .map(|state| Ok(state.load_manifest()?.offer.clone()));
                let offers = offers.collect::<Result<Vec<_>, StoreError>>()?;
                Ok((!offers.is_empty()).then_some(SyncReply::Offers(offers)))
            }
            SyncRequest::Part { height, id } => {
                let state =
                    self.list_states(height).find(|state| state.snapshot.get_height() == height);
                let Some(state) = state else { return Ok(None) };
                *state.in_use_until.lock() = now + USE_TIMEOUT;
                Ok(state.read_part(id)?.map(|bytes| SyncReply::Part { height, id, bytes }))
            }
        }
    }
}

pub(super) fn start_server(
    context: &impl Runtime,
    node: Node,
    requests: PeerReceiver,
    replies: PeerSender,
) {
    let states = RetainedStates::default();
    let (retention_node, retention_states) = (node.clone(), states.clone());
    context
        .child("sync_retention")
        .spawn(|context| retain_states(context, retention_node, retention_states));
    context
        .child("sync_server")
        .spawn(|context| serve_requests(context, node, states, requests, replies));
}

async fn retain_states(context: impl Runtime, node: Node, states: RetainedStates) {
    let mut executed_states = node.get_executor().executed_state.subscribe();
    let block_interval = Duration::from_millis(node.get_genesis().parameters.block_interval_ms);
    loop {
        let is_halted = tokio::select! {
            biased;
            _ = executed_states.changed() => false,
            () = context.sleep(block_interval + HALT_TIMEOUT) => true,
        };
        let snapshot = executed_states.borrow_and_update().clone();
        if is_halted || snapshot.get_height().is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS) {
            let (states, now) = (states.clone(), context.current());
            run_blocking(&context, move || states.add_state(snapshot, now)).await;
        }
    }
}

/// Serves one request at a time. The channel yields the peers' requests round-robin.
async fn serve_requests(
    context: impl Runtime,
    node: Node,
    states: RetainedStates,
    mut requests: PeerReceiver,
    replies: PeerSender,
) {
    loop {
        let message = requests.receive().await;
        let (states, start) = (states.clone(), context.current());
        let answer = move || {
            decode(&message.bytes).map_or(Ok(None), |request| states.answer_request(request, start))
        };
        let reply = match run_blocking(&context, answer).await {
            Ok(reply) => reply.and_then(|reply| node.get_hooks().alter_sync_reply(reply)),
            Err(error) => return node.report_fault(error),
        };
        let mut charged_bytes = MIN_CHARGED_BYTES;
        if let Some(bytes) = reply.as_ref().map(encode) {
            charged_bytes = charged_bytes.max(bytes.len());
            replies.send(&message.sender, bytes);
        }
        let duration = Duration::from_secs(charged_bytes as u64) / MAX_BYTES_PER_SECOND;
        let elapsed = context.current().duration_since(start).unwrap_or_default();
        context.sleep(duration.saturating_sub(elapsed)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_store::{MemoryDisk, Store, StoreConfig};
    use gerdt_types::Changes;

    #[test]
    fn an_old_state_is_retained_only_while_it_is_in_use() {
        let store = Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap();
        let (states, start) = (RetainedStates::default(), SystemTime::UNIX_EPOCH);
        let add_state = |height, now| {
            states.add_state(store.commit(height, &Changes::new(), &Changes::new()).unwrap(), now);
            Vec::from_iter(states.list_states(0).map(|state| state.snapshot.get_height()))
        };
        let has_part = |height, id| {
            states.answer_request(SyncRequest::Part { height, id }, start).unwrap().is_some()
        };
        add_state(1, start);
        assert!(has_part(1, PartId::Chunk(0)) && has_part(1, PartId::ManifestPage(0)));
        assert!(
            !has_part(1, PartId::Chunk(u32::MAX)) && !has_part(1, PartId::ManifestPage(u32::MAX))
        );
        assert!(!has_part(0, PartId::Chunk(0)) && !has_part(u64::MAX, PartId::Chunk(0)));
        add_state(2, start);
        add_state(3, start);
        assert_eq!(add_state(4, start), [1, 3, 4]);
        assert_eq!(add_state(4, start), [1, 3, 4]);
        assert_eq!(add_state(5, start + USE_TIMEOUT), [4, 5]);
    }
}
