//! This binary on the files that a release wrote. `generate.sh` and `activate.sh` in
//! `tests/fixtures` describe them.

use crate::released_payments::list_payment_files;
use crate::support::*;
use gerdt_client::Client;
use gerdt_devnet::NodeRole;
use gerdt_store::Store;
use gerdt_types::tables::{Accounts, Claims, JobSpecs};
use gerdt_types::{AccountId, Amount, ChainPhase, Changes, Claim, JobId, KeyRange, StateRead};
use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fs, net::UdpSocket};

const RELEASE_0_1_0_AFTER_0_3_0: &[u8] = include_bytes!("../fixtures/devnet-0.1.0-0.3.0.tar.zst");
const RELEASE_0_2_0: &[u8] = include_bytes!("../fixtures/devnet-0.2.0.tar.zst");
const RELEASE_0_2_0_AFTER_0_3_0: &[u8] = include_bytes!("../fixtures/devnet-0.2.0-0.3.0.tar.zst");
const RELEASE_0_3_0: &[u8] = include_bytes!("../fixtures/devnet-0.3.0.tar.zst");
const RELEASE_0_4_0: &[u8] = include_bytes!("../fixtures/devnet-0.4.0.tar.zst");
const RELEASE_0_5_0: &[u8] = include_bytes!("../fixtures/devnet-0.5.0.tar.zst");
pub const RELEASE_0_5_0_AFTER_0_6_0: &[u8] =
    include_bytes!("../fixtures/devnet-0.5.0-0.6.0.tar.zst");
pub const RELEASE_0_6_0: &[u8] = include_bytes!("../fixtures/devnet-0.6.0.tar.zst");
const ARCHIVES: [&[u8]; 7] = [
    RELEASE_0_1_0_AFTER_0_3_0,
    RELEASE_0_2_0,
    RELEASE_0_2_0_AFTER_0_3_0,
    RELEASE_0_3_0,
    RELEASE_0_4_0,
    RELEASE_0_5_0,
    RELEASE_0_6_0,
];

/// What `batch run-local pending.csv` of the releases up to 0.5.0 prints.
const PENDING_PAYOUTS: [Amount; 4] =
    [Amount(0), Amount(834_942), Amount(7_067_561), Amount(1_798_841)];
const PENDING_PAYOUTS_0_6_0: [Amount; 4] =
    [Amount(0), Amount(15_826), Amount(1_631_397), Amount(444_322)];

/// A release's devnet. Its genesis fixes the addresses, so concurrent tests use a socket as a lock.
struct StoredNetwork {
    network: TestNetwork,
    client: Client,
    stored_height: u64,
    _lock: UdpSocket,
}

impl StoredNetwork {
    async fn unpack(archive: &[u8], host: &str) -> Self {
        let mut lock = None;
        wait_until("the fixture's addresses are free", async || {
            lock = UdpSocket::bind((host, 9000)).ok();
            lock.is_some()
        })
        .await;
        let network = TestNetwork::unpack(archive).await;
        let client = network.devnet.create_client().unwrap();
        let stored_height = client.get_height();
        assert!(stored_height > 0, "the height file was not read");
        Self { network, client, stored_height, _lock: lock.unwrap() }
    }

    /// Saves a challenge as three validators of the release would have, from an account that runs no
    /// worker. It differs from the job's traces, so it loses, but it must reach the ledger.
    fn save_challenge(&self) -> (JobId, AccountId) {
        use gerdt_legacy::types::{self as old, tables::Table};
        let get_path =
            |name: String| self.network.get_file_path(&format!("nodes/validator-{name}"));
        let stores =
            [0, 1, 2].map(|index| Store::open(get_path(format!("{index}/data/state"))).unwrap());
        let state =
            stores.iter().map(Store::get_snapshot).max_by_key(|state| state.get_height()).unwrap();
        let scan_table =
            |id: u8| state.scan_bytes(&KeyRange::from_prefix(vec![id]), usize::MAX).unwrap();
        let jobs = scan_table(old::tables::Jobs::ID);
        let mut jobs = jobs.iter().map(|row| old::tables::Jobs::decode_row(row).unwrap());
        let (job, _) = jobs.find(|(_, job)| job.status == old::JobStatus::Disputed).unwrap();
        let traces = scan_table(old::tables::Traces::ID);
        let mut traces = traces.iter().map(|row| old::tables::Traces::decode_row(row).unwrap());
        let (_, mut trace) = traces.find(|((id, _), _)| *id == job).unwrap();
        trace.terminal_state.payout += 12_345;
        let key = gerdt_client::files::read_key(&get_path("3/node.key".into())).unwrap();
        let action = old::Action::Claim {
            job,
            trace: old::TraceReference::Full(trace.into()),
            shards: None,
        };
        let (chain_id, old_key) =
            (old::Hash(self.client.get_chain_id().0), old::SecretKey::from_seed(key.to_seed()));
        let transaction = old::Transaction::sign(&chain_id, &old_key, None, None, action);
        let row_key = [b"challenge/1/", &transaction.body.compute_id(&chain_id).0[..]].concat();
        let changes =
            Changes::from([(row_key, Some(old::encode(&(old::Lane::Dispute, transaction))))]);
        stores.iter().for_each(|store| store.commit_local(&changes).unwrap());
        (JobId { batch: job.batch, index: job.index }, key.get_public_key())
    }

    async fn assert_has_claimed(&self, (job, account): (JobId, AccountId)) {
        let claims = self.client.scan_rows::<Claims>(&job).await.unwrap().value;
        let is_saved =
            |claim: &Claim| claim.account == account && claim.height > self.stored_height;
        assert!(claims.iter().any(|(_, claim)| is_saved(claim)), "{claims:?}");
    }

    fn start_validators(&mut self) {
        self.network.devnet.start_nodes(|node| node.role == NodeRole::Validator).unwrap();
    }

    async fn wait_for_step(&self, min_number: u8) {
        wait_until("the migration has reached its step", async || {
            match self.client.fetch_phase().await {
                Ok(ChainPhase::Migrating(progress)) => progress.step_number >= min_number,
                phase => phase == Ok(ChainPhase::Live),
            }
        })
        .await;
    }

    fn wipe_validator(&mut self) {
        self.network.devnet.kill_nodes(|node| node.name == "validator-1").unwrap();
        fs::remove_dir_all(self.network.get_file_path("nodes/validator-1/data")).unwrap();
        self.start_validators();
    }

    /// Validators still hold a release's data file whole, and repair it.
    async fn assert_data_file_is_repaired(&mut self) {
        let names = ["validator-0", "validator-3"];
        let directories =
            names.map(|name| self.network.get_file_path(&format!("nodes/{name}/data/data_files")));
        self.network.devnet.kill_nodes(|node| node.name == names[0]).unwrap();
        let expected = directories.clone().map(|directory| read_files(&directory));
        assert!(expected.iter().all(|files| !files.is_empty()));
        expected[0].keys().for_each(|path| fs::write(path, "damaged").unwrap());
        self.network.restart_without_files(names[1], "data_files");
        self.start_validators();
        let is_intact =
            |(path, bytes): (&PathBuf, &Vec<u8>)| fs::read(path).is_ok_and(|read| read == *bytes);
        let are_restored = async || expected.iter().flatten().all(is_intact);
        wait_until("the chunks are restored", &are_restored).await;
        for damage_file in crate::archive::FILE_DAMAGES {
            self.network.wait_for_component(names[0], "scrub", "complete").await;
            expected[0].keys().for_each(|path| damage_file(path));
            wait_until("a running validator has restored its chunks", &are_restored).await;
        }
    }

    /// The half-done batch and its dispute settle, the old data is whole, and a new batch runs.
    async fn assert_chain_continues(&mut self, pending_payouts: [Amount; 4]) {
        self.network.devnet.start_network().await.unwrap();
        let network = &self.network;
        network.run_command("batch wait pending").await;
        let rows: Vec<gerdt_client::ReportRow> = network.run_json("batch report pending").await;
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.payout)), pending_payouts.map(Some));
        let has_ended_dispute = |row: &gerdt_client::ReportRow| {
            row.eliminated_claims > 0 && row.final_height > Some(self.stored_height)
        };
        assert!(rows.iter().any(has_ended_dispute), "{rows:?}");
        assert_settled_batch_is_unchanged(network).await;
        assert_submissions_repeat(network, &self.client).await;
        for batch_id in ["own", "pending", "settled"] {
            network
                .run_command(&format!("evidence export {batch_id} --output {batch_id}.bin"))
                .await;
            network
                .run_command(&format!("evidence rerun {batch_id}.bin job-0 --genesis genesis.json"))
                .await;
        }
        network
            .run_command(
                "evidence verify settled.bin --payments payments.csv --genesis genesis.json",
            )
            .await;
        assert_exported_jobs_are_not_paid_again(network).await;
        for name in ["executor-1", "watcher-0"] {
            let account = network.devnet.get_node(name).unwrap().account;
            let record = self.client.get_row::<Accounts>(&account).await.unwrap().value.unwrap();
            assert_eq!(record.slashed + record.penalties, Amount::ZERO, "{name}");
        }
        for node in network.devnet.list_nodes(NodeRole::Validator) {
            let client = network.devnet.create_validator_client(&node.name).unwrap();
            wait_until("every validator proves a live state", async || {
                client.fetch_phase().await == Ok(ChainPhase::Live)
            })
            .await;
        }
    }
}

#[tokio::test]
async fn a_chain_of_release_0_1_0_continues_with_a_validator_that_has_lost_its_disk() {
    let mut stored = StoredNetwork::unpack(RELEASE_0_1_0_AFTER_0_3_0, "127.71.0.1").await;
    stored.start_validators();
    stored.wait_for_step(0).await;
    // This binary cannot execute the chain's first blocks, and must not need to.
    stored.wipe_validator();
    stored.assert_chain_continues(PENDING_PAYOUTS).await;
}

#[tokio::test]
async fn a_chain_of_release_0_3_0_continues_and_includes_a_saved_challenge() {
    let mut stored = StoredNetwork::unpack(RELEASE_0_3_0, "127.71.0.3").await;
    let challenge = stored.save_challenge();
    stored.assert_chain_continues(PENDING_PAYOUTS).await;
    stored.assert_has_claimed(challenge).await;
}

#[tokio::test]
async fn a_chain_of_release_0_4_0_continues_although_its_validators_are_killed_in_the_migration() {
    let mut stored = StoredNetwork::unpack(RELEASE_0_4_0, "127.71.0.4").await;
    let challenge = stored.save_challenge();
    for step_number in [1, 9] {
        stored.start_validators();
        stored.wait_for_step(step_number).await;
        stored.network.devnet.kill_nodes(|_| true).unwrap();
    }
    stored.assert_chain_continues(PENDING_PAYOUTS).await;
    stored.assert_has_claimed(challenge).await;
}

#[tokio::test]
async fn a_chain_of_release_0_5_0_continues_and_finishes_its_payment_run() {
    let mut stored = StoredNetwork::unpack(RELEASE_0_5_0, "127.71.0.5").await;
    stored.assert_chain_continues(PENDING_PAYOUTS).await;
    stored.assert_data_file_is_repaired().await;
    let network = &stored.network;
    let read_text = |name: &str| fs::read_to_string(network.get_file_path(name)).unwrap();
    assert_has_columns(
        &network.run_command("payment list partial").await,
        &read_text("partial-payments.csv"),
    );
    let arguments = "payment export partial --run-id morning --output found.csv";
    assert!(network.run_failing_command(arguments).await.contains("need a later run: 1 payable"));
    assert_has_columns(&read_text("found.csv"), &read_text("lost.csv"));
    // The job that was released after the first run is the only one left to pay.
    network.run_command("payment export partial --run-id noon --output rest.csv").await;
    let text = read_text("rest.csv");
    let rows = Vec::from_iter(text.lines().skip(1));
    let expected = "job-1,policy-1,2904.58,EUR,noon,b3e0b6e98cb283da61b039fe450656fd,";
    assert!(matches!(rows[..], [row] if row.starts_with(expected)), "{text}");
}

#[tokio::test]
async fn a_chain_that_release_0_6_0_has_migrated_continues() {
    let mut stored = StoredNetwork::unpack(RELEASE_0_5_0_AFTER_0_6_0, "127.71.0.5").await;
    stored.assert_chain_continues(PENDING_PAYOUTS).await;
}

#[tokio::test]
async fn a_chain_of_release_0_6_0_continues_and_repeats_its_payment_files() {
    let mut stored = StoredNetwork::unpack(RELEASE_0_6_0, "127.71.0.6").await;
    stored.assert_chain_continues(PENDING_PAYOUTS_0_6_0).await;
    let network = &stored.network;
    network.run_command("dataset upload tiles").await;
    fs::create_dir(network.get_file_path("repeated")).unwrap();
    for (stem, format, extension) in [
        ("first-noon", "pain001", "xml"),
        ("retry-morning", "pain001", "xml"),
        ("correction-morning", "csv", "csv"),
        ("second-approved", "pain001", "xml"),
    ] {
        let (batch_id, run_id) = stem.split_once('-').unwrap();
        let arguments = format!(
            "payment export {batch_id} --run-id {run_id} --format {format} --debtor us \
             --bank-details history/bank.csv --output repeated/{stem}.{extension}"
        );
        // Its status also says whether the batch needs another run.
        let output = network.create_command(&arguments).output().await.unwrap();
        assert!(matches!(output.status.code(), Some(0 | 3)), "{output:?}");
        let names = list_payment_files(network, stem);
        assert!(!names.is_empty());
        for name in names {
            let read_file =
                |directory| fs::read(network.get_file_path(&format!("{directory}/{name}")));
            assert_eq!(read_file("repeated").unwrap(), read_file("history").unwrap(), "{name}");
        }
    }
    let events = network.run_command("events --json --event-log rebuilt.jsonl").await;
    assert!(events.contains(r#""id":"batch-settled-0""#), "{events}");
    fs::write(network.get_file_path("local.csv"), "job_id,beneficiary,limit,steps\na,b,1,100000\n")
        .unwrap();
    let output = network.create_command("batch run-local local.csv").output().await.unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("`evidence rerun` checks a stored"));
}

#[tokio::test]
async fn a_validator_of_a_version_2_chain_names_release_0_3_0_and_changes_no_file() {
    let stored = StoredNetwork::unpack(RELEASE_0_2_0, "127.71.0.2").await;
    let data_directory = stored.network.get_file_path("nodes/validator-0/data");
    let expected = read_files(&data_directory);
    let arguments = "validator run --config nodes/validator-0/config.toml";
    let message = stored.network.run_failing_command(arguments).await;
    assert!(message.contains("protocol version 2") && message.contains("0.3.0"), "{message}");
    assert!(read_files(&data_directory) == expected, "the validator changed its data_dir");
}

/// Later releases append columns.
fn assert_has_columns(actual: &str, stored: &str) {
    assert_eq!(actual.lines().count(), stored.lines().count(), "{actual}");
    for (line, stored_line) in actual.lines().zip(stored.lines()) {
        assert!(
            format!("{line},").starts_with(&format!("{stored_line},")),
            "{line}\n{stored_line}"
        );
    }
}

async fn assert_settled_batch_is_unchanged(network: &TestNetwork) {
    let read_file = |name: &str| fs::read(network.get_file_path(name)).unwrap();
    let read_text = |name: &str| String::from_utf8(read_file(name)).unwrap();
    assert_has_columns(
        &network.run_command("batch report settled").await,
        &read_text("report.csv"),
    );
    network.run_command("payment export settled --run-id morning --output repeated.csv").await;
    let (mut repeated, stored) = (read_text("repeated.csv"), read_text("payments.csv"));
    // Releases before 0.4.0 did not mark a test network's file.
    if !stored.contains(",notice\n") {
        repeated =
            repeated.replace(",notice\n", "\n").replace(",TEST NETWORK - DO NOT PAY\n", "\n");
    }
    assert_eq!(repeated, stored);
    for index in 0..4 {
        let arguments = format!("result get settled job-{index} --no-recompute --output result");
        network.run_command(&arguments).await;
        assert_eq!(read_file("result"), read_file(&format!("job-{index}.result")));
    }
}

/// A new batch of either file would have other programs.
async fn assert_submissions_repeat(network: &TestNetwork, client: &Client) {
    let spec = client.get_row::<JobSpecs>(&JobId { batch: 0, index: 0 }).await.unwrap().value;
    let program = client.fetch_program(&spec.unwrap().program).await.unwrap();
    let (_, elf) = gerdt_vm::Declarations::decode_model(&program).unwrap();
    fs::write(network.get_file_path("own.elf"), elf).unwrap();
    let own_arguments = "batch submit own.csv --batch-id own --program own.elf --data own.data";
    for arguments in ["batch submit pending.csv --batch-id pending", own_arguments] {
        let output = network.run_command(arguments).await;
        assert!(output.contains("is saved at height"), "{output}");
    }
    let message = network.run_failing_command("batch submit settled.csv --batch-id pending").await;
    assert!(message.contains("already exists with different jobs"), "{message}");
    // A declaration that the stored jobs lack is not ignored.
    network.run_failing_command(&format!("{own_arguments} --handles-nans")).await;
}

async fn assert_exported_jobs_are_not_paid_again(network: &TestNetwork) {
    let message = network.run_failing_command("batch submit settled.csv --batch-id copy").await;
    assert!(message.contains("--retry-of"), "{message}");
    let arguments = "payment export settled --run-id noon --output noon.csv";
    let summary: serde_json::Value = network.run_json(arguments).await;
    assert_eq!(
        (&summary["payment_count"], &summary["submission_state"]),
        (&0.into(), &"complete".into())
    );
    fs::copy(network.get_file_path("settled.csv"), network.get_file_path("again.csv")).unwrap();
    let arguments = "batch submit again.csv --batch-id again --retry-of settled";
    let batch: serde_json::Value = network.run_json(arguments).await;
    assert_eq!(batch["machine_version"], gerdt_vm::MACHINE_VERSION, "{batch}");
    network.assert_settles_correctly("again").await;
    let paid_text = fs::read_to_string(network.get_file_path("payments.csv")).unwrap();
    let rows: Vec<serde_json::Value> = network.run_json("payment list again").await;
    let is_paid = |row: &&serde_json::Value| paid_text.contains(row["job_id"].as_str().unwrap());
    for row in rows.iter().filter(is_paid) {
        assert!(row["due"] == "0.00" && row["paid_in_batch"] == "settled", "{row}");
    }
}

#[tokio::test]
async fn the_evidence_of_every_release_verifies() {
    for archive in ARCHIVES {
        let network = TestNetwork::unpack(archive).await;
        let expected = fs::read_to_string(network.get_file_path("report.csv")).unwrap();
        let actual =
            network.run_command("evidence report evidence.bin --genesis genesis.json").await;
        assert_has_columns(&actual, &expected);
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
