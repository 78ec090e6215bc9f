//! In a backlog, validators defer the replays of games that have moved recently (D7).

use crate::disputes::{UNREACHED_BLOCKS, create_network, list_eliminations, scan_table};
use crate::support::{TestNetwork, wait_until};
use gerdt_client::Signer;
use gerdt_testkit::adversary::{Strategy, Sybil};
use gerdt_testkit::{bench::disputes::fetch_replay_counters, devnet::NodeRole};
use gerdt_types::tables::{JobSpecs, Jobs, Tasks, Traces};
use gerdt_types::{Action, Amount, Evidence, Height, Parameters, Task, hash_dissection};

const JOB_COUNT: usize = 96;
/// Each of the four validators may start 16 replays before it has a backlog.
const MAX_UNDEFERRED_JOB_COUNT: usize = 4 * 16;
const GAME_BLOCKS: u64 = 160;

/// Returns the height of the earliest inclusion.
async fn submit_actions(network: &TestNetwork, signer: &Signer, actions: Vec<Action>) -> Height {
    let outcomes = network.devnet.create_client().unwrap().submit_actions(signer, actions).await;
    outcomes.into_iter().map(Result::unwrap).min().unwrap()
}

/// Challenges every job, and returns the height of the first challenge.
async fn challenge_jobs(network: &TestNetwork, sybil: &Sybil) -> Height {
    let (recipient, amount) = (sybil.signer.get_account(), Amount::from_units(1_000_000_000));
    let submitter = network.devnet.load_submitter().unwrap();
    submit_actions(network, &submitter, vec![Action::Transfer { recipient, amount }]).await;
    wait_until("every job is claimed", async || {
        scan_table::<Traces>(network).await.len() == JOB_COUNT
    })
    .await;
    let client = network.devnet.create_client().unwrap();
    let challenges = (scan_table::<Traces>(network).await.into_iter())
        .zip(scan_table::<JobSpecs>(network).await)
        .map(|((_, trace), (job, spec))| {
            sybil.create_challenge(client.get_genesis(), job, &spec, &trace)
        });
    submit_actions(network, &sybil.signer, challenges.collect()).await
}

async fn list_selections(network: &TestNetwork) -> Vec<Action> {
    let tasks = scan_table::<Tasks>(network).await.into_iter();
    Vec::from_iter(tasks.filter_map(|((_, job, _), task)| {
        let Task::Select { game, interior_hashes } = task else { return None };
        let dissection_hash = hash_dissection(&interior_hashes);
        Some(Action::Select { job, game, dissection_hash, part_index: 0 })
    }))
}

#[tokio::test]
async fn late_selection_defers_a_replay_until_the_game_has_stopped() {
    let parameters = Parameters {
        base_game_blocks: GAME_BLOCKS,
        base_lease_blocks: UNREACHED_BLOCKS,
        base_replay_blocks: UNREACHED_BLOCKS,
        ..Parameters::for_devnet()
    };
    let mut network = create_network(parameters, &[Default::default()]).await;
    network.devnet.start_network().await.unwrap();
    // Without the verifier's claim every window stays open for the challenges (C6).
    network.devnet.kill_nodes(|node| node.role == NodeRole::Watcher).unwrap();
    network.submit_jobs("batch", JOB_COUNT, 100_000).await;
    let sybil = Sybil::generate(1, Strategy::Silent);
    let challenge_height = challenge_jobs(&network, &sybil).await;

    // The sybil's only move may land in any block of the last quarter of G.
    let client = network.devnet.create_client().unwrap();
    wait_until("three quarters of G have passed and every game awaits a selection", async || {
        client.fetch_height().await.unwrap() >= challenge_height + GAME_BLOCKS * 3 / 4
            && list_selections(&network).await.len() == JOB_COUNT
    })
    .await;
    let selection_height =
        submit_actions(&network, &sybil.signer, list_selections(&network).await).await;
    network.devnet.start_nodes(|node| node.role == NodeRole::Watcher).unwrap();

    network.assert_settles_correctly("batch").await;
    let eliminations = list_eliminations(&network).await;
    assert_eq!(eliminations.len(), JOB_COUNT);
    assert!(!eliminations.iter().any(|evidence| matches!(evidence, Evidence::Step { .. })));
    let early_job_count = (scan_table::<Jobs>(&network).await.iter())
        .filter(|(_, job)| job.last_elimination_height < Some(selection_height + GAME_BLOCKS / 2))
        .count();
    assert!(early_job_count <= MAX_UNDEFERRED_JOB_COUNT, "{early_job_count} jobs ended early");
    let counters = fetch_replay_counters(&network.devnet).await.unwrap();
    assert!(counters.contains_key("deferred_replays"), "{counters:?}");
}
