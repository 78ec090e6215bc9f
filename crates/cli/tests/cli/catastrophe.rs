//! `gerdt bench catastrophe` at a small size.

use crate::support::{acquire_network_permit, run_json};
use serde_json::Value;

#[tokio::test]
async fn every_owner_is_paid_despite_a_liar_preemptions_and_a_lost_region() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    // The command fails on any wrong, missing or repeated payment.
    let arguments = "bench catastrophe --job-count 30 --min-steps 2000000 --max-steps 9000000 \
        --result-bytes 4096 --owners 3 --executors 5 --lying-executors 1 --preemption-interval 3 \
        --preemption-duration 1 --lose-region-at 2 --past-nights 1 --past-job-count 6";
    let report: Value = run_json(directory.path(), arguments).await;
    let owners = report["owners"].as_array().unwrap();
    assert_eq!(Vec::from_iter(owners.iter().map(|owner| &owner["job_count"])), [19, 8, 3]);
    assert_eq!(report["storage"]["stored_count"], 30, "{report}");
    assert_eq!(report["honest_core_counts"], serde_json::json!({"executor": 4, "watcher": 4}));
    assert_eq!(report["past_nights"].as_array().unwrap().len(), 1);
    assert!(report["floor_ratio"].as_f64().unwrap() > 1.0, "{report}");
}
