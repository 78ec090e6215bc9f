//! The status during partitions, and the recovery from them and over slow links.

use crate::cluster::{Cluster, create_genesis, run_cluster};
use gerdt_consensus::VotingState;
use gerdt_types::limits::MAX_BLOCK_BYTES;
use std::time::Duration;

#[test]
fn a_disconnected_validator_reports_that_and_keeps_serving() {
    run_cluster(1, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.set_partition_masks(&[1, 2, 2, 2]);
        cluster.sleep_ms(5000).await;
        let handle = cluster.nodes[0].get_handle();
        let expected = "not voting: 1 of 3 required validators are connected";
        assert_eq!(handle.get_status().voting.to_string(), expected);
        assert!(handle.is_caught_up());
        assert_eq!(cluster.nodes[1].get_handle().get_status().voting, VotingState::Voting);

        cluster.set_partition_masks(&[1; 4]);
        cluster.wait_until(|| handle.get_status().voting == VotingState::Voting).await;
    });
}

#[test]
fn a_validator_with_a_stalled_disk_reports_that_it_does_not_vote() {
    run_cluster(1, create_genesis(4, 10_000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.nodes[0].host.set_extra_sync_latency(Duration::from_secs(40));
        cluster.sleep_ms(30_000).await;
        let handle = cluster.nodes[0].get_handle();
        let expected = "not voting: executes no block while its peers finalize; check its disk";
        assert_eq!(handle.get_status().voting.to_string(), expected);
        assert!(handle.is_caught_up());

        // The validators of a halted chain are healthy, and the stalled one is still reported.
        cluster.nodes[3].host.kill_process();
        cluster.sleep_ms(5000).await;
        assert_eq!(handle.get_status().voting.to_string(), expected);
        assert_eq!(cluster.nodes[1].get_handle().get_status().voting, VotingState::Voting);

        cluster.nodes[0].host.set_extra_sync_latency(Duration::ZERO);
        cluster.wait_for_blocks(3).await;
        cluster.wait_until(|| handle.get_status().voting == VotingState::Voting).await;
    });
}

#[test]
fn a_stalled_disk_that_halts_the_chain_is_reported() {
    run_cluster(1, create_genesis(4, 10_000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.nodes[3].host.kill_process();
        cluster.nodes[0].host.set_extra_sync_latency(Duration::from_secs(90));
        let handles = [0, 1].map(|index| cluster.nodes[index].get_handle());
        cluster.sleep_ms(60_000).await;
        // A slow write that completes must not restart the delay of an alert.
        for _ in 0..400 {
            let states = handles.each_ref().map(|handle| handle.get_status().voting);
            assert_eq!(states, [VotingState::DiskTimeout, VotingState::Voting]);
            assert!(handles.iter().all(|handle| handle.is_caught_up()));
            cluster.sleep_ms(1000).await;
        }
        cluster.nodes[0].host.set_extra_sync_latency(Duration::ZERO);
        cluster.wait_until(|| handles[0].get_status().voting == VotingState::Voting).await;
    });
}

#[test]
fn a_validator_that_lags_on_a_slow_disk_is_reported() {
    // At 100 ms it executes a block before every check.
    for latency_ms in [2000, 100] {
        run_cluster(1, create_genesis(4, 10_000), async |cluster| {
            cluster.wait_for_blocks(3).await;
            cluster.nodes[0].host.set_extra_sync_latency(Duration::from_millis(latency_ms));
            let handles = [0, 1].map(|index| cluster.nodes[index].get_handle());
            let mut max_lag = 0;
            for _ in 0..600 {
                cluster.sleep_ms(200).await;
                let status = handles[0].get_status();
                if status.voting == VotingState::Voting {
                    max_lag = max_lag.max(cluster.get_max_height() - status.executed_height);
                }
                assert!(handles[0].is_caught_up());
                assert_eq!(handles[1].get_status().voting, VotingState::Voting);
            }
            assert!(max_lag < 100, "max_lag is {max_lag} at latency_ms {latency_ms}");
        });
    }
}

#[test]
fn a_lagging_validator_votes_again_once_its_disk_is_fast() {
    run_cluster(1, create_genesis(4, 10_000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.nodes[0].host.set_extra_sync_latency(Duration::from_millis(100));
        let handle = cluster.nodes[0].get_handle();
        cluster.wait_until(|| handle.get_status().voting == VotingState::Lagging).await;
        cluster.nodes[0].host.set_extra_sync_latency(Duration::ZERO);
        cluster.wait_until(|| handle.get_status().voting == VotingState::Voting).await;
    });
}

#[test]
fn a_validator_whose_peers_have_pruned_its_epoch_is_not_caught_up() {
    run_cluster(2, create_genesis(4, 100), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.set_partition_masks(&[1, 2, 2, 2]);
        cluster.wait_until(|| cluster.get_max_height() > 330).await;
        cluster.set_partition_masks(&[1; 4]);
        cluster.sleep_ms(5000).await;
        let handle = cluster.nodes[0].get_handle();
        assert_eq!(handle.get_status().voting, VotingState::CatchingUp);
        assert!(!handle.is_caught_up());

        cluster.sync_state(0, 1);
        cluster.wait_until(|| handle.is_caught_up()).await;
    });
}

#[test]
fn timeouts_do_not_outlast_a_partial_partition() {
    for seed in 0..3 {
        run_cluster(seed, create_genesis(4, 10_000), async |cluster| {
            cluster.wait_for_blocks(3).await;
            cluster.nodes[3].host.kill_process();
            cluster.set_partition_masks(&[1, 2, 3]);
            cluster.sleep_ms(400_000 + seed * 20_000).await;
            cluster.set_partition_masks(&[1; 4]);
            let repair_ms = cluster.measure_blocks_ms(20).await;
            cluster.nodes[3].restart();
            cluster.wait_for_blocks(20).await;
            cluster.nodes[0].host.set_extra_sync_latency(Duration::from_secs(90));
            let height = cluster.get_max_height();
            cluster.sleep_ms(10_000).await;
            let block_count = cluster.get_max_height() - height;
            assert!(repair_ms < 15_000 && block_count > 20, "{repair_ms} ms, {block_count} blocks");
        });
    }
}

#[test]
fn timeouts_return_to_normal_within_20_fast_blocks() {
    run_cluster(3, create_genesis(4, 1000), async |cluster| {
        for node in &cluster.nodes {
            let delay = (cluster.simulation.clone(), Duration::from_secs(4));
            node.application.0.lock().verification_delay = Some(delay);
        }
        cluster.wait_for_blocks(1).await;
        let handle = cluster.nodes[0].get_handle();
        assert_eq!(handle.get_status().timeout_doubling_count, 2);
        cluster.wait_for_blocks(12).await;
        assert_eq!(handle.get_status().timeout_doubling_count, 2);
        cluster.nodes.iter().for_each(|node| node.application.0.lock().verification_delay = None);
        cluster.wait_for_blocks(20).await;
        assert_eq!(handle.get_status().timeout_doubling_count, 0);
    });
}

/// Restarts node 0 after it has missed 34 full blocks, with two peers that each send `bits_per_s`.
async fn restart_behind_full_blocks(cluster: &mut Cluster, bits_per_s: u64) {
    cluster.nodes[0].host.kill_process();
    for (block_bytes, block_count) in [(MAX_BLOCK_BYTES, 34), (0, 4)] {
        cluster.nodes.iter().for_each(|node| node.application.0.lock().block_bytes = block_bytes);
        cluster.wait_for_blocks(block_count).await;
    }
    cluster.nodes[1].host.kill_process();
    cluster.nodes.iter().for_each(|node| node.host.set_upload_rate(bits_per_s));
    cluster.nodes[0].restart();
}

#[test]
fn full_blocks_are_fetched_once_over_a_slow_link() {
    run_cluster(4, create_genesis(4, 1000), async |cluster| {
        // The peers need 15 s to send the blocks.
        restart_behind_full_blocks(cluster, 10_000_000).await;
        let duration_ms = cluster.measure_blocks_ms(3).await;
        assert!(duration_ms < 40_000, "{duration_ms} ms");
    });
}

#[test]
fn full_blocks_are_fetched_once_at_2_mbit_per_s() {
    run_cluster(4, create_genesis(4, 1000), async |cluster| {
        // The peers need 150 s to send the blocks.
        restart_behind_full_blocks(cluster, 1_000_000).await;
        let height = cluster.get_max_height();
        let has_blocks = || cluster.nodes[0].get_height() >= height;
        let is_met = cluster.simulation.wait_until(Duration::from_secs(400), has_blocks).await;
        assert!(is_met, "node 0 is at height {}", cluster.nodes[0].get_height());
    });
}

/// Freezes `frozen_count` peers of node 0 as it starts to catch up. Soon a request must time out, and
/// node 0 must have every block.
fn catch_up_beside_frozen_peers(frozen_count: usize) {
    run_cluster(5, create_genesis(4, 1000), async |cluster| {
        cluster.nodes[0].host.kill_process();
        cluster.wait_for_blocks(50).await;
        cluster.nodes[0].restart();
        cluster.sleep_ms(100).await;
        let handle = cluster.nodes[0].get_handle();
        cluster.wait_until(|| handle.get_status().voting == VotingState::CatchingUp).await;
        cluster.nodes[1..=frozen_count].iter().for_each(|node| node.host.freeze_process());
        let start_time = cluster.simulation.get_elapsed_time();
        let timeout_count = handle.get_block_timeout_count();
        cluster.wait_until(|| handle.get_block_timeout_count() > timeout_count).await;
        if frozen_count == 3 {
            assert!(cluster.nodes[0].get_height() < 50);
            cluster.nodes[3].host.kill_process();
            cluster.nodes[3].restart();
        }
        cluster.wait_until(|| cluster.nodes[0].get_height() >= 50).await;
        let duration_ms = (cluster.simulation.get_elapsed_time() - start_time).as_millis();
        assert!(duration_ms < 20_000, "{duration_ms} ms");
    });
}

#[test]
fn block_requests_to_frozen_peers_are_repeated_within_seconds() {
    catch_up_beside_frozen_peers(2);
}

/// With one live peer, its replies to other requests can bring every block before any timeout.
#[test]
fn block_requests_that_no_peer_answered_are_repeated_when_one_returns() {
    catch_up_beside_frozen_peers(3);
}
