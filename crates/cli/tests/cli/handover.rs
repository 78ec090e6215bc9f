//! Stored results across validator changes (R11).

use crate::results::create_options;
use crate::support::{TestNetwork, wait_until};
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_testkit::adversary::{ValidatorBehavior, WatermarkPolicy};
use gerdt_types::Parameters;
use gerdt_types::tables::{ActiveValidators, Handovers};
use serde_json::{Value, json};
use std::{fs::File, process::Command};

const EPOCH_BLOCKS: u64 = 40;
const REMOVAL: &str = "--remove validator-4 --remove validator-5 --remove validator-6";

impl TestNetwork {
    pub async fn approve_change(&self, validator_indexes: &[usize], options: &str) {
        for index in validator_indexes {
            let key = format!("--operator-key-file nodes/validator-{index}/node.key");
            self.run_command(&format!("validator-set approve change.json {key}{options}")).await;
        }
    }
}

/// Validators 2 and 3 stay, and are down from before the last approval until after two boundaries.
#[tokio::test]
async fn results_survive_the_removal_of_most_of_their_holders() {
    let parameters = Parameters { epoch_length_blocks: EPOCH_BLOCKS, ..Parameters::for_devnet() };
    let options = DevnetOptions { validator_count: 7, parameters, ..create_options() };
    let mut network = TestNetwork::start(options).await;
    let is_delayed = |name: &str| ["validator-2", "validator-3"].contains(&name);
    network.run_command(&format!("validator-set propose {REMOVAL} --output change.json")).await;
    network.approve_change(&[0, 1, 4, 5], "").await;
    network.devnet.kill_nodes(|node| is_delayed(&node.name)).unwrap();
    network.submit_results(&[100_000; 4]).await;
    let client = network.wait_until_stored().await;
    network.devnet.kill_nodes(|node| node.role != NodeRole::Validator).unwrap();
    // One waiver is no quorum, so this only skips the command's own check.
    network.approve_change(&[6], " --allow-data-loss").await;

    let end_height = client.fetch_height().await.unwrap() + 2 * EPOCH_BLOCKS;
    wait_until("two boundaries have passed", async || {
        let Ok(row) = client.get_row::<Handovers>(&()).await else { return false };
        let handover = row.value.expect("the change did not wait for its handover");
        row.height > end_height && handover.confirmed_indexes.len() == 2
    })
    .await;
    let status: Value = network.run_json("validator-set show").await;
    assert_eq!(status["handover_awaits"], json!(["validator-2", "validator-3"]));

    network.devnet.start_nodes(|node| is_delayed(&node.name)).unwrap();
    wait_until("the change is active", async || {
        client.get_row::<ActiveValidators>(&()).await.is_ok_and(|row| row.value.is_some())
    })
    .await;
    let is_stopped = |name: &str| name == "validator-0" || name > "validator-3";
    network.devnet.kill_nodes(|node| is_stopped(&node.name)).unwrap();
    network.assert_results("shards").await;
}

#[tokio::test]
async fn a_validator_on_another_machine_does_not_count_as_a_holder() {
    let network =
        TestNetwork::start(DevnetOptions { validator_count: 7, ..create_options() }).await;
    network
        .run_command(
            "key generate validator --dir moved --name validator-3 --peer-address 127.0.0.1:1 \
             --rpc-url http://127.0.0.1:2 --operator-key-file nodes/validator-3/node.key",
        )
        .await;
    let change = format!("{REMOVAL} --remove validator-3 --add moved/validator.json");
    network.run_command(&format!("validator-set propose {change} --output change.json")).await;
    let approve =
        "validator-set approve change.json --operator-key-file nodes/validator-0/node.key";
    let message = network.run_failing_command(approve).await;
    assert!(
        message.contains("keeps 3 of the current validators, but stored results need 4"),
        "{message}"
    );
}

#[tokio::test]
async fn a_quorum_can_waive_the_handover() {
    let parameters = Parameters { epoch_length_blocks: EPOCH_BLOCKS, ..Parameters::for_devnet() };
    let network = TestNetwork::start(DevnetOptions { parameters, ..create_options() }).await;
    network.submit_results(&[1000]).await;
    let client = network.wait_until_stored().await;
    let change = "--remove validator-1 --remove validator-2 --remove validator-3";
    network.run_command(&format!("validator-set propose {change} --output change.json")).await;
    network.approve_change(&[0, 1, 2], " --allow-data-loss").await;
    wait_until("the change is active", async || {
        client.get_row::<ActiveValidators>(&()).await.is_ok_and(|row| row.value.is_some())
    })
    .await;
}

/// The command reads its proposal after the chain's state, so a FIFO suspends it between the two.
#[tokio::test]
async fn a_surplus_approval_succeeds_if_its_change_becomes_certain_meanwhile() {
    let parameters = Parameters { epoch_length_blocks: 10_000, ..Parameters::for_devnet() };
    let network = TestNetwork::start(DevnetOptions { parameters, ..create_options() }).await;
    network.submit_results(&[1000]).await;
    network.wait_until_stored().await;
    let mut approvals = Vec::new();
    for (name, index) in [("change", 3), ("other", 2)] {
        let propose = format!("validator-set propose --remove validator-{index}");
        network.run_command(&format!("{propose} --output {name}.json")).await;
        let path = network.get_file_path(name);
        assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
        let mut command = network.create_command(&format!(
            "validator-set approve {name} --operator-key-file nodes/validator-3/node.key \
             --allow-data-loss"
        ));
        let output = tokio::spawn(async move { command.output().await.unwrap() });
        let fifo = tokio::task::spawn_blocking(|| File::create(path)).await.unwrap().unwrap();
        approvals.push((name, fifo, output));
    }
    network.approve_change(&[0, 1, 2], " --allow-data-loss").await;
    wait_until("the change is certain", async || {
        let status: Value = network.run_json("validator-set show").await;
        !status["approved"].is_null() && status["handover_awaits"].is_null()
    })
    .await;
    for (name, mut fifo, output) in approvals {
        let mut proposal = File::open(network.get_file_path(&format!("{name}.json"))).unwrap();
        std::io::copy(&mut proposal, &mut fifo).unwrap();
        drop(fifo);
        let output = output.await.unwrap();
        assert_eq!(output.status.success(), name == "change", "{output:?}");
    }
}

/// Validator 2 stays but is down, and validator 1 withholds the watermarks that a quorum then needs.
#[tokio::test]
async fn show_names_the_awaited_lane_and_no_validator_after_a_waiver() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    let behavior =
        ValidatorBehavior { watermark_policy: WatermarkPolicy::Withheld, ..Default::default() };
    network.devnet.set_behavior("validator-1", &behavior).unwrap();
    network.devnet.start_network().await.unwrap();
    network.devnet.kill_nodes(|node| node.name == "validator-2").unwrap();
    let change = "--remove validator-0 --remove validator-1 --remove validator-3";
    network.run_command(&format!("validator-set propose {change} --output change.json")).await;
    network.approve_change(&[0, 1, 3], " --allow-data-loss").await;

    wait_until("the handover awaits no confirmation", async || {
        let status: Value = network.run_json("validator-set show").await;
        status["handover_awaits"] == json!([]) && status["handover_awaited_lane"] == "challenge"
    })
    .await;
    wait_until("the text names only the lane", async || {
        let text = network.run_command("validator-set show").await;
        text.contains("confirmations waived; awaits watermarks of the challenge lane")
    })
    .await;
}

/// After the set has grown from four to five, holders 0 and 4 have the same shard.
#[tokio::test]
async fn holders_of_the_same_shard_count_once() {
    let parameters = Parameters { epoch_length_blocks: EPOCH_BLOCKS, ..Parameters::for_devnet() };
    let network = TestNetwork::start(DevnetOptions { parameters, ..create_options() }).await;
    network.submit_results(&[1000]).await;
    network.wait_until_stored().await;
    let generate = async |name: &str, port: u16| {
        let addresses =
            format!("--peer-address 127.0.0.1:{port} --rpc-url http://127.0.0.1:{port}");
        network
            .run_command(&format!("key generate validator --dir {name} --name {name} {addresses}"))
            .await;
    };
    generate("fifth", 1).await;
    network.change_validators(1, "--add fifth/validator.json").await;
    generate("sixth", 2).await;
    let change = "--remove validator-2 --remove validator-3 --add sixth/validator.json";
    network.run_command(&format!("validator-set propose {change} --output change.json")).await;
    let approve =
        "validator-set approve change.json --operator-key-file nodes/validator-0/node.key";
    let message = network.run_failing_command(approve).await;
    assert!(
        message.contains("too few distinct shards of the results that were stored on 4"),
        "{message}"
    );
}
