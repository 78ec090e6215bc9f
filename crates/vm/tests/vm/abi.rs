//! The guest ABI: regions, traps, step counts and outputs. Every step is also checked through its witness.

use std::sync::Arc;

use gerdt_vm::layout::v1::{MAX_RESULT_BYTES, OUTPUT_END, PAYOUT_ADDRESS, RESULT_BASE};
use gerdt_vm::{assembler::*, layout::*, *};

use crate::fixtures::*;

fn run_access(instruction: u32, address: u64) -> Status {
    let code = [load_immediate(T0, address), vec![instruction], exit_program(0)].concat();
    check_all_steps(&mut create_machine(&code)).status
}

#[test]
fn loads_succeed_exactly_above_the_null_guard_and_inside_the_address_space() {
    for address in
        [PROGRAM_BASE, RAM_END - 3, MAX_IMAGE_END - 3, DATA_BASE - 3, ADDRESS_SPACE_BYTES - 8]
    {
        assert_eq!(run_access(ld(A1, T0, 0), address), Status::Halted, "{address:#x}");
    }
    for address in [0, PROGRAM_BASE - 1, ADDRESS_SPACE_BYTES - 7, 1 << 40, u64::MAX - 3] {
        assert_eq!(
            run_access(ld(ZERO, T0, 0), address),
            Status::Trapped(Trap::LoadFault),
            "{address:#x}"
        );
    }
}

#[test]
fn stores_succeed_exactly_in_ram_and_the_output_range() {
    for address in [RAM_START, RAM_END - 8, RESULT_BASE, PAYOUT_ADDRESS - 3, OUTPUT_END - 8] {
        assert_eq!(run_access(sd(T0, T0, 0), address), Status::Halted, "{address:#x}");
    }
    let boundaries = [RAM_START - 1, RAM_END - 7, RESULT_BASE - 1, OUTPUT_END - 7, u64::MAX - 3];
    for address in
        boundaries.into_iter().chain([0, PROGRAM_BASE, INPUT_BASE, PARAMETERS_BASE, DATA_BASE])
    {
        assert_eq!(
            run_access(sd(T0, T0, 0), address),
            Status::Trapped(Trap::StoreFault),
            "{address:#x}"
        );
    }
}

#[test]
fn data_addresses_have_32_bits_and_the_pc_has_64() {
    let code = [store_constant((1 << 32) + PAYOUT_ADDRESS, 7), exit_program(0)].concat();
    assert_eq!(check_all_steps(&mut create_machine(&code)).payout, 7);
    assert_eq!(run_access(ld(A1, T0, 0), (1 << 63) + RAM_START), Status::Halted);
    assert_eq!(
        run_access(jalr(ZERO, T0, 0), (1 << 32) + PROGRAM_BASE),
        Status::Trapped(Trap::FetchFault)
    );
}

#[test]
fn a_trap_counts_as_a_step_and_discards_payout_and_result() {
    let prefix =
        [store_constant(PAYOUT_ADDRESS, 9), store_constant(PAYOUT_ADDRESS + 8, 9)].concat();
    let exit_with_length =
        |length| [store_constant(PAYOUT_ADDRESS + 8, length), exit_program(0)].concat();
    for (code, trap, step_count) in [
        (vec![jal(ZERO, 6)], Trap::FetchFault, 2),
        (vec![jal(ZERO, 4096 - 4 * prefix.len() as i32)], Trap::FetchFault, 2),
        (vec![jalr(ZERO, ZERO, 0)], Trap::FetchFault, 2),
        (vec![0], Trap::IllegalInstruction, 1),
        (vec![u32::MAX], Trap::IllegalInstruction, 1),
        (vec![ecall() | 1 << 7], Trap::IllegalInstruction, 1),
        (vec![lb(A0, ZERO, 0)], Trap::LoadFault, 1),
        (vec![sb(A0, SP, 0)], Trap::StoreFault, 1),
        (vec![ebreak()], Trap::Breakpoint, 1),
        (vec![ecall()], Trap::UnsupportedSyscall, 1),
        (exit_program(-3), Trap::ExitCode(-3), 3),
        (exit_with_length(MAX_RESULT_BYTES + 1), Trap::ResultTooLarge, 8),
        (exit_with_length(u64::MAX), Trap::ResultTooLarge, 8),
    ] {
        let mut machine = create_machine(&[prefix.clone(), code].concat());
        let expected = Outcome {
            status: Status::Trapped(trap),
            step_count: prefix.len() as u64 + step_count,
            payout: 0,
            result_root: compute_result_root(&[]),
            result_bytes: 0,
        };
        assert_eq!(check_all_steps(&mut machine), expected);
        assert!(machine.read_result().is_empty());
    }
}

#[test]
fn the_step_that_reaches_the_limit_is_terminal_and_may_halt() {
    let elf = build_elf(&exit_program(0), &[]);
    for (step_limit, status) in
        [(1, Status::StepLimit), (2, Status::StepLimit), (3, Status::Halted)]
    {
        let mut machine = load_machine(&elf, &MachineConfig { step_limit, ..create_config() });
        let outcome = check_all_steps(&mut machine.clone());
        assert_eq!((outcome.status, outcome.step_count), (status, step_limit));
        machine.run_until(step_limit - 1);
        assert_eq!(machine.get_terminal_state(), None);
        machine.run_until(step_limit);
        assert_eq!(machine.get_terminal_state().unwrap().get_outcome(), Ok(outcome));
    }
}

#[test]
fn the_hash_at_a_step_does_not_depend_on_earlier_stops() {
    let initial = create_machine(&create_sample_code());
    let mut stepped = initial.clone();
    for step_count in 1..=create_sample_code().len() as u64 {
        let mut direct = initial.clone();
        direct.run_until(step_count);
        stepped.run_until(step_count);
        stepped.run_until(0);
        assert_eq!(
            (stepped.get_cpu().step_count, stepped.compute_hash()),
            (step_count, direct.compute_hash())
        );
    }
}

#[test]
fn result_root_ignores_bytes_past_the_length() {
    let offsets = [0, 252, 508, 4092, 2_000_000, MAX_RESULT_BYTES / 2 - 4, MAX_RESULT_BYTES - 8];
    let stores = offsets.map(|offset| store_constant(RESULT_BASE + offset, u64::MAX)).concat();
    let mut region = vec![0; MAX_RESULT_BYTES as usize];
    offsets.into_iter().for_each(|offset| region[offset as usize..][..8].fill(0xff));
    for length in
        offsets.into_iter().flat_map(|offset| [0, 3, 4, 5, 8].map(|increment| offset + increment))
    {
        let code =
            [stores.clone(), store_constant(PAYOUT_ADDRESS + 8, length), exit_program(0)].concat();
        let mut machine = create_machine(&code);
        let outcome = check_all_steps(&mut machine);
        let expected = &region[..length as usize];
        assert!(machine.read_result() == expected, "length {length}");
        assert_eq!(
            (outcome.result_bytes, outcome.result_root),
            (length, compute_result_root(expected))
        );
    }
}

#[test]
fn result_root_binds_bytes_and_length() {
    let limit = MAX_RESULT_BYTES as usize;
    let results = [
        vec![],
        vec![0],
        vec![0, 0],
        vec![0, 1],
        vec![1, 0],
        vec![1],
        vec![1; limit],
        vec![1; limit + 1],
    ];
    let roots: std::collections::BTreeSet<Hash> =
        results.iter().map(|result| compute_result_root(result)).collect();
    assert_eq!(roots.len(), results.len());
}

#[test]
fn a_guest_reads_input_data_and_parameters_of_the_maximum_size() {
    let ram_end = RAM_START + MAX_MEMORY_BYTES;
    let data = Arc::new(SharedData::new(vec![0xdd; MAX_DATA_BYTES as usize]).unwrap());
    let config = MachineConfig {
        memory_bytes: MAX_MEMORY_BYTES,
        input: vec![0x11; MAX_INPUT_BYTES as usize],
        data: Some(data.get_commitment()),
        ..create_config()
    };
    for (address, expected) in [
        (INPUT_BASE - 4, 0x1111_1111_0000_0000),
        (INPUT_BASE + MAX_INPUT_BYTES - 7, 0x0011_1111_1111_1111),
        (DATA_BASE - 4, 0xdddd_dddd_0000_0000),
        (DATA_BASE + MAX_DATA_BYTES - 1, 0xdd),
        (INPUT_LENGTH_ADDRESS, MAX_INPUT_BYTES),
        (DATA_LENGTH_ADDRESS, MAX_DATA_BYTES),
        (RAM_END_ADDRESS, ram_end),
        (ram_end - 8, ram_end),
        // The two leaves of this store meet only at the root.
        (MAX_IMAGE_END - 4, u64::MAX),
    ] {
        let accesses = vec![sd(SP, SP, -8), ld(A1, T0, 0)];
        let code = [
            store_constant(MAX_IMAGE_END - 4, u64::MAX),
            load_immediate(T0, address),
            accesses,
            store_payout(A1),
            exit_program(0),
        ];
        let program = Arc::new(Program::from_elf(&build_elf(&code.concat(), &[])).unwrap());
        let mut machine = Machine::new(program.clone(), &config, Some(data.clone())).unwrap();
        assert_eq!(
            compute_initial_hash(&program.get_commitment(), &config),
            Ok(machine.compute_hash())
        );
        assert_eq!(check_all_steps(&mut machine).payout, expected, "{address:#x}");
    }
}

#[test]
fn invalid_configurations_are_refused() {
    let program = Program::from_elf(&build_elf(&[0], &[1; 5000])).unwrap().get_commitment();
    let get_error = |config| compute_initial_hash(&program, &config).unwrap_err();
    assert_eq!(
        get_error(MachineConfig { step_limit: 0, ..create_config() }),
        ConfigError::ZeroStepLimit
    );
    for (memory_bytes, expected) in [
        (8193, ConfigError::InvalidMemorySize(8193)),
        (MAX_MEMORY_BYTES + 4096, ConfigError::InvalidMemorySize(MAX_MEMORY_BYTES + 4096)),
        (4096, ConfigError::MemoryTooSmall { memory_bytes: 4096, static_bytes: 5000 }),
    ] {
        assert_eq!(get_error(MachineConfig { memory_bytes, ..create_config() }), expected);
    }
    assert_eq!(
        get_error(MachineConfig { input: vec![0; 65537], ..create_config() }),
        ConfigError::InputTooLarge(65537)
    );
    let length_bytes = MAX_DATA_BYTES + 1;
    let data = Some(DataCommitment { root: Hash([0; 32]), length_bytes });
    assert_eq!(
        get_error(MachineConfig { data, ..create_config() }),
        ConfigError::DataTooLarge(length_bytes)
    );
    assert_eq!(
        SharedData::new(vec![0; length_bytes as usize]).unwrap_err(),
        ConfigError::DataTooLarge(length_bytes)
    );
    for code_end in [0, RAM_START + 1, !4095] {
        let result =
            compute_initial_hash(&ProgramCommitment { code_end, ..program }, &create_config());
        assert_eq!(result, Err(ConfigError::InvalidCodeEnd(code_end)));
    }
}

#[test]
fn a_machine_starts_only_with_the_data_that_the_job_names() {
    let program = Arc::new(Program::from_elf(&build_elf(&[0], &[])).unwrap());
    let files = [None, Some(vec![]), Some(vec![0]), Some(vec![1])];
    let files = files.map(|bytes| bytes.map(|bytes| Arc::new(SharedData::new(bytes).unwrap())));
    let commitments = files.clone().map(|file| file.map(|file| file.get_commitment()));
    for (expected_index, expected) in commitments.into_iter().enumerate() {
        for (index, actual) in commitments.into_iter().enumerate() {
            let config = MachineConfig { data: expected, ..create_config() };
            let error = Machine::new(program.clone(), &config, files[index].clone()).err();
            assert_eq!(
                error,
                (index != expected_index).then_some(ConfigError::DataMismatch { expected, actual })
            );
        }
    }
}

#[test]
fn stride_covers_the_step_limit() {
    assert_eq!(compute_stride(0, 0), 1);
    assert_eq!(compute_stride(1 << 38, DEFAULT_STRIDE), DEFAULT_STRIDE);
    assert_eq!(compute_stride((1 << 38) + 1, DEFAULT_STRIDE), DEFAULT_STRIDE + 1);
    assert_eq!(compute_stride(u64::MAX, 1), 1 << 54);
}
