//! The CPU time of a night on the real store (journal/block-execution.md). For 40,000 jobs:
//! `GERDT_SCALE=20 cargo test --release -p gerdt-ledger throughput -- --nocapture`.

use super::support::*;
use crate::apply_block;
use gerdt_store::Store;
use rustix::time::{ClockId, clock_gettime};
use std::{collections::BTreeMap, time::Duration};

/// The allocator of the `gerdt` executable.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const JOBS_PER_BLOCK: usize = 5000;
const JOBS_PER_TRANSACTION: usize = 500;

/// Returns the output of `work` and the CPU time that it took on this thread.
fn measure_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    (work(), read_clock() - start)
}

/// Creates a chain with workers and an empty batch for the returned jobs.
fn create_night(scale: usize) -> (TestChain, Vec<JobSpec>, Trace) {
    let (mut genesis, elf) = (create_genesis(100 * scale), create_program(300));
    genesis.parameters.base_lease_blocks = 1000;
    let mut chain = TestChain::new(genesis);
    chain.is_audited = false;
    for index in 0..100 * scale {
        chain.apply_action(get_sybil(index), create_registration(Role::Executor, 8, 1));
    }
    for index in 0..20 * scale {
        chain.add_worker(SUBMITTER, get_worker(index), create_registration(Role::Watcher, 40, 5));
    }
    // Uneven lengths make the order of leases unrelated to the order of rows.
    let jobs = Vec::from_iter((0..2000 * scale).map(|index| {
        create_job_spec(index, hash_program(&elf), 1000 + index as u64 * 7919 % 10_007)
    }));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    let spec = create_batch_spec("night", &jobs, &[SUBMITTER]);
    chain.apply_action(SUBMITTER, Action::CreateBatch(spec));
    let trace = chain.create_trace(&History::execute_job(&elf, &jobs[0]));
    (chain, jobs, trace)
}

/// Returns one claim for each core that has a claimable job.
fn create_claims(chain: &mut TestChain, trace: &Trace) -> Vec<Transaction> {
    let mut workers = BTreeMap::from_iter(chain.list_rows::<Workers>(&()));
    let mut claims = Vec::new();
    for ((id, job, _), task) in chain.list_rows::<Tasks>(&()) {
        let worker = workers.get_mut(&id).unwrap();
        if worker.core_count > 0 && matches!(task, Task::Execute { is_claimable: true, .. }) {
            worker.core_count -= 1;
            claims.push(chain.create_transaction(worker.account, id, create_claim(job, trace)));
        }
    }
    claims
}

#[test]
fn store_and_memory_agree_after_a_night() {
    let (mut chain, jobs, trace) = create_night(read_setting("GERDT_SCALE", 1) as usize);
    let directory = tempfile::tempdir().unwrap();
    let (store, local) = (Store::open(directory.path()).unwrap(), Changes::new());
    let rows = chain.state.iter().map(|(key, value)| (key.clone(), Some(value.clone())));
    store.commit(0, &rows.collect(), &local).unwrap();

    let mut chunks = (0..).step_by(JOBS_PER_TRANSACTION).zip(jobs.chunks(JOBS_PER_TRANSACTION));
    let [mut execution_total, mut commit_total, mut max_block_time] = [Duration::ZERO; 3];
    let (mut write_count, mut written_bytes, mut block_bytes) = (0, 0, 0);
    while (chain.get_row::<Batches>(&0).settled_count as usize) < jobs.len() {
        let mut transactions = create_claims(&mut chain, &trace);
        for (first_index, jobs) in chunks.by_ref().take(JOBS_PER_BLOCK / JOBS_PER_TRANSACTION) {
            let action = Action::AddJobs { batch: 0, first_index, jobs: jobs.to_vec() };
            transactions.push(chain.create_transaction(SUBMITTER, SUBMITTER, action));
        }
        let block = chain.create_block(chain.get_proposer(), ALL_DRAINED, transactions);
        let (changes, execution_time) = measure_cpu_time(|| {
            apply_block(&chain.genesis, &store.get_snapshot(), &block).unwrap()
        });
        let (_, commit_time) =
            measure_cpu_time(|| store.commit(chain.height, &changes, &local).unwrap());
        execution_total += execution_time;
        commit_total += commit_time;
        max_block_time = max_block_time.max(execution_time + commit_time);
        write_count += changes.len();
        written_bytes += get_encoded_length(&changes);
        block_bytes += get_encoded_length(&block);
        chain.commit_block(changes);
    }
    let state = store.get_snapshot();
    println!(
        "execution {execution_total:.2?}, commit {commit_total:.2?}, slowest block \
         {max_block_time:.0?}, {write_count} writes of {written_bytes} bytes, blocks of \
         {block_bytes} bytes, state of {} bytes, {state:?}",
        state.get_size_bytes()
    );
    let rows = state.scan_bytes(&KeyRange { start: Vec::new(), end: None }, usize::MAX).unwrap();
    assert!(rows.into_iter().eq(chain.state));
}
