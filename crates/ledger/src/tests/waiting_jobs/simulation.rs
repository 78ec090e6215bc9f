//! Seeded random runs with scarce funds, mixed machine versions, lies, and workers that come and go.
//! `GERDT_SEED` selects the first seed and `GERDT_SEED_COUNT` their number.

use super::fleet::*;
use crate::scheduler::{Pool, matching::SEARCH_PERIOD_BLOCKS};
use crate::schema::Reputations;
use crate::tests::support::*;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

/// The first [`VERIFIER_COUNT`] can fund the largest bond. All of them run executors.
const ACCOUNT_COUNT: usize = 5;
const VERIFIER_COUNT: usize = 3;
const MAX_EXECUTOR_COUNT: usize = 6;
const EXECUTOR_SLOT_COUNT: u32 = 2;
const BONDS: [u64; 4] = [SMALL_BOND, SMALL_BOND, 400, LARGE_BOND];
/// From this height on nothing is submitted or credited, and every verifier has a current watcher.
const HEALING_HEIGHT: Height = 150;
const END_HEIGHT: Height = 3000;

#[derive(Debug, PartialEq)]
enum Violation {
    /// A job stayed queued beside a fit, funded and idle worker.
    IdleWorker,
    /// A job with verifiers did not settle as verified.
    Unverified,
}

struct Simulation {
    fleet: Fleet,
    random: ChaCha8Rng,
    /// For how many blocks each queued run has had a worker that could take it.
    wait_blocks: BTreeMap<(JobId, usize), u64>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let balances = Vec::from_iter((0..ACCOUNT_COUNT).map(|index| {
            let minimum = if index < VERIFIER_COUNT { LARGE_BOND + 400 } else { 0 };
            minimum + random.random_range(0..LARGE_BOND)
        }));
        Self { fleet: Fleet::new(&balances), random, wait_blocks: BTreeMap::new() }
    }

    fn inject_event(&mut self) {
        let (fleet, random) = (&mut self.fleet, &mut self.random);
        let index = random.random_range(0..ACCOUNT_COUNT);
        let (account, machine_version) = (
            get_sybil(index),
            if random.random_range(1..=2) == 1 { 1 } else { gerdt_vm::MACHINE_VERSION },
        );
        let workers = fleet.chain.list_rows::<Workers>(&());
        let executor_count = workers.iter().filter(|row| row.1.role == Role::Executor).count();
        match random.random_range(0..40) {
            0 | 1 => {
                let job_count = random.random_range(1..6);
                let bonds = Vec::from_iter((0..job_count).map(|_| *BONDS.choose(random).unwrap()));
                let verifier_count = random.random_range(0..=VERIFIER_COUNT);
                let verifiers = (0..VERIFIER_COUNT).map(get_sybil).sample(random, verifier_count);
                let owner = *[SUBMITTER, WATCHER].choose(random).unwrap();
                fleet.submit_batch(owner, &bonds, &verifiers, machine_version);
            }
            2 | 3 if executor_count < MAX_EXECUTOR_COUNT => {
                fleet.start_worker(account, Role::Executor, EXECUTOR_SLOT_COUNT, machine_version);
            }
            4 => {
                fleet.start_worker(account, Role::Watcher, 2, machine_version);
            }
            5 => {
                let id = fleet.workers.keys().copied().choose(random);
                id.map(|id| fleet.workers.remove(&id));
            }
            6 if index >= VERIFIER_COUNT => fleet.add_funds(account, 300),
            7 | 8 => {
                let jobs = fleet.chain.list_rows::<Jobs>(&()).into_iter().filter(|(id, job)| {
                    let batch = fleet.chain.get_row::<Batches>(&id.batch);
                    job.claim_count == 0 && !batch.spec.verifiers.is_empty()
                });
                if let Some((id, _)) = jobs.choose(random) {
                    _ = fleet.chain.submit_action(EXECUTOR, create_job_claim(id, RIGHT_PAYOUT + 1));
                }
            }
            _ => {}
        }
    }

    fn can_take_run(&self, (id, worker): &(WorkerId, Worker), job: JobId, pool: Pool) -> bool {
        let (chain, account) = (&self.fleet.chain, worker.account);
        let batch = chain.get_row::<Batches>(&job.batch).spec;
        let is_available = !worker.is_suspended
            && worker.used_slot_count < worker.core_count.min(worker.slot_count)
            && chain.get_row::<WorkerStates>(id).machine_version >= batch.machine_version
            && chain.find_row::<Tasks>(&(*id, job, TaskKey::Execute)).is_none();
        if !is_available || worker.role == Role::Watcher || pool != Pool::Executors {
            return is_available && worker.role == Role::Watcher && pool == Pool::Watchers(account);
        }
        let owner = chain.get_row::<Batches>(&job.batch).owner;
        let reputation = chain.find_row::<Reputations>(&(owner, account)).unwrap_or_default();
        // An idle executor holds no lease, so only a backoff, from the second halving on, stops it (L1).
        let backoff_count = (1 << reputation.halving_count.saturating_sub(1)) - 1;
        let backoff_blocks = backoff_count * chain.genesis.parameters.base_lease_blocks / 2;
        !batch.verifiers.contains(&account)
            && chain.list_rows::<Claims>(&job).iter().all(|(_, claim)| claim.account != account)
            && chain.get_account(account).balance >= chain.get_job_state(job).terms.bond
            && chain.height > reputation.halving_height + backoff_blocks
    }

    /// Returns the longest time for which a queued run has had a worker that could take it.
    fn update_wait_blocks(&mut self) -> u64 {
        let old_blocks = std::mem::take(&mut self.wait_blocks);
        let workers = self.fleet.chain.list_rows::<Workers>(&());
        for (job, state) in self.fleet.chain.list_job_states() {
            for (index, run) in state.schedule.runs.iter().enumerate() {
                if run.is_needed
                    && run.list_active_leases().count() == 0
                    && workers.iter().any(|worker| self.can_take_run(worker, job, run.pool))
                {
                    let block_count = old_blocks.get(&(job, index)).unwrap_or(&0) + 1;
                    self.wait_blocks.insert((job, index), block_count);
                }
            }
        }
        self.wait_blocks.values().copied().max().unwrap_or(0)
    }

    fn find_violation(mut self) -> Option<Violation> {
        self.fleet.chain.is_audited = false;
        while self.fleet.chain.height < END_HEIGHT {
            let height = self.fleet.chain.height;
            if height < HEALING_HEIGHT {
                self.inject_event();
            } else if height == HEALING_HEIGHT {
                for account in (0..VERIFIER_COUNT).map(get_sybil) {
                    self.fleet.start_worker(account, Role::Watcher, 2, gerdt_vm::MACHINE_VERSION);
                }
            }
            self.fleet.chain.advance_blocks(1);
            if self.update_wait_blocks() >= SEARCH_PERIOD_BLOCKS {
                return Some(Violation::IdleWorker);
            }
            self.fleet.answer_tasks();
            if height.is_multiple_of(10) {
                self.fleet.chain.assert_invariants();
                if height > HEALING_HEIGHT + 20 && self.are_all_jobs_verified() {
                    return None;
                }
            }
        }
        Some(Violation::Unverified)
    }

    fn are_all_jobs_verified(&self) -> bool {
        let chain = &self.fleet.chain;
        chain.list_rows::<Jobs>(&()).into_iter().all(|(id, job)| {
            chain.get_row::<Batches>(&id.batch).spec.verifiers.is_empty()
                || job.settlement.is_some_and(|settlement| {
                    settlement.is_verified && settlement.payout == Amount(RIGHT_PAYOUT)
                })
        })
    }
}

#[test]
fn no_job_waits_beside_a_fit_funded_idle_worker_and_every_job_is_verified() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 100) {
        assert_eq!(Simulation::new(seed).find_violation(), None, "GERDT_SEED={seed}");
    }
}
