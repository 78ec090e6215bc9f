//! Validators that lose bytes which they have acknowledged, before those are stored (R2, R6, R13).

use crate::disputes::scan_table;
use crate::results::create_options;
use crate::support::{TestNetwork, wait_until};
use gerdt_client::encode_result;
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_types::storage::{SHARD_UPLOAD_PATH, ShardUpload};
use gerdt_types::tables::{AcknowledgementGroups, Encodings};
use gerdt_types::{Parameters, data::FIRST_DATA_NUMBER, encode};

/// Starts a network in which only the first 2f validators have free space, one below the quorum.
async fn start_without_storage_quorum(options: DevnetOptions) -> TestNetwork {
    let validator_count = options.validator_count;
    let mut network = TestNetwork::create(options).await;
    for index in validator_count / 3 * 2..validator_count {
        network.set_min_free_disk(&format!("validator-{index}"), u32::MAX);
    }
    network.devnet.start_network().await.unwrap();
    network
}

/// Returns a network without running workers, in which 2f validators have acknowledged encoding 0.
async fn start_with_pending_encoding(
    validator_count: usize,
    base_lease_blocks: u64,
) -> TestNetwork {
    let parameters =
        Parameters { block_interval_ms: 100, base_lease_blocks, ..Parameters::for_devnet() };
    let options = DevnetOptions { validator_count, parameters, ..create_options() };
    let mut network = start_without_storage_quorum(options).await;
    network.submit_results_with(&[20_000], " --no-verifier").await;
    network.run_command("batch wait night").await;
    wait_until("2f validators have acknowledged encoding 0", async || {
        let groups = scan_table::<AcknowledgementGroups>(&network).await;
        groups.iter().any(|row| row.1.count_acknowledgements(0) == validator_count / 3 * 2)
    })
    .await;
    network.devnet.kill_nodes(|node| node.role != NodeRole::Validator).unwrap();
    network
}

#[tokio::test]
async fn acknowledgements_of_lost_shards_do_not_make_an_encoding_stored() {
    let mut network = start_with_pending_encoding(4, 4).await;
    network.run_command("result get night job-0 --output result.bin").await;
    let result = std::fs::read(network.get_file_path("result.bin")).unwrap();
    for name in ["validator-0", "validator-1"] {
        network.restart_without_files(name, "shards");
        network.wait_for_component(name, "results", "complete; 0 shards held").await;
    }
    network.set_min_free_disk("validator-2", 1);
    network.restart_without_files("validator-2", "shards");
    let client = network.devnet.create_client().unwrap();
    let encoding = client.get_row::<Encodings>(&0).await.unwrap().value.unwrap();
    let shards = vec![(0, encode_result(&result, encoding.shards).unwrap().remove(2))];
    let body = encode(&ShardUpload { min_height: client.get_height(), shards });
    let url = network.devnet.get_node("validator-2").unwrap().rpc_url.clone().unwrap();
    wait_until("validator-2 accepts its shard", async || {
        client.post_bytes(&url, SHARD_UPLOAD_PATH, body.clone().into(), 0).await.is_ok()
    })
    .await;
    wait_until("the ledger awaits no acknowledgement of validator-2", async || {
        let Ok(groups) = client.scan_rows::<AcknowledgementGroups>(&()).await else { return false };
        groups.value.iter().all(|row| row.1.get_awaited_bits(2) == 0)
    })
    .await;
    let encoding = client.get_row::<Encodings>(&0).await.unwrap().value.unwrap();
    let arguments = "result get night job-0 --output result.bin --no-recompute";
    let output = network.create_command(arguments).output().await.unwrap();
    assert!(encoding.dispersed_height.is_none() || output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_validator_withdraws_a_lost_data_file_before_it_is_complete() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = start_without_storage_quorum(options).await;
    let (client, data) = (
        network.devnet.create_client().unwrap(),
        gerdt_vm::SharedData::new(vec![7; 1000]).unwrap(),
    );
    let signer = network.devnet.load_submitter().unwrap();
    let has_acknowledgements = async |expected_count| {
        let Ok(groups) = client.scan_rows::<AcknowledgementGroups>(&()).await else { return false };
        groups
            .value
            .iter()
            .any(|row| row.1.count_acknowledgements(FIRST_DATA_NUMBER) == expected_count)
    };
    tokio::select! {
        outcome = client.upload_data(&signer, &data) => panic!("the upload ended with {outcome:?}"),
        () = wait_until("2f validators acknowledge the pack", async || has_acknowledgements(2).await) => {}
    }

    for name in ["validator-0", "validator-1"] {
        network.restart_without_files(name, "shards");
        network.wait_for_component(name, "results", "complete").await;
    }
    network.devnet.kill_nodes(|node| node.name == "validator-0").unwrap();
    wait_until("both have withdrawn", async || has_acknowledgements(0).await).await;
}
