//! `gerdt demo`, and the processes and files that it leaves.

use crate::support::{TIMEOUT, acquire_network_permit, create_command, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use std::{fs, path::Path};

const DEMO_NODE_COUNT: usize = 9;

fn count_processes(directory: &Path) -> usize {
    let command_lines = fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .flat_map(|entry| fs::read_to_string(entry.path().join("cmdline")));
    command_lines.filter(|line| line.contains(directory.to_str().unwrap())).count()
}

#[tokio::test]
async fn demo_catches_a_lie_and_writes_the_payouts() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let run = create_command(directory.path(), "demo").env("TMPDIR", directory.path()).output();
    let output = tokio::time::timeout(TIMEOUT, run).await.unwrap().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("validators execute step"),
        "{output:?}"
    );
    let payouts = fs::read_to_string(directory.path().join("demo-payouts.csv")).unwrap();
    assert_eq!(payouts.matches(",final,").count(), 6, "{payouts}");
    assert_eq!(count_processes(directory.path()), 0);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[tokio::test]
async fn interrupted_or_killed_demo_leaves_no_process() {
    let _permit = acquire_network_permit().await;
    for signal in [Signal::INT, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = create_command(directory.path(), "demo");
        let mut demo = command.env("TMPDIR", directory.path()).spawn().unwrap();
        wait_until("every node runs", async || {
            assert_eq!(demo.try_wait().unwrap(), None, "the demo has exited before the signal");
            count_processes(directory.path()) == DEMO_NODE_COUNT
        })
        .await;
        kill_process(Pid::from_raw(demo.id().unwrap() as i32).unwrap(), signal).unwrap();
        assert!(!demo.wait().await.unwrap().success());
        wait_until("every node has exited", async || count_processes(directory.path()) == 0).await;
    }
}
