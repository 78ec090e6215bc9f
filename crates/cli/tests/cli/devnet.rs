//! `gerdt devnet`, and restarts of its nodes.

use crate::support::*;
use gerdt_devnet::{Devnet, DevnetOptions, Manifest, Node, NodeRole};
use serde_json::Value;
use std::path::Path;

/// Stops detached nodes when a test fails.
struct DevnetGuard<'a>(&'a Path);

impl Drop for DevnetGuard<'_> {
    fn drop(&mut self) {
        let _ = Devnet::open(Path::new(BINARY), self.0)
            .and_then(|mut devnet| devnet.kill_nodes(|_| true));
    }
}

fn read_stored_height(directory: &Path) -> u64 {
    let config = gerdt_client::ClientConfig::load(&directory.join("client.toml")).unwrap();
    config.create_client().unwrap().get_height()
}

#[tokio::test]
async fn commands_and_clients_of_a_test_network_share_their_verified_height() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let (client, directory) = (network.devnet.create_client().unwrap(), network.get_file_path(""));
    let start_height = read_stored_height(&directory);
    assert!(start_height > 0 && client.get_height() == start_height, "{start_height}");
    wait_until("a block follows", async || client.fetch_height().await.unwrap() > start_height)
        .await;
    assert!(read_stored_height(&directory) > start_height);
}

#[tokio::test]
async fn devnet_starts_stops_and_resumes() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let guard = DevnetGuard(directory.path());
    let manifest: Manifest =
        run_json(guard.0, "devnet up --dir . --executors 1 --watchers 1").await;
    assert_eq!(manifest.nodes.iter().filter(|node| node.is_running()).count(), 6);
    assert!(read_stored_height(guard.0) > 0, "the next command may read an earlier state");
    // While the validators listen, another devnet holds a reservation only to probe its port.
    let mut reservations = None;
    wait_until("the ports are reserved", async || {
        reservations = reserve_ports(guard.0).ok();
        reservations.is_some()
    })
    .await;
    let old_height = run_json::<Value>(guard.0, "status").await["height"].as_u64().unwrap();
    assert!(run_failing_command(guard.0, "devnet up --dir .").await.contains("devnet.json exists"));
    assert!(
        run_failing_command(guard.0, "devnet start --dir . node-9")
            .await
            .contains("no node \"node-9\"")
    );

    run_command(guard.0, "devnet down --dir .").await;
    assert!(!manifest.nodes.iter().any(Node::is_running));
    run_command(guard.0, "devnet start --dir . validator-0 validator-1 validator-2 validator-3")
        .await;
    let client = Devnet::open(Path::new(BINARY), guard.0).unwrap().create_client().unwrap();
    wait_until("blocks flow again", async || {
        client.fetch_height().await.is_ok_and(|height| height > old_height + 20)
    })
    .await;
}

#[tokio::test]
async fn a_created_devnet_accepts_a_batch_whichever_nodes_start_first() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let guard = DevnetGuard(directory.path());
    let _reservations = create_devnet(guard.0, "--executors 0 --watchers 1").await;
    run_command(guard.0, "devnet start --dir . watcher-0").await;
    run_command(guard.0, "devnet start --dir .").await;
    std::fs::write(guard.0.join("jobs.csv"), "job_id,beneficiary,limit\na,b,1\n").unwrap();
    wait_until("the batch is accepted", async || {
        let mut command = create_command(guard.0, "batch submit jobs.csv --batch-id night");
        command.output().await.unwrap().status.success()
    })
    .await;
}

#[tokio::test]
async fn batch_survives_killing_every_validator_after_submission() {
    let mut network = TestNetwork::start(DevnetOptions::default()).await;
    network.submit_jobs("night", 6, 1_000_000).await;
    network.devnet.kill_nodes(|node| node.role == NodeRole::Validator).unwrap();
    network.devnet.start_nodes(|_| true).unwrap();
    assert_eq!(network.assert_settles_correctly("night").await.len(), 6);
}
