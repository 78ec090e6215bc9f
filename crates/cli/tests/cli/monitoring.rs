//! Metrics and the alert rules that read them.

use crate::support::{TestNetwork, wait_until};
use gerdt_client::files::{load_genesis, write_genesis};
use gerdt_devnet::DevnetOptions;
use gerdt_testkit::adversary::ValidatorBehavior;
use gerdt_types::Genesis;
use serde_json::{Value, json};
use std::process::{Command, Stdio};
use tokio::io::{AsyncBufReadExt, BufReader};

const RULE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");

pub async fn scrape_metrics(url: &str) -> String {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(url).send().await.unwrap().text().await.unwrap()
}

pub fn find_metrics_url(log: &str) -> Option<&str> {
    log.split(['"', '=', '\n']).find(|text| text.ends_with("/metrics"))
}

/// Returns a running `gerdt monitor` and the URL of its metrics.
async fn start_monitor(network: &TestNetwork) -> (tokio::process::Child, String) {
    let mut command = network.create_command("monitor --listen 127.0.0.1:0 --interval 1");
    let mut monitor = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(monitor.stdout.take().unwrap()).lines();
    (monitor, lines.next_line().await.unwrap().unwrap())
}

/// Runs an independent watcher that selects no job, and returns its metrics.
async fn scrape_independent_watcher(network: &TestNetwork) -> String {
    let owner = network.devnet.load_submitter().unwrap().get_account();
    let mut command =
        network.create_command(&format!("watch --owner {owner} --beneficiary none --config"));
    command.arg(network.devnet.get_node("executor-0").unwrap().get_config_path());
    let mut watcher = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stderr, mut log) = (BufReader::new(watcher.stderr.take().unwrap()), String::new());
    while find_metrics_url(&log).is_none() {
        assert_ne!(stderr.read_line(&mut log).await.unwrap(), 0, "{log}");
    }
    let url = find_metrics_url(&log).unwrap();
    let has_coverage = async || scrape_metrics(url).await.contains("{state=\"missed\"} 0");
    wait_until("the watcher reports its coverage", has_coverage).await;
    scrape_metrics(url).await
}

#[tokio::test]
async fn metrics_show_fraud_and_a_lost_quorum_and_cover_every_alert() {
    let options = DevnetOptions {
        executor_count: 1,
        executor_behaviors: gerdt_testkit::adversary::list_liars(1),
        watcher_count: 1,
        ..Default::default()
    };
    let mut network = TestNetwork::create(options).await;
    let config_path = network.devnet.get_node("executor-0").unwrap().get_config_path();
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(config_path, config + "metrics_address = '127.0.0.1:0'").unwrap();
    network.devnet.start_network().await.unwrap();
    let log =
        std::fs::read_to_string(network.devnet.get_node("executor-0").unwrap().get_log_path())
            .unwrap();
    let worker_url = find_metrics_url(&log).unwrap();
    let (_monitor, url) = start_monitor(&network).await;
    network.submit_jobs("a\"b", 1, 2_000_000).await;
    let expected =
        [("fraud_jobs", 1), ("unsettled_jobs", 0), ("unverified_jobs", 0), ("missing_results", 0)]
            .map(|(name, value)| format!("gerdt_batch_{name}{{batch=\"a\\\"b\"}} {value}"));
    wait_until("the metrics show the settled batch", async || {
        let text = scrape_metrics(&url).await;
        text.contains("\ngerdt_quorum 1") && expected.iter().all(|line| text.contains(line))
    })
    .await;

    let log_path = network.devnet.get_node("executor-0").unwrap().get_log_path();
    wait_until("the worker logs its exclusion", async || {
        std::fs::read_to_string(&log_path).unwrap().contains("a claim of this key was proven wrong")
    })
    .await;
    wait_until("the worker reports its slashed bond", async || {
        let text = scrape_metrics(worker_url).await;
        text.contains("\ngerdt_worker_slots 512")
            && !text.contains("\ngerdt_worker_slashed_cents 0")
    })
    .await;

    let validator_url = network.devnet.get_node("validator-0").unwrap().rpc_url.clone().unwrap();
    let text = scrape_metrics(&url).await
        + &scrape_metrics(&(validator_url + "/metrics")).await
        + &scrape_metrics(worker_url).await
        + &scrape_independent_watcher(&network).await;
    assert!(text.contains("\ngerdt_validator_voting 1"), "{text}");
    let rules = std::fs::read_to_string(format!("{RULE_DIRECTORY}/alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    for name in words.filter(|word| word.starts_with("gerdt_")) {
        assert!(text.contains(&format!("# TYPE {name} gauge")), "{name} is not exported");
    }

    network
        .devnet
        .kill_nodes(|node| ["validator-0", "validator-1"].contains(&&*node.name))
        .unwrap();
    wait_until("the quorum is lost", async || {
        scrape_metrics(&url).await.contains("\ngerdt_quorum 0")
    })
    .await;
}

#[tokio::test]
async fn status_and_metrics_show_that_windows_are_not_closing() {
    let mut options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    options.parameters.block_interval_ms = 100;
    let mut network = TestNetwork::create(options).await;
    let names = ["validator-0", "validator-1"];
    for name in names {
        network.devnet.set_behavior(name, &json!({ "watermark_policy": "withheld" })).unwrap();
    }
    network.devnet.start_network().await.unwrap();
    wait_until("status reports the stall", async || {
        network.run_command("status").await.contains("but windows are not closing")
    })
    .await;
    let (_monitor, url) = start_monitor(&network).await;
    assert!(scrape_metrics(&url).await.contains("gerdt_lane_stalled{lane=\"challenge\"} 1"));

    network.devnet.kill_nodes(|node| names.contains(&&*node.name)).unwrap();
    names.iter().for_each(|name| network.devnet.set_behavior(name, &json!({})).unwrap());
    network.devnet.start_network().await.unwrap();
    wait_until("no lane is stalled", async || {
        network.run_json::<Value>("status").await["stalled_lanes"] == json!([])
    })
    .await;
}

#[tokio::test]
async fn a_new_monitor_covers_an_old_batch_until_retention_after_its_settlement() {
    let mut options = DevnetOptions { executor_count: 1, watcher_count: 0, ..Default::default() };
    (options.parameters.block_interval_ms, options.parameters.retention_blocks) = (100, 100);
    let mut network = TestNetwork::start(options).await;
    network.devnet.kill_nodes(|node| node.name == "executor-0").unwrap();
    submit_job_without_verifier(&network).await;
    let client = network.devnet.create_client().unwrap();
    let height = client.fetch_height().await.unwrap() + 100;
    let is_old = async || client.fetch_height().await.unwrap() > height;
    wait_until("the batch is older than retention_blocks", is_old).await;
    network.devnet.start_nodes(|node| node.name == "executor-0").unwrap();
    network.run_command("batch wait night").await;

    let (_monitor, url) = start_monitor(&network).await;
    let (gauge, text) =
        ("gerdt_batch_unverified_jobs{batch=\"night\"} 1", scrape_metrics(&url).await);
    assert!(text.contains(gauge), "{text}");
    wait_until("the batch expires", async || !scrape_metrics(&url).await.contains(gauge)).await;
}

#[tokio::test]
async fn a_job_without_a_verifier_does_not_await_one() {
    let mut options = DevnetOptions { executor_count: 1, watcher_count: 0, ..Default::default() };
    options.parameters.base_window_blocks = crate::disputes::UNREACHED_BLOCKS;
    let network = TestNetwork::start(options).await;
    submit_job_without_verifier(&network).await;
    wait_until("the job is claimed", async || {
        network.run_json::<Value>("batch report night").await[0]["status"] == "claimed"
    })
    .await;
    let (_monitor, url) = start_monitor(&network).await;
    let text = scrape_metrics(&url).await;
    assert!(text.contains("gerdt_batch_unchecked_jobs{batch=\"night\"} 0"), "{text}");
}

async fn submit_job_without_verifier(network: &TestNetwork) {
    let text = "job_id,beneficiary,limit,steps,result_bytes\na,b,1,100000,0\n";
    std::fs::write(network.get_file_path("night.csv"), text).unwrap();
    network.run_command("batch submit night.csv --batch-id night --no-verifier").await;
}

#[test]
#[ignore = "needs promtool"]
fn alert_rules_fire_on_their_conditions() {
    let mut command = Command::new("promtool");
    command.args(["test", "rules", "alerts.test.yml"]).current_dir(RULE_DIRECTORY);
    assert!(command.status().unwrap().success());
}

#[tokio::test]
async fn metrics_show_the_quorum_of_a_chain_that_is_migrating() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    let path = network.get_file_path("genesis.json");
    write_genesis(&path, &Genesis { protocol_version: 5, ..load_genesis(&path).unwrap() }).unwrap();
    // The migration has about 20 blocks.
    let behavior = ValidatorBehavior { execution_delay_ms: 1500, ..Default::default() };
    for index in 0..4 {
        network.devnet.set_behavior(&format!("validator-{index}"), &behavior).unwrap();
    }
    network.devnet.start_nodes(|_| true).unwrap();
    let (_monitor, url) = start_monitor(&network).await;
    wait_until("the monitor proves blocks, but reads no batch", async || {
        let text = scrape_metrics(&url).await;
        text.contains("\ngerdt_quorum 1") && text.contains("\ngerdt_batches_current 0")
    })
    .await;
}

#[tokio::test]
async fn a_barred_watcher_serves_its_slash_before_it_exits() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    let mut ports = gerdt_devnet::PortAllocator::default();
    let address = format!("127.0.0.1:{}", ports.allocate_port().unwrap());
    let config_path = network.devnet.get_node("watcher-0").unwrap().get_config_path();
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(config_path, format!("metrics_address = '{address}'\n{config}")).unwrap();
    let liar = gerdt_testkit::adversary::WorkerBehavior::create_liar(1);
    network.devnet.set_behavior("watcher-0", &liar).unwrap();
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", 1, 2_000_000).await;
    let url = format!("http://{address}/metrics");
    let has_slash = async || {
        let metrics = scrape_metrics(&url).await;
        let mut values =
            metrics.lines().filter_map(|line| line.strip_prefix("gerdt_worker_slashed_cents "));
        values.any(|value| value != "0")
    };
    wait_until("the metrics show the slash", has_slash).await;
}
