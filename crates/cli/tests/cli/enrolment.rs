//! An executor that joins with an enrolment key, until that is revoked.

use crate::support::{TIMEOUT, TestNetwork, wait_until};
use crate::{disputes::scan_table, follower::fetch_http_status};
use gerdt_devnet::{DevnetOptions, NodeRole, PortAllocator};
use gerdt_types::tables::Workers;
use rustix::process::{Pid, Signal, kill_process};
use std::{fs, process::Stdio};

/// Funds an account in `bonds`, and generates an enrolment key in `fleet`. Returns both public keys.
pub async fn create_fleet(network: &TestNetwork) -> (String, String) {
    let generate_key = async |arguments: &str| {
        let arguments = format!("key generate {arguments} --genesis genesis.json");
        network.run_command(&arguments).await.trim().to_owned()
    };
    let account = generate_key("account --dir bonds").await;
    let enroller = generate_key(&format!("enrolment --dir fleet --account {account}")).await;
    network
        .run_command("bond deposit 1000000 --bond-key-file bonds/account.key --transfer-id deposit")
        .await;
    (account, enroller)
}

#[tokio::test]
async fn an_executor_enrols_itself_and_settles_jobs_until_its_enroller_is_revoked() {
    let mut network = TestNetwork::start(crate::results::create_options()).await;
    network.devnet.kill_nodes(|node| node.role == NodeRole::Executor).unwrap();
    let (account, enroller) = create_fleet(&network).await;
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
    network.submit_jobs("night", 1, 2_000_000).await;
    network.assert_settles_correctly("night").await;
    let worker = network.run_command("key show fleet/data/worker.key").await;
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

#[tokio::test]
async fn an_executor_never_enrols_a_revoked_key_and_drains_without_its_enroller() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let (_, enroller) = create_fleet(&network).await;
    let run_as_admin = async |arguments: String| {
        network.run_command(&format!("account {arguments} --config bonds/client.toml")).await
    };
    run_as_admin(format!("change-keys --grant {enroller}=enroller --daily-fee-limit 1")).await;
    let (mut allocator, config_path) =
        (PortAllocator::default(), network.get_file_path("fleet/worker.toml"));
    let address = format!("127.0.0.1:{}", allocator.allocate_port().unwrap());
    // A service's configuration directory is read-only, so the key must follow `data_dir`.
    let config = fs::read_to_string(&config_path).unwrap().replace("\"data\"", "'../state'");
    fs::write(config_path, format!("metrics_address = '{address}'\n{config}")).unwrap();
    let start_executor = async || {
        let mut command = network.create_command("executor run --config fleet/worker.toml");
        let process = command.stderr(Stdio::null()).spawn().unwrap();
        let url = format!("http://{address}/readyz");
        wait_until("the executor is ready", async || fetch_http_status(&url).await == Some(200))
            .await;
        (process, network.run_command("key show state/worker.key").await.trim().to_owned())
    };
    let (mut executor, first_key) = start_executor().await;
    executor.kill().await.unwrap();
    let (mut executor, key) = start_executor().await;
    assert_eq!(key, first_key);
    executor.kill().await.unwrap();

    run_as_admin(format!("revoke-worker {first_key} --force")).await;
    let (mut executor, key) = start_executor().await;
    let workers = run_as_admin("workers".into()).await;
    assert!(workers.contains(&key) && !workers.contains(&first_key), "{workers}");
    assert!(network.get_file_path(&format!("state/worker.key.{first_key}.retired")).exists());

    run_as_admin(format!("change-keys --revoke {enroller}")).await;
    let id = Pid::from_raw(executor.id().unwrap() as i32).unwrap();
    kill_process(id, Signal::TERM).unwrap();
    assert!(tokio::time::timeout(TIMEOUT, executor.wait()).await.unwrap().unwrap().success());
    assert_eq!(scan_table::<Workers>(&network).await, []);
}
