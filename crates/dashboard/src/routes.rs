//! The JSON API. Its OpenAPI document follows from the types of these handlers.

use crate::{
    DashboardOptions,
    account::AccountView,
    assets::add_asset_routes,
    error::{ApiError, ApiResult},
    events::routes::{list_events, stream_events},
    hosts::require_loopback_host,
    job_panel::JobPanel,
    jobs::{JobPage, JobQuery},
    network::NetworkView,
    overview::Overview,
    search::{NameCache, SearchQuery, SearchResult},
    snapshot::{BatchSnapshot, SnapshotCache, create_pending_error},
    summary::{BatchSummary, SummaryCache},
};
use aide::{
    axum::{ApiRouter, routing::get_with},
    openapi::OpenApi,
    transform::TransformOperation,
};
use axum::{
    Json, Router,
    extract::{Path, Query, State},
    http::HeaderMap,
    middleware::map_request,
    routing::get,
};
use gerdt_client::{BatchRow, Client, Payment, Verified};
use gerdt_types::{AccountId, BatchNumber, Height, JobId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tokio::sync::watch;

const PAYMENT_PAGE_SIZE: usize = 10_000;
/// The page sends this, because it marks the jobs whose payments are not read yet.
const PRELIMINARY_HEADER: &str = "gerdt-accept-preliminary";

pub struct Dashboard {
    pub client: Client,
    pub options: DashboardOptions,
    pub network: watch::Sender<NetworkView>,
    pub snapshots: SnapshotCache,
    pub summaries: SummaryCache,
    pub names: NameCache,
}

pub type SharedDashboard = State<Arc<Dashboard>>;

#[derive(Deserialize, JsonSchema)]
struct BatchPath {
    /// The batch's number, as the list of batches has it.
    #[schemars(range(max = u32::MAX))]
    batch: BatchNumber,
}

#[derive(Deserialize, JsonSchema)]
struct JobPath {
    #[schemars(range(max = u32::MAX))]
    batch: BatchNumber,
    /// The job's index, as the list of jobs has it.
    #[schemars(range(max = u32::MAX))]
    index: u32,
}

#[derive(Deserialize, JsonSchema)]
struct AccountPath {
    account: AccountId,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct PaymentQuery {
    /// The lowest job index of the page.
    #[serde(default)]
    #[schemars(range(max = u32::MAX))]
    start: u32,
}

#[derive(Serialize, JsonSchema)]
struct ListedBatch {
    number: BatchNumber,
    #[serde(flatten)]
    row: BatchRow,
}

/// The batches of the configured owner.
#[derive(Serialize, JsonSchema)]
struct BatchList {
    height: Height,
    owner: AccountId,
    /// The account of the configured key.
    account: AccountId,
    /// The ISO 4217 code of every amount.
    currency: String,
    /// Newest first.
    batches: Vec<ListedBatch>,
}

/// Up to 10,000 rows of `gerdt payment list`, in order of job index.
#[derive(Serialize, JsonSchema)]
struct PaymentPage {
    height: Height,
    payments: Vec<Payment>,
    /// The value of `start` for the next page. Absent on the last one.
    next_start: Option<u32>,
}

/// Returns the documentation of an operation, with the errors that all of them have.
fn describe_operation(
    id: &'static str,
    summary: &'static str,
) -> impl FnOnce(TransformOperation) -> TransformOperation {
    move |operation| {
        (operation.id(id).summary(summary))
            .response_with::<400, String, _>(|reply| reply.description("A parameter is invalid"))
            .response_with::<404, String, _>(|reply| reply.description("No such batch or job"))
            .response_range_with::<5, String, _>(|reply| {
                reply.description("There is no verified answer yet. Repeat the request")
            })
    }
}

fn describe_event_stream(operation: TransformOperation) -> TransformOperation {
    let summary = "Server-sent events, whose `data` is an Event and whose `id` is its cursor";
    describe_operation("stream_events", summary)(operation).response_with::<200, String, _>(
        |mut reply| {
            reply.inner().content = [("text/event-stream".into(), Default::default())].into();
            reply.description("It never ends. `Last-Event-ID` overrides `after`")
        },
    )
}

/// Returns the routes of the API, and fills `document`.
fn create_api_router(document: &mut OpenApi) -> Router<Arc<Dashboard>> {
    macro_rules! get_documented {
        ($handler:ident, $summary:literal) => {
            get_with($handler, describe_operation(stringify!($handler), $summary))
        };
    }
    ApiRouter::new()
        .api_route("/api/network", get_documented!(get_network, "The quorum and the validators"))
        .api_route("/api/batches", get_documented!(list_batches, "The owner's batches"))
        .api_route("/api/batches/{batch}", get_documented!(get_batch, "Totals and blockers"))
        .api_route(
            "/api/batches/{batch}/summary",
            get_documented!(get_summary, "Time, disputes and money"),
        )
        .api_route("/api/batches/{batch}/jobs", get_documented!(list_jobs, "A page of jobs"))
        .api_route("/api/batches/{batch}/jobs/{index}", get_documented!(get_job, "One job"))
        .api_route(
            "/api/batches/{batch}/payments",
            get_documented!(list_payments, "A page of payments"),
        )
        .api_route("/api/search", get_documented!(search_jobs, "Jobs of any of the batches"))
        .api_route("/api/accounts/{account}", get_documented!(get_account, "One account"))
        .api_route("/api/events", get_documented!(list_events, "Up to 1,000 events, oldest first"))
        .api_route("/api/events/stream", get_with(stream_events, describe_event_stream))
        .finish_api_with(document, |api| api.title("Gerdt").version("1"))
}

impl Dashboard {
    pub fn into_router(self) -> Router {
        let mut document = OpenApi::default();
        let allows_remote = self.options.allows_remote;
        let router = create_api_router(&mut document).with_state(Arc::new(self));
        let router =
            add_asset_routes(router.route("/api/openapi.json", get(Json(Arc::new(document)))));
        if allows_remote { router } else { router.layer(map_request(require_loopback_host)) }
    }

    async fn fetch_snapshot(
        &self,
        batch: BatchNumber,
        headers: &HeaderMap,
    ) -> Result<Arc<BatchSnapshot>, ApiError> {
        self.snapshots
            .fetch_snapshot(&self.client, batch, headers.contains_key(PRELIMINARY_HEADER))
            .await
    }

    fn get_network(&self) -> NetworkView {
        self.network.borrow().clone()
    }
}

async fn get_network(dashboard: SharedDashboard) -> Json<NetworkView> {
    Json(dashboard.get_network())
}

async fn list_batches(dashboard: SharedDashboard) -> ApiResult<BatchList> {
    let DashboardOptions { owner, account, .. } = dashboard.options;
    let Verified { height, value: batches } = dashboard.client.fetch_batches(owner).await?;
    let batches = batches.into_iter().rev();
    let batches = batches.map(|(number, batch)| ListedBatch { number, row: BatchRow::new(batch) });
    let currency = dashboard.client.get_genesis().currency.clone();
    Ok(Json(BatchList { height, owner, account, currency, batches: batches.collect() }))
}

async fn get_batch(
    dashboard: SharedDashboard,
    path: Path<BatchPath>,
    headers: HeaderMap,
) -> ApiResult<Overview> {
    let snapshot = dashboard.fetch_snapshot(path.batch, &headers).await?;
    Ok(Json(Overview::new(&snapshot, &dashboard.get_network(), dashboard.options.cutoff)))
}

async fn get_summary(dashboard: SharedDashboard, path: Path<BatchPath>) -> ApiResult<BatchSummary> {
    let Dashboard { client, summaries, options, .. } = &**dashboard;
    Ok(Json(summaries.fetch_summary(client, path.batch, options.cutoff).await?))
}

async fn list_jobs(
    dashboard: SharedDashboard,
    path: Path<BatchPath>,
    query: Query<JobQuery>,
    headers: HeaderMap,
) -> ApiResult<JobPage> {
    query.validate_page_size()?;
    Ok(Json(query.select_page(&*dashboard.fetch_snapshot(path.batch, &headers).await?)?))
}

async fn get_job(
    dashboard: SharedDashboard,
    path: Path<JobPath>,
    headers: HeaderMap,
) -> ApiResult<JobPanel> {
    let snapshot = dashboard.fetch_snapshot(path.batch, &headers).await?;
    let id = JobId { batch: path.batch, index: path.index };
    Ok(Json(JobPanel::fetch(&dashboard.client, &snapshot, id).await?))
}

async fn list_payments(
    dashboard: SharedDashboard,
    path: Path<BatchPath>,
    query: Query<PaymentQuery>,
) -> ApiResult<PaymentPage> {
    let snapshot = dashboard.fetch_snapshot(path.batch, &HeaderMap::new()).await?;
    let rows = &snapshot.payments.as_ref().ok_or_else(create_pending_error)?.rows;
    let jobs = &snapshot.records.jobs;
    let start = jobs.partition_point(|(id, _)| id.index < query.start);
    Ok(Json(PaymentPage {
        height: snapshot.records.height,
        payments: rows[start..].iter().take(PAYMENT_PAGE_SIZE).cloned().collect(),
        next_start: jobs.get(start + PAYMENT_PAGE_SIZE).map(|(id, _)| id.index),
    }))
}

async fn search_jobs(
    dashboard: SharedDashboard,
    Query(query): Query<SearchQuery>,
) -> ApiResult<SearchResult> {
    let Dashboard { client, names, options, .. } = &**dashboard;
    Ok(Json(names.search_batches(client, options.owner, query).await?))
}

async fn get_account(
    dashboard: SharedDashboard,
    path: Path<AccountPath>,
) -> ApiResult<AccountView> {
    let (client, network) = (&dashboard.client, dashboard.get_network());
    Ok(Json(AccountView::fetch(client, &dashboard.options, &network, path.account).await?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_published_document_is_that_of_the_routes() {
        aide::generate::on_error(|error| panic!("{error}"));
        let mut document = OpenApi::default();
        let _ = create_api_router(&mut document);
        let text = std::fs::read_to_string("../../docs/reference/openapi.json").unwrap();
        let published: serde_json::Value = serde_json::from_str(&text).unwrap();
        assert!(
            serde_json::to_value(document).unwrap() == published,
            "replace docs/reference/openapi.json with /api/openapi.json of `gerdt dashboard`"
        );
    }
}
