//! 400,000 jobs of 20 minutes from 20 owners, on 1,000 machines of 40 cores. A fifth of the
//! executors lie, hoard or are slow, and a tenth of the honest workers is preempted every half hour.

use super::workers::Behavior;
use super::{Night, Simulation, create_real_length_night};
use crate::tests::support::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MINUTE_MS: u64 = 60_000;
const OWNER_COUNT: usize = 20;
const LARGEST_SHARE: f64 = 0.6;
/// The last and smallest owner arrives at this time, behind the backlog.
const ARRIVAL_SPAN_MS: u64 = 225 * MINUTE_MS;
const PREEMPTION_INTERVAL_MS: u64 = 30 * MINUTE_MS;
const PREEMPTION_DURATION_MS: u64 = 2 * MINUTE_MS;
const REGION_LOSS_MS: u64 = 180 * MINUTE_MS;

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
}

struct Catastrophe {
    simulation: Simulation,
    /// In the order of arrival, which is that of their batches' numbers.
    owners: Vec<Owner>,
    loses_region: bool,
    random: ChaCha8Rng,
    /// By pool, the steps that its live honest cores could have executed so far.
    capacities: [u64; 2],
    floor_ms: u64,
}

impl Catastrophe {
    fn new(loses_region: bool) -> Self {
        let night = Night {
            job_count: 20_000,
            executor_count: 28,
            watcher_count: 22,
            core_count: 2000,
            machine_core_count: 40,
            worker_thread_count: 40,
            watch_core_count: Some(600),
            adversaries: &[(Behavior::Lie, 2), (Behavior::Hoard, 2), (Behavior::Delay, 2)],
            ..create_real_length_night(3_000_000_000)
        };
        let seed = read_setting("GERDT_SEED", 0);
        let (simulation, mut random) =
            (Simulation::new(night, seed), ChaCha8Rng::seed_from_u64(seed));
        let job_count = simulation.jobs.len();
        let weights = (1..OWNER_COUNT).map(|rank| (rank as f64).powf(-1.5));
        let scale = job_count as f64 * (1.0 - LARGEST_SHARE) / weights.clone().sum::<f64>();
        let mut owners = Vec::from_iter(weights.map(|weight| Owner {
            job_count: (weight * scale) as usize,
            arrival_ms: random.random_range(1..ARRIVAL_SPAN_MS),
            settled_ms: None,
        }));
        owners.last_mut().unwrap().arrival_ms = ARRIVAL_SPAN_MS;
        let job_count = job_count - owners.iter().map(|owner| owner.job_count).sum::<usize>();
        owners.push(Owner { job_count, arrival_ms: 0, settled_ms: None });
        owners.sort_by_key(|owner| owner.arrival_ms);
        Self { simulation, owners, loses_region, random, capacities: [0; 2], floor_ms: 0 }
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
        let now_ms = self.simulation.now_ms;
        let indexes = self.list_honest_workers();
        let pool_size = indexes.len() / 2;
        let lost_indexes = indexes.chunks(pool_size).flat_map(|pool| &pool[..pool_size / 4]);
        let lost_indexes = Vec::from_iter(lost_indexes.copied());
        let is_lost =
            |index| self.loses_region && now_ms >= REGION_LOSS_MS && lost_indexes.contains(&index);
        if now_ms >= PREEMPTION_INTERVAL_MS && now_ms.is_multiple_of(PREEMPTION_INTERVAL_MS) {
            for &index in indexes.sample(&mut self.random, indexes.len().div_ceil(10)) {
                self.simulation.stop_worker(index);
            }
        }
        for index in indexes {
            match self.simulation.workers[index].is_stopped {
                false if is_lost(index) => self.simulation.stop_worker(index),
                true if !is_lost(index)
                    && now_ms % PREEMPTION_INTERVAL_MS == PREEMPTION_DURATION_MS =>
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
        let figures = Figures {
            floor_ratio: self.simulation.now_ms as f64 / self.floor_ms as f64,
            small_owner_wait_minutes: waits_ms.max().unwrap() / MINUTE_MS,
        };
        let (loses_region, minutes) = (self.loses_region, self.simulation.now_ms / MINUTE_MS);
        println!("catastrophe, loses_region = {loses_region}: {minutes} minutes, {figures:.3?}");
        figures
    }
}

/// A small owner must have its payouts within two hours, whatever the backlog.
fn assert_targets_are_met(loses_region: bool) {
    let figures = Catastrophe::new(loses_region).run_night();
    assert!(figures.floor_ratio <= 1.05, "{figures:?}");
    assert!(figures.small_owner_wait_minutes <= 120, "{figures:?}");
}

#[test]
fn catastrophe_settles_near_its_floor() {
    assert_targets_are_met(false);
}

#[test]
fn catastrophe_with_a_lost_region_settles_near_its_floor() {
    assert_targets_are_met(true);
}
