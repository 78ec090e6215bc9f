//! Challenges that only a replay by validators can decide (D4-D7).

use crate::disputes::{UNREACHED_BLOCKS, create_network, list_eliminations, scan_table};
use crate::support::{BINARY, TestNetwork, wait_until};
use gerdt_devnet::{NodeRole, Signal};
use gerdt_engine::Engine;
use gerdt_testkit::adversary::{
    ClaimPolicy, LiePosition, Strategy, ValidatorBehavior, WorkerBehavior,
};
use gerdt_testkit::bench::disputes::fetch_replay_counters;
use gerdt_types::{Evidence, Parameters, tables::Claims};
use gerdt_validator::SubprocessRunner;
use procfs::process::Process;
use rustix::process::{Pid, kill_process};
use std::time::Duration;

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

/// Returns the children of validators that run the translator and have installed their seccomp filter.
fn list_translator_processes(network: &TestNetwork) -> Vec<Process> {
    let nodes = network.devnet.get_manifest().nodes.iter();
    let validators = nodes.filter(|node| node.role == NodeRole::Validator);
    let threads = validators.flat_map(|node| {
        Process::new(node.pid.unwrap() as i32).unwrap().tasks().unwrap().flatten()
    });
    let children = threads.flat_map(|thread| thread.children().unwrap_or_default());
    let is_translator = |process: &Process| {
        process
            .cmdline()
            .is_ok_and(|words| words.ends_with(&["replay".into(), "translator".into()]))
            && process.status().is_ok_and(|status| status.seccomp == Some(2))
    };
    children.flat_map(|pid| Process::new(pid as i32)).filter(is_translator).collect()
}

#[tokio::test]
async fn replays_are_confined_and_survive_every_crash_of_the_translator() {
    let parameters = Parameters { base_game_blocks: 24, ..Parameters::for_devnet() };
    let liar = WorkerBehavior { strategy: Strategy::Silent, ..WorkerBehavior::create_liar(1) };
    let mut network = create_network(parameters, &[liar]).await;
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("batch", 1, 250_000_000).await;
    let crash_translators = async {
        loop {
            for process in list_translator_processes(&network) {
                assert!(process.environ().unwrap_or_default().is_empty());
                for file in process.fd().into_iter().flatten().flatten() {
                    assert!(file.fd <= 2, "{file:?}");
                }
                let _ = kill_process(Pid::from_raw(process.pid).unwrap(), Signal::ABORT);
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        _ = network.assert_settles_correctly("batch") => {}
        () = crash_translators => {}
    }
    let nodes = &network.devnet.get_manifest().nodes;
    assert!(nodes.iter().all(|node| node.is_running()));
    let logs = String::from_iter(
        nodes.iter().flat_map(|node| std::fs::read_to_string(node.get_log_path())),
    );
    assert_eq!(logs.matches("passed its self-test").count(), 4);
    assert!(
        logs.contains("falling back to the interpreter: the replay process ended with signal: 6")
    );
}

#[tokio::test]
async fn runner_starts_only_if_the_interpreter_passes_its_self_test() {
    for (defective_engine, expected) in [(Engine::Translator, true), (Engine::Interpreter, false)] {
        let create_command = move |engine: Engine| {
            let path = if engine == defective_engine { "/bin/false" } else { BINARY };
            let mut command = tokio::process::Command::new(path);
            command.args(["validator", "replay", &engine.to_string()]);
            command
        };
        assert_eq!(SubprocessRunner::new(create_command).await.is_ok(), expected);
    }
}
