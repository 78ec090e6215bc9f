//! Result storage and shared data files.

use crate::support::{TestNetwork, run_failing_command, wait_until};
use gerdt_client::{Client, ReplyError, ReportRow, encode_result, files};
use gerdt_devnet::{DevnetOptions, NodeRole, Signal};
use gerdt_types::{
    Hash, JobId, Parameters, api, encode,
    storage::*,
    tables::{Accounts, Encodings},
};
use gerdt_validator::ValidatorConfig;
use serde_json::{Value, json};
use std::{fs, path::PathBuf};

const JOB_COUNT: usize = 4;
const STEP_COUNT: u64 = 2_000_000;
const FLOOD_MODEL: &[u8] = include_bytes!("../../../../guests/elf/flood.elf");
/// The shards of the model's two results, of its data file's three packs, and of their index.
const MODEL_STATUS: &str = "complete; 6 shards held, 0 missing";
const MODEL_ARGUMENTS: &str = "model.csv --program flood.elf --data terrain.bin";

pub fn create_options() -> DevnetOptions {
    DevnetOptions { executor_count: 1, watcher_count: 1, ..DevnetOptions::default() }
}

impl TestNetwork {
    /// Submits the batch `night`, with one short job for each of `result_sizes`.
    pub async fn submit_results(&self, result_sizes: &[u64]) {
        self.submit_results_with(result_sizes, "").await;
    }

    pub async fn submit_results_with(&self, result_sizes: &[u64], options: &str) {
        let rows = (result_sizes.iter().enumerate())
            .map(|(index, size)| format!("job-{index},policy,10.00,{STEP_COUNT},{size}\n"));
        let text =
            "job_id,beneficiary,limit,steps,result_bytes\n".to_owned() + &String::from_iter(rows);
        fs::write(self.get_file_path("night.csv"), text).unwrap();
        self.run_command(&format!("batch submit night.csv --batch-id night{options}")).await;
    }

    pub fn set_min_free_disk(&self, name: &str, min_free_disk_mib: u32) {
        let config_path = self.devnet.get_node(name).unwrap().get_config_path();
        let mut config: ValidatorConfig = files::load_config(&config_path).unwrap();
        config.storage.min_free_disk_mib = min_free_disk_mib;
        files::write_config(&config_path, &config).unwrap();
    }

    /// Returns whether the executor and the verifier have earned any fee.
    pub async fn list_fee_recipients(&self, client: &Client) -> [bool; 2] {
        let accounts =
            ["executor-0", "watcher-0"].map(|name| self.devnet.get_node(name).unwrap().account);
        let rows = client.get_rows::<Accounts>(&accounts).await.unwrap().value;
        [0, 1].map(|index| rows[index].as_ref().unwrap().earnings.0 > 0)
    }

    pub async fn wait_until_stored(&self) -> Client {
        self.run_command("batch wait night").await;
        let client = self.devnet.create_client().unwrap();
        let storage = tokio::time::timeout(crate::support::TIMEOUT, client.wait_for_results(0));
        let counts = storage.await.unwrap().unwrap();
        assert_eq!((counts.pending_count, counts.missing_count), (0, 0));
        client
    }

    /// Asserts that `result get` returns every result of the batch from `expected_source`.
    pub async fn assert_results(&self, expected_source: &str) {
        let flag = if expected_source == "shards" { " --no-recompute" } else { "" };
        for row in self.run_json::<Vec<ReportRow>>("batch report night").await {
            let view: Value = self
                .run_json(&format!("result get night {} --output result.bin{flag}", row.job_id))
                .await;
            let result = fs::read(self.get_file_path("result.bin")).unwrap();
            assert!(!result.is_empty());
            assert_eq!(Some(gerdt_vm::compute_result_root(&result)), row.result_root);
            assert_eq!(view["source"], expected_source);
        }
    }

    async fn assert_download_fails(&self, expected_message: &str) {
        let arguments = "result get night job-0 --output absent.bin --no-recompute";
        let message = run_failing_command(&self.get_file_path(""), arguments).await;
        assert!(message.contains(expected_message), "{message}");
        assert!(!self.get_file_path("absent.bin").exists());
    }

    pub async fn wait_for_component(&self, name: &str, component: &str, expected_prefix: &str) {
        let url = self.devnet.get_node(name).unwrap().rpc_url.clone().unwrap() + api::STATUS_PATH;
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        wait_until(&format!("{name} reports {component}: {expected_prefix}"), async || {
            let Ok(response) = http.get(&url).send().await else { return false };
            let status: api::NodeStatus = response.json().await.unwrap();
            status.components.get(component).is_some_and(|text| text.starts_with(expected_prefix))
        })
        .await;
    }

    fn list_stored_files(&self, name: &str, directory_name: &str) -> Vec<PathBuf> {
        let directory = self.devnet.get_node(name).unwrap().data_dir.join(directory_name);
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    pub fn restart_without_files(&mut self, name: &str, directory_name: &str) {
        self.devnet.kill_nodes(|node| node.name == name).unwrap();
        self.list_stored_files(name, directory_name).iter().try_for_each(fs::remove_file).unwrap();
        self.devnet.start_nodes(|node| node.name == name).unwrap();
    }

    /// Submits two jobs of the example model with a data file of three chunks.
    async fn submit_model(&self) {
        let jobs = "job_id,beneficiary,limit,step_limit,input\n\
                    job-0,a,250000.00,100000000,3.2 250000 300\njob-1,b,250000.00,100000000,2.1 250000 300\n";
        let elevations = (0..1_200_000u32).flat_map(|index| ((index % 499) as u16).to_le_bytes());
        fs::write(self.get_file_path("model.csv"), jobs).unwrap();
        fs::write(self.get_file_path("flood.elf"), FLOOD_MODEL).unwrap();
        fs::write(self.get_file_path("terrain.bin"), Vec::from_iter(elevations)).unwrap();
        self.run_command(&format!("batch submit {MODEL_ARGUMENTS} --batch-id night")).await;
    }

    async fn list_result_roots(&self, arguments: &str) -> Vec<Option<Hash>> {
        self.run_json::<Vec<ReportRow>>(arguments).await.iter().map(|row| row.result_root).collect()
    }
}

#[tokio::test]
async fn results_of_every_size_survive_frozen_and_dead_validators() {
    let mut network =
        TestNetwork::start(DevnetOptions { validator_count: 7, ..create_options() }).await;
    network.submit_results(&[1, 4096, 2_000_000, 4 << 20]).await;
    network.wait_until_stored().await;
    assert!(network.run_command("job show night job-1").await.contains("stored at height"));
    network
        .devnet
        .kill_nodes(|node| node.role != NodeRole::Validator || node.name == "validator-0")
        .unwrap();
    network.devnet.get_node("validator-1").unwrap().send_signal(Signal::STOP);
    network.assert_results("shards").await;
}

#[tokio::test]
async fn validators_that_serve_garbage_corrupt_no_result_and_no_data_file() {
    let mut network =
        TestNetwork::create(DevnetOptions { validator_count: 7, ..create_options() }).await;
    // With 2f of them, almost every download meets one.
    for name in ["validator-0", "validator-1", "validator-2", "validator-3"] {
        network.devnet.set_behavior(name, &json!({ "corrupts_stored_bytes": true })).unwrap();
    }
    network.devnet.start_network().await.unwrap();
    network.submit_model().await;
    for name in ["validator-4", "validator-5", "validator-6"] {
        network.wait_for_component(name, "results", MODEL_STATUS).await;
    }
    network.wait_until_stored().await;
    let roots = network.list_result_roots("batch report night").await;
    assert_eq!(
        roots,
        network.list_result_roots(&format!("batch run-local {MODEL_ARGUMENTS}")).await
    );
    network.assert_results("shards").await;
}

#[tokio::test]
async fn deleted_and_damaged_shards_are_repaired() {
    let mut network = TestNetwork::start(create_options()).await;
    network.submit_jobs("night", JOB_COUNT, STEP_COUNT).await;
    let client = network.wait_until_stored().await;
    let held_status = format!("complete; {JOB_COUNT} shards held, 0 missing");
    network.wait_for_component("validator-1", "results", &held_status).await;
    for path in network.list_stored_files("validator-1", "shards") {
        fs::write(&path, Vec::from_iter(fs::read(&path).unwrap().iter().map(|byte| !byte)))
            .unwrap();
    }
    let url = network.devnet.get_node("validator-1").unwrap().rpc_url.clone().unwrap();
    let numbers = encode(&Vec::from_iter(0..JOB_COUNT as u64));
    let reply = client.post_bytes(&url, SHARD_DOWNLOAD_PATH, numbers.into(), 1 << 20).await;
    assert_eq!(reply, Ok(encode(&vec![Vec::<Shard>::new(); JOB_COUNT])));
    network.restart_without_files("validator-0", "shards");
    for name in ["validator-0", "validator-1"] {
        network
            .wait_for_component(name, "results", &format!("{held_status}, {JOB_COUNT} repaired"))
            .await;
    }
    // Only the repaired shards remain.
    for name in ["validator-2", "validator-3"] {
        network
            .list_stored_files(name, "shards")
            .iter()
            .try_for_each(|path| fs::write(path, ""))
            .unwrap();
    }
    network.assert_results("shards").await;
}

#[tokio::test]
async fn the_scrub_repairs_damage_that_nobody_reads() {
    let mut network = TestNetwork::start(create_options()).await;
    network.submit_model().await;
    network.wait_until_stored().await;
    let (name, held_status) = ("validator-0", MODEL_STATUS);
    network.wait_for_component(name, "results", held_status).await;
    network
        .devnet
        .kill_nodes(|node| node.name == name || node.role != NodeRole::Validator)
        .unwrap();
    let damage_file = |path: PathBuf| {
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, Vec::from_iter(bytes.iter().map(|byte| !byte))).unwrap();
    };
    for path in network.list_stored_files(name, "shards") {
        if path.extension().is_some_and(|extension| extension == "shards") {
            damage_file(path);
        }
    }
    network.devnet.start_nodes(|node| node.name == name).unwrap();
    network.wait_for_component(name, "scrub", "complete; 0 chunks, 6 results").await;
    network.wait_for_component(name, "results", &format!("{held_status}, 6 repaired")).await;
}

#[tokio::test]
async fn a_validator_change_that_could_lose_results_is_not_approved() {
    let mut network = TestNetwork::create(create_options()).await;
    for name in ["validator-1", "validator-2"] {
        network.set_min_free_disk(name, u32::MAX);
    }
    network.devnet.start_network().await.unwrap();
    let propose = "validator-set propose --remove validator-3";
    network.run_command(&format!("{propose} --output three.json")).await;
    let arguments =
        format!("{propose} --remove validator-2 --remove validator-1 --output one.json");
    network.run_command(&arguments).await;
    let config_path = network.devnet.get_node("validator-0").unwrap().get_config_path();
    let key_path = config_path.with_file_name("node.key");
    let approve = format!("validator-set approve --operator-key-file {}", key_path.display());
    for (file_name, expected) in [
        ("one.json", "keeps 1 of the current validators, but stored results need 2"),
        ("three.json", r#""validator-1", "validator-2"] are unreachable or still repairing"#),
    ] {
        let message = network.run_failing_command(&format!("{approve} {file_name}")).await;
        assert!(message.contains(expected), "{message}");
    }
    assert!(!network.run_command("validator-set show").await.contains("approvals"));
    let output = network.run_command(&format!("{approve} three.json --allow-data-loss")).await;
    assert!(output.contains("approvals   1 of 3"), "{output}");
}

#[tokio::test]
async fn an_encoding_that_no_validators_can_rebuild_is_reported_as_lost() {
    let mut network = TestNetwork::start(create_options()).await;
    network.submit_jobs("night", 1, STEP_COUNT).await;
    network.wait_until_stored().await;
    network.devnet.kill_nodes(|_| true).unwrap();
    let wiped_names = ["validator-0", "validator-1", "validator-2"];
    for name in wiped_names {
        network.restart_without_files(name, "shards");
    }
    network
        .wait_for_component("validator-0", "results", "repairing; 0 shards held, 1 missing")
        .await;
    network.wait_for_component("validator-0", "archive", "complete").await;
    let url = network.devnet.get_node("validator-0").unwrap().rpc_url.clone().unwrap();
    let wait_for_storage = async |network: &TestNetwork, expected: &str| {
        let arguments = format!("status --validator {url}");
        wait_until(expected, async || {
            let output = network.create_command(&arguments).output().await.unwrap();
            String::from_utf8(output.stdout).unwrap().contains(expected)
        })
        .await
    };
    wait_for_storage(&network, "storage     incomplete").await;
    network.devnet.start_nodes(|node| node.name == "validator-3").unwrap();
    let expected = "complete; 0 shards held, 0 missing, 0 repaired, 0 badly encoded, 1 lost";
    network.wait_for_component("validator-0", "results", expected).await;
    wait_for_storage(&network, "storage     complete").await;
}

#[tokio::test]
async fn a_frozen_and_then_a_wiped_validator_repair_all_their_shards() {
    const RESULT_COUNT: usize = 20;
    let mut network = TestNetwork::start(create_options()).await;
    network.devnet.get_node("validator-0").unwrap().send_signal(Signal::STOP);
    network.submit_results(&[2_000_000; RESULT_COUNT]).await;
    network.wait_until_stored().await;
    network.devnet.kill_nodes(|node| node.role != NodeRole::Validator).unwrap();
    network.devnet.get_node("validator-0").unwrap().send_signal(Signal::CONT);
    let held_status = format!("complete; {RESULT_COUNT} shards held");
    network.wait_for_component("validator-0", "results", &held_status).await;

    network.devnet.kill_nodes(|node| node.name == "validator-1").unwrap();
    fs::remove_dir_all(&network.devnet.get_node("validator-1").unwrap().data_dir).unwrap();
    network.devnet.start_nodes(|node| node.name == "validator-1").unwrap();
    network.wait_for_component("validator-1", "results", &held_status).await;
    network
        .devnet
        .kill_nodes(|node| ["validator-2", "validator-3"].contains(&&*node.name))
        .unwrap();
    network.assert_results("shards").await;
}

async fn assert_watcher_stores_results(
    result_policy: &str,
    expected_encoding_count: usize,
    expected_recipients: [bool; 2],
) {
    let parameters = Parameters { base_lease_blocks: 30, ..Parameters::for_devnet() };
    let mut network = TestNetwork::create(DevnetOptions { parameters, ..create_options() }).await;
    network.devnet.set_behavior("executor-0", &json!({ "result_policy": result_policy })).unwrap();
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", JOB_COUNT, STEP_COUNT).await;
    let client = network.wait_until_stored().await;
    assert_eq!(network.list_fee_recipients(&client).await, expected_recipients);
    let details: Value = network.run_json("job show night job-0").await;
    assert_eq!(details["storage"]["encoding_count"], expected_encoding_count);
    network.assert_results("shards").await;
}

#[tokio::test]
async fn a_watcher_stores_a_withheld_result() {
    assert_watcher_stores_results("withhold", 1, [true, false]).await;
}

#[tokio::test]
async fn a_watcher_stores_a_badly_encoded_result_again() {
    assert_watcher_stores_results("corrupt", 1, [false, true]).await;
}

#[tokio::test]
async fn a_bad_encoding_with_too_few_shards_does_not_keep_the_repair_incomplete() {
    // Finality would start the check that deletes the bad encoding.
    let base_window_blocks = crate::disputes::UNREACHED_BLOCKS;
    let parameters = Parameters { base_window_blocks, ..Parameters::for_devnet() };
    let mut network = TestNetwork::create(DevnetOptions { parameters, ..create_options() }).await;
    network.devnet.set_behavior("executor-0", &json!({ "result_policy": "corrupt" })).unwrap();
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", 1, STEP_COUNT).await;
    wait_until("both encodings are dispersed", async || {
        let rows = crate::disputes::scan_table::<Encodings>(&network).await;
        rows.iter().filter(|row| row.1.dispersed_height.is_some()).count() == 2
    })
    .await;
    // Whichever validators got a shard of the bad encoding, at most one remains that is running.
    for name in ["validator-0", "validator-1"] {
        network.restart_without_files(name, "shards");
        network.wait_for_component(name, "results", "complete; 1 shards held").await;
    }
    network
        .devnet
        .kill_nodes(|node| ["validator-0", "validator-3"].contains(&&*node.name))
        .unwrap();
    network.devnet.start_nodes(|node| node.name == "validator-0").unwrap();
    let expected = "complete; 1 shards held, 0 missing, 0 repaired, 1 badly encoded";
    network.wait_for_component("validator-0", "results", expected).await;
}

#[tokio::test]
async fn a_result_without_a_verifier_counts_as_stored_only_if_it_decodes() {
    for (result_policy, is_decodable) in [("corrupt", false), ("honest", true)] {
        let mut network = TestNetwork::create(create_options()).await;
        network
            .devnet
            .set_behavior("executor-0", &json!({ "result_policy": result_policy }))
            .unwrap();
        network.devnet.start_network().await.unwrap();
        network.submit_results_with(&[100_000, 4 << 20, 4 << 20], " --no-verifier").await;
        network.run_command("batch wait night").await;
        // The other three validators must replace it in the checks that it would do first.
        network.devnet.kill_nodes(|node| node.name == "validator-0").unwrap();
        let output = network.create_command("batch wait night --results").output().await.unwrap();
        assert_eq!(output.status.success(), is_decodable, "{output:?}");
        let details = network.run_command("job show night job-0").await;
        assert_eq!(details.contains("stored at height"), is_decodable, "{details}");
        let client = network.devnet.create_client().unwrap();
        wait_until("the ledger has judged the encodings", async || {
            let counts = client.count_stored_results(0).await.unwrap();
            (counts.stored_count, counts.pending_count) == (3 * u32::from(is_decodable), 0)
        })
        .await;
        assert_eq!(network.list_fee_recipients(&client).await, [is_decodable, false]);
    }
}

#[tokio::test]
async fn a_withheld_encoding_does_not_keep_a_stored_result_pending() {
    assert_watcher_stores_results("corrupt_and_withhold", 2, [false, false]).await;
}

#[tokio::test]
async fn validators_accept_only_committed_bytes_and_readers_recompute_the_rest() {
    let mut network = TestNetwork::create(create_options()).await;
    for name in ["executor-0", "watcher-0"] {
        network.devnet.set_behavior(name, &json!({ "result_policy": "withhold" })).unwrap();
    }
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", 1, STEP_COUNT).await;
    network.run_command("batch wait night").await;
    network.assert_download_fails("served 0 valid shards, but 2 are required").await;
    network.assert_results("recomputation").await;

    let client = network.devnet.create_client().unwrap();
    let encoding = client.get_row::<Encodings>(&0).await.unwrap().value.unwrap();
    let (storage, min_height) = (client.create_storage_client(), client.get_height());
    let result = fs::read(network.get_file_path("result.bin")).unwrap();
    let shards = encode_result(&result, encoding.shards).unwrap();
    let encode_shard = |shard| encode(&ShardUpload { min_height, shards: vec![(0, shard)] });
    let encode_upload = |number, result| encode(&ResultUpload { min_height, number, result });
    for (path, body, expected_status) in [
        (RESULT_UPLOAD_PATH, encode_upload(0, vec![0; result.len()]), 400),
        (RESULT_UPLOAD_PATH, encode_upload(0, Vec::new()), 400),
        (RESULT_UPLOAD_PATH, encode_upload(u64::MAX, result.clone()), 404),
        (SHARD_UPLOAD_PATH, encode_shard(shards[1].clone()), 400),
        (SHARD_UPLOAD_PATH, encode_shard(Shard { index: 0, ..shards[1].clone() }), 400),
        (SHARD_OFFER_PATH, encode(&ShardOffer { min_height, numbers: vec![0; 257] }), 400),
        (SHARD_DOWNLOAD_PATH, encode(&vec![0u64; MAX_DOWNLOAD_COUNT + 1]), 400),
        (SHARD_DOWNLOAD_PATH, encode(&vec![u64::MAX]), 503),
    ] {
        let error = storage.post_upload(0, path, body.into()).await.unwrap_err();
        assert!(
            matches!(error, ReplyError::Status { status, .. } if status == expected_status),
            "{error}"
        );
    }
    assert!(network.list_stored_files("validator-0", "shards").is_empty());

    // An upload needs no offer.
    let upload = encode_upload(0, result.clone());
    storage.post_upload(0, RESULT_UPLOAD_PATH, upload.into()).await.unwrap();
    network.wait_until_stored().await;
    assert_eq!(client.fetch_result(JobId { batch: 0, index: 0 }).await, Ok(result));
}

#[tokio::test]
async fn a_validator_with_a_full_disk_says_so_and_keeps_voting() {
    let mut network = TestNetwork::create(create_options()).await;
    network.set_min_free_disk("validator-0", u32::MAX);
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", JOB_COUNT, STEP_COUNT).await;
    network.wait_until_stored().await;
    network.wait_for_component("validator-0", "results", "disk full: data_dir has").await;
    assert!(network.list_stored_files("validator-0", "shards").is_empty());

    // No result can be stored now, and finality does not wait for one (C8).
    network.devnet.kill_nodes(|node| node.name == "validator-1").unwrap();
    network.submit_jobs("second", 1, STEP_COUNT).await;
    network.assert_settles_correctly("second").await;
    assert!(network.run_command("job show second job-0").await.contains("upload pending"));
    network.assert_results("shards").await;
}

#[tokio::test]
async fn shards_are_deleted_after_the_retention_period() {
    let result_retention_blocks = 30;
    let parameters = Parameters { result_retention_blocks, ..Parameters::for_devnet() };
    let network = TestNetwork::start(DevnetOptions { parameters, ..create_options() }).await;
    network.submit_jobs("night", 1, STEP_COUNT).await;
    for (description, expected) in [("a shard is written", false), ("the shard is deleted", true)] {
        wait_until(description, async || {
            network.list_stored_files("validator-0", "shards").is_empty() == expected
        })
        .await;
    }
    let client = network.devnet.create_validator_client("validator-0").unwrap();
    let deletion_height = client.fetch_node_status().await.unwrap().executed_height;
    network.run_command("batch wait night").await;
    let job: Value = network.run_json("job show night job-0").await;
    assert!(
        deletion_height >= job["settlement"]["height"].as_u64().unwrap() + result_retention_blocks
    );
    // A validator deletes on its executed state, which is ahead of the state that clients read.
    wait_until("the expiry is certified", async || {
        network.run_command("job show night job-0").await.contains("not stored")
    })
    .await;
    network.assert_download_fails("it was badly encoded, or it has expired").await;
    network.assert_results("recomputation").await;
}

#[tokio::test]
async fn a_data_file_reaches_workers_and_is_repaired_from_peers() {
    let options = DevnetOptions {
        executor_count: 2,
        executor_behaviors: gerdt_testkit::adversary::list_liars(1),
        ..create_options()
    };
    let mut network = TestNetwork::start(options).await;
    network.devnet.kill_nodes(|node| node.name == "validator-0").unwrap();
    network.submit_model().await;
    network.wait_until_stored().await;
    let roots = network.list_result_roots("batch report night").await;
    assert_eq!(
        roots,
        network.list_result_roots(&format!("batch run-local {MODEL_ARGUMENTS}")).await
    );
    assert_ne!(
        roots,
        network.list_result_roots("batch run-local model.csv --program flood.elf").await
    );
    network.assert_results("shards").await;
    network.submit_model().await;

    for name in ["validator-0", "validator-1"] {
        network.restart_without_files(name, "shards");
        network.wait_for_component(name, "results", &format!("{MODEL_STATUS}, 6 repaired")).await;
    }
}

#[tokio::test]
async fn validators_replay_a_job_that_reads_a_data_file() {
    let parameters = Parameters { base_game_blocks: 4, ..Parameters::for_devnet() };
    let mut network = TestNetwork::create(DevnetOptions { parameters, ..create_options() }).await;
    // A silent liar can be eliminated only by a replay (D5, D6).
    let behavior = json!({
        "claim_policy": { "lie": "terminal_state" }, "strategy": "silent", "changes_keys": true
    });
    network.devnet.set_behavior("executor-0", &behavior).unwrap();
    network.devnet.start_network().await.unwrap();
    network.submit_model().await;
    network.wait_until_stored().await;
    let rows: Vec<ReportRow> = network.run_json("batch report night").await;
    let expected_rows: Vec<ReportRow> =
        network.run_json(&format!("batch run-local {MODEL_ARGUMENTS}")).await;
    assert_eq!(rows.len(), 2);
    for (row, expected) in rows.iter().zip(expected_rows) {
        assert_eq!((row.payout, row.eliminated_claims), (expected.payout, 1));
    }
    network.assert_results("shards").await;
}

#[tokio::test]
async fn unconfigured_and_unreachable_holders_make_no_result_missing() {
    let mut network = TestNetwork::start(create_options()).await;
    network.submit_results_with(&[100_000], " --no-verifier").await;
    network.wait_until_stored().await;
    let client = network.devnet.create_validator_client("validator-0").unwrap();
    assert_eq!(client.wait_for_results(0).await.unwrap().stored_count, 1);
    assert!(!client.fetch_result(JobId { batch: 0, index: 0 }).await.unwrap().is_empty());

    network.devnet.kill_nodes(|node| node.name != "validator-0").unwrap();
    assert_eq!(client.wait_for_results(0).await.unwrap().stored_count, 1);
}

#[tokio::test]
async fn a_data_file_is_downloaded_although_the_configured_validator_lacks_it() {
    let options = DevnetOptions { executor_count: 0, watcher_count: 0, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    network.set_min_free_disk("validator-0", u32::MAX);
    network.devnet.start_network().await.unwrap();
    let (client, bytes) = (network.devnet.create_client().unwrap(), vec![7; 100_000]);
    let data = gerdt_vm::SharedData::new(bytes.clone()).unwrap();
    client.upload_data(&network.devnet.load_submitter().unwrap(), &data).await.unwrap();
    let validator = client.get_validators().0.into_iter().find(|row| row.name == "validator-0");
    let validator_urls = vec![validator.unwrap().rpc_url];
    let options = gerdt_client::ClientOptions {
        validator_urls,
        ..gerdt_client::ClientOptions::from_genesis()
    };
    let reader = Client::new(client.get_genesis().clone(), options).unwrap();
    let is_current = async || reader.fetch_height().await.unwrap() >= client.get_height();
    wait_until("the validator shows the upload", is_current).await;
    assert!(reader.fetch_data(&data.get_commitment()).await.unwrap() == bytes);
}
