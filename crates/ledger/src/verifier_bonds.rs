//! The one bond with which a verifier's watcher key backs all of its claims (W1-W4).
//!
//! A bond per claim would let one owner's jobs lock the funds that another's challenge needs. The
//! price of sharing it is that a conviction leaves the key's other claims unbacked, so they are void.

use crate::accounts::add_to_total;
use crate::job::JobEntry;
use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, is_planted};
use crate::schema::{BarredKeys, ExecutedLeases, ReleasedBonds, VerifierClaims, WatcherHeights};
use gerdt_types::tables::{Accounts, VerifierBonds, Workers};
use gerdt_types::{
    AccountId, Amount, Claim, ClaimIndex, Conviction, JobId, Lane, Lease, Refusal, Role, TableRead,
    VerifierBond, WorkerId,
};

/// The jobs from which one block removes void claims, besides those whose timers fire.
const VOID_CLAIM_BUDGET: usize = 1024;

/// A verifier and one of its keys.
pub type VerifierKey = (AccountId, WorkerId);

impl Ledger<'_> {
    /// Returns the row of `key`, if it has ever posted a bond, and refuses a barred key.
    pub fn find_verifier_bond(&self, key: &VerifierKey) -> Result<Option<VerifierBond>, PlanError> {
        match self.get_row::<VerifierBonds>(key)? {
            Some(VerifierBond { conviction: Some(conviction), .. }) => {
                Err(Refusal::KeyBarred(conviction.job).into())
            }
            bond => Ok(bond),
        }
    }

    /// Extends the `registration` of a watcher by the posting of its bond (W1).
    pub fn plan_verifier_bond<'t>(
        &self,
        key: VerifierKey,
        mut registration: Plan<'t>,
    ) -> PlanResult<'t> {
        let old = self.find_verifier_bond(&key)?;
        let mut bond = old.unwrap_or_default();
        let required = self.genesis.load_protocol_parameters(&self.state)?.verifier_bond;
        let mut debit = required.checked_sub(bond.amount).unwrap_or_default();
        // A key follows a raised `verifier_bond` only if it can, so that no balance stops it (P10).
        let released = match bond.amount == Amount::ZERO && self.version.remembers_released_bonds()
        {
            true => self.get_row::<ReleasedBonds>(&key)?,
            false => None,
        };
        if (bond.amount > Amount::ZERO || released.is_some())
            && self.get_row::<Accounts>(&key.0)?.unwrap_or_default().balance < debit
        {
            debit = debit.min(released.unwrap_or_default());
        }
        bond.amount += debit;
        // A restarted watcher has deregistered, and its account may have nothing but its bond.
        let is_deregistered = (self.get_row::<Workers>(&key.1)?)
            .is_none_or(|worker| worker.slot_count == 0 && self.version.protects_drains());
        if old.is_some() && is_deregistered && self.height >= bond.free_registration_height {
            bond.free_registration_height = self.height + self.rules.compute_renewal_blocks();
            (registration.is_prepaid, registration.lane) = (true, Lane::Claim);
        }
        let effect = Box::new(move |ledger: &mut Ledger| {
            ledger.ensure_row::<VerifierBonds>(&key, &bond)?;
            ledger.change_bond(&key.0, Amount::ZERO, debit)?;
            if released.is_some() {
                ledger.delete_row::<ReleasedBonds>(&key);
            }
            if ledger.version.awaits_busy_verifiers() {
                ledger.put_row::<WatcherHeights>(&key.0, &ledger.height.clone());
            }
            (registration.effect)(ledger)
        });
        Ok(Plan { effect, debit, ..registration })
    }

    /// Returns the bond of `key` to its account, once it has deregistered and has neither an open claim
    /// nor a lease that will end with one (W4).
    pub fn release_verifier_bond(&mut self, key: &VerifierKey) -> Result<()> {
        let worker = self.get_row::<Workers>(&key.1)?;
        if worker.is_none_or(|worker| (worker.account, worker.role) != (key.0, Role::Watcher))
            && let Some(bond) = self.get_row::<VerifierBonds>(key)?
            && bond.amount > Amount::ZERO
            && (self.get_first_row::<VerifierClaims>(key)?.is_none()
                || is_planted!(BondReturnsEarly))
            && self.get_first_row::<ExecutedLeases>(key)?.is_none()
        {
            self.put_row::<VerifierBonds>(key, &VerifierBond { amount: Amount::ZERO, ..bond });
            self.change_bond(&key.0, bond.amount, Amount::ZERO)?;
            if self.version.remembers_released_bonds() {
                self.put_row::<ReleasedBonds>(key, &bond.amount);
            }
        }
        Ok(())
    }

    /// Keeps the bond for a `lease` of job `id` that no longer occupies a slot, and so no longer keeps
    /// a draining key registered. Call it before the slot is freed.
    pub fn open_executed_lease(&mut self, id: JobId, lease: Lease) -> Result<()> {
        if !self.version.protects_drains() {
            return Ok(());
        }
        self.set_membership::<ExecutedLeases, _>(
            (lease.account, lease.worker, id.batch),
            id.index,
            true,
        )
    }

    /// Undoes [`Self::open_executed_lease`] when `lease` ends.
    pub fn close_executed_lease(&mut self, id: JobId, lease: Lease) -> Result<()> {
        let Lease { account, worker, .. } = lease;
        if !self.is_set_member::<ExecutedLeases, _>((account, worker, id.batch), id.index)? {
            return Ok(());
        }
        self.set_membership::<ExecutedLeases, _>((account, worker, id.batch), id.index, false)?;
        self.release_verifier_bond(&(account, worker))
    }

    /// Adds `claim` to those that the bond of its key backs, unless it has its own.
    pub fn open_backed_claim(&mut self, id: JobId, claim: &Claim) -> Result<()> {
        match claim.bond {
            Amount::ZERO => self.set_backed_job(&(claim.account, claim.worker), id, true),
            _ => Ok(()),
        }
    }

    /// Undoes [`Self::open_backed_claim`] for a claim that is refunded, eliminated or removed.
    pub fn close_backed_claim(&mut self, id: JobId, claim: &Claim) -> Result<()> {
        if claim.bond > Amount::ZERO {
            return Ok(());
        }
        self.set_backed_job(&(claim.account, claim.worker), id, false)?;
        self.release_verifier_bond(&(claim.account, claim.worker))
    }

    fn set_backed_job(&mut self, key: &VerifierKey, id: JobId, is_backed: bool) -> Result<()> {
        self.set_membership::<VerifierClaims, _>((key.0, key.1, id.batch), id.index, is_backed)
    }

    /// Bars the key of a verifier's eliminated `claim`, and slashes its bond (W2). No claimant gets a
    /// share, so a verifier cannot move the bond to a second account by losing a game to it.
    pub fn bar_key(&mut self, job: &mut JobEntry, claim: &Claim) -> Result<()> {
        let key = (claim.account, claim.worker);
        let VerifierBond { amount, conviction: None, .. } =
            self.get_row::<VerifierBonds>(&key)?.unwrap_or_default()
        else {
            return Ok(());
        };
        let conviction = Some(Conviction { job: job.id, height: self.height, void_claim_count: 0 });
        self.put_row::<VerifierBonds>(&key, &VerifierBond { conviction, ..Default::default() });
        self.put_row::<BarredKeys>(&key, &());
        let replay_share = job.state.terms.replay_share.min(Amount(amount.0 / 2));
        job.state.signer_reward += replay_share;
        self.chain.burned += amount - replay_share;
        self.record_penalty(claim.account, job.id, |penalty| penalty.slashed_bond += amount)?;
        self.update_account(&claim.account, |account| {
            account.bonded -= amount;
            add_to_total(&mut account.slashed, amount);
        })?;
        self.deregister_worker(claim.account, claim.worker)
    }

    /// Returns whether the standing `claim` relies on the bond of a key that is barred.
    pub fn is_void_claim(&self, claim: &Claim) -> Result<bool> {
        if claim.bond > Amount::ZERO || is_planted!(BarredClaimsStand) {
            return Ok(false);
        }
        let bond = self.get_row::<VerifierBonds>(&(claim.account, claim.worker))?;
        Ok(bond.is_some_and(|bond| bond.conviction.is_some()))
    }

    /// Returns the void claims of `job`. A settled job has none, because finality is never reverted.
    pub fn list_void_claims(&self, job: &JobEntry) -> Result<Vec<(ClaimIndex, Claim)>> {
        let mut claims = Vec::new();
        if job.record.has_ended() {
            return Ok(claims);
        }
        for index in job.state.verifiers.iter().filter_map(|verifier| verifier.claim) {
            let claim = self.get_claim(job.id, index)?;
            if self.is_void_claim(&claim)? {
                claims.push((index, claim));
            }
        }
        Ok(claims)
    }

    /// Removes the void claims of `job`, and returns whether it had any (W3).
    pub fn remove_void_claims(&mut self, job: &mut JobEntry) -> Result<bool> {
        let claims = self.list_void_claims(job)?;
        for (index, claim) in &claims {
            self.remove_void_claim(job, *index)?;
            let key = (claim.account, claim.worker);
            let mut bond = self.get_existing_row::<VerifierBonds>(&key)?;
            bond.conviction.iter_mut().for_each(|conviction| conviction.void_claim_count += 1);
            self.put_row::<VerifierBonds>(&key, &bond);
        }
        Ok(!claims.is_empty())
    }

    /// Visits the jobs on which barred keys still have claims.
    pub fn visit_barred_keys(&mut self) -> Result<()> {
        let mut remaining_count = VOID_CLAIM_BUDGET;
        for (key, ()) in self.state.scan_rows::<BarredKeys>(&(), VOID_CLAIM_BUDGET)? {
            let pages = self.state.scan_rows::<VerifierClaims>(&key, remaining_count)?;
            let ids = pages.into_iter().flat_map(|(((.., batch), page_index), bitmap)| {
                bitmap.list_indexes(page_index).map(move |index| JobId { batch, index })
            });
            for id in ids.take(remaining_count) {
                remaining_count -= 1;
                self.set_backed_job(&key, id, false)?;
                let mut job = self.load_job(id)?;
                if self.remove_void_claims(&mut job)? {
                    self.save_job(job)?;
                }
            }
            if remaining_count == 0 {
                break;
            }
            self.delete_row::<BarredKeys>(&key);
        }
        Ok(())
    }
}
