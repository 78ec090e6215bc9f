//! The bonds of a verifier's confirmations of undisputed jobs, which its challenges may reclaim (S8).
//! A challenge that it has won counts as a confirmation until the job settles or is challenged again.
//!
//! Their jobs' owners decide when they return. They are summed per account, so that a challenge takes
//! constant time however many of them it needs.

use crate::job::{AdmissionTerms, JobEntry};
use crate::ledger::{Ledger, Result};
use gerdt_types::tables::{Accounts, Claims, ConfirmationBonds, Debts};
use gerdt_types::{AccountId, Amount, BondSums, Claim, ClaimIndex};

impl JobEntry {
    fn has_reclaimable_bonds(&self) -> bool {
        self.record.first_challenge_height.is_none() || self.state.admission.is_dispute_resolved
    }
}

impl Ledger<'_> {
    /// Returns the part of a challenge's `debit` that comes from the confirmations of `verifier`.
    pub fn compute_reclaimed_amount(&self, verifier: &AccountId, debit: Amount) -> Result<Amount> {
        let Some(sums) = self.get_row::<ConfirmationBonds>(verifier)? else {
            return Ok(Amount::ZERO);
        };
        let reclaimable = sums.get_reclaimable_amount(self.has_row::<Debts>(verifier)?);
        let balance = self.get_existing_row::<Accounts>(verifier)?.balance;
        let spendable = balance;
        Ok(debit.checked_sub(spendable).unwrap_or_default().min(reclaimable))
    }

    /// Moves `amount` from the confirmations of `verifier` to its balance, against a lien.
    pub fn reclaim_bonds(&mut self, verifier: &AccountId, amount: Amount) -> Result<()> {
        if amount > Amount::ZERO {
            let BondSums { posted, reclaimed } =
                self.get_existing_row::<ConfirmationBonds>(verifier)?;
            self.save_bond_sums(verifier, posted - amount, reclaimed + amount);
            self.change_lien(verifier, Amount::ZERO, amount)?;
            self.change_bond(verifier, amount, Amount::ZERO)?;
        }
        Ok(())
    }

    /// Undoes [`Self::reclaim_bonds`] with up to `refund`, which a dispute has returned to `verifier`.
    /// From the balance, a false claim could pass it to a second account.
    pub fn restore_bonds(&mut self, verifier: &AccountId, refund: Amount) -> Result<()> {
        if let Some(BondSums { posted, reclaimed }) = self.get_row::<ConfirmationBonds>(verifier)? {
            let amount = refund.min(reclaimed);
            self.save_bond_sums(verifier, posted + amount, reclaimed - amount);
            self.change_lien(verifier, amount, Amount::ZERO)?;
            self.change_bond(verifier, Amount::ZERO, amount)?;
        }
        Ok(())
    }

    /// Adds the bond of the new `claim` to the sums, if it is such a confirmation.
    pub fn add_confirmation_bond(
        &mut self,
        job: &JobEntry,
        index: ClaimIndex,
        claim: &Claim,
    ) -> Result<()> {
        if self.is_reclaimable(job, index, claim)? {
            let sums = self.get_row::<ConfirmationBonds>(&claim.account)?.unwrap_or_default();
            self.save_bond_sums(&claim.account, sums.posted + claim.bond, sums.reclaimed);
        }
        Ok(())
    }

    /// Removes the bond of `claim` from the sums, and lowers it to its posted part. That is as small as
    /// possible if `job` has settled and as large as possible otherwise, so the funds stay at stake.
    pub fn remove_confirmation_bond(
        &mut self,
        job: &JobEntry,
        index: ClaimIndex,
        claim: &mut Claim,
    ) -> Result<()> {
        if self.is_reclaimable(job, index, claim)? {
            let sums = self.get_existing_row::<ConfirmationBonds>(&claim.account)?;
            let missing = match job.record.settlement {
                Some(_) => claim.bond.min(sums.reclaimed),
                None => claim.bond.checked_sub(sums.posted).unwrap_or_default(),
            };
            claim.bond -= missing;
            self.save_bond_sums(&claim.account, sums.posted - claim.bond, sums.reclaimed - missing);
        }
        Ok(())
    }

    /// Precedes a challenge of `job`. A verifier that sees it cannot reclaim the bond at stake.
    pub fn lock_confirmation_bonds(&mut self, job: &mut JobEntry) -> Result<()> {
        if job.has_reclaimable_bonds() {
            for index in job.state.run_claims[1..].iter().flatten().copied() {
                let mut claim = self.get_claim(job.id, index)?;
                self.remove_confirmation_bond(job, index, &mut claim)?;
                self.ensure_row::<Claims>(&(job.id, index), &claim)?;
            }
            job.state.admission.is_dispute_resolved = false;
        }
        Ok(())
    }

    /// Returns whether a verifier's present or later claim on `job` can wait for another verifier, or
    /// for longer than `base_window_blocks`. The job then keeps a loser's replay share, to unlock it.
    pub fn needs_reclaimable_bonds(&self, job: &JobEntry) -> bool {
        let (record, state) = (&job.record, &job.state);
        if record.has_ended() {
            return false;
        }
        let min_close_height = self.height + state.admission.base_window_blocks;
        let has_long_window = record.window_deadline_height > Some(min_close_height);
        match state.run_claims.len() - 1 {
            0 => false,
            1 => has_long_window,
            _ => has_long_window || !state.have_verifiers_claimed(),
        }
    }

    /// Locks the verifiers' bonds of a challenged `job` during a dispute, and unlocks them after it
    /// if a loser's replay share replaces them as the payment for a replay (B2).
    pub fn update_dispute_bonds(&mut self, job: &mut JobEntry) -> Result<()> {
        let (record, state) = (&job.record, &job.state);
        if record.first_challenge_height.is_none() || record.has_ended() {
            return Ok(());
        }
        if state.rival_count > 0 || state.review.is_some() || state.is_job_replay_requested {
            return self.lock_confirmation_bonds(job);
        }
        if !job.has_reclaimable_bonds() && state.signer_reward >= state.terms.replay_share {
            let terms = AdmissionTerms { is_dispute_resolved: true, ..state.admission };
            job.state.admission = terms;
            for index in job.state.run_claims[1..].iter().flatten().copied() {
                self.add_confirmation_bond(job, index, &self.get_claim(job.id, index)?)?;
            }
        }
        Ok(())
    }

    fn is_reclaimable(&self, job: &JobEntry, index: ClaimIndex, claim: &Claim) -> Result<bool> {
        Ok(job.has_reclaimable_bonds()
            && index > 0
            && job.state.is_verifier_claim(index)
            && claim.bond > Amount::ZERO)
    }

    fn save_bond_sums(&mut self, verifier: &AccountId, posted: Amount, reclaimed: Amount) {
        let sums = BondSums { posted, reclaimed };
        self.set_row::<ConfirmationBonds>(verifier, (sums != BondSums::default()).then_some(&sums));
    }
}
