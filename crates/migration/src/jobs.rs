//! Jobs: their records, their private states, and the restart of their windows.

use crate::frozen::convert_error;
use crate::payments::BatchPayments;
use crate::steps::{JOB_BUDGET, Migrator, decode_rows};
use crate::{Result, old_tables as old, recode_value};
use gerdt_ledger::internals::{AdmissionTerms, JobEntry, JobStates, Packed, Stage, TraceClaims};
use gerdt_legacy::JobState as OldJobState;
use gerdt_legacy::types::{Job as OldJob, JobSpec as OldJobSpec};
use gerdt_types::limits::{MAX_EXTENSION_COUNT, UNINDEXED_CLAIM_COUNT};
use gerdt_types::tables::{
    AccountClaims, Batches, Claims, ExecutionCounts, JobHeaders, JobNames, JobSpecs, Jobs, Table,
    Traces,
};
use gerdt_types::{
    Amount, Batch, Claim, Hash, Job, JobId, JobSpec, JobStatus, Row, TableRead, Termination,
    hash_job_name, hash_name,
};

pub fn convert_jobs(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    let rows = decode_rows::<old::Jobs>(rows)?;
    for rows in rows.chunk_by(|left, right| left.0.batch == right.0.batch) {
        let number = rows[0].0.batch;
        let mut batch = migrator.ledger.get_existing_row::<Batches>(&number)?;
        let mut payments = BatchPayments::load(migrator, batch.owner, number)?;
        for (id, old_record) in rows {
            let old_spec = migrator.get_old_row::<old::JobSpecs>(id)?;
            let (spec, record) = (convert_spec(&old_spec)?, convert_record(old_record)?);
            if record.status == JobStatus::Aborted && !batch.is_aborted() {
                batch.termination = Some(Termination::Aborted);
                migrator.release_aborted_batch(number, &batch)?;
            }
            if is_spent_placeholder(&spec, &record) && batch.added_count == batch.spec.job_count {
                migrator.delete_placeholder(*id, &spec, &mut batch)?;
                continue;
            }
            migrator.save_spec(*id, &spec)?;
            migrator.save_record(*id, old_record, record.clone())?;
            migrator.count_version_3_executions(*id, &record, &batch)?;
            migrator.convert_encodings(*id, &record, &batch.spec.verifiers)?;
            payments.add_job(migrator, *id, (&old_spec, old_record), &spec)?;
        }
        payments.save_chunks(migrator)?;
        migrator.ledger.ensure_row::<Batches>(&number, &batch)?;
    }
    Ok(())
}

fn convert_spec(spec: &OldJobSpec) -> Result<JobSpec> {
    Ok(JobSpec {
        name: spec.name.clone(),
        beneficiary: spec.beneficiary.clone(),
        limit: Amount(spec.limit.0),
        payer: None,
        policy: None,
        priority: 0,
        program: Hash(spec.program.0),
        expected_steps: spec.expected_steps,
        step_limit: spec.step_limit,
        memory_bytes: spec.memory_bytes,
        input: spec.input.clone(),
        data: recode_value(&spec.data)?,
        arguments: Vec::new(),
        dataset: None,
    })
}

fn convert_record(record: &OldJob) -> Result<Job> {
    Ok(Job {
        status: recode_value(&record.status)?,
        added_height: record.added_height,
        lease: recode_value(&record.lease)?,
        first_claim_height: record.first_claim_height,
        checked_height: record.checked_height,
        first_challenge_height: record.first_challenge_height,
        last_elimination_height: record.last_elimination_height,
        defender: record.defender,
        window_deadline_height: record.window_deadline_height,
        claim_count: record.claim_count,
        eliminated_claim_count: record.eliminated_claim_count,
        settlement: recode_value(&record.settlement)?,
        verification_deadline_height: None,
        void_claim_count: 0,
        // `copy_state` sets these for a job that has not been pruned.
        bond: Amount::ZERO,
        full_extension_price: Amount::ZERO,
        extension_count: 0,
    })
}

/// Old clients filled the gaps of a cancelled batch with such jobs, and hid them. One that is
/// unsettled or has a dispute stays, because bonds and fees depend on it.
fn is_spent_placeholder(spec: &JobSpec, record: &Job) -> bool {
    (spec.limit, spec.step_limit, &*spec.beneficiary) == (Amount::ZERO, 1, "none")
        && spec.name.starts_with("cancelled-")
        && record.has_ended()
        && record.first_challenge_height.is_none()
        && record.claim_count <= UNINDEXED_CLAIM_COUNT
        && record.settlement.iter().all(|settlement| settlement.outcome.result_bytes == 0)
}

impl Migrator<'_> {
    fn delete_placeholder(&mut self, id: JobId, spec: &JobSpec, batch: &mut Batch) -> Result<()> {
        for range in [
            Jobs::get_prefix_range(&id),
            JobSpecs::get_prefix_range(&id),
            JobHeaders::get_prefix_range(&id),
            JobNames::get_prefix_range(&(id.batch, hash_name(&spec.name))),
            JobStates::get_prefix_range(&id),
            ExecutionCounts::get_prefix_range(&id),
            Claims::get_prefix_range(&id),
            AccountClaims::get_prefix_range(&id),
            Traces::get_prefix_range(&id),
            TraceClaims::get_prefix_range(&id),
        ] {
            self.ledger.delete_rows(self.parent.scan_bytes(&range, usize::MAX)?);
        }
        for count in [&mut batch.spec.job_count, &mut batch.added_count, &mut batch.settled_count] {
            *count -= 1;
        }
        batch.termination.get_or_insert(Termination::Cancelled);
        Ok(())
    }

    fn save_spec(&mut self, id: JobId, spec: &JobSpec) -> Result<()> {
        if let Some(header) = self.parent.get_row::<old::JobHeaders>(&id)? {
            self.ledger.ensure_row::<JobHeaders>(&id, &convert_spec(&header)?)?;
        }
        self.ledger.delete_row::<JobNames>(&(id.batch, hash_name(&spec.name)));
        self.ledger.put_row::<JobNames>(&(id.batch, hash_job_name(&spec.name)), &id.index);
        self.ledger.ensure_row::<JobSpecs>(&id, spec)
    }

    /// Saves the job with everything that the ledger derives from it. It has no lease.
    fn save_record(&mut self, id: JobId, old_record: &OldJob, record: Job) -> Result<()> {
        let old_id = recode_value(&id)?;
        let old_state = self.old_jobs.load_state(old_id, old_record).map_err(convert_error)?;
        let Some(old_state) = old_state else {
            self.ledger.put_row::<Jobs>(&id, &record);
            return Ok(());
        };
        let mut job = self.ledger.restore_pruned_job(id, record)?;
        copy_state(&old_state, &mut job, self.ledger.rules.min_bond)?;
        if !job.record.has_ended() {
            self.reopen_job(&old_state, &mut job)?;
            // What the verifier has not reclaimed of these bonds is in its balance now.
            let indexes = self.old_jobs.list_reclaimable_claims(old_id, old_record, &old_state);
            for index in indexes.map_err(convert_error)? {
                let claim = Claim { bond: Amount::ZERO, ..self.ledger.get_claim(id, index)? };
                self.ledger.put_row::<Claims>(&(id, index), &claim);
            }
        }
        self.progress.job_state_count += 1;
        self.ledger.save_job(job)
    }

    /// Opens the window of an unsettled job, for each verifier without a standing claim too.
    fn reopen_job(&mut self, old_state: &OldJobState, job: &mut JobEntry) -> Result<()> {
        // The last extension may be saved with a deadline that the restart makes obsolete. Unlike the
        // earlier ones, it buys more than time.
        if job.record.extension_count >= MAX_EXTENSION_COUNT - 1 {
            (job.record.extension_count, job.state.stage) = (MAX_EXTENSION_COUNT, Stage::Replaying);
            job.record.first_challenge_height.get_or_insert(self.ledger.height);
            self.ledger.request_job_replay(job);
        } else {
            job.state.stage = job.state.leader.map_or(Stage::Unclaimed, |_| Stage::Open);
        }
        // Version 3 counted the claim of a verifier's own executor as both parties'.
        let is_self_verified =
            old_state.schedule.0.as_ref().is_some_and(|row| row.is_self_verified);
        let own_claim = job.state.executor_claim.filter(|_| is_self_verified);
        for verifier in &mut job.state.verifiers {
            if let Some(index) = verifier.claim
                && (Some(index) == own_claim
                    || self.ledger.get_claim(job.id, index)?.eliminated_by.is_some())
            {
                (verifier.claim, job.record.checked_height) = (None, None);
            }
        }
        Ok(())
    }

    /// The absence of a count means that all parties have executed a job, but version 3 stored none.
    fn count_version_3_executions(&mut self, id: JobId, job: &Job, batch: &Batch) -> Result<()> {
        let Some(settlement) = &job.settlement else { return Ok(()) };
        let standing_count = job.claim_count - job.eliminated_claim_count;
        if standing_count as usize <= batch.spec.verifiers.len()
            && self.parent.get_row::<old::Version4Heights>(&())? > Some(settlement.height)
        {
            self.ledger.put_row::<ExecutionCounts>(&id, &(standing_count as u8));
        }
        Ok(())
    }
}

/// Copies the terms, the claims and the evidence. The frozen rules have finished every review.
fn copy_state(
    old: &OldJobState,
    JobEntry { state, record, .. }: &mut JobEntry,
    mut min_bond: Amount,
) -> Result<()> {
    state.terms = recode_value(&old.terms)?;
    state.executor_claim = old.runs[0].claim;
    for (verifier, run) in state.verifiers.iter_mut().zip(old.get_verifier_runs()) {
        verifier.claim = run.claim;
    }
    state.leader = recode_value(&old.leader)?;
    state.rival_count = old.rival_count;
    state.escalated_defender = old.escalated_defender;
    state.segment_cost_steps = old.segment_cost_steps;
    state.is_job_replay_requested = old.is_job_replay_requested;
    state.certificates = recode_value(&old.certificates)?;
    state.signer_steps = recode_value(&old.signer_steps)?;
    state.signer_reward = Amount(old.signer_reward.0);
    state.claimant_reward = Amount(old.claimant_reward.0);
    state.event_count = old.event_count;
    state.schedule.is_claimable = old.is_claimable;
    // Only a job that has settled under version 3 has no schedule.
    if let Some(schedule) = &old.schedule.0 {
        (state.schedule.declared_ms, state.admission.check_ms) =
            (schedule.run_ms, old.get_check_ms());
    }
    if let Some(terms) = old.admission.0 {
        let base_window_blocks = terms.base_window_blocks;
        state.admission = AdmissionTerms { check_ms: terms.check_ms, base_window_blocks };
        (min_bond, record.extension_count) = (Amount(terms.min_bond.0), terms.extension_count);
    }
    record.bond = state.terms.bond;
    record.full_extension_price = state.terms.compute_full_extension_price(min_bond);
    Ok(())
}

/// Gives each unsettled job the window that it would get if it were admitted at the end of the grace
/// period, so a watcher that has lost all its executions still has the time that it was promised.
pub fn restart_windows(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    let Migrator { ledger, progress, .. } = migrator;
    let last_height = ledger.height + progress.job_state_count / JOB_BUDGET as u64;
    let start_height = last_height + ledger.genesis.compute_grace_blocks();
    progress.job_state_count -= rows.len() as u64;
    for (id, Packed(state)) in decode_rows::<JobStates>(rows)? {
        if state.stage == Stage::Settled {
            continue;
        }
        let (mut job, check_ms) = (ledger.load_job(id)?, state.admission.check_ms);
        let outstanding_ms = ledger.add_outstanding_work(&state.schedule, check_ms as i64)?;
        let close_blocks =
            ledger.rules.compute_close_blocks(&state.terms, check_ms, outstanding_ms);
        job.extend_window(start_height + close_blocks);
        job.record.verification_deadline_height =
            job.record.first_claim_height.map(|_| start_height + ledger.rules.verification_blocks);
        ledger.save_job(job)?;
    }
    Ok(())
}
