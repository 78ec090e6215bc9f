//! Who may sign for an account, and the votes of its approvers.

use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, is_planted, require_condition};
use gerdt_types::tables::{
    KeyFees, KeyPolicies, KeyProposals, PaymentEntries, PaymentLogs, RunTallies, Workers,
};
use gerdt_types::{
    AccountId, Action, Amount, Authority, DailyFees, Hash, KeyPolicy, KeyProposal, KeyRefusal,
    KeyRole, LogChange, PaymentEntry, PaymentRefusal, PublicKey, Refusal, Registration, RunTally,
    RunVerdict, RunVote, TableRead, TransactionBody, Worker,
};

impl Ledger<'_> {
    pub fn get_key_policy(&self, account: AccountId) -> Result<KeyPolicy> {
        let policy = self.get_row::<KeyPolicies>(&account)?;
        Ok(policy.unwrap_or_else(|| KeyPolicy::create_initial(account)))
    }

    /// Returns the account's policy if its `daily_fee_limit` applies to the signer. An admin can lower
    /// that, so it must not apply to the votes that can replace an admin.
    pub fn validate_authority(
        &self,
        body: &TransactionBody,
    ) -> Result<Option<KeyPolicy>, PlanError> {
        let (account, signer) = (body.get_account(), body.signer);
        let roles = match body.action.get_authority() {
            Authority::Validator => {
                require_condition(account == signer, Refusal::AccountKeyRequired)?;
                return Ok(None);
            }
            Authority::Worker if self.is_unrestricted_drain(body)? => return Ok(None),
            Authority::Worker => return self.validate_worker(account, signer).map(|()| None),
            Authority::Roles(_) if self.overrides_declaration(&body.action)? => {
                Some(&[KeyRole::Reviewer][..])
            }
            Authority::Roles(roles) => Some(roles),
            Authority::Voter => None,
        };
        let policy = self.get_key_policy(account)?;
        match roles {
            Some(roles) => policy.validate_roles(signer, roles)?,
            None => policy.validate_voter(signer)?,
        }
        // A client sends a barrier before it votes.
        let is_vote = (roles.is_none() || body.action == Action::Barrier)
            && policy.validate_voter(signer).is_ok()
            && self.version.exempts_votes_from_fee_limit();
        Ok((policy.limits_fees(&signer) && !is_vote).then_some(policy))
    }

    /// Returns whether `body` gives up the slots of a registered worker. That is free, and a key whose
    /// authority has ended would otherwise get leases that it cannot claim.
    fn is_unrestricted_drain(&self, body: &TransactionBody) -> Result<bool> {
        let Action::RegisterWorker(Registration { slot_count: 0, .. }) = body.action else {
            return Ok(false);
        };
        let is_active =
            |worker: Worker| worker.account == body.get_account() && worker.slot_count > 0;
        Ok(self.version.protects_drains()
            && self.get_row::<Workers>(&body.signer)?.is_some_and(is_active))
    }

    /// The account's own key is a worker while it is an admin.
    pub fn validate_worker(&self, account: AccountId, signer: PublicKey) -> Result<(), PlanError> {
        let is_authorized = match account == signer {
            true => {
                self.get_key_policy(account)?.has_role(&signer, KeyRole::Admin)
                    || is_planted!(RevokedKeyWorks)
            }
            false => self.is_authorized_worker(account, signer)?,
        };
        Ok(require_condition(is_authorized, Refusal::UnauthorizedWorker { account, signer })?)
    }

    /// Returns what `body` adds to the fees of its signer, if that is within the limit of `policy`.
    pub fn validate_key_fees(
        &self,
        body: &TransactionBody,
        policy: &KeyPolicy,
        (debit, fee): (Amount, Amount),
    ) -> Result<Amount, PlanError> {
        let amount = match body.action {
            // The escrow of a batch's limits returns to its owner.
            Action::CreateBatch(_) | Action::CreateRatedBatch { .. } => fee,
            _ if is_planted!(LimitIgnoresExecutionFees) => fee,
            _ => debit + fee,
        };
        self.compute_key_fees(body, amount)?.validate_limit(policy)?;
        Ok(amount)
    }

    pub fn record_key_fees(&mut self, body: &TransactionBody, amount: Amount) -> Result<()> {
        let fees = self.compute_key_fees(body, amount)?;
        self.put_row::<KeyFees>(&(body.get_account(), body.signer), &fees);
        Ok(())
    }

    fn compute_key_fees(&self, body: &TransactionBody, amount: Amount) -> Result<DailyFees> {
        let fees = self.get_row::<KeyFees>(&(body.get_account(), body.signer))?.unwrap_or_default();
        Ok(fees.add_amount(&self.rules, self.height, amount))
    }

    /// Returns whether `action` is a declaration other than that of a batch's submission.
    fn overrides_declaration(&self, action: &Action) -> Result<bool> {
        let Action::Payment(action) = action else { return Ok(false) };
        let LogChange::Append(PaymentEntry::Declaration { distinct_batches, .. }) = &action.change
        else {
            return Ok(false);
        };
        Ok(!distinct_batches.is_empty()
            || !self.state.scan_rows::<PaymentEntries>(&action.batch, 1)?.is_empty())
    }

    /// It keeps the proposals, so that a stolen admin key cannot stop the approvers from revoking it.
    pub fn plan_key_change<'t>(
        &self,
        account: AccountId,
        previous_digest: Hash,
        policy: &'t KeyPolicy,
    ) -> PlanResult<'t> {
        policy.validate()?;
        let current = self.get_key_policy(account)?;
        let is_current = current.compute_digest() == previous_digest;
        require_condition(is_current, KeyRefusal::StalePolicy.into())?;
        require_condition(
            current.allows_admin_change(policy) || is_planted!(AdminChangesApprovers),
            KeyRefusal::ApprovalsRequired(current.approval_count).into(),
        )?;
        Ok(Plan::new(move |ledger| {
            ledger.put_row::<KeyPolicies>(&account, policy);
            Ok(())
        }))
    }

    /// Only this changes the approvers of an account that has proposals, and it deletes those.
    pub fn plan_key_approval<'t>(
        &self,
        account: AccountId,
        signer: PublicKey,
        proposal: &'t KeyProposal,
    ) -> PlanResult<'t> {
        proposal.policy.validate()?;
        let current = self.get_key_policy(account)?;
        let is_stale = proposal.is_stale(&current) && !is_planted!(StaleProposalApplies);
        require_condition(!is_stale, KeyRefusal::StalePolicy.into())?;
        Ok(Plan::new(move |ledger| {
            // Approving the current policy withdraws the signer's proposal.
            let row = (proposal.policy != current).then_some(proposal);
            ledger.set_row::<KeyProposals>(&(account, signer), row);
            let rows = ledger.state.scan_rows::<KeyProposals>(&account, usize::MAX)?;
            let approval_count = rows.iter().filter(|other| Some(&other.1) == row).count();
            if approval_count >= current.get_quorum_count() {
                ledger.put_row::<KeyPolicies>(&account, &proposal.policy);
                rows.iter().for_each(|(key, _)| ledger.delete_row::<KeyProposals>(key));
            }
            Ok(())
        }))
    }

    /// The vote that completes a quorum appends the verdict to the owner's payment log.
    pub fn plan_run_vote(
        &self,
        owner: AccountId,
        signer: PublicKey,
        RunVote { batch, run_sequence, digest, verdict }: RunVote,
    ) -> PlanResult<'static> {
        self.get_owned_batch(owner, batch)?;
        let chain_id = self.chain_id.get_or_init(|| self.genesis.compute_chain_id());
        let run = self.get_payment_run(batch, run_sequence)?;
        let is_same_run = run.compute_digest(chain_id, batch) == digest;
        require_condition(is_same_run, PaymentRefusal::UnknownRun(run_sequence).into())?;
        let mut tally = self.get_row::<RunTallies>(&(batch, run_sequence))?.unwrap_or_default();
        match (tally.verdict, verdict) {
            (Some(RunVerdict::Cancel), RunVerdict::Approve) => {
                Err(Refusal::from(PaymentRefusal::RunCancelled))?
            }
            (Some(RunVerdict::Cancel), _) | (Some(_), RunVerdict::Approve) => {
                Err(Refusal::Duplicate)?
            }
            (None, RunVerdict::Approve) if !run.needs_approval => Err(Refusal::Duplicate)?,
            _ => {}
        }
        let policy = self.get_key_policy(owner)?;
        tally.votes.retain(|key, _| {
            policy.has_role(key, policy.get_voter_role()) || is_planted!(RevokedVotesCount)
        });
        tally.votes.insert(signer, verdict);
        Ok(Plan::new(move |ledger| {
            let votes = tally.votes.iter().filter(|(_, vote)| **vote == verdict);
            let keys = Vec::from_iter(votes.map(|(key, _)| *key));
            if keys.len() >= policy.get_quorum_count() {
                let sequence = ledger.get_existing_row::<PaymentLogs>(&owner)?.sequence + 1;
                let entry = PaymentEntry::RunVerdict { run_sequence, verdict, keys };
                ledger.append_payment_entry(owner, batch, sequence, entry);
                tally = RunTally { verdict: Some(verdict), ..RunTally::default() };
            }
            ledger.put_row::<RunTallies>(&(batch, run_sequence), &tally);
            Ok(())
        }))
    }
}
