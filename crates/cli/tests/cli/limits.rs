//! Limits on open files, connections and file sizes, and the handling of signals.

use crate::monitoring::{find_metrics_url, scrape_metrics};
use crate::support::{BINARY, TestNetwork, create_command, wait_until};
use gerdt_client::files::{load_config, write_config};
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_worker::WorkerConfig;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use std::{fs, io::Write, num::NonZeroUsize, process::Stdio};
use tokio::{net::TcpStream, net::unix::pipe, process::Command};

#[tokio::test]
async fn an_executor_outlives_many_uploads_idle_connections_and_a_lack_of_descriptors() {
    const DESCRIPTOR_COUNT: u64 = 128;
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    network.devnet.kill_nodes(|node| node.role == NodeRole::Executor).unwrap();
    let node = network.devnet.get_node("executor-0").unwrap();
    let (config_path, log_path) = (node.get_config_path(), node.get_log_path());
    let config = WorkerConfig {
        thread_count: NonZeroUsize::new(16),
        slot_count: None,
        metrics_address: "127.0.0.1:0".parse().ok(),
        ..load_config(&config_path).unwrap()
    };
    write_config(&config_path, &config).unwrap();
    let script =
        format!("ulimit -n {DESCRIPTOR_COUNT} && exec \"$0\" executor run --config \"$1\"");
    let mut command = Command::new("sh");
    command.args(["-c", &script, BINARY]).arg(config_path).kill_on_drop(true);
    let mut executor = command.stderr(fs::File::create(&log_path).unwrap()).spawn().unwrap();
    let read_log = || fs::read_to_string(&log_path).unwrap();
    wait_until("the executor registers", async || read_log().contains("registered")).await;

    let url = find_metrics_url(&read_log()).unwrap().to_owned();
    let mut connections = Vec::new();
    for _ in 0..2 * DESCRIPTOR_COUNT {
        connections.push(TcpStream::connect(url.split('/').nth(2).unwrap()).await.unwrap());
    }
    network.submit_results(&[1000; 200]).await;
    tokio::select! {
        _ = network.run_command("batch wait night --results") => {}
        status = executor.wait() => panic!("{status:?}: {}", read_log()),
    }
    assert!(!read_log().contains("Too many open files"), "{}", read_log());

    let pid = Pid::from_raw(executor.id().unwrap() as i32);
    let set_limit = |count| {
        let limit = Rlimit { current: Some(count), maximum: Some(DESCRIPTOR_COUNT) };
        prlimit(pid, Resource::Nofile, limit).unwrap();
    };
    set_limit(0);
    network.submit_jobs("second", 1, 1_000_000).await;
    set_limit(DESCRIPTOR_COUNT);
    network.assert_settles_correctly("second").await;
    assert!(executor.try_wait().unwrap().is_none(), "{}", read_log());
    assert!(scrape_metrics(&url).await.contains("gerdt_worker_slots"));
}

/// The kernel delivers a signal to PID 1 only if it has a handler, which the exit code shows.
#[tokio::test]
async fn a_validator_handles_sigterm() {
    let network = TestNetwork::create(DevnetOptions::default()).await;
    let node = network.devnet.get_node("validator-0").unwrap();
    let mut command = network.create_command("validator run --config");
    command.arg(node.get_config_path()).stderr(Stdio::null());
    let mut validator = command.spawn().unwrap();
    let client = network.devnet.create_validator_client("validator-0").unwrap();
    wait_until("the validator listens", async || client.fetch_node_status().await.is_ok()).await;
    kill_process(Pid::from_raw(validator.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert_eq!(validator.wait().await.unwrap().code(), Some(0));
}

/// The configuration file is a FIFO without data, which blocks the start.
#[tokio::test]
async fn a_starting_worker_handles_sigterm_and_sigint() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("worker.toml");
    assert!(Command::new("mkfifo").arg(&path).status().await.unwrap().success());
    for (role, signal) in [("executor", Signal::TERM), ("watcher", Signal::INT)] {
        let arguments = format!("{role} run --config worker.toml");
        let mut worker = create_command(directory.path(), &arguments).spawn().unwrap();
        let mut writer = None;
        wait_until("the worker opens its configuration", async || {
            writer = pipe::OpenOptions::new().open_sender(&path).ok();
            writer.is_some()
        })
        .await;
        kill_process(Pid::from_raw(worker.id().unwrap() as i32).unwrap(), signal).unwrap();
        wait_until("the worker exits", async || worker.try_wait().unwrap().is_some()).await;
        assert_eq!(worker.wait().await.unwrap().code(), Some(0), "{role}");
    }
}

#[tokio::test]
async fn an_oversized_file_is_refused_without_reading_it() {
    let network = TestNetwork::create(DevnetOptions::default()).await;
    for (name, start) in [("huge", "job_id,beneficiary,limit\n"), ("bundle", "gerdt evidence\n")] {
        let mut file = fs::File::create(network.get_file_path(name)).unwrap();
        file.write_all(start.as_bytes()).unwrap();
        // The file is sparse.
        file.set_len(1 << 40).unwrap();
    }
    fs::write(network.get_file_path("key.toml"), "genesis = 'genesis.json'\nkey_file = 'huge'")
        .unwrap();
    for (arguments, expected) in [
        ("batch run-local huge", "limit of 1073741824 bytes"),
        ("batch run-local huge --program huge", "limit of 33554432 bytes"),
        ("batch run-local huge --program /dev/zero", "limit of 33554432 bytes"),
        ("status --config huge", "limit of 1048576 bytes"),
        ("batch report night --config key.toml", "limit of 1048576 bytes"),
        ("genesis verify huge", "limit of 67108864 bytes"),
        ("evidence verify huge --genesis genesis.json", "not an evidence bundle"),
        ("evidence verify bundle --genesis genesis.json", "limit of 8589934592 bytes"),
    ] {
        let error = network.run_failing_command(arguments).await;
        assert!(error.contains(expected), "{arguments}: {error}");
    }
}

#[tokio::test]
async fn a_validator_refuses_a_limit_on_open_files_that_idle_connections_could_exhaust() {
    let network = crate::support::CommandNetwork::create().await;
    let _reservations = crate::support::create_devnet(network.get_directory(), "").await;
    let script =
        "ulimit -n 1024 && exec \"$0\" validator run --config nodes/validator-0/config.toml";
    let mut command = Command::new("sh");
    command.args(["-c", script, BINARY]).current_dir(network.get_directory()).kill_on_drop(true);
    let output = tokio::time::timeout(std::time::Duration::from_secs(60), command.output()).await;
    let error = String::from_utf8(output.unwrap().unwrap().stderr).unwrap();
    assert!(error.contains("open files is 1024, but a validator needs 4096"), "{error}");
}

/// By default systemd stops the whole unit when the kernel kills one of its replay processes.
#[test]
fn the_validators_unit_survives_a_replay_process_that_runs_out_of_memory() {
    let unit = include_str!("../../../../deploy/systemd/gerdt-validator.service");
    let section = unit.split("\n[").find(|section| section.starts_with("Service]")).unwrap();
    let policy = section.lines().filter_map(|line| line.strip_prefix("OOMPolicy=")).next_back();
    assert_eq!(policy, Some("continue"));
}

/// The file is a fuzzed one on which the Parquet library panics.
#[tokio::test]
async fn a_damaged_parquet_page_is_an_error_and_no_panic() {
    let directory = tempfile::tempdir().unwrap();
    let bytes = include_bytes!("../fixtures/damaged-page.parquet");
    fs::write(directory.path().join("jobs.parquet"), bytes).unwrap();
    let _ports = crate::support::create_devnet(directory.path(), "").await;
    let elf = gerdt_engine::workloads::Workload::default().get_elf();
    fs::write(directory.path().join("model"), elf).unwrap();
    let arguments = "batch run-local jobs.parquet --program model";
    let error = crate::support::run_failing_command(directory.path(), arguments).await;
    assert_eq!(error, "error: invalid Parquet file: a page is damaged\n");
}
