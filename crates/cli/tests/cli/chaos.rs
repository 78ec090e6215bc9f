//! `bench chaos`, which fails if its history breaks a promise.

use crate::support::{TestNetwork, acquire_network_permit, run_json};
use gerdt_devnet::DevnetOptions;
use serde_json::{Value, json};

#[tokio::test]
async fn every_promise_holds_under_seeded_faults() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let arguments = "bench chaos --duration 80 --job-count 2 --timeout 450";
    let report: Value = run_json(directory.path(), arguments).await;
    assert_eq!(report["failed_checks"], json!({}));
    assert_ne!(report["fault_counts"], json!({}));
    assert!(report["clock_step_count"].as_u64() > Some(0));
    let kinds = "submission report saved_transfer payment_run download header evidence funds \
                 statement validator_change submission_without_verifier cancellation resubmission \
                 submission_with_several_verifiers abort rule_change unauthorized_write windows restart";
    for kind in kinds.split(' ') {
        assert!(report["event_counts"][kind].as_u64() > Some(0), "no {kind} in {report}");
    }
}

#[tokio::test]
async fn a_network_that_settles_nothing_fails_with_the_replay_command() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let arguments = "bench chaos --network . --duration 5 --timeout 1";
    let stderr = TestNetwork::start(options).await.run_failing_command(arguments).await;
    assert!(stderr.contains("[Liveness]") && stderr.contains(arguments), "{stderr}");
}
