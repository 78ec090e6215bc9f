//! `gerdt watch` and its metrics resume from the height file in `data_dir`, but need not write it.

use crate::mock::{Network, create_genesis, create_signer};
use crate::monitoring::find_metrics_url;
use crate::support::{create_command, wait_until};
use gerdt_client::files::{write_genesis, write_key};
use std::{fs, os::unix::fs::symlink, path::Path, process::Stdio};
use tempfile::TempDir;

/// Starts a chain whose validators have no URL of the genesis.
async fn start_network() -> (Network, TempDir) {
    let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
    network.chain.lock().change_validators(&network.urls, 3);
    write_genesis(&directory.path().join("genesis.json"), &create_genesis()).unwrap();
    write_key(&directory.path().join("key"), &create_signer(1).key).unwrap();
    (network, directory)
}

async fn assert_watch_connects(directory: &Path, urls: &[String]) {
    let config = format!(
        "genesis = 'genesis.json'\nkey_file = 'key'\ndata_dir = 'data'\nthread_count = 1\n\
         metrics_address = '127.0.0.1:0'\nvalidator_urls = {urls:?}"
    );
    fs::write(directory.join("watch.toml"), config).unwrap();
    let owner = create_signer(0).get_account();
    let mut command =
        create_command(directory, &format!("watch --owner {owner} --config watch.toml"));
    let create_output = |name| Stdio::from(fs::File::create(directory.join(name)).unwrap());
    let mut watcher =
        command.stdout(create_output("counts")).stderr(create_output("log")).spawn().unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    wait_until("the watcher and its metrics have read the ledger", async || {
        let has_exited = watcher.try_wait().unwrap().is_some();
        let [counts, log] =
            ["counts", "log"].map(|name| fs::read_to_string(directory.join(name)).unwrap());
        assert!(!has_exited, "{log}");
        assert!(!log.contains("127.0.0.1:0/"), "a URL of the genesis is in use: {log}");
        let Some(url) = find_metrics_url(&log).filter(|_| !counts.is_empty()) else { return false };
        let metrics = http.get(url).send().await.unwrap().text().await.unwrap();
        metrics.contains("\ngerdt_worker_connected 1")
    })
    .await;
    watcher.kill().await.unwrap();
}

#[tokio::test]
async fn a_restarted_watch_needs_no_url_of_the_genesis() {
    let (network, directory) = start_network().await;
    assert_watch_connects(directory.path(), &network.urls).await;
    assert_watch_connects(directory.path(), &[]).await;
}

#[tokio::test]
async fn watch_follows_a_validator_change_although_its_writes_fail() {
    // `/dev/null` reads as an empty file, but cannot be resized.
    for (name, device) in [("height.validators", "/dev/null"), ("height", "/dev/full")] {
        let (network, directory) = start_network().await;
        fs::create_dir(directory.path().join("data")).unwrap();
        symlink(device, directory.path().join("data").join(name)).unwrap();
        assert_watch_connects(directory.path(), &network.urls).await;
    }
}
