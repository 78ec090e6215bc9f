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
#[should_panic(expected = "known issue unfunded-job-waits-beside-large-fleet")]
fn an_unfunded_job_opens_quickly_beside_any_number_of_busy_executors() {
    let mut fleet = Fleet::new(&[2_000_000]);
    fleet.chain.is_audited = false;
    for _ in 0..=DEEP_SEARCH_LENGTH {
        start_busy_executor(&mut fleet, ACCOUNTS[0]);
    }
    let block_count = count_closed_blocks(fleet, 10_000_000, 0).unwrap();
    assert!(block_count <= ABSENT_WAIT_BLOCKS, "known issue unfunded-job-waits-beside-large-fleet");
}
