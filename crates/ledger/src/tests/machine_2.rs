//! Machine versions 2 and 3 on the ledger: their admission, and disputes about their instructions.

use super::games::assert_lie_loses;
use super::support::*;
use gerdt_fuzz::riscv::{
    convert_to_float_access, encode_csr, generate_operands, list_atomic_words, list_csr_words,
    list_float_access_words, list_float_words,
};
use gerdt_types::*;
use gerdt_vm::assembler::*;
use gerdt_vm::layout::{DATA_BASE, INPUT_BASE, PROGRAM_BASE, v2::PAYOUT_ADDRESS};
use gerdt_vm::{MachineVersion, Status, TerminalState};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn create_job(code: &[u32]) -> (Vec<u8>, JobSpec) {
    let elf = build_extended_elf(code, &[0x80; 512]);
    let spec = JobSpec { memory_bytes: 4096, ..create_job_spec(0, hash_program(&elf), 20_000) };
    (elf, spec)
}

fn create_batch(spec: &JobSpec, machine_version: u32) -> Action {
    let jobs = std::slice::from_ref(spec);
    Action::CreateBatch(BatchSpec { machine_version, ..create_batch_spec("batch", jobs, &[]) })
}

fn create_executor(machine_version: u32) -> Action {
    Action::RegisterWorker(Registration::new(Role::Executor, 1, 1, machine_version))
}

fn start_job(code: &[u32], version: MachineVersion) -> (TestChain, History) {
    let ((elf, spec), mut chain) = (create_job(code), TestChain::new(create_genesis(0)));
    let history = History::execute_on_version(&elf, &spec, version);
    for _ in 1..version as u32 {
        chain.apply_action(SUBMITTER, create_upload(&elf));
    }
    chain.apply_action(EXECUTOR, create_executor(version as u32));
    chain.apply_action(SUBMITTER, create_batch(&spec, version as u32));
    chain.apply_action(SUBMITTER, Action::AddJobs { batch: 0, first_index: 0, jobs: vec![spec] });
    chain.advance_blocks(1);
    (chain, history)
}

/// Disputes each step of `body` after `setup`, as defender and as challenger.
fn dispute_steps(setup: &[u32], body: &[u32]) {
    for version in [MachineVersion::V2, MachineVersion::V3] {
        dispute_steps_on_version(setup, body, version);
    }
}

fn dispute_steps_on_version(setup: &[u32], body: &[u32], version: MachineVersion) {
    let (chain, truth) = start_job(&[setup, body].concat(), version);
    let start_pc = PROGRAM_BASE + 4 * setup.len() as u64;
    let get_pc = |step| truth.get_witness(step).and_then(|witness| witness.get_pc());
    let steps = (0..truth.get_step_count()).filter(|&step| get_pc(step) >= Some(start_pc));
    let steps = Vec::from_iter(steps.chain([0, truth.get_step_count() - 1]));
    assert!(steps.len() > body.len() + 1);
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
    for address in [INPUT_BASE, DATA_BASE, DATA_BASE - 8] {
        dispute_steps(&load_immediate(A0, address), &[ld(A1, A0, 0)]);
    }
    dispute_steps(&[], &exit_program(0));
    dispute_steps(&[addi(A7, ZERO, 2047)], &[ecall()]);
    dispute_steps(&load_immediate(SP, 1 << 30), &[sd(ZERO, SP, 0)]);
    dispute_steps(&[encode_csr(5, ZERO, 2, 5)], &list_float_words()[5..6]);
}

#[test]
fn a_program_runs_on_machine_version_3_once_it_is_prepared() {
    let (elf, spec) = create_job(&[ebreak()]);
    let mut chain = TestChain::new(create_genesis(0));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    let record = chain.get_row::<tables::Programs>(&spec.program);
    chain.apply_action(SUBMITTER, create_batch(&spec, 3));
    let add_jobs = Action::AddJobs { batch: 0, first_index: 0, jobs: vec![spec.clone()] };
    chain.assert_refused(SUBMITTER, add_jobs.clone(), Refusal::UnknownProgram(spec.program));
    let create_chunk = |length| Action::UploadProgram {
        program: spec.program,
        chunk_index: 0,
        chunk_count: 1,
        bytes: vec![0; length],
    };
    // A chunk must pay for the whole program, and its bytes replace nothing.
    chain.assert_refused(SUBMITTER, create_chunk(elf.len() - 1), Refusal::Duplicate);
    chain.apply_action(SUBMITTER, create_chunk(elf.len()));
    chain.assert_refused(SUBMITTER, create_upload(&elf), Refusal::Duplicate);
    chain.apply_action(SUBMITTER, add_jobs);
    assert_eq!(chain.get_row::<tables::Programs>(&spec.program), record);
    assert_eq!(chain.get_row::<tables::ProgramChunks>(&(spec.program, record.uploader, 0)), elf);
    let expected = gerdt_vm::Program::from_elf(&elf).unwrap().get_commitment();
    assert_eq!(chain.get_row::<tables::Machine3Programs>(&spec.program), expected);
}

#[test]
fn the_largest_32_bit_payout_settles() {
    let code = [
        load_immediate(A1, i32::MAX as u64),
        load_immediate(A0, PAYOUT_ADDRESS),
        vec![sd(A1, A0, 0)],
        exit_program(0),
    ];
    let (chain, truth) = start_job(&code.concat(), MachineVersion::V3);
    let outcome = chain.create_trace(&truth).terminal_state.get_outcome().unwrap();
    assert_eq!(
        settle_outcome(&outcome, Amount(u64::MAX)),
        (JobStatus::Final, Amount(i32::MAX as u64))
    );
}

#[test]
fn a_watcher_that_runs_a_job_of_version_3_on_version_2_risks_no_bond() {
    let (mut chain, truth) = start_job(&[ebreak()], MachineVersion::V3);
    chain.apply_action(EXECUTOR, create_claim(JOB, &chain.create_trace(&truth)));
    let outdated_trace = chain.create_trace(&start_job(&[ebreak()], MachineVersion::V2).1);
    let reason = "it is not of machine version 3, on which the job runs; upgrade gerdt".into();
    chain.assert_refused(
        get_sybil(0),
        create_claim(JOB, &outdated_trace),
        Refusal::InvalidTrace { reason },
    );
}

#[test]
fn a_watcher_of_version_2_can_challenge_a_job_of_version_3() {
    let alterations: [fn(&mut TerminalState); 3] = [
        |state| state.payout += 1,
        |state| state.result_root.0[0] ^= 1,
        |state| state.status = Status::StepLimit,
    ];
    for alter_state in alterations {
        let (mut chain, truth) = start_job(&exit_program(0), MachineVersion::V3);
        let (mut false_trace, terms) = (chain.create_trace(&truth), chain.get_terms());
        alter_state(&mut false_trace.terminal_state);
        chain.apply_action(EXECUTOR, create_claim(JOB, &false_trace));
        let outdated_trace = chain.create_trace(&start_job(&exit_program(0), MachineVersion::V2).1);
        chain.apply_action(WATCHER, create_claim(JOB, &outdated_trace));
        chain.assert_refused(WATCHER, create_claim(JOB, &outdated_trace), Refusal::Duplicate);
        chain.advance_blocks(1000);
        assert_eq!(chain.list_replay_targets(), [ReplayTarget::Job]);
        chain.serve_replays(&truth);
        chain.assert_settles_to(&truth);
        assert_eq!(chain.list_eliminations(), [Some(Evidence::JobReplay)]);
        let account = chain.get_account(WATCHER);
        assert_eq!(account.slashed, Amount::ZERO);
        // The transaction also pays 0.01 for its size.
        let price = chain.genesis.parameters.min_bond + Amount(2 * terms.replay_share.0);
        assert_eq!(account.fees_paid, price + Amount(1));
    }
}

/// The load from an absent data file yields zero on version 2, and traps on version 3.
#[test]
#[should_panic(expected = "known issue old-watcher-misses-version-2-result")]
fn a_watcher_of_version_2_stops_a_lie_that_equals_its_own_result() {
    let code = [load_immediate(A0, DATA_BASE), vec![ld(A1, A0, 0)], exit_program(0)].concat();
    let (mut chain, truth) = start_job(&code, MachineVersion::V3);
    let true_state = chain.create_trace(&truth).terminal_state;
    let outdated_trace = chain.create_trace(&start_job(&code, MachineVersion::V2).1);
    assert!(true_state.status != Status::Halted);
    assert_eq!(outdated_trace.terminal_state.status, Status::Halted);
    let mut false_trace = outdated_trace.clone();
    false_trace.terminal_state.machine_hash = true_state.machine_hash;
    chain.apply_action(EXECUTOR, create_claim(JOB, &false_trace));
    _ = chain.submit_action(WATCHER, create_claim(JOB, &outdated_trace));
    chain.advance_blocks(1000);
    chain.serve_replays(&truth);
    let (actual, expected) = (chain.wait_for_settlement().outcome, true_state.get_outcome());
    assert_eq!(actual, expected.unwrap(), "known issue old-watcher-misses-version-2-result");
}

/// The first claim has the right outcome, and the second one the right checkpoints.
#[test]
fn a_certificate_does_not_refute_the_challenge_of_a_watcher_of_version_2() {
    let code = [vec![addi(A1, A1, 1); 3000], exit_program(0)].concat();
    let (mut chain, truth) = start_job(&code, MachineVersion::V3);
    let [mut decoy_trace, mut false_trace] = [(); 2].map(|()| chain.create_trace(&truth));
    decoy_trace.checkpoints[0].0[0] ^= 1;
    false_trace.terminal_state.payout += 1;
    chain.apply_action(EXECUTOR, create_claim(JOB, &decoy_trace));
    chain.apply_action(SUBMITTER, create_claim(JOB, &false_trace));
    chain.advance_blocks(chain.get_terms().game_blocks + 1);
    assert!(matches!(chain.list_replay_targets()[..], [ReplayTarget::Segment { .. }]));
    chain.serve_replays(&truth);
    chain.advance_blocks(1);
    assert_eq!(chain.get_job_state(JOB).get_leading_digest(), Some(false_trace.compute_digest()));
    let outdated_trace = chain.create_trace(&start_job(&code, MachineVersion::V2).1);
    chain.apply_action(WATCHER, create_claim(JOB, &outdated_trace));
    chain.serve_replays(&truth);
    chain.assert_settles_to(&truth);
}
