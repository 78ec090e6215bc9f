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

/// Runs validators with the given clock offsets in hours and partition masks, and expects blocks
/// among those whose mask has the lowest bit.
fn assert_connected_quorum_progresses(seed: u64, nodes: &'static [(i64, u32)]) {
    run_cluster(seed, create_genesis(nodes.len() as u8, 1000), async move |cluster| {
        for (node, (hour_count, _)) in cluster.nodes.iter().zip(nodes) {
            node.host.set_clock_offset_ms(hour_count * HOUR_MS);
        }
        cluster.wait_for_blocks(5).await;
        for (node, &(_, mask)) in cluster.nodes.iter().zip(nodes) {
            node.host.set_partition_mask(mask);
        }
        // The readings of disconnected peers expire.
        cluster.sleep_ms(10_000).await;
        let min_height = cluster.get_max_height() + 3;
        cluster.wait_until(|| cluster.nodes[0].get_height() >= min_height).await;
    });
}

#[test]
fn a_wrong_clock_that_reaches_one_member_of_a_quorum_does_not_halt_it() {
    assert_connected_quorum_progresses(6, &[(0, 0b01), (0, 0b01), (1, 0b11), (1, 0b10)]);
}

#[test]
fn a_quorum_finds_a_common_time_although_no_member_has_it_as_its_median() {
    let nodes = &[
        (-3, 0b011),
        (-2, 0b011),
        (-1, 0b011),
        (0, 0b011),
        (1, 0b101),
        (2, 0b101),
        (3, 0b101),
        (9, 0b010),
        (-9, 0b100),
        (-9, 0b100),
    ];
    assert_connected_quorum_progresses(7, nodes);
}
