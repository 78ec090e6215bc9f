//! Jobs that read a dataset, while workers lie and validators fail.

use crate::disputes::{UNREACHED_BLOCKS, list_eliminations};
use crate::support::{TestNetwork, wait_until};
use gerdt_client::{BatchRequest, ReportRow};
use gerdt_dataset::Directory;
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_reference::execute_saved_jobs;
use gerdt_testkit::adversary::{ClaimPolicy, LiePosition, Strategy, WorkerBehavior};
use gerdt_types::tables::ActiveValidators;
use gerdt_types::{Amount, Evidence, JobSpec, Parameters, hash_program};
use gerdt_vm::layout::{INPUT_BASE, v2, v4};
use gerdt_vm::{FETCH_STEPS, Machine, Program, Witness, assembler::*, dataset::Dataset};
use gerdt_workloads::Workload;
use serde_json::{Value, json};
use std::{fs, path::Path, sync::Arc};

const TILE_COUNT: u8 = 12;
/// No two tiles share a pack.
const TILE_BYTES: usize = 600_000;
/// The SHA-256 digest of `abc`.
const DIGEST: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

/// Returns a program that pays the dataset's byte at the offset in its input.
pub fn create_program() -> Vec<u8> {
    let registers = [(A0, v2::STACK_BASE), (A1, INPUT_BASE), (A2, 1), (T0, v4::ENTRY + 4)];
    let code = [
        registers.map(|(register, value)| load_immediate(register, value)).concat(),
        vec![ld(A1, A1, 0), jalr(RA, T0, 0)],
        load_immediate(T0, v2::STACK_BASE),
        vec![lbu(A3, T0, 0)],
        store_extended_payout(A3),
        exit_program(0),
    ];
    build_extended_elf(&code.concat(), &[])
}

pub fn write_terrain(directory: &Path) -> Arc<Dataset> {
    fs::create_dir_all(directory.join("tiles")).unwrap();
    for tile in 1..=TILE_COUNT {
        fs::write(directory.join(format!("tiles/{tile}")), vec![tile; TILE_BYTES]).unwrap();
    }
    fs::write(directory.join("licence"), "abc").unwrap();
    fs::write(directory.join("SHA256SUMS"), format!("{DIGEST}  licence\n")).unwrap();
    Directory::scan(directory).unwrap().into_dataset().into()
}

pub fn create_job(dataset: &Dataset, tile: u8) -> JobSpec {
    let offset =
        dataset.read_manifest().unwrap().find_entry(&format!("tiles/{tile}")).unwrap().offset;
    JobSpec {
        program: hash_program(&create_program()),
        step_limit: 2 * FETCH_STEPS,
        expected_steps: FETCH_STEPS,
        input: offset.to_le_bytes().into(),
        dataset: Some(dataset.get_root()),
        ..Workload::default().create_job_spec(format!("tile-{tile}"), "site".into(), Amount(100))
    }
}

/// Returns the number of steps before the one that copies the leaf.
fn find_read_step(dataset: &Arc<Dataset>) -> u64 {
    let program = Program::from_elf(&create_program()).unwrap().into();
    let config = create_job(dataset, 1).to_machine_config();
    let mut machine = Machine::from(
        gerdt_vm::InitialMemory::new(program, &config, None, Some(dataset.clone())).unwrap(),
    );
    let is_read = |step: &u64| {
        machine.run_until(*step);
        matches!(machine.create_witness(), Witness::DatasetRead { .. })
    };
    (FETCH_STEPS..config.step_limit).find(is_read).unwrap()
}

impl TestNetwork {
    async fn submit_tiles(&self, batch_id: &str, dataset: &Dataset, tiles: &[u8]) {
        let request = BatchRequest {
            name: batch_id.into(),
            jobs: tiles.iter().map(|&tile| create_job(dataset, tile)).collect(),
            programs: vec![create_program()],
            verifiers: vec![self.devnet.get_node("watcher-0").unwrap().account],
            rates: Default::default(),
            event: None,
        };
        let (client, signer) = (self.devnet.create_client(), self.devnet.load_submitter());
        client.unwrap().submit_batch(&signer.unwrap(), &request, drop).await.unwrap();
    }

    async fn assert_tiles_paid(&self, batch_id: &str, tiles: &[u8]) {
        self.run_command(&format!("batch wait {batch_id}")).await;
        let rows: Vec<ReportRow> = self.run_json(&format!("batch report {batch_id}")).await;
        let payouts = Vec::from_iter(rows.iter().map(|row| row.payout));
        assert_eq!(payouts, Vec::from_iter(tiles.iter().map(|&tile| Some(Amount(tile.into())))));
    }

    fn restart_with_corruption(&mut self, name: &str, is_corrupt: bool) {
        self.devnet.kill_nodes(|node| node.name == name).unwrap();
        self.devnet.set_behavior(name, &json!({ "corrupts_stored_bytes": is_corrupt })).unwrap();
        self.devnet.start_nodes(|node| node.name == name).unwrap();
    }

    fn list_cached_files(&self, name: &str) -> Vec<std::path::PathBuf> {
        let directory = self.devnet.get_node(name).unwrap().data_dir.join("datasets");
        let buckets = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let files = buckets.flat_map(|bucket| fs::read_dir(bucket).unwrap().map(Result::unwrap));
        files.filter(|file| file.file_name().len() == 64).map(|file| file.path()).collect()
    }
}

#[tokio::test]
async fn tiles_are_paid_beside_a_liar_with_wiped_validators_and_across_a_validator_change() {
    let parameters = Parameters {
        base_game_blocks: UNREACHED_BLOCKS,
        epoch_length_blocks: 40,
        ..Parameters::for_devnet()
    };
    let (validator_count, executor_count, watcher_count) = (5, 1, 1);
    let options = DevnetOptions {
        validator_count,
        executor_count,
        watcher_count,
        parameters,
        ..Default::default()
    };
    let mut network = TestNetwork::create(options).await;
    let dataset = write_terrain(&network.get_file_path("terrain"));
    let step = find_read_step(&dataset);
    let liar = WorkerBehavior {
        claim_policy: ClaimPolicy::Lie(LiePosition::Step(step + 1)),
        changes_keys: true,
        ..Default::default()
    };
    network.devnet.set_behavior("executor-0", &liar).unwrap();
    network.devnet.start_network().await.unwrap();
    network.run_command("dataset upload terrain").await;

    // Without free space, a wiped validator cannot repair its shards.
    network.set_min_free_disk("validator-0", u32::MAX);
    network.restart_without_files("validator-0", "shards");
    network.submit_tiles("first", &dataset, &[3, 7]).await;
    network.assert_tiles_paid("first", &[3, 7]).await;
    assert_eq!(list_eliminations(&network).await, [Evidence::Step { step }; 2]);
    assert_eq!(network.list_cached_files("watcher-0").len(), 3, "the index and two packs");

    network.set_min_free_disk("validator-0", 1);
    network.restart_without_files("validator-0", "shards");
    network.run_command("validator-set propose --remove validator-1 --output change.json").await;
    network.approve_change(&[0, 2, 3, 4], "").await;
    let client = network.devnet.create_client().unwrap();
    wait_until("the change is active", async || {
        client.get_row::<ActiveValidators>(&()).await.is_ok_and(|row| row.value.is_some())
    })
    .await;
    network.devnet.kill_nodes(|node| ["validator-1", "watcher-0"].contains(&&*node.name)).unwrap();
    network.set_min_free_disk("validator-2", u32::MAX);
    network.restart_without_files("validator-2", "shards");
    for path in network.list_cached_files("watcher-0") {
        fs::write(&path, vec![9; fs::metadata(&path).unwrap().len() as usize]).unwrap();
    }
    network.devnet.start_nodes(|node| node.name == "watcher-0").unwrap();
    network.submit_tiles("second", &dataset, &[7, 11, 12]).await;
    network.assert_tiles_paid("second", &[7, 11, 12]).await;
    assert_eq!(list_eliminations(&network).await, [Evidence::Step { step }; 5]);

    network.devnet.kill_nodes(|node| node.role != NodeRole::Validator).unwrap();
    network.run_command(&format!("dataset get {} --output-dir copy", dataset.get_root())).await;
    network.run_command("evidence export second --output evidence.bin").await;
    let bundle = "evidence.bin --genesis genesis.json";
    let summary: Value = network.run_json(&format!("evidence verify {bundle} --data copy")).await;
    let size_bytes = usize::from(TILE_COUNT) * TILE_BYTES + 3;
    let expected = json!({ "root": dataset.get_root(), "file_count": 13, "size_bytes": size_bytes, "unlisted_count": 12 });
    assert_eq!(summary["datasets"], json!([expected]));
    let digests = network.run_command(&format!("evidence digests {bundle}")).await;
    assert_eq!(digests, format!("{DIGEST}  licence\n"));
    fs::write(network.get_file_path("copy/tiles/1"), "truncated").unwrap();
    network.run_command(&format!("evidence rerun {bundle} tile-11 --data copy")).await;
    fs::write(network.get_file_path("copy/tiles/12"), vec![1; TILE_BYTES]).unwrap();
    let rerun = format!("evidence rerun {bundle} tile-12 --data copy");
    assert!(network.run_failing_command(&rerun).await.contains("tiles/12\" has changed"));
    let message =
        network.run_failing_command(&format!("evidence verify {bundle} --data copy")).await;
    assert!(message.contains(&format!("ran with dataset {}", dataset.get_root())), "{message}");
}

#[tokio::test]
async fn validators_replay_a_job_whose_dataset_was_unavailable_at_first() {
    let parameters = Parameters { base_game_blocks: 4, ..Parameters::for_devnet() };
    let options =
        DevnetOptions { executor_count: 1, watcher_count: 1, parameters, ..Default::default() };
    let mut network = TestNetwork::create(options).await;
    // A silent liar can be eliminated only by a replay.
    let claim_policy = ClaimPolicy::Lie(LiePosition::TerminalState);
    let liar = WorkerBehavior { claim_policy, strategy: Strategy::Silent, ..Default::default() };
    network.devnet.set_behavior("executor-0", &liar).unwrap();
    network.devnet.start_network().await.unwrap();
    let dataset = write_terrain(&network.get_file_path("terrain"));
    let key_path = network.get_file_path("terrain/tiles/notes");
    let key = fs::read(network.get_file_path("nodes/validator-0/node.key")).unwrap();
    // The second key straddles two chunks.
    for padding_bytes in [0, (1 << 20) - 5] {
        fs::write(&key_path, [vec![b'\n'; padding_bytes], key.clone()].concat()).unwrap();
        let message = network.run_failing_command("dataset upload terrain").await;
        assert!(message.contains("tiles/notes\" holds a secret key"), "{message}");
    }
    fs::write(network.get_file_path("key.csv"), "job_id,beneficiary,limit,step_limit\na,b,1,9\n")
        .unwrap();
    fs::write(network.get_file_path("key.elf"), include_bytes!("../../../../guests/elf/flood.elf"))
        .unwrap();
    let command =
        "batch submit key.csv --batch-id key --program key.elf --data terrain/tiles/notes";
    let message = network.run_failing_command(command).await;
    assert!(message.contains("the data file holds a secret key"), "{message}");
    fs::remove_file(key_path).unwrap();
    network.run_command("dataset upload terrain").await;

    for name in ["validator-0", "validator-1", "validator-2"] {
        network.restart_with_corruption(name, true);
    }
    network.submit_tiles("night", &dataset, &[5]).await;
    let log_path = network.devnet.get_node("watcher-0").unwrap().get_log_path();
    wait_until("the watcher has failed to read the dataset", async || {
        fs::read_to_string(&log_path).unwrap().contains("valid shards, but 2 are required")
    })
    .await;
    network.restart_with_corruption("validator-0", false);
    network.assert_tiles_paid("night", &[5]).await;
    let rows: Vec<ReportRow> = network.run_json("batch report night").await;
    assert_eq!(rows[0].eliminated_claims, 1);
    let client = network.devnet.create_client().unwrap();
    let jobs = vec![create_job(&dataset, 6)];
    let payouts =
        execute_saved_jobs(&client, 0, jobs, |output| Ok(output.trace.terminal_state.payout));
    assert_eq!(payouts.await.unwrap(), [6]);
}
