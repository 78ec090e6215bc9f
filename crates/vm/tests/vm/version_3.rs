//! What machine version 3 changes: absent bytes, and the payouts that look like saturated conversions.

use std::sync::Arc;

use gerdt_fuzz::riscv::encode_csr;
use gerdt_vm::assembler::*;
use gerdt_vm::layout::v2::PAYOUT_ADDRESS;
use gerdt_vm::layout::{DATA_BASE, INPUT_BASE, PARAMETERS_BASE};
use gerdt_vm::{
    AbsentBytes, Failure, Machine, MachineConfig, MachineVersion, Program, SharedData, StateError,
    Status, Trap,
};

use crate::fixtures::{RAM_END, check_all_steps, create_config, store_constant};

fn create_job(
    version: MachineVersion,
    code: &[u32],
    input_bytes: usize,
    data_bytes: usize,
) -> Machine {
    let elf = build_extended_elf(&[code, &exit_program(0)].concat(), &[]);
    let data = Arc::new(SharedData::new(vec![1; data_bytes]).unwrap());
    let (input, commitment) = (vec![1; input_bytes], Some(data.get_commitment()));
    let config = MachineConfig { input, data: commitment, ..create_config() };
    let program = Program::load_for_version(&elf, version).unwrap();
    Machine::new(program.into(), &config, Some(data)).unwrap()
}

#[test]
fn a_load_of_absent_bytes_traps_only_from_version_3() {
    let absent_input = |offset| Some(AbsentBytes::Input { offset }.to_trap());
    let absent_data = |offset| Some(AbsentBytes::Data { offset }.to_trap());
    for (address, input_bytes, data_bytes, trap) in [
        (INPUT_BASE, 0, 1, absent_input(0)),
        (INPUT_BASE + 4088, 1, 0, None),
        (INPUT_BASE + 4089, 4095, 0, absent_input(4089)),
        (INPUT_BASE + 4096, 4096, 0, None),
        (PARAMETERS_BASE - 4, 65_536, 0, None),
        (DATA_BASE, 1, 0, absent_data(0)),
        (DATA_BASE + 4088, 0, 1, None),
        (DATA_BASE + 4089, 0, 4096, absent_data(4089)),
        (DATA_BASE + 7200, 0, 4000, absent_data(7200)),
        (DATA_BASE - 8, 0, 4000, Some(Trap::LoadFault)),
        (RAM_END - 7, 0, 0, Some(Trap::LoadFault)),
    ] {
        let code = [load_immediate(A0, address), vec![ld(A1, A0, 0)]].concat();
        let actual = [MachineVersion::V2, MachineVersion::V3].map(|version| {
            check_all_steps(&mut create_job(version, &code, input_bytes, data_bytes)).status
        });
        let expected = [Status::Halted, trap.map_or(Status::Halted, Status::Trapped)];
        assert_eq!(actual, expected, "{address:#x}");
    }
}

#[test]
fn the_largest_32_bit_payouts_are_paid_unless_an_operation_was_invalid() {
    const INVALID_OPERATION_FLAG: u8 = 0x10;
    for payout in [(1 << 31) - 1, (1 << 32) - 1] {
        for (version, flags, expected) in [
            (MachineVersion::V3, 0, Ok(payout)),
            (MachineVersion::V3, INVALID_OPERATION_FLAG, Err(Failure::InvalidPayout(payout))),
            (MachineVersion::V2, 0, Err(Failure::InvalidPayout(payout))),
        ] {
            let code =
                [store_constant(PAYOUT_ADDRESS, payout), vec![encode_csr(5, ZERO, 1, flags)]];
            let outcome = check_all_steps(&mut create_job(version, &code.concat(), 0, 0));
            assert_eq!(outcome.get_payout(), expected);
        }
    }
}

#[test]
fn an_exported_state_fits_only_a_job_with_its_version_and_file_ends() {
    let state = create_job(MachineVersion::V3, &[], 1, 1).export_state();
    let import_state =
        |version, data_bytes| create_job(version, &[], 1, data_bytes).import_state(&state);
    assert_eq!(import_state(MachineVersion::V3, 1), Ok(()));
    assert_eq!(import_state(MachineVersion::V2, 1), Err(StateError::UnsupportedVersion(3)));
    assert!(matches!(
        import_state(MachineVersion::V3, 5000),
        Err(StateError::WrongFileEnds { .. })
    ));
}

/// The digests are those of `gerdt vm run guests/elf/inundation.elf --input x --step-limit 5000` in
/// releases 0.4.0 and 0.5.0.
#[test]
fn versions_2_and_3_keep_their_hashes() {
    for (version, expected) in [
        (MachineVersion::V2, "06a14b525a0fe6259ba2d6ddea8b606ba474c1bae2c40510d61f6168083a075e"),
        (MachineVersion::V3, "f88bc6b1cc67f7d53664ba3441a4323dd110fdac0a2ac0d4743167a9e00ad337"),
    ] {
        let elf = include_bytes!("../../../../guests/elf/inundation.elf");
        let program = Program::load_for_version(elf, version).unwrap();
        let memory_bytes =
            program.get_commitment().static_bytes.next_multiple_of(4096) + (64 << 20);
        let config = MachineConfig {
            step_limit: 5000,
            memory_bytes,
            input: b"x".into(),
            data: None,
            arguments: Vec::new(),
            dataset: None,
        };
        let mut machine = Machine::new(program.into(), &config, None).unwrap();
        machine.run_until(u64::MAX);
        assert_eq!(machine.compute_hash().to_string(), expected);
    }
}

#[test]
fn a_frame_that_ends_in_ram_traps_only_from_version_3() {
    let run_code = |code: &[u32]| {
        let code = [&load_immediate(A0, RAM_END - 16), code, &[sd(A0, SP, 0)]].concat();
        [MachineVersion::V2, MachineVersion::V3]
            .map(|version| check_all_steps(&mut create_job(version, &code, 1, 1)).status)
    };
    let expected = [Status::Halted, Status::Trapped(Trap::StackOverflow)];
    assert_eq!(run_code(&[sub(A0, SP, A0), sub(SP, SP, A0)]), expected);
    assert_eq!(run_code(&[sub(A0, A0, SP), add(SP, SP, A0)]), expected);
    for allocation in [[sub(A0, SP, A0), sub(A1, SP, A0)], [sub(A0, A0, SP), add(A1, A0, SP)]] {
        // For one `padding_count`, the move is in the next leaf.
        for padding_count in 0..gerdt_vm::layout::LEAF_BYTES as usize / 4 {
            let padding = vec![addi(ZERO, ZERO, 0); padding_count];
            assert_eq!(
                run_code(&[&padding[..], &allocation, &[addi(SP, A1, 0)]].concat()),
                expected
            );
        }
    }
    // A difference of pointers precedes a switch of stacks.
    assert_eq!(run_code(&[sub(A1, SP, SP), addi(SP, A0, 0)]), [Status::Halted; 2]);
    // A coroutine switches to a stack in RAM, and allocates a frame there.
    let coroutine = [add(SP, ZERO, A0), addi(A0, ZERO, 64), sub(SP, SP, A0)];
    assert_eq!(run_code(&coroutine), [Status::Halted; 2]);
}

/// Runs `code` after a subtraction from `sp` that gives `a1` the address in RAM that `a0` has.
fn run_after_subtraction(padding_count: usize, code: &[u32]) -> Status {
    let code = [
        &vec![addi(ZERO, ZERO, 0); padding_count][..],
        &load_immediate(A0, RAM_END - 64),
        &[sub(A1, SP, A0), sub(A1, SP, A1)],
        code,
    ];
    check_all_steps(&mut create_job(MachineVersion::V3, &code.concat(), 1, 1)).status
}

#[test]
fn a_subtraction_traps_only_if_its_result_reaches_the_stack_pointer() {
    for (code, is_overflow) in [
        (vec![sd(A1, SP, -8)], true),
        (vec![addi(A2, ZERO, -64), and(A1, A2, A1)], true),
        (vec![addi(A2, A1, 0), addi(A1, ZERO, 0), andi(A1, A2, -64)], true),
        (vec![addi(A1, A0, 0)], false),
        (vec![sd(A0, SP, -8), ld(A1, SP, -8)], false),
        (vec![beq(ZERO, ZERO, 8)], false),
        (vec![jal(ZERO, 8)], false),
    ] {
        let expected =
            if is_overflow { Status::Trapped(Trap::StackOverflow) } else { Status::Halted };
        let actual = run_after_subtraction(0, &[&code[..], &[addi(SP, A1, 0)]].concat());
        assert_eq!(actual, expected, "{code:x?}");
    }
    for offset in [-1 << 20, 1 << 19] {
        assert_eq!(
            run_after_subtraction(0, &[jal(ZERO, offset)]),
            Status::Trapped(Trap::FetchFault)
        );
    }
}

#[test]
fn the_longest_lookahead_has_a_valid_witness_at_every_offset_in_a_leaf() {
    let create_padding = |count| vec![addi(ZERO, ZERO, 0); count];
    let code = [
        create_padding(30),
        vec![jal(ZERO, 4 * 161)],
        create_padding(160 + 31),
        vec![addi(SP, A1, 0)],
    ];
    for padding_count in 0..gerdt_vm::layout::LEAF_BYTES as usize / 4 {
        let actual = run_after_subtraction(padding_count, &code.concat());
        assert_eq!(actual, Status::Trapped(Trap::StackOverflow), "{padding_count}");
    }
}
