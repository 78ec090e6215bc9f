use gerdt_types::{PublicKey, TaskKey};

use super::*;
use crate::plan::tests::create_view;

const LENDING_BLOCKS: u64 = 1000;
const STEP_BLOCKS: u64 = 4;
const NEVER: Height = 1 << 40;

/// A shared worker. Each batch has its own owner, except that batches 0 and 9 have the same.
struct Simulation {
    view: View,
    meter: LoanMeter,
    ranks: BTreeMap<JobId, [u64; 3]>,
    run_blocks: BTreeMap<JobId, u64>,
}

impl Simulation {
    fn new(core_count: u32) -> Self {
        let mut view = create_view([]);
        view.capacity.as_mut().unwrap().core_count = core_count;
        view.worker.as_mut().unwrap().is_shared = true;
        (view.lending_blocks, view.height) = (LENDING_BLOCKS, 2 * LENDING_BLOCKS);
        let (meter, ranks, run_blocks) = Default::default();
        Self { view, meter, ranks, run_blocks }
    }

    fn add_lease(&mut self, batch: BatchNumber, heights: LeaseHeights, declared_ms: u64) -> JobId {
        let job = JobId { batch, index: self.run_blocks.len() as u32 };
        let task = Task::Execute {
            assigned_height: heights.0,
            late_height: heights.1,
            declared_ms,
            is_claimable: true,
            occupies_slot: true,
            leading_trace: None,
        };
        let progress = Progress::Running;
        let state = TaskState { task, progress, finish_time: None, last_send: None };
        self.view.tasks.insert((job, TaskKey::Execute), state);
        self.ranks.insert(job, [heights.0, heights.1, 7]);
        self.run_blocks.insert(job, 0);
        job
    }

    fn run_step(&mut self) {
        let find_owner = |batch| Some(PublicKey([batch as u8 % 9; 32]));
        if let Some(order) = self.meter.compute_order(&self.view, find_owner) {
            let mut map_rank = order.create_rank_map();
            self.ranks.values_mut().for_each(|rank| *rank = map_rank(*rank));
        }
        let mut jobs = Vec::from_iter(self.ranks.iter().map(|(&job, &rank)| (rank, job)));
        jobs.sort();
        for (_, job) in jobs.iter().take(self.view.capacity.as_ref().unwrap().core_count as usize) {
            *self.run_blocks.get_mut(job).unwrap() += STEP_BLOCKS;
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
        self.view.tasks.remove(&(job, TaskKey::Execute));
        self.ranks.remove(&job);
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
fn a_borrower_within_its_declared_time_is_not_paused() {
    let mut simulation = Simulation::new(1);
    simulation.add_lease(0, (1, NEVER), 0);
    for _ in 0..20 {
        assert_eq!(simulation.run_borrower(640, 800), 800);
    }
    simulation.run_borrower(0, 200);
    assert!(simulation.run_borrower(640, 800) <= 800 + STEP_BLOCKS);
}

#[test]
fn a_lease_that_the_planner_returns_gets_no_core() {
    let mut simulation = Simulation::new(1);
    simulation.add_lease(0, (1, NEVER), 0);
    let late_job = simulation.add_lease(1, (5, 100), 0);
    simulation.run_for(2 * LENDING_BLOCKS);
    assert_eq!(simulation.run_blocks[&late_job], 0);
}

#[test]
fn only_the_late_executions_beyond_the_kept_ones_follow_those_on_time() {
    let ranks = [[1, 8, 5], [2, 9, 5], [3, 10, 5], [4, 0, 0]];
    let order = LendingOrder { leases: vec![(1, 8), (2, 9)], kept_count: 1 };
    let [kept, lent, on_time, other] = ranks.map(order.create_rank_map());
    assert!(kept < on_time && on_time < lent && lent < [u64::MAX; 3]);
    assert_eq!([on_time, other], ranks[2..]);
    assert!(LendingOrder { leases: vec![(2, 9)], kept_count: 1 }.create_rank_map()(lent) < on_time);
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
#[should_panic(expected = "known issue overrunning-borrowers-exceed-half-of-only-core")]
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
    assert!(percent > 100 / 6, "{percent}% is below the documented share");
    assert!(
        percent >= 45,
        "known issue overrunning-borrowers-exceed-half-of-only-core: {percent}%"
    );
}
