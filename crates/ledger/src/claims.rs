//! The admission of claims (C3-C5, W1).
//!
//! [`Ledger::plan_claim`] is the whole rule for one claim. It reads and writes only that job and its
//! claimant, and a refusal has no effect, so a transaction can apply it to each of many members.

use crate::job::JobEntry;
use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, is_planted, require_condition};
use crate::schema::{FallenTraces, RivalExecutions};
use crate::stage::StageEvent;
use crate::traces::{TraceHashes, validate_trace};
use gerdt_types::limits::UNINDEXED_CLAIM_COUNT;
use gerdt_types::storage::{ShardCommitment, Uploader};
use gerdt_types::tables::{AccountClaims, Claims, Traces, Workers};
use gerdt_types::{
    AccountId, Amount, Claim, ClaimIndex, Hash, JobId, Lane, Refusal, Role, Trace, TraceReference,
    WorkerId, hash_value,
};
use std::borrow::Cow;

/// One claim as its sender has signed it.
#[derive(Clone, Copy)]
pub struct ClaimRequest<'t> {
    pub account: AccountId,
    pub worker: WorkerId,
    pub job: JobId,
    pub trace: &'t TraceReference,
    pub shards: Option<ShardCommitment>,
}

/// Returns the conflict key of a claim. A block does not need it for the members of a group.
pub fn compute_claim_slot(job: JobId, account: AccountId) -> Hash {
    hash_value("claim slot", &(job, account))
}

impl JobEntry {
    /// Returns the lane of `claim`, which has not been admitted yet (T2).
    fn get_claim_lane(&self, claim: &Claim) -> Lane {
        let leading_digest = self.state.get_leading_digest();
        if claim.bond == Amount::ZERO {
            // It is free, so it must not fill a lane that other owners' windows wait for.
            Lane::Claim
        } else if self.record.first_challenge_height.is_some() {
            Lane::Dispute
        } else if leading_digest.is_some_and(|digest| digest != claim.trace_digest) {
            Lane::Challenge
        } else if self.is_prepaid_claimant(claim.account) {
            Lane::Claim
        } else {
            Lane::General
        }
    }

    /// Returns whether the job's owner has paid the fee for a claim of `account` (B3).
    fn is_prepaid_claimant(&self, account: AccountId) -> bool {
        self.state.schedule.is_lease_holder(account) || self.state.is_verifier(account)
    }

    fn validate_claim_time(&self, account: AccountId) -> Result<(), Refusal> {
        require_condition(!self.state.is_window_closed(), Refusal::WindowClosed)?;
        let schedule = &self.state.schedule;
        let may_claim = schedule.is_claimable || schedule.is_lease_holder(account);
        require_condition(may_claim, Refusal::NotLeaseHolder)
    }
}

impl Ledger<'_> {
    pub fn plan_claim<'t>(&self, request: ClaimRequest<'t>) -> PlanResult<'t> {
        let ClaimRequest { account, worker, .. } = request;
        let job = match self.load_unsettled_job(request.job) {
            Err(PlanError::Refused(Refusal::JobSettled(_))) => {
                return self.plan_late_commitment(
                    Uploader { account, worker },
                    request.job,
                    request.trace,
                    request.shards,
                );
            }
            result => result?,
        };

        let bond = self.validate_claimant(&job, account, worker)?;
        job.validate_claim_time(account)?;
        // A certificate refutes every trace of another machine version, so this comes first.
        if let TraceReference::Full(trace) = request.trace
            && self.is_outdated_trace(job.id, trace)?
        {
            return self.plan_outdated_claim(account, job, trace);
        }
        let trace_digest = self.validate_claimed_trace(&job, request.trace)?;

        // Another claim has ended the executor's lease, so it would pay for a claim that earns nothing.
        // Beside a rival it may be the only honest claim, for which the window will not open again (C6).
        let is_copy = job.state.get_leading_digest() == Some(trace_digest)
            && (job.state.rival_count == 0 || !self.version.opens_windows_for_rivals());
        require_condition(
            !(is_copy && !job.state.is_verifier(account) && self.is_executor(worker)?),
            Refusal::Duplicate,
        )?;

        let height = self.height;
        let claim =
            Claim { account, worker, trace_digest, bond, height, game: None, eliminated_by: None };
        Ok(Plan {
            lane: job.get_claim_lane(&claim),
            // A lease has locked the bond.
            debit: if job.state.schedule.is_lease_holder(account) { Amount::ZERO } else { bond },
            is_prepaid: job.is_prepaid_claimant(account),
            work_bytes: 0,
            conflict_key: None,
            effect: Box::new(move |ledger| ledger.admit_claim(job, claim, request)),
        })
    }

    /// Returns the bond that a claim of `worker` for `account` must post.
    fn validate_claimant(
        &self,
        job: &JobEntry,
        account: AccountId,
        worker: WorkerId,
    ) -> Result<Amount, PlanError> {
        let Some(verifier) = job.state.find_verifier(account) else {
            require_condition(!self.has_claimed(job, account)?, Refusal::Duplicate)?;
            return Ok(job.state.terms.bond);
        };
        self.validate_watcher_key(account, worker)?;
        // Only barring ends a verifier's claim, so no signed claim of it is ever valid twice.
        let key_bond = self.find_verifier_bond(&(account, worker))?;
        if let Some(index) = verifier.claim {
            let is_void = self.is_void_claim(&self.get_claim(job.id, index)?)?;
            Err(if is_void { Refusal::VoidClaimPending } else { Refusal::Duplicate })?;
        }
        let is_executor = self.is_executor(worker)? && !is_planted!(VerifierExecutes);
        require_condition(!is_executor, Refusal::VerifierExecutor)?;
        let is_backed = key_bond.is_some_and(|bond| bond.amount > Amount::ZERO)
            && !is_planted!(VerifierBondsEachClaim);
        Ok(if is_backed { Amount::ZERO } else { job.state.terms.bond })
    }

    /// Returns the digest of `reference`. Nobody pays for a refusal, so this reads no stored trace.
    fn validate_claimed_trace(
        &self,
        job: &JobEntry,
        reference: &TraceReference,
    ) -> Result<Hash, PlanError> {
        let (digest, refuted_segment) = match reference {
            TraceReference::Full(trace) => {
                validate_trace(trace, &job.state)
                    .map_err(|reason| Refusal::InvalidTrace { reason })?;

                let hashes = (!job.state.certificates.is_empty()).then(|| TraceHashes::new(trace));
                let segment = hashes.and_then(|hashes| job.state.find_refuted_segment(&hashes));
                (trace.compute_digest(), segment)
            }
            &TraceReference::Digest(digest) if self.count_standing_claims(job, digest)? > 0 => {
                (digest, None)
            }
            &TraceReference::Digest(digest) => {
                let row = self.get_row::<FallenTraces>(&(job.id, digest))?;
                (digest, row.ok_or(Refusal::UnknownTrace(digest))?)
            }
        };
        match refuted_segment {
            Some(segment_index) => Err(Refusal::RefutedTrace { segment_index }.into()),
            None => Ok(digest),
        }
    }

    fn admit_claim(
        &mut self,
        mut job: Box<JobEntry>,
        mut claim: Claim,
        request: ClaimRequest,
    ) -> Result<()> {
        let (id, index, digest) = (job.id, job.record.claim_count, claim.trace_digest);
        let leading_digest = job.state.get_leading_digest();
        let trace = match request.trace {
            TraceReference::Full(trace) => Some(Cow::Borrowed(&**trace)),
            // A confirmation without a result needs nothing of its trace.
            _ if leading_digest == Some(digest) && request.shards.is_none() => None,
            TraceReference::Digest(_) => {
                // A certificate may refute a trace that had fallen before it.
                if !job.state.certificates.is_empty()
                    && self.count_standing_claims(&job, digest)? == 0
                {
                    self.request_review(&mut job);
                }
                Some(Cow::Owned(self.get_trace(id, digest)?))
            }
        };
        self.record_claimed_execution(&mut job, &claim, trace.as_deref().zip(request.shards))?;
        self.change_bond(&claim.account, Amount::ZERO, claim.bond)?;
        self.open_backed_claim(id, &claim)?;
        self.count_claim(&mut job, claim.account);
        if let Some(trace) = trace.filter(|_| leading_digest != Some(digest)) {
            match index {
                0 => self.put_row::<Traces>(&(id, digest), &trace),
                _ => self.ensure_row::<Traces>(&(id, digest), &trace)?,
            }
            if let Some(leading_digest) = leading_digest {
                job.record.first_challenge_height.get_or_insert(self.height);
                self.start_game(&mut job, index, &mut claim, &trace, leading_digest)?;
                self.start_challenge(&job, index)?;
                if self.opens_own_window(&job, claim.account)
                    && self.count_standing_claims(&job, digest)? == 0
                    && !is_planted!(RivalHasNoWindow)
                {
                    self.open_window(&mut job, StageEvent::VerifierChallenged);
                    self.suspect_executor(&job);
                }
            }
        }
        self.add_standing_claim(&mut job, digest, index)?;
        self.replay_if_flooded(&mut job);
        self.put_row::<Claims>(&(id, index), &claim);
        if index >= UNINDEXED_CLAIM_COUNT {
            self.put_row::<AccountClaims>(&(id, claim.account), &index);
        }
        self.save_job(job)
    }

    /// Adds the next claim, which is of `account`, to the job's record and to its verifiers.
    fn count_claim(&self, job: &mut JobEntry, account: AccountId) {
        let JobEntry { record, state, .. } = job;
        record.first_claim_height.get_or_insert(self.height);
        let deadline_height = self.height + self.rules.verification_blocks;
        record.verification_deadline_height.get_or_insert(deadline_height);
        let mut verifiers = state.verifiers.iter_mut();
        if let Some(verifier) = verifiers.find(|verifier| verifier.account == account) {
            verifier.claim = Some(record.claim_count);
            record.checked_height = state.have_verifiers_claimed().then_some(self.height);
        }
        record.claim_count += 1;
    }

    /// Ends the leases that the next `claim` answers, and commits its sender to storing the result.
    fn record_claimed_execution(
        &mut self,
        job: &mut JobEntry,
        claim: &Claim,
        result: Option<(&Trace, ShardCommitment)>,
    ) -> Result<()> {
        let &Claim { account, worker, trace_digest, .. } = claim;
        let (uploader, index) = (Uploader { account, worker }, job.record.claim_count);
        let (is_lease_holder, is_verifier) =
            (job.state.schedule.is_lease_holder(account), job.state.is_verifier(account));
        // The claim that an executor challenges may have ended its lease a moment earlier.
        let is_rival_execution = job.state.leader.is_some()
            && !is_verifier
            && self.is_executor(worker)?
            && self.count_standing_claims(job, trace_digest)? == 0;
        if let Some((trace, shards)) =
            result.filter(|_| is_lease_holder || is_rival_execution || is_verifier)
        {
            self.commit_result(job, uploader, is_verifier, &trace.terminal_state, shards)?;
        }
        if is_rival_execution {
            self.put_row::<RivalExecutions>(&(job.id, trace_digest), &index);
            // A false trace can have the right result, whose first uploader may withhold it.
            self.start_late_upload(job.id, uploader)?;
        }
        if is_lease_holder {
            job.state.executor_claim = Some(index);
        }
        self.end_leases_at_claim(job, account, worker)
    }

    /// Returns the account of the claim in [`RivalExecutions`] for `digest`, unless it is eliminated.
    pub fn find_rival_executor(&self, id: JobId, digest: Hash) -> Result<Option<AccountId>> {
        let Some(index) = self.get_row::<RivalExecutions>(&(id, digest))? else { return Ok(None) };
        let claim = self.get_claim(id, index)?;
        Ok(claim.eliminated_by.is_none().then_some(claim.account))
    }

    /// Returns whether `account` has ever claimed `job` (C4).
    pub fn has_claimed(&self, job: &JobEntry, account: AccountId) -> Result<bool> {
        for index in 0..job.record.claim_count.min(UNINDEXED_CLAIM_COUNT) {
            if self.get_claim(job.id, index)?.account == account {
                return Ok(true);
            }
        }
        Ok(job.record.claim_count > UNINDEXED_CLAIM_COUNT
            && self.has_row::<AccountClaims>(&(job.id, account))?)
    }

    fn is_executor(&self, worker: WorkerId) -> Result<bool> {
        Ok(self.get_row::<Workers>(&worker)?.is_some_and(|worker| worker.role == Role::Executor))
    }

    pub fn get_claim(&self, id: JobId, index: ClaimIndex) -> Result<Claim> {
        self.get_existing_row::<Claims>(&(id, index))
    }
}
