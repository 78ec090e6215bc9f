//! This binary on the files that a release wrote. `generate.sh` and `activate.sh` in
//! `tests/fixtures` describe them.

use crate::support::*;
use gerdt_devnet::NodeRole;
use gerdt_types::{Amount, PROTOCOL_VERSION, tables::Accounts};
use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fs, net::UdpSocket};

#[tokio::test]
async fn chain_that_release_0_1_0_left_in_a_dispute_continues_after_0_3_0() {
    let archive = include_bytes!("../fixtures/devnet-0.1.0-0.3.0.tar.zst");
    assert_chain_continues(archive, "127.71.0.1", 1).await;
}

#[tokio::test]
async fn chain_that_release_0_2_0_left_in_a_dispute_continues_after_0_3_0() {
    let archive = include_bytes!("../fixtures/devnet-0.2.0-0.3.0.tar.zst");
    assert_chain_continues(archive, "127.71.0.2", 2).await;
}

#[tokio::test]
async fn chain_that_release_0_3_0_left_in_a_dispute_continues() {
    let archive = include_bytes!("../fixtures/devnet-0.3.0.tar.zst");
    assert_chain_continues(archive, "127.71.0.3", 3).await;
}

#[tokio::test]
async fn chain_that_release_0_4_0_left_in_a_dispute_continues() {
    let archive = include_bytes!("../fixtures/devnet-0.4.0.tar.zst");
    assert_chain_continues(archive, "127.71.0.4", 4).await;
}

#[tokio::test]
async fn validator_of_a_version_2_chain_names_release_0_3_0_and_changes_no_file() {
    let _lock = lock_addresses("127.71.0.2").await;
    let network = TestNetwork::unpack(include_bytes!("../fixtures/devnet-0.2.0.tar.zst")).await;
    let data_directory = network.get_file_path("nodes/validator-0/data");
    let expected = read_files(&data_directory);
    let message =
        network.run_failing_command("validator run --config nodes/validator-0/config.toml").await;
    assert!(message.contains("protocol version 2") && message.contains("0.3.0"), "{message}");
    assert!(read_files(&data_directory) == expected, "the validator changed its data_dir");
}

/// Returns the contents of every file below `directory`.
fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    };
    paths.flat_map(read_path).collect()
}

/// The genesis fixes the addresses, so concurrent tests use a socket as a lock.
async fn lock_addresses(host: &str) -> UdpSocket {
    let mut lock = None;
    wait_until("the fixture's addresses are free", async || {
        lock = UdpSocket::bind((host, 9000)).ok();
        lock.is_some()
    })
    .await;
    lock.unwrap()
}

/// Starts the devnet in `archive`, whose validators listen on `host`.
async fn assert_chain_continues(archive: &[u8], host: &str, genesis_version: u32) {
    let _lock = lock_addresses(host).await;
    let mut network = TestNetwork::unpack(archive).await;
    let config = gerdt_client::ClientConfig::load(&network.devnet.get_client_config_path());
    let client = config.unwrap().create_client().unwrap();
    let stored_height = client.get_height();
    assert!(stored_height > 0, "the height file was not read");
    assert_eq!(client.get_genesis().protocol_version, genesis_version);

    network.devnet.start_network().await.unwrap();
    let rows = network.assert_settles_correctly("pending").await;
    assert!(
        rows.iter().any(|row| row.eliminated_claims > 0 && row.final_height > Some(stored_height)),
        "{rows:?}"
    );
    assert_settled_batch_is_unchanged(&network).await;
    // The kernel needs machine version 2, for which the workers register after the activation.
    let jobs =
        "job_id,beneficiary,limit,steps,seed,kernel\njob-0,policy-0,1000,1000000,1,inundation\n";
    fs::write(network.get_file_path("new.csv"), jobs).unwrap();
    network.run_command("batch submit new.csv --batch-id new").await;
    network.assert_settles_correctly("new").await;
    for batch_id in ["own", "pending"] {
        network.run_command(&format!("evidence export {batch_id} --output new.bin")).await;
        network.run_command("evidence rerun new.bin job-0 --genesis genesis.json").await;
    }

    for name in ["executor-1", "watcher-0"] {
        let account = network.devnet.get_node(name).unwrap().account;
        let record = client.get_row::<Accounts>(&account).await.unwrap().value.unwrap();
        assert_eq!(record.penalties, Amount::ZERO, "{name}");
    }
    // This binary cannot execute the first blocks of an earlier genesis, and must not need to.
    network.devnet.kill_nodes(|node| node.name == "validator-1").unwrap();
    fs::remove_dir_all(network.get_file_path("nodes/validator-1/data")).unwrap();
    network.devnet.start_nodes(|node| node.name == "validator-1").unwrap();
    for node in network.devnet.list_nodes(NodeRole::Validator) {
        let client = network.devnet.create_validator_client(&node.name).unwrap();
        wait_until("every validator proves the latest protocol version", async || {
            let status = client.fetch_status().await;
            status.is_ok_and(|status| status.protocol_version == PROTOCOL_VERSION)
        })
        .await;
    }
    assert_exported_jobs_are_not_paid_again(&network).await;
}

async fn assert_exported_jobs_are_not_paid_again(network: &TestNetwork) {
    network.run_command("batch submit settled.csv --batch-id again").await;
    network.run_command("batch wait again").await;
    let summary: serde_json::Value =
        network.run_json("payment export again --run-id morning --output again.csv").await;
    let paid_rows = fs::read_to_string(network.get_file_path("payments.csv")).unwrap();
    assert_eq!(summary["duplicate_count"], paid_rows.lines().count() - 1);
    assert_eq!(summary["payment_count"], 0);
}

async fn assert_settled_batch_is_unchanged(network: &TestNetwork) {
    let read_file = |name: &str| fs::read(network.get_file_path(name)).unwrap();
    let report = String::from_utf8(read_file("report.csv")).unwrap();
    for arguments in ["batch report settled", "evidence report evidence.bin --genesis genesis.json"]
    {
        let actual = network.run_command(arguments).await;
        assert_eq!(actual.lines().count(), report.lines().count());
        // Later releases append columns.
        for (line, stored_line) in actual.lines().zip(report.lines()) {
            assert!(format!("{line},").starts_with(&format!("{stored_line},")), "{line}");
        }
    }
    for arguments in ["verify evidence.bin --payments payments.csv", "rerun evidence.bin job-0"] {
        network.run_command(&format!("evidence {arguments} --genesis genesis.json")).await;
    }
    network.run_command("payment export settled --run-id morning --output repeated.csv").await;
    let [mut repeated, stored] =
        ["repeated.csv", "payments.csv"].map(|name| String::from_utf8(read_file(name)).unwrap());
    // Releases before 0.4.0 did not mark a test network's file.
    if !stored.contains(",notice\n") {
        repeated =
            repeated.replace(",notice\n", "\n").replace(",TEST NETWORK - DO NOT PAY\n", "\n");
    }
    assert_eq!(repeated, stored);
    for index in 0..4 {
        let arguments = format!("result get settled job-{index} --no-recompute --output result");
        network.run_command(&arguments).await;
        assert_eq!(read_file("result"), read_file(&format!("job-{index}.result")));
    }
}

#[tokio::test]
async fn commands_refuse_a_small_order_key_before_sending_anything() {
    let (directory, key) = (tempfile::tempdir().unwrap(), "0".repeat(64));
    for command in ["transfer", "authorize-worker", "authorize-submitter"] {
        let arguments = format!("account {command} {key}");
        let message = run_failing_command(directory.path(), &arguments).await;
        assert!(message.contains("is a small-order Ed25519 key"), "{message}");
    }
}
