//! The admission (C3-C5) and elimination (B1, B2) of claims.

use crate::rules::accounts::add_to_total;
use crate::rules::job::JobEntry;
use crate::rules::ledger::{
    Ledger, Plan, PlanError, PlanResult, Result, is_planted, require_condition,
};
use crate::rules::scheduler::Pool;
use crate::rules::schema::RivalExecutions;
use crate::rules::traces::{TraceHashes, validate_trace};
use crate::types::limits::UNINDEXED_CLAIM_COUNT;
use crate::types::storage::{ShardCommitment, Uploader};
use crate::types::tables::{AccountClaims, Accounts, Claims, Debts, Traces, Workers};
use crate::types::{
    AccountId, Amount, Claim, ClaimIndex, DisputeEventKind, Evidence, Hash, JobId, Lane, Lease,
    Refusal, Role, Trace, TraceReference, WorkerId, hash_value,
};
use std::borrow::Cow;

impl JobEntry {
    /// Returns whether `account` holds the lease or is the verifier of `pool`.
    fn is_run_owner(&self, pool: Pool, account: AccountId) -> bool {
        match pool {
            Pool::Executors => self.find_lease(account).is_some(),
            Pool::Watchers(verifier) => verifier == account,
        }
    }

    /// Returns the account of the claim `index`, if it belongs to a run of an unchallenged job.
    /// Such a claim stands on the leading trace, so its row need not be read.
    pub fn find_run_account(&self, index: ClaimIndex) -> Option<AccountId> {
        let run = self.state.runs.iter().find(|run| run.claim == Some(index))?;
        match run.pool {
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
        } else if self.state.runs.iter().any(|run| self.is_run_owner(run.pool, account)) {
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
                if self.protocol_version >= 4 && self.is_executor(worker)? {
                    // The executor's lease was superseded, and this ends it (S4).
                    return self.plan_slot_release(worker, &[id]).map_err(|error| match error {
                        PlanError::Refused(_) => Refusal::JobSettled(id).into(),
                        error => error,
                    });
                }
                let uploader = Uploader { account, worker };
                return self.plan_late_commitment(uploader, id, reference, shards);
            }
            result => result?,
        };
        if self.has_claimed(&job, account)? {
            require_condition(self.is_awaited_watcher(&job, account, worker)?, Refusal::Duplicate)?;
        }
        require_condition(!job.state.is_window_closed(), Refusal::WindowClosed)?;
        let (trace_digest, trace) = match reference {
            TraceReference::Full(trace) => {
                self.validate_v3_result_length(&trace.terminal_state)?;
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
        if self.protocol_version >= 4
            && job.state.is_verifier(account)
            && !is_planted!(VerifierExecutes)
        {
            require_condition(!self.is_executor(worker)?, Refusal::VerifierExecutor)?;
        }
        let may_claim = job.state.is_claimable || job.is_run_owner(Pool::Executors, account);
        require_condition(may_claim, Refusal::NotLeaseHolder)?;
        // A certificate refutes every trace of another machine version, so this comes first.
        if let TraceReference::Full(trace) = reference
            && self.is_outdated_trace(id, trace)?
        {
            return self.plan_outdated_claim(account, id, trace);
        }
        if !job.state.certificates.is_empty()
            && let Some(trace) = &trace
            && let Some(segment_index) = job.state.find_refuted_segment(&TraceHashes::new(trace))
        {
            Err(Refusal::RefutedTrace { segment_index })?;
        }

        let lane = job.get_claim_lane(account, trace_digest);
        let bond = self.get_claim_bond(&job, account, trace_digest)?;
        let height = self.height;
        let claim =
            Claim { account, worker, trace_digest, bond, height, game: None, eliminated_by: None };
        let conflict_key = Some(hash_value("claim slot", &(id, account)));
        let (lease, is_verifier) = (job.find_lease(account), job.state.is_verifier(account));
        let debit = bond - lease.map_or(Amount::ZERO, |(_, reserved_bond)| reserved_bond);
        let reclaimed = match is_verifier && lane != Lane::Claim && job.state.leader.is_some() {
            true => self.compute_reclaimed_amount(&account, debit)?,
            false => Amount::ZERO,
        };
        if self.protocol_version >= 5 && is_verifier && job.state.leader.is_none() {
            // S8: a first claim has no deadline, so it leaves the bond for a challenge.
            for (_, reserved_bond) in self.list_reserved_challenges(&account)? {
                let balance = self.get_row::<Accounts>(&account)?.unwrap_or_default().balance;
                let required = debit + reserved_bond;
                require_condition(
                    balance >= required,
                    Refusal::InsufficientFunds { required, available: balance },
                )?;
            }
        }
        let is_prepaid = self.protocol_version >= 4 && (lease.is_some() || is_verifier);
        let is_execution = lease.is_some() && self.is_first_execution(&job, trace_digest)?;
        let is_rival_execution =
            lease.is_some() && !is_execution && self.is_rival_execution(&job, trace_digest)?;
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
                shards.filter(|_| is_execution || is_rival_execution || is_verifier)
            {
                let uploader = Uploader { account, worker };
                ledger.commit_result(&job, uploader, is_verifier, &trace.terminal_state, shards)?;
            }
            if is_rival_execution {
                ledger.put_row::<RivalExecutions>(&(id, trace_digest), &job.record.claim_count);
            }
            let is_later_execution = is_execution && job.state.leader.is_some();
            if is_rival_execution || (is_later_execution && ledger.protocol_version >= 5) {
                // A false trace can have the right result, whose first uploader may withhold it.
                ledger.start_late_upload(id, Uploader { account, worker })?;
            }
            let lease = lease.map(|(lease, _)| lease).filter(|_| is_execution);
            ledger.reclaim_bonds(&account, reclaimed)?;
            if lane == Lane::Challenge {
                ledger.lock_confirmation_bonds(&mut job)?;
            }
            ledger.admit_claim(job, claim, &trace, lease)
        });
        Ok(Plan { lane, debit: debit - reclaimed, is_prepaid, work_bytes, conflict_key, ..plan })
    }

    /// A verifier that lacks the bond confirms an undisputed trace against a lien, so that no bond
    /// waits for another account's (S8).
    fn get_claim_bond(&self, job: &JobEntry, account: AccountId, digest: Hash) -> Result<Amount> {
        let (state, bond) = (&job.state, job.state.terms.bond);
        let is_unbonded = self.protocol_version >= 5
            && state.is_verifier(account)
            && state.get_leading_digest() == Some(digest)
            && state.rival_count == 0
            && job.find_lease(account).is_none()
            && self.get_confirmation_balance(&account)? < bond
            && !self.has_row::<Debts>(&account)?;
        Ok(if is_unbonded { Amount::ZERO } else { bond })
    }

    /// Returns whether the claim `index` has rows in `AccountClaims` and `TraceClaims`.
    pub fn is_indexed_claim(&self, index: ClaimIndex) -> bool {
        index >= UNINDEXED_CLAIM_COUNT || self.protocol_version < 4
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

    /// Returns whether a lease holder's claim on `digest` counts as the executors' execution. One
    /// that follows another lease holder's, or a verifier's equal one, could be a copy (C5).
    fn is_first_execution(&self, job: &JobEntry, digest: Hash) -> Result<bool> {
        if self.protocol_version < 4 || job.state.leader.is_none() {
            return Ok(true);
        }
        let run_claims = self.find_run_claims(job, digest)?;
        Ok(job.state.runs[0].claim.is_none() && run_claims.iter().all(Option::is_none))
    }

    /// Returns whether a later lease holder's claim on `digest` stores its result and may earn the
    /// fee, because no lease holder or verifier stands on that trace (C5).
    fn is_rival_execution(&self, job: &JobEntry, digest: Hash) -> Result<bool> {
        Ok(self.protocol_version >= 5
            && self.find_run_claims(job, digest)?.iter().all(Option::is_none)
            && self.find_rival_executor(job.id, digest)?.is_none())
    }

    /// Returns the account of the claim in [`RivalExecutions`] for `digest`, unless it is eliminated.
    pub fn find_rival_executor(&self, id: JobId, digest: Hash) -> Result<Option<AccountId>> {
        let Some(index) = self.get_row::<RivalExecutions>(&(id, digest))? else { return Ok(None) };
        let claim = self.get_claim(id, index)?;
        Ok(claim.eliminated_by.is_none().then_some(claim.account))
    }

    /// `lease` is present if the claim counts as the executors' execution.
    fn admit_claim(
        &mut self,
        mut job: JobEntry,
        mut claim: Claim,
        trace: &Trace,
        lease: Option<Lease>,
    ) -> Result<()> {
        let index = job.record.claim_count;
        job.record.claim_count += 1;
        job.record.first_claim_height.get_or_insert(self.height);
        self.record_execution(&mut job, claim.worker);
        self.extend_superseded_leases(&mut job);
        self.end_account_leases(&mut job, claim.account)?;
        self.change_bond(&claim.account, Amount::ZERO, claim.bond)?;
        self.update_lien(&job, &claim, true)?;
        if lease.is_some() || job.state.is_verifier(claim.account) {
            let is_on_time = lease.is_some_and(|lease| self.is_on_time(&lease));
            self.record_answer(claim.worker, is_on_time)?;
        }
        if lease.is_some() {
            self.replace_lease(&mut job, lease)?;
            job.state.runs[0].claim = Some(index);
        }
        self.open_claims(&mut job);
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
        for run in job.state.runs.iter_mut().filter(|run| run.pool == Pool::Watchers(account)) {
            run.claim = Some(index);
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
        self.update_worker_state(claim.worker, |worker, state| {
            (worker.is_suspended, state.has_failed) = (true, true)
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
        if self.protocol_version < 5 {
            return Ok(false);
        }
        for index in job.state.get_verifier_runs().iter().filter_map(|run| run.claim) {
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
