//! Games between real workers, misbehaving workers, floods and storms.

use crate::support::{TestNetwork, acquire_network_permit, run_json, wait_until};
use gerdt_devnet::{DevnetOptions, NodeRole, Signal};
use gerdt_testkit::adversary::{ClaimPolicy, Strategy, Sybil, WorkerBehavior};
use gerdt_types::game::{
    MAILBOX_PATH, MOVES_PATH, MailboxPage, MailboxQuery, Move, MoveKey, SignedMove, StepAssertion,
};
use gerdt_types::tables::{Claims, JobSpecs, Table, Tasks, Traces, Workers};
use gerdt_types::{
    Action, Amount, Evidence, Hash, JobId, Parameters, SecretKey, TableRow, decode, encode,
};
use gerdt_worker::WorkerRuntime;
use serde_json::Value;
use std::num::NonZeroUsize;

/// Keeps a deadline from expiring during a test.
pub const UNREACHED_BLOCKS: u64 = 100_000;

pub async fn scan_table<T: Table>(network: &TestNetwork) -> Vec<TableRow<T>> {
    network.devnet.create_client().unwrap().scan_rows::<T>(&()).await.unwrap().value
}

/// Returns the evidence of every elimination, and asserts that none hit an honest account (P3).
pub async fn list_eliminations(network: &TestNetwork) -> Vec<Evidence> {
    let nodes = &network.devnet.get_manifest().nodes;
    let mut eliminations = Vec::new();
    for (key, claim) in scan_table::<Claims>(network).await {
        let is_honest =
            nodes.iter().any(|node| node.account == claim.account && node.behavior.is_none());
        assert!(!is_honest || claim.eliminated_by.is_none(), "{key:?}: {claim:?}");
        eliminations.extend(claim.eliminated_by);
    }
    eliminations
}

/// Creates a network with one watcher and one executor per element of `behaviors`.
pub async fn create_network(parameters: Parameters, behaviors: &[WorkerBehavior]) -> TestNetwork {
    let executor_count = behaviors.len();
    let options =
        DevnetOptions { executor_count, watcher_count: 1, parameters, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    for (index, behavior) in behaviors.iter().enumerate() {
        if *behavior != WorkerBehavior::default() {
            network.devnet.set_behavior(&format!("executor-{index}"), behavior).unwrap();
        }
    }
    network
}

#[tokio::test]
async fn both_players_resume_a_game_after_losing_their_disks() {
    let parameters = Parameters {
        base_game_blocks: UNREACHED_BLOCKS,
        dissection_arity: 4,
        ..Parameters::for_devnet()
    };
    let liar = WorkerBehavior::create_liar(1);
    let mut network =
        create_network(parameters, &[WorkerBehavior { move_delay_ms: 500, ..liar }]).await;
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("batch", 1, 2_000_000).await;
    let client = network.devnet.create_client().unwrap();
    let recipient = network.devnet.get_node("executor-0").unwrap().account;
    let url = client.get_validators().list_relays(&recipient)[0].rpc_url.clone();
    wait_until("the watcher has reached the third round", async || {
        let query = encode(&MailboxQuery { recipient, after_sequence: 0, wait_ms: 0 });
        let reply = client.post_bytes(&url, MAILBOX_PATH, query.into(), 1 << 20).await.unwrap();
        let moves = decode::<MailboxPage>(&reply).unwrap().moves;
        moves.iter().any(|signed| signed.content.get_interval().get_step_count() < 200_000)
    })
    .await;

    // A stranger cannot occupy the last round of the watcher's direction.
    let key = MoveKey { job: JobId { batch: 0, index: 0 }, claim: 1, opponent: 0 };
    let assertion = StepAssertion { step: 0, start_hash: Hash([1; 32]), end_hash: Hash([2; 32]) };
    let forged = SignedMove::sign(
        &client.get_chain_id(),
        &SecretKey::generate(),
        key,
        Move::Assertion(assertion),
    );
    let reply = client.post_bytes(&url, MOVES_PATH, encode(&vec![forged]).into(), 1000).await;
    assert!(reply.unwrap_err().to_string().contains("signature"));

    network.devnet.kill_nodes(|node| node.role != NodeRole::Validator).unwrap();
    for name in ["executor-0", "watcher-0"] {
        std::fs::remove_dir_all(&network.devnet.get_node(name).unwrap().data_dir).unwrap();
    }
    network.devnet.start_nodes(|_| true).unwrap();
    // The relays forget every move too.
    network.devnet.kill_nodes(|node| node.role == NodeRole::Validator).unwrap();
    network.devnet.start_network().await.unwrap();
    network.assert_settles_correctly("batch").await;
    let timeline = network.run_command("job show batch job-0").await;
    assert!(timeline.contains("claim 0 signed that step"), "{timeline}");
    assert!(matches!(list_eliminations(&network).await[..], [Evidence::Step { .. }]));
}

#[tokio::test]
async fn batch_settles_among_every_kind_of_adversary() {
    let honest = WorkerBehavior::default();
    let behaviors = [
        honest,
        WorkerBehavior { strategy: Strategy::Stall, ..WorkerBehavior::create_liar(1) },
        WorkerBehavior { strategy: Strategy::Silent, ..WorkerBehavior::create_liar(1) },
        WorkerBehavior { strategy: Strategy::Lose, ..WorkerBehavior::create_liar(2) },
        WorkerBehavior { claim_policy: ClaimPolicy::Hoard, ..honest },
        WorkerBehavior { claim_policy: ClaimPolicy::Copy, ..honest },
        WorkerBehavior { execution_delay_ms: 2000, ..honest },
    ];
    let parameters =
        Parameters { base_game_blocks: 16, base_lease_blocks: 24, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &behaviors).await;
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("batch", 14, 1_000_000).await;
    let rows = network.assert_settles_correctly("batch").await;
    assert!(rows.iter().all(|row| row.verified));
    assert!(!list_eliminations(&network).await.is_empty());
}

#[tokio::test]
async fn right_trace_wins_although_its_defender_loses_on_purpose() {
    let loser = WorkerBehavior { strategy: Strategy::Lose, ..Default::default() };
    let parameters = Parameters {
        base_game_blocks: UNREACHED_BLOCKS,
        base_window_blocks: 40,
        ..Parameters::for_devnet()
    };
    let mut network = create_network(parameters, &[loser]).await;
    network.devnet.start_network().await.unwrap();
    let client = network.devnet.create_client().unwrap();
    let sybil = Sybil::generate(1, Strategy::Lose);
    let transfer = Action::Transfer {
        recipient: sybil.signer.get_account(),
        amount: Amount::from_units(1_000_000),
    };
    client.submit_action(&network.devnet.load_submitter().unwrap(), transfer).await.unwrap();
    network.submit_jobs("batch", 1, 1_000_000).await;
    wait_until("executor and watcher have claimed", async || {
        scan_table::<Claims>(&network).await.len() == 2
    })
    .await;

    let (job, spec) = scan_table::<JobSpecs>(&network).await.remove(0);
    let (_, trace) = scan_table::<Traces>(&network).await.remove(0);
    let challenge = sybil.create_challenge(client.get_genesis(), job, &spec, &trace);
    client.submit_action(&sybil.signer, challenge).await.unwrap();
    tokio::spawn(sybil.play_games(WorkerRuntime::new(
        client,
        Default::default(),
        NonZeroUsize::MIN,
        0,
    )));
    network.assert_settles_correctly("batch").await;
    // The executor's claim falls at one step, which escalates the sybil's challenge (D4).
    assert_eq!(
        list_eliminations(&network).await,
        [Evidence::Step { step: 0 }, Evidence::JobReplay]
    );
}

#[tokio::test]
async fn terminated_executor_finishes_its_leases_and_deregisters() {
    let slow = WorkerBehavior { execution_delay_ms: 3000, ..Default::default() };
    let parameters = Parameters { base_lease_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[slow]).await;
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("batch", 1, 1_000_000).await;
    let executor = network.devnet.get_node("executor-0").unwrap();
    executor.send_signal(Signal::TERM);
    wait_until("the executor has exited", async || !executor.is_running()).await;
    assert!(scan_table::<Workers>(&network).await.iter().all(|row| row.0 != executor.account));
    assert!(scan_table::<Tasks>(&network).await.iter().all(|row| row.0.0 != executor.account));
    network.assert_settles_correctly("batch").await;
}

/// Runs a benchmark with a censor, and returns how many sybils lost at one instruction.
async fn run_attack(arguments: &str, sybil_count: u32) -> u64 {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let arguments = format!(
        "bench {arguments} --sybils {sybil_count} --censors 1 --executors 2 --calm-jobs 20 --ordinary-rate 10"
    );
    let report: Value = run_json(directory.path(), &arguments).await;
    assert_eq!(report["eliminated_claim_count"], sybil_count, "{report}");
    assert_eq!(report["ordinary_calm"]["job_count"], 20, "{report}");
    assert!(report["ordinary_attacked"]["job_count"].as_u64() > Some(0), "{report}");
    report["step_elimination_count"].as_u64().unwrap()
}

#[tokio::test]
async fn playing_flood_loses_at_single_instructions() {
    let arguments =
        format!("flood --steps 60000 --kernel montecarlo --game-blocks {UNREACHED_BLOCKS}");
    assert_eq!(run_attack(&arguments, 20).await, 20);
}

#[tokio::test]
async fn stalling_flood_with_arity_2_loses_by_replay() {
    assert_eq!(
        run_attack("flood --steps 2000000 --strategy stall --arity 2 --game-blocks 12", 20).await,
        0
    );
}

#[tokio::test]
async fn silent_storm_loses_by_replay() {
    let arguments =
        "storm --min-steps 200000 --max-steps 2000000 --strategy silent --game-blocks 8";
    assert_eq!(run_attack(arguments, 20).await, 0);
}

#[tokio::test]
async fn silent_flood_of_64_sybils_is_replayed_without_waiting_for_g() {
    let arguments = format!(
        "flood --steps 2000000 --strategy silent --game-blocks {UNREACHED_BLOCKS} --timeout 120"
    );
    assert_eq!(run_attack(&arguments, 64).await, 0);
}

#[tokio::test]
async fn an_owner_buys_the_replay_of_a_lie_whose_verifier_is_absent() {
    let liar = WorkerBehavior::create_liar(1);
    let mut network = create_network(Parameters::for_devnet(), &[liar]).await;
    network.devnet.start_network().await.unwrap();
    network.devnet.kill_nodes(|node| node.role == NodeRole::Watcher).unwrap();
    network.submit_jobs("batch", 1, 100_000).await;
    wait_until("the liar has claimed", async || !scan_table::<Claims>(&network).await.is_empty())
        .await;

    let quote: Value = network.run_json("job replay batch job-0").await;
    assert_eq!(quote["is_requested"], false);
    let message = network.run_failing_command("job replay batch job-0 --max-price 1").await;
    assert!(message.contains("exceeds --max-price 1.00"), "{message}");
    let command =
        format!("job replay batch job-0 --max-price {}", quote["price"].as_str().unwrap());
    for expected_price in [quote["price"].clone(), "0.00".into()] {
        let reply: Value = network.run_json(&command).await;
        assert_eq!((&reply["price"], &reply["is_requested"]), (&expected_price, &true.into()));
    }
    assert!(network.assert_settles_correctly("batch").await[0].verified);
    assert_eq!(list_eliminations(&network).await, [Evidence::JobReplay]);
}

#[tokio::test]
async fn concurrent_payers_of_one_replay_all_succeed() {
    let liar = WorkerBehavior::create_liar(1);
    let mut network = create_network(Parameters::for_devnet(), &[liar]).await;
    network.devnet.start_network().await.unwrap();
    network.devnet.kill_nodes(|node| node.role == NodeRole::Watcher).unwrap();
    network.submit_jobs("batch", 1, 100_000).await;
    wait_until("the liar has claimed", async || !scan_table::<Claims>(&network).await.is_empty())
        .await;
    let buy_replay = |_| network.run_command("job replay batch job-0 --max-price 1000000");
    futures::future::join_all((0..4).map(buy_replay)).await;
    assert!(network.assert_settles_correctly("batch").await[0].verified);
}
