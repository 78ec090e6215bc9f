//! The dashboard is green only if the night is.

use super::{
    create_dashboard_command, fetch_json, format_cutoff, spawn_dashboard, start_dashboard,
};
use crate::browser::Browser;
use crate::disputes::{UNREACHED_BLOCKS, create_network};
use crate::support::{TestNetwork, wait_until};
use gerdt_devnet::DevnetOptions;
use gerdt_testkit::adversary::WorkerBehavior;
use gerdt_types::Registration;
use gerdt_types::{
    Action, Amount, BatchSpec, JobId, Parameters, Role,
    tables::{Accounts, JobSpecs},
};
use serde_json::Value;
use std::time::Instant;

#[tokio::test]
async fn aborted_and_cancelled_batches_are_incomplete() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    let is_worker = |name: &str| !name.starts_with("validator");
    network.devnet.kill_nodes(|node| is_worker(&node.name)).unwrap();
    network.submit_jobs("aborted", 3, 100_000).await;
    network.run_command("batch abort aborted").await;

    // Only the second job arrives, so the cancellation drops the first and the third.
    let (client, owner) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    let spec = BatchSpec { name: "cancelled".into(), ..client.fetch_batch(0).await.unwrap().spec };
    let job = client.get_row::<JobSpecs>(&JobId { batch: 0, index: 1 }).await.unwrap().value;
    let addition = Action::AddJobs { batch: 1, first_index: 1, jobs: vec![job.unwrap()] };
    for action in [Action::CreateBatch(spec), addition] {
        client.submit_action(&owner, action).await.unwrap();
    }
    network.run_command("batch cancel cancelled").await;
    network.devnet.start_nodes(|node| is_worker(&node.name)).unwrap();
    let is_settled = async || client.fetch_batch(1).await.unwrap().settled_count == 1;
    wait_until("the job settles", is_settled).await;
    let error = network.run_failing_command("batch cancel cancelled").await;
    let settled: Value = network.run_json("batch wait cancelled").await;
    let aborted: Value = network.run_json("batch abort cancelled").await;
    let counts = [&settled["job_count"], &settled["failed_count"], &aborted["claimed_count"]];
    assert_eq!(counts, [1, 0, 1]);
    assert!(error.contains("its 1 job(s)"), "{error}");

    let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    for path in ["batches/0", "batches/1"] {
        let projection = &fetch_json(&url, path).await["projection"];
        assert_eq!(projection["verdict"], "incomplete");
        assert_eq!(projection["finish_s"], Value::Null);
    }
    let overview = fetch_json(&url, "batches/1").await;
    assert_eq!([&overview["job_count"], &overview["settled_count"]], [1, 1]);
    assert_eq!(overview["totals"]["failed"], Value::Null);
    assert_eq!(overview["cancelled_limit"], "500000.00");
}

#[tokio::test]
async fn an_overdue_verifier_without_a_watcher_blocks_a_batch() {
    let parameters = Parameters { base_lease_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let options =
        DevnetOptions { executor_count: 1, watcher_count: 0, parameters, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let (client, owner) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    let role = Role::Watcher;
    let action = Action::RegisterWorker(Registration::new(role, 1, 1, gerdt_vm::MACHINE_VERSION));
    client.submit_action(&owner, action).await.unwrap();
    network.submit_jobs("night", 1, 100_000).await;
    let action = Action::RegisterWorker(Registration::new(role, 0, 1, gerdt_vm::MACHINE_VERSION));
    client.submit_action(&owner, action).await.unwrap();

    let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    wait_until("the missing watcher blocks the batch", async || {
        let overview = fetch_json(&url, "batches/0").await;
        overview["projection"]["verdict"] == "blocked"
            && overview["blockers"].to_string().contains("has no running watcher")
    })
    .await;
    let overview = fetch_json(&url, "batches/0").await;
    let blocker = &overview["blockers"][0];
    assert_eq!(
        [&blocker["party"], &blocker["account"]],
        ["verifier", &owner.get_account().to_string()]
    );
    let deadline_s = blocker["deadline_s"].as_f64().unwrap();
    assert!(deadline_s <= overview["projection"]["cutoff_s"].as_f64().unwrap(), "{overview}");
}

#[tokio::test]
async fn missing_funds_block_a_batch() {
    let parameters = Parameters { base_lease_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let options =
        DevnetOptions { executor_count: 0, watcher_count: 0, parameters, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let (client, owner) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    let [executor, recipient] = [1, 2]
        .map(|seed| gerdt_client::Signer::from(gerdt_types::SecretKey::from_seed([seed; 32])));
    let transfer_funds = async |recipient, amount| {
        client.submit_action(&owner, Action::Transfer { recipient, amount }).await.unwrap()
    };
    transfer_funds(executor.get_account(), Amount::from_units(50)).await;
    for (signer, role) in [(&owner, Role::Watcher), (&executor, Role::Executor)] {
        client
            .submit_action(
                signer,
                Action::RegisterWorker(Registration::new(role, 1, 1, gerdt_vm::MACHINE_VERSION)),
            )
            .await
            .unwrap();
    }
    network.submit_jobs("night", 1, 100_000).await;
    let account = client.get_row::<Accounts>(&owner.get_account()).await.unwrap().value.unwrap();
    transfer_funds(recipient.get_account(), account.balance - Amount::from_units(50)).await;

    let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    let overview = fetch_json(&url, "batches/0").await;
    assert_eq!(overview["projection"]["verdict"], "blocked");
    let blockers = overview["blockers"].to_string();
    assert!(
        blockers.contains("No executor has the funds") && !blockers.contains("Verifier"),
        "{overview}"
    );
}

#[tokio::test]
async fn a_crashed_watcher_blocks_a_batch_under_the_production_rules() {
    let parameters = Parameters { block_interval_ms: 100, ..Parameters::default() };
    let options =
        DevnetOptions { executor_count: 1, watcher_count: 1, parameters, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    network.devnet.kill_nodes(|node| node.name == "watcher-0").unwrap();
    network.submit_jobs("night", 2, 100_000).await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    wait_until("the missing watcher blocks the batch", async || {
        let overview = fetch_json(&url, "batches/0").await;
        let verdict = &overview["projection"]["verdict"];
        assert!(verdict == "unknown" || verdict == "blocked", "{overview}");
        verdict == "blocked" && overview["blockers"].to_string().contains("no running watcher")
    })
    .await;
}

#[tokio::test]
async fn the_age_covers_duplicates_and_a_halt() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    network.submit_jobs("night", 2, 1_000_000).await;
    network.run_command("batch submit night.csv --batch-id copy --retry-of night").await;
    network.run_command("batch wait night").await;
    network.run_command("batch wait copy").await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    let payable = fetch_json(&url, "batches/1").await["payments"]["payable"].take();
    assert_ne!(payable, Value::Null);
    network.run_command("payment export night --run-id morning --output morning.csv").await;
    let export_time = Instant::now();
    wait_until("the copies are duplicates", async || {
        let export_age_s = export_time.elapsed().as_secs_f64();
        let overview = fetch_json(&url, "batches/1").await;
        let is_current = overview["payments"]["duplicate"] == payable;
        assert!(is_current || overview["age_s"].as_f64() > Some(export_age_s - 5.0), "{overview}");
        is_current
    })
    .await;

    network
        .devnet
        .kill_nodes(|node| ["validator-2", "validator-3"].contains(&&*node.name))
        .unwrap();
    wait_until("the age grows", async || {
        fetch_json(&url, "network").await["outage_s"].as_f64() > Some(2.0)
    })
    .await;
    let first_age_s = fetch_json(&url, "network").await["outage_s"].take();
    assert_ne!(fetch_json(&url, "network").await["outage_s"], first_age_s);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn without_validators_the_verdict_is_unknown_and_then_missed() {
    let parameters =
        Parameters { base_window_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let options =
        DevnetOptions { executor_count: 1, watcher_count: 1, parameters, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    network.submit_jobs("1", 2, 100_000).await;
    network.submit_jobs("other", 1, 100_000).await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let browser = Browser::open_page(&format!("{url}#batch=1"), &network.get_file_path("")).await;
    browser.wait_for_text("#verdict", "no estimate yet").await;
    assert!(browser.get_text("#projection").await.starts_with("0 of 2 settled"));

    network.devnet.kill_nodes(|_| true).unwrap();
    browser.wait_for_text("#age .error", "old").await;
    assert_eq!(browser.get_text("#verdict").await, "unknown");
    browser.run_script("body", "const now = Date.now(); Date.now = () => now + 7200e3").await;
    browser.wait_for_text("#verdict", "cut-off missed").await;
}

#[tokio::test]
async fn an_unverified_failure_is_blocked_while_held_and_failed_once_released() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let text = "job_id,beneficiary,limit,step_limit,input\nshort,policy,5,100,9.5 1000 10\n";
    std::fs::write(network.get_file_path("night.csv"), text).unwrap();
    let program = include_bytes!("../../../../../guests/elf/flood.elf");
    std::fs::write(network.get_file_path("flood.elf"), program).unwrap();
    network
        .run_command(
            "batch submit night.csv --program flood.elf --batch-id night --no-verifier --no-data",
        )
        .await;
    let client = network.devnet.create_client().unwrap();
    let is_settled = async || client.fetch_batch(0).await.unwrap().settled_count == 1;
    wait_until("the job settles", is_settled).await;
    for (decision, expected) in [("hold", "blocked"), ("release --unverified", "jobs_failed")] {
        network.run_command(&format!("payment {decision} night short")).await;
        let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
        assert_eq!(fetch_json(&url, "batches/0").await["projection"]["verdict"], expected);
    }
}

/// Starts a network with a batch that never settles.
async fn start_unsettled_batch() -> TestNetwork {
    let parameters =
        Parameters { base_window_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let options =
        DevnetOptions { executor_count: 1, watcher_count: 1, parameters, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("night", 1, 100_000).await;
    network
}

#[tokio::test]
async fn the_system_clock_does_not_decide_the_cutoff() {
    let network = start_unsettled_batch().await;
    let node = network.devnet.get_node("executor-0").unwrap();
    node.enable_clock_offset().unwrap();
    for (offset_s, delay_s) in [(86_400, 7200), (-86_400, 2)] {
        node.set_clock_offset_s(offset_s).unwrap();
        let mut command = create_dashboard_command(&network, &format_cutoff(delay_s));
        node.add_clock_environment(command.as_std_mut());
        let (_server, url) = spawn_dashboard(command).await;
        wait_until(&format!("the verdict ignores a clock offset of {offset_s} s"), async || {
            let overview = fetch_json(&url, "batches/0").await;
            (overview["projection"]["verdict"] == "missed") == (offset_s < 0)
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn the_clock_of_the_browser_does_not_decide_the_cutoff() {
    let mut network = start_unsettled_batch().await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let browser = Browser::open_page(&url, &network.get_file_path("")).await;
    browser.run_script("body", "const now = Date.now; Date.now = () => now() + 86400e3").await;
    // The overview of this batch is fetched with the wrong clock.
    network.submit_jobs("next", 2, 100_000).await;
    browser.run_script("body", "location.hash = 'batch=next'").await;
    browser.wait_for_text("#projection", "0 of 2 settled").await;
    network.devnet.kill_nodes(|_| true).unwrap();
    browser.wait_for_text("#age .error", "old").await;
    assert_ne!(browser.get_text("#verdict").await, "cut-off missed");
}

#[tokio::test]
async fn a_declaration_ends_the_ambiguity_of_a_job() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    for (seed, name) in [(1, "monday"), (2, "tuesday")] {
        let text = format!("job_id,beneficiary,limit,steps,seed\npolicy,p,5,1000000,{seed}\n");
        std::fs::write(network.get_file_path("jobs.csv"), text).unwrap();
        network
            .run_command(&format!("batch submit jobs.csv --batch-id {name} --event flood"))
            .await;
        network.run_command(&format!("batch wait {name}")).await;
        if name == "monday" {
            network.run_command("payment export monday --run-id a --output monday.csv").await;
        }
    }
    let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    let has_state =
        async |state: &str| fetch_json(&url, "batches/1").await["payments"][state]["count"] == 1;
    wait_until("the job is ambiguous", async || has_state("ambiguous").await).await;
    network.run_command("payment declare tuesday --event storm --distinct-from monday").await;
    wait_until("the job is payable", async || has_state("payable").await).await;
}

#[tokio::test]
async fn unexported_money_and_a_late_retry_are_not_green() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("night", 2, 1_000_000).await;
    network.run_command("batch wait night").await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let (_late_server, late_url) = start_dashboard(&network, &format_cutoff(2)).await;
    let wait_for_verdict = async |url: &str, path: &str, expected: &str| {
        let has_verdict = async || fetch_json(url, path).await["projection"]["verdict"] == expected;
        wait_until(&format!("the verdict of {path} is {expected}"), has_verdict).await;
    };
    wait_for_verdict(&url, "batches/0", "awaits_export").await;
    wait_for_verdict(&late_url, "batches/0", "export_overdue").await;

    network.run_command("batch submit night.csv --batch-id retry --retry-of night").await;
    wait_for_verdict(&late_url, "batches/1", "settled_late").await;
    assert_eq!(fetch_json(&late_url, "batches/1").await["retry_of"], "night");
    network.run_command("payment export night --run-id morning --output morning.csv").await;
    wait_for_verdict(&url, "batches/0", "settled").await;
}

#[tokio::test]
async fn a_pruned_history_keeps_the_elimination() {
    let parameters = Parameters { retention_blocks: 20, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[WorkerBehavior::create_liar(1)]).await;
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", 1, 1_000_000).await;
    network.run_command("batch wait night").await;
    let client = network.devnet.create_client().unwrap();
    wait_until("the job's traces are pruned", async || {
        client.scan_rows::<gerdt_types::tables::Traces>(&()).await.unwrap().value.is_empty()
    })
    .await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    // The dashboard starts after the pruning, but its validator may lag.
    wait_until("the pruned history names the liar's claim", async || {
        let timeline = fetch_json(&url, "batches/0/jobs/0").await["timeline"].to_string();
        timeline.contains("claim 0 is eliminated")
    })
    .await;
}

#[tokio::test]
async fn a_run_that_needs_approval_blocks_its_batch() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("night", 2, 1_000_000).await;
    network.run_command("batch wait night").await;
    let approver = gerdt_types::SecretKey::from_seed([1; 32]).get_public_key();
    network
        .run_command(&format!("account change-keys --grant {approver}=approver --approval-count 1"))
        .await;
    network.run_failing_command("payment export night --run-id morning --output morning.csv").await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let overview = fetch_json(&url, "batches/0").await;
    assert_eq!(overview["projection"]["verdict"], "blocked");
    let blocker = &overview["blockers"][0];
    assert_eq!(blocker["party"], "approvers");
    assert_eq!(blocker["amount"], overview["payments"]["exported"]["value"]);
}
