//! `gerdt watch` and its metrics resume from the height file in `data_dir`, but need not write it.

use crate::mock::{Fault, Network, create_genesis, create_signer};
use crate::monitoring::find_metrics_url;
use crate::support::{create_command, wait_until};
use gerdt_client::files::{write_genesis, write_key};
use gerdt_types::{Action, Expiry, TableRead, Transaction, hash_program, tables::Accounts};
use gerdt_vm::assembler::{build_elf, exit_program};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, os::unix::fs::symlink, path::Path, process::Stdio};
use tempfile::TempDir;
use tokio::process::{Child, Command};

/// Starts a chain whose validators have no URL of the genesis.
async fn start_network() -> (Network, TempDir) {
    let (network, directory) = (Network::start().await, tempfile::tempdir().unwrap());
    network.chain.lock().change_validators(&network.urls, 3);
    write_genesis(&directory.path().join("genesis.json"), &create_genesis()).unwrap();
    write_key(&directory.path().join("key"), &create_signer(1).key).unwrap();
    (network, directory)
}

fn create_watch_command(directory: &Path, urls: &[String]) -> Command {
    let config = format!(
        "genesis = 'genesis.json'\nkey_file = 'key'\ndata_dir = 'data'\nthread_count = 1\n\
         metrics_address = '127.0.0.1:0'\nvalidator_urls = {urls:?}"
    );
    fs::write(directory.join("watch.toml"), config).unwrap();
    let owner = create_signer(0).get_account();
    create_command(directory, &format!("watch --owner {owner} --config watch.toml"))
}

async fn assert_watch_connects(directory: &Path, urls: &[String]) -> Child {
    let mut command = create_watch_command(directory, urls);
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
    watcher
}

#[tokio::test]
async fn a_restarted_watch_needs_no_url_of_the_genesis() {
    let (network, directory) = start_network().await;
    let mut watcher = assert_watch_connects(directory.path(), &network.urls).await;
    wait_until("a height is stored", async || read_stored_height(directory.path()) > 0).await;
    watcher.kill().await.unwrap();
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

/// Returns the height in `data/height`, or 0 if it has none.
fn read_stored_height(directory: &Path) -> u64 {
    let text = fs::read_to_string(directory.join("data/height")).unwrap_or_default();
    text.split(' ').nth(2).map_or(0, |height| height.parse().unwrap())
}

#[tokio::test]
async fn watch_reads_while_a_write_of_the_height_file_blocks() {
    let (network, directory) = start_network().await;
    let (directory, library_path) = (directory.path(), directory.path().join("stall_writes.so"));
    crate::support::compile_preload_library(&library_path).await;
    let requested_height = Arc::new(AtomicU64::new(0));
    let shared_height = requested_height.clone();
    network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        shared_height.fetch_max(query.min_height, Ordering::Relaxed);
        gerdt_types::encode(&chain.create_reply(chain.get_height(), query))
    })));
    let produce_block = || {
        let mut chain = network.chain.lock();
        chain.produce_block();
        chain.get_height()
    };
    let mut command = create_watch_command(directory, &network.urls);
    let counts_path = directory.join("counts");
    command.stdout(fs::File::create(&counts_path).unwrap()).stderr(Stdio::null());
    let _watcher = command.env("LD_PRELOAD", library_path).spawn().unwrap();
    // The check of the accounts stores a height before the watcher has loaded the file.
    wait_until("the watcher has started", async || !fs::read(&counts_path).unwrap().is_empty())
        .await;
    wait_until("a height is stored", async || read_stored_height(directory) > 0).await;

    fs::write(directory.join("stall"), "").unwrap();
    wait_until("a write blocks", async || {
        produce_block();
        directory.join("stalled").exists()
    })
    .await;
    let (expected_height, start) = (produce_block() + 5, Instant::now());
    while requested_height.load(Ordering::Relaxed) <= expected_height {
        assert!(start.elapsed() < Duration::from_secs(30), "the watcher has stopped reading");
        produce_block();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    fs::remove_file(directory.join("stall")).unwrap();
    wait_until("the writes resume", async || read_stored_height(directory) >= expected_height)
        .await;
}

#[tokio::test]
async fn watch_restarts_after_fees_have_taken_its_balance_below_min_bond() {
    let (mut genesis, signer) = (create_genesis(), create_signer(1));
    let min_bond = genesis.parameters.min_bond;
    genesis.balances.insert(signer.get_account(), min_bond);
    let network = Network::start_with_genesis(genesis.clone()).await;
    let directory = tempfile::tempdir().unwrap();
    write_genesis(&directory.path().join("genesis.json"), &genesis).unwrap();
    write_key(&directory.path().join("key"), &signer.key).unwrap();
    {
        let bytes = build_elf(&exit_program(0), &[]);
        let program = hash_program(&bytes);
        let action = Action::UploadProgram { program, chunk_index: 0, chunk_count: 1, bytes };
        let (mut chain, chain_id) = (network.chain.lock(), genesis.compute_chain_id());
        let expiry = Some(Expiry { height: chain.get_height() + 10, salt: 0 });
        chain.mempool.push(Transaction::sign(&chain_id, &signer.key, None, expiry, action));
        chain.produce_block();
        let record = chain.get_state().get_row::<Accounts>(&signer.get_account()).unwrap().unwrap();
        assert!(record.balance + record.bonded < min_bond);
    }
    assert_watch_connects(directory.path(), &network.urls).await;
}
