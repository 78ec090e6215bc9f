//! The main job, with liars.

use crate::support::{TestNetwork, acquire_network_permit, run_failing_command, run_json};
use gerdt_devnet::DevnetOptions;
use serde_json::Value;

#[tokio::test]
async fn payouts_equal_local_execution_when_half_the_executors_lie() {
    let options = DevnetOptions {
        executor_count: 4,
        executor_behaviors: gerdt_testkit::adversary::list_liars(2),
        ..Default::default()
    };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("night", 12, 3_000_000).await;
    let rows = network.assert_settles_correctly("night").await;
    assert!(rows.iter().all(|row| row.verified));
    let disputed_row = rows.iter().find(|row| row.eliminated_claims > 0).unwrap();
    let timeline = network.run_command(&format!("job show night {}", disputed_row.job_id)).await;
    assert!(timeline.contains("is eliminated by the execution of step"), "{timeline}");
}

#[tokio::test]
async fn night_benchmark_reports_disputes_and_no_violation() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let arguments = "bench night --job-count 8 --min-steps 2000000 --max-steps 9000000 --executors 2 --lying-executors 1";
    let report: Value = run_json(directory.path(), arguments).await;
    for field in ["wrong_payouts", "stuck_jobs", "honest_bonds_slashed", "undelivered_jobs"] {
        assert_eq!(report[field], 0, "{report}");
    }
    for field in ["disputed_job_count", "elapsed_s", "floor_s", "window_s", "settled_s"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{report}");
    }
    let [floor_s, limit_s] = ["floor_s", "limit_s"].map(|field| report[field].as_f64().unwrap());
    assert!((limit_s - floor_s - 3.0).abs() < 1e-6, "a devnet's base window is 3 s: {report}");
}

#[tokio::test]
async fn night_benchmark_covers_every_burst_of_every_night() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let arguments = "bench night --job-count 7 --min-steps 2000000 --max-steps 3000000 --result-bytes 4096 \
        --executors 1 --bursts 3 --burst-interval 1 --nights 2 --timeline timeline.csv";
    let report: Value = run_json(directory.path(), arguments).await;
    assert_eq!([&report["job_count"], &report["storage"]["stored_count"]], [7, 7], "{report}");
    let nights = report["nights"].as_array().unwrap();
    assert_eq!(nights.len(), 2);
    assert!(nights.iter().all(|night| night["elapsed_s"].as_f64() <= report["elapsed_s"].as_f64()));
    assert!(nights[1]["validator_usage"]["disk_mib"]["p50"].as_f64().unwrap() > 0.0, "{report}");
    let timeline = std::fs::read_to_string(directory.path().join("timeline.csv")).unwrap();
    assert!(timeline.ends_with(",7,7,7,0,0,7\n"), "{timeline}");
}

#[tokio::test]
async fn night_benchmark_fails_on_stuck_jobs() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let arguments = "bench night --job-count 3 --min-steps 2000000 --max-steps 2000000 --executors 1 --timeout 0";
    let error = run_failing_command(directory.path(), arguments).await;
    assert!(error.contains("stuck_jobs: 3"), "{error}");
}

#[tokio::test]
async fn bad_row_is_named_and_nothing_is_submitted() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let text = "job_id,beneficiary,limit\na,policy-1,10\nb,policy-2,ten\n";
    std::fs::write(network.get_file_path("bad.csv"), text).unwrap();
    for (arguments, expected) in
        [("batch submit bad.csv --batch-id bad", "line 3"), ("batch report bad", "has no batch")]
    {
        let output = network.create_command(arguments).output().await.unwrap();
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}
