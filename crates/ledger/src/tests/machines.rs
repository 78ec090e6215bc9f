//! Machine versions on the ledger: their admission, and disputes about their instructions.

use super::games::assert_lie_loses;
use super::support::*;
use gerdt_fuzz::riscv::{
    convert_to_float_access, encode_csr, generate_operands, list_atomic_words, list_csr_words,
    list_float_access_words, list_float_words,
};
use gerdt_types::*;
use gerdt_vm::assembler::*;
use gerdt_vm::layout::{DATA_BASE, INPUT_BASE, PROGRAM_BASE, v2::PAYOUT_ADDRESS};
use gerdt_vm::{Declarations, MACHINE_VERSION, MachineVersion, Program, Status, Violation};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn create_job(model: &[u8]) -> JobSpec {
    JobSpec { memory_bytes: 4096, ..create_job_spec(0, hash_program(model), 20_000) }
}

fn create_elf(code: &[u32]) -> Vec<u8> {
    build_extended_elf(code, &[0x80; 512])
}

fn create_batch(spec: &JobSpec, machine_version: u32) -> Action {
    let jobs = std::slice::from_ref(spec);
    Action::CreateBatch(BatchSpec { machine_version, ..create_batch_spec("batch", jobs, &[]) })
}

fn create_executor(machine_version: u32) -> Action {
    Action::RegisterWorker(Registration::new(Role::Executor, 1, 1, machine_version))
}

/// Leases a job of `model`. For a `version` below 4, the rows are those that the migration writes.
fn start_job(model: &[u8], version: MachineVersion) -> (TestChain, History) {
    let (spec, mut chain) = (create_job(model), TestChain::new(create_genesis(0)));
    let history = History::execute_on_version(model, &spec, version);
    chain.apply_action(SUBMITTER, create_upload(model));
    chain.apply_action(EXECUTOR, create_executor(MACHINE_VERSION));
    chain.apply_action(SUBMITTER, create_batch(&spec, version.max(MachineVersion::V4) as u32));
    if version < MachineVersion::V4 {
        let mut batch = chain.get_row::<tables::Batches>(&0);
        batch.spec.machine_version = version as u32;
        let mut ledger =
            crate::ledger::Ledger::new(&chain.genesis, &chain.state, chain.height).unwrap();
        ledger.put_row::<tables::Batches>(&0, &batch);
        let commitment = Program::compute_commitment(model, version).unwrap();
        ledger.put_row::<tables::RetiredCommitments>(&(spec.program, version as u32), &commitment);
        let changes = ledger.into_changes();
        commit_changes(&mut chain.state, changes);
    }
    chain.apply_action(SUBMITTER, Action::AddJobs { batch: 0, first_index: 0, jobs: vec![spec] });
    chain.advance_blocks(1);
    (chain, history)
}

/// Disputes each step of `body` after `setup`, as defender and as challenger.
fn dispute_steps(setup: &[u32], body: &[u32]) {
    let elf = create_elf(&[setup, body].concat());
    for version in [MachineVersion::V2, MachineVersion::V3] {
        dispute_steps_on_version(&elf, setup, version, body.len());
    }
    let declarations = Declarations { handles_nans: true, ..Declarations::default() };
    for version in [MachineVersion::V4, MachineVersion::V5] {
        dispute_steps_on_version(&declarations.encode_model(&elf), setup, version, body.len());
    }
}

fn dispute_steps_on_version(
    model: &[u8],
    setup: &[u32],
    version: MachineVersion,
    min_step_count: usize,
) {
    let (chain, truth) = start_job(model, version);
    let start_pc = PROGRAM_BASE + 4 * setup.len() as u64;
    let get_pc = |step| truth.get_witness(step).and_then(|witness| witness.get_pc());
    let steps = (0..truth.get_step_count()).filter(|&step| get_pc(step) >= Some(start_pc));
    let steps = Vec::from_iter(steps.chain([0, truth.get_step_count() - 1]));
    assert!(steps.len() > min_step_count + 1);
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
fn the_step_that_breaks_a_rule_is_disputed() {
    // fdiv.d ft0, ft0, ft0
    for (word, violation) in
        [(0x1a00_7053, Violation::Nan), (div(A0, A0, ZERO), Violation::DivisionByZero)]
    {
        let elf = create_elf(&[word]);
        dispute_steps_on_version(&elf, &[], MachineVersion::V4, 1);
        let (chain, truth) = start_job(&elf, MachineVersion::V4);
        assert_eq!(
            chain.create_trace(&truth).terminal_state.status,
            Status::Trapped(violation.to_trap())
        );
    }
}

#[test]
fn a_new_batch_cannot_choose_a_retired_machine() {
    let elf = create_elf(&[ebreak()]);
    let (spec, mut chain) = (create_job(&elf), TestChain::new(create_genesis(0)));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.assert_refused(SUBMITTER, create_upload(&elf), Refusal::Duplicate);
    for actual in [0, 2, 3, MACHINE_VERSION + 1] {
        let refusal = Refusal::WrongMachineVersion { expected: MACHINE_VERSION, actual };
        chain.assert_refused(SUBMITTER, create_batch(&spec, actual), refusal);
    }
    chain.apply_action(SUBMITTER, create_batch(&spec, 1));
    let refusal = Refusal::UnknownProgram(spec.program);
    chain.assert_refused(
        SUBMITTER,
        Action::AddJobs { batch: 0, first_index: 0, jobs: vec![spec] },
        refusal,
    );
}

#[test]
fn the_largest_32_bit_payout_settles() {
    let code = [
        load_immediate(A1, i32::MAX as u64),
        load_immediate(A0, PAYOUT_ADDRESS),
        vec![sd(A1, A0, 0)],
        exit_program(0),
    ];
    let (chain, truth) = start_job(&create_elf(&code.concat()), MachineVersion::V4);
    let outcome = chain.create_trace(&truth).terminal_state.get_outcome().unwrap();
    assert_eq!(
        settle_outcome(&outcome, Amount(u64::MAX)),
        (JobStatus::Final, Amount(i32::MAX as u64))
    );
}

#[test]
fn machine_5_starts_with_protocol_7_and_runs_the_programs_from_before() {
    let mut chain = TestChain::new(Genesis { protocol_version: 6, ..create_genesis(1) });
    let models = Vec::from_iter((0..9).map(|index| create_elf(&[addi(A0, A0, index), ebreak()])));
    models.iter().for_each(|model| _ = chain.apply_action(SUBMITTER, create_upload(model)));
    let (spec, programs) = (create_job(&models[0]), chain.list_rows::<Programs>(&()));
    let truth = History::execute_on_version(&models[0], &spec, MachineVersion::V5);
    let refutation = create_refutation(
        game::MoveKey { job: JOB, claim: 0, opponent: 1 },
        EXECUTOR,
        truth.create_assertion(0),
        truth.get_witness(0).unwrap(),
    );
    for action in [create_batch(&spec, 5), create_executor(5), refutation] {
        let refusal = Refusal::WrongMachineVersion { expected: 4, actual: 5 };
        chain.assert_refused(SUBMITTER, action, refusal);
    }

    chain.activate_protocol(7);
    chain.advance_blocks(3);
    assert_eq!(chain.list_rows::<Programs>(&()), programs);
    for model in &models {
        let expected = Program::compute_commitment(model, MachineVersion::V5).unwrap();
        assert_eq!(chain.get_row::<RetiredCommitments>(&(hash_program(model), 5)), expected);
    }
    chain.apply_action(get_sybil(0), create_executor(4));
    chain.apply_action(SUBMITTER, create_batch(&spec, 5));
    chain.apply_action(SUBMITTER, Action::AddJobs { batch: 0, first_index: 0, jobs: vec![spec] });
    chain.advance_blocks(1);
    assert_eq!(chain.list_tasks(get_sybil(0)), [], "a worker of release 0.6.0 has a lease");
    chain.apply_action(EXECUTOR, create_executor(5));
    chain.advance_blocks(1);
    assert_lie_loses(&chain, &truth, &truth.forge_run(1, truth.get_step_count(), 0), 0);
}

/// That release would run the batch on machine 4, and its `gerdt watch` would challenge honest claims.
#[test]
fn release_0_6_0_cannot_decode_a_batch_of_machine_5() {
    type OldBatch =
        (AccountId, BatchSpec, Height, [u32; 2], [Amount; 2], u32, Option<Termination>, bool);
    for (version, is_decodable) in [(MachineVersion::V4, true), (MachineVersion::V5, false)] {
        let (chain, _) = start_job(&create_elf(&[ebreak()]), version);
        let row = &chain.state[&Batches::encode_key(&0)];
        assert_eq!(decode::<OldBatch>(row).is_ok(), is_decodable);
        assert_eq!(&encode(&chain.get_row::<Batches>(&0)), row);
    }
}
