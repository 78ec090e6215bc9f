//! Validators that crash, hurry, stall, lag or equivocate.

use crate::cluster::{BLOCK_INTERVAL_MS, Cluster, create_genesis, run_cluster};
use gerdt_consensus::{ConsensusHooks, VotingState, simulation::Host};
use gerdt_types::{Genesis, limits::MAX_BLOCK_BYTES};
use std::{sync::Arc, time::Duration};

/// Proposes after this delay and votes at once.
struct FixedDelay(Duration);

impl ConsensusHooks for FixedDelay {
    fn adjust_proposal_delay(&self, _: Duration) -> Duration {
        self.0
    }

    fn adjust_vote_delay(&self, _: Duration) -> Duration {
        Duration::ZERO
    }
}

struct Equivocator;

impl ConsensusHooks for Equivocator {
    fn should_equivocate(&self, _: u64) -> bool {
        true
    }
}

/// Returns the times between the next `block_count` final blocks.
async fn measure_gaps_ms(cluster: &Cluster, block_count: u64) -> Vec<u64> {
    let mut gaps_ms = Vec::new();
    let first_height = cluster.get_max_height();
    for height in first_height..first_height + block_count {
        let start_time = cluster.simulation.get_elapsed_time();
        cluster.wait_until(|| cluster.get_max_height() > height).await;
        gaps_ms.push((cluster.simulation.get_elapsed_time() - start_time).as_millis() as u64);
    }
    gaps_ms
}

async fn measure_mean_gap_ms(cluster: &Cluster) -> u64 {
    measure_gaps_ms(cluster, 1).await;
    measure_gaps_ms(cluster, 30).await.iter().sum::<u64>() / 30
}

#[test]
fn only_a_quorum_can_shorten_the_block_interval() {
    let measure_with = |fast_validator_count| {
        run_cluster(1, create_genesis(4, 1000), async |cluster| {
            for node in &mut cluster.nodes[..fast_validator_count] {
                node.restart_with_hooks(Arc::new(FixedDelay(Duration::ZERO)));
            }
            measure_mean_gap_ms(cluster).await
        })
    };
    assert!(measure_with(2) >= BLOCK_INTERVAL_MS - 3);
    assert!(measure_with(3) < BLOCK_INTERVAL_MS * 3 / 4);
}

#[test]
fn a_stalling_leader_loses_its_turns_and_does_not_raise_the_timeouts() {
    run_cluster(2, create_genesis(4, 1000), async |cluster| {
        cluster.nodes[0].restart_with_hooks(Arc::new(FixedDelay(Duration::from_secs(60))));
        cluster.wait_for_blocks(30).await;
        assert!(cluster.get_chain().iter().all(|header| header.proposer != 0));
        assert_eq!(cluster.nodes[1].get_handle().get_status().timeout_doubling_count, 0);
    });
}

#[test]
fn an_equivocator_and_nobody_else_is_reported_also_after_a_power_loss() {
    run_cluster(3, create_genesis(4, 1000), async |cluster| {
        cluster.nodes[0].restart_with_hooks(Arc::new(Equivocator));
        cluster.wait_until(|| cluster.nodes[1].get_height() >= 10).await;
        for node in &cluster.nodes[1..] {
            let equivocations = node.get_handle().get_status().equivocations;
            let signers = Vec::from_iter(equivocations.iter().map(|value| value.validator));
            assert_eq!(signers, [cluster.genesis.validators.0[0].operator_key]);
        }

        let expected = cluster.nodes[1].get_handle().get_status().equivocations;
        cluster.nodes[..2].iter_mut().for_each(|node| node.host.cut_power());
        cluster.nodes[1].restart();
        cluster.wait_for_blocks(3).await;
        assert_eq!(cluster.nodes[1].get_handle().get_status().equivocations, expected);
    });
}

#[test]
fn hooks_are_refused_outside_a_test_network() {
    let genesis = Genesis { is_test_network: false, ..create_genesis(1, 1000) };
    let message = run_cluster(4, genesis, async |cluster| {
        cluster.nodes[0].restart_with_hooks(Arc::new(Equivocator));
        cluster.wait_for_exit(0).await
    });
    assert_eq!(message, "consensus hooks require a genesis with is_test_network = true");
}

#[test]
fn killing_the_next_f_leaders_delays_a_block_by_at_most_three_seconds() {
    for (block_interval_ms, crash_delay_ms) in
        [(250, 0), (250, 40), (250, 150), (400, 0), (400, 140), (400, 280)]
    {
        let mut genesis = create_genesis(16, 1000);
        genesis.parameters.block_interval_ms = block_interval_ms;
        run_cluster(5, genesis, async |cluster| {
            cluster.wait_for_blocks(3).await;
            cluster.sleep_ms(crash_delay_ms).await;
            for leader in &cluster.nodes[0].get_handle().get_upcoming_leaders(6)[1..] {
                let index = cluster.genesis.validators.find_index(leader).unwrap();
                cluster.nodes[usize::from(index)].host.kill_process();
            }
            let gaps_ms = measure_gaps_ms(cluster, 14).await;
            assert!(gaps_ms.iter().all(|gap_ms| *gap_ms <= 3000), "{gaps_ms:?}");
        });
    }
}

/// Stops the next f leaders of 16 validators, and returns the longest gap between blocks.
fn measure_failover_ms(seed: u64, stop_host: fn(&mut Host)) -> u64 {
    run_cluster(seed, create_genesis(16, 1000), async |cluster| {
        cluster.wait_for_blocks(3).await;
        cluster.sleep_ms(cluster.simulation.sample_range(0..BLOCK_INTERVAL_MS)).await;
        for leader in &cluster.nodes[0].get_handle().get_upcoming_leaders(6)[1..] {
            let index = cluster.genesis.validators.find_index(leader).unwrap();
            stop_host(&mut cluster.nodes[usize::from(index)].host);
        }
        measure_gaps_ms(cluster, 4).await.into_iter().max().unwrap()
    })
}

#[test]
fn killed_leaders_cost_no_timeout_and_frozen_ones_cost_one() {
    for seed in 0..3 {
        let killed_ms = measure_failover_ms(seed, Host::kill_process);
        let frozen_ms = measure_failover_ms(seed, |host| host.freeze_process());
        println!("GAP {killed_ms} {frozen_ms}");
        assert!(killed_ms < 850 && frozen_ms < 2 * 850, "{killed_ms} ms, {frozen_ms} ms");
    }
}

#[test]
fn timeouts_follow_the_disk_latency_without_abandoned_views() {
    run_cluster(10, create_genesis(4, 1000), async |cluster| {
        let set_latency = |latency| {
            cluster.nodes.iter().for_each(|node| node.host.set_extra_sync_latency(latency));
        };
        set_latency(Duration::from_secs(1));
        for _ in 0..3 {
            cluster.wait_for_blocks(1).await;
        }
        // The voting guard allows no block in views 1 and 2.
        let views = Vec::from_iter(cluster.get_chain().iter().map(|header| header.view));
        println!("GAP {views:?} {:?}", cluster.simulation.get_elapsed_time());
        assert!(views[2] <= 6, "{views:?}");

        set_latency(Duration::ZERO);
        cluster.wait_for_blocks(3).await;
        assert_eq!(cluster.nodes[0].get_handle().get_status().timeout_doubling_count, 0);
    });
}

#[test]
fn a_validator_that_cannot_execute_costs_the_others_no_timeout() {
    run_cluster(6, create_genesis(4, 1000), async |cluster| {
        cluster.wait_for_blocks(2).await;
        cluster.nodes[0].application.0.lock().is_syncing = true;
        measure_gaps_ms(cluster, 20).await;
        let lagging_gap_ms = measure_mean_gap_ms(cluster).await;
        cluster.nodes[0].restart();
        measure_gaps_ms(cluster, 10).await;
        let rejoining_gap_ms = measure_mean_gap_ms(cluster).await;

        assert_eq!(cluster.nodes[0].get_handle().get_status().voting, VotingState::CatchingUp);
        for gap_ms in [lagging_gap_ms, rejoining_gap_ms] {
            assert!(
                gap_ms <= BLOCK_INTERVAL_MS * 105 / 100,
                "{lagging_gap_ms}, {rejoining_gap_ms}"
            );
        }
    });
}

#[test]
fn timeouts_grow_until_a_slow_network_finalizes_and_then_recover() {
    run_cluster(7, create_genesis(4, 1000), async |cluster| {
        let set_delay = |delay_ms| {
            for node in &cluster.nodes {
                let delay = (cluster.simulation.clone(), Duration::from_millis(delay_ms));
                node.application.0.lock().verification_delay = Some(delay);
            }
        };
        set_delay(4000);
        cluster.wait_for_blocks(1).await;
        let handle = cluster.nodes[0].get_handle();
        assert_eq!(handle.get_status().timeout_doubling_count, 2);
        set_delay(0);
        cluster.wait_until(|| handle.get_status().timeout_doubling_count == 0).await;
    });
}

#[test]
fn full_blocks_need_no_timeout_on_slow_links_with_f_validators_down() {
    run_cluster(8, create_genesis(13, 1000), async |cluster| {
        // Whole blocks would take 0.84 s to reach the eight running peers.
        for node in &cluster.nodes {
            node.application.0.lock().block_bytes = MAX_BLOCK_BYTES;
            node.host.set_upload_rate(80_000_000);
        }
        cluster.nodes[..4].iter_mut().for_each(|node| node.host.kill_process());
        cluster.wait_for_blocks(10).await;
        let chain = cluster.get_chain();
        assert_eq!(chain[9].view - chain[0].view, 13);
        assert_eq!(cluster.nodes[4].get_handle().get_status().timeout_doubling_count, 0);
    });
}

#[test]
fn a_late_payload_becomes_an_empty_block_only_while_execution_lags() {
    for is_lagging in [false, true] {
        run_cluster(9, create_genesis(4, 1000), async |cluster| {
            let mut state = cluster.nodes[0].application.0.lock().clone();
            state.proposal_delay = Some((cluster.simulation.clone(), Duration::from_secs(3)));
            (state.is_syncing, state.block_bytes) = (is_lagging, 1000);
            *cluster.nodes[0].application.0.lock() = state;
            cluster.wait_until(|| cluster.get_max_height() >= 12).await;

            let headers = Vec::from_iter(
                cluster.get_chain().into_iter().filter(|header| header.proposer == 0),
            );
            assert_eq!(!headers.is_empty(), is_lagging);
            let empty_hash = gerdt_types::compute_transactions_hash(&[]);
            assert!(headers.iter().all(|header| header.transactions_hash == empty_hash));
        });
    }
}
