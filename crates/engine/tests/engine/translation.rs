//! Programs at the translator's limits, and compiler output, against the interpreter.

use gerdt_engine::*;
use gerdt_vm::assembler::*;
use gerdt_vm::layout::PROGRAM_BASE;
use gerdt_vm::{MachineConfig, Status};
use rand::RngExt;

use crate::differential::{LONG_RUN_STEPS, for_each_seed};
use crate::generator::generate_code;
use crate::support::{assert_no_rejection, create_execution, load_program};

fn create_job(elf: &[u8], engine: Engine, step_limit: u64, stride: u64) -> JobDefinition {
    let program = load_program(elf, engine);
    // The benchmarks read an iteration count, a seed and the size of the result.
    let input = [u64::MAX, stride, 0].map(u64::to_le_bytes).concat();
    let config = MachineConfig {
        step_limit,
        memory_bytes: program.get_default_memory_bytes(),
        input,
        data: None,
        arguments: Vec::new(),
        dataset: None,
    };
    JobDefinition { program, config, data: None, stride, dataset: None }
}

/// Compares the state after every `stride` steps, and a replay from one of them without a profile.
fn compare_traces(elf: &[u8], segment_count: u64, stride: u64) {
    let (create_job, cancellation) =
        (|engine| create_job(elf, engine, segment_count * stride, stride), Cancellation::default());
    let jobs = [Engine::default(), Engine::Interpreter].map(create_job);
    let executions = jobs.each_ref().map(create_execution);
    let [actual, expected] =
        executions.each_ref().map(|execution| execution.compute_trace(&cancellation).unwrap());
    assert_eq!((actual.cpu.status, &actual), (Status::StepLimit, &expected));
    assert_no_rejection(&jobs[0]);

    let (checkpoints, index) = (expected.trace.checkpoints, segment_count * 3 / 4);
    let state = executions[0].export_state(index * stride, &cancellation).unwrap();
    let step_count = (segment_count - 1 - index) * stride;
    let hash = replay_segment(
        &create_job(Engine::default()),
        &state,
        checkpoints[index as usize - 1],
        step_count,
        &cancellation,
    );
    assert_eq!(hash.ok().as_ref(), checkpoints.last());
}

/// `GERDT_PROGRAMS=DIRECTORY` replaces the bundled benchmarks, and runs each for longer.
#[test]
fn compiled_programs_agree() {
    let (directory, segment_count) = match std::env::var("GERDT_PROGRAMS") {
        Ok(directory) => (directory, 1000),
        Err(_) => (concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests/elf").into(), 30),
    };
    let mut paths: Vec<_> =
        std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    // The examples read another input.
    paths.retain(|path| {
        path.extension() == Some("elf".as_ref())
            && !path.ends_with("flood.elf")
            && !path.ends_with("flood.v1.elf")
            && !path.ends_with("terrain.elf")
    });
    assert!(!paths.is_empty());
    for path in paths {
        println!("{}", path.display());
        let elf = std::fs::read(path).unwrap();
        for_each_seed(1, |rng| {
            compare_traces(&elf, segment_count, rng.random_range(LONG_RUN_STEPS.start..1 << 20))
        });
    }
}

#[test]
fn recursion_beyond_the_host_stack_agrees() {
    let function = [
        vec![beq(A0, ZERO, 32), addi(SP, SP, -8), sd(RA, SP, 0), addi(A0, A0, -1), jal(RA, -16)],
        vec![add(A1, A1, SP), ld(RA, SP, 0), addi(SP, SP, 8), jalr(ZERO, RA, 0)],
    ];
    let code = [vec![lui(A0, 400), jal(RA, 8), jal(ZERO, -8)], function.concat()].concat();
    // Samples empty the host stack, so the run must last until they are rare.
    compare_traces(&build_elf(&code, &[]), 24, 4_000_001);
}

/// One jump, call or return has more targets than the graph can hold.
#[test]
fn indirect_jumps_with_many_targets_agree() {
    const TARGET_BITS: u32 = 17;
    for jump in [jalr(ZERO, A1, 0), jalr(RA, A1, 0), jalr(ZERO, RA, 0)] {
        let mut code = vec![lui(S0, PROGRAM_BASE as u32 >> 12), addi(A0, A0, 1)];
        code.extend([
            slli(A1, A0, (64 - TARGET_BITS) as _),
            srli(A1, A1, (62 - TARGET_BITS) as _),
            add(A1, A1, S0),
        ]);
        code.extend([addi(A1, A1, 32), addi(RA, A1, 0), jump]);
        code.extend((8..8 + (1 << TARGET_BITS)).map(|index| jal(A2, -4 * index)));
        compare_traces(&build_elf(&code, &[]), 8, 400_001);
    }
}

/// Each instruction becomes as many values as any can.
#[test]
fn largest_trees_agree() {
    for division_count in [4, 15, 2000] {
        let block = [
            vec![addi(A1, ZERO, 7)],
            vec![remu(A2, A0, A1); division_count],
            vec![beq(A2, A1, 8), add(A0, A0, A2)],
        ]
        .concat();
        let mut code = [vec![addi(A0, A0, -1)], block.repeat(4000 / division_count)].concat();
        code.push(jal(ZERO, -4 * code.len() as i32));
        compare_traces(&build_elf(&code, &[]), 8, 200_001);
    }
}

/// The translator replaces the result of a comparison by a constant after a branch on it, but no other bit.
#[test]
fn branches_on_one_bit_of_a_floating_point_result_agree() {
    let encode_double = |funct5: u32, funct3: u32, rd: u8, rs1: u8, rs2: u32| {
        funct5 << 27
            | 1 << 25
            | rs2 << 20
            | u32::from(rs1) << 15
            | funct3 << 12
            | u32::from(rd) << 7
            | 0x53
    };
    let [convert_from_integer, add] =
        [encode_double(0x1a, 7, 1, A0, 2), encode_double(0, 7, 2, 1, 1)];
    let [move_bits, classify, convert_to_integer, compare] =
        [(0x1c, 0, 0), (0x1c, 1, 0), (0x18, 1, 2), (0x14, 1, 3)]
            .map(|(funct5, funct3, rs2)| encode_double(funct5, funct3, A1, 2, rs2));
    for bit_test in [
        [move_bits, srli(A1, A1, 63)],
        [move_bits, andi(A1, A1, 1)],
        [classify, andi(A1, A1, 1)],
        [convert_to_integer, srli(A1, A1, 63)],
        [compare, andi(A1, A1, 1)],
    ] {
        let count = [xori(A0, A0, -1), convert_from_integer, add];
        let branch = [beq(A1, ZERO, 8), sd(A1, SP, -8), sd(A1, SP, -16)];
        let mut code = [&count[..], &bit_test, &branch].concat().repeat(4);
        code.push(jal(ZERO, -4 * code.len() as i32));
        compare_traces(&build_extended_elf(&code, &[]), 4, 200_001);
    }
}

/// Each thread enters code that was translated from the others' states.
#[test]
fn threads_that_share_a_translation_agree() {
    for_each_seed(10, |rng| {
        let elf = build_elf(&generate_code(rng, false), &[]);
        let shared_program = LoadedProgram::load(&elf, Engine::default()).unwrap();
        let compute_output =
            |job| create_execution(&job).compute_trace(&Cancellation::default()).unwrap();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                let job = create_job(
                    &elf,
                    Engine::Interpreter,
                    3_000_000,
                    rng.random_range(LONG_RUN_STEPS),
                );
                let shared_job = JobDefinition { program: shared_program.clone(), ..job.clone() };
                scope.spawn(move || assert_eq!(compute_output(shared_job), compute_output(job)));
            }
        });
    });
}

/// The loop's only budget check precedes the copies of the switch.
#[test]
fn endless_switch_agrees() {
    let mut code = vec![
        lui(S0, PROGRAM_BASE as u32 >> 12),
        andi(A1, A0, 24),
        add(A1, A1, S0),
        jalr(ZERO, A1, 16),
    ];
    code.extend((0..4).flat_map(|index| [addi(A0, A0, 8), jal(ZERO, -16 - 8 * index)]));
    compare_traces(&build_elf(&code, &[]), 8, 400_001);
}

/// `mulx` needs one operand in `rdx` while the other is reloaded, with every host register in use.
#[test]
fn high_products_of_spilled_values_agree() {
    for_each_seed(20, |rng| {
        let mut code: Vec<_> = (1..32).map(|register| addi(register, register, -999)).collect();
        for _ in 0..200 {
            let [rd, rs1, rs2] = [(); _].map(|()| rng.random_range(1..32));
            code.extend([mulhu(rd, rs1, rs2), sub(rd, rd, rs2)]);
        }
        code.push(jal(ZERO, -4 * code.len() as i32));
        compare_traces(&build_elf(&code, &[]), 8, 200_001);
    });
}

/// The engines list only the first 8 MiB of code.
#[test]
fn a_loop_that_crosses_the_end_of_the_listing_agrees() {
    let listed_count = ((8 << 20) - gerdt_vm::layout::PROGRAM_BASE as usize) / 4;
    let mut code = vec![auipc(T0, (listed_count as u32 - 1024) / 1024), jalr(ZERO, T0, 0)];
    code.resize(listed_count - 1024, 0);
    code.extend((0..1030).map(|index| addi(A0 + (index % 3) as u8, A0, 1)));
    code.push(jal(ZERO, -4 * 1030));
    let elf = build_extended_elf(&code, &[]);
    let [job, _] = crate::differential::create_jobs(&elf, 3_000_000);
    let mut reference = crate::support::create_reference(&elf, &job);
    reference.run_until(u64::MAX);
    assert_eq!(reference.get_cpu().status, gerdt_vm::Status::StepLimit);
    let actual = crate::differential::compute_output(job).trace.terminal_state;
    assert_eq!(Some(actual), reference.get_terminal_state());
}

#[test]
fn sections_change_the_size_of_a_loaded_program_but_not_its_trace() {
    let workload = workloads::Workload { steps: 100_000, ..Default::default() };
    let elf = workload.get_elf();
    let read_field = |offset: usize| u64::from_le_bytes(elf[offset..][..8].try_into().unwrap());
    let (table_offset, section_count) = (read_field(0x28) as usize, read_field(0x3c) as u16);
    let offsets = (0..section_count.into()).map(|index: usize| table_offset + 64 * index);
    // These are the `sh_size` of each section with `SHF_EXECINSTR`.
    let size_offsets =
        offsets.filter(|offset| read_field(offset + 8) & 4 != 0).map(|offset| offset + 32);
    let [short, actual, long] = [Some(6), None, Some(u64::MAX)].map(|size_bytes| {
        let mut elf = elf.to_vec();
        for (offset, size_bytes) in size_offsets.clone().zip(size_bytes.iter().cycle()) {
            elf[offset..][..8].copy_from_slice(&size_bytes.to_le_bytes());
        }
        let program = load_program(&elf, Engine::default());
        let job = JobDefinition { program, ..crate::support::create_job(workload, 1 << 20) };
        let output = create_execution(&job).compute_trace(&Cancellation::default()).unwrap();
        (job.program.estimate_size_bytes(), output.trace)
    });
    assert!(short.0 < actual.0 && actual.0 < long.0, "{:?}", [short.0, actual.0, long.0]);
    assert_eq!([&short.1, &long.1], [&actual.1; 2]);
}

/// The loader fills a segment with zeros beyond its bytes in the file.
#[test]
fn code_that_is_absent_from_the_file_takes_no_tables() {
    let mut elf = build_extended_elf(&[addi(A0, A0, 1), jal(ZERO, -4)], &[]);
    let table_offset = u64::from_le_bytes(elf[0x20..][..8].try_into().unwrap()) as usize;
    // These are `e_phnum` and the first `p_memsz`.
    elf[0x38] = 1;
    elf[table_offset + 40..][..8].copy_from_slice(&(8u64 << 20).to_le_bytes());
    let size_bytes = load_program(&elf, Engine::default()).estimate_size_bytes();
    assert!(size_bytes < 20 << 20, "{size_bytes}");
    compare_traces(&elf, 4, 200_001);
}
