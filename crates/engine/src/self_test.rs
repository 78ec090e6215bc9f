//! The determinism self-test that a worker passes before it bonds.

use std::sync::Arc;

use gerdt_types::{Hash, hash_value};
use gerdt_vm::MachineVersion;

use crate::workloads::{Kernel, Workload};
use crate::{
    Cancellation, Engine, EngineError, Execution, JobDefinition, LoadedProgram, SnapshotCache,
};

/// The digest of the correct traces, on machine version 4.
const EXPECTED_DIGEST: &str = "419d9c877ddba14e2a21d5cb79e6c3aaa62e5851d4523b653e3962c0b2f19697";

/// Runs known jobs on `engine` and compares their traces with the recorded ones.
///
/// It detects a miscompiled binary, a faulty processor and a different machine version. The jobs are just
/// long enough to run translated code.
pub fn run_self_test(engine: Engine) -> Result<(), EngineError> {
    let cache = Arc::new(SnapshotCache::new(0));
    let mut traces = Vec::new();
    for kernel in Kernel::ALL {
        let config = Workload { kernel, steps: 160_000, seed: 1, result_bytes: 5_000 }
            .create_machine_config();
        let program =
            LoadedProgram::load_for_version(kernel.get_elf(), MachineVersion::V4, engine)?;
        let job = JobDefinition { program, config, data: None, stride: 140_001, dataset: None };
        traces.push(
            Execution::new(job, cache.clone())?.compute_trace(&Cancellation::default())?.trace,
        );
    }
    let expected: Hash = EXPECTED_DIGEST.parse().expect("EXPECTED_DIGEST is 64 hex digits");
    let actual = hash_value("self-test", &traces);
    if actual == expected { Ok(()) } else { Err(EngineError::SelfTestFailed { expected, actual }) }
}
