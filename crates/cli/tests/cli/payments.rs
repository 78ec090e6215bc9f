//! `gerdt payment`: every payment is exported exactly once.

use crate::support::*;
use gerdt_client::ReportRow;
use gerdt_devnet::{DevnetOptions, NodeRole, Signal};
use gerdt_types::Amount;
use serde_json::Value;
use std::{fs, os::unix::process::ExitStatusExt, time::Duration};
use tokio::process::Command;

/// Returns the `job_id,beneficiary,payout` of each row of a payment CSV file.
fn read_payments(network: &TestNetwork, file_name: &str) -> Vec<String> {
    let text = fs::read_to_string(network.get_file_path(file_name)).unwrap();
    text.lines().skip(1).map(|line| Vec::from_iter(line.split(',').take(3)).join(",")).collect()
}

async fn export_run(network: &TestNetwork, run_id: &str, file_name: &str) -> Vec<String> {
    network
        .run_command(&format!(
            "payment export night --run-id {run_id} --format csv --output {file_name}"
        ))
        .await;
    read_payments(network, file_name)
}

/// Runs an export that must write its file and exit with status 3 because of `omissions`.
async fn run_partial_export(network: &TestNetwork, arguments: &str, omissions: &str) -> Value {
    let output = network.create_command(&format!("{arguments} --json")).output().await.unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.code() == Some(3) && stderr.contains(omissions),
        "{}: {stderr}",
        output.status
    );
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["is_complete"], false);
    summary
}

/// The kernel kills the export when its file reaches a size limit within the first payment.
async fn kill_export_within_its_write(network: &TestNetwork, run_id: &str) {
    // Above the size of the height file.
    const MAX_FILE_BYTES: usize = 128;
    let directory = tempfile::tempdir().unwrap();
    let status = Command::new("prlimit")
        .args([&format!("--fsize={MAX_FILE_BYTES}"), "--core=0", BINARY])
        .args(["payment", "export", "night", "--run-id", run_id, "--output", "payments.csv"])
        .env("GERDT_CONFIG", network.devnet.get_client_config_path())
        .current_dir(&directory)
        .output()
        .await
        .unwrap()
        .status;
    assert_eq!(status.signal(), Some(Signal::XFSZ.as_raw()), "{status}");
    let path = fs::read_dir(&directory).unwrap().next().unwrap().unwrap().path();
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.starts_with("job_id,") && text.len() == MAX_FILE_BYTES, "{text}");
    assert!(
        !directory.path().join("payments.csv").exists(),
        "a partial file has the output's name"
    );
}

fn list_expected_payments(rows: &[ReportRow]) -> Vec<String> {
    let rows = rows.iter().filter(|row| row.payout > Some(Amount::ZERO));
    let mut lines: Vec<_> = rows
        .map(|row| format!("{},{},{}", row.job_id, row.beneficiary, row.payout.unwrap()))
        .collect();
    assert!(lines.len() > 2, "{lines:?}");
    lines.sort();
    lines
}

#[tokio::test]
async fn killed_and_concurrent_exports_cover_each_payment_once() {
    let mut network = TestNetwork::start(DevnetOptions::default()).await;
    network.submit_jobs("night", 10, 1_000_000).await;
    let expected = list_expected_payments(&network.assert_settles_correctly("night").await);
    let held_ids: Vec<_> =
        expected[..2].iter().map(|line| line.split(',').next().unwrap()).collect();
    network.run_command(&format!("payment hold night {}", held_ids.join(" "))).await;

    let (first, copy, rival) = tokio::join!(
        export_run(&network, "a", "a.csv"),
        export_run(&network, "a", "copy.csv"),
        export_run(&network, "b", "b.csv"),
    );
    assert_eq!(first, copy);
    assert_eq!([first, rival].concat(), expected[2..]);

    network.run_command(&format!("payment release night {}", held_ids[0])).await;
    for delay_ms in [0, 50, 200, 600] {
        let command = "payment export night --run-id c --output c.csv";
        let mut child = network.create_command(command).spawn().unwrap();
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        child.kill().await.unwrap();
        if network.get_file_path("c.csv").exists() {
            assert_eq!(read_payments(&network, "c.csv"), expected[..1]);
        }
    }
    assert_eq!(export_run(&network, "c", "c.csv").await, expected[..1]);

    let client = network.devnet.create_client().unwrap();
    let old_height = client.fetch_height().await.unwrap();
    network.devnet.kill_nodes(|node| node.role == NodeRole::Validator).unwrap();
    network.devnet.start_nodes(|_| true).unwrap();
    let has_resumed =
        async || client.fetch_height().await.is_ok_and(|height| height > old_height + 8);
    wait_until("blocks flow again", has_resumed).await;
    export_run(&network, "a", "copy.csv").await;
    let [original, repeated] =
        ["a.csv", "copy.csv"].map(|name| fs::read(network.get_file_path(name)).unwrap());
    assert_eq!(original, repeated);
    let error = network.run_failing_command(&format!("payment hold night {}", held_ids[0])).await;
    assert!(error.contains("already covers"), "{error}");
    network.run_command(&format!("payment release night {}", held_ids[1])).await;
    kill_export_within_its_write(&network, "d").await;
    assert_eq!(export_run(&network, "d", "d.csv").await, expected[1..2]);
    assert_eq!(export_run(&network, "e", "e.csv").await, expected[..0]);
}

#[tokio::test]
async fn unverified_payments_need_a_release_and_a_late_job_holds_back_no_other() {
    let network =
        TestNetwork::start(DevnetOptions { watcher_count: 0, ..Default::default() }).await;
    let rows: String =
        (0..6).map(|index| format!("job-{index},payee,1e6,1e6,{index},64\n")).collect();
    let text = format!("job_id,beneficiary,limit,steps,seed,result_bytes\n{rows}");
    fs::write(network.get_file_path("short.csv"), &text).unwrap();
    fs::write(network.get_file_path("night.csv"), text + "late,payee,1,1e13,0,64\n").unwrap();
    let error = network.run_failing_command("batch submit night.csv --batch-id night").await;
    assert!(error.contains("--no-verifier"), "{error}");
    network.run_command("batch submit night.csv --batch-id night --no-verifier").await;
    wait_until("the short jobs are final", async || {
        network.run_command("batch report night").await.matches(",final,").count() == 6
    })
    .await;
    let expected =
        list_expected_payments(&network.run_json::<Vec<_>>("batch run-local short.csv").await);
    let command = "payment export night --run-id early --output early.csv";
    run_partial_export(&network, command, "1 unsettled, 6 unverified").await;
    assert_eq!(read_payments(&network, "early.csv"), expected[..0]);
    network.run_command("payment release night --all-unverified").await;

    let command = "payment export night --run-id bank --format pain001 --bank-details bank.csv --debtor us --output";
    let details = "beneficiary,name,iban,address_town,address_country\n\
                   us,Exchange,DE89370400440532013000,Köln,DE\n";
    fs::write(network.get_file_path("bank.csv"), details).unwrap();
    for (path, reason) in
        [("bank.xml", "no row for \"payee\""), ("absent/bank.xml", "absent/bank.xml")]
    {
        let error = network.run_failing_command(&format!("{command} {path}")).await;
        assert!(error.contains(reason), "{error}");
    }
    assert_eq!(
        network.run_command("payment list night").await.matches(",payable,").count(),
        expected.len()
    );

    fs::write(
        network.get_file_path("bank.csv"),
        format!("{details}payee,A & B,GB82WEST12345698765432,,\n"),
    )
    .unwrap();
    let summary = run_partial_export(&network, &format!("{command} bank.xml"), "1 unsettled").await;
    assert_eq!(summary["unsettled_count"], 1);
    let xml = fs::read_to_string(network.get_file_path("bank.xml")).unwrap();
    assert_eq!(xml.matches("GB82WEST12345698765432").count(), expected.len());
    network.run_command("payment hold night late").await;
    assert_eq!(export_run(&network, "bank", "bank-run.csv").await, expected);
}

#[tokio::test]
async fn previews_record_nothing_and_no_export_replaces_another_file() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    network.submit_jobs("night", 10, 1_000_000).await;
    let expected = list_expected_payments(&network.assert_settles_correctly("night").await);
    let read_file = |name| fs::read_to_string(network.get_file_path(name)).unwrap();
    let write_bank_details = |iban| {
        let rows = String::from_iter((0..5).map(|index| format!("policy-{index},Payee,{iban}\n")));
        let text = format!("beneficiary,name,iban\nus,Exchange,DE89370400440532013000\n{rows}");
        fs::write(network.get_file_path("bank.csv"), text).unwrap();
    };
    let (export, accounts) = ("payment export night", "--bank-details bank.csv --debtor us");
    let bank_export = format!("{export} --run-id bank --format pain001 {accounts} --output pay");

    write_bank_details("CH4431999123000889012");
    let error = network.run_failing_command(&bank_export).await;
    assert!(error.contains("no run was recorded") && error.contains("QR-IBAN"), "{error}");
    write_bank_details("NL91ABNA0417164300");
    for command in [
        format!("{export} --run-id look --output pay --dry-run"),
        format!("{export} --run-id look --output pay --format pain001"),
        format!("{bank_export} --dry-run"),
    ] {
        let summary: Value = network.run_json(&command).await;
        assert_eq!(summary["is_preview"], true);
        assert_eq!(summary["payment_count"], expected.len());
        assert!(read_file("pay").contains("PREVIEW - DO NOT PAY"));
    }
    let error =
        network.run_failing_command(&format!("{export} --run-id a --output night.csv")).await;
    assert!(error.contains("no run was recorded") && error.contains("never replaces"), "{error}");

    let summary: Value = network.run_json(&bank_export).await;
    assert_eq!(summary["payment_count"], expected.len());
    let content = read_file("pay");
    assert!(content.contains("TEST NETWORK - DO NOT PAY") && content.contains(">SEPA<"));
    network.run_command(&bank_export).await;
    for options in ["--run-id later", "--run-id bank", "--run-id bank --dry-run"] {
        let error = network.run_failing_command(&format!("{export} {options} --output pay")).await;
        assert!(error.contains("never replaces"), "{error}");
    }
    assert_eq!(read_file("pay"), content);
    assert_eq!(export_run(&network, "bank", "pay.csv").await, expected);
    assert!(
        read_file("pay.csv")
            .lines()
            .skip(1)
            .all(|line| line.ends_with(",TEST NETWORK - DO NOT PAY"))
    );
}

/// Returns the `state` of each job of `batch_id`.
async fn list_states(network: &TestNetwork, batch_id: &str) -> Vec<String> {
    let text = network.run_command(&format!("payment list {batch_id}")).await;
    text.lines().skip(1).map(|line| line.split(',').nth(3).unwrap().to_owned()).collect()
}

#[tokio::test]
async fn resubmitted_night_pays_each_job_once_unless_released_as_a_duplicate() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    network.submit_jobs("night", 10, 1_000_000).await;
    let text = fs::read_to_string(network.get_file_path("night.csv")).unwrap();
    let mut lines = Vec::from_iter(text.lines());
    lines[1..].reverse();
    fs::write(network.get_file_path("retry.csv"), lines.join("\n")).unwrap();
    network.run_command("batch submit retry.csv --batch-id retry --retry-of night").await;
    network.run_command("batch submit night.csv --batch-id third --retry-of retry").await;
    network.submit_jobs("other-inputs", 10, 1_100_000).await;
    let expected = list_expected_payments(&network.assert_settles_correctly("night").await);
    let other_rows = network.assert_settles_correctly("other-inputs").await;
    let export_batch = async |batch_id: &str, run_id: &str| {
        network.run_command(&format!("batch wait {batch_id}")).await;
        let file_name = format!("{batch_id}-{run_id}.csv");
        let command = format!("payment export {batch_id} --run-id {run_id} --output {file_name}");
        let summary: Value = network.run_json(&command).await;
        (read_payments(&network, &file_name), summary["duplicate_count"].as_u64().unwrap() as usize)
    };

    let held_id = expected[0].split(',').next().unwrap();
    network.run_command(&format!("payment hold night {held_id}")).await;
    let summary: Value = network.run_json("payment release retry --all-inherited").await;
    assert_eq!(summary["payment_count"], 1);
    let (first, second) = tokio::join!(export_batch("night", "a"), export_batch("retry", "a"));
    assert!(second.0.contains(&expected[0]));
    assert_eq!(first.1 + second.1, expected.len() - 1);
    let mut paid = [first.0, second.0].concat();
    paid.sort();
    assert_eq!(paid, expected);
    let summary: Value = network.run_json(&format!("payment release night {held_id}")).await;
    assert_eq!(summary["duplicate_count"], 1);
    assert_eq!(export_batch("night", "b").await.0, expected[..0]);
    let command = "payment export other-inputs --run-id a --output refused.csv";
    let error = network.run_failing_command(command).await;
    assert!(error.contains("--event") && error.contains("has paid"), "{error}");
    network.run_command("payment declare other-inputs --event march").await;
    assert_eq!(export_batch("other-inputs", "a").await, (list_expected_payments(&other_rows), 0));

    network.run_command("batch wait third").await;
    let list = network.run_command("payment list third").await;
    assert_eq!(list.matches(",duplicate,").count(), expected.len());
    assert!(list.contains(",retry"), "{list}");
    assert_eq!(export_batch("third", "a").await, (vec![], expected.len()));
    network.run_command(&format!("payment release third {held_id} --duplicate")).await;
    assert_eq!(export_batch("third", "b").await, (expected[..1].to_vec(), expected.len() - 1));
    network.run_command("evidence export third --output third.bin").await;
    let command = "evidence verify third.bin --genesis genesis.json --payments third-b.csv";
    let summary: Value = network.run_json(command).await;
    assert_eq!(summary["runs"][0]["payment_count"], 0);
    network.run_command("payment release third --all-duplicates").await;
    assert_eq!(export_batch("third", "c").await, (expected[1..].to_vec(), 0));
    assert_eq!(export_batch("third", "a").await.0, expected[..0]);
}

#[tokio::test]
async fn failed_and_unverified_jobs_have_their_own_state_and_count() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let text = "job_id,beneficiary,limit,step_limit,input\n\
        zero,payee,0,100000000,3.2 1000 10\nfailed,payee,1000,100,3.2 1000 10\n";
    fs::write(network.get_file_path("night.csv"), text).unwrap();
    let program = include_bytes!("../../../../guests/elf/flood.elf");
    fs::write(network.get_file_path("flood.elf"), program).unwrap();
    let command = "batch submit night.csv --program flood.elf --batch-id";
    network.run_command(&format!("{command} checked")).await;
    network.run_command(&format!("{command} unchecked --no-verifier")).await;
    let get_counts = |summary: Value| {
        ["failed_count", "unverified_count"].map(|name| summary[name].as_u64().unwrap())
    };
    for (batch_id, states, wait_counts, export_counts) in [
        ("checked", ["no_payout", "failed"], [1, 0], [1, 0]),
        ("unchecked", ["unverified", "unverified"], [1, 2], [0, 2]),
    ] {
        assert_eq!(
            get_counts(network.run_json(&format!("batch wait {batch_id}")).await),
            wait_counts
        );
        assert_eq!(list_states(&network, batch_id).await, states);
        let command = format!("payment export {batch_id} --run-id a --output {batch_id}.csv");
        let summary = match batch_id {
            "checked" => run_partial_export(&network, &command, "1 failed").await,
            _ => run_partial_export(&network, &command, "2 unverified").await,
        };
        assert_eq!(get_counts(summary), export_counts);
    }
    let text = network.run_command("batch wait unchecked").await;
    assert!(text.contains("1 failed, 2 unverified"), "{text}");
    network.run_command("payment release unchecked zero failed").await;
    assert_eq!(list_states(&network, "unchecked").await, ["unverified", "unverified"]);
    network.run_command("payment release unchecked --all-unverified").await;
    assert_eq!(list_states(&network, "unchecked").await, ["no_payout", "failed"]);
}

#[tokio::test]
async fn a_corrected_reading_pays_the_difference_and_an_overpayment_is_listed() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let program = include_bytes!("../../../../guests/elf/flood.elf");
    fs::write(network.get_file_path("flood.elf"), program).unwrap();
    let settle_batch = async |batch_id: &str, [first, second]: [&str; 2], option: &str| {
        let text = format!(
            "job_id,beneficiary,limit,step_limit,input\n\
             rises,a,1000,100000000,{first} 1000 10\nfalls,b,1000,100000000,{second} 1000 10\n"
        );
        fs::write(network.get_file_path("jobs.csv"), text).unwrap();
        network
            .run_command(&format!(
                "batch submit jobs.csv --program flood.elf --batch-id {batch_id} {option}"
            ))
            .await;
        network.run_command(&format!("batch wait {batch_id}")).await;
        network
            .run_command(&format!("payment export {batch_id} --run-id a --output {batch_id}.csv"))
            .await
    };
    settle_batch("night", ["3.0", "3.1"], "--event flood").await;
    assert_eq!(read_payments(&network, "night.csv"), ["rises,a,166.33", "falls,b,200.85"]);
    let text = settle_batch("fixed", ["3.1", "3.0"], "--corrects night").await;
    assert_eq!(read_payments(&network, "fixed.csv"), ["rises,a,34.52"]);
    assert!(text.contains("recoverable: 34.52 EUR overpaid on 1 job(s)"), "{text}");
    let list = network.run_command("payment list fixed").await;
    assert!(
        list.contains(",34.52,0.00,0.00,") && list.contains(",night,0.00,0.00,34.52,"),
        "{list}"
    );
    let text = network.run_command("payment export fixed --run-id a --output fixed.csv").await;
    assert!(text.contains("was not written again"), "{text}");
    network.run_command("evidence export fixed --output fixed.bin").await;
    network
        .run_command("evidence verify fixed.bin --genesis genesis.json --payments fixed.csv")
        .await;
    assert_eq!(
        network.run_command("evidence payments fixed.bin --genesis genesis.json").await,
        list
    );
}
