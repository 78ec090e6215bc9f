//! Connection setup. Two validators finalize a block only once they are connected.

use crate::cluster::{create_genesis, run_cluster};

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
