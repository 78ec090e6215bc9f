//! Seeded random runs of an honest owner's batch beside a hostile owner and sybil executors (P6-P9).
//!
//! The hostile owner submits and aborts jobs that never end. Sybils take leases and then lie,
//! return or hoard them, and the verifier runs a faulty executor of its own. `GERDT_SEED` selects the
//! first seed and `GERDT_SEED_COUNT` their number.

use super::support::*;
use super::{Fault, PLANTED_FAULT};
use crate::scheduler::{LeaseStage, Run, RunLease, Schedule};
use crate::schema::Reputations;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

/// Sorts before the honest owner, so it would win every tie by key.
const HOSTILE_OWNER: AccountId = SUBMITTER;
const HONEST_OWNER: AccountId = get_sybil(9);
/// It registers again at once, and lies on each honest job that it gets.
const LIAR: AccountId = get_sybil(3);
const HONEST_BATCH: BatchNumber = 0;
const JOB_COUNT: usize = 6;
const CORE_COUNT: u32 = 4;
const JOB_STEPS: u64 = 4000;
/// A job's declared time. It may take four times as long, which is its step limit.
const JOB_BLOCKS: u64 = 4;
/// The step limit, and the delay of the claim.
const MAX_RUN_BLOCKS: u64 = 4 * JOB_BLOCKS + 4;
/// The backoff after a second round of late leases.
const BACKOFF_BLOCKS: u64 = 10;
/// The exclusion after a key's first eliminated claim, and the longest one.
const EXCLUSION_BLOCKS: (u64, u64) = (10, 200);
const RIGHT_PAYOUT: u64 = 0;
/// Each of an honest job's turns on the honest executor's cores can follow one hostile lease.
const MAX_DELAY_BLOCKS: u64 = 700;

type Leases = BTreeMap<(JobId, WorkerId), RunLease>;

struct Simulation {
    chain: TestChain,
    random: ChaCha8Rng,
    program: Hash,
    is_verifier_alive: bool,
    /// Whether [`LIAR`] takes part.
    has_liar: bool,
    run_blocks: Vec<u64>,
    /// The executors' leases after the previous block.
    leases: Leases,
    /// By account and whether the owner is honest: the rounds of late leases since its last claim,
    /// and the height of the last round.
    late_rounds: BTreeMap<(AccountId, bool), (u32, Height)>,
    /// Whether the honest executor has had a final claim since its last failed lease.
    is_executor_trusted: bool,
    /// The eliminated claims that have been seen.
    false_claims: BTreeSet<(JobId, ClaimIndex)>,
    /// By key, the length and the end of its latest exclusion.
    exclusions: BTreeMap<WorkerId, (u64, Height)>,
    /// The hostile jobs' schedules after the previous block.
    hostile_schedules: BTreeMap<JobId, Schedule>,
    /// The job, key and start of each lease that has started while its job was unserved.
    unserved_leases: BTreeSet<(JobId, WorkerId, Height)>,
}

fn create_jobs(program: Hash, job_count: usize) -> Vec<JobSpec> {
    let create_job = |index| JobSpec {
        expected_steps: JOB_STEPS,
        ..create_job_spec(index, program, 4 * JOB_STEPS)
    };
    (0..job_count).map(create_job).collect()
}

fn create_job_claim(job: JobId, payout: u64) -> Action {
    create_claim(job, &create_synthetic_trace(100, 64, payout))
}

impl Simulation {
    fn new(seed: u64, has_liar: bool) -> Self {
        let (mut random, mut genesis) = (ChaCha8Rng::seed_from_u64(seed), create_genesis(10));
        genesis.parameters.watch_cores = random.random_range(1..4);
        genesis.parameters.prefetch_steps = 0;
        let (mut chain, elf) = (TestChain::new(genesis), create_program(10));
        let program = hash_program(&elf);
        chain.apply_action(HONEST_OWNER, create_upload(&elf));
        chain.submit_owned_batch(HONEST_OWNER, &create_jobs(program, JOB_COUNT), &[WATCHER]);
        chain.submit_owned_batch(HOSTILE_OWNER, &create_jobs(program, 30), &[]);
        chain.add_worker(WATCHER, get_worker(0), create_registration(Role::Executor, 2, 2));
        chain.apply_action(EXECUTOR, create_registration(Role::Executor, CORE_COUNT, CORE_COUNT));
        let run_blocks = (0..JOB_COUNT).map(|_| random.random_range(1..=4 * JOB_BLOCKS)).collect();
        Self {
            is_verifier_alive: random.random(),
            has_liar,
            chain,
            random,
            program,
            run_blocks,
            leases: BTreeMap::new(),
            late_rounds: BTreeMap::new(),
            is_executor_trusted: false,
            false_claims: BTreeSet::new(),
            exclusions: BTreeMap::new(),
            hostile_schedules: BTreeMap::new(),
            unserved_leases: BTreeSet::new(),
        }
    }

    fn act_as_hostile_owner(&mut self) {
        if self.random.random_ratio(1, 40) {
            self.chain.submit_owned_batch(HOSTILE_OWNER, &create_jobs(self.program, 5), &[]);
        } else if self.random.random_ratio(1, 40) {
            let first_index = self.random.random_range(0..30);
            let abort = Action::AbortJobs { batch: 1, first_index, job_count: 2 };
            self.chain.apply_action(HOSTILE_OWNER, abort);
        }
    }

    fn act_as_sybils(&mut self) {
        let sybil = get_sybil(self.random.random_range(0..3));
        if self.random.random_ratio(1, 10) {
            let core_count = self.random.random_range(0..8);
            self.chain
                .apply_action(sybil, create_registration(Role::Executor, core_count, core_count));
        }
        let (account, worker) =
            *[(sybil, sybil), (WATCHER, get_worker(0))].choose(&mut self.random).unwrap();
        if let Some(&((_, job, _), _)) =
            self.chain.list_rows::<Tasks>(&worker).choose(&mut self.random)
        {
            let action = match self.random.random_range(0..6) {
                // This sybil only hoards.
                _ if account == get_sybil(0) => return,
                0 => create_return(&[job]),
                1 if job.batch == HONEST_BATCH => create_job_claim(job, 7),
                _ => return,
            };
            _ = self.chain.submit_worker_action(account, worker, action);
        }
    }

    fn act_as_liar(&mut self) {
        if self.chain.find_row::<Workers>(&LIAR).is_none_or(|worker| worker.is_suspended) {
            self.chain.apply_action(LIAR, create_registration(Role::Executor, 4, 4));
        }
        for ((_, job, _), _) in self.chain.list_rows::<Tasks>(&(LIAR, HONEST_BATCH)) {
            _ = self.chain.submit_action(LIAR, create_job_claim(job, 7));
        }
    }

    fn act_as_honest_parties(&mut self) {
        if self.chain.get_row::<Workers>(&EXECUTOR).is_suspended {
            self.chain.apply_action(
                EXECUTOR,
                create_registration(Role::Executor, CORE_COUNT, CORE_COUNT),
            );
        }
        for ((_, job, _), task) in self.chain.list_rows::<Tasks>(&(EXECUTOR, HONEST_BATCH)) {
            if let Task::Execute { assigned_height, .. } = task
                && self.chain.height >= assigned_height + self.run_blocks[job.index as usize] + 4
            {
                _ = self.chain.submit_action(EXECUTOR, create_job_claim(job, RIGHT_PAYOUT));
            }
        }
        for job in (0..JOB_COUNT).map(get_job_id).filter(|_| self.is_verifier_alive) {
            _ = self.chain.submit_action(WATCHER, create_job_claim(job, RIGHT_PAYOUT));
        }
        for ((job, target), _) in self.chain.list_rows::<Replays>(&HONEST_BATCH) {
            let trace = create_synthetic_trace(100, 64, RIGHT_PAYOUT);
            if let ReplayTarget::Segment { segment_index, start_hash } = target {
                let end_hash = trace.get_end_hash(segment_index as usize);
                self.chain.certify_statement(&ReplayStatement::Segment {
                    job,
                    segment_index,
                    start_hash,
                    end_hash,
                });
            }
        }
    }

    fn get_executor_run(&self, id: JobId) -> Option<Run> {
        Some(self.chain.find_job_state(id)?.schedule.runs.remove(0))
    }

    fn count_leases(&self, worker: WorkerId, is_honest: bool) -> u32 {
        let is_counted =
            |key: &&(JobId, _)| key.1 == worker && (key.0.batch == HONEST_BATCH) == is_honest;
        self.leases.keys().filter(is_counted).count() as u32
    }

    /// Follows the leases of the latest block. Returns whether it has cut an honest execution short.
    fn update_leases(&mut self) -> bool {
        let (height, mut is_cut_short) = (self.chain.height - 1, false);
        let mut leases = Leases::new();
        for (id, state) in self.chain.list_job_states() {
            leases.extend(
                state.schedule.runs[0].leases.iter().map(|held| ((id, held.lease.worker), *held)),
            );
        }
        for (_, job) in self.chain.list_rows::<Jobs>(&HONEST_BATCH) {
            self.is_executor_trusted |= job.settlement.is_some_and(|row| row.height == height)
                && job.lease.is_some_and(|lease| lease.account == EXECUTOR)
                && job.eliminated_claim_count == 0;
        }
        for (key @ (id, _), old) in std::mem::replace(&mut self.leases, leases) {
            let (Lease { account, start_height, .. }, is_honest) =
                (old.lease, id.batch == HONEST_BATCH);
            match self.leases.get(&key).filter(|held| held.lease == old.lease) {
                Some(held) if held.stage == LeaseStage::Late && old.stage != LeaseStage::Late => {
                    let (count, late_height) =
                        self.late_rounds.entry((account, is_honest)).or_default();
                    if start_height >= *late_height {
                        (*count, *late_height) = (*count + 1, height);
                    }
                    self.is_executor_trusted &= (account, is_honest) != (EXECUTOR, true);
                }
                Some(_) => {}
                None if self.chain.get_row::<Jobs>(&id).claim_count > 0 => {
                    self.late_rounds.remove(&(account, is_honest));
                }
                None => {
                    is_cut_short |= (account, is_honest) == (EXECUTOR, true)
                        && height < start_height + MAX_RUN_BLOCKS
                        && self.get_executor_run(id).is_some_and(|run| run.leases.len() < 4);
                }
            }
        }
        is_cut_short
    }

    /// Records the latest block's leases of unserved jobs without a verifier, which are the hostile ones.
    fn record_unserved_leases(&mut self) {
        let states =
            self.chain.list_job_states().into_iter().filter(|row| row.0.batch != HONEST_BATCH);
        let schedules = BTreeMap::from_iter(states.map(|(id, state)| (id, state.schedule)));
        for (&(id, worker), held) in &self.leases {
            let (Some(old), Some(new)) = (self.hostile_schedules.get(&id), schedules.get(&id))
            else {
                continue;
            };
            // A lease clears `is_unserved`, even in the block that sets it. That block opens the claims.
            let is_opened_without_failure = !old.is_claimable
                && new.is_claimable
                && old.runs[0].failure_count == new.runs[0].failure_count;
            let start_height = held.lease.start_height;
            if start_height + 1 == self.chain.height
                && (old.is_unserved || is_opened_without_failure)
            {
                self.unserved_leases.insert((id, worker, start_height));
            }
        }
        self.hostile_schedules = schedules;
    }

    /// Checks that exactly the keys with a recently eliminated claim get no leases.
    fn find_exclusion_violation(&mut self) -> Option<&'static str> {
        let (height, (min_blocks, max_blocks)) = (self.chain.height - 1, EXCLUSION_BLOCKS);
        for (id, claim) in self.chain.list_rows::<Claims>(&HONEST_BATCH) {
            if claim.eliminated_by.is_some() && self.false_claims.insert(id) {
                let (blocks, end_height) = self.exclusions.entry(claim.worker).or_default();
                let is_recent = height < *end_height + max_blocks;
                *blocks = (u64::from(is_recent) * 2 * *blocks).clamp(min_blocks, max_blocks);
                *end_height = height + *blocks;
            }
        }
        self.record_unserved_leases();
        let is_excluded = |id| self.exclusions.get(&id).is_some_and(|row| height < row.1);
        if self.leases.iter().any(|(&(id, worker), held)| {
            is_excluded(worker)
                && !self.unserved_leases.contains(&(id, worker, held.lease.start_height))
        }) {
            return Some("L5: lease");
        }
        let states = self.chain.list_rows::<WorkerStates>(&());
        states.iter().any(|(id, state)| state.is_excluded && !is_excluded(*id)).then_some("L5: end")
    }

    /// Checks the leases that the latest block has granted and ended.
    fn find_lease_violation(&mut self) -> Option<&'static str> {
        if self.update_leases() {
            return Some("P8");
        } else if let Some(rule) = self.find_exclusion_violation() {
            return Some(rule);
        }
        let (chain, height) = (&self.chain, self.chain.height - 1);
        let mut has_hostile_lease = false;
        for (&(id, worker), held) in
            self.leases.iter().filter(|(_, held)| held.lease.start_height == height)
        {
            let is_honest = id.batch == HONEST_BATCH;
            has_hostile_lease |= worker == EXECUTOR && !is_honest;
            if let Some(&(count, late_height)) =
                self.late_rounds.get(&(held.lease.account, is_honest))
                && (self.count_leases(worker, is_honest)
                    > (chain.get_row::<Workers>(&worker).slot_count / 2).max(1)
                    || (count > 1 && height < late_height + BACKOFF_BLOCKS))
            {
                return Some("L1: allowance");
            }
        }
        let reputation = chain.find_row::<Reputations>(&(HONEST_OWNER, EXECUTOR));
        if reputation.unwrap_or_default().halving_count > 0 {
            return None;
        }
        let (executor, jobs) =
            (chain.get_row::<Workers>(&EXECUTOR), chain.list_rows::<Jobs>(&HONEST_BATCH));
        let is_kept_by_sybil = |(id, job): &(JobId, Job)| {
            job.claim_count == 0
                && !self.leases.contains_key(&(*id, EXECUTOR))
                && self.get_executor_run(*id).is_some_and(|run| {
                    run.failure_count > 0
                        && run.list_active_leases().map(|held| held.is_trusted).eq([false])
                })
        };
        let is_idle = !executor.is_suspended && executor.used_slot_count < CORE_COUNT;
        if self.is_executor_trusted && is_idle && jobs.iter().any(is_kept_by_sybil) {
            return Some("L1: trust");
        }
        let is_waiting = jobs.iter().any(|(_, job)| job.lease.is_none() && job.claim_count == 0);
        let is_unequal = self.count_leases(EXECUTOR, false) > self.count_leases(EXECUTOR, true) + 1;
        (has_hostile_lease && is_waiting && is_unequal).then_some("S6")
    }

    fn find_job_violation(&self, index: usize) -> Option<&'static str> {
        let (id, rules) = (get_job_id(index), &self.chain.genesis.parameters);
        let job = self.chain.get_row::<Jobs>(&id);
        let Some(settlement) = &job.settlement else {
            return (job.claim_count == 0 && self.chain.height > MAX_DELAY_BLOCKS).then_some("P6");
        };
        let check_blocks = (index as u64 / rules.watch_cores + 1) * JOB_BLOCKS;
        if settlement.height <= job.added_height + check_blocks + rules.base_window_blocks {
            return Some("P7");
        }
        let is_visible = match self.is_verifier_alive {
            true => settlement.is_verified && settlement.payout == Amount(RIGHT_PAYOUT),
            false => !settlement.is_verified,
        };
        (!is_visible).then_some("P9")
    }

    /// Runs until the honest batch is settled. Returns the first violated property.
    fn find_violation(mut self) -> Option<&'static str> {
        for _ in 0..3000 {
            self.chain.advance_blocks(1);
            // The combined fault tests the check of P6, which another violation would precede.
            if let Some(rule) = self.find_lease_violation()
                && !Fault::SharesIgnoreLoadAndWaitTime.is_planted()
            {
                return Some(rule);
            }
            self.act_as_hostile_owner();
            self.act_as_sybils();
            if self.has_liar {
                self.act_as_liar();
            }
            self.act_as_honest_parties();
            let Account { balance, bonded, earnings, .. } = self.chain.get_account(EXECUTOR);
            // The fee of its first registration.
            if balance + bonded - earnings != INITIAL_BALANCE - Amount(1) {
                return Some("P8");
            } else if let Some(property) =
                (0..JOB_COUNT).find_map(|index| self.find_job_violation(index))
            {
                return Some(property);
            } else if self.chain.get_row::<Batches>(&HONEST_BATCH).settled_count as usize
                == JOB_COUNT
            {
                return None;
            }
        }
        Some("termination")
    }
}

#[test]
fn hostile_owner_and_executors_violate_no_property() {
    let first_seed = read_setting("GERDT_SEED", 0);
    for seed in first_seed..first_seed + read_setting("GERDT_SEED_COUNT", 100) {
        println!(
            "to replay: GERDT_SEED={seed} GERDT_SEED_COUNT=1 cargo test -p gerdt-ledger hostile_owner_and"
        );
        for has_liar in [false, true] {
            let violation = Simulation::new(seed, has_liar).find_violation();
            assert_eq!(violation, None, "has_liar = {has_liar}");
        }
    }
}

#[test]
fn hostile_owner_and_executors_find_each_planted_fault() {
    for (fault, expected) in [
        (Fault::SharesIgnoreLoad, "S6"),
        (Fault::LatenessKeepsAllowance, "L1: allowance"),
        (Fault::SybilsKeepJobs, "L1: trust"),
        (Fault::ConvictionKeepsLeases, "L5: lease"),
        (Fault::RegistrationEndsExclusion, "L5: lease"),
        (Fault::ExclusionNeverGrows, "L5: lease"),
        (Fault::SharesIgnoreLoadAndWaitTime, "P6"),
        (Fault::WindowIgnoresQueue, "P7"),
        (Fault::LateLeaseExpires, "P8"),
        (Fault::VerifierExecutes, "P9"),
        (Fault::DeadlineVerifies, "P9"),
    ] {
        PLANTED_FAULT.set(Some(fault));
        let has_liar =
            matches!(fault, Fault::ExclusionNeverGrows | Fault::RegistrationEndsExclusion);
        let find_violation = |seed| {
            let mut simulation = Simulation::new(seed, has_liar);
            simulation.chain.is_audited = false;
            simulation.find_violation()
        };
        assert!(
            (0..100).any(|seed| find_violation(seed) == Some(expected)),
            "no seed finds {fault:?}"
        );
    }
}
