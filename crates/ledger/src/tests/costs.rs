//! The costliest form of each action. `TestChain` compares every transaction with its estimate.

use super::support::{
    EXECUTOR, JOB, SUBMITTER, TestChain, WATCHER, create_genesis, create_job_spec, create_program,
    create_registration, create_shard_claim, create_upload, get_job_id, get_sybil, get_validator,
};
use gerdt_types::Registration;
use gerdt_types::limits::{MAX_ELF_BYTES, MAX_INPUT_BYTES, MAX_VERIFIER_COUNT};
use gerdt_types::tables::{Encodings, Programs, Tasks};
use gerdt_types::{
    Action, Hash, JobSpec, Lane, Refusal, ReplayStatement, ReplayTarget, Role, Trace,
    TraceReference, hash_program, hash_value,
};
use gerdt_vm::assembler::{build_elf, ebreak};
use gerdt_vm::layout::{PAGE_BYTES, PROGRAM_BASE};
use gerdt_vm::{MAX_SEGMENT_COUNT, Program, Status, TerminalState};

const STEP_COUNT: u64 = 64 * MAX_SEGMENT_COUNT;

/// Returns a file of `elf_bytes` whose segments each map all of it, one byte before a page boundary.
fn create_overlapping_elf(segment_count: u64, elf_bytes: u64) -> Vec<u8> {
    let mut elf = build_elf(&[ebreak()], &[])[..64].to_vec();
    elf[24..32].copy_from_slice(&(PROGRAM_BASE + PAGE_BYTES).to_le_bytes());
    elf[56] = segment_count as u8;
    for index in 0..segment_count {
        let address = PROGRAM_BASE + (index << 24) + PAGE_BYTES - 1;
        let flags: u32 = if index == 0 { 5 } else { 4 };
        let extent = [1, address, address, elf_bytes - 1, elf_bytes - 1, 1];
        elf.extend(gerdt_types::encode(&(1u32, flags, extent)));
    }
    elf.resize(elf_bytes as usize, 1);
    elf
}

fn create_long_trace(payout: u64, segment_count: u64) -> Trace {
    let checkpoints = (1..segment_count).map(|index| hash_value("state", &(payout, index)));
    let terminal_state = TerminalState {
        status: Status::Halted,
        step_count: 64 * segment_count,
        payout,
        result_root: Hash([0; 32]),
        result_bytes: 1,
        machine_hash: Hash([0; 32]),
    };
    Trace { checkpoints: checkpoints.collect(), terminal_state }
}

/// Creates a chain on which [`EXECUTOR`] leases `job_count` jobs with the most verifiers.
fn create_leased_jobs(job_count: usize, input_bytes: u64) -> TestChain {
    let (mut chain, elf) =
        (TestChain::new(create_genesis(MAX_VERIFIER_COUNT)), create_program(300));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1024, 1024));
    let create_job = |index| JobSpec {
        input: vec![1; input_bytes as usize],
        ..create_job_spec(index, hash_program(&elf), STEP_COUNT)
    };
    let verifiers = Vec::from_iter((0..MAX_VERIFIER_COUNT).map(get_sybil));
    chain.submit_batch(&Vec::from_iter((0..job_count).map(create_job)), &verifiers);
    chain.advance_blocks(1);
    assert_eq!(chain.list_rows::<Tasks>(&EXECUTOR).len(), job_count);
    chain
}

#[test]
fn an_upload_is_charged_for_every_page_that_its_segments_can_map() {
    let mut chain = TestChain::new(create_genesis(0));
    for (segment_count, elf_bytes) in [(1, 120), (32, 1856), (32, 4100), (32, 127 << 10)] {
        let elf = create_overlapping_elf(segment_count, elf_bytes);
        let page_count = Program::from_elf(&elf).unwrap().get_pages().count() as u64;
        assert!((2 * segment_count..=Program::get_max_page_count(elf_bytes)).contains(&page_count));
        let upload = chain.create_transaction(SUBMITTER, SUBMITTER, create_upload(&elf));
        assert!(chain.estimate_cost_us(&upload, Lane::General) > 10 * page_count);
    }
}

#[test]
fn a_one_byte_chunk_is_charged_for_the_program_that_it_completes() {
    let mut chain = TestChain::new(create_genesis(0));
    let elf = create_overlapping_elf(1, MAX_ELF_BYTES - 2 * PAGE_BYTES);
    let (head, tail) = elf.split_at(elf.len() - 1);
    let chunks = Vec::from_iter(head.chunks(120 << 10).chain([tail]));
    let (program, chunk_count) = (hash_program(&elf), chunks.len() as u32);
    for (chunk_index, bytes) in (0..).zip(chunks) {
        let bytes = bytes.to_vec();
        chain.apply_action(
            SUBMITTER,
            Action::UploadProgram { program, chunk_index, chunk_count, bytes },
        );
    }
    assert_eq!(chain.get_row::<Programs>(&program).length_bytes as usize, elf.len());
}

#[test]
fn a_short_challenge_is_charged_for_the_longest_traces_and_input() {
    let mut chain = create_leased_jobs(1, MAX_INPUT_BYTES);
    let [leading, rival] = [1, 2].map(|payout| create_long_trace(payout, MAX_SEGMENT_COUNT));
    chain.apply_action(EXECUTOR, create_shard_claim(JOB, &leading, 4, 1));
    let claim_digest = |trace: &Trace| Action::Claim {
        job: JOB,
        trace: TraceReference::Digest(trace.compute_digest()),
        shards: None,
    };
    for (account, action, expected_lane) in [
        (get_sybil(0), claim_digest(&leading), Lane::Claim),
        (get_sybil(1), create_shard_claim(JOB, &create_long_trace(3, 1), 4, 1), Lane::Challenge),
        (get_sybil(2), create_shard_claim(JOB, &rival, 4, 1), Lane::Dispute),
        (WATCHER, claim_digest(&rival), Lane::Dispute),
    ] {
        assert_eq!(chain.apply_action(account, action).lane, expected_lane);
    }
}

#[test]
fn a_first_challenge_is_charged_for_the_confirmations_that_it_locks() {
    let mut chain = create_leased_jobs(1, 0);
    let [leading, rival] = [1, 2].map(|payout| create_long_trace(payout, MAX_SEGMENT_COUNT));
    for account in [EXECUTOR].into_iter().chain((0..MAX_VERIFIER_COUNT).map(get_sybil)) {
        chain.apply_action(account, create_shard_claim(JOB, &leading, 4, 1));
    }
    chain.apply_action(WATCHER, create_shard_claim(JOB, &rival, 4, 1));
}

/// Returns the metered time of the refusal of an unfunded claim by the digest of the longest trace.
fn meter_refused_claim(has_certificate: bool) -> u64 {
    let mut chain = create_leased_jobs(1, 0);
    let [leading, rival] = [1, 2].map(|payout| create_long_trace(payout, MAX_SEGMENT_COUNT));
    chain.apply_action(EXECUTOR, create_shard_claim(JOB, &leading, 4, 1));
    chain.apply_action(WATCHER, create_shard_claim(JOB, &rival, 4, 1));
    if has_certificate {
        while chain.list_replay_targets().is_empty() {
            chain.advance_blocks(1);
        }
        let ReplayTarget::Segment { segment_index, start_hash } = chain.list_replay_targets()[0]
        else {
            panic!("the first replay is not of a segment")
        };
        let end_hash = leading.checkpoints[0];
        chain.certify_statement(&ReplayStatement::Segment {
            job: JOB,
            segment_index,
            start_hash,
            end_hash,
        });
        chain.advance_blocks(1);
    }
    let trace = TraceReference::Digest(rival.compute_digest());
    let account = get_sybil(MAX_VERIFIER_COUNT);
    let transaction =
        chain.create_transaction(account, account, Action::Claim { job: JOB, trace, shards: None });
    let (result, _, time_us) = chain.meter_transaction(&transaction);
    match result {
        Err(Refusal::RefutedTrace { .. }) if has_certificate => time_us,
        Err(Refusal::InsufficientFunds { .. }) if !has_certificate => time_us,
        _ => panic!("unexpected result {result:?}"),
    }
}

/// Reading the trace alone takes 66 µs.
const MAX_REFUSAL_US: u64 = 20;

#[test]
fn the_refusal_of_a_claim_on_a_standing_trace_does_not_read_it() {
    let time_us = meter_refused_claim(false);
    assert!(time_us <= MAX_REFUSAL_US, "the refusal took {time_us} µs");
}

#[test]

fn the_refusal_of_a_claim_on_a_refuted_trace_does_not_read_it() {
    let time_us = meter_refused_claim(true);
    assert!(time_us <= MAX_REFUSAL_US, "the refusal took {time_us} µs");
}

#[test]
fn the_last_verifiers_claim_is_charged_for_the_settlement() {
    let mut chain = create_leased_jobs(1, 0);
    let claim = create_shard_claim(JOB, &create_long_trace(1, 1), 4, 1);
    for account in [EXECUTOR].into_iter().chain((1..MAX_VERIFIER_COUNT).map(get_sybil)) {
        chain.apply_action(account, claim.clone());
    }
    while chain.get_job_state(JOB).stage == crate::stage::Stage::Open {
        chain.advance_blocks(1);
    }
    chain.apply_action(get_sybil(0), claim);
    assert!(chain.get_job().settlement.is_some());
}

#[test]
fn the_acknowledgement_that_completes_a_quorum_is_charged_for_its_encodings() {
    const JOB_COUNT: usize = 256;
    let mut chain = create_leased_jobs(JOB_COUNT, 0);
    for index in 0..JOB_COUNT {
        chain.apply_action(
            EXECUTOR,
            create_shard_claim(get_job_id(index), &create_long_trace(1, 1), 4, 1),
        );
    }
    let groups = Vec::from_iter((0..JOB_COUNT as u64 / 64).map(|index| (index, u64::MAX)));
    for index in 0..3 {
        chain.apply_action(
            get_validator(index),
            Action::AcknowledgeShards { generation: 0, groups: groups.clone() },
        );
    }
    let encodings = chain.list_rows::<Encodings>(&());
    assert_eq!(encodings.iter().filter(|row| row.1.dispersed_height.is_some()).count(), JOB_COUNT);
}

#[test]
fn an_encoding_near_its_quorum_raises_the_cost_of_no_other_in_its_group() {
    let mut chain = create_leased_jobs(64, 0);
    for index in 0..64 {
        let claim = create_shard_claim(get_job_id(index), &create_long_trace(1, 1), 4, 1);
        chain.apply_action(EXECUTOR, claim);
    }
    let action = Action::AcknowledgeShards { generation: 0, groups: vec![(0, u64::MAX)] };
    let transaction = chain.create_transaction(get_validator(2), get_validator(2), action.clone());
    let initial_us = chain.estimate_cost_us(&transaction, Lane::General);
    chain.acknowledge_shards(&[0, 1], 1);
    let added_us = chain.estimate_cost_us(&transaction, Lane::General) - initial_us;
    // Two thirds of one encoding's 40 µs.
    assert_eq!(added_us, 27);
    // An acknowledgement that the ledger has already is free, which saves a third of 40 µs.
    let transaction = chain.create_transaction(get_validator(1), get_validator(1), action);
    assert_eq!(initial_us - chain.estimate_cost_us(&transaction, Lane::General), 13);
}

#[test]
fn an_abort_is_charged_for_the_longest_inputs() {
    let action = Action::AbortJobs { batch: 0, first_index: 0, job_count: 1 };
    create_leased_jobs(1, MAX_INPUT_BYTES).apply_action(SUBMITTER, action);
}

/// Adds a job under `protocol_version`, and aborts it under version 5.
#[test]
fn an_abort_is_charged_for_a_queued_job() {
    let mut chain = TestChain::new(create_genesis(0));
    let (elf, input) = (create_program(300), vec![1; MAX_INPUT_BYTES as usize]);
    chain.apply_action(SUBMITTER, create_upload(&elf));
    let job = JobSpec { input, ..create_job_spec(0, hash_program(&elf), STEP_COUNT) };
    chain.submit_batch(&[job], &[]);
    chain.advance_blocks(1);

    let action = Action::AbortJobs { batch: 0, first_index: 0, job_count: 1 };
    let transaction = chain.create_transaction(SUBMITTER, SUBMITTER, action);
    let (result, _, actual_us) = chain.meter_transaction(&transaction);
    let expected_us = chain.estimate_cost_us(&transaction, result.unwrap().lane);
    assert!(actual_us <= expected_us, "{actual_us} µs exceed {expected_us} µs");
}

#[test]
fn a_return_is_charged_for_the_most_verifiers() {
    let action = super::support::create_return(&[JOB]);
    create_leased_jobs(1, MAX_INPUT_BYTES).apply_action(EXECUTOR, action);
}

#[test]
fn a_registration_is_charged_for_the_owners_that_it_replaces() {
    let mut chain = create_leased_jobs(1, 0);
    let owner_count = gerdt_types::limits::MAX_SERVED_OWNER_COUNT;
    for indexes in [0..owner_count, owner_count..2 * owner_count, 0..0] {
        let (owners, machine_version) = (indexes.map(get_sybil).collect(), 3);
        let action = Action::RegisterWorker(Registration {
            owners,
            ..Registration::new(Role::Executor, 8, 8, machine_version)
        });
        chain.apply_action(EXECUTOR, action);
    }
}

#[test]
fn a_claim_is_charged_for_the_owners_that_its_executor_lists() {
    let mut chain = create_leased_jobs(1, 0);
    let sybils = (1..gerdt_types::limits::MAX_SERVED_OWNER_COUNT).map(get_sybil);
    let (owners, machine_version) = (sybils.chain([SUBMITTER]).collect(), 3);
    let action = Action::RegisterWorker(Registration {
        owners,
        ..Registration::new(Role::Executor, 8, 8, machine_version)
    });
    chain.apply_action(EXECUTOR, action);
    chain.apply_action(EXECUTOR, create_shard_claim(JOB, &create_long_trace(1, 1), 4, 1));
}
