//! 400,000 jobs of 20 minutes from 20 owners, on 1,000 machines of 40 cores. A fifth of the
//! executors lie with new accounts, hoard or are slow, and a tenth of the honest workers is preempted every half hour.

use super::workers::Behavior;
use super::{Night, Simulation, create_real_length_night};
use crate::tests::support::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MINUTE_MS: u64 = 60_000;
const OWNER_COUNT: usize = 20;
const LARGEST_SHARE: f64 = 0.6;
const LONG_JOB_TIMES: Times = Times {
    arrival_span_ms: 225 * MINUTE_MS,
    preemption_interval_ms: 30 * MINUTE_MS,
    preemption_duration_ms: 2 * MINUTE_MS,
    region_loss_ms: None,
};
const SHORT_JOB_TIMES: Times = Times {
    arrival_span_ms: 267_000,
    preemption_interval_ms: 20_000,
    preemption_duration_ms: 5000,
    region_loss_ms: None,
};

#[derive(Clone, Copy, Debug)]
struct Times {
    /// The last and smallest owner arrives at this time, behind the backlog.
    arrival_span_ms: u64,
    preemption_interval_ms: u64,
    preemption_duration_ms: u64,
    region_loss_ms: Option<u64>,
}

struct Owner {
    job_count: usize,
    arrival_ms: u64,
    settled_ms: Option<u64>,
}

#[derive(Debug)]
struct Figures {
    /// The time to the last settlement, over the time that the slower pool needs for all the work
    /// on its live honest cores.
    floor_ratio: f64,
    /// The longest wait of an owner of at most 1,000 of 400,000 jobs.
    small_owner_wait_minutes: u64,
    dispute_count: usize,
    /// The blocks from the last check to the last settlement.
    tail_blocks: u64,
}

struct Catastrophe {
    simulation: Simulation,
    /// In the order of arrival, which is that of their batches' numbers.
    owners: Vec<Owner>,
    times: Times,
    random: ChaCha8Rng,
    /// By pool, the steps that its live honest cores could have executed so far.
    capacities: [u64; 2],
    floor_ms: u64,
}

impl Catastrophe {
    fn new(night: Night, times: Times) -> Self {
        let seed = read_setting("GERDT_SEED", 0);
        let (simulation, mut random) =
            (Simulation::new(night, seed), ChaCha8Rng::seed_from_u64(seed));
        let job_count = simulation.jobs.len();
        let weights = (1..OWNER_COUNT).map(|rank| (rank as f64).powf(-1.5));
        let scale = job_count as f64 * (1.0 - LARGEST_SHARE) / weights.clone().sum::<f64>();
        let mut owners = Vec::from_iter(weights.map(|weight| Owner {
            job_count: (weight * scale) as usize,
            arrival_ms: random.random_range(1..times.arrival_span_ms),
            settled_ms: None,
        }));
        owners.last_mut().unwrap().arrival_ms = times.arrival_span_ms;
        let job_count = job_count - owners.iter().map(|owner| owner.job_count).sum::<usize>();
        owners.push(Owner { job_count, arrival_ms: 0, settled_ms: None });
        owners.sort_by_key(|owner| owner.arrival_ms);
        Self { simulation, owners, times, random, capacities: [0; 2], floor_ms: 0 }
    }

    fn update_owners(&mut self) {
        let (simulation, mut offset) = (&mut self.simulation, 0);
        for (index, owner) in self.owners.iter_mut().enumerate() {
            if index == simulation.batch_offsets.len() && owner.arrival_ms <= simulation.now_ms {
                let account = get_worker(usize::from(u16::MAX) - index);
                let amount = Amount(INITIAL_BALANCE.0 / OWNER_COUNT as u64 / 2);
                simulation
                    .chain
                    .apply_action(SUBMITTER, Action::Transfer { recipient: account, amount });
                simulation.submit_batch(account, offset..offset + owner.job_count);
            }
            if owner.settled_ms.is_none()
                && let Some(batch) = simulation.chain.find_row::<Batches>(&(index as BatchNumber))
                && batch.settled_count as usize == owner.job_count
            {
                owner.settled_ms = Some(simulation.now_ms);
            }
            offset += owner.job_count;
        }
    }

    fn list_honest_workers(&self) -> Vec<usize> {
        let workers = &self.simulation.workers;
        Vec::from_iter(
            (0..workers.len()).filter(|&index| workers[index].behavior == Behavior::Honest),
        )
    }

    fn inject_faults(&mut self) {
        let (now_ms, times) = (self.simulation.now_ms, self.times);
        let indexes = self.list_honest_workers();
        let pool_size = indexes.len() / 2;
        let lost_indexes = indexes.chunks(pool_size).flat_map(|pool| &pool[..pool_size / 4]);
        let lost_indexes = Vec::from_iter(lost_indexes.copied());
        let is_region_lost = times.region_loss_ms.is_some_and(|loss_ms| now_ms >= loss_ms);
        let is_lost = |index| is_region_lost && lost_indexes.contains(&index);
        if now_ms >= times.preemption_interval_ms
            && now_ms.is_multiple_of(times.preemption_interval_ms)
        {
            for &index in indexes.sample(&mut self.random, indexes.len().div_ceil(10)) {
                self.simulation.stop_worker(index);
            }
        }
        for index in indexes {
            match self.simulation.workers[index].is_stopped {
                false if is_lost(index) => self.simulation.stop_worker(index),
                true if !is_lost(index)
                    && now_ms % times.preemption_interval_ms == times.preemption_duration_ms =>
                {
                    self.simulation.restart_worker(index)
                }
                _ => {}
            }
        }
    }

    /// Adds one second of each pool's live honest cores.
    fn update_floor(&mut self, total_steps: u64) {
        if self.capacities.iter().any(|&capacity| capacity < total_steps) {
            self.floor_ms += 1000;
        }
        for index in self.list_honest_workers() {
            let worker = &self.simulation.workers[index];
            let rate = self.simulation.machines[worker.machine_index].get_total_rate();
            self.capacities[usize::from(worker.role == Role::Watcher)] +=
                rate * u64::from(!worker.is_stopped);
        }
    }

    fn run_night(mut self) -> Figures {
        let total_steps = self.simulation.jobs.iter().map(|job| job.expected_steps).sum();
        let mut counted_ms = 0;
        while self.owners.iter().any(|owner| owner.settled_ms.is_none()) {
            assert!(self.simulation.chain.height < 1_000_000, "the night does not end");
            self.update_owners();
            self.simulation.run_block();
            self.inject_faults();
            if counted_ms < self.simulation.now_ms {
                counted_ms += 1000;
                self.update_floor(total_steps);
            }
        }
        // Slow executors and jobs that only one party executes can end a night before its floor.
        while self.capacities.iter().any(|&capacity| capacity < total_steps) {
            self.update_floor(total_steps);
        }
        self.simulation.assert_jobs_are_right();
        assert_eq!(self.simulation.sum_losses(true), Amount::ZERO);
        assert!(self.simulation.sum_losses(false) > Amount::ZERO);
        let small_owners =
            self.owners.iter().filter(|owner| owner.job_count * 400 <= self.simulation.jobs.len());
        let waits_ms = small_owners.map(|owner| owner.settled_ms.unwrap() - owner.arrival_ms);
        let jobs = self.simulation.chain.list_rows::<Jobs>(&());
        let checked_height = jobs.iter().filter_map(|(_, job)| job.checked_height).max().unwrap();
        let figures = Figures {
            dispute_count: jobs.iter().filter(|(_, job)| job.eliminated_claim_count > 0).count(),
            tail_blocks: self.simulation.chain.height - 1 - checked_height,
            floor_ratio: self.simulation.now_ms as f64 / self.floor_ms as f64,
            small_owner_wait_minutes: waits_ms.max().unwrap() / MINUTE_MS,
        };
        let (region_loss_ms, elapsed_s) =
            (self.times.region_loss_ms, self.simulation.now_ms / 1000);
        println!("catastrophe, region_loss_ms = {region_loss_ms:?}: {elapsed_s} s, {figures:.3?}");
        figures
    }
}

/// A small owner must have its payouts within two hours, whatever the backlog.
fn assert_targets_are_met(region_loss_ms: Option<u64>) {
    let night = Night {
        job_count: 20_000,
        executor_count: 28,
        watcher_count: 22,
        core_count: 2000,
        machine_core_count: 40,
        worker_thread_count: 40,
        watch_core_count: Some(600),
        adversaries: &[
            (Behavior::LieWithNewAccounts, 2),
            (Behavior::Hoard, 2),
            (Behavior::Delay, 2),
        ],
        ..create_real_length_night(3_000_000_000)
    };
    let figures = Catastrophe::new(night, Times { region_loss_ms, ..LONG_JOB_TIMES }).run_night();
    assert!(figures.floor_ratio <= 1.05, "{figures:?}");
    // Liars that keep their keys are excluded after 80 lies, and would not load the night.
    assert!(figures.dispute_count > 1000, "{figures:?}");
    assert!(figures.small_owner_wait_minutes <= 120, "{figures:?}");
}

#[test]
fn catastrophe_settles_near_its_floor() {
    assert_targets_are_met(None);
}

#[test]
fn catastrophe_with_a_lost_region_settles_near_its_floor() {
    assert_targets_are_met(Some(180 * MINUTE_MS));
}

/// A quarter of the jobs and cores of `gerdt bench catastrophe` with 100 validators. Most of its jobs
/// have one segment, so a dispute executes them again (journal/night-accounting.md).
fn run_short_job_night(adversaries: &'static [(Behavior, usize)]) -> Figures {
    let night = Night {
        parameters: Parameters::for_devnet(),
        job_count: 100_000,
        executor_count: 27,
        watcher_count: 22,
        core_count: 98,
        machine_core_count: 2,
        worker_thread_count: 2,
        step_counts: (100_000_000, 10_000_000_000),
        speed_spread_percent: 20,
        thread_slot_counts: [512; 2],
        dispute_cost_percent: 170,
        adversaries,
        ..create_real_length_night(9_400_000_000)
    };
    Catastrophe::new(night, SHORT_JOB_TIMES).run_night()
}

#[test]
fn short_job_catastrophe_excludes_liars_that_keep_their_keys() {
    let figures =
        run_short_job_night(&[(Behavior::Lie, 2), (Behavior::Hoard, 2), (Behavior::Delay, 1)]);
    assert!(figures.floor_ratio <= 1.05 && figures.dispute_count < 500, "{figures:?}");
}

/// Their disputes still take the watchers' time, but none is open when the checks end.
#[test]
fn short_job_catastrophe_does_not_wait_for_the_replays_of_liars_with_new_accounts() {
    let figures = run_short_job_night(&[
        (Behavior::LieWithNewAccounts, 2),
        (Behavior::Hoard, 2),
        (Behavior::Delay, 1),
    ]);
    let max_blocks = Parameters::for_devnet().base_game_blocks;
    assert!(figures.dispute_count > 5000 && figures.tail_blocks < max_blocks, "{figures:?}");
}
