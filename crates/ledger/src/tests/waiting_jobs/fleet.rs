//! Honest workers that execute each job in two blocks, on accounts with chosen funds.

use crate::schema::ChainStates;
use crate::tests::support::*;
use std::collections::BTreeMap;

/// The bonds of jobs with the limits of [`Fleet::submit_batch`], in units.
pub const SMALL_BOND: u64 = 110;
pub const LARGE_BOND: u64 = 1100;
pub const RIGHT_PAYOUT: u64 = 5;
const RUN_BLOCKS: u64 = 2;

#[derive(Clone)]
pub struct Fleet {
    pub chain: TestChain,
    program: Hash,
    /// The account and registration of each running worker.
    pub workers: BTreeMap<WorkerId, (AccountId, Action)>,
    worker_count: usize,
}

pub fn create_job_claim(job: JobId, payout: u64) -> Action {
    create_claim(job, &create_synthetic_trace(100, 64, payout))
}

impl Fleet {
    /// `get_sybil(index)` has `balances[index]` units, and 20 more for fees.
    pub fn new(balances: &[u64]) -> Self {
        let mut genesis = create_genesis(0);
        genesis.parameters.verification_blocks = 100_000;
        let balances = balances.iter().map(|units| Amount::from_units(units + 20));
        genesis.balances.extend((0..).map(get_sybil).zip(balances));
        let (mut chain, elf) = (TestChain::new(genesis), create_program(10));
        chain.apply_action(SUBMITTER, create_upload(&elf));
        Self { chain, program: hash_program(&elf), workers: BTreeMap::new(), worker_count: 0 }
    }

    /// Starts a one-core worker with `slot_count` slots.
    pub fn start_worker(
        &mut self,
        account: AccountId,
        role: Role,
        slot_count: u32,
        machine_version: u32,
    ) -> WorkerId {
        let id = get_worker(self.worker_count);
        self.worker_count += 1;
        let action =
            Action::RegisterWorker(Registration::new(role, slot_count, 1, machine_version));
        self.fund_fees(account);
        self.chain
            .apply_action(account, Action::AuthorizeWorker { worker: id, is_authorized: true });
        if role == Role::Watcher {
            // The key's bond comes on top of the account's chosen funds.
            let amount = self.chain.genesis.compute_protocol_parameters().verifier_bond;
            self.chain.apply_action(SUBMITTER, Action::Transfer { recipient: account, amount });
        }
        _ = self.chain.submit_worker_action(account, id, action.clone());
        self.workers.insert(id, (account, action));
        id
    }

    pub fn create_job(&self, index: usize, bond_units: u64) -> JobSpec {
        let limit = Amount::from_units(100 * (bond_units - 100));
        JobSpec { limit, ..create_job_spec(index, self.program, 1000) }
    }

    /// Submits one job for each of `bonds`, which are in units.
    pub fn submit_batch(
        &mut self,
        owner: AccountId,
        bonds: &[u64],
        verifiers: &[AccountId],
        machine_version: u32,
    ) -> BatchNumber {
        let jobs =
            Vec::from_iter((0..).zip(bonds).map(|(index, &bond)| self.create_job(index, bond)));
        let batch = self.chain.get_row::<ChainStates>(&()).batch_count;
        for &verifier in verifiers {
            let action = Action::AuthorizeSubmitter { submitter: owner, is_authorized: true };
            self.fund_fees(verifier);
            self.chain.apply_action(verifier, action);
        }
        let spec = create_batch_spec(&format!("batch-{batch}"), &jobs, verifiers);
        self.chain.apply_action(owner, Action::CreateBatch(BatchSpec { machine_version, ..spec }));
        for (first_index, jobs) in (0..).step_by(500).zip(jobs.chunks(500)) {
            self.chain
                .apply_action(owner, Action::AddJobs { batch, first_index, jobs: jobs.into() });
        }
        batch
    }

    /// The leases of its executors can lock the whole balance of `recipient`.
    fn fund_fees(&mut self, recipient: AccountId) {
        let amount = Amount(2);
        if self.chain.get_account(recipient).balance < amount {
            self.chain.apply_action(SUBMITTER, Action::Transfer { recipient, amount });
        }
    }

    pub fn add_funds(&mut self, recipient: AccountId, units: u64) {
        let amount = Amount::from_units(units);
        self.chain.apply_action(SUBMITTER, Action::Transfer { recipient, amount });
    }

    pub fn run_blocks(&mut self, block_count: u64) {
        for _ in 0..block_count {
            self.chain.advance_blocks(1);
            self.answer_tasks();
        }
    }

    /// Each worker registers if it must and answers its executed jobs, and validators attest replays.
    pub fn answer_tasks(&mut self) {
        for (&id, (account, registration)) in &self.workers {
            let mut actions = Vec::new();
            if self.chain.find_row::<Workers>(&id).is_none_or(|worker| worker.is_suspended) {
                actions.push(registration.clone());
            }
            for ((_, job, _), task) in self.chain.list_rows::<Tasks>(&id) {
                if let Task::Execute { assigned_height, is_claimable, .. } = task
                    && self.chain.height >= assigned_height + RUN_BLOCKS
                {
                    actions.push(match is_claimable {
                        true => create_job_claim(job, RIGHT_PAYOUT),
                        false => Action::ReleaseSlots { jobs: vec![job] },
                    });
                }
            }
            for action in actions {
                _ = self.chain.submit_worker_action(*account, id, action);
            }
        }
        self.replay_disputed_jobs();
    }

    fn replay_disputed_jobs(&mut self) {
        let trace = create_synthetic_trace(100, 64, RIGHT_PAYOUT);
        for ((job, target), _) in self.chain.list_rows::<Replays>(&()) {
            self.chain.certify_statement(&match target {
                ReplayTarget::Segment { segment_index, start_hash } => {
                    let end_hash = trace.get_end_hash(segment_index as usize);
                    ReplayStatement::Segment { job, segment_index, start_hash, end_hash }
                }
                ReplayTarget::Job => ReplayStatement::Job {
                    job,
                    trace_digest: trace.compute_digest(),
                    terminal_state: trace.terminal_state.clone().into(),
                },
            });
        }
    }

    /// Counts the jobs that are final with the right payout, and verified if they have verifiers.
    pub fn count_settled_jobs(&self) -> usize {
        let is_settled = |(id, job): &(JobId, Job)| {
            let verifiers = self.chain.get_row::<Batches>(&id.batch).spec.verifiers;
            job.settlement.as_ref().is_some_and(|settlement| {
                settlement.payout == Amount(RIGHT_PAYOUT)
                    && (settlement.is_verified || verifiers.is_empty())
            })
        };
        self.chain.list_rows::<Jobs>(&()).into_iter().filter(is_settled).count()
    }
}
