//! The admission (C3-C5) and elimination (B1, B2) of claims.

use crate::accounts::add_to_total;
use crate::job::JobEntry;
use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, is_planted, require_condition};
use crate::scheduler::Pool;
use crate::schema::RivalExecutions;
use crate::traces::{TraceHashes, validate_trace};
use gerdt_types::limits::UNINDEXED_CLAIM_COUNT;
use gerdt_types::storage::{ShardCommitment, Uploader};
use gerdt_types::tables::{AccountClaims, Accounts, Claims, Debts, Traces, Workers};
use gerdt_types::{
    AccountId, Amount, Claim, ClaimIndex, DisputeEventKind, Evidence, Hash, JobId, Lane, Refusal,
    Role, Trace, TraceReference, WorkerId, hash_value,
};
use std::borrow::Cow;

impl JobEntry {
    /// Returns whether `account` holds the lease or is the verifier of `pool`.
    fn is_run_owner(&self, pool: Pool, account: AccountId) -> bool {
        match pool {
            Pool::Executors => self.state.schedule.is_lease_holder(account),
            Pool::Watchers(verifier) => verifier == account,
        }
    }

    /// Returns the account of the claim `index`, if it belongs to a run of an unchallenged job.
    /// Such a claim stands on the leading trace, so its row need not be read.
    pub fn find_run_account(&self, index: ClaimIndex) -> Option<AccountId> {
        let run_index = self.state.run_claims.iter().position(|claim| *claim == Some(index))?;
        match self.state.schedule.runs[run_index].pool {
            _ if self.record.first_challenge_height.is_some() => None,
            Pool::Executors => self.record.lease.map(|lease| lease.account),
            Pool::Watchers(verifier) => Some(verifier),
        }
    }

    /// T2.
    fn get_claim_lane(&self, account: AccountId, digest: Hash) -> Lane {
        if self.record.first_challenge_height.is_some() {
            Lane::Dispute
        } else if self.state.get_leading_digest().is_some_and(|leading| leading != digest) {
            Lane::Challenge
        } else if self.state.schedule.runs.iter().any(|run| self.is_run_owner(run.pool, account)) {
            Lane::Claim
        } else {
            Lane::General
        }
    }
}

impl Ledger<'_> {
    pub fn plan_claim<'t>(
        &self,
        account: AccountId,
        worker: WorkerId,
        id: JobId,
        reference: &'t TraceReference,
        shards: Option<ShardCommitment>,
    ) -> PlanResult<'t> {
        let mut job = match self.load_unsettled_job(id) {
            Err(PlanError::Refused(Refusal::JobSettled(_))) => {
                let uploader = Uploader { account, worker };
                return self.plan_late_commitment(uploader, id, reference, shards);
            }
            result => result?,
        };
        require_condition(!self.has_claimed(&job, account)?, Refusal::Duplicate)?;
        require_condition(!job.state.is_window_closed(), Refusal::WindowClosed)?;
        let (trace_digest, trace) = match reference {
            TraceReference::Full(trace) => {
                validate_trace(trace, &job.state)
                    .map_err(|reason| Refusal::InvalidTrace { reason })?;
                (trace.compute_digest(), Some(Cow::Borrowed(&**trace)))
            }
            // No check needs this trace, so a refusal, for which nobody pays, does not read it.
            &TraceReference::Digest(digest)
                if job.state.certificates.is_empty()
                    && self.count_standing_claims(&job, digest)? > 0 =>
            {
                (digest, None)
            }
            &TraceReference::Digest(digest) => {
                let trace = self.get_row::<Traces>(&(id, digest))?;
                (digest, Some(Cow::Owned(trace.ok_or(Refusal::UnknownTrace(digest))?)))
            }
        };
        if job.state.is_verifier(account) && !is_planted!(VerifierExecutes) {
            require_condition(!self.is_executor(worker)?, Refusal::VerifierExecutor)?;
        }
        let may_claim =
            job.state.schedule.is_claimable || job.is_run_owner(Pool::Executors, account);
        require_condition(may_claim, Refusal::NotLeaseHolder)?;
        if !job.state.certificates.is_empty()
            && let Some(trace) = &trace
            && let Some(segment_index) = job.state.find_refuted_segment(&TraceHashes::new(trace))
        {
            Err(Refusal::RefutedTrace { segment_index })?;
        }

        // Another claim has ended the executor's lease, so it would pay for a claim that earns nothing.
        if job.state.get_leading_digest() == Some(trace_digest) && !job.state.is_verifier(account) {
            require_condition(!self.is_executor(worker)?, Refusal::Duplicate)?;
        }
        let lane = job.get_claim_lane(account, trace_digest);
        let bond = self.get_claim_bond(&job, account, trace_digest)?;
        let height = self.height;
        let claim =
            Claim { account, worker, trace_digest, bond, height, game: None, eliminated_by: None };
        let conflict_key = Some(hash_value("claim slot", &(id, account)));
        let (is_lease_holder, is_verifier) =
            (job.state.schedule.is_lease_holder(account), job.state.is_verifier(account));
        let debit = if is_lease_holder { Amount::ZERO } else { bond };
        let reclaimed = match is_verifier && lane != Lane::Claim && job.state.leader.is_some() {
            true => self.compute_reclaimed_amount(&account, debit)?,
            false => Amount::ZERO,
        };
        // The claim that an executor challenges may have ended its lease a moment earlier.
        let is_rival_execution = job.state.leader.is_some()
            && !is_verifier
            && self.is_executor(worker)?
            && self.count_standing_claims(&job, trace_digest)? == 0;
        let is_prepaid = is_lease_holder || is_verifier;
        // The job's owner has paid for one copy of the trace, and can name itself as 8 verifiers.
        let is_repeated = is_verifier && job.state.get_leading_digest() == Some(trace_digest);
        let work_bytes = match reference {
            TraceReference::Full(trace) if is_repeated => {
                size_of_val(&trace.checkpoints[..]) as u64
            }
            _ => 0,
        };
        let plan = Plan::new(move |ledger| {
            let trace =
                trace.map_or_else(|| ledger.get_trace(id, trace_digest).map(Cow::Owned), Ok)?;
            if let Some(shards) =
                shards.filter(|_| is_lease_holder || is_rival_execution || is_verifier)
            {
                let uploader = Uploader { account, worker };
                ledger.commit_result(&job, uploader, is_verifier, &trace.terminal_state, shards)?;
            }
            if is_rival_execution {
                ledger.put_row::<RivalExecutions>(&(id, trace_digest), &job.record.claim_count);
                // A false trace can have the right result, whose first uploader may withhold it.
                ledger.start_late_upload(id, Uploader { account, worker })?;
            }
            ledger.reclaim_bonds(&account, reclaimed)?;
            if lane == Lane::Challenge {
                ledger.lock_confirmation_bonds(&mut job)?;
            }
            ledger.admit_claim(job, claim, &trace, is_lease_holder)
        });
        Ok(Plan { lane, debit: debit - reclaimed, is_prepaid, work_bytes, conflict_key, ..plan })
    }

    /// A verifier that lacks the bond confirms an undisputed trace against a lien, so that no bond
    /// waits for another account's (S8).
    fn get_claim_bond(&self, job: &JobEntry, account: AccountId, digest: Hash) -> Result<Amount> {
        let (state, bond) = (&job.state, job.state.terms.bond);
        let is_unbonded = state.is_verifier(account)
            && state.get_leading_digest() == Some(digest)
            && state.rival_count == 0
            && self.get_row::<Accounts>(&account)?.unwrap_or_default().balance < bond
            && !self.has_row::<Debts>(&account)?;
        Ok(if is_unbonded { Amount::ZERO } else { bond })
    }

    /// Returns whether the claim `index` has rows in `AccountClaims` and `TraceClaims`.
    pub fn is_indexed_claim(&self, index: ClaimIndex) -> bool {
        index >= UNINDEXED_CLAIM_COUNT
    }

    /// C4.
    pub fn has_claimed(&self, job: &JobEntry, account: AccountId) -> Result<bool> {
        for index in 0..job.record.claim_count.min(UNINDEXED_CLAIM_COUNT) {
            let claimant = match job.find_run_account(index) {
                Some(claimant) => claimant,
                None => self.get_claim(job.id, index)?.account,
            };
            if claimant == account {
                return Ok(true);
            }
        }
        Ok(job.record.claim_count > UNINDEXED_CLAIM_COUNT
            && self.has_row::<AccountClaims>(&(job.id, account))?)
    }

    fn is_executor(&self, worker: WorkerId) -> Result<bool> {
        Ok(self.get_row::<Workers>(&worker)?.is_some_and(|worker| worker.role == Role::Executor))
    }

    /// Returns the account of the claim in [`RivalExecutions`] for `digest`, unless it is eliminated.
    pub fn find_rival_executor(&self, id: JobId, digest: Hash) -> Result<Option<AccountId>> {
        let Some(index) = self.get_row::<RivalExecutions>(&(id, digest))? else { return Ok(None) };
        let claim = self.get_claim(id, index)?;
        Ok(claim.eliminated_by.is_none().then_some(claim.account))
    }

    fn admit_claim(
        &mut self,
        mut job: JobEntry,
        mut claim: Claim,
        trace: &Trace,
        is_lease_holder: bool,
    ) -> Result<()> {
        let index = job.record.claim_count;
        job.record.claim_count += 1;
        job.record.first_claim_height.get_or_insert(self.height);
        self.end_leases_at_claim(&mut job, claim.account, claim.worker)?;
        self.change_bond(&claim.account, Amount::ZERO, claim.bond)?;
        self.update_lien(&job, &claim, true)?;
        if is_lease_holder {
            job.state.run_claims[0] = Some(index);
        }
        self.complete_verifier_run(&mut job, claim.account, index);
        let leading_digest = job.state.get_leading_digest();
        if leading_digest != Some(claim.trace_digest) {
            match index {
                0 => self.put_row::<Traces>(&(job.id, claim.trace_digest), trace),
                _ => self.ensure_row::<Traces>(&(job.id, claim.trace_digest), trace)?,
            }
            if let Some(leading_digest) = leading_digest {
                job.record.first_challenge_height.get_or_insert(self.height);
                self.start_game(&mut job, index, &mut claim, trace, leading_digest)?;
                self.start_challenge(&job, index)?;
            }
        }
        self.add_standing_claim(&mut job, claim.trace_digest, index)?;
        self.add_confirmation_bond(&job, index, &claim)?;
        self.replay_if_flooded(&mut job);
        self.put_row::<Claims>(&(job.id, index), &claim);
        if self.is_indexed_claim(index) {
            self.put_row::<AccountClaims>(&(job.id, claim.account), &index);
        }
        self.save_job(job)
    }

    fn complete_verifier_run(&self, job: &mut JobEntry, account: AccountId, index: ClaimIndex) {
        let was_checked = job.state.have_verifiers_claimed();
        if let Some(run_index) = job.state.schedule.find_run_index(Pool::Watchers(account)) {
            job.state.run_claims[run_index] = Some(index);
        }
        if !was_checked && job.state.have_verifiers_claimed() {
            job.record.checked_height = Some(self.height);
        }
    }

    pub fn get_claim(&self, id: JobId, index: ClaimIndex) -> Result<Claim> {
        self.get_existing_row::<Claims>(&(id, index))
    }

    /// Slashes a standing claim and suspends its worker (B1, S4).
    pub fn eliminate_claim(
        &mut self,
        job: &mut JobEntry,
        index: ClaimIndex,
        evidence: Evidence,
    ) -> Result<()> {
        let mut claim = self.get_claim(job.id, index)?;
        claim.eliminated_by = Some(evidence);
        self.enforce_lien(job, &mut claim)?;
        self.leave_game(job.id, index, &mut claim)?;
        self.put_row::<Claims>(&(job.id, index), &claim);
        let was_escalated = self.end_challenge(job.id, index)?
            || job.state.escalated_defender == Some(index)
            || !matches!(evidence, Evidence::Step { .. })
            || claim.bond < job.state.terms.bond
            || self.is_replayed_after_elimination(job, index)
            || self.has_unbonded_claim(job)?
            || self.needs_reclaimable_bonds(job);
        self.slash_bond(job, &claim, was_escalated)?;
        self.update_worker(claim.worker, |worker| {
            (worker.record.is_suspended, worker.state.has_failed) = (true, true)
        })?;
        self.record_event(job, DisputeEventKind::Eliminated { claim: index, evidence });
        // A settlement has already counted the claims that it eliminates.
        if job.record.settlement.is_none() {
            job.record.eliminated_claim_count += 1;
            job.record.last_elimination_height = Some(self.height);
            self.remove_standing_claim(job, claim.trace_digest, index)?;
            self.replay_if_unverifiable(job)?;
        }
        Ok(())
    }

    /// The replay that eliminates such a claim is paid from the other claims' bonds.
    fn has_unbonded_claim(&self, job: &JobEntry) -> Result<bool> {
        for index in job.state.run_claims[1..].iter().flatten().copied() {
            let Claim { bond, eliminated_by, .. } = self.get_claim(job.id, index)?;
            if bond == Amount::ZERO || (bond < job.state.terms.bond && eliminated_by.is_none()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// B2. Burning half makes an attacker lose even when it is its own opponent.
    fn slash_bond(&mut self, job: &mut JobEntry, claim: &Claim, was_escalated: bool) -> Result<()> {
        let burned = Amount(claim.bond.0.div_ceil(2));
        let replay_share = job.state.terms.replay_share.min(claim.bond - burned);
        let refund = if was_escalated { Amount::ZERO } else { replay_share };
        self.chain.burned += burned;
        job.state.signer_reward += replay_share - refund;
        job.state.claimant_reward += claim.bond - burned - replay_share;
        self.record_penalty(claim.account, job.id, |penalty| {
            penalty.slashed_bond += claim.bond - refund
        })?;
        self.update_account(&claim.account, |account| {
            account.bonded -= claim.bond;
            account.balance += refund;
            add_to_total(&mut account.slashed, claim.bond - refund);
        })?;
        self.restore_bonds(&claim.account, refund)
    }
}
