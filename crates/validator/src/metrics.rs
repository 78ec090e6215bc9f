//! Prometheus metrics. `docs/guides/monitoring.md` lists them.

use crate::{Node, rpc::ApiError};
use axum::response::{IntoResponse, Response};
use axum::{Router, extract::State, http::header::CONTENT_TYPE, routing::get};
use gerdt_types::api::NodeStatus;
use prometheus_client::metrics::{family::Family, gauge::ConstGauge, gauge::Gauge};
use prometheus_client::{encoding::text::encode, registry::Registry};
use std::sync::{Arc, atomic::AtomicU64};
use tokio::sync::Mutex;

/// `GET`, returns the OpenMetrics text format.
pub const METRICS_PATH: &str = "/metrics";
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The gauges of one scrape.
#[derive(Default)]
pub struct Metrics(Registry);

impl Metrics {
    pub fn add_gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value as f64));
    }

    /// Adds a gauge with one sample for each value of `label`.
    pub fn add_labelled_gauge(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        samples: impl IntoIterator<Item = (String, u64)>,
    ) {
        let family = Family::<_, Gauge<f64, AtomicU64>>::default();
        for (label_value, value) in samples {
            family.get_or_create(&[(label, label_value)]).set(value as f64);
        }
        self.0.register(name, help, family);
    }

    pub fn create_response(&self) -> Response {
        let mut text = String::new();
        encode(&mut text, &self.0).expect("writing to a String cannot fail");
        ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], text).into_response()
    }
}

pub(crate) fn create_metrics_route(node: Node) -> Router {
    Router::new().route(METRICS_PATH, get(handle_scrape)).with_state(Arc::new(Mutex::new(node)))
}

/// The lock limits scrapes to one blocking thread.
async fn handle_scrape(State(node): State<Arc<Mutex<Node>>>) -> Result<Response, ApiError> {
    let node = node.lock_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        let mut metrics = convert_status(node.get_status());
        let offset_s = node.get_consensus().get_status().clock_offset_ms.unsigned_abs() / 1000;
        let help = "Distance of the system clock from the validators' median";
        metrics.add_gauge("gerdt_validator_clock_error_seconds", help, offset_s);
        node.get_writer().metrics.register_histograms(&mut metrics.0);
        metrics.create_response()
    });
    task.await.map_err(ApiError::from_unavailable)
}

fn convert_status(status: NodeStatus) -> Metrics {
    let (mut metrics, has_whole_archive) =
        (Metrics::default(), status.get_states().archive_height.is_some());
    for (name, help, value) in [
        ("executed_height", "The last block on this disk", status.executed_height),
        ("finalized_height", "The highest known final block", status.finalized_height),
        ("epoch", "The current epoch", status.epoch),
        ("view", "The current view of the epoch", status.view),
        ("voting", "1 while the validator votes", status.is_voting.into()),
        ("serving", "1 while it answers queries", status.certified_height.is_some().into()),
        ("archive_complete", "1 while it holds the whole archive", has_whole_archive.into()),
        (
            "storage_complete",
            "1 while it also holds its shards and data files",
            status.is_repair_complete(0).into(),
        ),
        ("timeout_doublings", "Above 0 on a slow network", status.timeout_doubling_count.into()),
        ("equivocators", "Signers of conflicting votes", status.equivocators.len() as u64),
        ("subscribers", "Queries that wait for a change", status.subscriber_count),
    ] {
        metrics.add_gauge(&format!("gerdt_validator_{name}"), help, value);
    }
    for (index, (name, help)) in [
        ("gerdt_mempool_transactions", "Pending transactions"),
        ("gerdt_mempool_bytes", "Memory of pending transactions"),
        ("gerdt_mempool_synced", "1 while the validator may vouch for the lane"),
    ]
    .into_iter()
    .enumerate()
    {
        let samples = status.lanes.iter().map(|lane| {
            let values = [lane.transaction_count, lane.memory_bytes, lane.is_synced.into()];
            (lane.lane.get_name().to_owned(), values[index])
        });
        metrics.add_labelled_gauge(name, help, "lane", samples);
    }
    metrics
}
