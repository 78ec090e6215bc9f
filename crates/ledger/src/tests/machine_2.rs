//! Machine version 2 on the ledger: its admission, and disputes about its instructions.

use super::games::assert_lie_loses;
use super::support::*;
use gerdt_fuzz::riscv::{
    convert_to_float_access, encode_csr, generate_operands, list_atomic_words, list_csr_words,
    list_float_access_words, list_float_words,
};
use gerdt_types::*;
use gerdt_vm::assembler::*;
use gerdt_vm::layout::PROGRAM_BASE;
use gerdt_vm::{Status, TerminalState, Trap};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn start_job(code: &[u32]) -> (TestChain, History) {
    let elf = build_extended_elf(code, &[0x80; 512]);
    let spec = JobSpec { memory_bytes: 4096, ..create_job_spec(0, hash_program(&elf), 20_000) };
    TestChain::with_spec(create_genesis(0), &elf, spec, &[])
}

/// Disputes each step of `body` after `setup`, as defender and as challenger.
fn dispute_steps(setup: &[u32], body: &[u32]) {
    let (chain, truth) = start_job(&[setup, body].concat());
    let start_pc = PROGRAM_BASE + 4 * setup.len() as u64;
    let get_pc = |step| truth.get_witness(step).and_then(|witness| witness.get_pc());
    let steps = (0..truth.get_step_count()).filter(|&step| get_pc(step) >= Some(start_pc));
    let steps = Vec::from_iter(steps.chain([truth.get_step_count() - 1]));
    assert!(steps.len() > body.len());
    for step in steps {
        assert_lie_loses(
            &chain,
            &truth,
            &truth.forge_run(step + 1, truth.get_step_count(), 0),
            step,
        );
    }
}

#[test]
fn every_instruction_of_the_extensions_is_disputed_with_edge_operands() {
    let words =
        [list_float_words(), list_atomic_words(), list_csr_words(), list_float_access_words()]
            .concat();
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    // Neighboring words have the same format, and so share their operands.
    for words in words.chunks(6) {
        // Offset 255 straddles two Merkle leaves.
        let mut setup = load_immediate(A4, get_data_address(1) + 255);
        for (register, value) in [A1, A2, A3].into_iter().zip(generate_operands(rng, words[0])) {
            setup.extend(load_immediate(register, value));
            setup.extend([sd(register, A4, 0), convert_to_float_access(ld(register, A4, 0))]);
        }
        setup.push(encode_csr(5, ZERO, 2, rng.random_range(0..5)));
        dispute_steps(&setup, &[words, &[ebreak()]].concat());
    }
}

#[test]
fn compressed_instructions_system_calls_and_new_traps_are_disputed() {
    // With a0 pointing to RAM: c.fld, c.fsd, c.lw, c.sd, c.addi16sp, c.fsdsp, c.ldsp, c.addi4spn, c.lui,
    // c.srai, c.subw, c.beqz, c.j and c.ebreak.
    let parcels: [u32; 14] = [
        0x2100, 0xa100, 0x410c, 0xe10c, 0x717d, 0xa022, 0x6582, 0x002c, 0x65fd, 0x8585, 0x9d89,
        0xc189, 0xa009, 0x9002,
    ];
    let words = Vec::from_iter(parcels.chunks(2).map(|pair| pair[0] | pair[1] << 16));
    dispute_steps(&load_immediate(A0, get_data_address(1)), &words);
    dispute_steps(&[], &exit_program(0));
    dispute_steps(&[addi(A7, ZERO, 2047)], &[ecall()]);
    dispute_steps(&load_immediate(SP, 1 << 30), &[sd(ZERO, SP, 0)]);
    dispute_steps(&[encode_csr(5, ZERO, 2, 5)], &list_float_words()[5..6]);
}

#[test]
fn protocol_version_3_admits_nothing_of_machine_version_2() {
    let genesis = Genesis { protocol_version: 3, ..create_genesis(0) };
    let (mut chain, truth) = TestChain::with_job(genesis, &create_program(300), &[]);
    let (_, extended_truth) = start_job(&[ebreak()]);
    let witness = Box::new(extended_truth.get_witness(0).unwrap().clone());
    let trace = chain.create_trace(&truth);
    let create_altered_claim =
        |terminal_state| create_claim(JOB, &Trace { terminal_state, ..trace.clone() });
    let failure = TerminalState { payout: 0, ..trace.terminal_state.clone() };
    let game = Game { defender: 0, interval: Interval { start: 0, end: 1 } };
    for action in [
        Action::Prove { job: JOB, game, witness },
        create_altered_claim(TerminalState {
            status: Status::Trapped(Trap::StackOverflow),
            ..failure
        }),
        create_altered_claim(TerminalState { result_bytes: (4 << 20) + 1, ..failure }),
    ] {
        chain.assert_refused(EXECUTOR, action, Refusal::InactiveProtocol { version: 4 });
    }
    let spec = BatchSpec { machine_version: 2, ..create_batch_spec("other", &[], &[]) };
    let refusal = Refusal::WrongMachineVersion { expected: 1, actual: 2 };
    chain.assert_refused(SUBMITTER, Action::CreateBatch(spec), refusal);
}
