//! The cost of [`apply_block`] as jobs, disputes, sybils and workers grow.
//!
//! The tests assert on row operations, which are exact, and print the times. For 400,000 jobs and
//! 50,000 disputes: `GERDT_SCALE=50 cargo test --release -p gerdt-ledger scale -- --nocapture`.
#![allow(clippy::disallowed_types, reason = "measured times are only printed")]

use super::support::*;
use crate::apply_block;
use std::cell::Cell;
use std::time::{Duration, Instant};

/// Counts the rows that are read through it.
struct CountingState<'a>(&'a State, Cell<usize>);

impl StateRead for CountingState<'_> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.1.update(|count| count + 1);
        self.0.get_bytes(key)
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        self.0.scan_bytes(range, max_rows).inspect(|rows| self.1.update(|count| count + rows.len()))
    }
}

#[derive(Clone, Copy, Debug)]
struct Load {
    job_count: usize,
    executor_count: usize,
    sybils_per_job: usize,
}

#[derive(Debug, Default)]
struct Cost {
    block_count: usize,
    transaction_count: usize,
    read_count: usize,
    write_count: usize,
    written_bytes: usize,
    total_time: Duration,
    max_block_time: Duration,
}

impl Cost {
    /// Applies `transactions` in full blocks, or one empty block.
    fn measure_blocks(&mut self, chain: &mut TestChain, transactions: Vec<Transaction>) {
        self.transaction_count += transactions.len();
        let mut transactions = transactions.into_iter().peekable();
        loop {
            let mut byte_count = 0;
            let next_transaction = || {
                transactions.next_if(|transaction| {
                    byte_count += get_encoded_length(transaction);
                    byte_count <= limits::MAX_BLOCK_BYTES
                })
            };
            let block = chain.create_block(
                chain.get_proposer(),
                ALL_DRAINED,
                std::iter::from_fn(next_transaction).collect(),
            );
            let (state, start) = (CountingState(&chain.state, Cell::new(0)), Instant::now());
            let changes = apply_block(&chain.genesis, &state, &block).unwrap();
            self.max_block_time = self.max_block_time.max(start.elapsed());
            self.total_time += start.elapsed();
            self.block_count += 1;
            self.read_count += state.1.get();
            self.write_count += changes.len();
            self.written_bytes += get_encoded_length(&changes);
            chain.commit_block(changes);
            if transactions.peek().is_none() {
                return;
            }
        }
    }
}

/// Settles a verified batch in which every job is challenged by `sybils_per_job` playing sybils.
/// Returns the row operations per transaction.
fn measure_load(load: Load) -> usize {
    let mut genesis = create_genesis(load.sybils_per_job + load.executor_count);
    genesis.parameters = Parameters {
        dissection_arity: 16,
        min_stride_steps: 256,
        base_lease_blocks: 1000,
        base_game_blocks: 10_000,
        ..genesis.parameters
    };
    let (mut chain, elf, mut cost) =
        (TestChain::new(genesis), create_program(1000), Cost::default());
    chain.is_audited = false;
    let jobs = Vec::from_iter(
        (0..load.job_count).map(|index| create_job_spec(index, hash_program(&elf), 1000)),
    );
    let truth = History::execute_job(&elf, &jobs[0]);
    let lies = (0..load.sybils_per_job).map(|index| {
        (get_sybil(index), truth.forge_run(1000 - index as u64 % 1000, 1000, index as u64))
    });
    let lies = std::collections::BTreeMap::from_iter(lies);
    for index in 0..load.executor_count {
        chain.apply_action(
            get_sybil(load.sybils_per_job + index),
            create_registration(Role::Executor, 4, 1),
        );
        chain.add_worker(SUBMITTER, get_worker(index), create_registration(Role::Watcher, 4, 1));
    }
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.apply_action(
        SUBMITTER,
        Action::CreateBatch(create_batch_spec("night", &jobs, &[SUBMITTER])),
    );
    let additions = (0..).step_by(500).zip(jobs.chunks(500)).map(|(first_index, jobs)| {
        (SUBMITTER, SUBMITTER, Action::AddJobs { batch: 0, first_index, jobs: jobs.to_vec() })
    });
    let mut actions = Vec::from_iter(additions);
    while (chain.get_row::<Batches>(&0).settled_count as usize) < load.job_count {
        for ((worker, job, _), task) in chain.list_rows::<Tasks>(&()) {
            let account =
                chain.find_row::<Workers>(&worker).map_or(worker, |worker| worker.account);
            match task {
                Task::Execute { leading_trace: Some(digest), .. } => {
                    actions.push((
                        account,
                        worker,
                        Action::Claim { job, trace: TraceReference::Digest(digest), shards: None },
                    ));
                }
                Task::Execute { is_claimable: true, .. } => {
                    let claimants = [(&account, &truth)].into_iter().chain(&lies);
                    actions.extend(claimants.map(|(&key, history)| {
                        (key, key, create_claim(job, &chain.create_trace(history)))
                    }));
                }
                _ => {}
            }
        }
        for ((worker, job, _), task) in chain.list_rows::<GameTasks>(&()) {
            if let Task::Play(pairing) = task
                && let Some(lie) = lies.get(&pairing.opponent_worker)
            {
                actions.extend(
                    truth.play_game(job, &task, lie, 16).map(|action| (worker, worker, action)),
                );
            }
        }
        let transactions = actions
            .drain(..)
            .map(|(account, signer, action)| chain.create_transaction(account, signer, action))
            .collect();
        cost.measure_blocks(&mut chain, transactions);
    }
    crate::audit_supply(&chain.genesis, &chain.state).unwrap();
    assert_eq!(chain.get_row::<Batches>(&0).total_payout.0, PAYOUT.0 * load.job_count as u64);
    println!("{load:?}\n  {cost:?}");
    (cost.read_count + cost.write_count) / cost.transaction_count
}

/// Asserts that a transaction costs at most a quarter more under ten times the load.
fn assert_linear_cost(create_load: fn(usize) -> Load) {
    let scale = read_setting("GERDT_SCALE", 1) as usize;
    let [small_cost, large_cost] = [scale, 10 * scale].map(create_load).map(measure_load);
    assert!(
        4 * large_cost <= 5 * small_cost,
        "row operations grew from {small_cost} to {large_cost}"
    );
}

#[test]
fn cost_is_linear_in_jobs_and_workers() {
    assert_linear_cost(|scale| Load {
        job_count: 800 * scale,
        executor_count: 4 * scale,
        sybils_per_job: 0,
    });
}

#[test]
fn cost_is_linear_in_disputes() {
    assert_linear_cost(|scale| Load {
        job_count: 100 * scale,
        executor_count: 4 * scale,
        sybils_per_job: 1,
    });
}

#[test]
fn cost_is_linear_in_sybils() {
    assert_linear_cost(|scale| Load {
        job_count: 1,
        executor_count: 1,
        sybils_per_job: 50 * scale,
    });
}
