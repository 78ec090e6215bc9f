//! Export and import of full states (D5).

use gerdt_vm::layout::v1::{OUTPUT_END, PAYOUT_ADDRESS, RESULT_BASE};
use gerdt_vm::{assembler::*, layout::*, *};
use rand::seq::IndexedRandom;

use crate::fixtures::*;

/// Encodes a state whose leaves are given by address and fill byte.
fn encode_state(cpu: &Cpu, leaves: &[(u64, u8)]) -> Vec<u8> {
    let leaves: Vec<_> = leaves
        .iter()
        .map(|(address, byte)| ((address / LEAF_BYTES) as u32, [*byte; 256]))
        .collect();
    borsh::to_vec(&(1u32, cpu, leaves)).unwrap()
}

#[test]
fn an_imported_state_has_the_same_hash_and_outcome_at_every_step() {
    let code = create_sample_code();
    let mut source = create_machine(&code);
    let mut destination = source.clone();
    let expected = check_all_steps(&mut destination);
    for step_count in 0..=code.len() as u64 {
        source.run_until(step_count);
        destination.import_state(&source.export_state()).unwrap();
        assert_eq!(destination.compute_hash(), source.compute_hash(), "step {step_count}");
        assert_eq!(check_all_steps(&mut destination), expected);
    }
}

#[test]
fn export_omits_zero_and_read_only_leaves() {
    let mut machine = create_machine(&create_sample_code());
    machine.run_until(u64::MAX);
    let bytes = machine.export_state();
    assert_eq!(bytes.capacity(), bytes.len());
    let leaves = import_state(&bytes, machine.get_cpu()).unwrap().leaves;
    let addresses: Vec<u64> = leaves.into_iter().map(|(address, _)| address).collect();
    let last_page = RAM_END - PAGE_BYTES;
    assert_eq!(
        addresses,
        [RAM_START + 256, RAM_START + 512, last_page - 256, last_page, RESULT_BASE, PAYOUT_ADDRESS]
    );
}

#[test]
fn the_largest_state_equals_the_size_limit() {
    let mut machine = create_machine(&[0]);
    let cpu = Cpu { status: Status::Trapped(Trap::ExitCode(1)), ..machine.get_cpu().clone() };
    let addresses = cpu.get_writable_ranges().into_iter().flat_map(|range| range.step_by(256));
    let mut bytes =
        encode_state(&cpu, &addresses.map(|address| (address, 0xff)).collect::<Vec<_>>());
    let limit_bytes = compute_max_state_bytes(MachineVersion::V1, MEMORY_BYTES);
    assert_eq!(machine.import_state(&bytes), Ok(()));
    bytes.push(0);
    assert_eq!(
        machine.import_state(&bytes),
        Err(StateError::TooLarge { size_bytes: limit_bytes + 1, limit_bytes })
    );
}

#[test]
fn invalid_states_are_refused_and_change_nothing() {
    let mut machine = create_machine(&[0]);
    let (cpu, hash) = (machine.get_cpu().clone(), machine.compute_hash());
    for address in [
        0,
        RAM_START - 256,
        RAM_END,
        OUTPUT_END,
        INPUT_BASE,
        DATA_BASE,
        ADDRESS_SPACE_BYTES + RAM_START,
    ] {
        assert_eq!(
            machine.import_state(&encode_state(&cpu, &[(address, 1)])),
            Err(StateError::InvalidLeaf(address))
        );
    }
    for leaves in [
        &[(RAM_START, 0)][..],
        &[(RAM_START, 1), (RAM_START, 1)],
        &[(RESULT_BASE, 1), (RAM_START, 1)],
    ] {
        assert_eq!(
            machine.import_state(&encode_state(&cpu, leaves)),
            Err(StateError::InvalidLeaf(RAM_START))
        );
    }
    for cpu in [
        Cpu { step_limit: u64::MAX, ..cpu.clone() },
        Cpu { code_end: 0, ..cpu.clone() },
        Cpu { ram_end: u64::MAX, ..cpu.clone() },
    ] {
        assert!(matches!(
            machine.import_state(&encode_state(&cpu, &[])),
            Err(StateError::WrongLimits { .. })
        ));
    }
    for bytes in [vec![], vec![1, 0, 0, 0, 9], [encode_state(&cpu, &[]), vec![0]].concat()] {
        assert!(matches!(machine.import_state(&bytes), Err(StateError::Malformed(_))));
    }
    assert_eq!(machine.import_state(&[2, 0, 0, 0]), Err(StateError::UnsupportedVersion(2)));
    assert_eq!(machine.compute_hash(), hash);
}

#[test]
fn fabricated_states_run_to_a_defined_outcome() {
    let mut machine = create_machine(&exit_program(0));
    let cpu = machine.get_cpu().clone();
    for (cpu, output_byte, expected) in [
        (Cpu { step_count: u64::MAX, ..cpu.clone() }, None, (Status::StepLimit, u64::MAX)),
        (Cpu { pc: u64::MAX - 3, ..cpu.clone() }, None, (Status::Trapped(Trap::FetchFault), 1)),
        (Cpu { registers: [u64::MAX; 32], ..cpu.clone() }, None, (Status::Halted, 3)),
        (Cpu { status: Status::Halted, ..cpu.clone() }, Some(0xff), (Status::Halted, 0)),
    ] {
        let leaf = output_byte.map(|byte| (PAYOUT_ADDRESS, byte));
        machine.import_state(&encode_state(&cpu, leaf.as_slice())).unwrap();
        let outcome = check_all_steps(&mut machine);
        assert_eq!((outcome.status, outcome.step_count), expected);
        assert_eq!(outcome.result_root, compute_result_root(&machine.read_result()));
    }
}

#[test]
fn fuzzed_states_are_refused_or_canonical_and_executable() {
    let mut machine = create_machine(&create_sample_code());
    let originals = [0, 20, 38, u64::MAX].map(|step_count| {
        machine.run_until(step_count);
        (machine.export_state(), machine.compute_hash())
    });
    let mut accepted_count = 0;
    run_seeds(10_000, |rng| {
        let (original, hash) = originals.choose(rng).unwrap();
        let prefix_bytes = *[32, 320, usize::MAX].choose(rng).unwrap();
        let bytes = mutate_bytes(rng, original, prefix_bytes);
        if machine.import_state(&bytes).is_ok() {
            accepted_count += 1;
            assert_eq!(machine.export_state(), bytes);
            assert_eq!(machine.compute_hash() == *hash, bytes == *original);
            check_step(&mut machine);
        }
    });
    assert!(accepted_count > 1000, "{accepted_count}");
}
