//! The instruction that reads a dataset, from programs that bypass the runtime's file system.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use gerdt_engine::*;
use gerdt_types::Interval;
use gerdt_vm::assembler::*;
use gerdt_vm::dataset::{CHUNK_BYTES, Chunk, ChunkSource, ChunkTree, Dataset, compute_chunk_root};
use gerdt_vm::layout::v4;
use gerdt_vm::{
    FETCH_STEPS, Hash, RESIDENT_CHUNK_COUNT, StateError, Status, Trap, Witness, WitnessError,
    verify_step,
};
use rand::RngExt;

use crate::differential::{compute_output, create_jobs, for_each_seed};
use crate::generator::RAM_BASE;
use crate::support::{create_execution, create_reference};

const CHUNK_COUNT: u32 = 80;

#[derive(Default)]
struct SourceState {
    read_count: AtomicUsize,
    is_corrupt: AtomicBool,
}

struct Source(Arc<SourceState>);

fn create_chunk(index: u32) -> Vec<u8> {
    (0..700).map(|offset| (offset * 7 + index * 13 + 1) as u8).collect()
}

impl ChunkSource for Source {
    fn read_chunk(&self, index: u32, _: &Hash) -> Result<Chunk, String> {
        self.0.read_count.fetch_add(1, Relaxed);
        Ok(Chunk::new(create_chunk(index + u32::from(self.0.is_corrupt.load(Relaxed)))).unwrap())
    }
}

fn read_leaves(address: u64, offset: u64, leaf_count: u64) -> Vec<u32> {
    let registers = [(A0, address), (A1, offset), (A2, leaf_count), (T0, v4::ENTRY + 4)];
    let mut code = registers.map(|(register, value)| load_immediate(register, value)).concat();
    code.push(jalr(RA, T0, 0));
    code
}

/// The program pays its first byte of RAM after `reads`.
fn create_readers(reads: Vec<u32>) -> (Vec<u8>, [JobDefinition; 2], Arc<SourceState>) {
    let load = [load_immediate(T0, RAM_BASE), vec![lbu(A3, T0, 0)]].concat();
    let code = [reads, load, store_extended_payout(A3), exit_program(0)].concat();
    let elf = build_extended_elf(&code, &[]);
    let roots = (0..CHUNK_COUNT).map(|index| compute_chunk_root(&create_chunk(index)));
    let state = Arc::<SourceState>::default();
    let tree = ChunkTree::new(roots.collect()).unwrap();
    let dataset = Arc::new(Dataset::new(tree, Box::new(Source(state.clone()))));
    let jobs = create_jobs(&elf, 1 << 36).map(|mut job| {
        (job.config.data, job.config.dataset) = (None, Some(dataset.get_root()));
        JobDefinition { data: None, dataset: Some(dataset.clone()), stride: 1 << 28, ..job }
    });
    (elf, jobs, state)
}

#[test]
fn random_reads_agree_in_traces_dissections_witnesses_and_replays() {
    for_each_seed(12, |rng| {
        let reads = (0..rng.random_range(1..50)).flat_map(|_| {
            let chunk_index = [rng.random_range(0..40), rng.random()][rng.random_range(0..2)];
            let offset =
                CHUNK_BYTES.wrapping_mul(chunk_index).wrapping_sub(rng.random_range(0..600));
            read_leaves(RAM_BASE + rng.random_range(0..9000), offset, rng.random_range(0..6))
        });
        let (elf, jobs, _) = create_readers(reads.collect());
        let mut terminal = create_reference(&elf, &jobs[0]);
        terminal.run_until(u64::MAX);
        assert_eq!(terminal.get_cpu().status, Status::Halted);
        for job in &jobs {
            let actual = compute_output(job.clone()).trace.terminal_state;
            assert_eq!(Some(actual), terminal.get_terminal_state());
        }
        // Most steps only wait, so this looks for those just after a fetch.
        let (execution, cancellation) = (create_execution(&jobs[0]), Cancellation::default());
        let mut reference = create_reference(&elf, &jobs[0]);
        reference.run_until(rng.random_range(0..terminal.get_cpu().step_count));
        let (state, start) = (reference.export_state(), reference.get_cpu().step_count);
        let start_hash = reference.compute_hash();
        reference.run_steps(
            FETCH_STEPS.saturating_sub(reference.get_cpu().get_dataset().unwrap().waited_steps + 3),
        );
        let first_step = reference.get_cpu().step_count;
        let actual =
            replay_segment(&jobs[0], &state, start_hash, first_step - start, &cancellation);
        assert_eq!(actual.unwrap(), reference.compute_hash());
        let interval = Interval { start: first_step, end: first_step + 16 };
        let hashes = execution.compute_dissection(interval, 16, &cancellation).unwrap();
        for (step, expected) in (first_step..).zip(hashes) {
            let witness = execution.create_witness(step, &cancellation).unwrap();
            assert_eq!(witness, reference.create_witness());
            assert_eq!(verify_step(&reference.compute_hash(), &witness), Ok(expected));
            reference.run_steps(1);
            assert_eq!(reference.compute_hash(), expected);
        }
    });
}

#[test]
fn skipping_a_fetch_equals_its_single_steps_up_to_any_step_limit() {
    let (elf, [mut job, _], _) = create_readers(read_leaves(RAM_BASE, 0, 2));
    for step_limit in [5000, 5001] {
        job.config.step_limit = step_limit;
        let [mut skipping, mut stepping] = [(); 2].map(|()| create_reference(&elf, &job));
        skipping.run_until(u64::MAX);
        (0..step_limit).for_each(|_| stepping.run_steps(1));
        assert_eq!(skipping.get_cpu().status, Status::StepLimit);
        assert_eq!(skipping.get_cpu(), stepping.get_cpu());
    }
}

#[test]
fn a_lie_about_a_byte_of_the_dataset_has_no_witness() {
    let (elf, [job, _], _) = create_readers(read_leaves(RAM_BASE, 5 * CHUNK_BYTES + 256, 1));
    let mut machine = create_reference(&elf, &job);
    machine.run_until(FETCH_STEPS);
    while !matches!(machine.create_witness(), Witness::DatasetRead { .. }) {
        machine.run_steps(1);
    }
    let (pre_state, witness) = (machine.compute_hash(), machine.create_witness());
    let bytes = borsh::to_vec(&witness).unwrap();
    assert_eq!(bytes.len() as u64, 4026);
    assert_eq!(borsh::from_slice::<Witness>(&bytes).unwrap(), witness);
    let Witness::DatasetRead { cpu, memory_root, proofs, dataset_proof } = witness else {
        panic!()
    };
    let mut changed_proof = dataset_proof.clone();
    changed_proof.bytes[9] ^= 1;
    let other_proof = job.dataset.as_ref().unwrap().prove_leaf(0).unwrap().into();
    let expected = Some(dataset_proof.index);
    for (dataset_proof, error) in [
        (changed_proof, WitnessError::InvalidDatasetProof(dataset_proof.index)),
        (other_proof, WitnessError::WrongDatasetLeaf { expected, actual: Some(0) }),
    ] {
        let (cpu, proofs) = (cpu.clone(), proofs.clone());
        let witness = Witness::DatasetRead { cpu, memory_root, proofs, dataset_proof };
        assert_eq!(verify_step(&pre_state, &witness), Err(error));
    }
    let actual = verify_step(&pre_state, &Witness::Running { cpu, memory_root, proofs });
    assert_eq!(actual, Err(WitnessError::WrongDatasetLeaf { expected, actual: None }));

    let mut state = machine.export_state();
    let root = job.config.dataset.unwrap().0;
    let offset = state.windows(root.len()).position(|bytes| bytes == root).unwrap();
    state[offset] ^= 1;
    assert!(matches!(machine.import_state(&state), Err(StateError::WrongDataset { .. })));
    machine.run_until(u64::MAX);
    assert_eq!(machine.get_terminal_state().unwrap().payout, u64::from(create_chunk(5)[256]));
}

#[test]
fn the_steps_of_a_job_cover_every_fetch_of_its_host() {
    for (chunk_count, fetch_count) in [(RESIDENT_CHUNK_COUNT as u64, 32), (33, 99)] {
        let indices = (0..3 * chunk_count).map(|index| index % chunk_count);
        let reads = indices.flat_map(|index| read_leaves(RAM_BASE, index * CHUNK_BYTES, 1));
        let (_, [job, _], source) = create_readers(reads.collect());
        let cpu = compute_output(job).cpu;
        assert_eq!(
            (cpu.step_count / FETCH_STEPS, cpu.count_fetch_steps()),
            (fetch_count, fetch_count * FETCH_STEPS)
        );
        assert_eq!(source.read_count.load(Relaxed) as u64, fetch_count);
    }
}

#[test]
fn a_corrupt_chunk_is_an_error_of_the_run_and_never_an_outcome() {
    for engine_index in 0..2 {
        let (_, jobs, source) = create_readers(read_leaves(RAM_BASE, 3 * CHUNK_BYTES, 1));
        let (execution, cancellation) =
            (create_execution(&jobs[engine_index]), Cancellation::default());
        source.is_corrupt.store(true, Relaxed);
        assert!(matches!(execution.compute_trace(&cancellation), Err(EngineError::Dataset(_))));
        let hashes = execution.compute_hashes(&[2 * FETCH_STEPS], &cancellation);
        assert!(matches!(hashes, Err(EngineError::Dataset(_))));
        source.is_corrupt.store(false, Relaxed);
        let state = execution.compute_trace(&cancellation).unwrap().trace.terminal_state;
        assert_eq!((state.status, state.payout), (Status::Halted, create_chunk(3)[0].into()));
    }
}

#[test]
fn a_read_into_read_only_memory_traps() {
    let (_, jobs, _) = create_readers(read_leaves(v4::ENTRY, 0, 1));
    for job in jobs {
        assert_eq!(compute_output(job).cpu.status, Status::Trapped(Trap::StoreFault));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn the_dissection_of_reads_in_nearly_every_step_needs_little_memory() {
    let read_peak_mib = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
        words.nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    let (elf, [mut job, _], _) = create_readers(read_leaves(RAM_BASE, 0, 4096).repeat(600));
    job.config.memory_bytes = 8 << 20;
    let interval = Interval { start: FETCH_STEPS, end: FETCH_STEPS + (1 << 21) };
    let start_mib = read_peak_mib();
    let hashes = create_execution(&job).compute_dissection(interval, 16, &Cancellation::default());
    let growth_mib = read_peak_mib() - start_mib;
    assert!(growth_mib < 512, "the dissection took {growth_mib} MiB");

    let mut reference = create_reference(&elf, &job);
    for (step, actual) in interval.get_interior_steps(16).into_iter().zip(hashes.unwrap()) {
        reference.run_until(step);
        assert_eq!(
            (reference.get_cpu().status, actual),
            (Status::Running, reference.compute_hash())
        );
    }
}
