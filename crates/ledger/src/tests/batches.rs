//! Programs, batches and escrow (C1).

use super::support::*;

fn create_chain(job_count: usize) -> (TestChain, Vec<JobSpec>) {
    let (mut chain, elf) = (TestChain::new(create_genesis(1)), create_program(10));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    let jobs: Vec<_> =
        (0..job_count).map(|index| create_job_spec(index, hash_program(&elf), 1000)).collect();
    chain.apply_action(SUBMITTER, Action::CreateBatch(create_batch_spec("night", &jobs, &[])));
    (chain, jobs)
}

fn create_addition(first_index: u32, jobs: &[JobSpec]) -> Action {
    Action::AddJobs { batch: 0, first_index, jobs: jobs.to_vec() }
}

#[test]
fn the_last_chunk_completes_a_program_despite_another_uploader() {
    let (mut chain, elf) = (TestChain::new(create_genesis(1)), create_program(100));
    let program = hash_program(&elf);
    let create_chunk = |chunk_index, bytes: &[u8]| Action::UploadProgram {
        program,
        chunk_index,
        chunk_count: 2,
        bytes: bytes.to_vec(),
    };
    chain.apply_action(SUBMITTER, create_chunk(1, &elf[200..]));
    chain.apply_action(get_sybil(0), create_chunk(0, b"invalid"));
    assert_eq!(chain.find_row::<Programs>(&program), None);
    chain.apply_action(SUBMITTER, create_chunk(0, &elf[..200]));
    assert_eq!(chain.find_row::<Programs>(&program), None);
    chain.advance_blocks(1);
    chain.apply_action(SUBMITTER, create_chunk(1, &elf[200..]));

    let record = chain.get_row::<Programs>(&program);
    assert_eq!((record.uploader, record.length_bytes as usize), (SUBMITTER, elf.len()));
    chain.assert_refused(SUBMITTER, create_chunk(0, b"invalid"), Refusal::Duplicate);
    let chunks = chain.list_rows::<ProgramChunks>(&(program, SUBMITTER));
    assert_eq!(chunks.into_iter().flat_map(|(_, bytes)| bytes).collect::<Vec<_>>(), elf);
}

#[test]
fn invalid_program_is_discarded_with_the_reason_in_its_receipt() {
    let misnamed = Action::UploadProgram {
        program: Hash([1; 32]),
        chunk_index: 0,
        chunk_count: 1,
        bytes: create_program(6),
    };
    for upload in [create_upload(b"not an ELF file"), misnamed] {
        let mut chain = TestChain::new(create_genesis(0));
        chain.apply_action(SUBMITTER, upload);
        let (_, receipt) = chain.list_rows::<Receipts>(&()).remove(0);
        assert!(matches!(receipt.refusal, Some(Refusal::InvalidProgram { .. })));
        assert_eq!(chain.list_rows::<ProgramChunks>(&()), []);
        assert_eq!(chain.list_rows::<Programs>(&()), []);
    }
}

#[test]
fn retry_is_a_duplicate_but_different_content_is_a_conflict() {
    let (mut chain, jobs) = create_chain(4);
    let create_batch = |jobs| Action::CreateBatch(create_batch_spec("night", jobs, &[]));
    chain.assert_refused(SUBMITTER, create_batch(&jobs), Refusal::Duplicate);
    chain.assert_refused(
        SUBMITTER,
        create_batch(&jobs[1..]),
        Refusal::BatchConflict("night".into()),
    );
    chain.apply_action(WATCHER, create_batch(&jobs[1..]));

    chain.apply_action(SUBMITTER, create_addition(2, &jobs[2..]));
    chain.assert_refused(SUBMITTER, create_addition(2, &jobs[2..]), Refusal::Duplicate);
    chain.assert_refused(
        SUBMITTER,
        create_addition(1, &jobs[1..]),
        Refusal::JobConflict(get_job_id(2)),
    );
    chain.assert_refused(
        SUBMITTER,
        create_addition(3, &jobs[..1]),
        Refusal::JobConflict(get_job_id(3)),
    );
    chain.assert_refused(
        WATCHER,
        create_addition(0, &jobs[..2]),
        Refusal::NotOwner { owner: SUBMITTER },
    );
    chain.assert_refused(
        SUBMITTER,
        create_addition(3, &jobs[..2]),
        create_range_refusal("the number of jobs", 2, 1, 1),
    );
    chain.apply_action(SUBMITTER, create_addition(0, &jobs[..2]));
    chain.advance_blocks(1);
    assert_eq!(chain.get_row::<Batches>(&0).added_count, 4);
    assert_eq!(chain.get_row::<JobNames>(&(0, hash_job_name("job-3"))), 3);
}

#[test]
fn one_invalid_job_refuses_the_whole_transaction() {
    let (mut chain, jobs) = create_chain(2);
    let mut assert_message = |change: fn(&mut JobSpec), expected: &str| {
        let mut jobs = jobs.clone();
        change(&mut jobs[1]);
        let message =
            chain.submit_action(SUBMITTER, create_addition(0, &jobs)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        assert_eq!(chain.list_rows::<Jobs>(&()), []);
    };
    assert_message(|job| job.name = "job-0".into(), "another job of the batch has this name");
    assert_message(|job| job.name.clear(), "the byte length of job name is 0, expected 1 to 128");
    assert_message(
        |job| job.limit += Amount(1),
        "limit is 1000.01, but 1000.00 of total_limit remains",
    );
    assert_message(|job| job.step_limit = 0, "step_limit is 0");
    assert_message(|job| job.memory_bytes = 1, "memory_bytes is 1");
    assert_message(|job| job.input = vec![0; 65_537], "input has 65537 bytes");
    assert_message(|job| job.input = vec![0; 1 << 17], "the transaction's byte length");
    assert_message(|job| job.program = Hash([0; 32]), "is not on the ledger");
    assert_message(
        |job| job.data = Some(gerdt_vm::DataCommitment { root: Hash([0; 32]), length_bytes: 1 }),
        "is not stored",
    );
}

#[test]
fn names_are_plain_text() {
    for name in
        ["=1+1", "+1", "-1", "@sum", " a", "a ", "a\nb", "a\u{1b}[2J", "a\u{202e}b", "a\u{ffff}"]
    {
        let expected = Refusal::InvalidName { field: "name".into(), name: name.into() };
        assert_eq!(validate_name("name", name), Err(expected));
    }
    for name in ["2027-01-08", "Müller & Söhne, \"A\" <1>", "洪水/42"] {
        assert_eq!(validate_name("name", name), Ok(()));
    }
}

#[test]
fn completing_a_batch_refunds_the_unallocated_limit() {
    let (mut chain, mut jobs) = create_chain(2);
    jobs[1].limit = Amount::ZERO;
    chain.apply_action(SUBMITTER, create_addition(0, &jobs));
    chain.advance_blocks(1);
    assert_eq!(chain.get_row::<Batches>(&0).escrow, Amount::from_units(1000 + 2));
}

/// Without consent, anyone could put long jobs ahead of the night in a verifier's queue and lock
/// its funds in bonds.
#[test]
fn verifier_must_consent_to_the_submitter() {
    let (mut chain, jobs) = create_chain(1);
    let create_batch =
        |verifiers| Action::CreateBatch(create_batch_spec("other", &jobs, verifiers));
    chain.assert_refused(
        SUBMITTER,
        create_batch(&[WATCHER]),
        Refusal::UnauthorizedSubmitter(WATCHER),
    );
    chain.apply_action(
        WATCHER,
        Action::AuthorizeSubmitter { submitter: SUBMITTER, is_authorized: true },
    );
    chain.assert_refused(
        EXECUTOR,
        create_batch(&[WATCHER]),
        Refusal::UnauthorizedSubmitter(WATCHER),
    );
    chain.assert_refused(
        SUBMITTER,
        create_batch(&[WATCHER, WATCHER]),
        Refusal::RepeatedVerifier(WATCHER),
    );
    chain.apply_action(SUBMITTER, create_batch(&[WATCHER, SUBMITTER]));
}

#[test]
fn understated_expected_steps_buy_at_most_a_quarter_of_the_run_time() {
    let genesis = Genesis {
        parameters: Parameters::default(),
        validators: create_validators(100),
        ..create_genesis(0)
    };
    let spec =
        JobSpec { expected_steps: 0, ..create_job_spec(0, Hash([0; 32]), 4_000_000_000_000) };
    let expected = JobTerms {
        stride: 3_906_250_000,
        run_steps: 1_000_000_000_000,
        window_blocks: 5150,
        game_blocks: 340,
        replay_blocks: 6500,
        bond: Amount::from_units(100 + 2 * 67 * 40),
        replay_share: Amount::from_units(67 * 40),
        execution_fee: Amount::from_units(1),
    };
    assert_eq!(genesis.compute_job_terms(&spec), expected);
}

#[test]
fn another_machine_version_gets_neither_a_batch_nor_a_lease() {
    let (mut chain, jobs) = create_chain(1);
    let (expected, machine_version) = (gerdt_vm::MACHINE_VERSION, gerdt_vm::MACHINE_VERSION + 1);
    let refusal = Refusal::WrongMachineVersion { expected, actual: machine_version };
    let spec = BatchSpec { machine_version, ..create_batch_spec("other", &jobs, &[]) };
    chain.assert_refused(SUBMITTER, Action::CreateBatch(spec), refusal.clone());
    for role in [Role::Executor, Role::Watcher] {
        let registration = Action::RegisterWorker(Registration::new(role, 1, 1, machine_version));
        chain.assert_refused(EXECUTOR, registration, refusal.clone());
    }
}

#[test]
fn cancellation_returns_only_the_escrow_of_jobs_that_were_never_added() {
    let (mut chain, jobs) = create_chain(5);
    let cancellation = Action::CancelBatch { batch: 0 };
    chain.apply_action(SUBMITTER, create_addition(1, &jobs[1..2]));
    chain.apply_action(SUBMITTER, create_addition(4, &jobs[4..]));
    chain.assert_refused(WATCHER, cancellation.clone(), Refusal::NotOwner { owner: SUBMITTER });
    let old_balance = chain.get_account(SUBMITTER).balance;
    let fee = chain.apply_action(SUBMITTER, cancellation.clone()).reserved_funds;
    assert_eq!(chain.get_account(SUBMITTER).balance + fee - old_balance, Amount::from_units(3000));
    chain.assert_refused(SUBMITTER, cancellation, Refusal::BatchComplete(0));
    for index in [0, 2, 3] {
        let addition = create_addition(index as u32, &jobs[index..=index]);
        chain.assert_refused(SUBMITTER, addition, Refusal::BatchComplete(0));
    }
    chain.assert_refused(SUBMITTER, create_addition(4, &jobs[4..]), Refusal::Duplicate);
    chain.advance_blocks(1);
}

#[test]
fn cancelled_empty_batch_admits_no_job() {
    let (mut chain, jobs) = create_chain(1);
    chain.apply_action(SUBMITTER, Action::CancelBatch { batch: 0 });
    chain.assert_refused(SUBMITTER, create_addition(0, &jobs), Refusal::BatchComplete(0));
    assert_eq!(chain.get_row::<Batches>(&0).escrow, Amount::ZERO);
}

#[test]
fn abandoned_upload_is_deleted_and_a_complete_one_is_kept() {
    let (mut chain, elf) = (TestChain::new(create_genesis(0)), create_program(10));
    let (program, (head, tail)) = (hash_program(&elf), elf.split_at(10));
    for (account, chunk_index, bytes) in
        [(WATCHER, 0, head), (SUBMITTER, 0, head), (SUBMITTER, 1, tail)]
    {
        let bytes = bytes.to_vec();
        let upload = Action::UploadProgram { program, chunk_index, chunk_count: 2, bytes };
        chain.apply_action(account, upload);
        chain.advance_blocks(1);
    }
    chain.advance_blocks(chain.genesis.parameters.retention_blocks + 1);
    let keys = Vec::from_iter(chain.list_rows::<ProgramChunks>(&()).into_iter().map(|row| row.0));
    assert_eq!(keys, [(program, SUBMITTER, 0), (program, SUBMITTER, 1)]);
    assert!(chain.list_rows::<crate::schema::Uploads>(&()).is_empty());
}
