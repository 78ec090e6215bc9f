//! Windows during an outage of the ledger (T1, T3).

use crate::disputes::{create_network, list_eliminations, scan_table};
use crate::support::wait_until;
use gerdt_devnet::{NodeRole, Signal};
use gerdt_testkit::adversary::{ValidatorBehavior, WorkerBehavior};
use gerdt_types::{Parameters, tables::Claims};
use std::time::Duration;

const WINDOW_BLOCKS: u64 = 80;

#[tokio::test]
async fn an_outage_longer_than_the_window_and_a_censor_cannot_protect_a_lie() {
    // The window does not wait for the verifier, so only its own length protects the challenge.
    let parameters = Parameters {
        base_window_blocks: WINDOW_BLOCKS,
        verification_blocks: 1,
        ..Parameters::for_devnet()
    };
    let window = Duration::from_millis(WINDOW_BLOCKS * parameters.block_interval_ms);
    let mut network = create_network(parameters, &[WorkerBehavior::create_liar(1)]).await;
    let censor =
        ValidatorBehavior { proposal_delay_ms: Some(0), ..ValidatorBehavior::create_censor() };
    network.devnet.set_behavior("validator-0", &censor).unwrap();
    network.devnet.start_network().await.unwrap();
    let watcher = network.devnet.get_node("watcher-0").unwrap().clone();
    watcher.send_signal(Signal::STOP);
    network.submit_jobs("batch", 1, 1_000_000).await;
    let is_claimed = async || !scan_table::<Claims>(&network).await.is_empty();
    wait_until("the lie is claimed", is_claimed).await;

    let devnet = &mut network.devnet;
    devnet.kill_nodes(|node| node.role == NodeRole::Validator && node.behavior.is_none()).unwrap();
    watcher.send_signal(Signal::CONT);
    tokio::time::sleep(window * 5 / 4).await;
    devnet.start_network().await.unwrap();

    network.assert_settles_correctly("batch").await;
    assert_eq!(list_eliminations(&network).await.len(), 1);
}
