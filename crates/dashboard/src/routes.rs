//! The embedded assets and the JSON endpoints that they call.

use crate::{
    dispute::fetch_dispute_sides,
    jobs::{JobPage, JobQuery, JobRow},
    network::NetworkView,
    overview::Overview,
    snapshot::SnapshotCache,
};
use axum::{
    Json, Router,
    extract::{Path, Query, State, rejection::QueryRejection},
    http::{StatusCode, header},
    response::{Html, IntoResponse, Response},
    routing::get,
};
use gerdt_client::{BatchError, Client};
use gerdt_types::{
    AccountId, BatchNumber, JobId, Settlement,
    tables::{BatchNames, Batches},
};
use serde_json::{Value, json};
use std::sync::Arc;
use tokio::sync::watch;

/// The path, media type and content of each file.
const ASSETS: [(&str, &str, &str); 6] = [
    ("/", "text/html", include_str!("../assets/index.html")),
    ("/style.css", "text/css", include_str!("../assets/style.css")),
    ("/main.js", "text/javascript", include_str!("../assets/main.js")),
    ("/dom.js", "text/javascript", include_str!("../assets/dom.js")),
    ("/overview.js", "text/javascript", include_str!("../assets/overview.js")),
    ("/jobs.js", "text/javascript", include_str!("../assets/jobs.js")),
];
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";
const NOT_FOUND_PAGE: &str = "<!doctype html>No such page. <a href=\"/\">Open the dashboard</a>";

pub struct Dashboard {
    pub client: Client,
    pub owner: AccountId,
    pub cutoff: jiff::civil::Time,
    pub network: watch::Receiver<NetworkView>,
    pub snapshots: SnapshotCache,
}

pub struct ApiError(pub StatusCode, pub String);

type ApiResult<T> = Result<Json<T>, ApiError>;
type SharedDashboard = State<Arc<Dashboard>>;

impl<E: Into<BatchError>> From<E> for ApiError {
    fn from(error: E) -> Self {
        match error.into() {
            error @ BatchError::UnknownJob(_) => Self(StatusCode::NOT_FOUND, error.to_string()),
            error => Self(StatusCode::BAD_GATEWAY, error.to_string()),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, self.1).into_response()
    }
}

impl Dashboard {
    pub fn into_router(self) -> Router {
        let mut router = Router::new()
            .route("/api/network", get(get_network))
            .route("/api/batches", get(list_batches))
            .route("/api/batches/{batch}", get(get_overview))
            .route("/api/batches/{batch}/jobs", get(list_jobs))
            .route("/api/batches/{batch}/jobs/{index}", get(get_job));
        for (path, media_type, content) in ASSETS {
            let headers = [
                (header::CONTENT_TYPE, media_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            ];
            router = router.route(path, get((headers, content)));
        }
        router.fallback((StatusCode::NOT_FOUND, Html(NOT_FOUND_PAGE))).with_state(Arc::new(self))
    }
}

async fn get_network(dashboard: SharedDashboard) -> Json<NetworkView> {
    Json(dashboard.network.borrow().clone())
}

/// Lists the owner's batches, newest first.
async fn list_batches(dashboard: SharedDashboard) -> ApiResult<Value> {
    let client = &dashboard.client;
    let names = client.scan_rows::<BatchNames>(&dashboard.owner).await?.value;
    let mut numbers = Vec::from_iter(names.into_iter().map(|(_, number)| number));
    numbers.sort_unstable();
    let batches = client.get_rows::<Batches>(&numbers).await?.value;
    let rows = (numbers.into_iter().zip(batches).rev())
        .filter_map(|(number, batch)| Some(json!({ "number": number, "name": batch?.spec.name })));
    Ok(Json(json!({ "currency": client.get_genesis().currency, "batches": Vec::from_iter(rows) })))
}

async fn get_overview(
    dashboard: SharedDashboard,
    Path(batch): Path<BatchNumber>,
) -> ApiResult<Overview> {
    let snapshot = dashboard.snapshots.fetch_snapshot(&dashboard.client, batch).await?;
    let network = dashboard.network.borrow().clone();
    Ok(Json(Overview::new(&snapshot, &network, network.clock.get_time_s(), dashboard.cutoff)))
}

async fn list_jobs(
    dashboard: SharedDashboard,
    Path(batch): Path<BatchNumber>,
    query: Result<Query<JobQuery>, QueryRejection>,
) -> ApiResult<JobPage> {
    let message = "its filter, payment state or page number is unknown";
    let query = query.map_err(|_| ApiError(StatusCode::BAD_REQUEST, message.into()))?;
    let snapshot = dashboard.snapshots.fetch_snapshot(&dashboard.client, batch).await?;
    Ok(Json(query.select_page(&snapshot)))
}

async fn get_job(dashboard: SharedDashboard, Path(id): Path<JobId>) -> ApiResult<Value> {
    let client = &dashboard.client;
    let snapshot = dashboard.snapshots.fetch_snapshot(client, id.batch).await?;
    let view = snapshot.iter_jobs().find(|view| view.index == id.index);
    let view = view.ok_or_else(|| BatchError::UnknownJob(id.to_string()))?;
    let details = client.fetch_job_details(id).await?;
    let settlement = view.job.settlement.as_ref();
    Ok(Json(json!({
        "row": JobRow::new(&view, &snapshot),
        "failure": settlement.and_then(Settlement::describe_failure),
        "settled_ms": settlement.and_then(|row| snapshot.block_times.get(&row.height)),
        "storage": details.storage.to_string(),
        "sides": fetch_dispute_sides(client, &snapshot.batch, &details).await?,
        "claim_count": details.job.claim_count,
        "eliminated_count": details.job.eliminated_claim_count,
        "timeline": details.create_timeline(),
    })))
}
