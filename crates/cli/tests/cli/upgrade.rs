//! This binary on the files that a release wrote. `generate.sh` and `activate.sh` in
//! `tests/fixtures` describe them.

use crate::support::*;
use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fs};

const ARCHIVES: [&[u8]; 6] = [
    include_bytes!("../fixtures/devnet-0.1.0-0.3.0.tar.zst"),
    include_bytes!("../fixtures/devnet-0.2.0.tar.zst"),
    include_bytes!("../fixtures/devnet-0.2.0-0.3.0.tar.zst"),
    include_bytes!("../fixtures/devnet-0.3.0.tar.zst"),
    include_bytes!("../fixtures/devnet-0.4.0.tar.zst"),
    include_bytes!("../fixtures/devnet-0.5.0.tar.zst"),
];

#[tokio::test]
async fn every_role_refuses_the_chain_of_a_release_and_changes_no_file() {
    for archive in ARCHIVES {
        let network = TestNetwork::unpack(archive).await;
        let nodes_directory = network.get_file_path("nodes");
        let expected = read_files(&nodes_directory);
        for arguments in [
            "validator run --config nodes/validator-0/config.toml",
            "executor run --config nodes/executor-1/config.toml",
            "watcher run --config nodes/watcher-0/config.toml",
            "batch report settled",
        ] {
            let message = network.run_failing_command(arguments).await;
            assert!(message.contains("cannot migrate it to version 6"), "{arguments}: {message}");
        }
        assert!(read_files(&nodes_directory) == expected, "a node changed its files");
    }
}

#[tokio::test]
async fn the_evidence_of_every_release_verifies() {
    for archive in ARCHIVES {
        let network = TestNetwork::unpack(archive).await;
        let expected = fs::read_to_string(network.get_file_path("report.csv")).unwrap();
        let actual =
            network.run_command("evidence report evidence.bin --genesis genesis.json").await;
        assert_eq!(actual.lines().count(), expected.lines().count());
        // Later releases append columns.
        for (line, stored_line) in actual.lines().zip(expected.lines()) {
            assert!(format!("{line},").starts_with(&format!("{stored_line},")), "{line}");
        }
        for arguments in ["verify evidence.bin --payments payments.csv", "rerun evidence.bin job-0"]
        {
            network.run_command(&format!("evidence {arguments} --genesis genesis.json")).await;
        }
    }
}

/// Returns the contents of every file below `directory`.
fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    };
    paths.flat_map(read_path).collect()
}

#[tokio::test]
async fn commands_refuse_a_small_order_key_before_sending_anything() {
    let (directory, key) = (tempfile::tempdir().unwrap(), "0".repeat(64));
    for command in ["transfer", "authorize-worker", "authorize-submitter"] {
        let arguments = format!("account {command} {key}");
        let message = run_failing_command(directory.path(), &arguments).await;
        assert!(message.contains("is a small-order Ed25519 key"), "{message}");
    }
}
