//! A benchmark of whole nights that drives the real ledger in virtual time.
//!
//! Workers and validators' replays are simulated; every lease, window and payment is the ledger's.
//! By default each night has a twentieth of its jobs and workers. For the full size:
//! `GERDT_NIGHT_SCALE=20 cargo test --release -p gerdt-ledger virtual_night -- --nocapture`.

#![allow(clippy::disallowed_types, reason = "floats only shape the load and the figures")]

mod catastrophe;
mod workers;

use super::support::*;
use crate::apply_block;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, ops::Range};
use workers::{Behavior, Machine, SimulatedWorker};

const RIGHT_PAYOUT: u64 = 5;
/// The time in which a replay's committee receives its start state and attests.
const REPLAY_OVERHEAD_MS: u64 = 2000;
/// The time of a game's messages.
const GAME_OVERHEAD_MS: u64 = 2000;

/// The counts are those of a twentieth of the night.
#[derive(Clone, Copy)]
struct Night {
    parameters: Parameters,
    job_count: usize,
    executor_count: usize,
    watcher_count: usize,
    /// The cores of all workers, in machines of `machine_core_count`.
    core_count: usize,
    machine_core_count: usize,
    /// Whether a free core goes to the process with the least CPU time, instead of the oldest lease.
    has_fair_cores: bool,
    /// The jobs that a worker executes at a time.
    worker_thread_count: u32,
    /// Blocks until a worker sees a row: its state root must first be certified by a later block.
    read_delay_blocks: u64,
    /// The chain's `watch_cores`, if its validators have not set it to `core_count`.
    watch_core_count: Option<usize>,
    /// Step counts are log-uniform in this range, or have the Pareto distribution of `bench jobs`.
    step_counts: (u64, u64),
    has_pareto_steps: bool,
    /// The program's steps per second on an average machine.
    rate: u64,
    /// An owner declares 90% of the rate that it measures, which may be that of a faster machine.
    declared_rate_percent: u64,
    /// A machine is up to this much slower or faster.
    speed_spread_percent: u64,
    has_cap: bool,
    /// The slots per thread of an executor and of a watcher.
    thread_slot_counts: [u32; 2],
    /// What a dispute takes from a watcher's core, as a share of its job's time.
    dispute_cost_percent: u64,
    /// Executors, among `executor_count`, that are not honest.
    adversaries: &'static [(Behavior, usize)],
    /// The last jobs, which a sybil challenges in the last block of their window.
    challenged_job_count: usize,
    /// Whether it also buys every extension of their windows, each at the deadline (C10).
    has_extensions: bool,
}

#[derive(Debug)]
struct Figures {
    /// The time to the last settlement over the compute floor.
    floor_ratio: f64,
    /// The blocks from the last earliest close (C6) until all jobs are settled.
    excess_blocks: u64,
    /// Those from the last check.
    tail_blocks: u64,
    two_party_percent: f64,
    honest_loss: Amount,
    adversary_loss: Amount,
    /// The honest workers' late leases that suspended them.
    suspension_count: usize,
}

enum Event {
    /// A worker sees the new value of one of its tasks.
    Task(usize, JobId, Option<Task>),
    Suspension(usize),
    /// A worker's lease with this late height is about to be late, unless it is executed.
    Overdue(usize, JobId, Height),
    /// A worker's core completes the job that it started at this time, unless that was cancelled.
    Completion(usize, JobId, u64),
    /// A transaction of (account, signer) reaches the leader.
    Submission(AccountId, PublicKey, Action),
}

struct Simulation {
    night: Night,
    chain: TestChain,
    /// In the order of their submission.
    jobs: Vec<JobSpec>,
    /// By batch number, the index in `jobs` of its first job.
    batch_offsets: Vec<usize>,
    workers: Vec<SimulatedWorker>,
    worker_indexes: BTreeMap<WorkerId, usize>,
    machines: Vec<Machine>,
    now_ms: u64,
    /// By time and sequence number.
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    mempool: Vec<Transaction>,
    claimed_job_count: usize,
    /// The jobs that the sybil extends, with the deadline of its latest extension.
    extended_jobs: BTreeMap<JobId, Height>,
    suspension_count: usize,
}

impl Simulation {
    fn new(mut night: Night, seed: u64) -> Self {
        let scale = read_setting("GERDT_NIGHT_SCALE", 1) as usize;
        let [job_count, executor_count, watcher_count, core_count] =
            [night.job_count, night.executor_count, night.watcher_count, night.core_count]
                .map(|count| count * scale);
        night.challenged_job_count *= scale;
        night.parameters.watch_cores =
            night.watch_core_count.map_or(core_count, |count| count * scale) as u64;
        let (mut random, elf) = (ChaCha8Rng::seed_from_u64(seed), create_program(10));
        let (min_steps, max_steps) = night.step_counts;
        let jobs = Vec::from_iter((0..job_count).map(|index| {
            let (max_ratio, quantile) =
                (max_steps as f64 / min_steps as f64, random.random::<f64>());
            let ratio = match night.has_pareto_steps {
                true => (1.0 - quantile * (1.0 - max_ratio.recip())).recip(),
                false => max_ratio.powf(quantile),
            };
            let expected_steps = (min_steps as f64 * ratio) as u64;
            JobSpec {
                expected_steps,
                ..create_job_spec(index, hash_program(&elf), 2 * expected_steps)
            }
        }));
        let spread = night.speed_spread_percent;
        let machines = (0..core_count.div_ceil(night.machine_core_count)).map(|_| {
            let rate = night.rate / 100 * random.random_range(100 - spread..=100 + spread);
            Machine::new(night.machine_core_count, rate)
        });
        let machines = Vec::from_iter(machines);
        let cap = night.has_cap.then(|| (hash_program(&elf), night.rate / 100 * (100 - spread)));
        let mut chain = TestChain::new(Genesis {
            parameters: night.parameters,
            program_caps: cap.into_iter().collect(),
            validators: create_validators(100),
            ..create_genesis(executor_count + 1)
        });
        chain.is_audited = false;
        let adversaries = night.adversaries.iter();
        let adversaries =
            adversaries.flat_map(|&(behavior, count)| std::iter::repeat_n(behavior, count * scale));
        let behaviors = adversaries.chain(std::iter::repeat(Behavior::Honest));
        let executors = (1..=executor_count).map(get_sybil).zip(behaviors);
        let executors = executors.map(|(id, behavior)| (id, id, Role::Executor, behavior));
        let watchers = (0..watcher_count)
            .map(|index| (SUBMITTER, get_worker(index), Role::Watcher, Behavior::Honest));
        let workers = Vec::from_iter(executors.chain(watchers).enumerate().map(
            |(index, (account, id, role, behavior))| {
                let worker =
                    SimulatedWorker::new(account, id, role, behavior, index % machines.len());
                chain.add_worker(account, id, worker.create_registration(&night));
                worker
            },
        ));
        chain.apply_action(SUBMITTER, create_upload(&elf));
        Self {
            worker_indexes: workers.iter().map(|worker| worker.id).zip(0..).collect(),
            night,
            chain,
            jobs,
            batch_offsets: Vec::new(),
            workers,
            machines,
            now_ms: 0,
            events: BTreeMap::new(),
            event_count: 0,
            mempool: Vec::new(),
            claimed_job_count: 0,
            extended_jobs: BTreeMap::new(),
            suspension_count: 0,
        }
    }

    /// Submits `jobs[indexes]`, which follow those of the previous batch.
    fn submit_batch(&mut self, owner: AccountId, indexes: Range<usize>) {
        self.batch_offsets.push(indexes.start);
        let rate = Some(self.night.rate / 100 * self.night.declared_rate_percent);
        self.chain.submit_rated_batch(owner, &self.jobs[indexes], &[SUBMITTER], rate);
    }

    fn get_spec(&self, job: JobId) -> &JobSpec {
        &self.jobs[self.batch_offsets[job.batch as usize] + job.index as usize]
    }

    fn schedule_event(&mut self, delay_ms: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now_ms + delay_ms, self.event_count), event);
    }

    fn convert_blocks_to_ms(&self, block_count: u64) -> u64 {
        block_count * self.night.parameters.block_interval_ms
    }

    /// Returns a trace of `job` that is right if `payout` is.
    fn create_trace(&self, job: JobId, payout: u64) -> Trace {
        let spec = self.get_spec(job);
        let stride = self.chain.genesis.compute_job_terms(spec).stride;
        create_synthetic_trace(spec.expected_steps, stride, payout)
    }

    fn run_block(&mut self) {
        let block_ms = self.convert_blocks_to_ms(self.chain.height);
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= block_ms)
        {
            let ((time_ms, _), event) = entry.remove_entry();
            self.now_ms = time_ms;
            match event {
                Event::Task(worker, job, task) => self.update_task(worker, job, task),
                Event::Suspension(worker) => {
                    self.suspension_count +=
                        usize::from(self.workers[worker].behavior == Behavior::Honest);
                    self.send_action(worker, self.workers[worker].create_registration(&self.night))
                }
                Event::Overdue(worker, job, height) => self.renew_registration(worker, job, height),
                Event::Completion(worker, job, start_ms) => {
                    self.complete_job(worker, job, start_ms)
                }
                Event::Submission(account, signer, action) => {
                    self.mempool.push(self.chain.create_transaction(account, signer, action))
                }
            }
        }
        self.now_ms = block_ms;
        let mut byte_count = 0;
        let included = self.mempool.iter().take_while(|transaction| {
            byte_count += get_encoded_length(transaction);
            byte_count <= limits::MAX_BLOCK_BYTES
        });
        let transactions = Vec::from_iter(self.mempool.drain(..included.count()));
        let full_lanes = if self.mempool.is_empty() { &[][..] } else { &[Lane::Claim] };
        let block = self.chain.create_block(
            self.chain.get_proposer(),
            create_bits(full_lanes),
            transactions,
        );
        let changes = apply_block(&self.chain.genesis, &self.chain.state, &block).unwrap();
        changes.iter().for_each(|(key, value)| self.observe_change(key, value));
        self.chain.commit_block(changes);
        self.replace_excluded_liars();
    }

    fn observe_change(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (table_id, mut input) = (key[0], &key[1..]);
        let delay_ms = self.convert_blocks_to_ms(self.night.read_delay_blocks);
        if table_id == Tasks::ID
            && let Some((id, job, TaskKey::Execute)) = KeyPart::read_key(&mut input)
        {
            let task = value.map(|value| decode(value).unwrap());
            self.schedule_event(delay_ms, Event::Task(self.worker_indexes[&id], job, task));
        } else if table_id == Workers::ID {
            let id = KeyPart::read_key(&mut input).unwrap();
            let (old, new) =
                (self.chain.find_row::<Workers>(&id), decode::<Worker>(value.unwrap()).unwrap());
            // One block can both register a worker and suspend it again.
            let was_suspended = old.is_some_and(|old| {
                old.is_suspended && old.registration_height == new.registration_height
            });
            if new.is_suspended && !was_suspended {
                self.schedule_event(delay_ms, Event::Suspension(self.worker_indexes[&id]));
            }
        } else if table_id == Replays::ID && value.is_some() && !self.chain.state.contains_key(key)
        {
            let (job, target) = KeyPart::read_key(&mut input).unwrap();
            self.serve_replay(job, target);
        } else if table_id == GameTasks::ID
            && let Some((id, job, TaskKey::Play { .. })) = KeyPart::read_key(&mut input)
            && let Some(Task::Play(pairing)) = value.map(|value| decode(value).unwrap())
        {
            self.lose_game(id, job, pairing);
        } else if table_id == Jobs::ID {
            let (id, job) =
                (KeyPart::read_key(&mut input).unwrap(), decode(value.unwrap()).unwrap());
            self.challenge_last_job(id, &job);
            self.extend_window(id, &job);
        }
    }

    /// Refutes the claim of the key `id`, if that plays its games.
    fn lose_game(&mut self, id: WorkerId, job: JobId, pairing: game::Pairing) {
        let worker = self.worker_indexes.get(&id).map(|&index| &self.workers[index]);
        if worker.is_some_and(|worker| worker.behavior == Behavior::LieAndPlay) {
            let history = History::execute_job(&create_program(10), self.get_spec(job));
            let assertion =
                game::StepAssertion { end_hash: Hash([0; 32]), ..history.create_assertion(0) };
            let witness = history.get_witness(0).unwrap();
            let action = create_refutation(pairing.get_own_key(job), id, assertion, witness);
            let run_ms = self.get_spec(job).expected_steps * 1000 / self.night.rate;
            let submission = Event::Submission(SUBMITTER, SUBMITTER, action);
            self.schedule_event(GAME_OVERHEAD_MS + run_ms, submission);
        }
    }

    fn serve_replay(&mut self, job: JobId, target: ReplayTarget) {
        let (trace, spec) = (self.create_trace(job, RIGHT_PAYOUT), self.get_spec(job));
        let (step_count, statement) = match target {
            ReplayTarget::Segment { segment_index, start_hash } => {
                let end_hash = trace.get_end_hash(segment_index as usize);
                let statement =
                    ReplayStatement::Segment { job, segment_index, start_hash, end_hash };
                (self.chain.genesis.compute_job_terms(spec).stride, statement)
            }
            ReplayTarget::Job => {
                let (trace_digest, terminal_state) =
                    (trace.compute_digest(), trace.terminal_state.into());
                (spec.expected_steps, ReplayStatement::Job { job, trace_digest, terminal_state })
            }
        };
        for key in (0..34).map(get_validator) {
            let submission = Event::Submission(key, key, Action::Attest(statement.clone()));
            self.schedule_event(
                REPLAY_OVERHEAD_MS + step_count * 1000 / self.night.rate,
                submission,
            );
        }
    }

    fn challenge_last_job(&mut self, id: JobId, job: &Job) {
        if job.first_claim_height != Some(self.chain.height) {
            return;
        }
        self.claimed_job_count += 1;
        if self.claimed_job_count + self.night.challenged_job_count > self.jobs.len() {
            let claim = create_claim(id, &self.create_trace(id, RIGHT_PAYOUT + 2));
            let delay_ms =
                self.convert_blocks_to_ms(job.window_deadline_height.unwrap() - self.chain.height);
            self.schedule_event(delay_ms, Event::Submission(get_sybil(0), get_sybil(0), claim));
            self.extended_jobs.extend(self.night.has_extensions.then_some((id, 0)));
        }
    }

    fn extend_window(&mut self, id: JobId, job: &Job) {
        let deadline_height = job.window_deadline_height.unwrap();
        if let Some(old_height) = self.extended_jobs.get_mut(&id)
            && std::mem::replace(old_height, deadline_height) != deadline_height
        {
            let action = Action::ExtendWindow { job: id, deadline_height };
            let delay_ms = self.convert_blocks_to_ms(deadline_height - self.chain.height);
            self.schedule_event(delay_ms, Event::Submission(get_sybil(0), get_sybil(0), action));
        }
    }

    fn assert_jobs_are_right(&self) {
        self.chain.assert_invariants();
        let jobs = self.chain.list_rows::<Jobs>(&());
        assert_eq!(jobs.len(), self.jobs.len());
        for (_, job) in jobs {
            let settlement = job.settlement.unwrap();
            assert_eq!((settlement.payout, settlement.is_verified), (Amount(RIGHT_PAYOUT), true));
        }
    }

    fn sum_losses(&self, is_honest: bool) -> Amount {
        let workers = self.workers.iter().filter(|worker| worker.is_honest() == is_honest);
        workers.map(|worker| self.chain.get_account(worker.account).slashed).sum()
    }

    fn run_night(mut self, name: &str) -> Figures {
        self.submit_batch(SUBMITTER, 0..self.jobs.len());
        let jobs = self.chain.list_rows::<Jobs>(&()).into_iter();
        let close_height = jobs.filter_map(|(_, job)| job.window_deadline_height).max().unwrap();
        while (self.chain.get_row::<Batches>(&0).settled_count as usize) < self.jobs.len() {
            self.run_block();
            assert!(self.chain.height < 1_000_000, "the night does not end");
        }
        let (elapsed_ms, excess_blocks) = (self.now_ms, self.chain.height - 1 - close_height);
        let jobs = self.chain.list_rows::<Jobs>(&()).into_iter();
        let checked_height = jobs.filter_map(|(_, job)| job.checked_height).max().unwrap();
        let tail_blocks = self.chain.height - 1 - checked_height;
        // Late leases expire after their jobs have settled.
        while !self.chain.list_rows::<Tasks>(&()).is_empty() {
            (0..100).for_each(|_| self.run_block());
        }
        self.assert_jobs_are_right();
        let step_count: u64 = self.jobs.iter().map(|job| job.expected_steps).sum();
        let total_rate: u64 = self.machines.iter().map(Machine::get_total_rate).sum();
        let floor_ms = 2000.0 * step_count as f64 / total_rate as f64;
        let single_count = self.chain.list_rows::<ExecutionCounts>(&()).len();
        let figures = Figures {
            floor_ratio: elapsed_ms as f64 / floor_ms,
            excess_blocks,
            tail_blocks,
            two_party_percent: 100.0 - 100.0 * single_count as f64 / self.jobs.len() as f64,
            honest_loss: self.sum_losses(true),
            adversary_loss: self.sum_losses(false),
            suspension_count: self.suspension_count,
        };
        println!(
            "{name}: {} s, floor {:.0} s, {figures:.3?}",
            elapsed_ms / 1000,
            floor_ms / 1000.0
        );
        figures
    }
}

impl Night {
    /// Asserts the time over the floor, and that no honest worker loses anything.
    fn assert_settles_within(self, name: &str, max_floor_ratio: f64) -> Figures {
        let figures = Simulation::new(self, read_setting("GERDT_SEED", 0)).run_night(name);
        assert!(figures.floor_ratio <= max_floor_ratio, "{name}: {figures:?}");
        assert_eq!(figures.honest_loss, Amount::ZERO, "{name}");
        figures
    }
}

/// 40,000 jobs of 18 to 22 minutes on 2,000 + 2,000 cores, under the production rules.
fn create_real_length_night(rate: u64) -> Night {
    Night {
        parameters: Parameters::default(),
        job_count: 2000,
        executor_count: 100,
        watcher_count: 100,
        core_count: 200,
        machine_core_count: 1,
        has_fair_cores: false,
        worker_thread_count: 1,
        read_delay_blocks: 3,
        watch_core_count: None,
        step_counts: (18 * 60 * rate, 22 * 60 * rate),
        has_pareto_steps: false,
        rate,
        declared_rate_percent: 90,
        speed_spread_percent: 10,
        has_cap: true,
        thread_slot_counts: [16, 128],
        dispute_cost_percent: 0,
        adversaries: &[],
        challenged_job_count: 0,
        has_extensions: false,
    }
}

impl Night {
    fn add_attackers(self) -> Self {
        let adversaries = &[(Behavior::Lie, 5), (Behavior::LieLate, 5), (Behavior::Hoard, 5)];
        Self { adversaries, challenged_job_count: 10, ..self }
    }
}

#[test]
fn real_length_night_meets_its_targets() {
    let night = create_real_length_night(3_000_000_000);
    assert!(night.assert_settles_within("calm", 1.15).two_party_percent >= 99.0);
    let figures = night.add_attackers().assert_settles_within("attacked", 1.15);
    assert!(figures.adversary_loss > Amount::ZERO);
}

#[test]
fn real_length_night_without_a_cap_meets_its_target() {
    let night = Night { has_cap: false, ..create_real_length_night(3_000_000_000) };
    let night = night.add_attackers();

    // The default cap is a sixth of the rate, and `watch_cores` counts the executors' cores too.
    // So C6 demands three floors and one job's checking time, which is a third of a floor.
    let figures = night.assert_settles_within("attacked, no cap", 3.0 + 1.0 / 3.0);
    assert!(figures.excess_blocks <= 3, "{figures:?}");
}

/// The target of the attacked night, plus the 32 minutes of all extensions and a replay of 22.
#[test]
fn real_length_night_whose_last_windows_are_extended_ends_by_the_morning() {
    let night = create_real_length_night(3_000_000_000).add_attackers();
    let max_floor_ratio = 1.15 + 54.0 / 400.0;
    Night { has_extensions: true, ..night }.assert_settles_within("extended", max_floor_ratio);
}

/// No number of workers shortens a night below its work over `watch_cores` (C6). The default of 64
/// is about 3 at this scale, and a tenth of the night's jobs show the ratio.
#[test]
fn real_length_night_under_the_default_watch_cores_takes_over_30_times_its_floor() {
    let watch_core_count = Some(Parameters::default().watch_cores as usize / 20);
    let night =
        Night { job_count: 200, watch_core_count, ..create_real_length_night(3_000_000_000) };
    assert!(night.assert_settles_within("default watch_cores", 40.0).floor_ratio > 30.0);
}

/// 40,000 jobs of 10^8 to 10^10 steps on 2,000 executors and 384 watchers that share 384 cores.
fn create_shared_core_night() -> Night {
    Night {
        parameters: Parameters::for_devnet(),
        watcher_count: 20,
        core_count: 20,
        machine_core_count: 10,
        step_counts: (100_000_000, 10_000_000_000),
        speed_spread_percent: 20,
        ..create_real_length_night(8_500_000_000)
    }
}

fn run_night_on_half_the_cores() -> Figures {
    let night = create_shared_core_night();
    Night { core_count: 10, watcher_count: 10, machine_core_count: 5, ..night }
        .assert_settles_within("half the cores", 1.3)
}

#[test]
fn night_on_half_the_cores_meets_its_targets() {
    let figures = run_night_on_half_the_cores();
    assert!(figures.two_party_percent >= 99.0, "{figures:?}");
}

/// With eleven workers per core the first leases are late, but a renewal shows that each is running.
#[test]
fn night_on_half_the_cores_suspends_no_honest_worker() {
    let suspension_count = run_night_on_half_the_cores().suspension_count;
    assert_eq!(suspension_count, 0);
}

#[test]
fn night_on_shared_cores_meets_its_targets() {
    let night = create_shared_core_night();
    for (name, night) in [
        ("shared cores", night),
        ("four times the jobs", Night { job_count: 8000, ..night }),
        ("one worker per core", Night { executor_count: 10, watcher_count: 10, ..night }),
    ] {
        let figures = night.assert_settles_within(name, 1.3);
        assert!(figures.two_party_percent >= 99.0, "{name}: {figures:?}");
        assert_eq!(figures.suspension_count, 0, "{name}: {figures:?}");
    }
    let adversaries = &[(Behavior::Hoard, 5), (Behavior::Delay, 5)];
    Night { adversaries, ..night }.assert_settles_within("shared cores, attacked", 1.5);
}

/// Jobs of 0.1 to 10 s on one worker per machine, 3.5 s from a job's end to the lease that replaces it.
#[test]
fn wide_workers_keep_their_cores_busy_during_long_round_trips() {
    let night = Night {
        job_count: 4000,
        executor_count: 2,
        watcher_count: 2,
        core_count: 32,
        machine_core_count: 8,
        worker_thread_count: 8,
        read_delay_blocks: 12,
        rate: 1_000_000_000,
        speed_spread_percent: 0,
        ..create_shared_core_night()
    };
    let slow_night = Night { declared_rate_percent: 150, ..night };
    for (name, night) in [("wide workers", night), ("wide and slower than declared", slow_night)] {
        let figures = night.assert_settles_within(name, 1.1);
        assert_eq!(figures.suspension_count, 0, "{name}: {figures:?}");
    }
}

/// The brief's night at a fifth of its size, under the production rules. Executors outnumber the watchers
/// on their cores, so nearly all checks follow the last execution (journal/night-tail.md).
#[test]
fn night_with_late_checks_finds_its_lies_long_before_its_last_check() {
    let night = Night {
        parameters: Parameters::default(),
        job_count: 8000,
        executor_count: 400,
        watcher_count: 40,
        core_count: 40,
        machine_core_count: 8,
        has_fair_cores: true,
        has_pareto_steps: true,
        rate: 1_800_000_000,
        thread_slot_counts: [512; 2],
        dispute_cost_percent: 170,
        adversaries: &[(Behavior::LieAndPlay, 20), (Behavior::Hoard, 4)],
        ..create_shared_core_night()
    };
    let figures = night.assert_settles_within("late checks", 1.5);
    assert!(figures.tail_blocks < night.parameters.base_window_blocks / 2, "{figures:?}");
}
