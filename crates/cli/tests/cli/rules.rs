//! `gerdt rules`

use crate::mock::{BALANCE, Fault, Network, create_genesis, create_signer};
use crate::support::{TestNetwork, run_failing_command, wait_until};
use gerdt_client::files::{write_genesis, write_key};
use gerdt_devnet::DevnetOptions;
use gerdt_engine::workloads::Kernel;
use gerdt_types::tables::{Accounts, Receipts, Table};
use gerdt_types::{Amount, Parameters, TableRead, encode};
use serde_json::Value;
use std::{fs, sync::Arc};

#[tokio::test]
async fn a_quorum_approves_a_parameter_and_a_cap_that_each_validator_has_measured() {
    // Any machine exceeds the default cap of 4,000 steps/s.
    let parameters = Parameters { steps_per_block: 1000, ..Parameters::for_devnet() };
    let options =
        DevnetOptions { executor_count: 0, watcher_count: 1, parameters, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let text = "job_id,beneficiary,limit,steps,kernel,result_bytes\na,b,1,1e7,montecarlo,0\n";
    fs::write(network.get_file_path("jobs.csv"), text).unwrap();
    let get_key = |index: u32| format!("--operator-key-file nodes/validator-{index}/node.key");
    let plan_batch = "batch submit jobs.csv --batch-id night --rate 1e6 --dry-run";
    let old_plan: Value = network.run_json(plan_batch).await;

    let proposal: Value = network.run_json("rules propose --jobs jobs.csv --output measured").await;
    let program = Kernel::Montecarlo.get_program_hash().to_string();
    assert!(proposal["program_caps"][&program].as_u64() > Some(4000), "{proposal}");
    network.run_command("rules propose --jobs jobs.csv --cap 1e12 --output impossible").await;
    network
        .run_command(
            "rules propose --jobs jobs.csv --cap 1e5 --parameter min_bond=7.50 --output new",
        )
        .await;
    network.run_command("rules propose --parameter steps_per_block=2000 --output faster").await;
    network
        .run_command("rules propose --parameter steps_per_block=100000000000 --output too_fast")
        .await;
    assert!(network.run_command("rules review new").await.contains("min_bond = \"7.50\""));
    for (arguments, expected) in [
        ("propose --output empty".into(), "changes nothing"),
        ("propose --parameter block_interval_ms=9 --output fixed".into(), "block_interval_ms"),
        (format!("approve new {}", get_key(0)), "pass --jobs"),
        (format!("approve impossible --jobs jobs.csv {}", get_key(0)), "below the proposed cap"),
        (format!("approve faster {}", get_key(0)), "raises steps_per_block"),
        (format!("approve too_fast --jobs jobs.csv {}", get_key(0)), "below the proposed cap"),
    ] {
        let error = network.run_failing_command(&format!("rules {arguments}")).await;
        assert!(error.contains(expected), "{arguments}: {error}");
    }

    let approve = async |index| -> Value {
        network.run_json(&format!("rules approve new --jobs jobs.csv {}", get_key(index))).await
    };
    network.run_command(&format!("rules approve faster --jobs jobs.csv {}", get_key(0))).await;
    approve(0).await;
    let rules: Value = network.run_json(&format!("rules withdraw {}", get_key(0))).await;
    assert_eq!(rules["approvals"], serde_json::json!({}));
    approve(1).await;
    assert_eq!(approve(2).await["index"], 0);
    let rules = approve(3).await;
    assert_eq!([&rules["index"], &rules["program_caps"][&program]], [1, 100_000]);
    assert_eq!(rules["parameters"]["min_bond"], "7.50");
    assert!(
        network.run_failing_command("rules review new").await.contains("in effect or outdated")
    );

    // The window assumes 10^7 steps at the cap.
    let new_plan: Value = network.run_json(plan_batch).await;
    let durations_s = [old_plan, new_plan].map(|plan| plan["duration_s"].as_f64().unwrap());
    assert_eq!(durations_s[0] - durations_s[1], 2500.0 - 100.0);
}

#[tokio::test]
async fn an_operator_key_is_the_credential_of_its_commands() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    for index in 0..4 {
        let path = network.get_file_path(&format!("nodes/validator-{index}/config.toml"));
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config.replace("public_reads = true", "public_reads = false")).unwrap();
    }
    network.devnet.start_nodes(|_| true).unwrap();
    wait_until("a proposal is written", async || {
        let mut command =
            network.create_command("rules propose --parameter min_bond=7.50 --output new");
        command.output().await.unwrap().status.success()
    })
    .await;
    fs::write(network.get_file_path("operator.toml"), "genesis = 'genesis.json'").unwrap();
    let error = network.run_failing_command("rules show --config operator.toml").await;
    assert!(error.contains("403"), "{error}");
    let issuance = format!(
        "account issue {} 5 --issuance-id a",
        network.devnet.load_submitter().unwrap().get_account()
    );
    for command in ["rules approve new", "rules withdraw", "validator-set withdraw", &issuance] {
        let key = "--operator-key-file nodes/validator-0/node.key";
        network.run_command(&format!("{command} {key} --config operator.toml")).await;
    }
}

#[tokio::test]
async fn commands_use_the_changed_fee_and_bond() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let bond_account = network.run_command("key generate account --dir bonds").await;
    let key = "--bond-key-file bonds/account.key";
    network.run_command(&format!("bond deposit 1000 {key} --transfer-id in")).await;
    let parameters = "--parameter min_fee_per_kib=5.00 --parameter min_bond=5000.00";
    network.run_command(&format!("rules propose {parameters} --output new")).await;
    for index in 0..3 {
        let key = format!("--operator-key-file nodes/validator-{index}/node.key");
        network.run_command(&format!("rules approve new {key}")).await;
    }

    let config = "genesis = 'genesis.json'\nkey_file = 'bonds/account.key'\ndata_dir = 'watch'";
    fs::write(network.get_file_path("watch.toml"), config).unwrap();
    let arguments = format!("watch --owner {} --config watch.toml", bond_account.trim());
    let error = network.run_failing_command(&arguments).await;
    assert!(error.contains("has 1000.00, but a challenge needs at least 5000.00"), "{error}");
    for (role, expected) in [("executor", "at least 5000.00"), ("watcher", "verifier_bond is")] {
        let arguments = format!("preflight {role} --config watch.toml");
        let output = network.create_command(&arguments).output().await.unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        assert!(!output.status.success() && report.contains(expected), "{report}");
    }

    for (amount, transfer_id, is_funded) in [("9000", "bond", false), ("5", "fee", true)] {
        network
            .run_command(&format!("bond deposit {amount} {key} --transfer-id {transfer_id}"))
            .await;
        // A preflight may ask a validator that lacks the deposit.
        let expected = if is_funded {
            "ok      account"
        } else {
            "balance of 10000.00, but verifier_bond is 10000.00"
        };
        wait_until(expected, async || {
            let mut command = network.create_command("preflight watcher --config watch.toml");
            String::from_utf8(command.output().await.unwrap().stdout).unwrap().contains(expected)
        })
        .await;
    }

    network.run_command(&format!("bond withdraw {key} --transfer-id out")).await;
    let client = network.devnet.create_client().unwrap();
    wait_until("the bond account is empty", async || {
        let account = client.get_row::<Accounts>(&bond_account.trim().parse().unwrap()).await;
        account.unwrap().value.is_some_and(|account| account.balance == Amount::ZERO)
    })
    .await;
}

#[tokio::test]
async fn an_error_after_a_withdrawal_says_that_it_is_saved() {
    for command in ["rules", "validator-set"] {
        let (operator, mut genesis) = (create_signer(100), create_genesis());
        genesis.balances.extend([(operator.get_account(), BALANCE)]);
        let network = Network::start_with_genesis(genesis.clone()).await;
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        write_genesis(&directory.join("genesis.json"), &genesis).unwrap();
        write_key(&directory.join("key"), &operator.key).unwrap();
        let config = format!("genesis = 'genesis.json'\nvalidator_urls = {:?}", network.urls);
        fs::write(directory.join("client.toml"), config).unwrap();
        // Once the withdrawal has a receipt, queries of other tables fail.
        network.set_all_faults(Fault::Forge(Arc::new(|chain, query| {
            let prefix = Receipts::get_prefix_range(&()).start;
            if query.ranges.iter().any(|range| !range.start.starts_with(&prefix))
                && !chain.get_state().scan_rows::<Receipts>(&(), 1).unwrap().is_empty()
            {
                return Vec::new();
            }
            encode(&chain.create_reply(chain.get_height(), query))
        })));
        let arguments = format!("{command} withdraw --operator-key-file key --config client.toml");
        let error = run_failing_command(directory, &arguments).await;
        assert!(error.contains("the withdrawal is saved, but"), "{command}: {error}");
    }
}
