//! Archived jobs, while their validators are killed, wiped, damaged and replaced.

use crate::support::{TestNetwork, wait_until};
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_testkit::adversary::{ValidatorBehavior, WorkerBehavior};
use gerdt_types::tables::{Claims, DisputeEvents, Handovers, JobNames, JobSpecs, Jobs, Table};
use gerdt_types::{Height, KeyRange, Parameters};
use gerdt_validator::MIN_RETAINED_BLOCK_COUNT;
use serde_json::{Value, json};
use std::{collections::BTreeMap, ffi::OsString, fs, io::Write, path::Path};

const RETENTION_BLOCKS: u64 = 2 * MIN_RETAINED_BLOCK_COUNT;

/// Returns what the commands say about the batch `night`, apart from heights and storage.
async fn read_answers(network: &TestNetwork) -> Vec<Value> {
    network.run_command("evidence export night --output night.bin").await;
    network.run_command("payment export night --run-id first --output first.csv").await;
    let mut answers = vec![json!(fs::read_to_string(network.get_file_path("first.csv")).unwrap())];
    for arguments in [
        "batch report night",
        "batch list",
        "payment list night",
        "evidence report night.bin --genesis genesis.json",
        "evidence payments night.bin --genesis genesis.json",
    ] {
        answers.push(network.run_json(arguments).await);
    }
    let mut job: Value = network.run_json("job show night job-0").await;
    (job["height"], job["storage"]) = Default::default();
    assert!(job["eliminated_claim_count"] == 1 && job["events"][0].is_object(), "{job}");
    network.run_command("result get night job-0 --output result.bin").await;
    answers.extend([job, json!(fs::read(network.get_file_path("result.bin")).unwrap())]);
    fs::remove_file(network.get_file_path("first.csv")).unwrap();
    answers
}

fn read_pages(network: &TestNetwork, name: &str) -> BTreeMap<OsString, Vec<u8>> {
    let entries = fs::read_dir(network.devnet.get_node(name).unwrap().data_dir.join("archive"));
    let entries = entries.unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
}

/// Starts `name`, and waits until it votes and reports all that was stored up to `min_height`.
async fn start_and_repair(network: &mut TestNetwork, name: &str, min_height: Height) {
    network.devnet.start_nodes(|node| node.name == name).unwrap();
    let client = network.devnet.create_validator_client(name).unwrap();
    wait_until(&format!("{name} has repaired its archive"), async || {
        let status = client.fetch_node_status().await;
        status.is_ok_and(|status| status.is_voting && status.is_repair_complete(min_height))
    })
    .await;
}

/// Each way in which another process can damage a file.
pub const FILE_DAMAGES: [fn(&Path); 3] = [
    |path| fs::remove_file(path).unwrap(),
    |path| fs::write(path, "").unwrap(),
    |path| {
        let inverted = Vec::from_iter(fs::read(path).unwrap().iter().map(|byte| !byte));
        fs::OpenOptions::new().write(true).open(path).unwrap().write_all(&inverted).unwrap();
    },
];

#[tokio::test]
async fn pages_that_are_damaged_under_running_validators_are_repaired_without_a_read() {
    let parameters = Parameters {
        block_interval_ms: 25,
        base_lease_blocks: 4000,
        retention_blocks: RETENTION_BLOCKS,
        result_retention_blocks: RETENTION_BLOCKS,
        ..Parameters::for_devnet()
    };
    let network =
        TestNetwork::start(DevnetOptions { parameters, ..crate::results::create_options() }).await;
    network.submit_jobs("night", 1, 2_000_000).await;
    let expected_rows = network.assert_settles_correctly("night").await;
    let client = network.devnet.create_client().unwrap();
    wait_until("the job is archived", async || {
        let ranges = [Jobs::ID, JobSpecs::ID].map(|id| KeyRange::from_prefix(vec![id]));
        client.read_live_ranges(ranges.into()).await.unwrap().value.concat().is_empty()
    })
    .await;
    let height = client.get_height();
    for (node, damage_file) in
        network.devnet.list_nodes(NodeRole::Validator).zip(FILE_DAMAGES.iter().cycle())
    {
        let client = network.devnet.create_validator_client(&node.name).unwrap();
        wait_until("the validator has the pages", async || {
            client.fetch_node_status().await.is_ok_and(|status| status.is_repair_complete(height))
        })
        .await;
        let paths = fs::read_dir(node.data_dir.join("archive")).unwrap();
        let paths =
            paths.map(|entry| entry.unwrap().path()).filter(|path| path.extension().is_none());
        let pages = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        assert!(pages.len() >= 2);
        pages.iter().for_each(|(_, path)| damage_file(path));
        wait_until(&format!("{} has restored its pages", node.name), async || {
            pages.iter().all(|(bytes, path)| fs::read(path).is_ok_and(|read| read == *bytes))
        })
        .await;
    }
    assert_eq!(network.assert_settles_correctly("night").await, expected_rows);
}

#[tokio::test]
async fn archived_jobs_survive_a_rolling_wipe_damage_and_a_peer_that_serves_false_pages() {
    let parameters = Parameters {
        block_interval_ms: 25,
        base_lease_blocks: 4000,
        base_game_blocks: 4000,
        epoch_length_blocks: 100_000,
        retention_blocks: RETENTION_BLOCKS,
        result_retention_blocks: RETENTION_BLOCKS,
        ..Parameters::for_devnet()
    };
    let mut network = TestNetwork::create(DevnetOptions {
        retained_block_count: MIN_RETAINED_BLOCK_COUNT,
        parameters,
        ..crate::results::create_options()
    })
    .await;
    let behavior = ValidatorBehavior { corrupts_stored_bytes: true, ..Default::default() };
    network.devnet.set_behavior("validator-1", &behavior).unwrap();
    network.devnet.set_behavior("executor-0", &WorkerBehavior::create_liar(1)).unwrap();
    let client = network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", 1, 2_000_000).await;
    network.assert_settles_correctly("night").await;
    network.devnet.kill_nodes(|node| node.name == "validator-0").unwrap();
    network.run_command("payment export night --run-id first --output first.csv").await;
    let expected_answers = read_answers(&network).await;
    network.devnet.kill_nodes(|node| node.role != NodeRole::Validator).unwrap();

    let table_ids = [Jobs::ID, JobSpecs::ID, JobNames::ID, Claims::ID, DisputeEvents::ID];
    wait_until("no row of the job is live", async || {
        let ranges = table_ids.map(|id| KeyRange::from_prefix(vec![id]));
        client.read_live_ranges(ranges.into()).await.unwrap().value.concat().is_empty()
    })
    .await;
    // The pass ends with the tables after these, and the first validator then needs a state sync.
    let height = client.get_height() + table_ids.len() as Height;
    wait_until("the pass has ended", async || client.fetch_height().await.unwrap() > height).await;
    start_and_repair(&mut network, "validator-0", height).await;
    let expected_pages = read_pages(&network, "validator-0");
    assert!(expected_pages.len() >= table_ids.len());

    for name in ["validator-2", "validator-3", "validator-0", "validator-1"] {
        network.devnet.kill_nodes(|node| node.name == name).unwrap();
        fs::remove_dir_all(&network.devnet.get_node(name).unwrap().data_dir).unwrap();
        start_and_repair(&mut network, name, height).await;
        assert!(read_pages(&network, name) == expected_pages, "{name} lacks a page");
    }

    // Each page is then intact on one honest validator, and one validator cannot repair its own.
    network.devnet.kill_nodes(|_| true).unwrap();
    for (index, file_name) in expected_pages.keys().enumerate() {
        for name in ["validator-0", ["validator-2", "validator-3"][index % 2]] {
            let directory = network.devnet.get_node(name).unwrap().data_dir.join("archive");
            fs::write(directory.join(file_name), b"damaged").unwrap();
        }
    }
    network.set_min_free_disk("validator-0", u32::MAX);
    network.devnet.start_nodes(|node| node.role == NodeRole::Validator).unwrap();
    for name in ["validator-2", "validator-3"] {
        start_and_repair(&mut network, name, height).await;
        assert!(read_pages(&network, name) == expected_pages, "{name} has a damaged page");
    }
    network.wait_for_component("validator-0", "archive", "disk full").await;
    assert_eq!(read_answers(&network).await, expected_answers);
    network.run_command("batch submit night.csv --batch-id night").await;
    assert_eq!(network.run_json::<Vec<Value>>("batch list").await.len(), 1);

    network.run_command("validator-set propose --remove validator-1 --output change.json").await;
    for index in 0..3 {
        let key = format!("--operator-key-file nodes/validator-{index}/node.key");
        let option = if index < 2 { " --allow-data-loss" } else { "" };
        network.run_command(&format!("validator-set approve change.json {key}{option}")).await;
    }
    let count_confirmations = async || {
        let row = client.get_row::<Handovers>(&()).await.ok()?;
        Some((row.value?.confirmed_indexes.len(), row.height))
    };
    let mut end_height = None;
    wait_until("two validators have confirmed for 100 blocks", async || {
        let Some((count, height)) = count_confirmations().await else { return false };
        assert!(count <= 2, "a validator without the archive has confirmed the handover");
        count == 2 && height >= *end_height.get_or_insert(height + 100)
    })
    .await;
    network.devnet.kill_nodes(|node| node.name == "validator-0").unwrap();
    network.set_min_free_disk("validator-0", 0);
    start_and_repair(&mut network, "validator-0", height).await;
    wait_until("all have confirmed", async || matches!(count_confirmations().await, Some((3, _))))
        .await;
}
