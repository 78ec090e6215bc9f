//! An executor that joins with an enrolment key, until that is revoked.

use crate::support::TestNetwork;
use gerdt_devnet::NodeRole;
use std::{fs, process::Stdio};

#[tokio::test]
async fn an_executor_enrols_itself_and_settles_jobs_until_its_enroller_is_revoked() {
    let mut network = TestNetwork::start(crate::results::create_options()).await;
    network.devnet.kill_nodes(|node| node.role == NodeRole::Executor).unwrap();
    let generate_key = async |arguments: &str| {
        let arguments = format!("key generate {arguments} --genesis genesis.json");
        network.run_command(&arguments).await.trim().to_owned()
    };
    let account = generate_key("account --dir bonds").await;
    let enroller = generate_key(&format!("enrolment --dir fleet --account {account}")).await;
    network
        .run_command("bond deposit 1000000 --bond-key-file bonds/account.key --transfer-id deposit")
        .await;
    let change_keys = async |options: String| {
        network
            .run_command(&format!("account change-keys {options} --config bonds/client.toml"))
            .await
    };
    let run_executor = "executor run --config fleet/worker.toml";
    assert!(network.run_failing_command(run_executor).await.contains("role enroller"));
    let error = network.run_failing_command("watcher run --config fleet/worker.toml").await;
    assert!(error.contains("only for executors"), "{error}");
    change_keys(format!("--grant {enroller}=enroller --daily-fee-limit 1")).await;

    let mut executor = network.create_command(run_executor).stderr(Stdio::null()).spawn().unwrap();
    let worker = network.run_command("key show fleet/data/worker.key").await;
    network.submit_jobs("night", 1, 2_000_000).await;
    network.assert_settles_correctly("night").await;
    let job = network.run_command("job show night job-0 --json").await;
    assert!(job.contains(worker.trim()), "{job}");
    executor.kill().await.unwrap();

    let config = format!(
        "genesis = 'genesis.json'\nkey_file = 'fleet/enrolment.key'\naccount = '{account}'\n"
    );
    fs::write(network.get_file_path("thief.toml"), config).unwrap();
    let error = network
        .run_failing_command(&format!(
            "account revoke-worker {} --force --config thief.toml",
            worker.trim()
        ))
        .await;
    assert!(error.contains("role admin"), "{error}");
    change_keys(format!("--revoke {enroller}")).await;
    assert!(network.run_failing_command(run_executor).await.contains("role enroller"));
}
