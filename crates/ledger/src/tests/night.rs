//! The scheduler on a simulated night: heavy-tailed jobs, message delay and hoarders.
//!
//! Time is counted in blocks, so the results are exact. `GERDT_NIGHT_SCALE=20` runs 40,000 jobs on
//! 2,000 executors.

use super::support::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

/// Blocks until a worker sees a task: its state root must first be certified by a later block.
const READ_DELAY_BLOCKS: u64 = 3;
/// 2 x 10^9 steps per second at 400 ms per block.
const STEPS_PER_BLOCK: u64 = 800_000_000;
/// In steps per second. The slowest jobs take 1.25 times their declared time.
const DECLARED_RATE: u64 = STEPS_PER_BLOCK * 1000 / 400 * 125 / 150;

#[derive(Clone, Copy)]
struct Night {
    /// Whether [`DECLARED_RATE`] is approved as the cap.
    has_cap: bool,
    executor_count: usize,
    jobs_per_executor: usize,
    /// Step counts are distributed log-uniformly from `min_steps` over this many doublings.
    doubling_count: u32,
    min_steps: u64,
    hoarder_percent: usize,
}

/// A worker with one core.
#[derive(Default)]
struct SimulatedWorker {
    /// The time, in steps since height 0, at which its core becomes idle.
    idle_time: u64,
    finish_heights: BTreeMap<JobId, Height>,
    released_jobs: BTreeSet<JobId>,
}

impl SimulatedWorker {
    /// `durations` holds the true run time of each job, in steps at the nominal speed.
    fn plan_actions(
        &mut self,
        chain: &TestChain,
        id: WorkerId,
        durations: &[u64],
        trace: &Trace,
    ) -> Vec<Action> {
        let mut actions = Vec::new();
        let mut tasks = chain.list_rows::<Tasks>(&id);
        tasks.sort_by_cached_key(|((_, job, _), _)| {
            u64::MAX - chain.get_row::<JobSpecs>(job).step_limit
        });
        for ((_, job, _), task) in tasks {
            let Task::Execute { assigned_height, is_claimable, .. } = task else { continue };
            let finish_height = *self.finish_heights.entry(job).or_insert_with(|| {
                let start_time =
                    self.idle_time.max((assigned_height + READ_DELAY_BLOCKS) * STEPS_PER_BLOCK);
                self.idle_time = start_time + durations[job.index as usize];
                self.idle_time.div_ceil(STEPS_PER_BLOCK)
            });
            if chain.height > finish_height && is_claimable {
                actions.push(create_claim(job, trace));
            } else if chain.height > finish_height && self.released_jobs.insert(job) {
                actions.push(Action::ReleaseSlots { jobs: vec![job] });
            }
        }
        actions
    }
}

impl Night {
    /// Returns the blocks until the last settlement, the compute floor, the longest window, the
    /// tail (the longest job's true time plus the part of a window that overlaps no execution), and
    /// the blocks until the last earliest close (C6).
    fn simulate_night(&self) -> [u64; 5] {
        let mut random = ChaCha8Rng::seed_from_u64(read_setting("GERDT_SEED", 0));
        let executor_count = self.executor_count * read_setting("GERDT_NIGHT_SCALE", 1) as usize;
        let parameters =
            Parameters { watch_cores: 2 * executor_count as u64, ..Default::default() };
        let elf = create_program(10);
        let program_caps =
            self.has_cap.then(|| (hash_program(&elf), DECLARED_RATE)).into_iter().collect();

        let genesis = Genesis { parameters, program_caps, ..create_genesis(executor_count) };
        let mut chain = TestChain::new(genesis);
        chain.is_audited = false;
        let jobs = Vec::from_iter((0..executor_count * self.jobs_per_executor).map(|index| {
            let min_steps = self.min_steps << random.random_range(0..self.doubling_count);
            create_job_spec(
                index,
                hash_program(&elf),
                random.random_range(min_steps..2 * min_steps),
            )
        }));
        // The ledger knows a job's steps, but their speed varies with the program.
        let durations = Vec::from_iter(
            jobs.iter().map(|job| job.step_limit / 100 * random.random_range(50..=150)),
        );
        let trace = chain.create_trace(&History::execute_job(&elf, &jobs[0]));
        let mut workers = Vec::new();
        for index in 0..executor_count {
            chain.apply_action(get_sybil(index), create_registration(Role::Executor, 16, 1));
            chain.add_worker(
                SUBMITTER,
                get_worker(index),
                create_registration(Role::Watcher, 16, 1),
            );
            workers.push((SUBMITTER, get_worker(index), SimulatedWorker::default()));
            // The hoarders have the lowest keys, so they get the longest jobs.
            if index * 100 >= executor_count * self.hoarder_percent {
                workers.push((get_sybil(index), get_sybil(index), SimulatedWorker::default()));
            }
        }
        chain.apply_action(SUBMITTER, create_upload(&elf));
        chain.submit_rated_batch(SUBMITTER, &jobs, &[SUBMITTER], Some(DECLARED_RATE));
        let records = chain.list_rows::<Jobs>(&()).into_iter();
        let close_height = records.filter_map(|(_, job)| job.window_deadline_height).max().unwrap();
        while (chain.get_row::<Batches>(&0).settled_count as usize) < jobs.len() {
            let mut transactions = Vec::new();
            for (account, id, worker) in &mut workers {
                let actions = worker.plan_actions(&chain, *id, &durations, &trace).into_iter();
                transactions
                    .extend(actions.map(|action| chain.create_transaction(*account, *id, action)));
            }
            chain.end_block(chain.get_proposer(), ALL_DRAINED, transactions);
            assert!(chain.height < 1_000_000, "the night does not end");
        }
        chain.assert_invariants();
        assert!(workers.iter().all(|(_, id, _)| !chain.get_row::<Workers>(id).is_suspended));
        let floor_blocks = durations.iter().sum::<u64>() / executor_count as u64 / STEPS_PER_BLOCK;
        let states = chain.list_job_states().into_iter();
        let window_blocks = states.map(|(_, state)| state.terms.window_blocks).max().unwrap();
        let checked_height = chain
            .list_rows::<Jobs>(&())
            .iter()
            .filter_map(|(_, job)| job.checked_height)
            .max()
            .unwrap();
        println!(
            "floor {floor_blocks}, window {window_blocks}, last check {checked_height}, last settlement {}",
            chain.height - 1
        );
        let longest_blocks = durations.iter().max().unwrap().div_ceil(STEPS_PER_BLOCK);
        let tail_blocks = longest_blocks + chain.genesis.parameters.base_window_blocks;
        [chain.height - 1, floor_blocks, window_blocks, tail_blocks, close_height - 1]
    }

    fn assert_targets(self) {
        let [elapsed_blocks, floor_blocks, _, tail_blocks, _] = self.simulate_night();
        assert!(elapsed_blocks <= floor_blocks * 110 / 100 + tail_blocks);
        let [elapsed_blocks, floor_blocks, _, tail_blocks, _] =
            Self { hoarder_percent: 10, ..self }.simulate_night();
        assert!(elapsed_blocks <= floor_blocks * 125 / 100 + 2 * tail_blocks);
    }
}

const SYNTHETIC_NIGHT: Night = Night {
    has_cap: true,
    executor_count: 100,
    jobs_per_executor: 20,
    doubling_count: 7,
    min_steps: 100_000_000,
    hoarder_percent: 0,
};

#[test]
fn night_of_synthetic_jobs_meets_its_targets() {
    SYNTHETIC_NIGHT.assert_targets();
}

/// One job takes as long as the compute floor, so the window that overlaps it bounds the night.
#[test]
fn night_with_few_jobs_per_worker_ends_with_its_longest_job() {
    let night = Night { jobs_per_executor: 6, has_cap: false, ..SYNTHETIC_NIGHT };
    // One block for the lease, and two for the deadline to expire (T4).
    let [elapsed_blocks, .., close_blocks] = night.simulate_night();
    assert_eq!(elapsed_blocks, close_blocks + 3);
}

#[test]
fn night_with_few_jobs_per_worker_meets_its_target_beside_hoarders() {
    let [elapsed_blocks, floor_blocks, window_blocks, tail_blocks, _] =
        Night { jobs_per_executor: 6, hoarder_percent: 10, ..SYNTHETIC_NIGHT }.simulate_night();
    assert!(elapsed_blocks <= floor_blocks * 125 / 100 + window_blocks + tail_blocks);
}

#[test]
fn night_with_scarce_workers_meets_its_targets() {
    Night { executor_count: 10, jobs_per_executor: 400, ..SYNTHETIC_NIGHT }.assert_targets();
}

#[test]
fn night_of_long_jobs_meets_its_targets() {
    Night { executor_count: 10, doubling_count: 3, min_steps: 300_000_000_000, ..SYNTHETIC_NIGHT }
        .assert_targets();
}
