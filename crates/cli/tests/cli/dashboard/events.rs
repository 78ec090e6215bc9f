//! `gerdt events`, its webhook, and the server's stream.

use super::{fetch_json, format_cutoff, start_dashboard, sum_payouts};
use crate::disputes::{UNREACHED_BLOCKS, create_network};
use crate::support::{TIMEOUT, TestNetwork, wait_until};
use axum::{
    body::Bytes,
    http::{HeaderMap, StatusCode},
};
use gerdt_client::{ClientConfig, files};
use gerdt_devnet::DevnetOptions;
use gerdt_testkit::adversary::WorkerBehavior;
use gerdt_types::Parameters;
use parking_lot::Mutex;
use serde_json::Value;
use std::{fs, process::Stdio, sync::Arc};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpListener,
    time::timeout,
};

const SECRET: &str = "whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYX";

/// The events that a webhook has accepted, and the number of requests that it has refused.
#[derive(Default)]
struct Receiver {
    events: Vec<Value>,
    capacity: usize,
    refusal_count: usize,
}

/// Returns the options that name a webhook, which refuses events beyond its capacity.
async fn start_receiver(network: &TestNetwork, receiver: Arc<Mutex<Receiver>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let routes = axum::Router::new().fallback(async move |headers: HeaderMap, body: Bytes| {
        standardwebhooks::Webhook::new(SECRET).unwrap().verify(&body, &headers).unwrap();
        assert!(headers["user-agent"].as_bytes().starts_with(b"gerdt/"));
        let mut receiver = receiver.lock();
        if receiver.events.len() >= receiver.capacity {
            receiver.refusal_count += 1;
            return (StatusCode::SEE_OTHER, [("location", "/login")]);
        }
        receiver.events.push(serde_json::from_slice(&body).unwrap());
        (StatusCode::NO_CONTENT, [("location", "/")])
    });
    tokio::spawn(axum::serve(listener, routes).into_future());
    fs::write(network.get_file_path("secret"), format!("{SECRET}\n")).unwrap();
    format!("--webhook http://{address}/hook --webhook-secret-file secret")
}

/// Lists the events of batches. A busy machine can add some about the quorum.
async fn list_events(network: &TestNetwork, options: &str) -> Vec<Value> {
    let text = network.run_command(format!("events --json {options}").trim_end()).await;
    select_batch_events(text.lines().map(|line| serde_json::from_str(line).unwrap()))
}

fn select_batch_events(events: impl IntoIterator<Item = Value>) -> Vec<Value> {
    events.into_iter().filter(|event| event["data"]["batch_id"].is_string()).collect()
}

#[tokio::test]
async fn no_event_is_lost_across_a_kill_a_refusing_webhook_or_a_lost_log() {
    let parameters = Parameters { base_game_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let liar = WorkerBehavior { changes_keys: true, ..WorkerBehavior::create_liar(1) };
    let mut network = create_network(parameters, &[liar]).await;
    network.devnet.start_network().await.unwrap();
    let receiver = Arc::new(Mutex::new(Receiver { capacity: 1, ..Default::default() }));
    let webhook = start_receiver(&network, receiver.clone()).await;
    let cutoff = format_cutoff(-3600);
    let options = format!("--cutoff {cutoff} --event-log log");
    let command = format!("events --follow {options} {webhook}");
    let mut sender = network.create_command(&command).spawn().unwrap();
    network.submit_jobs("monday", 2, 1_000_000).await;
    let mut report = network.assert_settles_correctly("monday").await;
    wait_until("the delivery is retried", async || receiver.lock().refusal_count >= 2).await;
    sender.kill().await.unwrap();

    network.submit_jobs("tuesday", 1, 1_000_000).await;
    let tuesday = network.assert_settles_correctly("tuesday").await;
    let events = list_events(&network, &options).await;
    let (last, total) = (events.last().unwrap(), sum_payouts(&tuesday).to_string());
    assert_eq!([&last["type"], &last["data"]["verified"]["value"]], ["batch.settled", &total]);
    report.extend(tuesday);
    let fraud_count = report.iter().filter(|row| row.eliminated_claims > 0).count();
    let count_events = |kind: &str| events.iter().filter(|event| event["type"] == kind).count();
    assert_eq!([count_events("fraud.proven"), count_events("batch.settled")], [fraud_count, 2]);
    assert_eq!(events[0]["type"], "fraud.proven");
    assert!(last["id"].as_str().unwrap().starts_with("batch-settled-1-"), "{last}");

    receiver.lock().capacity = usize::MAX;
    let mut command = network.create_command(&format!("events {options} {webhook}"));
    command.env("SSL_CERT_FILE", "/dev/null").env_remove("SSL_CERT_DIR");
    assert!(command.output().await.unwrap().status.success(), "HTTP needs no root certificate");
    let mut delivered = select_batch_events(std::mem::take(&mut receiver.lock().events));
    delivered.dedup();
    assert!(delivered.ends_with(&events), "{delivered:#?}");
    network.run_command(&format!("events {options} {webhook}")).await;
    assert_eq!(select_batch_events(receiver.lock().events.clone()), [Value::Null; 0]);

    let cursor = events[0]["cursor"].as_str().unwrap();
    assert_eq!(list_events(&network, &format!("{options} --after {cursor}")).await, events[1..]);
    fs::remove_file(network.get_file_path("log")).unwrap();
    let list_ids = |events: &[Value]| {
        std::collections::BTreeSet::from_iter(events.iter().map(|event| event["id"].to_string()))
    };
    assert_eq!(list_ids(&list_events(&network, &options).await), list_ids(&events));
}

#[tokio::test]
async fn a_late_batch_and_an_outage_reach_the_command_and_the_stream() {
    let parameters =
        Parameters { base_window_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let options =
        DevnetOptions { executor_count: 1, watcher_count: 1, parameters, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    network.submit_jobs("night", 1, 100_000).await;
    let cutoff = format_cutoff(16);
    let mut command = network.create_command(&format!("events --follow --cutoff {cutoff}"));
    let mut follower = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut wait_for_line = async |expected: &str| loop {
        let line = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
        if line.contains(expected) {
            break line.split(' ').next().unwrap().to_owned();
        }
    };
    let cursor = wait_for_line("cutoff.at_risk night: 1 of 1 job(s) unsettled").await;
    let is_stopped = |name: &str| ["validator-2", "validator-3"].contains(&name);
    network.devnet.kill_nodes(|node| is_stopped(&node.name)).unwrap();
    wait_for_line("quorum.lost no block follows").await;
    follower.kill().await.unwrap();

    network.devnet.start_nodes(|node| is_stopped(&node.name)).unwrap();
    let (mut server, url) = start_dashboard(&network, &cutoff).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.get(format!("{url}api/events/stream")).header("Last-Event-ID", &cursor);
    let (mut reply, mut text) = (request.send().await.unwrap(), String::new());
    assert_eq!(reply.headers()["x-accel-buffering"], "no");
    while !(text.contains("quorum.restored")
        && text.contains("cutoff.missed")
        && text.ends_with("\n\n"))
    {
        let chunk = timeout(TIMEOUT, reply.chunk()).await.unwrap().unwrap().unwrap();
        text += str::from_utf8(&chunk).unwrap();
    }
    let frames = text.lines().filter_map(|line| line.strip_prefix("data: "));
    let streamed = Vec::from_iter(frames.map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let listed = fetch_json(&url, &format!("events?after={cursor}")).await;
    assert!(listed.as_array().unwrap().starts_with(&streamed), "{text}");
    assert_eq!([text.matches("at_risk").count(), text.matches("cutoff.missed").count()], [0, 1]);
    assert!(text.contains("quorum.lost"), "{text}");

    // A process that has only the log, and no height, also logs an outage.
    server.kill().await.unwrap();
    network.devnet.kill_nodes(|_| true).unwrap();
    let read_log = || {
        let paths = fs::read_dir(network.get_file_path("")).unwrap().map(|row| row.unwrap().path());
        let logs = paths.filter(|path| path.extension().is_some_and(|name| name == "jsonl"));
        logs.map(|path| fs::read_to_string(path).unwrap()).collect::<String>()
    };
    let config: ClientConfig = files::load_config(&network.get_file_path("client.toml")).unwrap();
    let config = ClientConfig { height_file: Some("new.height".into()), ..config };
    files::write_config(&network.get_file_path("client.toml"), &config).unwrap();
    let _follower =
        network.create_command("events --follow").stdout(Stdio::null()).spawn().unwrap();
    wait_until("the log ends with the outage", async || {
        let log = read_log();
        log.rfind("quorum.lost") > log.rfind("quorum.restored")
    })
    .await;
}

#[tokio::test]
async fn a_daily_cutoff_with_a_zone_or_a_date_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for command in ["events", "dashboard"] {
        for cutoff in ["06:00+01:00", "2027-03-01T06:00+01:00", "2027-03-01T06:00"] {
            let arguments = format!("{command} --cutoff {cutoff}");
            let error = crate::support::run_failing_command(directory.path(), &arguments).await;
            assert!(error.contains("without a date or zone"), "{error}");
        }
    }
}
