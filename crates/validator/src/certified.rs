//! The latest certified state, and the readers that wait for it to change.
//!
//! An idle subscriber costs no wakeup: the publisher looks each subscriber's ranges up in the new
//! blocks' sorted changes and signals only those that match.

use crate::changed_keys::ChangedKeys;
use gerdt_store::Snapshot;
use gerdt_types::api::{Query, QueryReply};
use gerdt_types::certificate::FinalityProof;
use gerdt_types::limits::MAX_QUERY_ROW_COUNT;
use gerdt_types::proof::ProofNode;
use gerdt_types::{Height, KeyRange, StorageError, get_encoded_length};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{oneshot, watch};

/// A state that is on this node's disk and that a final header commits to.
pub struct CertifiedState {
    pub snapshot: Snapshot,
    /// Its last header commits to `snapshot`.
    pub finality: FinalityProof,
    /// The changes of the blocks up to the snapshot's, newest first.
    pub(crate) recent_changes: Vec<Arc<ChangedKeys>>,
}

impl CertifiedState {
    pub fn get_height(&self) -> Height {
        self.snapshot.get_height()
    }

    /// Returns the keys in `range` that blocks above `height` wrote or deleted, with repetitions.
    /// Returns `None` if `height` is too old to tell; then scan the range again.
    pub fn list_changed_keys<'a>(
        &'a self,
        range: &'a KeyRange,
        height: Height,
    ) -> Option<impl Iterator<Item = &'a [u8]>> {
        let block_count = usize::try_from(self.get_height().saturating_sub(height)).ok()?;
        Some(self.recent_changes.get(..block_count)?.iter().flat_map(|keys| keys.list_keys(range)))
    }

    /// Proves the ranges of `query` until the reply reaches `max_bytes` or the row limit.
    pub(crate) fn prove_query(
        &self,
        query: &Query,
        max_bytes: usize,
    ) -> Result<QueryReply, StorageError> {
        let (mut remaining_rows, mut remaining_bytes) = (MAX_QUERY_ROW_COUNT, max_bytes);
        let mut proofs = Vec::new();
        for range in &query.ranges {
            let max_rows = remaining_rows.min(query.max_rows as usize);
            let proof = self.snapshot.prove_range(range, max_rows, remaining_bytes)?;
            let rows = proof.nodes.iter().filter(|node| matches!(node, ProofNode::Row { .. }));
            remaining_rows = remaining_rows.saturating_sub(rows.count());
            remaining_bytes = remaining_bytes.saturating_sub(get_encoded_length(&proof));
            proofs.push(proof);
            if remaining_rows == 0 || remaining_bytes == 0 {
                break;
            }
        }
        Ok(QueryReply { finality: self.finality.clone(), proofs })
    }
}

struct Subscriber {
    query: Arc<Query>,
    /// The height up to which the ranges are known to be unchanged; `None` once they changed.
    unchanged_height: Option<Height>,
    /// Dropping it wakes the reader.
    signal: oneshot::Sender<()>,
}

impl Subscriber {
    /// Takes note of `state`, and returns whether it meets the query's conditions.
    fn observe_state(&mut self, state: &CertifiedState) -> bool {
        let is_unchanged = |height: &Height| {
            self.query.ranges.iter().all(|range| {
                state
                    .list_changed_keys(range, *height)
                    .is_some_and(|mut keys| keys.next().is_none())
            })
        };
        self.unchanged_height =
            self.unchanged_height.filter(is_unchanged).map(|height| height.max(state.get_height()));
        self.unchanged_height.is_none() && state.get_height() >= self.query.min_height
    }
}

/// Publishes certified states to services and to waiting queries.
#[derive(Default)]
pub(crate) struct Publisher {
    pub latest: watch::Sender<Option<Arc<CertifiedState>>>,
    subscribers: Mutex<Vec<Subscriber>>,
}

impl Publisher {
    pub fn publish_state(&self, state: CertifiedState) {
        let state = Arc::new(state);
        self.latest.send_replace(Some(state.clone()));
        (self.subscribers.lock()).retain_mut(|subscriber| {
            !subscriber.signal.is_closed() && !subscriber.observe_state(&state)
        });
    }

    /// Withdraws the latest state if the header that certifies it is below `min_height`.
    pub fn withdraw_state(&self, min_height: Height) {
        let is_old = |state: &mut Arc<CertifiedState>| {
            state.finality.headers.iter().all(|header| header.height < min_height)
        };
        self.latest.send_if_modified(|latest| latest.take_if(is_old).is_some());
    }

    /// Waits until the latest state meets the `min_height` and `changed_after` of `query`.
    pub async fn wait_for_query(&self, query: Arc<Query>) {
        let (signal, receiver) = oneshot::channel();
        let mut subscriber = Subscriber { unchanged_height: query.changed_after, query, signal };
        {
            // Reading the state under this lock ensures that no publication is missed.
            let mut subscribers = self.subscribers.lock();
            if self.latest.borrow().as_ref().is_some_and(|state| subscriber.observe_state(state)) {
                return;
            }
            // Nothing is published while the chain is halted, so expired queries are removed here
            // too. Doubling the capacity keeps the amortized cost constant.
            if subscribers.len() == subscribers.capacity() {
                subscribers.retain(|subscriber| !subscriber.signal.is_closed());
                let live_count = subscribers.len();
                subscribers.reserve(live_count);
            }
            subscribers.push(subscriber);
        }
        let _ = receiver.await;
    }

    pub fn count_subscribers(&self) -> usize {
        self.subscribers.lock().iter().filter(|subscriber| !subscriber.signal.is_closed()).count()
    }
}
