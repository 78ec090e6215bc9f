//! Serves retained states to peers at a limited rate.

use super::message::{SyncReply, SyncRequest};
use crate::Node;
use gerdt_consensus::runtime::run_blocking;
use gerdt_consensus::{PeerReceiver, PeerSender, Runtime};
use gerdt_store::StoreError;
use gerdt_types::{decode, encode};
use std::time::Duration;

/// The limit for all peers together: a third of a 1 Gbit/s link.
const MAX_BYTES_PER_SECOND: u32 = 40 << 20;
/// The least that a request counts, so that requests without a reply are limited too.
const MIN_CHARGED_BYTES: usize = 32 << 10;
/// After this time without a block the current state is offered, whatever its height: the chain
/// may be waiting for the validator that needs it.
const HALT_TIMEOUT: Duration = Duration::from_secs(3);

/// Serves one request at a time. The channel yields the peers' requests round-robin.
pub(super) async fn serve_requests(
    context: impl Runtime,
    node: Node,
    mut requests: PeerReceiver,
    replies: PeerSender,
) {
    let block_interval = Duration::from_millis(node.get_genesis().parameters.block_interval_ms);
    let (mut last_height, mut halt_time) = (None, context.current());
    loop {
        let message = requests.receive().await;
        let (height, start) = (node.get_executed_state().get_height(), context.current());
        if last_height.replace(height) != Some(height) {
            halt_time = start + block_interval + HALT_TIMEOUT;
        }
        let (blocking_node, is_halted) = (node.clone(), start > halt_time);
        let result = match decode(&message.bytes) {
            Ok(SyncRequest::Offers { min_height }) if min_height > height => Ok(None),
            Ok(request) => {
                run_blocking(&context, move || answer_request(&blocking_node, request, is_halted))
                    .await
            }
            Err(_) => Ok(None),
        };
        let reply = match result {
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

/// Blocking.
fn answer_request(
    node: &Node,
    request: SyncRequest,
    is_halted: bool,
) -> Result<Option<SyncReply>, StoreError> {
    let executed_state = node.get_executed_state();
    let mut retained = node.get_writer().retained_states.lock();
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
