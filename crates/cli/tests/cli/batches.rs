//! `gerdt batch` and `gerdt status`, and conventions that all commands share.

use crate::support::*;
use gerdt_client::{
    ReportRow,
    files::{load_genesis, write_genesis},
};
use gerdt_devnet::DevnetOptions;
use gerdt_types::{Amount, Genesis, JobStatus};
use gerdt_vm::assembler::*;
use serde_json::Value;
use std::fs;

#[tokio::test]
async fn a_users_program_settles_with_capped_and_failed_jobs() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let code = [vec![addi(A1, ZERO, 1234)], store_extended_payout(A1), exit_program(0)].concat();
    fs::write(network.get_file_path("model.elf"), build_extended_elf(&code, &[1; 200_000]))
        .unwrap();
    let text = "job_id,beneficiary,limit,step_limit,input\nfull,a,50,10000,x\ncapped,a,5,10000,\nshort,a,50,2,\n";
    fs::write(network.get_file_path("jobs.csv"), text).unwrap();
    let command = "batch submit jobs.csv --batch-id night --program model.elf";
    tokio::join!(network.run_command(command), network.run_command(command));
    network.run_command("batch wait night").await;
    for report in ["batch report night", "batch run-local jobs.csv --program model.elf"] {
        let rows: Vec<ReportRow> = network.run_json(report).await;
        let actual: Vec<_> = rows.iter().map(|row| (row.status, row.payout.unwrap())).collect();
        let expected = [
            (JobStatus::Final, Amount(1234)),
            (JobStatus::Final, Amount(500)),
            (JobStatus::Failed, Amount(0)),
        ];
        assert_eq!(actual, expected);
    }
    let mut min_height = network.run_json::<Value>("batch wait night").await["height"].as_u64();
    for command in
        ["batch report night", "payment list night", "account statement", "account workers"]
    {
        let output = network.create_command(command).output().await.unwrap();
        let text = String::from_utf8(output.stderr).unwrap();
        let height = text.lines().find_map(|line| line.strip_prefix("height ")?.parse().ok());
        assert!(height >= min_height, "{command}: {text}");
        min_height = height;
    }
    let result: Value = network.run_json("result get night full --output result").await;
    assert!(result["height"].as_u64() >= min_height, "{result}");
    fs::write(network.get_file_path("jobs.csv"), text.replace(",x", ",y")).unwrap();
    assert!(
        network.run_failing_command(command).await.contains("already exists with different jobs")
    );
}

#[tokio::test]
async fn negative_invalid_and_capped_payouts_are_reported() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    // Pays the input's first 8 bytes unchecked, as the SDK of release 0.3.0 does.
    let address = load_immediate(A1, gerdt_vm::layout::INPUT_BASE);
    let code = [address, vec![ld(A1, A1, 0)], store_extended_payout(A1), exit_program(0)].concat();
    fs::write(network.get_file_path("model.elf"), build_extended_elf(&code, &[])).unwrap();
    let invalid = "payout is NaN or infinite or has overflowed (bits 0x7fffffffffffffff)";
    let cases = [
        (500, (JobStatus::Final, Amount(500), false, None)),
        (501, (JobStatus::Final, Amount(500), true, None)),
        (-500_000, (JobStatus::Final, Amount(0), false, None)),
        (i64::MAX, (JobStatus::Failed, Amount(0), false, Some(invalid))),
    ];
    let mut text = "job_id,beneficiary,limit,step_limit,input\n".to_owned();
    for (index, (payout, _)) in cases.iter().enumerate() {
        text += &format!("job-{index},a,5,10000,hex:{:016x}\n", payout.swap_bytes());
    }
    fs::write(network.get_file_path("jobs.csv"), text).unwrap();
    network.run_command("batch submit jobs.csv --batch-id night --program model.elf").await;
    network.run_command("batch wait night").await;
    network.run_command("evidence export night --output night.bin").await;
    for report in [
        "batch report night",
        "batch run-local jobs.csv --program model.elf",
        "evidence report night.bin --genesis genesis.json",
    ] {
        let rows: Vec<ReportRow> = network.run_json(report).await;
        let actual = rows
            .iter()
            .map(|row| (row.status, row.payout.unwrap(), row.capped, row.failure.as_deref()));
        assert_eq!(Vec::from_iter(actual), cases.map(|(_, expected)| expected), "{report}");
    }
    for (payout, (.., failure)) in &cases[2..] {
        fs::write(network.get_file_path("input"), payout.to_le_bytes()).unwrap();
        let report: Value = network.run_json("vm run model.elf --input-file input").await;
        assert_eq!(
            (report["payout"].as_str(), report["failure"].as_str()),
            (Some("0.00"), *failure)
        );
    }
}

#[tokio::test]
async fn several_kernels_and_a_large_result_settle_in_one_batch() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let text = "job_id,beneficiary,limit,steps,kernel,result_bytes\nsmall,a,500000,1000000,stencil,9\n\
        large,a,500000,1000000,stencil,33554432\nfloat,a,500000,1000000,inundation,9\n";
    fs::write(network.get_file_path("night.csv"), text).unwrap();
    network.run_command("batch submit night.csv --batch-id night").await;
    network.assert_settles_correctly("night").await;
    network.run_command("result get night large --no-recompute --output result").await;
    assert_eq!(fs::metadata(network.get_file_path("result")).unwrap().len(), 32 << 20);
}

#[tokio::test]
async fn commands_report_a_lost_quorum_and_a_retry_succeeds() {
    let mut network =
        TestNetwork::start(DevnetOptions { executor_count: 0, ..Default::default() }).await;
    network.submit_jobs("night", 3, 1_000_000).await;
    network
        .devnet
        .kill_nodes(|node| ["validator-0", "validator-1"].contains(&&*node.name))
        .unwrap();
    wait_until("status reports no quorum", async || {
        let output = network.create_command("status").output().await.unwrap();
        String::from_utf8_lossy(&output.stdout).contains("no quorum")
    })
    .await;
    let submission = "batch submit night.csv --batch-id second";
    let errors = tokio::join!(
        network.run_failing_command(submission),
        network.run_failing_command("batch wait night --timeout 1"),
        network.run_failing_command("payment export night --run-id a --output a.csv"),
    );
    for error in <[String; 3]>::from(errors) {
        assert!(error.contains("no quorum"), "{error}");
    }
    assert!(!network.get_file_path("a.csv").exists());

    network.devnet.start_network().await.unwrap();
    assert_eq!(network.run_json::<Value>(submission).await["number"], 1);
    let url = network.devnet.get_node("validator-2").unwrap().rpc_url.clone().unwrap();
    wait_until("validator-2 votes again", async || {
        let status: Value = network.run_json(&format!("status --validator {url}")).await;
        assert!(status["height"].as_u64() > Some(0), "{status}");
        status["node"]["is_voting"] == true
    })
    .await;
}

#[tokio::test]
async fn a_forgotten_program_or_data_file_is_refused_before_any_request() {
    let network = TestNetwork::create(DevnetOptions::default()).await;
    let path = network.get_file_path("genesis.json");
    let genesis = Genesis { is_test_network: false, ..load_genesis(&path).unwrap() };
    write_genesis(&path, &genesis).unwrap();
    let elf = include_bytes!("../../../../guests/elf/terrain.elf");
    fs::write(network.get_file_path("model.elf"), elf).unwrap();
    let model_jobs = "job_id,beneficiary,limit,step_limit,input\na,b,1,1e6,9 10\n";
    for (text, command, expected) in [
        ("job_id,beneficiary,limit\na,b,1\n", "submit --batch-id a", "a production chain"),
        ("job_id,beneficiary,limit,seed\na,b,1,7\n", "submit --batch-id a", "pass --program"),
        (model_jobs, "submit --batch-id a", "pass --program"),
        (model_jobs, "submit --batch-id a --program model.elf", "the sender's control totals"),
        (model_jobs, "submit --batch-id a --program model.elf --no-control-totals", "pass --data"),
        (model_jobs, "run-local --program model.elf", "pass --data"),
    ] {
        fs::write(network.get_file_path("jobs.csv"), text).unwrap();
        let error = network.run_failing_command(&format!("batch {command} jobs.csv")).await;
        assert!(error.contains(expected), "{command}: {error}");
    }
    network.run_command("batch run-local jobs.csv --program model.elf --no-data").await;
}

#[tokio::test]
async fn a_dry_run_spends_nothing_and_states_what_the_submission_costs() {
    let network =
        TestNetwork::start(DevnetOptions { executor_count: 0, ..Default::default() }).await;
    let rows = String::from_iter((0..5).map(|index| format!("{index},b,10,1e11,montecarlo,0\n")));
    let csv = format!("job_id,beneficiary,limit,steps,kernel,result_bytes\n{rows}");
    fs::write(network.get_file_path("jobs.csv"), &csv).unwrap();
    let parse_amount = |value: &Value| value.as_str().unwrap().parse::<Amount>().unwrap();
    let fetch_balance =
        async || parse_amount(&network.run_json::<Value>("account show").await["balance"]);
    let balance = fetch_balance().await;

    let command = "batch submit jobs.csv --batch-id night";
    let text = network.run_command(&format!("{command} --dry-run")).await;
    for expected in ["steps/s", "escrow  50.00 EUR", "fees", "bonds", "finish", "no executor"] {
        assert!(text.contains(expected), "{text}");
    }
    let plan: Value = network.run_json(&format!("{command} --dry-run --rate 1e7")).await;
    // Five jobs of 10,000 s on the verifier's two cores.
    assert_eq!((&plan["work_s"], &plan["limited_by"]), (&5e4.into(), &"verifier_cores".into()));
    assert!((25_000.0..25_010.0).contains(&plan["duration_s"].as_f64().unwrap()), "{plan}");
    // The second of two jobs waits for a 64th of the first, and then for its own run (C6).
    let two_jobs = Vec::from_iter(csv.lines().take(3)).join("\n");
    fs::write(network.get_file_path("two.csv"), two_jobs).unwrap();
    let short_plan: Value =
        network.run_json("batch submit two.csv --batch-id two --dry-run --rate 1e7").await;
    assert_eq!(short_plan["limited_by"], "watch_cores");
    assert_eq!(short_plan["duration_s"], 10_156.25 + 5.5);
    assert_eq!(fetch_balance().await, balance);

    network.run_command(&format!("{command} --rate 1e7")).await;
    let expected = parse_amount(&plan["total_limit"]) + parse_amount(&plan["total_fees"]);
    let spent = balance - fetch_balance().await;
    assert!(spent <= expected && expected - spent < Amount(5), "{spent} of {expected}");

    network.run_command(&format!("{command} --rate 1e7")).await;
    for options in ["--rate 2e7", "--rate 2e7 --dry-run"] {
        let error = network.run_failing_command(&format!("{command} {options}")).await;
        assert!(
            ["rate", "10000000", "20000000"].iter().all(|text| error.contains(text)),
            "{error}"
        );
    }

    network.run_command("batch submit jobs.csv --batch-id measured").await;
    let rates = crate::disputes::scan_table::<gerdt_types::tables::DeclaredRates>(&network).await;
    assert_eq!((rates.len(), rates[0].1), (2, 10_000_000));
    assert!(network.run_command(&format!("{command} --dry-run")).await.contains("exists"));
}

#[tokio::test]
async fn a_declaration_reaches_the_workers_and_the_evidence() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    // fdiv.d ft0, ft0, ft0
    let code = [vec![0x1a00_7053], exit_program(0)].concat();
    fs::write(network.get_file_path("model.elf"), build_extended_elf(&code, &[])).unwrap();
    let text = "job_id,beneficiary,limit,step_limit,input\na,b,5,1e6,x\n";
    fs::write(network.get_file_path("jobs.csv"), text).unwrap();
    let mut arguments = "jobs.csv --program model.elf".to_owned();
    for (flag, value) in [("--handles-nans", ""), ("--default-payout", " 1.25")] {
        let error = network
            .run_failing_command(&format!("batch submit {arguments} --batch-id night"))
            .await;
        assert!(error.contains(&format!("declare {flag}")), "{error}");
        arguments += &format!(" {flag}{value}");
    }
    network.run_command(&format!("batch submit {arguments} --batch-id night")).await;
    network.run_command("batch wait night").await;
    let fetch_outcome = async |arguments: &str| {
        let row = network.run_json::<Vec<ReportRow>>(arguments).await.remove(0);
        (row.payout, row.status, row.step_count, row.result_root)
    };
    let expected = fetch_outcome("batch report night").await;
    assert_eq!((expected.0, expected.1), (Some(Amount(125)), JobStatus::Final));
    assert_eq!(fetch_outcome(&format!("batch run-local {arguments}")).await, expected);
    network.run_command("evidence export night --output night.bin").await;
    network
        .run_command("evidence verify night.bin --genesis genesis.json --program model.elf")
        .await;
    network.run_command("evidence rerun night.bin a --genesis genesis.json").await;
}

#[tokio::test]
async fn a_data_file_must_have_its_providers_digest_on_a_production_chain() {
    const DIGEST: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let write_file =
        |name: &str, bytes: &[u8]| fs::write(network.get_file_path(name), bytes).unwrap();
    let code = [store_extended_payout(ZERO), exit_program(0)].concat();
    write_file("model.elf", &build_extended_elf(&code, &[]));
    write_file("jobs.csv", b"job_id,beneficiary,limit,step_limit,input\na,b,5,1e6,x\n");
    let command = "batch submit jobs.csv --batch-id a --program model.elf --data grid --dry-run";
    write_file("grid", b"ab");
    network.run_command(command).await;
    let error = network.run_failing_command(&format!("{command} --data-sha256 {DIGEST}")).await;
    assert!(error.contains("truncated"), "{error}");
    write_file("SHA256SUMS", format!("{DIGEST}  grid\n").as_bytes());
    let error = network.run_failing_command(&format!("{command} --no-data-digest")).await;
    assert!(error.contains("truncated"), "{error}");
    write_file("grid", b"abc");
    network.run_command(command).await;

    let path = network.get_file_path("genesis.json");
    let genesis = Genesis { is_test_network: false, ..load_genesis(&path).unwrap() };
    let data = gerdt_vm::SharedData::new(b"abc".into()).unwrap();
    let validate = |digest, is_waived| {
        gerdt_dataset::validate_digest(&data, digest, is_waived, Some(&genesis))
    };
    assert_eq!(validate(None, false), Err(gerdt_dataset::DigestError::Missing));
    assert_eq!([validate(None, true), validate(DIGEST.parse().ok(), false)], [Ok(()), Ok(())]);
}

#[tokio::test]
async fn a_closed_pipe_is_not_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let rows: String = (0..200).map(|index| format!("job-{index},a,1,9,montecarlo,0\n")).collect();
    let text = format!("job_id,beneficiary,limit,steps,kernel,result_bytes\n{rows}");
    fs::write(directory.path().join("jobs.csv"), text).unwrap();
    for arguments in ["batch run-local jobs.csv", "batch run-local jobs.csv --json"] {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = create_command(directory.path(), arguments);
        let output = command.as_std_mut().stdout(writer).output().unwrap();
        assert!(
            output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("error"),
            "{output:?}"
        );
    }
}

#[tokio::test]
async fn declared_headings_control_totals_and_the_currency_are_checked() {
    let directory = tempfile::tempdir().unwrap();
    let text = "Site,beneficiary,TIV,steps,Currency,Floors\nj,p,80000,9,JPY,2\n";
    fs::write(directory.path().join("jobs.csv"), text).unwrap();
    let command = "batch run-local jobs.csv --column job_id=Site --column limit=TIV \
        --ignore-column Floors --currency JPY --expect-job-count 1 --expect-total-limit 80000";
    assert!(run_command(directory.path(), command).await.contains("\nj,p,final,"));
    for (old, new, expected) in [
        ("JPY", "EUR", "(Currency): \"JPY\": expected EUR"),
        ("count 1", "count 2", "--expect-job-count"),
        ("80000", "80001", "--expect-total-limit"),
    ] {
        let mut command = create_command(directory.path(), &command.replace(old, new));
        let output = command.output().await.unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected), "{stderr}");
    }
}

#[tokio::test]
async fn the_command_reference_is_current() {
    let repository = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let is_current = run_command(&repository, "help-markdown").await
        == fs::read_to_string(repository.join("docs/reference/cli.md")).unwrap();
    assert!(is_current, "run `cargo run -q -- help-markdown > docs/reference/cli.md`");
}
