//! Owners share each worker by the time that it measures, whatever they declare (P6).

use super::*;
use crate::tests::{Fault, PLANTED_FAULT};
use std::collections::BTreeMap;

const JOB_COUNT: usize = 1500;
const BLOCK_MS: u64 = 400;

/// A worker that acts as the daemon does. Its jobs of batch `index` take `run_blocks[index]`.
pub struct MeasuringWorker {
    account: AccountId,
    registration: Registration,
    run_blocks: [u64; 2],
    /// The executed blocks and the declared time of each lease.
    progress: BTreeMap<JobId, (u64, u64)>,
    /// By batch, the blocks that its cores have spent.
    pub used_blocks: [u64; 2],
}

impl MeasuringWorker {
    pub fn new(account: AccountId, role: Role, core_count: u32, run_blocks: [u64; 2]) -> Self {
        let registration = Registration::new(role, 16 * core_count, core_count, 1);
        Self { account, registration, run_blocks, progress: BTreeMap::new(), used_blocks: [0; 2] }
    }

    fn register_if_due(&mut self, chain: &mut TestChain) {
        let interval_blocks = chain.genesis.parameters.compute_renewal_blocks();
        let total_ms: u64 =
            self.registration.corrections_ms.values().map(|ms| ms.unsigned_abs()).sum();
        if chain.find_row::<Workers>(&self.account).is_none_or(|worker| {
            worker.is_suspended
                || (chain.height >= worker.registration_height + interval_blocks
                    && total_ms >= interval_blocks * BLOCK_MS * u64::from(worker.core_count))
        }) {
            chain.apply_action(self.account, Action::RegisterWorker(self.registration.clone()));
            self.registration.corrections_ms.clear();
        }
    }

    pub fn run_block(&mut self, chain: &mut TestChain) {
        self.register_if_due(chain);
        let tasks = chain.list_rows::<Tasks>(&self.account).into_iter();
        let mut leases = Vec::from_iter(tasks.filter_map(|((_, job, _), task)| match task {
            Task::Execute {
                assigned_height,
                late_height,
                declared_ms,
                occupies_slot: true,
                ..
            } => Some((assigned_height, late_height, job, declared_ms)),
            _ => None,
        }));
        let is_shared = chain.get_row::<Workers>(&self.account).is_shared;
        let height = chain.height;
        let is_yielding = |late_height| is_shared && late_height < height;
        leases.sort_by_key(|&lease| (is_yielding(lease.1), lease));
        for &(.., job, declared_ms) in &leases {
            self.progress.entry(job).or_insert((0, declared_ms));
        }
        let has_ended = |job: &JobId, _: &mut _| leases.iter().all(|lease| lease.2 != *job);
        for (job, (block_count, declared_ms)) in self.progress.extract_if(.., has_ended) {
            let excess_ms = (block_count * BLOCK_MS) as i64 - declared_ms as i64;
            *self.registration.corrections_ms.entry(job.batch).or_default() += excess_ms;
        }
        let core_count = self.registration.core_count as usize;
        let waiting = (leases.chunk_by(|left, right| is_yielding(left.1) == is_yielding(right.1)))
            .flat_map(|class| class.iter().skip(core_count));
        let overdue_height = chain.height + chain.genesis.parameters.compute_renewal_blocks();
        let jobs =
            Vec::from_iter(waiting.filter(|lease| lease.1 <= overdue_height).map(|lease| lease.2));
        if is_shared && !jobs.is_empty() {
            chain.apply_action(self.account, create_return(&jobs));
        }
        let late_count = leases.iter().filter(|lease| is_yielding(lease.1)).count();
        let kept_count = count_kept_cores(late_count as u32, core_count as u32) as usize;
        let kept_end = leases.len() - late_count + kept_count;
        leases[..kept_end].rotate_right(kept_count);
        for (.., job, _) in leases.into_iter().take(core_count) {
            let (block_count, _) = self.progress.get_mut(&job).unwrap();
            *block_count += 1;
            self.used_blocks[job.batch as usize] += 1;
            if *block_count == self.run_blocks[job.batch as usize] {
                let trace = create_synthetic_trace(
                    100,
                    chain.get_job_state(job).terms.stride,
                    RIGHT_PAYOUT,
                );
                if chain.submit_action(self.account, create_claim(job, &trace)).is_err() {
                    chain.apply_action(self.account, Action::ReleaseSlots { jobs: vec![job] });
                }
            }
        }
    }

    /// Runs for as long as the second owner's jobs last, and returns the percentage of this worker's
    /// cores that they get. Idle time counts against them.
    fn measure_share_percent(
        mut self,
        mut chain: TestChain,
        mut act: impl FnMut(&mut TestChain),
    ) -> u64 {
        let core_count = u64::from(self.registration.core_count);
        let block_count = JOB_COUNT as u64 * self.run_blocks.iter().min().unwrap() / core_count;
        for _ in 0..block_count {
            self.run_block(&mut chain);
            act(&mut chain);
            chain.advance_blocks(1);
        }
        100 * self.used_blocks[1] / (block_count * core_count)
    }
}

/// Submits `job_count` jobs of `ACCOUNTS[index]` that declare `declared_steps`, at 1,000 per block.
pub fn submit_jobs(chain: &mut TestChain, index: usize, job_count: usize, declared_steps: u64) {
    let program = hash_program(&create_program(10));
    let jobs = (0..job_count).map(|index| create_job_spec(index, program, declared_steps));
    chain.submit_owned_batch(ACCOUNTS[index], &Vec::from_iter(jobs), &[WATCHER]);
}

/// Each of `batches` has the job count and the declared steps of one owner.
pub fn create_chain(batches: &[(usize, u64)]) -> TestChain {
    let mut chain = Fleet::new(&[10_000_000; 2]).chain;
    chain.is_audited = false;
    // The production window of 10 s.
    std::sync::Arc::make_mut(&mut chain.genesis).parameters.prefetch_steps = 100_000;
    for (index, &(job_count, declared_steps)) in batches.iter().enumerate() {
        submit_jobs(&mut chain, index, job_count, declared_steps);
    }
    chain
}

fn list_share_percents(run_blocks: [u64; 2], declared_steps: [u64; 2]) -> [u64; 4] {
    let workers = [(EXECUTOR, Role::Executor), (WATCHER, Role::Watcher)];
    std::array::from_fn(|index| {
        let ((account, role), core_count) = (workers[index / 2], [1, 4][index % 2]);
        let worker = MeasuringWorker::new(account, role, core_count, run_blocks);
        worker.measure_share_percent(
            create_chain(&declared_steps.map(|steps| (JOB_COUNT, steps))),
            |_| {},
        )
    })
}

#[test]
fn owners_of_short_and_long_jobs_that_declare_their_times_get_equal_shares() {
    for run_blocks in [[4, 4], [1, 10], [100, 4]] {
        let percents = list_share_percents(run_blocks, run_blocks.map(|blocks| 1000 * blocks));
        println!("{run_blocks:?} blocks: {percents:?}");
        assert!(percents.iter().all(|percent| (45..=55).contains(percent)), "{percents:?}");
    }
}

/// The first owner understates its time 40 and 1,000 times.
#[test]
fn an_owner_keeps_its_share_beside_one_that_understates_its_time() {
    for run_blocks in [[4, 4], [100, 4]] {
        let percents = list_share_percents(run_blocks, [100, 4000]);
        println!("{run_blocks:?} blocks: {percents:?}");
        assert!(percents.iter().all(|&percent| percent >= 45), "{percents:?}");
    }
}

#[test]
fn declared_times_alone_do_not_keep_that_share() {
    PLANTED_FAULT.set(Some(Fault::SharesIgnoreCorrections));
    let percents = list_share_percents([4, 4], [100, 4000]);
    println!("{percents:?}");
    assert!(percents.iter().any(|&percent| percent < 30), "{percents:?}");
}

/// The liar hoards the second owner's jobs, and reports that they take for ever.
#[test]
fn a_lying_worker_takes_no_share_of_another_worker_from_an_owner() {
    let mut registration = Registration::new(Role::Executor, 256, 256, 1);
    (registration.owners, registration.corrections_ms) =
        ([ACCOUNTS[1]].into(), [(1, i64::MAX)].into());
    let lie = |chain: &mut TestChain| {
        _ = chain.apply_action(SUBMITTER, Action::RegisterWorker(registration.clone()))
    };
    let worker = MeasuringWorker::new(EXECUTOR, Role::Executor, 4, [4, 4]);
    let percent = worker.measure_share_percent(create_chain(&[(JOB_COUNT, 4000); 2]), lie);
    assert!((45..=55).contains(&percent), "{percent}%");
}
