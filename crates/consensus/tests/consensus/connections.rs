//! Connection setup. Two validators finalize a block only once they are connected.

use crate::cluster::{create_genesis, run_cluster};
use commonware_runtime::{Clock, Network};
use std::time::Duration;

/// The limit allows one second for the first block, and one for repeating a dial that came before
/// the peer was listening.
#[test]
fn validators_that_start_together_do_not_refuse_each_other() {
    let first_block_times_ms = Vec::from_iter((0..32).map(|seed| {
        run_cluster(seed, create_genesis(2, 1000), async |cluster| {
            cluster.wait_for_blocks(1).await;
            cluster.simulation.get_elapsed_time().as_millis()
        })
    }));
    assert!(
        first_block_times_ms.iter().all(|time_ms| *time_ms <= 2000),
        "{first_block_times_ms:?}"
    );
}

#[test]
fn a_pair_connects_if_either_address_is_unreachable() {
    for index in 0..2 {
        let mut genesis = create_genesis(2, 1000);
        // No simulated host listens on this port.
        genesis.validators.0[index].peer_address = "127.0.1.0:1".into();
        run_cluster(1, genesis, async |cluster| cluster.wait_for_blocks(60).await);
    }
}

#[test]
fn a_validator_whose_address_drops_packets_connects_by_dialing() {
    for seed in 0..8 {
        run_cluster(seed, create_genesis(2, 1000), async |cluster| {
            cluster.wait_for_blocks(2).await;
            let index = seed as usize % 2;
            cluster.nodes[index].host.drop_inbound_connections();
            cluster.nodes[index].host.kill_process();
            cluster.sleep_ms(cluster.simulation.sample_range(2000..12_000)).await;
            cluster.nodes[index].restart();
            let duration_ms = cluster.measure_blocks_ms(2).await;
            assert!(duration_ms < 20_000, "{duration_ms} ms");
        });
    }
}

#[test]
fn idle_connections_do_not_delay_the_handshake_of_a_peer() {
    run_cluster(1, create_genesis(2, 1000), async |cluster| {
        cluster.wait_for_blocks(2).await;
        cluster.set_partition_masks(&[1, 2]);
        cluster.sleep_ms(3000).await;
        let (mut host, genesis) = (cluster.simulation.create_host(), cluster.genesis.clone());
        host.start_process(|context| async move {
            let mut connections = Vec::new();
            for _ in 0..40 {
                for validator in genesis.validators.0.iter().cycle().take(40) {
                    let address = validator.peer_address.parse().unwrap();
                    connections.push(context.dial(address).await.unwrap());
                }
                context.sleep(Duration::from_millis(10)).await;
            }
            std::future::pending().await
        });
        cluster.sleep_ms(700).await;
        cluster.set_partition_masks(&[1, 1]);
        // The idle connections reach their handshake timeout after 4,300 ms.
        let duration_ms = cluster.measure_blocks_ms(2).await;
        assert!(host.is_running() && duration_ms < 4000, "{duration_ms} ms");
    });
}
