//! Nodes whose standard output and error block or fail, how a node reports a panic, and an
//! export whose disk fails.

use crate::support::{TIMEOUT, TestNetwork, compile_preload_library, wait_until};
use gerdt_client::ReportRow;
use gerdt_devnet::DevnetOptions;
use gerdt_types::Parameters;
use procfs::process::{LimitValue, Process};
use rustix::io::ioctl_fionbio;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use std::fs::{self, File};
use std::io::{self, PipeReader, Write};
use std::os::fd::OwnedFd;
use std::process::Stdio;
use tokio::process::{Child, Command};
use tokio::time::timeout;

/// Returns a pipe to which every write blocks while the reader exists, and fails afterwards.
fn create_full_pipe() -> (PipeReader, OwnedFd) {
    let (reader, mut writer) = io::pipe().unwrap();
    ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[0]).is_ok() {}
    ioctl_fionbio(&writer, false).unwrap();
    (reader, writer.into())
}

fn open_full_device() -> OwnedFd {
    File::options().write(true).open("/dev/full").unwrap().into()
}

async fn assert_watcher_challenges(output: OwnedFd) {
    let options = DevnetOptions {
        executor_count: 1,
        executor_behaviors: gerdt_testkit::adversary::list_liars(1),
        watcher_count: 0,
        parameters: Parameters { base_window_blocks: 60, ..Parameters::for_devnet() },
        ..Default::default()
    };
    let network = TestNetwork::start(options).await;
    network.create_worker_keys().await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    let mut command = network.create_command(&format!(
        "watch --config worker/worker.toml --owner {owner} --batch-id night"
    ));
    let mut watcher = command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap();

    let text = "job_id,beneficiary,limit,steps,result_bytes\na,b,250000,2000000,64\n";
    fs::write(network.get_file_path("night.csv"), text).unwrap();
    network.run_command("batch submit night.csv --batch-id night --no-verifier").await;
    network.assert_settles_correctly("night").await;
    let rows: Vec<ReportRow> = network.run_json("batch report night").await;
    assert_eq!(rows[0].eliminated_claims, 1);
    assert!(timeout(TIMEOUT, watcher.wait()).await.expect("the watcher exits").unwrap().success());
}

#[tokio::test]
async fn a_watcher_challenges_while_its_output_blocks() {
    let (_reader, writer) = create_full_pipe();
    assert_watcher_challenges(writer).await;
}

#[tokio::test]
async fn a_watcher_challenges_while_its_output_fails() {
    assert_watcher_challenges(open_full_device()).await;
}

/// Returns a stopped network of one validator, and the command that runs it.
async fn create_validator() -> (TestNetwork, Command) {
    let options = DevnetOptions {
        validator_count: 1,
        executor_count: 0,
        watcher_count: 0,
        ..Default::default()
    };
    let network = TestNetwork::create(options).await;
    let config_path = network.devnet.get_node("validator-0").unwrap().get_config_path();
    let command =
        network.create_command(&format!("validator run --config {}", config_path.display()));
    (network, command)
}

async fn wait_for_height(network: &TestNetwork, min_height: u64) {
    let client = network.devnet.create_client().unwrap();
    let has_height = async || client.fetch_height().await.is_ok_and(|height| height >= min_height);
    wait_until("the validator makes blocks", has_height).await;
}

#[tokio::test]
async fn a_validator_makes_blocks_while_its_log_blocks_or_fails() {
    let (_reader, writer) = create_full_pipe();
    for log in [open_full_device(), writer] {
        let (network, mut command) = create_validator().await;
        // This filter logs more lines than the queue holds.
        let mut validator = command.env("RUST_LOG", "trace").stderr(log).spawn().unwrap();
        tokio::select! {
            status = validator.wait() => panic!("the validator ended: {status:?}"),
            () = wait_for_height(&network, 40) => {}
        }
    }
}

#[tokio::test]
async fn servers_answer_while_their_output_blocks_or_fails() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::create(options).await;
    // The servers cannot print their port, so they take one that the stopped network has reserved.
    let client = network.devnet.create_client().unwrap();
    let address = &client.get_genesis().validators.0[0].peer_address;
    let http = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
    for (name, path) in [("monitor", "metrics"), ("dashboard", "api/network")] {
        let (_reader, writer) = create_full_pipe();
        for output in [open_full_device(), writer] {
            let mut command = network.create_command(&format!("{name} --listen {address}"));
            let mut server = command.stdout(output).spawn().unwrap();
            wait_until("the server answers", async || {
                assert_eq!(server.try_wait().unwrap(), None, "{name} has exited");
                let response = http.get(format!("http://{address}/{path}")).send().await;
                response.is_ok_and(|response| response.status().is_success())
            })
            .await;
            server.kill().await.unwrap();
        }
    }
}

/// Asserts that `validator` exits with 1 instead of a signal, and returns its `error:` line.
async fn wait_for_error_line(validator: Child) -> String {
    let output = timeout(TIMEOUT, validator.wait_with_output()).await.unwrap().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{log}");
    log.lines().find(|line| line.starts_with("error: ")).expect(&log).to_owned()
}

#[tokio::test]
async fn a_consensus_disk_fault_ends_with_an_error_line_and_no_core_file() {
    let (network, mut command) = create_validator().await;
    let validator = command.stderr(Stdio::piped()).spawn().unwrap();
    wait_for_height(&network, 2).await;
    let limits = Process::new(validator.id().unwrap() as i32).unwrap().limits().unwrap();

    // The vote journal opens a file for each view, which fails below a regular file.
    let directory = network.devnet.get_node("validator-0").unwrap().data_dir.join("consensus");
    fs::rename(&directory, directory.with_extension("moved")).unwrap();
    // If the journal has already created the directory again, its files are missing instead.
    let _ = fs::write(&directory, "");
    let line = wait_for_error_line(validator).await;
    assert!(line.contains("disk"), "{line}");
    assert!(matches!(limits.max_core_file_size.hard_limit, LimitValue::Value(0)));
}

#[tokio::test]
async fn exhausted_descriptors_end_with_an_error_line() {
    let (network, mut command) = create_validator().await;
    let validator = command.stderr(Stdio::piped()).spawn().unwrap();
    wait_for_height(&network, 2).await;
    let pid = Pid::from_raw(validator.id().unwrap() as i32);
    prlimit(pid, Resource::Nofile, Rlimit { current: Some(3), maximum: Some(3) }).unwrap();
    let line = wait_for_error_line(validator).await;
    // The vote journal usually fails first. A few other errors of the library omit their cause.
    assert!(!(line.contains("open files") && line.contains("delete")), "{line}");
}

#[tokio::test]
async fn a_backup_with_files_of_different_times_ends_with_an_error_line_and_the_remedy() {
    let (network, mut command) = create_validator().await;
    let directory = network.devnet.get_node("validator-0").unwrap().data_dir.join("consensus");
    let mut run_validator = async |block_count| {
        let mut validator = command.stderr(Stdio::null()).spawn().unwrap();
        wait_for_height(&network, 2).await;
        let height = network.devnet.create_client().unwrap().fetch_height().await.unwrap();
        wait_for_height(&network, height + block_count).await;
        validator.kill().await.unwrap();
    };
    run_validator(10).await;
    // The copy pauses between the keys and the metadata of the cache of verified blocks.
    let mut early_files = Vec::new();
    for partition in fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path()) {
        if partition.to_string_lossy().contains("-verified-key") {
            let paths = fs::read_dir(partition).unwrap().map(|entry| entry.unwrap().path());
            early_files.extend(paths.map(|path| (fs::read(&path).unwrap(), path)));
        }
    }
    assert!(!early_files.is_empty());
    run_validator(10).await;
    early_files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    let line = wait_for_error_line(command.stderr(Stdio::piped()).spawn().unwrap()).await;
    assert!(line.contains("delete the data directory"), "{line}");
    assert!(line.contains("`consensus/`"), "{line}");
}

#[tokio::test]
async fn an_export_fails_until_the_name_of_its_file_is_durable() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let library_path = network.get_file_path("fail_directory_sync.so");
    compile_preload_library(&library_path).await;
    fs::write(network.get_file_path("jobs.csv"), "job_id,beneficiary,limit,steps\na,b,1,100000\n")
        .unwrap();
    network.run_command("batch submit jobs.csv --batch-id night").await;
    network.run_command("batch wait night").await;
    fs::create_dir_all(network.get_file_path("out/fail_sync")).unwrap();
    let arguments = "payment export night --run-id run --output out/payments.csv";
    for _ in 0..2 {
        let mut command = network.create_command(arguments);
        let output = command.env("LD_PRELOAD", &library_path).output().await.unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && message.contains("os error 5"), "{message}");
    }
    network.run_command(arguments).await;
}
