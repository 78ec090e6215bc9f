//! Witnesses are complete, and no altered witness is accepted (D3).

use gerdt_vm::{assembler::*, layout::*, *};
use rand::seq::IndexedRandom;

use crate::fixtures::*;
use crate::opcode_programs::generate_programs;

/// Returns the pre-state and witness of every step of a short program, and of its terminal state.
fn create_witnesses() -> Vec<(Hash, Witness)> {
    let code =
        [vec![sd(SP, SP, -257), ld(A1, SP, -257)], store_payout(A1), exit_program(0)].concat();
    let mut machine = create_machine(&code);
    (0..=code.len()).map(|_| (machine.compute_hash(), check_step(&mut machine))).collect()
}

fn is_accepted(pre_state: &Hash, bytes: &[u8]) -> bool {
    borsh::from_slice(bytes).is_ok_and(|witness: Witness| {
        // A dashboard disassembles witnesses without verifying them.
        assert_ne!(
            witness.get_instruction().map(|instruction| instruction.to_string()),
            Some(String::new())
        );
        verify_step(pre_state, &witness).is_ok()
    })
}

#[test]
fn witnesses_equal_full_execution_for_every_opcode() {
    for (mnemonic, elf) in generate_programs() {
        let outcome = check_all_steps(&mut load_machine(&elf, &create_config()));
        assert_eq!(outcome.status, Status::Trapped(Trap::UnsupportedSyscall), "{mnemonic}");
    }
}

#[test]
fn every_altered_bit_is_refused() {
    for (pre_state, witness) in create_witnesses() {
        let mut bytes = borsh::to_vec(&witness).unwrap();
        assert!(is_accepted(&pre_state, &bytes));
        for bit_index in 0..8 * bytes.len() {
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!is_accepted(&pre_state, &bytes), "bit {bit_index} of {witness:?}");
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        }
    }
}

#[test]
fn sentinels_at_every_offset_are_refused() {
    for (pre_state, witness) in create_witnesses() {
        let original = borsh::to_vec(&witness).unwrap();
        for sentinel in [Hash([0; 32]), Hash([0xff; 32]), pre_state] {
            assert_eq!(is_accepted(&sentinel, &original), sentinel == pre_state);
            for offset in 0..=original.len() - 32 {
                let mut bytes = original.clone();
                bytes[offset..][..32].copy_from_slice(&sentinel.0);
                assert_eq!(
                    is_accepted(&pre_state, &bytes),
                    bytes == original,
                    "offset {offset} of {witness:?}"
                );
            }
        }
    }
}

#[test]
fn only_the_exact_list_of_valid_proofs_is_accepted() {
    let (pre_state, Witness::Running { cpu, memory_root, proofs }) = create_witnesses().remove(0)
    else {
        panic!()
    };
    let verify_selection = |cpu: &Cpu, indices: &[usize]| {
        let proofs = indices.iter().map(|index| proofs[*index].clone()).collect();
        verify_step(
            &cpu.compute_hash(&memory_root),
            &Witness::Running { cpu: cpu.clone().into(), memory_root, proofs },
        )
    };
    assert_ne!(verify_selection(&cpu, &[0, 1, 2]).unwrap(), pre_state);
    assert_eq!(
        verify_selection(&cpu, &[0, 1, 2, 2]),
        Err(WitnessError::TooManyProofs { count: 4, limit: 3 })
    );
    for indices in [&[][..], &[0], &[0, 1], &[0, 2], &[1, 2], &[0, 2, 1], &[1, 0, 2], &[0, 1, 1]] {
        assert!(
            matches!(verify_selection(&cpu, indices), Err(WitnessError::WrongLeaves { .. })),
            "{indices:?}"
        );
    }
    let cpu_at_lui = Cpu { pc: PROGRAM_BASE + 8, ..*cpu };
    assert!(verify_selection(&cpu_at_lui, &[0]).is_ok());
    assert!(matches!(
        verify_selection(&cpu_at_lui, &[0, 1]),
        Err(WitnessError::WrongLeaves { .. })
    ));
}

#[test]
fn a_leaf_index_outside_the_tree_is_refused() {
    let (pre_state, mut witness) = create_witnesses().remove(0);
    let Witness::Running { proofs, .. } = &mut witness else { panic!() };
    proofs[0].index += ADDRESS_SPACE_BYTES / LEAF_BYTES;
    let expected = WitnessError::InvalidProof(proofs[0].index);
    assert_eq!(verify_step(&pre_state, &witness), Err(expected));
}

#[test]
fn a_witness_of_another_step_is_refused() {
    for pair in create_witnesses().windows(2) {
        let expected = WitnessError::WrongPreState { expected: pair[0].0, actual: pair[1].0 };
        assert_eq!(verify_step(&pair[0].0, &pair[1].1), Err(expected));
    }
}

#[test]
fn fuzzed_witnesses_are_refused() {
    let witnesses = create_witnesses();
    run_seeds(20_000, |rng| {
        let (pre_state, witness) = witnesses.choose(rng).unwrap();
        let original = borsh::to_vec(witness).unwrap();
        let bytes = mutate_bytes(rng, &original, usize::MAX);
        assert_eq!(is_accepted(pre_state, &bytes), bytes == original);
    });
}

#[test]
fn a_witness_shows_its_pc_and_instruction() {
    let format_step = |witness: &Witness| {
        Some(format!("{:x}: {}", witness.get_pc()?, witness.get_instruction()?))
    };
    let witnesses = create_witnesses();
    assert_eq!(format_step(&witnesses[0].1).unwrap(), "10000: sd sp, -257(sp)");
    assert_eq!(format_step(&witnesses[6].1).unwrap(), "10018: ecall");
    assert_eq!(format_step(&witnesses[7].1), None);
}

#[test]
fn witnesses_round_trip_through_json_and_reach_the_size_limit() {
    let witnesses = create_witnesses();
    let json = serde_json::to_string(&witnesses).unwrap();
    assert_eq!(serde_json::from_str::<Vec<(Hash, Witness)>>(&json).unwrap(), witnesses);
    assert_eq!(borsh::object_length(&witnesses[0].1).unwrap() as u64, 3334);
}
