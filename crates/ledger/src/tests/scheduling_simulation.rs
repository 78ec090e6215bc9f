//! Seeded random runs of an honest owner's batch beside a hostile owner and sybil executors (P6-P9).
//!
//! The hostile owner submits and aborts jobs that never end. Sybils take leases and then lie,
//! decline or hoard, and the verifier runs a faulty executor of its own. `GERDT_SEED` selects the
//! first seed and `GERDT_SEED_COUNT` their number.

use super::support::*;
use super::{Fault, PLANTED_FAULT};
use crate::scheduler::RunStage;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::cmp::Ordering;

/// Sorts before the honest owner, so it would win every tie by key.
const HOSTILE_OWNER: AccountId = SUBMITTER;
const HONEST_OWNER: AccountId = get_sybil(9);
const HONEST_BATCH: BatchNumber = 0;
const JOB_COUNT: usize = 6;
const CORE_COUNT: u32 = 4;
const JOB_STEPS: u64 = 4000;
/// A job's declared time. It may take four times as long, which is its step limit.
const JOB_BLOCKS: u64 = 4;
/// The load of a lease that is late, or that has taken an idle core in the current block.
const CORE_LOAD_MS: u64 = 4000;
const RIGHT_PAYOUT: u64 = 0;
/// Each of an honest job's turns on the honest executor's cores can follow one hostile lease.
const MAX_DELAY_BLOCKS: u64 = 700;

struct Simulation {
    chain: TestChain,
    random: ChaCha8Rng,
    program: Hash,
    is_verifier_alive: bool,
    run_blocks: Vec<u64>,
    /// The heights of the hostile and the honest owner's latest leases to executors.
    lease_heights: [Height; 2],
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
    fn new(seed: u64) -> Self {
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
            chain,
            random,
            program,
            run_blocks,
            lease_heights: [0; 2],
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
                0 => Action::ReleaseSlots { jobs: vec![job] },
                1 if job.batch == HONEST_BATCH => create_job_claim(job, 7),
                _ => return,
            };
            _ = self.chain.submit_worker_action(account, worker, action);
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

    /// S6: checks the hostile owner's last lease of the latest block against a waiting honest job.
    fn find_order_violation(&mut self) -> Option<&'static str> {
        let (mut loads_ms, old_heights) = ([0; 2], self.lease_heights);
        let (height, mut has_hostile_lease) = (self.chain.height - 1, false);
        for (id, state) in self.chain.list_job_states() {
            let index = usize::from(id.batch == HONEST_BATCH);
            loads_ms[index] += CORE_LOAD_MS * state.list_late_leases().len() as u64;
            match state.runs[0].stage {
                RunStage::Assigned(lease) if lease.height == height => {
                    // The verifier's executor cannot take an honest job, and may have been last.
                    if lease.worker != get_worker(0) {
                        loads_ms[index] += CORE_LOAD_MS;
                        has_hostile_lease |= index == 0;
                    }
                    self.lease_heights[index] = height;
                }
                RunStage::Assigned(_) => loads_ms[index] += state.get_schedule().run_ms,
                _ => {}
            }
        }
        let is_waiting = |(_, job): &(JobId, Job)| job.lease.is_none() && job.claim_count == 0;
        if !has_hostile_lease || !self.chain.list_rows::<Jobs>(&HONEST_BATCH).iter().any(is_waiting)
        {
            return None;
        }
        match (loads_ms[0] - CORE_LOAD_MS).cmp(&loads_ms[1]) {
            Ordering::Greater => Some("S6: load"),
            Ordering::Equal if old_heights[0] > self.lease_heights[1] => Some("S6: wait time"),
            _ => None,
        }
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
            false => job.get_payable_height(None) == Err(PaymentExclusion::Unverified),
        };
        (!is_visible).then_some("P9")
    }

    /// Runs until the honest batch is settled. Returns the first violated property.
    fn find_violation(mut self) -> Option<&'static str> {
        for _ in 0..3000 {
            self.chain.advance_blocks(1);
            // The combined fault tests the check of P6, which an order violation would precede.
            if !Fault::SharesIgnoreLoadAndWaitTime.is_planted()
                && let Some(rule) = self.find_order_violation()
            {
                return Some(rule);
            }
            self.act_as_hostile_owner();
            self.act_as_sybils();
            self.act_as_honest_parties();
            let penalties = self.chain.list_rows::<Penalties>(&EXECUTOR);
            let is_penalty_held = |index| {
                let state = self.chain.find_job_state(get_job_id(index));
                let penalty = state.and_then(|state| state.overrun?.held_penalty);
                penalty.is_some_and(|penalty| penalty.account == EXECUTOR)
            };
            if penalties.iter().any(|((_, _, job), _)| job.batch == HONEST_BATCH)
                || (0..JOB_COUNT).any(is_penalty_held)
            {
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
        assert_eq!(Simulation::new(seed).find_violation(), None);
    }
}

#[test]
fn hostile_owner_and_executors_find_each_planted_fault() {
    for (fault, expected) in [
        (Fault::SharesIgnoreLoad, "S6: load"),
        (Fault::SharesIgnoreWaitTime, "S6: wait time"),
        (Fault::SharesIgnoreLoadAndWaitTime, "P6"),
        (Fault::WindowIgnoresQueue, "P7"),
        (Fault::LateLeaseExpires, "P8"),
        (Fault::VerifierExecutes, "P9"),
        (Fault::DeadlineVerifies, "P9"),
    ] {
        PLANTED_FAULT.set(Some(fault));
        let find_violation = |seed| {
            let mut simulation = Simulation::new(seed);
            simulation.chain.is_audited = false;
            simulation.find_violation()
        };
        assert!(
            (0..100).any(|seed| find_violation(seed) == Some(expected)),
            "no seed finds {fault:?}"
        );
    }
}
