//! Runs of short jobs that one visit leases to a worker (S2). [`TestChain::assert_invariants`] compares
//! the leases with their workers' rows and bonds after each block.

use super::scheduler::list_job_ids;
use super::support::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn a_long_queue_of_short_jobs_is_leased_in_runs_and_its_tail_singly() {
    let (mut genesis, elf) = (create_genesis(2), create_program(10));
    genesis.parameters.steps_per_block = 100_000_000;
    let mut chain = TestChain::new(genesis);
    let jobs = (0..330).map(|index| create_job_spec(index, hash_program(&elf), 1000));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.submit_batch(&Vec::from_iter(jobs), &[]);
    let workers = [(EXECUTOR, 200), (get_sybil(0), 200), (get_sybil(1), 5)];
    for (worker, slot_count) in workers {
        chain.apply_action(worker, create_registration(Role::Executor, slot_count, slot_count));
    }
    chain.advance_blocks(1);
    let [first, second, third] = workers
        .map(|(worker, _)| Vec::from_iter(list_job_ids(&chain, worker).iter().map(|id| id.index)));
    assert!(first.starts_with(&Vec::from_iter(0..32)), "{first:?}");
    assert!(second.starts_with(&Vec::from_iter(32..64)), "{second:?}");
    assert_eq!(third, Vec::from_iter(64..69));
    assert_eq!((first.len(), second.len()), (163, 162));
}

#[test]
fn jobs_are_leased_in_runs_while_their_batch_has_many_more_to_add() {
    for (protocol_version, job_count, run_length) in [(7, 400, 32), (7, 200, 1), (6, 400, 1)] {
        let (mut genesis, elf) = (create_genesis(1), create_program(10));
        genesis.protocol_version = protocol_version;
        genesis.parameters.steps_per_block = 100_000_000;
        let mut chain = TestChain::new(genesis);
        let jobs = (0..job_count).map(|index| create_job_spec(index, hash_program(&elf), 1000));
        let jobs = Vec::from_iter(jobs);
        let spec = create_batch_spec("night", &jobs, &[]);
        chain.apply_action(SUBMITTER, create_upload(&elf));
        chain.apply_action(SUBMITTER, Action::CreateBatch(spec));
        let jobs = jobs[..64].to_vec();
        chain.apply_action(SUBMITTER, Action::AddJobs { batch: 0, first_index: 0, jobs });
        for worker in [EXECUTOR, get_sybil(0)] {
            chain.apply_action(worker, create_registration(Role::Executor, 64, 64));
        }
        chain.advance_blocks(1);
        let ids = list_job_ids(&chain, EXECUTOR);
        let runs = ids.chunk_by(|left, right| left.index + 1 == right.index);
        assert_eq!(runs.map(<[_]>::len).max(), Some(run_length), "{protocol_version}: {ids:?}");
    }
}

/// Two owners' jobs have uneven bonds, which one executor can fund only in part. Workers claim, return
/// and withhold leases at random, and then behave.
#[test]
fn random_workers_leave_no_short_job_unsettled() {
    for seed in 0..read_setting("GERDT_SEED_COUNT", 3) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut genesis, elf) = (create_genesis(4), create_program(10));
        genesis.parameters.steps_per_block = 100_000_000;
        genesis.balances.insert(get_sybil(0), Amount(40 * genesis.parameters.min_bond.0));
        let mut chain = TestChain::new(genesis);
        let jobs = Vec::from_iter((0..400).map(|index| JobSpec {
            limit: Amount::from_units(10u64.pow(random.random_range(0..7))),
            ..create_job_spec(index, hash_program(&elf), 1000)
        }));
        let trace = chain.create_trace(&History::execute_job(&elf, &jobs[0]));
        chain.apply_action(SUBMITTER, create_upload(&elf));
        for owner in [SUBMITTER, get_sybil(3)] {
            chain.submit_owned_batch(owner, &jobs, &[WATCHER]);
        }
        let executors = [EXECUTOR, get_sybil(0), get_sybil(1)].map(|key| (key, Role::Executor));
        while chain.list_rows::<Batches>(&()).iter().any(|(_, batch)| batch.settled_count < 400) {
            assert!(chain.height < 300, "seed {seed}");
            for (worker, role) in executors.into_iter().chain([(WATCHER, Role::Watcher)]) {
                let slot_count = random.random_range(20..100);
                _ = chain.submit_action(worker, create_registration(role, slot_count, 4));
                for job in list_job_ids(&chain, worker) {
                    let action = match random.random_range(0..100) {
                        0 if chain.height < 30 => create_return(&[job]),
                        1..85 if chain.height < 30 => continue,
                        _ => create_claim(job, &trace),
                    };
                    _ = chain.submit_action(worker, action);
                }
            }
            chain.advance_blocks(1);
        }
    }
}
