//! An owner's urgent jobs run and close first (S1, C6).

use super::support::*;
use crate::scheduler::Pool;

/// Each job takes one block, and a watcher checks one job per block.
fn create_chain() -> TestChain {
    let mut genesis = create_genesis(1);
    genesis.parameters.watch_cores = 1;
    let mut chain = TestChain::new(genesis);
    chain.apply_action(SUBMITTER, create_upload(&create_program(10)));
    chain
}

fn create_jobs(priorities: &[u8]) -> Vec<JobSpec> {
    let create_job = |(index, &priority)| JobSpec {
        priority,
        ..create_job_spec(index, hash_program(&create_program(10)), 1000)
    };
    priorities.iter().enumerate().map(create_job).collect()
}

#[test]
fn both_pools_run_an_owners_jobs_by_priority_and_then_by_batch() {
    let mut chain = create_chain();
    chain.submit_batch(&create_jobs(&[0, 5, 0]), &[WATCHER]);
    chain.submit_batch(&create_jobs(&[5, 0, 9]), &[WATCHER]);
    for pool in [Pool::Executors, Pool::Watchers(WATCHER)] {
        let ids = chain.list_queued_jobs(&(pool, SUBMITTER)).into_iter();
        let expected = [(1, 2), (0, 1), (1, 0), (0, 0), (0, 2), (1, 1)];
        assert_eq!(Vec::from_iter(ids.map(|id| (id.batch, id.index))), expected);
    }
}

#[test]
fn a_priority_takes_no_lease_from_another_owner() {
    let mut chain = create_chain();
    chain.submit_batch(&create_jobs(&[9; 8]), &[]);
    chain.submit_owned_batch(get_sybil(0), &create_jobs(&[0; 8]), &[]);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 8, 8));
    chain.advance_blocks(1);
    assert_eq!(chain.list_rows::<Tasks>(&(EXECUTOR, 1u32)).len(), 4);
}

/// So a watcher with an eighth more cores meets the windows that the urgent jobs have overtaken.
#[test]
fn urgent_windows_use_an_eighth_of_the_watch_cores_and_are_never_later_than_others() {
    let mut chain = create_chain();
    chain.submit_batch(&create_jobs(&[0; 20]), &[]);
    chain.submit_batch(&create_jobs(&[1, 9, 1, 1, 0]), &[]);
    let jobs = chain.list_rows::<Jobs>(&1u32).into_iter();
    // The height of the admission, `base_window_blocks` and the job's own block.
    let wait_blocks = jobs.map(|(_, job)| job.window_deadline_height.unwrap() - 1 - 10 - 1);
    assert_eq!(Vec::from_iter(wait_blocks), [0, 8, 16, 23, 24]);
}

#[test]
fn a_priority_above_the_limit_is_refused() {
    let (mut chain, jobs) = (create_chain(), create_jobs(&[10]));
    chain.apply_action(SUBMITTER, Action::CreateBatch(create_batch_spec("night", &jobs, &[])));
    let refusal = create_range_refusal("priority", 10, 0, 9);
    chain.assert_refused(SUBMITTER, Action::AddJobs { batch: 0, first_index: 0, jobs }, refusal);
}
