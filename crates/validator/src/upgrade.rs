//! Refuses to vote for the activation of a protocol version that this binary lacks.

use gerdt_types::{Block, validate_protocol_version};

/// Returns whether this binary could execute the blocks after `block`.
pub(crate) fn is_activation_supported(block: &Block) -> bool {
    let validity = block.find_activated_version().map_or(Ok(()), validate_protocol_version);
    let log_refusal = |error: &_| {
        tracing::warn!(block.header.proposer, "refusing an activation block: {error}");
    };
    validity.inspect_err(log_refusal).is_ok()
}
