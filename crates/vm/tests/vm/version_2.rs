//! What machine versions 2 and 3 define beyond their instructions: system calls, the stack, results and states.

use gerdt_fuzz::riscv::{encode_csr, list_float_words};
use gerdt_vm::assembler::*;
use gerdt_vm::layout::v2::{MAX_RESULT_BYTES, PAYOUT_ADDRESS, RESULT_BASE, STACK_BASE};
use gerdt_vm::layout::{PROGRAM_BASE, v1};
use gerdt_vm::{
    Cpu, Machine, MachineVersion, StateError, Status, Trap, Witness, compute_max_state_bytes,
    compute_result_root,
};

use crate::fixtures::{
    MEMORY_BYTES, RAM_START, check_all_steps, check_step, create_config, create_machine,
    store_constant,
};

/// Returns a machine whose runtime has just jumped to `code`.
fn start_machine(code: &[u32]) -> Machine {
    let program =
        gerdt_vm::Program::load_for_version(&build_extended_elf(code, &[]), MachineVersion::V3);
    let mut machine = Machine::new(program.unwrap().into(), &create_config(), None).unwrap();
    while machine.get_cpu().pc != PROGRAM_BASE {
        machine.run_steps(1);
    }
    machine
}

#[test]
fn ecall_enters_the_runtime_and_mret_returns() {
    const MRET: u32 = 0x3020_0073;
    let mut machine = start_machine(&[ecall()]);
    let mut expected = machine.get_cpu().clone();
    check_step(&mut machine);
    (expected.pc, expected.step_count) =
        (expected.get_version().get_system_call_entry(), expected.step_count + 1);
    expected.get_extension().return_pc = PROGRAM_BASE + 4;
    assert_eq!(*machine.get_cpu(), expected);

    let mut machine = start_machine(&[MRET]);
    check_step(&mut machine);
    assert_eq!(machine.get_cpu().pc, 0);
}

#[test]
fn a_frame_of_any_size_beyond_the_stack_traps() {
    for excess_bytes in [1, 4096, 64 << 20, 900 << 20] {
        let code = [load_immediate(SP, STACK_BASE - excess_bytes), vec![sd(ZERO, SP, 0)]].concat();
        assert_eq!(
            check_all_steps(&mut start_machine(&code)).status,
            Status::Trapped(Trap::StackOverflow)
        );
    }
    let code = store_constant(v1::RESULT_BASE, 1);
    assert_eq!(
        check_all_steps(&mut start_machine(&code)).status,
        Status::Trapped(Trap::StoreFault)
    );
}

#[test]
fn a_result_has_up_to_32_mib_and_the_root_of_its_bytes() {
    let offsets = [0, v1::MAX_RESULT_BYTES - 4, MAX_RESULT_BYTES - 8];
    let mut region = vec![0; MAX_RESULT_BYTES as usize];
    offsets.iter().for_each(|&offset| region[offset as usize..][..8].fill(0xff));
    let stores = offsets.map(|offset| store_constant(RESULT_BASE + offset, u64::MAX)).concat();
    let run_with_length = |length| {
        let code = [stores.clone(), store_constant(PAYOUT_ADDRESS + 8, length), exit_program(0)];
        let mut machine = start_machine(&code.concat());
        (check_all_steps(&mut machine), machine.read_result())
    };
    for length in [0, 5, v1::MAX_RESULT_BYTES, v1::MAX_RESULT_BYTES + 1, MAX_RESULT_BYTES] {
        let ((outcome, result), expected) = (run_with_length(length), &region[..length as usize]);
        assert_eq!(
            (outcome.status, outcome.result_root),
            (Status::Halted, compute_result_root(expected))
        );
        assert!(result == expected, "length {length}");
    }
    assert!(matches!(run_with_length(MAX_RESULT_BYTES + 1).0.status, Status::Trapped(_)));
}

#[test]
fn an_invalid_dynamic_rounding_mode_is_an_illegal_instruction() {
    let dynamic_word = list_float_words()[5];
    for (mode, expected) in
        [(4, Trap::Breakpoint), (5, Trap::IllegalInstruction), (7, Trap::IllegalInstruction)]
    {
        let mut machine = start_machine(&[encode_csr(5, ZERO, 2, mode), dynamic_word, ebreak()]);
        assert_eq!(check_all_steps(&mut machine).status, Status::Trapped(expected));
    }
}

#[test]
fn the_largest_witness_without_a_dataset_has_a_straddling_instruction_and_a_straddling_store() {
    const COMPRESSED_NOP: u32 = 1;
    let (mut code, store) = (load_immediate(A0, RAM_START + 252), sd(A0, A0, 0));
    code.resize(63, COMPRESSED_NOP << 16 | COMPRESSED_NOP);
    code.extend([store << 16 | COMPRESSED_NOP, store >> 16]);
    let mut machine = start_machine(&code);
    machine.run_steps(2 + 2 * 61 + 1);
    let witness = check_step(&mut machine);
    assert_eq!(witness.get_instruction_word(), Some(store));
    let bytes = borsh::to_vec(&witness).unwrap();
    assert_eq!(bytes.len(), 4624);
    assert_eq!(borsh::from_slice::<Witness>(&bytes).unwrap(), witness);
    assert_eq!(serde_json::from_value::<Witness>(serde_json::json!(witness)).unwrap(), witness);
}

#[test]
fn an_instruction_that_straddles_the_end_of_the_code_is_a_fetch_fault() {
    let mut code = vec![jal(ZERO, 4094); 1024];
    code[1023] = fence() << 16;
    assert_eq!(
        check_all_steps(&mut start_machine(&code)).status,
        Status::Trapped(Trap::FetchFault)
    );
}

#[test]
fn an_exported_state_has_the_extension_and_fits_only_its_version() {
    let code =
        [store_constant(STACK_BASE, 7), vec![encode_csr(5, ZERO, 3, 21)], list_float_words()]
            .concat();
    let (mut machine, mut receiver) = (start_machine(&code), start_machine(&code));
    machine.run_steps(100);
    receiver.import_state(&machine.export_state()).unwrap();
    assert_eq!(receiver.compute_hash(), machine.compute_hash());

    let encode_state = |version: u32, cpu: &Cpu| borsh::to_vec(&(version, cpu, 0u32)).unwrap();
    let cpu = Cpu { status: Status::Trapped(Trap::Runtime(1)), ..machine.get_cpu().clone() };
    let leaf_bytes = (((16 + 32 + 1) << 20) + (256 << 10)) / 256 * 260;
    let expected = encode_state(3, &cpu).len() as u64 + leaf_bytes;
    assert_eq!(compute_max_state_bytes(MachineVersion::V3, MEMORY_BYTES), expected);
    let mut old_cpu = cpu.clone();
    old_cpu.get_extension().file_ends = None;
    let expected = encode_state(2, &old_cpu).len() as u64 + leaf_bytes;
    assert_eq!(compute_max_state_bytes(MachineVersion::V2, MEMORY_BYTES), expected);
    let result = receiver.import_state(&encode_state(3, &Cpu { extension: None, ..cpu }));
    assert_eq!(result, Err(StateError::UnsupportedVersion(1)));
    let result = create_machine(&code).import_state(&encode_state(1, machine.get_cpu()));
    assert_eq!(result, Err(StateError::UnsupportedVersion(3)));
}
