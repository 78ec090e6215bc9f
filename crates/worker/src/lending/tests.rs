use gerdt_engine::workloads::Workload;
use gerdt_types::{Amount, JobSpec, PublicKey, TaskKey};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::plan::{Effect, plan_return, tests::create_view};
use crate::task::get_lease_rank;

const LENDING_BLOCKS: u64 = 1000;
const STEP_BLOCKS: u64 = 4;
const NEVER: Height = 1 << 40;
/// The default `progress_interval_s` is a 30th of the lending age.
const SAVE_BLOCKS: u64 = 32;

/// A shared worker. Each batch has its own owner, except that batches 0 and 9 have the same.
struct Simulation {
    view: View,
    meter: LoanMeter,
    ranks: BTreeMap<JobId, [u64; 3]>,
    spec: JobSpec,
    /// Without the progress that a cancellation has lost.
    run_blocks: BTreeMap<JobId, u64>,
    /// The executions that are running or paused.
    started_jobs: Vec<JobId>,
    save_blocks: u64,
}

impl Simulation {
    fn new(core_count: u32) -> Self {
        let mut view = create_view([]);
        view.capacity.as_mut().unwrap().core_count = core_count;
        view.worker.as_mut().unwrap().is_shared = true;
        (view.lending_blocks, view.height) = (LENDING_BLOCKS, 2 * LENDING_BLOCKS);
        view.owners = (0..10).map(|batch| (batch, PublicKey([batch as u8 % 9; 32]))).collect();
        let spec = Workload::default().create_job_spec("a".into(), "b".into(), Amount(9));
        let (meter, ranks, run_blocks, started_jobs) = Default::default();
        Self { view, meter, ranks, spec, run_blocks, started_jobs, save_blocks: STEP_BLOCKS }
    }

    fn add_lease(&mut self, batch: BatchNumber, heights: (u64, u64), declared_ms: u64) -> JobId {
        let job = JobId { batch, index: self.run_blocks.len() as u32 };
        let task = Task::Execute {
            assigned_height: heights.0,
            late_height: heights.1,
            declared_ms,
            is_claimable: true,
            occupies_slot: true,
            leading_trace: None,
        };
        self.ranks.insert(job, get_lease_rank(job, &task, &self.spec).unwrap());
        let progress = Progress::Running;
        let state = TaskState { task, progress, finish_time: None, last_send: None };
        self.view.tasks.insert((job, TaskKey::Execute), state);
        self.run_blocks.insert(job, 0);
        job
    }

    fn remove_lease(&mut self, job: JobId) {
        self.view.tasks.remove(&(job, TaskKey::Execute));
        self.ranks.remove(&job);
    }

    /// Runs the first executions as the pool does, which cancels all but two per core.
    fn run_step(&mut self) {
        for effect in plan_return(&self.view) {
            let Effect::Send { tasks, .. } = effect else { unreachable!() };
            tasks.into_iter().for_each(|id| self.remove_lease(id.0));
        }
        if let Some(order) = self.meter.compute_order(&self.view) {
            let mut map_rank = order.create_rank_map();
            self.ranks.values_mut().for_each(|rank| *rank = map_rank(*rank));
        }
        let mut jobs = Vec::from_iter(self.ranks.iter().map(|(&job, &rank)| (rank, job)));
        jobs.sort();
        let core_count = self.view.capacity.as_ref().unwrap().core_count as usize;
        let old_jobs = std::mem::take(&mut self.started_jobs);
        for (index, (_, job)) in jobs.into_iter().enumerate() {
            let run_blocks = self.run_blocks.get_mut(&job).unwrap();
            if index < core_count {
                *run_blocks += STEP_BLOCKS;
                self.started_jobs.push(job);
            } else if old_jobs.contains(&job) && self.started_jobs.len() < 2 * core_count {
                self.started_jobs.push(job);
            } else if old_jobs.contains(&job) {
                *run_blocks -= *run_blocks % self.save_blocks;
            }
        }
        self.view.height += STEP_BLOCKS;
        self.view.now += self.view.block_interval * STEP_BLOCKS as u32;
        self.view.read_time = self.view.now;
    }

    fn run_for(&mut self, blocks: u64) {
        (0..blocks / STEP_BLOCKS).for_each(|_| self.run_step());
    }

    /// Runs a job that is on time and takes `run_blocks`, and returns the blocks until its end.
    fn run_borrower(&mut self, declared_blocks: u64, run_blocks: u64) -> u64 {
        let start_height = self.view.height;
        let declared_ms = declared_blocks * self.view.block_interval.as_millis() as u64;
        let job = self.add_lease(1, (start_height, NEVER), declared_ms);
        while self.run_blocks[&job] < run_blocks {
            self.run_step();
        }
        self.remove_lease(job);
        self.view.height - start_height
    }
}

#[test]
fn owners_share_the_cores_of_long_leases_equally_whatever_their_ages() {
    const BLOCKS: u64 = 6 * LENDING_BLOCKS;
    for (core_count, owner_count) in [(1, 2), (1, 3), (2, 2), (2, 3), (3, 2), (8, 3)] {
        let mut simulation = Simulation::new(core_count);
        for batch in (0..owner_count).chain([9]) {
            for index in 0..core_count {
                simulation.add_lease(batch, (u64::from(10 * batch + index), NEVER), 0);
            }
        }
        simulation.run_for(BLOCKS);
        for owner in 0..owner_count {
            let jobs = simulation.run_blocks.iter().filter(|(job, _)| job.batch % 9 == owner);
            assert_eq!(
                jobs.map(|(_, blocks)| blocks).sum::<u64>(),
                BLOCKS * u64::from(core_count) / u64::from(owner_count),
                "owner {owner} of {owner_count} on {core_count} cores"
            );
        }
    }
}

#[test]
fn borrowers_that_declare_no_time_get_half_of_the_only_core() {
    for run_blocks in [STEP_BLOCKS, 2 * STEP_BLOCKS, 100] {
        let mut simulation = Simulation::new(1);
        let long_job = simulation.add_lease(0, (1, NEVER), 0);
        let total_blocks: u64 = (0..500).map(|_| simulation.run_borrower(0, run_blocks)).sum();
        let percent = 100 * simulation.run_blocks[&long_job] / total_blocks;
        assert!((45..=50).contains(&percent), "{percent}% beside jobs of {run_blocks} blocks");
    }
}

#[test]
fn a_borrower_within_its_declared_time_and_half_of_the_core_is_not_paused() {
    let mut simulation = Simulation::new(1);
    simulation.add_lease(0, (1, NEVER), 0);
    for _ in 0..20 {
        assert_eq!(simulation.run_borrower(640, 800), 800);
        simulation.run_for(800);
    }
    simulation.run_borrower(0, 200);
    simulation.run_for(simulation.view.renewal_blocks);
    assert!(simulation.run_borrower(640, 800) <= 800 + STEP_BLOCKS);
}

#[test]
fn a_lease_that_the_planner_returns_gets_no_core() {
    let mut simulation = Simulation::new(1);
    simulation.add_lease(0, (1, NEVER), 0);
    let late_job = simulation.add_lease(9, (5, 100), 0);
    simulation.run_for(2 * LENDING_BLOCKS);
    assert_eq!(simulation.run_blocks[&late_job], 0);
}

#[test]
fn only_the_late_executions_beyond_the_kept_ones_follow_those_on_time() {
    let ranks = [[1, 8, 5], [2, 9, 5], [3, 10, 5], [4, 0, 0]];
    let order = LendingOrder { leases: vec![(1, 8, 5), (2, 9, 5)], kept_count: 1 };
    let [kept, lent, on_time, other] = ranks.map(order.create_rank_map());
    assert!(kept < on_time && on_time < lent && lent < [u64::MAX; 3]);
    assert_eq!([on_time, other], ranks[2..]);
    assert!(
        LendingOrder { leases: vec![(2, 9, 5)], kept_count: 1 }.create_rank_map()(lent) < on_time
    );
}

#[test]
fn an_execution_that_is_older_than_lending_blocks_follows_a_later_one_although_it_is_on_time() {
    for (age, expected) in [(LENDING_BLOCKS, true), (LENDING_BLOCKS + 1, false)] {
        let mut simulation = Simulation::new(1);
        let height = simulation.view.height;
        let long_job = simulation.add_lease(0, (height - age, NEVER), 0);
        let short_job = simulation.add_lease(1, (height - 1, height + 50), 0);
        simulation.run_step();
        assert_eq!(
            simulation.ranks[&long_job] < simulation.ranks[&short_job],
            expected,
            "age {age}"
        );
    }
}

#[test]
fn borrowers_that_overrun_by_a_part_of_their_declared_time_get_half_of_the_only_core() {
    const DECLARED_BLOCKS: u64 = 320;
    let mut simulation = Simulation::new(1);
    let long_job = simulation.add_lease(0, (1, NEVER), 0);
    let start_height = simulation.view.height;
    for _ in 0..20 {
        let held_blocks = simulation.run_borrower(DECLARED_BLOCKS, 13 * DECLARED_BLOCKS / 8);
        // The ledger grants one loan in twice the declared time.
        simulation.run_for((2 * DECLARED_BLOCKS).saturating_sub(held_blocks));
    }
    let percent = 100 * simulation.run_blocks[&long_job] / (simulation.view.height - start_height);
    assert!(percent >= 45, "{percent}%");
}

/// The jobs of one other owner, which arrive whenever it likes, whatever the ledger would allow.
#[derive(Debug)]
struct JobStream {
    batch: BatchNumber,
    declared_blocks: u64,
    run_blocks: u64,
    /// The blocks between the end of a job and the next, which may depend on the height.
    gap_blocks: u64,
    period_blocks: u64,
}

impl JobStream {
    fn create_random(rng: &mut StdRng, other_owner_count: u32) -> Self {
        let mut choose = |values: &[u64]| *values.choose(rng).unwrap();
        let time_blocks = choose(&[4, 40, 320, LENDING_BLOCKS, 2 * LENDING_BLOCKS, 1 << 20]);
        Self {
            declared_blocks: time_blocks * choose(&[0, 5, 8, 8, 80]) / 8,
            run_blocks: time_blocks,
            gap_blocks: choose(&[0, 0, 8, time_blocks / 4, time_blocks]),
            period_blocks: choose(&[1, 1, 1, LENDING_BLOCKS, 2 * LENDING_BLOCKS]),
            batch: rng.random_range(1..=other_owner_count),
        }
    }

    fn add_lease(&self, simulation: &mut Simulation) -> JobId {
        let View { height, renewal_blocks, block_interval, .. } = simulation.view;
        let late_height = height + 2 * renewal_blocks + 5 * self.declared_blocks / 4;
        let declared_ms = self.declared_blocks * block_interval.as_millis() as u64;
        simulation.add_lease(self.batch, (height, late_height), declared_ms)
    }
}

/// The share is that of guarantees.md. A cancelled execution loses up to a 30th of its turn.
#[test]
fn a_long_job_gets_its_share_beside_any_jobs_of_other_owners() {
    const BLOCKS: u64 = 96 * LENDING_BLOCKS;
    let mut failures = Vec::new();
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let core_count = *[1, 1, 1, 2, 3, 8].choose(rng).unwrap();
        let other_count = *[1, 1, 2, 4].choose(rng).unwrap();
        let stream_count = rng.random_range(1..=2 * (core_count + other_count));
        let streams =
            Vec::from_iter((0..stream_count).map(|_| JobStream::create_random(rng, other_count)));
        let mut simulation = Simulation::new(core_count);
        simulation.save_blocks = SAVE_BLOCKS;
        // The job is late after 10 hours, and another owner's may be older or have the same heights.
        let heights = (5, 10 * LENDING_BLOCKS);
        if let Some(heights) = [None, Some((1, NEVER)), Some(heights)].choose(rng).unwrap() {
            (0..core_count).for_each(|_| _ = simulation.add_lease(1, *heights, 0));
        }
        let long_job = simulation.add_lease(9, heights, 0);
        let mut states = vec![(None, 0); streams.len()];
        for _ in 0..BLOCKS / STEP_BLOCKS {
            let height = simulation.view.height;
            for (stream, (job, start_height)) in streams.iter().zip(&mut states) {
                let has_ended = |job: &mut JobId| {
                    simulation.run_blocks[job] >= stream.run_blocks
                        || !simulation.ranks.contains_key(job)
                };
                if let Some(job) = job.take_if(has_ended) {
                    simulation.remove_lease(job);
                    *start_height =
                        (height + stream.gap_blocks).next_multiple_of(stream.period_blocks);
                }
                if job.is_none() && height >= *start_height {
                    *job = Some(stream.add_lease(&mut simulation));
                }
            }
            simulation.run_step();
        }
        let share_blocks = match u64::from(other_count) {
            count if core_count == 1 => BLOCKS / (2 * count),
            count => (BLOCKS / 2).min(BLOCKS * u64::from(core_count / 2) / (count + 1)),
        };
        let actual = simulation.run_blocks[&long_job];
        if actual + 2 * LENDING_BLOCKS < share_blocks * 29 / 30 {
            println!("seed {seed}: {core_count} cores, {other_count} other owners, {streams:?}");
            failures.push((seed, actual, share_blocks));
        }
    }
    assert!(failures.is_empty(), "{} seeds, blocks and shares: {failures:?}", failures.len());
}

#[test]
fn an_execution_follows_a_later_one_from_the_block_after_its_late_height() {
    for (late_blocks, expected) in [(0, true), (1, false)] {
        let mut simulation = Simulation::new(1);
        let height = simulation.view.height;
        let late_job = simulation.add_lease(0, (height - 9, height - late_blocks), 0);
        let short_job = simulation.add_lease(1, (height - 1, height + 500), 0);
        simulation.run_step();
        assert_eq!(simulation.ranks[&late_job] < simulation.ranks[&short_job], expected);
    }
}
