//! Exhaustive search of one executor key that may lie on each of five jobs (L5).
//!
//! Four have no verifier. The key registers, drains, claims and lies in any order, and each lie is refuted
//! at once. An exclusion lasts 8 blocks at first, and the search ends at [`END_HEIGHT`].

use super::{SearchModel, assert_model_holds, find_counterexample};
use crate::scheduler::matching::SEARCH_PERIOD_BLOCKS;
use crate::schema::Exclusions;
use crate::tests::support::*;
use crate::tests::{Fault, PLANTED_FAULT};
use stateright::{Model, Property};
use std::collections::BTreeSet;

const FIRST_EXCLUSION_BLOCKS: u64 = 8;
/// Half of `base_lease_blocks`.
const ABSENT_WAIT_BLOCKS: u64 = FIRST_EXCLUSION_BLOCKS;
/// The key acts only in the blocks below this height, and in each [`ACTION_PERIOD_BLOCKS`]th.
const FIRST_PERIODIC_HEIGHT: Height = 4;
const ACTION_PERIOD_BLOCKS: u64 = 5;
const END_HEIGHT: Height = 26;
const VERIFIED_JOB: JobId = JobId { batch: 1, index: 0 };

struct ExclusionModel {
    initial_chain: TestChain,
    truth: History,
    fault: Option<Fault>,
}

#[derive(Clone)]
struct ExclusionState {
    chain: TestChain,
    /// What L5 demands, counted without the ledger.
    conviction_count: u32,
    start_height: Height,
    end_height: Height,
    /// The height since which the key has been registered and idle, without a suspension.
    idle_height: Option<Height>,
    has_registered: bool,
    /// The height since which the key has been excluded or suspended.
    unfit_height: Option<Height>,
    /// The jobs without a verifier that have had no lease since the key was unfit for [`ABSENT_WAIT_BLOCKS`] (S5).
    unserved_jobs: BTreeSet<JobId>,
    /// Whether the excluded key has got any other job.
    has_early_lease: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum ExclusionAction {
    Register,
    /// The key drains, which deletes its row if it has no lease, and registers again.
    Restart,
    Claim(JobId),
    Lie(JobId),
    /// Ends the blocks until the next one in which the key acts.
    EndBlock,
}

impl ExclusionState {
    fn list_leases(&self) -> Vec<(JobId, Height)> {
        let tasks = self.chain.list_rows::<Tasks>(&EXECUTOR).into_iter();
        let leases = tasks.filter_map(|((_, job, _), task)| match task {
            Task::Execute { assigned_height, .. } => Some((job, assigned_height)),
            _ => None,
        });
        leases.collect()
    }

    fn encode_identity(&self) -> Vec<u8> {
        let chain = &self.chain;
        let jobs = chain.list_job_states().into_iter().map(|(id, state)| {
            let schedule = state.schedule;
            let claim_count = chain.get_row::<Jobs>(&id).claim_count;
            (claim_count, schedule.is_unserved, schedule.runs[0].clone())
        });
        let worker = chain.find_row::<Workers>(&EXECUTOR).map(|worker| worker.is_suspended);
        let exclusion = chain.find_row::<Exclusions>(&EXECUTOR);
        let heights = (chain.height, self.start_height, self.end_height, self.idle_height);
        let waits = (self.unfit_height, &self.unserved_jobs, self.has_early_lease);
        encode(&(Vec::from_iter(jobs), worker, exclusion, heights, self.has_registered, waits))
    }

    /// Returns whether no lease that the key holds after the last block breaks its exclusion.
    fn respects_exclusion(&self) -> bool {
        !self.has_early_lease
            && self.list_leases().into_iter().all(|(_, assigned_height)| {
                let is_returned =
                    assigned_height < self.start_height && self.start_height < self.chain.height;
                !is_returned || self.conviction_count > 1
            })
    }

    /// Ends one block, and judges its leases without the ledger's own flags.
    fn end_block(&mut self) {
        let height = self.chain.height;
        // A block suspends a silent key before it looks for unserved jobs.
        self.chain.advance_blocks(1);
        let is_excluded = (self.start_height..self.end_height).contains(&height);
        let is_unfit = is_excluded
            || self.chain.find_row::<Workers>(&EXECUTOR).is_none_or(|row| row.is_suspended);
        self.unfit_height = is_unfit.then(|| self.unfit_height.unwrap_or(height));
        if self.unfit_height.is_some_and(|start_height| height >= start_height + ABSENT_WAIT_BLOCKS)
        {
            self.unserved_jobs.extend((0..4).map(get_job_id));
        }
        for (job, assigned_height) in self.list_leases() {
            let is_unserved = self.unserved_jobs.remove(&job);
            self.has_early_lease |= assigned_height == height && is_excluded && !is_unserved;
        }
    }

    /// Returns whether a job without a verifier has waited too long beside the idle key.
    fn has_stalled_job(&self) -> bool {
        let max_blocks = FIRST_EXCLUSION_BLOCKS + 2 * SEARCH_PERIOD_BLOCKS;
        self.idle_height.is_some_and(|height| self.chain.height > height + max_blocks)
            && self.chain.list_rows::<Jobs>(&0u32).iter().any(|(_, job)| job.claim_count == 0)
    }
}

impl std::hash::Hash for ExclusionState {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.encode_identity().hash(hasher);
    }
}

impl PartialEq for ExclusionState {
    fn eq(&self, other: &Self) -> bool {
        self.encode_identity() == other.encode_identity()
    }
}

impl std::fmt::Debug for ExclusionState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (self.chain.height, self.end_height, self.list_leases()).fmt(formatter)
    }
}

impl ExclusionModel {
    fn new(fault: Option<Fault>) -> Self {
        let mut genesis = create_genesis(1);
        genesis.parameters.base_lease_blocks = 2 * FIRST_EXCLUSION_BLOCKS;
        let (mut chain, elf) = (TestChain::new(genesis), create_program(5));
        let jobs =
            Vec::from_iter((0..4).map(|index| create_job_spec(index, hash_program(&elf), 8)));
        chain.apply_action(SUBMITTER, create_upload(&elf));
        chain.submit_batch(&jobs, &[]);
        chain.submit_batch(&jobs[..1], &[WATCHER]);
        chain.apply_action(EXECUTOR, create_registration(Role::Executor, 3, 3));
        chain.advance_blocks(1);
        chain.is_audited = false;
        chain.state.retain(|key, _| ![Receipts::ID, ProgramChunks::ID].contains(&key[0]));
        Self { initial_chain: chain, truth: History::execute_job(&elf, &jobs[0]), fault }
    }

    fn convict_key(&self, state: &mut ExclusionState, job: JobId) {
        let (chain, lie) = (&mut state.chain, self.truth.forge_run(3, 4, 0));
        chain.apply_action(EXECUTOR, create_claim(job, &chain.create_trace(&lie)));
        chain.apply_action(get_sybil(0), create_claim(job, &chain.create_trace(&self.truth)));
        let (_, task) = chain.list_rows::<GameTasks>(&(get_sybil(0), job)).remove(0);
        chain.apply_action(get_sybil(0), self.truth.play_game(job, &task, &lie, 4).unwrap());
        if state.end_height <= chain.height {
            state.start_height = chain.height;
        }
        state.end_height = chain.height + (FIRST_EXCLUSION_BLOCKS << state.conviction_count);
        state.conviction_count += 1;
    }

    fn end_blocks(state: &mut ExclusionState) {
        loop {
            let worker = state.chain.find_row::<Workers>(&EXECUTOR);
            let is_idle = worker.is_some_and(|row| !row.is_suspended && row.used_slot_count == 0);
            state.idle_height = is_idle.then(|| state.idle_height.unwrap_or(state.chain.height));
            state.end_block();
            let height = state.chain.height;
            if height < FIRST_PERIODIC_HEIGHT || height.is_multiple_of(ACTION_PERIOD_BLOCKS) {
                break;
            }
        }
        state.idle_height = state.idle_height.filter(|_| state.list_leases().is_empty());
        state.has_registered = false;
    }
}

impl Model for ExclusionModel {
    type State = ExclusionState;
    type Action = ExclusionAction;

    fn init_states(&self) -> Vec<ExclusionState> {
        let (conviction_count, start_height, end_height, idle_height, has_registered) =
            Default::default();
        let chain = self.initial_chain.clone();
        vec![ExclusionState {
            chain,
            conviction_count,
            start_height,
            end_height,
            idle_height,
            has_registered,
            unfit_height: None,
            unserved_jobs: BTreeSet::new(),
            has_early_lease: false,
        }]
    }

    fn actions(&self, state: &ExclusionState, actions: &mut Vec<ExclusionAction>) {
        use ExclusionAction::*;
        if state.chain.height >= END_HEIGHT {
            return;
        }
        actions.push(EndBlock);
        if !state.has_registered {
            actions.extend([Register, Restart]);
        }
        // The jobs of one batch are interchangeable.
        let mut leases = state.list_leases();
        leases.dedup_by_key(|(job, _)| job.batch);
        actions.extend(leases.into_iter().flat_map(|(job, _)| [Claim(job), Lie(job)]));
    }

    fn next_state(
        &self,
        state: &ExclusionState,
        action: ExclusionAction,
    ) -> Option<ExclusionState> {
        PLANTED_FAULT.set(self.fault);
        let mut state = state.clone();
        let chain = &mut state.chain;
        match action {
            ExclusionAction::Register | ExclusionAction::Restart => {
                if action == ExclusionAction::Restart {
                    chain.apply_action(EXECUTOR, create_registration(Role::Executor, 0, 0));
                }
                chain.apply_action(EXECUTOR, create_registration(Role::Executor, 3, 3));
                state.has_registered = true;
            }
            ExclusionAction::Claim(job) => {
                chain.apply_action(EXECUTOR, create_claim(job, &chain.create_trace(&self.truth)));
            }
            ExclusionAction::Lie(job) => self.convict_key(&mut state, job),
            ExclusionAction::EndBlock => Self::end_blocks(&mut state),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("L5: exclusion", |_, state| state.respects_exclusion()),
            Property::<Self>::always("L5: no stall", |_, state| !state.has_stalled_job()),
            Property::<Self>::always("money and indexes", |_, state| {
                std::panic::catch_unwind(|| state.chain.assert_invariants()).is_ok()
            }),
            Property::<Self>::sometimes("a lease during an exclusion", |_, state| {
                let heights = state.start_height + 1..state.end_height;
                state.list_leases().iter().any(|(_, height)| heights.contains(height))
            }),
            Property::<Self>::sometimes("a lease after an exclusion", |_, state| {
                let mut leases = state.list_leases().into_iter();
                state.conviction_count > 0
                    && leases.any(|(job, height)| job == VERIFIED_JOB && height >= state.end_height)
            }),
        ]
    }
}

impl SearchModel for ExclusionModel {}

#[test]
fn an_excluded_key_gets_only_the_jobs_that_would_otherwise_stall() {
    assert_model_holds(ExclusionModel::new(None));
}

#[test]
fn each_planted_fault_of_an_exclusion_violates_l5() {
    for (fault, property) in [
        (Fault::ConvictionKeepsLeases, "L5: exclusion"),
        (Fault::RegistrationEndsExclusion, "L5: exclusion"),
        (Fault::ExclusionNeverGrows, "L5: exclusion"),
        (Fault::AbsenceOpensJobsAtOnce, "L5: exclusion"),
        (Fault::ExclusionStallsJobs, "L5: no stall"),
    ] {
        find_counterexample(ExclusionModel::new(Some(fault)), property);
    }
}
