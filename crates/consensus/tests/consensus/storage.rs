//! Disk faults, pruning and starting from a synced state.

use crate::cluster::{create_genesis, run_cluster};
use gerdt_consensus::{VotingState, simulation::Host};
use gerdt_types::Genesis;
use std::collections::BTreeSet;

#[test]
fn a_full_disk_stops_only_its_node_which_resumes_with_free_space() {
    check_recovery_from_full_disk(Host::fill_disk);
}

#[test]
fn a_failed_sync_stops_only_its_node_which_resumes_without_the_lost_bytes() {
    check_recovery_from_full_disk(Host::fail_syncs);
}

fn check_recovery_from_full_disk(inject_fault: fn(&Host)) {
    run_cluster(1, create_genesis(4, 1000), async |cluster| {
        for _ in 0..5 {
            cluster.wait_for_blocks(2).await;
            cluster.sleep_ms(cluster.simulation.sample_range(0..250)).await;
            inject_fault(&cluster.nodes[0].host);
            let message = cluster.wait_for_exit(0).await;
            assert!(message.contains("StorageFull") || message.contains("no storage space"));
            cluster.nodes[0].restart();
        }
        cluster.nodes[1].host.kill_process();
        cluster.wait_for_blocks(2).await;
    });
}

#[test]
fn damage_to_any_directory_is_harmless_or_stops_the_node() {
    run_cluster(2, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(6).await;
        let intact_disk = cluster.nodes[0].host.copy_disk();
        let directories = BTreeSet::from_iter(intact_disk.0.keys().map(|path| &path.0));
        let mut stop_count = 0;
        for directory in directories {
            let mut disk = intact_disk.clone();
            for (_, contents) in disk.0.iter_mut().filter(|(path, _)| path.0 == *directory) {
                contents.iter_mut().skip(20).step_by(4096).for_each(|byte| *byte ^= 1);
            }
            // With an empty state, the node must read every stored block.
            cluster.nodes[0].erase_data();
            cluster.nodes[0].host.restore_disk(disk);
            cluster.nodes[0].restart();
            let (node, height) = (&cluster.nodes[0], cluster.get_max_height());
            println!("damaged {directory}");
            cluster.wait_until(|| !node.host.is_running() || node.get_height() >= height).await;
            stop_count += usize::from(!node.host.is_running());
        }
        assert!(stop_count > 0);
    });
}

#[test]
fn the_data_directory_of_another_chain_is_refused() {
    run_cluster(3, create_genesis(1, 1000), async |cluster| {
        cluster.wait_for_blocks(1).await;
        cluster.nodes[0].genesis =
            Genesis { chain_name: "other".into(), ..create_genesis(1, 1000) }.into();
        cluster.nodes[0].restart();
        let expected =
            format!("the data directory holds chain {}", cluster.genesis.compute_chain_id());
        assert!(cluster.wait_for_exit(0).await.starts_with(&expected));
    });
}

#[test]
fn after_pruning_a_validator_rejoins_only_from_a_synced_state() {
    run_cluster(4, create_genesis(4, 100), async |cluster| {
        cluster.wait_for_blocks(2).await;
        cluster.nodes[0].host.kill_process();
        cluster.wait_for_blocks(330).await;
        let disk = cluster.nodes[1].host.copy_disk();
        assert_eq!(disk.0.keys().filter(|path| path.0 == "blocks-values").count(), 1);
        assert!(disk.0.keys().all(|path| path.0 != "votes-1"));

        cluster.nodes[0].restart();
        cluster.sleep_ms(5000).await;
        assert!(cluster.nodes[0].get_height() < 10);
        assert_ne!(cluster.nodes[0].get_handle().get_status().voting, VotingState::Voting);

        cluster.sync_state(0, 1);
        cluster.nodes[1].erase_data();
        cluster.wait_for_blocks(3).await;

        // This time the state is synced before consensus starts.
        cluster.sync_state(1, 2);
        cluster.nodes[1].restart();
        cluster.nodes[2].host.kill_process();
        cluster.wait_for_blocks(3).await;
    });
}

#[test]
fn a_state_sync_may_end_at_any_height_of_an_epoch() {
    run_cluster(5, create_genesis(4, 3), async |cluster| {
        cluster.nodes[3].host.kill_process();
        cluster.wait_for_blocks(15).await;
        for offset in 0..3 {
            cluster.wait_until(|| cluster.nodes[1].get_height() % 3 == offset).await;
            cluster.nodes[0].erase_data();
            cluster.sync_state(0, 1);
            cluster.nodes[0].restart();
            cluster.sleep_ms(cluster.simulation.sample_range(0..1500)).await;
            cluster.nodes[0].host.cut_power();
            cluster.nodes[0].restart();
            cluster.wait_for_blocks(4).await;
        }
    });
}

#[test]
fn a_state_sync_may_skip_a_few_blocks_that_no_peer_holds() {
    run_cluster(6, create_genesis(4, 10_000), async |cluster| {
        cluster.wait_until(|| cluster.nodes[3].get_height() >= 330).await;
        cluster.nodes[3].host.kill_process();
        let synced_height = cluster.nodes[3].get_height() + 7;
        cluster.wait_until(|| cluster.nodes[2].get_height() >= synced_height + 2).await;
        for index in [0, 1] {
            cluster.nodes[index].erase_data();
            cluster.sync_state(index, 2);
        }
        let synced_entries = cluster.nodes[0].application.0.lock().executed.clone();
        cluster.nodes[..2].iter_mut().for_each(|node| node.restart());
        cluster.wait_for_blocks(3).await;

        cluster.nodes[2].host.kill_process();
        cluster.nodes[3].restart();
        cluster.sleep_ms(10_000).await;
        assert!(cluster.nodes[3].get_height() < synced_height, "a peer holds the missing blocks");
        cluster.nodes[3].application.0.lock().executed.extend(synced_entries);
        cluster.wait_for_blocks(3).await;
    });
}
