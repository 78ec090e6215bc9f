//! A killed worker resumes its job from the saved progress.

use crate::support::{TIMEOUT, TestNetwork};
use gerdt_client::files::{load_config, write_config};
use gerdt_devnet::{DevnetOptions, Signal};
use gerdt_worker::WorkerConfig;
use std::{fs, time::Duration};

#[tokio::test]
async fn killed_executor_resumes_its_job_and_claims_the_right_trace() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    let node = network.devnet.get_node("executor-0").unwrap().clone();
    let config: WorkerConfig = load_config(&node.get_config_path()).unwrap();
    fs::remove_file(node.get_config_path()).unwrap();
    let config = WorkerConfig { progress_interval_s: Some(0), ..config };
    write_config(&node.get_config_path(), &config).unwrap();
    network.devnet.start_network().await.unwrap();

    let (path, executor) =
        (node.data_dir.join("progress/0-0"), network.devnet.get_node(&node.name).unwrap());
    let pause_after_save = async {
        while !path.exists() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        executor.send_signal(Signal::STOP);
    };
    let submission = network.submit_jobs("night", 1, 10_000_000_000);
    tokio::join!(submission, tokio::time::timeout(TIMEOUT, pause_after_save)).1.unwrap();
    network.devnet.kill_nodes(|other| other.name == node.name).unwrap();
    network.devnet.start_nodes(|other| other.name == node.name).unwrap();

    assert_eq!(network.assert_settles_correctly("night").await[0].eliminated_claims, 0);
    assert!(fs::read_to_string(node.get_log_path()).unwrap().contains("loading a job's progress"));
    assert!(!path.exists());
}
