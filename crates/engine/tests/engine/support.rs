//! Constructors shared by the tests.

use gerdt_engine::workloads::Workload;
use gerdt_engine::*;
use gerdt_vm::{Machine, MachineVersion};

pub const FLOOD_ELF: &[u8] = include_bytes!("../../../../guests/elf/flood.elf");
/// The same model for machine version 1.
pub const VERSION_1_FLOOD_ELF: &[u8] = include_bytes!("../../../../guests/elf/flood.v1.elf");

pub fn create_job(workload: Workload, stride: u64) -> JobDefinition {
    let program = LoadedProgram::load(workload.get_elf(), Engine::default()).unwrap();
    JobDefinition {
        program,
        config: workload.create_machine_config(),
        data: None,
        stride,
        dataset: None,
    }
}

pub fn create_execution(job: &JobDefinition) -> Execution {
    Execution::new(job.clone(), SnapshotCache::new(256 << 20).into()).unwrap()
}

pub fn create_reference(elf: &[u8], job: &JobDefinition) -> Machine {
    create_reference_for_version(elf, MachineVersion::LATEST, job)
}

pub fn create_reference_for_version(
    elf: &[u8],
    version: MachineVersion,
    job: &JobDefinition,
) -> Machine {
    let program = gerdt_vm::Program::load_for_version(elf, version).unwrap();
    let (data, dataset) = (job.data.clone(), job.dataset.clone());
    gerdt_vm::InitialMemory::new(program.into(), &job.config, data, dataset).unwrap().into()
}

pub fn run_workload(workload: Workload) -> JobOutput {
    let job = create_job(workload, gerdt_vm::DEFAULT_STRIDE);
    create_execution(&job).compute_trace(&Cancellation::default()).unwrap()
}

/// A rejected translation is interpreted, which would hide a miscompilation from a comparison of states.
pub fn assert_no_rejection(job: &JobDefinition) {
    assert_eq!(job.program.get_rejection_count(), 0, "a translation failed its equivalence proof");
}

/// Loads `elf`. Three in four programs skip the baseline tier, which a short run would never leave.
/// One in eight resolves a bounded pointer at every access.
pub fn load_program(elf: &[u8], engine: Engine) -> std::sync::Arc<LoadedProgram> {
    load_program_for_version(elf, MachineVersion::LATEST, engine)
}

pub fn load_program_for_version(
    elf: &[u8],
    version: MachineVersion,
    engine: Engine,
) -> std::sync::Arc<LoadedProgram> {
    let program = LoadedProgram::load_for_version(elf, version, engine).unwrap();
    let checksum = elf.iter().fold(0, |checksum, byte| checksum ^ byte);
    program.translate_eagerly(checksum % 4 != 0);
    if checksum / 4 % 8 == 0 {
        program.bound_all_accesses();
    }
    program
}
