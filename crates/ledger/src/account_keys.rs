//! Who may sign for an account, and the votes of its approvers.

use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, is_planted, require_condition};
use gerdt_types::tables::{
    Authorizations, KeyPolicies, KeyProposals, PaymentEntries, PaymentLogs, RunTallies,
};
use gerdt_types::{
    AccountId, Action, Authority, Hash, KeyPolicy, KeyRefusal, KeyRole, LogChange, PaymentEntry,
    PaymentRefusal, PublicKey, Refusal, RunTally, RunVerdict, RunVote, TableRead, TransactionBody,
};

impl Ledger<'_> {
    pub fn get_key_policy(&self, account: AccountId) -> Result<KeyPolicy> {
        let policy = self.get_row::<KeyPolicies>(&account)?;
        Ok(policy.unwrap_or_else(|| KeyPolicy::create_initial(account)))
    }

    pub fn validate_authority(&self, body: &TransactionBody) -> Result<(), PlanError> {
        let (account, signer) = (body.get_account(), body.signer);
        let result = match body.action.get_authority() {
            Authority::Validator => {
                require_condition(account == signer, Refusal::AccountKeyRequired)
            }
            Authority::Worker if account != signer => require_condition(
                self.has_row::<Authorizations>(&(account, signer))?,
                Refusal::UnauthorizedWorker { account, signer },
            ),
            Authority::Worker if is_planted!(RevokedKeyWorks) => Ok(()),
            Authority::Worker => {
                self.get_key_policy(account)?.validate_roles(signer, &[KeyRole::Admin])
            }
            Authority::Roles(_) if self.overrides_declaration(&body.action)? => {
                self.get_key_policy(account)?.validate_roles(signer, &[KeyRole::Reviewer])
            }
            Authority::Roles(roles) => self.get_key_policy(account)?.validate_roles(signer, roles),
            Authority::Voter => {
                let policy = self.get_key_policy(account)?;
                let role = policy.get_voter_role();
                let refusal = KeyRefusal::MissingRole { signer, role }.into();
                require_condition(policy.has_role(&signer, role), refusal)
            }
        };
        Ok(result?)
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
        policy: &'t KeyPolicy,
    ) -> PlanResult<'t> {
        policy.validate()?;
        let current = self.get_key_policy(account)?;
        Ok(Plan::new(move |ledger| {
            // Approving the current policy withdraws the signer's proposal.
            let proposal = (*policy != current).then_some(policy);
            ledger.set_row::<KeyProposals>(&(account, signer), proposal);
            let rows = ledger.state.scan_rows::<KeyProposals>(&account, usize::MAX)?;
            let approval_count = rows.iter().filter(|row| Some(&row.1) == proposal).count();
            if approval_count >= current.get_quorum_count() {
                ledger.put_row::<KeyPolicies>(&account, policy);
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
