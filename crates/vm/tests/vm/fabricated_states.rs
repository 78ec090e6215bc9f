//! The step function is total on states that no execution reaches (C2).

use gerdt_vm::layout::v1::{OUTPUT_END, RESULT_BASE};
use gerdt_vm::merkle::{Page, ROOT_LEVEL, hash_leaf, hash_node};
use gerdt_vm::{assembler::*, layout::*, *};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::fixtures::*;

/// A memory in which every aligned word has one value, so that any pc fetches the same instruction.
struct UniformMemory {
    page: Page,
    nodes: Vec<Hash>,
}

impl UniformMemory {
    fn new(word: u32) -> Self {
        let page: Page = std::array::from_fn(|offset| word.to_le_bytes()[offset % 4]);
        let leaf_hash = hash_leaf(page.first_chunk().unwrap());
        let nodes = std::iter::successors(Some(leaf_hash), |child| Some(hash_node(child, child)));
        Self { page, nodes: nodes.take(ROOT_LEVEL as usize + 1).collect() }
    }
}

impl MemoryTree for UniformMemory {
    fn get_page(&self, page_index: u64) -> &Page {
        assert!(page_index < ADDRESS_SPACE_BYTES / PAGE_BYTES);
        &self.page
    }

    fn get_node(&self, level: u32, _index: u64) -> Hash {
        self.nodes[level as usize]
    }
}

fn generate_cpu(rng: &mut ChaCha8Rng) -> Cpu {
    let boundaries = [PROGRAM_BASE, RESULT_BASE, OUTPUT_END, MAX_IMAGE_END, ADDRESS_SPACE_BYTES, 0];
    let mut generate_value = || match rng.random_range(0..4) {
        0 => *EDGE_VALUES.choose(rng).unwrap(),
        1 => *[0, EXIT_SYSCALL, rng.random()].choose(rng).unwrap(),
        2 => *boundaries.choose(rng).unwrap(),
        _ => boundaries.choose(rng).unwrap().wrapping_add_signed(rng.random_range(-8..8)),
    };
    let [step_count, pc, step_limit, code_end, ram_end] = std::array::from_fn(|_| generate_value());
    let [registers, float_registers] = [(); 2].map(|()| std::array::from_fn(|_| generate_value()));
    let (reservation, return_pc) = (generate_value(), generate_value());
    let file_ends = FileEnds { input_end: generate_value(), data_end: generate_value() };
    let (fcsr, file_ends) = (rng.random(), rng.random_bool(0.5).then_some(file_ends));
    let is_version_4 = file_ends.is_some() && rng.random();
    let extension = Extension {
        runs_routine: false,
        float_registers,
        fcsr,
        reservation,
        return_pc,
        file_ends,
        is_version_4,
        is_version_5: is_version_4 && rng.random(),
        dataset: None,
    };
    let extension = rng.random_bool(0.5).then_some(extension);
    Cpu {
        status: Status::Running,
        step_count,
        pc,
        registers,
        step_limit,
        code_end,
        ram_end,
        extension,
    }
}

#[test]
fn every_running_state_has_a_witness_and_a_different_successor() {
    let mut cases_by_proof_count = [0; 4];
    run_seeds(150_000, |rng| {
        let cpu = generate_cpu(rng);
        let words = [
            ld(A0, A1, 0),
            sd(A0, A1, 0),
            jalr(RA, A1, -1),
            jal(RA, -1 << 20),
            ecall(),
            rng.random::<u32>() | 3,
            rng.random(),
        ];
        let memory = UniformMemory::new(*words.choose(rng).unwrap());
        let (pre_state, witness) = (
            compute_state_hash(&cpu, &memory),
            create_witness(&cpu, &memory, &Default::default()).unwrap(),
        );
        assert_ne!(verify_step(&pre_state, &witness).unwrap(), pre_state);
        let Witness::Running { proofs, .. } = witness else { panic!("{witness:?}") };
        cases_by_proof_count[proofs.len().min(3)] += 1;
    });
    assert!(
        cases_by_proof_count.iter().all(|case_count| *case_count > 20),
        "{cases_by_proof_count:?}"
    );
}

#[test]
fn running_and_terminal_preimages_cannot_be_exchanged() {
    let mut machine = create_machine(&[ebreak()]);
    let Witness::Running { memory_root, .. } = check_step(&mut machine) else { panic!() };
    let state = machine.get_terminal_state().unwrap();
    let witness =
        Witness::Running { cpu: machine.get_cpu().clone().into(), memory_root, proofs: vec![] };
    assert_eq!(
        verify_step(&state.machine_hash, &witness),
        Err(WitnessError::WrongStatus(state.status))
    );

    let state = TerminalState { status: Status::Running, ..state };
    assert_eq!(state.get_outcome(), Err(OutcomeError::NotTerminal));
    let result = verify_step(&state.compute_hash(), &Witness::Terminal(state));
    assert_eq!(result, Err(WitnessError::WrongStatus(Status::Running)));
}

#[test]
fn impossible_terminal_states_have_no_outcome_but_map_to_themselves() {
    for (status, payout, result_bytes, expected) in [
        (
            Status::Halted,
            1,
            MAX_RESULT_BYTES + 1,
            OutcomeError::ResultTooLarge(MAX_RESULT_BYTES + 1),
        ),
        (Status::StepLimit, 1, 0, OutcomeError::FailedWithOutput { payout: 1, result_bytes: 0 }),
        (
            Status::Trapped(Trap::ExitCode(0)),
            0,
            1,
            OutcomeError::FailedWithOutput { payout: 0, result_bytes: 1 },
        ),
    ] {
        let (result_root, machine_hash) = (Hash([0; 32]), Hash([0xff; 32]));
        let state = TerminalState {
            status,
            step_count: u64::MAX,
            payout,
            result_root,
            result_bytes,
            machine_hash,
        };
        assert_eq!(state.get_outcome(), Err(expected));
        let hash = state.compute_hash();
        assert_eq!(verify_step(&hash, &Witness::Terminal(state)), Ok(hash));
    }
}
