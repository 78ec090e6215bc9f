//! Traces, random access, replay, cancellation and alterations.

use std::sync::Arc;

use gerdt_engine::workloads::{Kernel, Workload};
use gerdt_engine::*;
use gerdt_vm::assembler::*;
use gerdt_vm::layout::INPUT_BASE;
use gerdt_vm::{MachineConfig, Status, verify_step};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::differential::{compute_output, create_jobs, for_each_seed};
use crate::support::{create_execution, create_job, create_reference};

const STRIDE: u64 = 700_001;

fn create_small_job(kernel: Kernel) -> JobDefinition {
    create_job(Workload { kernel, steps: 3_000_000, seed: 5, result_bytes: 10_001 }, STRIDE)
}

#[test]
fn self_test_passes() {
    run_self_test(Engine::default()).unwrap();
    run_self_test(Engine::Interpreter).unwrap();
}

#[test]
fn trace_equals_the_reference() {
    for kernel in Kernel::ALL {
        let job = create_small_job(kernel);
        let execution = create_execution(&job);
        let output = execution.compute_trace(&Cancellation::default()).unwrap();
        let mut reference = create_reference(kernel.get_elf(), &job);
        assert_eq!(output.trace.get_segment_count(), 5);
        for index in 0..5 {
            reference.run_steps(STRIDE);
            assert_eq!(output.trace.get_end_hash(index), reference.compute_hash());
        }
        assert_eq!(output.result, reference.read_result());
        assert_eq!(execution.compute_trace(&Cancellation::default()).unwrap(), output);
    }
}

#[test]
fn run_that_ends_on_a_checkpoint_has_no_empty_segment() {
    let mut job = create_small_job(Kernel::Montecarlo);
    job.config.step_limit = 2 * STRIDE;
    let trace = create_execution(&job).compute_trace(&Cancellation::default()).unwrap().trace;
    assert_eq!((trace.get_segment_count(), trace.terminal_state.step_count), (2, 2 * STRIDE));
}

#[test]
fn any_range_of_a_state_equals_that_part_of_its_export() {
    let workload =
        Workload { kernel: Kernel::Stencil, steps: 3_000_000, seed: 5, result_bytes: 300_000 };
    let (job, cancellation) = (create_job(workload, STRIDE), Cancellation::default());
    let execution = create_execution(&job);
    for step in [0, 2_000_000, u64::MAX] {
        let expected = execution.export_state(step, &cancellation).unwrap();
        assert!(step < u64::MAX || expected.len() > 200_000, "{} bytes", expected.len());
        let result = execution.read_state(step, &cancellation, |size_bytes, read_range| {
            assert_eq!(size_bytes, expected.len());
            for length in [61, 260, 66_560, size_bytes] {
                let ranges = (0..size_bytes)
                    .step_by(length)
                    .map(|start| start..size_bytes.min(start + length));
                assert!(ranges.flat_map(read_range).eq(expected.iter().copied()), "{length}");
            }
        });
        result.unwrap();
    }
}

#[test]
fn an_idle_machine_counts_its_program_against_the_snapshot_cache() {
    const TWO_COMPRESSED_NOPS: u32 = 0x0001_0001;
    let elf = gerdt_vm::assembler::build_extended_elf(&vec![TWO_COMPRESSED_NOPS; 1 << 17], &[]);
    for (capacity_bytes, is_retained) in [(64 << 20, true), (16 << 20, false)] {
        let program = LoadedProgram::load(&elf, Engine::Interpreter).unwrap();
        let job = JobDefinition { program: program.clone(), ..create_small_job(Kernel::Stencil) };
        let cache = gerdt_engine::SnapshotCache::new(capacity_bytes).into();
        let execution_cache = gerdt_engine::ExecutionCache::new(&job.config, cache);
        let execution = Execution::with_cache(job, execution_cache.clone()).unwrap();
        execution.compute_hashes(&[1], &Cancellation::default()).unwrap();
        drop(execution);
        assert_eq!(std::sync::Arc::strong_count(&program) > 1, is_retained);
    }
}

#[test]
fn states_are_reachable_in_any_order() {
    let (job, cancellation) = (create_small_job(Kernel::Stencil), Cancellation::default());
    let execution = create_execution(&job);
    let steps = [2_000_000, 0, u64::MAX - 1, 17, 17, 1_999_999];
    let hashes = execution.compute_hashes(&steps, &cancellation).unwrap();
    for (step, hash) in steps.into_iter().zip(hashes) {
        let mut reference = create_reference(Kernel::Stencil.get_elf(), &job);
        reference.run_until(step);
        assert_eq!(hash, reference.compute_hash());
        assert!(execution.export_state(step, &cancellation).unwrap() == reference.export_state());
        reference.run_steps(1);
        let witness = execution.create_witness(step, &cancellation).unwrap();
        assert_eq!(verify_step(&hash, &witness), Ok(reference.compute_hash()));
    }
}

#[test]
fn replay_checks_the_state_before_running() {
    let (job, cancellation) = (create_small_job(Kernel::Scatter), Cancellation::default());
    let execution = create_execution(&job);
    let checkpoints = execution.compute_trace(&cancellation).unwrap().trace.checkpoints;
    let mut state = execution.export_state(STRIDE, &cancellation).unwrap();
    let replay_state =
        |state: &[u8]| replay_segment(&job, state, checkpoints[0], STRIDE, &cancellation);
    assert_eq!(replay_state(&state).unwrap(), checkpoints[1]);
    *state.last_mut().unwrap() ^= 1;
    assert!(matches!(replay_state(&state), Err(EngineError::WrongStartHash { .. })));
    assert!(replay_state(&state[..100]).unwrap_err().is_invalid_state());
}

#[test]
fn cancellation_stops_a_long_job_within_the_cache_limit() {
    const CAPACITY_BYTES: u64 = 400 << 10;
    let workload = Workload { kernel: Kernel::Montecarlo, steps: 1 << 34, ..Workload::default() };
    let cache = Arc::new(SnapshotCache::new(CAPACITY_BYTES));
    let execution = Execution::new(create_job(workload, 1 << 25), cache.clone()).unwrap();
    let cancellation = Cancellation::default();
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| execution.compute_trace(&cancellation));
        while cache.get_size_bytes() == 0 && !thread.is_finished() {
            std::thread::yield_now();
        }
        cancellation.cancel();
        assert!(matches!(thread.join().unwrap(), Err(EngineError::Cancelled)));
    });
    let steps: Vec<u64> = (1..8).map(|index| index * 5_000_000).collect();
    let hashes = execution.compute_hashes(&steps, &Cancellation::default()).unwrap();
    execution.discard_snapshots();
    assert_eq!(cache.get_size_bytes(), 0);
    assert_eq!(execution.compute_hashes(&steps, &Cancellation::default()).unwrap(), hashes);
    assert!((1..=CAPACITY_BYTES).contains(&cache.get_size_bytes()));
    drop(execution);
    assert_eq!(cache.get_size_bytes(), 0);
}

#[test]
fn a_paused_run_continues_while_an_active_run_waits_for_its_trace() {
    let workload = Workload { kernel: Kernel::Montecarlo, steps: 1 << 31, ..Workload::default() };
    let cache = Arc::new(SnapshotCache::new(1 << 30));
    let execution = Execution::new(create_job(workload, 1 << 25), cache.clone()).unwrap();
    let (paused, active) = (Cancellation::default(), Cancellation::default());
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| execution.compute_trace(&paused).unwrap());
        while cache.get_size_bytes() == 0 && !thread.is_finished() {
            std::thread::yield_now();
        }
        paused.pause();
        scope.spawn(|| sender.send(execution.compute_trace(&active).unwrap()).unwrap());
        let output = receiver.recv_timeout(std::time::Duration::from_secs(120));
        paused.resume();
        assert_eq!(output.expect("the active run is deadlocked"), thread.join().unwrap());
    });
}

#[test]
fn a_cached_machine_keeps_its_data_file_only_if_the_cache_can_hold_it() {
    for (capacity_bytes, expected) in [(16 << 20, false), (256 << 20, true)] {
        let data = Arc::new(gerdt_vm::SharedData::new(vec![1; 16 << 20]).unwrap());
        let mut job = create_small_job(Kernel::Montecarlo);
        (job.config.data, job.data) = (Some(data.get_commitment()), Some(data.clone()));
        let cache = ExecutionCache::new(&job.config, SnapshotCache::new(capacity_bytes).into());
        let execution = Execution::with_cache(job, cache.clone()).unwrap();
        execution.compute_hashes(&[1000], &Cancellation::default()).unwrap();
        drop(execution);
        assert_eq!(Arc::strong_count(&data) > 1, expected);
    }
}

#[test]
fn stride_must_cover_the_step_limit() {
    for stride in [0, 100] {
        let job = JobDefinition { stride, ..create_small_job(Kernel::Stencil) };
        let error = Execution::new(job, SnapshotCache::new(0).into()).unwrap_err();
        assert!(matches!(error, EngineError::InvalidStride { .. }));
    }
}

#[test]
fn altered_execution_diverges_exactly_at_its_step() {
    let cancellation = Cancellation::default();
    let honest = create_execution(&create_small_job(Kernel::Montecarlo));
    let honest_state = honest.compute_trace(&cancellation).unwrap().trace.terminal_state;
    for first_wrong_step in [0, 1, STRIDE, STRIDE + 1, honest_state.step_count, u64::MAX] {
        let liar = honest.derive_altered(Alteration { first_wrong_step, salt: 3 });
        let step = first_wrong_step.clamp(1, honest_state.step_count);
        let [expected, actual] = [&honest, &liar]
            .map(|execution| execution.compute_hashes(&[step - 1, step], &cancellation).unwrap());
        assert!(expected[0] == actual[0] && expected[1] != actual[1]);

        let trace = liar.compute_trace(&cancellation).unwrap().trace;
        assert_ne!(trace.terminal_state.get_outcome().unwrap().payout, honest_state.payout);
        let hashes =
            liar.compute_hashes(&[1, 2, 3, 4, 5].map(|index| index * STRIDE), &cancellation);
        assert_eq!(hashes.unwrap(), [0, 1, 2, 3, 4].map(|index| trace.get_end_hash(index)));
    }
}

/// Each job adds its input to words that the seed selects, so it meets whatever an earlier job has left behind.
#[test]
fn jobs_that_reuse_a_memory_agree() {
    const STRIDE: u64 = 1 << 22;
    let code = [
        load_immediate(S0, INPUT_BASE),
        load_immediate(S1, get_data_address(1)),
        vec![
            ld(A0, S0, 0),
            ld(A1, S0, 8),
            ld(A2, S0, 16),
            ld(A3, S0, 24),
            ld(A4, S0, 32),
            add(A4, A4, S1),
        ],
        // The offset advances by `a2` whenever the counter passes a multiple of 2^18.
        vec![srli(T0, A0, 18), mul(T0, T0, A2), add(T0, T0, A4), ld(T1, T0, 0), add(T1, T1, A1)],
        vec![sd(T1, T0, 0), addi(A0, A0, -1), bne(A0, ZERO, -28)],
        vec![beq(A3, ZERO, 8), sd(A3, S0, 0)],
        store_extended_payout(T1),
        exit_program(0),
    ];
    let elf = build_extended_elf(&code.concat(), &[7; 5000]);
    for_each_seed(2, |rng| {
        let [translated, interpreted] = create_jobs(&elf, 4 * STRIDE);
        for _ in 0..12 {
            let iteration_count = *[1, 30_000, 1_500_000].choose(rng).unwrap();
            let [distance, offset] = [(); _].map(|()| *[0, 8, 2 << 20].choose(rng).unwrap());
            let writes_input = rng.random_ratio(1, 4).into();
            let mut input =
                [iteration_count, rng.random::<u16>().into(), distance, writes_input, offset]
                    .map(u64::to_le_bytes)
                    .concat();
            input.resize(rng.random_range(40..100), 9);
            let [job, reference] = [&translated, &interpreted].map(|job| {
                let config = MachineConfig {
                    input: input.clone(),
                    memory_bytes: 16 << 20,
                    ..job.config.clone()
                };
                JobDefinition { config, stride: STRIDE, ..job.clone() }
            });
            // A new thread has no spare memory.
            let step = rng.random_range(0..8 * iteration_count);
            let compute_expected = move || {
                let (execution, cancellation) =
                    (create_execution(&reference), &Cancellation::default());
                let steps = [0, STRIDE, step, step + STRIDE];
                let hashes = execution.compute_hashes(&steps, cancellation).unwrap();
                let state = execution.export_state(step, cancellation).unwrap();
                (compute_output(reference), hashes, state)
            };
            let (expected, hashes, state) = std::thread::spawn(compute_expected).join().unwrap();
            assert_eq!(expected.cpu.status == Status::Halted, writes_input == 0);
            let (mut operation_indices, cancellation) = ([0, 1, 2], &Cancellation::default());
            operation_indices.shuffle(rng);
            for index in operation_indices {
                match index {
                    0 => assert_eq!(compute_output(job.clone()), expected),
                    1 => {
                        let actual = replay_first_segment(&job, hashes[0], STRIDE, cancellation);
                        assert_eq!(actual.unwrap(), hashes[1]);
                    }
                    _ => {
                        let actual = replay_segment(&job, &state, hashes[2], STRIDE, cancellation);
                        assert_eq!(actual.unwrap(), hashes[3]);
                    }
                }
            }
        }
    });
}
