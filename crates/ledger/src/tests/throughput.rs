//! The CPU time of a night and of transfers on the real store (journal/block-execution.md). For
//! 40,000 jobs: `GERDT_SCALE=20 cargo test --release -p gerdt-ledger throughput -- --nocapture`.
//! `GERDT_JOB_COUNT` gives the same workers another number of jobs, and `GERDT_TURN_BLOCKS=1`
//! makes them five times as fast. `GERDT_EXECUTOR_COUNT` divides the tiny jobs among more workers.

use super::support::*;
use crate::apply_block;
use crate::schema::{JobStates, Timers};
use gerdt_store::{SnapshotReader, Store};
use gerdt_types::storage::{MAX_ACKNOWLEDGED_GROUP_COUNT, ShardCommitment};
use rustix::time::{ClockId, clock_gettime};
use std::{cell::Cell, time::Duration};

/// The allocator of the `gerdt` executable.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const VALIDATOR_COUNT: usize = 100;
const JOBS_PER_BLOCK: usize = 2000;
const JOBS_PER_TRANSACTION: usize = 500;
const TRANSFERS_PER_BLOCK: usize = 2500;

/// Returns the output of `work` and the CPU time that it took on this thread.
fn measure_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    (work(), read_clock() - start)
}

/// What a block does to the state tree, counted by table.
#[derive(Clone, Copy, Debug)]
enum Counter {
    Reads,
    Scans,
    Writes,
    /// The writes that leave their row as it was.
    RedundantWrites,
    WrittenBytes,
}

impl Counter {
    const ALL: [Self; 5] =
        [Self::Reads, Self::Scans, Self::Writes, Self::RedundantWrites, Self::WrittenBytes];
}

/// Counts by table identifier and [`Counter`]. Unlike times, they do not depend on the machine.
struct TableCounts(Vec<[Cell<usize>; Counter::ALL.len()]>);

impl TableCounts {
    fn add_count(&self, key: &[u8], counter: Counter, count: usize) {
        self.0[usize::from(key[0])][counter as usize].update(|sum| sum + count);
    }

    fn print_averages(&self, item_count: usize) {
        println!("per 100 items: {:?}", Counter::ALL);
        let tables = self.0.iter().map(|counts| counts.each_ref().map(Cell::get));
        let mut totals = [0; Counter::ALL.len()];
        for (table_id, counts) in tables.enumerate() {
            let averages = counts.map(|count| 100 * count / item_count);
            totals.iter_mut().zip(averages).for_each(|(total, average)| *total += average);
            if averages[..=Counter::Writes as usize].iter().sum::<usize>() >= 10 {
                println!("table {table_id}: {averages:?}");
            }
        }
        println!("all tables: {totals:?}");
    }
}

/// A state that counts its reads.
struct CountedState<'a>(SnapshotReader, &'a TableCounts);

impl StateRead for CountedState<'_> {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        self.1.add_count(key, Counter::Reads, 1);
        self.0.get_bytes(key)
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        self.1.add_count(&range.start, Counter::Scans, 1);
        self.0.scan_bytes(range, max_rows)
    }
}

/// A store that follows a [`TestChain`], and what each block cost it.
struct MeasuredStore {
    store: Store,
    _directory: tempfile::TempDir,
    /// The execution time and the commit time of each block.
    times: Vec<[Duration; 2]>,
    counts: TableCounts,
    block_bytes: usize,
    transaction_count: usize,
}

impl MeasuredStore {
    fn new(chain: &TestChain) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path()).unwrap();
        let rows = chain.state.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
        store.commit(0, &rows.collect(), &Changes::new()).unwrap();
        let counts = TableCounts(vec![Default::default(); 256]);
        Self {
            store,
            _directory: directory,
            times: Vec::new(),
            counts,
            block_bytes: 0,
            transaction_count: 0,
        }
    }

    fn execute_block(&mut self, chain: &mut TestChain, transactions: Vec<Transaction>) {
        let block = chain.create_block(chain.get_proposer(), ALL_DRAINED, transactions);
        let state = CountedState(SnapshotReader::new(self.store.get_snapshot()), &self.counts);
        let (changes, execution_time) =
            measure_cpu_time(|| apply_block(&chain.genesis, &state, &block).unwrap());
        drop(state);
        let (_, commit_time) = measure_cpu_time(|| {
            self.store.commit(chain.height, &changes, &Changes::new()).unwrap()
        });
        self.times.push([execution_time, commit_time]);
        for change @ (key, value) in changes.iter() {
            let is_redundant = chain.state.get(key).map(Vec::as_slice) == value;
            self.counts.add_count(key, Counter::Writes, 1);
            self.counts.add_count(key, Counter::RedundantWrites, is_redundant.into());
            self.counts.add_count(key, Counter::WrittenBytes, get_encoded_length(&change));
        }
        self.block_bytes += get_encoded_length(&block);
        self.transaction_count += block.transactions.len();
        chain.commit_block(changes);
    }

    /// `item_count` is the number of jobs or transfers.
    fn print_and_compare(self, chain: TestChain, item_count: usize) {
        let [execution_time, commit_time] =
            [0, 1].map(|index| self.times.iter().map(|times| times[index]).sum::<Duration>());
        let max_time = self.times.iter().map(|times| times[0] + times[1]).max().unwrap();
        // In a night it only admits and leases jobs.
        let first_time = self.times[0][0] + self.times[0][1];
        let state = self.store.get_snapshot();
        println!(
            "execution {execution_time:.2?}, commit {commit_time:.2?}, slowest block \
             {max_time:.0?}, first block {first_time:.0?}, {} transactions in {} blocks of {} bytes, state of {} bytes, {state:?}",
            self.transaction_count,
            self.times.len(),
            self.block_bytes,
            state.get_size_bytes()
        );
        self.counts.print_averages(item_count);
        let rows = state.scan_bytes(&KeyRange { start: Vec::new(), end: None }, usize::MAX);
        assert!(rows.unwrap().into_iter().eq(chain.state));
    }
}

/// Creates a chain with funded accounts, whose keys are as random as real ones.
fn create_chain(account_count: usize, steps_per_block: u64) -> (TestChain, Vec<AccountId>) {
    let create_account = |index| PublicKey(hash_value("account", &index).0);
    let accounts = Vec::from_iter((0..account_count).map(create_account));
    let mut genesis =
        Genesis { validators: create_validators(VALIDATOR_COUNT), ..create_genesis(0) };
    for validator in &mut genesis.validators.0 {
        validator.rpc_url = format!("http://{}:7601", validator.name);
    }
    genesis.balances.extend(accounts.iter().map(|&account| (account, INITIAL_BALANCE)));

    genesis.parameters.steps_per_block = steps_per_block;
    genesis.parameters.base_lease_blocks = 1000;
    // One account in six is a watcher with 16 cores. Fewer cores would lengthen the windows (C6).
    genesis.parameters.watch_cores = account_count as u64 / 6 * 16;
    let mut chain = TestChain::new(genesis);
    chain.is_audited = false;
    (chain, accounts)
}

/// Returns what a worker sends after each of its cores has finished one job.
fn create_worker_transactions(
    chain: &mut TestChain,
    id: WorkerId,
    trace: &Trace,
) -> Vec<Transaction> {
    let worker = chain.get_row::<Workers>(&id);
    let shards = Some(ShardCommitment { shard_count: VALIDATOR_COUNT as u16, root: Hash([1; 32]) });
    let mut tasks = chain.list_rows::<Tasks>(&id);
    // S3.
    tasks.sort_by_key(|(_, task)| match task {
        Task::Execute { assigned_height, .. } => Some(*assigned_height),
        _ => None,
    });
    let (mut actions, mut released_jobs, mut finished_count) = (Vec::new(), Vec::new(), 0);
    for ((_, job, _), task) in tasks {
        let Task::Execute { is_claimable, occupies_slot, leading_trace, .. } = task else {
            continue;
        };
        finished_count += u32::from(occupies_slot);
        if occupies_slot && finished_count > worker.core_count {
            continue;
        }
        if is_claimable {
            let create_full = || TraceReference::Full(trace.clone().into());
            let trace = leading_trace.map_or_else(create_full, TraceReference::Digest);
            actions.push(Action::Claim { job, trace, shards });
        } else if occupies_slot {
            released_jobs.push(job);
        }
    }
    if !released_jobs.is_empty() {
        actions.push(Action::ReleaseSlots { jobs: released_jobs });
    }
    actions.into_iter().map(|action| chain.create_transaction(worker.account, id, action)).collect()
}

fn create_acknowledgements(chain: &mut TestChain, holder_index: usize) -> Vec<Transaction> {
    let groups = chain.list_rows::<AcknowledgementGroups>(&()).into_iter();
    let groups = groups.map(|(index, group)| (index, group.get_awaited_bits(holder_index)));
    let groups = Vec::from_iter(groups.filter(|(_, bits)| *bits != 0));
    let key = get_validator(holder_index);
    let actions = (groups.chunks(MAX_ACKNOWLEDGED_GROUP_COUNT))
        .map(|groups| Action::AcknowledgeShards { generation: 0, groups: groups.to_vec() });
    actions.map(|action| chain.create_transaction(key, key, action)).collect()
}

/// Before protocol version 3, uneven lengths make the order of leases unrelated to the order of rows.
fn get_step_limit(job_index: usize) -> u64 {
    1000 + job_index as u64 * 7919 % 10_007
}

/// Creates a batch. Returns the actions that add its jobs, and the trace that all of them claim.
fn create_night(chain: &mut TestChain, job_count: usize) -> (Vec<Action>, Trace) {
    let elf = create_program(300);
    let program = hash_program(&elf);
    let jobs = Vec::from_iter(
        (0..job_count).map(|index| create_job_spec(index, program, get_step_limit(index))),
    );
    chain.apply_action(SUBMITTER, create_upload(&elf));
    let spec = create_batch_spec("night", &jobs, &[SUBMITTER]);
    chain.apply_action(SUBMITTER, Action::CreateBatch(spec));
    let mut trace = chain.create_trace(&History::execute_job(&elf, &jobs[0]));
    trace.terminal_state.result_bytes = 2_000_000;
    let chunks = (0..).step_by(JOBS_PER_TRANSACTION).zip(jobs.chunks(JOBS_PER_TRANSACTION));
    let actions = chunks.map(|(first_index, jobs)| Action::AddJobs {
        batch: 0,
        first_index,
        jobs: jobs.to_vec(),
    });
    (actions.collect(), trace)
}

/// Signs those of `actions` that one block admits, and removes them.
fn create_admissions(chain: &mut TestChain, actions: &mut Vec<Action>) -> Vec<Transaction> {
    let actions = actions.drain(..actions.len().min(JOBS_PER_BLOCK / JOBS_PER_TRANSACTION));
    actions.map(|action| chain.create_transaction(SUBMITTER, SUBMITTER, action)).collect()
}

#[test]
fn store_and_memory_agree_after_an_admission() {
    let job_count = 2000 * read_setting("GERDT_SCALE", 1) as usize;
    let (mut chain, _) = create_chain(6, 1000);
    let (mut admissions, _) = create_night(&mut chain, job_count);
    let mut store = MeasuredStore::new(&chain);
    while !admissions.is_empty() {
        let transactions = create_admissions(&mut chain, &mut admissions);
        store.execute_block(&mut chain, transactions);
    }
    assert_eq!(chain.list_rows::<Jobs>(&()).len(), job_count);
    store.print_and_compare(chain, job_count);
}

#[test]
fn store_and_memory_agree_after_a_night() {
    let scale = read_setting("GERDT_SCALE", 1) as usize;
    let job_count = read_setting("GERDT_JOB_COUNT", 2000 * scale as u64) as usize;
    // A core finishes a job, and a validator acknowledges shards, once in this many blocks.
    let turn_blocks = read_setting("GERDT_TURN_BLOCKS", 5) as usize;
    let (mut chain, workers) = create_chain(120 * scale, 1000);
    let (executors, watchers) = workers.split_at(100 * scale);
    for &executor in executors {
        chain.apply_action(executor, create_registration(Role::Executor, 16, 1));
    }
    for &watcher in watchers {
        chain.add_worker(SUBMITTER, watcher, create_registration(Role::Watcher, 16, 5));
    }
    let (mut admissions, trace) = create_night(&mut chain, job_count);
    let mut store = MeasuredStore::new(&chain);
    while (chain.get_row::<Batches>(&0).settled_count as usize) < job_count {
        let (mut transactions, turn) = (Vec::new(), chain.height as usize % turn_blocks);
        for &worker in workers.iter().skip(turn).step_by(turn_blocks) {
            transactions.extend(create_worker_transactions(&mut chain, worker, &trace));
        }
        // Like a leader.
        transactions.sort_by_key(|transaction| transaction.body.action.get_job());
        for holder_index in (turn..VALIDATOR_COUNT).step_by(turn_blocks) {
            transactions.extend(create_acknowledgements(&mut chain, holder_index));
        }
        transactions.extend(create_admissions(&mut chain, &mut admissions));
        store.execute_block(&mut chain, transactions);
    }
    let encodings = chain.list_rows::<Encodings>(&());
    assert_eq!(encodings.iter().filter(|row| row.1.dispersed_height.is_some()).count(), job_count);
    // A needless write or a row per timer would break no other test.
    if chain.height < chain.genesis.parameters.retention_blocks {
        for (table_id, max_count) in [(JobStates::ID, 7), (Timers::ID, 2), (AccountClaims::ID, 0)] {
            let write_count = store.counts.0[usize::from(table_id)][Counter::Writes as usize].get();
            assert!(write_count <= max_count * job_count, "table {table_id}: {write_count} writes");
        }
    }
    store.print_and_compare(chain, job_count);
}

/// Returns the groups in which a worker claims up to `max_count` jobs.
fn create_groups(
    chain: &mut TestChain,
    id: WorkerId,
    trace: &Trace,
    max_count: usize,
) -> Vec<Transaction> {
    let tasks = chain.list_rows::<Tasks>(&id).into_iter();
    let members = tasks.filter_map(|((_, job, _), task)| {
        let Task::Execute { is_claimable: true, leading_trace, .. } = task else { return None };
        let create_full = || TraceReference::Full(trace.clone().into());
        let trace = leading_trace.map_or_else(create_full, TraceReference::Digest);
        Some(ClaimMember { job, trace, shards: None })
    });
    let members = Vec::from_iter(members.take(max_count));
    let account = chain.get_row::<Workers>(&id).account;
    let groups = members.chunks(limits::MAX_CLAIM_MEMBER_COUNT);
    let actions = groups.map(|members| Action::ClaimJobs { members: members.to_vec() });
    actions.map(|action| chain.create_transaction(account, id, action)).collect()
}

/// Jobs without compute or results. The workers of each role claim up to 8,000 per block.
#[test]
fn store_and_memory_agree_after_tiny_jobs() {
    let job_count = 2000 * read_setting("GERDT_SCALE", 1) as usize;
    let executor_count = read_setting("GERDT_EXECUTOR_COUNT", 64) as usize;
    let (mut chain, workers) = create_chain(executor_count + 128, 100_000_000);
    let (executors, watchers) = workers.split_at(executor_count);
    let slot_count = (16_384 / executor_count as u32).max(64);
    for &executor in executors {
        chain.apply_action(executor, create_registration(Role::Executor, slot_count, 4));
    }
    for &watcher in watchers {
        chain.add_worker(SUBMITTER, watcher, create_registration(Role::Watcher, 1024, 16));
    }
    let (mut admissions, mut trace) = create_night(&mut chain, job_count);
    trace.terminal_state.result_bytes = 0;
    let mut store = MeasuredStore::new(&chain);
    while (chain.get_row::<Batches>(&0).settled_count as usize) < job_count {
        let mut transactions = Vec::new();
        for workers in [executors, watchers] {
            for &worker in workers {
                transactions.extend(create_groups(
                    &mut chain,
                    worker,
                    &trace,
                    8000 / workers.len(),
                ));
            }
        }
        // Like a leader.
        transactions.sort_by_key(|transaction| transaction.body.action.get_members()[0].job);
        for _ in 0..4 {
            transactions.extend(create_admissions(&mut chain, &mut admissions));
        }
        store.execute_block(&mut chain, transactions);
    }
    let jobs = chain.list_rows::<Jobs>(&());
    assert!(jobs.into_iter().all(|(_, job)| job.settlement.unwrap().is_verified));
    store.print_and_compare(chain, job_count);
}

#[test]
fn store_and_memory_agree_after_transfers() {
    let (mut chain, accounts) = create_chain(10_000, 1000);
    let mut store = MeasuredStore::new(&chain);
    let mut indexes = 0..;
    for _ in 0..8 * read_setting("GERDT_SCALE", 1) {
        let transactions = indexes.by_ref().take(TRANSFERS_PER_BLOCK).map(|index| {
            let [sender, recipient] =
                [index, index * index / 7].map(|index| accounts[index % accounts.len()]);
            let action = Action::Transfer { recipient, amount: Amount(1) };
            chain.create_transaction(sender, sender, action)
        });
        let transactions = transactions.collect();
        store.execute_block(&mut chain, transactions);
    }
    let receipts = chain.list_rows::<Receipts>(&());
    assert_eq!(receipts.iter().filter(|row| row.1.refusal.is_none()).count(), indexes.start);
    store.print_and_compare(chain, indexes.start);
}
