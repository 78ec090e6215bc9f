//! On one thread, the executions of many short jobs delay the polls of `gerdt watch`.

use crate::support::{TestNetwork, wait_until};
use gerdt_devnet::DevnetOptions;
use std::process::Stdio;

#[tokio::test]
async fn independent_watcher_has_a_thread_for_each_task_besides_its_poll() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 0, ..Default::default() };
    let network = TestNetwork::create(options).await;
    let owner = network.devnet.load_submitter().unwrap().get_account();
    let mut command = network.create_command(&format!("watch --owner {owner} --config"));
    command.arg(network.devnet.get_node("executor-0").unwrap().get_config_path());
    let watcher = command.stderr(Stdio::null()).spawn().unwrap();
    let process = procfs::process::Process::new(watcher.id().unwrap() as i32).unwrap();
    wait_until(
        "discovery, executions, extensions and connections have a thread each",
        async || {
            let threads = process.tasks().unwrap().filter_map(|task| task.ok()?.stat().ok());
            threads.filter(|thread| thread.comm.starts_with("tokio-")).count() >= 4
        },
    )
    .await;
}
