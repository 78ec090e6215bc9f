//! Windows across the upgrade, and the transactions that validators hold meanwhile.

use crate::chain::{TestChain, recode_value};
use crate::old_chain::*;
use gerdt_legacy::types as old;
use gerdt_types::tables::{Accounts, Claims, Jobs, Replays};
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
