//! Steps of the validators' wall clocks.

use crate::cluster::{BLOCK_INTERVAL_MS, Cluster, create_genesis, run_cluster};

const HOUR_MS: i64 = 3_600_000;

/// Asserts that every validator executes blocks at nearly the full rate for ten seconds, and that
/// their timestamps are `expected_offset_ms` ahead of the true time.
async fn assert_progress(cluster: &Cluster, expected_offset_ms: i64) {
    let (start_height, start_ms) =
        (cluster.get_max_height(), cluster.simulation.get_unix_time_ms());
    cluster.sleep_ms(10_000).await;
    for node in &cluster.nodes {
        assert!(node.get_height() >= start_height + 8000 / BLOCK_INTERVAL_MS);
    }
    let start_ms = start_ms.strict_add_signed(expected_offset_ms);
    for header in cluster.get_chain().iter().filter(|header| header.height > start_height + 2) {
        assert!((start_ms..start_ms + 10_000).contains(&header.timestamp_ms), "{header:?}");
    }
}

fn list_reported_offsets_s(cluster: &Cluster) -> Vec<i64> {
    let statuses = cluster.nodes.iter().map(|node| node.get_handle().get_status());
    statuses.map(|status| (status.clock_offset_ms as f64 / 1000.0).round() as i64).collect()
}

#[test]
fn a_wrong_clock_is_reported_and_changes_neither_votes_nor_timestamps() {
    run_cluster(1, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        for offset_ms in [-50_000, 50_000, HOUR_MS, -HOUR_MS, 0] {
            cluster.nodes[0].host.set_clock_offset_ms(offset_ms);
            assert_progress(cluster, 0).await;
            assert_eq!(list_reported_offsets_s(cluster), [offset_ms / 1000, 0, 0, 0]);
        }
    });
}

#[test]
fn a_validator_that_starts_with_a_wrong_clock_completes_a_quorum() {
    run_cluster(2, create_genesis(4, 1000), async |cluster| {
        cluster.nodes[1].host.kill_process();
        for offset_ms in [HOUR_MS, -HOUR_MS] {
            cluster.nodes[0].host.set_clock_offset_ms(offset_ms);
            cluster.nodes[0].restart();
            cluster.wait_for_blocks(10).await;
            let timestamp_ms = cluster.get_chain().last().unwrap().timestamp_ms;
            assert!(timestamp_ms.abs_diff(cluster.simulation.get_unix_time_ms()) < 2000);
        }
    });
}

#[test]
fn timestamps_follow_all_clocks_forward_and_back() {
    run_cluster(3, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        for offset_ms in [HOUR_MS, 0, -HOUR_MS, 0] {
            cluster.nodes.iter().for_each(|node| node.host.set_clock_offset_ms(offset_ms));
            cluster.sleep_ms(4000).await;
            assert_progress(cluster, offset_ms).await;
            assert_eq!(list_reported_offsets_s(cluster), [0; 4]);
        }
    });
}

#[test]
fn blocks_continue_while_no_two_clocks_agree() {
    run_cluster(4, create_genesis(4, 1000), async |cluster| {
        for (hour_count, node) in (0..).zip(&cluster.nodes) {
            node.host.set_clock_offset_ms(hour_count * HOUR_MS);
        }
        cluster.wait_for_blocks(5).await;
        assert_progress(cluster, 2 * HOUR_MS).await;
    });
}

#[test]
fn the_clock_of_a_stopped_validator_does_not_split_the_median_after_a_restart() {
    run_cluster(5, create_genesis(4, 1000), async |cluster| {
        cluster.nodes[2..].iter().for_each(|node| node.host.set_clock_offset_ms(HOUR_MS));
        cluster.wait_for_blocks(10).await;
        cluster.nodes[3].host.kill_process();
        cluster.wait_for_blocks(3).await;
        cluster.nodes[0].restart();
        assert!(cluster.measure_blocks_ms(10).await < 20_000);
        assert_eq!(list_reported_offsets_s(cluster)[..3], [0, 0, HOUR_MS / 1000]);
    });
}
