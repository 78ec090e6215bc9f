//! The end of a job whose leading trace only a void claim contradicts (W5).
//!
//! Nobody has refuted that claim, so the leading trace must not settle. The barred key's bond funds
//! replays until they have shown it wrong too often. Its remaining jobs end without an outcome,
//! because only validators and the verifier could decide them (journal/void-challenges.md).

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result, is_planted};
use crate::schema::{FundedReplays, ReplayCharges, VoidClaims};
use crate::traces::TraceHashes;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::UNINDEXED_CLAIM_COUNT;
use gerdt_types::tables::Claims;
use gerdt_types::{Amount, Claim, ClaimIndex, Evidence, Hash, TableRead};

/// The replay shares that have been charged to the bond of one barred key.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct ReplayCharge {
    /// For the replays that are running.
    pub reserved: Amount,
    /// For those that have contradicted the key. A liar's bond has paid for the others.
    pub spent: Amount,
}

impl Ledger<'_> {
    /// Returns the void claims of `job` that contradict its leading trace, unless a certificate
    /// refutes them or their verifier has claimed again.
    fn list_void_challenges(&self, job: &JobEntry) -> Result<Vec<(ClaimIndex, Claim)>> {
        let mut challenges = Vec::new();
        if job.record.void_claim_count == 0 {
            return Ok(challenges);
        }
        let rows = self.state.scan_rows::<VoidClaims>(&job.id, usize::MAX)?.into_iter();
        let first_indexes = 0..job.record.claim_count.min(UNINDEXED_CLAIM_COUNT);
        for index in first_indexes.chain(rows.map(|((_, index), ())| index)) {
            let claim = self.get_claim(job.id, index)?;
            if claim.eliminated_by == Some(Evidence::KeyBarred)
                && job.state.get_leading_digest() != Some(claim.trace_digest)
                && job.state.find_verifier(claim.account).is_some_and(|row| row.claim.is_none())
            {
                let hashes = TraceHashes::new(&self.get_trace(job.id, claim.trace_digest)?);
                if job.state.find_refuted_segment(&hashes).is_none() {
                    challenges.push((index, claim));
                }
            }
        }
        Ok(challenges)
    }

    /// Lets [`Self::list_void_challenges`] find the removed claim `index` among any number of others.
    pub fn index_void_claim(&mut self, job: &JobEntry, index: ClaimIndex) {
        if index >= UNINDEXED_CLAIM_COUNT && self.version.upholds_void_challenges() {
            self.put_row::<VoidClaims>(&(job.id, index), &());
        }
    }

    /// Applies the expired verification deadline of `job`, unless it returns false because the job has
    /// no void challenge.
    pub fn resolve_void_challenges(&mut self, job: &mut JobEntry) -> Result<bool> {
        let challenges = self.list_void_challenges(job)?;
        if challenges.is_empty() {
            return Ok(false);
        }
        let mut is_pending = job.state.review.is_some() || job.state.is_job_replay_requested;
        if job.state.rival_count > 0 {
            // One of the standing claims is false, and its bond pays.
            self.request_job_replay(job);
            is_pending = true;
        }
        if !is_pending {
            // The conviction has taken at most the other half.
            let verifier_bond = self.genesis.load_protocol_parameters(&self.state)?.verifier_bond;
            let share = job.state.terms.replay_share;
            let max_amount = Amount(verifier_bond.0 / 2).max(share);
            for (index, claim) in challenges {
                let key = (claim.account, claim.worker);
                let mut charge = self.get_row::<ReplayCharges>(&key)?.unwrap_or_default();
                if charge.spent + charge.reserved + share <= max_amount
                    || is_planted!(VoidChallengesReplayForFree)
                {
                    charge.reserved += share;
                    self.put_row::<ReplayCharges>(&key, &charge);
                    self.put_row::<FundedReplays>(&job.id, &index);
                    self.exhaust_extensions(job);
                    return Ok(true);
                }
                is_pending |= charge.reserved > Amount::ZERO;
            }
        }
        if is_pending || is_planted!(VoidChallengesNeverEnd) {
            let deadline_height = self.height + job.state.terms.replay_blocks;
            job.record.verification_deadline_height = Some(deadline_height);
        } else {
            self.abort_claimed_job(job)?;
        }
        Ok(true)
    }

    /// Ends the reservation for the replay of `job`, if it has one, which has made `final_digest` final.
    pub fn settle_replay_charge(&mut self, job: &mut JobEntry, final_digest: Hash) -> Result<()> {
        if job.record.void_claim_count == 0 {
            return Ok(());
        }
        let Some(index) = self.get_row::<FundedReplays>(&job.id)? else { return Ok(()) };
        self.delete_row::<FundedReplays>(&job.id);
        let (claim, share) =
            (self.get_existing_row::<Claims>(&(job.id, index))?, job.state.terms.replay_share);
        let key = (claim.account, claim.worker);
        let mut charge = self.get_existing_row::<ReplayCharges>(&key)?;
        charge.reserved -= share;
        if claim.trace_digest != final_digest {
            charge.spent += share;
            // The key may have posted less than the current `verifier_bond`.
            let reward = share.min(self.chain.burned);
            self.chain.burned -= reward;
            job.state.signer_reward += reward;
        }
        self.put_row::<ReplayCharges>(&key, &charge);
        Ok(())
    }
}
