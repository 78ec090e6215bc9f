//! Serves retained states to peers at a limited rate.

use super::RetainedStates;
use super::message::{SyncReply, SyncRequest};
use crate::{Node, execution::StateWriter};
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{PeerReceiver, PeerSender, Runtime};
use gerdt_store::StoreError;
use gerdt_types::{Height, decode, encode};
use parking_lot::Mutex;
use std::time::{Duration, SystemTime};

/// The limit for all peers together: a third of a 1 Gbit/s link.
const MAX_BYTES_PER_SECOND: u32 = 40 << 20;
/// The least that a request counts, so that requests without a reply are limited too.
const MIN_CHARGED_BYTES: usize = 32 << 10;
/// After this time without a block the current state is offered, whatever its height: the chain
/// may be waiting for the validator that needs it.
const HALT_TIMEOUT: Duration = Duration::from_secs(3);

/// Answers the requests of either validators or followers.
pub(crate) struct SyncServer {
    node: Node,
    get_states: fn(&StateWriter) -> &Mutex<RetainedStates>,
    /// The executed height at the latest request, and when the chain counts as halted at it.
    halt: Option<(Height, SystemTime)>,
}

impl SyncServer {
    pub fn new(node: Node, get_states: fn(&StateWriter) -> &Mutex<RetainedStates>) -> Self {
        Self { node, get_states, halt: None }
    }

    /// Returns the blocking task that computes the encoded reply to `message`, unless it has none.
    pub fn accept_request(
        &mut self,
        message: &[u8],
        now: SystemTime,
    ) -> Option<impl FnOnce() -> Result<Option<Vec<u8>>, StoreError> + use<>> {
        let (node, get_states) = (self.node.clone(), self.get_states);
        let block_interval = Duration::from_millis(node.get_genesis().parameters.block_interval_ms);
        let height = node.get_executed_state().get_height();
        self.halt.take_if(|(last_height, _)| *last_height != height);
        let is_halted =
            now > self.halt.get_or_insert((height, now + block_interval + HALT_TIMEOUT)).1;
        let request = decode(message).ok()?;
        if matches!(request, SyncRequest::Offers { min_height } if min_height > height) {
            return None;
        }
        Some(move || {
            let reply = answer_request(&node, get_states(node.get_writer()), request, is_halted)?;
            Ok(reply
                .and_then(|reply| node.get_hooks().alter_sync_reply(reply))
                .as_ref()
                .map(encode))
        })
    }
}

/// Serves one request at a time. The channel yields the peers' requests round-robin.
pub(super) async fn serve_requests(
    context: impl Runtime,
    node: Node,
    mut requests: PeerReceiver,
    replies: PeerSender,
) {
    let mut server = SyncServer::new(node.clone(), |writer| &writer.retained_states);
    loop {
        let message = requests.receive().await;
        let start = context.current();
        let result = match server.accept_request(&message.bytes, start) {
            Some(task) => run_blocking(&context, task).await,
            None => Ok(None),
        };
        let reply = match result {
            Ok(reply) => reply,
            Err(error) => return node.report_fault(error),
        };
        let mut charged_bytes = MIN_CHARGED_BYTES;
        if let Some(bytes) = reply {
            charged_bytes = charged_bytes.max(bytes.len());
            replies.send(&message.sender, bytes);
        }
        let duration = Duration::from_secs(charged_bytes as u64) / MAX_BYTES_PER_SECOND;
        let elapsed = context.current().duration_since(start).unwrap_or_default();
        context.sleep(duration.saturating_sub(elapsed)).await;
    }
}

/// Blocking.
fn answer_request(
    node: &Node,
    states: &Mutex<RetainedStates>,
    request: SyncRequest,
    is_halted: bool,
) -> Result<Option<SyncReply>, StoreError> {
    let executed_state = node.get_executed_state();
    let mut retained = states.lock();
    retained.record_demand(executed_state.get_height());
    if is_halted {
        retained.retain_state(executed_state);
    }
    // Execution takes the lock too, so it is released before any disk read.
    match request {
        SyncRequest::Offers { min_height } => {
            let states = retained.list_states(min_height);
            drop(retained);
            let offers = states.iter().map(|state| state.load_offer());
            Ok(Some(SyncReply::Offers(offers.collect::<Result<_, _>>()?)))
        }
        SyncRequest::Part { height, id } => {
            let Some(state) = retained.use_state(height) else { return Ok(None) };
            drop(retained);
            Ok(state.read_part(id)?.map(|bytes| SyncReply::Part { height, id, bytes }))
        }
    }
}
