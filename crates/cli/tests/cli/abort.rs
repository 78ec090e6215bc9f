//! `gerdt batch abort` and `batch list`, and what `job show` says a job is waiting for.

use crate::support::{TestNetwork, wait_until};
use gerdt_client::ReportRow;
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_types::JobStatus;
use serde_json::Value;
use std::fs;

async fn wait_for_reason(network: &TestNetwork, job: &str, kind: &str) {
    wait_until(&format!("{job} is waiting for {kind}"), async || {
        let view: Value = network.run_json(&format!("job show {job}")).await;
        view["waiting_for"].as_array().unwrap().iter().any(|reason| reason["kind"] == kind)
    })
    .await;
}

#[tokio::test]
async fn an_abort_frees_the_workers_and_stays_provable() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let rows = String::from_iter((0..600).map(|index| format!("{index},b,10,1e13,montecarlo\n")));
    let text = format!("job_id,beneficiary,limit,steps,kernel\n{rows}");
    fs::write(network.get_file_path("wrong.csv"), text).unwrap();
    network.run_command("batch submit wrong.csv --batch-id wrong --allow-late-close").await;
    wait_for_reason(&network, "wrong 0", "execution").await;
    wait_for_reason(&network, "wrong 599", "lease").await;
    let error = network.run_failing_command("batch wait wrong --timeout 1").await;
    assert!(error.contains("job \"0\" is waiting for the claim of executor"), "{error}");

    for _ in 0..2 {
        let summary: Value = network.run_json("batch abort wrong").await;
        assert_eq!([&summary["aborted_count"], &summary["claimed_count"]], [600, 0]);
    }
    let summary: Value = network.run_json("batch wait wrong --results").await;
    assert_eq!([&summary["aborted_count"], &summary["failed_count"]], [600, 0]);
    let rows: Vec<ReportRow> = network.run_json("batch report wrong").await;
    assert!(rows.iter().all(|row| (row.status, row.payout) == (JobStatus::Aborted, None)));
    assert_eq!(network.run_json::<Value>("payment list wrong").await[0]["state"], "aborted");
    let export: Value = network.run_json("payment export wrong --run-id a --output a.csv").await;
    assert_eq!([&export["aborted_count"], &export["unsettled_count"]], [600, 0]);
    let evidence: Value = network.run_json("evidence export wrong --output wrong.bin").await;
    assert_eq!(evidence["aborted_count"], 600);

    // Each worker has one core, which a wrong job would occupy for an hour.
    network.submit_jobs("right", 2, 1_000_000).await;
    let rows = network.assert_settles_correctly("right").await;
    assert!(rows.iter().all(|row| row.executions == Some(2)), "{rows:?}");
    let summary: Value = network.run_json("batch abort right").await;
    assert_eq!([&summary["aborted_count"], &summary["claimed_count"]], [0, 2]);
    let batches: Vec<Value> = network.run_json("batch list").await;
    let list_cells = |row: &Value| ["batch_id", "state", "escrow"].map(|name| row[name].clone());
    assert_eq!(
        Vec::from_iter(batches.iter().map(list_cells)),
        [["wrong", "aborted", "0.00"], ["right", "aborted", "0.00"]]
    );
}

#[tokio::test]
async fn a_job_names_the_verifier_that_it_is_waiting_for() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    network.devnet.kill_nodes(|node| node.role == NodeRole::Watcher).unwrap();
    network.submit_jobs("night", 1, 1_000_000).await;
    wait_for_reason(&network, "night job-0", "verification").await;
    let text = network.run_command("job show night job-0").await;
    assert!(text.contains("waiting for  the claim of verifier"), "{text}");
    assert!(network.run_command("batch list").await.contains("night,running,"));
}
