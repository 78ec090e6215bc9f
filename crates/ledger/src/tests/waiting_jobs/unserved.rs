//! A job's wait for an executor counts from its own start, whatever passes it (S5).

use super::*;
use crate::scheduler::matching::SEARCH_PERIOD_BLOCKS;
use crate::schema::RankWaits;
use crate::tests::{Fault, PLANTED_FAULT};

/// Half of `base_lease_blocks`, and the blocks until a search sees its start and its end.
const ABSENT_WAIT_BLOCKS: u64 = 10 + 2 * SEARCH_PERIOD_BLOCKS;
/// The earliest close, then 4 x (`base_lease_blocks` + W).
const BUSY_WAIT_BLOCKS: u64 = 12 + 4 * (20 + 11) + SEARCH_PERIOD_BLOCKS;

/// Submits a job with `bond`, and then `urgent_count` urgent ones in every fourth block. Returns the
/// blocks until the first may be claimed, if those are below [`TIMEOUT_BLOCKS`].
fn count_closed_blocks(mut fleet: Fleet, bond: u64, urgent_count: usize) -> Option<u64> {
    let id = JobId { batch: fleet.submit_batch(SUBMITTER, &[bond], &[WATCHER], 1), index: 0 };
    let create_job = |index| JobSpec { priority: 9, ..fleet.create_job(index, SMALL_BOND) };
    let jobs = Vec::from_iter((0..urgent_count).map(create_job));
    fleet.chain.is_audited = false;
    (1..TIMEOUT_BLOCKS).find(|block_count| {
        if block_count % 4 == 1 && urgent_count > 0 {
            fleet.chain.submit_batch(&jobs, &[WATCHER]);
        }
        fleet.run_blocks(1);
        is_claimable(&fleet, id)
    })
}

fn create_fleet(balance: u64) -> Fleet {
    let mut fleet = Fleet::new(&[balance, 6500]);
    fleet.start_worker(ACCOUNTS[0], Role::Executor, 1, 1);
    fleet
}

/// With 1 urgent job the executor is often idle, and with 8 an urgent job is always first.
#[test]
fn urgent_jobs_keep_no_job_closed() {
    for (balance, urgent_count, max_blocks) in [
        (50_000, 1, ABSENT_WAIT_BLOCKS),
        (50_000, 8, ABSENT_WAIT_BLOCKS),
        (1_000_000, 8, BUSY_WAIT_BLOCKS),
    ] {
        for fault in [None, Some(Fault::QueueHasOneWait)] {
            PLANTED_FAULT.set(fault);
            let block_count = count_closed_blocks(create_fleet(balance), 100_000, urgent_count);
            let is_in_time = block_count.is_some_and(|block_count| block_count <= max_blocks);
            assert_eq!(is_in_time, fault.is_none(), "{balance}, {urgent_count}: {block_count:?}");
        }
    }
}

#[test]
fn a_job_waits_for_a_busy_executor_only_if_that_can_fund_it() {
    for (bond, expected) in
        [(100_000, 1..=ABSENT_WAIT_BLOCKS), (LARGE_BOND, 100..=BUSY_WAIT_BLOCKS)]
    {
        let mut fleet = Fleet::new(&[6500]);
        start_busy_executor(&mut fleet, ACCOUNTS[0]);
        let block_count = count_closed_blocks(fleet, bond, 0).unwrap();
        assert!(expected.contains(&block_count), "bond {bond}: {block_count} blocks");
    }
}

/// The executor needs twice [`BUSY_WAIT_BLOCKS`] for either batch.
#[test]
fn a_long_queue_that_advances_opens_no_job() {
    for priority in [0, 9] {
        let mut fleet = create_fleet(1_000_000);
        fleet.chain.is_audited = false;
        let create_job = |index| JobSpec { priority, ..fleet.create_job(index, SMALL_BOND) };
        let jobs = Vec::from_iter((0..BUSY_WAIT_BLOCKS as usize).map(create_job));
        (0..2).for_each(|_| fleet.chain.submit_batch(&jobs, &[]));
        for _ in 0..5 * BUSY_WAIT_BLOCKS {
            fleet.run_blocks(1);
            let states = fleet.chain.list_job_states();
            assert!(states.iter().all(|(_, state)| !state.schedule.is_unserved));
        }
        assert_eq!(fleet.count_settled_jobs(), 2 * jobs.len());
        assert!(fleet.chain.list_rows::<RankWaits>(&()).is_empty());
    }
}

#[test]
fn an_unfunded_job_opens_quickly_beside_any_number_of_busy_executors() {
    let mut fleet = Fleet::new(&[2_000_000]);
    fleet.chain.is_audited = false;
    for _ in 0..=DEEP_SEARCH_LENGTH {
        start_busy_executor(&mut fleet, ACCOUNTS[0]);
    }
    let block_count = count_closed_blocks(fleet, 10_000_000, 0).unwrap();
    assert!(block_count <= ABSENT_WAIT_BLOCKS, "{block_count} blocks");
}

/// The one funded executor may be in any part of the scan, which can take longer than the short wait.
#[test]
fn a_job_waits_for_a_large_fleet_only_if_one_of_its_executors_can_fund_it() {
    use rand::{RngExt, SeedableRng};
    for seed in 0..6 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let executor_count = random.random_range(DEEP_SEARCH_LENGTH + 1..6 * DEEP_SEARCH_LENGTH);
        let funded_index =
            [0, executor_count - 1, random.random_range(0..executor_count)][seed as usize % 3];
        let mut fleet = Fleet::new(&[5_000_000, 6500]);
        fleet.chain.is_audited = false;
        let ids = Vec::from_iter((0..executor_count).map(|index| {
            fleet.start_worker(ACCOUNTS[usize::from(index == funded_index)], Role::Executor, 1, 1)
        }));
        fleet.workers.clear();
        let jobs = Vec::from_iter((0..executor_count).map(|index| {
            let job = fleet.create_job(index, SMALL_BOND);
            JobSpec { expected_steps: 200_000, step_limit: 200_000, ..job }
        }));
        jobs.chunks(500).for_each(|jobs| fleet.chain.submit_owned_batch(EXECUTOR, jobs, &[]));
        fleet.run_blocks(1);
        assert!(ids.iter().all(|&id| fleet.chain.list_tasks(id).len() == 1));
        let scan_blocks = executor_count.div_ceil(DEEP_SEARCH_LENGTH) as u64 * SEARCH_PERIOD_BLOCKS;
        let max_blocks = ABSENT_WAIT_BLOCKS.max(scan_blocks);
        for (funds, fault, is_quick) in [
            (0, None, true),
            (10_000_000, None, false),
            (0, Some(Fault::LargeFleetsCountAsFunded), false),
        ] {
            PLANTED_FAULT.set(fault);
            let mut fleet = fleet.clone();
            fleet.add_funds(ACCOUNTS[1], funds + 1);
            let block_count = count_closed_blocks(fleet, 10_000_000, 0).unwrap();
            let expected = if is_quick { 1..=max_blocks } else { 100..=BUSY_WAIT_BLOCKS };
            assert!(expected.contains(&block_count), "seed {seed}, {funds}: {block_count} blocks");
        }
    }
}
