//! In a backlog, validators defer the replays of games whose players report progress (D7).

use crate::disputes::{UNREACHED_BLOCKS, create_network, list_eliminations, scan_table};
use crate::support::{TestNetwork, wait_until};
use gerdt_client::Signer;
use gerdt_testkit::adversary::{Strategy, Sybil};
use gerdt_testkit::{bench::disputes::fetch_replay_counters, devnet::NodeRole};
use gerdt_types::game::{
    MAX_POSTED_MESSAGE_COUNT, MOVES_PATH, MoveKey, RelayMessage, SignedNotice,
};
use gerdt_types::tables::{JobSpecs, Jobs, Traces};
use gerdt_types::{Action, Amount, Evidence, Height, JobId, Parameters, encode};
use std::time::Duration;

const JOB_COUNT: usize = 96;
/// Each of the four validators may start 16 replays before it has a backlog.
const MAX_UNDEFERRED_JOB_COUNT: usize = 4 * 16;
const GAME_BLOCKS: u64 = 40;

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

/// Tells every validator, for ever, that `sybil` is computing a move on each job.
async fn repeat_notices(network: &TestNetwork, sybil: &Sybil) {
    let client = network.devnet.create_client().unwrap();
    let notices = Vec::from_iter((0..JOB_COUNT as u32).map(|index| {
        let key = MoveKey { job: JobId { batch: 0, index }, claim: 1, opponent: 0 };
        RelayMessage::Notice(SignedNotice::sign(&client.get_chain_id(), &sybil.signer.key, key))
    }));
    loop {
        for validator in &client.get_validators().0 {
            for chunk in notices.chunks(MAX_POSTED_MESSAGE_COUNT) {
                client
                    .post_bytes(&validator.rpc_url, MOVES_PATH, encode(&chunk).into(), 1000)
                    .await
                    .unwrap();
            }
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test]
async fn endless_notices_defer_a_backlog_of_replays_for_a_bounded_time() {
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
    tokio::select! {
        _ = network.assert_settles_correctly("batch") => {}
        () = repeat_notices(&network, &sybil) => {}
    }

    assert_eq!(list_eliminations(&network).await, [Evidence::JobReplay; JOB_COUNT]);
    let early_job_count = (scan_table::<Jobs>(&network).await.iter())
        .filter(|(_, job)| job.last_elimination_height < Some(challenge_height + 3 * GAME_BLOCKS))
        .count();
    assert!(early_job_count <= MAX_UNDEFERRED_JOB_COUNT, "{early_job_count} jobs ended early");
    let counters = fetch_replay_counters(&network.devnet).await.unwrap();
    assert!(counters.contains_key("deferred_replays"), "{counters:?}");
}
