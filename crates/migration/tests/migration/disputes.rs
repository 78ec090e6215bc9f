//! Windows across the upgrade, and the transactions that validators hold meanwhile.

use crate::chain::{TestChain, create_transaction, recode_value};
use crate::old_chain::*;
use gerdt_legacy::types as old;
use gerdt_types::tables::{Accounts, Batches, Claims, JobSpecs, Jobs, Replays};
use gerdt_types::{Amount, Job, JobId, JobStatus, ReplayTarget};

const JOB: old::JobId = old::JobId { batch: 0, index: 0 };

/// Returns a chain on which the executor has claimed each of two jobs.
fn start_claimed_jobs(version: u32) -> TestChain {
    let mut chain = TestChain::start_old_chain(version);
    chain.create_batch(&[create_spec("first", 10), create_spec("second", 10)], 0);
    for index in 0..2 {
        chain.send_action(EXECUTOR, create_claim(old::JobId { index, ..JOB }, 10));
    }
    chain
}

impl TestChain {
    fn get_job(&self) -> Job {
        self.find_row::<Jobs>(&recode_value(&JOB)).unwrap()
    }

    /// Applies a transaction that was signed for the frozen rules.
    fn apply_saved_transaction(&mut self, transaction: &old::Transaction) {
        self.apply_transactions(vec![recode_value(transaction)]);
    }
}

#[test]
fn the_blocks_of_upgraded_validators_close_no_window() {
    for version in 3..=5 {
        let mut chain = start_claimed_jobs(version);
        chain.send_action(VERIFIER, create_claim(JOB, 10));
        for proposer in (0..4).cycle().take(16) {
            chain.height += 100_000;
            let mut block = chain.create_block(Vec::new());
            block.header.proposer = proposer;
            chain.apply_block(&block);
        }
        let has_ended =
            |chain: &TestChain| chain.find_old_row::<old::tables::Jobs>(&JOB).unwrap().has_ended();
        assert!(!has_ended(&chain), "version {version}");
        chain.close_old_windows();
        assert!(has_ended(&chain), "the blocks of old validators close it");
    }
}

#[test]
fn a_challenge_that_was_saved_before_a_long_pause_is_admitted_after_the_migration() {
    for version in 3..=5 {
        let mut chain = start_claimed_jobs(version);
        chain.send_action(VERIFIER, create_claim(JOB, 10));
        let challenge = chain.create_old_transaction(OUTSIDER, create_claim(JOB, 99));
        chain.height += 1_000_000;
        chain.migrate_chain();
        // An hour has 9,000 blocks.
        chain.expire_deadlines(chain.height + 9000);
        chain.apply_saved_transaction(&challenge);
        assert_eq!(chain.get_job().status, JobStatus::Disputed, "version {version}");
        chain.assert_claimed_jobs_settle();
    }
}

#[test]
fn a_block_of_the_migration_applies_no_transaction() {
    let mut chain = start_claimed_jobs(5);
    let challenge = chain.create_old_transaction(OUTSIDER, create_claim(JOB, 99));
    chain.activate_protocol();
    while chain.get_phase() != gerdt_types::ChainPhase::Live {
        chain.apply_saved_transaction(&challenge);
    }
    assert_eq!(chain.get_job().claim_count, 1);
}

/// Leaves the verifier a balance for one bond, which its confirmation of the second job then locks.
fn lock_verifier_funds(chain: &mut TestChain) {
    let bond = chain.find_old_row::<old::tables::Claims>(&(JOB, 0)).unwrap().bond;
    let balance = chain.find_old_row::<old::tables::Accounts>(&VERIFIER).unwrap().balance;
    let amount = balance - bond - old::Amount(10);
    chain.send_action(VERIFIER, old::Action::Transfer { recipient: OUTSIDER, amount });
    chain.send_action(VERIFIER, create_claim(old::JobId { index: 1, ..JOB }, 10));
    assert_eq!(chain.find_old_row::<old::tables::Accounts>(&VERIFIER).unwrap().bonded, bond);
}

#[test]
fn a_saved_challenge_that_would_have_reclaimed_its_bond_is_funded() {
    let mut chain = start_claimed_jobs(5);
    lock_verifier_funds(&mut chain);
    let challenge = chain.create_old_transaction(VERIFIER, create_claim(JOB, 99));
    chain.migrate_chain();
    chain.apply_saved_transaction(&challenge);
    assert_eq!(chain.get_job().status, JobStatus::Disputed);
    chain.assert_claimed_jobs_settle();
}

#[test]
fn a_confirmation_whose_bond_was_reclaimed_stands_and_verifies_its_job() {
    let mut chain = start_claimed_jobs(5);
    lock_verifier_funds(&mut chain);
    chain.send_action(VERIFIER, create_claim(JOB, 99));
    let sums = chain.find_old_row::<old::tables::ConfirmationBonds>(&VERIFIER).unwrap();
    assert!(sums.reclaimed > old::Amount::ZERO);
    chain.migrate_chain();

    let confirmed = JobId { batch: 0, index: 1 };
    assert_eq!(chain.find_row::<Claims>(&(confirmed, 1)).unwrap().bond, Amount::ZERO);
    chain.assert_claimed_jobs_settle();
    assert!(chain.find_row::<Jobs>(&confirmed).unwrap().settlement.unwrap().is_verified);
}

#[test]
fn a_saved_extension_is_granted_by_the_restart() {
    for earlier_count in [0, 15] {
        let mut chain = start_claimed_jobs(5);
        let create_extension = |chain: &TestChain| {
            let job = chain.find_old_row::<old::tables::Jobs>(&JOB).unwrap();
            old::Action::ExtendWindow {
                job: JOB,
                deadline_height: job.window_deadline_height.unwrap(),
            }
        };
        (0..earlier_count).for_each(|_| chain.send_action(OUTSIDER, create_extension(&chain)));
        let mut extended = chain.clone();
        extended.send_action(OUTSIDER, create_extension(&chain));
        let expected = extended.find_old_row::<old::tables::Jobs>(&JOB).unwrap();
        chain.migrate_chain();

        assert!(chain.get_job().window_deadline_height > expected.window_deadline_height);
        let replay = chain.find_row::<Replays>(&(recode_value(&JOB), ReplayTarget::Job));
        assert_eq!(replay.is_some(), earlier_count == 15);
    }
}

/// Returns a chain on which the executor claims a payout of 10 for a job of machine version 3.
fn start_claimed_job_of_machine_3() -> TestChain {
    let mut chain = TestChain::start_old_chain(5);
    let bytes = include_bytes!("../../../../guests/elf/montecarlo.v2.elf").to_vec();
    let program = old::hash_program(&bytes);
    let upload = old::Action::UploadProgram { program, chunk_index: 0, chunk_count: 1, bytes };
    // The repetition prepares the program for machine version 3.
    (0..2).for_each(|_| chain.send_action(OWNER, upload.clone()));
    let (role, machine_version) = (old::Role::Executor, 3);
    let registration =
        old::Action::RegisterWorker { role, slot_count: 1, core_count: 1, machine_version };
    chain.send_action(EXECUTOR, registration);
    let spec = old::BatchSpec {
        name: "night".into(),
        machine_version,
        job_count: 1,
        total_limit: LIMIT,
        jobs_digest: old::Hash([0; 32]),
        verifiers: Vec::new(),
    };
    chain.send_action(OWNER, old::Action::CreateBatch(spec));
    let jobs = vec![old::JobSpec { program, ..create_spec("first", 10) }];
    chain.send_action(OWNER, old::Action::AddJobs { batch: 0, first_index: 0, jobs });
    chain.send_action(EXECUTOR, create_claim_of_machine_3(10));
    assert_eq!(chain.find_old_row::<old::tables::Jobs>(&JOB).unwrap().claim_count, 1);
    chain
}

fn create_claim_of_machine_3(payout: u64) -> old::Action {
    let mut action = create_claim(JOB, payout);
    if let old::Action::Claim { trace: old::TraceReference::Full(trace), .. } = &mut action {
        trace.terminal_state.machine_hash.0[28..].copy_from_slice(b"GDT3");
    }
    action
}

/// Release 0.4.0 runs a job of machine version 3 on version 2, so all of its hashes are wrong.
#[test]
fn a_saved_challenge_of_machine_2_buys_the_replay_of_a_job_of_machine_3_and_posts_no_bond() {
    let mut chain = start_claimed_job_of_machine_3();
    let challenge = chain.create_old_transaction(OUTSIDER, create_claim(JOB, 99));
    let mut included = chain.clone();
    included.apply_old_transactions(vec![challenge.clone()]);
    included.migrate_chain();
    chain.migrate_chain();
    chain.apply_saved_transaction(&challenge);
    chain.apply_saved_transaction(&challenge);

    let get_account = |chain: &TestChain| chain.find_row::<Accounts>(&recode_value(&OUTSIDER));
    assert_eq!(get_account(&chain), get_account(&included));
    assert_eq!(get_account(&chain).unwrap().bonded, Amount::ZERO);
    assert_eq!(chain.get_job().claim_count, 1);
    chain.expire_deadlines(chain.height + 100_000);
    assert!(!chain.get_job().has_ended(), "only the replay may settle it");
    chain.attest_replays();
    assert!(chain.get_job().settlement.unwrap().is_verified);
    chain.assert_funds();
}

#[test]
fn a_claim_of_machine_2_that_agrees_with_the_outcome_of_machine_3_is_refused() {
    let mut chain = start_claimed_job_of_machine_3();
    chain.migrate_chain();
    let job = chain.get_job();
    chain.apply_saved_transaction(&chain.create_old_transaction(OUTSIDER, create_claim(JOB, 10)));
    assert_eq!(chain.get_job(), job);

    let challenge = chain.create_old_transaction(OUTSIDER, create_claim_of_machine_3(99));
    chain.apply_saved_transaction(&challenge);
    assert_eq!((chain.get_job().status, chain.get_job().claim_count), (JobStatus::Disputed, 2));
}

#[test]
fn a_partial_batch_takes_its_missing_job_after_the_migration_with_the_grace_period() {
    let mut chain = TestChain::start_old_chain(5);
    chain.create_batch(&[create_spec("first", 10)], 1);
    chain.migrate_chain();
    let grace_end_height = chain.height + chain.genesis.compute_grace_blocks();
    let first = chain.find_row::<JobSpecs>(&recode_value(&JOB)).unwrap();
    let jobs = vec![gerdt_types::JobSpec { name: "second".into(), ..first }];
    let action = gerdt_types::Action::AddJobs { batch: 0, first_index: 1, jobs };
    let mut transaction = create_transaction(recode_value(&OWNER), action);
    transaction.body.expiry = Some(gerdt_types::Expiry { height: chain.height + 1, salt: 0 });
    chain.apply_transactions(vec![transaction]);
    assert_eq!(chain.find_row::<Batches>(&0).unwrap().added_count, 2);
    let second = chain.find_row::<Jobs>(&JobId { batch: 0, index: 1 }).unwrap();
    let min_height = grace_end_height + chain.genesis.parameters.base_window_blocks;
    assert!(second.window_deadline_height >= Some(min_height), "{second:?}");
    chain.assert_funds();
}

#[test]
fn a_transfer_that_an_old_block_has_applied_is_not_applied_again() {
    let mut chain = TestChain::start_old_chain(5);
    let action =
        old::Action::Transfer { recipient: old::PublicKey([0x55; 32]), amount: old::Amount(7) };
    let transfer = chain.create_old_transaction(OWNER, action);
    chain.apply_old_transactions(vec![transfer.clone()]);
    chain.migrate_chain();
    chain.apply_saved_transaction(&transfer);
    assert_eq!(
        chain.find_row::<Accounts>(&gerdt_types::PublicKey([0x55; 32])).unwrap().balance,
        Amount(7)
    );
}

/// Validators of release 0.6.0 may win the first activation.
#[test]
fn a_migration_to_version_6_ignores_the_next_activation_until_it_has_ended() {
    let mut chain = start_claimed_jobs(5);
    let activate = |chain: &mut TestChain, version| {
        let action = gerdt_types::Action::ActivateProtocol { version };
        chain.apply_transactions(vec![create_transaction(chain.list_operator_keys()[0], action)]);
        chain.genesis.load_protocol_version(&chain.state).unwrap()
    };
    assert_eq!([6, 7].map(|version| activate(&mut chain, version)), [6, 6]);
    chain.finish_migration();
    assert_eq!(activate(&mut chain, 7), 7);
    chain.assert_claimed_jobs_settle();
}

#[test]
fn the_verifier_bond_follows_a_changed_min_bond() {
    let mut chain = TestChain::start_old_chain(5);
    let min_bond = Amount::from_units(50_000);
    let change = old::RuleChange {
        index: 0,
        parameters: recode_value(&gerdt_types::Parameters { min_bond, ..chain.genesis.parameters }),
        program_caps: Default::default(),
        default_owners: Default::default(),
    };
    for key in &chain.list_operator_keys()[..3] {
        let (recipient, amount) = (recode_value(key), old::Amount(100));
        chain.send_action(OWNER, old::Action::Transfer { recipient, amount });
        chain.send_action(recipient, old::Action::ApproveRules(change.clone().into()));
    }
    chain.migrate_chain();
    let parameters = chain.genesis.load_protocol_parameters(&chain.state).unwrap();
    assert_eq!(parameters.verifier_bond, Amount(100 * min_bond.0));
}
