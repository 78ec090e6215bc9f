//! The state hashes that release 0.6.0 computes on machine version 4, for examples that its `gerdt cc` built.
//!
//! Stored batches keep that version, so these digests never change. They cover the runtime's bytes.

use std::{fs, sync::Arc};

use gerdt_vm::dataset::Dataset;
use gerdt_vm::{
    Declarations, InitialMemory, JobFiles, Machine, MachineConfig, MachineVersion, Program,
    SharedData, Status,
};

const HASH_INTERVAL_STEPS: u64 = 997;
const TABLE: &str = "0.2 10\n0.5 40\n1.0 75\n2.0 100\n";
const TILE: &str = "ncols 4\nnrows 3\nxllcorner 0\nyllcorner 0\ncellsize 10\nNODATA_value -9999\n5.0 4.2 3.1 2.0\n4.8 3.6 2.4 1.2\n4.5 3.0 1.9 -9999\n";

fn read_program(name: &str) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    let archive = include_bytes!("../recordings/programs-0.6.0.tar.zst");
    tar::Archive::new(zstd::Decoder::new(&archive[..]).unwrap()).unpack(&directory).unwrap();
    fs::read(directory.path().join(name)).unwrap()
}

/// Returns the payout, and the digest of the job's state hashes and witnesses.
fn run_job(
    model: &[u8],
    input: &str,
    arguments: &[&str],
    files: JobFiles,
) -> (Option<u64>, String) {
    let program = Program::load_for_version(model, MachineVersion::V4).unwrap();
    let config = MachineConfig {
        step_limit: 1_000_000_000,
        memory_bytes: program.get_commitment().get_default_memory_bytes(),
        input: input.into(),
        data: files.get_data_commitment(),
        dataset: files.get_dataset_root(),
        arguments: arguments.iter().map(|argument| argument.to_string()).collect(),
    };
    let memory = InitialMemory::new(program.into(), &config, files.data, files.dataset);
    let (mut machine, mut hasher) = (Machine::from(memory.unwrap()), blake3::Hasher::new());
    while machine.get_cpu().status == Status::Running {
        borsh::to_writer(&mut hasher, &(machine.compute_hash(), machine.create_witness())).unwrap();
        // A read of a dataset's chunk adds millions of steps without any work.
        machine.run_steps(HASH_INTERVAL_STEPS.max(machine.get_cpu().step_count / 100));
    }
    hasher.update(&machine.compute_hash().0);
    let payout = machine.get_terminal_state().unwrap().get_outcome().unwrap().get_payout().ok();
    (payout, hasher.finalize().to_string())
}

#[test]
fn a_model_with_floating_point_has_its_released_hashes() {
    let actual = run_job(&read_program("flood.elf"), "3.2 1000 100", &[], JobFiles::default());
    assert_eq!(
        actual,
        (Some(34_093), "8fe690dad45779315fb333da64a30d297ad2c0f8a3ab950940c8fc992b82d043".into())
    );
}

#[test]
fn a_model_with_a_data_file_has_its_released_hashes() {
    let data = Arc::new(SharedData::new(Vec::from_iter((0..=255).cycle().take(5000))).unwrap());
    let actual = run_job(&read_program("terrain.elf"), "100 2000", &[], Some(data).into());
    assert_eq!(
        actual,
        (Some(841), "af73dbc6c7ef9b02e7b80ffa6b62407839ad6486071a420e713a1728a56bb44f".into())
    );
}

#[test]
fn a_model_with_a_dataset_and_a_routine_has_its_released_hashes() {
    let declarations = Declarations {
        output_paths: ["depths.asc".into()].into(),
        environment: [("UNIT".into(), "m".into())].into(),
        payout_routine: Some(read_program("pay.elf")),
        ..Default::default()
    };
    let model = declarations.encode_model(&read_program("ponding.elf"));
    let dataset = Dataset::from_files([("depth_table.txt", TABLE), ("tiles/west.asc", TILE)]);
    let files = JobFiles { data: None, dataset: Some(dataset.unwrap().into()) };
    let run_tile = |path| {
        run_job(&model, "depths.asc 25 15 1000000", &[path, "3.4", "depths.asc"], files.clone())
    };
    assert_eq!(
        run_tile("tiles/west.asc"),
        (Some(750_000), "84b4e7aa05a306555a537e00c96439a195e4ecf1fc8abf7e03f3e2716187d985".into())
    );
    assert_eq!(
        run_tile("tiles/absent.asc"),
        (None, "f68d1cafe505c6bb51a212d7ae351ea1be55a419c94f0773e075f8b9f4d47c68".into())
    );
}
