//! Owners with equal loads get leases in round-robin order, whatever their account keys (S6).

use super::*;
use crate::tests::{Fault, PLANTED_FAULT};

const OWNERS: [AccountId; 3] = [get_sybil(0), get_sybil(1), get_sybil(2)];

/// Returns a fleet with `worker_count` workers of `role`, each with one slot.
fn create_fleet(role: Role, worker_count: usize) -> Fleet {
    let mut fleet = Fleet::new(&[100_000; 3]);
    let account = if role == Role::Watcher { WATCHER } else { EXECUTOR };
    (0..worker_count).for_each(|_| _ = fleet.start_worker(account, role, 1, 1));
    fleet
}

/// Runs blocks until one starts leases, and returns the owners of their jobs.
fn wait_for_leases(fleet: &mut Fleet) -> Vec<AccountId> {
    let mut owners = Vec::new();
    while owners.is_empty() {
        assert!(fleet.chain.height < TIMEOUT_BLOCKS);
        fleet.run_blocks(1);
        for ((_, job, _), task) in fleet.chain.list_rows::<Tasks>(&()) {
            if let Task::Execute { assigned_height, .. } = task
                && assigned_height + 1 == fleet.chain.height
            {
                owners.push(fleet.chain.get_row::<Batches>(&job.batch).owner);
            }
        }
    }
    owners
}

fn submit_backlogs(fleet: &mut Fleet) {
    for owner in OWNERS {
        fleet.submit_batch(owner, &[SMALL_BOND; 60], &[WATCHER], 1);
    }
}

/// Returns the number of leases of each of [`OWNERS`] in the next 6 blocks that start any.
fn count_leases(fleet: &mut Fleet) -> [usize; 3] {
    let owners = Vec::from_iter((0..6).flat_map(|_| wait_for_leases(fleet)));
    OWNERS.map(|owner| owners.iter().filter(|&&other| other == owner).count())
}

#[test]
fn owners_with_backlogs_get_equal_lease_counts_in_both_pools() {
    for role in [Role::Executor, Role::Watcher] {
        for worker_count in [1, 2, 4] {
            let mut fleet = create_fleet(role, worker_count);
            submit_backlogs(&mut fleet);
            assert_eq!(count_leases(&mut fleet), [2 * worker_count; 3], "role is {role:?}");
        }
    }
}

#[test]
fn owners_beyond_those_that_a_workers_row_keeps_get_leases_in_rotation() {
    for (fault, expected) in [(None, true), (Some(Fault::SharesIgnoreWaitTime), false)] {
        PLANTED_FAULT.set(fault);
        let mut fleet = Fleet::new(&[100_000; 50]);
        fleet.chain.is_audited = false;
        fleet.start_worker(EXECUTOR, Role::Executor, 1, 1);
        (0..50)
            .for_each(|index| _ = fleet.submit_batch(get_sybil(index), &[SMALL_BOND; 20], &[], 1));
        let owners = (0..50).flat_map(|_| wait_for_leases(&mut fleet));
        assert_eq!(std::collections::BTreeSet::from_iter(owners).len() == 50, expected);
    }
}

/// Each worker alone would give the new owner its next lease, which would stop the first for all of it.
#[test]
fn an_owner_of_long_jobs_takes_only_half_of_the_one_core_workers() {
    let mut fleet = create_fleet(Role::Executor, 8);
    fleet.submit_batch(SUBMITTER, &[SMALL_BOND; 200], &[], 1);
    fleet.run_blocks(10);
    let create_job = |index| JobSpec { step_limit: 900_000, ..fleet.create_job(index, SMALL_BOND) };
    let jobs = Vec::from_iter((0..8).map(create_job));
    fleet.chain.submit_owned_batch(OWNERS[1], &jobs, &[]);
    fleet.run_blocks(20);
    let tasks = fleet.chain.list_rows::<Tasks>(&());
    assert_eq!(tasks.iter().filter(|((_, job, _), _)| job.batch == 1).count(), 4);
}

/// Two owners keep one queued job each, so their queues are empty after each of their leases.
#[test]
fn an_owner_gains_no_priority_by_emptying_its_queue() {
    for role in [Role::Executor, Role::Watcher] {
        let mut fleet = create_fleet(role, 1);
        for (owner, job_count) in OWNERS.into_iter().zip([1, 1, 10]) {
            fleet.submit_batch(owner, &vec![SMALL_BOND; job_count], &[WATCHER], 1);
        }
        for owner in OWNERS.repeat(3) {
            assert_eq!(wait_for_leases(&mut fleet), [owner], "role is {role:?}");
            // A registration makes the next block visit the pool's shares.
            let (&worker, (account, action)) = fleet.workers.first_key_value().unwrap();
            fleet.chain.submit_worker_action(*account, worker, action.clone()).unwrap();
            fleet.chain.advance_blocks(1);
            fleet.answer_tasks();
            fleet.submit_batch(owner, &[SMALL_BOND], &[WATCHER], 1);
        }
    }
}

#[test]
fn a_funded_verifier_challenges_during_the_backlog_of_an_owner_with_a_lower_or_higher_key() {
    for [owner, other_owner] in [[OWNERS[0], OWNERS[1]], [OWNERS[1], OWNERS[0]]] {
        let mut fleet = create_fleet(Role::Watcher, 0);
        fleet.chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
        fleet.submit_batch(owner, &[SMALL_BOND], &[WATCHER], 1);
        fleet.run_blocks(1);
        fleet.chain.apply_action(EXECUTOR, create_job_claim(JOB, RIGHT_PAYOUT + 1));
        fleet.submit_batch(other_owner, &[SMALL_BOND; 90], &[WATCHER], 1);
        fleet.start_worker(WATCHER, Role::Watcher, 1, 1);
        fleet.run_blocks(10);
        assert_eq!(fleet.chain.get_job().claim_count, 2);
    }
}
