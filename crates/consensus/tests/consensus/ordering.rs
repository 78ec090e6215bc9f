//! Agreement, pacing, leaders and restarts.

use crate::cluster::{BLOCK_INTERVAL_MS, create_genesis, run_cluster};
use std::collections::BTreeSet;

#[test]
fn blocks_follow_the_interval_and_the_announced_leaders() {
    run_cluster(1, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(4).await;
        let handle = cluster.nodes[0].get_handle();
        assert!(handle.is_caught_up());
        let (first_view, leaders) = (handle.get_status().view, handle.get_upcoming_leaders(21));
        cluster.wait_for_blocks(24).await;

        let chain = cluster.get_chain();
        let headers = &chain[chain.partition_point(|header| header.view < first_view)..][..21];
        let validators = &cluster.genesis.validators.0;
        let proposers = headers.iter().map(|header| &validators[usize::from(header.proposer)]);
        assert_eq!(Vec::from_iter(proposers.map(|info| info.operator_key)), leaders);
        let mean_interval_ms = (headers[20].timestamp_ms - headers[0].timestamp_ms) / 20;
        assert!(mean_interval_ms.abs_diff(BLOCK_INTERVAL_MS + 5) <= 10, "{mean_interval_ms} ms");
    });
}

#[test]
fn equal_seeds_give_equal_chains() {
    let run_seed = |seed| {
        run_cluster(seed, create_genesis(4, 5), async |cluster| {
            cluster.wait_for_blocks(8).await;
            cluster.get_chain()
        })
    };
    assert_eq!(run_seed(1), run_seed(1));
    assert_ne!(run_seed(1), run_seed(2));
}

#[test]
fn each_epoch_has_its_own_leader_order() {
    run_cluster(2, create_genesis(4, 5), async |cluster| {
        cluster.wait_for_blocks(30).await;
        let chain = cluster.get_chain();
        let successions: BTreeSet<_> = (chain.array_windows())
            .filter(|[parent, child]| child.view == parent.view + 1)
            .map(|[parent, child]| (parent.proposer, child.proposer))
            .collect();
        assert!(successions.len() > 4, "one cyclic order has 4 successions: {successions:?}");
        assert!(chain.iter().all(|header| header.epoch == header.height / 5));
    });
}

#[test]
fn a_single_validator_keeps_the_interval() {
    run_cluster(3, create_genesis(1, 10), async |cluster| {
        cluster.wait_for_blocks(25).await;
        assert!(cluster.simulation.get_elapsed_time().as_millis() as u64 >= 25 * BLOCK_INTERVAL_MS);
    });
}

#[test]
fn a_killed_validator_catches_up_across_epochs_and_votes() {
    run_cluster(4, create_genesis(4, 6), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.nodes[0].host.kill_process();
        cluster.wait_for_blocks(20).await;
        cluster.nodes[0].restart();
        cluster.nodes[1].host.kill_process();
        cluster.wait_for_blocks(8).await;
    });
}

#[test]
fn nothing_finalizes_without_a_quorum() {
    run_cluster(5, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.set_partition_masks(&[1, 1, 2, 2]);
        cluster.sleep_ms(1000).await;
        let height = cluster.get_max_height();
        cluster.sleep_ms(20_000).await;
        assert_eq!(cluster.get_max_height(), height);

        cluster.set_partition_masks(&[1; 4]);
        cluster.wait_for_blocks(3).await;
    });
}

#[test]
fn invalid_payloads_are_never_final() {
    run_cluster(6, create_genesis(4, 1000), async |cluster| {
        cluster.nodes[2].application.0.lock().proposes_invalid_blocks = true;
        cluster.wait_for_blocks(12).await;
        assert!(cluster.get_chain().iter().all(|header| header.proposer != 2));
    });
}

#[test]
fn an_execution_error_stops_the_node_with_its_message() {
    run_cluster(7, create_genesis(4, 1000), async |cluster| {
        cluster.nodes[0].application.0.lock().fails_to_execute = true;
        let message = cluster.wait_for_exit(0).await;
        assert_eq!(message, "cannot execute the block at height 1: the state disk is full");
    });
}

#[test]
fn blocks_that_the_application_lost_are_delivered_again() {
    run_cluster(8, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(8).await;
        cluster.nodes[0].host.kill_process();
        cluster.nodes[0].application.0.lock().executed.retain(|height, _| *height < 5);
        cluster.nodes[0].restart();
        cluster.wait_for_blocks(3).await;
    });
}

#[test]
fn all_validators_resume_after_repeated_power_loss() {
    for seed in 0..4 {
        run_cluster(seed, create_genesis(4, 4), async |cluster| {
            for _ in 0..12 {
                cluster.wait_for_blocks(1).await;
                cluster.sleep_ms(cluster.simulation.sample_range(0..500)).await;
                cluster.nodes.iter_mut().for_each(|node| node.host.cut_power());
                cluster.nodes.iter_mut().for_each(|node| node.restart());
            }
            cluster.wait_for_blocks(2).await;
        });
    }
}

#[test]
fn an_incompatible_protocol_version_is_refused() {
    let genesis = gerdt_types::Genesis { protocol_version: 99, ..create_genesis(1, 1000) };
    let message = run_cluster(9, genesis, async |cluster| cluster.wait_for_exit(0).await);
    assert!(message.starts_with("protocol_version is 99, but this binary supports"));
}
