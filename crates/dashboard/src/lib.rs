//! A read-only web page, JSON API and event stream over the verifying client. See
//! `docs/guides/dashboard.md`.
//!
//! This process checks the proofs, aggregates and paginates. The browser receives totals and one
//! page of jobs, so its work does not grow with the batch.

mod account;
mod assets;
mod attempts;
mod blockers;
mod clock;
mod dispute;
mod error;
pub mod events;
mod hosts;
mod job_panel;
mod jobs;
mod network;
mod overview;
mod projection;
mod records;
mod routes;
mod runs;
mod search;
mod snapshot;
mod summary;

pub use error::ApiError;

use events::{Detector, EventLog};
use gerdt_client::Client;
use gerdt_types::AccountId;
use routes::Dashboard;

pub struct DashboardOptions {
    /// The account whose batches are shown.
    pub owner: AccountId,
    /// The account whose page is the default one.
    pub account: AccountId,
    /// The name of the validator that `account` operates.
    pub validator_name: Option<String>,
    /// The daily payment cut-off in UTC.
    pub cutoff: jiff::civil::Time,
    pub event_log: EventLog,
    /// Whether requests for other hosts than this machine are served.
    pub allows_remote: bool,
}

/// Starts to poll the network and to log events, and returns the routes of the page and the API.
pub async fn create_router(client: Client, options: DashboardOptions) -> axum::Router {
    let log = options.event_log.clone();
    let detector = Detector::new(client.clone(), options.owner, options.cutoff, log).await;
    let network = detector.network.clone();
    detector.start_detection();
    network::start_probing(client.clone(), network.clone()).await;
    let (snapshots, summaries, names) = Default::default();
    Dashboard { client, options, network, snapshots, summaries, names }.into_router()
}
