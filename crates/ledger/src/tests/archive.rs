//! Sealing (A1 to A3). Its property is that a chain differs from one without it only in where rows are.

mod model;

use super::payments::{create_paid_key, create_run_start};
use super::random_blocks::RandomChain;
use super::support::*;
use super::{Fault, PLANTED_FAULT};
use crate::schema::{JobStates, SealingCursor};
use gerdt_types::archive::{
    ARCHIVED_TABLE_IDS, ArchiveReader, MAX_PAGE_BYTES, MAX_PAGE_ROW_COUNT, hash_page,
    list_new_pages,
};
use std::collections::{BTreeMap, BTreeSet};

const RETENTION_BLOCKS: u64 = 70;

impl TestChain {
    /// Reads the pages that `changes` seal as a client does, from their tables' new roots.
    pub fn record_sealed_rows(&mut self, changes: &Changes) {
        let pages = list_new_pages(changes).unwrap().into_iter();
        let pages = BTreeMap::from_iter(pages.map(|bytes| (hash_page(&bytes), bytes)));
        let roots_range = ArchiveRoots::get_prefix_range(&());
        for (key, roots) in changes.list_range(&roots_range) {
            let (ranges, mut rows) = ([KeyRange::from_prefix(vec![key[1]])], [Vec::new()]);
            let mut reader = ArchiveReader::new(&ranges, &rows);
            let mut reference =
                decode::<Vec<archive::PageReference>>(roots.unwrap()).unwrap().pop();
            while let Some(index) = reference.take_if(|reference| reference.level > 0) {
                reference = index.list_children(&pages[&index.hash]).unwrap().pop();
            }
            reader.add_references(reference);
            for reference in reader.take_pending_pages() {
                assert!(pages[&reference.hash].len() <= MAX_PAGE_BYTES);
                reader.add_page(&reference, &pages[&reference.hash]).unwrap();
            }
            reader.merge_rows(&ranges, &mut rows);
            self.archived_rows.extend(rows.concat());
        }
    }

    /// Returns the live and archived rows, without those that only sealing can change.
    fn merge_archive(&self) -> State {
        let mut rows = self.archived_rows.clone();
        rows.extend(self.state.clone());
        // An archived job changes the reason of some refusals.
        let table_ids = [ArchiveRoots::ID, NewPages::ID, SealingCursor::ID, Receipts::ID];
        rows.retain(|key, _| !table_ids.contains(&key[0]));
        rows
    }

    fn count_live_rows(&self, table_id: u8) -> usize {
        self.state.keys().filter(|key| key[0] == table_id).count()
    }
}

/// Applies random blocks to a chain that seals under `fault`, and to one that never seals. Returns the
/// tables that have archived rows.
fn compare_histories(seed: u64, fault: Option<Fault>) -> BTreeSet<u8> {
    let mut genesis = create_genesis(0);
    genesis.parameters.result_retention_blocks = 10 + seed % 5 * 10;
    let mut random_chain = RandomChain::from_genesis(genesis, seed);
    let mut unsealed = random_chain.chain.clone();
    for _ in 0..300 {
        let (mut block, chain) = (random_chain.create_block(), &mut random_chain.chain);
        // The owner submits a job again, at its own index or the next.
        let specs = chain.list_rows::<JobSpecs>(&());
        if let Some((id, spec)) = specs.get(chain.height as usize % specs.len().max(1)).cloned() {
            let (owner, first_index) =
                (chain.get_row::<Batches>(&id.batch).owner, id.index + chain.height as u32 / 2 % 2);
            let action = Action::AddJobs { batch: id.batch, first_index, jobs: vec![spec] };
            block.transactions.push(chain.create_transaction(owner, owner, action));
        }
        for (chain, fault) in
            [(&mut *chain, fault), (&mut unsealed, Some(Fault::SealingNeverStarts))]
        {
            PLANTED_FAULT.set(fault);
            chain.commit_block(crate::apply_block(&chain.genesis, &chain.state, &block).unwrap());
        }
        let height = chain.height;
        assert!(chain.merge_archive() == unsealed.merge_archive(), "seed {seed}, height {height}");
        crate::audit_supply(&chain.genesis, &chain.state).unwrap();
    }
    random_chain.chain.archived_rows.keys().map(|key| key[0]).collect()
}

#[test]
fn sealing_changes_no_row_of_a_random_history() {
    let seeds = 0..read_setting("GERDT_SEED_COUNT", 20);
    let table_ids = BTreeSet::from_iter(seeds.flat_map(|seed| compare_histories(seed, None)));
    for id in
        [Jobs::ID, JobSpecs::ID, JobNames::ID, Claims::ID, DisputeEvents::ID, ExecutionCounts::ID]
    {
        assert!(table_ids.contains(&id), "no history has archived a row of table {id}");
    }
}

#[test]
fn random_histories_detect_early_sealing() {
    for fault in [Fault::SealingIgnoresEncodings, Fault::SealingIgnoresSubmission] {
        let is_detected =
            |seed| std::panic::catch_unwind(|| compare_histories(seed, Some(fault))).is_err();
        assert!((0..40).any(is_detected), "{fault:?} is not detected");
    }
}

/// Returns a chain with an unaudited batch of `job_count` jobs that have `input`.
fn create_chain(job_count: usize, input: &[u8]) -> (TestChain, Vec<JobSpec>) {
    let (mut genesis, elf) = (create_genesis(0), create_program(10));
    genesis.parameters.result_retention_blocks = RETENTION_BLOCKS;
    let mut chain = TestChain::new(genesis);
    let create_spec =
        |index| JobSpec { input: input.into(), ..create_job_spec(index, hash_program(&elf), 1000) };
    let jobs = Vec::from_iter((0..job_count).map(create_spec));
    chain.is_audited = false;
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.apply_action(SUBMITTER, Action::CreateBatch(create_batch_spec("night", &jobs, &[])));
    for (first_index, job) in (0..).zip(jobs.clone()) {
        chain.apply_action(SUBMITTER, Action::AddJobs { batch: 0, first_index, jobs: vec![job] });
    }
    (chain, jobs)
}

fn abort_jobs(chain: &mut TestChain, indexes: std::ops::Range<u32>) {
    for first_index in indexes {
        chain.apply_action(SUBMITTER, Action::AbortJobs { batch: 0, first_index, job_count: 1 });
    }
}

#[test]
fn a_job_that_never_ends_keeps_only_its_own_rows_live() {
    let job_count = 2 * MAX_PAGE_ROW_COUNT + 5;
    let (mut chain, jobs) = create_chain(job_count, &[]);
    abort_jobs(&mut chain, 0..100);
    abort_jobs(&mut chain, 101..job_count as u32);
    chain.advance_blocks(RETENTION_BLOCKS);
    assert!(chain.archived_rows.is_empty());
    chain.advance_blocks(RETENTION_BLOCKS / 2);
    for table_id in [Jobs::ID, JobSpecs::ID, JobNames::ID, JobStates::ID] {
        assert_eq!(chain.count_live_rows(table_id), 1, "table {table_id}");
    }
    assert!(chain.list_rows::<JobSpecs>(&()).iter().map(|row| &row.1).eq(&jobs));

    let creation = Action::CreateBatch(create_batch_spec("night", &jobs, &[]));
    chain.assert_refused(SUBMITTER, creation, Refusal::Duplicate);
    let addition = Action::AddJobs { batch: 0, first_index: 0, jobs: jobs[..1].to_vec() };
    chain.assert_refused(SUBMITTER, addition, Refusal::BatchComplete(0));
    let claim = create_claim(JOB, &create_synthetic_trace(10, 64, 1));
    chain.assert_refused(EXECUTOR, claim, Refusal::JobSettled(JOB));
}

#[test]
fn the_largest_inputs_are_sealed_within_the_budget_of_each_block() {
    let (mut chain, _) = create_chain(100, &vec![7; limits::MAX_INPUT_BYTES as usize]);
    abort_jobs(&mut chain, 0..100);
    for _ in 0..2 * RETENTION_BLOCKS {
        let block = chain.create_block(0, ALL_DRAINED, Vec::new());
        let changes = crate::apply_block(&chain.genesis, &chain.state, &block).unwrap();
        assert!(get_encoded_length(&changes) < MAX_PAGE_BYTES + (16 << 10));
        chain.commit_block(changes);
    }
    assert!(
        ARCHIVED_TABLE_IDS.iter().all(|&id| id == BlockTimes::ID || chain.count_live_rows(id) == 0)
    );
}

#[test]
fn a_run_that_awaits_chunks_stays_live() {
    let ((mut chain, _), chunk_count) = (create_chain(1, &[]), 100);
    let add_chunk = |chain: &mut TestChain, chunk_index: u32| {
        let job_indexes = (512 * chunk_index..).take(512);
        let create_payment =
            |job_index| RunPayment { job_index, amount: Amount(5), is_additional: false };
        let chunk = RunChunk {
            payments: job_indexes.clone().map(create_payment).collect(),
            new_keys: job_indexes.map(|index| create_paid_key(index as usize)).collect(),
            ..RunChunk::default()
        };
        let (previous_sequence, change) = match chunk_index {
            0 => (0, create_run_start(chunk_count, chunk)),
            _ => (1, LogChange::AddChunk { chunk_index, chunk }),
        };
        let action = PaymentAction { batch: 0, previous_sequence, change };
        chain.submit_action(SUBMITTER, action.into()).map(drop)
    };
    (0..chunk_count - 1).for_each(|index| add_chunk(&mut chain, index).unwrap());
    chain.advance_blocks(2 * RETENTION_BLOCKS);
    assert_eq!(add_chunk(&mut chain, 1), Err(Refusal::Duplicate));
    add_chunk(&mut chain, chunk_count - 1).unwrap();
    chain.advance_blocks(RETENTION_BLOCKS);
    assert!(chain.count_live_rows(RunPayments::ID) < 40);
    assert!(chain.count_live_rows(PaidKeys::ID) < MAX_PAGE_ROW_COUNT);
    assert_eq!(chain.list_rows::<RunPayments>(&()).len(), 100);
    let rows = chain.list_rows::<PaidKeys>(&());
    assert_eq!(rows.iter().map(|(_, (_, members))| members.len()).sum::<usize>(), 100 * 512);
}

/// Settles `job_count` checked jobs with stored results, and returns the live rows of each table long afterwards.
fn count_remaining_rows(job_count: usize) -> BTreeMap<u8, usize> {
    let (mut genesis, elf) = (create_genesis(0), create_result_program(20));
    genesis.parameters.result_retention_blocks = RETENTION_BLOCKS;
    let retention_blocks = genesis.parameters.retention_blocks;
    let jobs = Vec::from_iter(
        (0..job_count).map(|index| create_job_spec(index, hash_program(&elf), 1000)),
    );
    let mut chain = TestChain::new(genesis);
    let trace = chain.create_trace(&History::execute_job(&elf, &jobs[0]));
    chain.apply_action(SUBMITTER, create_upload(&elf));
    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 64, 64));
    chain.submit_batch(&jobs, &[WATCHER]);
    chain.advance_blocks(1);
    for id in (0..job_count).map(get_job_id) {
        for account in [EXECUTOR, WATCHER] {
            chain.apply_action(account, create_shard_claim(id, &trace, 4, 1));
        }
    }
    chain.acknowledge_shards(&[0, 1, 2], u64::MAX);
    chain.is_audited = false;
    chain.advance_blocks(retention_blocks + 2 * RETENTION_BLOCKS);
    chain.assert_invariants();
    assert_eq!(chain.get_row::<Batches>(&0).settled_count as usize, job_count);
    // Receipts expire later, and the last page of block times stays live.
    chain.state.retain(|key, _| ![Receipts::ID, BlockTimes::ID].contains(&key[0]));
    chain.state.keys().map(|key| (key[0], chain.count_live_rows(key[0]))).collect()
}

#[test]
fn no_table_keeps_a_live_row_for_an_old_job() {
    assert_eq!(count_remaining_rows(12), count_remaining_rows(1));
}
