//! A read-only web page over the verifying client. See `docs/guides/dashboard.md`.
//!
//! This process checks the proofs, aggregates and paginates. The browser receives totals and one
//! page of jobs, so its work does not grow with the batch.

mod clock;
mod dispute;
mod jobs;
mod network;
mod overview;
mod projection;
mod routes;
mod snapshot;

use gerdt_client::Client;
use gerdt_types::AccountId;
use routes::Dashboard;

/// Starts to poll the network, and returns the routes that show the batches of `owner`. `cutoff` is
/// the daily payment cut-off in UTC.
pub async fn create_router(
    client: Client,
    owner: AccountId,
    cutoff: jiff::civil::Time,
) -> axum::Router {
    let network = network::start_polling(client.clone()).await;
    Dashboard { client, owner, cutoff, network, snapshots: Default::default() }.into_router()
}
