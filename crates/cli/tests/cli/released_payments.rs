//! The evidence and payment files of release 0.6.0, which `tests/fixtures/record_payments.sh` describes.
//!
//! A bundle replays its reader's queries, so any change of those queries can invalidate it.

use crate::support::*;
use crate::upgrade::{RELEASE_0_5_0_AFTER_0_6_0, RELEASE_0_6_0};
use serde_json::Value;
use std::fs;

const BATCH_IDS: [&str; 6] = ["first", "retry", "correction", "second", "unpaid", "river"];
/// The values that the release computed wrongly, by path, each with the right one in JSON.
const CORRECTED_VALUES: [(&str, &str); 7] = [
    // It counted a job that runs had paid in part as paid in full, or as unpaid.
    ("history/first.summary.json.unexported_payout", r#""160.00""#),
    ("history/correction.summary.json.unexported_payout", r#""310.00""#),
    ("history/second.summary.json.unexported_payout", r#""340.00""#),
    // It showed the id of the next payment beside the status of the returned one.
    ("history/first.payments.json[4].payment_id", r#""eeb8f9ddf0b9f69a703ff14be1f47128""#),
    // It repeated the overpayment of the retry, which has paid this job.
    ("history/first.payments.json[5].recoverable", r#""0.00""#),
    ("history/first.statement.json[0].recoverable", r#""0.00""#),
    // It did not count the job whose run lacks approvals.
    ("history/polder.policy.json.pending_count", "2"),
];

fn read_json(network: &TestNetwork, name: &str) -> Value {
    serde_json::from_slice(&fs::read(network.get_file_path(name)).unwrap()).unwrap()
}

/// Later releases add fields.
fn assert_has_fields(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, value) in fields {
                assert_has_fields(&actual[name], value, &format!("{path}.{name}"));
            }
        }
        (Value::Array(actual), Value::Array(expected)) => {
            assert_eq!(actual.len(), expected.len(), "{path}");
            for (index, (actual, expected)) in actual.iter().zip(expected).enumerate() {
                assert_has_fields(actual, expected, &format!("{path}[{index}]"));
            }
        }
        _ => match CORRECTED_VALUES.iter().find(|row| row.0 == path) {
            Some((_, json)) => assert_eq!(actual.to_string(), *json, "{path}"),
            None => assert_eq!(actual, expected, "{path}"),
        },
    }
}

async fn assert_prints_json(network: &TestNetwork, arguments: &str, expected_name: &str) {
    let actual = network.run_json(&format!("{arguments} --genesis genesis.json")).await;
    assert_has_fields(&actual, &read_json(network, expected_name), expected_name);
}

async fn assert_bundle_is_unchanged(network: &TestNetwork, stem: &str) {
    for (command, kind) in [("verify", "summary"), ("report", "report"), ("payments", "payments")] {
        let arguments = format!("evidence {command} {stem}.bin");
        assert_prints_json(network, &arguments, &format!("{stem}.{kind}.json")).await;
    }
}

/// Returns the names of the payment files in the history that start with `prefix`.
pub fn list_payment_files(network: &TestNetwork, prefix: &str) -> Vec<String> {
    let entries = fs::read_dir(network.get_file_path("history")).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with(prefix)).collect()
}

#[tokio::test]
async fn a_bundle_proves_what_its_release_printed() {
    let network = TestNetwork::unpack(RELEASE_0_6_0).await;
    for batch_id in BATCH_IDS {
        let stem = format!("history/{batch_id}");
        assert_bundle_is_unchanged(&network, &stem).await;
        let arguments = format!("evidence statement {stem}.bin");
        assert_prints_json(&network, &arguments, &format!("{stem}.statement.json")).await;
    }
}

#[tokio::test]
async fn a_bundle_of_a_migrated_batch_proves_what_its_release_printed() {
    let network = TestNetwork::unpack(RELEASE_0_5_0_AFTER_0_6_0).await;
    for stem in ["migrated-settled", "migrated-partial"] {
        assert_bundle_is_unchanged(&network, stem).await;
    }
}

#[tokio::test]
async fn every_payment_file_verifies() {
    let network = TestNetwork::unpack(RELEASE_0_6_0).await;
    let mut file_count = 0;
    for batch_id in BATCH_IDS {
        for name in list_payment_files(&network, &format!("{batch_id}-")) {
            let arguments = format!(
                "evidence verify history/{batch_id}.bin --genesis genesis.json \
                 --payments history/{name} --bank-details history/bank.csv"
            );
            let summary: Value = network.run_json(&arguments).await;
            file_count += summary["reconciled_message_ids"].as_array().unwrap().len();
        }
    }
    assert_eq!(file_count, 10);
}

#[tokio::test]
async fn statements_and_receipts_prove_what_their_release_printed() {
    let network = TestNetwork::unpack(RELEASE_0_6_0).await;
    let statements = ["acme", "0012345", "polder", "P-2"].map(|name| ("policy", name, "policy"));
    let receipts = ["j1", "fails", "farm"].map(|name| ("evidence", name, "receipt"));
    for (command, name, extension) in statements.into_iter().chain(receipts) {
        let path = format!("history/{name}.{extension}");
        assert_prints_json(&network, &format!("{command} verify {path}"), &format!("{path}.json"))
            .await;
    }
}
