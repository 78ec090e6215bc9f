//! Jobs that outlast their declared time keep at most half of the cores that other owners need (L4).

use super::understated_times::{MeasuringWorker, create_chain, submit_jobs};
use super::*;
use crate::tests::{Fault, PLANTED_FAULT};

const ENDLESS_BLOCKS: u64 = u64::MAX;
const MEASURED_BLOCKS: u64 = 600;

/// Returns the percentage of a worker's cores that the second owner gets in the [`MEASURED_BLOCKS`]
/// after its arrival at `arrival_height`, and the height of its first block of execution.
fn measure_late_owner(
    (account, role, core_count): (AccountId, Role, u32),
    declared_steps: u64,
    run_blocks: u64,
    arrival_height: Height,
) -> (u64, Option<Height>) {
    let mut chain = create_chain(&[(8, declared_steps)]);
    let mut worker = MeasuringWorker::new(account, role, core_count, [ENDLESS_BLOCKS, run_blocks]);
    let mut start_height = None;
    while chain.height < arrival_height + MEASURED_BLOCKS {
        if chain.height == arrival_height {
            submit_jobs(&mut chain, 1, 1500, 1000 * run_blocks);
        }
        worker.run_block(&mut chain);
        start_height = start_height.or((worker.used_blocks[1] > 0).then_some(chain.height));
        chain.advance_blocks(1);
    }
    chain.assert_invariants();
    (100 * worker.used_blocks[1] / (MEASURED_BLOCKS * u64::from(core_count)), start_height)
}

fn list_workers() -> impl Iterator<Item = (AccountId, Role, u32)> {
    let roles = [(EXECUTOR, Role::Executor), (WATCHER, Role::Watcher)].into_iter();
    roles.flat_map(|(account, role)| [1, 4].map(|core_count| (account, role, core_count)))
}

/// At height 3,000 each expiry has doubled the endless jobs' leases several times.
#[test]
fn an_owner_gets_half_of_each_worker_beside_endless_jobs_whenever_it_arrives() {
    for worker in list_workers() {
        for (declared_steps, run_blocks, arrival_height) in
            [(100, 1, 1), (3000, 4, 1), (100, 30, 3000), (3000, 1, 3000)]
        {
            let (percent, start_height) =
                measure_late_owner(worker, declared_steps, run_blocks, arrival_height);
            let case = format!("{worker:?}, {run_blocks} blocks, from height {arrival_height}");
            println!("{case}: {percent}% from {start_height:?}");
            assert!(percent >= 45, "{case}: {percent}%");
            // The running lease and one that is prefetched behind it are each late after 14 blocks.
            assert!(start_height.unwrap() <= arrival_height + 2 * 14, "{case}: {start_height:?}");
        }
    }
}

#[test]
fn late_leases_that_keep_their_cores_take_most_of_a_worker() {
    PLANTED_FAULT.set(Some(Fault::LateLeasesKeepCores));
    let (percent, _) = measure_late_owner((EXECUTOR, Role::Executor, 1), 3000, 1, 3000);
    assert!(percent < 20, "{percent}%");
}

/// The first owner's four jobs take 2.5 times their declared 40 blocks. It has half of the cores, and
/// lends half of those while its leases are late.
#[test]
fn jobs_that_overrun_finish_beside_the_backlog_of_another_owner() {
    for (core_count, end_height) in [(1, 900), (4, 400)] {
        let mut chain = create_chain(&[(4, 40_000), (1500, 4000)]);
        let mut worker = MeasuringWorker::new(EXECUTOR, Role::Executor, core_count, [100, 4]);
        while chain.height < end_height {
            worker.run_block(&mut chain);
            chain.advance_blocks(1);
        }
        let jobs = chain.list_rows::<Jobs>(&0u32);
        let heights = Vec::from_iter(jobs.iter().map(|(_, job)| job.first_claim_height));
        assert!(!heights.contains(&None), "{core_count} cores: {heights:?}");
    }
}

/// Without prefetched leases, each core would idle for the blocks between a claim and its next job.
#[test]
fn one_endless_job_leaves_the_other_cores_their_prefetched_leases() {
    for owner_index in [0, 1] {
        let mut chain = create_chain(&[(1, 100)]);
        let mut worker = MeasuringWorker::new(EXECUTOR, Role::Executor, 8, [ENDLESS_BLOCKS, 1]);
        while chain.height < 35 {
            if chain.height == 20 {
                submit_jobs(&mut chain, owner_index, 1500, 1000);
            }
            worker.run_block(&mut chain);
            chain.advance_blocks(1);
        }
        assert_eq!(chain.get_row::<WorkerStates>(&EXECUTOR).late_count, 1);
        let lease_count = chain.list_tasks(EXECUTOR).len();
        assert!(lease_count > 4 * 7, "{lease_count} leases");
    }
}
