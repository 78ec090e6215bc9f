//! The dashboard on a link where a snapshot takes longer than a browser's request.

use super::{create_dashboard_command, spawn_dashboard};
use crate::support::{TestNetwork, wait_until};
use axum::{
    body::Bytes,
    http::{HeaderMap, StatusCode, Uri},
};
use gerdt_client::{ClientConfig, files};
use gerdt_devnet::DevnetOptions;
use gerdt_types::{
    api::{QUERY_PATH, Query},
    decode,
    tables::{PaidKeys, Table},
};
use serde_json::Value;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::{sync::Arc, time::Duration};
use tokio::{net::TcpListener, time::sleep};

/// A snapshot takes more than ten sequential queries.
const QUERY_DELAY: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Writes `proxied.toml`, and returns the number of queries for [`PaidKeys`].
async fn start_proxy(network: &TestNetwork, blocks_lookups: Arc<AtomicBool>) -> Arc<AtomicUsize> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = ClientConfig {
        validator_urls: vec![format!("http://{}", listener.local_addr().unwrap())],
        ..files::load_config(&network.get_file_path("client.toml")).unwrap()
    };
    files::write_config(&network.get_file_path("proxied.toml"), &config).unwrap();
    let url = network.devnet.create_client().unwrap().get_validators().0.remove(0).rpc_url;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let lookup_count = Arc::new(AtomicUsize::new(0));
    let counter = lookup_count.clone();
    let routes =
        axum::Router::new().fallback(async move |uri: Uri, headers: HeaderMap, body: Bytes| {
            if uri.path() == QUERY_PATH {
                let prefix = PaidKeys::get_prefix_range(&()).start;
                let ranges = decode::<Query>(&body).unwrap().ranges;
                let is_lookup = ranges.iter().any(|range| range.start.starts_with(&prefix));
                counter.fetch_add(is_lookup.into(), SeqCst);
                if is_lookup && blocks_lookups.load(SeqCst) {
                    std::future::pending::<()>().await;
                }
            }
            sleep(QUERY_DELAY).await;
            let reply = http.post(format!("{url}{uri}")).headers(headers).body(body).send().await;
            let reply = reply.map_err(|_| StatusCode::BAD_GATEWAY)?;
            Ok::<_, StatusCode>((reply.status(), reply.bytes().await.unwrap_or_default()))
        });
    tokio::spawn(axum::serve(listener, routes).into_future());
    lookup_count
}

async fn start_settled_batch() -> TestNetwork {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("night", 2, 1_000_000).await;
    network.run_command("batch wait night").await;
    network
}

async fn start_proxied_dashboard(network: &TestNetwork) -> (tokio::process::Child, String) {
    let mut command = create_dashboard_command(network, "06:00");
    command.env("GERDT_CONFIG", "proxied.toml");
    spawn_dashboard(command).await
}

#[tokio::test]
async fn a_pending_lookup_shows_its_jobs_as_unexported() {
    let network = start_settled_batch().await;
    start_proxy(&network, Arc::new(true.into())).await;
    let (_server, url) = start_proxied_dashboard(&network).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let send_page_request = |path| {
        http.get(format!("{url}api/batches/0{path}")).header("gerdt-accept-preliminary", "1").send()
    };
    let reply = send_page_request("").await.unwrap();
    let overview: Value = reply.error_for_status().unwrap().json().await.unwrap();
    assert_ne!(overview["payments"]["unexported"], Value::Null);
    assert_eq!(overview["payments"]["payable"], Value::Null);
    assert_eq!(overview["projection"]["verdict"], "checking");
    for path in ["/jobs?bank=rejected", "/jobs?run=morning", "/jobs?payment=held", "/payments"] {
        assert_eq!(send_page_request(path).await.unwrap().status(), 503, "{path}");
    }
    for path in ["", "/jobs", "/jobs/0"] {
        let reply = http.get(format!("{url}api/batches/0{path}")).send().await.unwrap();
        assert_eq!(reply.status(), 503, "{path}");
    }
}

#[tokio::test]
async fn no_height_falls_when_a_slow_lookup_fails() {
    let network = start_settled_batch().await;
    let blocks_lookups = Arc::new(AtomicBool::new(false));
    start_proxy(&network, blocks_lookups.clone()).await;
    let (_server, url) = start_proxied_dashboard(&network).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let mut heights = [Vec::new(), Vec::new()];
    // Returns the verdict that the page gets.
    let mut poll_overview = async || {
        let mut verdict = Value::Null;
        for (header, heights) in ["other", "gerdt-accept-preliminary"].iter().zip(&mut heights) {
            let reply = http.get(format!("{url}api/batches/0")).header(*header, "1").send().await;
            if let Ok(mut overview) = reply.unwrap().json::<Value>().await {
                heights.push(overview["height"].as_u64().unwrap());
                assert!(heights.is_sorted(), "{header}: {heights:?}");
                verdict = overview["projection"]["verdict"].take();
            }
        }
        verdict
    };
    wait_until("the batch is read", async || poll_overview().await == "awaits_export").await;
    blocks_lookups.store(true, SeqCst);
    network.run_command("payment hold night job-0").await;
    wait_until("the lookup is slow", async || poll_overview().await == "checking").await;
    let mut network = network;
    network.devnet.kill_nodes(|_| true).unwrap();
    // The lookup fails within this time, and the last complete snapshot is then still recent.
    for _ in 0..30 {
        poll_overview().await;
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test]
async fn a_snapshot_outlasts_its_request_and_its_lookup_is_reused() {
    let network = start_settled_batch().await;
    let lookup_count = start_proxy(&network, Arc::default()).await;
    let (_server, url) = start_proxied_dashboard(&network).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let create_request = || http.get(format!("{url}api/batches/0"));
    wait_until("the overview loads", async || {
        let reply = create_request().timeout(REQUEST_TIMEOUT).send().await;
        reply.is_ok_and(|reply| reply.status().is_success())
    })
    .await;
    // The lookup of a full night takes longer than this.
    sleep(Duration::from_secs(21)).await;
    assert!(lookup_count.swap(0, SeqCst) > 0);
    let overview: Value = create_request().send().await.unwrap().json().await.unwrap();
    assert_ne!(overview["payments"]["payable"], Value::Null);
    assert_eq!(lookup_count.load(SeqCst), 0);
}
