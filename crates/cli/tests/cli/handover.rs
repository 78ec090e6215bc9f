//! Stored results across validator changes.

use crate::results::create_options;
use crate::support::TestNetwork;
use gerdt_testkit::devnet::DevnetOptions;
use gerdt_types::Parameters;

const EPOCH_BLOCKS: u64 = 40;
const REMOVAL: &str = "--remove validator-4 --remove validator-5 --remove validator-6";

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
