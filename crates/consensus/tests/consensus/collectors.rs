//! Validator sets that are large enough to send their votes to collectors.

use crate::cluster::{BLOCK_INTERVAL_MS, Cluster, create_genesis, run_cluster};
use gerdt_consensus::simulation::{Host, VoteRecorder};
use std::sync::Arc;

/// Returns the indexes of the leaders of `view_count` views, from the current one on.
fn list_leaders(cluster: &Cluster, view_count: usize) -> Vec<usize> {
    let leaders = cluster.nodes[0].get_handle().get_upcoming_leaders(view_count);
    let find_index = |leader| usize::from(cluster.genesis.validators.find_index(leader).unwrap());
    leaders.iter().map(find_index).collect()
}

#[test]
fn a_block_costs_one_write_to_each_peer_and_three_to_each_collector() {
    const VALIDATOR_COUNT: u64 = 31;
    const BLOCK_COUNT: u64 = 10;
    run_cluster(1, create_genesis(VALIDATOR_COUNT as u8, 1000), async |cluster| {
        cluster.wait_for_blocks(4).await;
        let count_writes = || cluster.nodes.iter().map(|node| node.host.get_write_count());
        let start_count: u64 = count_writes().sum();
        let duration_ms = cluster.measure_blocks_ms(BLOCK_COUNT).await as u64;
        let write_count =
            (count_writes().sum::<u64>() - start_count) / BLOCK_COUNT / VALIDATOR_COUNT;
        // The rest are the proposal and pings. Four broadcasts and the clocks take 123.
        assert!(write_count <= VALIDATOR_COUNT + 3 * 8 + 6, "{write_count} writes");
        assert!(duration_ms <= BLOCK_COUNT * BLOCK_INTERVAL_MS * 105 / 100, "{duration_ms} ms");
    });
}

/// Stops all collectors of the next view. Returns the time from its block's timestamp to its finality.
fn measure_finality_without_collectors_ms(stop_host: fn(&mut Host)) -> u64 {
    run_cluster(2, create_genesis(25, 1000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        let view = cluster.nodes[0].get_handle().get_status().view + 1;
        for index in &list_leaders(cluster, 10)[2..] {
            stop_host(&mut cluster.nodes[*index].host);
        }
        cluster.wait_until(|| cluster.get_chain().iter().any(|header| header.view >= view)).await;
        // The next eight views have no leader, so only its own votes can have made that block final.
        let header = cluster.get_chain().pop().unwrap();
        assert_eq!(header.view, view);
        cluster.simulation.get_unix_time_ms() - header.timestamp_ms
    })
}

#[test]
fn killed_collectors_cost_no_deferral_and_frozen_ones_cost_two() {
    let killed_ms = measure_finality_without_collectors_ms(Host::kill_process);
    let frozen_ms = measure_finality_without_collectors_ms(|host| host.freeze_process());
    // Each of the two votes would be deferred by 1 to 1.5 intervals.
    assert!(killed_ms < 2 * BLOCK_INTERVAL_MS, "{killed_ms} ms");
    assert!(frozen_ms < killed_ms + 3 * BLOCK_INTERVAL_MS, "{frozen_ms} ms");
}

#[test]
fn every_validator_of_a_bare_quorum_follows_across_epochs_and_a_power_loss() {
    run_cluster(3, create_genesis(13, 5), async |cluster| {
        let recorders = Vec::from_iter(cluster.nodes.iter_mut().map(|node| {
            let recorder = Arc::<VoteRecorder>::default();
            node.restart_with_hooks(recorder.clone());
            recorder
        }));
        cluster.nodes[..4].iter_mut().for_each(|node| node.host.kill_process());
        for _ in 0..3 {
            cluster.wait_for_blocks(6).await;
            cluster.sleep_ms(cluster.simulation.sample_range(0..BLOCK_INTERVAL_MS)).await;
            cluster.nodes[4..].iter_mut().for_each(|node| node.host.cut_power());
            cluster.nodes[4..].iter_mut().for_each(|node| node.restart());
        }
        cluster.wait_for_blocks(3).await;
        assert!(recorders.iter().all(|recorder| recorder.find_conflict().is_none()));
    });
}
