//! Seeded histories of one night, with and without other jobs and a conviction. Those change no payout,
//! and delay the night only within a bound (P10, S5, C12, L4, L6, W5).
//! `GERDT_SEED` selects the first seed and `GERDT_SEED_COUNT` their number.

use super::*;
use crate::scheduler::Pool;
use crate::tests::{Fault, PLANTED_FAULT};
use crate::verification::MAX_VERIFICATION_FACTOR;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

const VERIFICATION_BLOCKS: u64 = 2400;
const LENDING_BLOCKS: u64 = VERIFICATION_BLOCKS / 24;
const NIGHT_HEIGHT: Height = 20;
const OTHER_OWNER: AccountId = ACCOUNTS[0];
/// It can fund every bond but [`UNFUNDED_BOND`].
const HONEST_EXECUTOR: AccountId = ACCOUNTS[1];
const UNFUNDED_BOND: u64 = 10_000_000;
const STEPS_PER_BLOCK: u64 = 1000;
const URGENT_RUN_BLOCKS: u64 = 8;
/// More than the slots of a core, so that an urgent job is always queued.
const URGENT_JOBS_PER_CORE: u64 = 20;

/// What is added to a history. An owner's jobs start before the night, one for each core of the verifier.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Interference {
    /// They declare one block, and never end.
    EndlessJobs(AccountId),
    /// They declare more than the verification deadline's maximum, and never end.
    LongJobs(AccountId),
    /// The night's owner keeps the verifier busy with urgent jobs.
    UrgentJobs,
    /// The verifier's only key is convicted after its first challenge. Another may start.
    Conviction { has_second_key: bool },
}

/// A worker that schedules its leases as the daemon does.
struct Daemon {
    account: AccountId,
    key: WorkerId,
    registration: Registration,
    /// The executed blocks of each lease.
    progress: BTreeMap<JobId, u64>,
}

impl Daemon {
    fn start(
        chain: &mut TestChain,
        (account, key): (AccountId, WorkerId),
        role: Role,
        core_count: u32,
    ) -> Self {
        let registration = Registration::new(role, 16 * core_count, core_count, 1);
        chain.add_worker(account, key, Action::RegisterWorker(registration.clone()));
        Self { account, key, registration, progress: BTreeMap::new() }
    }

    /// `get_run` returns the blocks that a job takes, and the payout that this worker claims.
    fn run_block(&mut self, chain: &mut TestChain, get_run: impl Fn(JobId) -> (u64, u64)) {
        let Some(worker) = chain.find_row::<Workers>(&self.key) else { return };
        let (height, core_count) = (chain.height, self.registration.core_count as usize);
        let renewal_blocks = chain.genesis.parameters.compute_renewal_blocks();
        let mut actions = Vec::new();
        if worker.is_suspended || height >= worker.registration_height + renewal_blocks {
            actions.push(Action::RegisterWorker(self.registration.clone()));
        }
        let tasks = chain.list_rows::<Tasks>(&self.key);
        self.progress.retain(|job, _| tasks.iter().any(|row| row.0.1 == *job));
        let mut leases = Vec::new();
        for ((_, job, _), task) in tasks {
            let Task::Execute { assigned_height, late_height, is_claimable, .. } = task else {
                continue;
            };
            let (run_blocks, payout) = get_run(job);
            if *self.progress.entry(job).or_default() < run_blocks {
                let lending_height = late_height.min(assigned_height + LENDING_BLOCKS);
                let lends_core = worker.is_shared && lending_height < height;
                leases.push((lends_core, assigned_height, late_height, job));
            } else if is_claimable {
                actions.push(create_job_claim(job, payout));
            } else {
                actions.push(Action::ReleaseSlots { jobs: vec![job] });
            }
        }
        leases.sort();
        let mut lease_counts = BTreeMap::<_, usize>::new();
        let waiting = leases.iter().filter(|lease| {
            let group = lease.0.then(|| chain.get_row::<Batches>(&lease.3.batch).owner);
            let count = lease_counts.entry(group).or_default();
            *count += 1;
            *count > core_count
        });
        let overdue =
            waiting.filter(|lease| worker.is_shared && lease.2 <= height + renewal_blocks);
        actions.extend(overdue.map(|lease| create_return(&[lease.3])));
        let lending_count = leases.iter().filter(|lease| lease.0).count();
        let kept_count = count_kept_cores(lending_count as u32, core_count as u32) as usize;
        let kept_end = leases.len() - lending_count + kept_count;
        leases[..kept_end].rotate_right(kept_count);
        for (.., job) in leases.into_iter().take(core_count) {
            *self.progress.entry(job).or_default() += 1;
        }
        for action in actions {
            _ = chain.submit_worker_action(self.account, self.key, action);
        }
    }
}

#[derive(Clone, Debug)]
struct Scenario {
    core_count: u32,
    priority: u8,
    bonds: Vec<u64>,
    /// The executor lies on the night's jobs with these indexes.
    lie_indexes: Vec<u32>,
    interferences: Vec<Interference>,
}

struct Simulation {
    fleet: Fleet,
    scenario: Scenario,
    executor: Daemon,
    watcher: Daemon,
    /// The batches before it have jobs that never end.
    night: BatchNumber,
}

impl Scenario {
    fn new(seed: u64) -> Self {
        use Interference::*;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let job_count = random.random_range(1..8);
        let bonds = (0..job_count)
            .map(|_| [SMALL_BOND, UNFUNDED_BOND][usize::from(random.random_ratio(1, 6))]);
        let bonds = bonds.collect();
        let choices = [
            EndlessJobs(SUBMITTER),
            EndlessJobs(OTHER_OWNER),
            LongJobs(SUBMITTER),
            LongJobs(OTHER_OWNER),
            UrgentJobs,
            Conviction { has_second_key: random.random() },
        ];
        let interference_count = random.random_range(1..=3);
        Self {
            core_count: random.random_range(1..=3),
            priority: *[0, 9].choose(&mut random).unwrap(),
            bonds,
            lie_indexes: (0..job_count).filter(|_| random.random()).collect(),
            interferences: choices.sample(&mut random, interference_count).copied().collect(),
        }
    }

    /// Returns the documented delay of the night, in blocks.
    fn compute_max_delay(&self) -> u64 {
        // The deadline expires once, and the job then precedes all others.
        let overdue_blocks = VERIFICATION_BLOCKS + LENDING_BLOCKS;
        let job_count = u64::from(self.core_count);
        let delays = self.interferences.iter().map(|interference| match *interference {
            // Each job is leased up to three times, and a lease lends to its owner after 4 x 48 blocks.
            Interference::EndlessJobs(_) => job_count * 3 * 4 * 48,
            Interference::LongJobs(owner) if owner == OTHER_OWNER || self.priority > 0 => {
                job_count * (LENDING_BLOCKS + 2)
            }
            Interference::UrgentJobs if self.priority > 0 => LENDING_BLOCKS,
            // Up to two batches are queued by then, and one is leased.
            Interference::UrgentJobs => {
                overdue_blocks + 3 * URGENT_JOBS_PER_CORE * URGENT_RUN_BLOCKS
            }
            Interference::Conviction { has_second_key: true } => LENDING_BLOCKS,
            _ => overdue_blocks,
        });
        // A second key starts with the same endless and long jobs.
        let key_count = 1 + u64::from(
            self.interferences.contains(&Interference::Conviction { has_second_key: true }),
        );
        key_count * delays.sum::<u64>()
    }

    /// Returns the payouts of the night and the height of its last settlement, unless that exceeds `max_height`.
    fn run_night(&self, max_height: Height) -> Option<(Vec<Amount>, Height)> {
        let mut simulation = Simulation::new(self.clone());
        while simulation.fleet.chain.height <= max_height {
            simulation.run_block();
            let chain = &simulation.fleet.chain;
            let jobs = chain.list_rows::<Jobs>(&simulation.night).into_iter();
            let payouts = Option::from_iter(jobs.map(|(_, job)| Some(job.settlement?.payout)));
            if let Some(payouts) = payouts.filter(|_| chain.height > NIGHT_HEIGHT) {
                chain.assert_invariants();
                return Some((payouts, chain.height));
            }
        }
        None
    }

    fn find_violation(&self) -> Option<&'static str> {
        let undisturbed = Self { interferences: Vec::new(), ..self.clone() };
        let (expected, end_height) = undisturbed.run_night(300).expect("the night alone ends");
        assert!(expected.iter().all(|&payout| payout == Amount(RIGHT_PAYOUT)));
        match self.run_night(end_height + self.compute_max_delay()) {
            Some((payouts, _)) => (payouts != expected).then_some("payouts"),
            None => Some("delay"),
        }
    }
}

impl Simulation {
    fn new(scenario: Scenario) -> Self {
        let mut fleet = Fleet::new(&[10_000_000, 1_000_000]);
        let chain = &mut fleet.chain;
        chain.is_audited = false;
        let parameters = &mut std::sync::Arc::make_mut(&mut chain.genesis).parameters;
        (parameters.verification_blocks, parameters.steps_per_minor_unit) =
            (VERIFICATION_BLOCKS, 1000);
        parameters.watch_cores = 1 << 20;
        let executor = Daemon::start(chain, (HONEST_EXECUTOR, get_worker(0)), Role::Executor, 32);
        let watcher =
            Daemon::start(chain, (WATCHER, get_worker(1)), Role::Watcher, scenario.core_count);
        let mut night = 0;
        for interference in &scenario.interferences {
            let (owner, run_blocks) = match *interference {
                Interference::EndlessJobs(owner) => (owner, 1),
                Interference::LongJobs(owner) => {
                    (owner, 2 * MAX_VERIFICATION_FACTOR * VERIFICATION_BLOCKS)
                }
                _ => continue,
            };
            let step_limit = run_blocks * STEPS_PER_BLOCK;
            let jobs = Vec::from_iter((0..scenario.core_count as usize).map(|index| JobSpec {
                expected_steps: step_limit,
                step_limit,
                ..fleet.create_job(index, SMALL_BOND)
            }));
            fleet.chain.submit_owned_batch(owner, &jobs, &[WATCHER]);
            night += 1;
        }
        Self { fleet, scenario, executor, watcher, night }
    }

    fn submit_jobs(&mut self, bonds: &[u64], priority: u8) {
        let jobs = (0..)
            .zip(bonds)
            .map(|(index, &bond)| JobSpec { priority, ..self.fleet.create_job(index, bond) });
        let jobs = Vec::from_iter(jobs);
        self.fleet.chain.submit_batch(&jobs, &[WATCHER]);
    }

    /// Keeps the verifier's queue supplied. A job without a claim has no deadline, and waits behind its
    /// owner's urgent jobs for as long as those last. So they stop for it after [`VERIFICATION_BLOCKS`].
    fn submit_urgent_jobs(&mut self) {
        let (chain, job_count) =
            (&self.fleet.chain, URGENT_JOBS_PER_CORE as usize * self.scenario.core_count as usize);
        let queued_ids = chain.list_queued_jobs(&(Pool::Watchers(WATCHER), SUBMITTER));
        let has_unclaimed_job =
            chain.list_rows::<Jobs>(&self.night).iter().any(|(_, job)| job.defender.is_none());
        if queued_ids.iter().filter(|id| id.batch > self.night).count() < job_count
            && !(has_unclaimed_job && chain.height > VERIFICATION_BLOCKS)
        {
            self.submit_jobs(&vec![SMALL_BOND; job_count], 9);
        }
    }

    /// Has the watcher's key claim a lie on a new job, and refutes that.
    fn convict_watcher(&mut self) {
        let batch = self.fleet.chain.list_rows::<Batches>(&()).len() as BatchNumber;
        self.submit_jobs(&[SMALL_BOND], 0);
        let (chain, id) = (&mut self.fleet.chain, JobId { batch, index: 0 });
        let truth = History::execute_job(&create_program(10), &chain.get_row::<JobSpecs>(&id));
        let lie = truth.forge_run(3, 10, 0);
        chain.open_claims(id);
        chain.apply_action(EXECUTOR, create_claim(id, &chain.create_trace(&truth)));
        let claim = create_claim(id, &chain.create_trace(&lie));
        chain.submit_worker_action(WATCHER, self.watcher.key, claim).unwrap();
        let (_, task) = chain.list_rows::<GameTasks>(&(EXECUTOR, id)).remove(0);
        chain.apply_action(EXECUTOR, truth.play_game(id, &task, &lie, 4).unwrap());
    }

    /// The only key is convicted once it has claimed all of the night, and the second one starts earlier.
    fn convict_watcher_if_due(&mut self, has_second_key: bool) {
        let chain = &self.fleet.chain;
        let jobs = chain.list_rows::<Jobs>(&self.night);
        let is_due = jobs.iter().any(|(_, job)| job.status == JobStatus::Disputed)
            && (has_second_key
                || jobs.iter().all(|(_, job)| job.checked_height.is_some() && job.claim_count > 1));
        if is_due && !chain.is_barred(WATCHER, get_worker(1)) {
            self.convict_watcher();
            if has_second_key {
                let (chain, core_count) = (&mut self.fleet.chain, self.scenario.core_count);
                let mut watcher =
                    Daemon::start(chain, (WATCHER, get_worker(2)), Role::Watcher, core_count);
                std::mem::swap(&mut self.watcher, &mut watcher);
                let jobs = Vec::from_iter(watcher.progress.into_keys());
                _ = chain.submit_worker_action(WATCHER, watcher.key, create_return(&jobs));
            }
        }
    }

    fn run_block(&mut self) {
        let (height, scenario, night) =
            (self.fleet.chain.height, self.scenario.clone(), self.night);
        if height == NIGHT_HEIGHT {
            self.submit_jobs(&scenario.bonds, scenario.priority);
        }
        for &interference in scenario.interferences.iter().filter(|_| height >= NIGHT_HEIGHT) {
            match interference {
                Interference::UrgentJobs => self.submit_urgent_jobs(),
                Interference::Conviction { has_second_key } => {
                    self.convict_watcher_if_due(has_second_key)
                }
                _ => {}
            }
        }
        let get_run_blocks = |job: JobId| match job.batch.cmp(&night) {
            std::cmp::Ordering::Less => u64::MAX,
            std::cmp::Ordering::Equal => 1,
            std::cmp::Ordering::Greater => URGENT_RUN_BLOCKS,
        };
        let chain = &mut self.fleet.chain;
        self.executor.run_block(chain, |job| {
            let is_lie = job.batch == night && scenario.lie_indexes.contains(&job.index);
            (get_run_blocks(job), RIGHT_PAYOUT + u64::from(is_lie))
        });
        self.watcher.run_block(chain, |job| (get_run_blocks(job), RIGHT_PAYOUT));
        self.fleet.run_blocks(1);
    }
}

#[test]
fn other_jobs_and_a_conviction_change_no_payout_and_delay_a_night_within_a_bound() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 60) {
        let scenario = Scenario::new(seed);
        assert_eq!(scenario.find_violation(), None, "GERDT_SEED={seed}: {scenario:?}");
    }
}

#[test]
fn each_interference_finds_its_planted_fault() {
    use Interference::*;
    for (fault, interference, priority, bond, expected) in [
        (
            Fault::VoidChallengesAreIgnored,
            Conviction { has_second_key: false },
            0,
            SMALL_BOND,
            "payouts",
        ),
        (Fault::DeadlineIgnoresWatchers, LongJobs(SUBMITTER), 0, SMALL_BOND, "payouts"),
        (Fault::DeadlineIgnoresWatchers, UrgentJobs, 0, SMALL_BOND, "payouts"),
        (Fault::OnlyLateLeasesLend, LongJobs(OTHER_OWNER), 0, SMALL_BOND, "delay"),
        (Fault::OnlyLateLeasesLend, EndlessJobs(SUBMITTER), 9, SMALL_BOND, "delay"),
    ] {
        let (bonds, interferences) = (vec![bond; 2], vec![interference]);
        let scenario =
            Scenario { core_count: 1, priority, bonds, lie_indexes: vec![0, 1], interferences };
        PLANTED_FAULT.set(None);
        assert_eq!(scenario.find_violation(), None, "{scenario:?}");
        PLANTED_FAULT.set(Some(fault));
        assert_eq!(scenario.find_violation(), Some(expected), "{fault:?}: {scenario:?}");
    }
}

/// The watcher keeps registering, and never claims.
#[test]
fn a_running_watcher_postpones_a_deadline_only_up_to_the_maximum() {
    for (fault, expected) in [(None, true), (Some(Fault::PostponementNeverEnds), false)] {
        PLANTED_FAULT.set(fault);
        let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
        chain.claim_history(EXECUTOR, &truth);
        let max_height =
            chain.height + MAX_VERIFICATION_FACTOR * chain.genesis.parameters.verification_blocks;
        while chain.height <= max_height + 2 {
            assert!(chain.height > max_height || chain.get_job().settlement.is_none());
            if chain.find_row::<Workers>(&WATCHER).is_none_or(|worker| worker.is_suspended) {
                chain.apply_action(WATCHER, create_registration(Role::Watcher, 1, 1));
            }
            chain.advance_blocks(1);
        }
        assert_eq!(chain.get_job().settlement.is_some(), expected);
    }
}

/// The watcher returns its lease in each block, so it is suspended whenever a deadline expires.
#[test]
fn a_deadline_waits_for_a_suspended_watcher_only_if_it_has_registered_recently() {
    for (stop_height, expected) in [(100, true), (Height::MAX, false)] {
        let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
        chain.claim_history(EXECUTOR, &truth);
        while chain.height < 2 * chain.genesis.parameters.verification_blocks {
            if chain.height < stop_height && chain.list_tasks(WATCHER).is_empty() {
                chain.apply_action(WATCHER, create_registration(Role::Watcher, 1, 1));
            } else if chain.height < stop_height {
                chain.apply_action(WATCHER, create_return(&[JOB]));
            }
            chain.advance_blocks(1);
        }
        assert_eq!(chain.get_job().settlement.is_some(), expected);
    }
}

/// The dead keys precede the live one, which is suspended whenever a deadline expires.
#[test]
fn no_number_of_dead_keys_hides_a_suspended_watcher_from_a_deadline() {
    let (mut chain, truth) = TestChain::with_default_job(&[WATCHER]);
    let mut keys = Vec::from_iter((0..20).map(get_worker));
    keys.sort();
    keys.iter().for_each(|&key| chain.add_watcher(WATCHER, key));
    chain.claim_history(EXECUTOR, &truth);
    while chain.height < 2 * chain.genesis.parameters.verification_blocks {
        let action = match chain.list_tasks(keys[19]).is_empty() {
            true => create_registration(Role::Watcher, 1, 1),
            false => create_return(&[JOB]),
        };
        if chain.height > 50 {
            chain.submit_worker_action(WATCHER, keys[19], action).unwrap();
        }
        chain.advance_blocks(1);
    }
    assert_eq!(chain.get_job().settlement, None);
}

/// The jobs take 8 times their declared time, so the prefetched ones are late before they start.
#[test]
fn jobs_that_overrun_alike_never_borrow_one_anothers_cores() {
    for core_count in [1, 3] {
        let (bonds, lie_indexes, interferences) =
            (vec![SMALL_BOND], vec![], vec![Interference::UrgentJobs]);
        let mut simulation = Simulation::new(Scenario {
            core_count,
            priority: 0,
            bonds,
            lie_indexes,
            interferences,
        });
        let mut max_late_count = 0;
        for _ in 0..500 {
            simulation.run_block();
            let (chain, key) = (&simulation.fleet.chain, simulation.watcher.key);
            assert!(!chain.get_row::<Workers>(&key).is_shared);
            max_late_count = max_late_count.max(chain.get_row::<WorkerStates>(&key).late_count);
        }
        assert!(max_late_count > core_count, "{max_late_count} late leases");
    }
}
