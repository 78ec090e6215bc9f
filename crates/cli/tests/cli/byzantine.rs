//! Batches and transfers on real processes while one of four validators misbehaves or fails.

use crate::support::{TestNetwork, wait_until};
use gerdt_devnet::{Devnet, DevnetOptions, Node, Signal};
use gerdt_testkit::adversary::{
    ReplyPolicy, Strategy, ValidatorBehavior, WatermarkPolicy, WorkerBehavior,
};
use gerdt_types::api::{NodeStatus, STATUS_PATH};
use serde_json::Value;
use std::time::{Duration, Instant};

const FAULTY_VALIDATOR: &str = "validator-0";

/// Waits until the validator `name` serves a state `block_count` blocks above the present one.
async fn wait_for_blocks(devnet: &Devnet, name: &str, block_count: u64) {
    let genesis = devnet.create_client().unwrap().get_genesis().clone();
    let validator_urls = devnet.get_node(name).unwrap().rpc_url.clone().into_iter().collect();
    let options = gerdt_client::ClientOptions {
        validator_urls,
        ..gerdt_client::ClientOptions::from_genesis()
    };
    let client = gerdt_client::Client::new(genesis, options).unwrap();
    let expected = devnet.create_client().unwrap().fetch_height().await.unwrap() + block_count;
    let is_served = async || client.fetch_height().await.is_ok_and(|height| height >= expected);
    wait_until(&format!("{name} serves height {expected}"), is_served).await;
}

/// Settles jobs whose only executor lies and then follows `strategy`.
async fn settle_disputed_jobs(
    strategy: Strategy,
    create_behavior: impl FnOnce(&Devnet) -> ValidatorBehavior,
) {
    let mut options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    if strategy == Strategy::Silent {
        options.parameters.base_game_blocks = 10;
    }
    let mut network = TestNetwork::create(options.clone()).await;
    let devnet = &mut network.devnet;
    let behavior = create_behavior(devnet);
    devnet.set_behavior(FAULTY_VALIDATOR, &behavior).unwrap();
    let liar = WorkerBehavior { strategy, changes_keys: true, ..WorkerBehavior::create_liar(1) };
    devnet.set_behavior("executor-0", &liar).unwrap();
    let start = Instant::now();
    devnet.start_network().await.unwrap();

    // The benchmark fails on any wrong payout, stuck job or slashed honest bond.
    let arguments = "bench night --network . --job-count 2 --min-steps 2000000 --max-steps 4000000 --result-bytes 4096";
    assert_eq!(network.run_json::<Value>(arguments).await["disputed_job_count"], 2);
    let devnet = &network.devnet;
    assert!(devnet.get_manifest().nodes.iter().all(Node::is_running));
    let status_url = devnet.get_node("validator-1").unwrap().rpc_url.clone().unwrap() + STATUS_PATH;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let status: NodeStatus = http.get(status_url).send().await.unwrap().json().await.unwrap();
    let equivocator =
        behavior.equivocates.then_some(devnet.get_node(FAULTY_VALIDATOR).unwrap().account);
    assert_eq!(status.equivocators, equivocator.as_slice());

    // T1: no behaviour makes heights, and so windows, pass faster than the block interval.
    let height = devnet.create_client().unwrap().fetch_height().await.unwrap();
    assert!(
        Duration::from_millis(height * options.parameters.block_interval_ms) <= start.elapsed()
    );
}

#[tokio::test]
async fn a_fast_leader_that_censors_the_watcher_cannot_protect_a_lie() {
    settle_disputed_jobs(Strategy::Play, |devnet| ValidatorBehavior {
        censored_accounts: [devnet.get_node("watcher-0").unwrap().account].into(),
        drained_bit: Some(true),
        proposal_delay_ms: Some(0),
        ..Default::default()
    })
    .await;
}

#[tokio::test]
async fn a_slow_leader_that_holds_moves_clears_bits_and_forges_replies_changes_no_outcome() {
    settle_disputed_jobs(Strategy::Play, |_| ValidatorBehavior {
        move_delay_blocks: Some(8),
        drained_bit: Some(false),
        proposal_delay_ms: Some(800),
        reply_policy: ReplyPolicy::Forged,
        ..Default::default()
    })
    .await;
}

#[tokio::test]
async fn an_equivocator_with_false_replays_and_stale_replies_changes_no_outcome() {
    settle_disputed_jobs(Strategy::Silent, |_| ValidatorBehavior {
        equivocates: true,
        falsifies_replays: true,
        watermark_policy: WatermarkPolicy::Future,
        reply_policy: ReplyPolicy::Stale,
        ..Default::default()
    })
    .await;
}

#[tokio::test]
async fn transfers_survive_a_frozen_validator_and_a_kill_of_all_validators() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    let (directory, devnet) = (network.get_file_path("."), &mut network.devnet);
    let inject_faults = async {
        wait_for_blocks(devnet, FAULTY_VALIDATOR, 8).await;
        // Its sockets stay open, so blocks and transactions for it fill their buffers.
        devnet.get_node(FAULTY_VALIDATOR).unwrap().send_signal(Signal::STOP);
        wait_for_blocks(devnet, "validator-1", 30).await;
        devnet.get_node(FAULTY_VALIDATOR).unwrap().send_signal(Signal::CONT);
        wait_for_blocks(devnet, FAULTY_VALIDATOR, 2).await;

        devnet.kill_nodes(|_| true).unwrap();
        devnet.start_network().await.unwrap();
    };
    let arguments = "bench ledger --network . --rate 2000 --duration 25";
    tokio::join!(crate::support::run_command(&directory, arguments), inject_faults);
}
