//! Both engines against the reference interpreter. A state hash covers every register and byte.
//!
//! `GERDT_SEEDS=START..END` replaces each test's seeds, to replay a failure or to fuzz for longer.

use std::ops::Range;
use std::sync::Arc;

use gerdt_engine::workloads::{Kernel, Workload};
use gerdt_engine::*;
use gerdt_types::Interval;
use gerdt_vm::assembler::*;
use gerdt_vm::layout::PROGRAM_BASE;
use gerdt_vm::layout::v1::{OUTPUT_END, RESULT_BASE};
use gerdt_vm::{Instruction, MachineConfig, SharedData, Status, Trap, decode_instruction};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::generator::{MEMORY_BYTES, RAM_BASE, generate_code, generate_drifting_code};
use crate::support::{
    VERSION_1_FLOOD_ELF, assert_no_rejection, create_execution, create_job, create_reference,
    load_program,
};

/// Runs of this length use translated code.
pub const LONG_RUN_STEPS: Range<u64> = 140_000..200_000;

pub fn for_each_seed(default_count: u64, run_case: impl Fn(&mut ChaCha8Rng)) {
    let range = std::env::var("GERDT_SEEDS").unwrap_or(format!("0..{default_count}"));
    let (start, end) = range.split_once("..").expect("GERDT_SEEDS is START..END");
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        let case = std::panic::AssertUnwindSafe(|| run_case(&mut ChaCha8Rng::seed_from_u64(seed)));
        assert!(
            std::panic::catch_unwind(case).is_ok(),
            "replay with GERDT_SEEDS={seed}..{}",
            seed + 1
        );
    }
}

pub fn create_jobs(elf: &[u8], step_limit: u64) -> [JobDefinition; 2] {
    let data = Arc::new(SharedData::new((0..1001).map(|index| index as u8).collect()).unwrap());
    let input = b"3.2 250000 100000".to_vec();
    let config = MachineConfig {
        step_limit,
        memory_bytes: MEMORY_BYTES,
        input,
        data: Some(data.get_commitment()),
        arguments: Vec::new(),
        dataset: None,
    };
    [Engine::default(), Engine::Interpreter].map(|engine| JobDefinition {
        program: load_program(elf, engine),
        config: config.clone(),
        data: Some(data.clone()),
        stride: step_limit,
        dataset: None,
    })
}

pub fn compute_output(job: JobDefinition) -> JobOutput {
    let output = create_execution(&job).compute_trace(&Cancellation::default()).unwrap();
    assert_no_rejection(&job);
    output
}

pub fn compare_at_random_steps(elf: &[u8], rng: &mut ChaCha8Rng) {
    let jobs = create_jobs(elf, rng.random_range(450_000..600_000));
    let mut reference = create_reference(elf, &jobs[0]);
    let executions = jobs.each_ref().map(create_execution);
    let mut step = 0;
    for lengths in [LONG_RUN_STEPS, 1..100, LONG_RUN_STEPS, LONG_RUN_STEPS] {
        step += rng.random_range(lengths);
        reference.run_until(step);
        let actual = executions.each_ref().map(|execution| {
            execution.compute_hashes(&[step], &Cancellation::default()).unwrap()[0]
        });
        assert_eq!(actual, [reference.compute_hash(); 2], "expected {:?}", reference.get_cpu());
    }
    assert_no_rejection(&jobs[0]);
}

#[test]
fn random_programs_agree() {
    for_each_seed(400, |rng| {
        compare_at_random_steps(&build_elf(&generate_code(rng, false), &[7; 20_000]), rng)
    });
}

#[test]
fn trapping_programs_agree() {
    for_each_seed(400, |rng| {
        compare_at_random_steps(&build_elf(&generate_code(rng, true), &[]), rng)
    });
}

#[test]
fn random_instruction_words_agree() {
    for_each_seed(300, |rng| {
        let is_rare = |word: u32| {
            !matches!(decode_instruction(word), Instruction::Op { .. } | Instruction::OpImm { .. })
        };
        let is_legal = |word: &u32| decode_instruction(*word) != Instruction::Illegal;
        let word_count = rng.random_range(1..=1023);
        let words = rng
            .random_iter::<u32>()
            .filter(is_legal)
            .filter(|&word| !is_rare(word) || word % 97 == 0);
        let mut code: Vec<u32> = words.take(word_count).collect();
        code.push(jal(RA, -4 * word_count as i32));
        code.resize(1024, jal(RA, -4));
        compare_at_random_steps(&build_elf(&code, &[]), rng);
    });
}

#[test]
fn mutated_compiler_output_agrees() {
    const CODE_OFFSETS: Range<usize> = 0x1000..0x9000;
    for_each_seed(100, |rng| {
        let mut elf = VERSION_1_FLOOD_ELF.to_vec();
        for _ in 0..rng.random_range(0..20) {
            elf[rng.random_range(CODE_OFFSETS)] ^= 1 << rng.random_range(0..8);
        }
        compare_at_random_steps(&elf, rng);
    });
}

/// The reference is too slow for runs this long, so the interpreter is the oracle.
#[test]
fn profile_guided_translations_agree() {
    for_each_seed(400, |rng| {
        let can_trap = rng.random_ratio(1, 10);
        let elf = build_elf(
            &generate_code(rng, can_trap),
            &Vec::from_iter(rng.random_iter().take(20_000)),
        );
        let (step_limit, stride) = (
            if rng.random_ratio(1, 20) { 24_000_000 } else { 3_000_000 },
            rng.random_range(LONG_RUN_STEPS),
        );
        let jobs = create_jobs(&elf, step_limit).map(|job| JobDefinition { stride, ..job });
        let [actual, expected] = jobs.map(compute_output);
        assert_eq!(actual, expected);
    });
}

/// Divides by one divisor until the profile predicts it, and then by that and others with any dividend.
#[test]
fn predicted_divisors_agree() {
    for_each_seed(40, |rng| {
        let power = 1u64 << rng.random_range(1..32);
        let divisor =
            [power - 1, power, power + 1, rng.random_range(0..power)][rng.random_range(0..4)];
        let generate_operands = |index: usize| {
            let value = rng.random::<u64>() >> [0, 1, 33, rng.random_range(0..64)][index % 4];
            let dividend = (value - value % divisor.max(1)).wrapping_sub(rng.random_range(0..2));
            match index {
                0..256 => [dividend & 0x7fff_ffff_7fff_ffff, divisor],
                256..896 => [dividend, divisor],
                _ => [
                    dividend,
                    [0, u64::MAX, divisor + 1, divisor | 1 << 32][rng.random_range(0..4)],
                ],
            }
        };
        let data: Vec<u8> =
            (0..1024).flat_map(generate_operands).flat_map(u64::to_le_bytes).collect();
        let jobs = create_jobs(&build_elf(&generate_division_loop(rng), &data), 24_000_000);
        let [actual, expected] = jobs.map(compute_output);
        assert_eq!((actual.cpu.status, actual), (Status::StepLimit, expected));
    });
}

/// Sums divisions of the operand pairs in RAM: of the first 256 for 2^19 iterations, then of all 1,024.
fn generate_division_loop(rng: &mut ChaCha8Rng) -> Vec<u32> {
    let mut registers: Vec<u8> = (1..32).collect();
    registers.shuffle(rng);
    let [base, counter, address, mask, sum, dividend, divisor] = *registers.first_chunk().unwrap();
    let mut body = [
        vec![addi(counter, counter, 16), srli(mask, counter, 23), sub(mask, ZERO, mask)],
        vec![ori(mask, mask, 255), andi(mask, mask, 1023), slli(mask, mask, 4)],
        vec![and(address, counter, mask), add(address, address, base)],
    ]
    .concat();
    for divide in [div, divu, rem, remu, divw, divuw, remw, remuw] {
        let [left, right] = [dividend, divisor]
            .map(|register| [register, registers[rng.random_range(7..31)]][rng.random_range(0..2)]);
        let result = [left, right, registers[rng.random_range(7..31)]][rng.random_range(0..3)];
        body.extend([ld(left, address, 0), ld(right, address, 8)]);
        body.extend([divide(result, left, right), add(sum, sum, result)]);
    }
    body.push(jal(ZERO, -4 * body.len() as i32));
    [load_immediate(base, get_data_address(1)), body].concat()
}

#[test]
fn bisections_agree() {
    for_each_seed(150, |rng| {
        let elf = build_elf(&generate_code(rng, true), &[]);
        let [job, _] = create_jobs(&elf, 30_000);
        compare_bisection(&elf, &job, rng);
    });
    // It accesses more pages than a partial snapshot holds.
    let workload = Workload { kernel: Kernel::Scatter, steps: 30_000, seed: 1, result_bytes: 9 };
    for_each_seed(20, |rng| {
        compare_bisection(workload.kernel.get_elf(), &create_job(workload, 1 << 20), rng)
    });
}

/// Alternates interpreted runs, translated runs and restores, each of which tracks writes differently.
#[test]
fn scattered_stores_agree() {
    for_each_seed(3, |rng| {
        let workload = Workload {
            kernel: Kernel::Scatter,
            steps: 2_000_000,
            seed: rng.random(),
            result_bytes: 9,
        };
        let job = create_job(workload, 1 << 20);
        let mut reference = create_reference(workload.kernel.get_elf(), &job);
        let execution = create_execution(&job);
        for _ in 0..30 {
            let max_steps = 1 << rng.random_range(0..20);
            reference.run_steps(rng.random_range(0..=max_steps));
            let step = reference.get_cpu().step_count;
            let hashes = execution.compute_hashes(&[step], &Cancellation::default());
            assert_eq!(hashes.unwrap(), [reference.compute_hash()], "step {step}");
        }
    });
}

#[test]
fn restoring_a_snapshot_overwrites_dirty_pages() {
    // Stores to one leaf continually, and to another leaf of that page every 2^16 iterations.
    let body =
        [addi(A0, A0, 1), sd(A0, S0, 0), slli(A1, A0, 48), bne(A1, ZERO, -12), sd(A0, S0, 256)];
    let code = [load_immediate(S0, RAM_BASE), body.to_vec(), vec![jal(ZERO, -20)]].concat();
    let elf = build_elf(&code, &[]);
    let [job, _] = create_jobs(&elf, 1 << 24);
    let (execution, mut reference) = (create_execution(&job), create_reference(&elf, &job));
    // The first request leaves a snapshot, which the third restores over the second's machine.
    let [.., hashes] = [&[5_000_000][..], &[100, 200], &[5_000_100]]
        .map(|steps| execution.compute_hashes(steps, &Cancellation::default()).unwrap());
    reference.run_until(5_000_100);
    assert_eq!(hashes, [reference.compute_hash()]);
}

pub fn compare_bisection(elf: &[u8], job: &JobDefinition, rng: &mut ChaCha8Rng) {
    let (execution, cancellation) = (create_execution(job), Cancellation::default());
    let mut interval = Interval { start: 0, end: rng.random_range(2..35_000) };
    let (arity, mut reference) = (rng.random_range(2..=16), create_reference(elf, job));
    while interval.get_step_count() > 1 {
        let (steps, mut machine) = (interval.get_interior_steps(arity), reference.clone());
        let compute_hash = |&step: &u64| {
            machine.run_until(step);
            machine.compute_hash()
        };
        let expected: Vec<_> = steps.iter().map(compute_hash).collect();
        assert_eq!(execution.compute_dissection(interval, arity, &cancellation).unwrap(), expected);
        interval = interval.split_parts(arity)[rng.random_range(0..=steps.len())];
        reference.run_until(interval.start);
    }
    assert_eq!(
        execution.create_witness(interval.start, &cancellation).unwrap(),
        reference.create_witness()
    );
}

#[test]
fn fabricated_states_agree() {
    for_each_seed(300, |rng| {
        let elf = build_elf(&generate_code(rng, true), &[7; 20_000]);
        let jobs = create_jobs(&elf, 1_000_000);
        let mut reference = create_reference(&elf, &jobs[0]);
        let mut cpu = reference.get_cpu().clone();
        cpu.registers = [(); 32]
            .map(|()| rng.random::<u64>() << 32 | (RAM_BASE + rng.random_range(0..MEMORY_BYTES)));
        cpu.pc = if rng.random_ratio(1, 20) {
            rng.random()
        } else {
            PROGRAM_BASE + 4 * rng.random_range(0..60)
        };
        cpu.step_count =
            if rng.random_ratio(1, 20) { u64::MAX } else { rng.random_range(0..1_050_000) };
        cpu.status = if rng.random_ratio(1, 20) { Status::Halted } else { Status::Running };
        let leaves =
            [RAM_BASE, RESULT_BASE].map(|address| ((address / 256) as u32 + 64, [9u8; 256]));
        let state = borsh::to_vec(&(1u32, cpu, leaves.as_slice())).unwrap();

        reference.import_state(&state).unwrap();
        let (start_hash, step_count) = (reference.compute_hash(), rng.random_range(LONG_RUN_STEPS));
        reference.run_steps(step_count);
        let actual = jobs.map(|job| {
            replay_segment(&job, &state, start_hash, step_count, &Cancellation::default()).unwrap()
        });
        assert_eq!(actual, [reference.compute_hash(); 2]);
    });
}

#[test]
fn endless_loops_stop_at_the_exact_step() {
    let loops = [
        vec![jal(ZERO, 0)],
        vec![jal(RA, 0)],
        // More code than the translator accepts.
        vec![beq(ZERO, ZERO, 4); 700_000],
        vec![beq(ZERO, ZERO, 0)],
        vec![auipc(RA, 0), jalr(ZERO, RA, 0)],
        vec![auipc(A0, 0), jalr(RA, A0, 4)],
        [vec![addi(A0, A0, 1); 250_000], vec![jal(ZERO, -1_000_000)]].concat(),
    ];
    for code in loops {
        for_each_seed(2, |rng| compare_at_random_steps(&build_elf(&code, &[]), rng));
    }
}

#[test]
fn late_memory_fault_resumes_from_a_snapshot() {
    let store_loop =
        vec![sb(A0, A0, 0), addi(A1, A0, 5), addi(A0, A0, 1), addi(A1, ZERO, 0), jal(ZERO, -16)];
    let delay_loop = vec![addi(A0, A0, -1), bne(A0, ZERO, -4)];
    let code =
        [load_immediate(A0, 20_000_000), delay_loop, load_immediate(A0, RAM_BASE), store_loop]
            .concat();
    let elf = build_elf(&code, &[]);
    let [job, _] = create_jobs(&elf, 1 << 30);
    let job = JobDefinition { stride: 1 << 22, ..job };
    let mut reference = create_reference(&elf, &job);
    reference.run_steps(u64::MAX);
    let output = create_execution(&job).compute_trace(&Cancellation::default()).unwrap();
    assert_eq!(output.cpu.status, Status::Trapped(Trap::StoreFault));
    assert_eq!(Some(output.trace.terminal_state), reference.get_terminal_state());
}

#[test]
#[cfg(target_os = "linux")]
fn no_mapping_is_writable_and_executable() {
    // Code is mapped only after it has run, and stays while `job` lives.
    let [job, _] = create_jobs(VERSION_1_FLOOD_ELF, 1_000_000);
    compute_output(job.clone());
    assert!(!std::fs::read_to_string("/proc/self/maps").unwrap().contains(" rwx"));
}

#[test]
fn snapshots_restore_every_state_in_any_order() {
    // Each pass adds 64 to a byte of one 64 KiB chunk, which so cycles through four contents.
    let body = [
        vec![srli(A1, A0, 21), andi(A1, A1, 3), slli(A1, A1, 16), add(A1, A1, S0), ld(A2, A1, 0)],
        vec![addi(A2, A2, 64), sb(A2, A1, 0), addi(A0, A0, 1), slli(A3, A0, 43), bne(A3, ZERO, -8)],
    ];
    let code =
        [load_immediate(S0, get_data_address(1)), body.concat(), vec![jal(ZERO, -40)]].concat();
    let [job, _] = create_jobs(&build_elf(&code, &[7; 256 << 10]), 1 << 27);
    let cancellation = Cancellation::default();
    for_each_seed(3, |rng| {
        let mut steps: Vec<u64> = (0..100).map(|_| rng.random_range(0..1 << 27)).collect();
        steps.sort();
        let uncached = Execution::new(job.clone(), SnapshotCache::new(0).into()).unwrap();
        let mut states: Vec<_> =
            steps.iter().zip(uncached.compute_hashes(&steps, &cancellation).unwrap()).collect();
        states.shuffle(rng);
        let execution = create_execution(&job);
        for (&step, expected) in states {
            assert_eq!(execution.compute_hashes(&[step], &cancellation).unwrap(), [expected]);
        }
    });
}

#[test]
fn load_of_an_unused_value_traps() {
    // The address is invalid in one iteration only.
    let body = vec![
        addi(A0, A0, -1),
        sltu(A1, ZERO, A0),
        slli(A1, A1, 16),
        ld(ZERO, A1, 0),
        jal(ZERO, -16),
    ];
    let elf = build_elf(&[load_immediate(A0, 20_000), body].concat(), &[]);
    for_each_seed(1, |rng| compare_at_random_steps(&elf, rng));
}

/// Accesses that succeed until they are translated, and then cross the edge of a memory range.
#[test]
fn faults_in_translated_code_agree() {
    for_each_seed(60, |rng| {
        let (edge, stride) =
            [(RAM_BASE, -1), (RAM_BASE + MEMORY_BYTES, 1), (OUTPUT_END, 1)][rng.random_range(0..3)];
        let code = generate_drifting_code(
            rng,
            edge.wrapping_add_signed(-12_000 * i64::from(stride)),
            stride * 64,
        );
        compare_at_random_steps(&build_elf(&code, &[]), rng)
    });
}

#[test]
fn trap_in_the_last_steps_of_a_run_shows_dead_registers() {
    // The loop's write to a1 is dead unless the load after the loop traps.
    let body =
        vec![addi(A1, A0, 5), addi(A0, A0, -1), bne(A0, ZERO, -8), ld(A1, ZERO, 0), jal(ZERO, -4)];
    let elf = build_elf(&[load_immediate(A0, 50_000), body].concat(), &[]);
    let [job, _] = create_jobs(&elf, 1 << 20);
    let job = JobDefinition { config: MachineConfig { memory_bytes: 0, ..job.config }, ..job };
    let mut reference = create_reference(&elf, &job);
    reference.run_steps(u64::MAX);
    for step in 150_003..154_000 {
        let hashes = create_execution(&job).compute_hashes(&[step], &Cancellation::default());
        assert_eq!(hashes.unwrap(), [reference.compute_hash()], "step {step}");
    }
}

/// The run is long enough for several trials, each of which prefetches.
#[test]
fn prefetched_loop_agrees_up_to_its_memory_fault() {
    // The stores are scattered over 1 MiB, and drift towards the end of RAM.
    let body = vec![
        mul(A0, A0, S1),
        addi(A0, A0, 1),
        srli(A1, A0, 44),
        add(A1, A1, S0),
        sd(A0, A1, 0),
        addi(S0, S0, 1),
        jal(ZERO, -24),
    ];
    let code = [load_immediate(S0, RAM_BASE), load_immediate(S1, 0x41c6_4e6d), body].concat();
    let [actual, expected] = create_jobs(&build_elf(&code, &[]), 1 << 28).map(|job| {
        let config = MachineConfig { memory_bytes: 8 << 20, ..job.config };
        let execution = create_execution(&JobDefinition { config, stride: 3_000_001, ..job });
        execution.compute_trace(&Cancellation::default()).unwrap()
    });
    assert_eq!(expected.cpu.status, Status::Trapped(Trap::StoreFault));
    assert_eq!(actual, expected);
}
