//! Validators that return with an empty, old or damaged data directory.

use crate::support::*;
use gerdt_devnet::{Devnet, DevnetOptions, Node, NodeRole, Signal};
use gerdt_testkit::adversary::{SyncPolicy, ValidatorBehavior};
use gerdt_types::{Parameters, PublicKey, api::NodeStatus, hash_value};
use gerdt_validator::MIN_RETAINED_BLOCK_COUNT;
use serde_json::Value;
use std::{fs, path::Path, process::Command};

const REJOINING: &str = "validator-0";
const FAULTY: &str = "validator-1";
const HONEST: &str = "validator-2";

fn is_rejoining(node: &Node) -> bool {
    node.name == REJOINING
}

/// Returns four validators with fast blocks and short epochs.
fn create_options() -> DevnetOptions {
    let parameters = Parameters {
        block_interval_ms: 25,
        epoch_length_blocks: 100,
        base_lease_blocks: 4000,
        ..Parameters::for_devnet()
    };
    DevnetOptions { executor_count: 1, watcher_count: 1, parameters, ..DevnetOptions::default() }
}

/// Starts a network with a short retention and a state of many chunks.
async fn start_network() -> TestNetwork {
    let accounts = (0..200_000u32).map(|index| PublicKey(hash_value("test account", &index).0));
    TestNetwork::start(DevnetOptions {
        funded_accounts: accounts.collect(),
        retained_block_count: MIN_RETAINED_BLOCK_COUNT,
        ..create_options()
    })
    .await
}

async fn wait_for_status(
    network: &TestNetwork,
    name: &str,
    condition: impl Fn(&NodeStatus) -> bool,
) -> NodeStatus {
    let (client, mut status) = (network.devnet.create_validator_client(name).unwrap(), None);
    wait_until(&format!("{name} has the expected status"), async || {
        assert!(network.devnet.get_node(name).unwrap().is_running(), "{name} has exited");
        status = client.fetch_node_status().await.ok();
        status.as_ref().is_some_and(&condition)
    })
    .await;
    status.unwrap()
}

/// Waits until the running validators have pruned every block that exists now.
async fn wait_for_pruning(network: &TestNetwork) {
    let height = wait_for_status(network, HONEST, |_| true).await.executed_height;
    wait_for_status(network, HONEST, |status| {
        status.executed_height > height + 3 * MIN_RETAINED_BLOCK_COUNT
    })
    .await;
}

/// Starts the rejoining validator, waits until it answers, and returns its account of the sync.
async fn rejoin_by_sync(network: &mut TestNetwork) -> String {
    network.devnet.start_nodes(is_rejoining).unwrap();
    let is_synced = |status: &NodeStatus| {
        status.certified_height.is_some() && !status.components["state_sync"].starts_with("syncing")
    };
    let description =
        wait_for_status(network, REJOINING, is_synced).await.components["state_sync"].clone();
    assert!(description.starts_with("synced to height"), "{description}");
    description
}

fn parse_number_after(text: &str, label: &str) -> u64 {
    text.split(' ').skip_while(|word| *word != label).nth(1).expect(text).parse().unwrap()
}

/// Settles a batch with a quorum that needs the rejoined validator's votes.
async fn assert_rejoined_validator_votes(network: &mut TestNetwork) {
    network.devnet.kill_nodes(|node| node.name == FAULTY).unwrap();
    network.submit_jobs("after", 3, 1_000_000).await;
    assert_eq!(network.assert_settles_correctly("after").await.len(), 3);
}

#[tokio::test]
async fn wiped_validator_syncs_despite_each_kind_of_lying_peer_and_a_kill() {
    let mut network = start_network().await;
    for sync_policy in SyncPolicy::DISHONEST {
        network.devnet.kill_nodes(|node| node.name == FAULTY).unwrap();
        network
            .devnet
            .set_behavior(FAULTY, &ValidatorBehavior { sync_policy, ..Default::default() })
            .unwrap();
        network.devnet.start_nodes(|_| true).unwrap();
        wait_for_pruning(&network).await;
        network.devnet.kill_nodes(is_rejoining).unwrap();
        fs::remove_dir_all(&network.devnet.get_node(REJOINING).unwrap().data_dir).unwrap();

        if sync_policy == SyncPolicy::Stall {
            network.devnet.start_nodes(is_rejoining).unwrap();
            let has_started = |status: &NodeStatus| {
                status.components.get("state_sync").is_some_and(|text| text.starts_with("sync"))
            };
            wait_for_status(&network, REJOINING, has_started).await;
            network.devnet.kill_nodes(is_rejoining).unwrap();
            wait_for_pruning(&network).await;
        }
        rejoin_by_sync(&mut network).await;
    }
    assert_rejoined_validator_votes(&mut network).await;
}

#[tokio::test]
async fn validator_with_an_old_data_directory_reuses_its_rows() {
    let mut network = start_network().await;
    let data_directory = network.devnet.get_node(REJOINING).unwrap().data_dir.clone();
    let backup_directory = network.get_file_path("backup");
    wait_for_status(&network, REJOINING, |status| status.is_voting).await;
    network.devnet.kill_nodes(is_rejoining).unwrap();
    assert!(
        Command::new("cp")
            .arg("-R")
            .args([&data_directory, &backup_directory])
            .status()
            .unwrap()
            .success()
    );
    network.devnet.start_nodes(is_rejoining).unwrap();
    network.submit_jobs("missed", 3, 1_000_000).await;
    let expected_rows = network.assert_settles_correctly("missed").await;
    wait_for_pruning(&network).await;

    network.devnet.kill_nodes(is_rejoining).unwrap();
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&backup_directory, &data_directory).unwrap();
    let description = rejoin_by_sync(&mut network).await;
    let [fetched_mb, total_mb] =
        ["with", "of"].map(|label| parse_number_after(&description, label));
    assert!(fetched_mb < total_mb, "{description}");

    let client = network.devnet.create_validator_client(REJOINING).unwrap();
    let submitter = network.devnet.load_submitter().unwrap().get_account();
    let number = client.find_batch(submitter, "missed").await.unwrap();
    assert_eq!(client.fetch_report(number).await.unwrap().value, expected_rows);
    assert_rejoined_validator_votes(&mut network).await;
}

/// After the restart no validator holds a state that a certificate covers.
#[tokio::test]
async fn halted_and_restarted_chain_resumes_when_a_lagging_validator_returns() {
    let mut network = start_network().await;
    wait_for_status(&network, REJOINING, |status| status.is_voting).await;
    network.devnet.kill_nodes(is_rejoining).unwrap();
    wait_for_pruning(&network).await;
    network.devnet.kill_nodes(|node| node.role == NodeRole::Validator).unwrap();
    network.devnet.start_nodes(|node| node.name != FAULTY).unwrap();
    rejoin_by_sync(&mut network).await;
    assert_rejoined_validator_votes(&mut network).await;
}

/// A validator that has synced holds no earlier block.
#[tokio::test]
async fn validator_with_a_short_lag_syncs_when_no_peer_holds_its_missing_blocks() {
    let options =
        DevnetOptions { retained_block_count: MIN_RETAINED_BLOCK_COUNT, ..create_options() };
    let mut network = TestNetwork::start(options).await;
    wait_for_pruning(&network).await;
    network.devnet.kill_nodes(is_rejoining).unwrap();
    let height = wait_for_status(&network, FAULTY, |_| true).await.executed_height;
    wait_for_status(&network, FAULTY, |status| status.executed_height > height + 35).await;
    for name in [HONEST, "validator-3"] {
        network.devnet.kill_nodes(|node| node.name == name).unwrap();
        fs::remove_dir_all(&network.devnet.get_node(name).unwrap().data_dir).unwrap();
        network.devnet.start_nodes(|node| node.name == name).unwrap();
        wait_for_status(&network, name, |status| status.is_voting).await;
    }
    network.devnet.kill_nodes(|node| node.name == FAULTY).unwrap();
    network.devnet.start_nodes(is_rejoining).unwrap();
    wait_for_status(&network, REJOINING, |status| status.executed_height > height + 100).await;
}

#[tokio::test]
async fn damaged_state_stops_the_validator_and_is_restored_from_peers() {
    let mut network = start_network().await;
    wait_for_pruning(&network).await;
    network.devnet.kill_nodes(is_rejoining).unwrap();
    let data_directory = network.devnet.get_node(REJOINING).unwrap().data_dir.clone();
    let mut bytes = fs::read(data_directory.join("state/log")).unwrap();
    bytes[20] ^= 1;
    fs::write(data_directory.join("state/log"), bytes).unwrap();

    network.devnet.start_nodes(is_rejoining).unwrap();
    let node = network.devnet.get_node(REJOINING).unwrap();
    wait_until("the damaged validator exits", async || !node.is_running()).await;
    let log = node.read_log_tail();
    assert!(log.contains("is corrupt") && log.contains("delete the data directory"), "{log}");
    fs::remove_dir_all(&data_directory).unwrap();
    rejoin_by_sync(&mut network).await;
}

/// The benchmark fails if the returned validator reports a wrong or unsettled job.
#[tokio::test]
async fn rejoin_benchmark_fetches_the_history_under_load_despite_a_liar() {
    let mut network = TestNetwork::create(create_options()).await;
    let setup_arguments = "bench prepare-rejoin --network . --history-mb 20 --history-nights 45 --history-job-count 50";
    network.run_command(setup_arguments).await;
    assert!(network.run_failing_command(setup_arguments).await.contains("expected a new devnet"));
    let directory = network.get_file_path(".");
    let open_devnet = || Devnet::open(Path::new(BINARY), &directory).unwrap();
    let liar_behavior = open_devnet().get_node(FAULTY).unwrap().behavior.clone().unwrap();
    assert_eq!(liar_behavior["sync_policy"], "corrupt");
    network.devnet.set_behavior(FAULTY, &liar_behavior).unwrap();
    network.devnet.start_network().await.unwrap();
    // The benchmark leaves the validator that it has restarted running.
    scopeguard::defer!(open_devnet().kill_nodes(is_rejoining).unwrap());

    let arguments = "bench rejoin --network . --wipe --job-count 2 --min-steps 1000000 \
                     --max-steps 1000000 --result-bytes 4096 --jobs-per-second 3 --reference-duration 2";
    let report: Value = network.run_json(arguments).await;
    let fetched_mb = parse_number_after(report["state_sync"].as_str().unwrap(), "with");
    assert!(fetched_mb >= 20, "{report}");
    assert!(report["shards_complete_s"].as_f64() >= Some(report["rejoin_s"].as_f64().unwrap()));
    assert!(report["block_rate_loss_percent"].is_f64(), "{report}");

    // The archive has an index page, and the validator has repaired what lies below it.
    assert!(report["archive_complete_s"].is_f64(), "{report}");
    let count_pages = |name| {
        fs::read_dir(network.devnet.get_node(name).unwrap().data_dir.join("archive"))
            .unwrap()
            .count()
    };
    assert_eq!(count_pages(REJOINING), count_pages(HONEST));
    let summary: Value = network.run_json("evidence export past-3 --output past.bin").await;
    assert_eq!(
        (&summary["job_count"], &summary["runs"][0]["payment_count"]),
        (&50.into(), &50.into())
    );
}

/// An offer needs f+1 peers and only two are running, so the download has to ask the liar.
#[tokio::test]
async fn corrupt_parts_are_detected_and_fetched_from_the_only_honest_peer() {
    let mut network = TestNetwork::create(create_options()).await;
    network.run_command("bench prepare-rejoin --network . --history-mb 20").await;
    let behavior = ValidatorBehavior { sync_policy: SyncPolicy::Corrupt, ..Default::default() };
    network.devnet.set_behavior(FAULTY, &behavior).unwrap();
    network.devnet.start_network().await.unwrap();
    network.devnet.kill_nodes(is_rejoining).unwrap();
    fs::remove_dir_all(&network.devnet.get_node(REJOINING).unwrap().data_dir).unwrap();
    let pruned_height = 4 * MIN_RETAINED_BLOCK_COUNT;
    wait_for_status(&network, HONEST, |status| status.executed_height > pruned_height).await;
    network.devnet.kill_nodes(|node| node.name == HONEST).unwrap();
    rejoin_by_sync(&mut network).await;
    let log = fs::read_to_string(network.devnet.get_node(REJOINING).unwrap().get_log_path());
    assert!(log.unwrap().contains("a peer sent an invalid part of the state"));
}

#[tokio::test]
async fn download_continues_from_a_newer_state_after_every_peer_drops_its_own() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..create_options() };
    let mut network = TestNetwork::create(options).await;
    network.run_command("bench prepare-rejoin --network . --history-mb 250").await;
    fs::remove_dir_all(&network.devnet.get_node(REJOINING).unwrap().data_dir).unwrap();
    // At its rate limit, the only peer that serves chunks needs six seconds for this history.
    let behavior = ValidatorBehavior { sync_policy: SyncPolicy::Stall, ..Default::default() };
    for name in [FAULTY, "validator-3"] {
        network.devnet.set_behavior(name, &behavior).unwrap();
    }
    network.devnet.start_nodes(|node| !is_rejoining(node)).unwrap();
    wait_for_status(&network, HONEST, |status| status.executed_height > 32).await;
    wait_for_pruning(&network).await;

    network.devnet.start_nodes(is_rejoining).unwrap();
    let has_chunks =
        |text: &String| text.starts_with("syncing") && parse_number_after(text, "peers:") > 0;
    wait_for_status(&network, REJOINING, |status| {
        status.components.get("state_sync").is_some_and(has_chunks)
    })
    .await;
    let node = network.devnet.get_node(REJOINING).unwrap().clone();
    node.send_signal(Signal::STOP);
    network.devnet.kill_nodes(|node| !is_rejoining(node)).unwrap();
    network.devnet.start_nodes(|_| true).unwrap();
    node.send_signal(Signal::CONT);
    rejoin_by_sync(&mut network).await;

    let log = fs::read_to_string(node.get_log_path()).unwrap();
    let (before_install, after_install) = log.split_once("finished a state sync").unwrap();
    assert!(before_install.matches("started a state sync").count() > 1, "{log}");
    assert!(!after_install.lines().next().unwrap().ends_with("reused_bytes=0"), "{log}");
}
