//! A worker process whose machine version differs from the chain's.

use crate::disputes::{UNREACHED_BLOCKS, create_network, list_eliminations, scan_table};
use crate::support::wait_until;
use gerdt_testkit::adversary::WorkerBehavior;
use gerdt_types::Parameters;
use gerdt_types::tables::{Claims, Tasks};
use gerdt_vm::MACHINE_VERSION;

const EXECUTOR: &str = "executor-0";

#[tokio::test]
async fn executor_restarted_with_another_machine_version_claims_none_of_its_leases() {
    let parameters = Parameters { base_lease_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[WorkerBehavior::default()]).await;
    network.devnet.start_network().await.unwrap();
    network.devnet.kill_nodes(|node| node.name == EXECUTOR).unwrap();
    network.submit_jobs("batch", 3, 1_000_000).await;
    let worker = network.devnet.get_node(EXECUTOR).unwrap().account;
    wait_until("the executor holds every lease", async || {
        scan_table::<Tasks>(&network).await.iter().filter(|row| row.0.0 == worker).count() == 3
    })
    .await;

    // Another version computes other traces, so each claim would cost its bond.
    let machine_version = Some(MACHINE_VERSION + 1);
    let behavior = WorkerBehavior { machine_version, ..WorkerBehavior::create_liar(1) };
    network.devnet.set_behavior(EXECUTOR, &behavior).unwrap();
    network.devnet.start_nodes(|_| true).unwrap();
    let executor = network.devnet.get_node(EXECUTOR).unwrap();
    wait_until("the executor exits", async || !executor.is_running()).await;
    let expected = format!(
        "machine_version is {}, but the chain runs version {MACHINE_VERSION}",
        MACHINE_VERSION + 1
    );
    let log = std::fs::read_to_string(executor.get_log_path()).unwrap();
    assert!(log.contains(&expected), "{log}");
    assert_eq!(scan_table::<Claims>(&network).await, []);

    network.devnet.set_behavior(EXECUTOR, &WorkerBehavior::default()).unwrap();
    network.devnet.start_nodes(|_| true).unwrap();
    network.assert_settles_correctly("batch").await;
    assert_eq!(list_eliminations(&network).await, []);
}
