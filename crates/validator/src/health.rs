//! The probes of process managers and load balancers.

use crate::{Node, Unavailable, rpc::ApiError};
use axum::{Router, routing::get};
use gerdt_consensus::VotingState;

/// `GET`. A process exits after a fatal error, and a restart mends nothing else, so this always succeeds.
pub const HEALTH_PATH: &str = "/healthz";
/// `GET`, returns 503 with the reason while the process does not do its work.
pub const READINESS_PATH: &str = "/readyz";

/// `validate_readiness` must not block.
pub fn create_health_routes(
    validate_readiness: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
) -> Router {
    let handle_readiness =
        async move || validate_readiness().map(|()| "ok\n").map_err(ApiError::from_unavailable);
    Router::new().route(HEALTH_PATH, get("ok\n")).route(READINESS_PATH, get(handle_readiness))
}

/// A validator is ready only once it votes, so that a rolling restart never stops two at once. It need
/// not wait for a migration, which starts only after further validators have restarted.
pub(crate) fn validate_readiness(node: &Node) -> Result<(), String> {
    match node.get_consensus().get_status().voting {
        VotingState::Voting | VotingState::Following => match node.validate_admission() {
            Ok(()) | Err(Unavailable::Upgrading) => Ok(()),
            Err(error) => Err(error.to_string()),
        },
        state => Err(state.to_string()),
    }
}
