//! `gerdt settle` and the account's keys, on real processes.

use crate::support::*;
use gerdt_client::ReportRow;
use gerdt_devnet::DevnetOptions;
use gerdt_types::Amount;
use serde_json::Value;
use std::{fs, process::Stdio, time::Duration};

const SETTLE: &str = "settle jobs.csv --batch-id night --output out.csv --evidence night.evidence";

/// Writes jobs of two payers, and returns the `job_id,payout` of each that pays.
async fn write_jobs(network: &TestNetwork) -> Vec<String> {
    let rows = (0..8)
        .map(|index| format!("job-{index},policy,250000.00,1000000,{index},p{}\n", index / 4));
    let text = "job_id,beneficiary,limit,steps,seed,payer\n".to_owned() + &String::from_iter(rows);
    fs::write(network.get_file_path("jobs.csv"), text).unwrap();
    let rows: Vec<ReportRow> = network.run_json("batch run-local jobs.csv").await;
    let rows = rows.iter().filter(|row| row.payout > Some(Amount::ZERO));
    rows.map(|row| format!("{},{}", row.job_id, row.payout.unwrap())).collect()
}

fn read_payments(summary: &Value, network: &TestNetwork) -> Vec<String> {
    let paths = summary["export"]["files"].as_array().unwrap().iter();
    let texts = paths.map(|file| {
        fs::read_to_string(network.get_file_path(file["path"].as_str().unwrap())).unwrap()
    });
    let parse_line = |line: &str| Vec::from_iter(line.split(',').step_by(2).take(2)).join(",");
    texts.flat_map(|text| Vec::from_iter(text.lines().skip(1).map(parse_line))).collect()
}

/// Runs a command that must end with `status` and `outcome`.
async fn assert_outcome(
    network: &TestNetwork,
    arguments: &str,
    status: i32,
    outcome: &str,
) -> Value {
    let output = network.create_command(&format!("{arguments} --json")).output().await.unwrap();
    assert_eq!(output.status.code(), Some(status), "{}", String::from_utf8_lossy(&output.stderr));
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["outcome"], outcome);
    summary
}

#[tokio::test]
async fn a_night_that_is_killed_at_each_stage_pays_each_job_once() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let (expected, client) = (write_jobs(&network).await, network.devnet.create_client().unwrap());
    let config = gerdt_client::ClientConfig::load(&network.get_file_path("client.toml")).unwrap();
    let owner = config.resolve_batch_owner().unwrap();
    let count_stages = async || {
        let Ok(number) = client.find_batch(owner, "night").await else { return 0 };
        let batch = client.fetch_batch(number).await.unwrap();
        let has_run = client.fetch_payment_run(owner, number, "settle").await.unwrap().is_some();
        let has_file = network.get_file_path("out-001-p0.csv").exists();
        let stages = [true, batch.added_count == 8, batch.settled_count == 8, has_run, has_file];
        stages.into_iter().filter(|is_done| *is_done).count()
    };
    for stage_count in 1..=5 {
        let mut child = network.create_command(SETTLE).stderr(Stdio::null()).spawn().unwrap();
        while count_stages().await < stage_count {
            assert!(child.try_wait().unwrap().is_none_or(|status| status.success()));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        child.kill().await.unwrap();
    }
    let summary = assert_outcome(&network, SETTLE, 0, "complete").await;
    assert_eq!(read_payments(&summary, &network), expected);
    let evidence: Value = network
        .run_json("evidence verify night.evidence --genesis genesis.json --payments out-001-p0.csv --payments out-002-p1.csv")
        .await;
    assert_eq!(evidence["runs"].as_array().unwrap().len(), 1);
    assert_eq!(evidence["reconciled_run_ids"][0], "settle");
    let statement = network.run_command("payment statement night").await;
    assert_eq!(statement.lines().count(), 3, "{statement}");
    assert_eq!(
        network.run_command("evidence statement night.evidence --genesis genesis.json").await,
        statement
    );

    assert_outcome(
        &network,
        &format!("{} --run-id again", SETTLE.replace("out.csv", "again.csv")),
        4,
        "nothing_to_pay",
    )
    .await;
    // Status 1 would say that no file is written.
    let mut export =
        network.create_command("payment export night --run-id settle --output late.csv");
    export.stdout(fs::File::options().write(true).open("/dev/full").unwrap()).stderr(Stdio::null());
    assert_eq!(export.status().await.unwrap().code(), Some(6));
    assert!(network.get_file_path("late-001-p0.csv").exists());
    let copy = SETTLE.replace("night --output out", "copy --output copy");
    assert_outcome(&network, &copy, 5, "needs_decision").await;
    assert_outcome(&network, &SETTLE.replace("jobs.csv", "absent.csv"), 1, "invalid_input").await;
}

#[tokio::test]
async fn an_external_nightly_key_needs_two_approvers_and_the_original_key_can_be_revoked() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let expected = write_jobs(&network).await;
    let run_text = async |arguments: &str| network.run_command(arguments).await.trim().to_owned();
    let account =
        network.run_json::<Value>("account keys").await["account"].as_str().unwrap().to_owned();
    let mut keys = Vec::new();
    for name in ["admin", "nightly", "ann", "bob", "eve"] {
        keys.push(
            run_text(&format!(
                "key generate account --dir {name} --genesis genesis.json --account {account}"
            ))
            .await,
        );
        let path = network.get_file_path(&format!("{name}/client.toml"));
        fs::write(&path, fs::read_to_string(&path).unwrap() + "height_file = '../client.height'\n")
            .unwrap();
    }
    let [admin, nightly, ann, bob, eve] = &keys[..] else { unreachable!() };
    let write_signer = |key_file: &str| {
        let verifiers = gerdt_client::ClientConfig::load(&network.get_file_path("client.toml"))
            .unwrap()
            .verifiers;
        let verifiers = Vec::from_iter(verifiers.iter().map(ToString::to_string));
        let text = format!(
            "genesis = 'genesis.json'\naccount = '{account}'\nverifiers = {verifiers:?}\nheight_file = 'client.height'\n\
             [signer]\npublic_key = '{nightly}'\ncommand = ['{BINARY}', 'key', 'sign', '{key_file}']"
        );
        fs::write(network.get_file_path("cron.toml"), text).unwrap();
    };
    run_text(&format!(
        "account change-keys --grant {admin}=admin --grant {nightly}=submitter --grant {ann}=approver \
         --grant {bob}=approver --grant {eve}=approver --approval-count 2 --daily-fee-limit 0.01"
    ))
    .await;
    let revocation = format!("account change-keys --revoke {account}");
    assert!(network.run_failing_command(&revocation).await.contains("its own role"));
    run_text(&format!("{revocation} --config admin/client.toml")).await;

    let (settle, transfer) = (
        format!("{SETTLE} --config cron.toml"),
        format!("account transfer {ann} 5 --transfer-id t --new-account"),
    );
    write_signer("ann/account.key");
    let failure = assert_outcome(&network, &settle, 1, "refused").await;
    assert!(failure["error"].as_str().unwrap().contains("daily_fee_limit of 0.01"), "{failure}");
    run_text("account change-keys --daily-fee-limit 1000 --config admin/client.toml").await;
    let failure = assert_outcome(&network, &settle, 1, "config").await;
    assert!(failure["error"].as_str().unwrap().contains("no Ed25519 signature"), "{failure}");
    write_signer("nightly/account.key");
    for config in ["client.toml", "cron.toml"] {
        let error = network.run_failing_command(&format!("{transfer} --config {config}")).await;
        assert!(error.contains("does not have the role admin"), "{error}");
    }
    assert_outcome(&network, SETTLE, 1, "refused").await;
    for name in ["ann", "bob"] {
        assert_outcome(&network, &settle, 7, "needs_approval").await;
        run_text(&format!("payment approve night --run-id settle --config {name}/client.toml"))
            .await;
    }
    assert_eq!(
        read_payments(&assert_outcome(&network, &settle, 0, "complete").await, &network),
        expected
    );
    let text = run_text("evidence verify night.evidence --genesis genesis.json").await;
    assert!([ann, bob].iter().all(|key| text.contains(&format!("approved by {key}"))), "{text}");

    let change = "account change-keys --approval-count 1";
    let error = network.run_failing_command(&format!("{change} --config admin/client.toml")).await;
    assert!(error.contains("does not have the role approver"), "{error}");
    let view: Value = network.run_json(&format!("{change} --config ann/client.toml")).await;
    let digest = view["proposals"][0]["digest"].as_str().unwrap();
    run_text(&format!("account change-keys --revoke {nightly} --config admin/client.toml")).await;
    let approval = format!("account approve-keys {digest} --config eve/client.toml");
    assert!(network.run_failing_command(&approval).await.contains("have changed since"));
    let view: Value = network.run_json(&format!("{change} --config ann/client.toml")).await;
    assert_eq!(view["approval_count"], 2);
    let digest = view["proposals"][0]["digest"].as_str().unwrap();
    let view: Value =
        network.run_json(&format!("account approve-keys {digest} --config eve/client.toml")).await;
    assert_eq!((&view["approval_count"], view["keys"].get(nightly)), (&1.into(), None));
}
