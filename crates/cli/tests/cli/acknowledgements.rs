//! Validators that lose bytes which they have acknowledged, before those are stored (R2, R6, R7).

use crate::disputes::scan_table;
use crate::results::create_options;
use crate::support::{TestNetwork, wait_until};
use gerdt_client::encode_result;
use gerdt_testkit::devnet::{DevnetOptions, NodeRole};
use gerdt_types::storage::{SHARD_UPLOAD_PATH, ShardUpload};
use gerdt_types::tables::{AcknowledgementGroups, DataUploads, Encodings};
use gerdt_types::{Parameters, encode};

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

/// Restarts validator-0 with an empty `directory_name`, and returns its first status of `component`
/// that refers to a current state.
async fn restart_and_get_status(
    network: &mut TestNetwork,
    directory_name: &str,
    component: &str,
) -> String {
    let min_height = network.devnet.create_client().unwrap().fetch_height().await.unwrap();
    network.restart_without_files("validator-0", directory_name);
    let client = network.devnet.create_validator_client("validator-0").unwrap();
    let text = std::cell::RefCell::new(String::new());
    wait_until("validator-0 reports on a current state", async || {
        let Ok(status) = client.fetch_node_status().await else { return false };
        let states = status.get_states();
        text.replace(status.components.get(component).cloned().unwrap_or_default());
        states.shards_height.min(states.data_files_height) >= Some(min_height)
            && text.borrow().contains("missing")
    })
    .await;
    text.take()
}

#[tokio::test]
async fn an_acknowledged_shard_is_missing_while_its_encoding_is_pending() {
    let mut network = start_with_pending_encoding(4, 10_000).await;
    let status = restart_and_get_status(&mut network, "shards", "results").await;
    assert!(status.starts_with("repairing; 0 shards held, 1 missing"), "{status}");
    network.set_min_free_disk("validator-2", 1);
    network.restart_without_files("validator-2", "shards");
    network.devnet.start_nodes(|node| node.role == NodeRole::Executor).unwrap();
    network.wait_for_component("validator-0", "results", "complete; 1 shards held").await;
}

#[tokio::test]
async fn an_acknowledged_shard_is_rebuilt_while_its_encoding_is_pending() {
    let mut network = start_with_pending_encoding(7, 10_000).await;
    let status = restart_and_get_status(&mut network, "shards", "results").await;
    assert!(!status.starts_with("complete; 0 shards held"), "{status}");
    let expected = "complete; 1 shards held, 0 missing, 1 repaired";
    network.wait_for_component("validator-0", "results", expected).await;
    assert_eq!(scan_table::<Encodings>(&network).await[0].1.stored_height, None);
}

#[tokio::test]
async fn an_encoding_that_stays_pending_does_not_keep_the_repair_incomplete() {
    let mut network = start_with_pending_encoding(4, 4).await;
    network.devnet.kill_nodes(|node| node.name == "validator-3").unwrap();
    network.restart_without_files("validator-0", "shards");
    let expected = "complete; 0 shards held, 0 missing, 0 repaired, 0 badly encoded, 1 lost";
    network.wait_for_component("validator-0", "results", expected).await;
}

#[tokio::test]
async fn an_acknowledged_chunk_is_missing_while_its_data_file_is_pending() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = start_without_storage_quorum(options).await;
    let (client, submitter) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    let data = gerdt_vm::SharedData::new(vec![7; 100_000]).unwrap();
    let upload = async {
        loop {
            assert!(client.upload_data(&submitter, &data).await.is_err());
        }
    };
    let has_acknowledgements = async || {
        scan_table::<DataUploads>(&network).await.iter().any(|row| row.1.acknowledgers.len() == 2)
    };
    tokio::select! {
        () = upload => {}
        () = wait_until("2f validators have acknowledged the file", has_acknowledgements) => {}
    }
    network.devnet.kill_nodes(|node| node.name == "validator-1").unwrap();
    let status = restart_and_get_status(&mut network, "data_files", "data files").await;
    assert_eq!(status, "repairing; 1 files, 1 chunks missing");
    network.devnet.start_nodes(|node| node.name == "validator-1").unwrap();
    network.wait_for_component("validator-0", "data files", "complete; 1 files").await;
}

#[tokio::test]
#[should_panic(expected = "known issue wiped-acknowledgements-count")]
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
    assert!(
        encoding.stored_height.is_none() || output.status.success(),
        "known issue wiped-acknowledgements-count: {output:?}"
    );
}
