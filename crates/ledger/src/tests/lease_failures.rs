//! Late, expired and returned leases cost no money, and reduce what their account gets.
//!
//! A job of 1,000 steps takes one block. Its lease is late after 12 blocks and expires after 48, and
//! each deadline fires two blocks later. A worker with a lease can register for free every 5 blocks.

use super::scheduler::{create_chain, create_chain_from, list_job_ids, register_executor};
use super::support::*;
use crate::schema::Reputations;

const HOARDER: AccountId = get_sybil(0);

fn count_leases(chain: &TestChain, worker: WorkerId, batch: BatchNumber) -> usize {
    list_job_ids(chain, worker).iter().filter(|id| id.batch == batch).count()
}

fn get_halving_count(chain: &TestChain, account: AccountId) -> u8 {
    chain.find_row::<Reputations>(&(SUBMITTER, account)).unwrap_or_default().halving_count
}

fn wait_until_late(chain: &mut TestChain, account: AccountId) {
    let old_count = get_halving_count(chain, account);
    while get_halving_count(chain, account) == old_count {
        chain.advance_blocks(1);
    }
}

/// Returns all leases of `account` and registers it again. Returns their number.
fn return_leases(chain: &mut TestChain, account: AccountId) -> usize {
    let (jobs, worker) = (list_job_ids(chain, account), chain.get_row::<Workers>(&account));
    if !jobs.is_empty() {
        chain.apply_action(account, create_return(&jobs));
        register_executor(chain, account, worker.slot_count, worker.core_count);
    }
    jobs.len()
}

#[test]
fn a_hoarders_allowance_halves_once_per_round_and_its_backoff_doubles() {
    let (mut chain, _) = create_chain_from(create_genesis(1), &[1000; 100], &[]);
    register_executor(&mut chain, HOARDER, 16, 16);
    let rounds = [(); 6].map(|()| {
        let start_height = chain.height;
        while list_job_ids(&chain, HOARDER).is_empty() {
            chain.advance_blocks(1);
        }
        let wait_blocks = chain.height - start_height;
        wait_until_late(&mut chain, HOARDER);
        (wait_blocks, return_leases(&mut chain, HOARDER))
    });
    assert_eq!(rounds, [(1, 16), (1, 8), (10, 4), (30, 2), (70, 1), (150, 1)]);
    let Account { balance, fees_paid, .. } = chain.get_account(HOARDER);
    assert_eq!((balance + fees_paid, fees_paid), (INITIAL_BALANCE, Amount(1)));
}

#[test]
fn each_claim_doubles_the_allowance_again() {
    let (mut chain, trace) = create_chain_from(create_genesis(1), &[1000; 100], &[]);
    register_executor(&mut chain, EXECUTOR, 16, 16);
    for _ in 0..3 {
        wait_until_late(&mut chain, EXECUTOR);
        return_leases(&mut chain, EXECUTOR);
    }
    chain.advance_blocks(30);
    let lease_counts = [(); 4].map(|()| {
        let ids = list_job_ids(&chain, EXECUTOR);
        chain.apply_action(EXECUTOR, create_claim(ids[0], &trace));
        chain.advance_blocks(1);
        ids.len()
    });
    assert_eq!(lease_counts, [2, 4, 8, 16]);
}

/// Otherwise an owner could stop every executor with jobs that overrun.
#[test]
fn late_leases_of_one_owner_leave_the_allowance_for_another() {
    let (mut chain, _) = create_chain_from(create_genesis(1), &[1000; 100], &[]);
    register_executor(&mut chain, EXECUTOR, 16, 16);
    for _ in 0..4 {
        wait_until_late(&mut chain, EXECUTOR);
        return_leases(&mut chain, EXECUTOR);
    }
    let program = chain.get_row::<JobSpecs>(&JOB).program;
    let jobs = Vec::from_iter((0..20).map(|index| create_job_spec(index, program, 1000)));
    chain.submit_owned_batch(get_sybil(0), &jobs, &[]);
    chain.advance_blocks(1);
    assert_eq!([0, 1].map(|batch| count_leases(&chain, EXECUTOR, batch)), [0, 16]);
}

#[test]
fn a_return_is_free_and_counts_as_late_only_after_base_lease_blocks() {
    for (age_blocks, expected_count) in [(20, 0), (21, 1)] {
        let (mut chain, trace) = create_chain(&[90_000]);
        [EXECUTOR, get_sybil(0)].iter().for_each(|&id| register_executor(&mut chain, id, 1, 1));
        chain.advance_blocks(age_blocks);
        let classification = chain.apply_action(EXECUTOR, create_return(&[JOB]));
        assert_eq!(
            (classification.lane, classification.reserved_funds),
            (Lane::Claim, Amount::ZERO)
        );
        chain.assert_refused(EXECUTOR, create_return(&[JOB]), Refusal::Duplicate);
        chain.advance_blocks(1);
        assert_eq!(chain.get_account(EXECUTOR).bonded, Amount::ZERO);
        assert_eq!(get_halving_count(&chain, EXECUTOR), expected_count);
        assert_eq!(list_job_ids(&chain, get_sybil(0)), [JOB]);
        chain.assert_refused(WATCHER, create_claim(JOB, &trace), Refusal::NotLeaseHolder);
        chain.apply_action(get_sybil(0), create_return(&[JOB]));
        assert!(chain.get_job_state(JOB).schedule.is_claimable);
    }
}

#[test]
fn an_account_that_keeps_returning_a_job_gets_it_ever_more_rarely() {
    let (mut chain, _) = create_chain_from(create_genesis(1), &[1000], &[]);
    register_executor(&mut chain, HOARDER, 1, 1);
    let counts = (0..1000).map(|_| {
        chain.advance_blocks(1);
        return_leases(&mut chain, HOARDER)
    });
    assert_eq!(counts.sum::<usize>(), 9);
}

/// A return has no expiry, so anyone can copy it from its block.
#[test]
fn a_repeated_return_does_not_end_a_later_lease_of_the_same_job() {
    let (mut chain, _) = TestChain::with_default_job(&[]);
    let action = Action::ReturnLeases { jobs: vec![JOB], observed_height: 1 };
    chain.apply_action(EXECUTOR, action.clone());
    register_executor(&mut chain, EXECUTOR, 1, 1);
    chain.advance_blocks(1);
    chain.assert_refused(EXECUTOR, action, Refusal::Duplicate);
    assert_eq!(list_job_ids(&chain, EXECUTOR), [JOB]);
}

#[test]
fn only_its_first_job_makes_a_return_valid_and_the_others_apply_separately() {
    let (mut chain, _) = create_chain(&[1000; 3]);
    register_executor(&mut chain, EXECUTOR, 3, 3);
    chain.advance_blocks(1);
    let ids = [9, 0, 9, 0, 2].map(get_job_id);
    chain.assert_refused(EXECUTOR, create_return(&ids), Refusal::Duplicate);
    let refusal = create_range_refusal("the number of jobs", 65, 1, 64);
    chain.assert_refused(EXECUTOR, create_return(&[JOB; 65]), refusal);
    chain.assert_refused(
        EXECUTOR,
        Action::ReleaseSlots { jobs: vec![JOB] },
        Refusal::WorkerConflict,
    );
    chain.apply_action(EXECUTOR, create_return(&ids[1..]));
    assert_eq!(list_job_ids(&chain, EXECUTOR), [get_job_id(1)]);
}

/// The sybils have waited longer, so they would win every tie.
#[test]
fn a_trusted_account_gets_a_failed_job_although_fresh_sybils_lease_it() {
    for is_busy in [false, true] {
        let (mut chain, trace) = create_chain_from(create_genesis(4), &[1000], &[]);
        register_executor(&mut chain, EXECUTOR, 1, 1);
        chain.advance_blocks(1);
        chain.apply_action(EXECUTOR, create_claim(JOB, &trace));
        chain.wait_for_settlement();
        register_executor(&mut chain, EXECUTOR, 0, 0);
        (0..4).for_each(|index| register_executor(&mut chain, get_sybil(index), 1, 1));
        chain.submit_batch(&[chain.get_row::<JobSpecs>(&JOB)], &[]);
        chain.advance_blocks(if is_busy { 20 } else { 1 });
        register_executor(&mut chain, EXECUTOR, 1, 1);
        // Before its first failure, no job is leased twice.
        chain.advance_blocks(if is_busy { 0 } else { 13 });
        assert_eq!(count_leases(&chain, EXECUTOR, 1), 0);
        chain.advance_blocks(1);
        let holders = [EXECUTOR, get_sybil(1), get_sybil(2)];
        assert_eq!(holders.map(|account| count_leases(&chain, account, 1)), [1, 1, 0]);
    }
}

#[test]
fn late_leases_never_keep_a_job_from_a_further_worker() {
    let (mut chain, _) = create_chain_from(create_genesis(40), &[1000], &[]);
    (0..40).for_each(|index| register_executor(&mut chain, get_sybil(index), 1, 1));
    for _ in 0..500 {
        chain.advance_blocks(1);
        assert_eq!(chain.get_job_state(JOB).schedule.runs[0].list_active_leases().count(), 1);
    }
}

#[test]
fn a_late_worker_that_has_just_registered_is_not_suspended() {
    for (height, expected) in [(None, true), (Some(8), false)] {
        let (mut chain, _) = create_chain(&[1000]);
        [EXECUTOR, get_sybil(0)].iter().for_each(|&id| register_executor(&mut chain, id, 1, 1));
        if let Some(height) = height {
            chain.advance_to_height(height);
            register_executor(&mut chain, EXECUTOR, 1, 1);
        }
        chain.advance_to_height(16);
        assert_eq!(chain.get_row::<Workers>(&EXECUTOR).is_suspended, expected);
        assert_eq!(
            (list_job_ids(&chain, get_sybil(0)), get_halving_count(&chain, EXECUTOR)),
            (vec![JOB], 1)
        );
    }
}

#[test]
fn only_a_drain_a_suspension_or_a_periodic_renewal_registers_for_free() {
    let (mut chain, _) = create_chain(&[90_000]);
    let idle_executor = get_sybil(0);
    let workers =
        [(EXECUTOR, Role::Executor), (idle_executor, Role::Executor), (WATCHER, Role::Watcher)];
    let list_free_lanes = |chain: &mut TestChain, slot_count| {
        workers.map(|(account, role)| {
            let fees = chain.get_account(account).fees_paid;
            let lane = chain.apply_action(account, create_registration(role, slot_count, 1)).lane;
            (chain.get_account(account).fees_paid == fees).then_some(lane)
        })
    };
    assert_eq!(list_free_lanes(&mut chain, 1), [None; 3]);
    chain.advance_blocks(4);
    assert_eq!(list_free_lanes(&mut chain, 1), [None; 3]);
    chain.advance_blocks(5);
    assert_eq!(list_free_lanes(&mut chain, 1), [Some(Lane::General), None, Some(Lane::Claim)]);
    assert!(list_free_lanes(&mut chain, 0).iter().all(Option::is_some));
    assert_eq!(list_free_lanes(&mut chain, 0), [None; 3]);
}

/// Nobody pays for such leases, so they must not be a way to fill blocks.
#[test]
fn a_block_leases_a_bounded_number_of_failed_jobs_and_other_jobs_pass_them() {
    let (mut chain, _) = create_chain_from(create_genesis(1), &[1000; 2000], &[]);
    chain.is_audited = false;
    register_executor(&mut chain, HOARDER, 1024, 1024);
    chain.advance_blocks(1);
    for jobs in list_job_ids(&chain, HOARDER).chunks(limits::MAX_LEASE_UPDATE_COUNT) {
        chain.apply_action(HOARDER, create_return(jobs));
    }
    register_executor(&mut chain, EXECUTOR, 1024, 1024);
    chain.advance_blocks(1);
    let ids = list_job_ids(&chain, EXECUTOR);
    assert_eq!((ids.len(), ids.iter().filter(|id| id.index < 1024).count()), (1024, 512));
}
