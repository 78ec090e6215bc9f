//! Funds, worker keys, the independent watcher and batch cancellation.

use crate::support::{TIMEOUT, TestNetwork, wait_until};
use gerdt_client::ReportRow;
use gerdt_devnet::DevnetOptions;
use gerdt_types::{Action, Amount, BatchSpec, JobSpec, tables::JobSpecs};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{collections::BTreeMap, process::Stdio};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

const BOND_CONFIG: &str = "--config bond/client.toml";
const BOND_KEY: &str = "--bond-key-file bond/account.key";

impl TestNetwork {
    /// Creates a bond account with 50,000.00 and an authorized worker key. Returns both public keys.
    pub async fn create_worker_keys(&self) -> [String; 2] {
        let account =
            self.run_command("key generate account --dir bond --genesis genesis.json").await;
        // Tests read with one configuration what they have written with the other.
        let path = self.get_file_path("bond/client.toml");
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("height_file = '../client.height'\n{config}")).unwrap();
        let arguments = "key generate worker --dir worker --genesis genesis.json --account";
        let worker = self.run_command(&format!("{arguments} {}", account.trim())).await;
        let deposit = format!("bond deposit 50000 {BOND_KEY} --transfer-id first");
        let (first, second) = tokio::join!(self.run_command(&deposit), self.run_command(&deposit));
        assert_eq!([&first, &second], [&self.run_command(&deposit).await; 2]);
        assert_eq!(self.show_bond_account().await["balance"], "50000.00");
        self.run_command(&format!("account authorize-worker {} {BOND_CONFIG}", worker.trim()))
            .await;
        [account, worker].map(|key| key.trim().to_owned())
    }

    async fn show_bond_account(&self) -> Value {
        self.run_json(&format!("account show {BOND_CONFIG}")).await
    }
}

#[tokio::test]
async fn executor_deposits_earns_drains_and_withdraws() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let [account, worker] = network.create_worker_keys().await;
    for (arguments, expected) in [
        (
            format!("account transfer {account} 1 --transfer-id first"),
            "another recipient or amount",
        ),
        (format!("account transfer {worker} 1 --transfer-id typo"), "--new-account"),
        (format!("bond withdraw 60000 {BOND_KEY} --transfer-id excess"), "the balance is"),
    ] {
        let message = network.run_failing_command(&arguments).await;
        assert!(message.contains(expected), "{message}");
    }

    let mut command = network.create_command("executor run --config worker/worker.toml");
    let mut executor = command.stderr(Stdio::null()).spawn().unwrap();
    network.submit_jobs("night", 2, 2_000_000).await;
    network.assert_settles_correctly("night").await;
    let listing = format!("account workers {account}");
    assert!(network.run_command(&listing).await.contains(&format!("{worker},executor,active")));
    kill_process(Pid::from_raw(executor.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(timeout(TIMEOUT, executor.wait()).await.unwrap().unwrap().success());
    wait_until("the deposit is released", async || {
        let funds = network.show_bond_account().await;
        funds["bonded"] == "0.00" && funds["earnings"] == "0.02"
    })
    .await;
    network.run_command(&format!("account revoke-worker {worker} {BOND_CONFIG}")).await;
    assert!(!network.run_command(&listing).await.contains(&worker));

    let withdrawal = format!("bond withdraw {BOND_KEY} --transfer-id last");
    assert_eq!(network.run_command(&withdrawal).await, network.run_command(&withdrawal).await);
    assert_eq!(network.show_bond_account().await["balance"], "0.00");
    let rows: Vec<Value> = network.run_json(&format!("account statement {account}")).await;
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| &row["kind"])),
        ["transfer_in", "transfer_out"]
    );
}

#[tokio::test]
async fn a_verifier_without_a_balance_defeats_every_lie_and_gets_its_bond_back() {
    let executor_behaviors = gerdt_testkit::adversary::list_liars(1);
    let options = DevnetOptions {
        executor_count: 1,
        watcher_count: 0,
        executor_behaviors,
        ..Default::default()
    };
    let network = TestNetwork::start(options).await;
    let [account, worker] = network.create_worker_keys().await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    network.run_command(&format!("account authorize-submitter {owner} {BOND_CONFIG}")).await;
    let path = network.get_file_path("client.toml");
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, format!("verifiers = [\"{account}\"]\n{config}")).unwrap();
    let mut command = network.create_command("watcher run --config worker/worker.toml");
    let _watcher = command.stderr(Stdio::null()).spawn().unwrap();
    wait_until("the watcher is registered", async || {
        network.run_command(&format!("account workers {account}")).await.contains("watcher,active")
    })
    .await;
    network.run_command(&format!("bond withdraw {BOND_KEY} --transfer-id all")).await;
    let funds: Value = network.run_json(&format!("account show {account}")).await;
    assert_eq!([&funds["balance"], &funds["bonded"]], ["0.00", "10000.00"]);
    assert_eq!(
        [&funds["verifier_bonds"][0]["worker"], &funds["verifier_bonds"][0]["amount"]],
        [&*worker, "10000.00"]
    );

    network.submit_jobs("night", 6, 100_000).await;
    let rows = network.assert_settles_correctly("night").await;
    assert!(rows.iter().all(|row| row.verified) && rows[0].eliminated_claims > 0, "{rows:?}");
    network.run_command(&format!("account revoke-worker {worker} {BOND_CONFIG}")).await;
    wait_until("the bond has returned", async || {
        network.run_json::<Value>(&format!("account show {account}")).await["bonded"] == "0.00"
    })
    .await;
}

#[tokio::test]
async fn independent_watcher_defends_only_its_beneficiary() {
    let parameters =
        gerdt_types::Parameters { base_window_blocks: 60, ..gerdt_types::Parameters::for_devnet() };
    let options = DevnetOptions {
        executor_count: 2,
        executor_behaviors: gerdt_testkit::adversary::list_liars(1),
        watcher_count: 0,
        parameters,
        ..Default::default()
    };
    let network = TestNetwork::start(options).await;
    let [account, _] = network.create_worker_keys().await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    let selection = String::from_iter((0..4).map(|index| format!(" --beneficiary policy-{index}")));
    let watch =
        format!("watch --config worker/worker.toml --owner {owner} --batch-id night{selection}");
    let rows = (0..10)
        .map(|index| format!("job-{index},policy-{},250000,2000000,{index},64\n", index % 5));
    let text =
        "job_id,beneficiary,limit,steps,seed,result_bytes\n".to_owned() + &String::from_iter(rows);
    std::fs::write(network.get_file_path("night.csv"), text).unwrap();
    let submission = "batch submit night.csv --batch-id night --no-verifier";
    let (coverage, _) = tokio::join!(network.run_command(&watch), network.run_command(submission));
    assert!(coverage.ends_with("confirmed 8, missed 0, contradicted 0\n"), "{coverage}");

    let rows: Vec<ReportRow> = network.run_json("batch report night").await;
    let expected_rows: Vec<ReportRow> = network.run_json("batch run-local night.csv").await;
    for (row, expected) in rows.iter().zip(expected_rows) {
        match &*row.beneficiary {
            "policy-4" => assert_eq!(row.eliminated_claims, 0),
            _ => assert_eq!((row.payout, row.result_root), (expected.payout, expected.result_root)),
        }
    }
    let lie_count = rows.iter().filter(|row| row.eliminated_claims > 0).count();
    let claims = crate::disputes::scan_table::<gerdt_types::tables::Claims>(&network).await;
    let own_claims = claims.iter().filter(|(_, claim)| claim.account.to_string() == account);
    assert_eq!(own_claims.count(), lie_count);
    assert!((1..8).contains(&lie_count));
    let liar = network.devnet.get_node("executor-0").unwrap().account;
    let statement = network.run_command(&format!("account statement {liar}")).await;
    assert_eq!(statement.matches("slashed_bond").count(), lie_count);

    let rows: Vec<Value> = network.run_json(&format!("account statement {liar} --totals")).await;
    let sum_amounts = |kinds: &[&str]| -> Amount {
        let rows = rows.iter().filter(|row| kinds.contains(&row["kind"].as_str().unwrap()));
        rows.map(|row| row["amount"].as_str().unwrap().parse::<Amount>().unwrap()).sum()
    };
    let nights: Vec<Value> =
        network.run_json(&format!("account statement {liar} --by-night")).await;
    let slashes = nights.iter().map(|row| row["slashed"].as_str().unwrap().parse().unwrap());
    assert_eq!(slashes.sum::<Amount>(), sum_amounts(&["slashed_bond"]));
    let time = rows[0]["time"].as_str().unwrap().parse::<jiff::Timestamp>().unwrap();
    assert!(jiff::Timestamp::now().duration_since(time).as_secs() < 3600);
    assert!(nights.iter().any(|row| row["night"].is_string() && row["night"] == rows[0]["night"]));
    let initial_balance = network.devnet.create_client().unwrap().get_genesis().balances[&liar];
    assert_eq!(
        initial_balance + sum_amounts(&["total_earnings"]),
        sum_amounts(&["slashed_bond", "expired_lease", "total_fees", "bonded", "balance"])
    );
}

#[tokio::test]
async fn independent_watcher_confirms_a_job_that_settled_while_it_was_down() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.create_worker_keys().await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    let text = "job_id,beneficiary,limit,steps,result_bytes\na,b,1,2000000,0\n";
    std::fs::write(network.get_file_path("night.csv"), text).unwrap();
    let executor = network.devnet.get_node("executor-0").unwrap();
    executor.send_signal(Signal::STOP);
    network.run_command("batch submit night.csv --batch-id night --no-verifier").await;

    let watch = format!("watch --config worker/worker.toml --owner {owner} --batch-id night");
    let mut watcher = network.create_command(&watch).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let wait_for_check =
        async { while !lines.next_line().await.unwrap().unwrap().contains("checked 1") {} };
    timeout(TIMEOUT, wait_for_check).await.unwrap();
    watcher.kill().await.unwrap();
    executor.send_signal(Signal::CONT);
    network.run_command("batch wait night").await;

    let coverage = network.run_command(&watch).await;
    assert!(coverage.ends_with("confirmed 1, missed 0, contradicted 0\n"), "{coverage}");
    assert_eq!(network.get_file_path("worker/data/traces").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn independent_watcher_names_an_uncovered_job_at_once_and_exits_with_status_3() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.create_worker_keys().await;
    network.run_command(&format!("bond withdraw 49800 {BOND_KEY} --transfer-id out")).await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    let text = "job_id,beneficiary,limit,steps,result_bytes\na,b,1,2000000,0\n";
    std::fs::write(network.get_file_path("night.csv"), text).unwrap();
    let executor = network.devnet.get_node("executor-0").unwrap();
    executor.send_signal(Signal::STOP);
    network.run_command("batch submit night.csv --batch-id night --no-verifier").await;

    let watch = format!("watch --config worker/worker.toml --owner {owner} --batch-id night");
    let mut watcher = network.create_command(&watch).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut read_line =
        async || timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
    let line = read_line().await;
    assert!(line.starts_with("uncovered job 0/0 (a): too few funds"), "{line}");
    while !read_line().await.contains("checked 1, challenged 0; uncovered 1, needed funds 283.") {}
    executor.send_signal(Signal::CONT);
    assert_eq!(timeout(TIMEOUT, watcher.wait()).await.unwrap().unwrap().code(), Some(3));
}

#[tokio::test]
async fn independent_watcher_succeeds_for_an_aborted_batch() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.create_worker_keys().await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    let text = "job_id,beneficiary,limit,steps,result_bytes\na,b,1,2000000,0\n";
    std::fs::write(network.get_file_path("night.csv"), text).unwrap();
    network.run_command("batch submit night.csv --batch-id night --no-verifier").await;
    network.run_command("batch abort night").await;
    let watch = format!("watch --config worker/worker.toml --owner {owner} --batch-id night");
    let coverage = network.run_command(&watch).await;
    assert!(coverage.ends_with("confirmed 0, missed 0, contradicted 0; aborted 1\n"), "{coverage}");
}

#[tokio::test]
async fn independent_watcher_waits_out_an_outage_at_its_start() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 0, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    let mut command = network.create_command(&format!("watch --owner {owner} --config"));
    command.arg(network.devnet.get_node("executor-0").unwrap().get_config_path());
    let mut watcher = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(watcher.stderr.take().unwrap()).lines();
    let line = timeout(TIMEOUT, log.next_line()).await.unwrap().unwrap().unwrap();
    assert!(line.contains("retrying"), "{line}");

    network.devnet.start_nodes(|node| node.name.starts_with("validator")).unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let line = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
    assert!(line.unwrap().starts_with("queued 0"));
}

#[tokio::test]
async fn owner_statement_reconciles_through_a_night_and_an_issuance() {
    let options = DevnetOptions {
        executor_behaviors: gerdt_testkit::adversary::list_liars(1),
        ..Default::default()
    };
    let network = TestNetwork::start(options).await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    // Returns the statement's amounts by kind.
    let reconcile_statement = async || {
        let rows: Vec<Value> = network.run_json("account statement --totals").await;
        let mut amounts = BTreeMap::<String, Amount>::new();
        for row in rows {
            *amounts.entry(row["kind"].as_str().unwrap().into()).or_default() +=
                row["amount"].as_str().unwrap().parse().unwrap();
        }
        let sum_amounts = |kinds: &[&str]| {
            kinds.iter().filter_map(|kind| amounts.get(*kind)).copied().sum::<Amount>()
        };
        assert_eq!(
            sum_amounts(&["genesis_balance", "issuance", "total_earnings"]),
            sum_amounts(&["total_execution_fees", "total_fees", "escrow", "bonded", "balance"]),
            "{amounts:?}"
        );
        amounts
    };
    network.submit_jobs("night", 6, 2_000_000).await;
    wait_until("the escrow is released", async || {
        !reconcile_statement().await.contains_key("escrow")
    })
    .await;
    let rows = network.assert_settles_correctly("night").await;
    assert!(rows.iter().any(|row| row.payout > Some(Amount::ZERO)));

    for (index, expected) in ["1 of 3", "2 of 3", "credited", "credited"].into_iter().enumerate() {
        let key = format!("--operator-key-file nodes/validator-{index}/node.key");
        let command = format!("account issue {owner} 12.34 --issuance-id refill {key}");
        let output = network.run_command(&command).await;
        assert!(output.contains(expected), "{output}");
    }
    let amounts = reconcile_statement().await;
    assert_eq!([amounts["issuance"], amounts["total_execution_fees"]], [Amount(1234), Amount(6)]);
}

#[tokio::test]
async fn cancelled_batch_with_a_gap_releases_all_escrow() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("complete", 5, 2_000_000).await;
    let (client, signer) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    let expected_rows = network.assert_settles_correctly("complete").await;
    assert!(
        network.run_failing_command("batch cancel complete").await.contains("cannot be withdrawn")
    );
    let spec = BatchSpec { name: "partial".into(), ..client.fetch_batch(0).await.unwrap().spec };
    let jobs: Vec<JobSpec> =
        vec![client.scan_rows::<JobSpecs>(&()).await.unwrap().value.remove(2).1];
    for action in [Action::CreateBatch(spec), Action::AddJobs { batch: 1, first_index: 2, jobs }] {
        client.submit_action(&signer, action).await.unwrap();
    }
    wait_until("the command's client has the same height", async || {
        network.run_json::<Value>("status").await["height"].as_u64() >= Some(client.get_height())
    })
    .await;

    let text = network.run_command("batch submit complete.csv --batch-id partial --dry-run").await;
    assert!(text.contains("only 1 of 5 jobs are submitted"), "{text}");
    let summary: Value = network.run_json("batch cancel partial").await;
    assert_eq!([&summary["cancelled_count"], &summary["placeholder_count"]], [4, 0]);
    let batch = timeout(TIMEOUT, client.wait_for_batch(1, |_| {})).await.unwrap().unwrap();
    assert_eq!((batch.escrow, Some(batch.total_payout)), (Amount::ZERO, expected_rows[2].payout));
    let rows: Vec<ReportRow> = network.run_json("batch report partial").await;
    assert_eq!((rows.len(), &*rows[0].job_id), (1, "job-2"));
    let message = network.run_failing_command("batch submit complete.csv --batch-id partial").await;
    assert!(message.contains("choose another batch id"), "{message}");
}

#[tokio::test]
async fn cancellation_outlasts_chunks_that_are_still_arriving() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("complete", 40, 2_000_000).await;
    let (client, signer) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    wait_until("the batch is visible", async || client.fetch_jobs(0).await.is_ok()).await;
    let jobs = client.fetch_jobs(0).await.unwrap().value;
    let spec = BatchSpec { name: "partial".into(), ..client.fetch_batch(0).await.unwrap().spec };
    client.submit_action(&signer, Action::CreateBatch(spec)).await.unwrap();
    let send_job = async |first_index: u32| {
        let action = Action::AddJobs {
            batch: 1,
            first_index,
            jobs: vec![jobs[first_index as usize].0.clone()],
        };
        client.send_transactions(&[client.sign_action(&signer, action)], u32::MAX).await;
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    };
    for index in [1, 3, 5] {
        send_job(index).await;
    }
    let (summary, ()) = tokio::join!(client.cancel_batch(&signer, 1), async {
        for index in (7..30).step_by(2) {
            send_job(index).await;
        }
    });
    let (summary, rows) = (summary.unwrap(), client.fetch_jobs(1).await.unwrap().value);
    assert_eq!(rows.len(), summary.remaining_count);
}

/// Creates the batch `partial` from the two jobs of `complete.csv`, and adds only job `index`.
async fn start_partial_batch(index: u32) -> TestNetwork {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("complete", 2, 100_000).await;
    let (client, signer) =
        (network.devnet.create_client().unwrap(), network.devnet.load_submitter().unwrap());
    wait_until("the batch is visible", async || client.fetch_jobs(0).await.is_ok()).await;
    let jobs = vec![client.fetch_jobs(0).await.unwrap().value.remove(index as usize).0];
    let spec = BatchSpec { name: "partial".into(), ..client.fetch_batch(0).await.unwrap().spec };
    for action in
        [Action::CreateBatch(spec), Action::AddJobs { batch: 1, first_index: index, jobs }]
    {
        client.submit_action(&signer, action).await.unwrap();
    }
    wait_until("the command's client has the same height", async || {
        network.run_json::<Value>("status").await["height"].as_u64() >= Some(client.get_height())
    })
    .await;
    network
}

#[tokio::test]
async fn a_wait_reports_a_cancellation_and_a_repeat_cancels_nothing() {
    for index in 0..2 {
        let network = start_partial_batch(index).await;
        network.run_command("batch cancel partial").await;
        let text = network.run_command("batch wait partial").await;

        assert!(text.contains("it was cancelled, so the other jobs"), "{text}");
        for (batch_id, expected) in [("partial", true), ("complete", false)] {
            let summary: Value = network.run_json(&format!("batch wait {batch_id}")).await;
            assert_eq!(summary["is_cancelled"], expected);
        }
        let error = network.run_failing_command("batch cancel partial").await;
        assert!(error.contains("already cancelled"), "{error}");
    }
}

#[tokio::test]
async fn a_json_dry_run_distinguishes_a_partial_batch() {
    let network = start_partial_batch(0).await;
    let fetch_plan = async |name: &str| {
        network
            .run_json::<Value>(&format!("batch submit complete.csv --batch-id {name} --dry-run"))
            .await
    };
    let (partial, complete) = (fetch_plan("partial").await, fetch_plan("complete").await);
    assert_eq!(complete, Value::Null);
    assert_eq!([&partial["job_count"], &partial["added_count"]], [1, 1]);
    assert_eq!(partial["total_limit"], "0.00");
}

#[tokio::test]
async fn a_batch_with_a_gap_is_exported_and_audited() {
    let network = start_partial_batch(1).await;
    network.run_command("batch cancel partial").await;
    network.run_command("batch wait partial").await;
    let summary: Value = network.run_json("payment export partial --run-id a --output a.csv").await;
    assert_eq!([&summary["payment_count"], &summary["failed_count"]], [1, 0]);
    let summary: Value = network.run_json("evidence export partial --output partial.bin").await;
    assert_eq!([&summary["job_count"], &summary["failed_count"]], [1, 0]);
}
