//! The activation of version 4 on the workers, queues and leases of version 3.

use super::support::*;
use super::v3_recordings::load_recordings;
use crate::{schema::Version3Heights, v3::scheduler::QueuedJobs};

/// Every later block is audited. Its transactions were made for version 3, so some are refused.
#[test]
fn every_recorded_chain_keeps_its_invariants_across_an_activation() {
    for recording in load_recordings() {
        let (mut chain, block_count) = (recording.create_chain(), recording.blocks.len().min(60));
        for (index, block) in recording.blocks[..block_count].iter().enumerate() {
            if index % 7 == 1 && block.header.next_validators.is_none() {
                for versions in [&[4][..], &[5], &[4, 5]] {
                    let mut chain = chain.clone();
                    println!("{} at height {} to {versions:?}", recording.name, chain.height);
                    for (offset, block) in recording.blocks[index..block_count].iter().enumerate() {
                        if let Some(&version) = versions.get(offset / 3).filter(|_| offset % 3 == 0)
                        {
                            chain.activate_protocol(version);
                        }
                        chain.end_block(0, ALL_DRAINED, block.transactions.clone());
                    }
                }
            }
            chain.commit_block(crate::apply_block(&chain.genesis, &chain.state, block).unwrap());
        }
    }
}

#[test]
fn a_verifiers_executor_no_longer_counts_as_both_parties() {
    let (mut chain, elf) =
        (TestChain::new(Genesis { protocol_version: 3, ..create_genesis(0) }), create_program(10));
    let jobs = [0, 1].map(|index| create_job_spec(index, hash_program(&elf), 1000));
    let (own_executor, lie) = (get_worker(0), create_synthetic_trace(10, 64, 700));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.add_worker(WATCHER, own_executor, create_registration(Role::Executor, 2, 2));
    chain.submit_batch(&jobs, &[WATCHER]);
    chain.advance_blocks(1);
    chain.submit_worker_action(WATCHER, own_executor, create_claim(JOB, &lie)).unwrap();
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.activate_protocol(4);
    chain.advance_blocks(1);

    assert_eq!(chain.list_tasks(own_executor), []);
    assert_eq!(chain.get_row::<Jobs>(&get_job_id(1)).lease.unwrap().account, EXECUTOR);
    assert!(!chain.wait_for_settlement().is_verified);
    assert_eq!(chain.get_row::<ExecutionCounts>(&JOB), 1);
}

/// Upgrades to version 5 after an executor of the verifier `WATCHER` has claimed the job under
/// version 3. Worker 0 is that executor, and worker 1 the verifier's watcher.
fn upgrade_after_verifiers_execution() -> (TestChain, Action) {
    let (mut chain, elf) =
        (TestChain::new(Genesis { protocol_version: 3, ..create_genesis(0) }), create_program(10));
    let (executor, watcher) = (get_worker(0), get_worker(1));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.add_worker(WATCHER, executor, create_registration(Role::Executor, 1, 1));
    chain.add_worker(WATCHER, watcher, create_registration(Role::Watcher, 1, 1));
    chain.submit_batch(&[create_job_spec(0, hash_program(&elf), 1000)], &[WATCHER]);
    chain.advance_blocks(1);
    let claim = create_claim(JOB, &create_synthetic_trace(10, 64, 700));
    chain.submit_worker_action(WATCHER, executor, claim.clone()).unwrap();
    chain.activate_protocol(5);
    (chain, claim)
}

#[test]
fn the_claim_of_a_verifiers_executor_awaits_a_check_after_the_upgrade() {
    let (mut chain, _) = upgrade_after_verifiers_execution();
    let claim_height = chain.get_job().first_claim_height.unwrap();
    let min_height = claim_height + chain.genesis.parameters.verification_blocks;
    chain.advance_to_height(min_height);
    let settlement = chain.wait_for_settlement();
    assert!(!settlement.is_verified && settlement.height >= min_height);
    assert_eq!(chain.get_row::<ExecutionCounts>(&JOB), 1);
}

#[test]
fn a_watcher_verifies_the_claim_of_its_accounts_executor_after_the_upgrade() {
    let (mut chain, claim) = upgrade_after_verifiers_execution();
    let (executor, watcher) = (get_worker(0), get_worker(1));
    chain.advance_blocks(1);
    assert!(matches!(chain.list_tasks(watcher)[..], [Task::Execute { .. }]));
    let refusals = [executor, watcher, watcher]
        .map(|worker| chain.submit_worker_action(WATCHER, worker, claim.clone()).err());
    assert_eq!(refusals, [Some(Refusal::Duplicate), None, Some(Refusal::Duplicate)]);
    assert!(chain.wait_for_settlement().is_verified);
}

#[test]
fn a_watcher_refutes_the_claim_of_its_accounts_executor_after_the_upgrade() {
    let (mut chain, _) = upgrade_after_verifiers_execution();
    let genesis = Genesis { protocol_version: 3, ..create_genesis(0) };
    let (_, truth) = TestChain::with_job(genesis, &create_program(10), &[WATCHER]);
    let challenge = create_claim(JOB, &chain.create_trace(&truth));
    chain.submit_worker_action(WATCHER, get_worker(1), challenge).unwrap();
    assert_eq!(chain.get_job().status, JobStatus::Disputed);
    for _ in 0..10 * chain.get_terms().game_blocks {
        chain.serve_replays(&truth);
        if chain.get_job().has_ended() {
            break;
        }
        chain.advance_blocks(1);
    }
    assert!(chain.assert_settles_to(&truth).is_verified);
    assert!(matches!(chain.list_eliminations()[..], [Some(_), None]));
}

#[test]
fn a_production_chain_keeps_its_owners_and_counts_its_watchers_cores() {
    let genesis = Genesis { protocol_version: 3, is_test_network: false, ..create_genesis(0) };
    let (mut chain, owner, elf) = (TestChain::new(genesis), get_worker(0), create_program(10));
    chain.apply_action(
        SUBMITTER,
        Action::Transfer { recipient: owner, amount: Amount::from_units(5000) },
    );
    chain.apply_action(owner, create_upload(&elf));
    chain.apply_action(WATCHER, create_registration(Role::Watcher, 500, 500));
    chain.submit_owned_batch(owner, &[create_job_spec(0, hash_program(&elf), 1000)], &[]);
    chain.activate_protocol(4);
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 1, 1));
    chain.advance_blocks(1);
    assert_eq!(chain.get_job().status, JobStatus::Leased);
    assert_eq!(chain.get_row::<ActiveParameters>(&()).1.watch_cores, 500);
}

#[test]
fn declared_cores_do_not_set_watch_cores_at_the_activation_of_version_5() {
    let mut chain = TestChain::new(Genesis { protocol_version: 3, ..create_genesis(1) });
    chain.apply_action(get_sybil(0), create_registration(Role::Watcher, 1000, 1000));
    chain.activate_protocol(5);
    let expected = Parameters::default().watch_cores;
    assert_eq!(chain.get_row::<ActiveParameters>(&()).1.watch_cores, expected);
}

#[test]
fn jobs_that_were_added_before_version_3_keep_their_order_and_leave_the_queue() {
    for protocol_version in [3, 4, 5] {
        let mut genesis = Genesis { protocol_version: 2, ..create_genesis(0) };
        genesis.parameters.prefetch_steps = 10_000;
        let (mut chain, elf) = (TestChain::new(genesis), create_program(10));
        let jobs = [1100, 2500, 1200].into_iter().enumerate();
        let jobs = jobs.map(|(index, steps)| create_job_spec(index, hash_program(&elf), steps));
        let jobs = Vec::from_iter(jobs);
        chain.apply_action(SUBMITTER, create_upload(&elf));
        chain.state.insert(Version3Heights::encode_key(&()), encode(&(chain.height + 1)));
        chain.submit_batch(&jobs, &[]);
        chain.advance_blocks(1);
        chain.submit_batch(&jobs, &[]);
        let rows = chain.list_rows::<QueuedJobs>(&()).into_iter();
        let queue = Vec::from_iter(rows.map(|((_, _, job), ())| (job.batch, job.index)));
        assert_eq!(queue, [(1, 1), (0, 1), (1, 0), (1, 2), (0, 2), (0, 0)]);

        if protocol_version >= 4 {
            chain.activate_protocol(protocol_version);
        }
        chain.apply_action(EXECUTOR, create_registration(Role::Executor, 8, 8));
        chain.advance_blocks(2);
        assert_eq!(chain.list_tasks(EXECUTOR).len(), 6);
        assert!(chain.list_rows::<QueuedJobs>(&()).is_empty());
    }
}
