//! A convicted executor's key loses its leases (L5). Its first exclusion lasts 10 blocks, and the longest 200.

use super::scheduler::{list_job_ids, register_executor};
use super::support::*;
use super::{Fault, PLANTED_FAULT};
use crate::scheduler::exclusions::EXCLUSION_BUDGET;

fn create_chain(job_count: usize) -> (TestChain, History) {
    let (mut chain, elf) = (TestChain::new(create_genesis(1)), create_program(200));
    let create_job = |index| create_job_spec(index, hash_program(&elf), 1000);
    let jobs = Vec::from_iter((0..job_count).map(create_job));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.submit_batch(&jobs, &[WATCHER]);
    (chain, History::execute_job(&elf, &jobs[0]))
}

/// Makes [`EXECUTOR`] claim `job` with a false trace, and refutes that in the open block.
fn convict_executor(chain: &mut TestChain, truth: &History, job: JobId) {
    let players = [(EXECUTOR, truth.forge_run(100, 300, 0)), (WATCHER, truth.clone())]
        .map(|(account, history)| Player { account, history });
    for Player { account, history } in &players {
        chain.apply_action(*account, create_claim(job, &chain.create_trace(history)));
    }
    let (account, refutation) = chain.plan_refutations(&players).pop().unwrap();
    chain.apply_action(account, refutation);
}

/// Deletes the row of [`EXECUTOR`] and registers it again. Returns the blocks until it has a lease.
fn count_excluded_blocks(chain: &mut TestChain) -> u64 {
    let start_height = chain.height;
    chain.advance_blocks(1);
    register_executor(chain, EXECUTOR, 0, 0);
    assert_eq!(chain.find_row::<Workers>(&EXECUTOR), None);
    register_executor(chain, EXECUTOR, 4, 4);
    while list_job_ids(chain, EXECUTOR).is_empty() {
        chain.advance_blocks(1);
    }
    chain.height - 1 - start_height
}

#[test]
fn each_conviction_doubles_the_exclusion_although_most_claims_are_right() {
    let (mut chain, truth) = create_chain(100);
    register_executor(&mut chain, EXECUTOR, 4, 4);
    chain.advance_blocks(1);
    let block_counts = [(); 7].map(|()| {
        let ids = list_job_ids(&chain, EXECUTOR);
        for &id in &ids[1..] {
            chain.apply_action(EXECUTOR, create_claim(id, &chain.create_trace(&truth)));
        }
        convict_executor(&mut chain, &truth, ids[0]);
        count_excluded_blocks(&mut chain)
    });
    assert_eq!(block_counts, [10, 20, 40, 80, 160, 200, 200]);
}

#[test]
fn convictions_are_forgotten_verification_blocks_after_the_exclusion() {
    for (idle_blocks, expected) in [(197, 20), (198, 10)] {
        let (mut chain, truth) = create_chain(10);
        register_executor(&mut chain, EXECUTOR, 1, 1);
        chain.advance_blocks(1);
        convict_executor(&mut chain, &truth, JOB);
        chain.advance_blocks(10 + 1 + idle_blocks);
        register_executor(&mut chain, EXECUTOR, 1, 1);
        chain.advance_blocks(1);
        let id = list_job_ids(&chain, EXECUTOR)[0];
        convict_executor(&mut chain, &truth, id);
        assert_eq!(count_excluded_blocks(&mut chain), expected);
    }
}

#[test]
fn another_key_of_the_account_keeps_its_leases_and_gets_the_returned_ones() {
    let (mut chain, truth) = create_chain(5);
    register_executor(&mut chain, EXECUTOR, 3, 3);
    chain.advance_blocks(1);
    chain.add_worker(EXECUTOR, get_worker(0), create_registration(Role::Executor, 16, 16));
    chain.advance_blocks(1);
    let held = chain.list_tasks(get_worker(0));
    convict_executor(&mut chain, &truth, JOB);
    chain.advance_blocks(1);
    assert_eq!(list_job_ids(&chain, get_worker(0)), [1, 2, 3, 4].map(get_job_id));
    assert_eq!(chain.list_tasks(get_worker(0))[2..], held);
}

#[test]
fn a_block_returns_a_bounded_number_of_leases() {
    let job_count = 2 * EXCLUSION_BUDGET + 11;
    let (mut chain, truth) = create_chain(job_count);
    chain.is_audited = false;
    register_executor(&mut chain, EXECUTOR, job_count as u32, job_count as u32);
    chain.advance_blocks(1);
    convict_executor(&mut chain, &truth, JOB);
    let lease_counts = [(); 3].map(|()| {
        chain.advance_blocks(1);
        list_job_ids(&chain, EXECUTOR).len()
    });
    assert_eq!(lease_counts, [EXCLUSION_BUDGET + 10, 10, 0]);
    assert_eq!(chain.get_account(EXECUTOR).bonded, Amount::ZERO);
    chain.assert_invariants();
}

#[test]
fn an_excluded_key_gets_the_jobs_without_a_verifier_that_no_other_executor_takes() {
    for (fault, verifiers, has_other_executor, expected) in [
        (None, &[][..], false, 4),
        (None, &[], true, 0),
        (None, &[WATCHER], false, 0),
        (Some(Fault::ExclusionStallsJobs), &[], false, 0),
    ] {
        PLANTED_FAULT.set(fault);
        let (mut chain, truth) = create_chain(4);
        register_executor(&mut chain, EXECUTOR, 4, 4);
        chain.advance_blocks(1);
        (0..4).for_each(|index| convict_executor(&mut chain, &truth, get_job_id(index)));
        register_executor(&mut chain, EXECUTOR, 4, 4);
        if has_other_executor {
            register_executor(&mut chain, get_sybil(0), 1, 1);
        }
        let program = chain.get_row::<JobSpecs>(&JOB).program;
        let jobs = Vec::from_iter((0..10).map(|index| create_job_spec(index, program, 1000)));
        chain.submit_batch(&jobs, verifiers);
        for _ in 0..18 {
            chain.advance_blocks(1);
            if has_other_executor {
                register_executor(&mut chain, get_sybil(0), 1, 1);
            }
        }
        assert!(chain.get_row::<WorkerStates>(&EXECUTOR).is_excluded);
        assert_eq!(list_job_ids(&chain, EXECUTOR).len(), expected, "{fault:?}, {verifiers:?}");
    }
}
