//! The end of a claim's standing: by evidence (B1, B2), or because its key is barred (W3).

use crate::accounts::add_to_total;
use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::FallenTraces;
use crate::stage::StageEvent;
use gerdt_types::tables::Claims;
use gerdt_types::{Amount, Claim, ClaimIndex, DisputeEventKind, Evidence};

impl Ledger<'_> {
    /// Slashes a standing claim that `evidence` has proven wrong.
    pub fn eliminate_claim(
        &mut self,
        job: &mut JobEntry,
        index: ClaimIndex,
        evidence: Evidence,
    ) -> Result<()> {
        let (claim, was_escalated) = self.end_claim(job, index, evidence)?;
        let is_unsettled = job.record.settlement.is_none();
        // An account claims only once (C4), so no executor may be left for a job without a claim.
        // A void claim has no bond that could pay for the replay.
        let needs_job_replay =
            is_unsettled && job.count_standing_claims() == 1 && !self.is_void_claim(&claim)?;
        let is_share_spent = was_escalated
            || needs_job_replay
            || job.state.escalated_defender == Some(index)
            || !matches!(evidence, Evidence::Step { .. });
        self.slash_bond(job, &claim, is_share_spent)?;
        self.update_worker(claim.worker, |worker| {
            (worker.record.is_suspended, worker.state.has_failed) = (true, true)
        })?;
        if job.state.executor_claim == Some(index) {
            self.exclude_executor(claim.worker)?;
            self.record_conviction(claim.account);
        }
        if job.state.is_verifier(claim.account) {
            self.bar_key(job, &claim)?;
        }
        self.close_backed_claim(job.id, &claim)?;
        // A settlement has already counted the claims that it eliminates.
        if is_unsettled {
            job.record.eliminated_claim_count += 1;
            job.record.last_elimination_height = Some(self.height);
            self.withdraw_standing_claim(job, index, &claim)?;
        }
        if needs_job_replay {
            self.request_job_replay(job);
        }
        Ok(())
    }

    /// Removes the claim `index` of a barred key from an unsettled job. Nobody has shown it to be
    /// wrong, and it costs nothing.
    pub fn remove_void_claim(&mut self, job: &mut JobEntry, index: ClaimIndex) -> Result<()> {
        let (claim, _) = self.end_claim(job, index, Evidence::KeyBarred)?;
        self.close_backed_claim(job.id, &claim)?;
        job.record.void_claim_count += 1;
        self.index_void_claim(job, index);
        self.withdraw_standing_claim(job, index, &claim)?;
        self.cancel_needless_job_replay(job);
        Ok(())
    }

    /// Ends the game and the challenge of a claim. Returns it, and whether it was escalated.
    fn end_claim(
        &mut self,
        job: &mut JobEntry,
        index: ClaimIndex,
        evidence: Evidence,
    ) -> Result<(Claim, bool)> {
        let mut claim = Claim { eliminated_by: Some(evidence), ..self.get_claim(job.id, index)? };
        self.leave_game(job.id, index, &mut claim)?;
        self.put_row::<Claims>(&(job.id, index), &claim);
        self.record_event(job, DisputeEventKind::Eliminated { claim: index, evidence });
        Ok((claim, self.end_challenge(job.id, index)?))
    }

    /// Takes an ended claim off its trace. If it is a verifier's, the window waits for another key of
    /// that verifier, for as long as it would have waited for the first.
    fn withdraw_standing_claim(
        &mut self,
        job: &mut JobEntry,
        index: ClaimIndex,
        claim: &Claim,
    ) -> Result<()> {
        let mut verifiers = job.state.verifiers.iter_mut();
        if let Some(verifier) = verifiers.find(|verifier| verifier.claim == Some(index)) {
            (verifier.claim, job.record.checked_height) = (None, None);
            if !is_planted!(VerificationDeadlineStays) {
                job.record.verification_deadline_height =
                    Some(self.height + self.rules.verification_blocks);
            }
            job.state.apply_event(StageEvent::VerifierLost);
        }
        self.remove_standing_claim(job, claim.trace_digest, index)?;
        if self.count_standing_claims(job, claim.trace_digest)? == 0 {
            let refuted_segment = match claim.eliminated_by {
                Some(Evidence::SegmentReplay { segment_index }) => Some(segment_index),
                _ => None,
            };
            self.put_row::<FallenTraces>(&(job.id, claim.trace_digest), &refuted_segment);
        }
        Ok(())
    }

    /// Burning half makes an attacker lose even when it is its own opponent (B2).
    fn slash_bond(
        &mut self,
        job: &mut JobEntry,
        claim: &Claim,
        is_share_spent: bool,
    ) -> Result<()> {
        if claim.bond == Amount::ZERO {
            return Ok(());
        }
        let burned = Amount(claim.bond.0.div_ceil(2));
        let replay_share = job.state.terms.replay_share.min(claim.bond - burned);
        let refund = if is_share_spent { Amount::ZERO } else { replay_share };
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
        })
    }
}
