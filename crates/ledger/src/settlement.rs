//! Finality (C7, D6), and the payments that follow from it (B1, B2, B4).

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, is_planted};
use crate::results::UnpaidFee;
use crate::review::Review;
use crate::schema::RivalExecutions;
use crate::stage::StageEvent;
use gerdt_types::tables::{Batches, ExecutionCounts, Replays, Table, Traces};
use gerdt_types::{
    AccountId, Amount, ClaimIndex, Hash, JobId, ReplayTarget, Settlement, StateRead, settle_outcome,
};
use gerdt_vm::TerminalState;
use std::collections::BTreeMap;

/// Claims closed together with the settlement: enough for a lease holder and all verifiers, so an
/// ordinary job's refunds never queue behind disputes.
pub const IMMEDIATE_CLAIM_COUNT: usize = 16;

impl Ledger<'_> {
    /// Settles a job whose window is closed, unless a dispute, review or void claim is pending (C7).
    pub fn settle_if_undisputed(&mut self, job: &mut JobEntry) -> Result<()> {
        let state = &job.state;
        if let Some(digest) = state.get_leading_digest()
            && state.is_window_closed()
            && state.rival_count == 0
            && state.review.is_none()
            && (self.list_void_claims(job)?.is_empty() || is_planted!(FinalityIgnoresVoidClaims))
        {
            let trace = self.get_trace(job.id, digest)?;
            self.settle_job(job, digest, &trace.terminal_state, StageEvent::Undisputed)?;
        }
        Ok(())
    }

    /// Makes the trace `trace_digest` final. `cause` is a closed window (C7) or a replay (D6).
    pub fn settle_job(
        &mut self,
        job: &mut JobEntry,
        trace_digest: Hash,
        terminal_state: &TerminalState,
        cause: StageEvent,
    ) -> Result<()> {
        let outcome = terminal_state.get_outcome().expect("admission validated the terminal state");
        job.state.apply_event(cause);
        self.settle_replay_charge(job, trace_digest)?;
        let wrong_count =
            job.count_standing_claims() - self.count_standing_claims(job, trace_digest)?;
        if wrong_count > 0 {
            job.record.eliminated_claim_count += wrong_count;
            job.record.last_elimination_height = Some(self.height);
            job.record.defender = self.find_oldest_claim(job.id, trace_digest)?;
        }
        let run_claims = self.find_run_claims(job, trace_digest)?;
        let mut candidates =
            Vec::from_iter(run_claims.iter().flatten().map(|(_, account)| *account));
        if let Some((_, account)) = run_claims[0] {
            self.record_final_claim((job.state.schedule.owner, account))?;
        }
        if job.record.first_challenge_height.is_some() {
            // Its claim precedes every one of `run_claims`.
            candidates.splice(..0, self.find_rival_executor(job.id, trace_digest)?);
            self.delete_rival_executions(job.id)?;
        }
        let have_verifiers_agreed = run_claims.len() > 1 && !run_claims[1..].contains(&None);
        let is_verified =
            cause == StageEvent::Replayed || have_verifiers_agreed || is_planted!(DeadlineVerifies);
        let execution_count = run_claims.iter().flatten().count();
        if execution_count != run_claims.len() {
            self.put_row::<ExecutionCounts>(&job.id, &(execution_count as u8));
        }
        let limit = job.state.limit;
        let (status, payout) = settle_outcome(&outcome, limit);
        job.record.status = status;
        let owner = self.release_escrow(job, limit, payout)?;
        let fee = UnpaidFee { amount: job.state.terms.execution_fee, owner, candidates };
        let uploaders = self.settle_result(job.id, &outcome, fee)?;
        let height = self.height;
        job.record.settlement =
            Some(Settlement { height, trace_digest, outcome, payout, is_verified });
        self.settle_runs(job, &uploaders)?;
        if job.state.is_job_replay_requested {
            self.delete_row::<Replays>(&(job.id, ReplayTarget::Job));
        }
        // A trace has up to 32 KiB, and only the history of a dispute still shows it (T7).
        if job.record.first_challenge_height.is_none() {
            self.delete_row::<Traces>(&(job.id, trace_digest));
        }
        job.state.review = Some(Review::new(height));
        self.continue_review(job, IMMEDIATE_CLAIM_COUNT).map(drop)
    }

    pub fn delete_rival_executions(&mut self, id: JobId) -> Result<()> {
        let range = RivalExecutions::get_prefix_range(&id);
        self.delete_rows(self.state.scan_bytes(&range, usize::MAX)?);
        Ok(())
    }

    /// Returns, for each run of `job`, its claim and account if that claim stands on `digest`.
    pub fn find_run_claims(
        &self,
        job: &JobEntry,
        digest: Hash,
    ) -> Result<Vec<Option<(ClaimIndex, AccountId)>>> {
        let find_claim = |index: Option<ClaimIndex>| {
            let Some(index) = index else { return Ok(None) };
            let claim = self.get_claim(job.id, index)?;
            let is_standing = claim.eliminated_by.is_none() && claim.trace_digest == digest;
            Ok(is_standing.then_some((index, claim.account)))
        };
        let verifier_claims = job.state.verifiers.iter().map(|verifier| verifier.claim);
        [job.state.executor_claim].into_iter().chain(verifier_claims).map(find_claim).collect()
    }

    /// Releases the job's escrow, of which the caller pays the execution fee (B4, B5).
    /// Returns the batch's owner.
    fn release_escrow(
        &mut self,
        job: &JobEntry,
        limit: Amount,
        payout: Amount,
    ) -> Result<AccountId> {
        let fee = job.state.terms.execution_fee;
        let mut batch = self.get_existing_row::<Batches>(&job.id.batch)?;
        batch.escrow -= limit + fee;
        batch.total_payout += payout;
        self.record_ended_job(job.id.batch, &mut batch)?;
        self.record_execution_fee(batch.owner, fee)?;
        // The owner's bank pays the payout, so the whole limit returns.
        self.update_account(&batch.owner, |account| account.balance += limit)?;
        Ok(batch.owner)
    }

    /// Shares out the slashed bonds of an ended job whose claims are all closed (B2). An aborted job has
    /// no final trace, so the claimants' part is burned.
    pub fn pay_rewards(&mut self, job: &mut JobEntry) -> Result<()> {
        if !job.record.has_ended()
            || (job.record.eliminated_claim_count == 0 && job.state.signer_reward == Amount::ZERO)
        {
            return Ok(());
        }
        let mut claimants = BTreeMap::new();
        if let Some(settlement) = &job.record.settlement {
            let run_claims = self.find_run_claims(job, settlement.trace_digest)?;
            claimants.extend(run_claims.into_iter().flatten().map(|(_, account)| (account, 1)));
            if let Some(index) = job.record.defender {
                claimants.insert(self.get_claim(job.id, index)?.account, 1);
            }
        }
        self.share_reward(std::mem::take(&mut job.state.claimant_reward), claimants)?;
        let signers = std::mem::take(&mut job.state.signer_steps);
        self.share_reward(std::mem::take(&mut job.state.signer_reward), signers)
    }

    /// Pays `reward` in proportion to `weights`, and burns the remainder.
    fn share_reward(&mut self, reward: Amount, weights: BTreeMap<AccountId, u64>) -> Result<()> {
        let total_weight: u128 = weights.values().copied().map(u128::from).sum();
        let mut remainder = reward;
        for (account, weight) in weights {
            let share = Amount((u128::from(reward.0) * u128::from(weight) / total_weight) as u64);
            remainder -= share;
            self.pay_earnings(&account, share)?;
        }
        self.chain.burned += remainder;
        Ok(())
    }
}
