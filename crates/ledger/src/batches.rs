//! Batch creation, job submission and escrow (C1).

use crate::genesis::validate_rates;
use crate::job::JobState;
use crate::ledger::{
    Ledger, Plan, PlanError, PlanResult, Result, get_key_range, require_condition,
};
use crate::schema::UnallocatedLimits;
use gerdt_types::limits::{
    MAX_BATCH_JOB_COUNT, MAX_RULE_ENTRY_COUNT, MAX_SMALL_INPUT_BYTES, MAX_VERIFIER_COUNT,
};
use gerdt_types::tables::{
    BatchNames, Batches, DeclaredRates, JobHeaders, JobNames, JobSpecs, SubmitterAuthorizations,
    Table,
};
use gerdt_types::{
    AccountId, Amount, Batch, BatchNumber, BatchSpec, Hash, JobId, JobSpec, Refusal, StateRead,
    StorageError, Termination, hash_job_name, hash_name, hash_value, validate_name, validate_range,
};
use gerdt_vm::ProgramCommitment;
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

fn create_job_refusal(spec: &JobSpec, reason: impl ToString) -> Refusal {
    Refusal::InvalidJob { name: spec.name.clone(), reason: reason.to_string() }
}

impl Ledger<'_> {
    pub fn plan_submitter_authorization(
        verifier: AccountId,
        submitter: AccountId,
        is_authorized: bool,
    ) -> PlanResult<'static> {
        Ok(Plan::new(move |ledger| {
            let value = is_authorized.then_some(&());
            ledger.set_row::<SubmitterAuthorizations>(&(verifier, submitter), value);
            Ok(())
        }))
    }

    /// `rates` holds the declared rate of each program in steps per second (C9).
    pub fn plan_batch<'t>(
        &self,
        owner: AccountId,
        spec: &'t BatchSpec,
        rates: BTreeMap<Hash, u64>,
    ) -> PlanResult<'t> {
        validate_range("the number of rates", rates.len() as u64, 0..=MAX_RULE_ENTRY_COUNT as u64)?;
        validate_rates(rates.values())?;
        validate_name("batch name", &spec.name)?;
        self.validate_batch_version(spec.machine_version)?;
        validate_range("job_count", spec.job_count.into(), 1..=MAX_BATCH_JOB_COUNT.into())?;
        let name_key = (owner, hash_name(&spec.name));
        if let Some(number) = self.get_row::<BatchNames>(&name_key)? {
            let is_retry = self.get_existing_row::<Batches>(&number)?.spec == *spec;
            Err(if is_retry {
                Refusal::Duplicate
            } else {
                Refusal::BatchConflict(spec.name.clone())
            })?;
        }
        self.validate_verifiers(owner, &spec.verifiers)?;
        let number = self.chain.batch_count;
        validate_range("the batch number", number.into(), 0..=u64::from(BatchNumber::MAX) - 1)?;

        let plan = Plan::new(move |ledger| {
            let batch = Batch {
                owner,
                spec: spec.clone(),
                created_height: ledger.height,
                added_count: 0,
                settled_count: 0,
                escrow: spec.total_limit,
                total_payout: Amount::ZERO,
                end_index: spec.job_count,
                termination: None,
                allows_late_close: false,
            };
            ledger.chain.batch_count += 1;
            ledger.put_row::<Batches>(&number, &batch);
            for (program, rate) in &rates {
                ledger.put_row::<DeclaredRates>(&(number, *program), rate);
            }
            ledger.put_row::<BatchNames>(&name_key, &number);
            ledger.put_row::<UnallocatedLimits>(&number, &spec.total_limit);
            ledger.update_account(&owner, |account| account.balance -= spec.total_limit)
        });
        let conflict_key = Some(hash_value("batch slot", &name_key));
        Ok(Plan { debit: spec.total_limit, conflict_key, ..plan })
    }

    /// A verifier executes and bonds every job of the batch, so it must have consented (C1).
    fn validate_verifiers(
        &self,
        owner: AccountId,
        verifiers: &[AccountId],
    ) -> Result<(), PlanError> {
        validate_range(
            "the verifier count",
            verifiers.len() as u64,
            0..=MAX_VERIFIER_COUNT as u64,
        )?;
        for (index, &verifier) in verifiers.iter().enumerate() {
            let is_repeated = verifiers[..index].contains(&verifier);
            require_condition(!is_repeated, Refusal::RepeatedVerifier(verifier))?;
            let is_authorized =
                verifier == owner || self.has_row::<SubmitterAuthorizations>(&(verifier, owner))?;
            require_condition(is_authorized, Refusal::UnauthorizedSubmitter(verifier))?;
        }
        Ok(())
    }

    pub fn plan_jobs<'t>(
        &self,
        owner: AccountId,
        number: BatchNumber,
        first_index: u32,
        specs: &'t [JobSpec],
    ) -> PlanResult<'t> {
        let mut batch = self.get_owned_batch(owner, number)?;
        let first_id = JobId { batch: number, index: first_index };
        self.validate_job_indexes(&batch, first_id, specs)?;
        let name_hashes = Vec::from_iter(specs.iter().map(|spec| hash_job_name(&spec.name)));
        let unallocated_limit =
            self.validate_job_specs(number, batch.spec.machine_version, specs, &name_hashes)?;
        let states = self.create_job_states(number, &batch, specs)?;
        if !batch.spec.verifiers.is_empty() {
            self.validate_replay_shares(first_id, &states)?;
        }
        self.validate_job_closes(number, &batch, specs, &states)?;
        let fees: Amount = states.iter().map(|state| state.terms.execution_fee).sum();
        let compute_claim_fee =
            |spec| self.rules.compute_claim_fee(spec, batch.spec.verifiers.len());
        let claim_fees = specs.iter().map(compute_claim_fee).sum();

        let plan = Plan::new(move |ledger| {
            ledger.charge_fee(&owner, claim_fees)?;
            let jobs = (first_index..).zip(specs).zip(name_hashes).zip(states);
            for (((index, spec), name_hash), state) in jobs {
                let id = JobId { batch: number, index };
                ledger.put_row::<JobNames>(&(number, name_hash), &index);
                ledger.put_row::<JobSpecs>(&id, spec);
                if spec.count_input_bytes() > MAX_SMALL_INPUT_BYTES {
                    ledger.put_row::<JobHeaders>(
                        &id,
                        &JobSpec { input: Vec::new(), arguments: Vec::new(), ..spec.clone() },
                    );
                }
                ledger.create_job(id, state)?;
            }
            batch.added_count += specs.len() as u32;
            let is_complete = batch.added_count == batch.spec.job_count;
            let refund = if is_complete { unallocated_limit } else { Amount::ZERO };
            batch.escrow = batch.escrow + fees - refund;
            ledger.put_row::<Batches>(&number, &batch);
            ledger.set_row::<UnallocatedLimits>(
                &number,
                (!is_complete).then_some(&unallocated_limit),
            );
            ledger
                .update_account(&owner, |account| account.balance = account.balance - fees + refund)
        });
        let conflict_key = Some(hash_value("job slot", &first_id));
        Ok(Plan { debit: fees + claim_fees, conflict_key, ..plan })
    }

    /// A verifier's false claim must lose enough to pay for the replay that convicts it (W1).
    fn validate_replay_shares(
        &self,
        first_id: JobId,
        states: &[JobState],
    ) -> Result<(), PlanError> {
        let max = self.genesis.load_protocol_parameters(&self.state)?.get_max_replay_share();
        for (index, state) in (first_id.index..).zip(states) {
            let (job, replay_share) = (JobId { index, ..first_id }, state.terms.replay_share);
            require_condition(
                replay_share <= max,
                Refusal::ReplayShareTooHigh { job, replay_share, max },
            )?;
        }
        Ok(())
    }

    /// Counts a settled or aborted job, and saves `batch`. Its stall ends with its last job (S5).
    pub fn record_ended_job(&mut self, number: BatchNumber, batch: &mut Batch) -> Result<()> {
        batch.settled_count += 1;
        self.put_row::<Batches>(&number, batch);
        self.record_batch_end(number, batch);
        Ok(())
    }

    pub fn get_owned_batch(
        &self,
        owner: AccountId,
        number: BatchNumber,
    ) -> Result<Batch, PlanError> {
        let batch = self.get_row::<Batches>(&number)?.ok_or(Refusal::UnknownBatch(number))?;
        require_condition(batch.owner == owner, Refusal::NotOwner { owner: batch.owner })?;
        Ok(batch)
    }

    /// The jobs that the batch has still settle, so that an owner cannot evade a payout (B5). Their
    /// indexes may have gaps.
    pub fn plan_cancellation(&self, owner: AccountId, number: BatchNumber) -> PlanResult<'static> {
        let mut batch = self.get_owned_batch(owner, number)?;
        let refund =
            self.get_row::<UnallocatedLimits>(&number)?.ok_or(Refusal::BatchComplete(number))?;
        let plan = Plan::new(move |ledger| {
            batch.spec.job_count = batch.added_count;
            batch.spec.jobs_digest = hash_value("cancelled jobs", &batch.spec.jobs_digest);
            batch.escrow -= refund;
            batch.termination.get_or_insert(Termination::Cancelled);
            ledger.put_row::<Batches>(&number, &batch);
            ledger.delete_row::<UnallocatedLimits>(&number);

            ledger.update_account(&owner, |account| account.balance += refund)
        });
        Ok(Plan { conflict_key: Some(hash_value("cancellation slot", &number)), ..plan })
    }

    fn validate_job_indexes(
        &self,
        batch: &Batch,
        first_id: JobId,
        specs: &[JobSpec],
    ) -> Result<(), PlanError> {
        let (job_count, first_index) = (u64::from(batch.end_index), first_id.index.into());
        validate_range("first_index", first_index, 0..=job_count.saturating_sub(1))?;
        validate_range("the number of jobs", specs.len() as u64, 1..=job_count - first_index)?;
        let end_id = JobId { index: first_id.index + specs.len() as u32, ..first_id };
        let range = get_key_range::<JobSpecs>(&first_id, &end_id);
        let Some(row) = self.state.scan_bytes(&range, 1)?.pop() else {
            let is_open = batch.added_count < batch.spec.job_count;
            return Ok(require_condition(is_open, Refusal::BatchComplete(first_id.batch))?);
        };
        // A client takes `Duplicate` as success, so a partial or altered overlap must differ.
        for (index, spec) in (first_id.index..).zip(specs) {
            if self.get_row::<JobSpecs>(&JobId { index, ..first_id })?.as_ref() != Some(spec) {
                Err(Refusal::JobConflict(
                    JobSpecs::decode_row(&row).map_err(StorageError::from)?.0,
                ))?;
            }
        }
        Err(Refusal::Duplicate)?
    }

    /// Returns the part of the batch's total limit that remains after `specs`.
    fn validate_job_specs(
        &self,
        batch: BatchNumber,
        machine_version: u32,
        specs: &[JobSpec],
        name_hashes: &[Hash],
    ) -> Result<Amount, PlanError> {
        let mut unallocated_limit = self.get_existing_row::<UnallocatedLimits>(&batch)?;
        let (mut names, mut programs) = (BTreeSet::new(), BTreeMap::new());
        for (spec, &name_hash) in specs.iter().zip(name_hashes) {
            self.validate_job_spec(spec, machine_version, &mut programs)?;
            if !names.insert(&spec.name) || self.has_row::<JobNames>(&(batch, name_hash))? {
                Err(create_job_refusal(spec, "another job of the batch has this name"))?;
            }
            unallocated_limit = unallocated_limit.checked_sub(spec.limit).ok_or_else(|| {
                let limit = spec.limit;
                let reason =
                    format!("limit is {limit}, but {unallocated_limit} of total_limit remains");
                create_job_refusal(spec, reason)
            })?;
        }
        Ok(unallocated_limit)
    }

    /// `programs` holds the commitments that the transaction's earlier jobs have loaded.
    fn validate_job_spec(
        &self,
        spec: &JobSpec,
        machine_version: u32,
        programs: &mut BTreeMap<Hash, ProgramCommitment>,
    ) -> Result<(), PlanError> {
        spec.validate()?;
        let program = match programs.entry(spec.program) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let program = self.find_commitment(&spec.program, machine_version)?;
                entry.insert(program.ok_or(Refusal::UnknownProgram(spec.program))?)
            }
        };
        spec.to_machine_config()
            .validate_limits(program)
            .map_err(|error| create_job_refusal(spec, error))?;
        self.validate_stored_data(spec)
    }
}
