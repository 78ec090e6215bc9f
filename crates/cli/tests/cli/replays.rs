//! Challenges that only a replay by validators can decide (D4-D7).

use crate::disputes::{UNREACHED_BLOCKS, create_network, list_eliminations, scan_table};
use crate::support::{TestNetwork, wait_until};
use gerdt_testkit::adversary::{
    ClaimPolicy, LiePosition, Strategy, ValidatorBehavior, WorkerBehavior,
};
use gerdt_testkit::bench::disputes::fetch_replay_counters;
use gerdt_testkit::devnet::NodeRole;
use gerdt_types::{Evidence, Parameters, tables::Claims};

const STRIDE: u64 = 1 << 20;
const FALSE_SEGMENT_INDEX: u32 = 9;
const SEGMENT_EVIDENCE: Evidence = Evidence::SegmentReplay { segment_index: FALSE_SEGMENT_INDEX };

/// Returns rules under which only a segment replay ends a dispute. The first replay's committee
/// is validators 0 and 1, and it widens to validator 2.
fn create_segment_rules(base_widening_blocks: u64) -> Parameters {
    Parameters {
        min_stride_steps: STRIDE,
        base_game_blocks: 24,
        base_replay_blocks: UNREACHED_BLOCKS,
        base_widening_blocks,
        ..Parameters::for_devnet()
    }
}

async fn create_lying_network(parameters: Parameters, strategy: Strategy) -> TestNetwork {
    let position = LiePosition::Step(u64::from(FALSE_SEGMENT_INDEX) * STRIDE + 5);
    let liar =
        WorkerBehavior { claim_policy: ClaimPolicy::Lie(position), strategy, ..Default::default() };
    create_network(parameters, &[liar]).await
}

/// Starts `network`, submits one job, and waits until the watcher has challenged the liar.
async fn start_dispute(network: &mut TestNetwork) {
    network.devnet.start_network().await.unwrap();
    let text = "job_id,beneficiary,limit,steps,kernel,result_bytes\njob,policy,250000,12000000,montecarlo,64\n";
    std::fs::write(network.get_file_path("batch.csv"), text).unwrap();
    network.run_command("batch submit batch.csv --batch-id batch").await;
    wait_until("the challenge has landed", async || scan_table::<Claims>(network).await.len() == 2)
        .await;
}

fn kill_workers(network: &mut TestNetwork) {
    network.devnet.kill_nodes(|node| node.role != NodeRole::Validator).unwrap();
}

async fn wait_for_counter(network: &TestNetwork, name: &str, expected: u64) {
    wait_until(&format!("{name} is {expected}"), async || {
        fetch_replay_counters(&network.devnet).await.unwrap().get(name) == Some(&expected)
    })
    .await;
}

async fn assert_liar_loses(network: &TestNetwork, expected: Evidence) {
    network.assert_settles_correctly("batch").await;
    assert_eq!(list_eliminations(network).await, [expected]);
}

#[tokio::test]
async fn right_payout_is_final_on_a_default_devnet_after_every_worker_dies() {
    let mut network = create_lying_network(Parameters::for_devnet(), Strategy::Silent).await;
    start_dispute(&mut network).await;
    kill_workers(&mut network);
    assert_liar_loses(&network, Evidence::JobReplay).await;
}

#[tokio::test]
async fn widened_committee_recomputes_the_start_state_and_outvotes_a_false_attestation() {
    let mut network = create_lying_network(create_segment_rules(8), Strategy::Silent).await;
    let behavior = ValidatorBehavior { falsifies_replays: true, ..Default::default() };
    network.devnet.set_behavior("validator-0", &behavior).unwrap();
    start_dispute(&mut network).await;
    kill_workers(&mut network);
    assert_liar_loses(&network, SEGMENT_EVIDENCE).await;
}

#[tokio::test]
async fn wrong_state_is_rejected_and_the_right_one_is_relayed_after_its_owner_dies() {
    let mut network =
        create_lying_network(create_segment_rules(UNREACHED_BLOCKS), Strategy::Stall).await;
    start_dispute(&mut network).await;
    network.devnet.kill_nodes(|node| node.role == NodeRole::Watcher).unwrap();
    wait_for_counter(&network, "rejected_states", 2).await;

    network.devnet.kill_nodes(|node| node.name == "validator-1").unwrap();
    network.devnet.start_nodes(|node| node.role == NodeRole::Watcher).unwrap();
    wait_for_counter(&network, "supplied_segments", 1).await;

    kill_workers(&mut network);
    network.devnet.start_nodes(|node| node.role == NodeRole::Validator).unwrap();
    assert_liar_loses(&network, SEGMENT_EVIDENCE).await;
    wait_for_counter(&network, "supplied_segments", 2).await;
}
