//! The bundles of release 0.5.0 prove what that release printed. `fixtures/generate.sh` describes them.

use gerdt_client::files::load_genesis;
use gerdt_evidence::{BatchEvidence, EvidenceError, PaymentChecks, verify_evidence};
use serde_json::{Value, json};
use std::fs;
use tempfile::TempDir;

fn unpack_fixture() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = include_bytes!("fixtures/bundles-0.5.0.tar.zst");
    tar::Archive::new(zstd::Decoder::new(&archive[..]).unwrap()).unpack(&directory).unwrap();
    directory
}

fn verify_bundle(directory: &TempDir, bytes: &[u8]) -> Result<BatchEvidence, EvidenceError> {
    verify_evidence(bytes, &load_genesis(&directory.path().join("genesis.json")).unwrap())
}

#[test]
fn a_bundle_has_the_summary_report_and_payments_that_its_release_printed() {
    let directory = unpack_fixture();
    let read_file = |name: String| fs::read(directory.path().join(name)).unwrap();
    for batch_id in ["first", "retry", "changed"] {
        let evidence = verify_bundle(&directory, &read_file(format!("{batch_id}.bin"))).unwrap();
        let read_json = |kind| {
            serde_json::from_slice::<Value>(&read_file(format!("{batch_id}.{kind}.json"))).unwrap()
        };
        assert_eq!(json!(evidence.report), read_json("report"));
        let (summary, mut actual) = (read_json("summary"), json!(evidence.summary));
        for (index, run) in actual["runs"].as_array_mut().unwrap().iter_mut().enumerate() {
            assert_eq!(
                (&run["state"], &run["files"][0]["total"]),
                (&json!("recorded"), &run["total"])
            );
            run.as_object_mut()
                .unwrap()
                .retain(|field, _| summary["runs"][index].get(field).is_some());
        }
        assert_eq!(actual.as_object_mut().unwrap().remove("has_unproven_holds").unwrap(), false);
        for (field, value) in actual.as_object().unwrap() {
            assert_eq!(*value, summary[field], "{field} of {batch_id}");
        }
        let (payments, expected) = (json!(evidence.payments), read_json("payments"));
        for (index, row) in expected.as_array().unwrap().iter().enumerate() {
            for (field, value) in row.as_object().unwrap() {
                assert_eq!(payments[index][field], *value, "{field} of job {index} of {batch_id}");
            }
        }
    }
}

#[test]
fn the_files_of_a_release_verify_only_against_the_bank_details_and_the_debtor() {
    let directory = unpack_fixture();
    let get_path = |name| directory.path().join(name);
    let evidence = verify_bundle(&directory, &fs::read(get_path("first.bin")).unwrap()).unwrap();
    for (has_details, debtor, expected) in [
        (true, Some("us"), None),
        (true, Some("policy-0"), Some("paying account")),
        (true, None, Some("pass --debtor")),
        (false, None, Some("pass --bank-details")),
    ] {
        let checks = PaymentChecks {
            paths: vec![get_path("morning.csv"), get_path("noon.xml")],
            bank_details_path: has_details.then(|| get_path("bank.csv")),
            debtor: debtor.map(String::from),
            conversion: None,
        };
        match (evidence.reconcile_files(&checks), expected) {
            (Ok(result), None) => assert_eq!(result.reconciled_run_ids.len(), 2),
            (Err(error), Some(expected)) if error.reason.contains(expected) => {}
            (result, _) => panic!("expected {expected:?}, got {result:?}"),
        }
    }
}

#[test]
fn no_altered_or_relabelled_bundle_verifies() {
    const VERSION_OFFSET: usize = 15;
    let directory = unpack_fixture();
    let bytes = fs::read(directory.path().join("first.bin")).unwrap();
    let flips = (0..bytes.len()).step_by(331).map(|offset| (offset, bytes[offset] ^ 1));
    for (offset, byte) in flips.chain([1, 2, 4].map(|version| (VERSION_OFFSET, version))) {
        let mut altered = bytes.clone();
        altered[offset] = byte;
        assert!(verify_bundle(&directory, &altered).is_err(), "offset {offset}");
    }
}
