//! A batch with an executor and a watcher, which act on their tasks in a validator's state.
//!
//! The executor withholds every third result and sends every other third to only f+1 holders.

use super::disputes::{DisputeKind, Lie, PADDING_STEP_COUNT, configure_parameters};
use super::{Scenario, Violation, machine::Machine};
use gerdt_client::{compute_shard_commitment, encode_result};
use gerdt_engine::{Cancellation, Engine, Execution, JobDefinition, LoadedProgram, SnapshotCache};
use gerdt_store::Snapshot;
use gerdt_types::Registration;
use gerdt_types::limits::MAX_TRANSACTION_LIFETIME_BLOCKS;
use gerdt_types::storage::{EncodingNumber, Shard, ShardCommitment};
use gerdt_types::tables::{Batches, Claims, Encodings, GameTasks, Jobs, Programs, Tasks, Workers};
use gerdt_types::{
    Action, Amount, BatchSpec, ChainId, Expiry, Genesis, Hash, JobId, JobSpec, Role, SecretKey,
    StorageError, TableRead, Task, Trace, TraceReference, Transaction, hash_program,
};
use gerdt_vm::assembler::{
    A1, A2, T6, addi, build_elf, exit_program, load_immediate, sd, store_payout,
};
use std::collections::BTreeSet;

/// The length of each result, and each payout in minor units.
const RESULT_BYTES: u64 = 3000;
const STEP_LIMIT: u64 = 100;
const JOBS_PER_ADDITION: usize = 3;
/// Jobs are added at this interval, so that every fault meets results in each stage.
const ADDITION_INTERVAL_BLOCKS: u64 = 12;

pub(super) struct Night {
    chain_id: ChainId,
    /// The batch's owner, which is its verifier and its watcher too.
    owner_key: SecretKey,
    executor_key: SecretKey,
    elf: Vec<u8>,
    jobs: Vec<JobSpec>,
    /// What every job computes.
    trace: Trace,
    commitment: ShardCommitment,
    shards: Vec<Shard>,
    /// Absent in a night without disputes.
    lie: Option<Lie>,
}

fn create_program(padding_step_count: usize) -> Vec<u8> {
    let mut code = vec![addi(A1, A1, 1); padding_step_count];
    code.extend(load_immediate(A1, RESULT_BYTES));
    code.extend(load_immediate(A2, gerdt_vm::layout::v1::RESULT_BASE));
    // The first store makes the shards differ. The result's length follows the payout.
    code.extend([vec![sd(A1, A2, 0)], store_payout(A1), vec![sd(A1, T6, 8)]].concat());
    build_elf(&[code, exit_program(0)].concat(), &[])
}

impl Night {
    /// Funds the workers in `genesis`, and shortens its windows and leases.
    pub fn new(genesis: &mut Genesis, scenario: &Scenario) -> anyhow::Result<Self> {
        let &Scenario { job_count, has_disputes, .. } = scenario;
        let [owner_key, executor_key] = [[2; 32], [3; 32]].map(SecretKey::from_seed);
        for key in [&owner_key, &executor_key] {
            genesis.balances.insert(key.get_public_key(), Amount::from_units(1_000_000));
        }
        (genesis.parameters.base_lease_blocks, genesis.parameters.base_window_blocks) = (12, 4);
        if has_disputes {
            configure_parameters(&mut genesis.parameters);
        }
        let elf = create_program(if has_disputes { PADDING_STEP_COUNT } else { 0 });
        let jobs = Vec::from_iter((0..job_count).map(|index| JobSpec {
            name: format!("job-{index}"),
            beneficiary: "policy".into(),
            limit: Amount(RESULT_BYTES),
            payer: None,
            policy: None,
            priority: 0,
            program: hash_program(&elf),
            expected_steps: match has_disputes {
                true => DisputeKind::derive(index as u32).get_expected_steps(STEP_LIMIT),
                false => STEP_LIMIT,
            },
            step_limit: STEP_LIMIT,
            memory_bytes: 0,
            input: Vec::new(),
            data: None,
            arguments: Vec::new(),
            dataset: None,
        }));
        let definition = JobDefinition {
            program: LoadedProgram::load(&elf, Engine::default())?,
            config: jobs[0].to_machine_config(),
            data: None,
            stride: genesis.compute_job_terms(&jobs[0]).stride,
            dataset: None,
        };
        let execution = Execution::new(definition, SnapshotCache::new(0).into())?;
        let output = execution.compute_trace(&Cancellation::default())?;
        let commitment =
            compute_shard_commitment(&output.result, genesis.validators.0.len() as u16);
        let shards = encode_result(&output.result, commitment).expect("it is the result's own");
        let (chain_id, trace) = (genesis.compute_chain_id(), output.trace);
        let lie = has_disputes.then(|| Lie::new(&execution)).transpose()?;
        Ok(Self { chain_id, owner_key, executor_key, elf, jobs, trace, commitment, shards, lie })
    }

    /// Sends what `state` asks of the owner and the workers to every running machine, and returns
    /// the identifiers of the transactions.
    pub fn run_step(
        &self,
        state: &Snapshot,
        machines: &[Machine],
    ) -> Result<BTreeSet<Hash>, StorageError> {
        let mut actions =
            Vec::from_iter(self.plan_submission(state)?.map(|own| (&self.owner_key, own)));
        for (key, role) in [(&self.executor_key, Role::Executor), (&self.owner_key, Role::Watcher)]
        {
            let worker = key.get_public_key();
            if state.get_row::<Workers>(&worker)?.is_none_or(|worker| worker.is_suspended) {
                let (slot_count, core_count, machine_version) = (8, 8, 1);
                let action = Action::RegisterWorker(Registration::new(
                    role,
                    slot_count,
                    core_count,
                    machine_version,
                ));
                actions.push((key, action));
            }
            for ((_, job, _), task) in state.scan_rows::<Tasks>(&worker, usize::MAX)? {
                if let Task::Execute { is_claimable: true, .. } = task {
                    actions.push((key, self.create_claim(role, job)));
                } else if let Task::Store { number } = task {
                    let shard_count = match (role, job.index % 3) {
                        (Role::Executor, 1) => 0,
                        (Role::Executor, 2) => self.commitment.get_required_count(),
                        _ => self.shards.len(),
                    };
                    self.upload_shards(number, &machines[..shard_count]);
                }
            }
        }
        let watcher = self.owner_key.get_public_key();
        for ((_, job, _), task) in state.scan_rows::<GameTasks>(&watcher, usize::MAX)? {
            if let (Some(lie), Task::Play(pairing), DisputeKind::Refutation) =
                (&self.lie, task, DisputeKind::derive(job.index))
            {
                let action =
                    lie.create_refutation(&self.chain_id, &self.executor_key, job, pairing);
                actions.push((&self.owner_key, action));
            }
        }
        // A new salt in each block lets a worker register again.
        let expiry =
            Expiry { height: MAX_TRANSACTION_LIFETIME_BLOCKS, salt: state.get_height() as u32 };
        let transactions = Vec::from_iter(actions.into_iter().map(|(key, action)| {
            let expiry = (!action.is_idempotent()).then_some(expiry);
            Transaction::sign(&self.chain_id, key, None, expiry, action)
        }));
        for node in machines.iter().filter_map(Machine::get_node) {
            let _ = node.submit_transactions(transactions.clone());
        }
        Ok(transactions.iter().map(|sent| sent.body.compute_id(&self.chain_id)).collect())
    }

    fn create_claim(&self, role: Role, job: JobId) -> Action {
        let is_disputed = DisputeKind::derive(job.index) != DisputeKind::Undisputed;
        let (trace, shards) = match &self.lie {
            Some(lie) if role == Role::Executor && is_disputed => (&lie.trace, None),
            _ => (&self.trace, Some(self.commitment)),
        };
        Action::Claim { job, trace: TraceReference::Full(trace.clone().into()), shards }
    }

    fn plan_submission(&self, state: &Snapshot) -> Result<Option<Action>, StorageError> {
        let program = hash_program(&self.elf);
        if state.get_row::<Programs>(&program)?.is_none() {
            let (chunk_index, chunk_count, bytes) = (0, 1, self.elf.clone());
            return Ok(Some(Action::UploadProgram { program, chunk_index, chunk_count, bytes }));
        }
        if state.get_row::<Batches>(&0)?.is_none() {
            return Ok(Some(Action::CreateBatch(BatchSpec {
                name: "night".into(),
                machine_version: 1,
                job_count: self.jobs.len() as u32,
                total_limit: self.jobs.iter().map(|job| job.limit).sum(),
                jobs_digest: gerdt_types::hash_jobs(&self.jobs),
                verifiers: vec![self.owner_key.get_public_key()],
            })));
        }
        let added_jobs = state.scan_rows::<Jobs>(&(), usize::MAX)?;
        let due_height =
            added_jobs.last().map_or(0, |row| row.1.added_height + ADDITION_INTERVAL_BLOCKS);
        let jobs = self.jobs[added_jobs.len()..].chunks(JOBS_PER_ADDITION).next();
        Ok(jobs.filter(|_| state.get_height() >= due_height).map(|jobs| Action::AddJobs {
            batch: 0,
            first_index: added_jobs.len() as u32,
            jobs: jobs.into(),
        }))
    }

    fn upload_shards(&self, number: EncodingNumber, holders: &[Machine]) {
        for machine in holders {
            self.shards.iter().for_each(|shard| machine.upload_shard(number, shard));
        }
    }

    /// Returns the wrong outcomes and the slashed right claims in `state`.
    pub fn list_violations(
        &self,
        state: &Snapshot,
    ) -> Result<Vec<(Violation, JobId)>, StorageError> {
        let jobs = state.scan_rows::<Jobs>(&(), usize::MAX)?.into_iter();
        let right_digest = self.trace.compute_digest();
        let wrong_outcomes = jobs.filter_map(|(id, job)| {
            let actual =
                job.settlement.map(|settlement| (settlement.trace_digest, settlement.payout))?;
            (actual != (right_digest, Amount(RESULT_BYTES)))
                .then_some((Violation::WrongOutcome, id))
        });
        let slashed_claims = (state.scan_rows::<Claims>(&(), usize::MAX)?.into_iter())
            .filter(|(_, claim)| {
                claim.eliminated_by.is_some() && claim.trace_digest == right_digest
            })
            .map(|((id, _), _)| (Violation::SlashedHonestClaim, id));
        Ok(wrong_outcomes.chain(slashed_claims).collect())
    }

    /// Returns whether every job in `state` has its right payout and a stored result.
    pub fn is_complete(&self, state: &Snapshot) -> Result<bool, StorageError> {
        let jobs = state.scan_rows::<Jobs>(&(), usize::MAX)?.into_iter();
        let payouts = jobs.filter_map(|(_, job)| Some(job.settlement?.payout));
        let encodings = state.scan_rows::<Encodings>(&(), usize::MAX)?.into_iter();
        let stored_jobs =
            encodings.filter_map(|(_, row)| row.get_stored_height().and(row.get_job()));
        Ok(payouts.eq(self.jobs.iter().map(|job| job.limit))
            && BTreeSet::from_iter(stored_jobs).len() == self.jobs.len())
    }
}
