//! The built-in guests.

use std::collections::BTreeSet;

use gerdt_engine::workloads::{DEFAULT_RESULT_BYTES, Kernel, Workload};
use gerdt_engine::{Cancellation, Engine, JobDefinition, LoadedProgram};
use gerdt_vm::layout::{MAX_RESULT_BYTES, v1};
use gerdt_vm::{MachineVersion, Status, Trap, compute_result_root};

use crate::support::{create_execution, run_workload};

#[test]
fn step_count_is_within_one_percent_of_the_request() {
    for kernel in Kernel::ALL {
        for (steps, result_bytes) in [
            (30_000_000, 0),
            (10_000_000, DEFAULT_RESULT_BYTES),
            (30_000_000, v1::MAX_RESULT_BYTES + 1),
        ] {
            let output = run_workload(Workload { kernel, steps, seed: steps, result_bytes });
            let step_count = output.trace.terminal_state.step_count;
            assert!(
                step_count.abs_diff(steps) < steps / 100,
                "{kernel} ran {step_count} of {steps} steps"
            );
        }
    }
}

#[test]
fn smallest_jobs_halt_with_the_requested_result() {
    for kernel in Kernel::ALL {
        for (steps, result_bytes) in
            [(0, 0), (1, 1), (1000, 4097), (1, v1::MAX_RESULT_BYTES), (1, MAX_RESULT_BYTES)]
        {
            let output = run_workload(Workload { kernel, steps, seed: 0, result_bytes });
            assert_eq!(output.trace.terminal_state.status, Status::Halted);
            assert_eq!(output.result.len() as u64, result_bytes);
            assert_eq!(
                output.trace.terminal_state.result_root,
                compute_result_root(&output.result)
            );
        }
    }
}

#[test]
fn oversized_result_fails_the_job() {
    let output = run_workload(Workload { steps: 1, result_bytes: u64::MAX, ..Workload::default() });
    assert_eq!(output.trace.terminal_state.status, Status::Trapped(Trap::ResultTooLarge));
}

#[test]
fn payouts_vary_with_seed_and_length() {
    for kernel in Kernel::ALL {
        let compute_payout = |index: u64| {
            let workload =
                Workload { kernel, steps: 60_000 << (index % 2), seed: index / 2, result_bytes: 0 };
            run_workload(workload).trace.terminal_state.payout
        };
        let (zeros, payouts): (Vec<u64>, Vec<u64>) =
            (0..40).map(compute_payout).partition(|&payout| payout == 0);
        assert!((1..20).contains(&zeros.len()), "{kernel} paid zero {} times", zeros.len());
        assert!(payouts.iter().all(|payout| (10_000..40_960_000).contains(payout)));
        assert_eq!(BTreeSet::from_iter(&payouts).len(), payouts.len());
    }
}

#[test]
fn unknown_kernel_error_lists_the_kernels() {
    assert_eq!("scatter".parse::<Kernel>().unwrap(), Kernel::Scatter);
    let message = "flood".parse::<Kernel>().unwrap_err().to_string();
    assert!(message.contains("`flood`") && message.contains("`montecarlo`"), "{message}");
}

/// The digest is that of the self-test of release 0.5.0.
#[test]
fn stored_jobs_of_versions_1_and_2_keep_their_traces() {
    let files: [(&[u8], u64); 4] = [
        (include_bytes!("../../../../guests/elf/stencil.elf"), 48_940),
        (include_bytes!("../../../../guests/elf/montecarlo.elf"), 1_947),
        (include_bytes!("../../../../guests/elf/scatter.elf"), 17),
        (Kernel::Inundation.get_elf(), 42_396),
    ];
    let traces = Kernel::ALL.into_iter().zip(files).map(|(kernel, (elf, iteration_steps))| {
        let mut config = Workload { kernel, steps: 160_000, seed: 1, result_bytes: 5_000 }
            .create_machine_config();
        config.input[..8].copy_from_slice(&(156_250 / iteration_steps).to_le_bytes());
        let program =
            LoadedProgram::load_for_version(elf, MachineVersion::V2, Engine::default()).unwrap();
        let job = JobDefinition { program, config, data: None, stride: 140_001, dataset: None };
        create_execution(&job).compute_trace(&Cancellation::default()).unwrap().trace
    });
    assert_eq!(
        gerdt_types::hash_value("self-test", &Vec::from_iter(traces)).to_string(),
        "64d1c25dc59a942ab8a3f6202945a6b46a1b8e3a28418820d3e13b3f3bfe7507"
    );
}
