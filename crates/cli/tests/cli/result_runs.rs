//! Results of jobs that are final without a verifier's commitment (R8, R9).

use crate::disputes::scan_table;
use crate::results::create_options;
use crate::support::{TestNetwork, wait_until};
use gerdt_client::{ClientConfig, Signer, files};
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_types::Registration;
use gerdt_types::tables::{Jobs, Traces};
use gerdt_types::{Action, Amount, Parameters, Role, SecretKey, TraceReference};
use serde_json::{Value, json};

/// Starts a network whose executor has `result_policy`, and whose watcher is registered but dead.
async fn start_without_watcher(parameters: Parameters, result_policy: &str) -> TestNetwork {
    let mut network = TestNetwork::create(DevnetOptions { parameters, ..create_options() }).await;
    network.devnet.set_behavior("executor-0", &json!({ "result_policy": result_policy })).unwrap();
    network.devnet.start_network().await.unwrap();
    network.devnet.kill_nodes(|node| node.role == NodeRole::Watcher).unwrap();
    network
}

async fn create_funded_account(network: &TestNetwork) -> Signer {
    let signer = Signer::from(SecretKey::from_seed([7; 32]));
    let (recipient, amount) = (signer.get_account(), Amount::from_units(11_000));
    let (client, submitter) = (network.devnet.create_client(), network.devnet.load_submitter());
    let transfer = Action::Transfer { recipient, amount };
    client.unwrap().submit_action(&submitter.unwrap(), transfer).await.unwrap();
    signer
}

/// Challenges the only claim from a new account, which then stays silent.
async fn challenge_claim(network: &TestNetwork) {
    let has_claim = async || !scan_table::<Traces>(network).await.is_empty();
    wait_until("the executor has claimed", has_claim).await;
    let client = network.devnet.create_client().unwrap();
    let sybil = create_funded_account(network).await;
    let ((job, _), mut trace) = client.scan_rows::<Traces>(&()).await.unwrap().value.remove(0);
    trace.terminal_state.payout += 1;
    let claim = Action::Claim { job, trace: TraceReference::Full(trace.into()), shards: None };
    client.submit_action(&sybil, claim).await.unwrap();
}

/// Asserts that the job settles without the watcher, which then starts and stores its result.
async fn assert_late_watcher_stores_result(network: &mut TestNetwork) {
    network.assert_settles_correctly("night").await;
    let client = network.devnet.create_client().unwrap();
    let jobs = client.scan_rows::<Jobs>(&()).await.unwrap().value;
    assert_eq!(jobs[0].1.checked_height, None);
    network.devnet.start_nodes(|node| node.role == NodeRole::Watcher).unwrap();
    network.run_command("batch wait night --results").await;
    network.assert_results("shards").await;
    assert_eq!(client.scan_rows::<Jobs>(&()).await.unwrap().value, jobs);
}

#[tokio::test]
async fn a_watcher_stores_a_withheld_result_that_a_replay_made_final_without_it() {
    let parameters =
        Parameters { base_lease_blocks: 30, base_game_blocks: 4, ..Parameters::for_devnet() };
    let mut network = start_without_watcher(parameters, "withhold").await;
    network.submit_results(&[20_000]).await;
    challenge_claim(&network).await;
    assert_late_watcher_stores_result(&mut network).await;
}

#[tokio::test]
async fn a_watcher_replaces_a_bad_encoding_after_the_verification_deadline() {
    let parameters = Parameters { verification_blocks: 20, ..Parameters::for_devnet() };
    let mut network = start_without_watcher(parameters, "corrupt").await;
    network.submit_results(&[20_000]).await;
    assert_late_watcher_stores_result(&mut network).await;
}

#[tokio::test]
async fn a_wait_for_a_withheld_result_fails_without_a_working_verifier() {
    let parameters = Parameters {
        block_interval_ms: 100,
        base_lease_blocks: 2,
        verification_blocks: 20,
        ..Parameters::for_devnet()
    };
    let network = start_without_watcher(parameters, "withhold").await;
    network.submit_results(&[20_000]).await;
    network.run_command("batch submit night.csv --batch-id unverified --no-verifier").await;
    for batch_id in ["unverified", "night"] {
        let message =
            network.run_failing_command(&format!("batch wait {batch_id} --results")).await;
        assert!(message.contains("payouts are final, but only 0 results are stored"), "{message}");
    }
    let details: Value = network.run_json("job show night job-0").await;
    assert_eq!(details["storage"], json!({ "state": "pending", "is_overdue": true }));
    network.assert_results("recomputation").await;
}

#[tokio::test]
async fn a_wait_for_stored_results_ends_although_the_watcher_of_a_second_verifier_is_dead() {
    let parameters = Parameters { verification_blocks: 40, ..Parameters::for_devnet() };
    let network = TestNetwork::start(DevnetOptions { parameters, ..create_options() }).await;
    let submitter = network.devnet.load_submitter().unwrap().get_account();
    let verifier = create_funded_account(&network).await;
    let authorization = Action::AuthorizeSubmitter { submitter, is_authorized: true };
    let (role, slot_count, core_count, machine_version) =
        (Role::Watcher, 1, 1, gerdt_vm::MACHINE_VERSION);
    let registration =
        Action::RegisterWorker(Registration::new(role, slot_count, core_count, machine_version));
    let client = network.devnet.create_client().unwrap();
    for action in [authorization, registration] {
        client.submit_action(&verifier, action).await.unwrap();
    }
    let config_path = network.devnet.get_client_config_path();
    let verifiers = vec![submitter, verifier.get_account()];
    let config = ClientConfig { verifiers, ..ClientConfig::load(&config_path).unwrap() };
    files::write_config(&config_path, &config).unwrap();
    network.submit_results(&[20_000]).await;
    // A wait for the second verifier would last four times the timeout of this call.
    network.wait_until_stored().await;
    network.assert_results("shards").await;
}
